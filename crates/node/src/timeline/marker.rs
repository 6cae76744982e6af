//! Telling a database that was never used from one whose record has been removed.
//!
//! Every other object is vouched for by a record that names it. A record has only its creation marker,
//! which is written after it, so that no crash can leave a mark alone. No reply tells of a commit before then.
//!
//! A rule that expires old objects would take both. It would also take `fleet`, which is the oldest of
//! all. So while that is missing, no name is taken to be unused.

use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::join;
use roost_format::{CreationMarker, Damage, DatabaseName, DatabaseRecord, Stored, keys};
use roost_protocol::scheduler::Account;

use super::backend::Backend;
use super::state::Timeline;
use super::writer::Writer;
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::unless;
use crate::storage::record::{Creation, is_marked, read_record_or_mark};
use crate::storage::store::{Store, Written};
use crate::world::{Condition, Runtime};

/// A database's record, for a client. If it has none, a conditional write or a listing must confirm
/// that before the client is told anything.
pub(crate) async fn find_record(
    writer: &Writer,
    account: &Account,
    looks_new: bool,
) -> Result<(DatabaseRecord, Condition), Damaged> {
    let (backend, mut has_fleet) = (&writer.backend, true);
    let evidence = look_for_evidence(writer, account, looks_new);
    let is_marked = async {
        let is_marked;
        (is_marked, has_fleet) = evidence.await;
        is_marked
    };
    let why = Purpose::Client(account);
    match read_record_or_mark(&backend.store, why, &account.database, is_marked).await? {
        (_, Condition::Absent) if !has_fleet => Err(Damaged::at(keys::FLEET)(Damage::Missing)),
        found => Ok(found),
    }
}

/// Whether the creation marker is there, and whether `fleet` is. The look is begun at once if the
/// database `looks_new`, which saves its creation a round trip.
fn look_for_evidence(
    writer: &Writer,
    account: &Account,
    looks_new: bool,
) -> impl Future<Output = (bool, bool)> {
    let look = async |backend: &Backend, account: &Account| {
        let is_marked = is_marked(&backend.store, Purpose::Client(account), &account.database);
        Box::pin(join(is_marked, backend.has_fleet_record())).await
    };
    let (mut tell, told) = oneshot::channel();
    if looks_new {
        // A task, since a read that is dropped takes its connection with it.
        let (backend, account) = (writer.backend.clone(), account.clone());
        writer.tasks.spawn(Runtime::Requests, async move {
            let is_given_up = async {
                tell.cancellation().await;
                if !backend.store.is_holding_back(&account) {
                    std::future::pending::<()>().await;
                }
            };
            if let Some(evidence) = unless(is_given_up, look(&backend, &account)).await {
                let _ = tell.send(evidence);
            }
        });
    }
    async move {
        match told.await {
            Ok(evidence) => evidence,
            Err(oneshot::Canceled) => look(&writer.backend, account).await,
        }
    }
}

/// With the condition on which it can be replaced.
pub(crate) async fn read(
    backend: &Backend,
    account: &Account,
) -> (Result<CreationMarker, Damage>, Condition) {
    let (why, key) = (Purpose::Client(account), keys::creation_marker(&account.database));
    match backend.store.get_checked(why, &key, None, |it| CreationMarker::of(it)).await {
        Some((object, read)) => (read, Condition::Matches(object.version)),
        None => (Err(Damage::Missing), Condition::Absent),
    }
}

/// Whether it has won.
pub(crate) async fn write(
    backend: &Backend,
    account: &Account,
    marker: &CreationMarker,
    when: Condition,
) -> bool {
    let (why, key) = (Purpose::Client(account), keys::creation_marker(&account.database));
    matches!(backend.store.write(why, &key, marker.encode(), when).await, Written::Won(_))
}

/// For a claim that has won. The write goes out beside the first commit's segment. It shares the claim's
/// turn, since a request that has committed can no longer be refused for its tenant's share.
pub(super) fn mark_soon(writer: &Writer, timeline: &Timeline, is_new: bool) {
    if timeline.image().record.has_marker {
        return timeline.marked.cancel();
    }
    let (backend, account) = (writer.backend.clone(), timeline.account.clone());
    let marked = timeline.marked.clone();
    writer.tasks.spawn(Runtime::Requests, async move {
        backend.store.charge(&account, is_new.into());
        if mark(&backend.store, Purpose::InTurn, &account.database, is_new).await {
            marked.cancel();
        }
    });
}

/// For the swaps that take commits out of a log. Whoever died before them, the mark is written then.
pub(super) async fn make_sure(backend: &Backend, record: &mut DatabaseRecord) {
    if !record.has_marker {
        mark(&backend.store, Purpose::Upkeep, &record.name, false).await;
        record.has_marker = true;
    }
}

/// Unless the name `is_new`, it looks first, because reads are cheaper than writes.
/// False if a successor was first, and abandoned the creation. This term has then been sealed.
async fn mark(store: &Store, why: Purpose<'_>, name: &DatabaseName, is_new: bool) -> bool {
    if !is_new && is_marked(store, why, name).await {
        return true;
    }
    match store.write(why, &keys::creation_marker(name), Bytes::new(), Condition::Absent).await {
        Written::Lost(Some(first)) if is_new => Creation::of(&first.bytes) == Creation::Confirmed,
        _ => true,
    }
}
