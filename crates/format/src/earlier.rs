//! Decoders for what formats 2 and 3 stored. Nothing writes any of it, and [`v1`](crate::v1) decodes format 1.
//!
//! An upgrade rewrites no database, so all three kinds of object stay in a bucket for as long as theirs sleeps:
//!
//! - **A record** has no key. It is [given one](DatabaseRecord::give_life) by whoever next swaps it.
//! - **A plain layer** stays until a merge retires it.
//! - **A plain commit** is a [`LogRecord`](crate::LogRecord) whose body is not encrypted, and has no stamp.
//!
//! ```text
//! plain layer: index, in an envelope | idempotency records, in an envelope | packed pages, in order of number
//! ```
//!
//! A plain index may be followed, within its envelope, by a [key table](crate::key_table).

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::envelope::{Format, VERSION, parse, unwrap};
use crate::key_table::KeyTable;
use crate::layer::{Entry, bytes_at};
use crate::{Damage, DatabaseRecord, IdempotencyBlock, LayerRef, Stored};

/// The CRC-32 that follows a plain layer's last block in its envelope.
const TRAILER_BYTES: u64 = 4;

/// Whether a record of this revision tells listings that its owner may delete the database.
pub(crate) fn announces_deletion(revision: u64) -> bool {
    revision > 0 && revision.is_multiple_of(100_000)
}

pub(crate) fn record(format: Format, body: &[u8]) -> Result<DatabaseRecord, Damage> {
    let mut record: DatabaseRecord = match format {
        Format::V2 => parse(body)?,
        _ => parse(body).map(|(rest, borrowed)| DatabaseRecord { borrowed, ..rest })?,
    };
    record.life.announces_deletion = announces_deletion(record.revision);
    Ok(record)
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Entries(pub Vec<Entry>);

impl Stored for Entries {
    const KIND: [u8; 4] = *b"layr";
}

impl Stored for Vec<IdempotencyBlock> {
    const KIND: [u8; 4] = *b"rcpt";
}

/// The reference had no room for a flag, so the writer made the size of the parts odd.
pub(crate) fn has_key_table(layer: &LayerRef) -> bool {
    layer.part_bytes % 2 == 1
}

/// `head` is the start of the plain `layer`.
pub(crate) fn entries(layer: &LayerRef, head: &[u8]) -> Result<Vec<Entry>, Damage> {
    Ok(index::<Entries>(layer, head)?.0)
}

/// The blocks of a plain layer's key table.
pub(crate) fn key_table(layer: &LayerRef, head: &[u8]) -> Result<Vec<IdempotencyBlock>, Damage> {
    let (_, table): (Entries, KeyTable) = index(layer, head)?;
    let blocks = u64::from(layer.index_bytes)..layer.head_bytes().saturating_sub(TRAILER_BYTES);
    table.into_blocks(layer.id, blocks, 0)
}

fn index<T: DeserializeOwned>(layer: &LayerRef, head: &[u8]) -> Result<T, Damage> {
    let stored = bytes_at(head, 0..layer.index_bytes.into())?;
    let contents = unwrap(Entries::KIND, VERSION, stored)?;
    let is_ours = xxhash_rust::xxh3::xxh3_64(stored) == layer.index_hash;
    if is_ours { Ok(contents) } else { Err(Damage::Misplaced) }
}
