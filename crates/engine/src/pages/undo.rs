//! Changing a page where it lies, and what it takes to change it back.
//!
//! A small commit changes a few bytes of a few pages, which SQLite has just read. Writing those bytes
//! into the old page touches only memory that is in the processor's cache. Keeping the new page in its
//! place would take 4 KiB that is not, and the old one would have left the cache by the time it was freed.

use roost_format::{LINE_BYTES, Lines, PAGE_BYTES, TxId};

use super::map::Changed;

/// With more, to keep the old page is cheaper than to copy from it.
const MOST_LINES: usize = PAGE_BYTES / LINE_BYTES / 2;

/// What a commit found in one slot of the map of changed pages.
pub enum Overwritten {
    Whole(Option<Changed>),
    Lines { txid: TxId, places: Lines, lines: Box<[[u8; LINE_BYTES]]> },
}

impl Overwritten {
    /// Leaves the content of `new` in `old`, from which it differs in those `places` alone. A page that
    /// anything else holds is not touched.
    pub fn by(new: Changed, old: &mut Changed, places: Lines) -> Self {
        let Some(page) = old.page.get_mut().filter(|_| places.iter().len() <= MOST_LINES) else {
            return Self::Whole(Some(std::mem::replace(old, new)));
        };
        let (to, from) = (page.as_chunks_mut().0, new.page.as_chunks().0);
        let lines = places.iter().map(|at| std::mem::replace(&mut to[at], from[at])).collect();
        Self::Lines { txid: std::mem::replace(&mut old.txid, new.txid), places, lines }
    }

    /// `slot` holds what the commit left in it.
    pub fn restore(self, slot: &mut Option<Changed>) {
        match self {
            Self::Whole(old) => *slot = old,
            Self::Lines { txid, places, lines } => {
                let changed = slot.as_mut().expect("the commit left a page here");
                let to = changed.page.make_mut().as_chunks_mut().0;
                places.iter().zip(lines).for_each(|(at, line)| to[at] = line);
                changed.txid = txid;
            }
        }
    }
}
