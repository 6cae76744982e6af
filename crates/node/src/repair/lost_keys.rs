//! Keeping requests from applying twice after a [salvage](super::salvage) has lost idempotency records.
//!
//! The lack of a record then proves nothing: the request may be new, or a repeat of one that the
//! backup already holds. Only its client knows. So the replacement leaves a *notice*, which lasts
//! as long as the records that were lost would have. While it does, a
//! write under a client's key is refused, and told a *stamp* that did not exist before the loss. A key
//! that begins with that stamp was made afterwards, so its records are all here. A client that knows
//! its request to be new sends it again under such a key. A node knows the same of a request
//! that came with no key.
//!
//! The replacement itself is asked for no stamp, since any client must be able to restore. So the keys
//! of deletions and imports are kept in the creation marker too, where the same damage does not reach.
//! If it does reach them, the marker gets a notice of its own, and then a replacement is asked too.

use std::time::Duration;

use bytes::Bytes;
use roost_format::{
    Age, CreationMarker, Damage, DatabaseRecord, Epoch, IdempotencyBlock, IdempotencyRecord,
    LostKeys, RequestKey, Verdicts,
};
use roost_protocol::idempotency::{LIFETIME, has_expired};
use roost_protocol::scheduler::Account;

use super::write_off::read_marker;
use crate::cluster::admin::Replacement;
use crate::cluster::messages::Call;
use crate::replies::Finder;
use crate::request::Failure;
use crate::timeline::{Backend, Timeline, marker};

const NOTICE: RequestKey = RequestKey(*b"records are lost");
/// A database's age stands still while it sleeps, so the store's clock ends a notice too. This is twice
/// what keys are promised, since a node knows that clock only roughly.
const NOTICE_LASTS: Duration = Duration::from_secs(1200);
/// An import may apply long after its key was first noted, and the note must outlast its record.
const NOTE_RENEWED_AFTER: Duration = Duration::from_secs(60);

/// For a replacement that lacks some records. `jumped_to` is its epoch, if the last one is unknown.
///
/// A transaction is called lost only while the record of its commit would still be kept. So the
/// database is also made older than that for every baton there is, but not for the records that are left.
pub(super) fn age_past_every_baton(record: &mut DatabaseRecord, jumped_to: Option<Epoch>) {
    // Each jump is by more epochs than a database is ever awake for seconds.
    let past_the_unknown = Duration::from_secs(jumped_to.map_or(0, |epoch| epoch.0));
    let older_by = past_the_unknown.saturating_sub(record.age.0).max(LIFETIME * 2);
    let ages = record.idempotency_records.iter_mut().map(|block| &mut block.newest);
    for Age(age) in ages.chain([&mut record.age]) {
        *age = age.saturating_add(older_by);
    }
}

/// For the record that the same replacement writes. Format 4 keeps the notice as an idempotency record.
pub(super) fn leave_notice(backend: &Backend, record: &mut DatabaseRecord) {
    let (at, age) = (backend.clock.now(), record.age);
    match record.additions_mut() {
        Some(additions) => additions.folded.lost_keys = Some(LostKeys { at, age }),
        None => {
            let notice =
                IdempotencyRecord::new(NOTICE, at.since_1970().as_millis() as u64, Bytes::new());
            record.idempotency_records.push(IdempotencyBlock::pack(&[notice], age));
        }
    }
}

/// For a request whose key has no record. `Some` is what it must be told in place of a commit.
pub(crate) async fn refusal(
    backend: &Backend,
    finder: Finder<'_>,
    timeline: &Timeline,
    call: &Call,
    key: RequestKey,
) -> Result<Option<Failure>, Failure> {
    if key.is_made_up() && !call.is_in_doubt {
        return Ok(None);
    }
    let is_live = |lost: &LostKeys| !has_expired(lost.age, timeline.age(backend.tasks.now()));
    let written_ms = match timeline.lost_keys().filter(is_live) {
        Some(lost) => lost.at.since_1970().as_millis() as u64,
        None => match finder.read(timeline.look_up(NOTICE).map(|it| it.kept), NOTICE).await? {
            Some(notice) => notice.request,
            None => return Ok(None),
        },
    };
    let (written, stamp) = (Duration::from_millis(written_ms), written_ms as u32);
    let age = backend.clock.now().since_1970().saturating_sub(written);
    // A client that has sent only one copy would take a stamp as leave to send another.
    let refusal = || if call.is_in_doubt { in_doubt() } else { keys_lost_for(age, stamp) };
    Ok((age <= NOTICE_LASTS && key.stamp() != stamp).then(refusal))
}

