//! Asks the processor for memory that a request is about to need.
//!
//! A node has thousands of databases, so each one's connection has left the caches by its next request.
//! SQLite would then follow its pointers one miss after another, where the processor can have dozens under
//! way. A prefetch is only a hint: it cannot fault, so an address that has been freed does no harm.

use std::ops::Range;
use std::ptr;

const LINE_BYTES: usize = 64;
/// The processor finds the rest of a larger block by itself.
const MOST_BYTES: usize = 2 << 10;
const MOST_BLOCKS: usize = 24;

/// Where some blocks of memory were.
#[derive(Default)]
pub(super) struct Blocks(Box<[Range<usize>]>);

impl Blocks {
    pub fn first_of(blocks: impl Iterator<Item = Range<usize>>) -> Self {
        Self(blocks.take(MOST_BLOCKS).collect())
    }

    pub fn prefetch(&self) {
        self.0.iter().cloned().for_each(prefetch_addresses);
    }
}

/// The value itself, and nothing that it points to.
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = ptr::from_ref(value).addr();
    prefetch_addresses(start..start + size_of_val(value));
}

fn prefetch_addresses(Range { start, end }: Range<usize>) {
    for line in (start - start % LINE_BYTES..end.min(start + MOST_BYTES)).step_by(LINE_BYTES) {
        let _line = ptr::without_provenance::<i8>(line);
        #[cfg(target_arch = "x86_64")]
        // SAFETY: every such processor has the instruction, which accepts any address.
        unsafe {
            std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_line);
        }
    }
}
