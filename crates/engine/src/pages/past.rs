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
//!
//! Most commits are passed by no read, and to keep a version makes the next commit copy all that it
//! changes. So a commit keeps only an [`Undo`], and the first read that needs its version makes that.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use roost_breaks::broken;
use roost_format::{PAGE_BYTES, TxId};

use super::history::{Undo, Version};

/// A read undoes commits under the database's lock. So a commit keeps its version at once if it, and those
/// since the last that did, have changed more than this. That takes about 100 µs to undo.
const MOST_UNDONE_BYTES: usize = 64 * PAGE_BYTES;

/// What it takes to read the database as it was before a commit.
#[derive(Default)]
enum Before {
    #[default]
    Unpublished,
    Undo(Undo),
    Version(Version),
}

impl Before {
    fn version(&self) -> Option<Version> {
        if let Self::Version(version) = self { Some(version.clone()) } else { None }
    }

    /// `after` is the version that the commit made.
    fn make_version(&mut self, after: &Version) -> Version {
        *self = match std::mem::take(self) {
            Self::Undo(undo) => Self::Version(undo.apply(after)),
            made => made,
        };
        self.version().expect("a commit is listed once it is published")
    }
}

/// Lets reads pass over one commit, until this is dropped or its time is up.
#[derive(Clone)]
pub struct Passable {
    before: Arc<Mutex<Before>>,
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

/// The latest commits that were passable when they were published, in order.
#[derive(Default)]
pub struct Past(VecDeque<Entry>);

struct Entry {
    txid: TxId,
    before: Weak<Mutex<Before>>,
    until: Duration,
    /// Of this commit and those before it, back to one that has kept its version.
    undone_bytes: usize,
}

impl Past {
    /// For the commit that is about to follow `head`. Reads can pass it only once it is [listed](Self::list).
    pub fn keep(&mut self, passable: &Passable, head: &Version) {
        self.trim();
        if self.undone_bytes_with(passable) > MOST_UNDONE_BYTES {
            *passable.before.lock() = Before::Version(head.clone());
        }
    }

    fn undone_bytes_with(&self, passable: &Passable) -> usize {
        self.0.back().map_or(0, |last| last.undone_bytes) + passable.bytes.max(PAGE_BYTES)
    }

    pub fn list(&mut self, txid: TxId, passable: &Passable, undo: Undo) {
        let mut undone_bytes = 0;
        if let before @ Before::Unpublished = &mut *passable.before.lock() {
            (*before, undone_bytes) = (Before::Undo(undo), self.undone_bytes_with(passable));
        }
        let (before, until) = (Arc::downgrade(&passable.before), passable.until);
        if broken!(ReadsPassOverDurableCommits) || broken!(ALookPassesOverItsCommit) {
            // Or the end of the commit's request would hide most of either bug.
            std::mem::forget(passable.clone());
        }
        self.0.push_back(Entry { txid, before, until, undone_bytes });
    }

    /// The version for a read, unless that is `head` itself.
    pub fn oldest(&self, head: &Version, durable: TxId, now: Duration) -> Option<Version> {
        let may_pass = |&(entry, txid): &(&Entry, u64)| {
            entry.txid == TxId(txid)
                && (entry.txid > durable || broken!(ReadsPassOverDurableCommits))
                && (now < entry.until || broken!(ALookPassesOverItsCommit))
                && entry.before.strong_count() > 0
        };
        let newest_first = self.0.iter().rev().zip((0..=head.txid.0).rev());
        self.version_before(self.0.len() - newest_first.take_while(may_pass).count(), head)
    }

    /// Before `head` gets a new base, which may hold commits that are listed here. The version before
    /// the latest keeps the old base, and any older one is made from that.
    pub fn handle_rebase(&self, head: &Version) {
        if self.0.back().is_some_and(|latest| latest.txid == head.txid) {
            self.version_before(self.0.len() - 1, head);
        }
    }

    /// The entries from `first` on are all the commits up to `head`. If the request of one has just
    /// ended, the version is a later one.
    fn version_before(&self, first: usize, head: &Version) -> Option<Version> {
        let (mut unmade, mut made) = (Vec::new(), None);
        for entry in self.0.range(first..) {
            let Some(before) = entry.before.upgrade() else {
                unmade.clear();
                continue;
            };
            made = before.lock().version();
            if made.is_some() {
                break;
            }
            unmade.push(before);
        }
        unmade.iter().rfold(made, |after, before| {
            Some(before.lock().make_version(after.as_ref().unwrap_or(head)))
        })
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
