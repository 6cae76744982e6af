//! The settings by which one node could destroy or open all the fleet's data: how long history is kept,
//! whether clients need tokens, and how long those may last. They belong to the fleet, in its `settings` object.
//!
//! **A node's flags can only tighten them.** A node whose flags would loosen them stays out, and says why.
//! One whose flags are stricter stores those as it starts. So a fleet that an earlier build ran ends up with
//! the strictest flags of any of its nodes, in whatever order they are upgraded.
//!
//! **Only an operator's [`change`] loosens them,** and it begins a new edition. Running nodes read the object
//! every few seconds, take in what is stricter or of a later edition, and write it again if it has been lost,
//! damaged or replaced by an older copy.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use humantime::format_duration;
use roost_format::{Damage, SettingsRecord, Stored, keys};

use super::Cluster;
use super::secret::first_settings;
use crate::config::Config;
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::Tasks;
use crate::storage::store::{Store, Written};
use crate::world::{Condition, Version};

const WHY: Purpose<'static> = Purpose::Lease;
const READ_EVERY: Duration = Duration::from_secs(5);

type Found = Result<Option<(SettingsRecord, Version)>, Damaged>;

/// Why a node stays out of its fleet.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum StaysOut {
    #[error(transparent)]
    Damaged(#[from] Damaged),
    #[error(
        "this fleet requires tokens, and a node without --keys would make whoever reaches it an admin; \
         give it --keys, or open the whole fleet with `roost fleet set --tokens optional`"
    )]
    Keyless,
    #[error(
        "this fleet keeps history for {}, and this node's shorter --retain would destroy some of it; \
         correct the flag, or shorten it for the whole fleet with `roost fleet set --retain TIME`",
        format_duration(*.0)
    )]
    ShorterRetention(Duration),
    #[error(
        "this fleet's tokens may last for {}, and this node's --max-token-life is longer; correct the \
         flag, or lengthen it for the whole fleet with `roost fleet set --max-token-life TIME`",
        format_duration(*.0)
    )]
    LongerTokenLife(Duration),
}

pub(crate) async fn read(store: &Store) -> Found {
    store.read(WHY, keys::SETTINGS).await
}

/// The stored settings or else the first ones, and the condition for replacing them.
fn or_first(found: Found, secret: &[u8; 32]) -> Result<(SettingsRecord, Condition), Damaged> {
    Ok(match found? {
        Some((stored, version)) => (stored, Condition::Matches(version)),
        None => (first_settings(secret), Condition::Absent),
    })
}

/// Squares a starting node's flags with the settings, of which `found` is a recent [`read`].
pub(crate) async fn join(
    cluster: &Cluster,
    secret: &[u8; 32],
    mut found: Found,
) -> Result<SettingsRecord, StaysOut> {
    let Cluster { store, tasks, config, .. } = cluster;
    let settings = loop {
        let (stored, when) = or_first(found, secret)?;
        let next = restored(with_flags(stored, config)?, tasks.wall_clock());
        if next == stored && matches!(when, Condition::Matches(_)) {
            break next;
        }
        if let Written::Won(_) = store.write(WHY, keys::SETTINGS, next.encode(), when).await {
            break next;
        }
        found = read(store).await;
    };
    adopt(cluster, settings);
    // A token's time is in whole seconds. One that is made once this node serves must not count as earlier.
    let until_next = Duration::from_secs(settings.tokens_from_s).saturating_sub(tasks.wall_clock());
    if config.has_keys && !until_next.is_zero() {
        tasks.sleep(until_next.min(Duration::from_secs(1))).await;
    }
    Ok(settings)
}

fn with_flags(stored: SettingsRecord, config: &Config) -> Result<SettingsRecord, StaysOut> {
    if stored.requires_tokens && !config.has_keys {
        return Err(StaysOut::Keyless);
    }
    if config.is_retain_given && config.retain.0 < stored.retain {
        return Err(StaysOut::ShorterRetention(stored.retain));
    }
    if let Some((fleets, own)) = stored.max_token_life.zip(config.max_token_life)
        && own > fleets
    {
        return Err(StaysOut::LongerTokenLife(fleets));
    }
    let asks_for_retention = config.is_retain_given || !stored.is_retain_chosen;
    let flags = SettingsRecord {
        retain: if asks_for_retention { config.retain.0 } else { stored.retain },
        requires_tokens: config.has_keys,
        max_token_life: config.max_token_life,
        ..stored
    };
    Ok(merged(flags, stored))
}

