//! Telling a fleet from a copy of it, and making a copy a fleet of its own.
//!
//! A copy that another tool made has every byte of its original, so only its place tells the two apart. Left to
//! itself it would give the original's `txid`s and epochs to other states, and accept tokens that the original has
//! revoked since. So a fleet records its place, and no node starts anywhere else until an operator *adopts* the copy.
//!
//! One store may have several addresses. Another address counts as the same store if it gives the same date
//! for an object that is never written again. A copy's has a later date.

use bytes::Bytes;
use futures::future::join;
use roost_format::{
    BackupSource, EPOCH_LEAD, Epoch, Home, Incarnation, SettingsRecord, Stored, keys,
};
use xxhash_rust::xxh3::xxh3_64;

use super::restore::cutoff_to_bequeath;
use super::secret::running_nodes;
use super::{StaysOut, incarnation};
use crate::config::Address;
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::Tasks;
use crate::storage::store::{Store, Written};
use crate::world::{Condition, Object};

const WHY: Purpose<'static> = Purpose::Lease;

/// What a prefix has of its home. A record that is damaged counts as none.
pub(crate) struct Found {
    recorded: Option<Home>,
    when: Condition,
    anchor: Option<Object>,
}

pub(crate) async fn read(store: &Store) -> Found {
    let place = store.get_checked(WHY, keys::HOME_PLACE, None, |it| Home::decode(it));
    let (place, anchor) = join(place, store.get(WHY, keys::HOME_ANCHOR, None)).await;
    let (object, recorded) = place.unzip();
    Found { recorded: recorded.and_then(Result::ok), when: Condition::of(object), anchor }
}

impl Found {
    fn home_at(&self, address: &Address) -> Home {
        let anchor_date = self.anchor.as_ref().and_then(|it| it.date);
        Home {
            location: address.location.clone(),
            store: xxh3_64(address.store.as_bytes()),
            anchor_date,
        }
    }

    /// Fails if the prefix at this `address` is a copy. Otherwise tells whether its record is up to date.
    pub fn check(&self, address: &Address) -> Result<bool, StaysOut> {
        let Some(recorded) = &self.recorded else { return Ok(false) };
        let ours = self.home_at(address);
        let has_same_date = ours.anchor_date == recorded.anchor_date;
        let is_same_store =
            ours.store == recorded.store || has_same_date && ours.anchor_date.is_some();
        if ours.location != recorded.location || !is_same_store {
            return Err(StaysOut::Copy(recorded.location.clone()));
        }
        Ok(has_same_date)
    }

    /// One step towards making this `address` the home. False if it must be read and taken again.
    async fn record(self, store: &Store, address: &Address) -> bool {
        if self.anchor.is_none() {
            store.write(WHY, keys::HOME_ANCHOR, Bytes::new(), Condition::Absent).await;
            return false;
        }
        let bytes = self.home_at(address).encode();
        matches!(store.write(WHY, keys::HOME_PLACE, bytes, self.when).await, Written::Won(_))
    }
}

/// For a starting node, given a recent [`read`]. A fleet with no home is given this one.
pub(crate) async fn settle(
    store: &Store,
    address: &Address,
    mut found: Found,
) -> Result<(), StaysOut> {
    while !found.check(address)? && !found.record(store, address).await {
        found = read(store).await;
    }
    Ok(())
}

/// How an attempt to adopt a copy ended.
#[derive(Debug, PartialEq, Eq)]
pub enum Adoption {
    Done(Incarnation),
    NoFleet,
    /// Nodes of these names are running there, and would go on with their numbers. Nothing was changed.
    HeldUpBy(Vec<String>),
}

/// The home is written last, so no node starts on a copy whose adoption was interrupted.
pub(crate) async fn adopt(
    store: &Store,
    tasks: &Tasks,
    address: &Address,
    keeps_tokens: bool,
) -> Result<Adoption, Damaged> {
    if store.read_fleet().await?.is_none() {
        return Ok(Adoption::NoFleet);
    }
    let running = running_nodes(store, tasks).await;
    if !running.is_empty() {
        return Ok(Adoption::HeldUpBy(running));
    }
    if !keeps_tokens {
        inherit_cutoff(store, tasks).await?;
    }
    // The settings get a new edition in any case, since nodes look for no incarnation in the first.
    let cut_off = |settings: &mut SettingsRecord| {
        if !keeps_tokens {
            settings.tokens_from_s = SettingsRecord::FROM_THE_RESTORE;
        }
    };
    super::change(store, tasks, false, cut_off).await?;
    let unused_epoch = Epoch(store.unused_epoch().await.0 + EPOCH_LEAD);
    store.write(WHY, &keys::fleet_jump(unused_epoch), Bytes::new(), Condition::Absent).await;
    let drawn = incarnation::draw(store, tasks, unused_epoch).await;
    while !read(store).await.record(store, address).await {}
    Ok(Adoption::Done(drawn))
}

/// The original's list of revocations may lack the tokens that it had cut off. So, as in a restore, its cut-off is
/// kept as the least that this fleet's can be set back to.
async fn inherit_cutoff(store: &Store, tasks: &Tasks) -> Result<(), Damaged> {
    let tokens_from_s = cutoff_to_bequeath(store, tasks).await?;
    loop {
        let (source, version) = store.read::<BackupSource>(WHY, keys::BACKUP_SOURCE).await?.unzip();
        let source = source.unwrap_or_default();
        if source.tokens_from_s >= tokens_from_s {
            return Ok(());
        }
        let bytes = BackupSource { tokens_from_s, ..source }.encode();
        store
            .write(
                WHY,
                keys::BACKUP_SOURCE,
                bytes,
                version.map_or(Condition::Absent, Condition::Matches),
            )
            .await;
    }
}
