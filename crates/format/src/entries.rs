//! What a commit of format 5 carries beside its pages, and the state that this folds into.
//!
//! A commit's entries take effect with its pages or not at all. An owner folds them as it commits, a
//! successor as it replays, and each checkpoint stores the result in the database's record.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Age, Disputes, IdempotencyRecord, Lease, RequestKey, TimerChange, Timers, Timestamp, TwoTimes,
    UnusedOff, Waiting, put_lease,
};

/// A new kind goes last, since a kind is stored as its position.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Entry {
    /// A grant, a release, or a renewal that a successor must know of.
    Lease(Lease),
    /// The whole new list.
    UnusedOffs(Vec<UnusedOff>),
    /// The commit's times, if they are disputed or the last commit's were.
    Times(TwoTimes),
    /// The keys of the steps that have left writes in a transaction since the last commit.
    Steps(Vec<RequestKey>),
    /// The new [`Folded::due_ms`].
    Due(Option<u64>),
    Timers(TimerChange),
}

impl Entry {
    /// What it adds to the idempotency records, with which those expire.
    pub fn records(&self) -> impl Iterator<Item = IdempotencyRecord> {
        let keys = if let Self::Steps(keys) = self { &keys[..] } else { &[] };
        keys.iter().map(|key| IdempotencyRecord::new(key.of_step(), 0, Bytes::from_static(b"{}")))
    }
}

/// When a database that was replaced for its damage lost idempotency records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostKeys {
    pub at: Timestamp,
    pub age: Age,
}

/// The result of all of a database's entries, up to its record's `txid`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Folded {
    /// In the order of their last entries.
    pub leases: Vec<Lease>,
    /// `None` until the first such entry. The list is then the one that the [life](crate::Life) has from format 4.
    pub unused_offs: Option<Vec<UnusedOff>>,
    /// Set by a replacement, which is no commit. Like the records that are left, it outlasts a deletion.
    pub lost_keys: Option<LostKeys>,
    pub disputes: Disputes,
    /// No timer or lease of the database comes due before this, in milliseconds since 1970. `None` if none will.
    pub due_ms: Option<u64>,
    pub timers: Timers,
}

impl Folded {
    pub fn apply(&mut self, entry: Entry) {
        match entry {
            Entry::Lease(lease) => {
                self.timers.handle_lease(&lease);
                put_lease(&mut self.leases, lease);
            }
            Entry::UnusedOffs(offs) => self.unused_offs = Some(offs),
            Entry::Times(times) => self.disputes.note(times),
            Entry::Steps(_) => {}
            Entry::Due(due_ms) => self.due_ms = due_ms,
            Entry::Timers(change) => self.timers.apply(&change),
        }
    }

    /// For a database whose contents are replaced. No worker's view of it holds any longer, so every fence ends.
    pub fn replace_contents(&mut self) {
        if !roost_breaks::broken!(AReplacementKeepsTheFences) {
            self.leases.clear();
            self.timers.take_back();
        }
    }

    /// For contents other than those that the database had, which `may_have` a table of timers.
    pub fn expect_timers(&mut self, may_have: bool) {
        self.timers.waiting = if may_have { Waiting::Brought } else { Waiting::NoTable };
        self.due_ms = may_have.then_some(0);
    }
}
