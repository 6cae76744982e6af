//! Databases changing hands.

use std::time::Duration;

use futures::future::{join, join_all, join3};
use roost_format::{Cell, TermId, keys};
use roost_layout as layout;
use roost_node::Config;
use roost_node::world::Runtime;
use roost_sim::check::Moment;
use roost_sim::clients::{Effect, Manner};
use roost_sim::world::{BucketFault, Climate, Cut, Dropped, InForce, Machine};

use crate::stage::{
    ROUND_TRIP, ROW, Stage, config, name, pipeline, play, play_until_missed, seconds,
    with_and_without_history,
};

const DATABASES: usize = 20;

#[test]
fn a_stock_client_sees_a_crash_as_a_short_delay() {
    play(4, config(), async |stage| {
        stage.write_all(DATABASES, Manner::DOGGED).await;
        let manner = Manner::once_via(stage.all_but(stage.owner(0))[0]);
        let crash = async {
            stage.sim.sleep(seconds(2)).await;
            stage.crash(stage.owner(0));
        };
        let ((), longest) = join(crash, stage.keep_writing(DATABASES, seconds(10), manner)).await;
        assert!(longest < seconds(4), "{longest:?}");
        stage.read_back(DATABASES).await;
    });
}

#[test]
fn whatever_lasting_trouble_an_owner_has_its_databases_are_back_within_twenty_seconds() {
    type Trouble = fn(&Stage, Machine) -> Vec<InForce>;
    fn freeze(stage: &Stage, owner: Machine, runtime: Option<Runtime>) -> Vec<InForce> {
        vec![stage.host(owner).unwrap().freeze(runtime)]
    }
    fn hide(stage: &Stage, owner: Machine, how: Cut) -> Vec<InForce> {
        stage.all_but(owner).into_iter().map(|peer| stage.network.cut(peer, owner, how)).collect()
    }
    let troubles: [Trouble; 11] = [
        |stage, owner| freeze(stage, owner, None),
        |stage, owner| freeze(stage, owner, Some(Runtime::Log)),
        |stage, owner| freeze(stage, owner, Some(Runtime::Requests)),
        |stage, owner| hide(stage, owner, Cut::Silent),
        |stage, owner| hide(stage, owner, Cut::Refused),
        |stage, owner| hide(stage, owner, Cut::Unroutable),
        |stage, owner| stage.network.split(&[owner], &stage.running(), Cut::Silent),
        |stage, owner| vec![stage.bucket.inject(Some(owner), BucketFault::Stall)],
        |stage, owner| vec![stage.bucket.inject(Some(owner), BucketFault::Deaf)],
        |stage, owner| vec![stage.bucket.inject(Some(owner), BucketFault::Unreachable)],
        |stage, owner| vec![stage.bucket.inject(Some(owner), BucketFault::StallUnder(layout::LOG))],
    ];
    for (number, trouble) in troubles.into_iter().enumerate() {
        for nodes in [3, 5] {
            play(nodes, config(), move |stage| async move {
                let steady = Climate::steady(ROUND_TRIP);
                stage.bucket.set_climate(Climate {
                    spread: 3.0,
                    stalls: 0.002,
                    refusals: 0.002,
                    ..steady
                });
                stage.write_all(DATABASES, Manner::DOGGED).await;
                let owner = stage.owner(0);
                let _trouble = trouble(&stage, owner);
                let manner = Manner { via: Some(stage.all_but(owner)[0]), ..Manner::DOGGED };
                let load = stage.keep_writing(DATABASES, seconds(40), manner);
                let longest = stage.sim.within(seconds(60), load).await;
                assert!(longest.is_some_and(|wait| wait < seconds(20)), "{number}: {longest:?}");
                assert_eq!(stage.times(Moment::SealBegun), 1, "{number}");
            });
        }
    }
}

#[test]
fn a_key_is_kept_for_ten_minutes_on_a_fast_clock() {
    play(1, Config { cache_bytes: 4 << 20, ..config() }, async |stage| {
        stage.host(Machine(0)).unwrap().set_clock_rate(1.04);
        stage.write(0, ROW).await;
        let end = stage.sim.now() + seconds(600);
        while stage.sim.now() < end {
            stage.clients.repeat_any_however_old(Manner::DOGGED).await;
            let blob = Effect::Blob { bytes: 50_000 };
            stage.clients.write(&name(0), blob, Manner::once_via(Machine(0))).await.unwrap();
            stage.sim.sleep(seconds(5)).await;
        }
        stage.read_back(1).await;
    });
}

