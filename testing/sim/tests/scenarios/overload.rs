//! Fleets that are offered more small commits than they can make, by clients that give up and retry.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join, join_all};
use parking_lot::Mutex;
use roost_node::{Account, Node, Request, Ruling};
use roost_protocol::scheduler::tuning::cpu::{FLOOD_PER_THREAD_S, HELD_PER_THREAD};
use roost_sim::check::Moment;
use roost_sim::clients::Manner;
use roost_sim::world::{BucketFault, Dropped, Machine};
use roost_sim::{CpuCost, Fleet, Process};
use serde_json::{Value, json};

use crate::cpu::{ATTEMPT_TIMEOUT, beside, fixed, neighbours_wait};
use crate::stage::{
    ROUND_TRIP, Stage, name, pipeline, play_seeds, play_seeds_with_each_read, play_with_each_read,
    seconds,
};

const DATABASES: usize = 60;
/// Those of tenants that ask for little.
const OTHERS: usize = 6;
/// After so many attempts a client gives its commit up.
const ATTEMPTS: usize = 10;
/// About twenty times a real machine's, so that a few hundred commits a second fill a node.
const COST: CpuCost = CpuCost {
    per_poll: Duration::from_micros(200),
    per_stopwatch_reading: Duration::from_micros(250),
};
/// With it, a node that lets 7,500 attempts a second wait has no time left, and one that sheds them has.
const FLOOD_COST: CpuCost = CpuCost {
    per_poll: Duration::from_micros(65),
    per_stopwatch_reading: Duration::from_micros(200),
};

/// With it, holding an attempt takes a few hundredths of what a commit does, as on a real node.
const DEAR_SQL: CpuCost = CpuCost {
    per_poll: Duration::from_micros(80),
    per_stopwatch_reading: Duration::from_micros(700),
};

/// Agents that each commit one row under a key of their own, through any node.
#[derive(Clone)]
struct Agents {
    stage: Stage,
    attempt_timeout: Duration,
    commits: Arc<Mutex<Vec<Commit>>>,
}

struct Commit {
    sent: Duration,
    acknowledged: Option<Duration>,
}

async fn prepare(stage: &Stage, cost: CpuCost) {
    stage.write_all(DATABASES, Manner::DOGGED).await;
    join_all((0..DATABASES).map(|database| stage.run(database, &["CREATE TABLE notes (n)"]))).await;
    stage.network.set_dropped_calls(Dropped::Reported);
    stage.running().into_iter().for_each(|node| stage.host(node).unwrap().set_cpu_cost(cost));
}

fn insert(database: usize, number: usize) -> Request {
    let sql = format!("INSERT INTO notes VALUES ({number})");
    let body = json!({"requests": [{"type": "execute", "stmt": {"sql": sql}}, {"type": "close"}]});
    let idempotency_key = Some(format!("note-{number}"));
    Request { idempotency_key, ..pipeline(database, body.to_string()) }
}

/// Whether one attempt is acknowledged before its client gives up on it.
async fn attempt(stage: &Stage, via: Machine, request: &Request, timeout: Duration) -> bool {
    let Some(Ok(reply)) = stage.sim.within(timeout, stage.request(via, request.clone())).await
    else {
        return false;
    };
    let reply: Value = serde_json::from_slice(&reply).unwrap();
    assert_eq!(reply["results"][0]["type"], "ok", "{reply}");
    true
}

impl Agents {
    async fn new(stage: &Stage, attempt_timeout: Duration) -> Self {
        Self::at_cost(stage, attempt_timeout, COST).await
    }

    async fn at_cost(stage: &Stage, attempt_timeout: Duration, cost: CpuCost) -> Self {
        prepare(stage, cost).await;
        Self { stage: stage.clone(), attempt_timeout, commits: Arc::default() }
    }

