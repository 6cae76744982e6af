//! Where the time of a claim, a seal or a request went, for the log.

use std::fmt;
use std::time::Duration;

use super::tasks::Tasks;
use crate::world::Instant;

/// A prime, so that it does not fall in with the ticks of a coarse clock.
const ONE_REQUEST_IN: u32 = 31;

pub(crate) struct Steps<'a> {
    tasks: &'a Tasks,
    last_ended: Instant,
    took: Vec<(&'static str, Duration)>,
}

impl<'a> Steps<'a> {
    pub fn begin(tasks: &'a Tasks) -> Self {
        Self { tasks, last_ended: tasks.now(), took: Vec::new() }
    }

    pub fn end(&mut self, step: &'static str) {
        let now = self.tasks.now();
        self.took.push((step, now - std::mem::replace(&mut self.last_ended, now)));
    }
}

/// Such as `record:98.20,swap:131.05`, in milliseconds.
impl fmt::Display for Steps<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (index, (step, took)) in self.took.iter().enumerate() {
            let (comma, ms) = (if index > 0 { "," } else { "" }, took.as_secs_f64() * 1e3);
            write!(f, "{comma}{step}:{ms:.2}")?;
        }
        Ok(())
    }
}

/// The steps of a few requests, while `ROOST_LOG` has `requests=trace`. `tests/ceilings/phases.py` sums them up.
pub(crate) struct Sample<'a>(Option<Box<Steps<'a>>>);

impl<'a> Sample<'a> {
    pub fn draw(tasks: &'a Tasks, arrived: Instant) -> Self {
        let is_drawn = arrived.since_origin().subsec_nanos().is_multiple_of(ONE_REQUEST_IN)
            && tracing::enabled!(target: "requests", tracing::Level::TRACE);
        Self(is_drawn.then(|| Box::new(Steps::begin(tasks))))
    }

    pub fn end(&mut self, step: &'static str) {
        self.0.iter_mut().for_each(|steps| steps.end(step));
    }

    pub fn log(self, database: &str, committed: bool, cpu: Duration) {
        if let Some(steps) = self.0 {
            tracing::trace!(target: "requests", %database, committed, cpu_us = cpu.as_micros(), ms = %steps, "served");
        }
    }
}