#[test]
fn a_drain_waits_for_no_read_lease_to_run_out_and_fails_no_request() {
    play(4, config(), async |stage| {
        stage.write_all(DATABASES, Manner::DOGGED).await;
        let leaver = stage.owner(0);
        let drain = async {
            stage.sim.sleep(seconds(2)).await;
            stage.drain(leaver).await;
            assert_eq!(stage.times(Moment::SealFinished), 1);
        };
        let load = stage.keep_writing(DATABASES, seconds(6), Manner::once_via(leaver));
        let ((), longest) = join(drain, load).await;
        assert!(longest < seconds(2), "{longest:?}");
        assert!(!stage.node(leaver).unwrap().is_ready());
        stage.crash(leaver);
        stage.read_back(DATABASES).await;
    });
}

#[test]
fn a_failover_is_finished_when_the_sealer_and_then_the_successor_die_in_turn() {
    play(5, config(), async |stage| {
        stage.write_all(DATABASES, Manner::DOGGED).await;
        let deaths = async {
            stage.crash(stage.owner(0));
            stage.crash(stage.audit.next(Moment::SealPlaced).await);
            stage.crash(stage.audit.next(Moment::Inherited).await);
        };
        let ((), longest) = join(deaths, stage.write_all(DATABASES, Manner::DOGGED)).await;
        assert!(longest < seconds(20), "{longest:?}");
        stage.read_back(DATABASES).await;
    });
}

#[test]
fn an_owner_that_wakes_after_its_term_was_swept_changes_nothing() {
    play(3, config(), async |stage| {
        stage.write_all(DATABASES, Manner::DOGGED).await;
        let sleeper = stage.owner(0);
        let frozen = stage.host(sleeper).unwrap().freeze(None);
        let thaw = async {
            stage.audit.next(Moment::Swept).await;
            stage.write_all(DATABASES, Manner::once_via(stage.all_but(sleeper)[0])).await;
            drop(frozen);
        };
        let patient = Manner { timeout: seconds(100), ..Manner::once_via(sleeper) };
        join(thaw, stage.write_all(DATABASES, patient)).await;
        assert!(stage.times(Moment::Settled) > 0);
        stage.until(|| stage.has_settled()).await;
        assert_eq!(stage.node(sleeper).unwrap().fleet().terms_lost, 1);
        stage.read_back(DATABASES).await;
    });
}

#[test]
fn a_claimant_that_is_replaced_while_it_opens_a_layer_does_not_call_the_layer_damaged() {
    for config in with_and_without_history(Config { sleep_after: seconds(2), ..config() }) {
        play(3, config, async |stage| {
            let blob = Effect::Blob { bytes: 200_000 };
            stage.write(0, blob).await;
            let (home, others) = (stage.owner(0), stage.all_but(stage.owner(0)));
            stage.until_asleep(0).await;
            let stall = |prefix| stage.bucket.inject(Some(home), BucketFault::StallUnder(prefix));
            let slow_layer = stall(layout::LAYERS);
            let replace = async {
                stage.audit.next(Moment::Claimed).await;
                let cut_off = (
                    stall(layout::LOG),
                    stall(layout::TERMS),
                    stage.network.split(&[home], &others, Cut::Refused),
                );
                let successor = Manner::once_via(others[0]);
                stage.clients.write(&name(0), blob, successor).await.unwrap();
                stage.audit.next(Moment::LayerDeleted).await;
                drop(slow_layer);
                stage.sim.sleep(seconds(2)).await;
                drop(cut_off);
            };
            join(replace, stage.write_all(1, Manner { via: Some(home), ..Manner::DOGGED })).await;
            stage.read_back(1).await;
        });
    }
}

#[test]
fn a_node_that_joins_is_given_its_share() {
    play(2, config(), async |stage| {
        stage.write_all(DATABASES, Manner::DOGGED).await;
        let new = stage.grow(1).await[0];
        let longest = stage.keep_writing(DATABASES, seconds(10), Manner::once_via(new)).await;
        assert!(longest < seconds(1), "{longest:?}");
        assert!((0..DATABASES).any(|database| stage.owner(database) == new));
        assert_eq!(stage.times(Moment::SealBegun), 0);
    });
}

