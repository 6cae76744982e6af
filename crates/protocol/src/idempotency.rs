//! One database's idempotency records of the last ten minutes.
//!
//! A request that comes without a key is given one by the node that takes it, and only that node can
//! repeat it, for as long as its patience lasts. So its reply is soon dropped. Its key stays as long
//! as any other: that node may have been frozen with its clock, and its late repeat must not apply.
//! Both times are by the database's [`Age`], which stands still through a failover.

use std::collections::VecDeque;
use std::time::Duration;

use roost_format::{Age, IdempotencyBlock, IdempotencyRecord, RequestKey};
use rustc_hash::FxHashMap;

/// The ten minutes that clients are promised, and slack for clocks that run fast.
pub const LIFETIME: Duration = Duration::from_secs(630);

/// Replies that take less than this once they are compressed are not worth unpacking to drop.
const SMALL_REPLY_BYTES: usize = 256;

/// Enough for replies to compress against each other, and little enough to keep for every database.
pub const BLOCK_BYTES: usize = 8 << 10;

/// Idempotency records gather in the open and are then compressed into blocks, which are numbered in order.
#[derive(Debug, Default)]
pub struct IdempotencyIndex {
    blocks: VecDeque<IdempotencyBlock>,
    first_block: u32,
    /// The replies to made-up keys have been dropped from the blocks before this one.
    first_untrimmed: u32,
    block_bytes: usize,
    block_of: FxHashMap<u64, u32>,
    open: Vec<IdempotencyRecord>,
    open_bytes: usize,
    newest: Age,
}

/// Where the latest record that a key finds is kept.
#[derive(Clone, Debug)]
pub enum Kept {
    Open(IdempotencyRecord),
    Packed(IdempotencyBlock),
}

pub fn has_expired(newest: Age, now: Age) -> bool {
    now.0.saturating_sub(newest.0) > LIFETIME
}

impl IdempotencyIndex {
    /// Its numbers leave room for [`Self::push_older_block`].
    pub fn with_room_before() -> Self {
        Self { first_block: 1 << 24, ..Self::default() }
    }

    /// For blocks that were left unread, newest first.
    pub fn push_older_block(&mut self, block: IdempotencyBlock) {
        self.first_block -= 1;
        self.first_untrimmed = self.first_block;
        for &fingerprint in &block.fingerprints {
            self.block_of.entry(fingerprint).or_insert(self.first_block);
        }
        self.block_bytes += block.stored_bytes();
        self.blocks.push_front(block);
    }

    pub fn first_block(&self) -> u32 {
        self.first_block
    }

    pub fn insert(&mut self, idempotency_record: IdempotencyRecord, now: Age) {
        // Or each repeat of the small ones before it would have to unpack it.
        if idempotency_record.reply.len() >= BLOCK_BYTES {
            self.close_block();
        }
        self.open_bytes += size_of::<IdempotencyRecord>() + idempotency_record.reply.len();
        self.open.push(idempotency_record);
        self.newest = now;
        if self.open_bytes >= BLOCK_BYTES {
            self.close_block();
        }
    }

    /// Blocks must be given oldest first, and before any `insert`.
    pub fn push_block(&mut self, block: IdempotencyBlock) {
        let number = self.next_block();
        self.block_of.extend(block.fingerprints.iter().map(|&fingerprint| (fingerprint, number)));
        self.block_bytes += block.stored_bytes();
        self.blocks.push_back(block);
    }

    /// Cheap, since it unpacks nothing.
    pub fn look_up(&self, key: RequestKey) -> Option<Kept> {
        if let Some(record) = self.open.iter().rfind(|record| record.keys().any(|it| it == key)) {
            return Some(Kept::Open(record.clone()));
        }
        let number = self.block_of.get(&key.fingerprint())?;
        Some(Kept::Packed(self.blocks[(number - self.first_block) as usize].clone()))
    }

    /// Every place that has a record which `key` finds, oldest first. It goes through all the keys.
    pub fn look_up_all(&self, key: RequestKey) -> impl Iterator<Item = Kept> {
        let blocks =
            self.blocks.iter().filter(move |it| it.fingerprints.contains(&key.fingerprint()));
        let open = self.open.iter().filter(move |record| record.is_found_by(key));
        blocks.cloned().map(Kept::Packed).chain(open.cloned().map(Kept::Open))
    }

    /// Puts every idempotency record so far into a block, and returns the number that the next block will have.
    pub fn close_block(&mut self) -> u32 {
        if !self.open.is_empty() {
            let open = std::mem::take(&mut self.open);
            self.open_bytes = 0;
            self.push_block(IdempotencyBlock::pack(&open, self.newest));
        }
        self.next_block()
    }

    pub fn next_block(&self) -> u32 {
        self.first_block + self.blocks.len() as u32
    }

    /// The blocks that have not expired, with their numbers, from `first` on.
    pub fn blocks_from(&self, first: u32) -> impl Iterator<Item = (u32, &IdempotencyBlock)> {
        (self.first_block..).zip(&self.blocks).skip(first.saturating_sub(self.first_block) as usize)
    }

