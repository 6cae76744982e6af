//! What a term knows of the objects in its ring, which it needs to take their places.
//!
//! **Why a seal is a fence even if the log cannot be read.** A sealer must not write over an object
//! that it cannot read, which may be the only copy of some commits. But that object may also be an old
//! segment, whose place the holder is about to take. So before the holder may use a slot, its record
//! *announces* the version that the write will replace, and never changes that entry. The sealer swaps
//! on the same version, and only one of the two can win. If the holder replaces anything else, no
//! sealer was racing it for that. So it counts the segment only once it has found its term still open.
//!
//! **Why a seal is a fence even if it is removed.** Every cell holds a [placeholder](crate::cluster::placeholders)
//! before the log may use it. So a segment that goes into an empty cell falls under that rule too.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use roost_breaks::broken;
use roost_format::bundle::{self, Label, Segment};
use roost_format::{Cell, Damage, Ring, Slot, TermId, TermRecord, TermState, keys};
use roost_protocol::log::fillable;

use crate::runtime::purpose::Purpose;
use crate::storage::store::{Store, Written};
use crate::world::{Condition, Instant, Object, Version};

pub(super) struct Cells {
    term: TermId,
    ring: Ring,
    /// What each cell was last known to hold, and the first slot that may take its place.
    known: Mutex<Vec<(Slot, Condition)>>,
    announced: Mutex<Announced>,
    /// For each cell, the last slot that was sent there, and when that was first done.
    sent: Mutex<Vec<(Slot, Instant)>>,
}

struct Announced {
    /// A slot whose cell had no object has no entry.
    versions: BTreeMap<Slot, Version>,
    /// The first slot that has not been announced.
    end: Slot,
    /// The slots of the first round whose cells have no placeholder yet. None can be announced.
    unfilled: BTreeSet<Slot>,
}

impl Announced {
    /// Where the announcements end once they are made for `watermark`.
    fn end_for(&self, ring: Ring, watermark: Slot) -> Slot {
        let end = fillable(ring).end(watermark);
        self.unfilled.first().map_or(end, |&unfilled| unfilled.min(end))
    }
}

pub(super) enum Fate {
    Landed,
    /// Refused, or in doubt. Later segments make up for it.
    Failed,
    Sealed,
}

impl Cells {
    pub fn new(record: &TermRecord, placeholders: &[Version]) -> Self {
        let holds = |(slot, version): (u64, &Version)| {
            (Slot(slot).next(), Condition::Matches(version.clone()))
        };
        let versions = record.needless.iter().map(|(slot, it)| (*slot, Version(it.clone())));
        let (ring, first) = (record.ring, record.watermark);
        let unfilled = (first.0 + placeholders.len() as u64..ring.end(first).0).map(Slot).collect();
        let mut announced = Announced { versions: versions.collect(), end: first, unfilled };
        announced.end = announced.end_for(ring, first);
        let mut known = Vec::from_iter((0..).zip(placeholders).map(holds));
        known.resize(ring.cells() as usize, (Slot(0), Condition::Absent));
        let (known, announced) = (Mutex::new(known), Mutex::new(announced));
        let sent = Mutex::new(vec![(Slot(0), Instant::default()); ring.cells() as usize]);
        Self { term: record.member.term, ring, known, announced, sent }
    }

    pub fn first_unfilled(&self) -> Option<Slot> {
        self.announced.lock().unfilled.first().copied()
    }

    /// The cell of this slot of the first round has its placeholder.
    pub fn handle_filled(&self, slot: Slot, version: Version) {
        let cell = self.ring.cell(slot);
        self.learn(cell, Slot(cell.0.into()).next(), Condition::Matches(version));
        self.announced.lock().unfilled.remove(&slot);
    }

