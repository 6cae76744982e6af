//! Telling a database that was never used from one whose record has been removed.
//!
//! Every other object is vouched for by a record that names it. A record has only its creation marker,
//! which is written after it, so that no crash can leave a mark alone.

use bytes::Bytes;
use futures::channel::oneshot;
use roost_format::{Damage, DatabaseName, DatabaseRecord, keys};

use crate::node::Shared;
use crate::store::{Purpose, Store};
use crate::term::Term;
use crate::world::{Condition, Runtime};

pub(crate) async fn is_marked(store: &Store, why: Purpose, name: &DatabaseName) -> bool {
    // A mark is empty, so anything else may be a proxy's page.
    let check = |mark: &Bytes| if mark.is_empty() { Ok(()) } else { Err(Damage::Malformed) };
    store.get_checked(why, &keys::creation_marker(name), None, check).await.is_some()
}

/// The same, begun at once if the database `looks_new`, which saves its creation a round trip.
pub(super) fn look_for_mark(
    term: &Term,
    name: &DatabaseName,
    looks_new: bool,
) -> impl Future<Output = bool> {
    let (tell, told) = oneshot::channel();
    if looks_new {
        // A task, since a read that is dropped takes its connection with it.
        let (node, name) = (term.node.clone(), name.clone());
        let look =
            async move { _ = tell.send(is_marked(&node.store, Purpose::Claim, &name).await) };
        term.tasks.spawn(Runtime::Requests, look);
    }
    async move {
        match told.await {
            Ok(is_marked) => is_marked,
            Err(oneshot::Canceled) => is_marked(&term.node.store, Purpose::Claim, name).await,
        }
    }
}

/// For a claim that has won. No commit waits for this.
pub(super) fn mark_soon(term: &Term, claimed: &DatabaseRecord) {
    if !claimed.has_marker {
        let (node, name) = (term.node.clone(), claimed.name.clone());
        term.tasks.spawn(Runtime::Background, async move { mark(&node, &name).await });
    }
}

/// For the swaps that take commits out of a log. Whoever died before them, the mark is written then.
pub(super) async fn make_sure(node: &Shared, record: &mut DatabaseRecord) {
    if !record.has_marker {
        mark(node, &record.name).await;
        record.has_marker = true;
    }
}

/// It looks first, because reads are cheaper than writes.
async fn mark(node: &Shared, name: &DatabaseName) {
    if !is_marked(&node.store, Purpose::Upkeep, name).await {
        let key = keys::creation_marker(name);
        node.store.write(Purpose::Upkeep, &key, Bytes::new(), Condition::Absent).await;
    }
}
