//! What is derived from the fleet's secret, and how an operator replaces it.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use roost_format::{FleetRecord, SettingsRecord, Stored, TermId, TermRecord, TermState, keys};

use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::Tasks;
use crate::settings;
use crate::storage::store::{Store, Written};
use crate::world::Condition;

const WHY: Purpose<'static> = Purpose::InTurn;
/// A running node renews its term's record at least twice in this time.
const WATCHED_FOR: Duration = Duration::from_secs(12);

pub(crate) fn peer_key(secret: &[u8; 32]) -> [u8; 32] {
    blake3::derive_key("roost peer", secret)
}

pub(crate) fn baton_key(secret: &[u8; 32]) -> [u8; 32] {
    blake3::derive_key("roost baton", secret)
}

/// A backup has another secret, so that the two fleets accept neither each other's nodes nor each other's batons.
pub fn of_backup(secret: &[u8; 32]) -> [u8; 32] {
    blake3::keyed_hash(secret, b"backup").into()
}

/// The lineage of the fleet whose first secret gave a backup this one.
pub(crate) fn lineage(backups_secret: &[u8; 32]) -> [u8; 32] {
    blake3::hash(backups_secret).into()
}

/// The settings of a fleet that has none stored. They demand nothing. The seed and the lineage are those
/// that earlier builds derived from the secret, so that the holds and backups which they made stay good.
pub fn first_settings(secret: &[u8; 32]) -> SettingsRecord {
    let seed = blake3::derive_key("roost fingerprints", &baton_key(secret));
    SettingsRecord {
        fingerprint_seed: u64::from_le_bytes(*seed.first_chunk().expect("32 bytes")),
        lineage: lineage(&of_backup(secret)),
        ..SettingsRecord::default()
    }
}

/// How an attempt to replace the secret ended.
#[derive(Debug, PartialEq, Eq)]
pub enum NewSecret {
    Written,
    NoFleet,
    /// Nodes of these names are running, and would refuse any that had the new secret. Nothing was changed.
    HeldUpBy(Vec<String>),
}

pub(crate) async fn replace(store: &Store, tasks: &Tasks) -> Result<NewSecret, Damaged> {
    loop {
        let Some(found) = store.read_fleet().await? else { return Ok(NewSecret::NoFleet) };
        let running = running_nodes(store, tasks).await;
        if !running.is_empty() {
            return Ok(NewSecret::HeldUpBy(running));
        }
        // First, since what must outlast the old secret cannot be derived afterwards.
        let stored = settings::read_unless_lost(store, tasks).await?;
        if settings::are_unstated(store, &stored).await {
            return Err(Damaged::at(keys::SETTINGS)(roost_format::Damage::Unstated));
        }
        if stored.is_none() {
            let first = settings::first(store, &found.record.secret).await.encode();
            store.write(WHY, keys::SETTINGS, first, Condition::Absent).await;
        }
        let fleet = FleetRecord { secret: tasks.secret().0, ..found.record }.encode();
        let when = Condition::Matches(found.version);
        if let Written::Won(_) = store.write(WHY, keys::FLEET, fleet, when).await {
            return Ok(NewSecret::Written);
        }
    }
}

/// A node that was killed leaves its term open, so only a term that is being renewed counts.
pub(super) async fn running_nodes(store: &Store, tasks: &Tasks) -> Vec<String> {
    let (began, first) = (tasks.now(), open_terms(store).await);
    while !first.is_empty() && tasks.now() - began < WATCHED_FOR {
        tasks.sleep(WATCHED_FOR / 12).await;
        let mut terms = open_terms(store).await;
        terms.retain(|term, record| first.get(term) != Some(record));
        if !terms.is_empty() {
            return terms.into_values().map(|record| record.member.name).collect();
        }
    }
    Vec::new()
}

async fn open_terms(store: &Store) -> BTreeMap<TermId, TermRecord> {
    let members = store.list(WHY, keys::MEMBERS, None).await;
    let read = async |term| {
        let (record, _) = store.read::<TermRecord>(WHY, &keys::term(term)).await.ok()??;
        (record.state == TermState::Open).then_some((term, record))
    };
    let terms = members.iter().filter_map(|key| keys::term_of_member(key));
    join_all(terms.map(&read)).await.into_iter().flatten().collect()
}
