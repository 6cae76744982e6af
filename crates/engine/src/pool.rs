//! A database's unused connections, which keep their parsed schema and compiled statements.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::Limits;
use crate::vfs::Connection;

const MAX_CONNECTIONS: usize = 16;
/// Connections other than the last one used serve only a burst, and go soon after it.
const SPARE_IDLE: Duration = Duration::from_secs(2);

/// The most recently used is last.
#[derive(Default)]
pub struct Pool(Vec<Unused>);

pub struct Unused {
    connection: Connection,
    since: Duration,
    _slot: OwnedSemaphorePermit,
}

impl Pool {
    pub fn take(&mut self) -> Option<Connection> {
        self.0.pop().map(|unused| unused.connection)
    }

    /// Hands the connection back if there is no room for it, here or in the node's `quota`.
    pub fn put(
        &mut self,
        connection: Connection,
        now: Duration,
        quota: &Arc<Semaphore>,
    ) -> Option<Connection> {
        match quota.clone().try_acquire_owned() {
            Ok(slot) if self.0.len() < MAX_CONNECTIONS => {
                self.0.push(Unused { connection, since: now, _slot: slot });
                None
            }
            _ => Some(connection),
        }
    }

    /// Returns what expired, to be closed outside the database's lock.
    pub fn expire(&mut self, now: Duration, limits: &Limits) -> Vec<Unused> {
        let last = self.0.len().saturating_sub(1);
        let expired = self.0.iter().enumerate().take_while(|(index, unused)| {
            let limit = if *index == last { limits.connection_idle } else { SPARE_IDLE };
            now.saturating_sub(unused.since) >= limit
        });
        let count = expired.count();
        self.0.drain(..count).collect()
    }
}
