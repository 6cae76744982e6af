//! Troubles that must not be taken for deaths, and cuts that must be settled once and not over and over.

use std::time::Duration;

use futures::future::{join, join_all, select_all};
use parking_lot::Mutex;
use roost_layout as layout;
use roost_node::Config;
use roost_protocol::placement::Placement;
use roost_sim::check::Moment;
use roost_sim::clients::Manner;
use roost_sim::world::{BucketFault, Cut, InForce, Machine, Requests};
use serde_json::json;

use crate::stage::{ROUND_TRIP, ROW, Stage, config, name, pipeline, play, play_seeds, seconds};
use crate::upgrade::of_format_4;

const DATABASES: usize = 20;
const CUTS: [Cut; 3] = [Cut::Silent, Cut::Refused, Cut::Unroutable];

#[test]
fn trouble_with_the_whole_bucket_ends_with_no_takeover() {
    use BucketFault::{Deaf, Stall, Throttle, Unreachable};
    for fault in [Stall, Deaf, Unreachable, Throttle] {
        play(5, config(), move |stage| async move {
            stage.write_all(DATABASES, Manner::DOGGED).await;
            for lasts in [3, 12, 45] {
                let trouble = async {
                    let _trouble = stage.bucket.inject(None, fault);
                    stage.sim.sleep(seconds(lasts)).await;
                };
                let load = stage.keep_writing(DATABASES, seconds(lasts + 10), Manner::DOGGED);
                let ((), longest) = join(trouble, load).await;
                assert!(longest < seconds(lasts + 4), "{fault:?}: {longest:?}");
            }
            assert_eq!(stage.times(Moment::SealBegun), 0, "{fault:?}");
            stage.read_back(DATABASES).await;
        });
    }
}

#[test]
fn requests_that_a_black_hole_swallowed_are_sent_again_well_within_a_failovers_time() {
    play(2, config(), async |stage| {
        let black_hole = async {
            let _hole =
                stage.bucket.inject(None, BucketFault::Hang(Requests::Under(layout::RECORDS)));
            // Long enough to take every hedged copy.
            stage.sim.sleep(seconds(2)).await;
        };
        let ((), took) = join(black_hole, stage.write_all(1, Manner::DOGGED)).await;
        assert!(took < seconds(15), "{took:?}");
    });
}

#[test]
fn one_broken_link_causes_no_seal_and_no_error() {
    for cut in CUTS {
        play(4, config(), move |stage| async move {
            stage.write_all(DATABASES, Manner::DOGGED).await;
            let _cut = stage.network.split(&[Machine(0)], &[Machine(1)], cut);
            stage.keep_writing(DATABASES, seconds(60), Manner::once_via(Machine(0))).await;
            assert_eq!(stage.times(Moment::SealBegun), 0, "{cut:?}");
        });
    }
}

#[test]
fn a_node_cut_off_from_its_peers_is_sealed_once_and_returns_when_it_can() {
    for cut in CUTS {
        play(5, config(), move |stage| async move {
            stage.write_all(DATABASES, Manner::DOGGED).await;
            let (alone, others) = (stage.owner(0), stage.all_but(stage.owner(0)));
            let cuts = stage.network.split(&[alone], &others, cut);
            stage.keep_writing(DATABASES, seconds(90), Manner::once_via(others[0])).await;
            assert_eq!(stage.times(Moment::SealBegun), 1, "{cut:?}");
            drop(cuts);
            stage.until(|| stage.has_settled()).await;
            assert_eq!(stage.times(Moment::SealBegun), 1, "{cut:?}");
            stage.read_back(DATABASES).await;
        });
    }
}

#[test]
fn an_even_split_seals_one_side_once() {
    for cut in CUTS {
        play(6, config(), move |stage| async move {
            stage.write_all(DATABASES, Manner::DOGGED).await;
            let machines = stage.running();
            let cuts = stage.network.split(&machines[..3], &machines[3..], cut);
            stage.keep_writing(DATABASES, seconds(120), Manner::DOGGED).await;
            drop(cuts);
            stage.until(|| stage.has_settled()).await;
            assert_eq!(stage.times(Moment::SealBegun), 3, "{cut:?}");
            stage.read_back(DATABASES).await;
        });
    }
}

/// The other may be cut off from its clients as well. A fleet that sided with it would serve nobody.
#[test]
fn of_two_nodes_with_a_broken_link_the_one_that_clients_reach_carries_on() {
    for (cut, reached) in CUTS.into_iter().flat_map(|cut| [0, 1].map(|it| (cut, Machine(it)))) {
        play(2, config(), move |stage| async move {
            stage.write_all(DATABASES, Manner::DOGGED).await;
            let _cuts = stage.network.split(&[Machine(0)], &[Machine(1)], cut);
            let manner = Manner { via: Some(reached), ..Manner::DOGGED };
            let writes = stage.keep_writing(DATABASES, seconds(40), manner);
            let longest = stage.sim.within(seconds(60), writes).await;
            assert!(longest.is_some_and(|it| it < seconds(20)), "{cut:?}: {longest:?}");
            assert_eq!(stage.times(Moment::SealBegun), 1, "{cut:?}");
        });
    }
}

