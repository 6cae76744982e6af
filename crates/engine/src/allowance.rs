//! How much of a node one database's SQL may take: threads for work that may not yield, and memory.
//!
//! Memory is drawn from the database's own share and from the node's. A database that takes all that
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
    /// Its slices that are offloaded, or in line to be. Any of them may never pause.
    threads: Arc<Semaphore>,
    all: Arc<Allowances>,
}

struct Share {
    pieces: Arc<Semaphore>,
}

/// Given back when dropped.
pub struct Grant {
    _permits: [OwnedSemaphorePermit; 2],
}

impl Share {
    fn new(memory_bytes: usize) -> Self {
        Self { pieces: Arc::new(Semaphore::new(memory_bytes / PIECE_BYTES)) }
    }
}

impl Allowances {
    pub fn new(limits: &Limits) -> Arc<Self> {
        let node = Share::new(limits.memory_bytes_per_node);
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
        let own = Share::new(limits.memory_bytes_per_database);
        let threads = Arc::new(Semaphore::new(limits.threads_per_database));
        Allowance { name, own, threads, all: self.clone() }
    }
}

impl Allowance {
    pub async fn thread(&self) -> OwnedSemaphorePermit {
        self.threads.clone().acquire_owned().await.expect("it is never closed")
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
