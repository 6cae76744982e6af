//! Each stored format's decoder, alone.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use rand::seq::IndexedRandom;
use roost_format::bundle::{self, Index, Label};
use roost_format::{
    Age, Changes, Damage, DatabaseRecord, FleetRecord, IdempotencyBlock, LayerRef, LogRecord,
    MAX_CHANGES_BYTES, MAX_ENTRY_BYTES, MAX_REPLY_BYTES, PackedPage, Page, PageNo, Stored,
    TermRecord, keys,
};
use roost_fuzz::bytes::{awkward_number, mutate};
use roost_fuzz::rig::Objects;
use roost_fuzz::{Dice, forge, fuzz, within_memory};
use roost_layout as layout;
use serde_json::json;

use crate::specimen::{SPECIMEN, any, any_layer, any_specimen, secrets_in};

/// No original is over 300 KB. Serde and zstd each take an input's word for up to 1 MiB.
const MEMORY_BYTES: usize = 4 << 20;

fn objects(dice: &mut Dice) -> &'static Objects {
    any_specimen(dice).buckets.choose(dice).unwrap()
}

fn fuzz_record<T: Stored>(cost: u64, kind: &str, read_on: impl Fn(T)) {
    fuzz(cost, |dice| {
        let objects = objects(dice);
        let (_, stored) = any(dice, objects, kind);
        let (damaged, forged) = (mutate(dice, stored), forge::envelope(dice, stored));
        within_memory(MEMORY_BYTES, || {
            assert!(T::decode(&damaged).is_err());
            if let Ok(record) = T::decode(&forged) {
                let again = record.encode();
                assert_eq!(T::decode(&again).unwrap().encode(), again);
                read_on(record);
            }
        });
    });
}

#[test]
fn fleet_records() {
    fuzz_record::<FleetRecord>(1, keys::FLEET, drop);
}

#[test]
fn term_records() {
    fuzz_record(1, layout::TERMS, |term: TermRecord| drop((term.revised(), term.watermark.next())));
}

#[test]
fn database_records() {
    fuzz_record(4, layout::RECORDS, |database: DatabaseRecord| {
        assert!(database.epoch.next() > database.epoch && database.txid.next() > database.txid);
        assert!(database.page_count < u32::MAX);
        database.pages.iter().for_each(|(_, page)| drop(page.unpack()));
        database.idempotency_records.iter().for_each(|block| drop(block.unpack()));
    });
}

/// The records of each run that can be read.
pub fn read_bundle(stored: &Bytes) -> Result<(Label, Vec<LogRecord>), Damage> {
    let Index { label, runs, .. } = Index::decode(stored)?;
    let within = |offset: u64| offset.min(stored.len() as u64) as usize;
    let runs =
        runs.iter().map(|(run, at)| run.records(stored.slice(within(at.start)..within(at.end))));
    Ok((label, runs.flatten().flatten().collect()))
}

#[test]
fn segments_seals_and_packs() {
    fuzz(4, |dice| {
        let (objects, kind) = (objects(dice), [layout::LOG, layout::PACKS].choose(dice).unwrap());
        let (_, stored) = any(dice, objects, kind);
        let (label, records) = read_bundle(stored).unwrap();
        let secrets = secrets_in(objects);
        let (damaged, forged) =
            (mutate(dice, stored).into(), forge::bundle(dice, stored, &secrets));
        within_memory(MEMORY_BYTES, || {
            if let Ok((found_label, found)) = read_bundle(&damaged) {
                assert_eq!(found_label, label);
                assert!(found.iter().all(|record| records.contains(record)));
            }
            let forged = read_bundle(&forged).into_iter().flat_map(|(_, records)| records);
            let keys = || secrets.iter().map(Some).chain([None]);
            forged.for_each(|record| keys().for_each(|key| drop(record.commit_under(key))));
        });
    });
}

/// Each page that can be read.
fn read_layer(layer: &LayerRef, stored: &Bytes) -> Vec<(PageNo, PackedPage)> {
    let Ok(index) = layer.index(stored) else { return Vec::new() };
    let read = |position: usize| {
        assert_eq!(index.position(index.page_at(position)), Some(position));
        let place = index.place(position..position + 1);
        let bytes = stored.slice_ref(stored.get(place.start as usize..place.end as usize)?);
        Some((index.page_at(position), index.verify(position, bytes).ok()?))
    };
    (0..index.page_count()).filter_map(read).collect()
}

