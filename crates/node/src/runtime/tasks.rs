//! Time and tasks, on top of a [`Host`].

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};
use std::time::Duration;

use parking_lot::Mutex;
use pin_project_lite::pin_project;

use crate::world::{BoxFuture, Host, Instant, Runtime, Usage, Waiters, Waiting};

/// A limit waits among the host's [distant timers](Host::distant_timers) until it is this near.
const NEAR: Duration = Duration::from_millis(400);

/// A group of tasks that end together. Each term has one, so nothing begun under one term can
/// finish under the next.
#[derive(Clone)]
pub struct Tasks {
    host: Arc<dyn Host>,
    end: Arc<End>,
}

/// Every request waits for this, and looks at it each time that it is polled.
#[derive(Default)]
struct End {
    has_come: AtomicBool,
    waiters: Waiters<()>,
    subgroups: Mutex<Vec<Weak<End>>>,
    /// Kept, so that an end that comes from further up can pass through it.
    _group: Option<Arc<End>>,
}

impl End {
    fn announce(&self) {
        self.has_come.store(true, SeqCst);
        let subgroups = std::mem::take(&mut *self.subgroups.lock());
        subgroups.iter().filter_map(Weak::upgrade).for_each(|subgroup| subgroup.announce());
        self.waiters.wake(|()| true);
    }

    fn wait(&self) -> impl Future<Output = ()> {
        let mut waiting = self.waiters.waiting();
        poll_fn(move |context| {
            waiting.join((), context.waker());
            if self.has_come.load(SeqCst) { Poll::Ready(()) } else { Poll::Pending }
        })
    }
}

impl Tasks {
    pub fn new(host: Arc<dyn Host>) -> Self {
        Self { host, end: Arc::default() }
    }

    /// A group that can be ended alone, and also ends with this one.
    pub fn subgroup(&self) -> Self {
        let mut subgroups = self.end.subgroups.lock();
        let (has_come, _group) = (self.has_ended().into(), Some(self.end.clone()));
        let end = Arc::new(End { has_come, _group, ..End::default() });
        subgroups.retain(|subgroup| subgroup.strong_count() > 0);
        subgroups.push(Arc::downgrade(&end));
        Self { host: self.host.clone(), end }
    }

    pub fn spawn(&self, runtime: Runtime, task: impl Future<Output = ()> + Send + 'static) {
        let end = self.end.clone();
        self.host.spawn(
            runtime,
            Box::pin(async move {
                unless(end.wait(), task).await;
            }),
        );
    }

    /// Begins `work` at once, and goes on with it until the result is dropped. `None` if the group ends first.
    pub fn start<W>(
        &self,
        runtime: Runtime,
        work: W,
    ) -> impl Future<Output = Option<W::Output>> + use<W>
    where
        W: Future<Output: Send> + Send + 'static,
    {
        let ((mut send, sent), work) = (futures::channel::oneshot::channel(), Box::pin(work));
        self.spawn(runtime, async move {
            if let Some(output) = unless(send.cancellation(), work).await {
                let _ = send.send(output);
            }
        });
        async { sent.await.ok() }
    }

    pub fn end(&self) {
        self.end.announce();
    }

    pub fn has_ended(&self) -> bool {
        self.end.has_come.load(SeqCst)
    }

    pub fn ended(&self) -> impl Future<Output = ()> {
        self.end.wait()
    }

    pub fn now(&self) -> Instant {
        self.host.now()
    }

    pub fn wall_clock(&self) -> Duration {
        self.host.wall_clock()
    }

    pub fn stopwatch(&self) -> Duration {
        self.host.stopwatch()
    }

    pub fn thread_time(&self) -> Option<Duration> {
        self.host.thread_time()
    }

    pub fn offload(&self, work: Box<dyn FnOnce() + Send>) {
        self.host.offload(work);
    }

    pub fn expect_commits_to_wait(&self, time: Duration) {
        self.host.expect_commits_to_wait(time);
    }

    pub fn hurry(&self) {
        self.host.hurry();
    }

    pub fn usage(&self) -> Usage {
        self.host.usage()
    }

    pub fn random(&self) -> u64 {
        self.host.random()
    }

    pub fn secret(&self) -> roost_format::Secret {
        roost_format::Secret::drawn(|| self.random())
    }

