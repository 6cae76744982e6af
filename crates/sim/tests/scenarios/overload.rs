//! Fleets that are offered more small commits than they can make, by clients that give up and retry.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use roost_node::{Account, Node, Request, Ruling};
use roost_sim::check::Moment;
use roost_sim::clients::Manner;
use roost_sim::world::{BucketFault, Dropped, Machine};
use roost_sim::{CpuCost, Fleet, Process};
use serde_json::{Value, json};

use crate::cpu::{ATTEMPT_TIMEOUT, beside, fixed, neighbours_wait};
use crate::stage::{
    ROUND_TRIP, Stage, pipeline, play_seeds, play_seeds_with_each_read, play_with_each_read,
    seconds,
};

const DATABASES: usize = 60;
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

    fn share_of_recent_waits_over(&self, limit: Duration, time: Duration) -> f64 {
        let waits = self.recent_waits(time);
        waits.iter().filter(|&&wait| wait > limit).count() as f64 / waits.len() as f64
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

/// Overloads the fleet and then offers half of its capacity. Returns the goodput of that second
/// part over the capacity, and the longest wait of the commits that were begun in its last 2 s.
async fn work_behind_a_backlog(stage: &Stage) -> (f64, Duration) {
    let agents = Agents::new(stage, ATTEMPT_TIMEOUT).await;
    let capacity = agents.capacity_per_s().await;
    agents.offer(3.0 * capacity, seconds(6)).await;
    let goodput = agents.offer(0.5 * capacity, seconds(10)).await;
    assert!(agents.longest_recent_wait(seconds(16)) > seconds(15), "there is no backlog");
    (goodput / capacity, agents.longest_recent_wait(seconds(2)))
}

#[test]
fn retries_take_the_time_that_new_commits_leave() {
    play_seeds_with_each_read(1, 2, fixed(), async |stage| {
        let (goodput, _) = work_behind_a_backlog(&stage).await;
        assert!(goodput > 0.7, "goodput fell to {goodput:.2} of capacity");
    });
}

/// Only some seeds are slow. See journal/bugs/new_commits_wait_behind_retries.md.
#[test]
#[should_panic(expected = "a new commit waited")]
fn new_commits_are_served_as_usual_while_retries_take_the_rest_of_the_fleets_time() {
    play_seeds(12, 2, fixed(), async |stage| {
        let (_, wait) = work_behind_a_backlog(&stage).await;
        assert!(wait < ROUND_TRIP * 6, "a new commit waited {wait:?}");
    });
}

/// Each retry goes to another node, so few of them reach a node that has seen them before.
fn pass_a_backlog_on_many_nodes(seeds: u64, most_slow: f64) {
    play_seeds_with_each_read(seeds, 10, fixed(), move |stage| async move {
        let agents = Agents::at_cost(&stage, ATTEMPT_TIMEOUT, DEAR_SQL).await;
        let capacity = agents.capacity_per_s().await;
        agents.offer(3.0 * capacity, seconds(6)).await;
        agents.offer(0.5 * capacity, seconds(10)).await;
        let slow = agents.share_of_recent_waits_over(seconds(1), seconds(4));
        assert!(slow < most_slow, "{slow:.2} of the new commits were slow");
    });
}

#[test]
fn new_commits_get_past_a_backlog_in_a_fleet_of_many_nodes() {
    pass_a_backlog_on_many_nodes(1, 0.1);
}

/// See journal/bugs/new_commits_wait_behind_retries.md.
#[test]
#[should_panic(expected = "of the new commits were slow")]
fn all_but_one_in_fifty_get_past_that_backlog() {
    pass_a_backlog_on_many_nodes(12, 0.02);
}

fn commit_after_a_stall(seeds: u64, most_slow: f64) {
    play_seeds_with_each_read(seeds, 4, fixed(), move |stage| async move {
        let agents = Agents::at_cost(&stage, ATTEMPT_TIMEOUT, DEAR_SQL).await;
        let load = 0.7 * agents.capacity_per_s().await;
        let stall = stage.bucket.inject(None, BucketFault::Stall);
        agents.offer(load, seconds(15)).await;
        drop(stall);
        let goodput = agents.offer(load, seconds(12)).await;
        let slow = agents.share_of_recent_waits_over(seconds(1), seconds(4));
        assert!(slow < most_slow, "{slow:.2} of the new commits were slow");
        assert!(goodput > 0.9 * load, "goodput was {goodput:.0} of {load:.0} a second");
        assert_eq!(stage.times(Moment::SealBegun), 0);
    });
}

#[test]
fn new_commits_are_served_soon_after_a_stall_of_the_bucket_at_seven_tenths_of_capacity() {
    commit_after_a_stall(1, 0.1);
}

/// See journal/bugs/new_commits_wait_behind_retries.md.
#[test]
#[should_panic(expected = "of the new commits were slow")]
fn all_but_one_in_fifty_are_served_soon_after_that_stall() {
    commit_after_a_stall(12, 0.02);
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

#[test]
fn a_step_of_a_transaction_is_never_shed_however_late_it_is_read() {
    play_with_each_read(1, fixed(), async |stage| {
        let rulings = async |node: Node| {
            while !node.is_judging_attempts() {
                drop(node.begin_attempt(None));
            }
            let account = Account::own(&insert(0, 0).name);
            let judge = |key: &str, body: Option<&[u8]>| {
                node.begin_attempt(Some(key.as_bytes())).judge(&account, body, seconds(5))
            };
            let (plain, step) = (Some(&b"{}"[..]), Some(&br#"{"baton":"open"}"#[..]));
            judge("first", plain);
            Ok([
                judge("second", plain),
                judge("step", step),
                judge("step", None),
                judge("step", step),
            ])
        };
        let expected = [Ruling::Surplus, Ruling::Begin, Ruling::Wait, Ruling::Begin];
        assert_eq!(stage.call(stage.running()[0], rulings).await.ok(), Some(expected));
    });
}

#[test]
fn a_host_that_is_behind_sheds_retries_then_their_accounts_new_requests_and_nobody_elses() {
    play_with_each_read(1, fixed(), async |stage| {
        let verdicts = async |node: Node| {
            while !node.is_judging_attempts() {
                drop(node.begin_attempt(None));
            }
            // Each attempt is dropped, and so goes unanswered.
            let is_surplus = |name: &str, key: &str, behind_ms| {
                let account = Account::own(&name.parse().unwrap());
                let mut attempt = node.begin_attempt(Some(key.as_bytes()));
                attempt.judge(&account, Some(b"{}"), Duration::from_millis(behind_ms))
                    == Ruling::Surplus
            };
            Ok([
                [is_surplus("busy", "a", 200), is_surplus("busy", "a", 200)],
                [is_surplus("busy", "b", 200), is_surplus("busy", "c", 900)],
                [is_surplus("busy", "a", 0), is_surplus("calm", "a", 900)],
            ])
        };
        let verdicts = stage.call(stage.running()[0], verdicts).await.ok();
        assert_eq!(verdicts, Some([[false, true], [false, true], [false, false]]));
    });
}

#[test]
fn a_retry_that_is_read_over_a_second_late_makes_a_flood_however_few_clients_leave() {
    play_with_each_read(1, fixed(), async |stage| {
        let judge = async |key: &'static str, behind_ms| {
            let judge = async move |node: Node| {
                let (account, behind) =
                    (Account::own(&insert(0, 0).name), Duration::from_millis(behind_ms));
                Ok(node.begin_attempt(Some(key.as_bytes())).judge(&account, Some(b"{}"), behind))
            };
            stage.call(stage.owner(0), judge).await.ok()
        };
        prepare(&stage, COST).await;
        // Clients that wait for their answers narrow a lane, and make no flood.
        let commit_for_ever = async |client| {
            for number in (client..).step_by(400) {
                attempt(&stage, stage.owner(0), &insert(0, number), seconds(30)).await;
            }
        };
        let rulings = beside(join_all((0..400).map(&commit_for_ever)), async {
            stage.sim.sleep(seconds(3)).await;
            let mut rulings = Vec::new();
            for (key, behind_ms) in [("a", 1_100), ("a", 900), ("a", 1_100), ("a", 200)] {
                rulings.extend(judge(key, behind_ms).await);
            }
            rulings
        });
        assert_eq!(rulings.await, [Ruling::Wait, Ruling::Wait, Ruling::Surplus, Ruling::Surplus]);
    });
}

/// See journal/bugs/recovery_needs_cpu.md.
#[test]
#[should_panic(expected = "too late for P5")]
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
