//! `layers/<hash>/<name>/<epoch>/<n>`: pages and receipts that have outgrown an entity's record.
//!
//! ```text
//! index, in an envelope | receipts, in an envelope | packed pages, in order of number
//! ```

use std::ops::Range;

use bytes::Bytes;
use roost_breaks::broken;
use serde::{Deserialize, Serialize};

use crate::{Age, Damage, Epoch, PackedPage, PageNo, ReceiptBlock, Stored};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LayerId {
    pub epoch: Epoch,
    pub number: u64,
}

/// What a record knows of a layer: enough to fetch its head in one read, and to recognise it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LayerRef {
    pub id: LayerId,
    pub index_bytes: u32,
    pub receipt_bytes: u32,
    pub newest_receipt: Option<Age>,
    /// It is one range of a file that was too large to hold in memory. It lies beneath all layers
    /// that are not, and is never merged: it goes when all its pages have been changed.
    pub is_slice: bool,
    index_hash: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Entry {
    page: PageNo,
    bytes: u16,
    #[serde(with = "postcard::fixint::le")]
    checksum: u32,
}

#[derive(Serialize, Deserialize)]
struct Entries(Vec<Entry>);

impl Stored for Entries {
    const KIND: [u8; 4] = *b"layr";
}

impl Stored for Vec<ReceiptBlock> {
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

    /// Where these pages are in the layer's object.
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
        u64::from(self.index_bytes) + u64::from(self.receipt_bytes)
    }

    /// `head` is the start of the layer.
    pub fn index(&self, head: &[u8]) -> Result<LayerIndex, Damage> {
        let stored = head.get(..self.index_bytes as usize).ok_or(Damage::Malformed)?;
        let Entries(entries) = Entries::decode(stored)?;
        if xxhash_rust::xxh3::xxh3_64(stored) != self.index_hash {
            return Err(Damage::Misplaced);
        }
        // A search would miss pages, and older versions from the layers beneath would show instead.
        if !entries.is_sorted_by(|a, b| a.page < b.page) {
            return Err(Damage::Malformed);
        }
        Ok(LayerIndex::new(entries, self))
    }

    pub fn receipts(&self, head: &[u8]) -> Result<Vec<ReceiptBlock>, Damage> {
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
        mut pages: Vec<(PageNo, PackedPage)>,
        receipts: Vec<ReceiptBlock>,
    ) -> Self {
        pages.sort_unstable_by_key(|(number, _)| *number);
        assert!(pages.is_sorted_by(|a, b| a.0 < b.0), "a layer has one version of a page");
        let entry = |(page, packed): &(PageNo, PackedPage)| Entry {
            page: *page,
            bytes: packed.0.len().try_into().expect("a packed page is about as small as a page"),
            checksum: crc32fast::hash(&packed.0),
        };
        let entries = Entries(pages.iter().map(entry).collect());
        let (stored_index, stored_receipts) = (entries.encode(), receipts.encode());
        let reference = LayerRef {
            id,
            index_bytes: stored_index.len().try_into().expect("a database's size is limited"),
            receipt_bytes: stored_receipts.len().try_into().expect("receipts are limited"),
            newest_receipt: receipts.last().map(|block| block.newest),
            is_slice: false,
            index_hash: xxhash_rust::xxh3::xxh3_64(&stored_index),
        };
        let mut parts: Vec<&[u8]> = vec![&stored_index, &stored_receipts];
        parts.extend(pages.iter().map(|(_, packed)| &packed.0[..]));
        let index = LayerIndex::new(entries.0, &reference);
        Self { reference, index, bytes: parts.concat().into() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PAGE_BYTES;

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
    fn another_intact_layer_is_not_taken_for_this_one() {
        assert_eq!(layer(0).reference.index(&layer(1).bytes).unwrap_err(), Damage::Misplaced);
    }
}