    pub fn random_bytes<const N: usize>(&self) -> [u8; N] {
        let mut bytes = [0; N];
        for word in bytes.as_chunks_mut::<8>().0 {
            *word = self.random().to_le_bytes();
        }
        bytes
    }

    pub fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.host.sleep(duration)
    }

    pub fn yield_now(&self) -> BoxFuture<'static, ()> {
        self.host.yield_now()
    }

    /// Sleeps for a half to one and a half times `mean`, so that nodes do not fall into step.
    pub fn sleep_about(&self, mean: Duration) -> BoxFuture<'static, ()> {
        self.sleep(mean / 2 + mean * (self.random() % 1024) as u32 / 1024)
    }

    /// `None` if the time ran out. Work that is ready at once sets no timer.
    pub fn within<W: Future>(&self, limit: Duration, work: W) -> Within<'_, W> {
        Within { work, host: &*self.host, limit, distant: None, timer: None }
    }
}

/// Polls `work`, which has probably left the processor's cache if it has waited.
pub fn poll_cold<W: Future + ?Sized>(
    work: &mut Pin<Box<W>>,
    context: &mut Context<'_>,
) -> Poll<W::Output> {
    roost_engine::prefetch(&**work);
    work.as_mut().poll(context)
}

/// Boxes work that waits for the bucket, and [fetches](poll_cold) all of it at once afterwards.
pub fn long_wait<W: Future>(work: W) -> impl Future<Output = W::Output> + Unpin {
    let mut work = Box::pin(work);
    poll_fn(move |context| poll_cold(&mut work, context))
}

/// Runs `work` until `interruption` happens, which is always looked at first.
pub(crate) fn unless<I: Future, W: Future>(interruption: I, work: W) -> Unless<I, W> {
    Unless { interruption, work }
}

// These two are written out because an `async fn` would hold its argument twice. A request passes
// through several, one inside the other, and would double in size with each.
pin_project! {
    pub(crate) struct Within<'a, W> {
        #[pin]
        work: W,
        host: &'a dyn Host,
        limit: Duration,
        // With the time at which it is due, since the clock's origin.
        distant: Option<(Duration, Waiting<'a, Duration>)>,
        timer: Option<BoxFuture<'static, ()>>,
    }
}

pin_project! {
    pub(crate) struct Unless<I, W> {
        #[pin]
        interruption: I,
        #[pin]
        work: W,
    }
}

impl<W: Future> Future for Within<'_, W> {
    type Output = Option<W::Output>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let this = self.project();
        if let Poll::Ready(output) = this.work.poll(context) {
            return Poll::Ready(Some(output));
        }
        if *this.limit > NEAR
            && let Some(list) = this.host.distant_timers()
        {
            let now = this.host.now().since_origin();
            let begin = || (now.saturating_add(*this.limit), list.waiting());
            let (due, waiting) = this.distant.get_or_insert_with(begin);
            if now + NEAR < *due {
                // If this just misses a look, the next finds it.
                waiting.join(*due - NEAR, context.waker());
                return Poll::Pending;
            }
            *this.limit = due.saturating_sub(now);
        }
        let timer = this.timer.get_or_insert_with(|| this.host.sleep(*this.limit));
        timer.as_mut().poll(context).map(|()| None)
    }
}

impl<I: Future, W: Future> Future for Unless<I, W> {
    type Output = Option<W::Output>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let this = self.project();
        match this.interruption.poll(context) {
            Poll::Ready(_) => Poll::Ready(None),
            Poll::Pending => this.work.poll(context).map(Some),
        }
    }
}

/// Waits until `check` finds something. Whoever changes what it looks at calls `notify_waiters`.
pub(crate) async fn until<T>(
    changed: &tokio::sync::Notify,
    mut check: impl FnMut() -> Option<T>,
) -> T {
    loop {
        // Taken before the check, or a change between the two would be missed.
        let next_change = changed.notified();
        if let Some(found) = check() {
            return found;
        }
        next_change.await;
    }
}

impl roost_engine::Environment for Tasks {
    fn now(&self) -> Duration {
        self.host.now().since_origin()
    }

    fn wall_clock(&self) -> Duration {
        self.host.wall_clock()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.host.sleep(duration)
    }

    fn yield_now(&self) -> BoxFuture<'static, ()> {
        self.host.yield_now()
    }

    fn stopwatch(&self) -> Duration {
        self.host.stopwatch()
    }

    fn random(&self) -> u64 {
        self.host.random()
    }
}
