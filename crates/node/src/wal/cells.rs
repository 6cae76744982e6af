//! What a term knows of the objects in its ring, which it needs to take their places.
//!
//! **Why a seal is a fence even if the log cannot be read.** A sealer must not write over an object
//! that it cannot read, which may be the only copy of some commits. But that object may also be an old
//! segment, whose place the holder is about to take. So before the holder may use a slot, its record
//! *announces* the version that the write will replace, and never changes that entry. The sealer swaps
//! on the same version, and only one of the two can win. If the holder replaces anything else, no
//! sealer was racing it for that. So it counts the segment only once it has found its term still open.
//!
//! **Why a seal is a fence even if it is removed.** A cell that was announced as full and is found empty falls
//! under that rule. But in the ring's first round an empty cell is what the holder expects. So it also looks
//! at its term whenever its log has been silent for a whole lease. Every seal is younger than the last
//! segment that counted, so without such a silence no seal is old enough to have expired.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use roost_breaks::broken;
use roost_format::bundle::{self, Label, Segment};
use roost_format::{Cell, Damage, Ring, Slot, TermId, TermRecord, TermState, keys};
use roost_protocol::log::fillable;

use crate::runtime::purpose::Purpose;
use crate::storage::store::{Store, Written};
use crate::world::{Condition, Object, Version};

pub(super) struct Cells {
    term: TermId,
    ring: Ring,
    /// What each cell was last known to hold, and the first slot that may take its place.
    known: Mutex<Vec<(Slot, Condition)>>,
    announced: Mutex<Announced>,
}

#[derive(Default)]
struct Announced {
    /// A slot whose cell had no object has no entry.
    versions: BTreeMap<Slot, Version>,
    /// The first slot that has not been announced.
    end: Slot,
}

pub(super) enum Fate {
    Landed,
    /// Refused, or in doubt. Later segments make up for it.
    Failed,
    Sealed,
}

impl Cells {
    pub fn new(term: TermId, ring: Ring) -> Self {
        let known = vec![(Slot(0), Condition::Absent); ring.cells() as usize];
        Self { term, ring, known: Mutex::new(known), announced: Mutex::default() }
    }

    /// One attempt, and another if the cell held something unexpected.
    ///
    /// It replaces only a segment of an earlier round, so it can undo neither a seal
    /// nor a later segment, however late it lands. `was_silent` tells whether the newest segment that counts
    /// was sent over a lease ago.
    pub async fn write(
        &self,
        store: &Store,
        segment: Segment,
        was_silent: impl Fn() -> bool,
    ) -> Fate {
        let (slot, cell) = (segment.slot, self.ring.cell(segment.slot));
        let (key, bytes) = (keys::cell(self.term, cell), segment.encode(self.term));
        let announced = self.announced.lock().versions.get(&slot).cloned();
        let announced = announced.map_or(Condition::Absent, Condition::Matches);
        loop {
            let (free_from, when) = self.known.lock()[usize::from(cell.0)].clone();
            if free_from > slot {
                return Fate::Failed;
            }
            let is_as_announced = when == announced;
            let now_holds = match store.write_segment(&key, bytes.clone(), when).await {
                None => return Fate::Failed,
                Some(Written::Won(version)) => {
                    self.learn(cell, slot.next(), Condition::Matches(version));
                    let counts = is_as_announced && !was_silent()
                        || self.open_watermark(store).await.is_some();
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

    /// Whether the slot's cell may hold a segment of the round before, whose version has not yet been
    /// announced for the round after. A busy log is soon past that, and so makes no more writes.
    pub fn may_clear(&self, slot: Slot) -> bool {
        let round = self.ring.cells();
        slot.0 >= round && slot.0 + round >= self.announced.lock().end.0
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

    /// The cells of the slots below `watermark` that are not known to have an object.
    pub fn unwritten(&self, watermark: Slot) -> Vec<Cell> {
        let known = self.known.lock();
        let cells = (0..watermark.0.min(self.ring.cells())).map(|slot| self.ring.cell(Slot(slot)));
        cells.filter(|cell| known[usize::from(cell.0)].1 == Condition::Absent).collect()
    }

    /// The slots that `watermark` lets the holder use and no earlier one did, past the first round.
    fn unannounced(&self, watermark: Slot) -> impl Iterator<Item = Slot> + use<> {
        let first = self.announced.lock().end.0.max(self.ring.cells());
        (first..fillable(self.ring).end(watermark).0).map(Slot)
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

    /// What the record that publishes `watermark` must say of the slots that it lets the holder use.
    pub fn announce(&self, watermark: Slot) -> Vec<(Slot, String)> {
        let slots = self.unannounced(watermark);
        let (known, mut announced) = (self.known.lock(), self.announced.lock());
        announced.versions.retain(|&slot, _| slot >= watermark);
        for slot in slots {
            if let (_, Condition::Matches(version)) = &known[usize::from(self.ring.cell(slot).0)] {
                announced.versions.insert(slot, version.clone());
            }
        }
        announced.end = fillable(self.ring).end(watermark);
        announced.versions.iter().map(|(&slot, version)| (slot, version.0.clone())).collect()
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
    if was_removed { bundle::seal_of_removed(slot) } else { bundle::seal() }
}
