//! A cost for CPU. Without one, a node's code takes no time and no thread is ever busy.
//!
//! With one, each of a node's runtimes is a single thread that serves its tasks in order, and stays
//! busy after each poll for as long as that poll cost. Work is counted by readings of the node's
//! stopwatch, which SQL takes after every 250 steps. So a cost is the same on any machine.

use std::collections::VecDeque;
use std::time::Duration;

use roost_node::world::Runtime;

#[derive(Clone, Copy, Debug)]
pub struct CpuCost {
    /// Of running any task once. It stands for HTTP, the peers' protocol and system calls.
    pub per_poll: Duration,
    pub per_stopwatch_reading: Duration,
}

pub(crate) struct Cpu<T> {
    cost: CpuCost,
    stopwatch: Duration,
    /// What the polls on `requests` have cost.
    pub requests_busy: Duration,
    requests: Thread<T>,
    /// Offloaded SQL runs here too.
    background: Thread<T>,
}

pub(crate) struct Thread<T> {
    /// The id of the task that has it, or had it last if it is still busy with that.
    holder: Option<u64>,
    has_run: bool,
    waiting: VecDeque<(u64, T)>,
}

impl<T> Cpu<T> {
    pub fn new(cost: CpuCost, stopwatch: Duration) -> Self {
        let idle = || Thread { holder: None, has_run: false, waiting: VecDeque::new() };
        Self {
            cost,
            stopwatch,
            requests_busy: Duration::ZERO,
            requests: idle(),
            background: idle(),
        }
    }

    /// The log's thread has little to do, and a processor to itself.
    pub fn thread(&mut self, runtime: Option<Runtime>) -> Option<&mut Thread<T>> {
        match runtime? {
            Runtime::Requests => Some(&mut self.requests),
            Runtime::Background => Some(&mut self.background),
            Runtime::Log => None,
        }
    }

    pub fn read_stopwatch(&mut self) -> Duration {
        self.stopwatch += self.cost.per_stopwatch_reading;
        self.stopwatch
    }

    /// Adds the cost of a poll. Returns the time before that, for [`Self::time_since`].
    pub fn begin_poll(&mut self) -> Duration {
        let began = self.stopwatch;
        self.stopwatch += self.cost.per_poll;
        began
    }

    pub fn time_since(&self, began: Duration) -> Duration {
        self.stopwatch - began
    }
}

impl<T> Thread<T> {
    /// Whether the task may run now. If not, it is kept until its turn.
    pub fn take(&mut self, id: u64, task: T) -> bool {
        if self.has_run || self.holder.is_some_and(|holder| holder != id) {
            self.waiting.push_back((id, task));
            return false;
        }
        (self.holder, self.has_run) = (Some(id), true);
        true
    }

    /// Returns the task that has the thread next.
    pub fn release(&mut self) -> Option<T> {
        let (id, task) = self.waiting.pop_front().unzip();
        (self.holder, self.has_run) = (id, false);
        task
    }
}
