//! The ledger of a tenant that has a quota on its databases or stored bytes.
//!
//! It is an ordinary database, under a name that no client can use, with a row for each of the
//! tenant's databases. So it is durable, serial and fenced as any other is, its commits share the log's
//! writes, and it sleeps while the tenant does not grow. [`crate::tenants`] says when it is asked.
//!
//! Each row has the version (epoch, then transaction) of the state that it was written for. A raise
//! that comes late can only overcount. A row is lowered only for a durable state
//! that is no older than its version, so news that comes late cannot undo a later raise.
//!
//! A deletion or an import first lists its database as *unsettled*, until a measurement shows that its epoch is over.
//! So whichever node dies, the ledger knows which charges to measure again before it refuses anything.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::{join, join_all, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use roost_engine::Caller;
use roost_format::{DatabaseName, Sender, Subject, Tenant, TokenId};
use roost_hrana::Endpoint;
use roost_protocol::quota::charge;
use roost_protocol::rules::StorageQuota;
use roost_protocol::scheduler::Account;
use serde::Serialize;
use serde_json::{Value, json};

use super::Frontend;
use crate::cluster::messages::Work;
use crate::request::{Failure, Request};
use crate::tenants::{Entry, Ledgers};
use crate::timeline::deferred::defer;
use crate::world::{BoxFuture, Instant, Runtime};

/// A database with no pages is charged nothing, and is not counted. Its row stays, for its version.
const SCHEMA: &str = "
    BEGIN IMMEDIATE;
    CREATE TABLE IF NOT EXISTS charges (name PRIMARY KEY, bytes, version) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS totals AS SELECT 0 AS databases, 0 AS bytes;
    CREATE TABLE IF NOT EXISTS unsettled (name PRIMARY KEY, version) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS unmeasured (name PRIMARY KEY, version) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS audit AS SELECT '' AS start;
    CREATE TRIGGER IF NOT EXISTS added AFTER INSERT ON charges BEGIN
        UPDATE totals SET databases = databases + sign(new.bytes), bytes = bytes + new.bytes;
    END;
    CREATE TRIGGER IF NOT EXISTS changed AFTER UPDATE ON charges BEGIN
        UPDATE totals SET databases = databases + sign(new.bytes) - sign(old.bytes),
            bytes = bytes + new.bytes - old.bytes;
    END;
    COMMIT";

/// Takes a row, the most databases and bytes, and whether it is for a commit. It returns a row if it made the raise.
///
/// A commit's raise that arrives after its database was deleted charges nothing, since that commit can no
/// longer be made. It was not held to the limit on databases, and its charge would let the name's next creation past too.
const RAISE: &str = "
    INSERT INTO charges SELECT ?1, ?2, ?3
    FROM totals, (SELECT coalesce(sum(bytes), 0) AS was FROM charges WHERE name = ?1)
    WHERE ?2 <= was OR (was > 0 OR databases < ?4) AND bytes - was + ?2 <= ?5
    ON CONFLICT DO UPDATE SET version = max(version, ?3),
        bytes = iif(?6 AND bytes = 0 AND version > ?3, 0, max(bytes, ?2))
    RETURNING 1";

/// It returns a row unless the ledger has heard of a later state.
const SET: &str = "
    INSERT INTO charges VALUES (?1, ?2, ?3)
    ON CONFLICT DO UPDATE SET bytes = ?2, version = ?3 WHERE version <= ?3
    RETURNING 1";

/// Takes a row. A name that is charged nothing can be owed no refund, nor can an import that was refused.
const UNSETTLE: &str = "
    INSERT INTO unsettled SELECT name, ?3 FROM charges
    WHERE name = ?1 AND bytes > 0 AND (?2 = 0 OR version >= ?3)
    ON CONFLICT DO UPDATE SET version = max(version, ?3)";

/// Takes a row that has been measured. If a later raise kept that from being set, it stays unsettled.
const SETTLE: &str = "
    DELETE FROM unsettled WHERE name = ?1 AND version <= ?3
    AND EXISTS (SELECT 1 FROM charges WHERE name = ?1 AND bytes = ?2)";

