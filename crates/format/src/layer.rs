//! `layers/<hash>/<name>/<epoch>/<n>`: pages and idempotency records that have outgrown a database's record.
//!
//! ```text
//! map | key table | (length: u32 | block of idempotency records) ... | pages, in order of number
//! ```
//!
//! A layer is encrypted as a section is, and has a [map](crate::layer_map) for an index. Its map and pages are
//! under a secret that is derived from its own. A fork is lent only that one, and so none of its parent's replies.
//! Layers from before format 4 are [plain](crate::earlier).
//!
//! It lies at the start of an [object](crate::object).

use std::ops::Range;

use bytes::Bytes;
use roost_breaks::broken;
use serde::{Deserialize, Serialize};

use crate::cipher::Cipher;
use crate::earlier;
use crate::envelope::parse;
use crate::idempotency::assert_whole;
use crate::key_table::KeyTable;
use crate::layer_map::{DraftMap, LayerMap};
use crate::name::InlineName;
use crate::{Age, Damage, Epoch, IdempotencyBlock, PAGE_BYTES, PackedPage, PageNo, Stored};
use crate::{AtHome, DatabaseName, NewObject, ObjectRef, PartId, ReplyPlace, Secret, TAG_BYTES};

/// Above all numbers that are drawn.
const FIRST_ON_LOAN: u64 = 1 << 63;
/// Before each encrypted block of idempotency records.
const LENGTH_BYTES: usize = 4;
/// About what an entry of a plain index takes: at least 6, and 7 unless its page is tiny.
const ENTRY_BYTES: u64 = 7;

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

    /// Whether it stands for another database's layer. No object has such an id.
    pub fn is_on_loan(self) -> bool {
        self.number >= FIRST_ON_LOAN
    }
}

/// What a record knows of a layer: enough to fetch its head in one read, and to recognise it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LayerRef {
    pub id: LayerId,
    /// With the key table, if there is one.
    pub index_bytes: u32,
    pub idempotency_bytes: u32,
    pub newest_idempotency_record: Option<Age>,
    pub(crate) kind: Kind,
    /// Of a plain layer. An encrypted one is known by its secret.
    pub(crate) index_hash: u64,
    /// The number of its last part, and the size of each before that.
    pub(crate) last_part: u16,
    pub(crate) part_bytes: u32,
}

