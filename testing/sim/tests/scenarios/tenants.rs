//! Operators' rules and tenants' quotas, while nodes fail.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{join, join_all};
use futures::stream;
use parking_lot::Mutex;
use roost_format::{
    DatabaseName, Format, PolicyRecord, Quota, Sender, Stored as _, Tenant, TokenId, keys,
};
use roost_layout as layout;
use roost_node::{Account, Admitted, Caller, Config, Edit, Failure, Node, Request, Signer, Stored};
use roost_protocol::quota::charge;
use roost_protocol::rules::{MAX_RULES, edited};
use roost_sim::Unanswered;
use roost_sim::check::Moment;
use roost_sim::clients::Effect;
use roost_sim::world::{BucketFault, Cut, Machine, Requests, Verb};
use serde_json::{Value, json};

use crate::damage::FLIP_FIRST;
use crate::stage::{ROUND_TRIP, Stage, config, name, pipeline, play, play_seeds, seconds, sleepy};

const NAMES: usize = 12;
const LIMIT: Stored = Stored { databases: 8, bytes: 1536 << 10 };
const CREATE: &str = "CREATE TABLE IF NOT EXISTS rows (mark, filling)";
const FILL: [&str; 2] = [CREATE, "INSERT INTO rows VALUES (1, zeroblob(1000000))"];

fn tenant() -> Tenant {
    "acme".parse().unwrap()
}

/// It covers every database of the stage.
fn quota(storage: Option<Stored>, requests_per_s: Option<u32>) -> Edit {
    let (databases, bytes) = storage.map(|it| (it.databases, it.bytes)).unzip();
    Edit::SetQuota(
        tenant(),
        Quota { requests_per_s, databases, bytes, prefix: "e".parse().unwrap() },
    )
}

impl Stage {
    pub async fn edit(&self, via: Machine, edit: Edit) {
        let edit =
            async move |node: Node| node.edit_rules(&edit, Caller::ANY_WRITER, None, None).await;
        assert!(self.call(via, edit).await.is_ok());
    }

    fn is_suspended_at(&self, machine: Machine) -> bool {
        self.node(machine).is_some_and(|node| node.in_force().rules.suspended.contains(&tenant()))
    }

    async fn is_within_its_rate(&self, via: Machine) -> bool {
        let account = Account { tenant: tenant(), database: name(0) };
        self.call(via, async move |node: Node| node.count_request(&account).await).await.is_ok()
    }

    /// One attempt, through any node. Returns the last statement's result.
    pub async fn sql(&self, database: usize, statements: &[&str]) -> Result<Value, Unanswered> {
        let execute = |sql| json!({ "type": "execute", "stmt": { "sql": sql } });
        let body = json!({ "requests": Value::from_iter(statements.iter().map(execute)) });
        let via = self.sim.dice().pick(&self.machines());
        let reply = self.request(via, pipeline(database, body.to_string())).await?;
        let mut reply: Value = serde_json::from_slice(&reply).unwrap();
        Ok(reply["results"][statements.len() - 1].take())
    }

    /// By the tenant's ledger, and by its databases themselves.
    async fn counted_and_true(&self) -> (Stored, Stored) {
        let measure = async |node: Node| {
            let mut sum = Stored { databases: 0, bytes: 0 };
            for database in 0..NAMES {
                if let Some(found) = node.describe(&Account::own(&name(database))).await? {
                    sum.databases += 1;
                    sum.bytes += charge(found.size_bytes);
                }
            }
            Ok((node.stored(&tenant()).await?.unwrap(), sum))
        };
        self.call(Machine(0), measure).await.ok().unwrap()
    }

    async fn strike_a_node(&self) {
        let (dice, victim) = (self.sim.dice(), self.sim.dice().pick(&self.running()));
        let lasts = self.sim.sleep(dice.seconds(0.5..15.0));
        let _faults = match dice.among(0..5) {
            0 => vec![self.host(victim).unwrap().freeze(None)],
            1 => vec![self.bucket.inject(Some(victim), BucketFault::Stall)],
            2 => vec![self.bucket.inject(Some(victim), BucketFault::Deaf)],
            3 => self.network.split(&[victim], &self.all_but(victim), Cut::Silent),
            _ => {
                self.crash(victim);
                self.wipe(victim);
                Vec::new()
            }
        };
        lasts.await;
        self.start(victim);
    }
}

/// The marks of the rows that clients were told are there, and of those that they were told are not.
#[derive(Default)]
struct Told {
    next_mark: u64,
    executed: BTreeSet<(usize, u64)>,
    not_executed: BTreeSet<(usize, u64)>,
    over_quota: usize,
}

/// Grows, shrinks and deletes. Only the databases with odd numbers are ever deleted.
async fn churn(stage: &Stage, told: &Mutex<Told>, end: Duration) {
    let dice = stage.sim.dice();
    while stage.sim.now() < end {
        stage.sim.sleep(dice.gap(2.0)).await;
        let database = dice.among(0..NAMES);
        if database % 2 == 1 && dice.chance(0.2) {
            let delete = async move |node: Node| {
                node.delete(&Account::own(&name(database)), Caller::ANY_WRITER, None).await
            };
            let deleted = stage.call(dice.pick(&stage.machines()), delete).await;
            assert!(!format!("{deleted:?}").contains("QUOTA"));
        } else if dice.chance(0.15) {
            stage.sql(database, &["UPDATE rows SET filling = NULL", "VACUUM"]).await.ok();
        } else {
            told.lock().next_mark += 1;
            let (mark, bytes) = (told.lock().next_mark, dice.among(1..120_000));
            let insert = format!("INSERT INTO rows VALUES ({mark}, zeroblob({bytes}))");
            let ended = stage.sql(database, &[CREATE, &insert]).await;
            let mut told = told.lock();
            told.over_quota += usize::from(format!("{ended:?}").contains("QUOTA"));
            match ended {
                Ok(result) if result["type"] == "ok" => told.executed.insert((database, mark)),
                Err(Unanswered::Broken | Unanswered::Failed(Failure::OutcomeUnknown(_))) => false,
                _ => told.not_executed.insert((database, mark)),
            };
        }
    }
}

#[test]
fn no_fault_takes_a_tenant_past_its_quota_or_makes_a_refusal_untrue() {
    play(4, sleepy(), async |stage| {
        stage.edit(Machine(0), quota(Some(LIMIT), None)).await;
        let told = Mutex::new(Told::default());
        for _round in 0..6 {
            let end = stage.sim.now() + seconds(20);
            let clients = join_all((0..8).map(|_| churn(&stage, &told, end)));
            let faults = async {
                while stage.sim.now() < end {
                    stage.sim.sleep(stage.sim.dice().seconds(1.0..5.0)).await;
                    stage.strike_a_node().await;
                }
            };
            join(clients, faults).await;
            stage.until(|| stage.has_settled()).await;
            let (counted, truth) = stage.counted_and_true().await;
            assert!(truth.databases <= counted.databases && counted.databases <= LIMIT.databases);
            assert!(
                truth.bytes <= counted.bytes && counted.bytes <= LIMIT.bytes,
                "{counted:?} {truth:?}"
            );
        }

        let mut found = BTreeSet::new();
        for database in 0..NAMES {
            let result = stage.sql(database, &["SELECT mark FROM rows"]).await.ok().unwrap();
            let rows = result["response"]["result"]["rows"].as_array().into_iter().flatten();
            found.extend(
                rows.map(|row| (database, row[0]["value"].as_str().unwrap().parse().unwrap())),
            );
        }
        let told = told.into_inner();
        assert!(told.over_quota > 10 && told.executed.len() > 10);
        assert!(told.not_executed.is_disjoint(&found));
        assert!(told.executed.iter().all(|row| row.0 % 2 == 1 || found.contains(row)));

        stage.sim.sleep(seconds(10)).await;
        let recount =
            async |node: Node| node.recount(&tenant(), None, Caller::ANY_WRITER, None).await;
        assert!(matches!(stage.call(Machine(1), recount).await, Ok(None)));
        let (counted, truth) = stage.counted_and_true().await;
        assert_eq!(counted, truth);
    });
}

#[test]
fn a_refund_is_made_although_its_node_died_first() {
    play(1, config(), async |stage| {
        stage.edit(Machine(0), quota(Some(LIMIT), None)).await;
        assert!(stage.sql(0, &FILL).await.is_ok());
        assert!(stage.sql(0, &["DELETE FROM rows", "VACUUM"]).await.is_ok());
        stage.crash(Machine(0));
        stage.start(Machine(0));
        stage.sim.sleep(seconds(10)).await;
        assert!(stage.sql(0, &["SELECT 1"]).await.is_ok());
        stage.until_asleep(0).await;
        stage.sim.sleep(seconds(2)).await;
        let (counted, truth) = stage.counted_and_true().await;
        assert_eq!(counted, truth, "charged too much");
    });
}

