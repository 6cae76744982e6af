//! A layer's *key table*: its idempotency records once more, without their replies.
//!
//! A successor must know every key that has been used, but needs a reply only if a repeat comes. So a
//! layer with large replies has this table at the end of its index's envelope, where builds that do not
//! know of it ignore it. They read the replies, which lie where they always have.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Damage, IdempotencyBlock, LayerId};

/// Where a block of idempotency records lies whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReplyPlace {
    pub layer: LayerId,
    start: u64,
    bytes: u32,
    checksum: u32,
}

impl ReplyPlace {
    /// Within the layer.
    pub fn range(self) -> Range<u64> {
        self.start..self.start + u64::from(self.bytes)
    }

    pub fn bytes(self) -> usize {
        self.bytes as usize
    }

    /// `stored` is the block's encoding, decrypted if need be.
    pub(crate) fn decode(self, stored: &[u8]) -> Result<IdempotencyBlock, Damage> {
        if crc32fast::hash(stored) != self.checksum {
            return Err(Damage::Checksum);
        }
        postcard::from_bytes(stored).map_err(|_| Damage::Malformed)
    }
}

/// One row for each of the layer's blocks, in their order.
#[derive(Serialize, Deserialize)]
pub(crate) struct KeyTable(Vec<Row>);

#[derive(Serialize, Deserialize)]
struct Row {
    without_replies: IdempotencyBlock,
    /// Of the whole block, as it is encoded in the layer.
    bytes: u32,
    #[serde(with = "postcard::fixint::le")]
    checksum: u32,
}

impl KeyTable {
    pub fn new(whole: &[IdempotencyBlock], without_replies: Vec<IdempotencyBlock>) -> Self {
        assert_eq!(whole.len(), without_replies.len(), "a key table has a row for each block");
        let row = |(whole, without_replies)| {
            let stored = postcard::to_stdvec(whole).expect("writing to memory cannot fail");
            let bytes = stored.len().try_into().expect("a block's size is limited");
            Row { without_replies, bytes, checksum: crc32fast::hash(&stored) }
        };
        Self(whole.iter().zip(without_replies).map(row).collect())
    }

    /// The blocks without their replies, each with the place of its whole. Those lie at the
    /// end of `section` in `layer`, and each takes `extra_bytes` more than its encoding.
    pub fn into_blocks(
        mut self,
        layer: LayerId,
        section: Range<u64>,
        extra_bytes: u32,
    ) -> Result<Vec<IdempotencyBlock>, Damage> {
        self.0.iter_mut().for_each(|row| row.bytes = row.bytes.saturating_add(extra_bytes));
        let all_bytes: u64 = self.0.iter().map(|row| u64::from(row.bytes)).sum();
        let first = section.end.checked_sub(all_bytes);
        let mut next = first.filter(|&first| first >= section.start).ok_or(Damage::Malformed)?;
        let block = |Row { mut without_replies, bytes, checksum }| {
            let place = ReplyPlace { layer, start: next, bytes, checksum };
            (without_replies.replies_at, next) = (Some(place), place.range().end);
            without_replies
        };
        Ok(self.0.into_iter().map(block).collect())
    }
}
