//! A node is judged by its progress beside its peers'. Trouble that the whole fleet shares neither
//! hides a node that has failed, nor gets a healthy one sealed.

use std::future::pending;
use std::time::Duration;

use futures::future::{Either, join, join_all, select};
use parking_lot::Mutex;
use roost_node::world::Runtime;
use roost_sim::check::Moment;
use roost_sim::clients::{Effect, Manner};
use roost_sim::world::{BucketFault, Climate, InForce, Machine, Refuser, Requests};

use crate::stage::{ROUND_TRIP, ROW, Stage, config, name, play, play_range, play_seeds, seconds};

const NODES: usize = 5;

/// Trouble that every node has alike.
#[derive(Clone, Copy, Debug)]
enum Weather {
    Calm,
    /// The fault is in force for the first number of seconds, then lifted for the second, over and over.
    NowAndThen(BucketFault, f64, f64),
    Lasting(BucketFault),
    LostReplies(f64),
    /// Every request takes this many seconds longer.
    Slower(f64),
    /// A request takes between 30 ms and 3 s, and one in fifty up to 30 s.
    Jitter,
    /// One node after another is paused for up to this many seconds.
    Pauses(f64),
}

impl Weather {
    async fn during<T>(self, stage: &Stage, work: impl Future<Output = T>) -> T {
        match select(Box::pin(self.blow(stage)), Box::pin(work)).await {
            Either::Left(_) => unreachable!("the weather never ends"),
            Either::Right((done, _)) => done,
        }
    }

    async fn blow(self, stage: &Stage) {
        let (bucket, sim) = (&stage.bucket, &stage.sim);
        let usual = Climate { spread: 3.0, stalls: 0.002, ..Climate::steady(ROUND_TRIP * 3 / 2) };
        bucket.set_climate(usual);
        let _in_force;
        match self {
            Self::Calm => {}
            Self::NowAndThen(fault, on_s, off_s) => loop {
                let in_force = bucket.inject(None, fault);
                sim.sleep(Duration::from_secs_f64(on_s)).await;
                drop(in_force);
                sim.sleep(Duration::from_secs_f64(off_s)).await;
            },
            Self::Lasting(fault) => _in_force = bucket.inject(None, fault),
            Self::LostReplies(lost_replies) => {
                bucket.set_climate(Climate { lost_replies, ..usual })
            }
            Self::Slower(by_s) => {
                let by = Duration::from_secs_f64(by_s);
                _in_force = bucket.inject(None, BucketFault::SlowRoute { by, over: seconds(1) });
            }
            Self::Jitter => {
                bucket.set_climate(Climate {
                    latency: ROUND_TRIP * 3,
                    spread: 10.0,
                    stalls: 0.02,
                    ..usual
                });
            }
            Self::Pauses(longest_s) => loop {
                let paused = stage.host(sim.dice().pick(&stage.running())).unwrap().freeze(None);
                sim.sleep(sim.dice().seconds(longest_s / 2.0..longest_s)).await;
                drop(paused);
                sim.sleep(seconds(2)).await;
            },
        }
        pending().await
    }
}

/// What is wrong with one node alone.
#[derive(Clone, Copy, Debug)]
enum Failure {
    Route(BucketFault),
    Frozen(Option<Runtime>),
}

impl Failure {
    fn inflict(self, stage: &Stage, victim: Machine) -> InForce {
        match self {
            Self::Route(fault) => stage.bucket.inject(Some(victim), fault),
            Self::Frozen(runtime) => stage.host(victim).unwrap().freeze(runtime),
        }
    }
}

/// With each of these, a node lands nothing.
const TOTAL_FAILURES: [Failure; 6] = [
    Failure::Route(BucketFault::Stall),
    Failure::Route(BucketFault::Unreachable),
    Failure::Route(BucketFault::Deaf),
    Failure::Route(BucketFault::StallUnder("log/")),
    Failure::Frozen(Some(Runtime::Log)),
    Failure::Frozen(None),
];

/// With these its log is alive, and it can wake no database.
const PARTIAL_FAILURES: [Failure; 2] = [
    Failure::Route(BucketFault::Hang(Requests::Reads)),
    Failure::Route(BucketFault::Errors(Requests::Under("entities/"), Refuser::Policy)),
];

