//! Releasing a database that nobody has asked for since its owner died, so that the dead log can go.

use std::sync::Arc;
use std::time::Duration;

use roost_breaks::broken;
use roost_format::{Damage, DatabaseName, DatabaseRecord, TermId, TermState, keys};
use roost_protocol::custody::{Custody, Logged};
use roost_protocol::scheduler::Account;

use super::{Service, Term};
use crate::cluster::keepers::Receipt;
use crate::repair::unindexed;
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::runtime::steps::Steps;
use crate::runtime::tasks::unless;
use crate::storage::catalogue::look_up;
use crate::storage::record::{read_record, read_record_however_old, unless_contradicted};
use crate::tenants::hoarding;
use crate::timeline::{
    NotReplayed, Spill, inherit_if_it_fits, inherit_in_slices, keeps_returned_pages,
    release_unowned,
};
use crate::wal::recovery::{Unreadable, read_term};
use crate::world::Condition;

const NEXT_TERM_EXPECTED: Duration = Duration::from_secs(5);

/// Makes sure that a database needs nothing from the log of `dead`, in which `newest` is its last
/// commit. Success is the evidence on which that log is deleted: either the record has moved past
/// the commit, or a swap of ours has moved it. `None` if a living owner has borrowed the commit.
///
/// The log must also wait for the receipt, since `dead` may have died before the index had its last change.
pub(crate) async fn settle(
    service: &Service,
    name: &DatabaseName,
    dead: TermId,
    newest: Logged,
) -> Result<Option<Receipt>, Damaged> {
    loop {
        let (store, why) = (&service.store, Purpose::Cleanup);
        let mut read = read_record_however_old(store, why, name).await?;
        // Most records have moved on. One that is released here gets a new epoch, which would hide that it is old.
        if read.0.owner == Some(dead) || !read.0.borrowed.is_empty() || read.0.epoch < newest.epoch
        {
            read = unless_contradicted(store, why, read, &look_up(store, why, name).await).await?;
        }
        let (mut record, when) = read;
        let found = (when != Condition::Absent).then_some(&record);
        let mut custody = Custody::of(newest, dead, found);
        // The dead term may be the record's testator, or its heir.
        if matches!(custody, Ok(Custody::Log) | Err(Damage::Older))
            && let Some(owner) = record.owner
            && (owner == dead
                || (service.cluster.read_term(owner).await)
                    .is_none_or(|(term, _)| term.state == TermState::Sealed))
        {
            if !follow_will(service, &mut record).await? {
                continue;
            }
            if record.is_inherited() && owner == dead {
                custody = Ok(Custody::Borrowed);
            } else if record.is_inherited() {
                custody = Custody::of(newest, dead, Some(&record));
            }
        }
        let custody = custody.map_err(Damaged::at(&keys::database(name)))?;
        if custody == Custody::Borrowed && is_left_to_its_owner(service, &record).await {
            return Ok(None);
        }
        if custody == Custody::Record
            || broken!(SweepForgetsCommits)
            || release(service, &mut record, when).await?
        {
            if record.owner.is_none_or(|owner| owner == dead) {
                hoarding::wake_if_hoarding(&service.quotas, &record).await;
                wake_to_merge(service, &record).await;
            }
            if broken!(ASweepIndexesNothing) {
                return Ok(Some(Receipt::completed()));
            }
            return Ok(Some(unindexed::enter(&service.backend, &record).await));
        }
    }
}

/// False if the record must be read again.
async fn follow_will(service: &Service, record: &mut DatabaseRecord) -> Result<bool, Damaged> {
    let followed = service.backend.follow_will(Purpose::Cleanup, record).await;
    followed.map_or_else(not_released, |()| Ok(true))
}

/// Whether a living term has borrowed or inherited the database. It is then woken, since that term
/// may not have it open, and only then is a checkpoint due.
async fn is_left_to_its_owner(service: &Service, record: &DatabaseRecord) -> bool {
    let Some(owner) = record.owner else { return false };
    let is_alive = service.cluster.peer(owner).await.is_some();
    if let Some(ledgers) = service.quotas.ledgers().filter(|_| is_alive) {
        ledgers.wake(Account::own(&record.name)).await;
    }
    is_alive
}

