//! How far a running load has got.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

/// Counts timed requests only.
#[derive(Debug, Default)]
pub struct Progress {
    due: AtomicU64,
    answered: AtomicU64,
    unanswered: AtomicU64,
    stopped: AtomicBool,
}

impl Progress {
    pub fn answered(&self) -> u64 {
        self.answered.load(Relaxed)
    }

    pub fn unanswered(&self) -> u64 {
        self.unanswered.load(Relaxed)
    }

    pub fn outstanding(&self) -> u64 {
        let ended = self.answered() + self.unanswered();
        self.due.load(Relaxed).saturating_sub(ended)
    }

    /// Makes the load end soon, with an error and no history.
    pub fn stop(&self) {
        self.stopped.store(true, Relaxed);
    }

    pub(super) fn is_stopped(&self) -> bool {
        self.stopped.load(Relaxed)
    }

    pub(super) fn count_due(&self) {
        self.due.fetch_add(1, Relaxed);
    }

    pub(super) fn count_end(&self, answered: bool) {
        if answered { &self.answered } else { &self.unanswered }.fetch_add(1, Relaxed);
    }
}
