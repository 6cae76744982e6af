//! Runs a node's [`Reruns`](cpu::Reruns).

use std::time::Duration;

use parking_lot::Mutex;
use roost_engine::Offload;
use roost_protocol::scheduler::cpu::{self, Attempt, Had};
use tokio::sync::Notify;

use super::offload::OneRequest;
use crate::runtime::tasks::{Tasks, until};
use crate::world::Instant;

pub(crate) struct Reruns {
    tasks: Tasks,
    state: Mutex<cpu::Reruns>,
    place_freed: Notify,
}

/// One attempt at a request. Unless it is [finished](Self::finish), it has been dropped.
pub(crate) struct Run<'a> {
    pub slices: Slices<'a>,
    /// Its time on the request threads.
    pub used: Duration,
    /// For turns on them, once it had begun.
    pub waited: Duration,
    is_finished: bool,
}

/// The offload threads, for as long as the attempt may have them.
pub(crate) struct Slices<'a> {
    reruns: &'a Reruns,
    attempt: Mutex<Attempt>,
    threads: OneRequest<'a>,
}

impl Reruns {
    pub fn new(tasks: Tasks, threads: usize) -> Self {
        Self { tasks, state: Mutex::new(cpu::Reruns::new(threads)), place_freed: Notify::new() }
    }

    pub fn begin<'a>(&'a self, threads: OneRequest<'a>, read_only: bool, hash: u64) -> Run<'a> {
        let sender = (threads.account.clone(), read_only);
        self.resume(threads, Attempt::new(sender, hash, self.tasks.now()))
    }

    pub fn resume<'a>(&'a self, threads: OneRequest<'a>, attempt: Attempt) -> Run<'a> {
        let attempt = Mutex::new(attempt);
        Run {
            slices: Slices { reruns: self, attempt, threads },
            used: Duration::ZERO,
            waited: Duration::ZERO,
            is_finished: false,
        }
    }
}

impl Run<'_> {
    /// False if its body is a rerun's, and it has found no place within `wait`.
    pub async fn admit(&mut self, wait: Duration) -> bool {
        let (Reruns { tasks, state, place_freed }, attempt) =
            (self.slices.reruns, self.slices.attempt.get_mut());
        state.lock().recognise(attempt, tasks.now());
        if !attempt.lacks_place() {
            return true;
        }
        let place = until(place_freed, || state.lock().admit(attempt, tasks.now()).then_some(()));
        Box::pin(tasks.within(wait, place)).await.is_some()
    }

    /// For another task to [resume](Reruns::resume), after which this one is finished. `None` for a rerun,
    /// whose place only one of them could give back.
    pub fn transferable(&mut self) -> Option<Attempt> {
        let attempt = self.slices.attempt.get_mut();
        (!attempt.has_place()).then(|| attempt.clone())
    }

    /// It has had an answer that its client need not ask for again.
    pub fn finish(mut self) {
        self.is_finished = true;
    }

    /// It is refused. If that is for want of a place, this takes a random time, so that a crowd comes back spread out.
    pub async fn refuse(mut self, deadline: Instant) {
        let (Reruns { tasks, state, .. }, pauses) =
            (self.slices.reruns, self.slices.attempt.get_mut().lacks_place());
        drop(self);
        if pauses {
            let longest = (2 * state.lock().pause()).min((deadline - tasks.now()) * 3 / 4);
            tasks.sleep(longest.mul_f64(tasks.random() as f64 / u64::MAX as f64)).await;
        }
    }
}

impl Offload for Slices<'_> {
    fn offload(&self, slice: Box<dyn FnOnce() + Send>) {
        self.threads.offload(slice);
    }

    fn take_preempted(&self) -> Duration {
        self.threads.take_preempted()
    }

    fn is_crowded_out(&self) -> bool {
        let Reruns { tasks, state, .. } = self.reruns;
        !state.lock().may_go_on(&mut self.attempt.lock(), self.threads.ran(), tasks.now())
    }
}

impl Drop for Run<'_> {
    fn drop(&mut self) {
        let (Reruns { tasks, state, place_freed }, attempt) =
            (self.slices.reruns, self.slices.attempt.get_mut());
        let (offloaded, waited) =
            (self.slices.threads.ran(), self.waited + self.slices.threads.waited());
        let had = Had { on_request_threads: self.used, offloaded, waited };
        if !self.is_finished {
            state.lock().handle_dropped(attempt, had, tasks.now());
        } else if attempt.has_place() || !had.offloaded.is_zero() {
            state.lock().handle_finished(attempt, had, tasks.now());
        }
        if attempt.has_place() {
            place_freed.notify_waiters();
        }
    }
}
