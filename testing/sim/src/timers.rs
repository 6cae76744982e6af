//! Another kind of run: timers are set, and workers finish them or fail to, through a storm of faults.
//!
//! Timers are set by plain statements and by triggers, set anew, rolled back and restored. Runs take leases and
//! die. Workers stall past their time, or drop what they were given. In the end every node is killed and wiped, and
//! workers on fresh nodes must find all that is left.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all, join3};
use parking_lot::Mutex;
use roost_format::index::Names;
use roost_format::{DatabaseName, Format, Point, TxId};
use roost_hrana::Endpoint;
use roost_node::{
    Account, Caller, DueQuery, Failure, Leasing, Node, ReadMode, Request, Response, Timer,
};
use serde_json::Value;

use crate::check::require;
use crate::leases::{ROUND_ENDS_WITHIN, Told, body, until_answered};
use crate::plan::Plan;
use crate::run::{heal, storm};
use crate::world::{CLOCK_SKEWED, CLOCK_STOPPED, WALL_CLOCK_S};
use crate::{Fleet, Logs, Report, Sim};

const WORKERS: usize = 3;
/// Enough for the pause of a timer that has been dropped ten times.
const ALL_COME_WITHIN: Duration = Duration::from_secs(900);
const SCHEMA: [&str; 3] = [
    "CREATE TABLE IF NOT EXISTS roost_timers(name TEXT PRIMARY KEY, due_ms INTEGER NOT NULL, payload)",
    "CREATE TABLE IF NOT EXISTS orders(name, due_ms, id)",
    "CREATE TRIGGER IF NOT EXISTS remind AFTER INSERT ON orders BEGIN \
     REPLACE INTO roost_timers VALUES (new.name, new.due_ms, new.id); END",
];
const WHAT_IS_LEFT: &str =
    "SELECT (SELECT count(*) FROM roost_timers) + (roost_lease('run') != 'free')";

/// A request that may have ended fences: of one timer, or with no name of all in its database.
struct Change {
    db: DatabaseName,
    name: Option<String>,
    told: Told,
}

/// A timer as a worker was given it.
struct Given {
    timer: Timer,
    asked: Duration,
    answered: Duration,
    ttl: Duration,
    /// No clock was wrong until its worker had done with it.
    has_true_times: bool,
    /// The answer to a write under its fence.
    write: Option<Told>,
}

#[derive(Default)]
struct Notes {
    /// Each has the tables.
    databases: Vec<DatabaseName>,
    changes: Vec<Change>,
    given: Vec<Given>,
    /// The payloads of the timers that were rolled back.
    undone: BTreeSet<u64>,
    /// Every node has been replaced since the storm, so no clock is wrong.
    has_fresh_nodes: bool,
}

struct Shift {
    fleet: Arc<Fleet>,
    notes: Mutex<Notes>,
}

pub fn run_timer_seed(seed: u64, logs: Logs) -> Report {
    Sim::run(seed, logs, async |sim| {
        let mut plan = Plan::draw_calm(sim.dice());
        plan.config.format = Format::V5;
        plan.config.sleep_after = sim.dice().seconds(0.3..8.0);
        plan.storm = sim.dice().seconds(40.0..150.0);
        sim.log(Logs::Events, format_args!("{plan:?}"));
        let fleet = Fleet::new(&sim, plan.config.clone(), plan.calm_climate);
        fleet.grow(plan.nodes).await;
        let shift = Arc::new(Shift { fleet: fleet.clone(), notes: Mutex::default() });
        let shared = shift.create().await;

        let busy = shift.clone().keep_busy(shared.clone(), sim.now() + plan.storm);
        let busy = sim.call(sim.new_process("workers"), None, busy);
        storm(&plan, &fleet).await;
        heal(&plan, &fleet);
        let has_ended = sim.within(ROUND_ENDS_WITHIN, busy).await.is_some();
        sim.uphold("a healed fleet answers about timers", require(has_ended, String::new));
        shift.set(&shared).await;
        shift.fork(&shared).await;

        for machine in fleet.machines() {
            fleet.crash(machine);
            fleet.wipe(machine);
        }
        fleet.grow(sim.dice().among(1..4)).await;
        shift.notes.lock().has_fresh_nodes = true;
        shift.finish_all().await;
        shift.work_by_true_times().await;
        shift.judge();
    })
}