/// Makes a backup's settings those of a fleet. A backup cannot know which tokens have been revoked since it
/// was made, so the fleet refuses all that were made up to `now`.
fn restored(mut settings: SettingsRecord, now: Duration) -> SettingsRecord {
    if settings.backup_of.take().is_some() {
        settings.edition = settings.edition.saturating_add(1);
        settings.tokens_from_s = settings.tokens_from_s.min(now.as_secs() + 1);
    }
    settings
}

/// The later edition, or within one edition the stricter of each setting.
fn merged(known: SettingsRecord, stored: SettingsRecord) -> SettingsRecord {
    if known.edition != stored.edition {
        return std::cmp::max_by_key(known, stored, |it| it.edition);
    }
    SettingsRecord {
        retain: known.retain.max(stored.retain),
        requires_tokens: known.requires_tokens || stored.requires_tokens,
        max_token_life: known.max_token_life.into_iter().chain(stored.max_token_life).min(),
        ..stored
    }
}

fn adopt(cluster: &Cluster, settings: SettingsRecord) {
    if cluster.settings.send_if_modified(|known| std::mem::replace(known, settings) != settings) {
        tracing::info!(
            retain = %format_duration(settings.retain),
            requires_tokens = settings.requires_tokens,
            max_token_life = settings.max_token_life.map(|it| format_duration(it).to_string()),
            "the fleet's settings are in force"
        );
    }
}

pub(crate) async fn follow(cluster: Arc<Cluster>) {
    let store = &cluster.store;
    loop {
        cluster.tasks.sleep(READ_EVERY).await;
        let check = |bytes: &Bytes| SettingsRecord::decode(bytes);
        let (object, stored) = store.get_checked(WHY, keys::SETTINGS, None, check).await.unzip();
        let (known, stored) = (*cluster.settings.borrow(), stored.unwrap_or(Err(Damage::Missing)));
        let settings = stored.map_or(known, |stored| merged(known, stored));
        adopt(&cluster, settings);
        if let Err(damage) = stored {
            let consequence = "the settings that this node knows stay in force";
            store.report_damage(&Damaged::at(keys::SETTINGS)(damage), consequence);
        }
        if stored != Ok(settings) && !stored.is_err_and(Damage::is_of_version) {
            store.write(WHY, keys::SETTINGS, settings.encode(), Condition::of(object)).await;
        }
    }
}

/// Reads the settings. If they have been lost, running nodes are first given time to write them again.
async fn read_once_mended(store: &Store, tasks: &Tasks) -> Found {
    let found = read(store).await?;
    // A node stores the settings before it registers, so with no registration there never were any.
    if found.is_some() || store.list_page(WHY, keys::PEERS, None).await.is_empty() {
        return Ok(found);
    }
    tasks.sleep(2 * READ_EVERY).await;
    read(store).await
}

/// An operator's change, which alone may loosen a setting. `None` if there is no fleet.
pub(crate) async fn change(
    store: &Store,
    tasks: &Tasks,
    edit: impl Fn(&mut SettingsRecord),
) -> Result<Option<SettingsRecord>, Damaged> {
    loop {
        let Some(fleet) = store.read_fleet().await? else { return Ok(None) };
        let (mut next, when) =
            or_first(read_once_mended(store, tasks).await, &fleet.record.secret)?;
        edit(&mut next);
        // Settings that begin from nothing stay in the first edition, so they loosen none that a node knows.
        if matches!(when, Condition::Matches(_)) {
            next.edition = next.edition.saturating_add(1);
        }
        if let Written::Won(_) = store.write(WHY, keys::SETTINGS, next.encode(), when).await {
            return Ok(Some(next));
        }
    }
}
