//! Turns a SQLite file into a sleeping entity, for filling a bucket that no fleet is using yet.

use bytes::Bytes;

use crate::{EntityName, EntityRecord, Epoch, Layer, PAGE_BYTES, PackedPage, Stored, TxId, keys};

/// The objects to write, in order, each with its key.
///
/// # Panics
/// If the file is not a whole number of pages.
pub fn objects(name: &EntityName, sqlite_file: &[u8]) -> Vec<(String, Bytes)> {
    let (pages, rest) = sqlite_file.as_chunks::<PAGE_BYTES>();
    assert!(rest.is_empty(), "a SQLite file is a whole number of pages");
    let epoch = Epoch(1);
    let layer = Layer { pages: pages.iter().map(PackedPage::pack).collect(), ..Layer::default() };
    let record = EntityRecord {
        epoch,
        layer: Some(epoch),
        txid: TxId(1),
        page_count: pages.len() as u32,
        ..EntityRecord::default()
    };
    vec![(keys::layer(name, epoch), layer.encode()), (keys::entity(name), record.encode())]
}