    /// One attempt, and another if the cell held something unexpected.
    ///
    /// It replaces only a segment of an earlier round, so it can undo neither a seal
    /// nor a later segment, however late it lands.
    pub async fn write(&self, store: &Store, segment: Segment, now: Instant) -> Fate {
        let (slot, cell) = (segment.slot, self.ring.cell(segment.slot));
        let (key, bytes) = (keys::cell(self.term, cell), segment.encode(self.term));
        let announced = self.announced.lock().versions.get(&slot).cloned();
        let announced = announced.map(Condition::Matches);
        let began = {
            let sent = &mut self.sent.lock()[usize::from(cell.0)];
            *sent = if sent.0 < slot { (slot, now) } else { *sent };
            sent.1
        };
        loop {
            let (free_from, when) = self.known.lock()[usize::from(cell.0)].clone();
            if free_from > slot {
                return Fate::Failed;
            }
            let is_as_announced = announced.as_ref() == Some(&when);
            let now_holds = match store.write_segment(&key, bytes.clone(), when, began).await {
                None => return Fate::Failed,
                Some(Written::Won(version)) => {
                    self.learn(cell, slot.next(), Condition::Matches(version));
                    let counts = is_as_announced || self.open_watermark(store).await.is_some();
                    return if counts { Fate::Landed } else { Fate::Sealed };
                }
                Some(Written::Lost(None)) => Condition::Absent,
                Some(Written::Lost(Some(found))) => match Label::of(&found.bytes) {
                    // An earlier round's write had been left in doubt, and did land. A spell of
                    // those would otherwise come back, a round later, as a spell with no read lease.
                    Ok(label) if label.gives_way_to(self.term, slot) => {
                        Condition::Matches(found.version)
                    }
                    // This write took so long that the ring has come round.
                    Ok(Label::Segment(term, _)) if term == self.term => return Fate::Failed,
                    Ok(Label::Seal) if broken!(ASealGivesWay) => Condition::Matches(found.version),
                    Ok(Label::Seal) => return Fate::Sealed,
                    // Damage. A sealer could not tell that it was to a needless segment.
                    other => match self.open_watermark(store).await {
                        Some(_) if matches!(other, Err(Damage::Newer(_))) => return Fate::Failed,
                        Some(watermark) if slot >= watermark => Condition::Matches(found.version),
                        Some(_) => return Fate::Failed,
                        None => return Fate::Sealed,
                    },
                },
            };
            self.learn(cell, slot, now_holds);
        }
    }

    /// Whether a segment that was sent to this unused slot now would land, and count. A sealer that cannot
    /// read a cell replaces only the announced version, so no other will do.
    pub async fn peek(&self, store: &Store, slot: Slot) -> bool {
        let key = keys::cell(self.term, self.ring.cell(slot));
        let Some(announced) = self.announced.lock().versions.get(&slot).cloned() else {
            return false;
        };
        let has_it = store.peek(&key, &announced).await;
        has_it.is_some_and(|has_it| has_it || broken!(AnyAnswerToAPeekWillDo))
    }

    /// Whether the slot's cell may hold a segment of the round before, whose version has not yet been
    /// announced for the round after. A busy log is soon past that, and so makes no more writes.
    pub fn may_clear(&self, slot: Slot) -> bool {
        let round = self.ring.cells();
        slot.0 >= self.ring.first_slot().0 + round && slot.0 + round >= self.announced.lock().end.0
    }

    /// Splits the ring's slots from `watermark` on into those that have landed, and the others, each
    /// with the condition on which it was last known to be free.
    pub fn recall(&self, watermark: Slot) -> (Vec<Slot>, BTreeMap<Slot, Condition>) {
        let (known, mut landed, mut free) = (self.known.lock(), Vec::new(), BTreeMap::new());
        for slot in (watermark.0..self.ring.end(watermark).0).map(Slot) {
            let (free_from, when) = &known[usize::from(self.ring.cell(slot).0)];
            if *free_from > slot {
                landed.push(slot);
            } else {
                free.insert(slot, when.clone());
            }
        }
        (landed, free)
    }

