//! Where requests wait when there are more than can be run. See `docs/internals/scheduler.md`.
//!
//! The decisions are made by the state machines of [`roost_protocol::scheduler`], which this runs.
//! At the owner, every slice of SQL takes its turn on the request threads ([`Cpu`]) or the offload
//! threads ([`OffloadThreads`]). An account that has to wait long for those is held back at the node
//! that took its request ([`Hall`]), until its ticket is called ([`Queue`]). Slow requests that were dropped run again a few at a time ([`Reruns`]).

mod admission;
mod cpu;
mod hall;
mod handoff;
mod lines;
mod load;
mod meter;
mod offload;
mod queue;
mod reruns;
mod semaphores;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use roost_protocol::scheduler::tuning::cpu::TARGET_WAIT;

pub(crate) use self::admission::{Admission, Inside};
use self::cpu::Cpu;
pub(crate) use self::cpu::Turn;
pub(crate) use self::hall::{Hall, Ticket};
pub(crate) use self::lines::{Begun, Lines};
pub(crate) use self::load::{CpuLoad, watch_load};
pub(crate) use self::meter::{CpuMeter, CpuUsage};
use self::offload::OffloadThreads;
pub(crate) use self::queue::{NeedsTicket, Queue, Seat};
use self::reruns::Reruns;
pub(crate) use self::reruns::Run;
pub(crate) use self::semaphores::{Permit, Semaphores};
use super::tasks::Tasks;

pub(crate) struct Scheduler {
    pub cpu: Arc<Cpu>,
    pub offload: Arc<OffloadThreads>,
    pub reruns: Reruns,
    load: Mutex<CpuLoad>,
    /// Since the load was last sampled.
    had_long_wait: AtomicBool,
    had_any_wait: AtomicBool,
    standstill: Mutex<Duration>,
}

impl Scheduler {
    pub fn new(tasks: &Tasks, meter: &Arc<CpuMeter>, threads: usize) -> Arc<Self> {
        Arc::new(Self {
            cpu: Cpu::new(tasks.clone(), meter.clone(), threads),
            offload: OffloadThreads::new(tasks.clone(), meter.clone(), threads),
            reruns: Reruns::new(tasks.clone(), threads),
            load: Mutex::default(),
            had_long_wait: AtomicBool::new(false),
            had_any_wait: AtomicBool::new(false),
            standstill: Mutex::default(),
        })
    }

    /// A call has waited this long for its first turn.
    pub fn note_wait(&self, waited: Duration) {
        self.had_any_wait.store(true, Ordering::Relaxed);
        if waited > TARGET_WAIT {
            self.had_long_wait.store(true, Ordering::Relaxed);
        }
    }

    pub fn load(&self) -> CpuLoad {
        *self.load.lock()
    }

    /// For how long the request threads have run nothing. Those that are only overloaded still run calls.
    pub fn standstill(&self) -> Duration {
        *self.standstill.lock()
    }

    /// Whether the node has been offered more than its request threads can do, for longer than a burst.
    pub fn is_overloaded(&self) -> bool {
        self.load() > CpuLoad::Normal
    }
}
