//! `layers/<hash>/<name>/<epoch>/<n>`: pages and idempotency records that have outgrown a database's record.
//!
//! ```text
//! index, in an envelope | idempotency records, in an envelope | packed pages, in order of number
//! ```
//!
//! The index may be followed, within its envelope, by a [key table](crate::key_table).
//!
//! It lies at the start of an [object](crate::object).

use std::ops::Range;

use bytes::Bytes;
use roost_breaks::broken;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::envelope::{VERSION, unwrap, wrap};
use crate::idempotency::assert_whole;
use crate::key_table::KeyTable;
use crate::{Age, Damage, Epoch, IdempotencyBlock, PAGE_BYTES, PackedPage, PageNo, Stored};
use crate::{NewObject, ObjectRef, PartId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LayerId {
    pub epoch: Epoch,
    pub number: u64,
}

impl LayerId {
    /// For a layer that no checkpoint writes. Checkpoints number theirs by the record's revision, and
    /// this is far above those, and far from any other that is drawn.
    pub fn drawn(epoch: Epoch, random: u64) -> Self {
        Self { epoch, number: 1 << 61 | random >> 4 }
    }
}

/// What a record knows of a layer: enough to fetch its head in one read, and to recognise it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LayerRef {
    pub id: LayerId,
    pub index_bytes: u32,
    pub idempotency_bytes: u32,
    pub newest_idempotency_record: Option<Age>,
    /// It is one range of a file that was too large to hold in memory. It lies beneath all layers
    /// that are not, and is merged only once most of its pages have been changed or given back.
    pub is_slice: bool,
    pub(crate) index_hash: u64,
    /// The number of its last part, and the size of each before that. The size is odd if, and only
    /// if, the layer has a key table: a reference has no room for a field that earlier builds would keep.
    pub(crate) last_part: u16,
    pub(crate) part_bytes: u32,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Entry {
    page: PageNo,
    bytes: u16,
    #[serde(with = "postcard::fixint::le")]
    checksum: u32,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Entries(Vec<Entry>);

impl Stored for Entries {
    const KIND: [u8; 4] = *b"layr";
}

impl Stored for Vec<IdempotencyBlock> {
    const KIND: [u8; 4] = *b"rcpt";
}

/// Where each page of a layer is. A page's *position* is its rank in the layer.
#[derive(Debug)]
pub struct LayerIndex {
    entries: Vec<Entry>,
    /// One more than there are entries.
    offsets: Vec<u64>,
}

impl LayerIndex {
    fn new(entries: Vec<Entry>, layer: &LayerRef) -> Self {
        let mut offsets = vec![layer.head_bytes()];
        for entry in &entries {
            offsets.push(offsets[offsets.len() - 1] + u64::from(entry.bytes));
        }
        Self { entries, offsets }
    }

    pub fn page_count(&self) -> usize {
        self.entries.len()
    }

    pub fn position(&self, page: PageNo) -> Option<usize> {
        self.entries.binary_search_by_key(&page, |entry| entry.page).ok()
    }

    pub fn page_at(&self, position: usize) -> PageNo {
        self.entries[position].page
    }

    /// Where these pages are in the layer.
    pub fn place(&self, positions: Range<usize>) -> Range<u64> {
        self.offsets[positions.start]..self.offsets[positions.end]
    }

    /// Checks that `bytes` are the page at `position`.
    pub fn verify(&self, position: usize, bytes: Bytes) -> Result<PackedPage, Damage> {
        let intact =
            crc32fast::hash(&bytes) == self.entries[position].checksum || broken!(TheDiskIsTrusted);
        if intact { Ok(PackedPage(bytes)) } else { Err(Damage::Checksum) }
    }
}

impl LayerRef {
    pub fn head_bytes(&self) -> u64 {
        u64::from(self.index_bytes) + u64::from(self.idempotency_bytes)
    }

    /// No less than its size, which only its index tells exactly.
    pub fn most_bytes(&self) -> u64 {
        // An entry takes at least 6 bytes, and 7 unless its page is tiny. Packing adds under 32 to a page.
        let of_pages = u64::from(self.index_bytes).div_ceil(7) * (PAGE_BYTES as u64 + 32);
        let of_parts = (u64::from(self.last_part) + 1) * u64::from(self.part_bytes);
        (self.head_bytes() + of_pages).min(if self.last_part == 0 { u64::MAX } else { of_parts })
    }

    /// The size of its first object, if there are several.
    pub fn first_part_bytes(&self) -> Option<u64> {
        (self.last_part > 0).then_some(self.part_bytes.into())
    }

    pub fn has_key_table(&self) -> bool {
        self.part_bytes % 2 == 1
    }

    /// How much of the layer's start [`Self::kept_blocks`] needs.
    pub fn bytes_to_keys(&self) -> u64 {
        if self.has_key_table() { self.index_bytes.into() } else { self.head_bytes() }
    }

    /// About what [`Self::kept_blocks`] gives.
    pub fn kept_bytes(&self) -> usize {
        (if self.has_key_table() { self.index_bytes } else { self.idempotency_bytes }) as usize
    }

    /// Says that the layer, of `layer_bytes` in all, is stored as objects of at most `part_bytes`.
    pub(crate) fn cut(&mut self, layer_bytes: u64, part_bytes: u32) {
        let parity = self.part_bytes % 2;
        let part_bytes = part_bytes - (part_bytes + parity) % 2;
        self.last_part = ObjectRef::cut(self.id, layer_bytes, part_bytes).last_part;
        self.part_bytes = if self.last_part == 0 { parity } else { part_bytes };
    }

    pub fn object(&self) -> ObjectRef {
        ObjectRef { id: self.id, last_part: self.last_part, part_bytes: self.part_bytes }
    }

    pub fn parts(&self) -> impl Iterator<Item = PartId> + use<> {
        self.object().parts()
    }

    /// The parts that hold these bytes of the layer, in order, each with the range within it.
    pub fn locate(&self, place: Range<u64>) -> impl Iterator<Item = (PartId, Range<u64>)> + use<> {
        self.object().locate(place)
    }

    /// `head` is the start of the layer.
    pub fn index(&self, head: &[u8]) -> Result<LayerIndex, Damage> {
        let Entries(entries) = self.index_envelope(head)?;
        // A search would miss pages, and older versions from the layers beneath would show instead.
        if !entries.is_sorted_by(|a, b| a.page < b.page) {
            return Err(Damage::Malformed);
        }
        Ok(LayerIndex::new(entries, self))
    }

    fn index_envelope<T: DeserializeOwned>(&self, head: &[u8]) -> Result<T, Damage> {
        let stored = head.get(..self.index_bytes as usize).ok_or(Damage::Malformed)?;
        let contents = unwrap(Entries::KIND, VERSION, stored)?;
        let is_ours = xxhash_rust::xxh3::xxh3_64(stored) == self.index_hash;
        if is_ours { Ok(contents) } else { Err(Damage::Misplaced) }
    }

    /// Its idempotency records as an owner holds them: from the key table, if there is one.
    pub fn kept_blocks(&self, head: &[u8]) -> Result<Vec<IdempotencyBlock>, Damage> {
        if !self.has_key_table() {
            return self.idempotency_records(head);
        }
        let (_, table): (Entries, KeyTable) = self.index_envelope(head)?;
        table.into_blocks(self.id, self.index_bytes.into()..self.head_bytes())
    }

    pub fn idempotency_records(&self, head: &[u8]) -> Result<Vec<IdempotencyBlock>, Damage> {
        let place = self.index_bytes as usize..self.head_bytes() as usize;
        Stored::decode(head.get(place).ok_or(Damage::Malformed)?)
    }
}

/// A layer that is ready to be written.
pub struct NewLayer {
    pub reference: LayerRef,
    pub index: LayerIndex,
    pub bytes: Bytes,
}

impl NewLayer {
    pub fn new(
        id: LayerId,
        pages: Vec<(PageNo, PackedPage)>,
        idempotency_records: Vec<IdempotencyBlock>,
    ) -> Self {
        Self::with_key_table(id, pages, idempotency_records, None)
    }

    /// The table is the same blocks again, with their large replies erased.
    pub fn with_key_table(
        id: LayerId,
        mut pages: Vec<(PageNo, PackedPage)>,
        idempotency_records: Vec<IdempotencyBlock>,
        key_table: Option<Vec<IdempotencyBlock>>,
    ) -> Self {
        assert_whole(&idempotency_records);
        pages.sort_unstable_by_key(|(number, _)| *number);
        assert!(pages.is_sorted_by(|a, b| a.0 < b.0), "a layer has one version of a page");
        let entry = |(page, packed): &(PageNo, PackedPage)| Entry {
            page: *page,
            bytes: packed.0.len().try_into().expect("a packed page is about as small as a page"),
            checksum: crc32fast::hash(&packed.0),
        };
        let entries = Entries(pages.iter().map(entry).collect());
        let key_table = key_table.map(|blocks| KeyTable::new(&idempotency_records, blocks));
        let stored_index = match &key_table {
            Some(key_table) => wrap(Entries::KIND, VERSION, &(&entries, key_table)),
            None => entries.encode(),
        };
        let stored_idempotency_records = idempotency_records.encode();
        let reference = LayerRef {
            id,
            index_bytes: stored_index.len().try_into().expect("a database's size is limited"),
            idempotency_bytes: stored_idempotency_records
                .len()
                .try_into()
                .expect("idempotency records are limited"),
            newest_idempotency_record: idempotency_records.last().map(|block| block.newest),
            is_slice: false,
            index_hash: xxhash_rust::xxh3::xxh3_64(&stored_index),
            last_part: 0,
            part_bytes: key_table.is_some().into(),
        };
        let mut pieces: Vec<&[u8]> = vec![&stored_index, &stored_idempotency_records];
        pieces.extend(pages.iter().map(|(_, packed)| &packed.0[..]));
        let index = LayerIndex::new(entries.0, &reference);
        Self { reference, index, bytes: pieces.concat().into() }
    }

    /// Has it stored as objects of at most this size, and not as one.
    pub fn in_parts_of(mut self, part_bytes: u32) -> Self {
        self.reference.cut(self.bytes.len() as u64, part_bytes);
        self
    }

    /// The object that holds it, unless sections have been put [behind](NewObject::behind) it.
    pub fn object(&self) -> NewObject {
        NewObject { reference: self.reference.object(), bytes: self.bytes.clone() }
    }

    /// That object's parts.
    pub fn parts(&self) -> impl Iterator<Item = (PartId, Bytes)> + use<> {
        self.object().parts()
    }
}

impl From<&LayerRef> for ObjectRef {
    fn from(layer: &LayerRef) -> Self {
        layer.object()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{IdempotencyRecord, PART_BYTES, RequestKey};

    fn layer(fill: u8) -> NewLayer {
        let page = |n: u8| (PageNo(n.into()), PackedPage::pack(&[n + fill; PAGE_BYTES]));
        NewLayer::new(LayerId { epoch: Epoch(1), number: 0 }, [9, 2, 5].map(page).into(), vec![])
    }

    #[test]
    fn one_page_is_read_with_only_the_index() {
        let NewLayer { reference, bytes, .. } = layer(0);
        let index = reference.index(&bytes[..reference.index_bytes as usize]).unwrap();
        assert_eq!(index.position(PageNo(3)), None);
        let position = index.position(PageNo(5)).unwrap();
        let place = index.place(position..position + 1);
        let packed = bytes.slice(place.start as usize..place.end as usize);
        assert_eq!(*index.verify(position, packed.clone()).unwrap().unpack().unwrap(), [5; 4096]);
        assert_eq!(index.verify(position + 1, packed), Err(Damage::Checksum));
    }

    #[test]
    fn every_range_is_found_in_the_parts_whatever_their_size() {
        let length = layer(0).bytes.len();
        for part_bytes in [2, 7, length / 2, length - 1, length, length + 1] {
            let layer = layer(0).in_parts_of(part_bytes as u32);
            let (ids, objects): (Vec<_>, Vec<_>) = layer.parts().unzip();
            assert!(layer.reference.parts().eq(ids));
            assert!(objects.iter().all(|object| (1..=part_bytes).contains(&object.len())));
            for (start, end) in (0..length).flat_map(|a| (a..=length).map(move |b| (a, b))) {
                let pieces = layer.reference.locate(start as u64..end as u64);
                let read = pieces.flat_map(|(part, within)| {
                    &objects[usize::from(part.number)][within.start as usize..within.end as usize]
                });
                assert!(read.eq(&layer.bytes[start..end]));
            }
        }
    }

    #[test]
    fn a_reference_bounds_the_size_of_a_layer_that_does_not_compress() {
        let noise = |n: u32| {
            let byte = |at: usize| xxhash_rust::xxh3::xxh3_64(&at.to_le_bytes()) as u8;
            (PageNo(n), PackedPage::pack(&std::array::from_fn(byte)))
        };
        let id = layer(0).reference.id;
        let NewLayer { reference, bytes, .. } =
            NewLayer::new(id, (1..128).map(noise).collect(), vec![]);
        assert!((1.0..1.05).contains(&(reference.most_bytes() as f64 / bytes.len() as f64)));
    }

    #[test]
    fn a_key_table_leads_to_each_reply_and_hides_nothing_from_a_reader_that_ignores_it() {
        let block = |n: u8| {
            let record = IdempotencyRecord::new(RequestKey([n; 16]), 1, vec![n; 999].into());
            IdempotencyBlock::pack(&[record], Age::default())
        };
        let whole = Vec::from_iter((0..200).map(block));
        let mut table = whole.clone();
        table.iter_mut().for_each(|block| block.erase_replies(|_| false));
        let pages = vec![(PageNo(1), PackedPage::pack(&[1; PAGE_BYTES]))];
        for part_bytes in [100, 101, PART_BYTES] {
            let (id, table) = (layer(0).reference.id, Some(table.clone()));
            let NewLayer { reference, bytes, .. } =
                NewLayer::with_key_table(id, pages.clone(), whole.clone(), table)
                    .in_parts_of(part_bytes);
            assert!(reference.has_key_table());
            assert!(!layer(0).in_parts_of(part_bytes).reference.has_key_table());
            assert_eq!(reference.index(&bytes).unwrap().position(PageNo(1)), Some(0));
            assert_eq!(reference.idempotency_records(&bytes).as_ref(), Ok(&whole));

            let kept = reference.kept_blocks(&bytes[..reference.index_bytes as usize]).unwrap();
            let places = Vec::from_iter(kept.iter().map(|block| block.replies_at.unwrap()));
            assert!(
                places.iter().map(|place| place.block_in(&bytes, 0).unwrap()).eq(whole.clone())
            );
            assert_eq!(places[1].block_in(&bytes, 1), Err(Damage::Checksum));
        }
    }

    #[test]
    fn another_intact_layer_is_not_taken_for_this_one() {
        assert_eq!(layer(0).reference.index(&layer(1).bytes).unwrap_err(), Damage::Misplaced);
    }
}