/// Each node's clients write to one database of the other's, again and again. Returns the longest wait.
async fn write_across(stage: &Stage) -> [Duration; 2] {
    let write_via = async |via| {
        let name = name((0..).find(|&database| stage.owner(database) != via).unwrap());
        let briefly = Manner { timeout: seconds(2), ..Manner::once_via(via) };
        let insist = async {
            while stage.clients.write(&name, ROW, briefly).await.is_none() {
                stage.sim.sleep(ROUND_TRIP).await;
            }
        };
        stage.timed(stage.sim.within(seconds(60), insist)).await.1
    };
    join(write_via(Machine(0)), write_via(Machine(1))).await.into()
}

#[test]
fn two_nodes_of_which_one_cannot_dial_the_other_serve_the_clients_of_both() {
    for (cut, from) in CUTS.into_iter().flat_map(|cut| [(cut, 0), (cut, 1)]) {
        play(2, config(), move |stage| async move {
            stage.write_all(DATABASES, Manner::DOGGED).await;
            let _block = stage.network.block_dials(Machine(from), Machine(1 - from), cut);
            let waits = write_across(&stage).await;
            assert!(waits.iter().all(|&wait| wait < seconds(20)), "{cut:?}: {waits:?}");
            assert_eq!(stage.times(Moment::SealBegun), 1, "{cut:?}");
        });
    }
}

/// Its request came just before the link broke, so its node has one of the late turns.
#[test]
fn of_two_nodes_with_a_broken_link_one_loses_no_turn_when_its_client_asks_again() {
    for via in [Machine(0), Machine(1)] {
        play(2, config(), move |stage| async move {
            stage.write_all(DATABASES, Manner::DOGGED).await;
            let name = name((0..).find(|&database| stage.owner(database) != via).unwrap());
            let manner = Manner { via: Some(via), timeout: seconds(14), ..Manner::DOGGED };
            let _cuts = stage.network.split(&[Machine(0)], &[Machine(1)], Cut::Silent);
            let (_, wait) = stage.timed(stage.clients.write(&name, ROW, manner)).await;
            assert!(wait < seconds(20), "too late for P5: {wait:?}");
        });
    }
}

/// The other's clients are refused, as are those of any node that no peer can reach.
#[test]
fn of_two_nodes_that_clients_both_reach_one_is_sealed_once_and_says_that_it_is_not_ready() {
    for cut in CUTS {
        play(2, config(), move |stage| async move {
            stage.write_all(DATABASES, Manner::DOGGED).await;
            let _cuts = stage.network.split(&[Machine(0)], &[Machine(1)], cut);
            let is_served = write_across(&stage).await.map(|wait| wait < seconds(20));
            assert_eq!(is_served, [0, 1].map(|it| stage.node(Machine(it)).unwrap().is_ready()));
            assert!(is_served.contains(&true), "{cut:?}");
            assert_eq!(stage.times(Moment::SealBegun), 1, "{cut:?}");
        });
    }
}

#[test]
fn a_node_cut_off_from_the_bucket_answers_no_read_after_two_seconds_and_is_sealed_once() {
    play(3, config(), async |stage| {
        stage.write(0, ROW).await;
        let owner = stage.owner(0);
        let _cut = stage.bucket.inject(Some(owner), BucketFault::Stall);
        stage.sim.sleep(seconds(2)).await;
        let briefly = Manner { timeout: seconds(1), ..Manner::once_via(owner) };
        assert_eq!(stage.clients.read(&name(0), false, briefly).await, None);
        stage.keep_writing(DATABASES, seconds(60), Manner::once_via(stage.all_but(owner)[0])).await;
        assert_eq!(stage.times(Moment::SealBegun), 1);
    });
}

#[test]
fn a_sleeper_does_not_wait_for_the_failover_of_a_node_that_is_only_guessed_to_have_it() {
    // Just after a join only the former home can show that the record is the latest. The guess lasts ten minutes.
    cut_off_a_sleepers_former_home(config(), seconds(20), WITH_NO_FAILOVER);
}

#[test]
fn just_after_a_join_it_waits_no_longer_than_for_a_failover() {
    cut_off_a_sleepers_former_home(config(), Duration::ZERO, [seconds(20); 2]);
}

/// There no earlier home is asked.
#[test]
fn in_format_4_it_does_not_wait_even_then() {
    cut_off_a_sleepers_former_home(of_format_4(config()), Duration::ZERO, WITH_NO_FAILOVER);
}

