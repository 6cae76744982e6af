//! Large commits and narrow links: what a failover must move is bounded, and small databases go first.

use std::time::Duration;

use futures::future::{join, join_all};
use roost_layout as layout;
use roost_node::Config;
use roost_protocol::scheduler::tuning::bucket::MOST_TAIL_BYTES;
use roost_sim::check::Moment;
use roost_sim::clients::{Effect, Manner};
use roost_sim::world::{BucketFault, Climate, Cut, Refuser, Requests};

use crate::stage::{ROUND_TRIP, ROW, Stage, config, name, play, seconds};

const DATABASES: usize = 12;

/// A blob is written once, and then again with its copy.
fn commit_of(bytes: usize) -> Effect {
    Effect::Blob { bytes: bytes / 3 }
}

/// Narrows the bucket, and returns the databases that share an owner with the first.
async fn neighbours_on_a_narrow_bucket(stage: &Stage, total_bytes_per_s: f64) -> Vec<usize> {
    stage.write_all(DATABASES, Manner::DOGGED).await;
    let narrow = Climate { total_bytes_per_s, ..Climate::steady(ROUND_TRIP) };
    stage.bucket.set_climate(Climate { max_object_bytes: 40 << 20, ..narrow });
    (1..DATABASES).filter(|&other| stage.owner(other) == stage.owner(0)).collect()
}

#[test]
fn a_large_commit_at_the_end_of_a_log_delays_neither_the_seal_nor_other_databases() {
    play(2, config(), async |stage| {
        let neighbours = neighbours_on_a_narrow_bucket(&stage, 2e6).await;
        stage.write(0, commit_of(14 << 20)).await;
        stage.crash(stage.owner(0));
        let (large, small) = (stage.write(0, ROW), stage.write(neighbours[0], ROW));
        let (((), large), ((), small)) = join(stage.timed(large), stage.timed(small)).await;
        // Reading it once and writing it once take 14.7 s.
        assert!(small < seconds(5) && large < seconds(20), "{small:?}, {large:?}");
        stage.read_back(DATABASES).await;
    });
}

fn kill_after_a_large_commit(config: Config, bytes_per_s: f64) {
    play(2, config, move |stage| async move {
        neighbours_on_a_narrow_bucket(&stage, bytes_per_s).await;
        stage.write(0, commit_of(14 << 20)).await;
        stage.crash(stage.owner(0));
        let ((), waited) = stage.timed(stage.write(0, ROW)).await;
        assert!(waited < seconds(20), "too late for P5: {waited:?}");
    });
}

/// Reading it takes under 12 s, and writing it again would take as long.
#[test]
fn a_database_with_a_large_commit_is_back_in_time_if_reading_that_once_allows_it() {
    kill_after_a_large_commit(config(), 1.25e6);
}

/// See journal/bugs/failover_needs_bandwidth.md.
#[test]
#[should_panic(expected = "too late for P5")]
fn it_takes_a_small_write_in_time_though_that_commit_takes_longer_to_read() {
    kill_after_a_large_commit(config(), 0.7e6);
}

/// Its own messages get out, so it is given longer than a node that is cut off both ways.
#[test]
fn a_node_that_cannot_hear_is_sealed_soon_enough_for_a_large_commit_to_be_read() {
    play(3, config(), async |stage| {
        neighbours_on_a_narrow_bucket(&stage, 1.25e6).await;
        let (owner, others) = (stage.owner(0), stage.all_but(stage.owner(0)));
        let no_checkpoint = BucketFault::Hang(Requests::Under(layout::LAYERS));
        let _fault = stage.bucket.inject(Some(owner), no_checkpoint);
        stage.write(0, commit_of(21 << 19)).await;
        let cut = |&from| stage.network.cut(from, owner, Cut::Silent);
        let _cuts = Vec::from_iter(others.iter().map(cut));
        let waited = stage.write_all(1, Manner { via: Some(others[0]), ..Manner::DOGGED }).await;
        assert!(waited < seconds(20), "too late for P5: {waited:?}");
    });
}

#[test]
fn so_is_one_of_a_fleet_of_two() {
    play(2, config(), async |stage| {
        neighbours_on_a_narrow_bucket(&stage, 1.25e6).await;
        let (owner, other) = (stage.owner(0), stage.all_but(stage.owner(0))[0]);
        let no_checkpoint = BucketFault::Hang(Requests::Under(layout::LAYERS));
        let _fault = stage.bucket.inject(Some(owner), no_checkpoint);
        stage.write(0, commit_of(21 << 19)).await;
        let _cut = stage.network.cut(other, owner, Cut::Silent);
        let waited = stage.write_all(1, Manner { via: Some(other), ..Manner::DOGGED }).await;
        assert!(waited < seconds(20), "too late for P5: {waited:?}");
    });
}

