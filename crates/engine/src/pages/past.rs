//! The versions from just before the commits that are not durable yet, so that a read need not wait for those.
//!
//! A commit that nobody has been told of is concurrent with a read, which may be ordered before it. So a
//! read runs on the oldest version for which every later commit passes these tests, all of which are
//! made after the read arrived:
//!
//! - **It is not durable.** Nothing that was computed from a commit leaves the node before it is. So
//!   the version has every acknowledged write, a stream's own included, and all that any reply has shown.
//! - **Its sender cannot have been told to look.** After a 504 a client may read to learn the outcome, and
//!   what it does not find must never appear. A router sends a 504 only after its call's deadline.
//! - **Its request still waits for it.** That request holds the version, and pays for it.
//! - **It changed neither schema nor statistics.** A connection knows only the newest of those.
//!
//! Only a request that SQLite finds to be all queries keeps such a version. Any other is run again on
//! the newest, so a write never rests on an older read. `journal/passing-reads.md` has the alternatives.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use roost_breaks::broken;
use roost_format::TxId;

use super::history::Version;

/// Lets reads pass over one commit, until this is dropped or its time is up.
#[derive(Clone)]
pub struct Passable {
    before: Arc<OnceLock<Version>>,
    until: Duration,
    bytes: usize,
}

impl Passable {
    pub(crate) fn new(until: Duration, bytes: usize) -> Self {
        Self { before: Arc::default(), until, bytes }
    }

    /// The most that it keeps in memory: the pages that its commit has replaced.
    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

/// The database as it was before a commit.
pub struct Earlier(Arc<OnceLock<Version>>);

impl Earlier {
    pub(super) fn version(&self) -> &Version {
        self.0.get().expect("it is set before it is listed")
    }
}

/// The latest commits that were passable when they were published, in order.
#[derive(Default)]
pub struct Past(VecDeque<Entry>);

struct Entry {
    txid: TxId,
    before: Weak<OnceLock<Version>>,
    until: Duration,
}

impl Past {
    /// For the commit that is about to follow `head`. Reads can pass it only once it is [listed](Self::list).
    pub fn keep(passable: &Passable, head: &Version) {
        passable.before.get_or_init(|| head.clone());
    }

    pub fn list(&mut self, txid: TxId, passable: &Passable) {
        self.trim();
        let (before, until) = (Arc::downgrade(&passable.before), passable.until);
        if broken!(ReadsPassOverDurableCommits) || broken!(ALookPassesOverItsCommit) {
            // Or the end of the commit's request would hide most of either bug.
            std::mem::forget(passable.clone());
        }
        self.0.push_back(Entry { txid, before, until });
    }

    /// The version for a read, unless that is `head` itself.
    pub fn oldest(&self, head: TxId, durable: TxId, now: Duration) -> Option<Earlier> {
        let may_pass = |&(entry, txid): &(&Entry, u64)| {
            entry.txid == TxId(txid)
                && (entry.txid > durable || broken!(ReadsPassOverDurableCommits))
                && (now < entry.until || broken!(ALookPassesOverItsCommit))
                && entry.before.strong_count() > 0
        };
        let passed = self.0.iter().rev().zip((0..=head.0).rev()).take_while(may_pass).count();
        self.0.range(self.0.len() - passed..).find_map(|it| it.before.upgrade()).map(Earlier)
    }

    /// Forgets the commits whose requests have ended.
    pub fn trim(&mut self) {
        while self.0.pop_front_if(|entry| entry.before.strong_count() == 0).is_some() {}
    }

    /// The same, and gives back the room that a burst has taken.
    pub fn shrink(&mut self) {
        self.trim();
        self.0.shrink_to(2 * self.0.len());
    }
}
