//! The sealer's side of a log: taking every slot that its owner could still use, and gathering
//! what is in the others.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use roost_breaks::broken;
use roost_format::bundle::{Index, Label, Run};
use roost_format::{
    Damage, DatabaseName, DoubtedTimes, Epoch, LogRecord, Loss, Ring, Slot, TermId, Timestamp, TxId,
};

use crate::log::{READ_LEASE_OUTLASTED, WINDOW, outlasting};
use crate::store_clock::doubts_after_a_silence;

/// A log from its watermark on. Any sealer of the same term ends with the same records.
pub struct Tail {
    term: TermId,
    ring: Ring,
    watermark: Slot,
    segments: BTreeSet<Slot>,
    seals: BTreeSet<Slot>,
    /// The slots that a later segment says have made commits durable, and those whose seal says that
    /// their cell had been removed.
    witnessed: BTreeSet<Slot>,
    /// One past the newest slot that holds a segment, or may have held one.
    used_to: Slot,
    /// The newest segment whose index could be read, and the read lease that it states.
    read_lease_ms: Option<(Slot, u16)>,
    records: BTreeMap<(DatabaseName, Epoch, TxId), LogRecord>,
    /// `None` where not even the segment's index could be read.
    damaged: Vec<(Slot, Damage, Option<Run>)>,
    /// The store's date on each segment that has been read, and whether that has a commit.
    dates: BTreeMap<Slot, (Timestamp, bool)>,
}

impl Tail {
    /// `watermark` is that of the term's record once it is *sealing*. A segment that was `sighted`
    /// beforehand only saves round trips.
    pub fn new(term: TermId, ring: Ring, watermark: Slot, sighted: Option<Slot>) -> Self {
        Self {
            term,
            ring,
            watermark,
            segments: BTreeSet::new(),
            seals: BTreeSet::new(),
            witnessed: BTreeSet::new(),
            used_to: sighted.map_or(watermark, Slot::next).max(watermark),
            read_lease_ms: None,
            records: BTreeMap::new(),
            damaged: Vec::new(),
            dates: BTreeMap::new(),
        }
    }

    /// The slots that must yet be found full or filled with a seal. None when the seal is complete.
    ///
    /// Gaps count too: a write to one may still be on its way, and its owner would take it as landed.
    pub fn open_slots(&self) -> Vec<Slot> {
        let window = if broken!(ShortSeal) { WINDOW - 1 } else { WINDOW };
        let end = (self.used_to.0 + window).min(self.ring.end(self.watermark).0);
        let slots = (self.watermark.0..end).map(Slot);
        slots.filter(|slot| !self.segments.contains(slot) && !self.seals.contains(slot)).collect()
    }

    /// Takes note of what a slot holds for good.
    pub fn handle_content(&mut self, slot: Slot, content: &Bytes) {
        self.handle_dated_content(slot, content, None);
    }

    /// The same, with the store's date on it.
    pub fn handle_dated_content(&mut self, slot: Slot, content: &Bytes, date: Option<Duration>) {
        let index = Index::decode_despite_label(content);
        // The seal of another round is misplaced, like that round's segment.
        if let Ok(Index { label: Label::Seal, witnessed, .. }) = &index
            && witnessed.iter().all(|&named| named == slot || named == slot.next())
        {
            self.seals.insert(slot);
            // Had a segment landed there, its owner could use a window of slots past it.
            if witnessed.contains(&slot) {
                self.witnessed.insert(slot);
                self.used_to = self.used_to.max(slot.next());
            }
            return;
        }
        self.segments.insert(slot);
        self.used_to = self.used_to.max(slot.next());
        let index = match index {
            Ok(index) if index.label == Label::Segment(self.term, slot) => index,
            other => {
                return self.damaged.push((slot, other.err().unwrap_or(Damage::Misplaced), None));
            }
        };
        self.read_lease_ms = self.read_lease_ms.max(Some((slot, index.read_lease_ms)));
        self.witnessed.extend(index.witnessed);
        self.dates.extend(date.map(|date| (slot, (date.into(), !index.runs.is_empty()))));
        let label_damage = Label::of(content).err();
        for (run, place) in index.runs {
            let clamp = |offset: u64| offset.min(content.len() as u64) as usize;
            match run.records(content.slice(clamp(place.start)..clamp(place.end))) {
                Ok(records) => {
                    self.add_records(records);
                    self.damaged.extend(label_damage.map(|damage| (slot, damage, Some(run))));
                }
                Err(damage) => self.damaged.push((slot, damage, Some(run))),
            }
        }
    }

