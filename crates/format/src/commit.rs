//! A commit as it travels through segments and packs.
//!
//! ```text
//! checksum: u32 | length of body: u32 | txid: u64 | body: a compressed `Commit`
//! ```
//!
//! The checksum also covers the entity's name and epoch, so damage to an object that many entities
//! share stops only those whose commits it touches.

use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};

use crate::compress::{compress_quickly, decompress_either};
use crate::{Age, Damage, EntityName, Epoch, MAX_CHANGES_BYTES, MAX_REPLY_BYTES, Receipt, TxId};

const HEADER_BYTES: usize = 16;
/// The most that a [`Commit`]'s other fields and lengths take.
const OVERHEAD_BYTES: usize = 64;

/// All that one request committed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    pub age: Age,
    pub receipt: Receipt,
    /// The bytes of a [`Changes`](crate::Changes).
    pub changes: Bytes,
}

impl Commit {
    fn is_within_bounds(&self) -> bool {
        self.changes.len() <= MAX_CHANGES_BYTES && self.receipt.reply.len() <= MAX_REPLY_BYTES
    }
}

/// A commit, compressed once and from then on only copied.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogRecord {
    pub name: EntityName,
    pub epoch: Epoch,
    pub txid: TxId,
    frame: Bytes,
}

impl LogRecord {
    pub fn new(name: EntityName, epoch: Epoch, txid: TxId, commit: &Commit) -> Self {
        assert!(commit.is_within_bounds(), "no heir would read so large a commit");
        let expected = commit.changes.len() + commit.receipt.reply.len() + OVERHEAD_BYTES;
        let mut plain = Vec::with_capacity(expected);
        postcard::to_io(commit, &mut plain).expect("writing to memory cannot fail");
        let body = compress_quickly(&plain);
        let mut frame = Vec::with_capacity(HEADER_BYTES + body.len());
        frame.put_u32_le(0);
        frame.put_u32_le(body.len().try_into().expect("a transaction's size is limited"));
        frame.put_u64_le(txid.0);
        frame.put_slice(&body);
        let checksum = checksum(&name, epoch, &frame);
        frame[..4].copy_from_slice(&checksum);
        Self { name, epoch, txid, frame: frame.into() }
    }

    /// Takes the first record off the front of `bytes`.
    pub(crate) fn take(name: &EntityName, epoch: Epoch, bytes: &mut Bytes) -> Result<Self, Damage> {
        let mut after_checksum = bytes.get(4..HEADER_BYTES).ok_or(Damage::Malformed)?;
        let len = HEADER_BYTES + after_checksum.get_u32_le() as usize;
        let txid = after_checksum.get_u64_le();
        let frame = bytes.get(..len).ok_or(Damage::Malformed)?;
        if frame[..4] != checksum(name, epoch, frame) {
            return Err(Damage::Checksum);
        }
        Ok(Self { name: name.clone(), epoch, txid: TxId(txid), frame: bytes.split_to(len) })
    }

    pub fn commit(&self) -> Result<Commit, Damage> {
        let max_bytes = MAX_CHANGES_BYTES + MAX_REPLY_BYTES + OVERHEAD_BYTES;
        let plain = decompress_either(&self.frame[HEADER_BYTES..], max_bytes)?;
        postcard::from_bytes(&plain).ok().filter(Commit::is_within_bounds).ok_or(Damage::Malformed)
    }

    pub fn stored_bytes(&self) -> usize {
        self.frame.len()
    }

    pub(crate) fn frame(&self) -> &[u8] {
        &self.frame
    }
}

fn checksum(name: &EntityName, epoch: Epoch, frame: &[u8]) -> [u8; 4] {
    let mut crc = crc32fast::Hasher::new();
    crc.update(name.as_str().as_bytes());
    crc.update(&epoch.0.to_le_bytes());
    crc.update(&frame[4..]);
    crc.finalize().to_le_bytes()
}
