//! `index/`: which databases have changed, in order, and when each next has a timer due.
//!
//! The index is a chain of numbered [`Batch`]es, and a [`Head`] that says how far the chain reaches. The feed is the
//! batches' changes. Their timers are folded into a [table](crate::table) in the head, which is in order of time.
//! The head is created before `fleet` bears format 5, and names every batch, so whatever is missing is damage.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::envelope::{Format, parse, unwrap, wrap};
use crate::table::{Row, Rows, Run, RunId, RunWriter, Table, pack, raise_in, unpack};
use crate::{Damage, DatabaseName, DatabaseRecord, Stored, Timestamp, TxId};

const VERSION: u8 = Format::V5 as u8;
const EXTENT: [u8; 4] = *b"iext";
const CONTENTS: [u8; 4] = *b"icon";
const TIMERS: [u8; 4] = *b"itim";
/// Batches expire in so many steps of the time for which they are kept.
const EXPIRY_STEPS: u32 = 8;

/// A durable state of a database.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Change {
    pub txid: TxId,
    /// The name then stood for no database.
    pub is_deleted: bool,
}

impl Row for Change {
    type Key = DatabaseName;
    const BLOCK: [u8; 4] = *b"ichg";
    /// So that [`Contents::BYTES`] hold a batch's index.
    const MOST_BLOCKS: u64 = 256;

    fn raise(self, other: Self) -> Self {
        self.max(other)
    }
}

/// A time in milliseconds since 1970, and a database.
pub type TimerKey = (u64, DatabaseName);

/// A key's time was when its database was next due, as of a durable transaction. Or else it is *cleared*: whatever
/// said so up to that transaction is out of date. A time is cleared only in one batch with what takes its place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Timer {
    pub txid: TxId,
    pub is_cleared: bool,
}

impl Row for Timer {
    type Key = TimerKey;
    const BLOCK: [u8; 4] = *b"iblk";

    fn raise(self, other: Self) -> Self {
        self.max(other)
    }

    fn is_tombstone(self) -> bool {
        self.is_cleared
    }
}

/// A database's earliest due time after a transaction, and one that the index may have from before.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rescheduling {
    pub txid: TxId,
    pub from_ms: Option<u64>,
    pub to_ms: Option<u64>,
}

impl Rescheduling {
    /// For the transaction itself. What it clears is from before it, so it never clears what a look has found since.
    pub fn rows(self, name: &DatabaseName) -> impl Iterator<Item = (TimerKey, Timer)> {
        let from_ms = self.from_ms.filter(|_| self.from_ms != self.to_ms);
        Self { from_ms, ..self }.rows_clearing(name, TxId(self.txid.0.saturating_sub(1)))
    }

    /// For a look at the database. Two looks at one transaction may differ, so each clears only an earlier time than
    /// its own. Otherwise they could clear each other's.
    pub fn rows_of_a_look(self, name: &DatabaseName) -> impl Iterator<Item = (TimerKey, Timer)> {
        let from_ms = self.from_ms.filter(|&from| self.to_ms.is_none_or(|to| from < to));
        Self { from_ms, ..self }.rows_clearing(name, self.txid)
    }

    fn rows_clearing(
        self,
        name: &DatabaseName,
        up_to: TxId,
    ) -> impl Iterator<Item = (TimerKey, Timer)> {
        let row = |due_ms, txid, is_cleared| ((due_ms, name.clone()), Timer { txid, is_cleared });
        let cleared = self.from_ms.map(|it| row(it, up_to, true));
        cleared.into_iter().chain(self.to_ms.map(|it| row(it, self.txid, false)))
    }
}

/// The names that begin with a prefix, or the one name that equals it.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Names {
    pub prefix: String,
    pub is_exact: bool,
}

impl Names {
    /// They all sort from the prefix up to this, and no others do.
    pub fn last(&self) -> String {
        format!("{}{}", self.prefix, if self.is_exact { "" } else { "\x7f" })
    }
}

/// What is to enter the index. It is an envelope between nodes, and [an object](Self::object) in the bucket.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    /// In no order, and with repeats, until it is [tidied](Self::tidy).
    pub changes: Vec<(DatabaseName, Change)>,
    pub timers: Rows<Timer>,
}

impl Stored for Batch {
    const KIND: [u8; 4] = *b"ibat";
}

impl Batch {
    /// For a record that has been in the bucket. `earlier_ms` is a due time that the database had before.
    ///
    /// If its timers are [unread](DatabaseRecord::has_unread_timers) and it `may_have_timers`, it is due at once, so
    /// that a worker's look reads them.
    pub fn of_record(
        record: &DatabaseRecord,
        earlier_ms: Option<u64>,
        may_have_timers: bool,
    ) -> Self {
        let (mut batch, txid) = (Self::default(), record.txid);
        if txid > TxId(0) {
            let is_deleted = !record.exists_with(record.page_count);
            batch.add_change(&record.name, Change { txid, is_deleted });
        }
        let to_ms =
            if may_have_timers && record.has_unread_timers() { Some(0) } else { record.due_ms() };
        batch.add_timers(Rescheduling { txid, from_ms: earlier_ms, to_ms }.rows(&record.name));
        batch
    }

