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

use roost_memory::tuning::SQL_PIECE_BYTES;
use roost_memory::{Cause, Charge, Holder, OverShare};
use roost_protocol::scheduler::tuning::cpu::OFFLOADED_SLICE;
use rusqlite::ffi;

use super::{Fiber, arena};
use crate::fiber;

/// A value or a program of this size has its request offloaded at once.
pub const LARGE_BYTES: usize = 64 << 10;

const ALLOCATIONS_PER_LOOK: u32 = 512;
/// A little more than `sqlite-vec` can ask for between compiling a search and reading its first row.
const OVERDRAFT_BYTES: usize = 144 << 20;

/// A request's limit is on what SQLite asks for, and its account pays for what that really takes.
#[derive(Clone, Copy, Default)]
pub struct Cost {
    pub asked_bytes: usize,
    pub real_bytes: usize,
}

impl Cost {
    pub fn plus(self, other: Self) -> Self {
        let asked_bytes = self.asked_bytes + other.asked_bytes;
        Self { asked_bytes, real_bytes: self.real_bytes + other.real_bytes }
    }

    fn beyond(self, other: Self) -> Self {
        let asked_bytes = self.asked_bytes.saturating_sub(other.asked_bytes);
        Self { asked_bytes, real_bytes: self.real_bytes.saturating_sub(other.real_bytes) }
    }
}

/// One request's memory.
pub(super) struct Heap {
    memory: RefCell<Charge>,
    /// The ledger's, if it has refused. Nothing of the request is then published.
    refusal: Cell<Option<OverShare>>,
    /// The longest that its reply has been.
    reply_bytes: Cell<usize>,
    /// The same, of its scripts.
    script_bytes: Cell<usize>,
    /// The most that our SQL functions have held.
    scratch_bytes: Cell<usize>,
    /// What the ledger has granted.
    granted_bytes: Cell<usize>,
    limit_bytes: usize,
    /// It never goes below nothing, so freeing what earlier requests allocated earns no credit.
    used: Cell<Cost>,
    /// What SQLite has allocated, less what it has freed, since [`take_growth`].
    growth_bytes: Cell<isize>,
    allocations: Cell<u32>,
    /// What is left of it, if one is allowed.
    overdraft_bytes: Cell<Option<usize>>,
}

impl Heap {
    pub fn new(memory: Charge, limit_bytes: usize) -> Self {
        Self {
            granted_bytes: Cell::new(SQL_PIECE_BYTES / 2),
            limit_bytes,
            used: Cell::default(),
            memory: RefCell::new(memory),
            refusal: Cell::new(None),
            reply_bytes: Cell::new(0),
            script_bytes: Cell::new(0),
            scratch_bytes: Cell::new(0),
            growth_bytes: Cell::new(0),
            allocations: Cell::new(0),
            overdraft_bytes: Cell::new(None),
        }
    }

    fn take(&self, cost: Cost) -> Option<()> {
        self.take_or(cost, |holder, refusal| wait_if_owed(holder, refusal).map(drop))
    }

    /// For a fiber that is about to pause, and so must not begin a wait of its own. What its tenant is
    /// owed is granted at once, since it is in use already.
    pub fn hold_stack(&self, real_bytes: usize) {
        self.take_or(Cost { asked_bytes: 0, real_bytes }, |_, refusal| match refusal.cause {
            Cause::Owed(_) | Cause::Rivals { .. } => Ok(()),
            _ => Err(refusal),
        });
    }

    fn take_or(&self, cost: Cost, appeal: Appeal) -> Option<()> {
        let used = self.used.get().plus(cost);
        if used.asked_bytes > self.limit_bytes {
            return None;
        }
        if used.real_bytes > self.granted_bytes.get() {
            let more =
                (used.real_bytes - self.granted_bytes.get()).next_multiple_of(SQL_PIECE_BYTES);
            self.draw(more, appeal)?;
            self.granted_bytes.update(|granted| granted + more);
        }
        // Its stack may have been counted while it waited.
        self.used.update(|used| used.plus(cost));
        Some(())
    }

    fn draw(&self, bytes: usize, appeal: Appeal) -> Option<()> {
        let grow = |charge: &mut Charge| charge.try_resize(charge.bytes() + bytes);
        let Err(refusal) = grow(&mut self.memory.borrow_mut()) else { return Some(()) };
        let holder = self.memory.borrow().holder().clone();
        // A request that has failed already does not wait again.
        let granted = self.refusal.get().map_or_else(|| appeal(&holder, refusal), Err);
        granted.map_err(|refusal| self.refusal.set(Some(refusal))).ok()?;
        let memory = &mut *self.memory.borrow_mut();
        memory.resize(memory.bytes() + bytes);
        Some(())
    }
}

/// Whether memory that the ledger has refused is to be had after all.
type Appeal = fn(&Holder, OverShare) -> Result<(), OverShare>;

