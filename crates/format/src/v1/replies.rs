//! Idempotency records of format 1, and how a node finds them after a conversion.
//!
//! A record holds only hashes, of its key with its caller and of its request. Format 2 changed how
//! both are computed, and no conversion can compute a hash again without its input. So a node also
//! computes the hashes that format 1 would have given a request, and looks for a record under those.
//!
//! A converted record's key is hashed once more, with a seed of its own. Format 1 did not keep
//! tenants' keys apart, so otherwise that second look could find a record that another tenant has
//! made since.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128_with_seed};

use super::{Layout, exactly};
use crate::{Damage, IdempotencyBlock, IdempotencyRecord, RequestKey};

const CONVERTED: u64 = u64::from_le_bytes(*b"format 1");

/// What finds a request's idempotency record if a fleet of format 1 answered its first copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerKey {
    pub key: RequestKey,
    pub request: u64,
}

impl FormerKey {
    /// `text` is the caller as format 1 named it, a slash and the client's key.
    pub fn hash(text: &str) -> RequestKey {
        converted(*blake3::hash(text.as_bytes()).as_bytes().first_chunk().expect("32 bytes"))
    }

    /// `kind` tells apart the endpoints, a deletion, an import and a fork.
    pub fn new(key: RequestKey, kind: u64, request: &[u8]) -> Self {
        Self { key, request: xxh3_64_with_seed(request, kind) }
    }
}

fn converted(hash: [u8; 16]) -> RequestKey {
    let RequestKey(hash) = RequestKey::of_client(hash);
    RequestKey::of_client(xxh3_128_with_seed(&hash, CONVERTED).to_le_bytes())
}

#[derive(Deserialize)]
pub(super) struct Record {
    key: RequestKey,
    request: u64,
    reply: Bytes,
}

impl Record {
    pub fn convert(self, layout: Layout) -> IdempotencyRecord {
        // The early layout has no bit for keys that a node made up, so any may be a client's.
        let is_made_up = layout == Layout::Late && self.key.is_made_up();
        let key = if is_made_up { self.key } else { converted(self.key.0) };
        IdempotencyRecord::new(key, self.request, self.reply)
    }
}

/// A block's own fields have not changed, only the records that are packed in it.
pub(super) fn blocks(
    stored: Vec<IdempotencyBlock>,
    layout: Layout,
) -> Result<Vec<IdempotencyBlock>, Damage> {
    let convert = |block: IdempotencyBlock| {
        let records: Vec<Record> = exactly(&block.plain()?)?;
        let records = Vec::from_iter(records.into_iter().map(|record| record.convert(layout)));
        Ok(IdempotencyBlock::pack(&records, block.newest))
    };
    stored.into_iter().map(convert).collect()
}
