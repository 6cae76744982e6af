//! Segments, seals and packs. All three are bundles: a label, an index, and then log records.
//!
//! ```text
//! length: u8 | label, in an envelope | length: u32 | index, in an envelope | runs of records
//! ```
//!
//! The index repeats the label, so that damage to either leaves a bundle that says what it is.

use std::ops::Range;

use bytes::{BufMut, Bytes};
use serde::{Deserialize, Serialize};

use crate::envelope::{Format, unwrap, wrap};
use crate::{Damage, DatabaseName, Epoch, LogRecord, PackId, Slot, Stored, TermId, TxId};

/// No store takes an object this large in one write.
const MAX_BYTES: u64 = 1 << 40;
/// No segment or pack is written as large, so an index that says so is forged.
const MAX_ERASED_BYTES: u64 = 128 << 20;
/// The length, an envelope, the choice, and up to three numbers of ten bytes.
const LONGEST_LABEL_END: usize = 1 + 9 + 1 + 3 * 10;

/// What a bundle is, and where it belongs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Label {
    Segment(TermId, Slot),
    Seal,
    Pack(PackId),
    /// It has [copies of records](crate::Sheet) in the place of commits. Only in format 5.
    Sheet(PackId),
}

impl Stored for Label {
    const KIND: [u8; 4] = *b"labl";
}

impl Label {
    /// This much of a bundle holds its label.
    pub const BYTES: u64 = 64;

    pub fn of(bundle: &[u8]) -> Result<Self, Damage> {
        Self::decode(split_label(bundle)?.0)
    }

    /// The same, or what the index says if the label is damaged.
    pub fn of_whole(bundle: &[u8]) -> Result<Self, Damage> {
        Self::of(bundle).or_else(|_| Ok(Index::decode_despite_label(bundle)?.label))
    }

    /// Whether this is a segment from an earlier round of the ring, whose place `slot` may take.
    pub fn gives_way_to(self, term: TermId, slot: Slot) -> bool {
        matches!(self, Self::Segment(its_term, its_slot) if its_term == term && its_slot < slot)
    }
}

pub(crate) fn split_label(bundle: &[u8]) -> Result<(&[u8], &[u8]), Damage> {
    let (&length, rest) = bundle.split_first().ok_or(Damage::Malformed)?;
    rest.split_at_checked(length.into()).ok_or(Damage::Malformed)
}

/// One write to a log.
#[derive(Clone, Debug)]
pub struct Segment {
    pub slot: Slot,
    /// Earlier slots that have made commits durable. A sealer can tell from this that one was removed.
    pub witnessed: Vec<Slot>,
    /// From its first send, neither this segment nor an earlier one gives a read lease for longer.
    pub read_lease_ms: u16,
    pub records: Vec<LogRecord>,
}

impl Segment {
    /// It makes nothing durable, and gives no read lease.
    pub fn empty(slot: Slot) -> Self {
        Self { slot, witnessed: Vec::new(), read_lease_ms: 0, records: Vec::new() }
    }

    /// The same segment always gives the same bytes, which a resend depends on.
    pub fn encode(&self, term: TermId) -> Bytes {
        let label = Label::Segment(term, self.slot);
        assemble(label, self.witnessed.clone(), self.read_lease_ms, self.records.iter())
    }
}

/// Whether this is [`Segment::empty`], which is no sign of its term's life. [`Label::BYTES`] hold all of one.
pub fn is_empty_segment(bytes: &[u8]) -> bool {
    matches!(Label::of(bytes), Ok(Label::Segment(term, slot)) if Segment::empty(slot).encode(term) == bytes)
}

/// Records of one database and epoch that lie side by side, with no transaction missing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub name: DatabaseName,
    pub epoch: Epoch,
    pub first: TxId,
    pub last: TxId,
    bytes: u64,
}

impl Run {
    /// `bytes` are those at the run's place in its bundle.
    pub fn records(&self, mut bytes: Bytes) -> Result<Vec<LogRecord>, Damage> {
        let records = (self.first.0..=self.last.0).map(|txid| {
            let record = LogRecord::take(&self.name, self.epoch, &mut bytes)?;
            if record.txid == TxId(txid) { Ok(record) } else { Err(Damage::Misplaced) }
        });
        records.collect()
    }

    /// What takes its place when it is erased. It depends on the index alone.
    fn blanks(&self) -> Option<Vec<u8>> {
        let mut blanks = Vec::new();
        for txid in self.first.0..=self.last.0 {
            let share = (self.bytes - blanks.len() as u64) / (self.last.0 - txid).checked_add(1)?;
            let blank = LogRecord::blank(&self.name, self.epoch, TxId(txid), share as usize)?;
            blanks.put_slice(blank.frame());
        }
        (blanks.len() as u64 == self.bytes).then_some(blanks)
    }

