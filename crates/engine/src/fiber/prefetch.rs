//! Asks for memory before it is read.
//!
//! A database's statements have left the processor's cache by its next request, and a request's state has by the
//! time that its commit is durable. Code that follows one pointer after another waits for each miss in turn.
//! Misses that are asked for together take little longer than one. Not every such guess pays: see
//! `journal/straight-path.md` before adding one.

use std::ops::Range;
use std::ptr;

const LINE_BYTES: usize = 64;

/// Only for the bytes of `value` itself, and not for what it points to.
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = ptr::from_ref(value).addr();
    prefetch_range(start..start + size_of_val(value));
}

/// The addresses need not be live.
pub fn prefetch_range(Range { start, end }: Range<usize>) {
    for _line in (start - start % LINE_BYTES..end).step_by(LINE_BYTES) {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: every such processor has the instruction, which accepts any address.
        unsafe {
            use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
            _mm_prefetch::<_MM_HINT_T0>(ptr::without_provenance(_line));
        }
    }
}
