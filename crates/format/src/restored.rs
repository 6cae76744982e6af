//! How the numbers of a fleet that is restored from a backup stay clear of those that its original went on to give.
//!
//! A backup's epochs lead from the start. Its `txid`s do not, because they show how recent it is. So a database's
//! first claim in the restored fleet skips some. The backup's own `txid` still names that state, and those that
//! were skipped name none.

use crate::{DatabaseRecord, Epoch, Moment, Point, TxId};

/// A backup's epochs are this far ahead of the original's. So `roost_epoch()` still fences after a
/// restore, whatever the original went on to do, and no node in the target takes a key of the original's.
/// The repair of a database can add the milliseconds since 1970 to its epoch, and this is far more.
pub const EPOCH_LEAD: u64 = 1 << 43;
/// Half of it is a year of 1,000 commits a second.
const TXID_LEAD: u64 = 1 << 36;
/// Only a repair takes a `txid` so high.
const REPAIRED_FROM: TxId = TxId(1 << 50);

impl DatabaseRecord {
    /// Whether a backup or a conversion wrote it, and no node has claimed it. A repair's counts no claim either.
    pub fn is_untouched_copy(&self) -> bool {
        self.wakes == 0 && (self.replaced < self.txid || self.txid < REPAIRED_FROM)
    }

    /// Whether a backup wrote this [untouched copy](Self::is_untouched_copy) for the fleet whose names begin
    /// after the `first` epoch. Earlier releases' backups do not say, and have zero there.
    pub fn is_made_for(&self, first: Epoch) -> bool {
        self.serial > 0 && self.serial == first.0
    }

    /// For a claim. It changes only a backup's [untouched copy](Self::is_untouched_copy).
    ///
    /// The original may have been restored too, and have skipped from this same `txid` after the backup.
    /// So each restore skips more than the one before.
    pub fn skip_txids_if_restored(&mut self) {
        let (from, restores) = (self.txid, self.epoch.0 / EPOCH_LEAD);
        if !self.is_untouched_copy() || restores == 0 || from == TxId(0) {
            return;
        }
        let to = TxId(from.0.saturating_add(restores * TXID_LEAD));
        if let Some(history) = self.history_mut().filter(|it| it.oldest().is_none()) {
            history.unchanged = Some((Moment { txid: from, at: history.written_at }, to));
            self.txid = to;
        }
    }

    /// The backup's `txid`, if a skip has led from that to the record's own, and no page has changed since.
    pub fn skipped_from(&self) -> Option<TxId> {
        let (since, until) = self.history().unchanged?;
        (until == self.txid && is_across_a_skip(since.txid, until)).then_some(since.txid)
    }
}

impl Point {
    /// Whether it names the state that a database has had from `since` up to the transaction `until`.
    pub fn is_within(self, since: Moment, until: TxId) -> bool {
        let is_skipped =
            matches!(self, Self::TxId(it) if it > since.txid && is_across_a_skip(it, until));
        self.includes(since) && !is_skipped
    }
}

fn is_across_a_skip(from: TxId, to: TxId) -> bool {
    to.0.saturating_sub(from.0) > TXID_LEAD / 2
}
