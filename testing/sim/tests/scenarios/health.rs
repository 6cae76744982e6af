//! Gray failures: a node that answers its peers and cannot serve gives its databases up, stays away
//! for as long as the fault lasts, and comes back. A fault that all nodes share moves nothing.

use std::time::Duration;

use futures::future::join;
use roost_format::Ring;
use roost_layout as layout;
use roost_node::world::Runtime;
use roost_node::{Config, Retention};
use roost_sim::check::Moment;
use roost_sim::clients::{Effect, Manner};
use roost_sim::world::{BucketFault, Cut, InForce, Machine, Refuser, Requests};

use crate::stage::{
    Stage, config, name, pipeline, play, play_until_missed, seconds, sleepy,
    with_and_without_history,
};

const DATABASES: usize = 12;
const SICK: Machine = Machine(0);
const SLOWER: Duration = Duration::from_millis(1300);
const LASTS: Duration = Duration::from_secs(90);

fn faults() -> [BucketFault; 7] {
    use BucketFault::{Errors, Hang, SlowRoute};
    [
        SlowRoute { by: seconds(5), over: seconds(10) },
        Errors(Requests::Reads, Refuser::Proxy(404)),
        Errors(Requests::Writes, Refuser::ProxyAfterwards(502)),
        Errors(Requests::LargeWrites, Refuser::Proxy(503)),
        Errors(Requests::Under(layout::RECORDS), Refuser::Policy),
        Hang(Requests::LargeWrites),
        Hang(Requests::Reads),
    ]
}

/// Writes to databases that have time to fall asleep in between, and returns the longest wait.
async fn write_for(stage: &Stage, time: Duration) -> Duration {
    let healthy = Manner { via: Some(Machine(1)), ..Manner::DOGGED };
    let (end, mut longest) = (stage.sim.now() + time, Duration::ZERO);
    while stage.sim.now() < end {
        longest = longest.max(stage.write_all(DATABASES, healthy).await);
        stage.sim.sleep(seconds(4)).await;
    }
    longest
}

async fn expect_one_handover(stage: &Stage, inflict: impl FnOnce() -> InForce) {
    stage.write_all(DATABASES, Manner::DOGGED).await;
    let fault = inflict();
    let longest = write_for(stage, LASTS).await;
    assert!(longest < seconds(15), "{longest:?}");
    assert_eq!(stage.times(Moment::SealBegun), 1);
    assert!(!stage.node(SICK).unwrap().is_ready());
    drop(fault);
    assert!(stage.sim.eventually(seconds(20), || stage.has_settled()).await);
    stage.read_back(DATABASES).await;
}

#[test]
fn a_node_whose_own_route_fails_hands_over_once_and_returns_when_it_works() {
    for fault in faults() {
        play(3, sleepy(), move |stage| async move {
            expect_one_handover(&stage, || stage.bucket.inject(Some(SICK), fault)).await;
            assert!(stage.sim.times_reached("node: a request to the bucket is overdue") > 0);
        });
    }
}

/// A database whose history has expired lists the doubted times before it sleeps.
#[test]
fn so_does_a_node_that_cannot_list() {
    for fault in [
        BucketFault::Errors(Requests::Listings, Refuser::Proxy(502)),
        BucketFault::Hang(Requests::Listings),
    ] {
        let brief = Config { retain: Retention(seconds(8)), ..sleepy() };
        play(3, brief, move |stage| async move {
            write_for(&stage, seconds(30)).await;
            let _fault = stage.bucket.inject(Some(SICK), fault);
            let longest = stage.sim.within(LASTS + seconds(25), write_for(&stage, LASTS)).await;
            assert!(longest.is_some_and(|it| it < seconds(20)), "too late for P5: {longest:?}");
            assert_eq!(stage.times(Moment::SealBegun), 1);
        });
    }
}

/// Gives the sick node a route that fails only while it has databases, until it has given up so many terms.
async fn relapse(stage: &Stage, times: usize) {
    for _ in 0..times {
        stage.until(|| stage.has_settled()).await;
        let seals = stage.times(Moment::SealBegun);
        let _fault = stage.bucket.inject(Some(SICK), BucketFault::Hang(Requests::LargeWrites));
        while stage.times(Moment::SealBegun) == seals {
            write_for(stage, seconds(1)).await;
        }
    }
}

