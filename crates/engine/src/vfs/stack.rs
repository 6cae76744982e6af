//! The stacks of fibers, and why SQL cannot overflow one.
//!
//! SQLite's own limits on depth multiply: ten views of 400 terms each become one expression 4,000 deep.
//! So the allocator [refuses](super::heap) any request made below a stack's [`mark`]. That stops every
//! recursion that builds something, but not those that only walk what has been built, and their frames
//! may be several times as large. The rest of the stack is for them, and is over eighty times as long.
//! The one deep structure known to be built without recursion, a chain of virtual tables, takes far
//! more memory for each link than stack, and memory is limited.

use std::cell::RefCell;
use std::io;

use corosensei::stack::{DefaultStack, Stack};

/// Address space; only the pages that are touched cost memory.
const STACK_BYTES: usize = 64 << 20;
const BYTES_ABOVE_MARK: usize = 768 << 10;
const MAX_SPARES: usize = 64;

thread_local! {
    static SPARES: RefCell<Vec<DefaultStack>> = const { RefCell::new(Vec::new()) };
}

// Never inlined, or a fiber could keep one thread's address for use on the next.
#[inline(never)]
pub fn take() -> io::Result<DefaultStack> {
    SPARES.with_borrow_mut(Vec::pop).map_or_else(map, Ok)
}

pub fn give_back(stack: DefaultStack) {
    // This fails only while the thread exits, and then the stack is simply freed.
    let _ = SPARES.try_with(|spares| {
        let mut spares = spares.borrow_mut();
        if spares.len() < MAX_SPARES {
            spares.push(stack);
        }
    });
}

/// An address. Stacks grow downwards.
pub fn mark(stack: &DefaultStack) -> usize {
    stack.base().get() - BYTES_ABOVE_MARK
}

fn map() -> io::Result<DefaultStack> {
    let stack = DefaultStack::new(STACK_BYTES)?;
    // Where huge pages are the default, a stack's first byte would cost 2 MiB.
    #[cfg(target_os = "linux")]
    // SAFETY: the range is the stack's own mapping, and the advice changes none of its contents.
    unsafe {
        let (start, end) = (stack.limit().get(), stack.base().get());
        let advice = rustix::mm::Advice::LinuxNoHugepage;
        // A kernel that has no huge pages refuses.
        let _ = rustix::mm::madvise(std::ptr::without_provenance_mut(start), end - start, advice);
    }
    Ok(stack)
}
