//! Another kind of run: backups that race each other, and are killed and frozen, while contents move among names.
//!
//! Each of a few *contents* exists throughout, and is known by its `application_id`. Its client keeps writing to it,
//! and renaming it by a fork and a deletion. Other databases come and go under the same names. Then:
//!
//! - Every generation that is listed is sound, at any moment.
//! - A complete one has each of the contents, with all that was acknowledged before its run began.
//! - Contents that are damaged after a rename stay in some generation.
//! - The original and the fleets that are restored from it give no `txid` twice.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use futures::{FutureExt, TryStreamExt};
use parking_lot::Mutex;
use roost_format::{DatabaseName, Format};
use roost_hrana::Endpoint;
use roost_layout as layout;
use roost_node::{Account, Caller, Config, Inspector, Node, Request, Retention};
use roost_tools::backup::generations;
use serde_json::json;

use crate::check::require;
use crate::world::{BucketFault, Climate, Machine};
use crate::{BackupOptions, Fleet, Logs, Report, Sim, default_config};

const OPERATORS: [Machine; 2] = [Machine(8), Machine(9)];
const CHECKER: Machine = Machine(7);
const STORM: Duration = Duration::from_secs(240);
/// Far longer than a run takes once nothing disturbs it.
const RUN_LIMIT: Duration = Duration::from_secs(900);
/// Enough for a layer.
const LARGE_BYTES: usize = 200_000;

/// By the id of each of the contents: its `user_version`, which counts its writes.
type Versions = BTreeMap<u32, u32>;

struct Story {
    sim: Sim,
    fleet: Arc<Fleet>,
    vault: Arc<Fleet>,
    keep: u32,
    until: Duration,
    vacant: Mutex<Vec<DatabaseName>>,
    acknowledged: Mutex<Versions>,
}

pub fn run_backup_seed(seed: u64, logs: Logs) -> Report {
    Sim::run(seed, logs, async |sim| {
        let dice = sim.dice();
        let config = Config {
            format: Format::V5,
            sleep_after: dice.seconds(1.0..20.0),
            retain: Retention(Duration::ZERO),
            ..default_config()
        };
        let fleet = Fleet::new(&sim, config, Climate::steady(dice.seconds(0.01..0.1)));
        fleet.grow(2).await;
        let (count, spare) = (dice.among(2..5), dice.pick(&[0, 2, 30]));
        let names =
            (0..2 * count + spare).map(|it| format!("n{it}").parse().expect("a valid name"));
        let story = Story {
            vault: fleet.on_an_empty_bucket(),
            keep: dice.among(1..4) as u32,
            until: sim.now() + STORM,
            vacant: Mutex::new(names.collect()),
            acknowledged: Mutex::default(),
            sim: sim.clone(),
            fleet,
        };
        let ids = Vec::from_iter(1..=count as u32);
        let homes = join_all(ids.iter().map(|&id| story.create(id))).await;

        let weather = Climate {
            spread: 4.0,
            lost_replies: 0.02,
            late_writes: 0.02,
            ..Climate::steady(dice.seconds(0.01..0.2))
        };
        story.vault.bucket.set_climate(weather);
        let clients =
            join_all(ids.iter().zip(homes).map(|(&id, home)| story.keep_moving(id, home)));
        let operators = join_all(OPERATORS.map(|it| story.keep_backing_up(it)));
        let ((homes, ()), _) = join(join(clients, story.disturb()), operators).await;

        story.vault.bucket.set_climate(Climate::steady(Duration::from_millis(20)));
        story.back_up(OPERATORS[0], BackupOptions::default(), true).await;
        if dice.chance(0.3) {
            story.lose_after_a_rename(&homes[0]).await;
        } else {
            story.go_on_apart(&homes[0]).await;
        }
    })
}

impl Story {
    fn take_a_name(&self) -> Option<DatabaseName> {
        let mut vacant = self.vacant.lock();
        let count = vacant.len();
        (count > 0).then(|| vacant.swap_remove(self.sim.dice().among(0..count)))
    }