/// Weather in which a failover must still keep P5.
const MILD: [Weather; 5] = [
    Weather::Calm,
    Weather::NowAndThen(BucketFault::Stall, 3.0, 4.0),
    Weather::NowAndThen(BucketFault::Unreachable, 2.0, 5.0),
    Weather::LostReplies(0.3),
    Weather::Slower(1.0),
];

const SEVERE: [Weather; 14] = [
    Weather::NowAndThen(BucketFault::Stall, 12.0, 1.0),
    Weather::NowAndThen(BucketFault::Unreachable, 3.0, 0.5),
    Weather::NowAndThen(BucketFault::Hang(Requests::All), 5.0, 5.0),
    Weather::LostReplies(0.6),
    Weather::LostReplies(0.9),
    Weather::Lasting(BucketFault::Swallows(Requests::All, 30)),
    Weather::Lasting(BucketFault::Swallows(Requests::All, 70)),
    Weather::Lasting(BucketFault::Limited),
    Weather::Lasting(BucketFault::Throttle),
    Weather::Lasting(BucketFault::Slow),
    Weather::Slower(2.0),
    Weather::Slower(8.0),
    Weather::Jitter,
    Weather::Pauses(1.4),
];

/// How long the failed node's databases wait for a write, up to a minute. Some of them are new.
async fn wait_after(stage: &Stage, failure: Failure, weather: Weather) -> Duration {
    stage.write_all(10, Manner::DOGGED).await;
    let victim = stage.owner(0);
    let manner = Manner { via: Some(stage.all_but(victim)[0]), ..Manner::DOGGED };
    let fail = async {
        stage.sim.sleep(stage.sim.dice().seconds(7.0..14.0)).await;
        let _failure = failure.inflict(stage, victim);
        stage.timed(stage.sim.within(seconds(60), stage.write_all(30, manner))).await.1
    };
    weather.during(stage, fail).await
}

/// Two databases are busy, so some logs are and the others are idle. A new one is made every two seconds.
async fn seals_of_healthy_nodes(stage: &Stage, weather: Weather, time: Duration) -> u64 {
    stage.write_all(2, Manner::DOGGED).await;
    let write = async |client: usize| {
        for round in 2.. {
            let (database, pause) =
                if client == 0 { (round, seconds(2)) } else { (client % 2, ROUND_TRIP) };
            stage.clients.write(&name(database), ROW, Manner::DOGGED).await;
            stage.sim.sleep(pause).await;
        }
    };
    weather.during(stage, stage.sim.within(time, join_all((0..5).map(&write)))).await;
    stage.times(Moment::SealBegun)
}

#[test]
fn a_node_that_lands_nothing_is_replaced_though_the_bucket_troubles_everyone() {
    for weather in MILD {
        for failure in TOTAL_FAILURES {
            play(NODES, config(), move |stage| async move {
                let wait = wait_after(&stage, failure, weather).await;
                assert!(wait < seconds(20), "{failure:?} in {weather:?}: {wait:?}");
                assert_eq!(stage.times(Moment::SealBegun), 1, "{failure:?} in {weather:?}");
            });
        }
    }
}

#[test]
fn a_node_that_lands_nothing_of_one_kind_hands_over_though_the_bucket_troubles_everyone() {
    for weather in MILD {
        for failure in PARTIAL_FAILURES {
            play(NODES, config(), move |stage| async move {
                let wait = wait_after(&stage, failure, weather).await;
                assert!(wait < seconds(20), "{failure:?} in {weather:?}: {wait:?}");
            });
        }
    }
}

/// Any fixed limit on a request's time would lie between some such pair of routes.
#[test]
fn a_node_that_is_only_a_little_slower_than_its_peers_keeps_its_term() {
    play(3, config(), async |stage| {
        let slower = |machine, by_ms| {
            let (by, over) = (Duration::from_millis(by_ms), seconds(1));
            stage.bucket.inject(Some(Machine(machine)), BucketFault::SlowRoute { by, over })
        };
        let _faults = [slower(0, 1000), slower(1, 750), slower(2, 750)];
        stage.keep_writing(12, seconds(60), Manner::DOGGED).await;
        assert!(stage.sim.times_reached("node: a request to the bucket is overdue") > 0);
        assert_eq!(stage.times(Moment::SealBegun), 0);
    });
}

