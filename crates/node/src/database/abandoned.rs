//! Releasing a database that nobody has asked for since its owner died, so that the dead log can go.

use std::sync::Arc;
use std::time::Duration;

use roost_breaks::broken;
use roost_format::{DatabaseName, DatabaseRecord, TermId, TermState, keys};
use roost_protocol::custody::{Custody, Logged};
use roost_protocol::scheduler::Account;

use super::{Service, Term};
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::runtime::steps::Steps;
use crate::runtime::tasks::unless;
use crate::storage::record::read_record;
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
/// the commit, or a swap of ours has moved it. False if a living owner has borrowed the commit.
pub(crate) async fn settle(
    service: &Service,
    name: &DatabaseName,
    dead: TermId,
    newest: Logged,
) -> Result<bool, Damaged> {
    loop {
        let (mut record, when) = read_record(&service.store, Purpose::Cleanup, name).await?;
        let found = (when != Condition::Absent).then_some(&record);
        let custody =
            Custody::of(newest, dead, found).map_err(Damaged::at(&keys::database(name)))?;
        if custody == Custody::Borrowed
            && let Some(owner) = record.owner
            && service.cluster.peer(owner).await.is_some()
        {
            // Its claim may have landed for a wake that was given up, and then no checkpoint is due.
            if let Some(ledgers) = service.quotas.ledgers() {
                ledgers.wake(Account::own(name)).await;
            }
            return Ok(false);
        }
        if custody == Custody::Record
            || broken!(SweepForgetsCommits)
            || release(service, &mut record, when).await?
        {
            if record.owner.is_none_or(|owner| owner == dead) {
                hoarding::wake_if_hoarding(&service.quotas, &record).await;
                wake_to_merge(service, &record).await;
            }
            return Ok(true);
        }
    }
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
/// record has changed since it was read, or may have.
pub(super) async fn release(
    service: &Service,
    record: &mut DatabaseRecord,
    when: Condition,
) -> Result<bool, Damaged> {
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
        return Ok(swap_to_released(service, record, when).await);
    }
    let Some(term) = term_to_spill_in(service).await else { return Ok(false) };
    let spill_and_swap = async {
        let spill = Spill::write(&term.writer, Purpose::Cleanup, record).await;
        let has_won = swap_to_released(service, record, when).await;
        spill.filter(|_| has_won).map(Spill::named);
        has_won
    };
    Ok(unless(term.tasks.ended(), Box::pin(spill_and_swap)).await == Some(true))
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
        Ok(swap_to_released(service, record, when).await)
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

async fn swap_to_released(service: &Service, record: &mut DatabaseRecord, when: Condition) -> bool {
    let has_owner_died = record.owner.is_some();
    let has_won = release_unowned(&service.backend, record, when).await;
    if has_won && has_owner_died {
        service.quotas.restate(&record.name);
    }
    has_won
}