    /// The first of the contents is large, and so is each other one by chance.
    async fn create(&self, id: u32) -> DatabaseName {
        let name = self.take_a_name().expect("there are names to spare");
        let bytes = if id == 1 || self.sim.dice().chance(0.3) { LARGE_BYTES } else { 10 };
        let fill = format!("CREATE TABLE t AS SELECT randomblob({bytes}) AS x");
        write(&self.fleet, &name, &[&fill, &format!("PRAGMA application_id = {id}")]).await;
        self.acknowledged.lock().insert(id, 0);
        name
    }

    async fn keep_moving(&self, id: u32, mut home: DatabaseName) -> DatabaseName {
        let (dice, mut version) = (self.sim.dice(), 0);
        while self.sim.now() < self.until {
            self.sim.sleep(dice.seconds(0.01..dice.pick(&[0.1, 3.0, 20.0]))).await;
            if dice.chance(0.4) {
                version += 1;
                let rewrite = if dice.chance(0.3) {
                    "UPDATE t SET x = randomblob(length(x))"
                } else {
                    "SELECT 1"
                };
                write(&self.fleet, &home, &[rewrite, &format!("PRAGMA user_version = {version}")])
                    .await;
                self.acknowledged.lock().insert(id, version);
            } else if let Some(next) = self.take_a_name() {
                self.rename(&home, &next).await;
                let left = std::mem::replace(&mut home, next);
                if dice.chance(0.3) {
                    write(&self.fleet, &left, &["CREATE TABLE passing (x)"]).await;
                    self.sim.sleep(dice.seconds(0.01..5.0)).await;
                    self.delete(&left).await;
                }
                self.vacant.lock().push(left);
            }
        }
        home
    }

    /// Holds up the notes of forks, and restarts nodes.
    async fn disturb(&self) {
        let dice = self.sim.dice();
        while self.sim.now() < self.until {
            self.sim.sleep(dice.seconds(10.0..80.0)).await;
            if dice.chance(0.7) {
                let _held =
                    self.fleet.bucket.inject(None, BucketFault::StallWritesUnder(layout::FORKS));
                self.sim.sleep(dice.seconds(5.0..30.0)).await;
            } else {
                let victim = dice.pick(&self.fleet.running());
                self.fleet.crash(victim);
                self.fleet.start(victim);
            }
        }
    }

    async fn keep_backing_up(&self, machine: Machine) {
        let dice = self.sim.dice();
        while self.sim.now() < self.until {
            self.sim.sleep(dice.seconds(0.01..5.0)).await;
            let _slow = dice
                .chance(0.5)
                .then(|| self.fleet.bucket.inject(Some(machine), BucketFault::Slow));
            let options = BackupOptions {
                checks_all: dice.chance(0.1),
                requests_per_s: dice.pick(&[10.0, 10.0, 1000.0]),
                life: if dice.chance(0.3) { dice.seconds(0.5..10.0) } else { RUN_LIMIT },
                ..BackupOptions::default()
            };
            // A stall of one kind of request freezes the run at that step, while its rival goes on.
            let step = dice.pick(&["backup/generations/", "backup/data/", "backup/names/"]);
            let freeze = async {
                if dice.chance(0.3) {
                    self.sim.sleep(dice.seconds(0.01..10.0)).await;
                    let _frozen = self
                        .vault
                        .bucket
                        .inject(Some(machine), BucketFault::StallWritesUnder(step));
                    self.sim.sleep(dice.seconds(10.0..90.0)).await;
                }
            };
            join(self.back_up(machine, options, false), freeze).await;
        }
    }