const WITH_NO_FAILOVER: [Duration; 2] =
    [ROUND_TRIP.saturating_mul(20), ROUND_TRIP.saturating_mul(6)];

/// The `limits` are for a cut from its peers, and from the bucket.
fn cut_off_a_sleepers_former_home(config: Config, after_join: Duration, limits: [Duration; 2]) {
    for (cut_from_peers, limit) in [true, false].into_iter().zip(limits) {
        play(3, config.clone(), move |stage| async move {
            let (former, newcomer) = (Machine(0), Machine(3));
            let names = [0, 1, 2, 3].map(|machine| format!("{:?}", Machine(machine)));
            let placement = Placement::new(&names);
            let homes = |database| {
                (placement.home(&name(database)), placement.successor(&name(database), 3))
            };
            let database = (0..).find(|&database| homes(database) == (Some(3), Some(0))).unwrap();
            stage.write(database, ROW).await;
            stage.until_asleep(database).await;
            stage.grow(1).await;
            stage.sim.sleep(after_join).await;

            let _cuts = if cut_from_peers {
                stage.network.split(&[former], &stage.all_but(former), Cut::Silent)
            } else {
                let stall = stage.bucket.inject(Some(former), BucketFault::Stall);
                stage.sim.sleep(seconds(2)).await;
                vec![stall]
            };
            let name = name(database);
            let write = stage.clients.write(&name, ROW, Manner::once_via(newcomer));
            let (written, took) = stage.timed(write).await;
            assert!(written.is_some() && took < limit, "{cut_from_peers}: {took:?}");
        });
    }
}

/// Sends a statement of some `bytes` that returns some more, until it is answered.
async fn wait_for_large(stage: &Stage, via: Machine, [sent, returned]: [usize; 2]) -> Duration {
    let sql = format!("SELECT zeroblob({returned}) -- {}", "x".repeat(sent));
    let body = json!({"requests": [{"type": "execute", "stmt": {"sql": sql}}]}).to_string();
    let insist = async { while stage.request(via, pipeline(0, body.clone())).await.is_err() {} };
    stage.timed(stage.sim.within(seconds(60), insist)).await.1
}

/// Only one node has such a call to make, and it need not be among the owner's watchers.
#[test]
fn a_node_whose_large_messages_hang_is_sealed_and_stays_away_until_they_pass() {
    for (nodes, limit, bytes) in
        [(3, 1400, [2000, 0]), (9, 8500, [0, 50_000]), (9, 40_000, [500_000, 0])]
    {
        play(nodes, config(), move |stage| async move {
            stage.write_all(DATABASES, Manner::DOGGED).await;
            let owner = stage.owner(0);
            let black_hole = stage.network.hold_messages_over(limit, owner);
            let wait = wait_for_large(&stage, stage.all_but(owner)[0], bytes).await;
            assert!(wait < seconds(20), "too late for P5: {wait:?}");
            stage.sim.sleep(seconds(60)).await;
            assert_eq!(stage.times(Moment::SealBegun), 1);
            assert!(!stage.node(owner).unwrap().is_ready());
            drop(black_hole);
            stage.until(|| stage.has_settled()).await;
            stage.read_back(DATABASES).await;
        });
    }
}

#[test]
fn either_of_two_nodes_takes_over_in_time_when_large_messages_hang() {
    for via in [Machine(0), Machine(1)] {
        play(2, config(), move |stage| async move {
            stage.write_all(DATABASES, Manner::DOGGED).await;
            let database = (0..).find(|&database| stage.owner(database) != via).unwrap();
            let _black_hole = stage.network.hold_messages_over(1400, via);
            let sql = format!("SELECT 1 -- {}", "x".repeat(2000));
            let body = json!({"requests": [{"type": "execute", "stmt": {"sql": sql}}]});
            let request = pipeline(database, body.to_string());
            let (answer, wait) = stage.timed(stage.request(via, request)).await;
            assert!(answer.is_ok(), "too late for P5: {wait:?}");
        });
    }
}

/// Each of the `callers` adds a third of a second to the queue, with calls that pass.
fn hang_behind_a_queue(limit: usize, callers: usize) {
    play(3, config(), move |stage| async move {
        stage.write(0, ROW).await;
        let (owner, via) = (stage.owner(0), stage.all_but(stage.owner(0))[0]);
        let _faults =
            [stage.network.narrow(20e3, owner), stage.network.hold_messages_over(limit, owner)];
        let fill = async |_| {
            for _ in 0..20 {
                wait_for_large(&stage, via, [7000, 0]).await;
            }
        };
        let large = wait_for_large(&stage, via, [limit + 1000, 0]);
        let (wait, _) = join(large, join_all((0..callers).map(fill))).await;
        assert!(wait < seconds(20), "too late for P5: {wait:?}");
    });
}

