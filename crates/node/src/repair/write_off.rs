//! Deciding that an object is lost, so that a salvage may go on without it.

use futures::future::join;
use roost_format::{CreationMarker, Damage, TermId, TermRecord, TermState, keys};
use roost_protocol::scheduler::Account;

use crate::request::{Damaged, Failure};
use crate::runtime::purpose::Purpose;
use crate::storage::record::is_a_lender;
use crate::timeline::{Backend, marker};
use crate::world::Condition;

/// Whether to go on without an object. Not if it is of another format, or is denied only to readers.
pub(super) async fn write_off(
    backend: &Backend,
    why: Purpose<'_>,
    damaged: Damaged,
) -> Result<(), Failure> {
    // A record may be sound, and that of another name which the store does not tell from this one.
    if let (Damage::Misplaced, Some(name)) = (damaged.damage, keys::name_of(&damaged.key))
        && let Ok(Some((record, _))) = backend.store.read(why, &damaged.key).await
        && let Err(damage @ Damage::FinalDots) = backend.store.expect_record_of(&name, record)
    {
        return Err(Damaged { damage, ..damaged }.into());
    }
    match damaged.damage {
        Damage::Checksum
        | Damage::Malformed
        | Damage::Misplaced
        | Damage::Older
        | Damage::FromABackup => Ok(()),
        Damage::Missing if !backend.store.is_listed(why, &damaged.key).await => Ok(()),
        _ => Err(damaged.into()),
    }
}

/// `None` if it is lost. It may be a backup's, which is empty, so the lender's marker is believed too.
pub(super) async fn read_marker(
    backend: &Backend,
    account: &Account,
) -> Result<(Option<CreationMarker>, Condition), Failure> {
    let is_a_lender = is_a_lender(&backend.store, Purpose::Client(account), &account.database);
    let ((mut read, when), is_a_lender) = join(marker::read(backend, account), is_a_lender).await;
    read.iter_mut().for_each(|marker| marker.verdicts.has_lent |= is_a_lender);
    if let Err(damage) = read {
        let key = keys::creation_marker(&account.database);
        write_off(backend, Purpose::Client(account), Damaged { key, damage }).await?;
    }
    Ok((read.ok(), when))
}

/// False if the term's record is lost. One that is not sealed yet is a reason to try again.
pub(super) async fn is_sealed(
    backend: &Backend,
    why: Purpose<'_>,
    term: TermId,
) -> Result<bool, Failure> {
    let key = keys::term(term);
    let damaged = match backend.store.read::<TermRecord>(why, &key).await {
        Ok(Some((found, _))) if found.member.term != term => Damaged::at(&key)(Damage::Misplaced),
        Ok(Some((found, _))) if found.state == TermState::Sealed => return Ok(true),
        Ok(Some(_)) => return Err(changing()),
        Ok(None) => Damaged::at(&key)(Damage::Missing),
        Err(damaged) => damaged,
    };
    write_off(backend, why, damaged).await.map(|()| false)
}

pub(super) fn changing() -> Failure {
    Failure::retry("The database is changing hands")
}