    async fn back_up(&self, machine: Machine, options: BackupOptions, is_calm: bool) {
        let before = self.acknowledged.lock().clone();
        let options = BackupOptions { keep: Some(self.keep), ..options };
        let ended = self.fleet.back_up_with(machine, &self.vault, options).await;
        let has_failed = match &ended {
            Some(Ok(totals)) => is_calm && totals.unreadable > 0,
            Some(Err(_)) => true,
            None => is_calm,
        };
        self.sim.uphold("a backup ends well", require(!has_failed, || format!("{ended:?}")));
        self.sim.reach(match &ended {
            Some(Ok(totals)) if totals.unreadable > 0 => "backup: was outrun",
            Some(Ok(totals)) if totals.pruned > 0 => "backup: pruned",
            Some(_) => "backup: finished",
            None => "backup: was killed",
        });
        let kept = self.check_generations().await;
        let Some(Ok(totals)) = ended else { return };
        // A rival may have pruned the run's own generation since. Then a later one stands in for it.
        let own = kept.range(totals.generation..).next();
        let is_recent = |found: &Versions| before.iter().all(|(id, it)| found.get(id) >= Some(it));
        let is_recent =
            own.is_some_and(|(_, (is_complete, found))| !is_complete || is_recent(found));
        self.sim.uphold(
            "a finished backup has all earlier commits",
            require(is_recent, || format!("{before:?}: {own:?}")),
        );
        if is_calm {
            let finding = require(kept.len() <= self.keep as usize, || format!("{kept:?}"));
            self.sim.uphold("a complete backup prunes", finding);
        }
    }

    /// Reads all of each generation that is listed now. Returns whether each is complete, and what it has.
    async fn check_generations(&self) -> BTreeMap<u64, (bool, Versions)> {
        let now = self.vault.on_a_copy();
        now.bucket.set_climate(Climate::steady(Duration::from_micros(100)));
        let listed = now.inspect(CHECKER, 1e6, async |it| generations(&it).await).await;
        let (mut kept, ids) =
            (BTreeMap::new(), BTreeSet::from_iter(self.acknowledged.lock().keys().copied()));
        for (number, manifest) in listed {
            let is_complete = manifest.expect("no manifest is damaged").unreadable == 0;
            let found = now.inspect_generation(CHECKER, Some(number), read_all).await;
            let finding =
                found.as_ref().map(drop).map_err(|it| format!("generation {number}: {it}"));
            self.sim.uphold("a generation that is listed is sound", finding);
            let found = found.unwrap_or_default();
            let has_all = !is_complete || ids.iter().all(|id| found.contains_key(id));
            self.sim.uphold(
                "a generation has all that existed throughout its run",
                require(has_all, || format!("generation {number} has {found:?}")),
            );
            kept.insert(number, (is_complete, found));
        }
        kept
    }

    /// The original and two fleets that are restored from it each write to a name that they all have, and to a new one.
    async fn go_on_apart(&self, home: &DatabaseName) {
        let (names, mut given) =
            ([home.clone(), "new".parse().expect("a valid name")], BTreeSet::new());
        for machine in [None, Some(Machine(10)), Some(Machine(11))] {
            let fleet = machine.map_or(self.fleet.clone(), |_| self.vault.on_an_empty_bucket());
            if let Some(machine) = machine {
                self.vault.restore(None, &fleet, RUN_LIMIT).await;
                fleet.start(machine);
            }
            for name in &names {
                write(&fleet, name, &["CREATE TABLE apart (x)"]).await;
                let own = name.clone();
                let state =
                    fleet.inspect(CHECKER, 1000.0, async move |it| it.state(&own).await).await;
                let txid = state.ok().flatten().map(|it| it.record.txid);
                let is_new = txid.is_some() && given.insert((name, txid));
                self.sim.uphold(
                    "a txid names one state",
                    require(is_new, || format!("{name}: {txid:?}")),
                );
            }
        }
    }

