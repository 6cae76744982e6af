//! Telling a database's owner, size and latest durable transaction, at once or when it has changed.

use std::sync::Arc;
use std::time::Duration;

use roost_format::{DatabaseRecord, History, PAGE_BYTES, TxId};
use roost_protocol::scheduler::tuning::memory::REQUEST_BYTES;

use super::Term;
use super::freshness::Freshness;
use super::open::OpenDatabase;
use super::serve::{Origin, admit, pass_gate};
use super::table::{Absent, IfUnused};
use super::wake::confirm_unused;
use crate::cluster::messages::{Call, Outcome};
use crate::request::{Description, Extent, Failure, ReadMode};
use crate::runtime::tasks::{unless, until};
use crate::timeline::marker;
use crate::world::Condition;

/// How long one call waits for a change. Its sender then asks again, which keeps the database awake.
const LONGEST_HOLD: Duration = Duration::from_secs(8);

pub(super) async fn describe(
    term: &Arc<Term>,
    call: &Call,
    origin: Origin,
) -> Result<Outcome, Absent> {
    let (account, after) = (&call.account(), call.waits_after.as_deref().copied());
    let mode = call.read_mode(term.service.config.reads);
    let on_arrival = Freshness::of(&term.wal, call, mode);
    let size_bytes = |page_count| u64::from(page_count) * PAGE_BYTES as u64;
    if let Some(wreck) = term.databases.wreck(&account.database) {
        // Its deletion may be on its way to the bucket, and this call may be the look that settles a 504.
        wreck.until_settled().await;
    }
    if term.databases.open_database(&account.database).is_none() {
        let (record, when) = marker::find_record(&term.writer, account, false).await?;
        if when == Condition::Absent {
            confirm_unused(&term.service, account).await?;
        }
        let exists = when != Condition::Absent && record.exists_with(record.page_count);
        if let DatabaseRecord { owner: None, epoch, txid, page_count, .. } = record
            && (!exists || Some(txid) > after)
        {
            let size_bytes = size_bytes(page_count);
            let extent = Some(term.service.backend.extent_of(&record, None));
            let asleep = Description { owner: None, epoch, txid, size_bytes, exists, extent };
            return Ok(Outcome::Described(asleep));
        }
        // A term that has never had a read lease is trusted to own nothing.
        admit(term, call, false).await?;
    }
    // It is not kept in use, so a wait holds up no handover, sleep or replacement.
    let enter = async || {
        let in_use = term.enter(account, call.addressee, IfUnused::Refuse).await;
        in_use.map(|in_use| Arc::clone(&*in_use))
    };
    let mut database = enter().await?;
    if let Some(after) = after.filter(|_| database.exists()) {
        hold(term, call, origin, &database, after).await?;
        // Its epoch may have ended meanwhile.
        database = enter().await?;
    }
    // First, so that the gate covers its newest transaction.
    let backend = &term.service.backend;
    let extent = Some(match database.timeline.has_life() {
        true => database.timeline.extent(backend),
        // An epoch from before the upgrade stamps no commit, and keeps only its latest state.
        false => Extent::new(database.engine.txid(), &History::default(), backend.clock.now()),
    });
    let (page_count, txid) = database.engine.page_count_and_txid();
    let freshness = match mode {
        ReadMode::Quick => Freshness::of(&term.wal, call, mode),
        // No client is told that nothing has changed yet: the sender just asks again.
        _ if after >= Some(txid) && database.exists() => on_arrival.without_witness(),
        _ => on_arrival,
    };
    pass_gate(term, &database, Some(txid), freshness.read_lease, freshness.needs_confirmation)
        .await;
    let exists = database.timeline.image().record.exists_with(page_count);
    Ok(Outcome::Described(Description {
        owner: Some(term.service.config.name.clone()),
        epoch: database.epoch,
        txid,
        size_bytes: size_bytes(page_count),
        exists,
        extent,
    }))
}

/// Returns when a transaction after `after` is durable, the epoch is over, or the call has waited enough.
async fn hold(
    term: &Term,
    call: &Call,
    (Origin::Peer(hang_up) | Origin::Here(hang_up)): Origin,
    database: &OpenDatabase,
    after: TxId,
) -> Result<(), Failure> {
    let holder = term.service.memory.holder(&call.account());
    let _memory = holder.try_charge_arrival(REQUEST_BYTES, 0)?;
    let gate = &database.timeline.gate;
    let changed =
        until(&gate.changed, || (gate.durable() > after || database.is_over()).then_some(()));
    let limit = LONGEST_HOLD.min((call.deadline - term.tasks.now()) / 2);
    unless(hang_up, term.tasks.within(limit, changed)).await;
    Ok(())
}
