//! All the memory that SQLite has allocated for one connection. Freeing it is how a connection ends.
//!
//! `sqlite3_close` is never called, because SQL decides what it does. Virtual tables keep statements,
//! and statements keep the virtual tables that they read. Two full-text tables that take their content
//! from each other therefore keep each other alive, and the connection cannot be closed by any means
//! that SQLite offers. A long chain of them is taken apart by a recursion as deep as the chain.
//!
//! Freeing the memory is enough, because a connection has nothing else. Its files are views that
//! belong to its context, and it has no lock or thread. Nor does anything outside it point into it:
//! SQLite's globals are allocated when it is initialised, in no arena, and the two features that link
//! connections together (the shared cache and unlock notification) are not compiled in.
//!
//! A block comes zeroed. Its memory may have held another tenant's rows or the node's secrets, and
//! SQLite has had bugs by which SQL could read bytes that it had allocated and never written.

use std::alloc::{self, Layout};
use std::cell::Cell;
use std::ffi::c_void;
use std::marker::PhantomData;
use std::ops::Range;
use std::ptr::{self, NonNull};

use super::Recycler;
use super::heap::Cost;

/// SQLite needs no more alignment than this.
pub const ALIGNMENT: usize = 8;

thread_local! {
    /// The head of the arena that is in use, or null.
    static CURRENT: Cell<*mut Header> = const { Cell::new(ptr::null_mut()) };
}

/// Lies before each block, and links it into its arena's ring. A block of no arena has null links.
#[repr(C, align(8))]
struct Header {
    previous: *mut Header,
    next: *mut Header,
    bytes: usize,
}

/// A ring of blocks, which begins with an empty one. Only the holder of the connection touches it.
pub struct Arena(NonNull<Header>);

/// Until it is dropped, SQLite's allocations on this thread belong to one arena.
pub struct Entered<'a> {
    outer: *mut Header,
    _arena: PhantomData<&'a Arena>,
}

impl Arena {
    pub fn new() -> Self {
        let (previous, next) = (ptr::null_mut(), ptr::null_mut());
        let head = Box::into_raw(Box::new(Header { previous, next, bytes: 0 }));
        // SAFETY: it has just been allocated.
        unsafe {
            ((*head).previous, (*head).next) = (head, head);
            Self(NonNull::new_unchecked(head))
        }
    }

    /// For the length of any call into SQLite that may allocate.
    pub fn enter(&self) -> Entered<'_> {
        Entered { outer: swap_current(self.0.as_ptr()), _arena: PhantomData }
    }

    /// Also returns the addresses of the newest blocks that `call` has allocated and kept, up to `most` of them.
    pub fn watch<T>(&self, most: usize, call: impl FnOnce() -> T) -> (T, Vec<Range<usize>>) {
        let _entered = self.enter();
        let (mark, mut blocks) = (allocate(0), Vec::new());
        let output = call();
        if mark.is_null() {
            return (output, blocks);
        }
        // SAFETY: the ring holds live blocks, newest first, and the mark is one of them.
        unsafe {
            let mut block = self.0.as_ref().next;
            while block != header(mark) && blocks.len() < most {
                let start = block.add(1).addr();
                blocks.push(start..start + (*block).bytes);
                block = (*block).next;
            }
            free(mark);
        }
        (output, blocks)
    }
}

/// For a fiber's pause: others use its thread meanwhile, and it may go on on another.
pub fn leave() -> Entered<'static> {
    Entered { outer: swap_current(ptr::null_mut()), _arena: PhantomData }
}

impl Drop for Entered<'_> {
    fn drop(&mut self) {
        swap_current(self.outer);
    }
}

impl Drop for Arena {
    fn drop(&mut self) {
        let (head, mut freed) = (self.0.as_ptr(), Cost::default());
        // SAFETY: the ring holds live blocks, whose connection is never used again.
        unsafe {
            let mut block = (*head).next;
            while block != head {
                let memory = block.add(1).cast();
                block = (*block).next;
                freed = freed.plus(cost(size(memory)));
                free(memory);
            }
            drop(Box::from_raw(head));
        }
        super::heap::release(freed);
    }
}

// These are never inlined, or a fiber could keep one thread's address for use on the next.
#[inline(never)]
fn current() -> *mut Header {
    CURRENT.get()
}

#[inline(never)]
fn swap_current(head: *mut Header) -> *mut Header {
    CURRENT.replace(head)
}