    /// The first of the contents moves, and the fleet's bucket then loses its layers.
    async fn lose_after_a_rename(&self, home: &DatabaseName) {
        let next = "last".parse().expect("a valid name");
        self.rename(home, &next).await;
        write(&self.fleet, home, &["CREATE TABLE later (x)"]).await;
        self.fleet.running().into_iter().for_each(|it| self.fleet.crash(it));
        let bucket = &self.fleet.bucket;
        bucket.keys(layout::LAYERS).iter().for_each(|key| bucket.tamper(key, |_| None));
        for _ in 0..self.keep {
            let options = BackupOptions::default();
            self.fleet.back_up_with(OPERATORS[0], &self.vault, options).await;
        }
        let kept = self.check_generations().await;
        let is_kept = kept.values().any(|(_, found)| found.contains_key(&1));
        self.sim
            .uphold("a backup keeps the last sound copy", require(is_kept, || format!("{kept:?}")));
    }

    async fn rename(&self, from: &DatabaseName, to: &DatabaseName) {
        let accounts = [from, to].map(Account::own);
        insist(&self.fleet, move |node, key| {
            let [from, to] = accounts.clone();
            async move { node.fork(&from, &to, Caller::ANY_WRITER, Some(&key)).await }.boxed()
        })
        .await;
        self.delete(from).await;
    }

    async fn delete(&self, name: &DatabaseName) {
        let account = Account::own(name);
        insist(&self.fleet, move |node, key| {
            let account = account.clone();
            async move { node.delete(&account, Caller::ANY_WRITER, Some(&key)).await.map(drop) }
                .boxed()
        })
        .await;
    }
}

async fn write(fleet: &Fleet, name: &DatabaseName, statements: &[&str]) {
    let execute = |sql| json!({"type": "execute", "stmt": {"sql": sql}});
    let body = json!({"requests": Vec::from_iter(statements.iter().map(execute))}).to_string();
    let name = name.clone();
    insist(fleet, move |node, key| {
        let request = Request {
            tenant: name.clone().into(),
            name: name.clone(),
            caller: Caller::ANY_WRITER,
            endpoint: Endpoint::PipelineV3,
            body: body.clone().into(),
            idempotency_key: Some(key),
            read: None,
            leasing: None,
        };
        async move { node.request(request).await.map(drop) }.boxed()
    })
    .await;
}

/// Repeats a request under one idempotency key until it succeeds.
async fn insist(fleet: &Fleet, request: impl Fn(Node, String) -> Attempt) {
    let (dice, give_up) = (fleet.sim.dice(), fleet.sim.now() + RUN_LIMIT);
    let key = format!("{:x}", dice.bits());
    while let Err(why) =
        fleet.call(dice.pick(&fleet.running()), |node| request(node, key.clone())).await
    {
        fleet.sim.uphold(
            "a client is served",
            require(fleet.sim.now() < give_up, || format!("{why:?}")),
        );
        fleet.sim.sleep(dice.seconds(0.1..1.0)).await;
    }
}

type Attempt = futures::future::BoxFuture<'static, Result<(), roost_node::Failure>>;

/// Checks every database of a generation, and finds the latest version of each of the contents.
async fn read_all(generation: Inspector) -> Result<Versions, String> {
    let mut found = Versions::new();
    for name in generation.names(None).await.names {
        let verdict = generation.check_database(&name).await;
        let Some(state) = verdict.state.filter(|_| verdict.damaged.is_empty()) else {
            // Only an incomplete generation has a name with no record, and its check of contents is waived.
            if verdict.damaged.iter().all(|it| layout::selects(layout::RECORDS, &it.key)) {
                continue;
            }
            return Err(format!("{:?}", verdict.damaged));
        };
        let mut file = generation.file(&state).await.map_err(|it| it.to_string())?;
        if let Some(start) = file.try_next().await.map_err(|it| it.to_string())? {
            let field =
                |at: usize| u32::from_be_bytes(*start[at..].first_chunk().expect("a whole page"));
            let latest = found.entry(field(68)).or_default();
            *latest = field(60).max(*latest);
        }
    }
    Ok(found)
}
