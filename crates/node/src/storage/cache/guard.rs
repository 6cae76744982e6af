//! Keeps a bad disk from holding anything up: a time limit on each operation, and a
//! [circuit breaker](roost_protocol::breaker).

use std::io;
use std::pin::pin;

use parking_lot::Mutex;
use roost_breaks::broken;
use roost_protocol::breaker::{Breaker, Outcome, QUICK};

use crate::runtime::tasks::Tasks;

/// Reads and writes each have their own, because a disk that is full can still be read.
pub(super) struct Guard {
    operations: &'static str,
    tasks: Tasks,
    breaker: Mutex<Breaker>,
}

impl Guard {
    pub fn new(operations: &'static str, tasks: Tasks) -> Self {
        Self { operations, tasks, breaker: Mutex::default() }
    }

    pub fn is_bypassed(&self) -> bool {
        self.breaker.lock().is_open()
    }

    pub fn would_admit(&self) -> bool {
        self.breaker.lock().would_admit(self.tasks.now())
    }

    /// `None` if the operation was not begun, failed, or was given up.
    ///
    /// It is late only if it is still unfinished when its timer is noticed. A clock would also
    /// count the time that this task waits for a busy thread, and blame the disk for it.
    pub async fn run<T>(&self, operation: impl Future<Output = io::Result<T>>) -> Option<T> {
        if broken!(TheDiskIsWaitedFor) {
            return operation.await.ok();
        }
        let limit = self.breaker.lock().admit(self.tasks.now())?;
        let (mut operation, mut success) = (pin!(operation), Outcome::Quick);
        let mut result = self.tasks.within(QUICK, &mut operation).await;
        if result.is_none() && limit > QUICK {
            success = Outcome::SlowSince(self.tasks.now());
            result = self.tasks.within(limit - QUICK, operation).await;
        }
        match &result {
            Some(Ok(_)) => self.record(success, &"it is slow"),
            Some(Err(error)) => self.record(Outcome::Failed, error),
            None => self.record(Outcome::Failed, &"it does not answer"),
        }
        result?.ok()
    }

    fn record(&self, outcome: Outcome, why: &dyn std::fmt::Display) {
        let (operations, breaker) = (self.operations, &mut *self.breaker.lock());
        let was_open = breaker.is_open();
        breaker.handle_outcome(outcome, self.tasks.now());
        match (was_open, breaker.is_open()) {
            (false, true) => tracing::warn!(operations, %why, "going on without the cache's disk"),
            (true, false) => tracing::info!(operations, "using the cache's disk again"),
            _ => {}
        }
    }
}