/// The first two are encoded as the `bool` that earlier builds have here, in records and in messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "a reference is `Copy`, and a record has few")]
pub(crate) enum Kind {
    Plain,
    PlainSlice,
    Encrypted(Encrypted),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Encrypted {
    secret: Secret,
    is_slice: bool,
    /// The rest of the index's bytes are the key table's.
    map_bytes: u32,
    #[serde(deserialize_with = "crate::page::page_count")]
    pages: u32,
    /// Of the whole layer.
    #[serde(deserialize_with = "crate::ids::count")]
    bytes: u64,
    /// Of a layer that is or was on loan: the database that wrote it, and its id there.
    home: Option<(InlineName, LayerId)>,
}

impl Encrypted {
    fn secret_of_pages(&self) -> Secret {
        if self.home.is_some() { self.secret } else { derive_for_pages(&self.secret) }
    }
}

fn derive_for_pages(secret: &Secret) -> Secret {
    Secret(blake3::keyed_hash(&secret.0, b"pages").into())
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Entry {
    page: PageNo,
    bytes: u16,
    #[serde(with = "postcard::fixint::le")]
    checksum: u32,
}

/// Where each page of a layer is. A page's *position* is its rank in the layer.
#[derive(Debug)]
pub struct LayerIndex {
    entries: Vec<Entry>,
    /// One more than there are entries.
    offsets: Vec<u64>,
    /// Of an encrypted layer, whose entries have no checksums.
    map: Option<LayerMap>,
}

impl LayerIndex {
    fn new(entries: Vec<Entry>, map: Option<LayerMap>, layer: &LayerRef) -> Self {
        let mut offsets = vec![layer.head_bytes()];
        for entry in &entries {
            offsets.push(offsets[offsets.len() - 1] + u64::from(entry.bytes));
        }
        Self { entries, offsets, map }
    }

    pub fn page_count(&self) -> usize {
        self.entries.len()
    }

    pub fn position(&self, page: PageNo) -> Option<usize> {
        // The lowest layer usually has every page, and each step of a search waits for memory.
        let guess = (page.0 as usize).wrapping_sub(1);
        if self.entries.get(guess).is_some_and(|entry| entry.page == page) {
            return Some(guess);
        }
        self.entries.binary_search_by_key(&page, |entry| entry.page).ok()
    }

    pub fn page_at(&self, position: usize) -> PageNo {
        self.entries[position].page
    }

    /// Where these pages are in the layer.
    pub fn place(&self, positions: Range<usize>) -> Range<u64> {
        self.offsets[positions.start]..self.offsets[positions.end]
    }

    /// The start of an encrypted layer, from which [`LayerRef::index`] gives this again.
    pub fn stored_map(&self) -> Option<&Bytes> {
        self.map.as_ref().map(|map| &map.stored)
    }

    /// Whether `bytes` are all that lies at the [place](Self::place) of these pages.
    pub fn is_intact(&self, mut positions: Range<usize>, bytes: &Bytes) -> bool {
        let Range { start, end } = self.place(positions.clone());
        let within = |position: usize| (self.offsets[position] - start) as usize;
        bytes.len() as u64 == end - start
            && match self.map.as_ref().and_then(|map| map.checksum(&positions, self.page_count())) {
                Some(checksum) => crc32fast::hash(bytes) == checksum,
                None => positions
                    .all(|at| self.verify(at, bytes.slice(within(at)..within(at + 1))).is_ok()),
            }
    }

    /// The page at `position`, if `bytes` are what is stored for it.
    pub fn verify(&self, position: usize, bytes: Bytes) -> Result<PackedPage, Damage> {
        let checked = match &self.map {
            Some(map) => map.page(self.offsets[position], &bytes),
            None if crc32fast::hash(&bytes) == self.entries[position].checksum => {
                return Ok(PackedPage(bytes));
            }
            None => Err(Damage::Checksum),
        };
        if broken!(TheDiskIsTrusted) { checked.or(Ok(PackedPage(bytes))) } else { checked }
    }
}

impl LayerRef {
    fn encrypted(&self) -> Option<&Encrypted> {
        if let Kind::Encrypted(encrypted) = &self.kind { Some(encrypted) } else { None }
    }

    /// `None` if it is plain.
    pub fn secret(&self) -> Option<&Secret> {
        self.encrypted().map(|it| &it.secret)
    }

    pub fn secret_of_pages(&self) -> Option<Secret> {
        self.encrypted().map(Encrypted::secret_of_pages)
    }

    /// Its pages alone, for the fork that `epoch` creates from `parent`, in whose record it has this
    /// `rank`. `None` if it is plain.
    pub fn lent(&self, parent: &DatabaseName, epoch: Epoch, rank: usize) -> Option<Self> {
        let ours = self.encrypted()?;
        let (home, object) = self.at_home(parent);
        let home = Some((home.into(), object.id));
        Some(Self {
            id: LayerId { epoch, number: FIRST_ON_LOAN + rank as u64 },
            newest_idempotency_record: None,
            kind: Kind::Encrypted(Encrypted { secret: ours.secret_of_pages(), home, ..*ours }),
            ..*self
        })
    }

    /// For a record that has taken over the layer's live idempotency records.
    #[must_use]
    pub fn pages_only(&self) -> Self {
        Self { newest_idempotency_record: None, ..*self }
    }

    /// For a layer on loan whose object has been copied, as it is, to one of the fork's own.
    #[must_use]
    pub fn as_own(&self) -> Self {
        let id = LayerId::drawn(self.id.epoch, self.id.number << 4);
        Self { id: if self.id.is_on_loan() { id } else { self.id }, ..*self }
    }

    /// Whether it came from another database, whose idempotency records in it cannot be read.
    fn is_inherited(&self) -> bool {
        self.encrypted().is_some_and(|it| it.home.is_some())
    }

    /// The bytes of its database's own idempotency records in it.
    pub fn own_reply_bytes(&self) -> usize {
        if self.is_inherited() { 0 } else { self.idempotency_bytes as usize }
    }

    /// Whether it is one range of a file that was too large to hold in memory. It lies beneath all layers
    /// that are not, and is merged only once most of its pages have been changed or given back.
    pub fn is_slice(&self) -> bool {
        matches!(self.kind, Kind::PlainSlice | Kind::Encrypted(Encrypted { is_slice: true, .. }))
    }

    pub fn mark_as_slice(&mut self) {
        match &mut self.kind {
            Kind::Encrypted(encrypted) => encrypted.is_slice = true,
            plain => *plain = Kind::PlainSlice,
        }
    }

    /// What its index would take if it were plain, which is in proportion to what it takes in memory.
    pub fn plain_index_bytes(&self) -> u64 {
        u64::from(self.index_bytes)
            + self.encrypted().map_or(0, |it| u64::from(it.pages) * ENTRY_BYTES)
    }

    /// No more than the number of its pages, which for a plain layer only its index tells exactly.
    pub fn least_pages(&self) -> u32 {
        // No entry takes more than 10 bytes.
        let of_plain =
            if self.has_key_table() { 0 } else { self.index_bytes.saturating_sub(16) / 10 };
        self.encrypted().map_or(of_plain, |it| it.pages)
    }

    pub fn head_bytes(&self) -> u64 {
        u64::from(self.index_bytes) + u64::from(self.idempotency_bytes)
    }

    /// No less than its size, which for a plain layer only its index tells exactly.
    pub fn most_bytes(&self) -> u64 {
        if let Some(encrypted) = self.encrypted() {
            return encrypted.bytes;
        }
        // Packing adds under 32 to a page.
        let of_pages = u64::from(self.index_bytes).div_ceil(ENTRY_BYTES) * (PAGE_BYTES as u64 + 32);
        let of_parts = (u64::from(self.last_part) + 1) * u64::from(self.part_bytes);
        (self.head_bytes() + of_pages).min(if self.last_part == 0 { u64::MAX } else { of_parts })
    }

    /// The size of its first object, if there are several.
    pub fn first_part_bytes(&self) -> Option<u64> {
        (self.last_part > 0).then_some(self.part_bytes.into())
    }

    pub fn has_key_table(&self) -> bool {
        self.encrypted().map_or(earlier::has_key_table(self), |it| {
            it.map_bytes < self.index_bytes && !self.is_inherited()
        })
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
        self.last_part = ObjectRef::cut(self.id, layer_bytes, part_bytes).last_part;
        self.part_bytes = if self.last_part == 0 { 0 } else { part_bytes };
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
        let (entries, map) = match self.encrypted() {
            None => (earlier::entries(self, head)?, None),
            Some(encrypted @ Encrypted { map_bytes, pages, .. }) => {
                let stored = bytes_at(head, 0..u64::from(*map_bytes))?;
                let (map, lengths) = LayerMap::decode(
                    Cipher::new(&encrypted.secret_of_pages()),
                    *pages as usize,
                    stored,
                )?;
                let entry = |(page, bytes)| Entry { page, bytes, checksum: 0 };
                (lengths.into_iter().map(entry).collect(), Some(map))
            }
        };
        // A search would miss pages, and older versions from the layers beneath would show instead.
        if !entries.is_sorted_by(|a, b| a.page < b.page) {
            return Err(Damage::Malformed);
        }
        Ok(LayerIndex::new(entries, map, self))
    }

    /// Its idempotency records as an owner holds them: from the key table, if there is one.
    pub fn kept_blocks(&self, head: &[u8]) -> Result<Vec<IdempotencyBlock>, Damage> {
        if !self.has_key_table() {
            return self.idempotency_records(head);
        }
        let blocks = u64::from(self.index_bytes)..self.head_bytes();
        let Some(Encrypted { secret, map_bytes, .. }) = self.encrypted() else {
            return earlier::key_table(self, head);
        };
        let start = u64::from(*map_bytes);
        let table = secret.decrypt(start, bytes_at(head, start..blocks.start)?)?;
        parse::<KeyTable>(&table)?.into_blocks(self.id, blocks, (LENGTH_BYTES + TAG_BYTES) as u32)
    }

    pub fn idempotency_records(&self, head: &[u8]) -> Result<Vec<IdempotencyBlock>, Damage> {
        if self.is_inherited() {
            return Ok(Vec::new());
        }
        let mut rest = bytes_at(head, self.index_bytes.into()..self.head_bytes())?;
        let Some(cipher) = self.secret().map(Cipher::new) else { return Stored::decode(rest) };
        let mut blocks = Vec::new();
        while !rest.is_empty() {
            let offset = self.head_bytes() - rest.len() as u64;
            blocks.push(parse(&take_block(&cipher, offset, &mut rest)?)?);
        }
        Ok(blocks)
    }

    /// The block at `place`, from bytes of the layer that begin at `offset`.
    pub fn block_at(
        &self,
        place: ReplyPlace,
        bytes: &[u8],
        offset: u64,
    ) -> Result<IdempotencyBlock, Damage> {
        let Range { start, end } = place.range();
        let within = start.checked_sub(offset).ok_or(Damage::Malformed)?..end - offset;
        let mut stored = bytes_at(bytes, within)?;
        match self.secret() {
            None => place.decode(stored),
            Some(secret) => place.decode(&take_block(&Cipher::new(secret), start, &mut stored)?),
        }
    }
}

pub(crate) fn bytes_at(bytes: &[u8], place: Range<u64>) -> Result<&[u8], Damage> {
    bytes.get(place.start as usize..place.end as usize).ok_or(Damage::Malformed)
}

/// Decrypts the block at the front of `stored`, which is at `offset` in its layer, and takes it off.
fn take_block(cipher: &Cipher, offset: u64, stored: &mut &[u8]) -> Result<Vec<u8>, Damage> {
    let (length, rest) = stored.split_first_chunk().ok_or(Damage::Malformed)?;
    let block;
    (block, *stored) =
        rest.split_at_checked(u32::from_le_bytes(*length) as usize).ok_or(Damage::Malformed)?;
    cipher.decrypt(offset, block)
}

fn encoded(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("writing to memory cannot fail")
}

/// A layer that is ready to be written.
pub struct NewLayer {
    pub reference: LayerRef,
    pub index: LayerIndex,
    pub bytes: Bytes,
}

impl NewLayer {
    /// The secret must have been drawn for it alone.
    pub fn new(
        id: LayerId,
        secret: Secret,
        pages: Vec<(PageNo, PackedPage)>,
        idempotency_records: Vec<IdempotencyBlock>,
    ) -> Self {
        Self::with_key_table(id, secret, pages, idempotency_records, None)
    }

    /// The table is the same blocks again, with their large replies erased.
    pub fn with_key_table(
        id: LayerId,
        secret: Secret,
        mut pages: Vec<(PageNo, PackedPage)>,
        idempotency_records: Vec<IdempotencyBlock>,
        key_table: Option<Vec<IdempotencyBlock>>,
    ) -> Self {
        assert_whole(&idempotency_records);
        pages.sort_unstable_by_key(|(number, _)| *number);
        assert!(pages.is_sorted_by(|a, b| a.0 < b.0), "a layer has one version of a page");
        let key_table = key_table.map(|blocks| KeyTable::new(&idempotency_records, blocks));
        Self::encrypted(id, secret, &pages, &idempotency_records, key_table)
    }

    fn encrypted(
        id: LayerId,
        secret: Secret,
        pages: &[(PageNo, PackedPage)],
        idempotency_records: &[IdempotencyBlock],
        key_table: Option<KeyTable>,
    ) -> Self {
        let limited = |bytes: usize| u32::try_from(bytes).expect("a layer's head is limited");
        let (cipher, map) = (Cipher::new(&secret), DraftMap::new(pages));
        let mut bytes = vec![0; map.map_bytes()];
        let map_bytes = limited(bytes.len());
        if let Some(table) = &key_table {
            cipher.encrypt(map_bytes.into(), &encoded(table), &mut bytes);
        }
        let index_bytes = limited(bytes.len());
        for block in idempotency_records.iter().map(encoded) {
            let offset = bytes.len() as u64;
            bytes.extend(limited(block.len() + TAG_BYTES).to_le_bytes());
            cipher.encrypt(offset, &block, &mut bytes);
        }
        let idempotency_bytes = limited(bytes.len()) - index_bytes;
        bytes.reserve_exact(map.page_bytes());
        map.finish(&Cipher::new(&derive_for_pages(&secret)), &mut bytes);
        let (pages, is_slice) = (limited(pages.len()), false);
        let encrypted =
            Encrypted { secret, is_slice, map_bytes, pages, bytes: bytes.len() as u64, home: None };
        let reference = LayerRef {
            id,
            index_bytes,
            idempotency_bytes,
            newest_idempotency_record: idempotency_records.last().map(|block| block.newest),
            kind: Kind::Encrypted(encrypted),
            index_hash: 0,
            last_part: 0,
            part_bytes: 0,
        };
        let index = reference.index(&bytes).expect("it has just been encoded");
        Self { reference, index, bytes: bytes.into() }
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

impl AtHome for &LayerRef {
    fn at_home(self, name: &DatabaseName) -> (DatabaseName, ObjectRef) {
        match self.encrypted().and_then(|it| it.home).filter(|_| self.id.is_on_loan()) {
            Some((home, id)) => (home.into(), ObjectRef { id, ..self.object() }),
            None => (name.clone(), self.object()),
        }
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

    const SECRET: Secret = Secret([7; 32]);

    fn layer(fill: u8) -> NewLayer {
        layer_under(SECRET, fill)
    }

    fn layer_under(secret: Secret, fill: u8) -> NewLayer {
        let page = |n: u8| (PageNo(n.into()), PackedPage::pack(&[n + fill; PAGE_BYTES]));
        NewLayer::new(
            LayerId { epoch: Epoch(1), number: 0 },
            secret,
            [9, 2, 5].map(page).into(),
            vec![],
        )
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
        let mut pages = bytes[reference.head_bytes() as usize..].to_vec();
        assert!(index.is_intact(0..3, &pages.clone().into()));
        pages[20] ^= 1;
        assert!(!index.is_intact(0..3, &pages.into()));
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
            NewLayer::new(id, SECRET, (1..128).map(noise).collect(), vec![]);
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
                NewLayer::with_key_table(id, SECRET, pages.clone(), whole.clone(), table)
                    .in_parts_of(part_bytes);
            assert!(reference.has_key_table());
            assert!(!layer(0).in_parts_of(part_bytes).reference.has_key_table());
            assert_eq!(reference.index(&bytes).unwrap().position(PageNo(1)), Some(0));
            assert_eq!(reference.idempotency_records(&bytes).as_ref(), Ok(&whole));

            let kept = reference.kept_blocks(&bytes[..reference.index_bytes as usize]).unwrap();
            let places = Vec::from_iter(kept.iter().map(|block| block.replies_at.unwrap()));
            assert!(
                places
                    .iter()
                    .map(|place| reference.block_at(*place, &bytes, 0).unwrap())
                    .eq(whole.clone())
            );
            let mut harmed = bytes.to_vec();
            harmed[places[1].range().end as usize - 1] ^= 1;
            assert_eq!(reference.block_at(places[1], &harmed, 0), Err(Damage::Checksum));
            assert!(reference.block_at(places[1], &bytes, 1).is_err());
        }
    }

    #[test]
    fn a_fork_of_a_fork_reads_the_pages_at_their_home_and_none_of_the_replies() {
        let [a, b, c] = ["a", "b", "c"].map(|name| name.parse::<DatabaseName>().unwrap());
        let record = IdempotencyRecord::new(RequestKey([1; 16]), 1, "a reply".into());
        let blocks = vec![IdempotencyBlock::pack(&[record], Age::default())];
        let pages = vec![(PageNo(1), PackedPage::pack(&[1; PAGE_BYTES]))];
        let NewLayer { reference, bytes, .. } =
            NewLayer::new(layer(0).reference.id, SECRET, pages.clone(), blocks);
        let lent = reference.lent(&a, Epoch(3), 0).unwrap().lent(&b, Epoch(7), 1).unwrap();
        assert_eq!((lent.at_home(&c), lent.parts().count()), ((a, reference.object()), 0));
        let lent_from_a_copy = lent.as_own().lent(&c, Epoch(9), 0).unwrap();
        assert_eq!((lent_from_a_copy.at_home(&b).0, lent.as_own().parts().count()), (c, 1));
        let stored = bytes.slice(lent.head_bytes() as usize..);
        assert_eq!(lent.index(&bytes).unwrap().verify(0, stored).as_ref(), Ok(&pages[0].1));

        let start = lent.index_bytes.into();
        let block = |by: LayerRef| {
            take_block(&Cipher::new(by.secret().unwrap()), start, &mut &bytes[start as usize..])
        };
        assert!(block(reference).is_ok() && block(lent).is_err());
    }

    #[test]
    fn another_intact_layer_is_not_taken_for_this_one() {
        let [ours, other] = [1, 2].map(|fill| layer_under(Secret([fill; 32]), 0));
        assert_eq!(ours.reference.index(&other.bytes).unwrap_err(), Damage::Checksum);
    }
}