#[test]
fn a_queue_on_its_link_does_not_hide_that_a_nodes_large_messages_hang() {
    hang_behind_a_queue(8000, 5);
}

/// A known issue: every trial waits in the queue, and every answer that comes through it buys time.
#[test]
#[should_panic(expected = "too late for P5")]
fn large_messages_that_hang_behind_a_long_queue_are_found_out_in_time() {
    hang_behind_a_queue(40_000, 12);
}

#[test]
fn a_node_whose_large_messages_hang_blames_no_peer() {
    for everyones in [false, true] {
        play(5, config(), move |stage| async move {
            stage.write_all(DATABASES, Manner::DOGGED).await;
            let owner = stage.owner(0);
            let sick = stage.all_but(owner)[0];
            let _black_holes = Vec::from_iter(
                (stage.running().into_iter().filter(|&it| everyones || it == sick))
                    .map(|it| stage.network.hold_messages_over(1400, it)),
            );
            wait_for_large(&stage, sick, [2000, 0]).await;
            assert_eq!(stage.times(Moment::SealBegun), 0);
            assert!(stage.write_all(DATABASES, Manner::DOGGED).await < seconds(20));
        });
    }
}

#[test]
fn a_node_that_lost_its_term_joins_again_though_everyones_large_messages_hang() {
    play(3, config(), async |stage| {
        let hold = |machine| stage.network.hold_messages_over(40_000, machine);
        let _black_holes = Vec::from_iter(stage.running().into_iter().map(hold));
        let frozen = stage.host(Machine(0)).unwrap().freeze(None);
        stage.until(|| stage.times(Moment::SealBegun) > 0).await;
        stage.sim.sleep(seconds(5)).await;
        drop(frozen);
        stage.sim.sleep(seconds(20)).await;
        assert!(stage.node(Machine(0)).unwrap().is_ready());
    });
}

fn fill_a_narrow_link(nodes: usize, bytes_per_s: f64) {
    play(nodes, config(), move |stage| async move {
        stage.write(0, ROW).await;
        let owner = stage.owner(0);
        let _narrow = stage.network.narrow(bytes_per_s, owner);
        let send = async |via| {
            for _ in 0..20 {
                wait_for_large(&stage, via, [60_000, 0]).await;
            }
        };
        join_all(stage.all_but(owner).into_iter().map(&send)).await;
        assert_eq!(stage.times(Moment::SealBegun), 0, "a sound node was sealed");
    });
}

#[test]
fn large_calls_that_fill_a_narrow_link_seal_nobody() {
    fill_a_narrow_link(7, 250e3);
    fill_a_narrow_link(12, 500e3);
}

#[test]
fn large_calls_that_fill_a_very_narrow_link_seal_nobody() {
    fill_a_narrow_link(7, 120e3);
    fill_a_narrow_link(12, 250e3);
}

/// No ping is answered meanwhile, but the node is heard from.
#[test]
fn a_burst_that_fills_a_link_for_seven_seconds_at_once_seals_nobody() {
    fill_a_narrow_link(7, 50e3);
}

/// A known issue: a node that has answered no watcher for 8 s is sealed, whatever else is heard from it.
#[test]
#[should_panic(expected = "a sound node was sealed")]
fn a_burst_that_fills_a_link_for_fourteen_seconds_at_once_seals_nobody() {
    fill_a_narrow_link(7, 25e3);
}

#[test]
fn a_burst_of_large_answers_seals_nobody() {
    play(7, config(), async |stage| {
        stage.write(0, ROW).await;
        let owner = stage.owner(0);
        let _narrow = stage.network.narrow(50e3, owner);
        let ask = |via| wait_for_large(&stage, via, [0, 45_000]);
        join_all(stage.all_but(owner).into_iter().map(ask)).await;
        assert_eq!(stage.times(Moment::SealBegun), 0, "a sound node was sealed");
    });
}

/// Its own messages get out, so it is given as long as one whose link is full.
#[test]
fn a_node_that_is_heard_and_cannot_hear_is_sealed_in_time() {
    play(5, config(), async |stage| {
        stage.write(0, ROW).await;
        let (owner, others) = (stage.owner(0), stage.all_but(stage.owner(0)));
        let cut = |&from| stage.network.cut(from, owner, Cut::Silent);
        let _cuts = Vec::from_iter(others.iter().map(cut));
        let wait = stage.write_all(1, Manner::once_via(others[0])).await;
        assert!(wait < seconds(16), "{wait:?}");
    });
}

