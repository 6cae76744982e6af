//! Bringing one database in a backup up to date: copy the layers that are new, swap its record, and
//! delete what that no longer names.
//!
//! **Why the deletion is safe beside another run.** A run lists the target's objects first, then reads
//! the target's record, and then the original's. It deletes only what it listed, and only after its own
//! swap has won. A run that read the target's record before that swap loses its own. One that reads it
//! afterwards sees a later record of the original, and a layer that the original has dropped never
//! comes back.
//!
//! A fork gets its own copy of each layer that it has on loan, so no database here depends on another.

use bytes::Bytes;
use futures::future::join_all;
use roost_format::{Damage, DatabaseName, DatabaseRecord, Epoch, History, LayerRef, Stored, keys};
use roost_protocol::ownership;

use super::layers::Layers;
use super::{Backup, Stopped, WHY};
use crate::request::Damaged;
use crate::storage::record::{Creation, is_marked, read_creation};
use crate::storage::store::Written;
use crate::world::Condition;

/// A backup's epochs are this far ahead of the original's. So `roost_epoch()` still fences after a
/// restore, whatever the original went on to do, and no node in the target takes a key of the original's.
const EPOCH_LEAD: u64 = 1 << 24;
/// A try is lost if a merge drops a layer before it has been copied. The layers that were copied stay.
const TRIES: usize = 20;

pub(super) struct Copier<'a> {
    backup: &'a Backup,
    layers: Layers<'a>,
}

#[derive(Default)]
pub(super) struct Outcome {
    /// Whether the name stands for a database in the target, and whether it did before.
    pub exists: bool,
    pub existed: bool,
    /// The original's record was its whole state.
    pub is_asleep: bool,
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
    /// In the target. It is written after the record, which must not speak of it sooner.
    has_marker: bool,
    sound: Vec<LayerRef>,
    outcome: Outcome,
}

impl<'a> Copier<'a> {
    pub fn new(backup: &'a Backup) -> Self {
        Self { backup, layers: Layers::new(&backup.original, &backup.target) }
    }

    /// Even a database that cannot be read gets its marker, so that it never answers as an empty one.
    pub async fn copy(&self, name: &DatabaseName) -> Result<Outcome, Stopped> {
        let store = &self.backup.target.store;
        let has_marker = is_marked(store, WHY, name).await;
        let outcome = self.insist(name, has_marker).await;
        if !has_marker && matches!(outcome, Ok(_) | Err(Stopped::Unreadable(_))) {
            store.write(WHY, &keys::creation_marker(name), Bytes::new(), Condition::Absent).await;
            if outcome.as_ref().is_ok_and(|it| it.rests_on_marker) {
                self.insist(name, true).await?;
            }
        }
        outcome
    }

    async fn insist(&self, name: &DatabaseName, has_marker: bool) -> Result<Outcome, Stopped> {
        let mut progress = Progress { has_marker, ..Progress::default() };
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
        let Held { mut objects, record: old, when } = self.held(name).await?;
        let (mut record, is_asleep) = self.released(name).await?;
        record.has_marker = progress.has_marker;
        progress.outcome.rests_on_marker = record.rests_on_marker();
        let exists = |it: &DatabaseRecord| it.exists_with(it.page_count);
        let (exists, existed) = (exists(&record), old.as_ref().is_some_and(exists));
        progress.outcome = Outcome { exists, existed, is_asleep, ..progress.outcome };
        if let Some(old) = &old {
            // Another run may have read more of the log. Otherwise the original has gone back in time.
            if old.txid > record.txid {
                return Ok(is_asleep
                    .then(|| Damaged::at(&key)(Damage::Older))
                    .map_or(Ok(true), Err)?);
            }
            let is_whole = self.survey(old, &objects, &mut progress.sound).await;
            let is_tidy = objects.iter().all(|key| old.names_key(key));
            let is_same = (old.txid, existed) == (record.txid, exists) && !old.rests_on_marker();
            if is_whole && is_tidy && is_same {
                return Ok(true);
            }
            record.revision = old.revision + 1;
        }
        if !self.copy_layers(&record, progress).await? {
            return Ok(false);
        }
        record.stand_alone();
        progress.outcome.written_bytes += self.layers.spill(&mut record).await?;
        let bytes = record.encode();
        progress.outcome.written_bytes += bytes.len() as u64;
        if let Written::Lost(_) = store.write(WHY, &key, bytes, when).await {
            return Ok(false);
        }
        let read_back = store.read::<DatabaseRecord>(WHY, &key).await;
        let missing = || Damaged::at(&key)(Damage::Missing);
        read_back.and_then(|found| found.ok_or_else(missing)).map_err(Stopped::TargetGarbles)?;
        objects.retain(|key| !record.names_key(key));
        store.delete(WHY, &objects).await;
        Ok(true)
    }

