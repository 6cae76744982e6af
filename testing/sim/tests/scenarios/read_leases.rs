//! A quick read rests on the read lease alone when its node can ask neither a peer nor the bucket.

use std::time::Duration;

use futures::future::{join, join_all};
use roost_layout as layout;
use roost_protocol::log::READ_LEASE;
use roost_sim::check::Moment;
use roost_sim::clients::Manner;
use roost_sim::world::{BucketFault, Climate, Cut, Machine};

use crate::stage::{ROW, Stage, config, name, play, seconds, with_quick_reads};

async fn answers_a_read(stage: &Stage, node: Machine) -> bool {
    let briefly = Manner { timeout: seconds(1), ..Manner::once_via(node) };
    stage.clients.read(&name(0), false, briefly).await.is_some()
}

#[test]
fn no_read_is_answered_once_the_lease_has_run_out() {
    play(1, with_quick_reads(config()), async |stage| {
        stage.write(0, ROW).await;
        let _stall = stage.bucket.inject(None, BucketFault::Stall);
        assert!(answers_a_read(&stage, Machine(0)).await);
        stage.sim.sleep(READ_LEASE).await;
        assert!(!answers_a_read(&stage, Machine(0)).await);
    });
}

/// The last segment is a busy log's, which asks for a shorter lease than the one before it has given. The
/// bucket is so quick that only the sealer's wait keeps the seal from ending while the owner still answers.
#[test]
fn a_seal_outlasts_the_longest_lease_that_its_owner_has() {
    play(3, with_quick_reads(config()), async |stage| {
        stage.bucket.set_climate(Climate::steady(Duration::from_millis(5)));
        stage.write(0, ROW).await;
        stage.sim.sleep(seconds(30)).await;
        let (owner, peers) = (stage.owner(0), stage.all_but(stage.owner(0)));
        let refusals = stage.network.split(&[owner], &peers, Cut::Refused);
        stage.audit.next(Moment::SealBegun).await;
        // A peer that refuses its question would make the owner ask the bucket.
        drop(refusals);
        let _cuts = stage.network.split(&[owner], &peers, Cut::Silent);

        let _unaware = stage.bucket.inject(Some(owner), BucketFault::StallUnder(layout::TERMS));
        let stall = |&node: &Machine| stage.bucket.inject(Some(node), BucketFault::Stall);
        let sealers_wait = Vec::from_iter(peers.iter().map(stall));
        for _ in 0..2 {
            stage.clients.write(&name(0), ROW, Manner::once_via(owner)).await.unwrap();
        }
        let _stall = stall(&owner);
        drop(sealers_wait);

        // The audit fails the run if the owner answers a read that was sent after its seal ended.
        let read = async |step: u32| {
            stage.sim.sleep(READ_LEASE * step / 50).await;
            answers_a_read(&stage, owner).await
        };
        let reads = join_all((0..60).map(&read));
        let sealed = stage.until(|| stage.times(Moment::SealFinished) == 1);
        let (answered, ()) = join(reads, sealed).await;
        assert!(answered[0] && !answered[59], "{answered:?}");
    });
}