#[test]
fn of_three_nodes_that_are_all_cut_from_each_other_the_one_that_clients_reach_carries_on() {
    for (cut, reached) in CUTS.into_iter().flat_map(|cut| [0, 1, 2].map(|it| (cut, Machine(it)))) {
        play(3, config(), move |stage| async move {
            stage.write_all(DATABASES, Manner::DOGGED).await;
            let cuts = cut_all_links(&stage, cut);
            let manner = Manner { via: Some(reached), ..Manner::DOGGED };
            let writes = stage.keep_writing(DATABASES, seconds(40), manner);
            let longest = stage.sim.within(seconds(60), writes).await;
            assert!(longest.is_some_and(|it| it < seconds(20)), "{cut:?}: {longest:?}");
            drop(cuts);
            stage.until(|| stage.has_settled()).await;
            assert_eq!(stage.times(Moment::SealBegun), 2, "{cut:?}");
            stage.read_back(DATABASES).await;
        });
    }
}

#[test]
fn of_three_nodes_that_are_all_cut_from_each_other_and_have_clients_only_one_stays_ready() {
    for cut in CUTS {
        play(3, config(), move |stage| async move {
            stage.write_all(DATABASES, Manner::DOGGED).await;
            let _cuts = cut_all_links(&stage, cut);
            let write =
                |via| stage.write_all(DATABASES, Manner { via: Some(via), ..Manner::DOGGED });
            stage.sim.within(seconds(60), join_all(stage.running().into_iter().map(write))).await;
            let mut ready = stage.running();
            ready.retain(|&machine| stage.node(machine).unwrap().is_ready());
            assert_eq!((ready.len(), stage.times(Moment::SealBegun)), (1, 2), "{cut:?}");
            stage.write_all(DATABASES, Manner::once_via(ready[0])).await;
        });
    }
}

#[test]
fn of_eight_nodes_that_are_all_cut_from_each_other_one_carries_on() {
    play(8, config(), async |stage| {
        stage.write_all(DATABASES, Manner::DOGGED).await;
        let _cuts = cut_all_links(&stage, Cut::Silent);
        let writes = stage.write_all(DATABASES, Manner { via: Some(Machine(0)), ..Manner::DOGGED });
        assert!(stage.sim.within(seconds(20), writes).await.is_some(), "too late for P5");
    });
}

#[test]
fn a_minority_that_clients_reach_carries_on_if_a_small_fleet_has_no_majority() {
    for sides in [&[1, 1, 1, 1][..], &[2, 2, 1]] {
        play(sides.iter().sum(), config(), move |stage| async move {
            stage.write_all(DATABASES, Manner::DOGGED).await;
            let manner = Manner { via: Some(stage.running()[0]), ..Manner::DOGGED };
            let _cuts = split_into(&stage, sides, Cut::Silent);
            let written = stage.sim.within(seconds(20), stage.write_all(DATABASES, manner)).await;
            assert!(written.is_some(), "too late for P5: {sides:?}");
        });
    }
}

#[test]
fn a_lone_node_that_has_carried_on_is_not_sealed_by_a_side_that_it_sealed() {
    play(7, config(), async |stage| {
        stage.write_all(DATABASES, Manner::DOGGED).await;
        let survivor = stage.running()[0];
        let manner = Manner { via: Some(survivor), ..Manner::DOGGED };
        let _cuts = split_into(&stage, &[1, 3, 3], Cut::Silent);
        let written = stage.sim.within(seconds(20), stage.write_all(DATABASES, manner)).await;
        assert!(written.is_some(), "too late for P5");
        let writes = stage.keep_writing(DATABASES, seconds(40), manner);
        let longest = stage.sim.within(seconds(60), writes).await;
        let (is_ready, seals) =
            (stage.node(survivor).unwrap().is_ready(), stage.times(Moment::SealBegun));
        assert!(is_ready || seals == 6, "the survivor was sealed");
        assert!(longest.is_some() && seals == 6, "{longest:?}, after {seals} seals");
    });
}

/// Clients reach only the first of the `sides`.
fn carry_on_until_the_split_heals(sides: &'static [usize], cut: Cut) {
    let nodes = sides.iter().sum();
    play(nodes, config(), move |stage| async move {
        stage.write_all(DATABASES, Manner::DOGGED).await;
        let manner = Manner { via: Some(stage.running()[0]), ..Manner::DOGGED };
        let cuts = split_into(&stage, sides, cut);
        let writes = stage.keep_writing(DATABASES, seconds(35), manner);
        let longest = stage.sim.within(seconds(55), writes).await;
        assert!(longest.is_some_and(|it| it < seconds(20)), "{sides:?}, {cut:?}: {longest:?}");
        drop(cuts);
        assert!(stage.sim.eventually(seconds(20), || stage.has_settled()).await);
        assert_eq!(stage.times(Moment::SealBegun), (nodes - sides[0]) as u64, "{sides:?}, {cut:?}");
        stage.read_back(DATABASES).await;
    });
}

#[test]
fn the_smallest_side_carries_on_if_clients_reach_no_other() {
    for cut in CUTS {
        for sides in [&[1, 2, 2][..], &[1, 2, 2, 2]] {
            carry_on_until_the_split_heals(sides, cut);
        }
    }
}

