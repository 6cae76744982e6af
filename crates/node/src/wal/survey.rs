//! Looking beyond what seems to be the end of a young log.
//!
//! A log ends at a window of free slots. But while the watermark is in the ring's first round, nothing
//! says which of the later cells have been written, so a window that was emptied from outside looks
//! free too. A segment beyond it shows that the log goes on, and names those that are missing.

use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use futures::future::{join, ready, select};
use futures::{StreamExt, stream};
use roost_format::bundle::{Displaced, Label};
use roost_format::{Slot, TermRecord, keys};
use roost_protocol::log::{WINDOW, fillable};

use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::Tasks;
use crate::storage::store::Store;
use crate::world::Object;

/// After this, or two slow round trips, the cells are read too, since a fault of listings must not stop a failover.
const LISTING_TIME: Duration = Duration::from_secs(1);
const CELLS_AT_ONCE: usize = 64;

/// What a cell shows of a slot in the second round.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Shown {
    Full,
    Free,
    /// It is empty, and had been written.
    Removed,
    /// It cannot be read, but has the announced version of a needless segment.
    UnreadableOld,
    /// It cannot be read, and has another version.
    UnreadableNew,
}

pub(crate) struct Survey<'a> {
    pub store: &'a Store,
    pub why: Purpose<'a>,
    pub record: &'a TermRecord,
    /// Slots that need not be read, since they are known to be free.
    pub is_free: &'a (dyn Fn(Slot) -> bool + Sync),
}

impl Survey<'_> {
    /// The full slots of the first round, from the watermark on.
    pub async fn first_round(&self, tasks: &Tasks) -> Vec<Slot> {
        let slots = self.record.watermark.0..self.record.ring.cells();
        if slots.is_empty() {
            return Vec::new();
        }
        let list = async {
            self.listed(&self.store.list(self.why, &keys::log(self.record.member.term), None).await)
        };
        let read = async {
            tasks.sleep(LISTING_TIME.max(self.store.link().round_trip * 2)).await;
            // If one read is slow too, the bucket is overloaded, and hundreds more would keep it so.
            let asked = tasks.now();
            self.head(self.record.watermark).await;
            tasks.sleep((tasks.now() - asked) * 2).await;
            let heads = self.each(slots, |slot| self.head(slot)).await;
            heads.into_iter().filter_map(|(slot, head)| head.and(Some(slot))).collect()
        };
        select(pin!(list), pin!(read)).await.factor_first().0
    }

    /// The same, by a listing of the log.
    pub fn listed(&self, listed: &[String]) -> Vec<Slot> {
        let slots = (self.record.watermark.0..self.record.ring.cells()).map(Slot);
        slots.filter(|&slot| listed.binary_search(&self.record.key_of(slot)).is_ok()).collect()
    }

    /// Full slots of the second round, which no listing tells from old segments. A log that has come
    /// so far has landed in that round's first window, so the rest is read only if a cell of that
    /// is lost or cannot be read.
    pub async fn second_round(&self) -> Vec<Slot> {
        let record = self.record;
        let (start, end) = (record.ring.cells(), fillable(record.ring).end(record.watermark).0);
        if record.watermark.0 >= start {
            return Vec::new();
        }
        let mut cells = self.each(start..end.min(start + WINDOW), |slot| self.show(slot)).await;
        if cells.iter().any(|(_, it)| !matches!(it, Shown::Full | Shown::Free)) {
            cells.extend(self.each(start + WINDOW..end, |slot| self.show(slot)).await);
        }
        // A cell that cannot be read, and has a new version, may be a needless segment that was written
        // over, which must not become a loss. But beside a hole, or behind a bad cache, it may be full.
        let is_in_doubt =
            cells.iter().any(|(_, it)| matches!(it, Shown::Removed | Shown::UnreadableOld));
        cells.retain(|&(_, it)| it == Shown::Full || it == Shown::UnreadableNew && is_in_doubt);
        cells.into_iter().map(|(slot, _)| slot).collect()
    }

    async fn show(&self, slot: Slot) -> Shown {
        let Self { store, why, record, .. } = *self;
        let Some(head) = self.head(slot).await else {
            return if record.has_written_cell_of(slot) { Shown::Removed } else { Shown::Free };
        };
        let label = match Label::of(&head.bytes) {
            Ok(label) => label,
            Err(_) if record.announced(slot) == Some(&head.version.0) => {
                return Shown::UnreadableOld;
            }
            // The index repeats the label. And the fault may be only that of one reply.
            Err(_) => {
                let key = record.key_of(slot);
                match store.get_checked(why, &key, None, |it| Label::of_whole(it)).await {
                    Some((_, Ok(label))) => label,
                    _ => return Shown::UnreadableNew,
                }
            }
        };
        let is_full = [Label::Segment(record.member.term, slot), Label::Seal].contains(&label);
        if is_full { Shown::Full } else { Shown::Free }
    }

    /// The first bytes of the slot's cell. One that a fence found empty counts as empty.
    async fn head(&self, slot: Slot) -> Option<Object> {
        let head = self.store.get(self.why, &self.record.key_of(slot), Some(0..Label::BYTES)).await;
        head.filter(|it| Displaced::by(&it.bytes) != Ok(Displaced::Nothing))
    }

    /// Reads those of the slots that are not known to be free.
    async fn each<F: Future>(
        &self,
        slots: Range<u64>,
        read: impl Fn(Slot) -> F,
    ) -> Vec<(Slot, F::Output)> {
        let slots = slots.map(Slot).filter(|&slot| !(self.is_free)(slot));
        let reads = Vec::from_iter(slots.map(|slot| join(ready(slot), read(slot))));
        stream::iter(reads).buffer_unordered(CELLS_AT_ONCE).collect().await
    }
}
