//! Runs a node's [`CpuQueue`]: each poll of a request's future is one slice, and needs a turn.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use parking_lot::{Mutex, MutexGuard};
use pin_project_lite::pin_project;
use roost_protocol::scheduler::cpu::CpuQueue;
use roost_protocol::scheduler::tuning::cpu::SLICE;
use roost_protocol::scheduler::{Account, End};

use super::CpuMeter;
use super::handoff::Handoff;
use crate::runtime::tasks::Tasks;
use crate::world::{Instant, Runtime};

type Queue = CpuQueue<Handoff<Turn>>;

pub(crate) struct Cpu {
    /// The node's and not a term's, or refunds would be lost with it.
    tasks: Tasks,
    meter: Arc<CpuMeter>,
    queue: Mutex<Queue>,
    is_crowded: AtomicBool,
}

/// The right to run one slice. It must be used at once, or dropped.
#[derive(Default)]
pub(crate) struct Turn {
    /// One that did not have to wait has nothing reserved.
    reserved: Option<(Arc<Cpu>, Duration)>,
}

impl Cpu {
    pub fn new(tasks: Tasks, meter: Arc<CpuMeter>, threads: usize) -> Arc<Self> {
        Arc::new(Self {
            tasks,
            meter,
            queue: Mutex::new(CpuQueue::new(threads)),
            is_crowded: false.into(),
        })
    }

    /// Waits for a request's first turn, at that `end` of its account's line.
    pub async fn turn(self: &Arc<Self>, account: &Account, end: End) -> Turn {
        self.turn_of(account, account, end).await
    }

    /// The same, in the line of a `payer` that need not be its own account.
    pub async fn turn_of(self: &Arc<Self>, payer: &Account, account: &Account, end: End) -> Turn {
        match self.queue_unless_free(payer, account, end) {
            Some(queued) => queued.await.expect("a waiter is dropped only once it is gone"),
            None => Turn::default(),
        }
    }

    /// Polls `work` in the `first` turn, and then in others. Adds the time that it takes to `used`,
    /// and the time for which it waits for those to `waited`.
    pub fn run<'a, W: Future>(
        self: &'a Arc<Self>,
        account: &'a Account,
        first: Turn,
        used: &'a mut Duration,
        waited: &'a mut Duration,
        work: W,
    ) -> InTurns<'a, W> {
        InTurns {
            work,
            cpu: self,
            account,
            used,
            waited,
            first: Some(first),
            queued: None,
            was_blocked: false,
        }
    }

    /// How many slices wait for their turns, and of how many tenants.
    pub fn waiting(&self) -> (usize, usize) {
        self.queue.lock().waiting()
    }

    /// See [`CpuQueue::is_crowded`].
    pub fn is_crowded(&self) -> bool {
        self.is_crowded.load(Relaxed)
    }

    fn queue_unless_free(
        self: &Arc<Self>,
        payer: &Account,
        account: &Account,
        end: End,
    ) -> Option<oneshot::Receiver<Turn>> {
        if self.queue.lock().is_free() {
            return None;
        }
        let (expected, (handoff, queued)) = (self.meter.usual_slice(account), Handoff::new());
        let mut queue = self.queue.lock();
        queue.push(payer, end, expected, handoff);
        self.give_turns(queue);
        Some(queued)
    }

    fn end_turn(self: &Arc<Self>, mut turn: Turn, account: &Account, took: Duration) {
        self.meter.record(account, took);
        let reserved = turn.reserved.take().map_or(Duration::ZERO, |(_, time)| time);
        let mut queue = self.queue.lock();
        let refund = queue.handle_ran(account, reserved, took);
        self.give_turns(queue);
        if let Some(time) = refund {
            let cpu = self.clone();
            self.tasks.spawn(Runtime::Requests, async move {
                // Behind the tasks that are ready, and a look at the sockets.
                cpu.tasks.yield_now().await;
                cpu.refund(time);
            });
        }
    }

    fn refund(self: &Arc<Self>, time: Duration) {
        let mut queue = self.queue.lock();
        queue.handle_refund(time);
        self.give_turns(queue);
    }

    fn give_turns(self: &Arc<Self>, mut queue: MutexGuard<'_, Queue>) {
        let due: Vec<_> = std::iter::from_fn(|| queue.next_turn()).collect();
        self.is_crowded.store(queue.is_crowded(|| self.tasks.now()), Relaxed);
        drop(queue);
        for (handoff, time) in due {
            handoff.give(Turn { reserved: Some((self.clone(), time)) });
        }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        if let Some((cpu, time)) = self.reserved.take() {
            cpu.refund(time);
        }
    }
}

pin_project! {
    pub(crate) struct InTurns<'a, W> {
        #[pin]
        work: W,
        cpu: &'a Arc<Cpu>,
        account: &'a Account,
        used: &'a mut Duration,
        waited: &'a mut Duration,
        first: Option<Turn>,
        queued: Option<(oneshot::Receiver<Turn>, Instant)>,
        // Its last slice ended early, to wait for a page or the writer's turn.
        was_blocked: bool,
    }
}

impl<W: Future> Future for InTurns<'_, W> {
    type Output = W::Output;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<W::Output> {
        let this = self.project();
        let may_overdraw = || *this.was_blocked && this.cpu.queue.lock().allows_overdraft();
        if this.first.is_none() && this.queued.is_none() && !may_overdraw() {
            let queued = this.cpu.queue_unless_free(this.account, this.account, End::Front);
            *this.queued = queued.map(|queued| (queued, this.cpu.tasks.now()));
        }
        let turn = match this.queued {
            Some((queued, since)) => {
                let turn = ready!(queued.poll_unpin(context)).expect("its waiter is not gone");
                **this.waited += this.cpu.tasks.now() - *since;
                turn
            }
            None => this.first.take().unwrap_or_default(),
        };
        *this.queued = None;

        let began = this.cpu.tasks.stopwatch();
        let polled = this.work.poll(context);
        let took = this.cpu.tasks.stopwatch().saturating_sub(began);
        **this.used += took;
        *this.was_blocked = took < SLICE;
        this.cpu.end_turn(turn, this.account, took);
        polled
    }
}
