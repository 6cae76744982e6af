//! Only progress counts as work. A transfer whose bytes have stopped is sent again, or taken over.

use std::time::Duration;

use futures::future::{join, join_all};
use roost_layout as layout;
use roost_protocol::health::ROUND;
use roost_sim::check::Moment;
use roost_sim::clients::{Effect, Manner};
use roost_sim::world::BucketFault::{Hang, StallUnder, StopsHalfway, Swallows};
use roost_sim::world::{BucketFault, Climate, Machine, Requests};

use crate::stage::{ROUND_TRIP, ROW, Stage, config, play, seconds, sleepy};

const DATABASES: usize = 24;
const LARGE_WRITES: Requests = Requests::WritesOver { bytes: 3 << 20 };
/// A blob is written once, and then again with its copy.
const FIVE_MEGABYTES: Effect = Effect::Blob { bytes: 5_000_000 / 3 };

/// Kills the first database's owner with over 4 MB in its log's tail.
async fn kill_with_a_long_tail(stage: &Stage) {
    stage.write_all(DATABASES, Manner::DOGGED).await;
    let owner = stage.owner(0);
    // For everyone, or the owner would hand over to a peer that does better.
    let _no_packs = stage.bucket.inject(None, StallUnder(layout::PACKS));
    for _ in 0..80 {
        stage.write(0, Effect::Blob { bytes: 55_000 }).await;
    }
    stage.crash(owner);
}

/// How long the first database waits for a write, up to a minute.
async fn wait_for(stage: &Stage, effect: Effect) -> Duration {
    stage.timed(stage.sim.within(seconds(60), stage.write(0, effect))).await.1
}

/// The same, if `fault` is on every route until a moment after it has first been `reached`.
async fn wait_after_a_blip(
    stage: &Stage,
    fault: BucketFault,
    reached: &str,
    effect: Effect,
    lasts: Duration,
) -> Duration {
    let in_force = stage.bucket.inject(None, fault);
    let heal = async {
        stage.until(|| stage.sim.times_reached(reached) > 0).await;
        stage.sim.sleep(lasts).await;
        drop(in_force);
    };
    join(wait_for(stage, effect), heal).await.0
}

const SWALLOWED: &str = "bucket: a request was swallowed";

#[test]
fn a_seal_whose_reads_stop_halfway_ends_in_time() {
    for nodes in [2, 4] {
        play(nodes, config(), async |stage| {
            kill_with_a_long_tail(&stage).await;
            let (fault, reached) =
                (StopsHalfway(Requests::Under(layout::LOG)), "bucket: a reply stopped halfway");
            let wait = wait_after_a_blip(&stage, fault, reached, ROW, ROUND_TRIP * 5).await;
            assert!(wait < seconds(13), "{wait:?}");
            stage.read_back(DATABASES).await;
        });
    }
}

#[test]
fn a_seal_whose_last_pack_vanishes_with_its_copy_ends_in_time() {
    for nodes in [2, 4] {
        play(nodes, config(), async |stage| {
            kill_with_a_long_tail(&stage).await;
            let wait =
                wait_after_a_blip(&stage, Hang(LARGE_WRITES), SWALLOWED, ROW, seconds(2)).await;
            assert!(wait < seconds(12), "{wait:?}");
            stage.read_back(DATABASES).await;
        });
    }
}

#[test]
fn a_large_commit_that_vanishes_with_its_copy_is_sent_again() {
    play(1, config(), async |stage| {
        stage.write(0, ROW).await;
        let fault = Hang(LARGE_WRITES);
        let wait = wait_after_a_blip(&stage, fault, SWALLOWED, FIVE_MEGABYTES, seconds(2)).await;
        assert!(wait < seconds(8), "{wait:?}");
    });
}

#[test]
fn a_sealer_whose_route_swallows_its_pack_is_relieved() {
    play(4, config(), async |stage| {
        kill_with_a_long_tail(&stage).await;
        let (killed, begun) = (stage.sim.now(), stage.audit.next(Moment::SealBegun));
        let _fault = stage.bucket.inject(Some(begun.await), Hang(LARGE_WRITES));
        stage.until(|| stage.times(Moment::SealFinished) > 0).await;
        assert!(stage.sim.times_reached(SWALLOWED) > 0);
        assert!(stage.sim.now() - killed < seconds(13), "{:?}", stage.sim.now() - killed);
    });
}

#[test]
fn a_sealer_whose_bytes_move_slowly_is_left_alone() {
    play(4, config(), async |stage| {
        kill_with_a_long_tail(&stage).await;
        stage.bucket.set_climate(Climate { total_bytes_per_s: 2e6, ..Climate::steady(ROUND_TRIP) });
        let sealed = stage.until(|| stage.times(Moment::SealFinished) > 0);
        let mut requests = stage.bucket.requests_during(sealed).await;
        requests.retain(|request| {
            layout::selects(layout::PACKS, &request.key) && !request.key.ends_with("~trial")
        });
        requests.retain(|request| request.bytes > 1 << 20);
        assert!(requests.iter().all(|request| request.from == requests[0].from), "{requests:?}");
    });
}

