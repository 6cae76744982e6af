//! Choosing which layers a checkpoint merges into its new one, and reading what is live in them.
//!
//! [`roost_protocol::merge`] has the policy for sizes. This file feeds it, and adds two reasons to
//! merge when no new layer is needed: pages beyond the end of a database that has shrunk, and expired
//! replies. No choice here bears on safety, since a merge can always be left for later.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use roost_format::{
    Age, DatabaseRecord, IdempotencyBlock, LayerRef, MAX_INLINE_BYTES, PAGE_BYTES, PackedPage,
    PageNo,
};
use roost_memory::{Charge, OverShare};
use roost_protocol::merge::{LayerSize, MAX_MERGE_BYTES, MAX_RELEASE_MERGE_BYTES, Merge};

use super::state::{Base, Timeline};
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::storage::layer::{Layer, has_live_idempotency_records};
use crate::storage::record::is_new_to;
use crate::world::Instant;

/// Layers are merged when they have more garbage than live bytes. Expired replies that must be
/// [shed](ExpiredReplies::Shed) weigh this much, so they stay within an eighth of the live bytes.
const HOARD_WEIGHT: u64 = 8;

/// What to do about the expired replies in a database's layers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ExpiredReplies {
    /// They go whenever their layer is next merged.
    MayStay,
    /// They are worth a merge of their own.
    Shed,
}

/// A layer, and what it still matters for.
pub(super) struct Stock {
    pub layer: Arc<Layer>,
    pub first_block: u32,
    /// The positions of its pages that nothing newer hides.
    live: Vec<usize>,
}

impl Stock {
    /// A layer that has just been written, and that this checkpoint will not merge.
    pub fn fresh(layer: Arc<Layer>, first_block: u32) -> Self {
        Self { layer, first_block, live: Vec::new() }
    }

    fn bytes_at(&self, positions: impl Iterator<Item = usize>) -> u64 {
        let places = positions.map(|position| self.layer.index.place(position..position + 1));
        places.map(|place| place.end - place.start).sum()
    }

    /// Without its index, which is neither live nor garbage.
    fn stored_bytes(&self) -> u64 {
        self.layer.stored_bytes() - u64::from(self.layer.reference.index_bytes)
    }

    /// Of its pages beyond the end of a database of this size.
    fn bytes_beyond(&self, page_count: u32) -> u64 {
        let index = &self.layer.index;
        self.bytes_at((0..index.page_count()).filter(|&at| index.page_at(at).0 > page_count))
    }

    pub fn live_bytes(&self, age: Age) -> u64 {
        let reference = &self.layer.reference;
        let idempotency_records = if has_live_idempotency_records(reference, age) {
            reference.idempotency_bytes
        } else {
            0
        };
        self.bytes_at(self.live.iter().copied()) + u64::from(idempotency_records)
    }
}

impl Timeline {
    /// Whether a checkpoint made now would probably merge more than a release may. Such a database is
    /// checkpointed while it is still open, and released afterwards. It has `page_count` pages now.
    pub fn has_large_merge_due(
        &self,
        page_count: u32,
        expired: ExpiredReplies,
        now: Instant,
    ) -> bool {
        let (base, changed_bytes) = (self.base(), self.backlog().uncheckpointed_bytes);
        let record = &base.image.record;
        if expired == ExpiredReplies::Shed {
            let (layers, age) = (take_stock(&base, record), self.age(now));
            let left_after = |budget| replies_left_after(&layers, age, budget);
            let hoard = left_after(0);
            // Again and again if there are many such layers, but not if the last try dropped nothing.
            if left_after(budget_to_shed(&layers, age)) < left_after(MAX_RELEASE_MERGE_BYTES)
                && self.hoard_at_last_merge.swap(hoard, Relaxed) != hoard
            {
                return true;
            }
        }
        // How much that leaves of each layer is known only at a checkpoint.
        let has_shrunk = page_count < record.page_count;
        let layer_bytes = base.image.layers.iter().map(|layer| layer.stored_bytes());
        if has_shrunk && layer_bytes.sum::<u64>() > MAX_RELEASE_MERGE_BYTES {
            return true;
        }
        let blocks = self.idempotency_blocks(base.first_inline_block..u32::MAX);
        let new_bytes = changed_bytes + stored_bytes(&record.pages, &blocks);
        if changed_bytes == 0 || new_bytes <= MAX_INLINE_BYTES as u64 {
            return false;
        }
        let sizes = mergeable(&take_stock(&base, record), record.age, expired);
        Merge::plan(new_bytes, &sizes, MAX_MERGE_BYTES).bytes > MAX_RELEASE_MERGE_BYTES
    }
}

/// What `record` still needs of each layer beneath its own pages, newest first.
pub(super) fn take_stock(base: &Base, record: &DatabaseRecord) -> Vec<Stock> {
    let mut is_new = is_new_to(record.page_count);
    for (number, _) in &record.pages {
        is_new(*number);
    }
    let stock = |(layer, &first_block): (&Arc<Layer>, &u32)| {
        let positions = 0..layer.index.page_count();
        let live = positions.filter(|&position| is_new(layer.index.page_at(position))).collect();
        Stock { layer: layer.clone(), first_block, live }
    };
    base.image.layers.iter().zip(&base.first_blocks).map(stock).collect()
}

