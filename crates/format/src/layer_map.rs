//! The pages of an encrypted layer, and its *map*, which says where each one is.
//!
//! ```text
//! map     compressed: (the gap before each page's number | each page's length) | a CRC-32 for each group
//! page    packed page | padding, whose every byte is its own length
//! ```
//!
//! Each is one [piece](crate::object). A page's tag does the work of a checksum, and padding lets one
//! byte give its length. So a map takes under a byte a page where a plain layer's index takes seven,
//! and a database's record can afford a copy. A miss then needs no other read before it.

use std::ops::Range;

use bytes::Bytes;

use crate::cipher::Cipher;
use crate::compress::{compress, decompress};
use crate::{Damage, PackedPage, PageNo, TAG_BYTES};

/// A stored page's length is a multiple of this.
const UNIT_BYTES: usize = 32;
/// So many pages share a checksum, by which a load can check them several times faster than by decrypting.
const GROUP_PAGES: usize = 64;
const CHECKSUM_BYTES: usize = 4;

/// Each page's number and stored length.
pub(crate) type Lengths = Vec<(PageNo, u16)>;

/// What it takes to read the pages of an encrypted layer.
#[derive(Debug)]
pub(crate) struct LayerMap {
    cipher: Cipher,
    checksums: Vec<u32>,
    /// As it lies at the start of the layer.
    pub stored: Bytes,
}

/// A map that lacks only its checksums.
pub(crate) struct DraftMap<'a> {
    pages: &'a [(PageNo, PackedPage)],
    compressed: Vec<u8>,
}

impl<'a> DraftMap<'a> {
    /// `pages` are in order of number.
    pub fn new(pages: &'a [(PageNo, PackedPage)]) -> Self {
        let mut last = 0;
        let gap = |(number, _): &(PageNo, _)| number.0 - std::mem::replace(&mut last, number.0);
        let gaps = Vec::from_iter(pages.iter().map(gap));
        let units = pages.iter().map(|(_, page)| u8::try_from(stored_bytes(page) / UNIT_BYTES));
        let units: Result<Vec<u8>, _> = units.collect();
        let units = units.expect("a packed page is about as small as a page");
        let plain = postcard::to_stdvec(&(gaps, units)).expect("writing to memory cannot fail");
        Self { pages, compressed: compress(&plain) }
    }

    pub fn map_bytes(&self) -> usize {
        self.compressed.len() + self.pages.len().div_ceil(GROUP_PAGES) * CHECKSUM_BYTES + TAG_BYTES
    }

    pub fn page_bytes(&self) -> usize {
        self.pages.iter().map(|(_, page)| stored_bytes(page)).sum()
    }

    /// Adds the pages to the end of `layer`, and puts the map in the room that was left at its start.
    pub fn finish(self, cipher: &Cipher, layer: &mut Vec<u8>) {
        let (mut map, mut padded) = (self.compressed, Vec::new());
        for group in self.pages.chunks(GROUP_PAGES) {
            let start = layer.len();
            for (_, page) in group {
                let length = stored_bytes(page) - TAG_BYTES;
                padded.clear();
                padded.extend_from_slice(&page.0);
                padded.resize(length, (length - page.0.len()) as u8);
                cipher.encrypt(layer.len() as u64, &padded, layer);
            }
            map.extend(crc32fast::hash(&layer[start..]).to_le_bytes());
        }
        let mut stored = Vec::new();
        cipher.encrypt(0, &map, &mut stored);
        layer[..stored.len()].copy_from_slice(&stored);
    }
}

fn stored_bytes(page: &PackedPage) -> usize {
    (page.0.len() + 1 + TAG_BYTES).next_multiple_of(UNIT_BYTES)
}

impl LayerMap {
    pub fn decode(cipher: Cipher, pages: usize, stored: &[u8]) -> Result<(Self, Lengths), Damage> {
        let map = cipher.decrypt(0, stored)?;
        let end = map.len().checked_sub(pages.div_ceil(GROUP_PAGES) * CHECKSUM_BYTES);
        let (compressed, checksums) = map.split_at(end.ok_or(Damage::Malformed)?);
        // A gap takes up to five bytes, and so does the length of each list.
        let (gaps, units): (Vec<u32>, Vec<u8>) =
            crate::envelope::parse(&decompress(compressed, 6 * pages + 10)?)?;
        if [gaps.len(), units.len()] != [pages; 2] {
            return Err(Damage::Malformed);
        }
        let mut number = 0u32;
        let lengths = gaps.into_iter().zip(units).map(|(gap, units)| {
            number = number.saturating_add(gap);
            (PageNo(number), u16::from(units) * UNIT_BYTES as u16)
        });
        let checksums = checksums.as_chunks().0.iter().copied().map(u32::from_le_bytes).collect();
        Ok((Self { cipher, checksums, stored: Bytes::copy_from_slice(stored) }, lengths.collect()))
    }

    /// The page that lies at `offset` in the layer.
    pub fn page(&self, offset: u64, stored: &[u8]) -> Result<PackedPage, Damage> {
        let mut page = self.cipher.decrypt(offset, stored)?;
        let length = page.last().and_then(|&padding| page.len().checked_sub(padding.into()));
        page.truncate(length.ok_or(Damage::Malformed)?);
        Ok(PackedPage(page.into()))
    }

    /// Of these positions' stored bytes, if they are just one group of a layer of so many `pages`.
    pub fn checksum(&self, positions: &Range<usize>, pages: usize) -> Option<u32> {
        let group = positions.start / GROUP_PAGES;
        let whole = group * GROUP_PAGES..pages.min((group + 1) * GROUP_PAGES);
        self.checksums.get(group).copied().filter(|_| *positions == whole)
    }
}
