//! Leaving large replies in layers, behind key tables, and getting them back to write them again.
//!
//! A database that keeps its replies in memory for ten minutes must stop when that is full, and its
//! successor must read them all. With a key table an owner holds, and a successor reads, only the keys.
//!
//! No storage quota counts replies, so under one it is memory that bounds them. The owner that wrote
//! them therefore keeps them in memory as well, and its tables serve only a successor, which may be smaller.

use roost_format::{Age, IdempotencyBlock, LayerRef};
use roost_memory::tuning::MAX_RECOVERY_BYTES;

use super::backend::Backend;
use crate::config::Config;
use crate::replies::stays_with_its_key;
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::Tasks;
use crate::storage::image::Image;
use crate::storage::layer::has_live_idempotency_records;
use crate::storage::replies::fetch_replies;

/// Unpacking and packing this many blocks of idempotency records takes about a millisecond.
pub(super) const BLOCKS_PER_TURN: usize = 32;

/// Gives `blocks` the replies that they have left in the layers of `image`. Those whose layer has been
/// dropped have expired, and do without. So do those whose replies are damaged, which is the error.
pub(super) async fn make_whole(
    backend: &Backend,
    why: Purpose<'_>,
    image: &Image,
    blocks: &mut [IdempotencyBlock],
) -> Result<(), Damaged> {
    let (name, mut fetched) = (&image.record.name, Ok(()));
    for layer in image.record.layers.iter().filter(|layer| layer.has_key_table()) {
        fetched = fetched.and(fetch_replies(&backend.store, why, name, layer, blocks).await);
    }
    blocks.iter_mut().for_each(|block| block.replies_at = None);
    fetched
}

/// Whether a layer with these blocks has enough in replies for a key table to be worth its room.
pub(super) fn is_worthwhile(config: &Config, whole: &[IdempotencyBlock]) -> bool {
    let bytes: usize = whole.iter().map(IdempotencyBlock::stored_bytes).sum();
    let keys: usize = whole.iter().map(|block| block.fingerprints.len()).sum();
    let (in_all, for_each_key) = config.key_table_from;
    bytes >= in_all && bytes >= keys * for_each_key
}

/// The live replies that `layers` have behind key tables.
pub(super) fn reply_bytes<'a>(layers: impl Iterator<Item = &'a LayerRef>, age: Age) -> u64 {
    let live = layers.filter(|layer| has_live_idempotency_records(layer, age));
    live.filter(|layer| layer.has_key_table()).map(|layer| u64::from(layer.idempotency_bytes)).sum()
}

/// Whether a database under a quota may have another table beside those of its `older` layers.
/// With no limit, each change of owner would let it store another node's worth of replies.
pub(super) fn has_room_for_more<'a>(older: impl Iterator<Item = &'a LayerRef>, age: Age) -> bool {
    reply_bytes(older, age) < MAX_RECOVERY_BYTES as u64
}

/// Makes a key table of `blocks`. Those that came from one are ready as they are.
pub(super) async fn build(
    tasks: &Tasks,
    mut blocks: Vec<IdempotencyBlock>,
) -> Vec<IdempotencyBlock> {
    for turn in blocks.chunks_mut(BLOCKS_PER_TURN) {
        for block in turn.iter_mut().filter(|block| block.replies_at.is_none()) {
            block.erase_replies(stays_with_its_key);
        }
        tasks.yield_now().await;
    }
    blocks
}
