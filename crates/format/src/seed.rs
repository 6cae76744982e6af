//! Turns a SQLite file into a sleeping database, for filling a bucket that no fleet is using yet.

use bytes::Bytes;

use crate::btree::hottest_first;
use crate::{
    DatabaseName, DatabaseRecord, Epoch, LayerId, NewLayer, PAGE_BYTES, PackedPage, PageNo,
};
use crate::{PART_BYTES, Stored, TxId, keys};

/// The objects to write, in order, each with its key.
///
/// # Panics
/// If the file is not a whole number of pages.
pub fn objects(name: &DatabaseName, sqlite_file: &[u8]) -> Vec<(String, Bytes)> {
    let (pages, rest) = sqlite_file.as_chunks::<PAGE_BYTES>();
    assert!(rest.is_empty(), "a SQLite file is a whole number of pages");
    let pack = |number: PageNo| (number, PackedPage::pack(&pages[number.0 as usize - 1]));
    let mut record = DatabaseRecord {
        epoch: Epoch(1),
        has_marker: true,
        txid: TxId(1),
        page_count: pages.len() as u32,
        pages: hottest_first(pages).into_iter().map(pack).collect(),
        ..DatabaseRecord::unused(name.clone())
    };
    let mut objects = Vec::new();
    if let Some(cold) = record.spill() {
        let id = LayerId { epoch: record.epoch, number: 0 };
        let layer = NewLayer::new(id, cold, Vec::new()).in_parts_of(PART_BYTES);
        record.layers.push(layer.reference);
        objects.extend(layer.parts().map(|(part, bytes)| (keys::part(name, part), bytes)));
    }
    objects.push((keys::database(name), record.encode()));
    objects.push((keys::creation_marker(name), Bytes::new()));
    objects
}
