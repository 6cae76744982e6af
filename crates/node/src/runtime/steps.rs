//! Where the time of a claim or a seal went, for the log.

use std::fmt;
use std::time::Duration;

use super::tasks::Tasks;
use crate::world::Instant;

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

/// Such as `record:98,swap:131`, in milliseconds.
impl fmt::Display for Steps<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (index, (step, took)) in self.took.iter().enumerate() {
            write!(f, "{}{step}:{}", if index > 0 { "," } else { "" }, took.as_millis())?;
        }
        Ok(())
    }
}