#[test]
fn one_of_three_zones_that_are_cut_from_each_other_carries_on() {
    carry_on_until_the_split_heals(&[3, 3, 3], Cut::Refused);
    carry_on_until_the_split_heals(&[3, 3, 3], Cut::Silent);
}

#[test]
fn of_minorities_that_all_have_clients_only_one_seals_the_others() {
    for (sides, cut) in
        [(&[1; 7][..], Cut::Silent), (&[1; 5], Cut::Refused), (&[2; 3], Cut::Silent)]
    {
        let nodes = sides.iter().sum();
        play(nodes, config(), move |stage| async move {
            stage.write_all(DATABASES, Manner::DOGGED).await;
            let _cuts = split_into(&stage, sides, cut);
            let write =
                |via| stage.write_all(DATABASES, Manner { via: Some(via), ..Manner::DOGGED });
            stage.sim.within(seconds(20), join_all(stage.running().into_iter().map(write))).await;
            let mut ready = stage.running();
            ready.retain(|&machine| stage.node(machine).unwrap().is_ready());
            let seals = stage.times(Moment::SealBegun) as usize;
            assert_eq!((ready.len(), seals), (sides[0], nodes - sides[0]), "{sides:?}, {cut:?}");
            stage.write_all(DATABASES, Manner::once_via(ready[0])).await;
        });
    }
}

/// No record is renewed meanwhile, so the survivor looks as if it had died.
#[test]
fn a_stall_of_the_bucket_lets_no_sealed_side_back_in() {
    for fault in [BucketFault::Stall, BucketFault::Hang(Requests::Writes)] {
        play(5, config(), move |stage| async move {
            stage.write_all(DATABASES, Manner::DOGGED).await;
            let manner = Manner { via: Some(stage.running()[0]), ..Manner::DOGGED };
            let _cuts = split_into(&stage, &[1, 2, 2], Cut::Silent);
            stage.sim.within(seconds(20), stage.write_all(DATABASES, manner)).await;
            stage.sim.sleep(seconds(5)).await;
            let stall = stage.bucket.inject(None, fault);
            stage.sim.sleep(seconds(12)).await;
            drop(stall);
            stage.sim.sleep(seconds(30)).await;
            assert_eq!(stage.times(Moment::SealBegun), 4, "{fault:?}");
        });
    }
}

/// Either peer may be the sealer, so each is cut off in turn. No client uses the other.
#[test]
fn a_healed_node_joins_the_majority_though_its_sealer_is_now_cut_off() {
    for (next, pause) in [(1, 0), (2, 0), (1, 30), (2, 30)] {
        play(3, config(), move |stage| async move {
            let (healed, next) = (Machine(0), Machine(next));
            let cut_off = |one| stage.network.split(&[one], &stage.all_but(one), Cut::Silent);
            let via = |machine| Manner { via: Some(machine), ..Manner::DOGGED };
            stage.write_all(DATABASES, Manner::DOGGED).await;
            let cuts = cut_off(healed);
            stage.write_all(DATABASES, via(Machine(1))).await;
            stage.until(|| stage.times(Moment::SealBegun) > 0).await;
            stage.sim.sleep(seconds(pause)).await;
            drop(cuts);
            let _cuts = cut_off(next);
            let written = stage.sim.within(seconds(20), stage.write_all(DATABASES, via(healed)));
            assert!(written.await.is_some(), "too late for P5: {next:?} after {pause} s");
        });
    }
}

#[test]
fn a_sealed_node_takes_over_in_time_when_its_sealer_vanishes_on_a_slow_bucket() {
    play_seeds(24, 2, config(), async |stage| {
        let via = |machine| Manner { via: Some(machine), ..Manner::DOGGED };
        stage.write_all(DATABASES, Manner::DOGGED).await;
        let _cuts = split_into(&stage, &[1, 1], Cut::Silent);
        stage.write_all(DATABASES, via(Machine(0))).await;
        let slow = BucketFault::SlowRoute { by: Duration::from_millis(600), over: seconds(1) };
        let _slow = stage.bucket.inject(None, slow);
        stage.sim.sleep(seconds(5)).await;
        stage.crash(Machine(0));
        let took = stage.write_all(DATABASES, via(Machine(1))).await;
        assert!(took < seconds(20), "too late for P5: {took:?}");
    });
}

#[test]
fn a_sealed_node_does_not_lock_out_a_sealer_that_has_paused() {
    for pause in (5..10).chain([14, 30]).map(seconds) {
        play(2, config(), move |stage| async move {
            let manner = Manner { via: Some(Machine(0)), ..Manner::DOGGED };
            stage.write_all(DATABASES, Manner::DOGGED).await;
            let _cuts = split_into(&stage, &[1, 1], Cut::Silent);
            stage.write_all(DATABASES, manner).await;
            stage.sim.sleep(seconds(5)).await;
            let paused = stage.host(Machine(0)).unwrap().freeze(None);
            stage.sim.sleep(pause).await;
            drop(paused);
            let written = stage.sim.within(seconds(20), stage.write_all(DATABASES, manner)).await;
            assert!(written.is_some(), "locked out after a pause of {pause:?}");
        });
    }
}

