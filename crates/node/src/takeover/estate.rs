//! Reading an entity's commits out of the packs that a dead term left.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{join, try_join_all};
use quick_cache::UnitWeighter;
use roost_format::bundle::{Index, Label, Run};
use roost_format::{
    Damage, EntityName, EntityRecord, LogRecord, PackId, PackRef, TermId, TermRecord, keys,
};
use roost_protocol::shares::{Share, Shares};
use tokio::sync::Notify;

use crate::cache::{self, BlockKey, Caches};
use crate::node::Shared;
use crate::request::Damaged;
use crate::store::{Purpose, Store};
use crate::tasks::until;

/// A larger piece is read in parts of this size.
const BLOCK_BYTES: u64 = 512 << 10;
const BLOCKS_AT_ONCE: u64 = 64;
const INDEXES_KEPT: usize = 512;

pub(crate) struct Estates {
    /// Of the packs that have been read lately. Each is fetched once however many want it.
    indexes: cache::Memory<PackId, Arc<Shares>, UnitWeighter>,
    /// The last packs that sealers have told of.
    expected: cache::Memory<TermId, PackRef, UnitWeighter>,
    foretold: Notify,
}

pub(crate) enum Unreadable {
    /// The term's record has changed since it was read, and so may the entity's have.
    Stale,
    Damaged(Damaged),
}

impl Default for Estates {
    fn default() -> Self {
        Self {
            indexes: cache::new(INDEXES_KEPT, INDEXES_KEPT as u64, UnitWeighter),
            expected: cache::new(INDEXES_KEPT, INDEXES_KEPT as u64, UnitWeighter),
            foretold: Notify::new(),
        }
    }
}

impl Estates {
    pub fn expect(&self, last_pack: PackRef) {
        self.expected.insert(last_pack.id.term, last_pack);
        self.foretold.notify_waiters();
    }

    /// Brings into the cache what [`Self::commits`] will want once `sealing` is fenced.
    pub async fn read_ahead(&self, node: &Shared, sealing: &TermRecord, entity: &EntityRecord) {
        let (store, blocks) = (&node.store, Some(&node.caches));
        let frozen = self.packed(store, blocks, Purpose::Estate, sealing, entity);
        let last = async {
            let pack = until(&self.foretold, || self.expected.get(&sealing.member.term)).await;
            self.records(store, blocks, Purpose::Estate, &pack, entity).await
        };
        let _ = join(frozen, last).await;
    }

    /// The commits that follow `entity` in `dead`'s packs.
    pub async fn commits(
        &self,
        node: &Shared,
        why: Purpose,
        dead: &TermRecord,
        entity: &EntityRecord,
    ) -> Result<Vec<LogRecord>, Unreadable> {
        // A sweep wants a few entities from all over the pack, and no client should queue behind it.
        let blocks = (why == Purpose::Estate).then_some(&node.caches);
        match self.packed(&node.store, blocks, why, dead, entity).await {
            Ok(records) => Ok(following(entity, records)),
            Err(damaged) if is_dropped(node, dead, &damaged).await => Err(Unreadable::Stale),
            Err(damaged) => Err(Unreadable::Damaged(damaged)),
        }
    }

    /// The runs in `term`'s packs that `entity` may need. With `blocks`, neighbours share reads.
    pub async fn packed(
        &self,
        store: &Store,
        blocks: Option<&Caches>,
        why: Purpose,
        term: &TermRecord,
        entity: &EntityRecord,
    ) -> Result<Vec<LogRecord>, Damaged> {
        let is_ours = |name: &Option<EntityName>| name.as_ref().is_none_or(|n| *n == entity.name);
        if let Some(loss) = term.losses.iter().find(|loss| is_ours(&loss.entity)) {
            return Err(Damaged::at(&term.key_of(loss.slot))(Damage::Checksum));
        }
        let reads = term.packs.iter().map(|pack| self.records(store, blocks, why, pack, entity));
        Ok(try_join_all(reads).await?.into_iter().flatten().collect())
    }