/// At random, since some may be damaged, and stay. The table is small.
const UNSETTLED: &str = "SELECT name FROM unsettled WHERE name != ?1 ORDER BY random() LIMIT ?2";

/// The totals, and one database's part in them.
const READ: &str = "
    SELECT databases, bytes, (SELECT coalesce(sum(bytes), 0) FROM charges WHERE name = ?1) FROM totals";

/// The databases that are next to be audited. All nodes share the place, and go round the ledger.
const DUE: &str = "
    SELECT name FROM charges WHERE bytes > 0 AND name >= (SELECT start FROM audit) ORDER BY name LIMIT ?1";

/// Moves that place past them.
const ADVANCE: &str = "
    UPDATE audit SET start = coalesce(
        (SELECT name FROM charges WHERE bytes > 0 AND name >= start ORDER BY name LIMIT 1 OFFSET ?1), '')";

/// Begins an operator's recount. The names that are left when it has been through the bucket have no record there.
const MARK: &str = "REPLACE INTO unmeasured SELECT name, version FROM charges WHERE bytes > 0";
const UNMARK: &str = "DELETE FROM unmeasured WHERE name = ?1";
const MARKED: &str = "SELECT name FROM unmeasured LIMIT ?1";

/// A ledger that was copied later than its databases has rows for states that this fleet never had, which
/// no measurement could outdate. So a name that is left loses its version, unless it has been raised since.
const FORGET_VERSION: &str = "
    UPDATE charges SET version = '' WHERE name = ?1
    AND version = (SELECT version FROM unmeasured WHERE name = ?1)";

/// It answers to no token, so that no client's quarantine can stop it.
const BOOKKEEPER: Caller = Caller { sender: Sender::Token(TokenId([0; 8])), ..Caller::ANY_WRITER };

const MEASURED_AT_ONCE: usize = 32;
/// A raise that overtakes a refund keeps the old, higher charge, so the refund is made again.
const REFUND_ATTEMPTS: usize = 5;
/// A deletion waits this long for its room to be given back, so that the next request can have it.
const RECOUNT_AWAITED: Duration = Duration::from_secs(2);

/// How often one node audits one ledger, however many requests that refuses.
const AUDIT_EVERY: Duration = Duration::from_secs(10);

/// When each ledger was last audited by this node, if that was of late.
pub(super) type Audits = Mutex<BTreeMap<Tenant, Instant>>;

/// What counts against a quota.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Stored {
    pub databases: u64,
    pub bytes: u64,
}

