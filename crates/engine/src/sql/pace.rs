//! Makes long SQL share its thread, and stops SQL that runs too long.

use std::ffi::c_int;
use std::time::Duration;

use crate::ExecuteError;
use crate::pages::View;

/// Between half a millisecond and one of ordinary SQL.
const TICKS_PER_SLICE: u32 = 20;
/// No slice is this short. Counting each as at least this ends an endless statement even where the
/// clock stands still while code runs, as it does in a simulation.
const SHORTEST_SLICE: Duration = Duration::from_micros(50);

/// Work is counted in steps of SQLite's virtual machine, so the same SQL always yields at the same points.
#[derive(Default)]
pub struct Pace {
    ticks: u32,
    /// How long the statement has run, not counting its first slice.
    spent: Duration,
    /// When the last slice ended, on a clock that stops while the request waits.
    slice_ended: Option<Duration>,
}

impl Pace {
    pub const STEPS_PER_TICK: c_int = 1000;

    pub fn begin_request(&mut self) {
        self.ticks = 0;
    }

    /// Starting a statement counts as a tick, so that a long run of short ones yields too.
    pub fn begin_statement(&mut self, view: &mut View) {
        self.reset_time();
        self.tick(view);
    }

    pub(super) fn reset_time(&mut self) {
        *self = Self { ticks: self.ticks, ..Self::default() };
    }

    /// Returns whether the statement may go on.
    pub fn tick(&mut self, view: &mut View) -> bool {
        self.ticks += 1;
        if self.ticks >= TICKS_PER_SLICE {
            self.ticks = 0;
            self.end_slice(view);
        }
        view.failure().is_none() && self.spent < view.shared().engine.limits.statement_time
    }

    fn end_slice(&mut self, view: &mut View) {
        let now = view.shared().engine.env.now().saturating_sub(view.waited());
        if let Some(began) = self.slice_ended.replace(now) {
            self.spent += now.saturating_sub(began).max(SHORTEST_SLICE);
        }
        // The semaphore tells of a closed database without its lock.
        if view.shared().turn.is_closed() {
            view.fail(ExecuteError::Closed);
        }
        // A failure to wait is recorded in the view.
        let _ = view.wait(view.shared().engine.env.yield_now());
    }
}
