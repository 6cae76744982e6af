//! Telling a database that was never used from one whose record has been removed.
//!
//! Every other object is vouched for by a record that names it. A record has only its creation marker,
//! which is written after it, so that no crash can leave a mark alone.

use bytes::Bytes;
use futures::channel::oneshot;
use roost_format::{DatabaseName, DatabaseRecord, keys};
use roost_protocol::scheduler::Account;

use super::{Service, Term};
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::unless;
use crate::storage::record::is_marked;
use crate::storage::store::Store;
use crate::world::{Condition, Runtime};

/// The same, begun at once if the database `looks_new`, which saves its creation a round trip.
pub(super) fn look_for_mark(
    term: &Term,
    account: &Account,
    looks_new: bool,
) -> impl Future<Output = bool> {
    let look = async |store: &Store, account: &Account| {
        is_marked(store, Purpose::Client(account), &account.database).await
    };
    let (mut tell, told) = oneshot::channel();
    if looks_new {
        // A task, since a read that is dropped takes its connection with it.
        let (service, account) = (term.service.clone(), account.clone());
        term.tasks.spawn(Runtime::Requests, async move {
            let is_given_up = async {
                tell.cancellation().await;
                if !service.store.is_holding_back(&account) {
                    std::future::pending::<()>().await;
                }
            };
            if let Some(is_marked) = unless(is_given_up, look(&service.store, &account)).await {
                let _ = tell.send(is_marked);
            }
        });
    }
    async move {
        match told.await {
            Ok(is_marked) => is_marked,
            Err(oneshot::Canceled) => look(&term.service.store, account).await,
        }
    }
}

/// For a claim that has won. No commit waits for this, but the write stands in the same queue as its
/// tenant's creations, which therefore cannot outrun it.
pub(super) fn mark_soon(term: &Term, account: &Account, claimed: &DatabaseRecord) {
    if !claimed.has_marker {
        let (service, account) = (term.service.clone(), account.clone());
        term.tasks.spawn(Runtime::Requests, async move {
            let (look, write) = (Purpose::Background(&account), Purpose::Client(&account));
            mark(&service.store, &account.database, look, write).await;
        });
    }
}

/// For the swaps that take commits out of a log. Whoever died before them, the mark is written then.
pub(super) async fn make_sure(service: &Service, record: &mut DatabaseRecord) {
    if !record.has_marker {
        mark(&service.store, &record.name, Purpose::Upkeep, Purpose::Upkeep).await;
        record.has_marker = true;
    }
}

/// It looks first, because reads are cheaper than writes.
async fn mark(store: &Store, name: &DatabaseName, look: Purpose<'_>, write: Purpose<'_>) {
    if !is_marked(store, look, name).await {
        store.write(write, &keys::creation_marker(name), Bytes::new(), Condition::Absent).await;
    }
}
