//! Copying one database for a generation: its new layers, and then its record as a sleeper's.
//!
//! A fork gets its own copy of each layer that it has on loan, so no database in a backup depends on another.
//!
//! **An original that has gone back.** If the original is put back from a copy, the backup may have commits
//! that exist nowhere else. Such a database counts as unreadable, so its copy stays, and nothing is pruned.

use futures::future::join_all;
use roost_breaks::broken;
use roost_format::backup::{DatabaseCopy, Digest, LayerCopy, ObjectId, position};
use roost_format::keys::Layout;
use roost_format::{
    AtHome, Damage, DatabaseName, DatabaseRecord, EPOCH_LEAD, Epoch, History, LayerId, LayerRef,
    Stored, Timestamp, catalogue, keys,
};
use roost_node::toolkit::{Creation, read_creation};
use roost_node::world::{Condition, Instant, Version};
use roost_node::{Damaged, StoredState};
use roost_protocol::ownership;

use super::generation::{read_sound, write_sound};
use super::layers::{Layers, Transfer};
use super::{Backup, Stopped, WHY};

/// A try is lost if a merge drops a layer before it has been copied. The layers that were copied stay.
const TRIES: usize = 20;

pub(super) struct Copier<'a> {
    pub backup: &'a Backup<'a>,
    pub layout: Layout,
    pub generation: u64,
    /// The epoch after which a restored fleet's new names begin.
    pub first_epoch: Epoch,
    /// When the run had read the generation before. Each copy has all that was durable then.
    pub began: Instant,
    pub checks_all: bool,
    pub layers: Layers<'a>,
}

/// What a run knows of a name before it reads its record.
pub(super) struct Job {
    pub name: DatabaseName,
    /// The copy in the generation before, or one that this run has made. Its objects may be named again.
    pub earlier: Option<DatabaseCopy>,
    /// The version of the original's record, if a listing has shown it.
    pub listed: Option<Version>,
    /// What the original's catalogue and logs say of it, if this run has read that.
    pub vouched: Option<catalogue::Entry>,
    /// The keys that the backup has of the name, in order.
    pub held: Vec<String>,
}

pub(super) struct Copied {
    pub copy: DatabaseCopy,
    pub written_bytes: u64,
}

/// What a database's tries have done so far.
#[derive(Default)]
struct Progress {
    sound: Vec<LayerCopy>,
    written_bytes: u64,
}

impl Job {
    fn holds(&self, key: &String) -> bool {
        self.held.binary_search(key).is_ok()
    }
}

