//! The settings by which one node could destroy or open all the fleet's data: how long history is kept,
//! whether clients need tokens, and how long those may last. They belong to the fleet, in its `settings` object.
//!
//! **A node's flags can only tighten them.** A node whose flags would loosen them stays out, and says why.
//! One whose flags are stricter stores those as it starts. A fleet that has run without stored settings takes
//! them from an operator, since the first node to start may be the one with the wrong flags.
//!
//! **Only an operator's [`change`] loosens them,** and it begins a new edition. Running nodes read the object
//! every few seconds, take in what is stricter or of a later edition, and write it again if it has been lost,
//! damaged or replaced by an older copy.

mod absence;
pub(crate) mod home;
mod incarnation;
pub(crate) mod operator;
mod restore;
pub(crate) mod secret;
pub(crate) mod upgrade;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use humantime::format_duration;
use roost_format::{Damage, SettingsRecord, Stored, keys};

use self::absence::have_only_earlier_builds_run;
pub(crate) use self::absence::{first, unless_lost};
pub use self::restore::cutoff_to_bequeath;
pub(crate) use self::restore::inherited_cutoff;
use crate::cluster::Cluster;
use crate::config::Config;
use crate::request::{Damaged, Failure};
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
    #[error("{}", advise(.0))]
    Damaged(#[from] Damaged),
    #[error(
        "this fleet requires tokens, and a node without --keys would make whoever reaches it an admin; \
         give it --keys, or open the whole fleet with `roost fleet set --tokens optional`"
    )]
    Keyless,
    #[error(
        "this prefix is a copy of the fleet in {0}, or is in another store than that was. To make it a fleet \
         of its own, run `roost fleet adopt` on it. If it is the same bucket by another name, delete its `home/place`"
    )]
    Copy(String),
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

fn advise(damaged: &Damaged) -> String {
    match Failure::from(damaged.clone()) {
        Failure::Damaged(with_advice)
            if damaged.key == keys::SETTINGS && damaged.damage != Damage::Unstated =>
        {
            with_advice
        }
        _ => damaged.to_string(),
    }
}

pub async fn read(store: &Store) -> Found {
    store.read(WHY, keys::SETTINGS).await
}

/// `None` only if there never were any settings: see [`unless_lost`].
pub async fn read_unless_lost(store: &Store, tasks: &Tasks) -> Found {
    unless_lost(store, tasks, read(store).await).await
}

/// Whether nodes have served this fleet by flags that were never stored.
pub(crate) async fn are_unstated(store: &Store, found: &Option<(SettingsRecord, Version)>) -> bool {
    match found {
        Some((stored, _)) => stored.is_provisional,
        // The node whose term is seen may have stored them since they were read.
        None => have_only_earlier_builds_run(store).await && matches!(read(store).await, Ok(None)),
    }
}

/// The stored settings or else the first ones, and the condition for replacing them.
async fn or_first(
    store: &Store,
    found: Option<(SettingsRecord, Version)>,
    secret: &[u8; 32],
) -> (SettingsRecord, Condition) {
    match found {
        Some((stored, version)) => (stored, Condition::Matches(version)),
        None => (first(store, secret).await, Condition::Absent),
    }
}

