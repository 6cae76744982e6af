//! Runs a node's [`OffloadQueue`].

use std::sync::Arc;

use parking_lot::Mutex;
use roost_protocol::scheduler::cpu::OffloadQueue;
use roost_protocol::scheduler::{Account, Waiter};

use super::CpuMeter;
use crate::runtime::tasks::Tasks;

pub(crate) struct OffloadThreads {
    tasks: Tasks,
    meter: Arc<CpuMeter>,
    queue: Mutex<OffloadQueue<Slice>>,
}

struct Slice(Box<dyn FnOnce() + Send>);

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
    pub fn of<'a>(self: &'a Arc<Self>, account: &'a Account) -> impl roost_engine::Offload + 'a {
        move |work| {
            self.queue.lock().push(account, Slice(work));
            self.begin_slices();
        }
    }

    pub(super) fn begin_slices(self: &Arc<Self>) {
        let next_turn = || self.queue.lock().next_turn(self.tasks.now());
        while let Some((id, account, Slice(work))) = next_turn() {
            let threads = self.clone();
            self.tasks.offload(Box::new(move || {
                let began = threads.tasks.stopwatch();
                work();
                let took = threads.tasks.stopwatch().saturating_sub(began);
                threads.meter.record_offloaded(&account, took);
                threads.queue.lock().handle_ran(id, &account, took);
                threads.begin_slices();
            }));
        }
    }
}