/// The owner's small writes land, and no node's request is on time.
fn hang_large_writes_on_a_slow_bucket(seeds: u64, limit: Duration) {
    play_seeds(seeds, 3, config(), move |stage| async move {
        stage.write(0, ROW).await;
        let hang = BucketFault::Hang(Requests::WritesOver { bytes: 20_000 });
        let _fault = stage.bucket.inject(Some(stage.owner(0)), hang);
        let commit = stage.sim.within(seconds(60), stage.write(0, Effect::Blob { bytes: 30_000 }));
        let (_, wait) = stage.timed(Weather::Slower(1.0).during(&stage, commit)).await;
        assert!(wait < limit, "too late for P5: {wait:?}");
        assert_eq!(stage.times(Moment::SealBegun), 1);
    });
}

#[test]
fn a_slow_bucket_does_not_hide_a_node_whose_large_writes_hang() {
    hang_large_writes_on_a_slow_bucket(3, seconds(25));
}

/// Only some seeds are late. See journal/bugs/large_writes_hang_on_a_slow_bucket.md.
#[test]
#[should_panic(expected = "too late for P5")]
fn a_node_whose_large_writes_hang_on_a_slow_bucket_is_replaced_in_time() {
    hang_large_writes_on_a_slow_bucket(20, seconds(20));
}

#[test]
fn trouble_that_every_node_shares_seals_nobody() {
    for weather in MILD.into_iter().chain(SEVERE) {
        play_seeds(1, NODES, config(), move |stage| async move {
            assert_eq!(
                seals_of_healthy_nodes(&stage, weather, seconds(60)).await,
                0,
                "{weather:?}"
            );
        });
    }
}

/// A watcher's first may take it by surprise. Without its memory, about one pause in seven costs a term.
#[test]
fn machines_that_keep_pausing_for_two_seconds_are_seldom_sealed() {
    play(NODES, config(), async |stage| {
        let seals = seals_of_healthy_nodes(&stage, Weather::Pauses(2.5), seconds(120)).await;
        assert!(seals <= 1, "{seals} seals");
    });
}

/// The longest wait of a database of 48 MB that takes 800 commits a second, whose owner has a `failure` for 15 s
/// or else is killed. Each request to the bucket takes 150 to 600 ms, and suffers `trouble` for some seconds in each cycle.
async fn wait_of_a_hot_database(
    stage: &Stage,
    failure: Option<Failure>,
    (trouble, on_s, off_s): (BucketFault, u64, u64),
) -> Duration {
    for _ in 0..6 {
        stage.write(0, Effect::Blob { bytes: 4_000_000 }).await;
    }
    let (sim, victim) = (&stage.sim, stage.owner(0));
    stage.bucket.set_climate(Climate {
        spread: 2.0,
        stalls: 0.002,
        ..Climate::steady(ROUND_TRIP * 3)
    });
    let others = stage.all_but(victim);
    let fail = async {
        sim.sleep(seconds(3)).await;
        match failure.map(|it| it.inflict(stage, victim)) {
            Some(_in_force) => sim.sleep(seconds(15)).await,
            None => stage.crash(victim),
        }
    };
    let blow = async {
        sim.sleep(sim.dice().seconds(3.0..8.0)).await;
        loop {
            let in_force = stage.bucket.inject(None, trouble);
            sim.sleep(seconds(on_s)).await;
            drop(in_force);
            sim.sleep(seconds(off_s)).await;
        }
    };
    let write = async |number| {
        sim.sleep(seconds(1) * number / 800).await;
        let via = Some(others[number as usize % others.len()]);
        let manner = Manner { via, timeout: seconds(3), ..Manner::DOGGED };
        stage.timed(stage.clients.write(&name(0), ROW, manner)).await.1
    };
    let writes = join_all((0..800 * 30).map(&write));
    match select(Box::pin(join(fail, blow)), writes).await {
        Either::Left(_) => unreachable!("the trouble never ends"),
        Either::Right((waits, _)) => waits.into_iter().max().unwrap(),
    }
}

fn fail_a_hot_databases_owner_among_stalls(failure: Option<Failure>) {
    play_seeds(1, 3, config(), move |stage| async move {
        let wait = wait_of_a_hot_database(&stage, failure, (BucketFault::Stall, 3, 4)).await;
        assert!(wait < seconds(20), "too late for P5: {wait:?}");
    });
}

