//! The bounds on what a node takes on, past which it refuses requests and keeps working.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use roost_format::DatabaseName;
use roost_protocol::overload::refusal_held;
use roost_protocol::window;
use tokio::sync::Notify;

use super::Shares;
use crate::request::Failure;
use crate::runtime::tasks::{Tasks, until};
use crate::world::Instant;

/// What the requests that are waiting, in one place, may hold between them.
const MAX_HELD_BYTES: usize = 256 << 20;
/// The same for one database, so that it cannot get the others refused.
const MAX_HELD_BYTES_PER_DATABASE: usize = MAX_HELD_BYTES / 2;
/// What a waiting request holds besides its body.
const REQUEST_BYTES: usize = 6 << 10;

/// Counts the requests that are inside.
#[derive(Default)]
pub(crate) struct Admission {
    held_bytes: AtomicUsize,
    shares: Shares,
    closed: AtomicBool,
    emptied: Notify,
}

pub(crate) struct Ticket<'a> {
    admission: &'a Admission,
    name: &'a DatabaseName,
    bytes: usize,
    /// Its database has more inside than any window would hold back.
    pub is_in_a_crowd: bool,
}

impl Admission {
    pub fn admit<'a>(
        &'a self,
        name: &'a DatabaseName,
        body_bytes: usize,
    ) -> Result<Ticket<'a>, Failure> {
        let bytes = REQUEST_BYTES + body_bytes;
        let held = self.held_bytes.fetch_add(bytes, Ordering::SeqCst);
        let share = self.shares.add(name, bytes);
        let is_in_a_crowd = share > window::NARROWEST * REQUEST_BYTES;
        let ticket = Ticket { admission: self, name, bytes, is_in_a_crowd };
        if share > MAX_HELD_BYTES_PER_DATABASE {
            return Err(Failure::overloaded("Too many requests are waiting for this database"));
        }
        if held > MAX_HELD_BYTES {
            return Err(Failure::overloaded("Too many requests are waiting at the node"));
        }
        Ok(ticket)
    }

    pub fn is_closed(&self) -> bool {
        self.closed.load(Ordering::SeqCst)
    }

    /// Returns once nothing is inside.
    pub async fn close(&self) {
        self.closed.store(true, Ordering::SeqCst);
        until(&self.emptied, || (self.held_bytes.load(Ordering::SeqCst) == 0).then_some(())).await;
    }
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        self.admission.shares.remove(self.name, self.bytes);
        let held = self.admission.held_bytes.fetch_sub(self.bytes, Ordering::SeqCst);
        if held == self.bytes && self.admission.is_closed() {
            self.admission.emptied.notify_waiters();
        }
    }
}

/// Counts the refusals that are being held back.
#[derive(Default)]
pub(crate) struct Refusals(AtomicUsize);

impl Refusals {
    pub async fn hold(&self, tasks: &Tasks, arrived: Instant) {
        struct Counted<'a>(&'a AtomicUsize);
        impl Drop for Counted<'_> {
            fn drop(&mut self) {
                self.0.fetch_sub(1, Ordering::Relaxed);
            }
        }
        let (others, _counted) = (self.0.fetch_add(1, Ordering::Relaxed), Counted(&self.0));
        tasks.sleep(refusal_held(others, tasks.now() - arrived, tasks.random())).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_database_that_has_all_it_may_leaves_room_for_its_neighbours() {
        let admission = Admission::default();
        let [greedy, neighbour] = ["greedy", "neighbour"].map(|name| name.parse().unwrap());
        let tickets: Vec<_> =
            std::iter::from_fn(|| admission.admit(&greedy, 1 << 20).ok()).collect();
        assert!(admission.admit(&neighbour, 32 << 20).is_ok());
        drop(tickets);
        assert!(admission.admit(&greedy, 32 << 20).is_ok());
    }
}
