//! SQLite's pages.

use std::ops::Deref;
use std::sync::Arc;

use bytes::Bytes;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};

use crate::Damage;
use crate::compress::{compress, decompress_into};

/// Every database has pages of this size.
pub const PAGE_BYTES: usize = 4096;

/// 64 GiB, far more than the engine lets a database have.
pub(crate) const MAX_PAGES: u32 = 1 << 24;

/// Reads a database's length, which the engine will walk a page at a time.
pub(crate) fn page_count<'de, D: Deserializer<'de>>(input: D) -> Result<u32, D::Error> {
    let count = u32::deserialize(input)?;
    if count <= MAX_PAGES { Ok(count) } else { Err(D::Error::custom("too many pages")) }
}

/// The only page of a SQLite file that has nothing in it.
pub fn empty_database() -> [u8; PAGE_BYTES] {
    let mut page = [0; PAGE_BYTES];
    let size = (PAGE_BYTES as u16).to_be_bytes();
    let fields: [(usize, &[u8]); 6] = [
        (0, b"SQLite format 3\0"),
        (16, &size),
        // The file format's versions, no reserved bytes, and the fixed fractions of a page for a cell.
        (18, &[1, 1, 0, 64, 32, 32]),
        // The count of pages.
        (28, &1u32.to_be_bytes()),
        // The schema's table: a leaf, whose cells would begin at its end.
        (100, &[13]),
        (105, &size),
    ];
    fields.into_iter().for_each(|(at, bytes)| page[at..][..bytes.len()].copy_from_slice(bytes));
    page
}

/// One version of one page. Shared, and never changed once shared.
///
/// The bytes have an allocation of their own. Beside the `Arc`'s counts they would be rounded up to 5 KiB.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(clippy::redundant_allocation)]
pub struct Page(Arc<Box<[u8; PAGE_BYTES]>>);

impl Page {
    pub fn new(bytes: &[u8; PAGE_BYTES]) -> Self {
        Self(Arc::new(Box::new(*bytes)))
    }

    /// `None` if it is shared.
    pub fn get_mut(&mut self) -> Option<&mut [u8; PAGE_BYTES]> {
        Arc::get_mut(&mut self.0).map(|bytes| &mut **bytes)
    }

    /// Copies the page first if it is shared.
    pub fn make_mut(&mut self) -> &mut [u8; PAGE_BYTES] {
        Arc::<Box<_>>::make_mut(&mut self.0)
    }
}

impl Deref for Page {
    type Target = [u8; PAGE_BYTES];

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

/// A page's number. As in SQLite, the first is 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PageNo(pub u32);

/// A page as it is stored. Each is compressed alone, so that it can be read alone, and can move
/// from one object to another as it is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackedPage(pub(crate) Bytes);

impl PackedPage {
    pub fn pack(page: &[u8; PAGE_BYTES]) -> Self {
        Self(Bytes::copy_from_slice(&compress(page)))
    }

    pub fn unpack(&self) -> Result<Page, Damage> {
        let mut page = Box::new([0; PAGE_BYTES]);
        decompress_into(&self.0, &mut *page)?;
        Ok(Page(Arc::new(page)))
    }

    /// A copy, which does not keep alive the larger buffer that this was read into.
    pub fn detached(&self) -> Self {
        Self(Bytes::copy_from_slice(&self.0))
    }

    pub fn stored_bytes(&self) -> usize {
        self.0.len()
    }
}
