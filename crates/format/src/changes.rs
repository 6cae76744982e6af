//! What one commit did to a database's pages.
//!
//! ```text
//! changes = page_count:u32 entry*                     integers are little-endian
//! entry   = page:u32 0:u16 byte*4096                  a whole page
//!         | page:u32 n:u16 edit*n                     applied in order
//! edit    = offset:u16 len:u16 byte*len
//!         | offset:u16 (len + 0x8000):u16 from:u16    a move within the page, from format 4 on
//! ```
//!
//! Entries are in page order. The object that carries them has the checksum and the version.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};

use crate::page::MAX_PAGES;
use crate::{Lines, PAGE_BYTES, Page, PageNo};

/// The most pages that one commit changes.
pub const MAX_CHANGED_PAGES: usize = 16_384;
/// No entry is longer than a whole page's.
pub const MAX_CHANGES_BYTES: usize = 4 + MAX_CHANGED_PAGES * (6 + PAGE_BYTES);

const WORD_BYTES: usize = 8;
const MOVE_FLAG: u16 = 0x8000;
/// A move takes six bytes, and splits a range in two.
const SHORTEST_MOVE_BYTES: usize = 16;

/// The new length of the database, and each changed page, whole or as byte ranges.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Changes(Bytes);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadChanges {
    #[error("a commit's changes end too early")]
    Truncated,
    #[error("a commit makes the database longer than any can be")]
    TooLong,
    #[error("a commit changes page {} out of order or past the database's end", .0.0)]
    Misplaced(PageNo),
    #[error("a commit changes bytes past the end of page {}", .0.0)]
    BadRange(PageNo),
    #[error("a commit changes part of page {}, which no earlier commit holds", .0.0)]
    MissingPage(PageNo),
}

impl Changes {
    /// The bytes are checked when they are applied.
    pub fn from_bytes(bytes: Bytes) -> Self {
        Self(bytes)
    }

    pub fn as_bytes(&self) -> &Bytes {
        &self.0
    }

    /// Whether no page's content changes.
    pub fn is_empty(&self) -> bool {
        self.0.len() <= size_of::<u32>()
    }

    /// How many pages it has whole. Every other that it changes has been changed before, since the last cut.
    pub fn whole_pages(&self) -> usize {
        let mut count = 0;
        _ = self.walk(|_, edit| {
            count += usize::from(matches!(edit, Edit::Whole(_)));
            Ok(())
        });
        count
    }

    /// The pages that it changes in part, other than those that have been `seen`. All of its pages are then seen.
    pub fn edits_of_unseen_pages(&self, seen: &mut BTreeSet<PageNo>) -> Vec<PageNo> {
        let mut edited = Vec::new();
        _ = self.walk(|number, edit| {
            if seen.insert(number) && !matches!(edit, Edit::Whole(_)) {
                edited.push(number);
            }
            Ok(())
        });
        edited
    }

    /// Replays the commit on the pages changed since a cut, drops those past the database's new
    /// end, and returns its page count. After an error `pages` is as it was.
    pub fn apply(&self, pages: &mut BTreeMap<PageNo, Page>) -> Result<u32, BadChanges> {
        self.walk(|number, edit| match edit {
            Edit::Range { .. } | Edit::Move { .. } if !pages.contains_key(&number) => {
                Err(BadChanges::MissingPage(number))
            }
            _ => Ok(()),
        })?;
        let page_count = self.walk(|number, edit| {
            match edit {
                Edit::Whole(page) => drop(pages.insert(number, Page::new(page))),
                Edit::Range { offset, bytes } => {
                    let page = pages.get_mut(&number).expect("checked by the first walk");
                    page.make_mut()[offset..][..bytes.len()].copy_from_slice(bytes);
                }
                Edit::Move { from, to } => {
                    let page = pages.get_mut(&number).expect("checked by the first walk");
                    page.make_mut().copy_within(from, to);
                }
            }
            Ok(())
        })?;
        while pages.last_key_value().is_some_and(|(last, _)| last.0 > page_count) {
            pages.pop_last();
        }
        Ok(page_count)
    }

