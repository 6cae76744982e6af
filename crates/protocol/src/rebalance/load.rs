//! How busy a node's threads are and how full its memory is, and how much of that each database is to blame for.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Passed;
use crate::Instant;
use crate::scheduler::Account;

/// Each is balanced apart. Slow SQL has a lower priority, so a node that is full of it still has
/// room for short requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pool {
    Requests,
    Offload,
    /// What open databases hold. It is given in cores too, as the same part of the node's threads.
    Memory,
}

impl Pool {
    pub const ALL: [Self; 3] = [Self::Requests, Self::Offload, Self::Memory];
}

/// By [`Pool`].
pub type Loads = [Load; 3];

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Load {
    /// How many of the threads were at work, on average.
    pub cores: f64,
    pub threads: u32,
}

impl Load {
    pub fn utilization(self) -> f64 {
        self.cores / f64::from(self.threads.max(1))
    }

    #[must_use]
    pub(super) fn plus(self, cores: f64) -> Self {
        Self { cores: self.cores + cores, ..self }
    }
}

/// A node's counters at one moment.
#[derive(Clone, Debug, Default)]
pub struct Reading {
    pub at: Instant,
    /// In each pool.
    pub threads: u32,
    /// The time for which the request threads have had work, added up.
    pub busy: Duration,
    /// Requests of the node's own clients, wherever they were run.
    pub received: u64,
    /// Requests that it ran as their owner.
    pub accounts: BTreeMap<Account, Used>,
    /// The bytes that each open database holds, and those that more of them could.
    pub open_databases: Vec<(Account, usize)>,
    pub free_bytes: usize,
    pub passed: Passed,
    /// A move sends a database over both nodes' links, so such a node takes none, and gives only if it lags.
    pub is_link_full: bool,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Used {
    /// By [`Pool`] of threads.
    pub time: [Duration; 2],
    pub requests: u64,
}

/// What happened in one pool between two readings.
pub(super) struct Window<'a> {
    pub first: &'a Reading,
    pub last: &'a Reading,
    pub pool: Pool,
}

impl Window<'_> {
    pub fn load(&self) -> Load {
        let threads = self.last.threads;
        let cores = match self.pool {
            Pool::Requests => self.cores(self.first.busy, self.last.busy),
            // All that runs there is metered.
            Pool::Offload | Pool::Memory => self.metered().map(|(_, cores, _)| cores).sum(),
        };
        Load { cores: cores.min(threads.into()), threads }
    }

    /// The cores that would leave with each account.
    ///
    /// Most of what a small request costs is outside its SQL, in sockets and wake-ups that are no
    /// account's alone. So the time that no meter saw is divided evenly among all requests.
    pub fn cores_by_account(&self) -> impl Iterator<Item = (&Account, f64)> {
        let (mut unmetered, mut requests) =
            (self.load().cores, self.last.received - self.first.received);
        for (_, its_cores, its_requests) in self.metered() {
            unmetered -= its_cores;
            requests += its_requests;
        }
        let each = unmetered.max(0.0) / requests.max(1) as f64;
        self.metered().map(move |(account, cores, count)| (account, cores + count as f64 * each))
    }

    /// Each account's cores and requests.
    fn metered(&self) -> Box<dyn Iterator<Item = (&Account, f64, u64)> + '_> {
        let Reading { threads, accounts, open_databases, free_bytes, .. } = self.last;
        if self.pool == Pool::Memory {
            let room = free_bytes + open_databases.iter().map(|(_, bytes)| bytes).sum::<usize>();
            let cores = move |bytes: usize| f64::from(*threads) * bytes as f64 / room.max(1) as f64;
            return Box::new(open_databases.iter().map(move |(it, bytes)| (it, cores(*bytes), 0)));
        }
        let pool = self.pool as usize;
        Box::new(accounts.iter().map(move |(account, last)| {
            let first = self.first.accounts.get(account).copied().unwrap_or_default();
            let requests = last.requests.saturating_sub(first.requests);
            (account, self.cores(first.time[pool], last.time[pool]), requests)
        }))
    }

    fn cores(&self, first: Duration, last: Duration) -> f64 {
        let time = last.saturating_sub(first);
        time.div_duration_f64((self.last.at - self.first.at).max(Duration::from_millis(1)))
    }
}
