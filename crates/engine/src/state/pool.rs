//! A database's unused connections, which keep their parsed schema and compiled statements, and no page.
//!
//! A connection serves one database all its life, so nothing that SQL leaves on it can reach another.
//! What keeps the streams of that one database apart is in [`crate::context`]'s sandbox.

use std::time::Duration;

use roost_memory::{Charge, Holder, Use};
use smallvec::SmallVec;

use crate::context::Flags;
use crate::limits::Limits;
use crate::pages::History;
use crate::vfs::Connection;

/// Whatever leaves it is returned, to be freed outside the database's lock.
#[derive(Default)]
pub struct Pool {
    /// The most recently used is last. Most databases have one, and each is asked every second whether
    /// it has expired, so that one is kept inline.
    unused: SmallVec<[Unused; 1]>,
}

pub struct Unused {
    connection: Connection,
    since: Duration,
    memory: Charge,
}

impl Pool {
    pub fn take(&mut self, flags: Flags) -> Option<Connection> {
        let index = self.unused.iter().rposition(|one| one.connection.context().flags == flags)?;
        let Unused { connection, memory, .. } = self.unused.remove(index);
        connection.context().borrowed_memory = Some(memory);
        Some(connection)
    }

    /// Hands the connection back if memory is short, since keeping it only saves time.
    pub fn put(
        &mut self,
        connection: Connection,
        holder: &Holder,
        now: Duration,
    ) -> Option<Connection> {
        let bytes = connection.context().memory_bytes();
        match holder.has_plenty().then(|| holder.try_charge(Use::Databases, bytes)) {
            Some(Ok(memory)) => self.unused.push(Unused { connection, since: now, memory }),
            _ => return Some(connection),
        }
        None
    }

    /// SQLite notices a new schema when a statement runs, but would describe or reject a statement by
    /// the old one, and never notices new statistics. All the connections here have the same.
    pub fn take_outdated(&mut self, history: &History) -> Option<Self> {
        let is_current = self.unused.last()?.connection.context().is_current(history);
        (!is_current).then(|| std::mem::take(self))
    }

    pub fn expire(&mut self, now: Duration, limits: &Limits) -> Vec<Unused> {
        let has_expired = |one: &&Unused| now.saturating_sub(one.since) >= limits.connection_idle;
        let count = self.unused.iter().take_while(has_expired).count();
        Vec::from_iter(self.unused.drain(..count))
    }
}