    pub fn is_empty(&self) -> bool {
        self.changes.is_empty() && self.timers.is_empty()
    }

    pub fn add_change(&mut self, name: &DatabaseName, change: Change) {
        self.changes.extend((!name.is_internal()).then(|| (name.clone(), change)));
    }

    pub fn add_timers(&mut self, rows: impl IntoIterator<Item = (TimerKey, Timer)>) {
        rows.into_iter().for_each(|(key, timer)| raise_in(&mut self.timers, key, timer));
    }

    /// A large batch is tidied before it grows, so it takes room in proportion to its names, and not to their commits.
    pub fn add(&mut self, mut other: Self) {
        const UNTIDY_CHANGES: usize = 1 << 17;
        let count = self.changes.len() + other.changes.len();
        if count > self.changes.capacity().max(UNTIDY_CHANGES) {
            self.tidy();
            self.changes.reserve(self.changes.len());
        }
        self.changes.append(&mut other.changes);
        self.add_timers(other.timers);
    }

    /// Sorts the changes by name, and keeps the latest of each.
    pub fn tidy(&mut self) {
        self.changes.sort_by(|a, b| a.0.cmp(&b.0).then(b.1.cmp(&a.1)));
        self.changes.dedup_by(|later, first| later.0 == first.0);
    }

    /// It must be tidy. The id has the batch's number as its revision.
    ///
    /// ```text
    /// length: u32 | Contents, in an envelope | the blocks of a run of changes | the timers, in an envelope
    /// ```
    pub fn object(&self, id: RunId) -> Bytes {
        let mut writer = RunWriter::new(id, self.changes.len() as u64);
        self.changes.iter().for_each(|(name, change)| writer.push(name.clone(), *change));
        let ((run, blocks), timers) = (writer.finish(), pack(TIMERS, &(id, &self.timers)));
        let contents = wrap(CONTENTS, VERSION, &(run, timers.len() as u32));
        [&(contents.len() as u32).to_le_bytes()[..], &contents, &blocks, &timers].concat().into()
    }
}

/// Where the parts of a stored batch lie.
#[derive(Debug)]
pub struct Contents {
    pub changes: Run<Change>,
    /// Where that run's bytes begin.
    offset: u64,
    timers_bytes: u32,
}

impl Contents {
    /// This much of a batch holds them.
    pub const BYTES: u64 = 64 << 10;

    pub fn of(number: u64, start: &[u8]) -> Result<Self, Damage> {
        let (length, rest) = start.split_first_chunk().ok_or(Damage::Malformed)?;
        let envelope = rest.get(..u32::from_le_bytes(*length) as usize).ok_or(Damage::Malformed)?;
        let (changes, timers_bytes): (Run<Change>, _) = unwrap(CONTENTS, VERSION, envelope)?;
        if changes.id.revision != number {
            return Err(Damage::Misplaced);
        }
        let offset = (length.len() + envelope.len()) as u64;
        let is_sound = changes.is_sound();
        is_sound.then_some(Self { changes, offset, timers_bytes }).ok_or(Damage::Malformed)
    }

    pub fn block_place(&self, block: usize) -> std::ops::Range<u64> {
        let place = self.changes.place(block);
        self.offset + place.start..self.offset + place.end
    }

    pub fn timers_place(&self) -> std::ops::Range<u64> {
        let last = self.changes.block_count().checked_sub(1);
        let start = last.map_or(self.offset, |block| self.block_place(block).end);
        start..start + u64::from(self.timers_bytes)
    }

    pub fn timers(&self, bytes: &[u8]) -> Result<Rows<Timer>, Damage> {
        let (id, timers): (RunId, _) = unpack(TIMERS, bytes)?;
        (id == self.changes.id).then_some(timers).ok_or(Damage::Misplaced)
    }
}

/// Which batches there are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// Drawn when the chain begins, so that no cursor of another chain passes for one of this.
    pub chain: u64,
    /// Those before it have expired.
    pub first: u64,
    #[serde(deserialize_with = "crate::ids::count")]
    pub next: u64,
}

impl Extent {
    /// This much of a head holds it, under a checksum of its own. Readers of the feed ask for no more.
    pub const BYTES: u64 = 64;

    pub fn of(head: &[u8]) -> Result<Self, Damage> {
        let (_kind_and_version, rest) = head.split_first_chunk::<5>().ok_or(Damage::Malformed)?;
        unwrap(EXTENT, VERSION, &parse::<Bytes>(rest)?)
    }
}

/// `index/head`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    #[serde(skip)]
    pub extent: Extent,
    /// Rises with every swap, so that no version comes twice.
    #[serde(deserialize_with = "crate::ids::count")]
    pub revision: u64,
    /// Each has a time, and the number of a batch that was entered then. Oldest first.
    milestones: Vec<(Timestamp, u64)>,
    /// While some timers are only in their databases' records: a number that was drawn when that began, or else
    /// [`Head::UPGRADING`].
    pub lacks_timers: Option<u64>,
    pub timers: Table<Timer>,
}

