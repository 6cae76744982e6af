//! Unused connections, which keep their parsed schema and compiled statements, and no page.
//!
//! The databases that have the same [`Schema`] share one pool. Most of a node's entities belong to a
//! few applications, so a request usually gets a connection that is still in the processor's cache.

use std::sync::Arc;
use std::thread::{self, ThreadId};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::Limits;
use crate::registry::Registry;
use crate::sql::{Flags, Schema};
use crate::vfs::Connection;

/// Every request that waits holds a connection. If a backlog did not fit, its connections would be
/// closed and opened again just when the node has least time for that.
const MAX_CONNECTIONS: usize = 1024;
/// A connection counts as one more for each so much that it weighs.
const SLOT_BYTES: usize = 256 << 10;
/// How far a thread looks for a connection that is in its own processor's cache.
const MAX_PASSED_OVER: usize = 16;

/// All the pools of a node. Each lasts as long as some database holds it.
pub struct Pools {
    by_schema: Registry<Schema, Pool>,
    quota: Arc<Semaphore>,
}

impl Pools {
    pub fn new(limits: &Limits) -> Arc<Self> {
        let quota = Arc::new(Semaphore::new(limits.pooled_connections_per_node));
        Arc::new(Self { by_schema: Registry::new(), quota })
    }

    pub fn of(self: &Arc<Self>, schema: Schema) -> Arc<Pool> {
        self.by_schema.get_or_make(&schema, || {
            let (unused, quota) = (Mutex::default(), Arc::new(Semaphore::new(MAX_CONNECTIONS)));
            Pool { schema, unused, quota, pools: self.clone() }
        })
    }
}

pub struct Pool {
    pub schema: Schema,
    /// The most recently used is last.
    unused: Mutex<Vec<Unused>>,
    quota: Arc<Semaphore>,
    pools: Arc<Pools>,
}

pub struct Unused {
    connection: Connection,
    flags: Flags,
    since: Duration,
    last_user: ThreadId,
    _slots: [OwnedSemaphorePermit; 2],
}

impl Pool {
    pub fn take(&self, flags: Flags) -> Option<Connection> {
        let (this_thread, mut unused) = (thread::current().id(), self.unused.lock());
        let mut fitting = (0..unused.len()).rev().filter(|&index| unused[index].flags == flags);
        let latest = fitting.clone().next()?;
        let mut recent = fitting.by_ref().take(MAX_PASSED_OVER);
        let own = recent.find(|&index| unused[index].last_user == this_thread);
        Some(unused.remove(own.unwrap_or(latest)).connection)
    }

    /// Hands the connection back if there is no room for it, here or in the node's quota.
    pub fn put(&self, connection: Connection, now: Duration) -> Option<Connection> {
        let slots = 1 + (connection.context().weight_bytes / SLOT_BYTES) as u32;
        let draw = |quota: &Arc<Semaphore>| quota.clone().try_acquire_many_owned(slots);
        match (draw(&self.quota), draw(&self.pools.quota)) {
            (Ok(own), Ok(nodes)) => {
                let (last_user, _slots) = (thread::current().id(), [own, nodes]);
                let flags = connection.context().flags;
                self.unused.lock().push(Unused {
                    connection,
                    flags,
                    since: now,
                    last_user,
                    _slots,
                });
                None
            }
            _ => Some(connection),
        }
    }

    /// Returns what expired, to be closed outside the database's lock.
    pub fn expire(&self, now: Duration, limits: &Limits) -> Vec<Unused> {
        let mut unused = self.unused.lock();
        let has_expired = |one: &&Unused| now.saturating_sub(one.since) >= limits.connection_idle;
        let count = unused.iter().take_while(has_expired).count();
        unused.drain(..count).collect()
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        self.pools.by_schema.forget(&self.schema);
    }
}
