//! The idempotency records of one open database, in numbered blocks.
//!
//! Block numbers rise with age: an older layer's blocks come before a newer layer's, and those of
//! the database's record come last. A checkpoint relies on that to pick a layer's blocks by range.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use roost_format::{Age, IdempotencyBlock, IdempotencyRecord, LayerId, LayerRef, RequestKey};
use roost_protocol::idempotency::{IdempotencyIndex, Kept};

use crate::storage::layer::{Layer, has_live_idempotency_records};

/// A reply of up to this size takes no more room than its key.
const SHORT_REPLY_BYTES: usize = 16;

/// Whether a key table keeps a record's reply. It must for every record that is read other than by a repeat.
pub(crate) fn stays_with_its_key(record: &IdempotencyRecord) -> bool {
    record.reply.len() <= SHORT_REPLY_BYTES || record.key == RequestKey::of_unused_offs()
}

/// Where a key's record is.
pub(crate) struct Found {
    pub kept: Kept,
    /// The layer that has its reply, if that is not in memory. It is not deleted while this is held.
    pub layer: Option<Arc<Layer>>,
}

impl Found {
    fn among(layers: &[Arc<Layer>], kept: Kept) -> Self {
        let place = if let Kept::Packed(block) = &kept { block.replies_at } else { None };
        let layer = place.and_then(|at| layers.iter().find(|it| it.reference.id == at.layer));
        Self { kept, layer: layer.cloned() }
    }
}

pub(crate) struct KeptReplies {
    index: IdempotencyIndex,
    /// The layers whose idempotency records the wake had no memory for. They are the oldest.
    unread: Vec<LayerId>,
}

impl KeptReplies {
    pub fn new(unread: Vec<LayerId>) -> Self {
        Self { index: IdempotencyIndex::with_room_before(), unread }
    }

    /// Adds stored blocks that are newer than all so far, and returns the number of the first.
    pub fn load(&mut self, blocks: Vec<IdempotencyBlock>) -> u32 {
        let first = self.index.next_block();
        blocks.into_iter().for_each(|block| self.index.push_block(block));
        first
    }

    /// Adds the blocks of all the unread layers, newest layer first, and returns the number of each
    /// layer's first block.
    pub fn load_unread(&mut self, layers: Vec<Vec<IdempotencyBlock>>) -> Vec<u32> {
        self.unread.clear();
        let load = |blocks: Vec<IdempotencyBlock>| {
            blocks.into_iter().rev().for_each(|block| self.index.push_older_block(block));
            self.index.first_block()
        };
        layers.into_iter().map(load).collect()
    }

    pub fn unread_layers(&self) -> &[LayerId] {
        &self.unread
    }

    pub fn insert(&mut self, record: IdempotencyRecord, now: Age) {
        self.index.insert(record, now);
    }

    /// `layers` are those that the database has now.
    pub fn look_up(&self, key: RequestKey, layers: &[Arc<Layer>]) -> Option<Found> {
        self.index.look_up(key).map(|kept| Found::among(layers, kept))
    }

    /// See [`IdempotencyIndex::look_up_all`].
    pub fn look_up_all(&self, key: RequestKey, layers: &[Arc<Layer>]) -> Vec<Found> {
        self.index.look_up_all(key).map(|kept| Found::among(layers, kept)).collect()
    }

    /// See [`IdempotencyIndex::handle_written`].
    pub fn handle_written(&mut self, end: u32, kept: Vec<IdempotencyBlock>) {
        self.index.handle_written(end, kept);
    }

    /// Puts every record so far into a block, and returns the number that the next block will have.
    pub fn close_block(&mut self) -> u32 {
        self.index.close_block()
    }

    pub fn blocks(&self, numbers: Range<u32>) -> Vec<IdempotencyBlock> {
        let blocks = self.index.blocks_from(numbers.start);
        blocks.take_while(|(number, _)| *number < numbers.end).map(|(_, b)| b.clone()).collect()
    }

    /// Drops what has been kept for long enough. `layers` are those that the database has now.
    pub fn expire(&mut self, now: Age, retried_for: Duration, layers: &[LayerRef]) {
        self.index.expire(now);
        self.index.trim(now, retried_for);
        // All at once, since an older layer's blocks must not be numbered after a newer one's.
        let mut unread = layers.iter().filter(|layer| self.unread.contains(&layer.id));
        if !unread.any(|layer| has_live_idempotency_records(layer, now)) {
            self.unread.clear();
        }
    }

    /// Whether any block has left its replies in a layer.
    pub fn lacks_some_replies(&self) -> bool {
        let mut blocks = self.index.blocks_from(self.index.first_block());
        blocks.any(|(_, block)| block.replies_at.is_some())
    }

    pub fn stored_bytes(&self) -> usize {
        self.index.stored_bytes()
    }

    pub fn key_count(&self) -> usize {
        self.index.key_count()
    }

    pub fn memory_bytes(&self) -> usize {
        self.index.memory_bytes()
    }
}