    async fn commit(self) {
        let Self { stage, attempt_timeout, commits } = &self;
        let (dice, number) = (stage.sim.dice(), commits.lock().len());
        commits.lock().push(Commit { sent: stage.sim.now(), acknowledged: None });
        let request = insert(dice.among(0..DATABASES), number);
        for _ in 0..ATTEMPTS {
            if attempt(stage, dice.pick(&stage.running()), &request, *attempt_timeout).await {
                commits.lock()[number].acknowledged = Some(stage.sim.now());
                return;
            }
        }
    }

    /// The goodput with clients that wait for their answers, and are enough to keep every node busy.
    async fn capacity_per_s(&self) -> f64 {
        let sim = &self.stage.sim;
        let (from, to) = (sim.now() + seconds(1), sim.now() + seconds(3));
        let client = async |_| {
            while sim.now() < to {
                self.clone().commit().await;
            }
        };
        join_all((0..200).map(&client)).await;
        self.goodput_per_s(from, to)
    }

    /// Begins commits at a fixed rate, whatever becomes of them. Returns the goodput meanwhile.
    async fn offer(&self, per_s: f64, time: Duration) -> f64 {
        let (sim, began) = (&self.stage.sim, self.stage.sim.now());
        while sim.now() < began + time {
            sim.spawn(Process::WORLD, None, self.clone().commit().boxed());
            sim.sleep(seconds(1).div_f64(per_s)).await;
        }
        self.goodput_per_s(began, sim.now())
    }

    fn goodput_per_s(&self, from: Duration, to: Duration) -> f64 {
        let commits = self.commits.lock();
        let times = commits.iter().filter_map(|commit| commit.acknowledged);
        times.filter(|at| (from..to).contains(at)).count() as f64 / (to - from).as_secs_f64()
    }

    /// Of the commits first sent in the last `time`. One that is unanswered has waited until now.
    fn recent_waits(&self, time: Duration) -> Vec<Duration> {
        let (now, commits) = (self.stage.sim.now(), self.commits.lock());
        let recent = commits.iter().filter(|commit| commit.sent + time >= now);
        recent.map(|commit| commit.acknowledged.unwrap_or(now) - commit.sent).collect()
    }

    fn longest_recent_wait(&self, time: Duration) -> Duration {
        self.recent_waits(time).into_iter().max().unwrap()
    }

    fn assert_that_new_commits_are_quick(&self) {
        let waits = self.recent_waits(seconds(4));
        let slow = waits.iter().filter(|&&it| it > seconds(1)).count() as f64 / waits.len() as f64;
        assert!(slow < 0.1, "{slow:.2} of the new commits were slow");
    }
}

/// Without shedding the neighbour waits for seconds.
#[test]
fn a_flood_of_retries_is_shed_while_a_neighbour_is_served() {
    play_seeds_with_each_read(1, 3, fixed(), async |stage| {
        prepare(&stage, FLOOD_COST).await;
        let owner = stage.owner(0);
        let neighbour = (1..DATABASES).find(|&database| stage.owner(database) == owner).unwrap();
        // The first wave is enough to be known as a flood. The second would swamp the node.
        for wave in [0..7_500, 7_500..22_500] {
            let gap = ATTEMPT_TIMEOUT / wave.len() as u32;
            for client in wave {
                let own = stage.clone();
                let commit_for_ever = async move {
                    for number in (client..).step_by(22_500) {
                        let request = insert(0, number);
                        while !attempt(&own, owner, &request, ATTEMPT_TIMEOUT).await {}
                    }
                };
                stage.sim.spawn(Process::WORLD, None, commit_for_ever.boxed());
                stage.sim.sleep(gap).await;
            }
            stage.sim.sleep(seconds(4)).await;
        }
        let wait = stage.sim.within(seconds(5), neighbours_wait(&stage, neighbour)).await;
        assert!(wait.is_some_and(|wait| wait < ROUND_TRIP * 3), "the neighbour waited {wait:?}");
        assert_eq!(stage.times(Moment::SealBegun), 0);
        assert!(stage.sim.times_reached(Fleet::SHED) > 10_000);
    });
}