#[test]
fn a_node_that_keeps_falling_ill_stays_out_for_longer_and_then_returns() {
    [3, 4].into_iter().for_each(stay_out_and_return);
}

/// See journal/bugs/unwell_again_and_again.md.
#[test]
#[should_panic(expected = "it took its databases back at once")]
fn a_node_that_keeps_falling_ill_stays_out_of_a_fleet_of_two_as_well() {
    stay_out_and_return(2);
}

fn stay_out_and_return(nodes: usize) {
    play(nodes, sleepy(), async |stage| {
        relapse(&stage, 4).await;
        assert!(write_for(&stage, seconds(12)).await < seconds(2));
        assert!(!stage.node(SICK).unwrap().is_ready(), "it took its databases back at once");
        assert!(stage.sim.eventually(seconds(20), || stage.has_settled()).await);
        stage.read_back(DATABASES).await;
    });
}

/// See journal/bugs/unwell_again_and_again.md.
#[test]
#[should_panic(expected = "it stays out with no fault")]
fn a_node_that_kept_falling_ill_returns_soon_once_its_fault_has_ended() {
    play(3, sleepy(), async |stage| {
        relapse(&stage, 5).await;
        let is_back = stage.sim.eventually(seconds(20), || stage.has_settled()).await;
        assert!(is_back, "it stays out with no fault");
    });
}

#[test]
fn a_node_that_stays_out_returns_at_once_if_some_or_all_of_its_peers_die() {
    for deaths in [1, 3] {
        play(4, sleepy(), move |stage| async move {
            relapse(&stage, 5).await;
            stage.all_but(SICK).into_iter().take(deaths).for_each(|peer| stage.crash(peer));
            let is_back = || stage.node(SICK).unwrap().is_ready();
            assert!(stage.sim.eventually(seconds(15), is_back).await);
            stage.read_back(DATABASES).await;
        });
    }
}

#[test]
fn a_node_that_stays_out_takes_over_in_time_when_its_peers_machines_vanish() {
    play(4, sleepy(), async |stage| {
        relapse(&stage, 5).await;
        outlive_all_peers(&stage, Some(Cut::Silent)).await;
    });
}

#[test]
fn a_node_that_starts_with_a_fault_takes_no_databases() {
    play(3, sleepy(), async |stage| {
        stage.drain(SICK).await;
        stage.crash(SICK);
        let fault = BucketFault::Errors(Requests::LargeWrites, Refuser::Proxy(500));
        let fault = stage.bucket.inject(Some(SICK), fault);
        stage.start(SICK);
        assert!(write_for(&stage, seconds(30)).await < seconds(1));
        drop(fault);
        assert!(stage.sim.eventually(seconds(5), || stage.has_settled()).await);
    });
}

#[test]
fn a_node_that_hardly_runs_hands_over_once() {
    play(3, sleepy(), async |stage| {
        let stutter = || stage.host(SICK).unwrap().stutter(seconds(2), Duration::from_millis(30));
        expect_one_handover(&stage, stutter).await;
    });
}

#[test]
fn a_node_whose_background_threads_are_stuck_hands_over_once() {
    play(3, sleepy(), async |stage| {
        let freeze = || stage.host(SICK).unwrap().freeze(Some(Runtime::Background));
        expect_one_handover(&stage, freeze).await;
    });
}

#[test]
fn the_same_faults_on_every_route_move_nothing() {
    for fault in faults() {
        play(3, sleepy(), move |stage| async move {
            stage.write_all(DATABASES, Manner::DOGGED).await;
            let trouble = async {
                let _trouble = stage.bucket.inject(None, fault);
                stage.sim.sleep(seconds(40)).await;
            };
            join(trouble, write_for(&stage, seconds(60))).await;
            assert_eq!(stage.times(Moment::SealBegun), 0, "{fault:?}");
        });
    }
}

