//! Runs a term's [`Queue`](tickets::Queue) of tickets. While nobody is late, a call takes no lock here.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use futures::channel::oneshot;
use parking_lot::{Mutex, MutexGuard};
use roost_format::{DatabaseName, Tenant, TermId};
use roost_protocol::scheduler::Account;
use roost_protocol::scheduler::cpu::Feedback;
use roost_protocol::scheduler::tickets::{
    self, Calls, Entry, Load, News, Reason, Sender, TicketId,
};
use roost_protocol::scheduler::tuning::cpu::{LONGEST_WAIT, TARGET_WAIT};
use rustc_hash::FxHashMap;

use super::Scheduler;
use crate::runtime::tasks::Tasks;
use crate::world::Runtime;

pub(crate) struct Queue {
    tasks: Tasks,
    scheduler: Arc<Scheduler>,
    threads: usize,
    is_stalled: Box<dyn Fn() -> bool + Send + Sync>,
    /// It changes only under the lock, and a task ticks for as long as it is true.
    is_active: AtomicBool,
    /// How many wakes each tenant has under way, and how many tenants that is.
    waking: Mutex<FxHashMap<Tenant, usize>>,
    wakes: AtomicUsize,
    state: Mutex<State>,
}

struct State {
    tickets: tickets::Queue,
    /// Dropping one has that door's latest news answered.
    listening: FxHashMap<TermId, oneshot::Sender<()>>,
    /// As of the last tick.
    is_stalled: bool,
}

/// Of a call whose ticket was called. It is kept until the call has run.
pub(crate) struct Seat<'a> {
    queue: &'a Arc<Queue>,
    id: TicketId,
    reason: Reason,
}

/// Counts a wake that is under way.
pub(crate) struct Waking(Arc<Queue>, Tenant);

/// The call must wait at its door.
pub(crate) struct NeedsTicket;

impl Queue {
    pub fn new(
        tasks: &Tasks,
        scheduler: &Arc<Scheduler>,
        threads: usize,
        salt: u64,
        is_stalled: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Arc<Self> {
        let tickets = tickets::Queue::new(threads, salt);
        Arc::new(Self {
            tasks: tasks.clone(),
            scheduler: scheduler.clone(),
            threads,
            is_stalled: Box::new(is_stalled),
            is_active: AtomicBool::new(false),
            waking: Mutex::default(),
            wakes: AtomicUsize::new(0),
            state: Mutex::new(State {
                tickets,
                listening: FxHashMap::default(),
                is_stalled: false,
            }),
        })
    }

    /// `is_asleep` says whether the call would begin a wake that can wait, and `is_open` whether it can run at once.
    pub fn admit(
        self: &Arc<Self>,
        entry: Entry,
        account: &Account,
        is_asleep: impl FnOnce() -> bool,
        is_open: impl FnOnce() -> bool,
    ) -> Result<Option<Seat<'_>>, NeedsTicket> {
        match entry {
            Entry::Exempt => Ok(None),
            Entry::Direct => {
                // In a crowd few calls may end, so their waits would tell of it too late.
                if self.scheduler.cpu.is_crowded() {
                    self.lock().tickets.handle_crowd(self.tasks.now());
                }
                let is_late = self.is_active.load(Relaxed)
                    && self.state.lock().tickets.needs_ticket(&account.tenant, self.tasks.now());
                let is_full =
                    self.wakes.load(Relaxed) >= tickets::Queue::most_direct_wakes(self.threads);
                if is_late || is_full && is_asleep() { Err(NeedsTicket) } else { Ok(None) }
            }
            Entry::Called(id) => {
                let arrived = self.state.lock().tickets.handle_arrived(id);
                let Some((reason, was_asleep)) = arrived else { return Ok(None) };
                let seat = Seat { queue: self, id, reason };
                // A failover's claims must not take turns at their tenant's few seats.
                if !was_asleep && !is_open() {
                    seat.begin();
                }
                Ok(Some(seat))
            }
        }
    }

