//! The owner's last step in a deletion, an import or a fork: closing the database, and having its
//! timeline [replace](crate::timeline::Timeline::replace) the contents.

use std::sync::Arc;

use roost_format::{LayerRef, Tenant, TxId};
use roost_memory::Charge;
use roost_memory::tuning::MAX_RECOVERY_BYTES;

use super::on_demand::checkpoint_in_turn;
use super::open::{MaintenanceLock, OpenDatabase};
use super::{Term, timers};
use crate::cluster::admin::{AdminKind, Answer, Contents, Replacement};
use crate::cluster::upgrade::notice_as_of;
use crate::replies::replacements;
use crate::request::Failure;
use crate::runtime::purpose::Purpose;
use crate::timeline::NewContents;
use crate::world::Instant;

/// Fails if the replacement has a condition that the database does not meet now.
pub(super) fn check_target(
    database: &OpenDatabase,
    replacement: &Replacement,
) -> Result<(), Failure> {
    match replacement.kind {
        AdminKind::Fork if database.exists() => Err(Failure::database_exists(&database.name)),
        AdminKind::Restore if !database.exists() => Err(Failure::no_database(&database.name)),
        AdminKind::DeleteAt(txid) if database.exists() && !is_latest(database, txid) => {
            Err(Failure::database_changed(&database.name, txid))
        }
        _ => Ok(()),
    }
}

/// The wake that this request caused may have skipped from `txid`, which is no change.
fn is_latest(database: &OpenDatabase, txid: TxId) -> bool {
    let (latest, image) = (database.engine.txid(), database.timeline.image());
    latest == txid || latest == image.record.txid && image.record.skipped_from() == Some(txid)
}

/// An import or a fork writes all live replies again, so it must read those that were left in layers.
fn memory_to_carry_replies(
    database: &OpenDatabase,
    replacement: &Replacement,
) -> Result<Option<Charge>, Failure> {
    let held = database.timeline.footprint();
    match held.stored_reply_bytes {
        bytes if bytes == 0 || replacement.kind.is_deletion() && database.exists() => Ok(None),
        bytes if bytes > MAX_RECOVERY_BYTES as u64 => {
            Err(Failure::overloaded("This database has too many recent commits to be replaced"))
        }
        _ => Ok(Some(database.charges().to_carry_replies(held)?)),
    }
}

pub(super) async fn replace(
    term: &Arc<Term>,
    database: MaintenanceLock,
    replacement: &Replacement,
    payer: &Tenant,
    contents: &Contents,
    deadline: Instant,
) -> Result<Answer, Failure> {
    // Once an upgrade has returned, a replacement has the new format.
    let noticed = notice_as_of(&term.service.cluster, term.tasks.now());
    term.tasks.within(deadline - term.tasks.now(), noticed).await;
    // The catalogue can vouch for an heir's epoch only once a record bears it.
    if database.timeline.backlog().is_inherited {
        let _memory = database.memory_to_checkpoint()?;
        checkpoint_in_turn(term, &database).await;
    }
    // A merge may have dropped one since the restore began. It never comes back, so no copy can apply.
    let is_there = |layer: &LayerRef| database.timeline.image().record.has_layer(layer.id);
    if !contents.kept_layers().all(is_there) {
        return Ok(Answer::EpochOver);
    }
    let _memory = memory_to_carry_replies(&database, replacement)?;
    let prepared = database.timeline.prepare_replacement(&term.writer);
    let has_objects = database.timeline.has_objects();
    term.wal.expect_swap(&database.name);
    let gc_intent =
        if has_objects { Some(term.writer.gc.begin(&database.name).await) } else { None };
    let search = Box::pin(timers::are_brought(term, &database, contents));
    let may_have_timers = term.tasks.within((deadline - term.tasks.now()) / 4, search).await;
    term.wal.withdraw(&database.name).await;
    if contents.page_count == 0 {
        let why = Purpose::Client(&database.account);
        Box::pin(term.service.backend.erase_copies(why, &database.name)).await;
        database.timeline.announce_deletion(&term.service.store).await;
    }
    let prepared = term.tasks.within(deadline - term.tasks.now(), prepared).await;
    if prepared.is_none() || term.tasks.now() >= deadline {
        return Err(Failure::retry("The request ran out of time"));
    }
    term.service.policy.authorize(replacement.caller, Some(payer))?;
    let existed = database.close_if(|| check_target(&database, replacement))?;
    let mut new = NewContents::new(replacement, contents, existed);
    new.may_have_timers = may_have_timers.unwrap_or(true);
    if replacement.kind == AdminKind::Restore {
        new.idempotency_record.txid = Some(database.engine.txid().next());
    }
    let mut is_certain = false;
    let release = async {
        let cut = || database.engine.cut();
        let replaced = database.timeline.replace(&term.writer, cut, &new, gc_intent.as_ref()).await;
        is_certain = matches!(replaced, Ok(true));
        replaced.is_ok()
    };
    term.databases.evict(&database, None, release).await;
    // Otherwise the next owner's idempotency records will tell.
    is_certain
        .then(|| replacements::recall(&new.idempotency_record))
        .ok_or_else(|| Failure::unknown("The database moved"))
}