/// For a database that a sweep passes over, because it has no commit in the log of its `owner`.
/// Damage is left for whoever needs the database. The caller may give up at any point, as a sweeper may die.
pub(crate) async fn release_if_sealed(service: &Service, name: DatabaseName, owner: TermId) {
    let (store, why) = (&service.store, Purpose::Cleanup);
    if service.cluster.peer(owner).await.is_none()
        && read_term(store, why, owner).await.is_ok_and(|it| it.state == TermState::Sealed)
        && let Ok((mut record, when)) = read_record(store, why, &name).await
        && record.owner == Some(owner)
    {
        _ = release(service, &mut record, when).await;
    }
}

/// Only an owner merges layers, and a database that has shrunk may never be used again.
pub(super) async fn wake_to_merge(service: &Service, record: &DatabaseRecord) {
    if let Some(ledgers) = service.quotas.ledgers().filter(|_| keeps_returned_pages(record)) {
        ledgers.wake(Account::own(&record.name)).await;
    }
}

/// A claim that releases at once, of a database that sleeps or whose owner is dead. False if the
/// record has changed since it was read, or may have, or if it has a living heir.
pub(super) async fn release(
    service: &Service,
    record: &mut DatabaseRecord,
    when: Condition,
) -> Result<bool, Damaged> {
    if !follow_will(service, record).await?
        || record.is_inherited() && is_left_to_its_owner(service, record).await
    {
        return Ok(false);
    }
    let mut steps = Steps::begin(&service.tasks);
    let (backend, why) = (&service.backend, Purpose::Cleanup);
    let inherited = inherit_if_it_fits(backend, why, record.owner, record, &mut steps, |_, _| ());
    let _memory = match inherited.await {
        Ok(replayed) => replayed,
        Err(NotReplayed::Unreadable(unreadable)) => return not_released(unreadable),
        Err(NotReplayed::TooLarge(dead)) => {
            return Box::pin(release_in_slices(service, why, dead, record, when)).await;
        }
    };
    if !Spill::is_needed(record, &service.config) {
        return swap_to_released(service, record, when).await;
    }
    let Some(term) = term_to_spill_in(service).await else { return Ok(false) };
    let spill_and_swap = async {
        let spill = Spill::write(&term.writer, Purpose::Cleanup, record).await;
        let has_won = swap_to_released(service, record, when).await;
        spill.filter(|_| has_won == Ok(true)).map(Spill::named);
        has_won
    };
    unless(term.tasks.ended(), Box::pin(spill_and_swap)).await.unwrap_or(Ok(false))
}

/// The same for a database whose `dead` owner left more commits than fit in memory together.
pub(super) async fn release_in_slices(
    service: &Service,
    why: Purpose<'_>,
    dead: TermId,
    record: &mut DatabaseRecord,
    when: Condition,
) -> Result<bool, Damaged> {
    let Some(term) = term_to_spill_in(service).await else { return Ok(false) };
    let replay_and_swap = async {
        let _gc_intent;
        (*record, _gc_intent) = match inherit_in_slices(&term.writer, why, dead, record).await {
            Ok(replayed) => replayed,
            Err(unreadable) => return not_released(unreadable),
        };
        swap_to_released(service, record, when).await
    };
    unless(term.tasks.ended(), replay_and_swap).await.unwrap_or(Ok(false))
}

fn not_released(unreadable: Unreadable) -> Result<bool, Damaged> {
    match unreadable {
        Unreadable::Stale => Ok(false),
        Unreadable::Damaged(damaged) => Err(damaged),
    }
}

/// Only a term can publish a GC intent for a database, and only while it lasts. If there is none, this
/// pauses, since the caller will try again.
async fn term_to_spill_in(service: &Service) -> Option<Arc<Term>> {
    let term = service.term().filter(|term| !term.tasks.has_ended());
    if term.is_none() {
        service.tasks.sleep(NEXT_TERM_EXPECTED).await;
    }
    term
}

async fn swap_to_released(
    service: &Service,
    record: &mut DatabaseRecord,
    when: Condition,
) -> Result<bool, Damaged> {
    if !service.is_latest(Purpose::Cleanup, record, &when).await? {
        return Ok(false);
    }
    let has_owner_died = record.owner.is_some();
    let has_won = release_unowned(&service.backend, record, when).await;
    if has_won && has_owner_died {
        service.quotas.restate(&record.name);
    }
    Ok(has_won)
}