    pub fn note_ran(self: &Arc<Self>, account: &Account, read_only: bool, had: Feedback) {
        if had.waited > TARGET_WAIT || self.is_active.load(Relaxed) {
            let (sender, mut state) = (Sender { account: account.clone(), read_only }, self.lock());
            state.tickets.handle_ran(&sender, had.used, had.waited, self.tasks.now());
        }
    }

    pub fn begin_wake(self: &Arc<Self>, tenant: &Tenant) -> Waking {
        let mut waking = self.waking.lock();
        *waking.entry(tenant.clone()).or_default() += 1;
        self.wakes.store(waking.len(), Relaxed);
        Waking(self.clone(), tenant.clone())
    }

    /// Takes a door's news, and returns once there is something to tell it, or it has sent more.
    pub async fn exchange(
        self: &Arc<Self>,
        door: TermId,
        news: News,
        is_asleep: impl Fn(&Account) -> bool,
    ) -> Calls {
        let ((ring, rung), is_first) = (oneshot::channel(), news.is_first);
        {
            let mut state = self.lock();
            state.tickets.handle_news(door, news, is_asleep, self.tasks.now());
            state.listening.remove(&door);
            self.call(&mut state);
            if is_first || state.tickets.has_calls_for(door) {
                drop(ring);
            } else {
                state.listening.insert(door, ring);
            }
        }
        self.tasks.within(LONGEST_WAIT / 2, rung).await;
        let mut state = self.state.lock();
        let load = self.load(&state);
        state.tickets.take_calls(door, load, self.tasks.now())
    }

    /// For a change after which the queue may not be idle.
    fn lock(self: &Arc<Self>) -> MutexGuard<'_, State> {
        let mut state = self.state.lock();
        if !self.is_active.swap(true, Relaxed) {
            state.is_stalled = (self.is_stalled)();
            self.tasks.spawn(Runtime::Requests, self.clone().tick());
        }
        state
    }

    async fn tick(self: Arc<Self>) {
        loop {
            self.tasks.sleep(TARGET_WAIT / 2).await;
            let (mut state, now) = (self.state.lock(), self.tasks.now());
            state.is_stalled = (self.is_stalled)();
            state.tickets.handle_tick(now);
            if !state.is_stalled && state.tickets.is_behind(now) {
                self.scheduler.note_wait(LONGEST_WAIT);
            }
            self.call(&mut state);
            if state.tickets.is_idle(now) {
                state.tickets.forget();
                state.listening.clear();
                return self.is_active.store(false, Relaxed);
            }
        }
    }

    fn load(&self, state: &State) -> Load {
        let ((slices, tenants), wakes) = (self.scheduler.cpu.waiting(), self.wakes.load(Relaxed));
        Load { slices, tenants, wakes, is_stalled: state.is_stalled }
    }

    fn call(&self, state: &mut State) {
        let (load, now) = (self.load(state), self.tasks.now());
        while let Some(door) = state.tickets.call_next(load, now) {
            state.listening.remove(&door);
        }
    }
}

impl Seat<'_> {
    /// Whose turn on the CPU it waits for, if not that of its own `account`.
    pub fn shared_account(&self, account: &Account) -> Option<Account> {
        let oldest = || DatabaseName::internal("oldest");
        match self.reason {
            Reason::Newcomer | Reason::Fair => None,
            Reason::OldestOfItsTenant => {
                Some(Account { tenant: account.tenant.clone(), database: oldest() })
            }
            Reason::Oldest => Some(Account::own(&oldest())),
        }
    }

    pub fn begin(&self) {
        self.queue.state.lock().tickets.handle_begun(self.id);
    }
}

impl Drop for Seat<'_> {
    fn drop(&mut self) {
        let mut state = self.queue.state.lock();
        state.tickets.handle_ended(self.id);
        if state.tickets.has_room_for_several(self.queue.load(&state)) {
            self.queue.call(&mut state);
        }
    }
}

impl Drop for Waking {
    fn drop(&mut self) {
        let mut waking = self.0.waking.lock();
        if let Some((tenant, wakes @ 2..)) = waking.remove_entry(&self.1) {
            waking.insert(tenant, wakes - 1);
        }
        self.0.wakes.store(waking.len(), Relaxed);
    }
}
