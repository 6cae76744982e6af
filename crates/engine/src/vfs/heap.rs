//! SQLite's allocator: Rust's, with a budget for each request.
//!
//! SQLite's own heap limit is one for the process, and needs a lock around every allocation. It
//! does survive the failure of any allocation, so that is how one greedy statement is stopped.

use std::alloc::{self, Layout};
use std::ffi::{c_int, c_void};
use std::ptr;

use rusqlite::ffi;

use super::fiber;

/// Each block begins with its size. SQLite needs no more alignment than this.
const HEADER_BYTES: usize = size_of::<u64>();

/// Does nothing if the process has already used SQLite, which a node never has.
pub fn install() {
    let methods = ffi::sqlite3_mem_methods {
        xMalloc: Some(allocate),
        xFree: Some(free),
        xRealloc: Some(reallocate),
        xSize: Some(size),
        xRoundup: Some(round_up),
        xInit: Some(start),
        xShutdown: None,
        pAppData: ptr::null_mut(),
    };
    // SAFETY: the option takes this one argument, which SQLite copies.
    unsafe { ffi::sqlite3_config(ffi::SQLITE_CONFIG_MALLOC, &raw const methods) };
}

/// Also refuses a fiber that has used half its stack. SQLite's limits let a chain of triggers or
/// cascades go deeper than that, but it allocates at each level, so this stops it before it overflows.
fn charge(bytes: usize) -> bool {
    let stack_pointer = ptr::from_ref(&bytes).addr();
    let charged = fiber::with_current(|fiber| match fiber.heap_left.get().checked_sub(bytes) {
        Some(left) if stack_pointer > fiber.stack_middle => {
            fiber.heap_left.set(left);
            true
        }
        _ => false,
    });
    charged.unwrap_or(true)
}

fn refund(bytes: usize) {
    fiber::with_current(|fiber| fiber.heap_left.update(|left| left.saturating_add(bytes)));
}

fn layout(bytes: usize) -> Layout {
    Layout::from_size_align(HEADER_BYTES + bytes, HEADER_BYTES).expect("under 2 GiB")
}

/// # Safety
/// `block` is null, or has the layout for `bytes`.
unsafe fn label(block: *mut u8, bytes: usize) -> *mut c_void {
    if block.is_null() {
        return ptr::null_mut();
    }
    // SAFETY: the block has room and alignment for its header.
    unsafe {
        block.cast::<u64>().write(bytes as u64);
        block.add(HEADER_BYTES).cast()
    }
}

/// # Safety
/// `memory` came from [`label`] and has not been freed.
unsafe fn unlabel(memory: *mut c_void) -> (*mut u8, usize) {
    // SAFETY: the header lies just before the memory, in the same block.
    unsafe {
        let block = memory.cast::<u8>().sub(HEADER_BYTES);
        (block, block.cast::<u64>().read() as usize)
    }
}

extern "C" fn allocate(bytes: c_int) -> *mut c_void {
    let bytes = bytes as usize;
    if !charge(bytes) {
        return ptr::null_mut();
    }
    // SAFETY: the layout is not empty, and is the one for `bytes`.
    unsafe { label(alloc::alloc(layout(bytes)), bytes) }
}

unsafe extern "C" fn reallocate(memory: *mut c_void, bytes: c_int) -> *mut c_void {
    // SAFETY: SQLite passes only live memory of ours, and never null.
    let (block, old_bytes) = unsafe { unlabel(memory) };
    let bytes = bytes as usize;
    if !charge(bytes.saturating_sub(old_bytes)) {
        return ptr::null_mut();
    }
    refund(old_bytes.saturating_sub(bytes));
    // SAFETY: the block was allocated with the old layout, and the new size is not zero.
    unsafe { label(alloc::realloc(block, layout(old_bytes), layout(bytes).size()), bytes) }
}

unsafe extern "C" fn free(memory: *mut c_void) {
    // SAFETY: SQLite passes only live memory of ours, and never null.
    let (block, bytes) = unsafe { unlabel(memory) };
    refund(bytes);
    // SAFETY: the block was allocated with this layout.
    unsafe { alloc::dealloc(block, layout(bytes)) };
}

unsafe extern "C" fn size(memory: *mut c_void) -> c_int {
    // SAFETY: SQLite passes only live memory of ours, and never null.
    unsafe { unlabel(memory) }.1 as c_int
}

extern "C" fn round_up(bytes: c_int) -> c_int {
    (bytes as usize).next_multiple_of(HEADER_BYTES) as c_int
}

extern "C" fn start(_: *mut c_void) -> c_int {
    ffi::SQLITE_OK
}
