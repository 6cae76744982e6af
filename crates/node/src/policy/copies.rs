//! A second copy of the latest rules, which an older `policy` cannot displace.
//!
//! Nothing in an object tells that it has been put back from a backup. But a copy's key bears its
//! revision, so restoring older objects overwrites no later copy, and a listing finds the latest.
//! An edit is acknowledged only once its copy is written.

use roost_format::{Damage, PolicyRecord, Rules, Stored, keys};

use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::storage::store::Store;
use crate::world::Condition;

pub async fn revisions(store: &Store) -> Vec<u64> {
    let listed = store.list(Purpose::Lease, keys::RULES, None).await;
    listed.iter().filter_map(|key| keys::revision_of(key)).collect()
}

/// The last of `revisions`, if it is later than `known`.
pub async fn read_later(
    store: &Store,
    revisions: &[u64],
    known: u64,
) -> Result<Option<Rules>, Damaged> {
    let Some(&last) = revisions.iter().max().filter(|&&last| last > known) else { return Ok(None) };
    let key = keys::rules(last);
    let found = store.read::<PolicyRecord>(Purpose::Lease, &key).await?;
    let (record, _) = found.ok_or_else(|| Damaged::at(&key)(Damage::Missing))?;
    Ok(Some(record.rules))
}

/// For rules that have won their swap on `policy`.
pub async fn write(store: &Store, rules: Rules) {
    let key = keys::rules(rules.revision);
    let record = PolicyRecord { crashes: Vec::new(), rules };
    store.write(Purpose::Lease, &key, record.encode(), Condition::Absent).await;
}

/// `revision` has a copy. Whatever this leaves undone, the next edit does.
pub async fn delete_before(store: &Store, revision: u64) {
    let older = revisions(store).await.into_iter().filter(|&it| it < revision);
    store.delete(Purpose::Lease, &Vec::from_iter(older.map(keys::rules))).await;
}