#[test]
fn a_key_survives_a_failover_a_checkpoint_a_layer_and_a_sleep() {
    play(3, Config { cache_bytes: 4 << 20, sleep_after: seconds(10), ..config() }, async |stage| {
        let repeat = || stage.clients.repeat_any(Manner::DOGGED);
        stage.write(0, ROW).await;
        stage.crash(stage.owner(0));
        repeat().await;
        for (bytes, moment) in [(50_000, Moment::Checkpointed), (500_000, Moment::LayerWritten)] {
            let keyless = Manner::once_via(stage.owner(0));
            stage.clients.write(&name(0), Effect::Blob { bytes }, keyless).await.unwrap();
            stage.audit.next(moment).await;
            repeat().await;
        }
        stage.until_asleep(0).await;
        repeat().await;
        assert_eq!(stage.sim.times_reached("client: a repeated key got its first reply"), 4);
        stage.read_back(1).await;
    });
}

#[test]
fn an_open_transaction_dies_with_its_owner() {
    play(3, config(), async |stage| {
        stage.write(0, ROW).await;
        let (owner, database) = (stage.owner(0), name(0));
        let power_off = async {
            stage.sim.sleep(seconds(1)).await;
            stage.crash(owner);
            stage.network.split(&[owner], &stage.running(), Cut::Silent)
        };
        let manner = Manner::once_via(stage.all_but(owner)[0]);
        let transaction = stage.clients.transact(&database, ROW, seconds(2), manner);
        assert_eq!(join(power_off, transaction).await.1, None);
        assert_eq!(stage.sim.times_reached("client: TRANSACTION_LOST"), 1);
        stage.read_back(1).await;
    });
}

#[test]
fn retries_of_clients_that_have_gone_do_not_keep_a_writer_waiting() {
    for fate in [None, Some(Dropped::Unnoticed), Some(Dropped::Reported), Some(Dropped::Aborted)] {
        play(2, config(), move |stage| async move {
            if let Some(fate) = fate {
                stage.network.set_dropped_calls(fate);
            }
            stage.write(0, ROW).await;
            let (database, via) = (name(0), Some(stage.all_but(stage.owner(0))[0]));
            let impatient =
                Manner { via, timeout: Duration::from_millis(50), attempts: 8, ..Manner::DOGGED };
            let begin = || stage.clients.transact(&database, ROW, seconds(1000), impatient);
            stage.sim.within(seconds(3), join_all((0..20).map(|_| begin()))).await;
            let ((), took) = stage.timed(stage.write(0, ROW)).await;
            // The longest wait for the turn, and then the idleness that ends the last to have got it.
            assert!(took < seconds(10 + 5), "{fate:?}: {took:?}");
        });
    }
}

#[test]
fn transactions_whose_clients_hung_up_while_they_waited_never_begin() {
    play(2, config(), async |stage| {
        stage.network.set_dropped_calls(Dropped::Reported);
        stage.write(0, ROW).await;
        let (database, via) = (name(0), stage.all_but(stage.owner(0))[0]);
        let holder = stage.clients.transact(&database, ROW, seconds(2), Manner::DOGGED);
        let impatient = async |attempts| {
            stage.sim.sleep(ROUND_TRIP * 2).await;
            let timeout = ROUND_TRIP * 3;
            let manner = Manner { via: Some(via), timeout, attempts, ..Manner::DOGGED };
            stage.clients.transact(&database, ROW, Duration::ZERO, manner).await
        };
        let gone = join_all((0..8).map(|_| impatient(1)));
        let ((_, _, retried), took) = stage.timed(join3(holder, gone, impatient(20))).await;
        assert!(retried.is_some() && took < seconds(4), "{took:?}");
        stage.read_back(1).await;
    });
}

/// Kills two nodes and starts the first again, while nothing can be read under `stalled` of the two terms.
/// Returns how many round trips it takes to begin the seal of its own last term.
async fn restart_until_sealing(stage: &Stage, stalled: fn([TermId; 2]) -> String) -> u128 {
    stage.write_all(DATABASES, Manner::DOGGED).await;
    let machines = [Machine(0), Machine(1)];
    let terms = machines.map(|it| stage.node(it).unwrap().fleet().term.unwrap());
    let terms = terms.map(|term| TermId(u64::from_str_radix(&term, 16).unwrap()));
    machines.into_iter().for_each(|machine| stage.crash(machine));
    let _stall = stage.bucket.inject(None, BucketFault::StallUnder(stalled(terms).leak()));
    stage.start(Machine(0));
    let sealing = stage.sim.within(seconds(5), stage.audit.next(Moment::SealPlaced));
    stage.timed(sealing).await.1.as_millis() / ROUND_TRIP.as_millis()
}