    fn is_continued_by(&self, record: &LogRecord) -> bool {
        self.last.next() == record.txid && self.epoch == record.epoch && self.name == record.name
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct StoredIndex {
    pub label: Label,
    pub witnessed: Vec<Slot>,
    pub read_lease_ms: u16,
    pub runs: Vec<Run>,
}

impl StoredIndex {
    /// The label and the index, in a buffer with room for `record_bytes` more.
    pub fn head(&self, record_bytes: usize) -> Vec<u8> {
        let (label, index) = (self.label.encode(), self.encode());
        let mut head = Vec::with_capacity(index.len() + Label::BYTES as usize + record_bytes);
        head.put_u8(label.len() as u8);
        head.put_slice(&label);
        head.put_u32_le(index.len().try_into().expect("a bundle's size is limited"));
        head.put_slice(&index);
        head
    }
}

impl Stored for StoredIndex {
    const KIND: [u8; 4] = *b"bndl";
}

#[derive(Debug)]
pub struct Index {
    pub label: Label,
    pub witnessed: Vec<Slot>,
    pub read_lease_ms: u16,
    /// Each run, with its place in the bundle.
    pub runs: Vec<(Run, Range<u64>)>,
}

impl Index {
    /// `head` is the bundle, or at least its first [`head_bytes`].
    pub fn decode(head: &[u8]) -> Result<Self, Damage> {
        let (label, index) = (Label::of(head)?, Self::decode_at(head, index_place(head)?)?);
        if index.label == label { Ok(index) } else { Err(Damage::Misplaced) }
    }

    /// The same, also if the label is damaged. So may its length be, and then the index is known by
    /// its checksum among the few places where it can begin. No commit begins as early as those.
    pub fn decode_despite_label(head: &[u8]) -> Result<Self, Damage> {
        let damage = match Label::of(head) {
            Ok(_) => return Self::decode(head),
            Err(newer @ Damage::Newer(_)) => return Err(newer),
            Err(damage) => damage,
        };
        let after = |label_end| Self::decode_at(head, index_place_after(head, label_end)?);
        (1..=LONGEST_LABEL_END).find_map(|label_end| after(label_end).ok()).ok_or(damage)
    }

    fn decode_at(head: &[u8], index: Range<usize>) -> Result<Self, Damage> {
        let offset = index.end as u64;
        Self::placed(StoredIndex::decode(head.get(index).ok_or(Damage::Malformed)?)?, offset)
    }

    /// The first run begins at `offset`.
    pub(crate) fn placed(stored: StoredIndex, mut offset: u64) -> Result<Self, Damage> {
        let StoredIndex { label, witnessed, read_lease_ms, runs } = stored;
        let place = |run: Run| {
            let start = offset;
            offset = offset
                .checked_add(run.bytes)
                .filter(|&end| end <= MAX_BYTES)
                .ok_or(Damage::Malformed)?;
            Ok((run, start..offset))
        };
        Ok(Self {
            label,
            witnessed,
            read_lease_ms,
            runs: runs.into_iter().map(place).collect::<Result<_, _>>()?,
        })
    }
}

/// Holds a whole bundle against all of its checksums.
pub fn check(bundle: &Bytes) -> Result<(), Damage> {
    if Displaced::by(bundle).is_ok() {
        return Ok(());
    }
    Index::decode(bundle)?.runs.into_iter().try_for_each(|(run, place)| {
        if place.end > bundle.len() as u64 {
            return Err(Damage::Malformed);
        }
        run.records(bundle.slice(place.start as usize..place.end as usize)).map(drop)
    })
}

/// The bundle with its deleted runs blanked, and the commits that could be read in those. Every run keeps its place.
/// An intact run that is encrypted needs no blanking, since its key went with its database.
///
/// Damage may be only that of one read, so no byte that fails a checksum is in the result. A damaged label
/// is taken from the index, and a damaged run is blanked too if it is needless. Any other damage is an error.
pub fn erase(
    bundle: &Bytes,
    is_deleted: impl Fn(&Run) -> bool,
    is_needless: impl Fn(&Run) -> bool,
) -> Result<(Bytes, Vec<LogRecord>), Damage> {
    let Index { label, runs, .. } = Index::decode_despite_label(bundle)?;
    let within = |offset: u64| offset.min(bundle.len() as u64) as usize;
    let head_end = runs.first().map_or(bundle.len(), |(_, place)| within(place.start));
    let (mut blanked, mut erased) = (bundle[..head_end].to_vec(), Vec::new());
    if Label::of(bundle).is_err() {
        let label = label.encode();
        let place = blanked.get_mut(..=label.len()).ok_or(Damage::Malformed)?;
        place.copy_from_slice(&[&[label.len() as u8][..], &label].concat());
    }
    for (run, place) in runs {
        if place.end > MAX_ERASED_BYTES {
            return Err(Damage::Malformed);
        }
        let stored = bundle.slice(within(place.start)..within(place.end));
        match run.records(stored.clone()) {
            Ok(records) if is_deleted(&run) && !records.iter().any(LogRecord::is_encrypted) => {
                erased.extend(records)
            }
            Ok(_) => {
                blanked.put_slice(&stored);
                continue;
            }
            Err(_) if is_deleted(&run) || is_needless(&run) => {}
            Err(damage) => return Err(damage),
        }
        blanked.extend(run.blanks().ok_or(Damage::Malformed)?);
    }
    let blanked = blanked.into();
    check(&blanked).map(|()| (blanked, erased))
}

/// Where a bundle's index ends.
pub fn head_bytes(bundle: &[u8]) -> Result<u64, Damage> {
    Ok(index_place(bundle)?.end as u64)
}

pub fn index_place(bundle: &[u8]) -> Result<Range<usize>, Damage> {
    index_place_after(bundle, 1 + split_label(bundle)?.0.len())
}

fn index_place_after(bundle: &[u8], label_end: usize) -> Result<Range<usize>, Damage> {
    let (length, rest) =
        bundle.get(label_end..).and_then(<[u8]>::split_first_chunk).ok_or(Damage::Malformed)?;
    let start = bundle.len() - rest.len();
    Ok(start..start + u32::from_le_bytes(*length) as usize)
}

pub fn encode<'a>(label: Label, records: impl Iterator<Item = &'a LogRecord> + Clone) -> Bytes {
    assemble(label, Vec::new(), 0, records)
}

fn assemble<'a>(
    label: Label,
    witnessed: Vec<Slot>,
    read_lease_ms: u16,
    records: impl Iterator<Item = &'a LogRecord> + Clone,
) -> Bytes {
    let mut runs: Vec<Run> = Vec::new();
    for record in records.clone() {
        let (txid, bytes) = (record.txid, record.stored_bytes() as u64);
        match runs.last_mut().filter(|run| run.is_continued_by(record)) {
            Some(run) => (run.last, run.bytes) = (txid, run.bytes + bytes),
            None => {
                let (name, epoch) = (record.name.clone(), record.epoch);
                runs.push(Run { name, epoch, first: txid, last: txid, bytes });
            }
        }
    }
    let record_bytes: u64 = runs.iter().map(|run| run.bytes).sum();
    let index = StoredIndex { label, witnessed, read_lease_ms, runs };
    let mut bundle = index.head(record_bytes as usize);
    records.for_each(|record| bundle.put_slice(record.frame()));
    bundle.into()
}

