//! Runs the [`Hall`](tickets::Hall) that a node keeps for each owner, itself included.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use parking_lot::Mutex;
use roost_format::Tenant;
use roost_protocol::scheduler::Account;
use roost_protocol::scheduler::tickets::{
    self, Calls, Entry, Left, News, Origin, Sender, Strain, TicketId, began,
};
use roost_protocol::scheduler::tuning::cpu::{LONGEST_WAIT, TARGET_WAIT};
use tokio::sync::Notify;

use crate::runtime::tasks::{Tasks, until};
use crate::world::Instant;

#[derive(Default)]
pub(crate) struct Hall {
    state: Mutex<tickets::Hall<oneshot::Sender<Duration>>>,
    /// Some task exchanges news and calls with the owner. It changes only under the lock.
    is_open: AtomicBool,
    has_news: Notify,
    has_urgent_news: Notify,
    last_answer_ms: AtomicU64,
    /// When the owner last showed that it is alive, and behind.
    last_busy: Mutex<Option<Instant>>,
}

/// A request's place in its owner's queue. Unless it is [ended](Self::end), its client has left.
pub(crate) struct Ticket {
    hall: Arc<Hall>,
    tasks: Tasks,
    id: TicketId,
    hash: u64,
    /// When its request's first copy came.
    pub first: Instant,
    call: oneshot::Receiver<Duration>,
    entry: Option<Entry>,
}

impl Hall {
    pub fn is_open(&self) -> bool {
        self.is_open.load(Relaxed)
    }

    pub fn note_left(&self, id: Option<TicketId>, origin: Origin, was_called: bool) {
        let mut state = self.state.lock();
        if self.is_open() {
            state.handle_left(Left { id, origin, was_called });
            drop(state);
            self.has_news.notify_waiters();
        }
    }

    pub fn needs_ticket(&self, tenant: &Tenant) -> bool {
        self.is_open() && self.state.lock().needs_ticket(tenant)
    }

    pub fn has_room_for(&self, account: &Account, most: usize, strain: Strain) -> bool {
        self.state.lock().has_room_for(account, most, strain)
    }

    pub fn is_stalled(&self) -> bool {
        self.state.lock().is_stalled()
    }

    pub fn note_busy(&self, now: Instant) {
        *self.last_busy.lock() = Some(now);
    }

    pub fn is_owner_busy(&self, now: Instant) -> bool {
        self.last_busy.lock().is_some_and(|at| now - at < LONGEST_WAIT)
    }

    /// Also returns whether that opens the hall. Its caller must then keep up an exchange until it [closes](Self::close).
    pub fn hold(
        self: &Arc<Self>,
        tasks: &Tasks,
        id: TicketId,
        sender: Sender,
        (hash, first): (u64, Instant),
    ) -> (Ticket, bool) {
        let ((waiter, call), mut state) = (oneshot::channel(), self.state.lock());
        state.hold(id, sender, (hash, first), waiter, tasks.now());
        let opens = !self.is_open.swap(true, Relaxed);
        let is_urgent = state.has_urgent_news();
        drop(state);
        self.has_news.notify_waiters();
        if is_urgent {
            self.has_urgent_news.notify_waiters();
        }
        let (hall, tasks) = (self.clone(), tasks.clone());
        (Ticket { hall, tasks, id, hash, first, call, entry: None }, opens)
    }

    /// With how long the next should wait.
    pub fn take_news(&self, now: Instant) -> (News, Duration) {
        let mut state = self.state.lock();
        (state.take_news(now), state.pause())
    }

    pub async fn until_news(&self, only_urgent: bool) {
        let has_news =
            if only_urgent { tickets::Hall::has_urgent_news } else { tickets::Hall::has_news };
        let changed = if only_urgent { &self.has_urgent_news } else { &self.has_news };
        until(changed, || has_news(&self.state.lock()).then_some(())).await;
    }

    pub fn note_answer(&self, now: Instant) {
        self.last_answer_ms.store(now.since_origin().as_millis() as u64, Relaxed);
    }

    /// For a call whose client has left. If the owner has answered none since that `began`, all clients may be leaving
    /// before it can send them back. Returns whether that opens the hall, as [`Self::hold`] does.
    pub fn note_abandoned(&self, began: Instant, now: Instant) -> bool {
        let is_unheard =
            self.last_answer_ms.load(Relaxed) < began.since_origin().as_millis() as u64;
        if !is_unheard || !(TARGET_WAIT..LONGEST_WAIT).contains(&(now - began)) {
            return false;
        }
        let mut state = self.state.lock();
        state.presume_a_crowd(now);
        !self.is_open.swap(true, Relaxed)
    }

    pub fn handle_calls(&self, calls: Calls, now: Instant) {
        self.note_busy(now);
        let called = self.state.lock().handle_calls(calls, now);
        called.into_iter().for_each(|(waiter, age)| _ = waiter.send(age));
    }

    /// Returns whether it has closed. If the exchange `has_failed`, all who wait go on with no call.
    pub fn close(&self, has_failed: bool, now: Instant) -> bool {
        let mut state = self.state.lock();
        let closed = (has_failed || state.is_idle(now)).then(|| std::mem::take(&mut *state));
        self.is_open.store(closed.is_none(), Relaxed);
        drop(state);
        closed.is_some()
    }
}

impl Ticket {
    pub fn is_in(&self, hall: &Arc<Hall>) -> bool {
        Arc::ptr_eq(&self.hall, hall)
    }

    pub fn poll_call(&mut self, context: &mut Context<'_>) -> Poll<Entry> {
        if let Some(entry) = self.entry {
            return Poll::Ready(entry);
        }
        let age = ready!(self.call.poll_unpin(context)).ok();
        self.first = self.first.min(began(age.unwrap_or_default(), self.tasks.now()));
        Poll::Ready(*self.entry.insert(age.map_or(Entry::Exempt, |_| Entry::Called(self.id))))
    }

    pub fn note_patient(&self) {
        self.hall.state.lock().handle_patient(self.id);
        self.hall.has_news.notify_waiters();
    }

    /// Its call has been answered.
    pub fn end(mut self) {
        self.entry = Some(Entry::Exempt);
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        if self.entry == Some(Entry::Exempt) {
            return;
        }
        let origin = Origin { hash: self.hash, age: self.tasks.now() - self.first };
        self.hall.note_left(Some(self.id), origin, self.entry.is_some());
    }
}
