//! Faults that overlap. A sick node needs its peers to judge it and to seal it, and those may be
//! sick too, or throttled. None of that may add much to the wait of its databases.

use std::time::Duration;

use futures::future::{join, select};
use roost_layout as layout;
use roost_node::world::Runtime;
use roost_sim::check::Moment;
use roost_sim::clients::Manner;
use roost_sim::world::{BucketFault, Cut, InForce, Machine, Refuser, Requests};

use crate::stage::{ROUND_TRIP, ROW, Stage, config, name, play, play_with_each_read, seconds};

const NODES: usize = 7;
const DATABASES: usize = 28;
const SICK: Machine = Machine(0);

/// How long the fleet takes to reach `moment`, while every database is being written to.
async fn time_until(stage: &Stage, moment: Moment) -> Duration {
    let (began, before) = (stage.sim.now(), stage.times(moment));
    let reached = async {
        while stage.times(moment) == before {
            stage.sim.sleep(ROUND_TRIP / 10).await;
        }
    };
    let writes = stage.keep_writing(DATABASES, seconds(60), Manner::DOGGED);
    select(Box::pin(reached), Box::pin(writes)).await;
    stage.sim.now() - began
}

async fn joins_within(stage: &Stage, time: Duration) -> bool {
    stage.sim.eventually(time, || stage.node(SICK).is_some_and(|node| node.is_ready())).await
}

#[test]
fn a_slow_route_is_given_up_although_the_bucket_throttles_the_peers_that_are_asked() {
    play(NODES, config(), async |stage| {
        stage.write_all(DATABASES, Manner::DOGGED).await;
        // A node whose log still lands now and then is left to judge itself.
        let gradual = BucketFault::SlowRoute { by: seconds(3), over: seconds(6) };
        let _faults = [
            stage.bucket.inject(Some(SICK), gradual),
            stage.bucket.inject(None, BucketFault::Limited),
        ];
        let took = time_until(&stage, Moment::SealBegun).await;
        assert!(took < seconds(15), "{took:?}");
    });
}

#[test]
fn a_peer_that_falls_silent_while_it_is_being_asked_costs_a_sick_node_little_time() {
    for (silent, after) in (1..NODES).flat_map(|silent| [(silent, 5), (silent, 7)]) {
        play(NODES, config(), move |stage| async move {
            stage.write_all(DATABASES, Manner::DOGGED).await;
            let gradual = BucketFault::SlowRoute { by: seconds(3), over: seconds(6) };
            let _fault = stage.bucket.inject(Some(SICK), gradual);
            let fall_silent = async {
                stage.sim.sleep(seconds(after)).await;
                stage.network.split(&[SICK], &[Machine(silent)], Cut::Silent)
            };
            let (took, _cut) = join(time_until(&stage, Moment::SealBegun), fall_silent).await;
            assert!(took < seconds(10), "{silent}: {took:?}");
        });
    }
}

#[test]
fn a_route_that_is_too_slow_for_a_wake_in_three_seconds_is_given_up() {
    play(NODES, config(), async |stage| {
        stage.write_all(DATABASES, Manner::DOGGED).await;
        let slow = BucketFault::SlowRoute { by: Duration::from_millis(1100), over: seconds(2) };
        let _fault = stage.bucket.inject(Some(SICK), slow);
        let took = time_until(&stage, Moment::SealBegun).await;
        assert!(took < seconds(10), "{took:?}");
    });
}

#[test]
fn nobody_waits_out_the_read_lease_of_a_node_that_has_given_up_its_term() {
    play(NODES, config(), async |stage| {
        stage.write_all(DATABASES, Manner::DOGGED).await;
        let gradual = BucketFault::SlowRoute { by: seconds(3), over: seconds(10) };
        let _fault = stage.bucket.inject(Some(SICK), gradual);
        time_until(&stage, Moment::SealBegun).await;
        let took = time_until(&stage, Moment::SealFinished).await;
        assert!(took < ROUND_TRIP * 9, "{took:?}");
    });
}

/// Its log is sound, so its read lease is fresh. It never hears of the seal, which ends before that lease does.
#[test]
fn a_node_that_has_given_up_its_term_answers_no_read_on_the_rest_of_its_lease() {
    play_with_each_read(3, config(), async |stage| {
        stage.write_all(DATABASES, Manner::DOGGED).await;
        let held = (0..).find(|&database| stage.owner(database) == SICK).unwrap();
        let peers = stage.all_but(SICK);
        let _stuck = stage.host(SICK).unwrap().freeze(Some(Runtime::Background));
        stage.audit.next(Moment::SealBegun).await;
        let _cuts = stage.network.split(&[SICK], &peers, Cut::Silent);
        let _stall = stage.bucket.inject(Some(SICK), BucketFault::Stall);
        let name = name(held);
        let write = stage.clients.write(&name, ROW, Manner::once_via(peers[0]));
        let (written, took) = stage.timed(write).await;
        assert!(written.is_some() && took < seconds(1), "{took:?}");
        let briefly = Manner { timeout: seconds(1), ..Manner::once_via(SICK) };
        assert_eq!(stage.clients.read(&name, false, briefly).await, None);
    });
}

