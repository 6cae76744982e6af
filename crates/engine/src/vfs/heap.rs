//! SQLite's allocator: Rust's, with a budget for each request, which is charged to its account.
//!
//! SQLite's own heap limit is one for the process, and needs a lock around every allocation. It
//! does survive the failure of any allocation, so that is how one greedy statement is stopped.
//!
//! It also sees each large value, and most long work that burns no fuel, as in `sqlite-vec` or much
//! of the compiler. So it offloads a request, and backs up the progress handler in stopping one.

use std::cell::{Cell, RefCell};
use std::ffi::{c_int, c_void};
use std::ptr;

use roost_protocol::scheduler::memory::{Charge, OverShare};
use roost_protocol::scheduler::tuning::cpu::OFFLOADED_SLICE;
use roost_protocol::scheduler::tuning::memory::SQL_PIECE_BYTES;
use rusqlite::ffi;

use super::arena;
use super::fiber::{self, Fiber};
use crate::sql::Pace;

const ALLOCATIONS_PER_LOOK: u32 = 512;
/// A little more than `sqlite-vec` can ask for between compiling a search and reading its first row.
const OVERDRAFT_BYTES: usize = 144 << 20;

/// One request's memory.
pub(super) struct Heap {
    memory: RefCell<Charge>,
    /// The ledger's, if it has refused. Nothing of the request is then published.
    refusal: Cell<Option<OverShare>>,
    /// The longest that its reply has been.
    reply_bytes: Cell<usize>,
    /// Granted and not in use.
    spare_bytes: Cell<usize>,
    /// How much more may be granted.
    credit_bytes: Cell<usize>,
    /// What SQLite has allocated, less what it has freed, since [`take_growth`].
    growth_bytes: Cell<isize>,
    allocations: Cell<u32>,
    /// What is left of it, if one is allowed.
    overdraft_bytes: Cell<Option<usize>>,
}

impl Heap {
    pub fn new(memory: Charge, limit_bytes: usize) -> Self {
        Self {
            spare_bytes: Cell::new(SQL_PIECE_BYTES / 2),
            credit_bytes: Cell::new(limit_bytes.saturating_sub(SQL_PIECE_BYTES / 2)),
            memory: RefCell::new(memory),
            refusal: Cell::new(None),
            reply_bytes: Cell::new(0),
            growth_bytes: Cell::new(0),
            allocations: Cell::new(0),
            overdraft_bytes: Cell::new(None),
        }
    }

    fn take(&self, bytes: usize) -> Option<()> {
        if bytes > self.spare_bytes.get() {
            let more = (bytes - self.spare_bytes.get()).next_multiple_of(SQL_PIECE_BYTES);
            let credit = self.credit_bytes.get().checked_sub(more)?;
            self.draw(more)?;
            self.credit_bytes.set(credit);
            self.spare_bytes.update(|spare| spare + more);
        }
        self.spare_bytes.update(|spare| spare - bytes);
        Some(())
    }

    fn draw(&self, bytes: usize) -> Option<()> {
        let mut memory = self.memory.borrow_mut();
        let grown = memory.bytes() + bytes;
        memory.try_resize(grown).map_err(|refusal| self.refusal.set(Some(refusal))).ok()
    }
}

/// Counts the running request's reply, which is now this long. Returns whether there is room.
pub fn hold_reply(bytes: usize) -> bool {
    let held = fiber::with_current(|Fiber { heap, .. }| {
        heap.take(bytes.saturating_sub(heap.reply_bytes.get()))?;
        heap.reply_bytes.update(|longest| longest.max(bytes));
        Some(())
    });
    held != Some(None)
}

/// Counts more changed pages. They have a limit of their own, so they cost the request no credit.
pub fn hold_pages(bytes: usize) -> bool {
    let held = fiber::with_current(|Fiber { heap, .. }| {
        heap.credit_bytes.update(|credit| credit + bytes);
        heap.take(bytes)
    });
    held != Some(None)
}

/// Why the ledger would not give the running request more, if it would not.
pub fn refusal() -> Option<OverShare> {
    fiber::with_current(|fiber| fiber.heap.refusal.get()).flatten()
}

/// For a request that has run, and is about to end.
pub fn return_memory() {
    fiber::with_current(|fiber| fiber.heap.memory.borrow_mut().resize(0));
}

