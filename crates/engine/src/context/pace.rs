//! Makes long SQL share its thread and then leave it, and stops SQL that runs too long.
//!
//! SQLite is [patched](roost_sqlite) to call back after a fixed amount of work, wherever that is done:
//! in its virtual machine, inside a function such as `LIKE`, in a full-text search or in the compiler.
//! That does not depend on knowing which loops are slow, since all of those parts' loops count their laps.
//! What is not counted, such as a copy, takes time in proportion to the size of a value. So the time
//! between two ticks is short while values are small, and a request that has a large one is offloaded at once.

use std::ffi::c_int;
use std::time::Duration;

use roost_protocol::scheduler::tuning::cpu::{OFFLOADED_SLICE, OFFLOADED_SLICE_STUCK, SLICE};

use crate::error::ExecuteError;
use crate::fiber;
use crate::pages::View;

/// Few ticks are this short. Counting each as at least this makes SQL yield and end, always at the
/// same steps, where the clock stands still while code runs, as it does in a simulation.
const SHORTEST_TICK: Duration = Duration::from_micros(2);
/// An unhurried statement has this many times the usual time.
const LEISURE: u32 = 360;

/// Its clock stops while the request waits.
#[derive(Default)]
pub struct Pace {
    last_tick: Duration,
    slice_spent: Duration,
    statement_spent: Duration,
    request_spent: Duration,
    /// The present statement's.
    thread_waits: Duration,
}

impl Pace {
    /// Steps of SQLite's virtual machine, or other work that is worth as much.
    pub const STEPS_PER_TICK: c_int = 250;

    pub fn new(view: &View) -> Self {
        Self { last_tick: running_clock(view), ..Self::default() }
    }

    /// It counts as a tick, so that a long run of short statements yields too.
    pub fn begin_statement(&mut self, view: &mut View) {
        self.tick(view);
        self.renew();
    }

    /// Gives the present statement all of its time again.
    pub fn renew(&mut self) {
        (self.statement_spent, self.thread_waits) = Default::default();
    }

    /// Returns whether the statement may go on.
    pub fn tick(&mut self, view: &mut View) -> bool {
        let now = running_clock(view);
        let spent = now.saturating_sub(self.last_tick).max(SHORTEST_TICK);
        self.last_tick = now;
        self.statement_spent += if view.is_unhurried { spent / LEISURE } else { spent };
        self.slice_spent += spent;
        // One long tick is likelier to mean a machine that is short of processors, unless it is very long.
        self.request_spent += spent.min(OFFLOADED_SLICE / 4);
        if self.request_spent >= OFFLOADED_SLICE || spent >= OFFLOADED_SLICE_STUCK {
            fiber::offload();
        }
        if fiber::is_cancelled() {
            view.fail(ExecuteError::Closed);
        }
        if self.slice_spent >= if fiber::is_offloaded() { OFFLOADED_SLICE } else { SLICE } {
            self.slice_spent = Duration::ZERO;
            self.thread_waits += share_thread(view);
            let preempted = fiber::take_preempted() / if view.is_unhurried { LEISURE } else { 1 };
            let preempted = preempted.min(self.statement_spent);
            self.statement_spent -= preempted;
            self.thread_waits += preempted;
            if self.is_crowded_out(view) && !view.is_unhurried {
                view.fail(ExecuteError::CrowdedOut);
            }
        }
        if fiber::is_crowded_out() {
            view.fail(ExecuteError::CrowdedOut);
        }
        view.failure().is_none() && !self.is_overdue(view)
    }

    pub fn statement_spent(&self) -> Duration {
        self.statement_spent
    }

    /// Only its own running time makes a statement a runaway, and fails it for good.
    pub fn is_overdue(&self, view: &View) -> bool {
        self.statement_spent >= view.shared().engine.limits.statement_time
    }

    /// Whether a statement that must stop should be abandoned wherever it is. That costs all that its
    /// connection has done, so unless the request has failed anyway, or is near its deadline, it first
    /// has a while to stop by itself.
    pub fn is_out_of_patience(&self, view: &View) -> bool {
        let limits = &view.shared().engine.limits;
        let is_past = |time, limit: Duration| time >= limit.saturating_add(limits.time_to_stop);
        view.failure().is_some()
            || is_past(self.statement_spent, limits.statement_time)
            || self.is_overdue(view) && is_past(self.queued_time(), limits.queued_statement_time)
    }

    /// Whether others' SQL has left it too little time to tell if it is a runaway.
    fn is_crowded_out(&self, view: &View) -> bool {
        let limits = &view.shared().engine.limits;
        self.queued_time() >= limits.queued_statement_time
            && self.thread_waits >= limits.thread_wait
            && !self.is_overdue(view)
    }

    fn queued_time(&self) -> Duration {
        self.statement_spent + self.thread_waits
    }
}

fn running_clock(view: &View) -> Duration {
    view.shared().engine.env.stopwatch().saturating_sub(fiber::waited())
}

/// Returns how long it was until the request had a thread again.
fn share_thread(view: &mut View) -> Duration {
    let waited_before = fiber::waited();
    if fiber::is_offloaded() {
        view.end_reservation();
    }
    // The queue tells of a closed database without the database's lock.
    if view.shared().turn.is_closed() {
        view.fail(ExecuteError::Closed);
    }
    if fiber::is_offloaded()
        && let Err(refusal) = fiber::may_keep_memory()
    {
        view.fail(refusal.into());
    }
    // A failure to wait is recorded in the view.
    let _ = view.wait(view.shared().engine.env.yield_now());
    fiber::waited() - waited_before
}