#[test]
fn layers() {
    fuzz(4, |dice| {
        let objects = objects(dice);
        let (_, layer, key) = any_layer(dice, objects);
        let stored = &objects[&key];
        let (pages, idempotency_records) =
            (read_layer(&layer, stored), layer.idempotency_records(stored).unwrap());
        let damaged = mutate(dice, stored).into();
        let (forged_layer, forged) = forge::layer(dice, &layer, stored);
        within_memory(MEMORY_BYTES, || {
            assert!(read_layer(&layer, &damaged).iter().all(|page| pages.contains(page)));
            assert!(
                layer
                    .idempotency_records(&damaged)
                    .ok()
                    .is_none_or(|found| found == idempotency_records)
            );
            drop((read_layer(&forged_layer, &forged), forged_layer.idempotency_records(&forged)));
        });
    });
}

/// A zstd frame that is wrong inside, around its content, or about its own size.
fn forge_frame(dice: &mut Dice, frame: &[u8]) -> Vec<u8> {
    let plain = zstd::decode_all(frame).unwrap();
    match dice.random_range(0..3) {
        0 => mutate(dice, frame),
        1 => zstd::bulk::compress(&mutate(dice, &plain), 1).unwrap(),
        _ => {
            let (magic, with_eight_byte_size, small_window) = (&frame[..4], 0xc0, 0);
            let stated = awkward_number(dice, plain.len() as u64).to_le_bytes();
            let one_raw_block = ((plain.len() as u32) << 3 | 1).to_le_bytes();
            [magic, &[with_eight_byte_size, small_window], &stated, &one_raw_block[..3], &plain]
                .concat()
        }
    }
}

/// The same three for a commit's length and LZ4 block, and a wrong zstd frame in their place.
fn forge_commit(dice: &mut Dice, body: &[u8]) -> Vec<Vec<u8>> {
    if zstd::decode_all(body).is_ok() {
        return vec![forge_frame(dice, body)];
    }
    let plain = lz4_flex::block::decompress_size_prepended(body).unwrap();
    let block = match dice.random_range(0..3) {
        0 => mutate(dice, body),
        1 => lz4_flex::block::compress_prepend_size(&mutate(dice, &plain)),
        _ => [&awkward_number(dice, plain.len() as u64).to_le_bytes()[..4], &body[4..]].concat(),
    };
    vec![block, forge_frame(dice, &zstd::bulk::compress(&plain, 1).unwrap())]
}

fn with_field<T>(value: &T, field: &str, change: impl FnOnce(Vec<u8>) -> Vec<u8>) -> T
where
    T: serde::Serialize + serde::de::DeserializeOwned + Debug,
{
    let mut tree = json!(value);
    let place = tree.pointer_mut(field).unwrap();
    *place = json!(change(serde_json::from_value(place.take()).unwrap()));
    serde_json::from_value(tree).unwrap()
}

#[test]
fn compressed_idempotency_records_and_pages() {
    fuzz(4, |dice| {
        let key = keys::database(&"small".parse().unwrap());
        let database = DatabaseRecord::decode(&objects(dice)[&key]).unwrap();
        let block: IdempotencyBlock =
            with_field(&database.idempotency_records[0], "/packed", |frame| {
                forge_frame(dice, &frame)
            });
        let page = with_field(&database.pages[0].1, "", |frame| forge_frame(dice, &frame));
        within_memory(MEMORY_BYTES, || drop((block.unpack(), page.unpack())));
    });
}

#[test]
fn a_frame_that_expands_beyond_what_its_place_holds_is_not_expanded() {
    let bomb = |bytes| zstd::bulk::compress(&vec![0; bytes], 1).unwrap();
    let block = IdempotencyBlock::pack(&[], Age::default());
    let block = with_field(&block, "/packed", |_| bomb(MAX_REPLY_BYTES + (1 << 20)));
    let record = with_body(
        &commits()[0],
        &bomb(MAX_CHANGES_BYTES + MAX_REPLY_BYTES + MAX_ENTRY_BYTES + 1000),
    );
    within_memory(1000, || assert!(block.unpack().is_err() && record.commit().is_err()));
}