pub(super) fn stored_bytes(
    pages: &[(PageNo, PackedPage)],
    idempotency_records: &[IdempotencyBlock],
) -> u64 {
    let pages = pages.iter().map(|(_, page)| page.stored_bytes());
    pages.chain(idempotency_records.iter().map(IdempotencyBlock::stored_bytes)).sum::<usize>()
        as u64
}

/// The sizes of the layers above the first of an import's slices that is mostly live.
pub(super) fn mergeable(layers: &[Stock], age: Age, expired: ExpiredReplies) -> Vec<LayerSize> {
    let weight = if expired == ExpiredReplies::Shed { HOARD_WEIGHT } else { 0 };
    let size = |stock: &Stock| LayerSize {
        stored_bytes: stock.stored_bytes() + hoarded_bytes(&stock.layer.reference, age) * weight,
        live_bytes: stock.live_bytes(age),
        has_idempotency_records: has_live_idempotency_records(&stock.layer.reference, age),
    };
    let may_merge = |stock: &&Stock| {
        !stock.layer.reference.is_slice() || stock.layer.stored_bytes() > 2 * stock.live_bytes(age)
    };
    layers.iter().take_while(may_merge).map(size).collect()
}

/// A layer's replies, if they have expired and are more than would fit in a record.
pub(super) fn hoarded_bytes(layer: &LayerRef, age: Age) -> u64 {
    let bytes = layer.own_reply_bytes() as u64;
    let is_hoard = bytes > MAX_INLINE_BYTES as u64 && !has_live_idempotency_records(layer, age);
    if is_hoard { bytes } else { 0 }
}

/// The usual budget of a merge, plus room for one layer that must shed its replies, however large that is.
pub(super) fn budget_to_shed(layers: &[Stock], age: Age) -> u64 {
    let must_shed = |stock: &Stock| {
        let live_bytes = stock.live_bytes(age);
        (hoarded_bytes(&stock.layer.reference, age) * HOARD_WEIGHT > live_bytes)
            .then_some(live_bytes)
    };
    MAX_MERGE_BYTES + layers.iter().filter_map(must_shed).max().unwrap_or(0)
}

/// The hoarded replies that a merge would not reach.
pub(super) fn replies_left_after(layers: &[Stock], age: Age, budget: u64) -> u64 {
    let merge = Merge::plan(0, &mergeable(layers, age, ExpiredReplies::Shed), budget);
    let left = layers.iter().enumerate().filter(|&(rank, _)| !merge.absorbs(rank));
    left.map(|(_, stock)| hoarded_bytes(&stock.layer.reference, age)).sum()
}

/// Whether a merge would drop more of the pages that the database has given back than it rewrites.
/// A database that has shrunk may never need another layer, so those pages would otherwise stay.
pub(super) fn sheds_returned_pages(layers: &[Stock], record: &DatabaseRecord, budget: u64) -> bool {
    let merge = Merge::plan(0, &mergeable(layers, record.age, ExpiredReplies::MayStay), budget);
    let absorbed = layers.iter().enumerate().filter(|&(rank, _)| merge.absorbs(rank));
    let returned: u64 = absorbed.map(|(_, stock)| stock.bytes_beyond(record.page_count)).sum();
    returned > merge.bytes.max(MAX_INLINE_BYTES as u64)
}

/// Whether most of the pages in the record's layers are beyond its database's size. It reads no index.
pub(crate) fn keeps_returned_pages(record: &DatabaseRecord) -> bool {
    let pages: u64 = record.layers.iter().map(|layer| u64::from(layer.least_pages())).sum();
    pages > 3 * u64::from(record.page_count) + (MAX_INLINE_BYTES / PAGE_BYTES) as u64
}

/// Whether a merge is worth making for the expired replies that it would drop.
pub(super) fn sheds_expired_replies(layers: &[Stock], age: Age, budget: u64) -> bool {
    let merge = Merge::plan(0, &mergeable(layers, age, ExpiredReplies::Shed), budget);
    let absorbed = layers.iter().enumerate().filter(|&(rank, _)| merge.absorbs(rank));
    let references = absorbed.map(|(_, stock)| &stock.layer.reference);
    let expired = references.filter(|layer| !has_live_idempotency_records(layer, age));
    expired.map(LayerRef::own_reply_bytes).sum::<usize>() > MAX_INLINE_BYTES
}

/// A merge can always be left for later, so it never waits for memory. It shrinks until there is room.
pub(super) fn affordable_merge(
    memory_for: impl Fn(u64) -> Result<Charge, OverShare>,
    new_bytes: u64,
    layers: &[LayerSize],
    mut budget: u64,
) -> (Merge, Option<Charge>) {
    loop {
        let merge = Merge::plan(new_bytes, layers, budget);
        match memory_for(merge.bytes) {
            Err(_) if merge.bytes > 0 => budget = merge.bytes / 2,
            memory => return (merge, memory.ok()),
        }
    }
}

/// The live pages of the layers that `merge` absorbs.
pub(super) async fn live_pages(
    layers: &[Stock],
    merge: &Merge,
    why: Purpose<'_>,
) -> Result<Vec<(PageNo, PackedPage)>, Damaged> {
    let mut pages = Vec::new();
    for (rank, Stock { layer, live, .. }) in layers.iter().enumerate() {
        if merge.absorbs(rank) {
            let numbers = live.iter().map(|&position| layer.index.page_at(position));
            pages.extend(numbers.zip(layer.pages(live, why).await?));
        }
    }
    Ok(pages)
}
