//! How many threads one database's SQL may take, for work that may not yield. A database that takes
//! all that it may holds up only its own requests.

use std::sync::Arc;

use roost_format::DatabaseName;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::Limits;
use crate::registry::Registry;

pub struct Allowances {
    /// By name and not by epoch, because a statement that is stuck outlasts its epoch.
    by_name: Registry<DatabaseName, Allowance>,
}

pub struct Allowance {
    name: Option<DatabaseName>,
    /// Its slices that are offloaded, or in line to be. Any of them may never pause.
    threads: Arc<Semaphore>,
    all: Arc<Allowances>,
}

impl Allowances {
    pub fn new() -> Arc<Self> {
        Arc::new(Self { by_name: Registry::new() })
    }

    pub fn of(self: &Arc<Self>, name: &DatabaseName, limits: &Limits) -> Arc<Allowance> {
        self.by_name.get_or_make(name, || self.fresh(Some(name.clone()), limits))
    }

    /// For a file that is no database yet.
    pub fn of_nobody(self: &Arc<Self>, limits: &Limits) -> Arc<Allowance> {
        Arc::new(self.fresh(None, limits))
    }

    fn fresh(self: &Arc<Self>, name: Option<DatabaseName>, limits: &Limits) -> Allowance {
        let threads = Arc::new(Semaphore::new(limits.threads_per_database));
        Allowance { name, threads, all: self.clone() }
    }
}

impl Allowance {
    pub async fn thread(&self) -> OwnedSemaphorePermit {
        self.threads.clone().acquire_owned().await.expect("it is never closed")
    }
}

impl Drop for Allowance {
    fn drop(&mut self) {
        if let Some(name) = &self.name {
            self.all.by_name.forget(name);
        }
    }
}
