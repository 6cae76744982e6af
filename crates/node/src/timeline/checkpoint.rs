//! A checkpoint: moving a database's changed pages from the log into its record, and from there,
//! when the record has grown too large, into a layer.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use roost_breaks::broken;
use roost_format::{
    Age, Damage, DatabaseRecord, IdempotencyBlock, LayerId, LayerRef, MAX_INLINE_BYTES, NewLayer,
    PackedPage, PageNo, Stored, keys,
};
use roost_protocol::merge::{LayerSize, MAX_MERGE_BYTES, MAX_RELEASE_MERGE_BYTES, Merge};
use roost_protocol::ownership::LostSwap;
use roost_protocol::scheduler::memory::Charge;

use super::gc::GcIntent;
use super::marker;
use super::spill::Spill;
use crate::cluster::messages::Released;
use crate::database::Term;
use crate::database::open::{Base, MaintenanceLock, OpenDatabase};
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::storage::image::Image;
use crate::storage::layer::{Layer, has_live_idempotency_records};
use crate::storage::record::{is_new_to, pack_pages};
use crate::storage::store::Written;
use crate::tenants::quota;
use crate::world::{Condition, Version};

/// Layers are merged when they have more garbage than live bytes. No quota counts expired replies, so
/// under one they weigh this much, and can stay only within the eighth by which a charge is rounded.
const HOARD_WEIGHT: u64 = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Then {
    Keep,
    /// The database has been closed: the epoch is dead from the moment that the swap is sent.
    Release,
    /// The same, but a claim is about to follow and requests are waiting. So the record keeps the changes
    /// itself if it can, as a successor's does, and the next owner's first checkpoint makes the layer.
    HandOver,
}

/// Waits for a turn at the bucket, and takes the memory, that a checkpoint must keep until it has ended.
/// `None` if there is no memory for it.
///
/// While memory is crowded, wakes are refused until checkpoints and sleeps have made room. So clients are
/// waiting for those, and the log and the peers should yield to them as they do to clients.
/// But a checkpoint never holds clients' room on the link, since it waits for commits and reads that need it.
pub(crate) async fn room_for(term: &Term, database: &OpenDatabase) -> Option<impl Sized + use<>> {
    let bytes = database.standing(term.tasks.now()).uncheckpointed_bytes;
    let why = Purpose::Checkpoint(&database.account);
    let token =
        if term.service.memory.is_crowded() { Purpose::Client(&database.account) } else { why };
    let turn = term.service.store.turn_as(token, why, bytes).await;
    Some((turn, database.memory_to_checkpoint().ok()?))
}

/// Whether a checkpoint made now would probably merge more than a release may. Such a database is
/// checkpointed while it is still open, and released afterwards.
pub(crate) fn has_large_merge_due(term: &Term, database: &OpenDatabase) -> bool {
    let now = term.tasks.now();
    let (base, changed_bytes) = (database.base(), database.standing(now).uncheckpointed_bytes);
    let record = &base.image.record;
    let is_under_quota = quota::has_a_say(&term.service, &record.name, &database.account.tenant);
    if is_under_quota {
        let (layers, age) = (take_stock(&base, record), database.age(now));
        let left_after = |budget| replies_left_after(&layers, age, budget);
        let hoard = left_after(0);
        // Again and again if there are many such layers, but not if the last try dropped nothing.
        if left_after(budget_under_quota(&layers, age)) < left_after(MAX_RELEASE_MERGE_BYTES)
            && database.hoard_at_last_merge.swap(hoard, Relaxed) != hoard
        {
            return true;
        }
    }
    // How much that leaves of each layer is known only at a checkpoint.
    let has_shrunk = database.engine.page_count_and_txid().0 < record.page_count;
    let layer_bytes = base.image.layers.iter().map(|layer| layer.stored_bytes());
    if has_shrunk && layer_bytes.sum::<u64>() > MAX_RELEASE_MERGE_BYTES {
        return true;
    }
    let blocks = database.idempotency_blocks(base.first_inline_block..u32::MAX);
    let new_bytes = changed_bytes + stored_bytes(&record.pages, &blocks);
    if changed_bytes == 0 || new_bytes <= MAX_INLINE_BYTES as u64 {
        return false;
    }
    let sizes = mergeable(&take_stock(&base, record), record.age, is_under_quota);
    Merge::plan(new_bytes, &sizes, MAX_MERGE_BYTES).bytes > MAX_RELEASE_MERGE_BYTES
}

