//! How the numbers of a fleet that is restored from a backup, or adopted as a copy, stay clear of those of its
//! original and of every other copy.
//!
//! A backup's epochs lead from the start. Its `txid`s do not, because they show how recent it is. Instead the fleet
//! draws an [`Incarnation`], and each database skips to that when it is first claimed. The `txid` that it had still
//! names that state, and those that were skipped name none. So the incarnation is part of each `txid`, and a
//! program that passes only a number is protected too.

use std::time::Duration;

use roost_breaks::broken;
use serde::{Deserialize, Serialize};

use crate::{DatabaseRecord, Epoch, Moment, Point, Span, Stored, Timestamp, TxId};

/// A backup's epochs are this far ahead of the original's. So `roost_epoch()` still fences after a
/// restore, whatever the original went on to do, and no node in the target takes a key of the original's.
/// The repair of a database can add the milliseconds since 1970 to its epoch, and this is far more.
pub const EPOCH_LEAD: u64 = 1 << 43;
/// Two years of 1,000 commits a second.
const TXID_LEAD: u64 = 1 << 36;
/// An incarnation's first `txid` is one of so many. A fleet can then be restored over 500 times in a row
/// before its `txid`s pass 2^53.
const INCARNATIONS: u64 = 1 << 44;
/// Transactions that change no page and span more than this are taken for a skip, which at worst refuses one.
const LONGEST_UNCHANGED: u64 = 1 << 24;
/// Only a repair takes a `txid` so high.
const REPAIRED_FROM: TxId = TxId(1 << 50);

/// `incarnation`: where the numbers begin in a fleet that was restored or adopted. No other fleet has one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnation {
    /// The epoch up to which its original may have had any. It is fixed before the incarnation is drawn, so an
    /// incarnation with an earlier one has only been inherited.
    pub unused_epoch: Epoch,
    /// Past that by the milliseconds since 1970, so that of two restores from one backup the later fences the earlier.
    pub first_epoch: Epoch,
    pub first_txid: TxId,
}

impl Stored for Incarnation {
    const KIND: [u8; 4] = *b"incn";
}

impl Incarnation {
    /// For a fleet that was made at this `date`, and whose original had the `inherited` one.
    pub fn drawn(
        unused_epoch: Epoch,
        date: Duration,
        inherited: Option<Self>,
        random: u64,
    ) -> Self {
        let random = if broken!(AnIncarnationIsNotDrawn) { 0 } else { random };
        let floor = inherited.map_or(0, |it| it.first_txid.0);
        Self {
            unused_epoch,
            first_epoch: Epoch(unused_epoch.0 + date.as_millis() as u64),
            first_txid: TxId(floor + TXID_LEAD + random % INCARNATIONS),
        }
    }
}

/// `home/place`: where a fleet's nodes run. A copy of its objects in another place must be adopted.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Home {
    /// Its bucket and prefix, as a URL.
    pub location: String,
    /// A hash of an address of its store.
    pub store: u64,
    /// That store's date on `home/anchor`, which is never written again.
    pub anchor_date: Option<Duration>,
}

impl Stored for Home {
    const KIND: [u8; 4] = *b"home";
}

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

    /// The `txid` to which the next claim must skip, if it must. Any claim in an incarnation counts a wake, and
    /// leaves the record at or past both of the incarnation's first numbers. So a database skips once.
    pub fn skip_due(&self, incarnation: Option<Incarnation>) -> Option<TxId> {
        let from = self.txid;
        let Some(Incarnation { first_epoch, first_txid, .. }) = incarnation else {
            // A fleet that an earlier release restored goes on as it began, and skips more for each restore.
            let lead = (self.epoch.0 / EPOCH_LEAD).saturating_mul(TXID_LEAD);
            let is_due = self.is_untouched_copy() && lead > 0 && from > TxId(0);
            return is_due.then(|| TxId(from.0.saturating_add(lead)));
        };
        if from < first_txid {
            return Some(first_txid).filter(|_| !broken!(ANewNameSkipsNothing) || from > TxId(0));
        }
        // A repair in the original has taken it past the incarnation's first.
        (self.wakes == 0 || self.epoch < first_epoch)
            .then(|| TxId(from.0.saturating_add(first_txid.0)))
    }

    /// For a claim that holds all of the database's commits, before it counts its wake.
    pub fn enter(&mut self, incarnation: Option<Incarnation>) {
        let Some(to) = self.skip_due(incarnation) else { return };
        let mut history = std::mem::take(&mut self.life.history);
        let from = Moment { txid: self.txid, at: history.written_at };
        let at = from.at + Timestamp::TICK;
        history.make_last_until(self, at);
        history.unchanged = Some((from, to));
        self.txid = to;
        // An adopted copy keeps its history, in which a gap that takes no time stands for what is skipped.
        if history.open.is_some() {
            history.replace_with(Span::new(self, at));
            history.written_at = at;
        }
        self.life.history = history;
        // The original may have granted later leases, and so ended these fences.
        self.additions_mut().into_iter().for_each(|it| it.folded.replace_contents());
        self.epoch = self.epoch.max(incarnation.map_or(Epoch(0), |it| it.first_epoch));
    }

    /// The earlier `txid`, if a skip has led from that to the record's own, and no page has changed since.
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
    to.0.saturating_sub(from.0) > LONGEST_UNCHANGED
}
