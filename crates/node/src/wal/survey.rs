//! Looking beyond what seems to be the end of a young log.
//!
//! A log ends at a window of free slots. But while the watermark is in the ring's first round, nothing
//! says which of the later cells have been written, so a window that was emptied from outside looks
//! free too. A segment beyond it shows that the log goes on, and names those that are missing.

use std::pin::pin;
use std::time::Duration;

use futures::future::select;
use futures::{StreamExt, stream};
use roost_format::bundle::{Displaced, Label};
use roost_format::{Slot, TermRecord, keys};
use roost_protocol::log::{WINDOW, fillable};

use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::Tasks;
use crate::storage::store::Store;
use crate::world::Object;

/// After this the cells are read too, since a fault of listings must not stop a failover.
const LISTING_TIME: Duration = Duration::from_secs(1);
const CELLS_AT_ONCE: usize = 64;

/// The first bytes of a slot's cell.
type Head = (Slot, Option<Object>);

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
            tasks.sleep(LISTING_TIME).await;
            let heads = self.heads(slots).await;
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
        let mut heads = self.heads(start..end.min(start + WINDOW)).await;
        let is_removed = |(slot, head): &Head| head.is_none() && record.has_written_cell_of(*slot);
        let is_unreadable =
            |(_, head): &Head| head.as_ref().is_some_and(|it| Label::of(&it.bytes).is_err());
        if heads.iter().any(|it| is_removed(it) || is_unreadable(it)) {
            heads.extend(self.heads(start + WINDOW..end).await);
        }
        let is_old = |(slot, head): &Head| {
            head.as_ref().is_some_and(|it| record.announced(*slot) == Some(&it.version.0))
        };
        // A cell that cannot be read, and has a new version, may be a needless segment that was written
        // over, which must not become a loss. But beside a hole, or behind a bad cache, it may be full.
        let is_in_doubt = heads.iter().any(|it| is_removed(it) || is_unreadable(it) && is_old(it));
        let is_full = |it @ (slot, head): &Head| match head.as_ref().map(|it| Label::of(&it.bytes))
        {
            None => false,
            Some(Ok(label)) => {
                [Label::Segment(record.member.term, *slot), Label::Seal].contains(&label)
            }
            Some(Err(_)) => is_in_doubt && !is_old(it),
        };
        heads.into_iter().filter(is_full).map(|(slot, _)| slot).collect()
    }

    /// A cell that a fence found empty counts as empty.
    async fn heads(&self, slots: std::ops::Range<u64>) -> Vec<Head> {
        let head = async |slot| {
            let key = self.record.key_of(slot);
            let head = self.store.get(self.why, &key, Some(0..Label::BYTES)).await;
            (slot, head.filter(|it| Displaced::by(&it.bytes) != Ok(Displaced::Nothing)))
        };
        let reads = Vec::from_iter(slots.map(Slot).filter(|&it| !(self.is_free)(it)).map(&head));
        stream::iter(reads).buffer_unordered(CELLS_AT_ONCE).collect().await
    }
}
