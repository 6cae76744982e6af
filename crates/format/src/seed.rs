//! Turns a SQLite file into a sleeping database, for filling a bucket that no fleet is using yet.

use bytes::Bytes;

use crate::btree::hottest_first;
use crate::{
    DatabaseName, DatabaseRecord, Epoch, LayerId, NewLayer, PAGE_BYTES, PackedPage, PageNo,
};
use crate::{Format, Life, PART_BYTES, Secret, Stored, TxId, keys};

/// The objects to write, in order, each with its key. `random` must be fit for keys.
///
/// # Panics
/// If the file is not a whole number of pages.
pub fn objects(
    format: Format,
    name: &DatabaseName,
    sqlite_file: &[u8],
    mut random: impl FnMut() -> u64,
) -> Vec<(String, Bytes)> {
    let (pages, rest) = sqlite_file.as_chunks::<PAGE_BYTES>();
    assert!(rest.is_empty(), "a SQLite file is a whole number of pages");
    let pack = |number: PageNo| (number, PackedPage::pack(&pages[number.0 as usize - 1]));
    let mut record = DatabaseRecord {
        epoch: Epoch(1),
        has_marker: true,
        txid: TxId(1),
        page_count: pages.len() as u32,
        pages: hottest_first(pages).into_iter().map(pack).collect(),
        life: (format >= Format::V4).then(|| Life::drawn(&mut random)),
        ..DatabaseRecord::unused(name.clone())
    };
    let mut objects = Vec::new();
    if let Some(cold) = record.spill() {
        let id = LayerId { epoch: record.epoch, number: 0 };
        let secret = record.life.as_ref().map(|_| Secret::drawn(random));
        let layer = NewLayer::new(id, secret, cold, Vec::new()).in_parts_of(PART_BYTES);
        record.layers.push(layer.reference);
        record.life.iter_mut().for_each(|life| life.keep_maps([(id, &layer.index)]));
        objects.extend(layer.parts().map(|(part, bytes)| (keys::part(name, part), bytes)));
    }
    objects.push((keys::database(name), record.encode()));
    objects.push((keys::creation_marker(name), Bytes::new()));
    objects
}
