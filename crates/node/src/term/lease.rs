//! A term's lease. Peers seal only after it has stood still for a whole lease, so a recent renewal
//! proves that nobody else serves this term's entities.

use std::time::Duration;

use parking_lot::Mutex;
use roost_format::{Stored, TermRecord, keys};
use tokio::sync::Notify;

use crate::store::{Store, Written};
use crate::tasks::{Tasks, until};
use crate::world::{Condition, Instant, Lane, Version};

pub(crate) struct Lease {
    tasks: Tasks,
    length: Duration,
    /// When the newest renewal that won was first sent.
    proof: Mutex<Option<Instant>>,
    renewed: Notify,
}

impl Lease {
    pub fn new(tasks: Tasks, length: Duration) -> Self {
        Self { tasks, length, proof: Mutex::default(), renewed: Notify::new() }
    }

    /// Returns when the term has been sealed.
    pub async fn keep(&self, store: &Store, mut record: TermRecord, mut version: Version) {
        let key = keys::term(record.member.term);
        loop {
            let sent = self.tasks.now();
            record.revision += 1;
            match store.write(Lane::Log, &key, record.encode(), Condition::Matches(version)).await {
                Written::Won(won) => version = won,
                Written::Lost => return,
            }
            *self.proof.lock() = Some(sent);
            self.renewed.notify_waiters();
            self.tasks.sleep((sent + self.length * 3 / 10) - self.tasks.now()).await;
        }
    }

    pub fn is_proven(&self) -> bool {
        // A tenth is left for clocks that run at different rates.
        self.proof.lock().is_some_and(|sent| self.tasks.now() - sent < self.length * 9 / 10)
    }

    pub async fn proven(&self) {
        until(&self.renewed, || self.is_proven().then_some(())).await;
    }

    pub async fn proven_after(&self, moment: Instant) {
        until(&self.renewed, || self.proof.lock().filter(|&sent| sent > moment)).await;
    }

    pub fn give_up(&self) {
        *self.proof.lock() = None;
    }
}
