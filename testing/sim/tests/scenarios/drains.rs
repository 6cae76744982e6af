//! A drain must cost clients less than a crash, on a slow bucket and beside other drains too.

use std::time::Duration;

use futures::future::{join, join_all};
use roost_sim::check::Moment;
use roost_sim::clients::Manner;
use roost_sim::world::{BucketFault, Machine};

use crate::stage::{ROUND_TRIP, Stage, config, play_seeds, seconds};

const DATABASES: usize = 20;
const RESCUED: &str = "node: sealing: its seal was left unfinished";

/// Drains and restarts the first database's owner, as a deploy does, while every request to the bucket takes
/// `delay` longer. Returns the longest wait for a write that was sent as the drain began.
async fn deploy_on_a_slow_bucket(stage: &Stage, delay: Duration) -> Duration {
    stage.write_all(DATABASES, Manner::DOGGED).await;
    let leaver = stage.owner(0);
    let manner = Manner { via: Some(stage.all_but(leaver)[0]), ..Manner::DOGGED };
    let _slow = stage.bucket.inject(None, BucketFault::SlowRoute { by: delay, over: seconds(10) });
    let drains_after = stage.sim.dice().seconds(25.0..35.0);
    let deploy = async {
        stage.sim.sleep(drains_after).await;
        let restart = async {
            stage.drain(leaver).await;
            stage.crash(leaver);
            stage.start(leaver);
        };
        join(restart, stage.write_all(DATABASES, manner)).await.1
    };
    join(deploy, stage.keep_writing(DATABASES, drains_after, manner)).await.0
}

#[test]
fn a_drain_on_a_slow_bucket_is_left_to_one_sealer_and_ends_in_time() {
    play_seeds(8, 5, config(), async |stage| {
        let wait = deploy_on_a_slow_bucket(&stage, seconds(2)).await;
        assert!(wait < seconds(20), "too late for P5: {wait:?}");
        assert_eq!(stage.sim.times_reached(RESCUED), 0);
        stage.read_back(DATABASES).await;
    });
}

#[test]
fn a_drain_on_a_slow_bucket_places_its_seals_while_its_last_commits_land() {
    play_seeds(3, 3, config(), async |stage| {
        // The seal of a log that has not been round its ring takes a listing too.
        while stage.times(Moment::CellReused) < 100 {
            stage.write_all(1, Manner::DOGGED).await;
        }
        let (leaver, delay) = (stage.owner(0), seconds(2));
        let _slow =
            stage.bucket.inject(None, BucketFault::SlowRoute { by: delay, over: seconds(10) });
        let manner = Manner { via: Some(stage.all_but(leaver)[0]), ..Manner::DOGGED };
        let write = async |number: u32| {
            stage.sim.sleep(ROUND_TRIP * 2 * number).await;
            stage.write_all(1, manner).await
        };
        let drain = async {
            stage.sim.sleep(seconds(25)).await;
            stage.drain(leaver).await;
        };
        let ((), waits) = join(drain, join_all((0..160).map(&write))).await;
        let longest = waits.into_iter().max().unwrap();
        println!("WAIT {longest:?}");
        assert!(longest < (delay + ROUND_TRIP) * 6, "{longest:?}");
        stage.read_back(1).await;
    });
}

#[test]
fn a_node_that_has_sealed_itself_still_learns_of_the_drains_of_others() {
    play_seeds(8, 6, config(), async |stage| {
        stage.write_all(DATABASES, Manner::DOGGED).await;
        stage.drain(Machine(0)).await;
        let drains = join_all([1, 2].map(|leaver| stage.drain(Machine(leaver))));
        let load = stage.keep_writing(DATABASES, seconds(2), Manner::once_via(Machine(0)));
        let (_, longest) = join(drains, load).await;
        assert!(longest < ROUND_TRIP * 20, "{longest:?}");
        stage.read_back(DATABASES).await;
    });
}

#[test]
fn a_node_is_not_ready_from_the_moment_that_its_drain_begins() {
    play_seeds(8, 2, config(), async |stage| {
        stage.keep_writing(DATABASES, stage.sim.dice().seconds(5.0..10.0), Manner::DOGGED).await;
        let look = async {
            stage.sim.sleep(ROUND_TRIP / 10).await;
            assert!(!stage.node(Machine(0)).unwrap().is_ready());
        };
        join(stage.drain(Machine(0)), look).await;
    });
}
