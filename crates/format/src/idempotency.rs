//! What a database remembers of a request, so that a repeat gets the first reply and applies nothing.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Damage;
use crate::compress::{compress, decompress};

/// The longest reply that an idempotency record holds.
pub const MAX_REPLY_BYTES: usize = 40 << 20;
/// A block is a few small idempotency records, and a last one of any size.
const MAX_BLOCK_BYTES: usize = MAX_REPLY_BYTES + (64 << 10);

/// How long a database has been awake over its whole life, by its owners' monotonic clocks.
///
/// Idempotency records expire by this and not by the wall clock, so no clock that jumps can end one early.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Age(pub Duration);

/// A hash of an idempotency key. Its lowest bit says whether a node made the key up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RequestKey(pub [u8; 16]);

impl RequestKey {
    /// One that the client can send again.
    pub fn of_client(hash: [u8; 16]) -> Self {
        Self((u128::from_le_bytes(hash) & !1).to_le_bytes())
    }

    /// One that only the node which took the request knows, for its own retries.
    pub fn made_up(random: [u8; 16]) -> Self {
        Self((u128::from_le_bytes(random) | 1).to_le_bytes())
    }

    pub fn is_made_up(self) -> bool {
        self.fingerprint() & 1 == 1
    }

    /// Enough of the key to find its idempotency record by.
    pub fn fingerprint(self) -> u64 {
        u128::from_le_bytes(self.0) as u64
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdempotencyRecord {
    pub key: RequestKey,
    /// A hash of the request, to notice another one under the same key.
    pub request: u64,
    /// Empty once the database has been deleted, or if the key was made up and nobody can still want it.
    pub reply: Bytes,
}

/// Idempotency records compressed together, which makes similar replies almost free.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdempotencyBlock {
    pub newest: Age,
    pub fingerprints: Vec<u64>,
    packed: Bytes,
}

impl IdempotencyBlock {
    pub fn pack(idempotency_records: &[IdempotencyRecord], newest: Age) -> Self {
        let plain =
            postcard::to_stdvec(idempotency_records).expect("writing to memory cannot fail");
        assert!(plain.len() <= MAX_BLOCK_BYTES, "no successor would read so large a block");
        let fingerprints = idempotency_records
            .iter()
            .map(|idempotency_record| idempotency_record.key.fingerprint())
            .collect();
        Self { newest, fingerprints, packed: Bytes::copy_from_slice(&compress(&plain)) }
    }

    pub fn unpack(&self) -> Result<Vec<IdempotencyRecord>, Damage> {
        postcard::from_bytes(&decompress(&self.packed, MAX_BLOCK_BYTES)?)
            .map_err(|_| Damage::Malformed)
    }

    /// Empties every reply that is not to be kept. A block that is damaged stays so, with nothing in it.
    pub fn erase_replies(&mut self, is_kept: impl Fn(&IdempotencyRecord) -> bool) {
        let Ok(mut idempotency_records) = self.unpack() else { return self.packed.clear() };
        idempotency_records
            .iter_mut()
            .filter(|idempotency_record| !is_kept(idempotency_record))
            .for_each(|r| r.reply.clear());
        *self = Self::pack(&idempotency_records, self.newest);
    }

    pub fn has_made_up_keys(&self) -> bool {
        self.fingerprints.iter().any(|fingerprint| fingerprint & 1 == 1)
    }

    pub fn stored_bytes(&self) -> usize {
        self.packed.len() + size_of_val(&self.fingerprints[..])
    }
}
