//! The databases that a failover is bringing here, whose reads go ahead of other clients'.
//!
//! A failover queues thousands of reads of records at once. If each later read of a database joined the
//! back of that queue, none would be served until nearly all were, and each would wait for the queue two
//! or three times over. So a database waits once, for its record, and what has been begun is finished first.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roost_format::DatabaseName;
use roost_protocol::scheduler::Account;
use roost_protocol::scheduler::tuning::bucket::BACKLOG_TIME;
use rustc_hash::FxHashSet;

use super::Storage;
use crate::runtime::purpose::Purpose;
use crate::world::{Instant, Runtime};

/// A failover's queue may empty for a moment while its clients pause between attempts.
const CROWDED_FOR: Duration = Duration::from_secs(5);
/// While reads are queued, a database that is back keeps its precedence for up to this long. A page that it
/// misses would otherwise wait behind the records of all the others, and so would its writers.
const LONGEST_PRECEDENCE: Duration = Duration::from_secs(20);

pub(super) type Inherited = Mutex<Arrivals>;

#[derive(Default)]
pub(super) struct Arrivals {
    names: FxHashSet<DatabaseName>,
    /// Until then, more of them are taken to be waiting for the bucket.
    crowded_until: Instant,
}

/// A database's reads go ahead while this is kept, and then for at least as long as its backlog should take.
pub(crate) struct Precedence {
    storage: Arc<Storage>,
    name: DatabaseName,
}

impl Drop for Precedence {
    fn drop(&mut self) {
        let (storage, name) = (self.storage.clone(), self.name.clone());
        self.storage.tasks.spawn(Runtime::Background, async move {
            let Storage { tasks, store, .. } = &*storage;
            let end = tasks.now() + LONGEST_PRECEDENCE;
            tasks.sleep(BACKLOG_TIME).await;
            while tasks.now() < end && !store.wait_for_reads().is_zero() {
                tasks.sleep(BACKLOG_TIME).await;
            }
            storage.inherited.lock().names.remove(&name);
        });
    }
}

impl Storage {
    /// Only for a database whose owner has died, which no tenant can bring about.
    pub fn give_precedence(self: &Arc<Self>, name: &DatabaseName) -> Precedence {
        let is_crowded =
            self.store.reads.clients_waiting() + self.store.writes.clients_waiting() > 0;
        let mut arrivals = self.inherited.lock();
        arrivals.names.insert(name.clone());
        if is_crowded {
            arrivals.crowded_until = self.tasks.now() + CROWDED_FOR;
        }
        Precedence { storage: self.clone(), name: name.clone() }
    }

    pub fn is_inheriting(&self) -> bool {
        !self.inherited.lock().names.is_empty()
    }

    /// Returns once no failover has clients waiting here for the bucket. Work that can wait would
    /// otherwise take a fifth of their turns.
    pub async fn after_failovers(&self) {
        while self.tasks.now() < self.inherited.lock().crowded_until {
            self.tasks.sleep_about(BACKLOG_TIME).await;
        }
    }

    /// The purpose of a read that a client of `account` is waiting for.
    pub(super) fn for_client<'a>(&self, account: &'a Account) -> Purpose<'a> {
        let is_inherited = self.inherited.lock().names.contains(&account.database);
        if is_inherited { Purpose::Recovery(account) } else { Purpose::Client(account) }
    }

    /// Waits for the token of such a read, so that what to read can be decided when it is sent.
    pub(super) async fn wait_to_read<'a>(&self, account: &'a Account) -> Purpose<'a> {
        self.store.wait_to_read(self.for_client(account).priority(), account).await
    }
}