/// The bucket's limit on writes leaves a whole fleet's claims no slack, so each round trip before them counts.
#[test]
fn a_node_that_restarts_seals_its_last_term_without_waiting_for_reads_that_it_does_not_need() {
    let of_a_peers_term: fn([TermId; 2]) -> String = |[_, peers]| keys::term(peers);
    let of_a_far_cell: fn([TermId; 2]) -> String = |[own, _]| keys::cell(own, Cell(480));
    for stalled in [of_a_peers_term, of_a_far_cell] {
        play(2, config(), move |stage| async move {
            // The members, the term, two to find the end of its log, and the seal.
            assert_eq!(restart_until_sealing(&stage, stalled).await, 4);
        });
    }
}

#[test]
fn an_owner_that_is_cut_off_is_replaced_though_the_bucket_loses_replies() {
    play(3, config(), async |stage| {
        stage.write_all(DATABASES, Manner::DOGGED).await;
        let owner = stage.owner(0);
        let _cut = stage.bucket.inject(Some(owner), BucketFault::Unreachable);
        stage.bucket.set_climate(Climate { lost_replies: 0.3, ..Climate::steady(ROUND_TRIP) });
        let manner = Manner { via: Some(stage.all_but(owner)[0]), ..Manner::DOGGED };
        let back = stage.sim.within(seconds(20), stage.write_all(DATABASES, manner)).await;
        assert!(back.is_some(), "the database is back late");
    });
}

/// The newcomers first take the silent for a fleet that cannot reach them.
#[test]
fn a_fleet_that_falls_silent_is_soon_replaced_at_new_addresses_over_a_slow_route() {
    replace_a_silent_fleet(3, Duration::from_millis(700));
}

#[test]
fn so_is_one_whose_route_adds_over_a_second() {
    replace_a_silent_fleet(3, Duration::from_millis(1200));
}

/// See journal/bugs/silent_fleet_replaced_late.md.
#[test]
#[should_panic(expected = "misses the bound")]
fn such_a_fleet_is_replaced_in_time_every_time() {
    play_until_missed(3, config(), is_replaced_in_time_over_such_a_route);
}

async fn is_replaced_in_time_over_such_a_route(stage: Stage) -> bool {
    time_to_replace_it(&stage, Duration::from_millis(1200)).await <= seconds(20)
}

/// See journal/bugs/silent_fleet_replaced_late.md.
#[test]
#[should_panic(expected = "the databases are back late")]
fn so_is_a_silent_fleet_of_over_24_nodes() {
    replace_a_silent_fleet(25, Duration::from_millis(1200));
}

/// See journal/bugs/silent_fleet_replaced_late.md.
#[test]
#[should_panic(expected = "the databases are back late")]
fn so_is_a_silent_fleet_whose_requests_take_two_seconds() {
    replace_a_silent_fleet(3, Duration::from_millis(1900));
}

fn replace_a_silent_fleet(nodes: usize, slower_by: Duration) {
    play(nodes, config(), move |stage| async move {
        let waited = time_to_replace_it(&stage, slower_by).await;
        assert!(waited <= seconds(20), "the databases are back late: {waited:?}");
    });
}

async fn time_to_replace_it(stage: &Stage, slower_by: Duration) -> Duration {
    let nodes = stage.running().len();
    stage.write_all(6, Manner::DOGGED).await;
    let freeze = |machine| stage.host(machine).unwrap().freeze(None);
    let _frozen = Vec::from_iter(stage.running().into_iter().map(freeze));
    let slow = BucketFault::SlowRoute { by: slower_by, over: seconds(1) };
    let _slow = stage.bucket.inject(None, slow);
    let newcomers = [nodes, nodes + 1, nodes + 2].map(Machine);
    newcomers.iter().for_each(|&machine| drop(stage.start(machine)));
    let ask = async |database| {
        let read = || pipeline(database, r#"{"requests":[]}"#);
        while stage.request(newcomers[0], read()).await.is_err() {
            stage.sim.sleep(ROUND_TRIP).await;
        }
    };
    stage.timed(join_all((0..6).map(&ask))).await.1
}