/// The bucket contradicts what this term knows, and the term resigns.
pub(crate) struct Contradicted;

/// The caller has had its turn. Returns the record of a release, unless someone has claimed it already.
pub(crate) async fn checkpoint(
    term: &Arc<Term>,
    database: &MaintenanceLock,
    then: Then,
) -> Result<Option<Released>, Contradicted> {
    let service = &term.service;
    // Requests queue behind a release, so it cannot be left to take its time.
    // Its turn was for a write or two, and a merge may need hundreds of reads.
    let account = &database.account;
    let (why, why_read) = match then {
        Then::Release | Then::HandOver => (Purpose::InTurn, Purpose::Client(account)),
        Then::Keep => (Purpose::Upkeep, Purpose::Background(account)),
    };
    let may_merge = database.unread_layers().is_empty();
    let (mut cut, end_block, uncheckpointed_bytes, mut base) = database.cut();
    let old = base.image.clone();
    cut.pages.sort_by_key(|&(number, changed, _)| std::cmp::Reverse((changed, number)));
    let changed = cut.pages.into_iter().map(|(number, _, page)| (number, page)).collect();
    // While the last commits are on their way to the bucket.
    let changed = pack_pages(&term.tasks, changed).await;
    if !broken!(NoGateOnCheckpoints) {
        database.gate.pass(cut.txid).await;
    }

    let mut record = DatabaseRecord {
        name: database.name.clone(),
        epoch: database.epoch,
        owner: (then == Then::Keep).then_some(term.id),
        revision: old.record.revision + 1,
        // A handover's pause has no time to look for it again.
        has_marker: old.record.has_marker
            || then == Then::HandOver && database.marked.is_cancelled(),
        txid: cut.txid,
        replaced: old.record.replaced,
        age: database.age(term.tasks.now()),
        is_void_if_empty: old.record.is_void_if_empty,
        page_count: cut.page_count,
        serial: if then == Then::Keep { term.wal.serials.lock().issue() } else { 0 },
        wakes: old.record.wakes,
        layers: Vec::new(),
        pages: hottest_first(&old, changed, cut.page_count),
        idempotency_records: database.idempotency_blocks(base.first_inline_block..end_block),
        borrowed: Vec::new(),
    };
    record.idempotency_records.retain(|_| !broken!(KeysDroppedAtACheckpoint));
    marker::make_sure(service, &mut record).await;

    let mut layers = take_stock(&base, &record);
    let is_under_quota = quota::has_a_say(service, &record.name, &account.tenant);
    let merge_budget = match then {
        _ if !may_merge => 0,
        Then::Release | Then::HandOver => MAX_RELEASE_MERGE_BYTES,
        Then::Keep if is_under_quota => budget_under_quota(&layers, record.age),
        Then::Keep => MAX_MERGE_BYTES,
    };
    let may_stay = is_under_quota
        .then(|| replies_left_after(&layers, record.age, budget_under_quota(&layers, record.age)));
    let mut spilled = None;
    if then != Then::HandOver || Spill::is_needed(&record, &service.config) {
        layers.retain(|stock| stock.live_bytes(record.age) > 0);
        spilled = record.spill();
        if sheds_returned_pages(&layers, &record, merge_budget)
            || is_under_quota && sheds_expired_replies(&layers, record.age, merge_budget)
        {
            spilled.get_or_insert_default();
        }
    }
    let gc_intent = if spilled.is_some() || layers.len() < old.layers.len() {
        Some(GcIntent::begin(term, &record.name).await)
    } else {
        None
    };
    if let Some((mut pages, gc_intent)) = spilled.zip(gc_intent.as_ref()) {
        let mut idempotency_records = std::mem::take(&mut record.idempotency_records);
        let mut first_block = std::mem::replace(&mut base.first_inline_block, end_block);
        let (new_bytes, sizes) = (
            stored_bytes(&pages, &idempotency_records),
            mergeable(&layers, record.age, is_under_quota),
        );
        let (merge, _memory) = affordable_merge(database, new_bytes, &sizes, merge_budget);
        // A damaged layer is left as it is. The pages that can be saved still must be.
        match live_pages(&layers, &merge, why_read).await {
            Ok(older) => {
                pages.extend(older);
                first_block = layers[..merge.newest].last().map_or(first_block, |s| s.first_block);
                let mut ranks = 0..;
                layers.retain(|_| !ranks.next().is_some_and(|rank| merge.absorbs(rank)));
                idempotency_records = database.idempotency_blocks(first_block..end_block);
            }
            Err(damaged) => {
                // A successor may have merged it away, unless this term is still unsealed after the read.
                term.wal.log.until_leased(term.wal.log.need_read_lease(true)).await;
                service.store.report_damage(&damaged, "layers cannot be merged");
            }
        }
        let id = LayerId { epoch: record.epoch, number: record.revision };
        let new =
            NewLayer::new(id, pages, idempotency_records).in_parts_of(service.config.part_bytes);
        // Each part is written now, and deleted one day.
        service.store.charge(&database.account, 2 * new.parts().count());
        if !gc_intent.write_layer(term, why, &new).await {
            term.wal.give_up("a layer's key was taken");
            return Err(Contradicted);
        }
        let layer =
            Layer::written(&service.storage, &database.account, new, then == Then::Keep).await;
        layers.insert(0, Stock { layer, first_block, live: Vec::new() });
    }
    record.layers = layers.iter().map(|stock| stock.layer.reference).collect();
    let hoard_at = |age| record.layers.iter().map(|layer| hoarded_bytes(layer, age)).sum::<u64>();
    if may_stay
        .is_some_and(|bytes| hoard_at(record.age) > bytes.max(hoard_at(database.age_at_wake())))
    {
        // The merge was cut short, and no other checkpoint need ever come. Only the epoch in which
        // the replies expired leaves a search, or each wake that the search makes would leave another.
        quota::look_again_later(term, database);
    }

    if broken!(DeleteBeforeTheSwap)
        && let Some(gc_intent) = &gc_intent
    {
        let dropped = old.record.layers.iter().filter(|layer| !record.names(layer.id));
        dropped.for_each(|layer| gc_intent.delete(layer));
    }
    service.store.charge(&database.account, 1);
    match swap(term, why, &record, base.version).await {
        Written::Won(version) => base.version = version,
        Written::Lost(found) => {
            let found = found.and_then(|object| DatabaseRecord::decode(&object.bytes).ok());
            if LostSwap::of(&record, found.as_ref()) == LostSwap::Overtaken {
                term.wal.serials.lock().retire(old.record.serial);
                database.gate.mark_checkpointed(record.txid);
                gc_intent.inspect(|gc_intent| gc_intent.search_at(term.tasks.now()));
                return Ok(None);
            }
            term.wal.give_up("a database's record was changed by another");
            return Err(Contradicted);
        }
    }
    term.wal.serials.lock().retire(old.record.serial);
    database.gate.mark_checkpointed(record.txid);
    if let Some(gc_intent) = &gc_intent {
        let dropped = old.layers.iter().filter(|layer| !record.names(layer.reference.id));
        dropped.for_each(|layer| gc_intent.retire(layer));
    }
    if then != Then::Keep {
        return Ok(Some(Released { record, version: base.version }));
    }
    base.first_blocks = layers.iter().map(|stock| stock.first_block).collect();
    let layers = layers.into_iter().map(|stock| stock.layer).collect();
    base.image = Image::new(&service.storage, record, layers, old.first_reads());
    database.rebase(base, uncheckpointed_bytes, term.tasks.now());
    Ok(None)
}