/// A proxy may have sent a copy that its client knows nothing of. The notice's `age` lets that client see
/// whether its call began after the loss, so that no such copy can have lost its record.
fn keys_lost_for(age: Duration, stamp: u32) -> Failure {
    let mut failure = Failure::keys_lost(stamp);
    if let Failure::BadRequest { message, .. } = &mut failure {
        *message = format!("{message} No key of the last {} ms was lost.", age.as_millis());
    }
    failure
}

fn in_doubt() -> Failure {
    Failure::unknown("Damage has taken the record of whether an earlier attempt applied")
}

/// What takes the place of a creation marker that is lost. That may have said that forks share the layers.
pub(super) fn marker_with_notice(backend: &Backend) -> CreationMarker {
    let replacements = vec![(NOTICE, backend.clock.now().since_1970().as_secs())];
    let verdicts = Verdicts { has_lent: true, ..Verdicts::default() };
    CreationMarker { replacements, verdicts, ..CreationMarker::default() }
}

/// Comes before anything that settles a replacement under a client's key.
pub(crate) async fn note_replacement(
    backend: &Backend,
    account: &Account,
    has_marker: bool,
    Replacement { key, kind, .. }: &Replacement,
) {
    if key.is_made_up() || !kind.is_unconditional() {
        return;
    }
    loop {
        let (mut marker, when) = match marker::read(backend, account).await {
            (Ok(marker), when) => (marker, when),
            (Err(damage), _) if damage.is_of_version() => return,
            (Err(Damage::Missing), when) if !has_marker => (CreationMarker::default(), when),
            (Err(_), when) => (marker_with_notice(backend), when),
        };
        let now = backend.clock.now().since_1970();
        if noted_at(&marker, *key, now, NOTE_RENEWED_AFTER).is_some() {
            return;
        }
        marker.replacements.retain(|&(it, at_s)| it != *key && since(at_s, now) <= NOTICE_LASTS);
        marker.replacements.push((*key, now.as_secs()));
        if marker::write(backend, account, &marker, when).await {
            return;
        }
    }
}

/// For a replacement of a damaged database, whose key is not among the records that are left of it.
pub(super) async fn check_replacement(
    backend: &Backend,
    call: &Call,
    key: RequestKey,
) -> Result<(), Failure> {
    if key.is_made_up() {
        return if call.is_in_doubt { Err(in_doubt()) } else { Ok(()) };
    }
    let account = call.account();
    let marker = loop {
        let (found, when) = read_marker(backend, &account).await?;
        if let Some(marker) = found {
            break marker;
        }
        // Every node must name the same stamp.
        let marker = marker_with_notice(backend);
        if marker::write(backend, &account, &marker, when).await {
            break marker;
        }
    };
    let noted_at = |key| noted_at(&marker, key, backend.clock.now().since_1970(), NOTICE_LASTS);
    if noted_at(key).is_some() {
        return Err(Failure::Damaged(
            "The database is damaged, and an earlier copy of this request may have applied before \
            that. This copy did not. To replace the database now, use a new Idempotency-Key"
                .into(),
        ));
    }
    match noted_at(NOTICE).map(|at_s| at_s as u32).filter(|&stamp| stamp != key.stamp()) {
        Some(_) if call.is_in_doubt => Err(in_doubt()),
        Some(stamp) => Err(Failure::keys_lost(stamp)),
        None => Ok(()),
    }
}

fn noted_at(
    marker: &CreationMarker,
    key: RequestKey,
    now: Duration,
    within: Duration,
) -> Option<u64> {
    let is_it = |&&(it, at_s): &&(_, u64)| it == key && since(at_s, now) <= within;
    marker.replacements.iter().find(is_it).map(|&(_, at_s)| at_s)
}

fn since(at_s: u64, now: Duration) -> Duration {
    now.saturating_sub(Duration::from_secs(at_s))
}
