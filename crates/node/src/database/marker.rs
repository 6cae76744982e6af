//! Telling a database that was never used from one whose record has been removed.
//!
//! Every other object is vouched for by a record that names it. A record has only its creation marker,
//! which is written after it, so that no crash can leave a mark alone.

use bytes::Bytes;
use futures::channel::oneshot;
use roost_format::{DatabaseName, DatabaseRecord, keys};

use super::{Service, Term};
use crate::runtime::purpose::Purpose;
use crate::storage::record::is_marked;
use crate::world::{Condition, Runtime};

/// The same, begun at once if the database `looks_new`, which saves its creation a round trip.
pub(super) fn look_for_mark(
    term: &Term,
    name: &DatabaseName,
    looks_new: bool,
) -> impl Future<Output = bool> {
    let (tell, told) = oneshot::channel();
    if looks_new {
        // A task, since a read that is dropped takes its connection with it.
        let (service, name) = (term.service.clone(), name.clone());
        let look =
            async move { _ = tell.send(is_marked(&service.store, Purpose::Claim, &name).await) };
        term.tasks.spawn(Runtime::Requests, look);
    }
    async move {
        match told.await {
            Ok(is_marked) => is_marked,
            Err(oneshot::Canceled) => is_marked(&term.service.store, Purpose::Claim, name).await,
        }
    }
}

/// For a claim that has won. No commit waits for this.
pub(super) fn mark_soon(term: &Term, claimed: &DatabaseRecord) {
    if !claimed.has_marker {
        let (service, name) = (term.service.clone(), claimed.name.clone());
        term.tasks.spawn(Runtime::Background, async move { mark(&service, &name).await });
    }
}

/// For the swaps that take commits out of a log. Whoever died before them, the mark is written then.
pub(super) async fn make_sure(service: &Service, record: &mut DatabaseRecord) {
    if !record.has_marker {
        mark(service, &record.name).await;
        record.has_marker = true;
    }
}

/// It looks first, because reads are cheaper than writes.
async fn mark(service: &Service, name: &DatabaseName) {
    if !is_marked(&service.store, Purpose::Upkeep, name).await {
        let key = keys::creation_marker(name);
        service.store.write(Purpose::Upkeep, &key, Bytes::new(), Condition::Absent).await;
    }
}