/// A seal that does not say which round of the ring it ends, as those of earlier releases do not.
pub fn seal() -> Bytes {
    encode(Label::Seal, [].iter())
}

/// The seal for a free slot. It names the next slot, which earlier releases pass over. So a reader that has an older
/// copy of the term's record cannot take it for the end of the log a round earlier.
pub fn seal_of_free(slot: Slot) -> Bytes {
    assemble(Label::Seal, vec![slot.next()], 0, [].iter())
}

/// The seal for a slot whose cell has been removed. It witnesses its own slot, so whoever meets it
/// knows as much as its writer did: that a segment may have been there.
pub fn seal_of_removed(slot: Slot) -> Bytes {
    assemble(Label::Seal, vec![slot], 0, [].iter())
}

/// What a cell held before it was sealed without its term's record. It is the seal's index, in a
/// version of its own. So a reader that does not look for it knows that it cannot read the slot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Displaced {
    Nothing,
    /// It has been [set aside](crate::keys::set_aside) under this number, and had this version.
    Object {
        number: u64,
        version: String,
    },
}

impl Stored for Displaced {
    const KIND: [u8; 4] = StoredIndex::KIND;

    fn encode(&self) -> Bytes {
        wrap(Self::KIND, Format::V3 as u8, self)
    }

    fn decode(bytes: &[u8]) -> Result<Self, Damage> {
        unwrap(Self::KIND, Format::V3 as u8, bytes)
    }
}

impl Displaced {
    pub fn seal(&self) -> Bytes {
        let (label, body) = (Label::Seal.encode(), self.encode());
        let lengths = ([label.len() as u8], (body.len() as u32).to_le_bytes());
        [&lengths.0[..], &label, &lengths.1, &body].concat().into()
    }

