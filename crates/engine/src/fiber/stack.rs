//! The stacks of fibers, and why SQL cannot overflow one.
//!
//! SQLite's own limits on depth multiply: ten views of 400 terms each become one expression 4,000 deep.
//! So the allocator [refuses](super::heap) any request made below a stack's [mark](Depth::mark). That stops every
//! recursion that builds something, but not those that only walk what has been built, and their frames
//! may be several times as large. The rest of the stack is for them, and is over eighty times as long.
//! Two deep structures are known to be built without recursion. A chain of virtual tables takes far more
//! memory for each link than stack, and memory is limited. The planner's chains of terms are cut short
//! by a [patch](roost_sqlite).
//!
//! A page of a stack costs memory from when it is first touched. So a request pays for the depth that it
//! has reached, and those pages are given back when it ends.

use std::cell::{Cell, RefCell};
use std::{io, ptr};

use corosensei::stack::{DefaultStack, Stack};
use roost_memory::tuning::SQL_PIECE_BYTES;

/// Address space; only the pages that are touched cost memory.
const STACK_BYTES: usize = 64 << 20;
const BYTES_ABOVE_MARK: usize = 768 << 10;
/// Every request pays for this much.
const SHALLOW_BYTES: usize = SQL_PIECE_BYTES / 2;
/// More than a frame of any recursion, so one that has passed has left a return address here.
const PROBE_BYTES: usize = 4 << 10;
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
    // Unmapping it is the one way to return its pages that every system has.
    if has_reached(stack.base().get(), SHALLOW_BYTES) {
        return;
    }
    // This fails only while the thread exits, and then the stack is simply freed.
    let _ = SPARES.try_with(|spares| {
        let mut spares = spares.borrow_mut();
        if spares.len() < MAX_SPARES {
            spares.push(stack);
        }
    });
}

/// How deep the running fiber's stack may go, and how deep it has been.
pub struct Depth {
    /// An address. Stacks grow downwards.
    base: usize,
    paid_bytes: Cell<usize>,
}

impl Depth {
    pub fn of(stack: &DefaultStack) -> Self {
        Self { base: stack.base().get(), paid_bytes: Cell::new(SHALLOW_BYTES) }
    }

    pub fn mark(&self) -> usize {
        self.base - BYTES_ABOVE_MARK
    }

    /// How much deeper it has been since this was last asked. Depths are rounded up to a power of two.
    pub fn take_growth(&self) -> usize {
        let before = self.paid_bytes.get();
        while self.paid_bytes.get() < STACK_BYTES && has_reached(self.base, self.paid_bytes.get()) {
            self.paid_bytes.update(|paid| 2 * paid);
        }
        self.paid_bytes.get() - before
    }
}

/// Whether the stack at `base` has ever been this deep. It began as zeros, and reading those costs no memory.
fn has_reached(base: usize, depth_bytes: usize) -> bool {
    let probe = base - depth_bytes - PROBE_BYTES..base - depth_bytes;
    let stack_pointer = ptr::from_ref(&probe).addr();
    if (base - STACK_BYTES..probe.end + PROBE_BYTES).contains(&stack_pointer) {
        return true;
    }
    // SAFETY: the probe is inside a mapped stack, and well below any frame that is live.
    let read = |at| unsafe { ptr::with_exposed_provenance::<u64>(at).read_volatile() };
    // With no early exit, the loop is unrolled.
    (0..PROBE_BYTES / size_of::<u64>())
        .fold(0, |bits, word| bits | read(probe.start + word * size_of::<u64>()))
        != 0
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
