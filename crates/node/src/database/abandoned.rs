//! Releasing a database that nobody has asked for since its owner died, so that the dead log can go.

use std::time::Duration;

use roost_breaks::broken;
use roost_format::{DatabaseName, DatabaseRecord, TermId, keys};
use roost_protocol::custody::{Custody, Logged};
use roost_protocol::scheduler::Account;

use super::Service;
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::runtime::steps::Steps;
use crate::runtime::tasks::unless;
use crate::storage::record::read_record;
use crate::tenants::hoarding;
use crate::timeline::{Spill, inherit, keeps_returned_pages, release_unowned};
use crate::wal::recovery::Unreadable;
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
    let inherited = inherit(&service.backend, Purpose::Cleanup, record.owner, record, &mut steps);
    let _memory = match inherited.await {
        Ok(replayed) => replayed,
        Err(Unreadable::Stale) => return Ok(false),
        Err(Unreadable::Damaged(damaged)) => return Err(damaged),
    };
    if !Spill::is_needed(record, &service.config) {
        return Ok(swap_to_released(service, record, when).await);
    }
    // Only a term can publish a GC intent for the database, and only while it lasts.
    let Some(term) = service.term().filter(|term| !term.tasks.has_ended()) else {
        service.tasks.sleep(NEXT_TERM_EXPECTED).await;
        return Ok(false);
    };
    let spill_and_swap = async {
        let spill = Spill::write(&term.writer, Purpose::Cleanup, record).await;
        let has_won = swap_to_released(service, record, when).await;
        spill.filter(|_| has_won).map(Spill::named);
        has_won
    };
    Ok(unless(term.tasks.ended(), Box::pin(spill_and_swap)).await == Some(true))
}

async fn swap_to_released(service: &Service, record: &mut DatabaseRecord, when: Condition) -> bool {
    let has_owner_died = record.owner.is_some();
    let has_won = release_unowned(&service.backend, record, when).await;
    if has_won && has_owner_died {
        service.quotas.restate(&record.name);
    }
    has_won
}
