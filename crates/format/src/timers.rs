//! What a database's record keeps about its timers. The timers themselves are the rows of a table, and
//! `roost_protocol::timers` has the rules.

use serde::{Deserialize, Serialize};

use crate::{GrantId, Lease, Tenure};

/// The table's name, which is also the name in a timer's fence.
pub const TIMERS_TABLE: &str = "roost_timers";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timers {
    pub waiting: Waiting,
    pub handouts: Vec<Handout>,
}

/// What is known of the rows that have no [`Handout`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Waiting {
    /// No commit of format 5 has looked. The next that changes a page will.
    #[default]
    Unread,
    /// The same, for a table that came with an import, a fork or a restore. Any of its rows may be due.
    Brought,
    NoTable,
    Nothing,
    /// The earliest is due then, in milliseconds since 1970.
    From(u64),
}

/// The latest time that a timer, or a lease that has lapsed, was given to a worker.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handout {
    pub name: Box<str>,
    pub of: Handed,
    /// That of the worker's fence.
    pub grant: GrantId,
    /// From 1.
    pub attempt: u32,
    /// The worker has it until then, in milliseconds since 1970.
    pub until_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Handed {
    /// With a hash of its values.
    Row(u64),
    /// With the grant that had lapsed.
    Lease(GrantId),
}

/// What one commit does to [`Timers`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimerChange {
    pub waiting: Waiting,
    pub ended: Vec<GrantId>,
    pub given: Vec<Handout>,
}

impl Handout {
    pub fn is_of_a_row(&self) -> bool {
        matches!(self.of, Handed::Row(_))
    }
}

impl Timers {
    pub fn apply(&mut self, change: &TimerChange) {
        self.waiting = change.waiting;
        self.handouts.retain(|it| !change.ended.contains(&it.grant));
        self.handouts.extend(change.given.iter().cloned());
    }

    /// A release ends a run, and with it the count of its attempts.
    pub fn handle_lease(&mut self, lease: &Lease) {
        if lease.tenure == Tenure::Released {
            self.handouts.retain(|it| it.is_of_a_row() || *it.name != *lease.fence.name.as_str());
        }
    }

    /// Ends every fence. The rows that had one are waiting again.
    pub fn take_back(&mut self) {
        if std::mem::take(&mut self.handouts).iter().any(Handout::is_of_a_row) {
            self.waiting = Waiting::Brought;
        }
    }
}