/// By how much SQLite's memory has grown under the running request, since this was last asked.
pub fn take_growth() -> isize {
    fiber::with_current(|fiber| fiber.heap.growth_bytes.take()).unwrap_or(0)
}

/// For the memory of a whole connection, which must not make another look smaller.
pub(super) fn release(bytes: usize) {
    fiber::with_current(|fiber| fiber.heap.spare_bytes.update(|spare| spare + bytes));
}

/// For code that does not survive a failed allocation. One that should fail is granted instead, and
/// the request is cancelled, after which it can compile nothing and soon ends.
pub fn allow_overdraft() {
    fiber::with_current(|fiber| {
        fiber.heap.overdraft_bytes.update(|left| left.or(Some(OVERDRAFT_BYTES)))
    });
}

pub fn is_overdrawn() -> bool {
    let left = fiber::with_current(|fiber| fiber.heap.overdraft_bytes.get());
    left.flatten().is_some_and(|left| left < OVERDRAFT_BYTES)
}

fn overdraw(fiber: &Fiber<'_>, bytes: usize) -> Option<()> {
    let left = fiber.heap.overdraft_bytes.get()?.checked_sub(bytes.max(1))?;
    fiber.heap.overdraft_bytes.set(Some(left));
    fiber.cancelled.set(true);
    Some(())
}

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

/// Also refuses a fiber whose [stack](super::stack) is deep.
fn charge(block_bytes: usize, new_bytes: usize) -> bool {
    let stack_pointer = ptr::from_ref(&new_bytes).addr();
    let charged = fiber::with_current(|fiber| {
        let is_granted = stack_pointer > fiber.stack_mark
            && may_go_on(fiber, block_bytes)
            && fiber.heap.take(new_bytes).is_some()
            || overdraw(fiber, new_bytes).is_some();
        if is_granted {
            fiber.heap.growth_bytes.update(|growth| growth + new_bytes as isize);
        }
        is_granted
    });
    charged.unwrap_or(true)
}

fn may_go_on(fiber: &Fiber<'_>, block_bytes: usize) -> bool {
    let is_large = block_bytes > Pace::LARGE_BYTES;
    fiber.heap.allocations.update(|count| count.wrapping_add(1));
    if !is_large && !fiber.heap.allocations.get().is_multiple_of(ALLOCATIONS_PER_LOOK) {
        return true;
    }
    let unpaused = fiber.time_without_pause();
    if !is_large && unpaused < OFFLOADED_SLICE {
        return true;
    }
    fiber::offload();
    !fiber::is_cancelled() && unpaused < fiber.engine.limits.statement_time
}

fn refund(bytes: usize) {
    fiber::with_current(|fiber| {
        fiber.heap.spare_bytes.update(|spare| spare + bytes);
        fiber.heap.growth_bytes.update(|growth| growth - bytes as isize);
    });
}

extern "C" fn allocate(bytes: c_int) -> *mut c_void {
    let bytes = bytes as usize;
    if charge(bytes, bytes) { arena::allocate(bytes) } else { ptr::null_mut() }
}

unsafe extern "C" fn reallocate(memory: *mut c_void, bytes: c_int) -> *mut c_void {
    // SAFETY: SQLite passes only live memory of ours, and never null.
    let (old_bytes, bytes) = (unsafe { arena::size(memory) }, bytes as usize);
    if !charge(bytes, bytes.saturating_sub(old_bytes)) {
        return ptr::null_mut();
    }
    refund(old_bytes.saturating_sub(bytes));
    // SAFETY: as above.
    unsafe { arena::reallocate(memory, bytes) }
}

unsafe extern "C" fn free(memory: *mut c_void) {
    // SAFETY: SQLite passes only live memory of ours, and never null.
    unsafe {
        refund(arena::size(memory));
        arena::free(memory);
    }
}

unsafe extern "C" fn size(memory: *mut c_void) -> c_int {
    // SAFETY: SQLite passes only live memory of ours, and never null.
    unsafe { arena::size(memory) as c_int }
}

extern "C" fn round_up(bytes: c_int) -> c_int {
    (bytes as usize).next_multiple_of(arena::ALIGNMENT) as c_int
}

extern "C" fn start(_: *mut c_void) -> c_int {
    ffi::SQLITE_OK
}