#[test]
fn a_node_is_not_sealed_for_requests_that_a_shared_fault_swallowed_before_it_ended() {
    // The ring soon fills, so that a node's log is silent until its lease has been renewed.
    let config = Config { ring: Ring::of(40), ..config() };
    for lasts in [50, 55] {
        play(3, config.clone(), move |stage| async move {
            let hole = BucketFault::Hang(Requests::Under(layout::TERMS));
            let in_force = stage.bucket.inject(None, hole);
            let writes = stage.keep_writing(1, seconds(lasts), Manner::DOGGED);
            stage.sim.within(seconds(lasts), writes).await;
            drop(in_force);
            stage.sim.sleep(seconds(30)).await;
            assert_eq!(stage.times(Moment::SealBegun), 0, "{lasts}");
        });
    }
}

#[test]
fn denied_deletes_stop_nothing_and_the_garbage_goes_once_they_are_allowed() {
    let cramped = Config { cache_bytes: 2 << 20, max_gc_intents: 8, ..config() };
    for config in with_and_without_history(cramped) {
        play(1, config, async |stage| {
            let denied = BucketFault::Errors(Requests::Deletes, Refuser::Policy);
            let denied = stage.bucket.inject(None, denied);
            for _round in 0..6 {
                for database in 0..DATABASES {
                    let (name, blob) = (name(database), Effect::Blob { bytes: 100_000 });
                    let written = stage.clients.write(&name, blob, Manner::once_via(SICK)).await;
                    assert!(written.is_some());
                    stage.sim.sleep(seconds(2)).await;
                }
            }
            drop(denied);
            let named = |database| stage.audit.record(&name(database)).unwrap().layers.len();
            let is_tidy = || {
                stage.bucket.keys(layout::LAYERS).len() == (0..DATABASES).map(named).sum::<usize>()
            };
            assert!(!is_tidy());
            stage.outlast_history().await;
            stage.until(is_tidy).await;
        });
    }
}

