//! How the first node on a backup makes its settings those of a fleet. That takes two writes, and any
//! node that starts later makes the second if it is missing.

use std::time::Duration;

use roost_format::{BackupSource, SettingsRecord, keys};

use super::absence::have_only_earlier_builds_run;
use super::{WHY, incarnation, read_unless_lost};
use crate::cluster::Cluster;
use crate::request::Damaged;
use crate::runtime::tasks::Tasks;
use crate::storage::store::Store;

/// The settings after the next write of a restore. Any others are returned as they are.
pub(super) async fn advance(cluster: &Cluster, mut settings: SettingsRecord) -> SettingsRecord {
    let Cluster { store, tasks, .. } = cluster;
    if settings.backup_of.take().is_some() {
        if have_only_earlier_builds_run(store).await {
            // An earlier build has restored this fleet. An upgrade leaves it its tokens and its backups.
            settings.tokens_from_s = 0;
        } else {
            // All backups of one fleet have the same secret, so only this tells their fleets apart.
            settings.lineage = tasks.random_bytes();
            incarnation::draw(store, tasks, store.unused_epoch().await).await;
        }
    } else if is_under_way(&settings) {
        settings.tokens_from_s = second_after_last_write(cluster).await;
    } else {
        return settings;
    }
    SettingsRecord { edition: settings.edition.saturating_add(1), ..settings }
}

pub(super) fn is_under_way(settings: &SettingsRecord) -> bool {
    settings.tokens_from_s == SettingsRecord::FROM_THE_RESTORE
}

/// A backup cannot know which tokens have been revoked since it was made, so the fleet refuses all from
/// before the restore. That time is the store's date on the first write, since a new machine's clock may be
/// far off. A store that dates no object leaves only this node's clock.
async fn second_after_last_write(Cluster { store, tasks, config, .. }: &Cluster) -> u64 {
    const SECOND: Duration = Duration::from_secs(1);
    let Some(object) = store.get(WHY, keys::SETTINGS, None).await else {
        // The store denies the object for now, so the restore stays under way.
        tasks.sleep(SECOND).await;
        return SettingsRecord::FROM_THE_RESTORE;
    };
    let from_s = object.date.unwrap_or_else(|| tasks.wall_clock()).as_secs() + 1;
    // A token's time is in whole seconds. One that is made once this node serves must not count as earlier,
    // which takes up to two seconds if the store has rounded its date up.
    if config.has_keys {
        let left = Duration::from_secs(from_s).saturating_sub(tasks.wall_clock());
        tasks.sleep(left.clamp(SECOND, 2 * SECOND)).await;
    }
    from_s
}

/// The `tokens_from_s` of the fleet that this prefix is or was a backup of. Its own never falls below that.
pub(crate) async fn inherited_cutoff(store: &Store) -> Result<u64, Damaged> {
    let source = store.read::<BackupSource>(WHY, keys::BACKUP_SOURCE).await?;
    Ok(source.map_or(0, |(source, _)| source.tokens_from_s))
}

/// What a backup of this prefix [inherits](inherited_cutoff).
pub async fn cutoff_to_bequeath(store: &Store, tasks: &Tasks) -> Result<u64, Damaged> {
    match read_unless_lost(store, tasks).await? {
        Some((own, _)) if !is_under_way(&own) => Ok(own.tokens_from_s),
        _ => inherited_cutoff(store).await,
    }
}