impl Copier<'_> {
    pub async fn copy(&self, job: &Job) -> Result<Copied, Stopped> {
        let listed = job.listed.as_ref().map(|version| self.digest_of(job, version));
        if let Some(copy) = self.if_held(job).filter(|it| listed.is_some() && it.version == listed)
        {
            return Ok(Copied { copy: copy.clone(), written_bytes: 0 });
        }
        let mut progress = Progress::default();
        for _ in 0..TRIES {
            if let Some(copy) = Box::pin(self.attempt(job, &mut progress)).await? {
                return Ok(Copied { copy, written_bytes: progress.written_bytes });
            }
        }
        Err(Damaged::at(&keys::database(&job.name))(Damage::Changing).into())
    }

    /// A record that names no owner is its database's whole state, so a listing of its version is all that a
    /// later run spends on it. If the catalogue has moved on meanwhile, that version has been put back.
    fn digest_of(&self, job: &Job, Version(version): &Version) -> Digest {
        let vouched = job.vouched.map(|it| format!("/{}", it.epoch)).unwrap_or_default();
        Digest::of(format!("{}/{version}{vouched}", self.first_epoch).as_bytes())
    }

    /// The earlier copy, if it may be trusted and the backup still has all of its objects.
    fn if_held<'a>(&self, job: &'a Job) -> Option<&'a DatabaseCopy> {
        let position = position(self.layout, &job.name);
        let is_held = |copy: &&DatabaseCopy| copy.keys(&position).all(|key| job.holds(&key));
        job.earlier.as_ref().filter(|_| !self.checks_all).filter(is_held)
    }

    /// `None` if the original has dropped a layer meanwhile.
    async fn attempt(
        &self,
        job: &Job,
        progress: &mut Progress,
    ) -> Result<Option<DatabaseCopy>, Stopped> {
        let (store, position) = (&self.backup.target.store, position(self.layout, &job.name));
        let StoredState { record, version, .. } = self.state(job).await?;
        let is_asleep = record.owner.is_none() && !record.rests_on_marker();
        let in_original = record.layers.clone();
        let mut record = self.released(record).await;
        let (state, version) =
            (Digest::of_state(&record), is_asleep.then(|| self.digest_of(job, &version)));
        if let Some(copy) = self.if_held(job).filter(|it| it.state == state) {
            return Ok(Some(DatabaseCopy { version, ..copy.clone() }));
        }
        let Some(mut layers) = self.copy_layers(job, &in_original, progress).await? else {
            return Ok(None);
        };
        // A check of everything keeps an earlier record of the same state too, once that has passed.
        if let Some(copy) =
            job.earlier.as_ref().filter(|it| it.state == state && it.layers == layers)
            && read_sound(store, &copy.record.record_key(&position), copy.record.digest)
                .await
                .is_ok()
        {
            return Ok(Some(DatabaseCopy { version, ..copy.clone() }));
        }
        layers.extend(self.spill(&mut record, progress).await?);

        let bytes = record.encode();
        let (digest, record_bytes) = (Digest::of(&bytes), bytes.len() as u64);
        let earlier = job.earlier.as_ref().map(|it| it.record).filter(|it| it.digest == digest);
        let object = earlier.unwrap_or(ObjectId { generation: self.generation, digest });
        let key = object.record_key(&position);
        if !job.holds(&key) || read_sound(store, &key, digest).await.is_err() {
            progress.written_bytes += write_sound(store, &key, bytes).await?;
        }
        let DatabaseRecord { txid, replaced, page_count, .. } = record;
        let exists = record.exists_with(page_count);
        Ok(Some(DatabaseCopy {
            state,
            version,
            txid,
            replaced,
            exists,
            record: object,
            record_bytes,
            layers,
        }))
    }

    /// The original's state, which must be no older than the earlier copy.
    async fn state(&self, job: &Job) -> Result<StoredState, Damaged> {
        let Job { name, earlier, vouched, .. } = job;
        let state = self.backup.original.state_as_of(name, self.began, *vouched).await?;
        let follows =
            |state: &StoredState| earlier.as_ref().is_none_or(|it| it.txid <= state.record.txid);
        let damage = if earlier.is_some() { Damage::BehindItsBackup } else { Damage::Missing };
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
        // These are held against terms' records, and a restored fleet has none. It has every marker.
        (record.owner, record.wakes, record.has_marker) = (None, 0, true);
        // See `DatabaseRecord::is_made_for`.
        record.serial = self.first_epoch.0;
        // Only the present is copied, and a restored fleet has no note that would bring a visitor.
        let History { written_at, quiet_until, .. } = *record.history();
        // An owner's log may have ended the quiet, with a stamp that does not show it.
        let quiet_until = if is_asleep { quiet_until } else { Timestamp::UNKNOWN };
        record.set_history(History { written_at, quiet_until, ..History::default() });
        record.stand_alone();
        record.give_life(|| self.backup.original.tasks.random());
        // A restore ends every lease, since the original may have granted later ones.
        record.additions_mut().into_iter().for_each(|it| it.folded.replace_contents());
        record
    }

    /// `None` if the original has dropped one of them meanwhile.
    async fn copy_layers(
        &self,
        job: &Job,
        layers: &[LayerRef],
        progress: &mut Progress,
    ) -> Result<Option<Vec<LayerCopy>>, Stopped> {
        let wanted =
            Vec::from_iter(layers.iter().map(|layer| (*layer, self.place_for(job, layer))));
        let mut left = wanted.clone();
        left.retain(|(_, copy)| !progress.sound.contains(copy));
        let copies =
            join_all(left.iter().map(|(layer, copy)| self.copy_layer(job, layer, copy))).await;
        for ((layer, copy), written) in left.into_iter().zip(copies) {
            match written {
                Ok(bytes) => {
                    progress.written_bytes += bytes;
                    progress.sound.push(copy);
                }
                Err(_) if self.backup.original.has_dropped(&job.name, layer.id).await => {}
                Err(stopped) => return Err(stopped),
            }
        }
        Ok(wanted.iter().map(|&(_, copy)| progress.sound.contains(&copy).then_some(copy)).collect())
    }

    /// The earlier copy's object if it has that layer, and otherwise one of this generation.
    fn place_for(&self, job: &Job, layer: &LayerRef) -> LayerCopy {
        let new = LayerCopy::of(layer, self.generation);
        let mut earlier = job.earlier.iter().flat_map(|it| &it.layers);
        let same = earlier.find(|it| it.object.digest == new.object.digest).copied();
        let older = LayerCopy::of(layer, self.generation - 1);
        same.unwrap_or(if broken!(ABackupWritesUnderAnEarlierNumber) { older } else { new })
    }

    async fn copy_layer(
        &self,
        job: &Job,
        layer: &LayerRef,
        copy: &LayerCopy,
    ) -> Result<u64, Stopped> {
        let (position, (home, object)) =
            (position(self.layout, &job.name), layer.at_home(&job.name));
        let (from, to) = (keys::layer(&home, object.id), copy.key(&position));
        let transfer = Transfer { layer: *layer, from, to, history_of: Some(&job.name) };
        // Any other object may be from a run that was killed before it had read it back.
        let is_trusted = !self.checks_all && job.earlier.iter().any(|it| it.layers.contains(copy));
        if copy.keys(&position).all(|key| job.holds(&key))
            && (is_trusted || self.layers.is_in_order(&transfer).await)
        {
            return Ok(0);
        }
        self.layers.copy(&transfer).await
    }

    /// Moves most of a record that its log has made too large to a new layer.
    async fn spill(
        &self,
        record: &mut DatabaseRecord,
        progress: &mut Progress,
    ) -> Result<Option<LayerCopy>, Stopped> {
        let (tasks, store) = (&self.backup.target.tasks, &self.backup.target.store);
        let id = LayerId::drawn(record.epoch, tasks.random());
        let Some(layer) = record.spill_if_oversized(id, tasks.secret()) else {
            return Ok(None);
        };
        let copy = LayerCopy::of(&layer.reference, self.generation);
        let key = copy.key(&position(self.layout, &record.name));
        for (part, bytes) in layer.parts() {
            progress.written_bytes += bytes.len() as u64;
            store
                .write(WHY, &keys::numbered_part(&key, part.number), bytes, Condition::Absent)
                .await;
        }
        self.layers.check(&key, &layer.reference).await.map_err(Stopped::TargetGarbles)?;
        Ok(Some(copy))
    }
}
