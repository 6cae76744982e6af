//! Zeroing the bytes of a SQLite file that its format does not use.
//!
//! The eraser must know what each page is for. The free list names the free pages, and pointer maps
//! have fixed places. Any other page tells by its first byte: a b-tree page begins with its type,
//! and an overflow page with the top byte of a page number, which is zero in a file under 64 GiB.
//!
//! Only the last page of an overflow chain needs more. Its used length is in the cell that owns the
//! chain, and that cell may be anywhere. So such a page can be erased only once all have been scanned.
//!
//! A page that fits none of this is damaged. It is left as it is, since its export may be the only
//! way to salvage it.

use roost_format::{PAGE_BYTES, Page};

use super::btree::{
    BtreePage, FIRST_TRUNK_AT, LARGEST_ROOT_AT, LOCK_PAGE, Overflow, PageBytes, u32_at,
    usable_bytes,
};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    Btree,
    /// Only this many bytes at its start are in use.
    Prefix(u16),
    /// `next` is zero on the last page of a chain.
    Overflow {
        next: u32,
    },
}

#[derive(Clone, Copy)]
struct Note {
    role: Role,
    /// If an overflow chain begins at the page, the length of what the chain holds.
    chain_bytes: u32,
}

/// Use it in this order: [`Self::read_free_list`], then [`Self::scan`] every page after the first, and
/// [`Self::erase`] pages that have been scanned whenever it [is ready](Self::is_ready).
pub struct Eraser {
    usable_bytes: usize,
    first_trunk: u32,
    /// By page number, so the first is unused.
    notes: Vec<Note>,
    scanned: u32,
    is_ready: bool,
}

impl Eraser {
    pub fn memory_bytes(page_count: u32) -> usize {
        page_count as usize * size_of::<Note>()
    }

    /// The first page can be erased at once.
    pub fn new(first_page: &PageBytes, page_count: u32) -> Self {
        let mut eraser = Self {
            usable_bytes: usable_bytes(first_page),
            first_trunk: u32_at(first_page, FIRST_TRUNK_AT).unwrap_or(0),
            notes: vec![Note { role: Role::Btree, chain_bytes: 0 }; page_count as usize + 1],
            scanned: 0,
            is_ready: true,
        };
        eraser.mark_prefix(LOCK_PAGE, 0);
        if u32_at(first_page, LARGEST_ROOT_AT) != Some(0) {
            for map in (2..=page_count).step_by(eraser.usable_bytes / 5 + 1) {
                eraser.mark_prefix(map + u32::from(map == LOCK_PAGE), eraser.usable_bytes);
            }
        }
        eraser.scan(first_page);
        eraser
    }

    /// Reads one page for about every thousand that are free.
    pub async fn read_free_list<E, F: Future<Output = Result<Page, E>>>(
        &mut self,
        read: impl Fn(u32) -> F,
    ) -> Result<(), E> {
        let mut trunk = self.first_trunk;
        while self.note(trunk).is_some_and(|note| note.role == Role::Btree) {
            let page = read(trunk).await?;
            let word = |at| u32_at(&page[..], at).unwrap_or(0);
            let used_bytes = 8 + 4 * word(4) as usize;
            if used_bytes > self.usable_bytes {
                self.mark_prefix(trunk, PAGE_BYTES);
                break;
            }
            (8..used_bytes).step_by(4).for_each(|at| self.mark_prefix(word(at), 0));
            self.mark_prefix(trunk, used_bytes);
            trunk = word(0);
        }
        Ok(())
    }

    /// Takes the file's next pages.
    pub fn scan(&mut self, pages: &[u8]) {
        let unscanned = self.notes.len() - 1 - self.scanned as usize;
        for page in pages.as_chunks().0.iter().take(unscanned) {
            self.scanned += 1;
            self.scan_page(self.scanned, page);
            if self.scanned as usize == self.notes.len() - 1 {
                self.measure_chains();
            }
        }
    }

    /// If false, the rest of the file must be scanned before any more of it is erased.
    pub fn is_ready(&self) -> bool {
        self.is_ready
    }

    /// `first` is the number of the first of `pages`.
    pub fn erase(&self, first: u32, pages: &mut [u8]) {
        for (number, page) in (first..).zip(pages.as_chunks_mut().0) {
            assert!(self.is_ready && number <= self.scanned, "page {number} is erased too soon");
            match self.notes[number as usize].role {
                Role::Prefix(used_bytes) => page[used_bytes.into()..].fill(0),
                Role::Overflow { .. } => page[self.usable_bytes..].fill(0),
                Role::Btree => {
                    let parsed = BtreePage::parse(number, page, self.usable_bytes);
                    if let Some(erased) = parsed.and_then(|page| page.without_unused_bytes()) {
                        *page = erased;
                    }
                }
            }
        }
    }

    fn scan_page(&mut self, number: u32, page: &PageBytes) {
        if self.notes[number as usize].role != Role::Btree {
            return;
        }
        if let Some(page) = BtreePage::parse(number, page, self.usable_bytes) {
            for Overflow { first_page, len_bytes } in page.cells().filter_map(|it| it?.overflow) {
                if let Some(note) = self.note(first_page) {
                    note.chain_bytes = len_bytes;
                }
            }
        } else if let (0, Some(next)) = (page[0], u32_at(page, 0)) {
            self.notes[number as usize].role = Role::Overflow { next };
            self.is_ready &= next != 0;
        }
    }

    /// Each page is visited once, even if damage has made a chain loop.
    fn measure_chains(&mut self) {
        for first in 0..self.notes.len() {
            let (mut number, mut left_bytes) =
                (first as u32, self.notes[first].chain_bytes as usize);
            while left_bytes > 0
                && let Some(&mut Note { role: Role::Overflow { next }, .. }) = self.note(number)
            {
                let here_bytes = left_bytes.min(self.usable_bytes - 4);
                self.mark_prefix(number, 4 + here_bytes);
                (number, left_bytes) = (next, left_bytes - here_bytes);
            }
        }
        self.is_ready = true;
    }

    fn mark_prefix(&mut self, number: u32, used_bytes: usize) {
        if let Some(note) = self.note(number) {
            note.role = Role::Prefix(used_bytes as u16);
        }
    }

    /// `None` unless another page may point to this one.
    fn note(&mut self, number: u32) -> Option<&mut Note> {
        self.notes.get_mut(number as usize).filter(|_| number > 1)
    }
}
