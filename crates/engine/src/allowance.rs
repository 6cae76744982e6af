//! How much of a node one database's SQL may take: threads for work that may not yield, and memory.
//!
//! Each is drawn from the database's own share and from the node's. A database that takes all that
//! it may holds up only its own requests.

use std::sync::Arc;

use roost_format::DatabaseName;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::Limits;
use crate::registry::Registry;

/// Memory is drawn in pieces of this size. A request has one to begin with, so most draw none.
pub const PIECE_BYTES: usize = 512 << 10;

pub struct Allowances {
    /// By name and not by epoch, because a statement that is stuck outlasts its epoch.
    by_name: Registry<DatabaseName, Allowance>,
    node: Share,
}

pub struct Allowance {
    name: Option<DatabaseName>,
    own: Share,
    slow: Arc<()>,
    all: Arc<Allowances>,
}

struct Share {
    threads: Arc<Semaphore>,
    pieces: Arc<Semaphore>,
}

/// Counts one request as slow until it is dropped.
pub struct Slow {
    _handle: Arc<()>,
}

/// Given back when dropped.
pub struct Grant {
    _permits: [OwnedSemaphorePermit; 2],
}

impl Share {
    fn new(threads: usize, memory_bytes: usize) -> Self {
        let [threads, pieces] = [threads, memory_bytes / PIECE_BYTES].map(Semaphore::new);
        Self { threads: Arc::new(threads), pieces: Arc::new(pieces) }
    }
}

impl Allowances {
    pub fn new(limits: &Limits) -> Arc<Self> {
        let node = Share::new(limits.threads_per_node, limits.memory_bytes_per_node);
        Arc::new(Self { by_name: Registry::new(), node })
    }

    pub fn of(self: &Arc<Self>, name: &DatabaseName, limits: &Limits) -> Arc<Allowance> {
        self.by_name.get_or_make(name, || self.fresh(Some(name.clone()), limits))
    }

    /// For a file that is no database yet.
    pub fn of_nobody(self: &Arc<Self>, limits: &Limits) -> Arc<Allowance> {
        Arc::new(self.fresh(None, limits))
    }

    fn fresh(self: &Arc<Self>, name: Option<DatabaseName>, limits: &Limits) -> Allowance {
        let own = Share::new(limits.threads_per_database, limits.memory_bytes_per_database);
        Allowance { name, own, slow: Arc::default(), all: self.clone() }
    }
}

impl Allowance {
    /// Whether enough slow requests are under way to take all of its threads.
    pub fn is_flooded(&self, limits: &Limits) -> bool {
        // Each has a handle, and so has this.
        Arc::strong_count(&self.slow) > limits.threads_per_database
    }

    pub fn count_slow(&self) -> Slow {
        Slow { _handle: self.slow.clone() }
    }

    pub async fn thread(&self) -> Grant {
        let own = self.own.threads.clone().acquire_owned().await;
        let nodes = self.all.node.threads.clone().acquire_owned().await;
        Grant { _permits: [own, nodes].map(|permit| permit.expect("it is never closed")) }
    }

    /// At least `bytes`, in whole pieces.
    pub fn memory(&self, bytes: usize) -> Option<Grant> {
        let pieces = u32::try_from(bytes.div_ceil(PIECE_BYTES)).ok()?;
        let draw = |share: &Share| share.pieces.clone().try_acquire_many_owned(pieces).ok();
        Some(Grant { _permits: [draw(&self.own)?, draw(&self.all.node)?] })
    }
}

impl Drop for Allowance {
    fn drop(&mut self) {
        if let Some(name) = &self.name {
            self.all.by_name.forget(name);
        }
    }
}