#[test]
fn the_largest_commit_and_the_largest_idempotency_record_can_be_read() {
    let record = &commits()[0];
    let mut commit = record.commit().unwrap();
    let small = commit.idempotency_record.clone();
    (commit.age, commit.idempotency_record.request) = (Age(Duration::MAX), u64::MAX);
    commit.changes = vec![0; MAX_CHANGES_BYTES].into();
    commit.idempotency_record.reply = vec![0; MAX_REPLY_BYTES].into();
    let largest = LogRecord::new(record.name.clone(), record.epoch, record.txid, &commit);
    assert!(largest.commit().unwrap() == commit);
    let idempotency_records = [small, commit.idempotency_record];
    assert!(
        IdempotencyBlock::pack(&idempotency_records, commit.age).unpack().unwrap()
            == idempotency_records
    );
}

/// Commits of one database, from the first after a checkpoint.
fn commits() -> Vec<LogRecord> {
    let packs = SPECIMEN.buckets[1].iter().filter(|(key, _)| layout::selects(layout::PACKS, key));
    let records = packs.flat_map(|(_, stored)| read_bundle(stored).unwrap().1);
    let ours = records.filter(|record| record.name.as_str() == "small-awake" && record.epoch.0 > 1);
    let secrets = secrets_in(&SPECIMEN.buckets[1]);
    // Plain, as before format 4, so that a mutation gets past the cipher.
    let ours = ours.map(|record| {
        let commit = secrets.iter().find_map(|key| record.commit_under(Some(key)).ok()).unwrap();
        LogRecord::new(record.name.clone(), record.epoch, record.txid, &commit)
    });
    ours.map(|record| (record.txid, record)).collect::<BTreeMap<_, _>>().into_values().collect()
}

/// With another body, and a checksum that fits.
fn with_body(record: &LogRecord, body: &[u8]) -> LogRecord {
    let stored = bundle::encode(Label::Seal, [record].into_iter());
    let (run, _) = Index::decode(&stored).unwrap().runs.remove(0);
    let rest =
        [&(body.len() as u32).to_le_bytes()[..], &record.txid.0.to_le_bytes(), body].concat();
    let covered = [record.name.as_str().as_bytes(), &record.epoch.0.to_le_bytes(), &rest].concat();
    let frame = [&crc32fast::hash(&covered).to_le_bytes()[..], &rest].concat();
    run.records(frame.into()).expect("the checksum fits").remove(0)
}

#[test]
fn compressed_commits() {
    let commits = commits();
    fuzz(1, |dice| {
        let record = commits.choose(dice).unwrap();
        let stored = bundle::encode(Label::Seal, [record].into_iter());
        let (_, place) = Index::decode(&stored).unwrap().runs.remove(0);
        for body in forge_commit(dice, &stored[place.start as usize + 16..]) {
            let forged = with_body(record, &body);
            within_memory(MEMORY_BYTES, || drop(forged.commit()));
        }
    });
}

#[test]
fn changes() {
    let changes: Vec<Bytes> =
        commits().iter().map(|record| record.commit().unwrap().changes).collect();
    fuzz(1, |dice| {
        let (before, rest) = changes.split_at(dice.random_range(0..changes.len()));
        let mut pages: BTreeMap<PageNo, Page> = BTreeMap::new();
        for changes in before {
            Changes::from_bytes(changes.clone()).apply(&mut pages).unwrap();
        }
        let (forged, untouched) =
            (Changes::from_bytes(mutate(dice, &rest[0]).into()), pages.clone());
        match within_memory(MEMORY_BYTES, || forged.apply(&mut pages)) {
            Ok(page_count) => assert!(pages.keys().all(|page| (1..=page_count).contains(&page.0))),
            Err(_) => assert!(pages == untouched),
        }
    });
}

#[test]
fn listed_keys() {
    fuzz(1, |dice| {
        let objects = objects(dice);
        let (key, _) = any(dice, objects, "");
        let key = String::from_utf8_lossy(&mutate(dice, key.as_bytes())).into_owned();
        let _ = (keys::term_of_member(&key), keys::number_of(&key));
        let name = "a".parse().unwrap();
        let _ = keys::part_of(&name, &(keys::layers(&name) + &key));
    });
}