/// An owner knows better than a record that someone has removed or set back, and writes over it.
pub(crate) async fn swap(
    term: &Term,
    why: Purpose<'_>,
    record: &DatabaseRecord,
    from: Version,
) -> Written {
    let (key, bytes) = (keys::database(&record.name), record.encode());
    let is_older = |bytes: &[u8]| {
        DatabaseRecord::decode(bytes)
            .is_ok_and(|found| LostSwap::of(record, Some(&found)) == LostSwap::SetBack)
    };
    let mut when = Condition::Matches(from);
    loop {
        let damage;
        (damage, when) = match term.service.store.write(why, &key, bytes.clone(), when).await {
            Written::Lost(None) => (Damage::Missing, Condition::Absent),
            Written::Lost(Some(found)) if is_older(&found.bytes) => {
                (Damage::Older, Condition::Matches(found.version))
            }
            written => return written,
        };
        // A successor would know better still, but there is none while this term is unsealed.
        term.wal.log.until_leased(term.wal.log.need_read_lease(true)).await;
        term.service
            .store
            .report_damage(&Damaged::at(&key)(damage), "its owner is writing it again");
    }
}

/// What this wake read first, then what changed most recently, then what the record had before.
fn hottest_first(
    old: &Image,
    mut pages: Vec<(PageNo, PackedPage)>,
    page_count: u32,
) -> Vec<(PageNo, PackedPage)> {
    let first_reads = old.first_reads();
    pages.extend(old.record.pages.iter().cloned());
    let mut is_new = is_new_to(page_count);
    pages.retain(|(number, _)| is_new(*number));
    let from_layers = first_reads.iter().filter(|&&number| is_new(number));
    pages.extend(from_layers.filter_map(|&number| Some((number, old.packed(number)?))));
    pages.sort_by_key(|(number, _)| !first_reads.contains(number));
    pages
}

