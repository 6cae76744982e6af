//! Changing a page where it lies, and what it takes to change it back.
//!
//! A small commit changes a few bytes of a few pages, which SQLite has just read. Writing those bytes
//! into the old page touches only memory that is in the processor's cache. Keeping the new page in its
//! place would take 4 KiB that is not, and the old one would have left the cache by the time it was freed.

use roost_format::{PAGE_BYTES, Page, TxId};

use super::map::Changed;

/// A page has a line for each bit of a `u64`.
const LINE_BYTES: usize = PAGE_BYTES / u64::BITS as usize;
/// With more, to keep the old page is cheaper than to copy from it.
const MOST_LINES: u32 = u64::BITS / 2;

type Line = [u8; LINE_BYTES];

/// What a commit found in one slot of the map of changed pages.
pub enum Overwritten {
    Whole(Option<Changed>),
    Lines { txid: TxId, mask: u64, lines: Box<[Line]> },
}

impl Overwritten {
    /// Leaves the content of `new` in `slot`. A page that anything else holds is not touched.
    pub fn by(new: Changed, slot: &mut Option<Changed>) -> Self {
        let in_place = slot.as_mut().and_then(|old| Self::in_place(&new, old));
        in_place.unwrap_or_else(|| Self::Whole(slot.replace(new)))
    }

    fn in_place(new: &Changed, old: &mut Changed) -> Option<Self> {
        let (to, from) = (old.page.get_mut()?.as_chunks_mut().0, lines_of(&new.page));
        let differs = |at: usize| u64::from(is_different(&to[at], &from[at])) << at;
        let mask = (0..from.len()).fold(0, |mask, at| mask | differs(at));
        if mask.count_ones() > MOST_LINES {
            return None;
        }
        let lines = ones(mask).map(|at| std::mem::replace(&mut to[at], from[at])).collect();
        Some(Self::Lines { txid: std::mem::replace(&mut old.txid, new.txid), mask, lines })
    }

    /// `slot` holds what the commit left in it.
    pub fn restore(self, slot: &mut Option<Changed>) {
        match self {
            Self::Whole(old) => *slot = old,
            Self::Lines { txid, mask, lines } => {
                let changed = slot.as_mut().expect("the commit left a page here");
                let to = changed.page.make_mut().as_chunks_mut().0;
                ones(mask).zip(lines).for_each(|(at, line)| to[at] = line);
                changed.txid = txid;
            }
        }
    }
}

fn lines_of(page: &Page) -> &[Line] {
    page.as_chunks().0
}

/// It compiles to a few vector instructions, where `!=` would call `memcmp`.
fn is_different(a: &Line, b: &Line) -> bool {
    a.iter().zip(b).fold(0, |bits, (a, b)| bits | (a ^ b)) != 0
}

/// The positions of the bits that are set, lowest first.
fn ones(mut mask: u64) -> impl Iterator<Item = usize> {
    (0..mask.count_ones()).map(move |_| {
        let lowest = mask.trailing_zeros();
        mask &= mask - 1;
        lowest as usize
    })
}