#[test]
fn goodput_holds_at_one_and_a_half_times_capacity() {
    play_seeds_with_each_read(1, 3, fixed(), async |stage| {
        let agents = Agents::new(&stage, ATTEMPT_TIMEOUT).await;
        let capacity = agents.capacity_per_s().await;
        let goodput = agents.offer(1.5 * capacity, seconds(10)).await;
        assert_eq!(stage.times(Moment::SealBegun), 0);
        assert!(goodput > 0.8 * capacity, "goodput fell to {goodput:.0} of {capacity:.0} a second");
    });
}

/// If the retries reached the owners, they alone would keep them busy for good.
#[test]
fn a_fleet_recovers_from_three_times_capacity_with_attempts_of_a_second() {
    play_seeds_with_each_read(1, 3, fixed(), async |stage| {
        let agents = Agents::new(&stage, seconds(1)).await;
        let capacity = agents.capacity_per_s().await;
        agents.offer(3.0 * capacity, seconds(20)).await;
        agents.offer(0.5 * capacity, seconds(30)).await;
        let wait = agents.longest_recent_wait(seconds(5));
        assert!(wait < seconds(1), "the fleet has not recovered: a commit waited {wait:?}");
        assert_eq!(stage.times(Moment::SealBegun), 0);
    });
}

#[test]
fn a_backlog_takes_the_time_that_a_light_load_leaves() {
    play_seeds_with_each_read(1, 2, fixed(), async |stage| {
        let agents = Agents::new(&stage, ATTEMPT_TIMEOUT).await;
        let capacity = agents.capacity_per_s().await;
        agents.offer(3.0 * capacity, seconds(6)).await;
        let goodput = agents.offer(0.5 * capacity, seconds(10)).await / capacity;
        assert!(agents.longest_recent_wait(seconds(6)) > ATTEMPT_TIMEOUT, "there is no backlog");
        assert!(goodput > 0.7, "goodput fell to {goodput:.2} of capacity");
    });
}

/// The longest wait of the tenants that have no part in a `backlog`, in the four seconds that begin `after` it does.
async fn wait_of_others(stage: &Stage, after: Duration, backlog: impl Future) -> Duration {
    let others = async {
        stage.sim.sleep(after).await;
        let waits = join_all((DATABASES..DATABASES + OTHERS).map(|it| neighbours_wait(stage, it)));
        waits.await.into_iter().max().unwrap()
    };
    join(backlog, others).await.1
}

/// Each retry goes to another node, so few of them reach a node that has seen them before.
#[test]
fn other_tenants_get_past_a_backlog_in_a_fleet_of_many_nodes() {
    play_seeds_with_each_read(1, 10, fixed(), async |stage| {
        stage.write_all(DATABASES + OTHERS, Manner::DOGGED).await;
        let agents = Agents::at_cost(&stage, ATTEMPT_TIMEOUT, DEAR_SQL).await;
        let capacity = agents.capacity_per_s().await;
        agents.offer(3.0 * capacity, seconds(6)).await;
        let wait =
            wait_of_others(&stage, seconds(6), agents.offer(0.5 * capacity, seconds(10))).await;
        assert!(wait < seconds(1), "another tenant's commit waited {wait:?}");
    });
}

#[test]
fn other_tenants_are_served_at_once_after_a_stall_of_the_bucket_at_seven_tenths_of_capacity() {
    play_seeds_with_each_read(1, 4, fixed(), async |stage| {
        stage.write_all(DATABASES + OTHERS, Manner::DOGGED).await;
        let agents = Agents::at_cost(&stage, ATTEMPT_TIMEOUT, DEAR_SQL).await;
        let load = 0.7 * agents.capacity_per_s().await;
        let stall = stage.bucket.inject(None, BucketFault::Stall);
        agents.offer(load, seconds(15)).await;
        drop(stall);
        let healed = stage.sim.now();
        let wait = wait_of_others(&stage, seconds(3), agents.offer(load, seconds(12))).await;
        assert!(wait < seconds(1), "another tenant's commit waited {wait:?}");
        let goodput = agents.goodput_per_s(healed, stage.sim.now());
        assert!(goodput > 0.9 * load, "goodput was {goodput:.0} of {load:.0} a second");
        assert_eq!(stage.times(Moment::SealBegun), 0);
    });
}