    /// A record that is damaged counts as none, and is replaced.
    async fn held(&self, name: &DatabaseName) -> Result<Held, Stopped> {
        let store = &self.backup.target.store;
        let objects = store.list(WHY, &keys::layers(name), None).await;
        let decode = |bytes: &Bytes| DatabaseRecord::decode(bytes);
        let (found, record) =
            store.get_checked(WHY, &keys::database(name), None, decode).await.unzip();
        let record = record.and_then(Result::ok);
        if record.as_ref().is_some_and(|it| it.wakes > 0 || it.owner.is_some()) {
            return Err(Stopped::TargetServed);
        }
        Ok(Held { objects, record, when: Condition::of(found) })
    }

    /// The original's state as a sleeper's record, and whether it is asleep there too.
    async fn released(&self, name: &DatabaseName) -> Result<(DatabaseRecord, bool), Damaged> {
        let original = &self.backup.original;
        let missing = || Damaged::at(&keys::database(name))(Damage::Missing);
        let mut record = original.state(name).await?.ok_or_else(missing)?.record;
        let is_asleep = record.owner.take().is_none() && !record.rests_on_marker();
        if record.rests_on_marker() {
            let creation = read_creation(&original.store, WHY, name).await;
            record.is_void_if_empty = creation != Creation::Confirmed;
        }
        ownership::begin_epoch(&mut record);
        record.epoch = Epoch(record.epoch.0 + EPOCH_LEAD);
        // These are held against terms' records, and the target has none.
        (record.serial, record.wakes) = (0, 0);
        // Only the present is copied, and the target has no note that would bring a visitor.
        let History { written_at, quiet_until, .. } = *record.history();
        record.set_history(History { written_at, quiet_until, ..History::default() });
        Ok((record, is_asleep))
    }

    /// Adds the layers of `old` that are in order to `sound`, and returns whether all are.
    async fn survey(
        &self,
        old: &DatabaseRecord,
        objects: &[String],
        sound: &mut Vec<LayerRef>,
    ) -> bool {
        for layer in &old.layers {
            let is_listed =
                layer.parts().all(|part| objects.contains(&keys::part(&old.name, part)));
            if is_listed
                && (!self.backup.checks_all || self.layers.check(&old.name, layer).await.is_ok())
            {
                sound.push(*layer);
            }
        }
        old.layers.iter().all(|layer| sound.contains(layer))
    }

    /// False if the original has dropped one of them meanwhile.
    async fn copy_layers(
        &self,
        record: &DatabaseRecord,
        progress: &mut Progress,
    ) -> Result<bool, Stopped> {
        let name = &record.name;
        let mut wanted = record.layers.clone();
        wanted.retain(|layer| !progress.sound.contains(&layer.as_own()));
        let copies = join_all(wanted.iter().map(|layer| self.layers.copy(name, layer))).await;
        for (layer, copy) in wanted.into_iter().zip(copies) {
            match copy {
                Ok(bytes) => {
                    progress.outcome.written_bytes += bytes;
                    progress.sound.push(layer.as_own());
                }
                Err(_) if self.backup.original.has_dropped(name, layer.id).await => {}
                Err(stopped) => return Err(stopped),
            }
        }
        Ok(record.layers.iter().all(|layer| progress.sound.contains(&layer.as_own())))
    }
}