#[test]
fn a_refund_is_made_although_its_node_died_and_nothing_wakes_the_database() {
    play(1, config(), async |stage| {
        stage.edit(Machine(0), quota(Some(LIMIT), None)).await;
        assert!(stage.sql(0, &FILL).await.is_ok());
        assert!(stage.sql(0, &["DELETE FROM rows", "VACUUM"]).await.is_ok());
        stage.crash(Machine(0));
        stage.start(Machine(0));
        stage.sim.sleep(seconds(90)).await;
        let (counted, truth) = stage.counted_and_true().await;
        assert_eq!(counted, truth);
    });
}

#[test]
fn a_tenant_is_not_refused_for_a_database_whose_deletion_was_never_refunded() {
    play(1, config(), async |stage| {
        stage.edit(Machine(0), quota(Some(LIMIT), None)).await;
        assert!(stage.sql(0, &FILL).await.is_ok());
        stage.until_asleep(0).await;
        stage.sim.sleep(seconds(2)).await;
        // The ledger hears nothing of it, as when the node that owes the refund dies.
        stage.edit(Machine(0), quota(None, Some(1000))).await;
        let delete =
            async |node: Node| node.delete(&Account::own(&name(0)), Caller::ANY_WRITER, None).await;
        assert!(stage.call(Machine(0), delete).await.is_ok());
        stage.edit(Machine(0), quota(Some(LIMIT), None)).await;
        let (counted, truth) = stage.counted_and_true().await;
        assert_ne!(counted, truth);
        assert_eq!(stage.sql(1, &FILL).await.expect("refused")["type"], "ok");
    });
}

/// Leaves the tenant full, by the charge for a deleted database whose name sorts after all the others.
async fn lose_a_refund_among(stage: &Stage, databases: usize) {
    let limit = Stored { databases: databases as u64, bytes: 1 << 30 };
    stage.edit(Machine(0), quota(Some(limit), None)).await;
    for database in 100..100 + databases {
        stage.sql(database, &[CREATE]).await.unwrap();
    }
    stage.until_asleep(99 + databases).await;
    stage.sim.sleep(seconds(10)).await;
    stage.edit(Machine(0), quota(None, Some(1000))).await;
    stage.delete(99 + databases).await.unwrap();
    stage.edit(Machine(0), quota(Some(limit), None)).await;
}

#[test]
fn audits_go_round_the_ledger_and_so_find_every_lost_refund() {
    play(1, config(), async |stage| {
        lose_a_refund_among(&stage, 4 * 32).await;
        for _ in 0..4 {
            if stage.sql(0, &[CREATE]).await.is_ok() {
                return;
            }
            stage.sim.sleep(seconds(11)).await;
        }
        panic!("it is still refused");
    });
}

#[test]
fn a_damaged_database_keeps_no_audit_from_finding_a_lost_refund() {
    play(1, config(), async |stage| {
        lose_a_refund_among(&stage, 2).await;
        stage.bucket.tamper(&keys::database(&name(100)), FLIP_FIRST);
        assert!(stage.sql(0, &[CREATE]).await.is_ok(), "refused within its quota");
    });
}

/// Leaves the tenant with room for `room` more than its 100 databases.
async fn fill_with_many(stage: &Stage, room: u64) {
    let limit = Stored { databases: 100 + room, bytes: 1 << 30 };
    stage.edit(Machine(0), quota(Some(limit), None)).await;
    for database in 100..200 {
        stage.sql(database, &[CREATE]).await.unwrap();
    }
    stage.until_asleep(199).await;
    stage.sim.sleep(seconds(10)).await;
}

async fn restart(stage: &Stage) {
    stage.crash(Machine(0));
    stage.start(Machine(0));
    stage.until(|| stage.has_settled()).await;
}

#[test]
fn a_tenant_of_many_databases_is_not_refused_for_a_lost_refund_either() {
    play(1, config(), async |stage| {
        fill_with_many(&stage, 0).await;
        let die = async {
            stage.audit.next(Moment::Replaced).await;
            restart(&stage).await;
        };
        assert!(join(die, stage.delete(199)).await.1.is_err());
        assert!(stage.sql(0, &[CREATE]).await.is_ok(), "refused within its quota");
        assert!(format!("{:?}", stage.sql(1, &[CREATE]).await).contains("QUOTA"));
    });
}

/// Returns once the ledger has been told of more than it counted before.
async fn until_raised(stage: &Stage, before: Stored) {
    let stored = async |node: Node| node.stored(&tenant()).await;
    while stage.call(Machine(0), stored).await.unwrap() == Some(before) {
        stage.sim.sleep(ROUND_TRIP / 10).await;
    }
}

#[test]
fn a_tenant_of_many_databases_is_not_refused_for_an_import_whose_node_died() {
    play(1, config(), async |stage| {
        fill_with_many(&stage, 1).await;
        let (before, _) = stage.counted_and_true().await;
        let (account, file) = (Account::own(&name(999)), stage.export(100).await.unwrap());
        let never_swapped = Requests::Under(keys::database(&name(999)).leak());
        let die = async {
            while stage.audit.owner(&name(999)).is_none() {
                stage.audit.next(Moment::Claimed).await;
            }
            let _held = stage.bucket.inject(None, BucketFault::Hang(never_swapped));
            until_raised(&stage, before).await;
            stage.crash(Machine(0));
        };
        assert!(join(die, stage.import(account, "k", &file)).await.1.is_err());
        stage.start(Machine(0));
        stage.until(|| stage.has_settled()).await;
        assert!(stage.sql(0, &[CREATE]).await.is_ok(), "refused within its quota");
    });
}

/// An import of 1 MB fails after its raise, under a quota of so many `bytes`.
async fn fail_an_import(stage: &Stage, bytes: u64) {
    stage.edit(Machine(0), quota(Some(Stored { bytes, ..LIMIT }), None)).await;
    stage.sql(1, &FILL).await.unwrap();
    stage.sql(0, &[CREATE]).await.unwrap();
    let file = stream::iter([Ok::<_, Failure>(stage.export(1).await.unwrap())]);
    let (node, was_removed) = (stage.node(Machine(0)).unwrap(), Arc::new(AtomicBool::new(false)));
    let is_removed = was_removed.clone();
    node.follow_keys(move |_| is_removed.load(Relaxed));
    let held = hold_up_the_ledger(stage).await;
    let (signer, pauses) = (Some(Signer([1; 4])), node.pauses());
    let admitted = Some(Admitted { signer, is_suspendable: true, pauses });
    let import = async move |node: Node| {
        let caller = Caller { admitted, ..Caller::ANY_WRITER };
        node.import(&Account::own(&name(0)), caller, None, file).await
    };
    let remove_its_key = async {
        for _ in 0..50 {
            node.pauses();
            stage.sim.sleep(ROUND_TRIP).await;
        }
        was_removed.store(true, Relaxed);
        drop(held);
    };
    assert!(join(stage.call(Machine(0), import), remove_its_key).await.0.is_err());
}

/// The last of them keeps the epoch from ending for a while, and so the raise from being refunded.
async fn fail_an_import_beside_exports(stage: &Stage, bytes: u64) {
    let export = async {
        loop {
            stage.sim.sleep(seconds(5)).await;
            _ = stage.export(0).await;
        }
    };
    futures::future::select(Box::pin(export), Box::pin(fail_an_import(stage, bytes))).await;
}

#[test]
fn a_refusal_for_the_room_of_an_import_that_failed_is_not_final() {
    play(1, config(), async |stage| {
        fail_an_import_beside_exports(&stage, 2_500_000).await;
        let written = format!("{:?}", stage.sql(2, &FILL).await);
        assert!(!written.contains("QUOTA"), "{written}");
    });
}

async fn use_the_room_of_the_import(stage: &Stage) {
    let keep_it_awake = async {
        for _ in 0..30 {
            stage.sql(0, &["SELECT 1"]).await.unwrap();
            stage.sim.sleep(seconds(1)).await;
        }
    };
    let (written, ()) = join(stage.sql(2, &FILL), keep_it_awake).await;
    assert!(written.is_ok_and(|it| it["type"] == "ok"), "refused within its quota");
}

#[test]
fn the_room_of_an_import_that_failed_can_be_used_at_once() {
    play_seeds(1, 1, config(), async |stage| {
        fail_an_import(&stage, 2_500_000).await;
        use_the_room_of_the_import(&stage).await;
    });
}

/// A known issue: its raise stands until its owner has ended the epoch, and a transfer puts that off.
#[test]
#[should_panic(expected = "refused within its quota")]
fn so_can_that_of_one_whose_database_is_being_exported() {
    play_seeds(1, 1, config(), async |stage| {
        fail_an_import_beside_exports(&stage, 2_500_000).await;
        use_the_room_of_the_import(&stage).await;
    });
}

