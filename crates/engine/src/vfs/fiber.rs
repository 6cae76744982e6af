//! Runs blocking code on a stack of its own, so that it can await from inside SQLite.
//!
//! A fiber may be resumed on another thread. So code that runs on one holds nothing across
//! [`wait`] that is tied to a thread: no lock guard, and no reference to a thread-local. SQLite
//! holds neither when it calls a VFS or a progress handler on a connection without a mutex.

use std::cell::{Cell, RefCell};
use std::pin::{Pin, pin};
use std::ptr::{self, NonNull};
use std::task::{Context, Poll, ready};
use std::{io, mem};

use corosensei::stack::{DefaultStack, Stack};
use corosensei::{Coroutine, CoroutineResult, Yielder};

use crate::Environment;

/// Address space; only the pages that are touched cost memory. Under 2 MiB, it is never backed by a
/// huge page.
const STACK_BYTES: usize = 1536 << 10;
const MAX_SPARE_STACKS: usize = 64;

thread_local! {
    static CURRENT: Cell<*const Fiber<'static>> = const { Cell::new(ptr::null()) };
    static SPARE_STACKS: RefCell<Vec<DefaultStack>> = const { RefCell::new(Vec::new()) };
}

/// The running fiber. It lives at the bottom of its own stack.
pub(super) struct Fiber<'a> {
    pub env: &'a dyn Environment,
    /// How much more SQLite may allocate.
    pub heap_left: Cell<usize>,
    /// The address halfway up the stack.
    pub stack_middle: usize,
    yielder: &'a Yielder<Resume, Awaited>,
    cancelled: Cell<bool>,
}

/// The future that ran the fiber was dropped. The code on it must now return without waiting.
#[derive(Clone, Copy, Debug)]
pub struct Cancelled;

type Resume = Result<(), Cancelled>;
type Poller<'a> = dyn FnMut(&mut Context<'_>) -> Poll<()> + Send + 'a;
/// Points into the stack of a suspended fiber.
type Awaited = NonNull<Poller<'static>>;

/// Runs `body`, which may [`wait`] and may have SQLite allocate `heap_bytes`. Fails only if there
/// is no memory for a stack.
pub async fn run<T: Send + 'static>(
    env: &dyn Environment,
    heap_bytes: usize,
    body: impl FnOnce() -> T + Send,
) -> io::Result<T> {
    let stack = match take_spare_stack() {
        Some(stack) => stack,
        None => DefaultStack::new(STACK_BYTES)?,
    };
    let stack_middle = stack.base().get() - STACK_BYTES / 2;
    let enter = move |yielder: &Yielder<Resume, Awaited>, resume: Resume| {
        let (heap_left, cancelled) = (Cell::new(heap_bytes), Cell::new(resume.is_err()));
        let fiber = Fiber { env, heap_left, stack_middle, yielder, cancelled };
        swap_current(ptr::from_ref(&fiber).cast());
        body()
    };
    // SAFETY: what `enter` borrows outlives this future, and the driver either finishes the
    // coroutine before this future is gone or, if it is leaked, never resumes it.
    let driver = Driver::new(unsafe { Coroutine::with_stack_unchecked(stack, enter) });
    Ok(driver.await)
}

/// Suspends the running fiber until `future` is ready. Off a fiber it fails at once.
pub fn wait<T: Send>(future: impl Future<Output = T> + Send) -> Result<T, Cancelled> {
    let mut future = pin!(future);
    let mut output = None;
    let mut poll =
        |context: &mut Context<'_>| future.as_mut().poll(context).map(|ready| output = Some(ready));
    // SAFETY: this only erases a lifetime. The driver uses the pointer while we are suspended below.
    let awaited =
        unsafe { mem::transmute::<NonNull<Poller<'_>>, Awaited>(NonNull::from(&mut poll)) };
    with_current(|fiber| {
        if !fiber.cancelled.get() {
            fiber.cancelled.set(fiber.yielder.suspend(awaited).is_err());
            swap_current(ptr::from_ref(fiber).cast());
        }
    });
    output.ok_or(Cancelled)
}

pub(super) fn with_current<T>(visit: impl FnOnce(&Fiber<'_>) -> T) -> Option<T> {
    // SAFETY: the pointer is set only while its fiber runs, so it points into a frame beneath ours.
    unsafe { current().as_ref() }.map(visit)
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

fn take_spare_stack() -> Option<DefaultStack> {
    SPARE_STACKS.with_borrow_mut(Vec::pop)
}

/// Polls, on the thread's own stack, whatever its fiber waits for.
struct Driver<T> {
    coroutine: Option<Coroutine<Resume, Awaited, T, DefaultStack>>,
    awaited: Option<Awaited>,
}

// SAFETY: the body, its result and what it awaits are `Send`; the module's rule covers its locals.
unsafe impl<T: Send> Send for Driver<T> {}
impl<T> Unpin for Driver<T> {}

impl<T> Driver<T> {
    fn new(coroutine: Coroutine<Resume, Awaited, T, DefaultStack>) -> Self {
        Self { coroutine: Some(coroutine), awaited: None }
    }

    fn resume(&mut self, resume: Resume) -> CoroutineResult<Awaited, T> {
        /// Acts even if the fiber panics.
        struct Restore(*const Fiber<'static>);
        impl Drop for Restore {
            fn drop(&mut self) {
                swap_current(self.0);
            }
        }
        let _restore = Restore(current());
        self.awaited = None;
        self.coroutine.as_mut().expect("present until dropped").resume(resume)
    }
}

impl<T> Future for Driver<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        loop {
            if let Some(mut awaited) = self.awaited {
                // SAFETY: the fiber is suspended in the `wait` that lent this.
                ready!(unsafe { awaited.as_mut() }(context));
            }
            match self.resume(Ok(())) {
                CoroutineResult::Yield(awaited) => self.awaited = Some(awaited),
                CoroutineResult::Return(output) => return Poll::Ready(output),
            }
        }
    }
}

impl<T> Drop for Driver<T> {
    /// C frames cannot be unwound, so a suspended fiber is told to fail its way out of them.
    fn drop(&mut self) {
        if self.coroutine.as_ref().is_some_and(|coroutine| !coroutine.done()) {
            let finished = self.resume(Err(Cancelled)).as_return().is_some();
            assert!(finished, "a cancelled fiber never waits");
        }
        let stack = self.coroutine.take().map(Coroutine::into_stack);
        // This fails only while the thread exits, and then the stack is simply freed.
        let _ = SPARE_STACKS.try_with(|spare| {
            let mut spare = spare.borrow_mut();
            if spare.len() < MAX_SPARE_STACKS {
                spare.extend(stack);
            }
        });
    }
}
