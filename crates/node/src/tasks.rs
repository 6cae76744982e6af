//! Time and tasks, on top of a [`Host`].

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, select};
use tokio_util::sync::CancellationToken;

use crate::world::{BoxFuture, Host, Instant, Lane};

/// A group of tasks that end together. Each term has one, so nothing begun under one term can
/// finish under the next.
#[derive(Clone)]
pub(crate) struct Tasks {
    host: Arc<dyn Host>,
    end: CancellationToken,
}

impl Tasks {
    pub fn new(host: Arc<dyn Host>) -> Self {
        Self { host, end: CancellationToken::new() }
    }

    /// A group that can be ended alone, and also ends with this one.
    pub fn subgroup(&self) -> Self {
        Self { host: self.host.clone(), end: self.end.child_token() }
    }

    pub fn spawn(&self, lane: Lane, task: impl Future<Output = ()> + Send + 'static) {
        let end = self.end.clone();
        self.host.spawn(
            lane,
            Box::pin(async move {
                unless(end.cancelled(), task).await;
            }),
        );
    }

    pub fn end(&self) {
        self.end.cancel();
    }

    pub fn has_ended(&self) -> bool {
        self.end.is_cancelled()
    }

    pub async fn ended(&self) {
        self.end.cancelled().await;
    }

    pub fn now(&self) -> Instant {
        self.host.now()
    }

    pub fn wall_clock(&self) -> Duration {
        self.host.wall_clock()
    }

    pub fn random(&self) -> u64 {
        self.host.random()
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
    pub async fn within<T>(&self, limit: Duration, work: impl Future<Output = T>) -> Option<T> {
        let timer = async { self.sleep(limit).await };
        match select(pin!(work), pin!(timer)).await {
            Either::Left((output, _)) => Some(output),
            Either::Right(_) => None,
        }
    }
}

/// Runs `work` until `interruption` happens, which is always looked at first.
pub(crate) async fn unless<T>(
    interruption: impl Future,
    work: impl Future<Output = T>,
) -> Option<T> {
    match select(pin!(interruption), pin!(work)).await {
        Either::Left(_) => None,
        Either::Right((output, _)) => Some(output),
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

    fn random(&self) -> u64 {
        self.host.random()
    }
}
