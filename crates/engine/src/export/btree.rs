//! Reading a b-tree page, as <https://sqlite.org/fileformat2.html> lays it out.
//! A page that breaks the format gives `None`, and never a panic.

use std::ops::Range;

use roost_format::PAGE_BYTES;

pub type PageBytes = [u8; PAGE_BYTES];

/// Page 1 begins with the file's header.
const FILE_HEADER_BYTES: usize = 100;
const RESERVED_BYTES_AT: usize = 20;
pub const FIRST_TRUNK_AT: usize = 32;
/// Not zero if the file has pointer maps, as it does with `auto_vacuum`.
pub const LARGEST_ROOT_AT: usize = 52;
/// SQLite never uses the page at 1 GiB.
pub const LOCK_PAGE: u32 = (1 << 30) / PAGE_BYTES as u32 + 1;

const INTERIOR_INDEX: u8 = 2;
const INTERIOR_TABLE: u8 = 5;
const LEAF_INDEX: u8 = 10;
const LEAF_TABLE: u8 = 13;

/// How much of each page SQLite uses, according to the file's first page.
pub fn usable_bytes(first_page: &PageBytes) -> usize {
    PAGE_BYTES - usize::from(first_page[RESERVED_BYTES_AT])
}

pub fn u32_at(bytes: &[u8], at: usize) -> Option<u32> {
    Some(u32::from_be_bytes(*bytes.get(at..)?.first_chunk()?))
}

fn u16_at(bytes: &[u8], at: usize) -> Option<usize> {
    Some(u16::from_be_bytes(*bytes.get(at..)?.first_chunk()?).into())
}

/// Reads a varint at `at`, and moves `at` past it.
pub fn varint(bytes: &[u8], at: &mut usize) -> Option<u64> {
    let mut value = 0;
    for length in 1..=9 {
        let byte = u64::from(*bytes.get(*at)?);
        *at += 1;
        value = if length == 9 { value << 8 | byte } else { value << 7 | byte & 0x7f };
        if byte < 0x80 {
            break;
        }
    }
    Some(value)
}

pub struct BtreePage<'a> {
    /// The usable part of the page.
    bytes: &'a [u8],
    header_at: usize,
    kind: u8,
    cell_pointers: Range<usize>,
}

pub struct Cell<'a> {
    pub extent: Range<usize>,
    /// The part of the payload that is on this page.
    pub local: &'a [u8],
    pub overflow: Option<Overflow>,
}

pub struct Overflow {
    pub first_page: u32,
    pub len_bytes: u32,
}

/// What a pointer leads to.
#[derive(Clone, Copy)]
pub enum Link {
    Child,
    Overflow,
}

impl<'a> BtreePage<'a> {
    pub fn parse(number: u32, page: &'a PageBytes, usable_bytes: usize) -> Option<Self> {
        let bytes = &page[..usable_bytes];
        let header_at = if number == 1 { FILE_HEADER_BYTES } else { 0 };
        let kind = bytes[header_at];
        let start = match kind {
            INTERIOR_INDEX | INTERIOR_TABLE => header_at + 12,
            LEAF_INDEX | LEAF_TABLE => header_at + 8,
            _ => return None,
        };
        let end = start + 2 * u16_at(bytes, header_at + 3)?;
        (end <= usable_bytes).then_some(Self { bytes, header_at, kind, cell_pointers: start..end })
    }

    pub fn cells(&self) -> impl Iterator<Item = Option<Cell<'a>>> {
        self.cell_pointers.clone().step_by(2).map(|at| self.cell(u16_at(self.bytes, at)?))
    }

    /// A leaf has none.
    pub fn children(&self) -> Vec<u32> {
        if !self.is_interior() {
            return Vec::new();
        }
        let places = self.cells().flatten().map(|cell| cell.extent.start);
        places.chain([self.header_at + 8]).filter_map(|at| u32_at(self.bytes, at)).collect()
    }

    /// The offset of each page number that it holds.
    pub fn pointers(&self) -> Option<Vec<(usize, Link)>> {
        let mut pointers = Vec::new();
        for cell in self.cells() {
            let Cell { extent, overflow, .. } = cell?;
            pointers.extend(self.is_interior().then_some((extent.start, Link::Child)));
            pointers.extend(overflow.map(|_| (extent.end - 4, Link::Overflow)));
        }
        pointers.extend(self.is_interior().then_some((self.header_at + 8, Link::Child)));
        Some(pointers)
    }

    /// A copy with only the headers, the cells and the links between freeblocks. The rest is zeros.
    pub fn without_unused_bytes(&self) -> Option<PageBytes> {
        let mut copy = [0; PAGE_BYTES];
        let mut keep = |range: Range<usize>| {
            self.bytes.get(range.clone()).map(|used| copy[range].copy_from_slice(used))
        };
        keep(0..self.cell_pointers.end)?;
        for cell in self.cells() {
            keep(cell?.extent)?;
        }
        let mut freeblock = u16_at(self.bytes, self.header_at + 1)?;
        while freeblock != 0 {
            keep(freeblock..freeblock + 4)?;
            let next = u16_at(self.bytes, freeblock)?;
            freeblock = (next == 0 || next > freeblock).then_some(next)?;
        }
        Some(copy)
    }

    fn is_interior(&self) -> bool {
        matches!(self.kind, INTERIOR_INDEX | INTERIOR_TABLE)
    }

    fn cell(&self, start: usize) -> Option<Cell<'a>> {
        let mut at = if self.is_interior() { start + 4 } else { start };
        let payload_bytes = match self.kind {
            INTERIOR_TABLE => 0,
            _ => u32::try_from(varint(self.bytes, &mut at)?).ok()?,
        };
        if matches!(self.kind, INTERIOR_TABLE | LEAF_TABLE) {
            let _rowid = varint(self.bytes, &mut at)?;
        }
        let local = self.bytes.get(at..at + self.local_bytes(payload_bytes as usize))?;
        at += local.len();
        let mut overflow = None;
        if let len_bytes @ 1.. = payload_bytes - local.len() as u32 {
            overflow = Some(Overflow { first_page: u32_at(self.bytes, at)?, len_bytes });
            at += 4;
        }
        Some(Cell { extent: start..at, local, overflow })
    }

    /// The format's rule for how much of a payload stays on the page.
    fn local_bytes(&self, payload_bytes: usize) -> usize {
        let usable = self.bytes.len();
        let share = |in_255| (usable - 12) * in_255 / 255 - 23;
        let most = if self.kind == LEAF_TABLE { usable - 35 } else { share(64) };
        if payload_bytes <= most {
            return payload_bytes;
        }
        let least = share(32);
        let filling_the_chain = least + (payload_bytes - least) % (usable - 4);
        if filling_the_chain <= most { filling_the_chain } else { least }
    }
}