#[test]
fn a_damaged_ledger_stops_no_deletion() {
    for prefix in [layout::RECORDS, layout::TERMS] {
        play(1, config(), move |stage| async move {
            stage.edit(Machine(0), quota(Some(LIMIT), None)).await;
            stage.sql(0, &[CREATE]).await.unwrap();
            let in_force = stage.node(Machine(0)).unwrap().in_force();
            let ledger = in_force.storage_quota_of(&tenant()).unwrap().ledger();
            stage.until_asleep(0).await;
            stage.sql(1, &[CREATE]).await.unwrap();
            stage.crash(Machine(0));
            stage.sim.sleep(seconds(1)).await;
            let mut damaged = stage.bucket.keys(prefix);
            damaged.retain(|key| keys::name_of(key).is_none_or(|it| it == ledger));
            stage.bucket.tamper(&damaged[0], FLIP_FIRST);
            stage.start(Machine(0));
            stage.sim.sleep(seconds(30)).await;
            stage.delete(0).await.unwrap();
        });
    }
}

#[test]
fn an_import_that_fails_is_refunded_although_its_database_never_sleeps() {
    play(1, config(), async |stage| {
        fail_an_import_beside_exports(&stage, 1 << 30).await;
        let (counted, truth) = stage.counted_and_true().await;
        assert_ne!(counted, truth);
        for _ in 0..60 {
            stage.sql(0, &["SELECT 1"]).await.unwrap();
            stage.sim.sleep(seconds(1)).await;
        }
        assert_eq!(stage.counted_and_true().await, (truth, truth), "charged too much");
    });
}

/// It answers nothing for as long as the result is kept.
async fn hold_up_the_ledger(stage: &Stage) -> impl Sized + use<> {
    let in_force = stage.node(Machine(0)).unwrap().in_force();
    let ledger = in_force.storage_quota_of(&tenant()).unwrap().ledger();
    stage.until(|| stage.audit.owner(&ledger).is_none()).await;
    stage.bucket.inject(None, BucketFault::StallUnder(keys::database(&ledger).leak()))
}

/// A recount of that transaction would undo the raise.
#[test]
fn a_failed_write_does_not_take_the_number_that_the_ledger_is_being_asked_about() {
    play(1, sleepy(), async |stage| {
        stage.edit(Machine(0), quota(Some(LIMIT), None)).await;
        stage.sql(0, &[CREATE]).await.unwrap();
        let held = hold_up_the_ledger(&stage).await;
        let fail_meanwhile = async {
            stage.sim.sleep(seconds(2)).await;
            // With no key it would commit no record, and so want no number.
            let insert =
                json!({"type": "execute", "stmt": {"sql": "INSERT INTO missing VALUES (1)"}});
            let mut request = pipeline(0, json!({"requests": [insert]}).to_string());
            request.idempotency_key = Some("key".into());
            let fails = stage.timed(stage.request(Machine(0), request));
            let release = async {
                stage.sim.sleep(seconds(2)).await;
                drop(held);
            };
            assert!(join(fails, release).await.0.1 >= seconds(2), "it has gone first");
        };
        join(stage.sql(0, &FILL), fail_meanwhile).await.0.unwrap();
    });
}

#[test]
fn a_refund_is_made_however_long_the_ledger_does_not_answer() {
    play(1, sleepy(), async |stage| {
        stage.edit(Machine(0), quota(Some(LIMIT), None)).await;
        stage.sql(0, &FILL).await.unwrap();
        stage.sim.sleep(seconds(10)).await;
        let held = hold_up_the_ledger(&stage).await;
        stage.sql(0, &["DELETE FROM rows", "VACUUM"]).await.unwrap();
        stage.sim.sleep(seconds(200)).await;
        drop(held);
        stage.sim.sleep(seconds(400)).await;
        let (counted, truth) = stage.counted_and_true().await;
        assert_eq!(counted, truth, "charged too much");
    });
}

#[test]
fn a_recount_on_a_slow_bucket_ends_each_page_in_time_and_misses_no_database() {
    const DATABASES: usize = 200;
    play_seeds(1, 1, sleepy(), async |stage| {
        join_all((0..DATABASES).map(|database| stage.sql(database, &[CREATE]))).await;
        stage.until(|| (0..DATABASES).all(|it| stage.audit.owner(&name(it)).is_none())).await;
        stage.edit(Machine(0), quota(Some(LIMIT), None)).await;
        let recount = async {
            let (mut next, mut pages) = (None, 0);
            while pages == 0 || next.is_some() {
                let after = next.take();
                let page = async |node: Node| {
                    node.recount(&tenant(), after, Caller::ANY_WRITER, None).await
                };
                let (ended, took) = stage.timed(stage.call(Machine(0), page)).await;
                assert!(took <= seconds(20), "it outlasts its 20 s: {took:?}");
                (next, pages) = (ended.unwrap(), pages + 1);
            }
        };
        let slow = BucketFault::SlowRoute { by: Duration::from_millis(1400), over: seconds(1) };
        let slow = stage.bucket.inject(None, slow);
        recount.await;
        drop(slow);
        let stored = stage.call(Machine(0), async |node: Node| node.stored(&tenant()).await).await;
        assert_eq!(stored.unwrap().unwrap().databases, DATABASES as u64);
    });
}

#[test]
fn a_recount_that_finds_the_ledger_damaged_on_a_later_page_has_to_begin_again() {
    play(1, config(), async |stage| {
        stage.edit(Machine(0), quota(Some(LIMIT), None)).await;
        for database in 0..3 {
            stage.sql(database, &[CREATE]).await.unwrap();
        }
        let in_force = stage.node(Machine(0)).unwrap().in_force();
        let ledger = in_force.storage_quota_of(&tenant()).unwrap().ledger();
        stage.until_asleep(2).await;
        stage.sim.sleep(seconds(5)).await;
        stage.until(|| stage.audit.owner(&ledger).is_none()).await;
        stage.bucket.tamper(&keys::database(&ledger), FLIP_FIRST);

        let recount = async |after| {
            stage
                .call(Machine(0), async |node: Node| {
                    node.recount(&tenant(), after, Caller::ANY_WRITER, None).await
                })
                .await
        };
        let later = recount(Some(name(1))).await;
        assert!(format!("{later:?}").contains("Recount from the start"), "{later:?}");
        assert_eq!(recount(None).await.unwrap(), None);
        let (counted, truth) = stage.counted_and_true().await;
        assert_eq!((counted, truth.databases), (truth, 3));
    });
}

#[test]
fn a_recount_that_waits_spares_a_damaged_ledger_once_its_token_is_revoked() {
    for wait in 0..3 {
        play(1, sleepy(), move |stage| async move {
            stage.edit(Machine(0), quota(Some(LIMIT), None)).await;
            stage.sql(0, &[CREATE]).await.unwrap();
            let in_force = stage.node(Machine(0)).unwrap().in_force();
            let ledger = in_force.storage_quota_of(&tenant()).unwrap().ledger();
            stage.sim.sleep(seconds(60)).await;
            stage.until(|| stage.audit.owner(&ledger).is_none()).await;
            let key = keys::database(&ledger);
            stage.bucket.tamper(&key, FLIP_FIRST);
            let damaged = stage.bucket.bytes(&key);

            let stalled = &*[keys::database(&name(0)), key.clone(), layout::MARKERS.into()][wait]
                .clone()
                .leak();
            let stall = stage.bucket.inject(None, BucketFault::StallUnder(stalled));
            let thief = stage.operator(1, Machine(0));
            let recount = async move |node: Node| node.recount(&tenant(), None, thief, None).await;
            let stop = async {
                stage.sim.sleep(seconds(3)).await;
                stage.edit(Machine(0), revoke(1)).await;
                drop(stall);
            };
            _ = join(stage.call(Machine(0), recount), stop).await;
            assert!(stage.bucket.bytes(&key) == damaged, "{stalled}: the ledger was deleted");
        });
    }
}

#[test]
fn a_refund_that_a_raise_overtakes_is_made_again() {
    play(3, config(), async |stage| {
        stage.edit(Machine(0), quota(Some(LIMIT), None)).await;
        stage
            .sql(0, &[CREATE, "INSERT INTO rows VALUES (1, zeroblob(1000000))"])
            .await
            .ok()
            .unwrap();
        let grow = async {
            stage.sim.sleep(ROUND_TRIP / 2).await;
            stage.sql(0, &["INSERT INTO rows VALUES (2, zeroblob(100000))"]).await
        };
        let (shrunk, grown) = join(stage.sql(0, &["DELETE FROM rows", "VACUUM"]), grow).await;
        assert!(shrunk.is_ok() && grown.is_ok());
        stage.sim.sleep(seconds(5)).await;
        let (counted, truth) = stage.counted_and_true().await;
        assert_eq!(counted, truth);
    });
}