impl Shift {
    async fn keep_busy(self: Arc<Self>, shared: DatabaseName, end: Duration) {
        let (sim, dice) = (&self.fleet.sim, self.fleet.sim.dice());
        let set = async {
            while sim.now() < end {
                match dice.among(0..20) {
                    0 => self.restore(&shared).await,
                    1..3 => self.begin_a_run(&self.create().await).await,
                    // No other commit could make up for one that the owner overlooks there.
                    3..8 => self.set(&self.create().await).await,
                    _ => self.set(&shared).await,
                }
                sim.sleep(dice.seconds(0.05..4.0)).await;
            }
        };
        let set_anew = async {
            while sim.now() < end {
                let name = dice.pick(&["a", "b"]);
                let sql = format!("UPDATE roost_timers SET due_ms = due_ms WHERE name = '{name}'");
                self.change(&shared, name, &[&sql]).await;
                sim.sleep(dice.seconds(1.0..30.0).min(end.saturating_sub(sim.now()))).await;
            }
        };
        let work = async |_| {
            while sim.now() < end {
                self.work(false).await;
            }
        };
        join3(set, set_anew, join_all((0..WORKERS).map(&work))).await;
    }

    async fn create(&self) -> DatabaseName {
        let db: DatabaseName =
            format!("t{}", self.fleet.sim.new_id()).parse().expect("a valid name");
        self.send(&db, None, &SCHEMA).await;
        self.notes.lock().databases.push(db.clone());
        db
    }

    async fn set(&self, db: &DatabaseName) {
        let (sim, dice) = (&self.fleet.sim, self.fleet.sim.dice());
        let (name, id) = (dice.pick(&["a", "b", "c", "d"]), sim.new_id());
        let due_ms = true_ms(sim.now() + dice.seconds(0.001..40.0));
        let table = dice.pick(&["roost_timers", "orders"]);
        let set = format!("REPLACE INTO {table} VALUES ('{name}', {due_ms}, {id})");
        if dice.chance(0.8) {
            return self.change(db, name, &[&set]).await;
        }
        self.notes.lock().undone.insert(id);
        let rest = "PRAGMA user_version = 1";
        self.send(db, None, &["SAVEPOINT s", &set, "ROLLBACK TO s", rest, "RELEASE s"]).await;
    }

    async fn change(&self, db: &DatabaseName, name: &str, statements: &[&str]) {
        let told = self.send(db, None, statements).await;
        self.notes.lock().changes.push(Change { db: db.clone(), name: Some(name.into()), told });
    }

    async fn begin_a_run(&self, db: &DatabaseName) {
        self.send(db, take(self.fleet.sim.dice().seconds(0.3..20.0)), &[]).await;
    }

    async fn restore(&self, db: &DatabaseName) {
        let (txid, key) = (self.send(db, None, &[WHAT_IS_LEFT]).await.txid(), self.key());
        let attempt = |node: Node| {
            let (account, key) = (Account::own(db), key.clone());
            async move {
                let txid =
                    node.restore(&account, Point::TxId(txid), Caller::ANY_WRITER, Some(&key));
                Ok(done(txid.await?))
            }
        };
        let told = until_answered(&self.fleet, attempt).await;
        self.notes.lock().changes.push(Change { db: db.clone(), name: None, told });
    }

    async fn fork(&self, db: &DatabaseName) {
        let (copy, key): (DatabaseName, _) =
            ("the-fork".parse().expect("a valid name"), self.key());
        let attempt = |node: Node| {
            let (from, to, key) = (Account::own(db), Account::own(&copy), key.clone());
            async move {
                node.fork(&from, &to, Caller::ANY_WRITER, Some(&key)).await.map(|()| done(TxId(0)))
            }
        };
        if until_answered(&self.fleet, attempt).await.answer.is_ok() {
            self.notes.lock().databases.push(copy);
        }
    }

