//! The bounds on what a node takes on, so that past its capacity it refuses early and keeps working.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering};
use std::time::Duration;

use roost_protocol::overload::Overload;
use tokio::sync::Notify;

use crate::node::Shared;
use crate::request::Failure;
use crate::tasks::until;

const SAMPLE_EVERY: Duration = Duration::from_millis(50);
/// What the requests that are waiting, in one place, may hold between them.
const MAX_HELD_BYTES: usize = 256 << 20;
/// What a waiting request holds besides its body.
const REQUEST_BYTES: usize = 8 << 10;

/// Counts the requests that are inside.
#[derive(Default)]
pub(crate) struct Admission {
    held_bytes: AtomicUsize,
    closed: AtomicBool,
    emptied: Notify,
}

pub(crate) struct Ticket<'a> {
    admission: &'a Admission,
    bytes: usize,
}

impl Admission {
    pub fn admit(&self, body_bytes: usize) -> Result<Ticket<'_>, Failure> {
        let bytes = REQUEST_BYTES + body_bytes;
        let held = self.held_bytes.fetch_add(bytes, Ordering::SeqCst);
        let ticket = Ticket { admission: self, bytes };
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
        let held = self.admission.held_bytes.fetch_sub(self.bytes, Ordering::SeqCst);
        if held == self.bytes && self.admission.is_closed() {
            self.admission.emptied.notify_waiters();
        }
    }
}

/// Turns away a part of all new requests while the threads that run them are behind.
#[derive(Default)]
pub(crate) struct Shedder {
    /// Out of 2^32.
    refused: AtomicU32,
    arrivals: AtomicU32,
}

impl Shedder {
    pub fn admit(&self) -> Result<(), Failure> {
        let refused = self.refused.load(Ordering::Relaxed);
        // Steps of the golden ratio spread the refusals evenly over the arrivals.
        if refused > 0 && self.arrivals.fetch_add(0x9e37_79b9, Ordering::Relaxed) < refused {
            return Err(Failure::overloaded("The node has more work than it can do"));
        }
        Ok(())
    }

    pub fn is_refusing(&self) -> bool {
        self.refused.load(Ordering::Relaxed) > 0
    }
}

pub(crate) async fn measure_lag(node: Arc<Shared>) {
    let mut overload = Overload::default();
    loop {
        let due = node.tasks.now() + SAMPLE_EVERY;
        node.tasks.sleep(SAMPLE_EVERY).await;
        overload.handle_lag(node.tasks.now() - due);
        let refused = (1.0 - overload.admitted()) * f64::from(u32::MAX);
        node.shedder.refused.store(refused as u32, Ordering::Relaxed);
    }
}