    fn walk(
        &self,
        mut visit: impl FnMut(PageNo, Edit<'_>) -> Result<(), BadChanges>,
    ) -> Result<u32, BadChanges> {
        let truncated = |_| BadChanges::Truncated;
        let mut rest = &self.0[..];
        let page_count = rest.try_get_u32_le().map_err(truncated)?;
        if page_count > MAX_PAGES {
            return Err(BadChanges::TooLong);
        }
        let mut previous = PageNo(0);
        while !rest.is_empty() {
            let number = PageNo(rest.try_get_u32_le().map_err(truncated)?);
            if number <= previous || number.0 > page_count {
                return Err(BadChanges::Misplaced(number));
            }
            previous = number;
            let ranges = rest.try_get_u16_le().map_err(truncated)?;
            if ranges == 0 {
                let (page, after) = rest.split_first_chunk().ok_or(BadChanges::Truncated)?;
                rest = after;
                visit(number, Edit::Whole(page))?;
            }
            for _ in 0..ranges {
                let offset = usize::from(rest.try_get_u16_le().map_err(truncated)?);
                let flagged = rest.try_get_u16_le().map_err(truncated)?;
                let from = (flagged >= MOVE_FLAG).then(|| rest.try_get_u16_le().map(usize::from));
                let (from, len) =
                    (from.transpose().map_err(truncated)?, usize::from(flagged & !MOVE_FLAG));
                if offset.max(from.unwrap_or(0)) + len > PAGE_BYTES {
                    return Err(BadChanges::BadRange(number));
                }
                if let Some(from) = from {
                    visit(number, Edit::Move { from: from..from + len, to: offset })?;
                    continue;
                }
                let bytes = rest.split_off(..len).ok_or(BadChanges::Truncated)?;
                visit(number, Edit::Range { offset, bytes })?;
            }
        }
        Ok(page_count)
    }
}

enum Edit<'a> {
    Whole(&'a [u8; PAGE_BYTES]),
    Range { offset: usize, bytes: &'a [u8] },
    Move { from: Range<usize>, to: usize },
}

/// Writes [`Changes`]. Pages are given in ascending order.
pub struct ChangesBuilder {
    out: Vec<u8>,
    page_count: u32,
    previous: PageNo,
    may_move: bool,
}

impl ChangesBuilder {
    pub fn new(page_count: u32) -> Self {
        Self::with_room(page_count, 0)
    }

    /// It need not grow for as many as `changed_pages`.
    pub fn with_room(page_count: u32, changed_pages: usize) -> Self {
        let mut out = Vec::with_capacity(4 + changed_pages * (6 + PAGE_BYTES));
        out.extend(page_count.to_le_bytes());
        Self { out, page_count, previous: PageNo(0), may_move: false }
    }

    /// Only format 4 has moves.
    #[must_use]
    pub fn with_moves(self, may_move: bool) -> Self {
        Self { may_move, ..self }
    }

    pub fn whole(&mut self, number: PageNo, page: &[u8; PAGE_BYTES]) {
        self.begin_entry(number);
        self.out.extend_from_slice(page);
    }

    /// Records where `new` differs from `old`: nothing if nowhere, the whole page if that is shorter.
    pub fn ranges(&mut self, number: PageNo, old: &[u8; PAGE_BYTES], new: &[u8; PAGE_BYTES]) {
        self.ranges_within(Lines::differing(old, new), number, old, new);
    }

    /// The same, for a caller that has found the `differing` lines already.
    pub fn ranges_within(
        &mut self,
        differing: Lines,
        number: PageNo,
        old: &[u8; PAGE_BYTES],
        new: &[u8; PAGE_BYTES],
    ) {
        let entry = self.out.len();
        self.begin_entry(number);
        let body = self.out.len();
        let (mut count, mut moved) = (0u16, 0..0);
        if self.may_move
            && let Some((from, to)) = shifted_pointers(old, new)
        {
            let fields = [to.start as u16, to.len() as u16 | MOVE_FLAG, from as u16];
            self.out.extend(fields.map(u16::to_le_bytes).as_flattened());
            (count, moved) = (1, to);
        }
        let mut from = 0;
        while let Some(Range { start, end }) = next_difference(differing, old, new, from) {
            from = end.next_multiple_of(WORD_BYTES);
            let around = [start..end.min(moved.start), start.max(moved.end)..end];
            for range in around.into_iter().filter(|range| !range.is_empty()) {
                self.out.extend((range.start as u16).to_le_bytes());
                self.out.extend((range.len() as u16).to_le_bytes());
                self.out.extend_from_slice(&new[range]);
                count += 1;
            }
        }
        if count == 0 {
            self.out.truncate(entry);
        } else if self.out.len() - body >= PAGE_BYTES {
            self.out.truncate(body);
            self.out.extend_from_slice(new);
        } else {
            self.out[body - size_of::<u16>()..body].copy_from_slice(&count.to_le_bytes());
        }
    }

    pub fn finish(self) -> Changes {
        Changes(self.out.into())
    }

    fn begin_entry(&mut self, number: PageNo) {
        assert!(self.previous < number && number.0 <= self.page_count, "misplaced {number:?}");
        self.previous = number;
        self.out.extend(number.0.to_le_bytes());
        self.out.extend(0u16.to_le_bytes());
    }
}

/// Where some bytes of `new` were in `old`, and where they are now.
///
/// A B-tree's page lists its cells in order, so a cell that comes or goes shifts the rest of the list.
/// In an index that is hundreds of bytes, which do not compress. The header only says where to look:
/// the bytes are compared, so the answer is right for any page.
fn shifted_pointers(
    old: &[u8; PAGE_BYTES],
    new: &[u8; PAGE_BYTES],
) -> Option<(usize, Range<usize>)> {
    let list_end = |page: &[u8; PAGE_BYTES]| {
        let header_bytes = if page[0] & 8 == 0 { 12 } else { 8 };
        header_bytes + 2 * usize::from(u16::from_be_bytes([page[3], page[4]]))
    };
    let (old, new) = (old.get(..list_end(old))?, new.get(..list_end(new))?);
    if old.len() == new.len() {
        return None;
    }
    let [old_words, new_words] =
        [old, new].map(|list| list.as_rchunks::<WORD_BYTES>().1.iter().rev());
    let len = old_words.zip(new_words).take_while(|(a, b)| a == b).count() * WORD_BYTES;
    (len >= SHORTEST_MOVE_BYTES).then(|| (old.len() - len, new.len() - len..new.len()))
}

/// The next run of differing words at or after the word boundary `from`, trimmed to differing bytes.
fn next_difference(
    differing: Lines,
    old: &[u8; PAGE_BYTES],
    new: &[u8; PAGE_BYTES],
    from: usize,
) -> Option<Range<usize>> {
    let differing_bits = |at: usize| {
        let word = |page: &[u8]| page[at..].first_chunk().copied().map_or(0, u64::from_le_bytes);
        word(old) ^ word(new)
    };
    let mut first = differing.first_offset_from(from)?;
    while differing_bits(first) == 0 {
        first = differing.first_offset_from(first + WORD_BYTES)?;
    }
    let mut last = first;
    while differing_bits(last + WORD_BYTES) != 0 {
        last += WORD_BYTES;
    }
    let start = first + differing_bits(first).trailing_zeros() as usize / 8;
    let end = last + WORD_BYTES - differing_bits(last).leading_zeros() as usize / 8;
    Some(start..end)
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    const BLANK: [u8; PAGE_BYTES] = [0; PAGE_BYTES];

    fn blank_pages(count: u32) -> BTreeMap<PageNo, Page> {
        (1..=count).map(|number| (PageNo(number), Page::new(&BLANK))).collect()
    }

    fn from_blank(new: &[u8; PAGE_BYTES]) -> Changes {
        let mut builder = ChangesBuilder::new(1);
        builder.ranges(PageNo(1), &BLANK, new);
        builder.finish()
    }

    #[test]
    fn one_changed_byte_costs_one_byte_and_its_headers() {
        for at in [0, 7, 63, 64, 2001, PAGE_BYTES - 1] {
            let mut new = BLANK;
            new[at] = 1;
            assert_eq!(from_blank(&new).as_bytes().len(), 4 + 6 + 4 + 1);
        }
        assert!(from_blank(&BLANK).is_empty());
    }

    #[test]
    fn pages_past_the_new_end_are_dropped() {
        let mut pages = blank_pages(5);
        assert_eq!(ChangesBuilder::new(2).finish().apply(&mut pages), Ok(2));
        assert_eq!(pages, blank_pages(2));
    }

    #[test]
    fn ranges_of_an_absent_page_are_refused_and_change_nothing() {
        let mut new = BLANK;
        new[9] = 1;
        let mut builder = ChangesBuilder::new(2);
        builder.whole(PageNo(1), &new);
        builder.ranges(PageNo(2), &BLANK, &new);
        let mut pages = blank_pages(1);
        assert_eq!(builder.finish().apply(&mut pages), Err(BadChanges::MissingPage(PageNo(2))));
        assert_eq!(pages, blank_pages(1));
    }

    proptest! {
        #[test]
        fn a_cell_that_comes_or_goes_does_not_cost_the_rest_of_the_list(
            list in vec(any::<[u8; 2]>(), 1..2000), at in any::<prop::sample::Index>(), goes: bool,
            harm in (0..40usize, any::<u8>()),
        ) {
            let page = |list: &[[u8; 2]]| {
                let mut page = BLANK;
                page[0] = 10;
                page[3..5].copy_from_slice(&(list.len() as u16).to_be_bytes());
                page[8..][..2 * list.len()].copy_from_slice(list.as_flattened());
                page
            };
            let mut fewer = list.clone();
            fewer.remove(at.index(list.len()));
            let [old, new] = if goes { [&list, &fewer] } else { [&fewer, &list] }.map(|it| page(it));
            let mut builder = ChangesBuilder::new(1).with_moves(true);
            builder.ranges(PageNo(1), &old, &new);
            let (changes, mut pages) = (builder.finish(), BTreeMap::from([(PageNo(1), Page::new(&old))]));
            prop_assert_eq!(changes.apply(&mut pages), Ok(1));
            prop_assert_eq!(*pages[&PageNo(1)], new);
            prop_assert!(changes.as_bytes().len() < 60);

            let mut harmed = changes.as_bytes().to_vec();
            harmed[harm.0 % changes.as_bytes().len()] = harm.1;
            _ = Changes::from_bytes(harmed.into()).apply(&mut pages);
        }

        #[test]
        fn ranges_rebuild_the_new_page(edits in vec((0..PAGE_BYTES, 1..900usize, any::<u8>()), 0..40)) {
            let mut new = BLANK;
            for (at, len, byte) in edits {
                new[at..PAGE_BYTES.min(at + len)].fill(byte);
            }
            let changes = from_blank(&new);
            let mut pages = blank_pages(1);
            prop_assert_eq!(changes.apply(&mut pages), Ok(1));
            prop_assert_eq!(*pages[&PageNo(1)], new);
            prop_assert!(changes.as_bytes().len() <= 4 + 6 + PAGE_BYTES);
        }

        #[test]
        fn damaged_changes_never_panic(at in 0..30usize, byte in any::<u8>(), len in 0..40usize) {
            let mut new = BLANK;
            new[100..110].fill(1);
            new[4090..].fill(2);
            let mut bytes = from_blank(&new).as_bytes().to_vec();
            bytes[at] = byte;
            bytes.truncate(len);
            let mut pages = blank_pages(1);
            if Changes::from_bytes(bytes.into()).apply(&mut pages).is_err() {
                prop_assert_eq!(pages, blank_pages(1));
            }
        }
    }
}
