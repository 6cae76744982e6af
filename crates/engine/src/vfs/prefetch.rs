//! Asks the processor at once for the memory that a request would otherwise miss piece by piece.
//!
//! A node has thousands of databases, so each has left the processor's caches by its next request. That
//! request follows over a hundred pointers, and a miss that it waits for costs ten times as much as one among
//! many. So a database remembers where its last request went, as a [`Habit`]. A prefetch is only a hint. It
//! cannot fault, so an address that has been freed since does no harm. `journal/cold-data.md` has the figures.

use std::cell::Cell;
use std::ffi::c_void;
use std::ptr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use super::fiber;

const LINE_BYTES: usize = 64;
/// The processor finds the rest of a larger block by itself.
const MOST_LINES: usize = 16;
/// Enough for five statements and a dozen pages.
const MOST_BLOCKS: usize = 96;

/// The number of a block's first line, and in the lowest byte how many it has.
#[derive(Clone, Copy)]
struct Block(u64);

impl Block {
    const NONE: Self = Self(0);

    fn at(address: usize, bytes: usize) -> Self {
        let lines = (address % LINE_BYTES + bytes).div_ceil(LINE_BYTES).min(MOST_LINES);
        Self(((address / LINE_BYTES) as u64) << u8::BITS | lines as u64)
    }

    fn lines(self) -> impl Iterator<Item = usize> {
        let first = (self.0 >> u8::BITS) as usize;
        (first..first + usize::from(self.0 as u8)).map(|line| line * LINE_BYTES)
    }
}

/// The first blocks that one kind of request used, the last time that it found its database cold.
pub struct Habit {
    was_needed: AtomicBool,
    blocks: [AtomicU64; MOST_BLOCKS],
}

/// What the running request has used so far.
pub(super) struct Uses {
    /// `None` unless it is learning.
    count: Cell<Option<usize>>,
    blocks: [Cell<Block>; MOST_BLOCKS],
}

impl Default for Habit {
    fn default() -> Self {
        Self { was_needed: false.into(), blocks: [const { AtomicU64::new(Block::NONE.0) }; _] }
    }
}

impl Default for Uses {
    fn default() -> Self {
        Self { count: Cell::new(None), blocks: [const { Cell::new(Block::NONE) }; _] }
    }
}

impl Habit {
    /// The first line of each block comes first, since finding its page takes longest.
    pub fn prefetch(&self) {
        self.was_needed.store(true, Relaxed);
        let blocks = || self.blocks.iter().map(|block| Block(block.load(Relaxed)).lines());
        blocks().for_each(|lines| lines.take(1).for_each(prefetch_line));
        blocks().for_each(|lines| lines.skip(1).for_each(prefetch_line));
    }

    /// Has the running request's uses noted, if this has been needed since it was last learnt.
    pub fn begin_learning(&self) -> bool {
        let is_due = self.was_needed.load(Relaxed);
        if is_due {
            self.was_needed.store(false, Relaxed);
            fiber::with_current(|fiber| fiber.uses.count.set(Some(0)));
        }
        is_due
    }

    pub fn end_learning(&self) {
        fiber::with_current(|fiber| {
            for (kept, used) in self.blocks.iter().zip(&fiber.uses.blocks) {
                kept.store(used.get().0, Relaxed);
            }
        });
    }
}

/// Whether [`note_use`] would have any effect.
pub fn is_learning() -> bool {
    fiber::with_current(|fiber| fiber.uses.count.get())
        .flatten()
        .is_some_and(|count| count < MOST_BLOCKS)
}

/// Says that the database's next request will probably read `value` too.
pub fn note_use<T: ?Sized>(value: &T) {
    note_block(ptr::from_ref(value).cast(), size_of_val(value));
}

pub(super) extern "C" fn note_block(start: *const c_void, bytes: usize) {
    fiber::with_current(|fiber::Fiber { uses, .. }| {
        let count = uses.count.get()?;
        let (next, block) = (uses.blocks.get(count)?, Block::at(start.addr(), bytes));
        // Each search for a page begins alike.
        if !uses.blocks[..count].iter().rev().take(16).any(|earlier| earlier.get().0 == block.0) {
            next.set(block);
            uses.count.set(Some(count + 1));
        }
        Some(())
    });
}

/// The value itself, and nothing that it points to.
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = ptr::from_ref(value).addr();
    (start - start % LINE_BYTES..start + size_of_val(value))
        .step_by(LINE_BYTES)
        .for_each(prefetch_line);
}

/// The start of all that `value` points to. Any word that could be an address is taken for one, so this
/// needs no list of fields, and reaches the buffers of collections and what lies behind locks.
pub fn prefetch_pointees<T>(value: &T) {
    const { assert!(align_of::<T>() >= align_of::<usize>()) };
    let _start = ptr::from_ref(value).cast::<usize>();
    #[cfg(target_arch = "x86_64")]
    for index in 0..size_of::<T>() / size_of::<usize>() {
        let word: usize;
        // SAFETY: the word is inside `value`, and aligned. It may be padding, or be written meanwhile by the
        // holder of a lock, so Rust may not read it. The instruction may, and gives some number.
        unsafe {
            std::arch::asm!(
                "mov {word}, [{at}]",
                at = in(reg) _start.wrapping_add(index),
                word = lateout(reg) word,
                options(nostack, preserves_flags, readonly),
            );
        }
        // With no branch, which would often be mispredicted.
        let is_address = (1 << 32..1 << 47).contains(&word);
        prefetch_line(std::hint::select_unpredictable(is_address, word, _start.addr()));
    }
}

pub(super) fn prefetch_line(_address: usize) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every such processor has the instruction, which accepts any address.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(ptr::without_provenance(_address));
    }
}
