//! The bucket limits one range of keys, or one key, and the others must hardly notice.

use futures::future::{join, join_all};
use roost_format::keys;
use roost_layout as layout;
use roost_node::Config;
use roost_sim::clients::Manner;
use roost_sim::world::{BucketFault, Machine};

use crate::stage::{ROUND_TRIP, ROW, config, name, play, seconds};

const WRITES_PER_S: f64 = 100.0;

fn modest() -> Config {
    Config { bucket_writes_per_s: WRITES_PER_S, bucket_reads_per_s: 150.0, ..config() }
}

#[test]
fn a_range_that_refuses_everything_slows_neither_the_log_nor_the_wakes_outside_it() {
    play(1, modest(), async |stage| {
        stage.write(0, ROW).await;
        let range = keys::database(&name(1000)).leak();
        let full = stage.bucket.inject(None, BucketFault::ThrottleUnder(range));
        let others = async {
            stage.sim.sleep(seconds(8)).await;
            let longest = stage.write_all(20, Manner::DOGGED).await;
            assert!(longest < ROUND_TRIP * 8, "{longest:?}");
            let longest = stage.keep_writing(20, seconds(3), Manner::DOGGED).await;
            assert!(longest < ROUND_TRIP * 3 / 2, "{longest:?}");
            drop(full);
        };
        join(stage.write(1000, ROW), others).await;
    });
}

#[test]
fn keys_that_are_written_too_often_cost_the_node_none_of_its_budget() {
    play(1, modest(), async |stage| {
        let busy = stage.bucket.inject(None, BucketFault::BusyKeys(layout::RECORDS));
        let creations = join_all((0..10).map(|database| stage.write(database, ROW)));
        let meanwhile = async {
            stage.sim.sleep(seconds(2)).await;
            let share =
                stage.metric(Machine(0), "roost_budget_share_per_second{budget=\"writes\"}");
            assert_eq!(share, WRITES_PER_S);
            drop(busy);
        };
        let (_, took) = stage.timed(join(creations, meanwhile)).await;
        assert!(took < seconds(2) + ROUND_TRIP * 7, "{took:?}");
    });
}

/// See journal/bugs/rebalance_into_a_queue.md.
#[test]
#[should_panic(expected = "a wake outside the range waited")]
fn a_crowd_of_creations_in_a_range_that_is_full_delays_no_wake_outside_it() {
    play(1, config(), async |stage| {
        let crowd = 1000..2000;
        let refuse = |database| {
            stage
                .bucket
                .inject(None, BucketFault::ThrottleUnder(keys::database(&name(database)).leak()))
        };
        let full = Vec::from_iter(crowd.clone().map(refuse));
        let others = async {
            stage.sim.sleep(seconds(8)).await;
            let wakes = stage.sim.within(ROUND_TRIP * 8, stage.write_all(20, Manner::DOGGED));
            assert!(wakes.await.is_some(), "a wake outside the range waited");
            drop(full);
        };
        join(join_all(crowd.map(|database| stage.write(database, ROW))), others).await;
    });
}
