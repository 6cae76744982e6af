//! The owner's part in a quota on databases and stored bytes.
//!
//! A tenant's ledger holds a [`charge`] for each of its databases. The owner has the charge raised
//! *before* it publishes a commit that needs that, and lowered only *after* the smaller state is
//! durable. So whatever fails, and whenever, the ledger never says less than is stored.
//!
//! A fault can leave it saying more. So the true size is stated again at the end of each epoch
//! in which the charge was changed, or which began with the death of an owner. A deletion or an import
//! leaves no owner to do that, so the ledger is told of one beforehand, and measures that database again
//! before it refuses the tenant. A recount that fails is left as a deferred search.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use roost_engine::Write;
use roost_format::{DatabaseName, Epoch, PAGE_BYTES, Tenant, TxId};
use roost_protocol::quota::{charge, limit_when_deleting};
use roost_protocol::rules::StorageQuota;
use roost_protocol::scheduler::Account;

use super::ledgers::{Entry, Ledgers};
use crate::cluster::admin::Contents;
use crate::policy::Policy;
use crate::request::Failure;
use crate::timeline::{Backend, Timeline};
use crate::world::{BoxFuture, Instant};

/// A node's way to the quotas and their ledgers.
pub(crate) struct Quotas {
    pub(super) backend: Arc<Backend>,
    pub(super) policy: Arc<Policy>,
    ledgers: OnceLock<Weak<dyn Ledgers>>,
}

impl Quotas {
    pub fn new(backend: Arc<Backend>, policy: Arc<Policy>) -> Arc<Self> {
        Arc::new(Self { backend, policy, ledgers: OnceLock::new() })
    }

    pub fn set_ledgers(&self, ledgers: Weak<dyn Ledgers>) {
        self.ledgers.get_or_init(|| ledgers);
    }

    pub fn ledgers(&self) -> Option<Arc<dyn Ledgers>> {
        self.ledgers.get()?.upgrade()
    }

    /// Whether some quota may refuse what `tenant` writes to this database.
    pub fn has_a_say(&self, name: &DatabaseName, tenant: &Tenant) -> bool {
        !matches!(self.quota_for(name, tenant), Ok(None))
    }

    /// Has the charge set to what the database holds, if a quota covers it.
    pub fn restate(&self, name: &DatabaseName) {
        if let Some(ledgers) = self.ledgers() {
            drop(ledgers.recount_soon(name));
        }
    }

    /// For a deletion, an import or a fork, which ends the epoch with so many pages. Commits go on until it does,
    /// so the ledger is asked even if the database is larger now.
    pub async fn ask_to_replace(
        &self,
        Account { tenant, database: name }: &Account,
        epoch: Epoch,
        &Contents { page_count, .. }: &Contents,
        deadline: Instant,
    ) -> Result<(), Failure> {
        let entry =
            Entry { name: name.clone(), bytes: charge_for(page_count), epoch, txid: Entry::LAST };
        if page_count > 0 {
            let Some(quota) = self.quota_for(name, tenant)? else { return Ok(()) };
            return self.ask(|ledgers| ledgers.raise(quota, entry), deadline).await;
        }
        let Some(quota) = self.policy.in_force().storage_quota_over(name) else { return Ok(()) };
        match self.ask(|ledgers| ledgers.unsettle(quota, entry), deadline).await {
            // The recount that replaces the ledger measures every database.
            Err(Failure::Damaged(_)) => Ok(()),
            noted => noted,
        }
    }

    /// A tenant that has a quota may store nothing where none counts it.
    fn quota_for(
        &self,
        name: &DatabaseName,
        tenant: &Tenant,
    ) -> Result<Option<StorageQuota>, Failure> {
        let in_force = self.policy.in_force();
        match (in_force.storage_quota_over(name), in_force.storage_quota_of(tenant)) {
            (None, Some(own)) => Err(Failure::outside_quota(&own)),
            (over, _) => Ok(over),
        }
    }

    async fn ask(
        &self,
        question: impl FnOnce(Arc<dyn Ledgers>) -> BoxFuture<'static, Result<(), Failure>>,
        deadline: Instant,
    ) -> Result<(), Failure> {
        let unreachable = || Failure::retry("The ledger of the tenant's quota did not answer");
        let answer = question(self.ledgers().ok_or_else(unreachable)?);
        // Given up in good time, while the request can still be said not to have run.
        let wait = (deadline - self.backend.tasks.now()) / 2;
        self.backend.tasks.within(wait, answer).await.ok_or_else(unreachable)?
    }
}

/// How a commit changes its database's charge.
#[derive(Clone, Copy)]
pub(crate) struct SizeChange {
    from: u64,
    to: u64,
    only_deletes: bool,
}