impl Head {
    /// The timers that it lacks are those from format 4, and none has been lost.
    pub const UPGRADING: u64 = 0;

    /// The first head of a chain.
    pub fn beginning(chain: u64, first: u64) -> Self {
        Self { extent: Extent { chain, first, next: first }, revision: first, ..Self::default() }
    }

    /// For a first head that is written `now`.
    pub fn date(&mut self, now: Timestamp) {
        self.milestones = vec![(now, self.extent.next)];
    }

    /// Whether it is too young for any later batch to have expired, even if it has been set back.
    pub fn is_younger_than(&self, kept: Duration, now: Timestamp) -> bool {
        self.milestones.last().is_some_and(|&(at, _)| now.since(at).max(at.since(now)) <= kept)
    }

    /// The next version, which has the next batch, with its `timers`.
    #[must_use]
    pub fn after_batch(&self, timers: &Rows<Timer>) -> Self {
        let mut next = self.clone();
        next.timers.add(timers);
        (next.revision, next.extent.next) = (self.revision + 1, self.extent.next + 1);
        next
    }

    /// Gives up the batches that were entered over `kept` ago. The time is somewhere from `passed` to `now`.
    pub fn expire(&mut self, (passed, now): (Timestamp, Timestamp), kept: Duration) {
        let expired = self.milestones.iter().rposition(|&(at, _)| passed.since(at) > kept);
        if let Some((_, first)) =
            expired.and_then(|last| self.milestones.drain(..=last).next_back())
        {
            self.extent.first = first;
        }
        let is_near = |&(at, _): &_| now.since(at).max(at.since(now)) < kept / EXPIRY_STEPS;
        if !self.milestones.iter().any(is_near) {
            self.milestones.push((now, self.extent.next));
        }
    }
}

impl Stored for Head {
    const KIND: [u8; 4] = *b"indx";

    fn encode(&self) -> Bytes {
        wrap(Self::KIND, VERSION, &(wrap(EXTENT, VERSION, &self.extent), pack(Self::KIND, self)))
    }

    fn decode(bytes: &[u8]) -> Result<Self, Damage> {
        let (_, rest): (Bytes, Bytes) = unwrap(Self::KIND, VERSION, bytes)?;
        let head = Self { extent: Extent::of(bytes)?, ..unpack(Self::KIND, &rest)? };
        head.timers.is_sound().then_some(head).ok_or(Damage::Malformed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_largest_extent_and_contents_are_read_from_an_objects_first_bytes() {
        let head = Head::beginning(u64::MAX, 1 << 62);
        assert_eq!(Extent::of(&head.encode()[..Extent::BYTES as usize]), Ok(head.extent));
        let mut batch = Batch::default();
        for number in 0..300_000 {
            let name = format!("{number:0128}").parse().unwrap();
            batch.add_change(&name, Change { txid: TxId(number), is_deleted: false });
        }
        let object = batch.object(RunId { revision: 1 << 62, number: u64::MAX });
        let contents = Contents::of(1 << 62, &object[..Contents::BYTES as usize]).unwrap();
        assert_eq!(contents.changes.entries, 300_000);
        assert_eq!(contents.timers_place().end, object.len() as u64);
        assert_eq!(Contents::of(7, &object).unwrap_err(), Damage::Misplaced);
    }

    #[test]
    fn a_batch_takes_room_for_its_names_and_not_for_their_commits() {
        let (mut batch, name) = (Batch::default(), "a".parse::<DatabaseName>().unwrap());
        for txid in (1..=1 << 20).map(TxId) {
            let changes = vec![(name.clone(), Change { txid, is_deleted: false })];
            batch.add(Batch { changes, ..Batch::default() });
        }
        assert!(batch.changes.capacity() <= 1 << 17);
        batch.tidy();
        assert_eq!(batch.changes, [(name, Change { txid: TxId(1 << 20), is_deleted: false })]);
    }

    #[test]
    fn looks_that_differ_leave_a_due_time_in_any_order() {
        let (name, mut batch) = ("a".parse().unwrap(), Batch::default());
        let moved = |from, to| Rescheduling { txid: TxId(7), from_ms: Some(from), to_ms: Some(to) };
        batch.add_timers(moved(20, 10).rows(&name));
        for (from, to) in [(10, 20), (20, 10), (20, 20)] {
            batch.add_timers(moved(from, to).rows_of_a_look(&name));
        }
        let left = batch.timers.iter().filter(|(_, timer)| !timer.is_cleared);
        assert_eq!(Vec::from_iter(left.map(|(key, _)| key.0)), [20]);
    }

    #[test]
    fn a_batch_is_kept_for_its_time_and_little_longer() {
        let (mut head, kept) = (Head::default(), Duration::from_secs(800));
        for second in 0..5000 {
            let now = Timestamp::from(Duration::from_secs(second));
            head = head.after_batch(&Rows::new());
            head.expire((now, now), kept);
            let count = head.extent.next - head.extent.first;
            assert!((second.min(800)..=901).contains(&count), "{count} at {second}");
        }
    }
}
