//! The record of a run: every request, what became of each attempt, and what was there at the end.
//!
//! It is kept by database, because every promise is about one database: the check needs no global
//! order, and the histories of several machines join without comparing their clocks.

mod ending;
mod file;
mod request;
mod time;

use std::collections::BTreeMap;
use std::time::Duration;

use roost_format::DatabaseName;
use serde::{Deserialize, Serialize};

pub use ending::{Ending, Endings};
pub use request::{
    Complaint, FailedAttempt, Failure, NodeNo, Op, Outcome, Request, RequestNo, Role, Seen,
};
pub use time::Time;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct History {
    /// Every database that was sent a request.
    pub databases: Vec<DatabaseHistory>,
    /// By the name of the group. Its databases are not among those above.
    pub runaways: BTreeMap<String, Endings>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DatabaseHistory {
    pub id: DatabaseId,
    pub name: DatabaseName,
    /// Indexed by [`RequestNo`].
    pub requests: Vec<Request>,
    /// In the order in which they ended.
    pub failed_attempts: Vec<FailedAttempt>,
    pub complaints: Vec<Complaint>,
    pub read_back: ReadBack,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DatabaseId {
    /// An index into the workload's groups.
    pub group: u8,
    /// Below the group's `stored` if the database was seeded.
    pub number: u32,
}

/// What a fresh fleet showed of a database after the run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ReadBack {
    NotTried,
    Failed(String),
    /// The database has no tables.
    Empty,
    Found(FinalState),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FinalState {
    /// Every write that the database holds, in commit order.
    pub ledger: Vec<LedgerEntry>,
    /// The replies to an [`Op::Recent`] and an [`Op::Scan`].
    pub recent: Seen,
    pub scan: Seen,
    /// What `PRAGMA integrity_check` said.
    pub integrity: String,
    pub size_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerEntry {
    pub request: RequestNo,
    pub epoch: u32,
}

/// A sleeper's first read and first commit, together.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Wake {
    pub due: Time,
    /// `None` if either was never answered.
    pub wait: Option<Duration>,
}

impl History {
    /// Adds the history of another part of the same load.
    pub fn join(&mut self, other: Self) {
        self.databases.extend(other.databases);
        for (group, endings) in other.runaways {
            let ours = self.runaways.entry(group).or_default();
            for (ending, count) in endings {
                *ours.entry(ending).or_default() += count;
            }
        }
    }

    /// The sizes at the end of all the databases that were touched.
    pub fn live_bytes(&self) -> u64 {
        let size = |database: &DatabaseHistory| match &database.read_back {
            ReadBack::Found(state) => state.size_bytes,
            _ => 0,
        };
        self.databases.iter().map(size).sum()
    }
}

impl DatabaseHistory {
    pub fn new(id: DatabaseId, name: DatabaseName) -> Self {
        Self {
            id,
            name,
            requests: Vec::new(),
            failed_attempts: Vec::new(),
            complaints: Vec::new(),
            read_back: ReadBack::NotTried,
        }
    }

    /// The owner that was named to the latest request to have been answered by then.
    pub fn owner_at(&self, time: Time) -> Option<NodeNo> {
        // Requests are entered as they fall due, near enough to skip most of a long history.
        let earlier =
            &self.requests[..self.requests.partition_point(|request| request.due <= time)];
        earlier.iter().rev().find_map(|request| match request.outcome {
            Outcome::Answered { owner, .. } if request.done <= time => Some(owner),
            _ => None,
        })
    }

    pub fn wakes(&self) -> impl Iterator<Item = Wake> {
        let mut steps = self.requests.iter().filter(|request| request.role == Role::Wake);
        std::iter::from_fn(move || {
            let read = steps.next()?;
            // The commit is sent only once the read has been answered.
            let commit = read.seen().and_then(|_| steps.next());
            let answered = commit.filter(|commit| commit.seen().is_some());
            Some(Wake { due: read.due, wait: answered.map(|commit| commit.done.since(read.due)) })
        })
    }
}