impl SizeChange {
    pub fn of(write: &Write) -> Self {
        let [from, to] = write.page_counts().map(charge_for);
        Self { from, to, only_deletes: write.only_deletes() }
    }

    pub fn is_rise(self) -> bool {
        self.to > self.from
    }
}

/// What one epoch of a database has asked of its tenant's ledger.
pub(crate) struct DatabaseQuota {
    pub(super) quotas: Arc<Quotas>,
    /// The database, and the tenant that woke it.
    pub(super) account: Account,
    epoch: Epoch,
    /// The ledger has been asked to change the charge, or the last owner died and may have asked.
    may_be_overcharged: AtomicBool,
    /// An import may have had the charge raised, and cannot succeed after this.
    must_end_by: Mutex<Option<Instant>>,
    /// A deferred search has been left for the replies that the database [hoards](super::hoarding).
    pub(super) has_deferred_search: AtomicBool,
}

impl DatabaseQuota {
    pub fn new(quotas: Arc<Quotas>, timeline: &Timeline, was_abandoned: bool) -> Self {
        Self {
            quotas,
            account: timeline.account.clone(),
            epoch: timeline.epoch,
            may_be_overcharged: AtomicBool::new(was_abandoned),
            must_end_by: Mutex::default(),
            has_deferred_search: AtomicBool::new(false),
        }
    }

    /// Whether some quota may refuse what the tenant that woke the database writes to it.
    pub(super) fn applies(&self) -> bool {
        self.quotas.has_a_say(&self.account.database, &self.account.tenant)
    }

    /// Asks for a rise, before it is published as `txid`. The caller holds the writer's turn, so the
    /// next transaction is this one or none.
    pub async fn raise(
        &self,
        change: SizeChange,
        txid: TxId,
        tenant: &Tenant,
        deadline: Instant,
    ) -> Result<(), Failure> {
        let name = &self.account.database;
        let Some(quota) = self.quotas.quota_for(name, tenant)? else { return Ok(()) };
        let quota = StorageQuota {
            databases: quota.databases.filter(|_| change.from == 0),
            bytes: quota
                .bytes
                .map(|it| if change.only_deletes { limit_when_deleting(it) } else { it }),
            ..quota
        };
        let entry = Entry { name: name.clone(), bytes: change.to, epoch: self.epoch, txid };
        let before = self.may_be_overcharged.swap(true, Relaxed);
        let raised = self.quotas.ask(|ledgers| ledgers.raise(quota, entry), deadline).await;
        // Or each name that a full tenant tried would come to have a row.
        if raised.as_ref().is_err_and(Failure::is_final) {
            self.may_be_overcharged.store(before, Relaxed);
        }
        raised
    }

    /// Has the charge lowered if a commit that has been published made the database smaller.
    pub fn give_back(&self, change: SizeChange) {
        if change.to < change.from {
            self.may_be_overcharged.store(true, Relaxed);
            self.quotas.restate(&self.account.database);
        }
    }

    /// [`Quotas::ask_to_replace`] for an open database. An import's raise stands for as long as the epoch
    /// lasts, so if the import has not ended the epoch by its deadline, the owner must.
    pub async fn ask_to_replace(
        &self,
        account: &Account,
        contents: &Contents,
        deadline: Instant,
    ) -> Result<(), Failure> {
        let must_end =
            contents.page_count > 0 && self.quotas.has_a_say(&account.database, &account.tenant);
        let before = must_end.then(|| self.must_end_by.lock().replace(deadline));
        let asked = self.quotas.ask_to_replace(account, self.epoch, contents, deadline).await;
        // Or a full tenant's imports would keep closing its databases.
        if before == Some(None) && asked.as_ref().is_err_and(Failure::is_final) {
            self.must_end_by.lock().take_if(|by| *by == deadline);
        }
        asked
    }

    /// For an import that has been refused after its raise, and so will not be tried again in this epoch.
    pub fn abandon_import(&self, deadline: Instant) {
        if let Some(by) = self.must_end_by.lock().as_mut().filter(|by| **by == deadline) {
            *by = self.quotas.backend.tasks.now();
        }
    }

    /// Whether an import's raise has outlived the import, so that the epoch should be ended.
    pub fn has_stale_raise(&self, now: Instant) -> bool {
        self.must_end_by.lock().is_some_and(|by| now > by)
    }

    /// For when the epoch has ended: has the true size stated, if the ledger may say more.
    pub fn restate_if_asked(&self) {
        if self.may_be_overcharged.load(Relaxed) || self.must_end_by.lock().is_some() {
            self.quotas.restate(&self.account.database);
        }
    }
}

fn charge_for(page_count: u32) -> u64 {
    charge(u64::from(page_count) * PAGE_BYTES as u64)
}
