//! Gives a thread back the memory that it freed last, which is still in the processor's cache.
//!
//! A request allocates and frees about a hundred kilobytes, most of it for SQLite's copies of pages.
//! The allocator beneath hands out all the other free blocks of an arena before it reuses one, and
//! each of those is a miss.
//!
//! The commits of one segment all end together, often on other threads than they began on. What a thread then
//! has too much of goes to a *depot*, in batches, for the next that runs out. The allocator would link those
//! blocks through themselves, and wait for each link in turn.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ffi::c_long;
use std::ptr;

use arrayvec::ArrayVec;
use mimalloc::MiMalloc;
use parking_lot::Mutex;

use super::prefetch::prefetch_range;

const SMALLEST_BYTES: usize = 64;
const LARGEST_BYTES: usize = 64 << 10;
/// Each has classes of its own. The second is that of tokio's tasks.
const ALIGNMENTS: [usize; 2] = [16, 128];
/// Classes for each doubling of size. The common allocators round up in the same way.
const STEPS: usize = 4;
const SIZES: usize = 1 + STEPS * (LARGEST_BYTES / SMALLEST_BYTES).ilog2() as usize;
const CLASSES: usize = SIZES * ALIGNMENTS.len();
/// For each class. In all, a thread holds less than 4 MiB of each alignment.
const MAX_SPARE_BLOCKS: usize = 64;
const MAX_SPARE_BYTES: usize = 128 << 10;
/// The same for the depot, which holds a block only for a moment.
const MAX_DEPOT_BLOCKS: usize = 4096;
const MAX_DEPOT_BYTES: usize = 1 << 20;
/// Each purge frees this part of the depot.
const PURGED_PART: usize = 16;
/// mimalloc waits four times as long with whole regions.
const PURGE_DELAY_MS: c_long = 5_000;

thread_local! {
    static SPARES: Spares = const { Spares([const { Stack::new() }; CLASSES]) };
}

/// Nothing waits for these locks, since that could allocate.
static DEPOT: [Mutex<ArrayVec<Spare, MAX_DEPOT_BLOCKS>>; CLASSES] =
    [const { Mutex::new(ArrayVec::new_const()) }; _];

struct Spare(*mut u8);

// SAFETY: nobody else has the block, and mimalloc takes it back on any thread.
unsafe impl Send for Spare {}

/// mimalloc, behind a few spare blocks of each size for each thread.
pub struct Recycler;