/// SQLite asks for less than 2 GiB.
fn layout(bytes: usize) -> Layout {
    Layout::from_size_align(size_of::<Header>() + bytes, ALIGNMENT).expect("under 2 GiB")
}

/// Of a block of this size. A short name takes eight times what SQLite asks for.
pub fn cost(bytes: usize) -> Cost {
    Cost { asked_bytes: bytes, real_bytes: Recycler::footprint(layout(bytes)) }
}

/// Null if the system has no memory.
pub fn allocate(bytes: usize) -> *mut c_void {
    // SAFETY: the layout is not empty, and has room for the header. An arena that is current is live.
    unsafe {
        let block = alloc::alloc_zeroed(layout(bytes)).cast::<Header>();
        if block.is_null() {
            return ptr::null_mut();
        }
        let previous = current();
        let next = if previous.is_null() { previous } else { (*previous).next };
        block.write(Header { previous, next, bytes });
        link(block)
    }
}

/// The block stays in its arena. If this returns null, it also stays as it was.
///
/// # Safety
/// `memory` came from this module and has not been freed.
pub unsafe fn reallocate(memory: *mut c_void, bytes: usize) -> *mut c_void {
    // SAFETY: the block was allocated with the layout of its size, and its header moves with it.
    unsafe {
        let (old, old_bytes) = (header(memory).cast(), size(memory));
        let block = alloc::realloc(old, layout(old_bytes), layout(bytes).size()).cast::<Header>();
        if block.is_null() {
            return ptr::null_mut();
        }
        if let Some(added) = bytes.checked_sub(old_bytes) {
            block.add(1).cast::<u8>().add(old_bytes).write_bytes(0, added);
        }
        (*block).bytes = bytes;
        link(block)
    }
}

/// # Safety
/// `memory` came from this module and has not been freed.
pub unsafe fn free(memory: *mut c_void) {
    // SAFETY: the block is live, and so are its neighbours. It was allocated with this layout.
    unsafe {
        let Header { previous, next, bytes } = header(memory).read();
        if !previous.is_null() {
            ((*previous).next, (*next).previous) = (next, previous);
        }
        alloc::dealloc(header(memory).cast(), layout(bytes));
    }
}

/// # Safety
/// `memory` came from this module and has not been freed.
pub unsafe fn size(memory: *mut c_void) -> usize {
    // SAFETY: as the caller promises.
    unsafe { (*header(memory)).bytes }
}

fn header(memory: *mut c_void) -> *mut Header {
    memory.cast::<Header>().wrapping_sub(1)
}

/// Points the block's neighbours at it, and returns the memory behind its header.
///
/// # Safety
/// `block` is live, and so are the neighbours that it names.
unsafe fn link(block: *mut Header) -> *mut c_void {
    // SAFETY: as the caller promises.
    unsafe {
        let Header { previous, next, .. } = block.read();
        if !previous.is_null() {
            ((*previous).next, (*next).previous) = (block, block);
        }
        block.add(1).cast()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_call_is_seen_to_keep_only_the_blocks_that_it_allocated_and_did_not_free() {
        let arena = Arena::new();
        let (_entered, _earlier) = (arena.enter(), allocate(8));
        let ([first, _, last], kept) = arena.watch(5, || {
            let blocks = [16, 24, 32].map(allocate);
            // SAFETY: it has just been allocated.
            unsafe { free(blocks[1]) };
            blocks.map(<*mut c_void>::addr)
        });
        assert_eq!(kept, [last..last + 32, first..first + 16]);
    }

    #[test]
    fn no_block_shows_what_was_in_its_memory_before() {
        // SAFETY: each block is used within its size, and freed once.
        unsafe {
            let is_blank_then_filled = |memory: *mut c_void, from: usize| {
                let bytes = std::slice::from_raw_parts_mut(memory.cast::<u8>(), size(memory));
                let is_blank = bytes[from..].iter().all(|&byte| byte == 0);
                bytes.fill(0xff);
                is_blank
            };
            for bytes in [8, 200, 4096, 100_000].repeat(3) {
                let memory = allocate(bytes);
                assert!(is_blank_then_filled(memory, 0));
                let shrunk = reallocate(memory, bytes - 8);
                let grown = reallocate(shrunk, 2 * bytes);
                assert!(is_blank_then_filled(grown, bytes - 8));
                free(grown);
            }
        }
    }
}