    /// Asks once, and deals with what it is given.
    async fn work(&self, is_diligent: bool) {
        let (sim, dice) = (&self.fleet.sim, self.fleet.sim.dice());
        let (wait, ttl) = (dice.seconds(0.01..3.0), dice.seconds(1.0..8.0));
        let query = DueQuery { names: Names::default(), limit: dice.among(1..6), wait, ttl };
        let (payer, asked) = (Account::own(&"workers".parse().expect("a valid name")), sim.now());
        let ask = async move |node: Node| node.due(&payer, (Caller::ANY_WRITER, None), query).await;
        let ask = self.fleet.call(dice.pick(&self.fleet.machines()), ask);
        let Some(Ok(timers)) = sim.within(Duration::from_secs(30), ask).await else {
            return sim.sleep(dice.seconds(0.02..0.5)).await;
        };
        let answered = sim.now();
        let deal = async |timer: Timer| {
            let write = match () {
                () if !is_diligent && dice.chance(0.25) => None,
                () if timer.lease => {
                    self.send(&timer.db, take(Duration::ZERO), &[]).await;
                    None
                }
                () => {
                    let longest_s = if is_diligent { 0.01 } else { 3.0 * ttl.as_secs_f64() };
                    sim.sleep(dice.seconds(0.001..longest_s)).await;
                    let under = Leasing::Under(timer.fence.parse().expect("a fence"));
                    let delete = format!("DELETE FROM roost_timers WHERE name = '{}'", timer.name);
                    Some(self.send(&timer.db, Some(under), &[&delete]).await)
                }
            };
            let has_true_times = self.has_true_times();
            self.notes.lock().given.push(Given {
                timer,
                asked,
                answered,
                ttl,
                has_true_times,
                write,
            });
        };
        join_all(timers.into_iter().map(deal)).await;
    }

    /// Only a worker deletes a timer or releases a lease, so each has come due if none is left.
    async fn finish_all(&self) {
        let (sim, end) = (&self.fleet.sim, self.fleet.sim.now() + ALL_COME_WITHIN);
        let mut left = self.notes.lock().databases.clone();
        while !left.is_empty() && sim.now() < end {
            // First, so that no read has woken a database for them.
            let until = sim.now() + Duration::from_secs(45);
            let work = async || {
                while sim.now() < until {
                    self.work(true).await;
                }
            };
            join(work(), work()).await;
            let look = async |db| self.send(db, None, &[WHAT_IS_LEFT]).await.value();
            let mut counts = join_all(left.iter().map(&look)).await.into_iter();
            left.retain(|_| counts.next().flatten().as_deref() != Some("0"));
        }
        let finding = require(left.is_empty(), || format!("{left:?}"));
        sim.uphold("every timer and every dead run comes due", finding);
    }

    /// Nearly every storm makes some clock wrong, and from then on no rule about time can be judged.
    async fn work_by_true_times(&self) {
        let (sim, db) = (&self.fleet.sim, self.create().await);
        for second in 1..=8 {
            let (due_ms, id) = (true_ms(sim.now() + Duration::from_secs(second)), sim.new_id());
            let set = format!("INSERT INTO roost_timers VALUES ('{second}', {due_ms}, {id})");
            self.change(&db, &second.to_string(), &[&set]).await;
        }
        let end = sim.now() + Duration::from_secs(30);
        let work = async |_| {
            while sim.now() < end {
                self.work(false).await;
            }
        };
        join_all((0..2 * WORKERS).map(&work)).await;
    }

