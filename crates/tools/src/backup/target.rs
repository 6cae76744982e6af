//! The prefix that a backup fills: whose it is, and what a manifest keeps of the fleet as a whole.

use std::time::Duration;

use bytes::Bytes;
use roost_format::backup::{Manifest, Placeholder};
use roost_format::{Damage, Epoch, FleetRecord, SettingsRecord, Stored, is_intact, keys};
use roost_node::Inspector;
use roost_node::toolkit::{FirstRead, Store, Written, secret, settings};
use roost_node::world::{Condition, Object};

use super::generation::{is_a_fleet, latest_readable};
use super::{Backup, Stopped, WHY, source};

/// Takes an empty prefix, or one that has only generations of this fleet. Returns the original's record.
///
/// A run knows the target for its own by the original's lineage, which outlasts the original's secret. The
/// target's `fleet` names that, and so does each manifest, in case `fleet` is lost.
pub(super) async fn claim(backup: &Backup<'_>) -> Result<FleetRecord, Stopped> {
    let (fleet, SettingsRecord { lineage, .. }) = read_original(backup.original, None).await?;
    let (ours, store) = (Placeholder::Backup { lineage, generation: 0 }, &backup.target.store);
    store.set_layout(fleet.layout);
    loop {
        // Listed first, so that what another run writes meanwhile is not taken for a stranger's.
        let listed = first_key(store).await;
        let found = read_fleet(store).await;
        let placeholder = found.as_ref().and_then(|it| Placeholder::decode(&it.bytes).ok());
        if matches!(placeholder, Some(Placeholder::Backup { lineage: its, .. }) if its == lineage) {
            source::record(backup).await?;
            return Ok(fleet);
        }
        if let Some(key) = listed.or(found.as_ref().map(|_| keys::FLEET.into())) {
            if latest_readable(store).await.is_none_or(|it| it.manifest.lineage != lineage) {
                return Err(whose(&backup.target, key).await);
            }
            if placeholder.is_some() || is_a_fleet(&backup.target).await {
                return Err(Stopped::TargetServed);
            }
            source::check(backup).await?;
        }
        store.write(WHY, keys::FLEET, ours.encode(), Condition::of(found)).await;
    }
}

/// For a run that has written its manifest. False if a restore has begun in this prefix, which would stay
/// half made for good if its generation were pruned.
///
/// Such a restore swaps `fleet` too, on the version that it read before it chose its generation. So either this
/// swap loses, or the restore chooses again, among the generations that the manifest keeps.
pub(super) async fn leave_to_prune(store: &Store, manifest: &Manifest) -> bool {
    let ours = Placeholder::Backup { lineage: manifest.lineage, generation: manifest.number };
    loop {
        let found = read_fleet(store).await;
        match found.as_ref().map(|it| Placeholder::decode(&it.bytes)) {
            Some(Ok(Placeholder::Backup { generation, .. })) if generation < manifest.number => {}
            // A later run's swap does as well, since its manifest keeps no more than ours.
            Some(Ok(Placeholder::Backup { .. })) => return true,
            _ => return false,
        }
        let swap = store.write(WHY, keys::FLEET, ours.encode(), Condition::of(found));
        if let Written::Won(_) = swap.await {
            return true;
        }
    }
}

/// Any key that shows the prefix to be in use. What a check of the store has left does not.
pub(super) async fn first_key(store: &Store) -> Option<String> {
    store.list_page(WHY, "", None).await.into_iter().find(|key| !key.starts_with("probes/"))
}

pub(super) async fn read_fleet(store: &Store) -> Option<Object> {
    let check = |bytes: &Bytes| is_intact(bytes).then_some(()).ok_or(Damage::Checksum);
    Some(store.get_checked(WHY, keys::FLEET, None, check).await?.0)
}

/// Why a prefix that has this `key`, and no generation of this fleet, cannot be used.
async fn whose(target: &Inspector, key: String) -> Stopped {
    let has_leads = !target.store.list_objects(WHY, keys::FLEET_JUMPS, None, 1).await.is_empty();
    if has_leads && target.terms(None).await.is_empty() {
        return Stopped::TargetHasNoGenerations;
    }
    Stopped::TargetInUse(key)
}

/// The original's record and settings. If it shows no sign of ever having had settings, the demands of those
/// that were `copied` earlier stay.
async fn read_original(
    original: &Inspector,
    copied: Option<SettingsRecord>,
) -> Result<(FleetRecord, SettingsRecord), Stopped> {
    let fleet = original.store.read_fleet().await?.ok_or(Stopped::NoFleet)?.record;
    let stored = settings::read_unless_lost(&original.store, &original.tasks).await?;
    let first = secret::first_settings(&fleet.secret);
    let stand_in = SettingsRecord { lineage: first.lineage, ..copied.unwrap_or(first) };
    Ok((fleet, stored.map_or(stand_in, |(stored, _)| stored)))
}

/// A manifest with no databases. It is made after they have been copied, since the original may have been
/// upgraded, or given new rules, meanwhile.
pub(super) async fn fleets_part(
    backup: &Backup<'_>,
    base: Option<&Manifest>,
) -> Result<Manifest, Stopped> {
    let Inspector { store, tasks, .. } = backup.original;
    let copied = base.and_then(|it| SettingsRecord::decode(&it.settings).ok());
    let (fleet, original) = read_original(backup.original, copied).await?;
    let fleet = FleetRecord { secret: secret::of_backup(&fleet.secret), ..fleet };
    let settings = SettingsRecord {
        // The backup may have backups of its own, which know it by the secret that it had first.
        lineage: copied.unwrap_or(secret::first_settings(&fleet.secret)).lineage,
        backup_of: Some(original.lineage),
        tokens_from_s: SettingsRecord::FROM_THE_RESTORE,
        ..original
    };
    Ok(Manifest {
        lineage: original.lineage,
        layout: fleet.layout,
        fleet: fleet.encode(),
        settings: settings.encode(),
        policy: FirstRead::attempt(store, tasks).await?.record.encode(),
        source: source::of(backup).await?.encode(),
        incarnation: store.incarnation().await,
        number: 0,
        oldest: 0,
        keep: 0,
        began_at: Duration::ZERO,
        first_epoch: Epoch(0),
        databases: 0,
        unreadable: 0,
        chunks: Vec::new(),
    })
}
