//! A database's unused connections, which keep their parsed schema and compiled statements, and no page.
//!
//! A connection serves one database all its life, so nothing that SQL leaves on it can reach another.
//! What keeps the streams of that one database apart is in [`crate::sql`]'s sandbox.

use std::sync::Arc;
use std::time::Duration;

use smallvec::SmallVec;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::Limits;
use crate::pages::History;
use crate::sql::Flags;
use crate::vfs::Connection;

/// Every request that waits holds a connection. If a backlog did not fit, its connections would be
/// closed and opened again just when the node has least time for that.
const MAX_SLOTS: usize = 1024;
/// A connection takes one more slot for each so much that it weighs.
const SLOT_BYTES: usize = 256 << 10;

/// Whatever leaves it is returned, to be freed outside the database's lock.
#[derive(Default)]
pub struct Pool {
    /// The most recently used is last. Most databases have one, and each is asked every second whether
    /// it has expired, so that one is kept inline.
    unused: SmallVec<[Unused; 1]>,
    slots: usize,
}

pub struct Unused {
    connection: Connection,
    since: Duration,
    slots: OwnedSemaphorePermit,
}

impl Pool {
    pub fn take(&mut self, flags: Flags) -> Option<Connection> {
        let index = self.unused.iter().rposition(|one| one.connection.context().flags == flags)?;
        let taken = self.unused.remove(index);
        self.slots -= taken.slots.num_permits();
        Some(taken.connection)
    }

    /// Hands the connection back if there is no room for it, here or in the node's `quota`.
    pub fn put(
        &mut self,
        connection: Connection,
        quota: &Arc<Semaphore>,
        now: Duration,
    ) -> Option<Connection> {
        let wanted = 1 + connection.context().weight_bytes / SLOT_BYTES;
        match quota.clone().try_acquire_many_owned(wanted as u32) {
            Ok(slots) if self.slots + wanted <= MAX_SLOTS => {
                self.slots += wanted;
                self.unused.push(Unused { connection, since: now, slots });
                None
            }
            _ => Some(connection),
        }
    }

    /// SQLite notices a new schema when a statement runs, but would describe or reject a statement by
    /// the old one. All the connections here have the same.
    pub fn take_outdated(&mut self, history: &History) -> Option<Self> {
        let schema = self.unused.last()?.connection.context().schema;
        (!history.has_schema(schema)).then(|| std::mem::take(self))
    }

    pub fn expire(&mut self, now: Duration, limits: &Limits) -> Vec<Unused> {
        let has_expired = |one: &&Unused| now.saturating_sub(one.since) >= limits.connection_idle;
        let count = self.unused.iter().take_while(has_expired).count();
        let expired = Vec::from_iter(self.unused.drain(..count));
        self.slots -= expired.iter().map(|one| one.slots.num_permits()).sum::<usize>();
        expired
    }
}