#[test]
fn a_majority_that_restarts_takes_the_fleet_back_from_a_node_that_is_cut_off() {
    play(3, config(), async |stage| {
        let (majority, via) = (stage.all_but(Machine(0)), Some(Machine(1)));
        let manner = Manner { via, ..Manner::DOGGED };
        stage.write_all(DATABASES, Manner::DOGGED).await;
        let _cuts = split_into(&stage, &[1, 2], Cut::Silent);
        stage.write_all(DATABASES, manner).await;
        stage.until(|| !stage.node(Machine(0)).unwrap().is_ready()).await;
        majority.iter().for_each(|&machine| stage.crash(machine));
        stage.until(|| stage.has_settled()).await;
        majority.iter().for_each(|&machine| drop(stage.start(machine)));
        let written = stage.sim.within(seconds(20), stage.write_all(DATABASES, manner)).await;
        assert!(written.is_some(), "too late for P5");
    });
}

/// Nobody has been sealed for the cut, and a load balancer sends no client to a node that is not ready.
#[test]
fn nodes_that_restart_as_one_is_cut_off_become_ready_with_no_client() {
    for (sides, cut) in [([1, 1], Cut::Silent), ([1, 2], Cut::Silent), ([1, 2], Cut::Unroutable)] {
        play(sides.iter().sum(), config(), move |stage| async move {
            stage.write_all(DATABASES, Manner::DOGGED).await;
            let others = stage.all_but(Machine(0));
            let _cuts = split_into(&stage, &sides, cut);
            others.iter().for_each(|&machine| stage.crash(machine));
            stage.until(|| stage.has_settled()).await;
            others.iter().for_each(|&machine| drop(stage.start(machine)));
            let is_ready = || stage.node(Machine(1)).is_some_and(|node| node.is_ready());
            assert!(stage.sim.eventually(seconds(20), is_ready).await, "locked out");
            let wait = stage.write_all(DATABASES, Manner::once_via(Machine(1))).await;
            assert!(wait < seconds(20), "too late for P5: {wait:?}");
        });
    }
}

#[test]
fn so_do_three_that_restart_one_by_one_while_two_are_cut_off() {
    play(5, config(), async |stage| {
        let (majority, manner) = ([2, 3, 4].map(Machine), Manner::once_via(Machine(2)));
        stage.write_all(DATABASES, Manner::DOGGED).await;
        let _cuts = split_into(&stage, &[2, 3], Cut::Silent);
        stage.write_all(DATABASES, manner).await;
        stage.until(|| stage.times(Moment::SealFinished) == 2).await;
        majority.into_iter().for_each(|machine| stage.crash(machine));
        stage.until(|| stage.has_settled()).await;
        stage.start(majority[0]);
        let manner = Manner { via: manner.via, ..Manner::DOGGED };
        let written = stage.sim.within(seconds(20), stage.write_all(DATABASES, manner)).await;
        assert!(written.is_some(), "too late for P5");
        majority.into_iter().for_each(|machine| drop(stage.start(machine)));
        let is_ready = |machine| stage.node(machine).is_some_and(|node| node.is_ready());
        stage.until(|| majority.into_iter().all(is_ready)).await;
    });
}

/// They are more than its members and have clients, and it is idle.
#[test]
fn newcomers_that_a_firewall_keeps_from_a_sound_fleet_stay_out() {
    for members in [1, 2] {
        play(members, config(), move |stage| async move {
            let (fleet, newcomers) = (stage.running(), [2, 3, 4].map(Machine));
            let _cuts = stage.network.split(&fleet, &newcomers, Cut::Silent);
            newcomers.into_iter().for_each(|machine| drop(stage.start(machine)));
            let manner = Manner { via: Some(newcomers[0]), ..Manner::DOGGED };
            stage.sim.within(seconds(60), stage.write_all(DATABASES, manner)).await;
            assert!(newcomers.iter().all(|&machine| !stage.node(machine).unwrap().is_ready()));
            assert_eq!(stage.times(Moment::SealBegun), 0);
        });
    }
}

