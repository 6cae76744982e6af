//! Telling a database that was never used from one whose record has been removed.
//!
//! Every other object is vouched for by a record that names it. A record has only its creation marker,
//! which is written after it, so that no crash can leave a mark alone. No reply tells of a commit before then.
//!
//! A rule that expires old objects would take both. It would also take `fleet`, which is the oldest of
//! all. So while that is missing, no name is taken to be unused.

use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::join;
use roost_format::{CreationMarker, Damage, DatabaseName, DatabaseRecord, Stored, keys};
use roost_protocol::scheduler::Account;
use tokio::sync::Mutex;

use crate::database::open::OpenDatabase;
use crate::database::{Service, Term};
use crate::request::{Damaged, Failure};
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::unless;
use crate::storage::record::{is_marked, read_record_or_mark};
use crate::storage::store::{Store, Written};
use crate::world::{Condition, Instant, Runtime};

const SIGHTING_KEPT: Duration = Duration::from_secs(1);

/// The latest look for `fleet`: when it ended, and whether it found it.
#[derive(Default)]
pub(crate) struct FleetSighting(Mutex<Option<(Instant, bool)>>);

/// All who ask at about the same time share one read.
async fn has_fleet_record(service: &Service) -> bool {
    let mut latest = service.fleet_sighting.0.lock().await;
    match *latest {
        Some((at, was_found)) if service.tasks.now() - at < SIGHTING_KEPT => was_found,
        _ => {
            let is_found = service.store.get(Purpose::InTurn, keys::FLEET, None).await.is_some();
            latest.insert((service.tasks.now(), is_found)).1
        }
    }
}

/// A database's record, for a client. If it has none, a conditional write or [`confirm_unused`] must
/// follow before the client is told anything.
pub(crate) async fn find_record(
    term: &Term,
    account: &Account,
    looks_new: bool,
) -> Result<(DatabaseRecord, Condition), Damaged> {
    let (service, mut has_fleet) = (&term.service, true);
    let evidence = look_for_evidence(term, account, looks_new);
    let is_marked = async {
        let is_marked;
        (is_marked, has_fleet) = evidence.await;
        is_marked
    };
    let why = Purpose::Client(account);
    match read_record_or_mark(&service.store, why, &account.database, is_marked).await? {
        (_, Condition::Absent) if !has_fleet => Err(Damaged::at(keys::FLEET)(Damage::Missing)),
        found => Ok(found),
    }
}

/// A store that denies an object to readers may still list it.
pub(crate) async fn confirm_unused(service: &Service, account: &Account) -> Result<(), Failure> {
    let key = keys::database(&account.database);
    if Box::pin(service.store.is_listed(Purpose::Client(account), &key)).await {
        return Err(Failure::retry(format_args!("The bucket lists {key}, but did not give it")));
    }
    Ok(())
}

/// Whether the creation marker is there, and whether `fleet` is. The look is begun at once if the
/// database `looks_new`, which saves its creation a round trip.
fn look_for_evidence(
    term: &Term,
    account: &Account,
    looks_new: bool,
) -> impl Future<Output = (bool, bool)> {
    let look = async |service: &Service, account: &Account| {
        let is_marked = is_marked(&service.store, Purpose::Client(account), &account.database);
        Box::pin(join(is_marked, has_fleet_record(service))).await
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
            if let Some(evidence) = unless(is_given_up, look(&service, &account)).await {
                let _ = tell.send(evidence);
            }
        });
    }
    async move {
        match told.await {
            Ok(evidence) => evidence,
            Err(oneshot::Canceled) => look(&term.service, account).await,
        }
    }
}

/// With the condition on which it can be replaced.
pub(crate) async fn read(
    service: &Service,
    account: &Account,
) -> (Result<CreationMarker, Damage>, Condition) {
    let (why, key) = (Purpose::Client(account), keys::creation_marker(&account.database));
    match service.store.get_checked(why, &key, None, |it| CreationMarker::of(it)).await {
        Some((object, read)) => (read, Condition::Matches(object.version)),
        None => (Err(Damage::Missing), Condition::Absent),
    }
}

/// Whether it has won.
pub(crate) async fn write(
    service: &Service,
    account: &Account,
    marker: &CreationMarker,
    when: Condition,
) -> bool {
    let (why, key) = (Purpose::Client(account), keys::creation_marker(&account.database));
    matches!(service.store.write(why, &key, marker.encode(), when).await, Written::Won(_))
}

/// For a claim that has won. The write goes out beside the first commit's segment. It shares the claim's
/// turn, since a request that has committed can no longer be refused for its tenant's share.
pub(crate) fn mark_soon(term: &Term, database: &OpenDatabase, is_new: bool) {
    if database.image().record.has_marker {
        return database.marked.cancel();
    }
    let (service, account) = (term.service.clone(), database.account.clone());
    let marked = database.marked.clone();
    term.tasks.spawn(Runtime::Requests, async move {
        service.store.charge(&account, is_new.into());
        mark(&service.store, Purpose::InTurn, &account.database, is_new).await;
        marked.cancel();
    });
}

/// For the swaps that take commits out of a log. Whoever died before them, the mark is written then.
pub(crate) async fn make_sure(service: &Service, record: &mut DatabaseRecord) {
    if !record.has_marker {
        mark(&service.store, Purpose::Upkeep, &record.name, false).await;
        record.has_marker = true;
    }
}

/// Unless the name `is_new`, it looks first, because reads are cheaper than writes.
async fn mark(store: &Store, why: Purpose<'_>, name: &DatabaseName, is_new: bool) {
    if is_new || !is_marked(store, why, name).await {
        store.write(why, &keys::creation_marker(name), Bytes::new(), Condition::Absent).await;
    }
}
