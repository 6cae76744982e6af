//! Gives a thread back the memory that it freed last, which is still in the processor's cache.
//!
//! A request allocates and frees about a hundred kilobytes, most of it for SQLite's copies of pages.
//! The allocator beneath hands out all the other free blocks of an arena before it reuses one, and
//! each of those is a miss.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ffi::c_long;
use std::ptr;

use mimalloc::MiMalloc;

const SMALLEST_BYTES: usize = 64;
const LARGEST_BYTES: usize = 64 << 10;
const ALIGNMENT: usize = 16;
/// Classes for each doubling of size. The common allocators round up in the same way.
const STEPS: usize = 4;
const CLASSES: usize = 1 + STEPS * (LARGEST_BYTES / SMALLEST_BYTES).ilog2() as usize;
/// For each class. In all, a thread holds less than 4 MiB.
const MAX_SPARE_BLOCKS: usize = 64;
const MAX_SPARE_BYTES: usize = 128 << 10;
/// mimalloc waits four times as long with whole regions.
const PURGE_DELAY_MS: c_long = 5_000;

thread_local! {
    static SPARES: Spares = const { Spares([const { Stack::new() }; CLASSES]) };
}

/// mimalloc, behind a few spare blocks of each size for each thread.
pub struct Recycler;

impl Recycler {
    /// By default, freed memory goes back to the system so soon that each pack is built in fresh pages.
    pub fn keep_freed_memory_longer() {
        mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, PURGE_DELAY_MS);
    }

    /// What a block of this size really takes. The end of a large one is never touched.
    pub(super) fn footprint(layout: Layout) -> usize {
        Class::of(layout).map_or(layout.size(), Class::bytes)
    }

    /// Gives the system the memory that has been free for long enough, or with `at_once` all of it.
    /// The allocator would otherwise look only when it is next busy.
    pub fn purge(at_once: bool) {
        mimalloc::collect(at_once);
    }
}

