//! Keeping a tenant from storing, as kept replies, more than its quota allows.
//!
//! No quota counts the replies that are kept for repeats, and they expire only while their database
//! is awake. A database *hoards* if it has more of them than fit in its record. Under a quota it then
//! stays awake until they have expired, and its checkpoints merge them away. If it is put to sleep all
//! the same, by a sweep for one, a deferred search wakes it again.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use roost_format::{DatabaseRecord, IdempotencyBlock, MAX_INLINE_BYTES, Subject};
use roost_protocol::idempotency::BLOCK_BYTES;
use roost_protocol::scheduler::Account;

use super::quota::{DatabaseQuota, Quotas};
use crate::runtime::purpose::Purpose;
use crate::storage::layer::has_live_idempotency_records;
use crate::storage::record::read_record;
use crate::timeline::deferred::{FIRST_WAIT, defer};
use crate::timeline::{ExpiredReplies, Timeline};
use crate::world::Runtime;

/// What the database's checkpoints must do about expired replies.
pub(crate) fn expired_replies(quota: &DatabaseQuota) -> ExpiredReplies {
    if quota.applies() { ExpiredReplies::Shed } else { ExpiredReplies::MayStay }
}

/// Whether the database must stay awake for its replies to expire. A name that stands for no
/// database is not counted at all, and may sleep on next to nothing.
pub(crate) fn keeps_awake(
    quota: &DatabaseQuota,
    timeline: &Timeline,
    exists: impl FnOnce() -> bool,
) -> bool {
    if !quota.applies() {
        return false;
    }
    let (image, age) = (timeline.image(), timeline.age(quota.quotas.backend.tasks.now()));
    // A layer's replies all stay for as long as its newest.
    let live = image.record.layers.iter().filter(|it| has_live_idempotency_records(it, age));
    let in_layers = live.map(|layer| layer.idempotency_bytes as usize).sum();
    timeline.kept_reply_bytes().max(in_layers) > allowed_reply_bytes(exists())
}

fn allowed_reply_bytes(exists: bool) -> usize {
    if exists { MAX_INLINE_BYTES } else { BLOCK_BYTES }
}

/// For a database that is kept awake under a name that no quota covers. A sweep could not tell whose
/// replies those are, so the bucket is told.
pub(crate) fn name_the_hoarder(quota: &DatabaseQuota) {
    if quota.quotas.policy.in_force().storage_quota_over(&quota.account.database).is_none() {
        look_again_later(quota);
    }
}

/// Leaves a deferred search, which wakes the database for as long as it sleeps on too many replies.
pub(crate) fn look_again_later(quota: &DatabaseQuota) {
    let (backend, Account { tenant, database: name }) =
        (quota.quotas.backend.clone(), &quota.account);
    if !quota.has_deferred_search.swap(true, Relaxed) {
        let subject = Subject::Quota(tenant.clone(), name.clone());
        let write = async move { defer(&backend, subject, FIRST_WAIT).await };
        quota.quotas.backend.tasks.spawn(Runtime::Background, write);
    }
}

/// Whether a database would sleep on replies that should keep it awake.
fn is_hoarding(record: &DatabaseRecord) -> bool {
    let stored = record.layers.iter().map(|layer| layer.own_reply_bytes());
    let inline = record.idempotency_records.iter().map(IdempotencyBlock::stored_bytes);
    stored.chain(inline).sum::<usize>() > allowed_reply_bytes(record.exists_with(record.page_count))
}

/// For a sweep, which may have found or left a database asleep.
pub(crate) async fn wake_if_hoarding(quotas: &Quotas, record: &DatabaseRecord) {
    let Some(quota) = quotas.policy.in_force().storage_quota_over(&record.name) else { return };
    let Some(ledgers) = quotas.ledgers().filter(|_| is_hoarding(record)) else { return };
    let account = Account { tenant: quota.tenant, database: record.name.clone() };
    if !ledgers.wake(account.clone()).await {
        defer(&quotas.backend, Subject::Quota(account.tenant, account.database), Duration::ZERO)
            .await;
    }
}

/// A deferred search: mends the database's charge, and wakes it if it is hoarding. False unless it
/// is known to need no other.
pub(crate) async fn look_again(quotas: &Quotas, account: Account) -> bool {
    let Some(ledgers) = quotas.ledgers() else { return false };
    let is_recounted = ledgers.clone().try_to_recount(account.database.clone()).await;
    match read_record(&quotas.backend.store, Purpose::Cleanup, &account.database).await {
        Ok((record, _)) if is_hoarding(&record) => _ = ledgers.wake(account).await,
        // While it has an owner, the log may hold more.
        Ok((record, _)) => return is_recounted && record.owner.is_none(),
        Err(_) => {}
    }
    false
}
