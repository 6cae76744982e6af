//! Makes requests wait for their turn, as [`roost_protocol::scheduler::bucket`] decides.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::channel::oneshot;
use parking_lot::Mutex;
use roost_format::keys::Place;
use roost_protocol::scheduler::bucket::{Budget, Link, Next, Priority};
use roost_protocol::scheduler::{Account, Waiter};

use crate::runtime::metrics::Answer;
use crate::runtime::tasks::Tasks;
use crate::world::{BucketError, Runtime};

/// Timers are no finer than this.
const TICK: Duration = Duration::from_millis(1);

/// A place in the queue. Whoever drops the other end has left.
pub(crate) struct Ticket<T>(oneshot::Sender<T>);

impl<T> Waiter for Ticket<T> {
    fn is_gone(&self) -> bool {
        self.0.is_canceled()
    }
}

/// For the bucket's writes, or its reads.
pub struct RateQueue {
    pub(super) rate: Mutex<Budget<Ticket<()>>>,
    /// Whether a task is giving out tokens. It changes only under the rate's lock.
    is_served: AtomicBool,
    joined: tokio::sync::Notify,
    tasks: Tasks,
}

impl RateQueue {
    pub(super) fn new(rate: Budget<Ticket<()>>, tasks: Tasks) -> Arc<Self> {
        let rate = Mutex::new(rate);
        Arc::new(Self { rate, is_served: false.into(), joined: Default::default(), tasks })
    }

    pub fn share(&self) -> f64 {
        self.rate.lock().share()
    }

    pub fn is_throttled(&self) -> bool {
        self.rate.lock().is_throttled(self.tasks.now())
    }

    pub fn clients_waiting(&self) -> usize {
        self.rate.lock().clients_waiting()
    }

    pub fn has_tokens_to_spare(&self) -> bool {
        self.rate.lock().has_tokens_to_spare(self.tasks.now())
    }

    pub(super) fn take_on_credit(&self, place: Place, priority: Priority, requests: u64) {
        self.rate.lock().take_on_credit(place, priority, requests, self.tasks.now());
    }

    /// Has the rate follow how a request ended.
    pub(super) fn note<T>(&self, place: Place, result: &Result<T, BucketError>) -> Answer {
        match result {
            Ok(_) => {
                self.rate.lock().handle_answered(place, self.tasks.now());
                Answer::Answered
            }
            Err(BucketError::KeyThrottled) => Answer::Throttled,
            Err(BucketError::Throttled) => {
                self.rate.lock().handle_throttled(place, self.tasks.now());
                // Those who waited behind that range's requests may be free to go.
                self.joined.notify_one();
                Answer::Throttled
            }
            Err(error) => {
                tracing::debug!(%error, "a bucket request failed");
                Answer::Failed
            }
        }
    }

    pub(super) async fn take(
        self: &Arc<Self>,
        place: Place,
        priority: Priority,
        payer: &Account,
        requests: u64,
    ) {
        let called = {
            let mut rate = self.rate.lock();
            if rate.try_take(place, priority, requests, self.tasks.now()) {
                return;
            }
            let (ticket, called) = oneshot::channel();
            rate.push(place, priority, payer, requests, Ticket(ticket));
            if self.is_served.swap(true, Ordering::Relaxed) {
                self.joined.notify_one();
            } else {
                // On the log's runtime, so that no queue stands still behind a thread that is busy.
                self.tasks.spawn(Runtime::Log, self.clone().serve());
            }
            called
        };
        called.await.expect("a ticket is kept until it is called");
    }

    /// Returns when nobody is left waiting.
    async fn serve(self: Arc<Self>) {
        loop {
            let wait = {
                let mut rate = self.rate.lock();
                match rate.poll(self.tasks.now()) {
                    Next::Go(Ticket(ticket)) => {
                        let _ = ticket.send(());
                        continue;
                    }
                    Next::Wait(wait) => wait,
                    Next::Idle => return self.is_served.store(false, Ordering::Relaxed),
                }
            };
            self.tasks.within(wait.max(TICK), self.joined.notified()).await;
        }
    }
}

/// For the bytes in flight.
#[derive(Default)]
pub(super) struct LinkQueue {
    pub link: Mutex<Link<Entrant>>,
}

pub(super) struct Entrant {
    ticket: Ticket<Permit>,
    priority: Priority,
    bytes: u64,
}

impl Waiter for Entrant {
    fn is_gone(&self) -> bool {
        self.ticket.is_gone()
    }
}

/// A place among the requests in flight, until it is dropped.
pub(super) struct Permit {
    queue: Arc<LinkQueue>,
    priority: Priority,
    bytes: u64,
}

impl LinkQueue {
    pub fn try_enter(self: &Arc<Self>, priority: Priority, bytes: u64) -> Option<Permit> {
        let has_entered = self.link.lock().try_enter(priority, bytes);
        has_entered.then(|| Permit { queue: self.clone(), priority, bytes })
    }

    pub async fn enter(
        self: &Arc<Self>,
        priority: Priority,
        payer: &Account,
        bytes: u64,
    ) -> Permit {
        if let Some(permit) = self.try_enter(priority, bytes) {
            return permit;
        }
        let (ticket, called) = oneshot::channel();
        let entrant = Entrant { ticket: Ticket(ticket), priority, bytes };
        self.link.lock().push(priority, payer, bytes, entrant);
        self.let_in();
        called.await.expect("a ticket is kept until it is called")
    }

    fn let_in(self: &Arc<Self>) {
        let next = || self.link.lock().poll();
        // Not under the lock, since the room comes straight back if its entrant has just left.
        while let Some(Entrant { ticket, priority, bytes }) = next() {
            let _ = ticket.0.send(Permit { queue: self.clone(), priority, bytes });
        }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.queue.link.lock().leave(self.priority, self.bytes);
        self.queue.let_in();
    }
}

/// The right to go on with a piece of work that ends in a write. It holds that write's token and its
/// room until it is dropped. The work's own requests then wait no more, and pay as they go.
pub(crate) struct Turn {
    pub(super) writes: Arc<RateQueue>,
    pub(super) place: Place,
    pub(super) permit: Option<Permit>,
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.writes.rate.lock().give_back(self.place, 1);
        self.writes.joined.notify_one();
    }
}
