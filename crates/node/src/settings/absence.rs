//! What it means that a prefix has no `settings`. Either only earlier builds have written there, and
//! there never were any, or they have been lost. Lost ones must not pass for settings that demand nothing.

use futures::future::join;
use roost_format::{Damage, SettingsRecord, keys};

use super::secret::{first_settings, lineage};
use super::{Found, READ_EVERY, WHY, read};
use crate::request::Damaged;
use crate::runtime::tasks::Tasks;
use crate::storage::store::Store;

async fn has_any(store: &Store, prefix: &str) -> bool {
    !store.list_objects(WHY, prefix, None, 1).await.is_empty()
}

/// Whether a node that stores the settings has run here. It does that before it registers its key.
async fn has_a_node_stored_them(store: &Store) -> bool {
    has_any(store, keys::PEERS).await
}

pub(super) async fn have_only_earlier_builds_run(store: &Store) -> bool {
    // In this order, because a node of this build registers before it writes its term.
    !store.was_unused() && has_any(store, keys::TERMS).await && !has_a_node_stored_them(store).await
}

/// Takes a recent [`read`], and gives `None` only if there never were any settings. If they have been
/// lost, running nodes are given time to write them again, and after that it fails with [`Damage::Missing`].
pub(crate) async fn unless_lost(store: &Store, tasks: &Tasks, found: Found) -> Found {
    if !matches!(found, Ok(None)) || store.was_unused() {
        return found;
    }
    // A backup is given its settings before its jump in epochs.
    let (by_node, by_backup) =
        join(has_a_node_stored_them(store), has_any(store, keys::FLEET_JUMPS)).await;
    if !by_node && !by_backup {
        return Ok(None);
    }
    let give_up = tasks.now() + 2 * READ_EVERY;
    loop {
        match read(store).await? {
            None if by_node && tasks.now() < give_up => tasks.sleep(READ_EVERY / 5).await,
            None => return Err(Damaged::at(keys::SETTINGS)(Damage::Missing)),
            found => return Ok(found),
        }
    }
}

/// The settings from which a prefix that has none begins. They demand nothing of nodes. But if the prefix
/// began as a backup, they refuse the tokens from before its restore.
pub(crate) async fn first(store: &Store, secret: &[u8; 32]) -> SettingsRecord {
    let mut settings = first_settings(secret);
    if !store.was_unused()
        && has_any(store, keys::BACKUP).await
        && !have_only_earlier_builds_run(store).await
    {
        let registrations = store.list_objects(WHY, keys::PEERS, None, usize::MAX).await;
        let restored_at = registrations.iter().filter_map(|it| it.date).min();
        settings.backup_of = restored_at.is_none().then(|| lineage(secret));
        settings.tokens_from_s =
            restored_at.map_or(SettingsRecord::FROM_THE_RESTORE, |date| date.as_secs());
    }
    settings
}
