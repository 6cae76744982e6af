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

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use roost_engine::Caller;
use roost_engine::Write;
use roost_format::{
    DatabaseName, DatabaseRecord, Epoch, IdempotencyBlock, IdempotencyRecord, MAX_INLINE_BYTES,
    PAGE_BYTES, RequestKey, Subject, Tenant, TxId,
};
use roost_protocol::idempotency::BLOCK_BYTES;
use roost_protocol::quota::{charge, limit_when_deleting};
use roost_protocol::rules::StorageQuota;
use roost_protocol::scheduler::Account;

use crate::cluster::admin::Contents;
use crate::database::open::OpenDatabase;
use crate::database::{Service, Term};
use crate::request::Failure;
use crate::runtime::purpose::Purpose;
use crate::storage::layer::has_live_idempotency_records;
use crate::storage::record::read_record;
use crate::timeline::deferred::{FIRST_WAIT, defer};
use crate::world::{BoxFuture, Instant, Runtime};

/// A ledger is a database, which may be on any node. So reaching it is a job for a layer above this one.
pub(crate) trait Ledgers: Send + Sync {
    /// Raises a database's charge to at least `entry`'s, if that keeps within `quota`.
    fn raise(
        self: Arc<Self>,
        quota: StorageQuota,
        entry: Entry,
    ) -> BoxFuture<'static, Result<(), Failure>>;

    /// Notes that a database's charge may be too high once `entry`'s state has come, or can no longer.
    fn unsettle(
        self: Arc<Self>,
        quota: StorageQuota,
        entry: Entry,
    ) -> BoxFuture<'static, Result<(), Failure>>;

    /// Has a database's charge set to what it holds now. False if that should be tried again.
    fn try_to_recount(self: Arc<Self>, name: DatabaseName) -> BoxFuture<'static, bool>;

    /// The same, with a few attempts and then a deferred search. The future need not be awaited.
    fn recount_soon(self: Arc<Self>, name: &DatabaseName) -> BoxFuture<'static, ()>;

    /// Has a database's home wake it, unless that takes longer than a request may. False if it did not.
    fn wake(self: Arc<Self>, account: Account) -> BoxFuture<'static, bool>;
}

/// A database's charge in one of its states.
pub(crate) struct Entry {
    pub name: DatabaseName,
    pub bytes: u64,
    pub epoch: Epoch,
    pub txid: TxId,
}

impl Entry {
    /// Stands for the state in which an epoch ends.
    pub const LAST: TxId = TxId(u64::MAX);
}

/// After a job that may have ended the database's epoch.
pub(crate) fn restate_if_over(service: &Service, database: &OpenDatabase) {
    let was_asked =
        database.may_be_overcharged.load(Relaxed) || database.must_end_by.lock().is_some();
    if was_asked && database.is_over() {
        restate(service, &database.name);
    }
}

/// Has the charge set to what the database holds, if a quota covers it.
pub(crate) fn restate(service: &Service, name: &DatabaseName) {
    if let Some(ledgers) = service.ledgers() {
        drop(ledgers.recount_soon(name));
    }
}

/// How a commit changes its database's charge.
#[derive(Clone, Copy)]
pub(crate) struct Change {
    from: u64,
    to: u64,
    only_deletes: bool,
}

impl Change {
    pub fn of(write: &Write) -> Self {
        let [from, to] = write.page_counts().map(charge_for);
        Self { from, to, only_deletes: write.only_deletes() }
    }

    pub fn is_rise(self) -> bool {
        self.to > self.from
    }

    /// For a rise, before it is published. The caller holds the writer's turn, so the next
    /// transaction is this one or none.
    pub async fn ask(
        self,
        service: &Service,
        database: &OpenDatabase,
        tenant: &Tenant,
        deadline: Instant,
    ) -> Result<(), Failure> {
        let Some(quota) = quota_for(service, &database.name, tenant)? else { return Ok(()) };
        let quota = StorageQuota {
            databases: quota.databases.filter(|_| self.from == 0),
            bytes: quota
                .bytes
                .map(|it| if self.only_deletes { limit_when_deleting(it) } else { it }),
            ..quota
        };
        let (name, txid) = (database.name.clone(), database.engine.txid().next());
        let entry = Entry { name, bytes: self.to, epoch: database.epoch, txid };
        let before = database.may_be_overcharged.swap(true, Relaxed);
        let raised = ask(service, |ledgers| ledgers.raise(quota, entry), deadline).await;
        // Or each name that a full tenant tried would come to have a row.
        if raised.as_ref().is_err_and(Failure::is_final) {
            database.may_be_overcharged.store(before, Relaxed);
        }
        raised
    }

