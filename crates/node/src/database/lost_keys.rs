//! Keeping requests from applying twice after a [salvage](super::salvage) has lost idempotency records.
//!
//! The lack of a record then proves nothing: the request may be new, or a repeat of one that the
//! backup already holds. Only its client knows. So the replacement leaves a *notice*, which is an
//! idempotency record itself and lasts as long as those that were lost would have. While it does, a
//! write under a client's key is refused, and told a *stamp* that did not exist before the loss. A key
//! that begins with that stamp was made afterwards, so its records are all here. A client that knows
//! its request to be new sends it again under such a key.

use std::time::Duration;

use bytes::Bytes;
use roost_format::{Age, DatabaseRecord, Epoch, IdempotencyBlock, IdempotencyRecord, RequestKey};
use roost_protocol::idempotency::LIFETIME;
use roost_protocol::scheduler::memory::Holder;

use super::open::OpenDatabase;
use super::{Term, repeats};
use crate::request::Failure;

const NOTICE: RequestKey = RequestKey(*b"records are lost");
/// A database's age stands still while it sleeps, so the wall clock ends a notice too. This is twice
/// what keys are promised, for clocks that disagree.
const NOTICE_LASTS: Duration = Duration::from_secs(1200);

/// For a replacement that lacks some records. `jumped_to` is its epoch, if the last one is unknown.
///
/// A transaction is called lost only while the record of its commit would still be kept. So the
/// database is also made older than that for every baton there is, but not for the records that are left.
pub(super) fn leave_notice(term: &Term, record: &mut DatabaseRecord, jumped_to: Option<Epoch>) {
    // Each jump is by more epochs than a database is ever awake for seconds.
    let past_the_unknown = Duration::from_secs(jumped_to.map_or(0, |epoch| epoch.0));
    let older_by = past_the_unknown.saturating_sub(record.age.0).max(LIFETIME * 2);
    let ages = record.idempotency_records.iter_mut().map(|block| &mut block.newest);
    for Age(age) in ages.chain([&mut record.age]) {
        *age = age.saturating_add(older_by);
    }
    let written_ms = term.tasks.wall_clock().as_millis() as u64;
    let notice = IdempotencyRecord::new(NOTICE, written_ms, Bytes::new());
    record.idempotency_records.push(IdempotencyBlock::pack(&[notice], record.age));
}

/// For a request whose key has no record. `Some` is what it must be told in place of a commit.
pub(super) async fn refusal(
    term: &Term,
    database: &OpenDatabase,
    holder: &Holder,
    key: RequestKey,
) -> Result<Option<Failure>, Failure> {
    if key.is_made_up() {
        return Ok(None);
    }
    let Some(notice) = repeats::find(term, database, holder, NOTICE).await? else {
        return Ok(None);
    };
    let (written, stamp) = (Duration::from_millis(notice.request), notice.request as u32);
    let is_over = term.tasks.wall_clock().saturating_sub(written) > NOTICE_LASTS;
    Ok((!is_over && key.stamp() != stamp).then(|| Failure::keys_lost(stamp)))
}