/// The majority is stuck for longer than any minority waits, and has stated nothing.
#[test]
fn a_node_that_is_cut_off_never_seals_a_majority_that_is_slow_to_seal_it() {
    play(5, config(), async |stage| {
        stage.write_all(DATABASES, Manner::DOGGED).await;
        let own_record = stage.node(Machine(0)).unwrap().fleet().term.unwrap();
        let own_record = Requests::WritesUnder(format!("{}{own_record}", layout::TERMS).leak());
        let hang = |machine| stage.bucket.inject(Some(machine), BucketFault::Hang(own_record));
        let _no_seal = Vec::from_iter(stage.all_but(Machine(0)).into_iter().map(hang));
        let _cuts = split_into(&stage, &[1, 4], Cut::Silent);
        let manner = Manner { via: Some(Machine(0)), ..Manner::DOGGED };
        stage.sim.within(seconds(14), stage.write_all(DATABASES, manner)).await;
        assert_eq!(stage.times(Moment::SealBegun), 0);
    });
}

/// Cuts the running machines, in their order, into sides of these sizes.
fn split_into(stage: &Stage, sides: &[usize], cut: Cut) -> Vec<InForce> {
    let mut rest = stage.running();
    let cut_off = |&nodes: &usize| {
        let side = Vec::from_iter(rest.drain(..nodes));
        stage.network.split(&side, &rest, cut)
    };
    sides.iter().flat_map(cut_off).collect()
}

fn cut_all_links(stage: &Stage, cut: Cut) -> Vec<InForce> {
    let cut_off = |machine| stage.network.split(&[machine], &stage.all_but(machine), cut);
    stage.running().into_iter().flat_map(cut_off).collect()
}

/// See journal/bugs/sound_node_is_sealed.md.
#[test]
#[should_panic(expected = "a sound node was sealed")]
fn a_pause_of_three_seconds_costs_no_node_its_term() {
    play(5, config(), async |stage| {
        stage.write_all(DATABASES, Manner::DOGGED).await;
        let pause = async {
            let _paused = stage.host(stage.owner(0)).unwrap().freeze(None);
            stage.sim.sleep(seconds(3)).await;
        };
        join(pause, stage.keep_writing(DATABASES, seconds(10), Manner::DOGGED)).await;
        assert_eq!(stage.times(Moment::SealBegun), 0, "a sound node was sealed");
    });
}

/// Splits the fleet, with clients on the first side or on all. Returns the longest wait on the side that is
/// served first, up to 40 s, and the seals beyond those of the nodes that are left out.
async fn end_of_a_split(
    stage: &Stage,
    sides: &[usize],
    cut: Cut,
    reached: usize,
) -> (Duration, i64) {
    stage.write_all(DATABASES.max(stage.running().len() * 2), Manner::DOGGED).await;
    stage.sim.sleep(stage.sim.dice().seconds(1.0..4.0)).await;
    let _cuts = split_into(stage, sides, cut);
    let write = |side: usize| {
        let via = Some(Machine(sides[..side].iter().sum()));
        let manner = Manner { via, timeout: seconds(3), ..Manner::DOGGED };
        Box::pin(stage.write_all(DATABASES, manner))
    };
    let first_served = stage.sim.within(seconds(40), select_all((0..reached).map(write)));
    let (_, wait) = stage.timed(first_served).await;
    stage.sim.sleep(seconds(10)).await;
    let is_out = |&machine: &Machine| !stage.node(machine).unwrap().is_ready();
    let left_out = stage.running().into_iter().filter(is_out).count();
    (wait, stage.times(Moment::SealBegun) as i64 - left_out as i64)
}

#[test]
#[ignore = "a measurement, for journal/sides.md"]
fn measure_how_splits_end() {
    let seeds = std::env::var("SEEDS").map_or(8, |seeds| seeds.parse().unwrap());
    let splits: [&[usize]; 10] = [
        &[1, 1],
        &[4, 1],
        &[3, 3],
        &[1, 1, 1],
        &[1, 2, 2],
        &[3, 3, 3],
        &[1; 8],
        &[8, 8, 8],
        &[12, 12, 12],
        &[20, 10],
    ];
    let measure = move |sides: &'static [usize], cut, reached| {
        let ends: &Mutex<Vec<_>> = Box::leak(Box::default());
        let seeds = if sides[0] > 4 { u64::div_ceil(seeds, 4) } else { seeds };
        play_seeds(seeds, sides.iter().sum(), config(), move |stage| async move {
            let end = end_of_a_split(&stage, sides, cut, reached).await;
            ends.lock().push(end);
        });
        let ends = &mut *ends.lock();
        ends.sort();
        let (median, longest) = (ends[ends.len() / 2].0, ends[ends.len() - 1].0);
        let needless: i64 = ends.iter().map(|end| end.1).sum();
        eprintln!(
            "{sides:?} {cut:?}, clients on {reached}: {median:.1?}, {longest:.1?}, {needless}"
        );
    };
    std::thread::scope(|scope| {
        for sides in splits {
            scope.spawn(move || {
                for cut in [Cut::Silent, Cut::Refused] {
                    [1, sides.len()].into_iter().for_each(|reached| measure(sides, cut, reached));
                }
            });
        }
    });
}