/// A database's own backlog goes first. See journal/bugs/new_commits_wait_behind_retries.md.
#[test]
#[should_panic(expected = "of the new commits were slow")]
fn new_commits_get_past_a_backlog_in_a_fleet_of_many_nodes() {
    play_seeds_with_each_read(1, 10, fixed(), async |stage| {
        let agents = Agents::at_cost(&stage, ATTEMPT_TIMEOUT, DEAR_SQL).await;
        let capacity = agents.capacity_per_s().await;
        agents.offer(3.0 * capacity, seconds(6)).await;
        agents.offer(0.5 * capacity, seconds(10)).await;
        agents.assert_that_new_commits_are_quick();
    });
}

/// The same known issue.
#[test]
#[should_panic(expected = "of the new commits were slow")]
fn new_commits_are_served_soon_after_a_stall_of_the_bucket_at_seven_tenths_of_capacity() {
    play_seeds_with_each_read(1, 4, fixed(), async |stage| {
        let agents = Agents::at_cost(&stage, ATTEMPT_TIMEOUT, DEAR_SQL).await;
        let load = 0.7 * agents.capacity_per_s().await;
        let stall = stage.bucket.inject(None, BucketFault::Stall);
        agents.offer(load, seconds(15)).await;
        drop(stall);
        agents.offer(load, seconds(12)).await;
        agents.assert_that_new_commits_are_quick();
    });
}

/// If new commits went first, some from its first second would wait until the whole backlog was done.
#[test]
fn no_commit_waits_much_longer_than_a_stall_at_seven_tenths_of_capacity() {
    play_seeds_with_each_read(1, 3, fixed(), async |stage| {
        let agents = Agents::at_cost(&stage, ATTEMPT_TIMEOUT, DEAR_SQL).await;
        let load = 0.7 * agents.capacity_per_s().await;
        let stall = stage.bucket.inject(None, BucketFault::Stall);
        agents.offer(load, seconds(10)).await;
        drop(stall);
        agents.offer(load, seconds(30)).await;
        let wait = agents.longest_recent_wait(seconds(40));
        assert!(wait < seconds(15), "a commit waited {wait:?}");
        let wait = agents.longest_recent_wait(seconds(4));
        assert!(wait < seconds(1), "the fleet has not recovered: a commit waited {wait:?}");
        assert_eq!(stage.times(Moment::SealBegun), 0);
    });
}

#[test]
fn a_crowd_that_is_held_through_a_long_stall_is_told_that_the_bucket_is_at_fault() {
    play_seeds_with_each_read(1, 1, fixed(), async |stage| {
        prepare(&stage, COST).await;
        let _stall = stage.bucket.inject(None, BucketFault::Stall);
        stage.sim.sleep(seconds(10)).await;
        let crowd = (0..200).map(|n| stage.request(stage.owner(0), insert(n % DATABASES, n)));
        for answer in join_all(crowd).await {
            assert!(format!("{answer:?}").contains("cannot reach the bucket"), "{answer:?}");
        }
    });
}

