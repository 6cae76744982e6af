//! Telling a database that was never used from one whose record has been removed.
//!
//! Every other object is vouched for by a record that names it. A record has its creation marker,
//! which is written after it, so that no crash can leave a mark alone. No reply tells of a commit before then.
//! From format 5 on the [catalogue](crate::storage::catalogue) vouches for it too, from some seconds later.
//!
//! A record is also the only list of the forks that share its database's layers. So before a database first
//! lends any, it gets a second marker, which no backup has and nothing rewrites. While that is there, the name
//! never begins again as an unused one, and the repair of a lost record keeps the layers.
//!
//! A rule that expires old objects would take them all. It would also take `fleet`, which is the oldest of
//! all. So while that is missing, no name is taken to be unused.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{OptionFuture, join};
use roost_format::keys::Shard;
use roost_format::{
    CreationMarker, Damage, DatabaseName, DatabaseRecord, MAX_INLINE_BYTES, Stored, keys,
};
use roost_protocol::scheduler::Account;

use super::backend::Backend;
use super::state::Timeline;
use super::writer::Writer;
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::unless;
use crate::storage::catalogue::look_up_for;
use crate::storage::record::{
    Creation, has_lender_marker, has_marker, record_or_mark, unless_contradicted,
};
use crate::storage::store::{Store, Written};
use crate::world::{Condition, Runtime};

/// How often a fork whose writes of its parent's markers are unanswered looks whether another's have landed.
const LOOK_AGAIN: Duration = Duration::from_secs(1);

/// What a wake knows before it has read anything.
#[derive(Clone, Copy, Default)]
pub(crate) struct Expected {
    /// The marker is then read at once, and the lack of one is taken for the lack of a record. That is only a
    /// guess, which the caller's conditional write must put to the test.
    pub looks_new: bool,
    /// A failover is under way, and clients are waiting for reads. A record that names an owner is then left for the caller
    /// to look up, since a will may vouch for it.
    pub is_in_a_rush: bool,
}

/// A database's record, for a client. If it has none, a conditional write or a listing must confirm
/// that before the client is told anything.
pub(crate) async fn find_record(
    writer: &Writer,
    account: &Account,
    Expected { looks_new, is_in_a_rush }: Expected,
) -> Result<(DatabaseRecord, Condition), Damaged> {
    let Writer { backend, .. } = writer;
    let written = backend.written.txid(&account.database);
    let testimony = look_up_for(&backend.store, account).boxed().shared();
    // Whether a marker is there, and whether `fleet` is.
    let is_marked = is_marked(&backend.store, account, testimony.clone());
    let evidence = join(is_marked, backend.has_fleet_record(account)).boxed().shared();
    let is_unused = async {
        if !looks_new
            || join(evidence.clone(), testimony.clone()).await != ((false, true), Ok(None))
        {
            std::future::pending::<()>().await;
        }
    };
    let found = async {
        let (why, name) = (Purpose::Client(account), &account.database);
        let first =
            backend.store.race(account, MAX_INLINE_BYTES as u64, |store, account| async move {
                store.read(Purpose::Client(&account), &keys::database(&account.database)).await
            });
        let is_marked = evidence.clone().map(|(is_marked, _)| is_marked);
        let found =
            async { record_or_mark(&backend.store, why, name, first.await?, is_marked).await };
        let meanwhile = OptionFuture::from((!is_in_a_rush).then(|| testimony.clone()));
        match join(found, meanwhile).await.0? {
            (_, Condition::Absent) if !evidence.clone().await.1 => {
                Err(Damaged::at(keys::FLEET)(Damage::Missing))
            }
            found if is_in_a_rush && found.0.owner.is_some() => Ok(found),
            found => {
                unless_contradicted(&backend.store, why, found, &testimony.clone().await).await
            }
        }
    };
    let unused = || Ok((DatabaseRecord::unused(account.database.clone()), Condition::Absent));
    let (mut record, when) = unless(is_unused, found).await.unwrap_or_else(unused)?;
    if when == Condition::Absent {
        backend.store.check_new_name(&record.name)?;
        record.epoch = backend.store.unused_epoch().await;
    } else if Some(record.txid) < written {
        return Err(Damaged::at(&keys::database(&record.name))(Damage::Older));
    }
    Ok((record, when))
}

