//! Telling a database's owner, size and latest durable transaction, at once or when it has changed.

use std::sync::Arc;
use std::time::Duration;

use roost_format::{DatabaseRecord, PAGE_BYTES, RequestKey, TxId};
use roost_memory::tuning::HELD_CALL_BYTES;
use roost_protocol::scheduler::Account;

use super::admit::{Origin, admit};
use super::freshness::Freshness;
use super::gate::pass_gate;
use super::open::OpenDatabase;
use super::table::{Absent, IfUnused};
use super::wake::confirm_unused;
use super::{Term, repeats};
use crate::cluster::messages::{Call, Outcome, WaitProgress};
use crate::replies::replacements::deleted_at;
use crate::request::{Damaged, Description, Failure};
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::{unless, until};
use crate::timeline::{marker, withdraw_from_front};
use crate::world::{Condition, HangUp, Instant};

/// How long one call waits for a change. Its sender then asks again, which keeps the database awake.
const LONGEST_HOLD: Duration = Duration::from_secs(8);

pub(super) async fn describe(
    term: &Arc<Term>,
    call: &Call,
    (Origin::Peer(mut hang_up, _) | Origin::Here(mut hang_up) | Origin::Upkeep(mut hang_up)): Origin,
) -> Result<Outcome, Absent> {
    let held_until = term.tasks.now() + LONGEST_HOLD.min((call.deadline - term.tasks.now()) / 2);
    let (account, after) = (&call.account(), call.waits_after.as_deref().copied());
    let (is_first, unchanged) = match call.progress.as_deref() {
        Some(&WaitProgress::Unchanged(txid)) => (false, Some(txid)),
        progress => (progress.is_some(), None),
    };
    let replaced_since = |record: &DatabaseRecord| unchanged.filter(|&it| record.replaced > it);
    // It is charged before it wakes its database, for which it may wait too.
    let charge = |_| term.service.memory.try_charge_wait(&call.tenant, HELD_CALL_BYTES);
    let _memory = after.map(charge).transpose().map_err(Failure::too_many_waits)?;
    let mode = call.read_mode(term.service.config.reads);
    let on_arrival = Freshness::of(&term.wal, call, mode);
    let size_bytes = |page_count| u64::from(page_count) * PAGE_BYTES as u64;
    if let Some(wreck) = term.databases.wreck(&account.database) {
        // Its deletion may be on its way to the bucket, and this call may be the look that settles a 504.
        wreck.until_settled().await;
    }
    if term.databases.open_database(&account.database).is_none() {
        let (record, when) = find_record(term, account).await?;
        if when == Condition::Absent {
            confirm_unused(&term.service, account).await?;
        }
        let exists = when != Condition::Absent && record.exists_with(record.page_count);
        if let DatabaseRecord { owner: None, epoch, txid, page_count, .. } = record
            && (!exists || Some(txid) > after && replaced_since(&record).is_none())
        {
            let size_bytes = size_bytes(page_count);
            let extent = Some(term.service.backend.extent_of(&record, None));
            let asleep = Description { owner: None, epoch, txid, size_bytes, exists, extent };
            // This is the name's home, which is where it will most likely be created. If not, the next call finds it.
            let opened = term.databases.until_open(&account.database);
            if exists || !call.is_for_a_tail || !hold(term, &mut hang_up, held_until, opened).await
            {
                return Ok(Outcome::Described(asleep));
            }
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
    if let Some(after) = after.filter(|_| database.exists() || call.is_for_a_tail) {
        let (gate, latest) = (&database.timeline.gate, database.engine.txid());
        let after = if database.exists() { after } else { after.max(latest) };
        if latest > after {
            // That commit's segment may have left before this call came, and then is no witness.
            term.wal.log.call_witness(on_arrival.read_lease);
        }
        if !is_first || latest > after {
            let is_changed = || (gate.durable() > after || database.is_over()).then_some(());
            hold(term, &mut hang_up, held_until, until(&gate.changed, is_changed)).await;
            // Its epoch may have ended meanwhile.
            database = enter().await?;
        }
    }
    let was_deleted = match replaced_since(&database.timeline.image().record) {
        Some(txid) if database.exists() => {
            Box::pin(last_deletion(term, &database)).await? > Some(txid)
        }
        _ => false,
    };
    // First, so that the gate covers its newest transaction.
    let backend = &term.service.backend;
    let extent = Some(database.timeline.extent(backend));
    let (page_count, txid) = database.engine.page_count_and_txid();
    let txid = if call.is_for_a_tail { database.timeline.gate.durable() } else { txid };
    let freshness = match () {
        () if mode.trusts_a_clock() => Freshness::of(&term.wal, call, mode),
        // No client is told that nothing has changed yet: the sender just asks again.
        () if after >= Some(txid) && database.exists() => on_arrival.without_witness(),
        () => on_arrival,
    };
    pass_gate(term, &database, Some(txid), freshness.read_lease, freshness.needs_confirmation)
        .await;
    let exists = !was_deleted && database.timeline.image().record.exists_with(page_count);
    Ok(Outcome::Described(Description {
        owner: Some(term.service.config.name.clone()),
        epoch: database.epoch,
        txid,
        size_bytes: size_bytes(page_count),
        exists,
        extent,
    }))
}

/// `None` if there has been none for ten minutes.
async fn last_deletion(
    term: &Arc<Term>,
    database: &Arc<OpenDatabase>,
) -> Result<Option<TxId>, Failure> {
    let holder = term.service.memory.holder(&database.account);
    repeats::read_old_records(term, database, &holder).await?;
    let notice = repeats::find(term, database, &holder, RequestKey::of_last_deletion()).await?;
    Ok(notice.as_ref().map(deleted_at))
}

async fn find_record(
    term: &Term,
    account: &Account,
) -> Result<(DatabaseRecord, Condition), Damaged> {
    loop {
        let mut found = marker::find_record(&term.writer, account, Default::default()).await;
        // No claim can land, so nothing else would make another node's late deletion lose.
        if found.is_err() && Box::pin(withdraw_from_front(&term.service.store, account)).await {
            found = marker::find_record(&term.writer, account, Default::default()).await;
        }
        let ((record, when), why) = (found?, Purpose::Client(account));
        // One that names an owner is left to the wake.
        if record.owner.is_some() || term.service.is_latest(why, &record, &when).await? {
            return Ok((record, when));
        }
    }
}

/// Whether `event` came in time, and while the call's sender was still there.
async fn hold(term: &Term, hang_up: &mut HangUp, until: Instant, event: impl Future) -> bool {
    unless(hang_up, term.tasks.within(until - term.tasks.now(), event)).await.flatten().is_some()
}