impl Recycler {
    /// By default, freed memory goes back to the system so soon that each pack is built in fresh pages.
    pub fn keep_freed_memory_longer() {
        mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, PURGE_DELAY_MS);
    }

    /// Until [`Self::keep_freed_memory_longer`] is called again, memory goes back to the system as it is freed.
    pub fn keep_no_freed_memory() {
        mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, 0);
    }

    /// What a block of this size really takes. The end of a large one is never touched.
    pub(super) fn footprint(layout: Layout) -> usize {
        Class::of(layout).map_or(layout.size(), Class::bytes)
    }

    /// Gives the system the memory that has been free for long enough, or with `at_once` all of it.
    /// The allocator would otherwise look only when it is next busy.
    pub fn purge(at_once: bool) {
        for (class, depot) in (0..).map(Class).zip(&DEPOT) {
            let Some(mut depot) = depot.try_lock() else { continue };
            let count = if at_once { depot.len() } else { depot.len().div_ceil(PURGED_PART) };
            // SAFETY: it was allocated with this layout, and nobody else has it.
            depot
                .drain(..count)
                .for_each(|Spare(block)| unsafe { MiMalloc.dealloc(block, class.layout()) });
        }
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
        let spare =
            class.and_then(|class| SPARES.try_with(|all| all.0[class.0].take(class)).ok()?);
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

/// The number of a size in the series 64, 80, 96, 112, 128, 160 and so on, once for each alignment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Class(usize);

impl Class {
    fn of(layout: Layout) -> Option<Self> {
        if layout.size() > LARGEST_BYTES || layout.align() > ALIGNMENTS[1] {
            return None;
        }
        let first = if layout.align() > ALIGNMENTS[0] { SIZES } else { 0 };
        let Some(beyond) = layout.size().checked_sub(1).filter(|&last| last >= SMALLEST_BYTES)
        else {
            return Some(Self(first));
        };
        let doublings = (beyond / SMALLEST_BYTES).ilog2() as usize;
        let steps = (beyond >> doublings) / (SMALLEST_BYTES / STEPS) - STEPS + 1;
        Some(Self(first + doublings * STEPS + steps))
    }

    fn most_spares(self) -> usize {
        // A division would take longer than the rest of a call.
        static MOST: [u8; CLASSES] = {
            let (mut most, mut class) = ([MAX_SPARE_BLOCKS as u8; CLASSES], 0);
            while class < CLASSES {
                if Class(class).bytes() * MAX_SPARE_BLOCKS > MAX_SPARE_BYTES {
                    most[class] = (MAX_SPARE_BYTES / Class(class).bytes()) as u8;
                }
                class += 1;
            }
            most
        };
        MOST[self.0].into()
    }

    const fn bytes(self) -> usize {
        let size = self.0 % SIZES;
        (SMALLEST_BYTES / STEPS * (STEPS + size % STEPS)) << (size / STEPS)
    }

    fn layout(self) -> Layout {
        Layout::from_size_align(self.bytes(), ALIGNMENTS[self.0 / SIZES]).expect("it is small")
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

    fn take(&self, class: Class) -> Option<*mut u8> {
        self.pop().or_else(|| self.refill(class))
    }

    #[cold]
    fn refill(&self, class: Class) -> Option<*mut u8> {
        let mut depot = DEPOT[class.0].try_lock()?;
        let left = depot.len().saturating_sub(class.most_spares() / 2);
        self.count.set(depot.len() - left);
        for (slot, Spare(block)) in self.blocks.iter().zip(depot.drain(left..)) {
            slot.set(block);
        }
        drop(depot);
        let starts = self.blocks[..self.count.get()].iter().map(|block| block.get().addr());
        starts.for_each(|start| prefetch_range(start..start + 1));
        self.pop()
    }

    /// Returns whether there was room.
    fn push(&self, block: *mut u8, class: Class) -> bool {
        let has_room = self.count.get() < class.most_spares() || self.spill(class);
        if has_room {
            self.blocks[self.count.get()].set(block);
            self.count.update(|count| count + 1);
        }
        has_room
    }

    /// Moves the older half of a full stack to the depot, if that has room.
    #[cold]
    fn spill(&self, class: Class) -> bool {
        let (older, newer) = self.blocks[..self.count.get()].split_at(self.count.get() / 2);
        let most = MAX_DEPOT_BLOCKS.min(MAX_DEPOT_BYTES / class.bytes());
        let mut depot = DEPOT[class.0].try_lock().filter(|depot| depot.len() + older.len() <= most);
        for block in older.iter().map(Cell::get) {
            match &mut depot {
                Some(depot) => depot.push(Spare(block)),
                // SAFETY: it was allocated with this layout, and nobody else has it.
                None => unsafe { MiMalloc.dealloc(block, class.layout()) },
            }
        }
        self.blocks.iter().zip(newer).for_each(|(slot, block)| slot.set(block.get()));
        self.count.set(newer.len());
        true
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
        assert_eq!(Class::of(layout(64).align_to(2 * ALIGNMENTS[1]).unwrap()), None);
    }

    #[test]
    #[expect(clippy::disallowed_methods, reason = "it needs real threads")]
    fn blocks_that_pass_between_threads_are_aligned_and_have_one_user() {
        let layout_of = |n: usize| layout([8, 700, 40_000][n % 3]).align_to(8 << (n % 5)).unwrap();
        let handed_on = Mutex::new(Vec::new());
        let work = |thread: usize| {
            for round in 0..50 {
                let marks = (0..600).map(|n| (thread * 50 + round) * 600 + n);
                // SAFETY: each block has room for its mark, and is freed once with its layout.
                let made = Vec::from_iter(marks.map(|mark| unsafe {
                    let block = Recycler.alloc(layout_of(mark));
                    assert!(block.addr().is_multiple_of(layout_of(mark).align()));
                    block.cast::<usize>().write(mark);
                    (mark, Spare(block))
                }));
                let taken = std::mem::replace(&mut *handed_on.lock(), made);
                // SAFETY: as above.
                taken.into_iter().for_each(|(mark, Spare(block))| unsafe {
                    assert_eq!(block.cast::<usize>().read(), mark);
                    Recycler.dealloc(block, layout_of(mark));
                });
                Recycler::purge(round % 10 == 0);
            }
        };
        std::thread::scope(|scope| {
            (0..4).for_each(|thread| drop(scope.spawn(move || work(thread))))
        });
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
