//! The way into a term's log, which bounds what a seal has to move.
//!
//! A seal reads the log's *tail*, the commits that are in no published pack yet, and writes them
//! again as a pack. All of the term's databases wait for that, so two rules keep the tail small:
//!
//! - A commit over [`MAX_INLINE_BYTES`] never enters it. Its bytes go to overflow objects, and a
//!   pointer enters once they have landed. Only that database's successor ever reads them.
//! - The tail holds what the link to the bucket moves in a few seconds, and at most
//!   [`MAX_TAIL_BYTES`]. As it fills, the larger commits are the first to wait for the next pack
//!   (dynamic thresholds, as in a switch's shared buffer).
//!
//! A commit that waits holds up the later commits of its own database, and no others.

use std::collections::VecDeque;

use roost_breaks::broken;
use roost_format::{DatabaseName, LogRecord, TxId};
use rustc_hash::FxHashSet;

/// A larger commit would slow every segment that it rode in.
pub const MAX_INLINE_BYTES: usize = 256 << 10;
/// The log bounds its hedged copies apart from this. A node at Larkspire's peak has about a tenth of this.
pub const MAX_TAIL_BYTES: usize = 64 << 20;
/// Below that, the tail may hold as much as one transfer moves in this many seconds.
const TAIL_TRANSFER_S: f64 = 4.0;
/// An empty tail must have room for the largest commit.
const MIN_TAIL_BYTES: usize = 2 * MAX_INLINE_BYTES * ROOM_PARTS;
/// A commit may take one part in this many of the room that is left.
const ROOM_PARTS: usize = 32;

/// What a seal could move in good time over a link like this node's. A link is taken to be narrow
/// until a transfer has shown otherwise.
pub(crate) fn movable_bytes(bytes_per_s: Option<f64>) -> usize {
    bytes_per_s.map_or(MIN_TAIL_BYTES, |rate| (rate * TAIL_TRANSFER_S) as usize)
}

/// `T` is the caller's tag on a commit, handed back when the commit may enter the log.
pub struct Intake<T> {
    tail_bytes: usize,
    limit_bytes: usize,
    /// In order of arrival.
    waiting: VecDeque<Waiting<T>>,
    /// The databases of those.
    held_up: FxHashSet<DatabaseName>,
}

struct Waiting<T> {
    record: LogRecord,
    tag: T,
    is_uploading: bool,
}

impl<T> Default for Intake<T> {
    fn default() -> Self {
        Self {
            tail_bytes: 0,
            limit_bytes: MIN_TAIL_BYTES,
            waiting: VecDeque::new(),
            held_up: FxHashSet::default(),
        }
    }
}

impl<T> Intake<T> {
    /// Returns the commit if it may enter the log at once. A database's commits must be offered in
    /// order. A pointer waits for [`Self::handle_uploaded`].
    pub fn offer(&mut self, record: LogRecord, tag: T) -> Option<(LogRecord, T)> {
        assert!(record.stored_bytes() <= MAX_INLINE_BYTES, "a large commit enters as a pointer");
        let is_uploading = record.overflow().is_some() && !broken!(APointerGoesFirst);
        let is_behind = self.held_up.contains(&record.name);
        if !is_uploading && !is_behind && self.take_room(&record) {
            return Some((record, tag));
        }
        self.held_up.insert(record.name.clone());
        self.waiting.push_back(Waiting { record, tag, is_uploading });
        None
    }

    /// The bucket holds all overflow objects of this commit. Returns those that may now enter, in order.
    pub fn handle_uploaded(&mut self, name: &DatabaseName, txid: TxId) -> Vec<(LogRecord, T)> {
        let is_it = |it: &&mut Waiting<T>| it.record.txid == txid && it.record.name == *name;
        self.waiting.iter_mut().filter(is_it).for_each(|it| it.is_uploading = false);
        self.release()
    }

    /// Commits of this many bytes have left the tail. Returns those that may now enter, in order.
    /// `bytes_per_s` is the speed of recent transfers.
    pub fn handle_packed(&mut self, bytes: usize, bytes_per_s: Option<f64>) -> Vec<(LogRecord, T)> {
        self.tail_bytes -= bytes;
        self.limit_bytes = movable_bytes(bytes_per_s).clamp(MIN_TAIL_BYTES, MAX_TAIL_BYTES);
        self.release()
    }

    /// Whether the next pack is worth writing before its usual time.
    pub fn is_filling_up(&self) -> bool {
        self.tail_bytes >= self.limit_bytes / 2
    }

    fn release(&mut self) -> Vec<(LogRecord, T)> {
        let mut released = Vec::new();
        self.held_up.clear();
        for waiting in std::mem::take(&mut self.waiting) {
            let Waiting { record, is_uploading, .. } = &waiting;
            if !is_uploading && !self.held_up.contains(&record.name) && self.take_room(record) {
                released.push((waiting.record, waiting.tag));
            } else {
                self.held_up.insert(record.name.clone());
                self.waiting.push_back(waiting);
            }
        }
        released
    }

    fn take_room(&mut self, record: &LogRecord) -> bool {
        let room = self.limit_bytes.saturating_sub(self.tail_bytes);
        let fits = record.stored_bytes() <= room / ROOM_PARTS;
        if fits {
            self.tail_bytes += record.stored_bytes();
        }
        fits
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::log::tests::record;

    fn txids(released: Vec<(LogRecord, ())>) -> Vec<u64> {
        released.iter().map(|(record, ())| record.txid.0).collect()
    }

    #[test]
    fn a_large_commit_holds_up_only_its_own_database_until_it_is_uploaded() {
        let mut intake = Intake::default();
        let pointer = |txid| record("a", txid, 1 << 20).split(txid).0;
        assert!(intake.offer(pointer(1), ()).is_none());
        assert!(intake.offer(record("a", 2, 100), ()).is_none());
        assert!(intake.offer(pointer(3), ()).is_none());
        assert!(intake.offer(record("b", 1, 100), ()).is_some());
        let name = "a".parse().unwrap();
        assert_eq!(txids(intake.handle_uploaded(&name, TxId(3))), [0; 0]);
        assert_eq!(txids(intake.handle_uploaded(&name, TxId(1))), [1, 2, 3]);
        assert!(intake.offer(record("a", 4, 100), ()).is_some());
    }

    #[test]
    fn a_full_tail_stops_larger_commits_first_and_a_pack_lets_them_in() {
        let (mut intake, larger) = (Intake::default(), record("a", 1, 200_000));
        intake.handle_packed(0, Some(80e6));
        let entered = std::iter::from_fn(|| intake.offer(larger.clone(), ())).count();
        assert!(intake.is_filling_up() && entered * larger.stored_bytes() <= MAX_TAIL_BYTES);
        assert!(intake.offer(record("a", 2, 100), ()).is_none());
        assert!(intake.offer(record("b", 1, 30_000), ()).is_some());
        assert_eq!(txids(intake.handle_packed(MAX_TAIL_BYTES / 2, Some(5e6))), [0; 0]);
        assert_eq!(txids(intake.handle_packed(0, Some(80e6))), [1, 2]);
    }
}