impl Ledgers for Frontend {
    fn raise(
        self: Arc<Self>,
        quota: StorageQuota,
        entry: Entry,
    ) -> BoxFuture<'static, Result<(), Failure>> {
        Box::pin(async move {
            let limits = [quota.databases, quota.bytes].map(|it| integer(it.unwrap_or(u64::MAX)));
            let is_commit = integer(u64::from(entry.txid != Entry::LAST));
            let raise = statement(RAISE, row(&entry).into_iter().chain(limits).chain([is_commit]));
            let read = statement(READ, [text(entry.name.as_str())]);
            let most = integer(MEASURED_AT_ONCE as u64);
            let mut statements =
                vec![raise, read, statement(UNSETTLED, [text(entry.name.as_str()), most])];
            statements
                .extend((entry.txid == Entry::LAST).then(|| statement(UNSETTLE, row(&entry))));
            let mut results = run(&self, &quota, statements.clone()).await?;
            if has_a_row(&results[0]) {
                return Ok(());
            }
            let unsettled = names(&results[2]);
            let (is_any, are_all) = (!unsettled.is_empty(), unsettled.len() < MEASURED_AT_ONCE);
            let settle = self.tasks.within(RECOUNT_AWAITED, self.recount(&quota, unsettled));
            let (settled, was_audited) = join(settle, self.audit(&quota)).await;
            if is_any || was_audited {
                results = run(&self, &quota, statements).await?;
            }
            if has_a_row(&results[0]) {
                return Ok(());
            }
            // An import that has had its raise may yet fail, or have failed.
            if !are_all || !matches!(settled, Some(Ok(true) | Err(Failure::Damaged(_)))) {
                return Err(unusable("it may be owed refunds that could not be measured yet"));
            }
            let [databases, bytes, was] = integers(&results[1])?;
            Err(match quota.databases.filter(|&most| was == 0 && databases >= most) {
                Some(most) => Failure::too_many_databases(&quota.tenant, most),
                None => Failure::storage_full(&quota, bytes, entry.bytes.saturating_sub(was)),
            })
        })
    }

    fn unsettle(
        self: Arc<Self>,
        quota: StorageQuota,
        entry: Entry,
    ) -> BoxFuture<'static, Result<(), Failure>> {
        let unsettle = vec![statement(UNSETTLE, row(&entry))];
        Box::pin(async move { run(&self, &quota, unsettle).await.map(drop) })
    }

    fn try_to_recount(self: Arc<Self>, name: DatabaseName) -> BoxFuture<'static, bool> {
        Box::pin(async move {
            let Some(quota) = self.policy.in_force().storage_quota_over(&name) else { return true };
            self.recount(&quota, vec![name]).await == Ok(true)
        })
    }

    fn wake(self: Arc<Self>, Account { tenant, database }: Account) -> BoxFuture<'static, bool> {
        let request = Request {
            name: database,
            tenant,
            caller: Caller { read_only: true, ..BOOKKEEPER },
            endpoint: Endpoint::PipelineV3,
            body: r#"{"requests":[]}"#.into(),
            idempotency_key: None,
            read: None,
            leasing: None,
        };
        Box::pin(async move { self.request(request, None).await.is_ok() })
    }

    fn recount_soon(self: Arc<Self>, name: &DatabaseName) -> BoxFuture<'static, ()> {
        let Some(quota) = self.policy.in_force().storage_quota_over(name) else {
            return std::future::ready(()).boxed();
        };
        let ((done, is_done), frontend, name) =
            (oneshot::channel::<()>(), self.clone(), name.clone());
        self.tasks.spawn(Runtime::Requests, async move {
            let (mut done, mut ended) = (Some(done), Ok(false));
            for _ in 0..REFUND_ATTEMPTS {
                ended = frontend.recount(&quota, vec![name.clone()]).await;
                drop(done.take());
                if ended == Ok(true) {
                    return;
                }
                frontend.tasks.sleep(RECOUNT_AWAITED).await;
            }
            match ended {
                // Its owner has had it raised since, and so states it again when the epoch ends.
                Ok(_) => {}
                Err(Failure::Damaged(_)) => {
                    tracing::warn!(%name, "it may count for too much until `roost tenant recount`");
                }
                Err(_) => {
                    let subject = Subject::Quota(quota.tenant, name);
                    defer(&frontend.service.backend, subject, Duration::ZERO).await;
                }
            }
        });
        Box::pin(async move { _ = self.tasks.within(RECOUNT_AWAITED, is_done).await })
    }
}

impl Frontend {
    pub async fn stored(self: &Arc<Self>, quota: &StorageQuota) -> Result<Stored, Failure> {
        let results = run(self, quota, vec![statement(READ, [text("")])]).await?;
        let [databases, bytes, _] = integers(&results[0])?;
        Ok(Stored { databases, bytes })
    }

    /// Recounts a few of the databases before their tenant is refused, for whatever the ledger was never
    /// told of. False if it is too soon for another audit.
    async fn audit(self: &Arc<Self>, quota: &StorageQuota) -> bool {
        {
            let (mut audits, now) = (self.audits.lock(), self.tasks.now());
            audits.retain(|_, began| now - *began < AUDIT_EVERY);
            if audits.contains_key(&quota.tenant) {
                return false;
            }
            audits.insert(quota.tenant.clone(), now);
        }
        let recount = async {
            let due = [DUE, ADVANCE].map(|sql| statement(sql, [integer(MEASURED_AT_ONCE as u64)]));
            let results = run(self, quota, due.into()).await?;
            self.recount(quota, names(&results[0])).await
        };
        self.tasks.within(RECOUNT_AWAITED, recount).await;
        true
    }