/// Judges attempts at a door whose owner wants tickets of everyone, and whose clients have made a flood.
pub async fn judge_in_a_flood<T: Send + 'static>(
    stage: &Stage,
    judge: impl FnOnce(Node) -> T + Send + 'static,
) -> T {
    prepare(stage, COST).await;
    let _stall = stage.bucket.inject(None, BucketFault::Stall);
    stage.sim.sleep(seconds(5)).await;
    let threads = stage.config.threads;
    let judged = async {
        stage.sim.sleep(seconds(3)).await;
        let judge = async move |node: Node| {
            assert!(node.is_judging_attempts(), "there is no overload");
            (0..2 * FLOOD_PER_THREAD_S * threads)
                .for_each(|_| drop(node.begin_attempt(None, false)));
            Ok(judge(node))
        };
        stage.call(stage.owner(0), judge).await.unwrap()
    };
    beside(stage.request(stage.owner(0), insert(0, 0)), judged).await
}

#[test]
fn a_step_of_a_transaction_is_never_shed_however_late_it_is_read() {
    play_with_each_read(1, fixed(), async |stage| {
        let rulings = judge_in_a_flood(&stage, |node| {
            let account = Account::own(&insert(0, 0).name);
            let (plain, step) = (Some(&b"{}"[..]), Some(&br#"{"baton":"open"}"#[..]));
            [plain, step, None, step].map(|body| {
                node.begin_attempt(Some(b"key"), false).judge(&account, body, seconds(5))
            })
        });
        assert_eq!(rulings.await, [Ruling::Surplus, Ruling::Begin, Ruling::Wait, Ruling::Begin]);
    });
}

#[test]
fn a_host_that_is_behind_sheds_the_requests_of_tenants_that_have_some_held_and_nobody_elses() {
    play_with_each_read(1, fixed(), async |stage| {
        let rulings = judge_in_a_flood(&stage, |node| {
            let arrive = |(name, behind_ms): (&str, u64)| {
                let account = Account::own(&name.parse().unwrap());
                let mut attempt = node.begin_attempt(None, false);
                (attempt.judge(&account, Some(b"{}"), Duration::from_millis(behind_ms)), attempt)
            };
            let arrivals = [("busy", 900), ("busy", 900), ("busy", 0), ("calm", 5_000)];
            arrivals.map(arrive).map(|(ruling, _)| ruling)
        });
        assert_eq!(rulings.await, [Ruling::Wait, Ruling::Surplus, Ruling::Wait, Ruling::Wait]);
    });
}

#[test]
fn a_tenants_only_request_is_not_shed_in_a_flood_however_many_others_wait() {
    play_seeds(1, 1, fixed(), async |stage| {
        let rulings = judge_in_a_flood(&stage, |node| {
            let arrive = |database| {
                let mut attempt = node.begin_attempt(None, false);
                (attempt.judge(&Account::own(&name(database)), Some(b"{}"), seconds(1)), attempt)
            };
            let held = Vec::from_iter((1_000_000..).take(2 * HELD_PER_THREAD).map(arrive));
            held.iter().filter(|(ruling, _)| *ruling != Ruling::Wait).count()
        });
        assert_eq!(rulings.await, 0, "a calm tenant is shed");
    });
}

#[test]
fn a_fleet_with_little_cpu_to_spare_has_served_a_stalls_backlog_within_20_s() {
    play_seeds(1, 2, fixed(), async |stage| {
        let agents = Agents::at_cost(&stage, ATTEMPT_TIMEOUT, DEAR_SQL).await;
        // Clients that wait for their answers leave these two nodes some CPU, so they can carry more.
        let load = 1.2 * agents.capacity_per_s().await;
        agents.offer(load, seconds(5)).await;
        assert!(agents.longest_recent_wait(seconds(2)) < seconds(1), "it cannot carry the load");
        let stall = stage.bucket.inject(None, BucketFault::Stall);
        agents.offer(load, seconds(15)).await;
        drop(stall);
        let healed = stage.sim.now();
        agents.offer(load, seconds(20)).await;
        let is_late = |it: &&Commit| it.sent < healed && it.acknowledged.is_none();
        assert_eq!(agents.commits.lock().iter().filter(is_late).count(), 0, "too late for P5");
    });
}
