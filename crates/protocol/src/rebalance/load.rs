//! How busy a node's request threads are, and how much of that each database is to blame for.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Instant;
use crate::scheduler::Account;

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
    pub threads: u32,
    /// The time for which those have had work, added up.
    pub busy: Duration,
    /// Requests of the node's own clients, wherever they were run.
    pub received: u64,
    /// Requests that it ran as their owner.
    pub accounts: BTreeMap<Account, Used>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Used {
    pub time: Duration,
    pub requests: u64,
}

/// What happened between two readings.
pub(super) struct Window<'a> {
    pub first: &'a Reading,
    pub last: &'a Reading,
}

impl Window<'_> {
    pub fn load(&self) -> Load {
        let threads = self.last.threads;
        let cores = self.cores(self.last.busy.saturating_sub(self.first.busy));
        Load { cores: cores.min(threads.into()), threads }
    }

    /// The cores that would leave with each account. They add up to no more than the load.
    ///
    /// Most of what a small request costs is outside its SQL, in sockets and wake-ups that are no
    /// account's alone. So the time that no meter saw is divided evenly among all requests.
    pub fn cores_by_account(&self) -> impl Iterator<Item = (&Account, f64)> {
        let (mut metered, mut requests) = (0.0, self.last.received - self.first.received);
        for (_, used) in self.used() {
            metered += self.cores(used.time);
            requests += used.requests;
        }
        let busy = self.load().cores;
        let per_request = (busy - metered).max(0.0) / requests.max(1) as f64;
        // A meter also counts slow SQL that was moved off the request threads.
        let on_threads = if metered > busy { busy / metered } else { 1.0 };
        self.used().map(move |(account, Used { time, requests })| {
            (account, self.cores(time) * on_threads + requests as f64 * per_request)
        })
    }

    fn used(&self) -> impl Iterator<Item = (&Account, Used)> {
        self.last.accounts.iter().map(|(account, last)| {
            let first = self.first.accounts.get(account).copied().unwrap_or_default();
            let time = last.time.saturating_sub(first.time);
            (account, Used { time, requests: last.requests.saturating_sub(first.requests) })
        })
    }

    fn cores(&self, time: Duration) -> f64 {
        time.div_duration_f64((self.last.at - self.first.at).max(Duration::from_millis(1)))
    }
}
