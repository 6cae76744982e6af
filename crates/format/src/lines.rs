//! Where two versions of a page differ, to the nearest 64 bytes.

use crate::PAGE_BYTES;

/// A page has a line for each bit of a `u64`.
pub const LINE_BYTES: usize = PAGE_BYTES / u64::BITS as usize;

/// A set of a page's lines.
#[derive(Clone, Copy, Debug)]
pub struct Lines(u64);

impl Lines {
    pub fn differing(old: &[u8; PAGE_BYTES], new: &[u8; PAGE_BYTES]) -> Self {
        let pairs = old.as_chunks::<LINE_BYTES>().0.iter().zip(new.as_chunks::<LINE_BYTES>().0);
        Self(pairs.enumerate().fold(0, |lines, (at, (old, new))| {
            // It compiles to a few vector instructions, where `!=` would call `memcmp`.
            let bits = old.iter().zip(new).fold(0, |bits, (old, new)| bits | (old ^ new));
            lines | u64::from(bits != 0) << at
        }))
    }

    /// Their numbers, lowest first.
    pub fn iter(self) -> impl ExactSizeIterator<Item = usize> {
        let mut left = self.0;
        (0..left.count_ones()).map(move |_| {
            let lowest = left.trailing_zeros();
            left &= left - 1;
            lowest as usize
        })
    }

    /// The first offset in the page, from `from` on, that is in one of these.
    pub(crate) fn first_offset_from(self, from: usize) -> Option<usize> {
        let later = self.0 & u64::MAX.checked_shl((from / LINE_BYTES) as u32)?;
        (later != 0).then(|| from.max(later.trailing_zeros() as usize * LINE_BYTES))
    }
}