/// Its segments are too small to have measured the link, so only the time that they took can tell it
/// how long its pack will need.
#[test]
fn a_sealer_on_a_very_narrow_bucket_is_not_crowded_out_by_rescuers() {
    play(6, config(), async |stage| {
        kill_with_a_long_tail(&stage).await;
        stage.bucket.set_climate(Climate { total_bytes_per_s: 1e6, ..Climate::steady(ROUND_TRIP) });
        let ((), took) = stage.timed(stage.until(|| stage.times(Moment::SealFinished) > 0)).await;
        assert!(took < seconds(35), "{took:?}");
    });
}

#[test]
fn a_node_whose_route_swallows_only_its_largest_writes_hands_over() {
    play(3, config(), async |stage| {
        stage.write(0, ROW).await;
        let owner = stage.owner(0);
        let _fault = stage.bucket.inject(Some(owner), Hang(LARGE_WRITES));
        let wait = wait_for(&stage, FIVE_MEGABYTES).await;
        assert!(wait < seconds(20), "{wait:?}");
        stage.sim.sleep(seconds(60)).await;
        assert_eq!(stage.times(Moment::SealBegun), 1);
        assert!(!stage.node(owner).unwrap().is_ready());
    });
}

/// Its own link is full, and each of its peers' is idle.
#[test]
fn a_node_whose_link_is_only_narrow_does_not_convict_itself_with_trials() {
    play(6, config(), async |stage| {
        stage.write_all(DATABASES, Manner::DOGGED).await;
        stage.bucket.set_climate(Climate { link_bytes_per_s: 3e6, ..Climate::steady(ROUND_TRIP) });
        for _ in 0..2 {
            stage.write(0, Effect::Blob { bytes: 4_000_000 }).await;
        }
        stage.sim.sleep(seconds(30)).await;
        assert_eq!(stage.times(Moment::SealBegun), 0);
    });
}

/// Wakes databases that have layers, again and again. Returns the longest wait.
async fn keep_waking(stage: &Stage, on: Option<Machine>, fault: BucketFault) -> Duration {
    join_all((0..DATABASES).map(|it| stage.write(it, Effect::Blob { bytes: 300_000 }))).await;
    join_all((0..DATABASES).map(|it| stage.until_asleep(it))).await;
    let (_fault, mut longest) = (stage.bucket.inject(on, fault), Duration::ZERO);
    for _ in 0..4 {
        let via_a_peer = Manner { via: Some(Machine(1)), ..Manner::DOGGED };
        longest = longest.max(stage.write_all(DATABASES, via_a_peer).await);
        stage.sim.sleep(seconds(5)).await;
    }
    longest
}

#[test]
fn a_route_that_swallows_some_of_its_requests_keeps_no_database_waiting() {
    for requests in [Requests::Reads, Requests::Writes] {
        for percent in [40, 60] {
            play(3, sleepy(), move |stage| async move {
                let wait = keep_waking(&stage, Some(Machine(0)), Swallows(requests, percent)).await;
                assert!(wait < seconds(20), "{requests:?}, {percent}%: {wait:?}");
            });
        }
    }
}

#[test]
fn reads_that_every_route_swallows_now_and_then_move_nothing() {
    for percent in [5, 15, 30] {
        play(3, sleepy(), move |stage| async move {
            keep_waking(&stage, None, Swallows(Requests::Reads, percent)).await;
            assert_eq!(stage.times(Moment::SealBegun), 0, "{percent}%");
        });
    }
}

/// The successor's claim has 9 MB to write. No object is over the first limit, and it hands over at the second.
#[test]
fn a_successor_whose_route_swallows_only_a_very_large_claim_hands_over_in_time() {
    for (sick, bytes) in [(0, 8 << 20), (1, 8 << 20), (0, 3 << 20), (1, 3 << 20)] {
        play(3, config(), move |stage| async move {
            stage.write(0, ROW).await;
            let owner = stage.owner(0);
            let _no_checkpoint = stage.bucket.inject(Some(owner), StallUnder(layout::LAYERS));
            stage.write(0, Effect::Blob { bytes: 4_500_000 }).await;
            stage.crash(owner);
            let fault = Hang(Requests::WritesOver { bytes });
            let _fault = stage.bucket.inject(Some(stage.running()[sick]), fault);
            let wait = wait_for(&stage, ROW).await;
            assert!(wait < seconds(20), "too late for P5: {wait:?}");
        });
    }
}