/// Whether either marker shows that the name has had a record. A complete part of the catalogue knows of every lender.
async fn is_marked(store: &Arc<Store>, account: &Account, looked_up: impl Future) -> bool {
    let has_marker = store.race(account, 0, |store, account| async move {
        has_marker(&store, Purpose::Client(&account), &account.database).await
    });
    let has_lender_marker = async {
        looked_up.await;
        let read = store.race(account, 0, |store, account| async move {
            has_lender_marker(&store, Purpose::Client(&account), &account.database).await
        });
        !store.catalogue.is_complete(Shard::of_name(&account.database)) && read.await
    };
    join(has_marker, has_lender_marker).await != (false, false)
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

/// Makes sure that the loss of the database's record cannot hide that it has pins. False if the marker is damaged.
pub(super) async fn note_lending(backend: &Backend, account: &Account) -> bool {
    let (store, why, name) = (&backend.store, Purpose::Client(account), &account.database);
    let look = || join(read(backend, account), has_lender_marker(store, why, name));
    // Some stores answer one write of a key a second, and a burst of first forks all write the same two.
    let until_noted = || async {
        loop {
            backend.tasks.sleep(LOOK_AGAIN).await;
            let ((found, _), is_a_lender) = look().await;
            if is_a_lender && found.is_ok_and(|it| it.verdicts.has_lent) {
                return;
            }
        }
    };
    loop {
        let (found, is_a_lender) = look().await;
        let (Ok(mut marker), when) = found else { return false };
        // Earlier releases look only at the creation marker.
        let has_lent = std::mem::replace(&mut marker.verdicts.has_lent, true);
        let is_noted = async { has_lent || write(backend, account, &marker, when).await };
        let second = (!is_a_lender).then(|| mark_as_lender(store, why, name));
        let writes = join(is_noted, OptionFuture::from(second));
        if unless(until_noted(), writes).await.is_none_or(|(is_noted, _)| is_noted) {
            return true;
        }
    }
}

async fn mark_as_lender(store: &Store, why: Purpose<'_>, name: &DatabaseName) {
    store.write(why, &keys::lender_marker(name), Bytes::new(), Condition::Absent).await;
}

/// For a database that has pins, which an earlier release made without a lender's marker.
pub(crate) async fn note_earlier_lending(store: &Store, name: &DatabaseName) {
    if !has_lender_marker(store, Purpose::Cleanup, name).await {
        mark_as_lender(store, Purpose::Cleanup, name).await;
    }
}

/// For a claim that has won. The write goes out beside the first commit's segment. It shares the claim's
/// turn, since a request that has committed can no longer be refused for its tenant's share.
pub(super) fn mark_soon(writer: &Writer, timeline: &Timeline, is_new: bool) {
    if timeline.image().record.pins().next().is_some() {
        let (store, name) = (writer.backend.store.clone(), timeline.name().clone());
        let note = async move { note_earlier_lending(&store, &name).await };
        writer.tasks.spawn(Runtime::Background, note);
    }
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

/// Sends a second copy of a new name's marker, for a fork, whose swap will wait for it.
pub(crate) fn hurry(writer: &Writer, timeline: &Timeline) {
    if !timeline.marked.is_cancelled() && writer.backend.store.is_racing() {
        mark_soon(writer, timeline, true);
    }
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
    if !is_new && has_marker(store, why, name).await {
        return true;
    }
    match store.write(why, &keys::creation_marker(name), Bytes::new(), Condition::Absent).await {
        Written::Lost(Some(first)) if is_new => Creation::of(&first.bytes) == Creation::Confirmed,
        _ => true,
    }
}