    /// The blocks before number `end` have been written to a layer, and are to be held as `kept` has
    /// them: with their replies, or with the place of those.
    pub fn handle_written(&mut self, end: u32, kept: Vec<IdempotencyBlock>) {
        let held = self.blocks.range_mut(..end.saturating_sub(self.first_block) as usize);
        for (block, mut kept) in held.rev().zip(kept.into_iter().rev()) {
            // Otherwise ours is the same, unless it has been trimmed since.
            if block.replies_at.or(kept.replies_at).is_some() {
                // The index is by ours, which differ only if the block was stored damaged.
                kept.fingerprints.clone_from(&block.fingerprints);
                self.block_bytes = self.block_bytes - block.stored_bytes() + kept.stored_bytes();
                *block = kept;
            }
        }
    }

    pub fn expire(&mut self, now: Age) {
        while let Some(block) = self.blocks.pop_front_if(|block| has_expired(block.newest, now)) {
            for fingerprint in &block.fingerprints {
                if self.block_of.get(fingerprint) == Some(&self.first_block) {
                    self.block_of.remove(fingerprint);
                }
            }
            self.block_bytes -= block.stored_bytes();
            self.first_block += 1;
        }
        if self.block_of.len() < self.block_of.capacity() / 4 {
            self.block_of.shrink_to_fit();
        }
    }

    /// Drops the large replies to made-up keys that are older than `retried_for`.
    pub fn trim(&mut self, now: Age, retried_for: Duration) {
        self.first_untrimmed = self.first_untrimmed.max(self.first_block);
        let untrimmed = self.blocks.range_mut((self.first_untrimmed - self.first_block) as usize..);
        for block in untrimmed.take_while(|it| now.0.saturating_sub(it.newest.0) > retried_for) {
            let bytes = block.stored_bytes();
            if block.replies_at.is_some() {
                // They take no memory, but the next merge need not carry them.
                block.replies_at = block.replies_at.filter(|_| !block.has_only_made_up_keys());
            } else if bytes > block.fingerprints.len() * SMALL_REPLY_BYTES
                && block.has_made_up_keys()
            {
                block.erase_replies(|record| !record.key.is_made_up());
                self.block_bytes = self.block_bytes - bytes + block.stored_bytes();
            }
            self.first_untrimmed += 1;
        }
    }

    pub fn stored_bytes(&self) -> usize {
        self.block_bytes + self.open_bytes
    }

    pub fn key_count(&self) -> usize {
        self.block_of.len()
    }

    pub fn memory_bytes(&self) -> usize {
        let index_bytes = self.block_of.capacity() * size_of::<(u64, u32)>()
            + self.blocks.capacity() * size_of::<IdempotencyBlock>();
        self.stored_bytes() + index_bytes
    }
}

#[cfg(test)]
mod tests {
    use roost_format::Damage;

    use super::*;

    impl IdempotencyIndex {
        fn find(&self, key: RequestKey) -> Result<Option<IdempotencyRecord>, Damage> {
            match self.look_up(key) {
                None => Ok(None),
                Some(Kept::Open(record)) => Ok(Some(record)),
                Some(Kept::Packed(block)) => block.find(key),
            }
        }
    }

    fn idempotency_record(n: u64) -> IdempotencyRecord {
        let key = RequestKey(u128::from(n).to_le_bytes());
        IdempotencyRecord::new(key, n, format!("{n:0>200}").into())
    }

    fn seconds(n: u64) -> Age {
        Age(Duration::from_secs(n))
    }

    #[test]
    fn an_idempotency_record_is_found_for_ten_minutes_and_not_for_ever() {
        let mut idempotency_records = IdempotencyIndex::default();
        for n in 0..2_000 {
            idempotency_records.insert(idempotency_record(n), seconds(n));
            idempotency_records.expire(seconds(n));
            let oldest_promised = idempotency_record(n.saturating_sub(600));
            assert_eq!(idempotency_records.find(oldest_promised.key), Ok(Some(oldest_promised)));
        }
        assert_eq!(idempotency_records.find(idempotency_record(1_000).key), Ok(None));
    }

    #[test]
    fn a_large_reply_to_a_made_up_key_goes_once_retries_have_ended_and_its_key_stays() {
        let noise = |n: u64| xxhash_rust::xxh3::xxh3_64(&n.to_le_bytes()).to_le_bytes();
        let reply: bytes::Bytes = (0..10_000).flat_map(noise).collect();
        let keys = [RequestKey::made_up([7; 16]), RequestKey::of_client([7; 16])];
        let mut index = IdempotencyIndex::default();
        for key in keys {
            index.insert(IdempotencyRecord::new(key, 0, reply.clone()), seconds(0));
        }
        let mut lengths_at = |now| {
            index.trim(seconds(now), Duration::from_secs(30));
            keys.map(|key| index.find(key).unwrap().unwrap().reply.len())
        };
        assert_eq!([30, 31].map(&mut lengths_at), [[80_000, 80_000], [0, 80_000]]);
        assert!(index.memory_bytes() < 90_000);
    }

    #[test]
    fn idempotency_records_survive_being_stored_as_blocks() {
        let (mut before, mut after) = (IdempotencyIndex::default(), IdempotencyIndex::default());
        (0..100).for_each(|n| before.insert(idempotency_record(n), seconds(n)));
        before.close_block();
        before.blocks_from(0).for_each(|(_, block)| after.push_block(block.clone()));
        for n in 0..100 {
            assert_eq!(after.find(idempotency_record(n).key), Ok(Some(idempotency_record(n))));
        }
    }
}