/// Suspends the running request, if `refusal` was of memory that its tenant is owed.
pub fn wait_if_owed(holder: &Holder, refusal: OverShare) -> Result<Charge, OverShare> {
    let engine = fiber::with_current(|fiber| fiber.engine.clone());
    let (Cause::Owed(_) | Cause::Rivals { .. }, Some(engine)) = (refusal.cause, engine) else {
        return Err(refusal);
    };
    let granted = holder.wait_if_owed(refusal, |time| engine.env.sleep(time));
    fiber::wait(granted).unwrap_or(Err(refusal))
}

/// An error if the running request should end, for others that are owed its memory. That is then its [`refusal`].
pub fn may_keep_memory() -> Result<(), OverShare> {
    let ask = |Fiber { heap, .. }: &Fiber<'_>| {
        let answer = heap.memory.borrow().holder().may_keep_requests();
        answer.inspect_err(|&ended| heap.refusal.update(|first| first.or(Some(ended))))
    };
    fiber::with_current(ask).unwrap_or(Ok(()))
}

/// Counts the running request's reply, which is now this long. Returns whether there is room.
pub fn hold_reply(bytes: usize) -> bool {
    let held = fiber::with_current(|Fiber { heap, .. }| {
        let more = bytes.saturating_sub(heap.reply_bytes.get());
        heap.take(Cost { asked_bytes: more, real_bytes: more })?;
        heap.reply_bytes.update(|longest| longest.max(bytes));
        Some(())
    });
    held != Some(None)
}

/// The same for the names of columns, which come when their statement may have committed. They fail
/// only for a [`refusal`], and so with their whole request.
pub fn hold_columns(bytes: usize) -> bool {
    hold_reply(bytes) || refusal().is_none()
}

/// Counts a copy of a script, of which a request has one at a time. It fails only for a [`refusal`].
pub fn hold_script(bytes: usize) -> bool {
    hold_peak(bytes, |heap| &heap.script_bytes)
}

/// The same for what a SQL function of ours now holds.
pub fn hold_scratch(bytes: usize) -> bool {
    hold_peak(bytes, |heap| &heap.scratch_bytes)
}

fn hold_peak(bytes: usize, peak: fn(&Heap) -> &Cell<usize>) -> bool {
    let raise = |Fiber { heap, .. }: &Fiber<'_>| peak(heap).replace(peak(heap).get().max(bytes));
    hold_pages(bytes.saturating_sub(fiber::with_current(raise).unwrap_or(0)))
}

/// Counts more changed pages, which have a limit of their own.
pub fn hold_pages(bytes: usize) -> bool {
    fiber::with_current(|fiber| fiber.heap.take(Cost { asked_bytes: 0, real_bytes: bytes }))
        != Some(None)
}

/// Why the ledger would not give the running request more, if it would not.
pub fn refusal() -> Option<OverShare> {
    fiber::with_current(|fiber| fiber.heap.refusal.get()).flatten()
}

/// What the request holds so far no longer counts against its limit. Its account still pays for that.
pub fn renew_limit() {
    fiber::with_current(|fiber| fiber.heap.used.update(|used| Cost { asked_bytes: 0, ..used }));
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
pub(super) fn release(cost: Cost) {
    fiber::with_current(|fiber| fiber.heap.used.update(|used| used.beyond(cost)));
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
fn charge(block_bytes: usize, cost: Cost) -> bool {
    let stack_pointer = ptr::from_ref(&cost).addr();
    let charged = fiber::with_current(|fiber| {
        let is_granted = stack_pointer > fiber.stack.mark()
            && may_go_on(fiber, block_bytes)
            && fiber.heap.take(cost).is_some()
            || overdraw(fiber, cost.asked_bytes).is_some();
        if is_granted {
            fiber.heap.growth_bytes.update(|growth| growth + cost.real_bytes as isize);
        }
        is_granted
    });
    charged.unwrap_or(true)
}

fn may_go_on(fiber: &Fiber<'_>, block_bytes: usize) -> bool {
    let is_large = block_bytes > LARGE_BYTES;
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

fn refund(cost: Cost) {
    fiber::with_current(|fiber| {
        fiber.heap.used.update(|used| used.beyond(cost));
        fiber.heap.growth_bytes.update(|growth| growth - cost.real_bytes as isize);
    });
}

extern "C" fn allocate(bytes: c_int) -> *mut c_void {
    let bytes = bytes as usize;
    if charge(bytes, arena::cost(bytes)) { arena::allocate(bytes) } else { ptr::null_mut() }
}

unsafe extern "C" fn reallocate(memory: *mut c_void, bytes: c_int) -> *mut c_void {
    // SAFETY: SQLite passes only live memory of ours, and never null.
    let (old_bytes, bytes) = (unsafe { arena::size(memory) }, bytes as usize);
    let (old, new) = (arena::cost(old_bytes), arena::cost(bytes));
    if !charge(bytes, new.beyond(old)) {
        return ptr::null_mut();
    }
    refund(old.beyond(new));
    // SAFETY: as above.
    unsafe { arena::reallocate(memory, bytes) }
}

unsafe extern "C" fn free(memory: *mut c_void) {
    // SAFETY: SQLite passes only live memory of ours, and never null.
    unsafe {
        refund(arena::cost(arena::size(memory)));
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
