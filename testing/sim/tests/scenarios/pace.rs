//! The log's pace on buckets of other speeds, and with a target.

use std::time::Duration;

use roost_layout as layout;
use roost_node::Config;
use roost_protocol::log::RING;
use roost_sim::check::Moment;
use roost_sim::clients::Manner;
use roost_sim::world::{Climate, Machine, Verb};

use crate::stage::{ROUND_TRIP, ROW, Stage, config, play, play_seeds, seconds};

const QUICK: Duration = Duration::from_millis(1);

fn aiming_at(target: Duration) -> Config {
    Config { commit_target: Some(target), ..config() }
}

/// Commits one after another, and returns the longest wait.
async fn commit(stage: &Stage, times: u64) -> Duration {
    let mut longest = Duration::ZERO;
    for _ in 0..times {
        longest = longest.max(stage.timed(stage.write(0, ROW)).await.1);
    }
    longest
}

async fn make_quick(stage: &Stage) {
    stage.bucket.set_climate(Climate::steady(QUICK));
    commit(stage, 300).await;
}

#[test]
fn on_a_quick_bucket_commits_are_quick_for_several_rounds_of_the_ring() {
    play_seeds(1, 1, config(), async |stage| {
        make_quick(&stage).await;
        let longest = commit(&stage, 3 * RING.cells()).await;
        assert!(longest < QUICK * 6, "{longest:?}");
    });
}

#[test]
fn a_log_that_goes_round_its_ring_in_seconds_is_sealed_whole() {
    play(2, config(), async |stage| {
        make_quick(&stage).await;
        commit(&stage, RING.cells() + stage.sim.dice().among(0..200) as u64).await;
        assert!(stage.times(Moment::CellReused) > 0);
        stage.crash(stage.owner(0));
        commit(&stage, 1).await;
        stage.read_back(1).await;
    });
}

#[test]
fn the_fastest_log_on_a_clouds_bucket_swaps_its_terms_record_at_most_once_a_second() {
    play_seeds(1, 1, aiming_at(ROUND_TRIP / 2), async |stage| {
        stage.bucket.set_climate(Climate { spread: 2.0, ..Climate::steady(ROUND_TRIP) });
        commit(&stage, 20).await;
        let (requests, took) = stage
            .timed(stage.bucket.requests_during(async {
                commit(&stage, 200).await;
            }))
            .await;
        let puts = requests.iter().filter(|it| it.verb == Verb::Put);
        let swaps = puts.filter(|it| layout::selects(layout::TERMS, &it.key)).count();
        assert!(swaps as u64 <= took.as_secs() + 1, "{swaps} in {took:?}");
        assert_eq!(stage.metric(Machine(0), "roost_commit_target_missed"), 1.0);
    });
}

#[test]
fn a_log_with_a_target_makes_few_writes_and_meets_it() {
    play(1, aiming_at(ROUND_TRIP * 4), async |stage| {
        commit(&stage, 40).await;
        let longest = commit(&stage, 20).await;
        assert!(longest < ROUND_TRIP * 4, "{longest:?}");
        let busy = async { _ = stage.keep_writing(5, seconds(20), Manner::DOGGED).await };
        let requests = stage.bucket.requests_during(busy).await;
        let segments = requests.iter().filter(|it| layout::selects(layout::LOG, &it.key)).count();
        assert!(segments < 20 * 4 + 5, "{segments}");
        assert_eq!(stage.metric(Machine(0), "roost_commit_target_missed"), 0.0);
    });
}
