//! One entity's receipts of the last ten minutes.

use std::collections::VecDeque;
use std::time::Duration;

use roost_format::{Age, Damage, Receipt, ReceiptBlock, RequestKey};
use rustc_hash::FxHashMap;

/// The ten minutes that clients are promised, and slack for clocks that run fast.
const LIFETIME: Duration = Duration::from_secs(630);

/// Enough for replies to compress against each other, and little enough to keep for every entity.
const BLOCK_BYTES: usize = 8 << 10;

/// Receipts gather in the open and are then compressed into blocks, which are numbered in order.
#[derive(Debug, Default)]
pub struct Receipts {
    blocks: VecDeque<ReceiptBlock>,
    first_block: u32,
    block_bytes: usize,
    block_of: FxHashMap<u64, u32>,
    open: Vec<Receipt>,
    open_bytes: usize,
    newest: Age,
}

pub fn has_expired(newest: Age, now: Age) -> bool {
    now.0.saturating_sub(newest.0) > LIFETIME
}

impl Receipts {
    pub fn insert(&mut self, receipt: Receipt, now: Age) {
        self.open_bytes += size_of::<Receipt>() + receipt.reply.len();
        self.open.push(receipt);
        self.newest = now;
        if self.open_bytes >= BLOCK_BYTES {
            self.close_block();
        }
    }

    /// Blocks must be given oldest first, and before any `insert`.
    pub fn push_block(&mut self, block: ReceiptBlock) {
        let number = self.next_block();
        self.block_of.extend(block.fingerprints.iter().map(|&fingerprint| (fingerprint, number)));
        self.block_bytes += block.stored_bytes();
        self.blocks.push_back(block);
    }

    pub fn find(&self, key: RequestKey) -> Result<Option<Receipt>, Damage> {
        if let Some(receipt) = self.open.iter().find(|receipt| receipt.key == key) {
            return Ok(Some(receipt.clone()));
        }
        let Some(number) = self.block_of.get(&key.fingerprint()) else { return Ok(None) };
        let block = &self.blocks[(number - self.first_block) as usize];
        Ok(block.unpack()?.into_iter().find(|receipt| receipt.key == key))
    }

    /// Puts every receipt so far into a block, and returns the number that the next block will have.
    pub fn close_block(&mut self) -> u32 {
        if !self.open.is_empty() {
            let open = std::mem::take(&mut self.open);
            self.open_bytes = 0;
            self.push_block(ReceiptBlock::pack(&open, self.newest));
        }
        self.next_block()
    }

    pub fn next_block(&self) -> u32 {
        self.first_block + self.blocks.len() as u32
    }

    /// The blocks that have not expired, with their numbers, from `first` on.
    pub fn blocks_from(&self, first: u32) -> impl Iterator<Item = (u32, &ReceiptBlock)> {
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

    fn receipt(n: u64) -> Receipt {
        let key = RequestKey(u128::from(n).to_le_bytes());
        Receipt { key, request: n, reply: format!("{n:0>200}").into() }
    }

    fn seconds(n: u64) -> Age {
        Age(Duration::from_secs(n))
    }

    #[test]
    fn a_receipt_is_found_for_ten_minutes_and_not_for_ever() {
        let mut receipts = Receipts::default();
        for n in 0..2_000 {
            receipts.insert(receipt(n), seconds(n));
            receipts.expire(seconds(n));
            let oldest_promised = receipt(n.saturating_sub(600));
            assert_eq!(receipts.find(oldest_promised.key), Ok(Some(oldest_promised)));
        }
        assert_eq!(receipts.find(receipt(1_000).key), Ok(None));
    }

    #[test]
    fn receipts_survive_being_stored_as_blocks() {
        let (mut before, mut after) = (Receipts::default(), Receipts::default());
        (0..100).for_each(|n| before.insert(receipt(n), seconds(n)));
        before.close_block();
        before.blocks_from(0).for_each(|(_, block)| after.push_block(block.clone()));
        for n in 0..100 {
            assert_eq!(after.find(receipt(n).key), Ok(Some(receipt(n))));
        }
    }
}