#[test]
fn a_quota_costs_a_commit_nothing_unless_it_takes_another_step() {
    play(3, config(), async |stage| {
        stage.edit(Machine(0), quota(Some(LIMIT), None)).await;
        stage.sql(0, &[CREATE]).await.ok().unwrap();
        let ledger =
            stage.node(Machine(0)).unwrap().in_force().storage_quota_of(&tenant()).unwrap();
        let ledger = ledger.ledger();
        while stage.audit.owner(&ledger).is_some() {
            stage.sql(0, &["INSERT INTO rows VALUES (1, zeroblob(100))"]).await.ok().unwrap();
            stage.sim.sleep(seconds(1)).await;
        }
        let grow = stage.sql(0, &["INSERT INTO rows VALUES (1, zeroblob(100000))"]).await;
        assert!(grow.is_ok() && stage.audit.owner(&ledger).is_some());
    });
}

#[test]
fn rules_add_nothing_to_an_idle_fleets_requests() {
    play(3, config(), async |stage| {
        let about_policy = async || {
            stage.sim.sleep(seconds(15)).await;
            let mut requests = stage.bucket.requests_during(stage.sim.sleep(seconds(102))).await;
            requests.retain(|request| request.key == keys::POLICY);
            assert!(requests.iter().all(|request| request.verb == Verb::Get));
            requests.len()
        };
        let before = about_policy().await;
        stage.edit(Machine(0), Edit::Suspend(tenant())).await;
        // Each node reads once in 5 s, and now and then hedges that read.
        for reads in [before, about_policy().await] {
            assert!((60..=70).contains(&reads), "{reads}");
        }
    });
}

#[test]
fn a_node_learns_the_rules_from_the_bucket_or_a_peer_whichever_it_can_reach() {
    for is_cut_from_the_bucket in [false, true] {
        play(3, config(), move |stage| async move {
            let (alone, others) = (Machine(2), [Machine(0), Machine(1)]);
            let stall = stage.bucket.inject(Some(alone), BucketFault::Stall);
            let cuts = stage.network.split(&[alone], &others, Cut::Refused);
            stage.edit(Machine(0), Edit::Suspend(tenant())).await;
            assert!(stage.is_suspended_at(Machine(1)) && !stage.is_suspended_at(alone));
            if is_cut_from_the_bucket {
                drop(cuts);
            } else {
                drop(stall);
            }
            let ((), took) = stage.timed(stage.until(|| stage.is_suspended_at(alone))).await;
            assert!(took < seconds(10), "{took:?}");
        });
    }
}

#[test]
fn a_node_that_was_frozen_catches_up_with_the_rules_before_it_consults_them() {
    play(3, config(), async |stage| {
        let (alone, others) = (Machine(2), [Machine(0), Machine(1)]);
        let frozen = stage.host(alone).unwrap().freeze(None);
        let cuts = stage.network.split(&[alone], &others, Cut::Refused);
        stage.edit(Machine(0), Edit::Suspend(tenant())).await;
        stage.sim.sleep(seconds(7)).await;
        drop((cuts, frozen));
        let consult = async |node: Node| {
            node.until_rules_are_fresh().await;
            Ok(node.in_force().rules.suspended.len())
        };
        assert!(matches!(stage.call(alone, consult).await, Ok(1)));
    });
}

#[test]
fn edits_through_different_nodes_all_hold_and_an_older_object_undoes_none() {
    play(3, config(), async |stage| {
        stage.edit(Machine(0), Edit::Suspend(tenant())).await;
        let older = stage.bucket.bytes(keys::POLICY);
        let edits = [Edit::Resume(tenant()), Edit::Suspend(name(1).into()), quota(None, Some(5))];
        join_all(stage.running().into_iter().zip(edits).map(|(via, edit)| stage.edit(via, edit)))
            .await;
        stage.bucket.tamper(keys::POLICY, |_| Some(older));
        stage.sim.sleep(seconds(10)).await;
        let newcomer = stage.grow(1).await[0];
        let rules = &stage.node(newcomer).unwrap().in_force().rules;
        assert!(
            rules.suspended.iter().eq([&name(1).into()]) && rules.quotas.len() == 1,
            "{rules:?}"
        );
    });
}

#[test]
fn a_rate_is_the_same_through_one_node_or_all_and_a_dead_node_takes_none_of_it() {
    play(4, config(), async |stage| {
        // What the nodes have fetched under an earlier quota must not count.
        stage.edit(Machine(0), quota(None, Some(1_000_000))).await;
        for via in stage.running() {
            assert!(stage.is_within_its_rate(via).await);
        }
        stage.edit(Machine(0), quota(None, Some(50))).await;
        let admitted_in_10_s = async |nodes: &[Machine], gap: Duration| {
            stage.sim.sleep(seconds(3)).await;
            let count = async |turn: u32| {
                stage.sim.sleep(gap * turn).await;
                stage.is_within_its_rate(nodes[turn as usize % nodes.len()]).await
            };
            let turns = 0..seconds(10).div_duration_f64(gap) as u32;
            join_all(turns.map(count)).await.into_iter().filter(|&is_admitted| is_admitted).count()
        };
        let (all, flood, modest) = (stage.running(), seconds(1) / 250, seconds(1) / 40);
        for nodes in [&all[..1], &all[1..2], &all[..]] {
            let admitted = admitted_in_10_s(nodes, flood).await;
            assert!((540..=555).contains(&admitted), "{admitted}");
        }
        for &victim in &all {
            let frozen = stage.host(victim).unwrap().freeze(None);
            assert_eq!(admitted_in_10_s(&stage.all_but(victim), modest).await, 400);
            drop(frozen);
            stage.until(|| stage.has_settled()).await;
        }
    });
}

#[test]
fn a_tenant_with_a_quota_creates_no_database_outside_it() {
    play(1, config(), async |stage| {
        stage.edit(Machine(0), quota(Some(LIMIT), None)).await;
        for sql in [CREATE, "SELECT 1"] {
            let body = json!({ "requests": [{ "type": "execute", "stmt": { "sql": sql } }] });
            let outside = format!("outside-{}", sql.len()).parse().unwrap();
            let account = Account::own(&outside);
            let request =
                Request { name: outside, tenant: tenant(), ..pipeline(0, body.to_string()) };
            assert_eq!(stage.request(Machine(0), request).await.is_err(), sql == CREATE);
            let describe = async move |node: Node| node.describe(&account).await;
            assert!(matches!(stage.call(Machine(0), describe).await, Ok(None)));
        }
    });
}

