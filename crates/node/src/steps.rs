//! Where the time of a claim or a seal went, for the log.

use std::fmt;
use std::time::Duration;

use crate::node::Shared;
use crate::world::Instant;

pub(crate) struct Steps<'a> {
    node: &'a Shared,
    last_ended: Instant,
    took: Vec<(&'static str, Duration)>,
}

impl<'a> Steps<'a> {
    pub fn begin(node: &'a Shared) -> Self {
        Self { node, last_ended: node.tasks.now(), took: Vec::new() }
    }

    pub fn end(&mut self, step: &'static str) {
        let now = self.node.tasks.now();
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