    pub fn by(seal: &[u8]) -> Result<Self, Damage> {
        if Label::of(seal)? != Label::Seal {
            return Err(Damage::Misplaced);
        }
        Self::decode(seal.get(index_place(seal)?).ok_or(Damage::Malformed)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Age, Commit, IdempotencyRecord, RequestKey};

    fn record(name: &str, txid: u64) -> LogRecord {
        let idempotency_record = IdempotencyRecord::new(RequestKey([7; 16]), txid, "ok".into());
        let commit = Commit::new(Age::default(), idempotency_record, "changes".into());
        LogRecord::new(name.parse().unwrap(), Epoch(3), TxId(txid), &commit)
    }

    fn read(bundle: &Bytes) -> Result<Vec<Result<Vec<LogRecord>, Damage>>, Damage> {
        let at = |place: &Range<u64>| bundle.slice(place.start as usize..place.end as usize);
        Ok(Index::decode(bundle)?.runs.iter().map(|(run, place)| run.records(at(place))).collect())
    }

    #[test]
    fn a_run_ends_at_another_database_or_a_missing_transaction() {
        let records = [record("a", 1), record("a", 2), record("a", 4), record("b", 5)];
        let runs = read(&encode(Label::Seal, records.iter())).unwrap();
        let expected = [&records[..2], &records[2..3], &records[3..]].map(|run| Ok(run.to_vec()));
        assert_eq!(runs, expected);
        assert_eq!(records[1].commit().unwrap().idempotency_record.request, 2);
    }

    #[test]
    fn erasing_leaves_other_runs_in_place_and_takes_no_byte_that_is_garbled_or_cut_short() {
        let most = TermId(u64::MAX);
        erase_whole_and_damaged(Label::Seal);
        erase_whole_and_damaged(Label::Pack(PackId { term: most, writer: most, number: u64::MAX }));
    }

    fn erase_whole_and_damaged(label: Label) {
        let bundle = encode(label, [record("a", 1), record("a", 2), record("b", 1)].iter());
        let erase_a = |bundle: &Bytes| erase(bundle, |run| run.name.as_str() == "a", |_| false);
        let (blanked, erased) = erase_a(&bundle).unwrap();
        let runs = read(&blanked).unwrap();
        assert_eq!((blanked.len(), erased.len()), (bundle.len(), 2));
        assert!(runs[0].as_ref().unwrap().iter().all(LogRecord::is_blank));
        assert_eq!(runs[1], Ok(vec![record("b", 1)]));
        let label_end = 1 + label.encode().len();
        let of_a = Index::decode(&bundle).unwrap().runs[0].1.clone();
        for byte in 0..bundle.len() {
            let mut garbled = bundle.to_vec();
            garbled[byte] ^= 0x10;
            let is_replaced = byte < label_end || of_a.contains(&(byte as u64));
            let result = erase_a(&garbled.into()).ok().map(|(bytes, _)| bytes);
            assert_eq!(result, is_replaced.then(|| blanked.clone()), "byte {byte}");
            assert!(erase_a(&bundle.slice(..byte)).is_err());
        }
    }

    #[test]
    fn a_needless_run_is_blanked_only_if_it_is_damaged() {
        let bundle = encode(Label::Seal, [record("a", 1), record("b", 1)].iter());
        let (blanked, _) = erase(&bundle.slice(..bundle.len() - 1), |_| false, |_| true).unwrap();
        let runs = read(&blanked).unwrap();
        assert_eq!(runs[0], Ok(vec![record("a", 1)]));
        assert!(runs[1].as_ref().unwrap()[0].is_blank());
    }

    #[test]
    fn the_longest_label_can_be_read_from_the_first_bytes() {
        let most = TermId(u64::MAX);
        let label = Label::Pack(PackId { term: most, writer: most, number: u64::MAX });
        let bundle = encode(label, [record("a", 1)].iter());
        assert_eq!(Label::of(&bundle[..Label::BYTES as usize]), Ok(label));
    }

    #[test]
    fn a_flipped_bit_among_the_records_stops_exactly_one_database() {
        let bundle = encode(Label::Seal, [record("a", 1), record("b", 1)].iter());
        for byte in 0..bundle.len() {
            let mut damaged = bundle.to_vec();
            damaged[byte] ^= 0x10;
            match read(&damaged.into()) {
                Ok(runs) => assert_eq!(runs.iter().filter(|run| run.is_err()).count(), 1),
                Err(_) => assert!((byte as u64) < head_bytes(&bundle).unwrap()),
            }
        }
    }

    #[test]
    fn no_flipped_bit_hides_what_a_segment_or_a_seal_is() {
        let most = Label::Segment(TermId(u64::MAX), Slot(1 << 62));
        for label in [Label::Seal, Label::Segment(TermId(1), Slot(2)), most] {
            let bundle = encode(label, [record("a", 1)].iter());
            for bit in 0..bundle.len() * 8 {
                let mut damaged = bundle.to_vec();
                damaged[bit / 8] ^= 1 << (bit % 8);
                assert_eq!(Label::of_whole(&damaged), Ok(label), "bit {bit}");
            }
        }
    }
}
