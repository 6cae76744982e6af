//! Runs a node's [`OffloadQueue`].

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roost_protocol::scheduler::cpu::OffloadQueue;
use roost_protocol::scheduler::{Account, Waiter};

use super::CpuMeter;
use crate::runtime::tasks::Tasks;
use crate::world::Instant;

pub(crate) struct OffloadThreads {
    tasks: Tasks,
    meter: Arc<CpuMeter>,
    queue: Mutex<OffloadQueue<Slice>>,
}

pub(crate) struct OneRequest<'a> {
    threads: &'a Arc<OffloadThreads>,
    pub(super) account: &'a Account,
    times: Arc<Mutex<Times>>,
}

#[derive(Default)]
struct Times {
    ran: Duration,
    waited: Duration,
    /// Of the slice that is in line, if there is one.
    queued: Option<Instant>,
    preempted: Duration,
}

impl Times {
    fn end_wait(&mut self, now: Instant) {
        self.waited += self.queued.take().map_or(Duration::ZERO, |since| now - since);
    }
}

impl OneRequest<'_> {
    pub(super) fn ran(&self) -> Duration {
        self.times.lock().ran
    }

    pub(super) fn waited(&self) -> Duration {
        let Times { waited, queued, .. } = *self.times.lock();
        waited + queued.map_or(Duration::ZERO, |since| self.threads.tasks.now() - since)
    }
}

impl roost_engine::Offload for OneRequest<'_> {
    fn offload(&self, work: Box<dyn FnOnce() + Send>) {
        self.times.lock().queued = Some(self.threads.tasks.now());
        let slice = Slice { work, times: self.times.clone() };
        self.threads.queue.lock().push(self.account, slice);
        self.threads.begin_slices();
    }

    fn take_preempted(&self) -> Duration {
        std::mem::take(&mut self.times.lock().preempted)
    }
}

struct Slice {
    work: Box<dyn FnOnce() + Send>,
    /// Its request's.
    times: Arc<Mutex<Times>>,
}

impl Waiter for Slice {
    /// One whose request has gone returns at once.
    fn is_gone(&self) -> bool {
        false
    }
}

impl OffloadThreads {
    pub fn new(tasks: Tasks, meter: Arc<CpuMeter>, at_once: usize) -> Arc<Self> {
        Arc::new(Self { tasks, meter, queue: Mutex::new(OffloadQueue::new(at_once)) })
    }

    /// Where the engine should send slices that are to be charged to `account`.
    pub fn of<'a>(self: &'a Arc<Self>, account: &'a Account) -> OneRequest<'a> {
        OneRequest { threads: self, account, times: Arc::default() }
    }

    /// Returns for how long `work` lost its processor to SQL on the request threads. What other
    /// processes take is not counted, or a machine that is always busy could never stop a runaway for good.
    fn run_preemptible(&self, work: impl FnOnce()) -> Duration {
        let read = || {
            let had = self.tasks.thread_time()?;
            Some((self.tasks.stopwatch().saturating_sub(had), self.meter.on_request_threads()))
        };
        let before = read();
        work();
        before.zip(read()).map_or(Duration::ZERO, |(before, after)| {
            after.0.saturating_sub(before.0).min(after.1.saturating_sub(before.1))
        })
    }

    pub(super) fn begin_slices(self: &Arc<Self>) {
        let next_turn = || self.queue.lock().next_turn(self.tasks.now());
        while let Some((id, account, Slice { work, times })) = next_turn() {
            let threads = self.clone();
            times.lock().end_wait(self.tasks.now());
            self.tasks.offload(Box::new(move || {
                let began = threads.tasks.stopwatch();
                let lost = threads.run_preemptible(work);
                let took = threads.tasks.stopwatch().saturating_sub(began);
                let mut times = times.lock();
                (times.ran, times.preempted) = (times.ran + took, times.preempted + lost);
                drop(times);
                threads.meter.record_offloaded(&account, took);
                threads.queue.lock().handle_ran(id, &account, took);
                threads.begin_slices();
            }));
        }
    }
}
