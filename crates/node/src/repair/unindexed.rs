//! Telling the index of a record whose writer may have died before it did so.

use roost_format::{DatabaseName, DatabaseRecord, Format};
use roost_memory::Use;
use roost_protocol::scheduler::Account;

use crate::cluster::indexing;
use crate::cluster::keepers::Receipt;
use crate::runtime::purpose::Purpose;
use crate::storage::pages;
use crate::storage::record::read_record;
use crate::tenants::memory::image_bytes;
use crate::timeline::Backend;

/// In format 4 nothing is searched. The answer then counts only if an upgrade comes within seconds.
pub(crate) async fn may_have_timers(
    backend: &Backend,
    account: &Account,
    record: &DatabaseRecord,
) -> bool {
    let holder = backend.memory.holder(account);
    let charge = || holder.try_charge(Use::Requests, image_bytes(record)).ok();
    backend.cluster.format() < Format::V5
        || pages::may_have_timers(&backend.store, account, record, charge).await
}

pub(crate) async fn enter(backend: &Backend, record: &DatabaseRecord) -> Receipt {
    let may_have_timers = record.has_unread_timers()
        && Box::pin(may_have_timers(backend, &Account::own(&record.name), record)).await;
    indexing::enter_record(&backend.cluster, record, None, may_have_timers)
}

/// For a database whose repair may have landed. If its record cannot be read, none has.
pub(crate) async fn enter_as_stored(backend: &Backend, name: &DatabaseName) -> Receipt {
    match read_record(&backend.store, Purpose::Cleanup, name).await {
        Ok((record, _)) => enter(backend, &record).await,
        Err(_) => Receipt::completed(),
    }
}