    /// For an owner that seals its own log: segments that it knows have landed, and what they hold.
    pub fn handle_remembered(&mut self, landed: Vec<Slot>, records: Vec<LogRecord>) {
        self.used_to = landed.iter().map(|slot| slot.next()).fold(self.used_to, Slot::max);
        self.segments.extend(landed);
        self.add_records(records);
    }

    fn add_records(&mut self, records: Vec<LogRecord>) {
        self.records.extend(records.into_iter().map(|r| ((r.name.clone(), r.epoch, r.txid), r)));
    }

    /// How long after the newest segment was seen the owner's read leases have all run out.
    pub fn read_lease_outlasted(&self) -> Duration {
        let of_newest = self.read_lease_ms.filter(|(slot, _)| slot.next() == self.used_to);
        of_newest.map_or(READ_LEASE_OUTLASTED, |(_, read_lease_ms)| outlasting(read_lease_ms))
    }

    /// The owner has no read lease from this slot or a later one.
    pub fn used_to(&self) -> Slot {
        self.used_to
    }

    /// Whether a later segment says that this slot has made commits durable.
    pub fn has_witnessed(&self, slot: Slot) -> bool {
        self.witnessed.contains(&slot)
    }

    /// Otherwise the slot is known to have held a segment, and no seal there can ever make up for that.
    pub fn may_be_free(&self, loss: &Loss) -> bool {
        loss.database.is_none() && !self.has_witnessed(loss.slot)
    }

    pub fn watermark(&self) -> Slot {
        self.watermark
    }

    /// Whether [`Self::doubted_times`] needs the date on the segment before the watermark.
    pub fn needs_an_earlier_date(&self) -> bool {
        self.dates.values().any(|&(_, has_commit)| has_commit) && self.last_checked().is_none()
    }

    /// The times that its commits' stamps may be on the wrong side of. The `earlier` date counts as checked,
    /// since a watermark follows only a segment whose reply the holder has had.
    pub fn doubted_times(&self, earlier: Option<Timestamp>) -> Option<DoubtedTimes> {
        doubts_after_a_silence(self.last_checked().or(earlier), self.dates.values().copied())
    }

    fn last_checked(&self) -> Option<Timestamp> {
        self.witnessed.iter().filter_map(|slot| Some(self.dates.get(slot)?.0)).max()
    }

    pub fn seals(&self) -> Vec<Slot> {
        self.seals.iter().copied().collect()
    }

    /// One copy of each. Those after a gap in their database were never durable, and successors stop short of them.
    pub fn records(&self) -> impl Iterator<Item = &LogRecord> {
        self.records.values()
    }

    pub fn records_of(
        &self,
        name: &DatabaseName,
        epoch: Epoch,
    ) -> impl Iterator<Item = &LogRecord> {
        let key = |txid| (name.clone(), epoch, TxId(txid));
        self.records.range(key(0)..=key(u64::MAX)).map(|(_, record)| record)
    }

    /// Every slot whose segment cannot be read whole, be that a loss or not.
    pub fn damage(&self) -> impl Iterator<Item = (Slot, Damage)> {
        self.damaged.iter().map(|&(slot, damage, _)| (slot, damage))
    }

    /// Damage that no carried copy makes good, and segments that had landed and were not there.
    pub fn losses(&self) -> Vec<Loss> {
        let is_whole = |run: &Run| {
            let key = |txid| (run.name.clone(), run.epoch, TxId(txid));
            (run.first.0..=run.last.0).all(|txid| self.records.contains_key(&key(txid)))
        };
        let lost = self.damaged.iter().filter(|(_, _, run)| !run.as_ref().is_some_and(is_whole));
        let lost = lost.map(|(slot, _, run)| (*slot, run.as_ref().map(|run| run.name.clone())));
        let removed = self.witnessed.intersection(&self.seals).map(|&slot| (slot, None));
        lost.chain(removed).map(|(slot, database)| Loss { slot, database, version: None }).collect()
    }
}

#[cfg(test)]
mod tests {
    use roost_format::bundle::Segment;
    use roost_format::{Age, Commit, IdempotencyRecord, RequestKey, bundle};

    use super::*;
    use crate::log::RING;

    const TERM: TermId = TermId(1);

    fn segment(slot: u64, name: &str) -> Bytes {
        let idempotency_record = IdempotencyRecord::new(RequestKey([0; 16]), 0, "".into());
        let commit = Commit::new(Age::default(), idempotency_record, "".into());
        let record = LogRecord::new(name.parse().unwrap(), Epoch(1), TxId(1), &commit);
        bundle::encode(Label::Segment(TERM, Slot(slot)), [record].iter())
    }

    fn with_last_byte_flipped(bytes: &Bytes) -> Bytes {
        let mut bytes = bytes.to_vec();
        *bytes.last_mut().unwrap() ^= 1;
        bytes.into()
    }

