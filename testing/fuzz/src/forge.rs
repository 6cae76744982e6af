//! Objects that are wrong inside, under checksums that fit.

use bytes::Bytes;
use rand::RngExt;
use roost_format::bundle::{self, Index, Run};
use roost_format::{
    CommitCipher, DatabaseRecord, IdempotencyBlock, LayerRef, LogRecord, NewLayer, NewObject,
    NewSection, PAGE_BYTES, PART_BYTES, PackedPage, Secret, Slot, Stored,
};

use crate::tree::mutate_fields;
use crate::{Dice, bytes::mutate};

const KIND_AND_VERSION_BYTES: usize = 5;
const CHECKSUM_BYTES: usize = 4;

/// Changes the body of any envelope, knowing nothing of its fields.
pub fn envelope(dice: &mut Dice, stored: &[u8]) -> Bytes {
    let (head, body) = stored[..stored.len() - CHECKSUM_BYTES].split_at(KIND_AND_VERSION_BYTES);
    let mut forged = [head, &mutate(dice, body)].concat();
    forged.extend(crc32fast::hash(&forged).to_le_bytes());
    forged.into()
}

pub fn record<T: Stored>(dice: &mut Dice, stored: &[u8]) -> Bytes {
    if dice.random_bool(0.3) {
        return envelope(dice, stored);
    }
    mutate_fields(dice, &T::decode(stored).expect("the original is intact")).encode()
}

/// Also reaches what is compressed inside the record: its pages and its idempotency records.
pub fn database(dice: &mut Dice, stored: &[u8]) -> Bytes {
    let mut database = DatabaseRecord::decode(stored).expect("the original is intact");
    let (pages, idempotency_records) =
        (&mut database.pages, database.idempotency_records.last_mut());
    match (dice.random_range(0..5), idempotency_records) {
        (0 | 1, _) if !pages.is_empty() => {
            let index = dice.random_range(0..pages.len().min(4));
            pages[index].1 = page(dice, &pages[index].1);
        }
        (2, Some(block)) => {
            let idempotency_records =
                mutate_fields(dice, &block.unpack().expect("the original is intact"));
            let fingerprints = std::mem::take(&mut block.fingerprints);
            *block = IdempotencyBlock::pack(&idempotency_records, block.newest);
            block.fingerprints = fingerprints;
        }
        (3, _) => {
            let mut life = mutate_fields(dice, &database.life);
            (life.key, life.additions) = (database.life.key, database.life.additions.take());
            database.life = life;
        }
        _ if dice.random_bool(0.3) => return envelope(dice, stored),
        _ => {
            database =
                DatabaseRecord { life: database.life.clone(), ..mutate_fields(dice, &database) }
        }
    }
    database.encode()
}

/// The fields of an index, which `roost_format` keeps to itself.
#[derive(serde::Serialize, serde::Deserialize)]
pub struct BundleIndex(pub bundle::Label, pub Vec<Slot>, pub u16, pub Vec<Run>);

impl Stored for BundleIndex {
    const KIND: [u8; 4] = *b"bndl";
}

/// A segment or a pack, with a wrong index or a wrong commit. `secrets` are all that its bucket has.
pub fn bundle(dice: &mut Dice, stored: &Bytes, secrets: &[Secret]) -> Bytes {
    let index = Index::decode(stored).expect("the original is intact");
    if index.runs.is_empty() || dice.random() {
        let place = bundle::index_place(stored).expect("the original is intact");
        let forged = record::<BundleIndex>(dice, &stored[place]);
        return with_index(stored, &forged);
    }
    let mut records = Vec::new();
    for (run, place) in &index.runs {
        let bytes = stored.slice(place.start as usize..place.end as usize);
        records.extend(run.records(bytes).expect("the original is intact"));
    }
    let victim = dice.random_range(0..records.len());
    records[victim] = log_record(dice, &records[victim], secrets);
    let label = if dice.random_bool(0.2) { mutate_fields(dice, &index.label) } else { index.label };
    bundle::encode(label, records.iter())
}

pub fn with_index(stored: &[u8], index: &[u8]) -> Bytes {
    let place = bundle::index_place(stored).expect("the original is intact");
    let label = &stored[..place.start - size_of::<u32>()];
    [label, &(index.len() as u32).to_le_bytes(), index, &stored[place.end..]].concat().into()
}

/// A layer with a wrong index or a wrong page, and the reference that makes it pass.
pub fn layer(dice: &mut Dice, reference: &LayerRef, stored: &Bytes) -> (LayerRef, Bytes) {
    if dice.random() {
        let (index, rest) = stored.split_at(reference.index_bytes as usize);
        let secret = reference.secret_of_pages().expect("nodes write no plain layer");
        let map = secret.decrypt(0, index).expect("the original is intact, with no key table");
        let (mut forged, mut section) = (mutate(dice, &map), NewSection::new(secret));
        forged.resize(map.len(), 0);
        section.push(&forged);
        let (forged, _) = NewObject::of(reference.id, vec![section], PART_BYTES);
        return (*reference, [&forged.bytes, rest].concat().into());
    }
    let index = reference.index(stored).expect("the original is intact");
    let read = |position: usize| {
        let place = index.place(position..position + 1);
        let packed = index.verify(position, stored.slice(place.start as usize..place.end as usize));
        (index.page_at(position), packed.expect("the original is intact"))
    };
    let mut pages: Vec<_> = (0..index.page_count()).map(read).collect();
    let victim = dice.random_range(0..pages.len());
    pages[victim].1 = page(dice, &pages[victim].1);
    let idempotency_records =
        reference.idempotency_records(stored).expect("the original is intact");
    let forged = NewLayer::new(
        reference.id,
        *reference.secret().expect("nodes write no plain layer"),
        pages,
        idempotency_records,
    );
    (forged.reference, forged.bytes)
}

fn log_record(dice: &mut Dice, record: &LogRecord, secrets: &[Secret]) -> LogRecord {
    let key =
        secrets.iter().find(|&key| record.is_encrypted() && record.commit_under(Some(key)).is_ok());
    let (mut commit, mut stamp) =
        record.packed_under(key).and_then(|it| it.unpack()).expect("the original is intact");
    let mut place = (record.name.clone(), record.epoch, record.txid);
    match dice.random_range(0..4) {
        0 => place = mutate_fields(dice, &place),
        1 => (commit, stamp) = mutate_fields(dice, &(commit, stamp)),
        _ => commit.changes = mutate(dice, &commit.changes).into(),
    }
    let cipher = key.map(|key| CommitCipher::new(key, place.1, dice.random()));
    LogRecord::under(cipher.as_ref(), place.0, place.1, place.2, &commit.pack(stamp))
}

fn page(dice: &mut Dice, packed: &PackedPage) -> PackedPage {
    let original = packed.unpack().expect("the original is intact");
    let mut bytes = mutate(dice, &original[..]);
    bytes.resize(PAGE_BYTES, 0);
    PackedPage::pack(bytes.first_chunk().expect("it is a page long"))
}
