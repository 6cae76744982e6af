//! Bringing one database in a backup up to date: copy the layers that are new, swap its record, and
//! delete what that no longer names.
//!
//! **Why the deletion is safe beside another run.** A run lists the target's objects first, then reads
//! the target's record, and then the original's. It deletes only what it listed, and only after its own
//! swap has won. A run that read the target's record before that swap loses its own. One that reads it
//! afterwards sees a later record of the original, and a layer that the original has dropped never
//! comes back.
//!
//! **An original that has gone back.** If the original is put back from a copy, the target may have
//! commits that exist nowhere else. It never goes back to an earlier transaction, and never gives the key
//! of a layer that it names to other bytes. Such a database is reported, and left as it is.
//!
//! A fork gets its own copy of each layer that it has on loan, so no database here depends on another.

use bytes::Bytes;
use futures::future::join_all;
use roost_format::{
    Damage, DatabaseName, DatabaseRecord, EPOCH_LEAD, Epoch, History, LayerRef, Stored, Timestamp,
    TxId, keys,
};
use roost_protocol::ownership;

use super::copied::Fingerprint;
use super::layers::Layers;
use super::sameness::{have_clashing_layers, is_same_object, is_same_state};
use super::{Backup, Stopped, WHY};
use crate::inspector::StoredState;
use crate::request::Damaged;
use crate::storage::record::{Creation, has_marker, read_creation, read_record};
use crate::storage::store::Written;
use crate::world::Condition;

/// A try is lost if a merge drops a layer before it has been copied. The layers that were copied stay.
const TRIES: usize = 20;

pub(super) struct Copier<'a> {
    backup: &'a Backup,
    layers: Layers<'a>,
    /// Whether an object that the target has may lack the history behind its layer.
    checks_history: bool,
}

/// What to do with a database whose copy in the target would be destroyed, because it has been replaced since.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Replacements {
    #[default]
    HoldBack,
    Apply,
}

#[derive(Default)]
pub(super) struct Outcome {
    /// The target was left as it is. `exists` then says what it would have had.
    pub is_held_back: bool,
    /// The databases whose layers it has on loan in the original.
    pub lenders: Vec<DatabaseName>,
    /// See [`replaced_by`].
    pub replaced_by: Timestamp,
    /// Whether the name stands for a database in the target, and whether it did before.
    pub exists: bool,
    pub existed: bool,
    /// Only if the original's record was its whole state.
    pub fingerprint: Option<Fingerprint>,
    pub written_bytes: u64,
    /// It is empty, and so in doubt until its record says that the marker is there.
    pub rests_on_marker: bool,
}

/// What the target has of a database.
struct Held {
    objects: Vec<String>,
    record: Option<DatabaseRecord>,
    when: Condition,
}

/// What a database's tries have done so far.
#[derive(Default)]
struct Progress {
    replacements: Replacements,
    /// In the target. It is written after the record, which must not speak of it sooner.
    has_marker: bool,
    /// The layers that are known to be in order in the target.
    sound: Vec<LayerRef>,
    outcome: Outcome,
}

impl<'a> Copier<'a> {
    pub fn new(backup: &'a Backup, checks_history: bool) -> Self {
        Self { backup, layers: Layers::new(&backup.original, &backup.target), checks_history }
    }

    /// False only if the target's copy is known to be from after the original's last replacement.
    pub async fn was_replaced(&self, name: &DatabaseName) -> bool {
        let Backup { original, target, .. } = self.backup;
        let Ok((original, _)) = read_record(&original.store, WHY, name).await else { return true };
        let has_it = |(copy, _): (DatabaseRecord, _)| copy.txid >= original.replaced;
        original.replaced > TxId(0)
            && !read_record(&target.store, WHY, name).await.is_ok_and(has_it)
    }

    /// Even a database that cannot be read gets its marker, so that it never answers as an empty one.
    pub async fn copy(
        &self,
        name: &DatabaseName,
        replacements: Replacements,
    ) -> Result<Outcome, Stopped> {
        let store = &self.backup.target.store;
        let has_marker = has_marker(store, WHY, name).await;
        let outcome = self.insist(name, replacements, has_marker).await;
        if !has_marker && matches!(outcome, Ok(_) | Err(Stopped::Unreadable(_))) {
            store.write(WHY, &keys::creation_marker(name), Bytes::new(), Condition::Absent).await;
            if outcome.as_ref().is_ok_and(|it| it.rests_on_marker) {
                self.insist(name, replacements, true).await?;
            }
        }
        outcome
    }

