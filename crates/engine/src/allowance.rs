//! How many threads one tenant's SQL on one database may take, for work that may not yield. An account
//! that takes all that it may holds up only its own requests.

use std::sync::Arc;

use roost_format::Account;
use tokio::sync::Semaphore;

use crate::limits::Limits;
use crate::registry::Registry;

pub struct Allowances {
    /// Not by epoch, because a statement that is stuck outlasts its epoch.
    by_account: Registry<Account, Allowance>,
}

pub struct Allowance {
    account: Option<Account>,
    /// Its slices that are offloaded, or in line to be. Any of them may never pause.
    threads: Arc<Semaphore>,
    all: Arc<Allowances>,
}

impl Allowances {
    pub fn new() -> Arc<Self> {
        Arc::new(Self { by_account: Registry::new() })
    }

    pub fn of(self: &Arc<Self>, account: &Account, limits: &Limits) -> Arc<Allowance> {
        self.by_account.get_or_make(account, || self.fresh(Some(account.clone()), limits))
    }

    /// For a file that is no database yet.
    pub fn of_nobody(self: &Arc<Self>, limits: &Limits) -> Arc<Allowance> {
        Arc::new(self.fresh(None, limits))
    }

    fn fresh(self: &Arc<Self>, account: Option<Account>, limits: &Limits) -> Allowance {
        let threads = Arc::new(Semaphore::new(limits.threads_per_database));
        Allowance { account, threads, all: self.clone() }
    }
}

impl Allowance {
    /// The allowance lasts as long as what this returns.
    pub async fn thread(self: Arc<Self>) -> impl Send {
        (self.threads.clone().acquire_owned().await.expect("it is never closed"), self)
    }
}

impl Drop for Allowance {
    fn drop(&mut self) {
        if let Some(account) = &self.account {
            self.all.by_account.forget(account);
        }
    }
}
