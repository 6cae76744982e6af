//! Runs blocking code on a stack of its own, so that it can await from inside SQLite.
//!
//! A fiber begins on the thread of the task that runs it, which other requests need too. Before work
//! that may not yield in time it [is offloaded](offload), to a thread that the system can preempt.
//!
//! So a fiber may be resumed on another thread, and code that runs on one holds nothing that is tied
//! to a thread (no lock guard, no reference to a thread-local) across [`wait`] or a call into SQLite.
//! SQLite holds neither when it calls a VFS, a progress handler or its allocator.
//!
//! With it goes what a request has while it runs: its heap, and the note of whose SQL it is.

pub mod arena;
pub mod crash;
pub mod heap;
pub mod prefetch;
mod recycler;
mod stack;

use std::any::Any;
use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::ptr::{self, NonNull};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;
use std::{io, mem};

use corosensei::stack::DefaultStack;
use corosensei::{Coroutine, CoroutineResult, Yielder};
use parking_lot::Mutex;
use roost_memory::Charge;
use roost_sqlite::Guard;
use tokio::sync::oneshot;

pub use self::crash::{Reach, note, note_activity, note_reach};
use self::heap::Heap;
pub use self::heap::{
    allow_overdraft, hold_columns, hold_pages, hold_reply, hold_scratch, hold_script, is_overdrawn,
    may_keep_memory, refusal, renew_limit, return_memory, take_growth, wait_if_owed,
};
pub use self::recycler::Recycler;
use crate::allowance::Allowance;
use crate::common::Common;
use crate::outside::Offload;

thread_local! {
    static CURRENT: Cell<*const Fiber<'static>> = const { Cell::new(ptr::null()) };
}

/// The running fiber. It lives at the bottom of its own stack.
pub struct Fiber<'a> {
    pub engine: Arc<Common>,
    heap: Heap,
    kept: Cell<Option<Box<dyn Any>>>,
    /// SQLite gets no memory while it is below its mark.
    stack: stack::Depth,
    /// Of the [call into SQLite](crate::vfs) that it is in, or null.
    pub guard: Cell<*mut Guard>,
    /// When it was first asked since the fiber last paused.
    running_since: Cell<Option<Duration>>,
    yielder: &'a Yielder<Resume, Pause>,
    stays_offloaded: Cell<bool>,
    waited: Cell<Duration>,
    preempted: Cell<Duration>,
    is_crowded_out: Cell<bool>,
    pub cancelled: Cell<bool>,
}

/// The future that ran the fiber was dropped. The code on it must now return without waiting.
#[derive(Clone, Copy, Debug)]
pub struct Cancelled;

/// What [`Offload`] has said of a slice.
#[derive(Clone, Copy, Default)]
struct Slice {
    preempted: Duration,
    is_crowded_out: bool,
}

type Resume = Result<Slice, Cancelled>;
type Poller<'a> = dyn FnMut(&mut Context<'_>) -> Poll<()> + Send + 'a;

enum Pause {
    Await(Awaited),
    GoAside,
}

/// Points into the stack of a suspended fiber.
struct Awaited(NonNull<Poller<'static>>);

// SAFETY: a poller is `Send`, and its fiber does not touch it while suspended.
unsafe impl Send for Awaited {}

/// Runs `body`, which may [`wait`]. Fails only if there is no stack or thread to be had. Half of
/// `memory` stands for its stack and half begins its heap, for which the charge grows.
///
/// If this is dropped while the fiber is offloaded, `body` goes on to its next pause or its end.
pub async fn run<T: Send + 'static>(
    engine: &Arc<Common>,
    allowance: impl Fn() -> Arc<Allowance>,
    offload: &dyn Offload,
    memory: Charge,
    body: impl FnOnce() -> T + Send + 'static,
) -> io::Result<T> {
    let mut suspended = Suspended::new(engine.clone(), memory, body)?;
    let mut is_offloaded = false;
    loop {
        let outcome = if is_offloaded {
            let outcome;
            (suspended, outcome) =
                Box::pin(suspended.resume_offloaded(offload, allowance())).await?;
            outcome
        } else {
            suspended.resume(Ok(Slice::default()))
        };
        match outcome {
            CoroutineResult::Return(output) => return Ok(output),
            CoroutineResult::Yield(Pause::GoAside) => is_offloaded = true,
            CoroutineResult::Yield(Pause::Await(mut awaited)) => {
                poll_fn(|context| awaited.poll(context)).await;
            }
        }
    }
}