    async fn insist(
        &self,
        name: &DatabaseName,
        replacements: Replacements,
        has_marker: bool,
    ) -> Result<Outcome, Stopped> {
        let mut progress = Progress { replacements, has_marker, ..Progress::default() };
        for _ in 0..TRIES {
            if self.attempt(name, &mut progress).await? {
                return Ok(progress.outcome);
            }
        }
        Err(Damaged::at(&keys::database(name))(Damage::Changing).into())
    }

    /// False if the database has changed meanwhile, on either side.
    async fn attempt(&self, name: &DatabaseName, progress: &mut Progress) -> Result<bool, Stopped> {
        let (key, store) = (keys::database(name), &self.backup.target.store);
        let mut held = self.held(name).await?;
        let state = self.state_after(name, held.record.as_ref()).await?;
        let is_asleep = state.record.owner.is_none() && !state.record.rests_on_marker();
        let fingerprint = |copy: &_| is_asleep.then(|| Fingerprint::of(name, &state.version, copy));
        let replaced_by = replaced_by(&state.record);
        let mut record = self.released(state.record).await;
        record.has_marker = progress.has_marker;
        let exists = |it: &DatabaseRecord| it.exists_with(it.page_count);
        let is_destroyed = |old: &DatabaseRecord| exists(old) && old.txid < record.replaced;
        progress.outcome = Outcome {
            is_held_back: progress.replacements == Replacements::HoldBack
                && held.record.as_ref().is_some_and(is_destroyed),
            lenders: record.loans().map(|fork| fork.parent).collect(),
            replaced_by,
            exists: exists(&record),
            existed: held.record.as_ref().is_some_and(exists),
            rests_on_marker: record.rests_on_marker(),
            ..progress.outcome
        };
        if progress.outcome.is_held_back {
            return Ok(true);
        }
        if !self.copy_layers(&record, &held, progress).await? {
            return Ok(false);
        }
        record.stand_alone();
        if let (Some(old), Condition::Matches(version)) = (&held.record, &held.when) {
            let is_tidy = held.objects.iter().all(|key| old.names_key(key));
            // Earlier releases gave a lead that a repair in the original could overtake.
            let has_lead = old.epoch.0 + EPOCH_LEAD / 2 > record.epoch.0;
            if is_tidy && has_lead && !old.rests_on_marker() && is_same_state(old, &record) {
                progress.outcome.fingerprint = fingerprint(version);
                return Ok(true);
            }
            record.revision = old.revision + 1;
        }
        progress.outcome.written_bytes += self.layers.spill(&mut record).await?;
        let bytes = record.encode();
        progress.outcome.written_bytes += bytes.len() as u64;
        let Written::Won(version) = store.write(WHY, &key, bytes, held.when).await else {
            return Ok(false);
        };
        progress.outcome.fingerprint = fingerprint(&version);
        let read_back = store.read::<DatabaseRecord>(WHY, &key).await;
        let missing = || Damaged::at(&key)(Damage::Missing);
        read_back.and_then(|found| found.ok_or_else(missing)).map_err(Stopped::TargetGarbles)?;
        held.objects.retain(|key| !record.names_key(key));
        store.delete(WHY, &held.objects).await;
        Ok(true)
    }

    /// A record that is damaged counts as none, and is replaced. One that is sound for another name or release is not.
    async fn held(&self, name: &DatabaseName) -> Result<Held, Stopped> {
        let store = &self.backup.target.store;
        let objects = store.list(WHY, &keys::layers(name), None).await;
        let decode = |bytes: &Bytes| store.expect_record_of(name, DatabaseRecord::decode(bytes)?);
        let (found, record) =
            store.get_checked(WHY, &keys::database(name), None, decode).await.unzip();
        if let Some(Err(damage @ (Damage::FinalDots | Damage::Newer(_)))) = record {
            return Err(Damaged::at(&keys::database(name))(damage).into());
        }
        let record = record.and_then(Result::ok);
        if record.as_ref().is_some_and(|it| it.wakes > 0 || it.owner.is_some()) {
            return Err(Stopped::TargetServed);
        }
        Ok(Held { objects, record, when: Condition::of(found) })
    }