    /// After it has been published.
    pub fn give_back(self, service: &Service, database: &OpenDatabase) {
        if self.to < self.from {
            database.may_be_overcharged.store(true, Relaxed);
            restate(service, &database.name);
        }
    }
}

/// For a deletion, an import or a fork, which ends the epoch with so many pages. Commits go on until it does,
/// so the ledger is asked even if the database is larger now.
pub(crate) async fn ask_to_replace(
    service: &Service,
    Account { tenant, database: name }: &Account,
    epoch: Epoch,
    &Contents { page_count, .. }: &Contents,
    deadline: Instant,
) -> Result<(), Failure> {
    let entry =
        Entry { name: name.clone(), bytes: charge_for(page_count), epoch, txid: Entry::LAST };
    if page_count > 0 {
        let Some(quota) = quota_for(service, name, tenant)? else { return Ok(()) };
        return ask(service, |ledgers| ledgers.raise(quota, entry), deadline).await;
    }
    let Some(quota) = service.policy.in_force().storage_quota_over(name) else { return Ok(()) };
    match ask(service, |ledgers| ledgers.unsettle(quota, entry), deadline).await {
        // The recount that replaces the ledger measures every database.
        Err(Failure::Damaged(_)) => Ok(()),
        noted => noted,
    }
}

/// The same at the database's owner. An import's raise stands for as long as the epoch lasts, so if the
/// import has not ended that by its deadline, the owner must.
pub(crate) async fn ask_to_replace_open(
    service: &Service,
    database: &OpenDatabase,
    account: &Account,
    contents: &Contents,
    deadline: Instant,
) -> Result<(), Failure> {
    let must_end = contents.page_count > 0 && has_a_say(service, &database.name, &account.tenant);
    let before = must_end.then(|| database.must_end_by.lock().replace(deadline));
    let asked = ask_to_replace(service, account, database.epoch, contents, deadline).await;
    // Or a full tenant's imports would keep closing its databases.
    if before == Some(None) && asked.as_ref().is_err_and(Failure::is_final) {
        database.must_end_by.lock().take_if(|by| *by == deadline);
    }
    asked
}

/// For an import that has been refused after its raise, and so will not be tried again in this epoch.
pub(crate) fn abandon_import(service: &Service, database: &OpenDatabase, deadline: Instant) {
    if let Some(by) = database.must_end_by.lock().as_mut().filter(|by| **by == deadline) {
        *by = service.tasks.now();
    }
}

/// Whether some quota may refuse what `tenant` writes to this database.
pub(crate) fn has_a_say(service: &Service, name: &DatabaseName, tenant: &Tenant) -> bool {
    !matches!(quota_for(service, name, tenant), Ok(None))
}

/// No quota counts the replies that are kept for repeats, and they expire only while their database
/// is awake. So under a quota, one that has more than fit in its record stays awake until they have.
/// A name that stands for no database is not counted at all, and may sleep on next to nothing.
pub(crate) fn keeps_awake(service: &Service, database: &OpenDatabase) -> bool {
    if !has_a_say(service, &database.name, &database.account.tenant) {
        return false;
    }
    let (image, age) = (database.image(), database.age(service.tasks.now()));
    // A layer's replies all stay for as long as its newest.
    let live = image.record.layers.iter().filter(|it| has_live_idempotency_records(it, age));
    let in_layers = live.map(|layer| layer.idempotency_bytes as usize).sum();
    database.kept_reply_bytes().max(in_layers) > allowed_reply_bytes(database.exists())
}

fn allowed_reply_bytes(exists: bool) -> usize {
    if exists { MAX_INLINE_BYTES } else { BLOCK_BYTES }
}