    fn judge(&self) {
        let (sim, Notes { changes, given, undone, .. }) = (&self.fleet.sim, &*self.notes.lock());
        for it @ Given { timer, write, .. } in given {
            sim.reach(if timer.lease { "timers: a run came due" } else { "timers: one came due" });
            if timer.lease {
                continue;
            }
            let uphold = |rule, is_kept| {
                sim.uphold(rule, require(is_kept, || format!("{timer:?}, {write:?}")))
            };
            let id = timer.payload.as_u64().expect("each has a number");
            uphold("a timer rolls back with its transaction", !undone.contains(&id));
            uphold("no timer is early", !it.has_true_times || timer.due_ms <= true_ms(it.answered));

            let is_its = |change: &&Change| {
                change.db == timer.db
                    && change.name.as_deref().is_none_or(|name| *name == *timer.name)
            };
            let changes = || changes.iter().filter(is_its).map(|change| &change.told);
            let is_unchanged_until =
                |time| changes().all(|told| told.answered < it.asked || told.first_sent > time);
            let others = || {
                given.iter().filter(|other| {
                    (&other.timer.db, &other.timer.name) == (&timer.db, &timer.name)
                })
            };
            let later = || {
                others().filter(|other| {
                    let is_next =
                        other.timer.payload == timer.payload && other.timer.attempt > timer.attempt;
                    other.asked > it.answered
                        || is_next
                            && other.answered > it.answered
                            && other.asked > it.asked
                            && is_unchanged_until(other.answered)
                })
            };
            // A millisecond is lost to each rounding.
            let is_too_soon = |time| {
                time + Duration::from_millis(2) < it.asked + it.ttl && is_unchanged_until(time)
            };
            let is_cut_short = it.has_true_times
                && later().any(|other| other.has_true_times && is_too_soon(other.answered));
            uphold("a worker has a timer for its whole time", !is_cut_short);
            later().for_each(|_| sim.reach("timers: one came again"));

            let Some(write) = write else { continue };
            if let Err(code) = &write.answer {
                sim.reach("timers: FENCED");
                let is_early = it.has_true_times && is_too_soon(write.answered);
                uphold(
                    "a timer's fence holds until something ends it",
                    code == Failure::FENCED && !is_early,
                );
                continue;
            }
            let is_shared = later().any(|other| other.answered < write.first_sent);
            uphold("a timer has one fence that holds", !is_shared);
            let is_between = |told: &Told| {
                told.answer.is_ok() && told.first_sent > it.answered && told.txid() < write.txid()
            };
            uphold("a change of a timer ends its fence", !changes().any(is_between));
        }
    }

    fn has_true_times(&self) -> bool {
        self.notes.lock().has_fresh_nodes
            || [CLOCK_SKEWED, CLOCK_STOPPED]
                .iter()
                .all(|fault| self.fleet.sim.times_reached(fault) == 0)
    }

    fn key(&self) -> String {
        format!("key-{}", self.fleet.sim.new_id())
    }

    async fn send(&self, db: &DatabaseName, leasing: Option<Leasing>, statements: &[&str]) -> Told {
        let request = Request {
            name: db.clone(),
            tenant: db.clone().into(),
            caller: Caller::ANY_WRITER,
            endpoint: Endpoint::PipelineV3,
            body: body(&Value::Null, statements, true),
            idempotency_key: Some(self.key()),
            read: Some(ReadMode::Strict),
            leasing: leasing.map(Box::new),
        };
        let attempt = |node: Node| {
            let request = request.clone();
            async move { node.respond(request).await }
        };
        let told = until_answered(&self.fleet, attempt).await;
        self.fleet.sim.log(
            Logs::Requests,
            format_args!("{db} {:?} {statements:?}: {told:?}", request.leasing),
        );
        told
    }
}

fn take(ttl: Duration) -> Option<Leasing> {
    Some(Leasing::Take("run".parse().expect("a valid name"), ttl))
}

fn done(txid: TxId) -> Response {
    Response { body: "{}".into(), txid: Some(txid), fence: None }
}

/// Since 1970.
fn true_ms(time: Duration) -> i64 {
    (Duration::from_secs_f64(WALL_CLOCK_S) + time).as_millis() as i64
}