/// Squares a starting node's flags with the settings, of which `found` is a recent [`read`].
pub(crate) async fn join(
    cluster: &Cluster,
    secret: &[u8; 32],
    mut found: Found,
) -> Result<SettingsRecord, StaysOut> {
    let Cluster { store, tasks, config, .. } = cluster;
    loop {
        let latest = unless_lost(store, tasks, found).await?;
        if are_unstated(store, &latest).await {
            return Err(Damaged::at(keys::SETTINGS)(Damage::Unstated).into());
        }
        let (stored, when) = or_first(store, latest, secret).await;
        let next = restore::advance(cluster, with_flags(stored, config)?).await;
        let is_stored = next == stored && matches!(when, Condition::Matches(_))
            || matches!(
                store.write(WHY, keys::SETTINGS, next.encode(), when).await,
                Written::Won(_)
            );
        if is_stored && !restore::is_under_way(&next) {
            // A restore and an adoption each begin a new edition.
            if next.edition == 0 {
                store.note_no_incarnation();
            }
            learn(cluster, next);
            return Ok(next);
        }
        found = read(store).await;
    }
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

/// Takes in settings that a peer or the bucket has.
pub(crate) fn learn(cluster: &Cluster, theirs: SettingsRecord) {
    let merge = |known: &mut SettingsRecord| {
        let before = std::mem::replace(known, merged(*known, theirs));
        *known != before
    };
    if cluster.settings.send_if_modified(merge) {
        let settings = *cluster.settings.borrow();
        tracing::info!(
            retain = %format_duration(settings.retain),
            requires_tokens = settings.requires_tokens,
            max_token_life = settings.max_token_life.map(|it| format_duration(it).to_string()),
            "the fleet's settings are in force"
        );
    }
}

/// Judges a client's request, which another node may have let in.
pub(crate) fn check_caller(cluster: &Cluster, has_token: bool) -> Result<(), Failure> {
    let requires_tokens = cluster.settings.borrow().requires_tokens;
    // The node that let it in has not heard yet. Or else tokens have just become optional, and it is
    // this node that has not heard, so the request is tried again.
    if requires_tokens && !has_token {
        return Err(Failure::retry(
            "The fleet requires tokens, and this came by a node with no keys",
        ));
    }
    Ok(())
}

pub(crate) async fn follow(cluster: Arc<Cluster>) {
    let store = &cluster.store;
    loop {
        cluster.tasks.sleep(READ_EVERY).await;
        let check = |bytes: &Bytes| SettingsRecord::decode(bytes);
        let (object, stored) = store.get_checked(WHY, keys::SETTINGS, None, check).await.unzip();
        let stored = stored.unwrap_or(Err(Damage::Missing));
        stored.into_iter().for_each(|stored| learn(&cluster, stored));
        let settings = *cluster.settings.borrow();
        if let Err(damage) = stored {
            let consequence = "the settings that this node knows stay in force";
            store.report_damage(&Damaged::at(keys::SETTINGS)(damage), consequence);
        }
        if stored != Ok(settings)
            && !stored.is_err_and(Damage::is_of_version)
            && let Written::Won(_) =
                store.write(WHY, keys::SETTINGS, settings.encode(), Condition::of(object)).await
        {
            learn(&cluster, settings);
        }
    }
}

/// An operator's change, which alone may loosen a setting. `None` if there is no fleet.
/// Lost settings are replaced only by an edit that `is_whole`, and so leaves none to be guessed.
///
/// A node that is frozen or cut off may know any edition of the lost settings, and would bring it back. So the
/// edit is then made a second time, in an edition that jumps past them all: the store's time, in milliseconds.
pub(crate) async fn change(
    store: &Store,
    tasks: &Tasks,
    is_whole: bool,
    edit: impl Fn(&mut SettingsRecord),
) -> Result<Option<SettingsRecord>, Damaged> {
    let mut were_lost = false;
    loop {
        let Some(fleet) = store.read_fleet().await? else { return Ok(None) };
        let found = match read_unless_lost(store, tasks).await {
            Err(Damaged { damage: Damage::Missing, .. }) if is_whole => {
                were_lost = true;
                None
            }
            found => found?,
        };
        if !is_whole && are_unstated(store, &found).await {
            return Err(Damaged::at(keys::SETTINGS)(Damage::Unstated));
        }
        let (mut next, when) = or_first(store, found, &fleet.record.secret).await;
        edit(&mut next);
        next.is_provisional = false;
        // Settings that begin from nothing stay in the first edition, so they loosen none that a node knows.
        let is_first = when == Condition::Absent;
        if !is_first {
            let least = if were_lost { last_written_ms(store, tasks).await } else { 0 };
            next.edition = next.edition.saturating_add(1).max(least);
        }
        if let Written::Won(_) = store.write(WHY, keys::SETTINGS, next.encode(), when).await
            && !(were_lost && is_first)
        {
            return Ok(Some(next));
        }
    }
}

async fn last_written_ms(store: &Store, tasks: &Tasks) -> u64 {
    let date = store.get(WHY, keys::SETTINGS, None).await.and_then(|it| it.date);
    date.unwrap_or_else(|| tasks.wall_clock()).as_millis() as u64
}