// SAFETY: a layout always has the same class, whose blocks are large and aligned enough for it. A
// block is with its user, in one thread's stack, or with mimalloc, and never in two of them.
unsafe impl GlobalAlloc for Recycler {
    // This and `dealloc` are never inlined, or a fiber could keep one thread's stacks for use on the next.
    #[inline(never)]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = Class::of(layout);
        let spare = class.and_then(|class| SPARES.try_with(|all| all.0[class.0].pop()).ok()?);
        let layout = class.map_or(layout, Class::layout);
        // SAFETY: neither layout is empty.
        spare.unwrap_or_else(|| checked(unsafe { MiMalloc.alloc(layout) }))
    }

    #[inline(never)]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let class = Class::of(layout);
        let keep = |class: Class| SPARES.try_with(|all| all.0[class.0].push(block, class));
        if class.map(keep) != Some(Ok(true)) {
            // SAFETY: the caller gives the block up, and it was allocated with its class's layout.
            unsafe { MiMalloc.dealloc(block, class.map_or(layout, Class::layout)) };
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the layout is as the caller promises, and the block has room for it.
        unsafe {
            if Class::of(layout).is_none() {
                return checked(MiMalloc.alloc_zeroed(layout));
            }
            let block = self.alloc(layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    unsafe fn realloc(&self, block: *mut u8, old: Layout, bytes: usize) -> *mut u8 {
        // SAFETY: the caller promises a live block and a valid size. Two live blocks do not overlap.
        unsafe {
            let new = Layout::from_size_align_unchecked(bytes, old.align());
            match (Class::of(old), Class::of(new)) {
                (None, None) => checked(MiMalloc.realloc(block, old, bytes)),
                (from, to) if from == to => block,
                _ => {
                    let moved = self.alloc(new);
                    if !moved.is_null() {
                        moved.copy_from_nonoverlapping(block, bytes.min(old.size()));
                        self.dealloc(block, old);
                    }
                    moved
                }
            }
        }
    }
}

/// Rust aborts when the system refuses memory, on whichever thread happened to ask.
fn checked(block: *mut u8) -> *mut u8 {
    if block.is_null() {
        super::crash::withdraw_note();
    }
    block
}

/// The number of a size in the series 64, 80, 96, 112, 128, 160 and so on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Class(usize);

impl Class {
    fn of(layout: Layout) -> Option<Self> {
        if layout.size() > LARGEST_BYTES || layout.align() > ALIGNMENT {
            return None;
        }
        let Some(beyond) = layout.size().checked_sub(1).filter(|&last| last >= SMALLEST_BYTES)
        else {
            return Some(Self(0));
        };
        let doublings = (beyond / SMALLEST_BYTES).ilog2() as usize;
        let steps = (beyond >> doublings) / (SMALLEST_BYTES / STEPS) - STEPS + 1;
        Some(Self(doublings * STEPS + steps))
    }

    fn bytes(self) -> usize {
        (SMALLEST_BYTES / STEPS * (STEPS + self.0 % STEPS)) << (self.0 / STEPS)
    }

    fn layout(self) -> Layout {
        Layout::from_size_align(self.bytes(), ALIGNMENT).expect("it is small")
    }
}

struct Spares([Stack; CLASSES]);

impl Drop for Spares {
    fn drop(&mut self) {
        for (class, stack) in (0..).map(Class).zip(&self.0) {
            while let Some(block) = stack.pop() {
                // SAFETY: it was allocated with this layout, and nobody else has it.
                unsafe { MiMalloc.dealloc(block, class.layout()) };
            }
        }
    }
}

/// Spare blocks of one class. They are not linked through themselves, since reading a link would
/// wait for any block that has left the cache after all.
struct Stack {
    count: Cell<usize>,
    blocks: [Cell<*mut u8>; MAX_SPARE_BLOCKS],
}

impl Stack {
    const fn new() -> Self {
        Self { count: Cell::new(0), blocks: [const { Cell::new(ptr::null_mut()) }; _] }
    }

    fn pop(&self) -> Option<*mut u8> {
        self.count.set(self.count.get().checked_sub(1)?);
        self.blocks.get(self.count.get()).map(Cell::get)
    }

    /// Returns whether there was room.
    fn push(&self, block: *mut u8, class: Class) -> bool {
        let count = self.count.get();
        let has_room = count < MAX_SPARE_BLOCKS && (count + 1) * class.bytes() <= MAX_SPARE_BYTES;
        if has_room {
            self.blocks[count].set(block);
            self.count.set(count + 1);
        }
        has_room
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn layout(bytes: usize) -> Layout {
        Layout::array::<u8>(bytes).unwrap()
    }

    #[test]
    fn every_size_gets_the_smallest_class_that_holds_it() {
        for bytes in 1..=LARGEST_BYTES {
            let smallest = (0..CLASSES).map(Class).find(|class| class.bytes() >= bytes);
            assert_eq!(Class::of(layout(bytes)), Some(smallest.unwrap()));
        }
        assert_eq!(Class::of(layout(LARGEST_BYTES + 1)), None);
        assert_eq!(Class::of(layout(64).align_to(2 * ALIGNMENT).unwrap()), None);
    }

    #[test]
    fn a_block_keeps_its_bytes_as_it_grows_and_shrinks_and_comes_back_clean() {
        // SAFETY: each block is used within its size, and freed once with the layout that it has.
        unsafe {
            let (mut block, mut bytes) = (Recycler.alloc(layout(10)), 10);
            block.write_bytes(7, 10);
            for next in [20, 5000, 1 << 20, 2 << 20, 100] {
                (block, bytes) = (Recycler.realloc(block, layout(bytes), next), next);
                assert_eq!(*block.cast::<[u8; 10]>(), [7; 10]);
            }
            Recycler.dealloc(block, layout(bytes));
            assert_eq!(Recycler.alloc_zeroed(layout(bytes)), block);
            assert_eq!(*block.cast::<[u8; 100]>(), [0; 100]);
            Recycler.dealloc(block, layout(bytes));
        }
    }
}
