//! The bounds on what a node takes on, so that past its capacity it refuses early and keeps working.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering};
use std::time::Duration;

use roost_protocol::overload::Overload;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use crate::node::Shared;
use crate::request::Failure;
use crate::tasks::until;

const SAMPLE_EVERY: Duration = Duration::from_millis(50);
/// What the requests that are waiting, in one place, may hold between them.
const MAX_HELD_BYTES: usize = 256 << 20;
/// What a waiting request holds besides its body.
const REQUEST_BYTES: usize = 6 << 10;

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

/// A number that a request draws once. Every node on its way refuses from the same end, so a
/// request that got past one is not thrown away by the next for no better reason.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Lot(pub u32);

/// Turns away a part of all new requests while the threads that run them are behind.
#[derive(Default)]
pub(crate) struct Shedder {
    /// Lots below this are refused.
    refused: AtomicU32,
}

impl Shedder {
    pub fn admit(&self, lot: Lot) -> Result<(), Failure> {
        if lot.0 < self.refused.load(Ordering::Relaxed) {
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