    /// The original's state, which must be able to take the place of the target's `old` one.
    async fn state_after(
        &self,
        name: &DatabaseName,
        old: Option<&DatabaseRecord>,
    ) -> Result<StoredState, Damaged> {
        let original = &self.backup.original;
        let follows = |StoredState { record, .. }: &StoredState| {
            old.is_none_or(|old| old.txid <= record.txid && !have_clashing_layers(old, record))
        };
        let old_was_read = original.tasks.now();
        if let Some(state) = original.state(name).await?.filter(follows) {
            return Ok(state);
        }
        // Another run may have read more of the log than this one has so far.
        let damage = if old.is_some() { Damage::BehindItsBackup } else { Damage::Missing };
        let state = Box::pin(original.state_as_of(name, old_was_read)).await?;
        state.filter(follows).ok_or_else(|| Damaged::at(&keys::database(name))(damage))
    }

    /// The original's state as a sleeper's record.
    async fn released(&self, mut record: DatabaseRecord) -> DatabaseRecord {
        if record.rests_on_marker() {
            let creation = read_creation(&self.backup.original.store, WHY, &record.name).await;
            record.is_void_if_empty = creation != Creation::Confirmed;
        }
        let is_asleep = record.owner.is_none();
        ownership::begin_epoch(&mut record);
        record.epoch = Epoch(record.epoch.0 + EPOCH_LEAD);
        // These are held against terms' records, and the target has none.
        (record.owner, record.wakes) = (None, 0);
        // See `DatabaseRecord::is_made_for`.
        record.serial = self.backup.first_epoch().await.0;
        // Only the present is copied, and the target has no note that would bring a visitor.
        let History { written_at, quiet_until, .. } = *record.history();
        // An owner's log may have ended the quiet, with a stamp that does not show it.
        let quiet_until = if is_asleep { quiet_until } else { Timestamp::UNKNOWN };
        record.set_history(History { written_at, quiet_until, ..History::default() });
        record
    }

    /// Whether an earlier run has left this layer of the original's in order.
    async fn has_layer(&self, held: &Held, layer: &LayerRef) -> bool {
        let Some(DatabaseRecord { name, layers, .. }) = &held.record else { return false };
        layers.iter().any(|old| is_same_object(old, layer))
            && layer.as_own().parts().all(|part| held.objects.contains(&keys::part(name, part)))
            && (!self.backup.checks_all || self.layers.check(name, layer).await.is_ok())
            && (!self.checks_history || self.layers.has_same_history(name, layer).await)
    }

    /// False if the original has dropped one of them meanwhile.
    async fn copy_layers(
        &self,
        record: &DatabaseRecord,
        held: &Held,
        progress: &mut Progress,
    ) -> Result<bool, Stopped> {
        let name = &record.name;
        let mut wanted = record.layers.clone();
        wanted.retain(|layer| !progress.sound.contains(layer));
        let bring = |layer| async move {
            if self.has_layer(held, &layer).await {
                Ok(0)
            } else {
                self.layers.copy(name, &layer).await
            }
        };
        let copies = join_all(wanted.iter().copied().map(bring)).await;
        for (layer, copy) in wanted.into_iter().zip(copies) {
            match copy {
                Ok(bytes) => {
                    progress.outcome.written_bytes += bytes;
                    progress.sound.push(layer);
                }
                Err(_) if self.backup.original.has_dropped(name, layer.id).await => {}
                Err(stopped) => return Err(stopped),
            }
        }
        Ok(record.layers.iter().all(|layer| progress.sound.contains(layer)))
    }
}

/// The time of a database's last replacement, or a later one. A fork begins a new history, so for a fork it is
/// exact unless that has been written since, and its first state has expired.
fn replaced_by(record: &DatabaseRecord) -> Timestamp {
    let first = record.history().oldest().filter(|first| first.txid >= record.replaced);
    first.map_or(record.history().written_at, |first| first.at)
}