/// Floods one node with commits that are just too small to overflow, and kills it. Returns how long
/// a small commit of another of its databases waits during the flood, and after the kill.
async fn flood_and_kill(
    stage: &Stage,
    bytes_per_s: f64,
    before_the_kill: impl FnOnce(),
) -> [Duration; 2] {
    let neighbours = neighbours_on_a_narrow_bucket(stage, bytes_per_s).await;
    let (owner, (&quiet, busy)) = (stage.owner(0), neighbours.split_first().unwrap());
    let flood = async |&database: &usize| {
        let (name, manner) = (name(database), Manner::once_via(owner));
        while stage.clients.write(&name, commit_of(200_000), manner).await.is_some() {}
    };
    let writers: Vec<_> = busy.iter().chain([&0]).cycle().take(32).map(&flood).collect();
    let kill = async {
        stage.sim.sleep(seconds(12)).await;
        let ((), during) = stage.timed(stage.write(quiet, ROW)).await;
        before_the_kill();
        stage.crash(owner);
        [during, stage.timed(stage.write(quiet, ROW)).await.1]
    };
    let (_, waits) = join(join_all(writers), kill).await;
    stage.read_back(DATABASES).await;
    waits
}

#[test]
fn a_failover_ends_in_time_although_commits_had_filled_a_narrow_link() {
    play(2, config(), async |stage| {
        let [_, after] = flood_and_kill(&stage, 10e6, || ()).await;
        assert!(after < seconds(20), "{after:?}");
    });
}

#[test]
fn without_packs_the_tail_stops_growing_and_small_commits_still_get_in() {
    play(2, config(), async |stage| {
        let stall = stage.bucket.inject(None, BucketFault::StallUnder(layout::PACKS));
        let [during, _] = flood_and_kill(&stage, 100e6, || drop(stall)).await;
        assert!(during < seconds(1), "{during:?}");
        let packed =
            stage.bucket.keys(layout::PACKS).into_iter().map(|key| stage.bucket.bytes(&key).len());
        // A sealer may write its pack twice, and the owner's own may land late.
        assert!(packed.sum::<usize>() <= 3 * MOST_TAIL_BYTES);
    });
}

#[test]
fn overflow_objects_leave_the_bucket_with_the_checkpoint_or_the_sweep() {
    play(2, config(), async |stage| {
        let is_gone = || stage.bucket.keys(layout::OVERFLOW).is_empty();
        stage.write(0, commit_of(1 << 20)).await;
        assert!(!is_gone());
        stage.until(is_gone).await;
        assert_eq!(stage.times(Moment::SealBegun), 0);

        stage.write(0, commit_of(1 << 20)).await;
        stage.crash(stage.owner(0));
        stage.until(is_gone).await;
        stage.read_back(1).await;
    });
}

#[test]
fn a_seal_whose_reads_crowd_a_narrow_link_does_not_hedge_them() {
    play(2, config(), async |stage| {
        stage.write_all(DATABASES, Manner::DOGGED).await;
        let stall = stage.bucket.inject(None, BucketFault::StallUnder(layout::PACKS));
        for _ in 0..100 {
            stage.write(0, commit_of(100 << 10)).await;
        }
        stage.crash(stage.owner(0));
        drop(stall);
        stage.bucket.set_climate(Climate { link_bytes_per_s: 4e6, ..Climate::steady(ROUND_TRIP) });
        let abandoned = || stage.sim.times_reached("bucket: a transfer was abandoned");
        let before = abandoned();
        stage.until(|| stage.times(Moment::SealFinished) > 0).await;
        assert!(abandoned() - before < 10, "{} copies were needless", abandoned() - before);
    });
}

#[test]
fn an_overflow_object_is_known_for_ours_after_a_lost_reply_whatever_it_begins_with() {
    play(1, config(), async |stage| {
        stage.write(0, ROW).await;
        let unheard = Refuser::ProxyAfterwards(502);
        let unheard = stage
            .bucket
            .inject(None, BucketFault::Errors(Requests::Under(layout::OVERFLOW), unheard));
        let heal = async {
            stage.until(|| !stage.bucket.keys(layout::OVERFLOW).is_empty()).await;
            drop(unheard);
        };
        let write = stage.sim.within(seconds(5), stage.write(0, commit_of(1 << 20)));
        assert!(join(write, heal).await.0.is_some());
        assert_eq!(stage.times(Moment::SealBegun), 0);
    });
}
