//! Looking into objects, and changing them at known places.

use bytes::Bytes;
use roost_format::bundle::{self, Displaced, Index, Segment};
use roost_format::{Cell, DatabaseName, DatabaseRecord, LogRecord, Secret, Slot, Stored};

use crate::keys::{LOG, PACKS, RECORDS, cell_of, kind_of, selects};

/// Past the kind and the version of an object's first envelope, and under its checksum.
const IN_FIRST_ENVELOPE: usize = 9;
/// Within an envelope.
const VERSION_AT: usize = 4;

pub fn flip(mut bytes: Vec<u8>, place: usize) -> Vec<u8> {
    bytes[place] ^= 1;
    bytes
}

/// Harms what a reader decodes first: a record, a layer's index, or a segment's or a pack's label.
pub fn flip_head(bytes: Vec<u8>) -> Vec<u8> {
    flip(bytes, IN_FIRST_ENVELOPE)
}

/// Harms both parts of a segment that say which slot it is of.
pub fn flip_label_and_index(bytes: Vec<u8>) -> Vec<u8> {
    let index = bundle::index_place(&bytes).expect("it is an intact segment");
    flip(flip_head(bytes), index.start)
}

/// Harms the database's last commit in a segment or a pack, if it has one there.
pub fn flip_commit_of(database: &DatabaseName, bytes: Vec<u8>) -> Vec<u8> {
    let index = Index::decode(&bytes).expect("its index is intact");
    match index.runs.iter().find(|(run, _)| run.name == *database) {
        Some((_, place)) => flip(bytes, place.end as usize - 1),
        None => bytes,
    }
}

/// The object at `key` with `step` added to its format version, and its checksum mended.
pub fn shift_version(key: &str, mut bytes: Vec<u8>, step: i8) -> Vec<u8> {
    let label = 1..1 + usize::from(bytes[0]);
    let envelope = if selects(LOG, key) { label } else { 0..bytes.len() };
    let (covered, checksum) =
        bytes[envelope].split_last_chunk_mut::<4>().expect("it has a checksum");
    covered[VERSION_AT] = covered[VERSION_AT].wrapping_add_signed(step);
    *checksum = crc32fast::hash(covered).to_le_bytes();
    bytes
}

/// The commits of a segment or a pack, and the pointers to those that have overflowed.
pub fn records_in(index: &Index, bundle: &Bytes) -> impl Iterator<Item = LogRecord> {
    index.runs.iter().flat_map(|(run, place)| {
        let records = run.records(bundle.slice(place.start as usize..place.end as usize));
        records.expect("a node writes intact bundles")
    })
}

/// Every secret that an object holds.
pub fn secrets_in(key: &str, stored: &[u8]) -> Vec<Secret> {
    let record = DatabaseRecord::decode(stored).ok().filter(|_| selects(RECORDS, key));
    let Some(record) = record else { return Vec::new() };
    let layers =
        record.history().inline_spans().flat_map(|span| &span.layers).chain(&record.layers);
    let runs = record.history().inline_spans().flat_map(|span| &span.runs).map(|run| run.secret());
    let manifests = record.history().closed.iter().filter_map(|closed| Some(closed.piece()?.0));
    let of_sections = runs.chain(manifests.map(|section| &section.secret));
    let of_layers = layers.flat_map(|layer| [layer.secret().copied(), layer.secret_of_pages()]);
    of_layers.flatten().chain(of_sections.chain(record.life_key()).copied()).collect()
}

pub fn is_plain_layer(object: &[u8]) -> bool {
    object.starts_with(b"layr")
}

/// Whether `secret` decrypts the first piece of an object, whose length no reference is left to tell.
pub fn decrypts(secret: &Secret, object: &[u8]) -> bool {
    /// More than the map of any layer in a test.
    const LONGEST: usize = 4096;
    (0..=object.len().min(LONGEST)).any(|end| secret.decrypt(0, &object[..end]).is_ok())
}

/// The pages, changes and replies in a database's record, a segment or a pack, unpacked, less the
/// commits that none of `secrets` decrypts. Any other
/// object is returned as it is stored, which for a layer or an overflow object is still compressed.
pub fn unpacked(key: &str, stored: Bytes, secrets: &[Secret]) -> Vec<Bytes> {
    const INTACT: &str = "the object is intact";
    match kind_of(key) {
        Some(RECORDS) => {
            let record @ DatabaseRecord { pages, idempotency_records, .. } =
                &Stored::decode(&stored).expect(INTACT);
            let runs = || record.history().inline_spans().map(|span| &span.tail);
            let commits =
                runs().flat_map(|run| &run.commits).map(|it| it.unpack().expect(INTACT).0);
            let pages = pages.iter().chain(runs().flat_map(|run| &run.pages));
            let pages = pages.map(|(_, page)| page.unpack().expect(INTACT));
            let records =
                idempotency_records.iter().flat_map(|block| block.unpack().expect(INTACT));
            pages
                .map(|page| Bytes::copy_from_slice(&*page))
                .chain(records.map(|it| it.reply))
                .chain(commits.flat_map(|commit| [commit.changes, commit.idempotency_record.reply]))
                .collect()
        }
        Some(LOG) if Displaced::by(&stored).is_ok() => vec![stored],
        Some(LOG | PACKS) => {
            let index = Index::decode(&stored).expect(INTACT);
            let inline = records_in(&index, &stored)
                .filter(|record| record.overflow().is_none() && !record.is_blank());
            let commits = inline.filter_map(|record| match record.is_encrypted() {
                true => secrets.iter().find_map(|secret| record.commit_under(Some(secret)).ok()),
                false => Some(record.commit().expect(INTACT)),
            });
            commits.flat_map(|commit| [commit.changes, commit.idempotency_record.reply]).collect()
        }
        _ => vec![stored],
    }
}

/// The length of a database's record without the zeros, at most 1,023, that pad it for listings.
pub fn unpadded_length(record: &[u8]) -> usize {
    let before_checksum = record.iter().rev().skip(size_of::<u32>());
    record.len() - before_checksum.take(1023).take_while(|&&byte| byte == 0).count()
}

/// Whether this is what a log's cell is given before its term begins.
pub fn is_placeholder(key: &str, bytes: &[u8]) -> bool {
    let placeholder = |(term, cell): (_, Cell)| Segment::empty(Slot(cell.0.into())).encode(term);
    cell_of(key).map(placeholder).is_some_and(|placeholder| placeholder == bytes)
}

/// All that a batch of the index holds.
pub fn batch_in(
    number: u64,
    bytes: &[u8],
) -> Result<roost_format::index::Batch, roost_format::Damage> {
    let contents = roost_format::index::Contents::of(number, bytes)?;
    let at = |place: std::ops::Range<u64>| &bytes[place.start as usize..place.end as usize];
    let mut changes = Vec::new();
    for block in 0..contents.changes.block_count() {
        changes.extend(contents.changes.read(block, at(contents.block_place(block)))?);
    }
    Ok(roost_format::index::Batch {
        changes,
        timers: contents.timers(at(contents.timers_place()))?,
    })
}