    pub(super) async fn index(
        &self,
        store: &Store,
        why: Purpose,
        pack: &PackRef,
    ) -> Result<Arc<Shares>, Damaged> {
        let fetch = async { Ok(Arc::new(Shares::new(index_of(store, why, pack).await?.runs))) };
        self.indexes.get_or_insert_async(&pack.id, fetch).await
    }

    async fn records(
        &self,
        store: &Store,
        blocks: Option<&Caches>,
        why: Purpose,
        pack: &PackRef,
        entity: &EntityRecord,
    ) -> Result<Vec<LogRecord>, Damaged> {
        let index = self.index(store, why, pack).await?;
        let is_needed = |run: &Run| run.epoch == entity.epoch && run.last > entity.txid;
        let mut records = Vec::new();
        for Share { run, place, piece } in index.of(&entity.name) {
            if !is_needed(run) {
                continue;
            }
            let key = keys::pack(pack.id);
            let bytes = match blocks {
                Some(blocks) => read_shared(store, blocks, why, pack.id, place, &piece).await?,
                None => store.range(why, &key, place.clone()).await?,
            };
            records.extend(run.records(bytes).map_err(Damaged::at(&key))?);
        }
        Ok(records)
    }
}

/// Whether `damaged` is only a pack that a sweep has deleted since `dead` was read.
pub(super) async fn is_dropped(node: &Shared, dead: &TermRecord, damaged: &Damaged) -> bool {
    damaged.damage == Damage::Missing
        && node.read_term(dead.member.term).await.is_some_and(|(now, _)| now.packs != dead.packs)
}

/// Those of `records` that follow `entity`, in order, up to the first that is missing. Nothing
/// after a gap was ever durable.
pub(crate) fn following(entity: &EntityRecord, records: Vec<LogRecord>) -> Vec<LogRecord> {
    let mut by_txid: BTreeMap<_, _> = records.into_iter().map(|r| (r.txid, r)).collect();
    let mut last = entity.txid;
    let next = || {
        last = last.next();
        by_txid.remove(&last)
    };
    std::iter::from_fn(next).collect()
}

pub(crate) async fn index_of(
    store: &Store,
    why: Purpose,
    pack: &PackRef,
) -> Result<Index, Damaged> {
    let key = keys::pack(pack.id);
    let head = store.range(why, &key, 0..pack.head_bytes).await?;
    let index = Index::decode(&head).map_err(Damaged::at(&key))?;
    if index.label != Label::Pack(pack.id) {
        return Err(Damaged::at(&key)(Damage::Misplaced));
    }
    Ok(index)
}

/// The bytes at `place`. The rest of `piece` is wanted by this heir's other claims, so they share reads.
async fn read_shared(
    store: &Store,
    blocks: &Caches,
    why: Purpose,
    pack: PackId,
    place: &Range<u64>,
    piece: &Range<u64>,
) -> Result<Bytes, Damaged> {
    let key = keys::pack(pack);
    let part_of = async |block: u64| {
        let start = piece.start + block * BLOCK_BYTES;
        let fetch = store.range(why, &key, start..piece.end.min(start + BLOCK_BYTES));
        let bytes = blocks.block(BlockKey::Pack(pack, start), fetch).await?;
        let within = |offset: u64| (offset.saturating_sub(start) as usize).min(bytes.len());
        Ok::<_, Damaged>(bytes.slice(within(place.start)..within(place.end)))
    };
    let (start, end) = (place.start - piece.start, (place.end - piece.start).div_ceil(BLOCK_BYTES));
    let mut parts = Vec::new();
    for first in (start / BLOCK_BYTES..end).step_by(BLOCKS_AT_ONCE as usize) {
        parts.extend(try_join_all((first..end.min(first + BLOCKS_AT_ONCE)).map(&part_of)).await?);
        // The pack ends before its index says so.
        if parts.last().is_some_and(Bytes::is_empty) {
            break;
        }
    }
    Ok(parts.concat().into())
}