    #[test]
    fn a_segment_that_turns_up_moves_the_end_of_the_seal() {
        let mut tail = Tail::new(TERM, RING, Slot(10), None);
        assert_eq!(tail.open_slots(), (10..10 + WINDOW).map(Slot).collect::<Vec<_>>());
        for slot in tail.open_slots() {
            tail.handle_content(
                slot,
                &if slot.0 == 12 { segment(12, "a") } else { bundle::seal() },
            );
        }
        assert_eq!(tail.open_slots(), (10 + WINDOW..=12 + WINDOW).map(Slot).collect::<Vec<_>>());
        assert_eq!(tail.used_to(), Slot(13));
    }

    #[test]
    fn the_seal_stops_where_the_ring_comes_round_to_the_watermark() {
        let tail = Tail::new(TERM, Ring::of(40), Slot(100), Some(Slot(130)));
        assert_eq!(tail.open_slots(), (100..140).map(Slot).collect::<Vec<_>>());
    }

    #[test]
    fn a_seal_ends_only_the_round_that_it_was_written_in() {
        let mut tail = Tail::new(TERM, Ring::of(40), Slot(100), None);
        tail.handle_content(Slot(100), &bundle::seal_of_free(Slot(100)));
        tail.handle_content(Slot(101), &bundle::seal_of_free(Slot(141)));
        assert_eq!(tail.losses(), [Loss { slot: Slot(101), database: None, version: None }]);
    }

    #[test]
    fn a_segment_that_a_later_one_witnessed_is_missed() {
        let mut tail = Tail::new(TERM, RING, Slot(5), None);
        let later = Segment {
            slot: Slot(7),
            witnessed: vec![Slot(4), Slot(6)],
            read_lease_ms: 0,
            records: Vec::new(),
        };
        tail.handle_content(Slot(5), &bundle::seal());
        tail.handle_content(Slot(6), &bundle::seal());
        tail.handle_content(Slot(7), &later.encode(TERM));
        assert_eq!(tail.losses(), [Loss { slot: Slot(6), database: None, version: None }]);
    }

    #[test]
    fn only_the_newest_segment_can_shorten_the_wait_for_read_leases() {
        let busy = |slot| {
            let (witnessed, records) = (Vec::new(), Vec::new());
            Segment { slot: Slot(slot), witnessed, read_lease_ms: 900, records }.encode(TERM)
        };
        let mut tail = Tail::new(TERM, RING, Slot(5), None);
        assert_eq!(tail.read_lease_outlasted(), READ_LEASE_OUTLASTED);
        tail.handle_content(Slot(5), &busy(5));
        assert_eq!(tail.read_lease_outlasted(), Duration::from_secs(1));
        tail.handle_content(Slot(6), &"nonsense".into());
        assert_eq!(tail.read_lease_outlasted(), READ_LEASE_OUTLASTED);
    }

    #[test]
    fn damage_is_a_loss_only_where_no_copy_was_carried() {
        let mut tail = Tail::new(TERM, RING, Slot(0), None);
        tail.handle_content(Slot(0), &with_last_byte_flipped(&segment(0, "a")));
        tail.handle_content(Slot(1), &segment(1, "a"));
        tail.handle_content(Slot(2), &with_last_byte_flipped(&segment(2, "b")));
        tail.handle_content(Slot(3), &"nonsense".into());
        let loss = |slot, name: Option<&str>| Loss {
            slot: Slot(slot),
            database: name.map(|name| name.parse().unwrap()),
            version: None,
        };
        assert_eq!(tail.losses(), [loss(2, Some("b")), loss(3, None)]);
    }

    #[test]
    fn a_damaged_label_is_reported_and_is_no_loss() {
        let with_bad_label = |bytes: Bytes| Bytes::from([&[bytes[0] ^ 1], &bytes[1..]].concat());
        let mut tail = Tail::new(TERM, RING, Slot(0), None);
        tail.handle_content(Slot(0), &with_bad_label(segment(0, "a")));
        tail.handle_content(Slot(1), &with_bad_label(bundle::seal()));
        assert_eq!((tail.losses(), tail.seals()), (vec![], vec![Slot(1)]));
        assert_eq!((tail.records().count(), tail.damage().count()), (1, 1));
    }

    #[test]
    fn the_seal_of_a_removed_cell_is_a_loss_for_every_sealer_and_moves_the_end_of_the_seal() {
        let mut tail = Tail::new(TERM, RING, Slot(0), None);
        tail.handle_content(Slot(9), &bundle::seal_of_removed(Slot(9)));
        assert_eq!(tail.losses(), [Loss { slot: Slot(9), database: None, version: None }]);
        assert_eq!(tail.open_slots().last(), Some(&Slot(9 + WINDOW)));
    }
}