/// An upload is allowed a second, and twice the time of its bytes. A node that has only just started
/// overestimates its link and allows less, so one that has had time to measure it is tried too.
/// The first copy is sent before the upload is overdue, and the trial must not wait for the second.
#[test]
fn a_large_upload_is_tried_as_soon_as_it_is_overdue_and_not_when_its_next_copy_is_due() {
    for warm_up in [Duration::ZERO, seconds(30)] {
        play(3, config(), move |stage| async move {
            let link_bytes_per_s = 3e6;
            stage.keep_writing(1, warm_up, Manner::DOGGED).await;
            stage.bucket.set_climate(Climate { link_bytes_per_s, ..Climate::steady(ROUND_TRIP) });
            stage.write(0, Effect::Blob { bytes: 400_000 }).await;
            let fault = Hang(Requests::WritesOver { bytes: 1 << 20 });
            let _fault = stage.bucket.inject(Some(stage.owner(0)), fault);
            let commit = wait_for(&stage, Effect::Blob { bytes: 1_400_000 });
            let requests = stage.bucket.requests_during(commit).await;
            let upload = requests.iter().find(|it| it.bytes > 3 << 20).unwrap();
            let trial = requests.iter().find(|it| it.key.ends_with("~trial")).unwrap();
            let transfer = Duration::from_secs_f64(upload.bytes as f64 / link_bytes_per_s);
            let took = trial.sent - upload.sent;
            let copies = requests.iter().filter(|it| it.key == upload.key && it.sent <= trial.sent);
            assert!(copies.count() <= 2, "it waited for the next copy: {took:?}");
            assert!(took < seconds(1) + 2 * transfer + 3 * ROUND, "{took:?}");
        });
    }
}

#[test]
fn a_node_that_has_just_started_tries_a_large_upload_within_three_seconds() {
    swallow_a_new_nodes_upload([2, 1, 0]);
}

/// A known issue: a founder has made dozens of requests, and no longer goes by its first guess at a round trip.
#[test]
#[should_panic(expected = "the trial came late")]
fn so_does_the_founder_of_a_fleet() {
    swallow_a_new_nodes_upload([0, 1, 2]);
}

/// The database's home is machine 0.
fn swallow_a_new_nodes_upload(order_of_starts: [usize; 3]) {
    play(0, config(), move |stage| async move {
        for machine in order_of_starts {
            stage.start(Machine(machine));
            stage.until(|| stage.has_settled()).await;
        }
        stage.bucket.set_climate(Climate { link_bytes_per_s: 3e6, ..Climate::steady(ROUND_TRIP) });
        stage.write(0, Effect::Blob { bytes: 400_000 }).await;
        let fault = Hang(Requests::WritesOver { bytes: 1 << 20 });
        let _fault = stage.bucket.inject(Some(stage.owner(0)), fault);
        let until_a_trial = async {
            let next = || stage.bucket.requests_during(stage.sim.sleep(ROUND_TRIP));
            while !next().await.iter().any(|request| request.key.ends_with("~trial")) {}
        };
        let commit = wait_for(&stage, Effect::Blob { bytes: 1_400_000 });
        let (_, ((), took)) = join(commit, stage.timed(until_a_trial)).await;
        assert!(took < seconds(3), "the trial came late: {took:?}");
    });
}

/// A trial that is lost cannot be told from one that crawls, so the commit goes by way of a peer meanwhile.
#[test]
fn a_node_whose_narrow_link_begins_to_swallow_large_writes_hands_over_in_time() {
    play(3, config(), async |stage| {
        stage.bucket.set_climate(Climate { link_bytes_per_s: 1e6, ..Climate::steady(ROUND_TRIP) });
        stage.write(0, Effect::Blob { bytes: 400_000 }).await;
        let fault = Hang(Requests::WritesOver { bytes: 1 << 20 });
        let _fault = stage.bucket.inject(Some(stage.owner(0)), fault);
        let wait = wait_for(&stage, Effect::Blob { bytes: 700_000 }).await;
        assert!(wait < seconds(20), "too late for P5: {wait:?}");
    });
}

/// A known issue: on such a link even the first trial ends too late.
#[test]
#[should_panic(expected = "too late for P5")]
fn a_commit_gets_through_in_time_though_a_very_narrow_link_swallows_it() {
    play(3, config(), async |stage| {
        stage.bucket.set_climate(Climate { link_bytes_per_s: 5e5, ..Climate::steady(ROUND_TRIP) });
        stage.write(0, Effect::Blob { bytes: 400_000 }).await;
        let fault = Hang(Requests::WritesOver { bytes: 1 << 20 });
        let _fault = stage.bucket.inject(Some(stage.owner(0)), fault);
        let wait = wait_for(&stage, Effect::Blob { bytes: 1_400_000 }).await;
        assert!(wait < seconds(20), "too late for P5: {wait:?}");
    });
}