    /// Sets databases' charges to what they hold. Those that are asleep stay so. False if a raise
    /// for a later state kept one from being set.
    async fn recount(
        self: &Arc<Self>,
        quota: &StorageQuota,
        names: Vec<DatabaseName>,
    ) -> Result<bool, Failure> {
        let charges = join_all(names.into_iter().map(|name| self.charge_of(quota, name))).await;
        // One that is damaged must not keep the others from being mended, nor hide why they were not.
        let statements = Vec::from_iter(charges.iter().flatten().flatten().cloned());
        let failure = (charges.into_iter().filter_map(Result::err))
            .min_by_key(|failure| matches!(failure, Failure::Damaged(_)));
        let results =
            if statements.is_empty() { Vec::new() } else { run(self, quota, statements).await? };
        failure.map_or_else(|| Ok(results.iter().step_by(2).all(has_a_row)), Err)
    }

    /// The same for one page of an operator's recount. Only that may give up a damaged ledger, since
    /// the tenant has too much room until all its databases have been measured again.
    ///
    /// It measures for half of the time that is left, or until it has two, and returns how many of the `names` that made.
    pub async fn recount_page(
        self: &Arc<Self>,
        quota: &StorageQuota,
        names: Vec<DatabaseName>,
        is_first: bool,
        by: Caller,
        payer: Option<&Tenant>,
        deadline: Instant,
    ) -> Result<usize, Failure> {
        let halfway = self.tasks.now() + (deadline - self.tasks.now()) / 2;
        let mut measured = 0;
        let measure = async {
            let each = stream::iter(names.clone()).map(|name| self.charge_of(quota, name));
            let (mut each, mut charges) = (each.buffered(MEASURED_AT_ONCE), Vec::new());
            while (measured < 2 || self.tasks.now() < halfway)
                && let Some(charge) = each.try_next().await?
            {
                charges.extend(charge);
                measured += 1;
            }
            Ok(charges)
        };
        let charges = self.by(deadline, measure).await;
        let mut marks = Vec::from_iter(is_first.then(|| statement(MARK, [])));
        marks.extend(for_each_of(&names[..measured], UNMARK));
        let charges = charges.map(|charges| [marks, charges].concat());
        // The ledger is tried all the same: a damaged database cannot be restored without it.
        let statements = charges.clone().unwrap_or_else(|_| vec![statement(READ, [text("")])]);
        self.policy.authorize(by, payer)?;
        match self.by(deadline, run(self, quota, statements)).await {
            Err(Failure::Damaged(_)) => {
                self.policy.authorize(by, payer)?;
                self.delete(&Account::own(&quota.ledger()), by, None, None).await?;
                if !is_first {
                    let message =
                        "The ledger was damaged, and is now empty. Recount from the start.";
                    return Err(Failure::Damaged(message.into()));
                }
                self.by(deadline, run(self, quota, charges?)).await.map(|_| measured)
            }
            other => other.and(charges).map(|_| measured),
        }
    }

    /// Ends an operator's recount, with the names that the ledger charges for and that no page had.
    /// What it has done by the `deadline` stays done.
    pub async fn recount_unlisted(
        self: &Arc<Self>,
        quota: &StorageQuota,
        deadline: Instant,
    ) -> Result<(), Failure> {
        self.by(deadline, self.recount_marked(quota)).await
    }

    /// For a step that can be repeated.
    async fn by<T>(
        &self,
        deadline: Instant,
        step: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let ended = self.tasks.within(deadline - self.tasks.now(), Box::pin(step)).await;
        ended.unwrap_or_else(|| Err(Failure::retry("The recount did not finish in time")))
    }

    async fn recount_marked(self: &Arc<Self>, quota: &StorageQuota) -> Result<(), Failure> {
        loop {
            let marked = vec![statement(MARKED, [integer(MEASURED_AT_ONCE as u64)])];
            let left = names(&run(self, quota, marked).await?[0]);
            if left.is_empty() {
                return Ok(());
            }
            let charges = try_join_all(left.iter().map(|it| self.charge_of(quota, it.clone())));
            let [forget, unmark] = [FORGET_VERSION, UNMARK].map(|sql| for_each_of(&left, sql));
            run(self, quota, [forget, charges.await?.concat(), unmark].concat()).await?;
        }
    }