/// Suspends the running fiber until `future` is ready. Off a fiber it fails at once.
pub fn wait<T: Send>(future: impl Future<Output = T> + Send) -> Result<T, Cancelled> {
    let mut future = pin!(future);
    let mut output = None;
    let mut poll =
        |context: &mut Context<'_>| future.as_mut().poll(context).map(|ready| output = Some(ready));
    // SAFETY: this only erases a lifetime. The pointer is used while we are suspended below.
    let poller = unsafe {
        mem::transmute::<NonNull<Poller<'_>>, NonNull<Poller<'static>>>(NonNull::from(&mut poll))
    };
    with_current(|fiber| fiber.pause(Pause::Await(Awaited(poller))));
    output.ok_or(Cancelled)
}

/// Leaves the shared threads for the rest of the request.
pub fn offload() {
    with_current(|fiber| {
        if !fiber.stays_offloaded.replace(true) {
            fiber.pause(Pause::GoAside);
        }
    });
}

/// All the time that the running fiber has waited, for a future or for a thread.
pub fn waited() -> Duration {
    with_current(|fiber| fiber.waited.get()).unwrap_or_default()
}

/// Of the time that the running fiber seemed to run, since this was last asked.
pub fn take_preempted() -> Duration {
    with_current(|fiber| fiber.preempted.take()).unwrap_or_default()
}

pub fn is_crowded_out() -> bool {
    with_current(|fiber| fiber.is_crowded_out.get()).unwrap_or(false)
}

pub fn is_offloaded() -> bool {
    with_current(|fiber| fiber.stays_offloaded.get()).unwrap_or(false)
}

/// If so it may be on a shared thread, wherever it was before, and must begin nothing slow.
pub fn is_cancelled() -> bool {
    with_current(|fiber| fiber.cancelled.get()).unwrap_or(false)
}

/// Lends `visit` the one value that SQL functions keep for the running request. SQLite cannot keep it
/// for us, since it never closes a connection.
pub fn with_kept<Kept: Any + Default, T>(visit: impl FnOnce(&mut Kept) -> T) -> T {
    let kept = with_current(|fiber| fiber.kept.take()).flatten();
    let mut kept = kept.unwrap_or_else(|| Box::new(Kept::default()));
    let output = visit(kept.downcast_mut().expect("functions keep values of only one type"));
    with_current(|fiber| fiber.kept.set(Some(kept)));
    output
}

pub fn with_current<T>(visit: impl FnOnce(&Fiber<'_>) -> T) -> Option<T> {
    // SAFETY: the pointer is set only while its fiber runs, so it points into a frame beneath ours.
    unsafe { current().as_ref() }.map(visit)
}

impl Fiber<'_> {
    /// Counted from the first call after a pause, so that most requests never read the clock for it.
    pub fn time_without_pause(&self) -> Duration {
        let now = self.engine.env.stopwatch();
        let since = self.running_since.get().unwrap_or(now);
        self.running_since.set(Some(since));
        now.saturating_sub(since)
    }

    fn pause(&self, pause: Pause) {
        if !self.cancelled.get() {
            // Only so many fibers run at once, but any number may wait. A refusal fails the request.
            self.heap.hold_stack(self.stack.take_growth());
            let _outside = arena::leave();
            let (began, _taken_along) = (self.engine.env.stopwatch(), note(None));
            let resume = self.yielder.suspend(pause);
            self.cancelled.set(resume.is_err());
            let slice = resume.unwrap_or_default();
            self.preempted.set(self.preempted.get() + slice.preempted);
            self.is_crowded_out.set(slice.is_crowded_out);
            self.waited.set(self.waited.get() + self.engine.env.stopwatch().saturating_sub(began));
            self.running_since.set(None);
            swap_current(ptr::from_ref(self).cast());
        }
    }
}

