//! A layer of format 1. Only its head changes in a conversion; the pages after that stay as they are.

use super::{Layout, decode, replies};
use crate::earlier::Entries;
use crate::{Damage, IdempotencyBlock, LayerIndex, LayerRef, PART_BYTES, Stored};
use xxhash_rust::xxh3::xxh3_64;

/// The index and the idempotency records of a layer, in the current format.
pub struct LayerHead {
    /// Of the converted layer, in parts of [`PART_BYTES`].
    pub reference: LayerRef,
    /// Where the pages lie in the converted layer.
    pub index: LayerIndex,
    pub blocks: Vec<IdempotencyBlock>,
    pub bytes: Vec<u8>,
}

impl LayerHead {
    /// `head` is the start of the layer that a record of format 1 names as `original`.
    pub fn convert(original: &LayerRef, head: &[u8], layout: Layout) -> Result<Self, Damage> {
        let (index, blocks) =
            head.split_at_checked(original.index_bytes as usize).ok_or(Damage::Malformed)?;
        let entries: Entries = decode(Entries::KIND, index)?;
        if xxh3_64(index) != original.index_hash {
            return Err(Damage::Misplaced);
        }
        let blocks = replies::blocks(decode(Vec::<IdempotencyBlock>::KIND, blocks)?, layout)?;
        let (index, stored_blocks) = (entries.encode(), blocks.encode());
        let mut reference = LayerRef {
            index_bytes: index.len().try_into().map_err(|_| Damage::Malformed)?,
            idempotency_bytes: stored_blocks.len().try_into().map_err(|_| Damage::Malformed)?,
            index_hash: xxh3_64(&index),
            ..*original
        };
        let bytes = [index, stored_blocks].concat();
        let index = reference.index(&bytes)?;
        reference.cut(index.place(0..index.page_count()).end, PART_BYTES);
        Ok(Self { reference, index, blocks, bytes })
    }
}
