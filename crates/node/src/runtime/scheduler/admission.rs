//! The bounds on what a node takes on, past which it refuses requests and keeps working.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use roost_engine::Course;
use roost_memory::tuning::REQUEST_BYTES;
use roost_memory::{Charge, Holder, OverShare};
use tokio::sync::Notify;

use crate::runtime::tasks::{Tasks, until};

/// Counts the requests that are inside.
#[derive(Default)]
pub(crate) struct Admission {
    inside: AtomicUsize,
    closed: AtomicBool,
    emptied: Notify,
}

pub(crate) struct Inside<'a> {
    admission: &'a Admission,
    pub memory: Charge,
}

impl Admission {
    /// Refuses only for want of memory. The request is charged `beside_bytes` already.
    pub async fn admit(
        &self,
        tasks: &Tasks,
        holder: &Holder,
        body_bytes: usize,
        beside_bytes: usize,
    ) -> Result<Inside<'_>, OverShare> {
        self.admit_sql(tasks, holder, Course::New, body_bytes, beside_bytes).await
    }

    /// The same for a request that may be a step of a transaction.
    pub async fn admit_sql(
        &self,
        tasks: &Tasks,
        holder: &Holder,
        course: Course,
        body_bytes: usize,
        beside_bytes: usize,
    ) -> Result<Inside<'_>, OverShare> {
        let try_charge = if course == Course::Step {
            Holder::try_charge_step
        } else {
            Holder::try_charge_arrival
        };
        let memory = match try_charge(holder, REQUEST_BYTES + body_bytes, beside_bytes) {
            Ok(memory) => memory,
            Err(refusal) => {
                Box::pin(holder.wait_if_owed(refusal, |time| tasks.sleep(time))).await?
            }
        };
        Ok(self.enter(memory))
    }

    /// For a request that has been granted its `memory` already.
    pub fn enter(&self, memory: Charge) -> Inside<'_> {
        self.inside.fetch_add(1, Ordering::SeqCst);
        Inside { admission: self, memory }
    }

    pub fn is_closed(&self) -> bool {
        self.closed.load(Ordering::SeqCst)
    }

    /// Returns once nothing is inside.
    pub async fn close(&self) {
        self.closed.store(true, Ordering::SeqCst);
        until(&self.emptied, || (self.inside.load(Ordering::SeqCst) == 0).then_some(())).await;
    }
}

impl Drop for Inside<'_> {
    fn drop(&mut self) {
        let was_last = self.admission.inside.fetch_sub(1, Ordering::SeqCst) == 1;
        if was_last && self.admission.is_closed() {
            self.admission.emptied.notify_waiters();
        }
    }
}
