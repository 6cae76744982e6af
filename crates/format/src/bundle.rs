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

use crate::envelope::{LATEST_VERSION, unwrap, wrap};
use crate::{Damage, DatabaseName, Epoch, LogRecord, PackId, Slot, Stored, TermId, TxId};

/// No store takes an object this large in one write.
const MAX_BYTES: u64 = 1 << 40;
/// Of a segment or a seal: the length, an envelope, the choice, and two numbers of ten bytes.
const LONGEST_LABEL_END: usize = 1 + 9 + 1 + 2 * 10;

/// What a bundle is, and where it belongs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Label {
    Segment(TermId, Slot),
    Seal,
    Pack(PackId),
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

fn split_label(bundle: &[u8]) -> Result<(&[u8], &[u8]), Damage> {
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
    /// The same segment always gives the same bytes, which a resend depends on.
    pub fn encode(&self, term: TermId) -> Bytes {
        let label = Label::Segment(term, self.slot);
        assemble(label, self.witnessed.clone(), self.read_lease_ms, self.records.iter())
    }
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

    fn is_continued_by(&self, record: &LogRecord) -> bool {
        self.last.next() == record.txid && self.epoch == record.epoch && self.name == record.name
    }
}

#[derive(Serialize, Deserialize)]
struct StoredIndex {
    label: Label,
    witnessed: Vec<Slot>,
    read_lease_ms: u16,
    runs: Vec<Run>,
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
        let mut offset = index.end as u64;
        let StoredIndex { label, witnessed, read_lease_ms, runs } =
            StoredIndex::decode(head.get(index).ok_or(Damage::Malformed)?)?;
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

/// The bundle with the commits of some runs blanked, and those as they were. Everything keeps its place.
///
/// It fails if any checksum does. The damage may be only that of one read, and must not be written back.
pub fn erase(
    bundle: &Bytes,
    is_deleted: impl Fn(&Run) -> bool,
) -> Result<(Bytes, Vec<LogRecord>), Damage> {
    check(bundle)?;
    let (mut blanked, mut erased) = (bundle.to_vec(), Vec::new());
    for (run, place) in Index::decode(bundle)?.runs.into_iter().filter(|(run, _)| is_deleted(run)) {
        let place = place.start as usize..place.end as usize;
        let mut space = &mut blanked[place.clone()];
        for record in run.records(bundle.slice(place))? {
            space.put_slice(record.blanked().frame());
            erased.push(record);
        }
    }
    Ok((blanked.into(), erased))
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
    let index = StoredIndex { label, witnessed, read_lease_ms, runs }.encode();
    let label = label.encode();
    let mut bundle = Vec::with_capacity(index.len() + (Label::BYTES + record_bytes) as usize);
    bundle.put_u8(label.len() as u8);
    bundle.put_slice(&label);
    bundle.put_u32_le(index.len().try_into().expect("a bundle's size is limited"));
    bundle.put_slice(&index);
    records.for_each(|record| bundle.put_slice(record.frame()));
    bundle.into()
}

pub fn seal() -> Bytes {
    encode(Label::Seal, [].iter())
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
        wrap(Self::KIND, LATEST_VERSION, self)
    }

    fn decode(bytes: &[u8]) -> Result<Self, Damage> {
        unwrap(Self::KIND, LATEST_VERSION, bytes)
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
        let commit = Commit { age: Age::default(), idempotency_record, changes: "changes".into() };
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
    fn erasing_leaves_other_runs_in_place_and_takes_no_copy_that_is_garbled_or_cut_short() {
        let bundle = encode(Label::Seal, [record("a", 1), record("a", 2), record("b", 1)].iter());
        let is_a = |run: &Run| run.name.as_str() == "a";
        let (blanked, erased) = erase(&bundle, is_a).unwrap();
        let runs = read(&blanked).unwrap();
        assert_eq!((blanked.len(), erased.len()), (bundle.len(), 2));
        assert!(runs[0].as_ref().unwrap().iter().all(LogRecord::is_blank));
        assert_eq!(runs[1], Ok(vec![record("b", 1)]));
        for byte in 0..bundle.len() {
            let mut garbled = bundle.to_vec();
            garbled[byte] ^= 0x10;
            assert!(erase(&garbled.into(), is_a).is_err());
            assert!(erase(&bundle.slice(..byte), is_a).is_err());
        }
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