#[test]
fn a_tenants_deletions_are_recounted_within_its_own_share_of_the_bucket() {
    let narrow = Config { bucket_writes_per_s: 44.0, bucket_reads_per_s: 69.0, ..config() };
    play(1, narrow, async |stage| {
        stage.edit(Machine(0), quota(Some(LIMIT), None)).await;
        let delete = async |database| {
            let account = Account { tenant: tenant(), database: name(database) };
            _ = stage
                .call(Machine(0), async move |node: Node| {
                    node.delete(&account, Caller::ANY_WRITER, None).await
                })
                .await;
        };
        let calm = async |number: usize| {
            stage.sim.sleep(seconds(3) * number as u32).await;
            let database: DatabaseName = format!("calm{number}").parse().unwrap();
            let empty = pipeline(0, r#"{"requests":[]}"#);
            let request = Request { tenant: database.clone().into(), name: database, ..empty };
            let (ended, took) = stage.timed(stage.request(Machine(0), request)).await;
            assert!(ended.is_ok() && took < seconds(5), "{took:?}");
        };
        join(join_all((0..1500).map(&delete)), join_all((0..14).map(&calm))).await;
    });
}

#[test]
fn a_node_that_cannot_read_the_rules_does_not_serve_until_it_can() {
    for fault in [BucketFault::DeniesKeys(keys::POLICY), BucketFault::CachesBadCopies(keys::POLICY)]
    {
        play(2, config(), move |stage| async move {
            stage.edit(Machine(0), Edit::Suspend(tenant())).await;
            let newcomer = Machine(2);
            let fault = stage.bucket.inject(Some(newcomer), fault);
            stage.start(newcomer);
            stage.sim.sleep(seconds(30)).await;
            assert!(stage.node(newcomer).is_none());
            drop(fault);
            stage.until(|| stage.node(newcomer).is_some()).await;
            assert!(stage.is_suspended_at(newcomer));
        });
    }
}

#[test]
fn rules_that_are_lost_while_no_node_runs_are_not_taken_for_none() {
    for replacement in [None, Some(b"damaged")] {
        play(1, config(), move |stage| async move {
            stage.edit(Machine(0), Edit::Suspend(tenant())).await;
            stage.crash(Machine(0));
            stage.sim.sleep(seconds(5)).await;
            let intact = stage.bucket.bytes(keys::POLICY);
            stage.bucket.tamper(keys::POLICY, |_| replacement.map(Vec::from));
            stage.start(Machine(0));
            stage.sim.sleep(seconds(30)).await;
            assert!(stage.node(Machine(0)).is_none());
            stage.bucket.restore(keys::POLICY, intact);
            stage.until(|| stage.node(Machine(0)).is_some()).await;
            assert!(stage.is_suspended_at(Machine(0)));
        });
    }
}

#[test]
fn an_edit_through_a_node_that_started_from_an_older_policy_is_not_undone_by_its_peer() {
    play(1, config(), async |stage| {
        let (knowing, newcomer) = (Machine(0), Machine(1));
        let older = stage.bucket.bytes(keys::POLICY);
        for other in ["first", "second"] {
            stage.edit(knowing, Edit::Suspend(other.parse().unwrap())).await;
        }
        let stall = stage.bucket.inject(Some(knowing), BucketFault::StallUnder(keys::POLICY));
        stage.bucket.restore(keys::POLICY, older);
        // Only the peer is to know better.
        stage.bucket.keys(layout::RULES).iter().for_each(|key| stage.bucket.tamper(key, |_| None));
        stage.grow(1).await;
        stage.edit(newcomer, Edit::Suspend(tenant())).await;
        drop(stall);
        stage.sim.sleep(seconds(15)).await;
        for machine in [knowing, newcomer] {
            assert_eq!(stage.node(machine).unwrap().in_force().rules.suspended.len(), 3);
        }
    });
}

#[test]
fn an_edit_whose_node_is_frozen_while_it_asks_its_peers_does_not_undo_a_later_one() {
    play(2, config(), async |stage| {
        let (frozen, other) = (Machine(0), Machine(1));
        let silent = stage.host(other).unwrap().freeze(None);
        let resume = async move |node: Node| {
            node.edit_rules(&Edit::Resume(tenant()), Caller::ANY_WRITER, None, None).await
        };
        let overtake = async {
            stage.sim.sleep(Duration::from_millis(100)).await;
            let _freeze = stage.host(frozen).unwrap().freeze(None);
            drop(silent);
            stage.sim.sleep(seconds(60)).await;
            stage.edit(other, Edit::Suspend(tenant())).await;
        };
        let _ = join(stage.call(frozen, resume), overtake).await;
        stage.sim.sleep(seconds(15)).await;
        assert!(stage.is_suspended_at(other));
    });
}

#[test]
fn an_older_policy_that_is_put_back_while_no_node_runs_undoes_no_edit() {
    play(1, config(), async |stage| {
        stage.edit(Machine(0), Edit::Suspend(name(1).into())).await;
        let older = stage.bucket.bytes(keys::POLICY);
        stage.edit(Machine(0), Edit::Resume(name(1).into())).await;
        stage.edit(Machine(0), Edit::Suspend(tenant())).await;
        stage.sim.sleep(seconds(1)).await;
        stage.crash(Machine(0));
        stage.sim.sleep(seconds(5)).await;
        stage.bucket.restore(keys::POLICY, older.clone());
        stage.start(Machine(0));
        while stage.node(Machine(0)).is_none() {
            stage.sim.sleep(Duration::from_millis(1)).await;
        }
        assert!(stage.node(Machine(0)).unwrap().in_force().rules.suspended.iter().eq([&tenant()]));
        stage.until(|| stage.bucket.bytes(keys::POLICY) != older).await;
        assert_eq!(stage.bucket.keys(layout::RULES).len(), 1);
    });
}

#[test]
fn a_node_that_was_frozen_through_an_edit_is_not_misled_by_an_older_policy() {
    play(2, config(), async |stage| {
        let (frozen, editor) = (Machine(0), Machine(1));
        let older = stage.bucket.bytes(keys::POLICY);
        let freeze = stage.host(frozen).unwrap().freeze(None);
        let _cut = stage.network.cut(editor, frozen, Cut::Refused);
        stage.sim.sleep(seconds(30)).await;
        stage.edit(editor, Edit::Suspend(tenant())).await;
        stage.crash(editor);
        stage.sim.sleep(seconds(5)).await;
        stage.bucket.restore(keys::POLICY, older);
        drop(freeze);
        let consult = async |node: Node| {
            node.until_rules_are_fresh().await;
            Ok(node.in_force().rules.suspended.len())
        };
        assert!(matches!(stage.call(frozen, consult).await, Ok(1)));
    });
}

#[test]
fn a_node_that_missed_an_edit_finds_it_though_its_editor_dies_and_an_older_policy_is_put_back() {
    play(2, config(), async |stage| {
        let (unaware, editor) = (Machine(0), Machine(1));
        let older = stage.bucket.bytes(keys::POLICY);
        let cut = stage.network.cut(editor, unaware, Cut::Refused);
        stage.edit(editor, Edit::Suspend(tenant())).await;
        stage.crash(editor);
        stage.bucket.restore(keys::POLICY, older);
        drop(cut);
        stage.sim.sleep(seconds(20)).await;
        assert!(stage.is_suspended_at(unaware));
    });
}

#[test]
fn a_node_that_joins_just_after_an_edit_does_not_go_by_the_rules_that_it_started_with() {
    play(2, config(), async |stage| {
        let joiner = Machine(1);
        stage.crash(joiner);
        stage.sim.sleep(seconds(30)).await;
        let stall = stage.bucket.inject(Some(joiner), BucketFault::StallUnder(layout::TERMS));
        stage.start(joiner);
        stage.sim.sleep(seconds(1)).await;
        let is_ready = || stage.node(joiner).is_some_and(|node| node.is_ready());
        assert!(!is_ready());
        // It has read the rules, and no editor would know of it yet.
        let mut record = PolicyRecord::decode(&stage.bucket.bytes(keys::POLICY)).unwrap();
        record.rules = edited(&record.rules, &Edit::Suspend(tenant()), Duration::ZERO).unwrap();
        stage.bucket.restore(keys::POLICY, record.encode().into());
        drop(stall);
        stage.until(is_ready).await;
        let admit = async |node: Node| {
            node.until_rules_are_fresh().await;
            Ok(())
        };
        assert!(stage.call(joiner, admit).await.is_ok());
        assert!(stage.is_suspended_at(joiner));
    });
}

#[test]
fn a_node_whose_listings_hang_still_follows_the_rules() {
    play(2, config(), async |stage| {
        let _hanging = stage.bucket.inject(None, BucketFault::Hang(Requests::Listings));
        stage.crash(Machine(1));
        stage.sim.sleep(seconds(30)).await;
        // What an editor leaves that this node does not hear from.
        let mut record = PolicyRecord::decode(&stage.bucket.bytes(keys::POLICY)).unwrap();
        record.rules = edited(&record.rules, &Edit::Suspend(tenant()), Duration::ZERO).unwrap();
        stage.bucket.restore(keys::POLICY, record.encode().into());
        stage.sim.sleep(seconds(7)).await;
        assert!(stage.is_suspended_at(Machine(0)));
    });
}

#[test]
fn edits_that_race_and_land_late_are_all_kept_by_the_copies_alone() {
    crate::stage::play_seeds(30, 3, config(), async |stage| {
        let older = stage.bucket.bytes(keys::POLICY);
        let late = [keys::POLICY, layout::RULES]
            .map(|prefix| stage.bucket.inject(None, BucketFault::LateWrites(prefix)));
        let edit = async |number: usize| {
            let edit = Edit::Suspend(name(number).into());
            let work = async move |node: Node| {
                node.edit_rules(&edit, Caller::ANY_WRITER, None, None).await
            };
            stage.call(stage.running()[number % 3], work).await.ok().map(|()| number)
        };
        let acknowledged = futures::future::join_all((0..9).map(&edit)).await;
        assert!(acknowledged.iter().any(Option::is_some));
        stage.running().into_iter().for_each(|machine| stage.crash(machine));
        drop(late);
        stage.sim.sleep(seconds(400)).await;
        stage.bucket.restore(keys::POLICY, older);
        stage.start(Machine(0));
        stage.until(|| stage.node(Machine(0)).is_some()).await;
        let in_force = stage.node(Machine(0)).unwrap().in_force();
        for number in acknowledged.into_iter().flatten() {
            assert!(in_force.rules.suspended.contains(&name(number).into()));
        }
    });
}

#[test]
fn an_owner_creates_no_database_for_a_caller_that_it_knows_to_be_stopped() {
    play(2, config(), async |stage| {
        let (via, owner) = (Machine(0), Machine(1));
        stage.node(owner).unwrap().follow_keys(|_| true);
        let (signer, pauses) = (Some(Signer([1; 4])), stage.node(via).unwrap().pauses());
        let admitted = Some(Admitted { signer, is_suspendable: true, pauses });
        let caller = Caller { admitted, ..Caller::ANY_WRITER };
        let mut refusals = 0;
        for database in 0..NAMES {
            let request = Request { caller, ..pipeline(database, r#"{"requests":[]}"#) };
            let is_refused = stage.request(via, request).await.is_err();
            let has_record = !stage.bucket.keys(&keys::database(&name(database))).is_empty();
            assert_ne!(is_refused, has_record);
            refusals += usize::from(is_refused);
        }
        assert!(refusals > 0);
    });
}

#[test]
fn a_running_node_writes_a_lost_policy_again_though_it_has_no_rules() {
    play(1, config(), async |stage| {
        stage.bucket.tamper(keys::POLICY, |_| None);
        stage.grow(1).await;
    });
}

#[test]
fn rules_that_grew_stale_during_a_slow_start_are_read_again_before_they_are_consulted() {
    play(1, config(), async |stage| {
        let newcomer = Machine(1);
        let stall = stage.bucket.inject(Some(newcomer), BucketFault::StallUnder(keys::FLEET));
        stage.start(newcomer);
        stage.sim.sleep(seconds(2)).await;
        stage.edit(Machine(0), Edit::Suspend(tenant())).await;
        stage.sim.sleep(seconds(10)).await;
        drop(stall);
        stage.until(|| stage.node(newcomer).is_some()).await;
        let consult = async |node: Node| {
            node.until_rules_are_fresh().await;
            Ok(node.in_force().rules.suspended.len())
        };
        assert!(matches!(stage.call(newcomer, consult).await, Ok(1)));
    });
}

#[test]
fn a_write_that_waits_at_its_owner_does_not_commit_once_its_sender_is_stopped() {
    play(2, config(), async |stage| {
        let statements = |baton: &Value, sql: &str| {
            let execute = json!({ "type": "execute", "stmt": { "sql": sql } });
            pipeline(0, json!({ "baton": baton, "requests": [execute] }).to_string())
        };
        stage.sql(0, &[CREATE]).await.ok().unwrap();
        let via = stage.all_but(stage.owner(0))[0];
        let (stolen, unpaid) = (TokenId([1; 8]), TokenId([2; 8]));
        for (token, edit, code) in [
            (stolen, Edit::Revoke(stolen, None), Failure::TOKEN_REVOKED),
            (unpaid, Edit::Suspend(tenant()), Failure::TENANT_SUSPENDED),
        ] {
            let begun = stage.request(via, statements(&Value::Null, "BEGIN IMMEDIATE")).await;
            let begun: Value = serde_json::from_slice(&begun.ok().unwrap()).unwrap();
            let pauses = stage.node(via).unwrap().pauses();
            let admitted = Some(Admitted { signer: None, is_suspendable: true, pauses });
            let caller = Caller { sender: Sender::Token(token), admitted, ..Caller::ANY_WRITER };
            let write = statements(&Value::Null, "INSERT INTO rows VALUES (1, 1)");
            let write = stage.request(via, Request { caller, tenant: tenant(), ..write });
            let stop_and_make_way = async {
                stage.sim.sleep(seconds(1)).await;
                stage.edit(via, edit).await;
                assert!(stage.request(via, statements(&begun["baton"], "ROLLBACK")).await.is_ok());
            };
            let refusal = join(write, stop_and_make_way).await.0.unwrap_err();
            assert!(format!("{refusal:?}").contains(code), "{refusal:?}");
        }
        let counted = stage.sql(0, &["SELECT count(*) FROM rows"]).await.ok().unwrap();
        assert_eq!(counted["response"]["result"]["rows"][0][0]["value"], "0");
    });
}

/// A token's keys and its note of `foreign_keys` are its subject's, and so outlast it.
#[test]
fn nor_does_it_bind_its_key_or_leave_a_note_of_foreign_keys() {
    play(1, config(), async |stage| {
        let statements = |baton: &Value, sql: &[&str]| {
            let execute = |sql| json!({ "type": "execute", "stmt": { "sql": sql } });
            let requests = Vec::from_iter(sql.iter().map(execute));
            pipeline(0, json!({ "baton": baton, "requests": requests }).to_string())
        };
        let via = Machine(0);
        stage.edit(via, quota(Some(LIMIT), None)).await;
        stage.run(0, &[CREATE]).await;
        let txid = async || {
            let describe = async |node: Node| node.describe(&Account::own(&name(0))).await;
            stage.call(via, describe).await.unwrap().unwrap().txid
        };
        let notes = ["INSERT INTO rows VALUES (1, 1)", "PRAGMA foreign_keys = OFF"];
        let is_too_large = ["INSERT INTO rows VALUES (1, zeroblob(3000000))"; 2];
        for (token, sql) in [(1, notes), (2, is_too_large)] {
            let begun = stage.request(via, statements(&Value::Null, &["BEGIN IMMEDIATE"])).await;
            let begun: Value = serde_json::from_slice(&begun.ok().unwrap()).unwrap();
            let (caller, before) = (stage.operator(token, via), txid().await);
            let idempotency_key = Some(token.to_string());
            let write = Request { caller, idempotency_key, ..statements(&Value::Null, &sql) };
            let stop_and_make_way = async {
                stage.sim.sleep(seconds(1)).await;
                stage.edit(via, revoke(token)).await;
                stage.request(via, statements(&begun["baton"], &["ROLLBACK"])).await.unwrap();
            };
            let refusal = join(stage.request(via, write), stop_and_make_way).await.0.unwrap_err();
            assert_eq!(txid().await, before, "{sql:?} has committed something");
            assert!(format!("{refusal:?}").contains(Failure::TOKEN_REVOKED), "{refusal:?}");
        }
    });
}

#[test]
fn imports_that_a_quota_refuses_leave_no_layers_and_stop_no_other_tenant() {
    play(1, Config { max_gc_intents: 16, ..config() }, async |stage| {
        stage.write(0, Effect::Blob { bytes: 200_000 }).await;
        let file = stage.export(0).await.unwrap();
        let layers = stage.bucket.keys(layout::LAYERS);
        stage.edit(Machine(0), quota(Some(Stored { databases: 0, bytes: 0 }), None)).await;
        for database in 1..20 {
            let account = Account { tenant: tenant(), database: name(database) };
            stage.import(account, "refused", &file).await.unwrap_err();
        }
        stage.sim.sleep(seconds(5)).await;
        assert_eq!(stage.bucket.keys(layout::LAYERS), layers);
        stage.import(Account::own(&"calm".parse().unwrap()), "calm", &file).await.unwrap();
        stage.delete(0).await.unwrap();
    });
}

#[test]
fn a_write_that_waits_out_a_failover_does_not_commit_once_its_key_is_removed() {
    play(3, config(), async |stage| {
        stage.sql(0, &[CREATE]).await.ok().unwrap();
        let (owner, is_removed) = (stage.owner(0), Arc::new(AtomicBool::new(false)));
        let via = stage.all_but(owner)[0];
        // Its next owner has started since, and so cannot tell the key from a new one.
        let (front, was_removed) = (stage.node(via).unwrap(), is_removed.clone());
        front.follow_keys(move |_| was_removed.load(Relaxed));
        let (signer, pauses) = (Some(Signer([1; 4])), front.pauses());
        let admitted = Some(Admitted { signer, is_suspendable: true, pauses });
        let caller = Caller { admitted, ..Caller::ANY_WRITER };
        let insert =
            json!({ "type": "execute", "stmt": { "sql": "INSERT INTO rows VALUES (1, 1)" } });
        let write = pipeline(0, json!({ "requests": [insert] }).to_string());
        stage.crash(owner);
        let remove = async {
            stage.sim.sleep(ROUND_TRIP).await;
            is_removed.store(true, Relaxed);
        };
        assert!(join(stage.request(via, Request { caller, ..write }), remove).await.0.is_err());
        let count = json!({ "type": "execute", "stmt": { "sql": "SELECT count(*) FROM rows" } });
        let counted = stage.request(via, pipeline(0, json!({ "requests": [count] }).to_string()));
        let counted: Value = serde_json::from_slice(&counted.await.ok().unwrap()).unwrap();
        assert_eq!(counted["results"][0]["response"]["result"]["rows"][0][0]["value"], "0");
    });
}

#[test]
fn a_commit_that_a_revocation_stopped_is_not_acknowledged_to_a_new_token() {
    play(2, config(), async |stage| {
        let statements = |baton: &Value, sql: &[&str]| {
            let execute = |sql| json!({ "type": "execute", "stmt": { "sql": sql } });
            let requests = Vec::from_iter(sql.iter().map(execute));
            pipeline(0, json!({ "baton": baton, "requests": requests }).to_string())
        };
        stage.sql(0, &[CREATE]).await.ok().unwrap();
        let via = stage.all_but(stage.owner(0))[0];
        let begin = async |sql| {
            let begun = stage.request(via, statements(&Value::Null, &[sql])).await;
            serde_json::from_slice::<Value>(&begun.ok().unwrap()).unwrap()["baton"].take()
        };
        let (ahead, behind) = (begin("BEGIN IMMEDIATE").await, begin("BEGIN").await);
        let commit = |caller| Request {
            caller,
            idempotency_key: Some("k".into()),
            ..statements(&behind, &["INSERT INTO rows VALUES (1, 1)", "COMMIT"])
        };
        let (stolen, pauses) = (TokenId([1; 8]), stage.node(via).unwrap().pauses());
        let admitted = Some(Admitted { signer: None, is_suspendable: true, pauses });
        let caller = Caller { sender: Sender::Token(stolen), admitted, ..Caller::ANY_WRITER };
        let stop_and_make_way = async {
            stage.sim.sleep(seconds(1)).await;
            stage.edit(via, Edit::Revoke(stolen, None)).await;
            assert!(stage.request(via, statements(&ahead, &["ROLLBACK"])).await.is_ok());
        };
        let refusal = join(stage.request(via, commit(caller)), stop_and_make_way).await.0;
        assert!(format!("{refusal:?}").contains(Failure::TOKEN_REVOKED), "{refusal:?}");

        let repeated = stage.request(via, commit(Caller::ANY_WRITER)).await;
        let is_acknowledged = repeated.is_ok_and(|reply| {
            serde_json::from_slice::<Value>(&reply).unwrap()["results"][1]["type"] == "ok"
        });
        let counted = stage.sql(0, &["SELECT count(*) FROM rows"]).await.ok().unwrap();
        assert_eq!(counted["response"]["result"]["rows"][0][0]["value"] == "1", is_acknowledged);
    });
}

impl Stage {
    async fn edit_with_a_key(&self, via: Machine, edit: Edit) -> Result<(), Unanswered> {
        let edit = async move |node: Node| {
            node.edit_rules(&edit, Caller::ANY_WRITER, None, Some("k")).await
        };
        self.call(via, edit).await
    }

    pub async fn until_the_policy_changes(&self) {
        let before = self.bucket.bytes(keys::POLICY);
        while self.bucket.bytes(keys::POLICY) == before {
            self.sim.sleep(Duration::from_millis(1)).await;
        }
    }
}

#[test]
fn the_repeat_of_an_edit_whose_node_died_before_it_answered_undoes_no_later_edit() {
    play(2, config(), async |stage| {
        let (doomed, other) = (Machine(0), Machine(1));
        stage.edit(other, Edit::Suspend(tenant())).await;
        let kill = async {
            stage.until_the_policy_changes().await;
            stage.crash(doomed);
        };
        assert!(join(stage.edit_with_a_key(doomed, Edit::Resume(tenant())), kill).await.0.is_err());
        stage.edit(other, Edit::Suspend(tenant())).await;
        assert!(stage.edit_with_a_key(other, Edit::Resume(tenant())).await.is_ok());
        assert!(stage.is_suspended_at(other));
    });
}

#[test]
fn no_copy_of_an_edit_applies_beside_one_that_is_refused() {
    for half_trips in 0..12 {
        crate::stage::play_seeds(1, 2, config(), move |stage| async move {
            let (slow, fast) = (Machine(0), Machine(1));
            let Edit::SetQuota(_, limits) = quota(Some(LIMIT), None) else { unreachable!() };
            stage.edit(fast, Edit::SetQuota(name(1).into(), limits)).await;
            let overtake = async {
                stage.sim.sleep(ROUND_TRIP * half_trips / 2).await;
                let held = stage.bucket.inject(Some(slow), BucketFault::Deaf);
                stage.edit(fast, Edit::RemoveQuota(name(1).into())).await;
                let copy = stage.edit_with_a_key(fast, quota(Some(LIMIT), None));
                let let_the_first_end = async {
                    stage.until_the_policy_changes().await;
                    let _held = stage.bucket.inject(Some(fast), BucketFault::Stall);
                    drop(held);
                    stage.sim.sleep(seconds(2)).await;
                };
                _ = futures::future::select(Box::pin(copy), Box::pin(let_the_first_end)).await;
            };
            let told =
                join(stage.edit_with_a_key(slow, quota(Some(LIMIT), None)), overtake).await.0;
            let rules = PolicyRecord::decode(&stage.bucket.bytes(keys::POLICY)).unwrap().rules;
            assert_eq!(told.is_ok(), rules.quotas.contains_key(&tenant()), "{told:?}");
        });
    }
}

/// A thief keeps so many edits under way, each with a new key, while its token is being revoked.
async fn revoke_beside_a_thief(stage: Stage, edits_at_once: usize) {
    let (stolen, pauses) = (TokenId([1; 8]), stage.node(Machine(0)).unwrap().pauses());
    let admitted = Some(Admitted { signer: None, is_suspendable: false, pauses });
    let thief = Caller { sender: Sender::Token(stolen), admitted, ..Caller::ANY_WRITER };
    let is_over = AtomicBool::new(false);
    let keep_editing = async |_| {
        while !is_over.load(Relaxed) {
            stage.sim.sleep(stage.sim.dice().seconds(0.001..0.1)).await;
            let (edit, key) = (Edit::Resume(tenant()), format!("{:?}", stage.sim.now()));
            let edit =
                async move |node: Node| node.edit_rules(&edit, thief, None, Some(&key)).await;
            _ = stage.call(Machine(0), edit).await;
        }
    };
    let revoke = async {
        stage.sim.sleep(seconds(3)).await;
        let revoked = stage.edit_with_a_key(Machine(1), Edit::Revoke(stolen, None)).await;
        assert!(revoked.is_ok(), "the thief has outrun its revocation");
        is_over.store(true, Relaxed);
    };
    join(join_all((0..edits_at_once).map(&keep_editing)), revoke).await;
}

#[test]
fn a_thief_that_keeps_changing_the_rules_is_revoked() {
    play(2, config(), |stage| revoke_beside_a_thief(stage, 2));
}

#[test]
fn so_is_one_that_sends_hundreds_of_changes_at_once() {
    play_seeds(8, 2, config(), |stage| revoke_beside_a_thief(stage, 300));
}

impl Stage {
    pub fn operator(&self, token: u8, via: Machine) -> Caller {
        let (sender, pauses) =
            (Sender::Token(TokenId([token; 8])), self.node(via).unwrap().pauses());
        let admitted = Some(Admitted { signer: None, is_suspendable: false, pauses });
        Caller { sender, admitted, ..Caller::ANY_WRITER }
    }

    pub async fn edit_as(&self, token: u8, via: Machine, edit: Edit) -> Result<(), Unanswered> {
        let (caller, key) = (self.operator(token, via), format!("{token} {:?}", self.sim.now()));
        let edit = async move |node: Node| node.edit_rules(&edit, caller, None, Some(&key)).await;
        self.call(via, edit).await
    }

    async fn lift_as(&self, token: u8, via: Machine) {
        let (caller, key) = (self.operator(token, via), format!("{:?}", self.sim.now()));
        let lift =
            async move |node: Node| node.lift_quarantine(None, caller, None, Some(&key)).await;
        _ = self.call(via, lift).await;
    }

    /// Runs `work` while token 1 keeps so many requests under way, spread over these nodes. Every other
    /// one is a revocation, and the rest are lifts.
    async fn beside_a_thief(
        &self,
        nodes: &[Machine],
        edits_at_once: usize,
        work: impl Future<Output = ()>,
    ) {
        let is_over = AtomicBool::new(false);
        let keep_editing = async |number: usize| {
            while !is_over.load(Relaxed) {
                self.sim.sleep(self.sim.dice().seconds(0.001..0.1)).await;
                let other = TokenId((1000 + number as u64).to_be_bytes());
                let via = nodes[number % nodes.len()];
                if number.is_multiple_of(2) {
                    _ = self.edit_as(1, via, Edit::Revoke(other, None)).await;
                } else {
                    self.lift_as(1, via).await;
                }
            }
        };
        let work = async {
            self.sim.sleep(seconds(3)).await;
            work.await;
            is_over.store(true, Relaxed);
        };
        join(join_all((0..edits_at_once).map(&keep_editing)), work).await;
    }
}

pub fn revoke(token: u8) -> Edit {
    Edit::Revoke(TokenId([token; 8]), None)
}

#[test]
fn so_is_one_that_sends_revocations_through_every_node() {
    play_seeds(4, 5, config(), async |stage| {
        let work = async {
            let revoked = stage.edit_as(2, Machine(0), revoke(1)).await;
            assert!(revoked.is_ok(), "the thief has outrun its revocation");
        };
        stage.beside_a_thief(&stage.running(), 300, work).await;
        stage.edit_as(2, Machine(1), Edit::Reinstate(TokenId([1; 8]))).await.unwrap();
        stage.edit_as(1, Machine(2), Edit::Resume(tenant())).await.unwrap();
    });
}

#[test]
fn so_is_one_whose_token_is_the_only_one_that_the_operator_has() {
    play_seeds(4, 2, config(), async |stage| {
        let work = async {
            let revoked = stage.edit_as(1, Machine(0), revoke(1)).await;
            assert!(revoked.is_ok(), "the thief has outrun its revocation");
        };
        stage.beside_a_thief(&[Machine(1)], 300, work).await;
    });
}

#[test]
fn so_is_one_that_sends_nothing_but_lifts() {
    play_seeds(4, 2, config(), async |stage| {
        let keep_lifting = async |_| {
            loop {
                stage.sim.sleep(stage.sim.dice().seconds(0.001..0.1)).await;
                stage.lift_as(1, Machine(1)).await;
            }
        };
        let work = async {
            stage.sim.sleep(seconds(3)).await;
            let revoked = stage.edit_as(2, Machine(0), revoke(1)).await;
            assert!(revoked.is_ok(), "the thief has outrun its revocation");
        };
        let thief = join_all((0..300).map(&keep_lifting));
        futures::future::select(Box::pin(thief), Box::pin(work)).await;
    });
}

#[test]
fn so_is_one_whose_node_hears_from_no_peer() {
    play_seeds(4, 2, config(), async |stage| {
        let (cut_off, other) = (Machine(0), Machine(1));
        let _cuts = [(cut_off, other), (other, cut_off)]
            .map(|(from, to)| stage.network.cut(from, to, Cut::Refused));
        let work = async {
            let revoked = stage.edit_as(2, other, revoke(1)).await;
            assert!(revoked.is_ok(), "the thief has outrun its revocation");
        };
        stage.beside_a_thief(&[cut_off], 300, work).await;
    });
}

/// A known issue: see journal/bugs/thief_outruns_revocation.md.
#[test]
#[should_panic(expected = "the thief has put off its revocation")]
fn so_is_one_whose_side_of_a_partition_has_most_of_the_nodes() {
    // The race is one of chance, which the thief wins in about half of all seeds.
    play_seeds(16, 9, config(), async |stage| {
        let nodes = stage.running();
        let (operators, thiefs) = nodes.split_at(4);
        let _cuts = stage.network.split(operators, thiefs, Cut::Refused);
        let work = async {
            let (revoked, took) = stage.timed(stage.edit_as(2, operators[0], revoke(1))).await;
            assert!(took < seconds(5), "the thief has put off its revocation for {took:?}");
            revoked.unwrap();
        };
        stage.beside_a_thief(thiefs, 1000, work).await;
    });
}

#[test]
fn so_is_one_that_keeps_the_list_of_rules_full() {
    play_seeds(2, 2, config(), async |stage| {
        let junk = |number: usize| TokenId((number as u64 + 5000).to_be_bytes());
        let mut record = PolicyRecord::decode(&stage.bucket.bytes(keys::POLICY)).unwrap();
        record.rules.revoked.extend((0..MAX_RULES).map(|number| (junk(number), None)));
        record.rules.revision += 1;
        stage.bucket.restore(keys::POLICY, record.encode().into());
        let work = async {
            assert!(stage.edit_as(2, Machine(0), revoke(1)).await.is_err());
            stage.edit_as(2, Machine(0), Edit::Reinstate(junk(0))).await.unwrap();
            stage.sim.sleep(seconds(5)).await;
            let revoked = stage.edit_as(2, Machine(0), revoke(1)).await;
            assert!(revoked.is_ok(), "the thief has outrun its revocation");
        };
        stage.beside_a_thief(&[Machine(1)], 1, work).await;
    });
}

/// The stall stands for the queue that thousands of the thief's requests make.
#[test]
fn a_revocation_that_never_gets_as_far_as_a_swap_holds_its_thief_back() {
    play(2, config(), async |stage| {
        let (via, other) = (Machine(0), Machine(1));
        stage.edit(via, quota(Some(LIMIT), None)).await;
        let stall = stage.bucket.inject(Some(via), BucketFault::StallUnder(keys::OPERATOR_REPLIES));
        let meanwhile = async {
            stage.sim.sleep(seconds(3)).await;
            let thief = stage.operator(1, other);
            let try_all = async move |node: Node| {
                Ok([
                    node.edit_rules(&Edit::Resume(tenant()), thief, None, None).await,
                    node.lift_quarantine(None, thief, None, None).await.map(drop),
                    node.recount(&tenant(), None, thief, None).await.map(drop),
                ])
            };
            let told = stage.call(other, try_all).await.unwrap();
            assert!(told.iter().all(|it| matches!(it, Err(Failure::Retry(_)))), "{told:?}");
            drop(stall);
        };
        join(stage.edit_as(2, via, revoke(1)), meanwhile).await.0.unwrap();
    });
}

#[test]
fn thousands_of_a_thiefs_requests_crowd_no_revocation_off_the_link() {
    for operator in [2, 1] {
        play_seeds(1, 2, config(), move |stage| async move {
            let via = Machine(0);
            let mut record = PolicyRecord::decode(&stage.bucket.bytes(keys::POLICY)).unwrap();
            record
                .rules
                .revoked
                .extend((5000..6000).map(|it| (TokenId(u64::to_be_bytes(it)), None)));
            record.rules.revision += 1;
            stage.bucket.restore(keys::POLICY, record.encode().into());
            let _narrow = stage.bucket.inject(None, BucketFault::Narrow { bytes_per_s: 1e6 });
            let work = async {
                let (revoked, took) = stage.timed(stage.edit_as(operator, via, revoke(1))).await;
                assert!(revoked.is_ok() && took < seconds(4), "{revoked:?} after {took:?}");
            };
            stage.beside_a_thief(&[via], 2000, work).await;
        });
    }
}

/// Each holds what it has read, and no ledger knows of that.
#[test]
fn few_of_one_tokens_listings_and_records_are_read_at_once_and_they_hold_up_nothing_else() {
    play(1, config(), async |stage| {
        let via = Machine(0);
        stage.run(0, &[CREATE]).await;
        let inspect = async |token, is_listing| {
            let by = stage.operator(token, via);
            let inspect = async move |node: Node| match is_listing {
                true => node.list(&Default::default(), by, None).await.map(drop),
                false => node.outline(&name(0), by, None).await.map(drop),
            };
            stage.call(via, inspect).await.unwrap();
        };
        let meanwhile = async {
            let sent = stage.bucket.requests_during(stage.sim.sleep(ROUND_TRIP / 2)).await;
            let of_records = || sent.iter().filter(|it| layout::selects(layout::RECORDS, &it.key));
            let lists = of_records().filter(|it| it.verb == Verb::List).count();
            // One listing asks every shard.
            let shards = if stage.config.format >= Format::V4 { keys::Shard::COUNT } else { 1 };
            assert!(of_records().count() - lists + lists.div_ceil(shards.into()) <= 4);
            let others = join(inspect(2, true), stage.edit_as(1, via, revoke(3)));
            assert!(stage.timed(others).await.1 < seconds(2));
        };
        join(meanwhile, join_all((0..100).map(|it| inspect(1, it % 2 == 0)))).await;
    });
}

#[test]
fn a_token_can_revoke_itself_though_the_list_of_rules_is_full() {
    play_seeds(1, 1, config(), async |stage| {
        let junk = |number: usize| TokenId((number as u64 + 5000).to_be_bytes());
        let mut record = PolicyRecord::decode(&stage.bucket.bytes(keys::POLICY)).unwrap();
        record.rules.revoked.extend((0..MAX_RULES).map(|number| (junk(number), None)));
        record.rules.revision += 1;
        stage.bucket.restore(keys::POLICY, record.encode().into());
        stage.edit_as(1, Machine(0), revoke(1)).await.unwrap();
        assert!(stage.edit_as(2, Machine(0), revoke(2)).await.is_err(), "the list has no bound");
        stage.edit_as(3, Machine(0), Edit::Reinstate(junk(0))).await.unwrap();
    });
}

#[test]
fn of_two_tokens_that_revoke_each_other_one_is_left() {
    play(2, config(), async |stage| {
        let crowd = (0..8)
            .map(|it| stage.edit_as(1 + it % 2, Machine((it % 2).into()), revoke(2 - it % 2)));
        join_all(crowd).await;
        assert_eq!(stage.node(Machine(0)).unwrap().in_force().rules.revoked.len(), 1);
    });
}