/// Its log is sound, so it has a fresh read lease when it gives up, and nobody waits that out.
#[test]
fn a_node_that_has_given_up_answers_no_read_from_its_old_term() {
    play(3, config(), async |stage| {
        stage.write_all(DATABASES, Manner::DOGGED).await;
        let its = (0..DATABASES).find(|&it| stage.owner(it) == SICK).unwrap();
        let _stuck = stage.host(SICK).unwrap().freeze(Some(Runtime::Background));
        stage.audit.next(Moment::SealBegun).await;
        let _unaware = [layout::LOG, layout::TERMS]
            .map(|prefix| stage.bucket.inject(Some(SICK), BucketFault::StallUnder(prefix)));
        let _cut = stage.network.split(&[SICK], &stage.all_but(SICK), Cut::Refused);
        let read = pipeline(its, r#"{"requests":[{"type":"execute","stmt":{"sql":"SELECT 1"}}]}"#);
        assert!(stage.request(SICK, read).await.is_err());
    });
}

/// There is no majority to cut it off, so it must see that for itself.
#[test]
fn one_of_two_nodes_whose_request_threads_are_stuck_hands_over() {
    for sick in 0..2 {
        play(2, config(), move |stage| async move {
            stage.write_all(DATABASES, Manner::DOGGED).await;
            let stuck = stage.host(Machine(sick)).unwrap().freeze(Some(Runtime::Requests));
            let heal = async {
                stage.sim.sleep(seconds(40)).await;
                drop(stuck);
            };
            let healthy = Manner { via: Some(Machine(1 - sick)), ..Manner::DOGGED };
            let ((), longest) = join(heal, stage.write_all(DATABASES, healthy)).await;
            assert!(longest < seconds(20), "too late for P5: {longest:?}");
            stage.until(|| stage.has_settled()).await;
            assert_eq!(stage.times(Moment::SealBegun), 1);
        });
    }
}

#[test]
fn nodes_whose_request_threads_are_all_stuck_serve_soon_after_those_run_again() {
    for nodes in 1..=3 {
        play(nodes, config(), move |stage| async move {
            stage.write_all(DATABASES, Manner::DOGGED).await;
            let freeze = |it| stage.host(it).unwrap().freeze(Some(Runtime::Requests));
            let stuck = Vec::from_iter(stage.running().into_iter().map(freeze));
            stage.sim.sleep(seconds(30)).await;
            drop(stuck);
            let longest = stage.write_all(DATABASES, Manner::DOGGED).await;
            assert!(longest < seconds(15), "{nodes}: {longest:?}");
            assert!(nodes > 1 || stage.times(Moment::SealBegun) == 0);
            stage.read_back(DATABASES).await;
        });
    }
}

#[test]
fn a_node_that_has_just_given_up_takes_over_in_time_when_its_peers_die() {
    lose_the_peers_of_a_node_that_gave_up(3, None);
}

/// See journal/bugs/gave_up_then_peers_died.md.
#[test]
#[should_panic(expected = "misses the bound")]
fn it_takes_over_from_them_in_time_every_time() {
    play_until_missed(3, config(), takes_over_from_dead_peers_in_time);
}

async fn takes_over_from_dead_peers_in_time(stage: Stage) -> bool {
    let _slow = slow_until_it_gives_up(&stage, SLOWER).await;
    time_to_outlive_all_peers(&stage, None).await < seconds(20)
}

#[test]
fn a_node_that_has_just_given_up_takes_over_in_time_when_its_peers_machines_vanish() {
    lose_the_peers_of_a_node_that_gave_up(3, Some(Cut::Silent));
}

#[test]
fn so_does_one_that_had_eight_peers() {
    play(9, config(), async |stage| {
        let _slow = slow_until_it_gives_up(&stage, seconds(1)).await;
        outlive_all_peers(&stage, Some(Cut::Silent)).await;
    });
}

/// See journal/bugs/gave_up_then_peers_died.md.
#[test]
#[should_panic(expected = "too late for P5")]
fn so_does_one_that_had_sixteen_peers_and_a_slower_route() {
    lose_the_peers_of_a_node_that_gave_up(17, Some(Cut::Silent));
}

#[test]
fn a_node_that_has_given_up_and_is_then_cut_off_seals_nobody_though_the_bucket_stalls() {
    play(3, config(), async |stage| {
        let _slow = slow_until_it_gives_up(&stage, SLOWER).await;
        let _cuts = stage.network.split(&[SICK], &stage.all_but(SICK), Cut::Silent);
        for fault in [BucketFault::Stall, BucketFault::StallWritesUnder("log/")].repeat(4) {
            stage.sim.sleep(stage.sim.dice().seconds(1.0..6.0)).await;
            let _stall = stage.bucket.inject(None, fault);
            stage.sim.sleep(seconds(8)).await;
        }
        stage.sim.sleep(seconds(10)).await;
        assert_eq!(stage.times(Moment::SealBegun), 1);
    });
}

async fn slow_until_it_gives_up(stage: &Stage, by: Duration) -> InForce {
    stage.write_all(DATABASES, Manner::DOGGED).await;
    let slow = BucketFault::SlowRoute { by, over: seconds(1) };
    let slow = stage.bucket.inject(Some(SICK), slow);
    while stage.metric(SICK, "roost_unwell") == 0.0 {
        stage.write_all(DATABASES, Manner::DOGGED).await;
    }
    stage.write_all(DATABASES, Manner::DOGGED).await;
    slow
}

fn lose_the_peers_of_a_node_that_gave_up(nodes: usize, cut: Option<Cut>) {
    play(nodes, config(), move |stage| async move {
        let _slow = slow_until_it_gives_up(&stage, SLOWER).await;
        outlive_all_peers(&stage, cut).await;
    });
}

async fn outlive_all_peers(stage: &Stage, cut: Option<Cut>) {
    let took = time_to_outlive_all_peers(stage, cut).await;
    assert!(took < seconds(20), "too late for P5: {took:?}");
}

async fn time_to_outlive_all_peers(stage: &Stage, cut: Option<Cut>) -> Duration {
    let peers = stage.all_but(SICK);
    peers.iter().for_each(|&peer| stage.crash(peer));
    let _cuts = cut.map(|cut| stage.network.split(&[SICK], &peers, cut));
    let took = stage.write_all(DATABASES, Manner { via: Some(SICK), ..Manner::DOGGED }).await;
    stage.read_back(DATABASES).await;
    took
}

#[test]
fn an_idle_node_with_the_shortest_lease_stays_ready_on_a_slow_bucket() {
    play(1, Config { lease: seconds(1), ..config() }, async |stage| {
        for by in [100, 500, 200, 400, 0, 300].map(Duration::from_millis) {
            let _slow = stage.bucket.inject(None, BucketFault::SlowRoute { by, over: seconds(1) });
            let flaps = stage.sim.eventually(seconds(10), || !stage.node(SICK).unwrap().is_ready());
            assert!(!flaps.await, "{by:?}");
        }
    });
}

/// See journal/bugs/mildly_sick_node_stays.md.
#[test]
#[should_panic(expected = "its databases stay slow")]
fn a_node_whose_route_is_eight_times_slower_than_its_peers_hands_over() {
    play(3, config(), async |stage| {
        let usual = stage.write_all(DATABASES, Manner::DOGGED).await;
        let slow = BucketFault::SlowRoute { by: Duration::from_millis(700), over: seconds(1) };
        let _slow = stage.bucket.inject(Some(stage.owner(0)), slow);
        write_for(&stage, LASTS).await;
        let took = write_for(&stage, seconds(1)).await;
        assert!(took < usual * 2, "its databases stay slow: {took:?}, against {usual:?}");
    });
}

/// See journal/bugs/slow_bucket_is_down.md.
#[test]
#[should_panic(expected = "no node is ready")]
fn a_fleet_that_serves_on_a_bucket_of_two_seconds_says_that_it_is_ready() {
    play(2, config(), async |stage| {
        let _slow = serve_on_a_slow_bucket(&stage, seconds(2)).await;
        let is_ready = |machine| stage.node(machine).unwrap().is_ready();
        assert!(stage.running().into_iter().any(is_ready), "no node is ready");
    });
}

/// See journal/bugs/slow_bucket_is_down.md.
#[test]
#[should_panic(expected = "nothing is served")]
fn a_fleet_serves_on_a_bucket_of_five_seconds() {
    play(2, config(), async |stage| drop(serve_on_a_slow_bucket(&stage, seconds(5)).await));
}

async fn serve_on_a_slow_bucket(stage: &Stage, by: Duration) -> InForce {
    stage.write_all(1, Manner::DOGGED).await;
    let slow = stage.bucket.inject(None, BucketFault::SlowRoute { by, over: seconds(1) });
    stage.sim.sleep(seconds(30)).await;
    let write = stage.sim.within(seconds(60), stage.write_all(1, Manner::DOGGED));
    assert!(write.await.is_some(), "nothing is served");
    slow
}

/// See journal/bugs/slow_bucket_is_down.md.
#[test]
#[should_panic(expected = "nothing is served")]
fn a_node_whose_packs_are_all_held_up_goes_on_serving_reads() {
    play(1, Config { ring: Ring::of(64), ..config() }, async |stage| {
        let _no_packs = stage.bucket.inject(None, BucketFault::StallUnder(layout::PACKS));
        stage.sim.within(seconds(60), stage.keep_writing(1, seconds(60), Manner::DOGGED)).await;
        let read = stage.clients.read(&name(0), false, Manner::once_via(Machine(0))).await;
        assert!(read.is_some(), "nothing is served");
    });
}

/// Kills an owner whose ring has filled while no node can write a pack.
async fn lose_an_owner_while_packs_are_held_up(stage: &Stage) -> InForce {
    let no_packs = stage.bucket.inject(None, BucketFault::Hang(Requests::Under(layout::PACKS)));
    stage.sim.within(seconds(40), stage.keep_writing(1, seconds(40), Manner::DOGGED)).await;
    stage.crash(stage.owner(0));
    no_packs
}

#[test]
fn a_seal_that_waits_for_its_pack_ends_soon_after_packs_can_be_written() {
    play(3, Config { ring: Ring::of(64), ..config() }, async |stage| {
        let no_packs = lose_an_owner_while_packs_are_held_up(&stage).await;
        stage.sim.sleep(seconds(120)).await;
        drop(no_packs);
        let took = stage.write_all(1, Manner::DOGGED).await;
        assert!(took < seconds(20), "too late for P5: {took:?}");
        stage.read_back(1).await;
    });
}

/// See journal/bugs/slow_bucket_is_down.md.
#[test]
#[should_panic(expected = "the seal does not end")]
fn a_seal_ends_though_no_node_can_write_a_pack() {
    play(3, Config { ring: Ring::of(64), ..config() }, async |stage| {
        let _no_packs = lose_an_owner_while_packs_are_held_up(&stage).await;
        let write = stage.sim.within(seconds(20), stage.write_all(1, Manner::DOGGED));
        assert!(write.await.is_some(), "the seal does not end");
    });
}
