//! What one node read at one moment is no verdict on the bucket.

use futures::future::join;
use roost_format::{Ring, Stored, TermId, TermRecord, keys};
use roost_node::Config;
use roost_sim::check::Moment;
use roost_sim::clients::Manner;
use roost_sim::world::BucketFault::{Garbles, StallUnder};
use roost_sim::world::Cut;

use crate::stage::{ROW, Stage, config, name, play, seconds};

const DATABASES: usize = 6;

fn term_of_the_first(stage: &Stage) -> TermId {
    stage.audit.record(&name(0)).unwrap().owner.unwrap()
}

fn record_of(stage: &Stage, term: TermId) -> TermRecord {
    TermRecord::decode(&stage.bucket.bytes(&keys::term(term))).unwrap()
}

async fn expect_a_whole_sweep(stage: &Stage, term: TermId) {
    let is_swept = |record: TermRecord| record.losses.is_empty() && record.packs.is_empty();
    stage.until(|| is_swept(record_of(stage, term))).await;
    stage.read_back(DATABASES).await;
}

#[test]
fn losses_that_a_seal_recorded_while_every_route_garbled_the_log_are_taken_back() {
    for has_heirs in [true, false] {
        play(2, config(), move |stage| async move {
            stage.write_all(DATABASES, Manner::DOGGED).await;
            let (owner, term) = (stage.owner(0), term_of_the_first(&stage));
            let _nothing_is_packed = stage.bucket.inject(Some(owner), StallUnder("packs/"));
            stage.keep_writing(DATABASES, seconds(2), Manner::DOGGED).await;
            let garbling = stage.bucket.inject(None, Garbles("log/"));
            let sealed = stage.audit.next(Moment::SealFinished);
            stage.crash(owner);
            sealed.await;
            assert!(!record_of(&stage, term).losses.is_empty());
            drop(garbling);
            if has_heirs {
                assert!(stage.write_all(DATABASES, Manner::DOGGED).await < seconds(8));
            }
            expect_a_whole_sweep(&stage, term).await;
        });
    }
}

/// The ring has come round, so its free slots hold segments, which the sealer cannot read.
#[test]
fn what_a_deposed_owner_commits_in_a_slot_that_its_sealer_could_not_read_is_kept() {
    play(2, Config { ring: Ring::of(40), ..config() }, async |stage| {
        stage.write_all(DATABASES, Manner::DOGGED).await;
        stage.sim.sleep(seconds(50)).await;
        let (owner, term) = (stage.owner(0), term_of_the_first(&stage));
        let cut = stage.network.split(&[owner], &stage.all_but(owner), Cut::Silent);
        let [held, unaware] =
            ["log/", "terms/"].map(|prefix| stage.bucket.inject(Some(owner), StallUnder(prefix)));
        let garbling = stage.bucket.inject(None, Garbles("log/"));
        let sealed = stage.audit.next(Moment::SealFinished);
        let land_after_the_seal = async {
            sealed.await;
            drop((garbling, held));
        };
        let first = name(0);
        let write = stage.clients.write(&first, ROW, Manner::once_via(owner));
        let (acknowledged, ()) = join(write, land_after_the_seal).await;
        assert!(acknowledged.is_some());
        drop((cut, unaware));
        stage.read_back(DATABASES).await;
        expect_a_whole_sweep(&stage, term).await;
    });
}
