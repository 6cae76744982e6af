//! One database's idempotency records of the last ten minutes.

use std::collections::VecDeque;
use std::time::Duration;

use roost_format::{Age, Damage, IdempotencyBlock, IdempotencyRecord, RequestKey};
use rustc_hash::FxHashMap;

/// The ten minutes that clients are promised, and slack for clocks that run fast.
const LIFETIME: Duration = Duration::from_secs(630);

/// Enough for replies to compress against each other, and little enough to keep for every database.
const BLOCK_BYTES: usize = 8 << 10;

/// Idempotency records gather in the open and are then compressed into blocks, which are numbered in order.
#[derive(Debug, Default)]
pub struct IdempotencyIndex {
    blocks: VecDeque<IdempotencyBlock>,
    first_block: u32,
    block_bytes: usize,
    block_of: FxHashMap<u64, u32>,
    open: Vec<IdempotencyRecord>,
    open_bytes: usize,
    newest: Age,
}

pub fn has_expired(newest: Age, now: Age) -> bool {
    now.0.saturating_sub(newest.0) > LIFETIME
}

impl IdempotencyIndex {
    pub fn insert(&mut self, idempotency_record: IdempotencyRecord, now: Age) {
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

    pub fn find(&self, key: RequestKey) -> Result<Option<IdempotencyRecord>, Damage> {
        if let Some(idempotency_record) =
            self.open.iter().find(|idempotency_record| idempotency_record.key == key)
        {
            return Ok(Some(idempotency_record.clone()));
        }
        let Some(number) = self.block_of.get(&key.fingerprint()) else { return Ok(None) };
        let block = &self.blocks[(number - self.first_block) as usize];
        Ok(block.unpack()?.into_iter().find(|idempotency_record| idempotency_record.key == key))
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
    }

    pub fn memory_bytes(&self) -> usize {
        self.block_bytes + self.open_bytes + self.block_of.capacity() * size_of::<(u64, u32)>()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn idempotency_record(n: u64) -> IdempotencyRecord {
        let key = RequestKey(u128::from(n).to_le_bytes());
        IdempotencyRecord { key, request: n, reply: format!("{n:0>200}").into() }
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
