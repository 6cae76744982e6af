//! What an entity remembers of a request, so that a repeat gets the first reply and applies nothing.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Damage;
use crate::compress::{compress, decompress};

/// The longest reply that a receipt holds.
pub const MAX_REPLY_BYTES: usize = 40 << 20;
/// A block is a few small receipts, and a last one of any size.
const MAX_BLOCK_BYTES: usize = MAX_REPLY_BYTES + (64 << 10);

/// How long an entity has been awake over its whole life, by its owners' monotonic clocks.
///
/// Receipts expire by this and not by the wall clock, so no clock that jumps can end one early.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Age(pub Duration);

/// A hash of an idempotency key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RequestKey(pub [u8; 16]);

impl RequestKey {
    /// Enough of the key to find its receipt by.
    pub fn fingerprint(self) -> u64 {
        u128::from_le_bytes(self.0) as u64
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub key: RequestKey,
    /// A hash of the request, to notice another one under the same key.
    pub request: u64,
    /// Empty once the database has been deleted.
    pub reply: Bytes,
}

/// Receipts compressed together, which makes similar replies almost free.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceiptBlock {
    pub newest: Age,
    pub fingerprints: Vec<u64>,
    packed: Bytes,
}

impl ReceiptBlock {
    pub fn pack(receipts: &[Receipt], newest: Age) -> Self {
        let plain = postcard::to_stdvec(receipts).expect("writing to memory cannot fail");
        assert!(plain.len() <= MAX_BLOCK_BYTES, "no heir would read so large a block");
        let fingerprints = receipts.iter().map(|receipt| receipt.key.fingerprint()).collect();
        Self { newest, fingerprints, packed: Bytes::copy_from_slice(&compress(&plain)) }
    }

    pub fn unpack(&self) -> Result<Vec<Receipt>, Damage> {
        postcard::from_bytes(&decompress(&self.packed, MAX_BLOCK_BYTES)?)
            .map_err(|_| Damage::Malformed)
    }

    /// Empties every reply that is not to be kept. A block that is damaged stays so, with nothing in it.
    pub fn erase_replies(&mut self, is_kept: impl Fn(&[u8]) -> bool) {
        let Ok(mut receipts) = self.unpack() else { return self.packed.clear() };
        receipts
            .iter_mut()
            .filter(|receipt| !is_kept(&receipt.reply))
            .for_each(|r| r.reply.clear());
        *self = Self::pack(&receipts, self.newest);
    }

    pub fn stored_bytes(&self) -> usize {
        self.packed.len() + size_of_val(&self.fingerprints[..])
    }
}
