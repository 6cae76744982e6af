//! Which fleet may write a backup, of several that have the same lineage.
//!
//! A copy of a prefix has every byte of its original, so only its place can tell the two apart. A backup
//! therefore records the place of the fleet that writes it. A store may have several addresses, so another
//! address counts as the same store if it gives the fleet's record the same date. A copy's has a later one.

use roost_format::{BackupSource, Damage, Stored, keys};
use xxhash_rust::xxh3::xxh3_64;

use super::{Backup, Stopped, WHY};
use roost_node::toolkit::Written;
use roost_node::toolkit::settings;
use roost_node::world::Condition;

pub(super) async fn of(
    Backup { original, address, .. }: &Backup<'_>,
) -> Result<BackupSource, Stopped> {
    let fleet = original.store.get(WHY, keys::FLEET, None).await.ok_or(Stopped::NoFleet)?;
    Ok(BackupSource {
        location: address.location.clone(),
        store: xxh3_64(address.store.as_bytes()),
        fleet_date: fleet.date,
        tokens_from_s: settings::cutoff_to_bequeath(&original.store, &original.tasks).await?,
    })
}

/// Fails if the target is a backup of a fleet in another place. Otherwise returns the write, if any, that
/// would bring its record of that place up to date. A record that is damaged counts as none.
pub(super) async fn check(
    backup: &Backup<'_>,
) -> Result<Option<(BackupSource, Condition)>, Stopped> {
    let ours = of(backup).await?;
    let decode = |bytes: &bytes::Bytes| BackupSource::decode(bytes);
    let (found, recorded) =
        backup.target.store.get_checked(WHY, keys::BACKUP_SOURCE, None, decode).await.unzip();
    let is_same_store = |it: &BackupSource| {
        it.store == ours.store || it.fleet_date.is_some() && it.fleet_date == ours.fleet_date
    };
    match recorded {
        Some(Ok(it)) if it == ours => Ok(None),
        Some(Ok(it)) if it.location != ours.location || !is_same_store(&it) => {
            Err(Stopped::OtherSource(it.location))
        }
        Some(Err(Damage::Newer(_))) => Err(Stopped::TargetInUse(keys::BACKUP_SOURCE.into())),
        _ => Ok(Some((ours, Condition::of(found)))),
    }
}

/// For a target whose lineage is the original's. Of two fleets that race for it, one fails.
pub(super) async fn record(backup: &Backup<'_>) -> Result<(), Stopped> {
    while let Some((source, when)) = check(backup).await? {
        let written = backup.target.store.write(WHY, keys::BACKUP_SOURCE, source.encode(), when);
        if let Written::Won(_) = written.await {
            break;
        }
    }
    Ok(())
}
