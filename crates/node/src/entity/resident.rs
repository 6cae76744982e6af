//! An entity that this term owns, and what happens to each of its requests.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use roost_engine::{Database, ExecuteError, SourceError};
use roost_format::{Age, Commit, EntityName, EntityRecord, Receipt, RequestKey, TxId};
use roost_protocol::receipts::Receipts;
use tokio::sync::Notify;

use super::gate::Gate;
use super::log::Log;
use super::restore::Whole;
use crate::fleet::messages::Sql;
use crate::request::Failure;
use crate::tasks::until;
use crate::term::Term;
use crate::world::{Instant, Version};

pub(super) struct Restored {
    pub pages: Arc<Whole>,
    pub txid: TxId,
    pub age: Age,
    pub receipts: Receipts,
}

pub(super) struct Resident {
    pub name: EntityName,
    pub record: EntityRecord,
    pub version: Version,
    pub base: Arc<Whole>,
    pub database: Database,
    pub gate: Gate,
    pub log: Log,
    pub state: Mutex<State>,
    key_freed: Notify,
    woke: Instant,
    age_at_wake: Age,
}

pub(super) struct State {
    pub receipts: Receipts,
    /// A repeat that arrives while the first is still running must wait for its receipt.
    keys_running: Vec<RequestKey>,
    pub last_used: Instant,
    pub logged_bytes: usize,
}

/// A reply that may leave the node once `needs` is durable.
pub(super) struct Ungated {
    pub reply: Bytes,
    pub needs: Option<TxId>,
}

impl Resident {
    pub fn new(
        term: &Term,
        name: EntityName,
        record: EntityRecord,
        version: Version,
        restored: Restored,
    ) -> Self {
        let Restored { pages, txid, age, receipts } = restored;
        let page_count = pages.0.len() as u32;
        let now = term.tasks.now();
        let state = State { receipts, keys_running: Vec::new(), last_used: now, logged_bytes: 0 };
        Self {
            database: term.node.engine.open(
                name.clone(),
                record.epoch,
                txid,
                page_count,
                pages.clone(),
            ),
            name,
            record,
            version,
            base: pages,
            gate: Gate::new(txid),
            log: Log::default(),
            state: Mutex::new(state),
            key_freed: Notify::new(),
            woke: now,
            age_at_wake: age,
        }
    }

    pub fn age(&self, now: Instant) -> Age {
        Age(self.age_at_wake.0 + (now - self.woke))
    }

    pub fn idle_for(&self, now: Instant) -> Duration {
        now - self.state.lock().last_used
    }

    /// Runs a request, or finds its receipt, and hands whatever it committed to the log.
    pub async fn execute(
        self: &Arc<Self>,
        term: &Arc<Term>,
        sql: &Sql,
        request: &roost_engine::Request,
    ) -> Result<Ungated, Failure> {
        let _running = self.hold_key(sql.key, term.tasks.now()).await;
        let hash = xxhash_rust::xxh3::xxh3_64_with_seed(&sql.body, sql.endpoint as u64);
        if let Some(reply) = self.earlier_reply(sql.key, hash)? {
            return Ok(Ungated { reply, needs: Some(self.database.txid()) });
        }

        let executed = self.database.execute(request, u128::from_le_bytes(sql.key.0)).await?;
        let Some(write) = executed.write else {
            return Ok(Ungated { reply: executed.reply, needs: executed.saw });
        };
        let receipt = Receipt { key: sql.key, request: hash, reply: executed.reply.clone() };
        let age = self.age(term.tasks.now());
        let mut state = self.state.lock();
        let published = write.publish(|txid, changes| {
            let changes = changes.as_bytes().clone();
            state.logged_bytes += changes.len();
            state.receipts.insert(receipt.clone(), age);
            self.log.append(term, self, Commit { txid, age, receipt, changes });
        });
        let txid = published.map_err(|_| ExecuteError::Closed)?;
        Ok(Ungated { reply: executed.reply, needs: Some(txid) })
    }

    fn earlier_reply(&self, key: RequestKey, request: u64) -> Result<Option<Bytes>, Failure> {
        let found = self.state.lock().receipts.find(key);
        match found.map_err(|damage| Failure::Damaged(format!("A receipt is damaged: {damage}")))? {
            Some(receipt) if receipt.request != request => Err(Failure::BadRequest {
                code: "IDEMPOTENCY_KEY_REUSED".into(),
                message: "This Idempotency-Key was used for another request. Use a new key.".into(),
            }),
            found => Ok(found.map(|receipt| receipt.reply)),
        }
    }

    async fn hold_key(&self, key: RequestKey, now: Instant) -> HeldKey<'_> {
        until(&self.key_freed, || {
            let mut state = self.state.lock();
            state.last_used = now;
            (!state.keys_running.contains(&key)).then(|| state.keys_running.push(key))
        })
        .await;
        HeldKey { resident: self, key }
    }
}

struct HeldKey<'a> {
    resident: &'a Resident,
    key: RequestKey,
}

impl Drop for HeldKey<'_> {
    fn drop(&mut self) {
        self.resident.state.lock().keys_running.retain(|&key| key != self.key);
        self.resident.key_freed.notify_waiters();
    }
}

impl From<ExecuteError> for Failure {
    fn from(error: ExecuteError) -> Self {
        match error {
            ExecuteError::BadRequest(bad) => bad.into(),
            ExecuteError::Busy => {
                Self::overloaded("Too many requests are waiting for this database")
            }
            ExecuteError::Closed => Self::retry("The database is moving"),
            ExecuteError::Source(SourceError::Unavailable(why)) => Self::retry(why),
            ExecuteError::Source(SourceError::Damaged(why)) => Self::Damaged(why),
        }
    }
}