#[test]
fn a_sick_node_does_not_join_on_the_word_of_a_peer_that_is_sick_too() {
    let fault = BucketFault::Errors(Requests::Under(layout::RECORDS), Refuser::Policy);
    for others in [[1, 2], [3, 4], [5, 6]] {
        play(NODES, config(), move |stage| async move {
            stage.drain(SICK).await;
            stage.crash(SICK);
            // With no load, the other two have no reason to find out that they are sick.
            let sick = [SICK, Machine(others[0]), Machine(others[1])];
            let _faults = sick.map(|node| stage.bucket.inject(Some(node), fault));
            stage.start(SICK);
            assert!(!joins_within(&stage, seconds(20)).await);
        });
    }
}

#[test]
fn a_node_does_not_join_while_its_route_is_nearly_slow_enough_to_make_it_leave() {
    play(NODES, config(), async |stage| {
        stage.drain(SICK).await;
        stage.crash(SICK);
        let slow = BucketFault::SlowRoute { by: Duration::from_millis(700), over: Duration::ZERO };
        let fault = stage.bucket.inject(Some(SICK), slow);
        stage.start(SICK);
        assert!(!joins_within(&stage, seconds(30)).await);
        drop(fault);
        assert!(joins_within(&stage, seconds(5)).await);
    });
}

#[test]
fn a_node_whose_first_fault_ends_does_not_join_with_a_second_that_began_meanwhile() {
    type Fault = fn(&Stage) -> Vec<InForce>;
    let cut_off: Fault = |stage| stage.network.split(&[SICK], &stage.all_but(SICK), Cut::Silent);
    let refused: Fault = |stage| {
        let fault = BucketFault::Errors(Requests::Under(layout::RECORDS), Refuser::Policy);
        vec![stage.bucket.inject(Some(SICK), fault)]
    };
    let slow: Fault = |stage| {
        let fault = BucketFault::SlowRoute { by: seconds(2), over: seconds(2) };
        vec![stage.bucket.inject(Some(SICK), fault)]
    };
    for (first, second) in [(cut_off, refused), (slow, cut_off)] {
        play(NODES, config(), move |stage| async move {
            stage.write_all(DATABASES, Manner::DOGGED).await;
            let first = first(&stage);
            stage.keep_writing(DATABASES, seconds(40), Manner::DOGGED).await;
            let _second = second(&stage);
            drop(first);
            assert!(!joins_within(&stage, seconds(30)).await);
        });
    }
}

#[test]
fn a_sealer_that_is_stuck_does_not_hold_the_first_place_in_the_line_of_its_rescuers() {
    for stuck in 1..NODES {
        play(NODES, config(), move |stage| async move {
            stage.write_all(DATABASES, Manner::DOGGED).await;
            let cannot_seal = BucketFault::Errors(Requests::Under(layout::PACKS), Refuser::Policy);
            let _fault = stage.bucket.inject(Some(Machine(stuck)), cannot_seal);
            stage.crash(SICK);
            let took = time_until(&stage, Moment::SealFinished).await;
            assert!(took < seconds(6), "{stuck}: {took:?}");
        });
    }
}

/// Returns as soon as the node has begun to seal itself, or else when its drain ends.
async fn drain_into_its_seal(stage: &Stage, node: Machine) {
    let has_begun = async {
        while stage.metric(node, r#"roost_seals_total{reason="draining"}"#) == 0.0 {
            stage.sim.sleep(ROUND_TRIP / 10).await;
        }
    };
    select(Box::pin(has_begun), Box::pin(stage.drain(node))).await;
}

#[test]
fn a_node_that_freezes_in_its_own_seal_is_replaced_as_soon_as_any_frozen_node() {
    play(NODES, config(), async |stage| {
        stage.write_all(DATABASES, Manner::DOGGED).await;
        drain_into_its_seal(&stage, SICK).await;
        stage.sim.sleep(ROUND_TRIP / 10).await;
        let _frozen = stage.host(SICK).unwrap().freeze(None);
        let manner = Manner { via: Some(Machine(1)), ..Manner::DOGGED };
        let took = stage.write_all(DATABASES, manner).await;
        assert!(seconds(1) < took && took < seconds(4), "{took:?}");
    });
}

/// The wakes take the leaver's word, and do not yet know whether others would ask them in their turn.
#[test]
fn a_wake_that_begins_in_a_slow_seal_waits_for_no_entry_once_that_has_ended() {
    play(3, config(), async |stage| {
        let slow = BucketFault::SlowRoute { by: ROUND_TRIP * 6, over: Duration::ZERO };
        let _slow = stage.bucket.inject(Some(SICK), slow);
        drain_into_its_seal(&stage, SICK).await;
        let _stall = stage.bucket.inject(None, BucketFault::StallWritesUnder(layout::CATALOGUE));
        let written =
            stage.write_all(DATABASES, Manner { via: Some(Machine(1)), ..Manner::DOGGED });
        assert!(stage.sim.within(seconds(3), written).await.is_some());
    });
}

#[test]
fn a_write_that_has_waited_for_a_failover_does_not_then_wait_for_a_transaction() {
    play(3, config(), async |stage| {
        stage.write(0, ROW).await;
        stage.crash(stage.owner(0));
        let (name, manner) = (name(0), Manner { via: Some(stage.running()[0]), ..Manner::DOGGED });
        let idle = stage.clients.transact(&name, ROW, seconds(8), manner);
        let write = async {
            stage.sim.sleep(ROUND_TRIP).await;
            stage.timed(stage.clients.write(&name, ROW, manner)).await.1
        };
        let (_, took) = join(idle, write).await;
        assert!(took < seconds(4), "{took:?}");
    });
}