    /// The slots that `watermark` lets the holder use and no earlier one did.
    fn unannounced(&self, watermark: Slot) -> impl Iterator<Item = Slot> + use<> {
        let announced = self.announced.lock();
        (announced.end.0..announced.end_for(self.ring, watermark).0).map(Slot)
    }

    /// Finds out whether writes that were left in doubt have landed, before their cells are announced.
    /// That only saves the next writes there three round trips.
    pub async fn settle_doubts(&self, store: &Store, watermark: Slot) {
        let settle = async |earlier: Slot| {
            let cell = self.ring.cell(earlier);
            let key = keys::cell(self.term, cell);
            if let Some(head) = store.get(Purpose::Upkeep, &key, Some(0..Label::BYTES)).await
                && Label::of(&head.bytes) == Ok(Label::Segment(self.term, earlier))
            {
                self.learn(cell, earlier.next(), Condition::Matches(head.version));
            }
        };
        let earlier = self.unannounced(watermark).map(|slot| Slot(slot.0 - self.ring.cells()));
        let is_in_doubt =
            |&slot: &Slot| self.known.lock()[usize::from(self.ring.cell(slot).0)].0 <= slot;
        join_all(Vec::from_iter(earlier.filter(is_in_doubt).map(&settle))).await;
    }

    /// Has the term's next record say what the holder knows of the slots that its watermark lets it use.
    pub fn announce(&self, record: &mut TermRecord) {
        let (known, mut announced) = (self.known.lock(), self.announced.lock());
        let holds = |slot| &known[usize::from(self.ring.cell(slot).0)].1;
        let end = announced.end_for(self.ring, record.watermark);
        announced.versions.retain(|&slot, _| slot >= record.watermark);
        for slot in (std::mem::replace(&mut announced.end, end).0..end.0).map(Slot) {
            if let Condition::Matches(version) = holds(slot) {
                announced.versions.insert(slot, version.clone());
            }
        }
        record.needless =
            announced.versions.iter().map(|(&slot, version)| (slot, version.0.clone())).collect();
        // Those that are not filled yet, and those that were found removed and have not been written since.
        let empty = (0..self.ring.cells()).map(Slot).filter(|&it| *holds(it) == Condition::Absent);
        record.unwritten = empty.map(|slot| self.ring.cell(slot)).collect();
    }

    /// The watermark, if the term is still open. Then nothing that was found before now was a seal, and
    /// no slot from the watermark on had been replaced by a later one.
    async fn open_watermark(&self, store: &Store) -> Option<Slot> {
        let key = keys::term(self.term);
        let (record, _) = store.read::<TermRecord>(Purpose::Lease, &key).await.ok()??;
        (record.state == TermState::Open).then_some(record.watermark)
    }

    fn learn(&self, cell: Cell, free_from: Slot, holds: Condition) {
        let known = &mut self.known.lock()[usize::from(cell.0)];
        if known.0 <= free_from {
            *known = (free_from, holds);
        }
    }
}

/// Whether a slot whose cell holds this can still be written. `found` may be only the object's start.
pub(crate) fn is_free(term: TermId, slot: Slot, found: Option<&Object>) -> bool {
    let gives_way = |label: Label| label.gives_way_to(term, slot);
    found.is_none_or(|found| Label::of_whole(&found.bytes).is_ok_and(gives_way))
}

/// What ends a slot that is free on this condition.
///
/// A cell that has been written and is empty now was emptied from outside, perhaps of acknowledged
/// commits. Its seal says so, since the seal hides the gap from every later sealer. The write is
/// conditional on absence, so a false "no such key" cannot make a loss.
pub(crate) fn seal_for(record: &TermRecord, slot: Slot, when: &Condition) -> Bytes {
    let was_removed = *when == Condition::Absent && record.has_written_cell_of(slot);
    if was_removed { bundle::seal_of_removed(slot) } else { bundle::seal_of_free(slot) }
}