/// A layer, and what it still matters for.
struct Stock {
    layer: Arc<Layer>,
    first_block: u32,
    /// The positions of its pages that nothing newer hides.
    live: Vec<usize>,
}

impl Stock {
    fn bytes_at(&self, positions: impl Iterator<Item = usize>) -> u64 {
        let places = positions.map(|position| self.layer.index.place(position..position + 1));
        places.map(|place| place.end - place.start).sum()
    }

    /// Of its pages beyond the end of a database of this size.
    fn bytes_beyond(&self, page_count: u32) -> u64 {
        let index = &self.layer.index;
        self.bytes_at((0..index.page_count()).filter(|&at| index.page_at(at).0 > page_count))
    }

    fn live_bytes(&self, age: Age) -> u64 {
        let reference = &self.layer.reference;
        let idempotency_records = if has_live_idempotency_records(reference, age) {
            reference.idempotency_bytes
        } else {
            0
        };
        self.bytes_at(self.live.iter().copied()) + u64::from(idempotency_records)
    }
}

/// What `record` still needs of each layer beneath its own pages, newest first.
fn take_stock(base: &Base, record: &DatabaseRecord) -> Vec<Stock> {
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

fn stored_bytes(pages: &[(PageNo, PackedPage)], idempotency_records: &[IdempotencyBlock]) -> u64 {
    let pages = pages.iter().map(|(_, page)| page.stored_bytes());
    pages.chain(idempotency_records.iter().map(IdempotencyBlock::stored_bytes)).sum::<usize>()
        as u64
}

/// The sizes of the layers above the first of an import's slices that is mostly live.
fn mergeable(layers: &[Stock], age: Age, is_under_quota: bool) -> Vec<LayerSize> {
    let reply_bytes = |layer: &LayerRef| {
        let weighed = if is_under_quota { hoarded_bytes(layer, age) * HOARD_WEIGHT } else { 0 };
        weighed.max(layer.idempotency_bytes.into())
    };
    let size = |stock: &Stock| LayerSize {
        stored_bytes: stock.layer.stored_bytes() + reply_bytes(&stock.layer.reference),
        live_bytes: stock.live_bytes(age),
        has_idempotency_records: has_live_idempotency_records(&stock.layer.reference, age),
    };
    let may_merge = |stock: &&Stock| {
        !stock.layer.reference.is_slice || stock.layer.stored_bytes() > 2 * stock.live_bytes(age)
    };
    layers.iter().take_while(may_merge).map(size).collect()
}

/// A layer's replies, if they have expired and are more than would fit in a record.
fn hoarded_bytes(layer: &LayerRef, age: Age) -> u64 {
    let bytes = u64::from(layer.idempotency_bytes);
    let is_hoard = bytes > MAX_INLINE_BYTES as u64 && !has_live_idempotency_records(layer, age);
    if is_hoard { bytes } else { 0 }
}

/// It has room besides for a layer that must shed its replies, which may be larger than any other merge.
fn budget_under_quota(layers: &[Stock], age: Age) -> u64 {
    let must_shed = |stock: &Stock| {
        let live_bytes = stock.live_bytes(age);
        (hoarded_bytes(&stock.layer.reference, age) * HOARD_WEIGHT > live_bytes)
            .then_some(live_bytes)
    };
    MAX_MERGE_BYTES + layers.iter().filter_map(must_shed).max().unwrap_or(0)
}

/// The hoarded replies that a merge would not reach.
fn replies_left_after(layers: &[Stock], age: Age, budget: u64) -> u64 {
    let merge = Merge::plan(0, &mergeable(layers, age, true), budget);
    let left = layers.iter().enumerate().filter(|&(rank, _)| !merge.absorbs(rank));
    left.map(|(_, stock)| hoarded_bytes(&stock.layer.reference, age)).sum()
}

/// Whether a merge would drop more of the pages that the database has given back than it rewrites.
/// No quota counts those, and a database that has shrunk may never need another layer.
fn sheds_returned_pages(layers: &[Stock], record: &DatabaseRecord, budget: u64) -> bool {
    let merge = Merge::plan(0, &mergeable(layers, record.age, false), budget);
    let absorbed = layers.iter().enumerate().filter(|&(rank, _)| merge.absorbs(rank));
    let returned: u64 = absorbed.map(|(_, stock)| stock.bytes_beyond(record.page_count)).sum();
    returned > merge.bytes.max(MAX_INLINE_BYTES as u64)
}

/// Whether a merge is worth making for the expired replies that it would drop, which no quota counts.
fn sheds_expired_replies(layers: &[Stock], age: Age, budget: u64) -> bool {
    let merge = Merge::plan(0, &mergeable(layers, age, true), budget);
    let absorbed = layers.iter().enumerate().filter(|&(rank, _)| merge.absorbs(rank));
    let references = absorbed.map(|(_, stock)| &stock.layer.reference);
    let expired = references.filter(|layer| !has_live_idempotency_records(layer, age));
    expired.map(|layer| layer.idempotency_bytes as usize).sum::<usize>() > MAX_INLINE_BYTES
}

/// A merge can always be left for later, so it never waits for memory. It shrinks until there is room.
fn affordable_merge(
    database: &OpenDatabase,
    new_bytes: u64,
    layers: &[LayerSize],
    mut budget: u64,
) -> (Merge, Option<Charge>) {
    loop {
        let merge = Merge::plan(new_bytes, layers, budget);
        match database.memory_to_merge(merge.bytes) {
            Err(_) if merge.bytes > 0 => budget = merge.bytes / 2,
            memory => return (merge, memory.ok()),
        }
    }
}

async fn live_pages(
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