/// For a database that is kept awake. If this term ends, its sweep finds only the databases in its
/// log, so one that has just been checkpointed commits nothing.
pub(crate) fn stay_in_log(term: &Term, database: &OpenDatabase) {
    let key = RequestKey::made_up(term.tasks.random_bytes());
    let record = IdempotencyRecord::new(key, 0, Bytes::from_static(b"null"));
    let holder = term.service.memory.holder(&database.account);
    let deadline = term.tasks.now() + term.service.config.patience;
    // The next round tries again.
    let _ = database.bind_key(term, record, (Caller::ANY_WRITER, &holder), deadline).now_or_never();
}

/// For a database that is kept awake under a name that no quota covers. A sweep could not tell whose
/// replies those are, so the bucket is told.
pub(crate) fn name_the_hoarder(term: &Term, database: &OpenDatabase) {
    if term.service.policy.in_force().storage_quota_over(&database.name).is_none() {
        look_again_later(term, database);
    }
}

/// Leaves a deferred search, which wakes the database for as long as it sleeps on too many replies.
pub(crate) fn look_again_later(term: &Term, database: &OpenDatabase) {
    let (service, Account { tenant, database: name }) = (term.service.clone(), &database.account);
    if !database.has_deferred_search.swap(true, Relaxed) {
        let subject = Subject::Quota(tenant.clone(), name.clone());
        let write = async move { defer(&service, subject, FIRST_WAIT).await };
        term.service.tasks.spawn(Runtime::Background, write);
    }
}

/// Whether a database would sleep on replies that should keep it awake.
fn is_hoarding(record: &DatabaseRecord) -> bool {
    let stored = record.layers.iter().map(|layer| layer.idempotency_bytes as usize);
    let inline = record.idempotency_records.iter().map(IdempotencyBlock::stored_bytes);
    stored.chain(inline).sum::<usize>() > allowed_reply_bytes(record.exists_with(record.page_count))
}

/// For a sweep, which may have found or left a database asleep.
pub(crate) async fn wake_if_hoarding(service: &Service, record: &DatabaseRecord) {
    let Some(quota) = service.policy.in_force().storage_quota_over(&record.name) else { return };
    let Some(ledgers) = service.ledgers().filter(|_| is_hoarding(record)) else { return };
    let account = Account { tenant: quota.tenant, database: record.name.clone() };
    if !ledgers.wake(account.clone()).await {
        defer(service, Subject::Quota(account.tenant, account.database), Duration::ZERO).await;
    }
}

/// A deferred search: mends the database's charge, and wakes it if it is hoarding. False unless it
/// is known to need no other.
pub(crate) async fn look_again(service: &Service, account: Account) -> bool {
    let Some(ledgers) = service.ledgers() else { return false };
    let is_recounted = ledgers.clone().try_to_recount(account.database.clone()).await;
    match read_record(&service.store, Purpose::Cleanup, &account.database).await {
        Ok((record, _)) if is_hoarding(&record) => _ = ledgers.wake(account).await,
        // While it has an owner, the log may hold more.
        Ok((record, _)) => return is_recounted && record.owner.is_none(),
        Err(_) => {}
    }
    false
}

/// A tenant that has a quota may store nothing where none counts it.
fn quota_for(
    service: &Service,
    name: &DatabaseName,
    tenant: &Tenant,
) -> Result<Option<StorageQuota>, Failure> {
    let in_force = service.policy.in_force();
    match (in_force.storage_quota_over(name), in_force.storage_quota_of(tenant)) {
        (None, Some(own)) => Err(Failure::outside_quota(&own)),
        (over, _) => Ok(over),
    }
}

async fn ask(
    service: &Service,
    question: impl FnOnce(Arc<dyn Ledgers>) -> BoxFuture<'static, Result<(), Failure>>,
    deadline: Instant,
) -> Result<(), Failure> {
    let unreachable = || Failure::retry("The ledger of the tenant's quota did not answer");
    let answer = question(service.ledgers().ok_or_else(unreachable)?);
    // Given up in good time, while the request can still be said not to have run.
    let wait = (deadline - service.tasks.now()) / 2;
    service.tasks.within(wait, answer).await.ok_or_else(unreachable)?
}

fn charge_for(page_count: u32) -> u64 {
    charge(u64::from(page_count) * PAGE_BYTES as u64)
}