    /// The statements that set it and settle it.
    async fn charge_of(
        self: &Arc<Self>,
        quota: &StorageQuota,
        name: DatabaseName,
    ) -> Result<Vec<Value>, Failure> {
        let account = Account { tenant: quota.tenant.clone(), database: name.clone() };
        let found = self.measure(&account, Work::DESCRIBE, None).await?;
        let txid = if found.owner.is_some() { found.txid } else { Entry::LAST };
        let entry = Entry { name, bytes: charge(found.size_bytes), epoch: found.epoch, txid };
        Ok([SET, SETTLE].map(|sql| statement(sql, row(&entry))).into())
    }
}

/// Returns each statement's result. All of them can be repeated, so any failure is a reason to retry.
async fn run(
    frontend: &Arc<Frontend>,
    quota: &StorageQuota,
    mut statements: Vec<Value>,
) -> Result<Vec<Value>, Failure> {
    if let Ok(results) = send(frontend, quota, &statements).await? {
        return Ok(results);
    }
    // Most likely it is new. Sent every time, the schema would cost each request a new connection.
    statements.insert(0, json!({ "type": "sequence", "sql": SCHEMA }));
    let results = send(frontend, quota, &statements).await?;
    Ok(results.map_err(|error| unusable(&error))?.split_off(1))
}

/// The inner error is that of the first statement that failed.
async fn send(
    frontend: &Arc<Frontend>,
    quota: &StorageQuota,
    statements: &[Value],
) -> Result<Result<Vec<Value>, String>, Failure> {
    let close = json!({ "type": "close" });
    let requests: Vec<_> = statements.iter().chain([&close]).collect();
    // Its own tenant, or it could be made to wait behind the very requests that wait for it.
    let Account { tenant, database: name } = Account::own(&quota.ledger());
    let request = Request {
        name,
        tenant,
        caller: BOOKKEEPER,
        endpoint: Endpoint::PipelineV3,
        body: json!({ "requests": requests }).to_string().into(),
        idempotency_key: None,
        read: None,
        leasing: None,
    };
    let reply = frontend.request(request, None).await.map_err(|failure| match failure {
        Failure::Damaged(why) => Failure::Damaged(format!(
            "The ledger of the tenant's quota is damaged, and `roost tenant recount` makes a new one. Or: {why}"
        )),
        _ => unusable("it did not answer"),
    })?;
    let mut reply: Value =
        serde_json::from_slice(&reply.body).map_err(|it| unusable(&it.to_string()))?;
    let result = |index| match reply["results"][index].take() {
        mut ok if ok["type"] == "ok" => Ok(ok["response"]["result"].take()),
        failed => Err(failed["error"]["message"].to_string()),
    };
    Ok((0..statements.len()).map(result).collect())
}

fn unusable(why: &str) -> Failure {
    Failure::retry(format_args!("The ledger of the tenant's quota could not be used: {why}"))
}

fn row(Entry { name, bytes, epoch, txid }: &Entry) -> [Value; 3] {
    [text(name.as_str()), integer(*bytes), text(&format!("{:016x}{:016x}", epoch.0, txid.0))]
}

fn statement(sql: &str, args: impl IntoIterator<Item = Value>) -> Value {
    json!({ "type": "execute", "stmt": { "sql": sql, "args": Value::from_iter(args) } })
}

fn for_each_of(names: &[DatabaseName], sql: &str) -> Vec<Value> {
    names.iter().map(|name| statement(sql, [text(name.as_str())])).collect()
}

fn text(value: &str) -> Value {
    json!({ "type": "text", "value": value })
}

fn integer(value: u64) -> Value {
    json!({ "type": "integer", "value": value.min(i64::MAX as u64).to_string() })
}

fn names(result: &Value) -> Vec<DatabaseName> {
    let rows = result["rows"].as_array().into_iter().flatten();
    rows.filter_map(|row| row[0]["value"].as_str()?.parse().ok()).collect()
}

fn has_a_row(result: &Value) -> bool {
    result["rows"][0].is_array()
}

/// The row that [`READ`] gives.
fn integers(result: &Value) -> Result<[u64; 3], Failure> {
    let column = |index: usize| result["rows"][0][index]["value"].as_str()?.parse().ok();
    let all = || Some([column(0)?, column(1)?, column(2)?]);
    all().ok_or_else(|| unusable("it has no totals"))
}