#[test]
fn a_hot_databases_backlog_is_served_in_time_after_a_kill_among_stalls() {
    fail_a_hot_databases_owner_among_stalls(None);
}

#[test]
fn so_is_that_of_one_whose_owner_is_frozen() {
    fail_a_hot_databases_owner_among_stalls(Some(Failure::Frozen(None)));
}

/// A known issue: see journal/bugs/failover_on_a_troubled_bucket.md. Only some seeds are late, so they are
/// played twenty at a time until one is. All that are played must keep to the bound in docs/known-issues.md.
#[test]
#[should_panic(expected = "too late for P5")]
fn so_is_that_of_one_whose_owner_is_cut_off_from_the_bucket() {
    static LONGEST: Mutex<Duration> = Mutex::new(Duration::ZERO);
    let story = async |stage: Stage| {
        let failure = Some(Failure::Route(BucketFault::Unreachable));
        let wait = wait_of_a_hot_database(&stage, failure, (BucketFault::Stall, 3, 4)).await;
        assert!(wait < seconds(30), "later than the known issue says: {wait:?}");
        let mut longest = LONGEST.lock();
        *longest = wait.max(*longest);
    };
    for first in (0..100).step_by(20) {
        // Each seed takes many seconds of a core.
        std::thread::scope(|scope| {
            for first in (first..first + 20).step_by(4) {
                scope.spawn(move || play_range(first..first + 4, 3, config(), story));
            }
        });
        let longest = *LONGEST.lock();
        assert!(longest < seconds(20), "too late for P5: {longest:?}");
    }
}

#[test]
#[ignore = "a measurement, for journal/hot-failover-on-a-troubled-bucket.md"]
fn measure_how_long_a_hot_database_waits() {
    use BucketFault::{Limited, Stall, Unreachable};
    std::thread::scope(|scope| {
        for trouble in [(Stall, 0, 60), (Stall, 5, 60), (Stall, 3, 4), (Limited, 60, 0)] {
            scope.spawn(move || {
                for failure in
                    [None, Some(Failure::Frozen(None)), Some(Failure::Route(Unreachable))]
                {
                    play(3, config(), move |stage| async move {
                        let wait = wait_of_a_hot_database(&stage, failure, trouble).await;
                        eprintln!("{trouble:?}, {failure:?}: {wait:.1?}");
                    });
                }
            });
        }
    });
}

/// The results of a story with many seeds, in ascending order.
fn sample<T: Ord + Send + 'static, F: Future<Output = T> + Send + 'static>(
    story: impl Fn(Stage) -> F + Copy + Send + 'static,
) -> Vec<T> {
    let results: &Mutex<Vec<T>> = Box::leak(Box::default());
    play_seeds(12, NODES, config(), move |stage| async move {
        let result = story(stage).await;
        results.lock().push(result);
    });
    let mut results = std::mem::take(&mut *results.lock());
    results.sort();
    results
}

#[test]
#[ignore = "a measurement, for journal/progress-clock.md"]
fn measure_how_soon_failed_nodes_are_replaced() {
    std::thread::scope(|scope| {
        for weather in MILD {
            scope.spawn(move || {
                for failure in TOTAL_FAILURES.into_iter().chain(PARTIAL_FAILURES) {
                    let waits =
                        sample(
                            move |stage| async move { wait_after(&stage, failure, weather).await },
                        );
                    let (median, longest) = (waits[waits.len() / 2], waits[waits.len() - 1]);
                    eprintln!(
                        "{weather:?}, {failure:?}: median {median:.1?}, longest {longest:.1?}"
                    );
                }
            });
        }
    });
}

#[test]
#[ignore = "a measurement, for journal/progress-clock.md"]
fn measure_how_often_healthy_nodes_are_sealed() {
    std::thread::scope(|scope| {
        for weather in MILD.into_iter().chain(SEVERE).chain([2.5, 3.5].map(Weather::Pauses)) {
            scope.spawn(move || {
                let seals = sample(move |stage| async move {
                    seals_of_healthy_nodes(&stage, weather, seconds(300)).await
                });
                eprintln!("{weather:?}: {} seals in an hour", seals.iter().sum::<u64>());
            });
        }
    });
}