// These are never inlined, or a caller could keep one thread's address for use on the next.
#[inline(never)]
fn current() -> *const Fiber<'static> {
    CURRENT.get()
}

#[inline(never)]
fn swap_current(fiber: *const Fiber<'static>) -> *const Fiber<'static> {
    CURRENT.replace(fiber)
}

impl Awaited {
    fn poll(&mut self, context: &mut Context<'_>) -> Poll<()> {
        // SAFETY: the fiber is suspended in the `wait` that lent this.
        unsafe { self.0.as_mut()(context) }
    }
}

/// Present until dropped.
struct Suspended<T>(Option<Coroutine<Resume, Pause, T, DefaultStack>>);

// SAFETY: the body, its result and what it awaits are `Send`; the module's rule covers its locals.
unsafe impl<T: Send> Send for Suspended<T> {}

impl<T: Send + 'static> Suspended<T> {
    fn new(
        engine: Arc<Common>,
        memory: Charge,
        body: impl FnOnce() -> T + Send + 'static,
    ) -> io::Result<Self> {
        let stack = stack::take()?;
        let depth = stack::Depth::of(&stack);
        let enter = move |yielder: &Yielder<Resume, Pause>, resume: Resume| {
            let fiber = Fiber {
                heap: Heap::new(memory, engine.limits.memory_bytes),
                kept: Cell::default(),
                engine,
                stack: depth,
                guard: Cell::new(ptr::null_mut()),
                running_since: Cell::new(None),
                yielder,
                stays_offloaded: Cell::new(false),
                waited: Cell::new(Duration::ZERO),
                preempted: Cell::new(Duration::ZERO),
                is_crowded_out: Cell::new(false),
                cancelled: Cell::new(resume.is_err()),
            };
            swap_current(ptr::from_ref(&fiber).cast());
            let output = body();
            swap_current(ptr::null());
            output
        };
        Ok(Self(Some(Coroutine::with_stack(stack, enter))))
    }

    async fn resume_offloaded(
        self,
        offload: &dyn Offload,
        allowance: Arc<Allowance>,
    ) -> io::Result<(Self, CoroutineResult<Pause, T>)> {
        let thread = allowance.thread().await;
        let (hand_back, handed_back) = oneshot::channel();
        // It stays ours until its turn, so that it is cancelled as soon as this is dropped.
        let waiting = Arc::new(Mutex::new(Some(self)));
        let wanted = Arc::downgrade(&waiting);
        let slice =
            Slice { preempted: offload.take_preempted(), is_crowded_out: offload.is_crowded_out() };
        offload.offload(Box::new(move || {
            let Some(mut fiber) = wanted.upgrade().and_then(|it| it.lock().take()) else { return };
            let outcome = fiber.resume(Ok(slice));
            // If nobody is waiting any more, the fiber is cancelled here.
            drop(hand_back.send((fiber, outcome)));
            drop(thread);
        }));
        handed_back.await.map_err(io::Error::other)
    }
}

impl<T> Suspended<T> {
    fn resume(&mut self, resume: Resume) -> CoroutineResult<Pause, T> {
        /// Acts even if the fiber panics.
        struct Restore(*const Fiber<'static>);
        impl Drop for Restore {
            fn drop(&mut self) {
                swap_current(self.0);
            }
        }
        let _restore = (Restore(current()), note(None));
        self.0.as_mut().expect("present until dropped").resume(resume)
    }
}

impl<T> Drop for Suspended<T> {
    /// C frames cannot be unwound, so a suspended fiber is told to fail its way out of them.
    fn drop(&mut self) {
        if self.0.as_ref().is_some_and(|coroutine| !coroutine.done()) {
            let finished = self.resume(Err(Cancelled)).as_return().is_some();
            assert!(finished, "a cancelled fiber never waits");
        }
        self.0.take().map(Coroutine::into_stack).into_iter().for_each(stack::give_back);
    }
}
