//! Turns a SQLite file into a sleeping database, for filling a bucket that no fleet is using yet.

use bytes::Bytes;
use roost_format::catalogue::{Batch, Entry, Head};
use roost_format::keys::Shard;
use roost_format::table::{RunId, RunWriter, SPILL_AT};
use roost_format::{Additions, Format, Identity, Life, PART_BYTES, Secret, Stored, TxId, keys};
use roost_format::{
    DatabaseName, DatabaseRecord, Epoch, LayerId, NewLayer, PAGE_BYTES, PackedPage, PageNo,
};

use crate::btree::hottest_first;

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
        life: Life::drawn(&mut random),
        ..DatabaseRecord::unused(name.clone())
    };
    if format >= Format::V5 {
        record.life.additions = Some(Additions::new(Identity::drawn(&mut random)));
    }
    record.note_indexes_checked();
    let mut objects = Vec::new();
    if let Some(cold) = record.spill() {
        let id = LayerId { epoch: record.epoch, number: 0 };
        let secret = Secret::drawn(random);
        let layer = NewLayer::new(id, secret, cold, Vec::new()).in_parts_of(PART_BYTES);
        record.layers.push(layer.reference);
        record.life.keep_maps([(id, &layer.index)]);
        objects.extend(layer.parts().map(|(part, bytes)| (keys::part(name, part), bytes)));
    }
    objects.push((keys::database(name), record.encode()));
    objects.push((keys::creation_marker(name), Bytes::new()));
    objects
}

/// One part of the catalogue, as keepers would have left it after entering these `names` in this order. Each has
/// the record that [`objects`] gives it. The objects to write are in order, each with its key.
pub fn catalogue(part: Shard, names: &[DatabaseName]) -> Vec<(String, Bytes)> {
    let entry = Entry { epoch: Epoch(1), has_lent: false };
    let mut head = Head::new(part, 0, true);
    let mut runs = Vec::<(RunId, Bytes, Vec<&DatabaseName>)>::new();
    for some in names.chunks(SPILL_AT) {
        let names = some.iter().map(|name| (name.clone(), entry)).collect();
        head = head.with(&Batch { names, ..Batch::default() }).unwrap_or(head);
        if head.names.recent.len() >= SPILL_AT {
            let merged =
                runs.drain(..head.names.runs_to_merge().len()).flat_map(|(.., names)| names);
            let mut merged = Vec::from_iter(merged.chain(some));
            merged.sort();
            let id = RunId { revision: head.revision, number: 0 };
            let mut writer = RunWriter::new(id, merged.len() as u64);
            merged.iter().for_each(|&name| writer.push(name.clone(), entry));
            let (run, bytes) = writer.finish();
            head.names.spill(&head.names.clone(), run);
            head.revision += 1;
            runs.insert(0, (id, bytes, merged));
        }
    }
    let runs = runs.into_iter().map(|(id, bytes, _)| (keys::catalogue_run(part, id), bytes));
    runs.chain([(keys::catalogue_head(part), head.encode())]).collect()
}
