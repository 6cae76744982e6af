//! Remembering which sleepers a backup has, so that a listing is all that the next run spends on them.
//!
//! A record that names no owner is its database's whole state. A fingerprint says that one version of the
//! backup's record is a copy of one version of the original's. That never becomes false, even if either
//! prefix is put back from a copy, and any fingerprint may be lost at the price of a few reads.

use std::time::Duration;

use futures::future::{RemoteHandle, join_all};
use futures::{FutureExt, StreamExt, stream};
use roost_format::{CopiedRecords, DatabaseName, EPOCH_LEAD, Stored, keys};
use xxhash_rust::xxh3::xxh3_128;

use super::WHY;
use crate::inspector::Inspector;
use crate::world::{Condition, Instant, Runtime, Version};

const PER_OBJECT: usize = 1 << 16;
const OBJECTS_AT_ONCE: usize = 16;
/// A run that is killed has to look again at what it copied in this time.
const SAVED_EVERY: Duration = Duration::from_secs(30);

#[derive(Clone, Copy)]
pub(super) struct Fingerprint(u128);

impl Fingerprint {
    /// Left by a run that has seen every object in the backup to be whole. Earlier releases copied a
    /// layer without the history that lies behind it in the same object.
    pub const OBJECTS_ARE_WHOLE: Self = Self(u128::from_be_bytes(*b"objects in whole"));

    /// It includes the lead, so that a copy which may have a smaller one is looked at again.
    pub fn of(name: &DatabaseName, Version(original): &Version, Version(copy): &Version) -> Self {
        Self(xxh3_128(format!("{name}/{original}/{copy}/{EPOCH_LEAD}").as_bytes()))
    }

    /// Its last bit says whether the record stands for a database.
    fn stored(self, exists: bool) -> [u8; 16] {
        (self.0 & !1 | u128::from(exists)).to_be_bytes()
    }
}

/// What earlier runs have left.
pub(super) struct Copied {
    keys: Vec<String>,
    sorted: Vec<[u8; 16]>,
}

/// What this run leaves in its place.
pub(super) struct NextCopied<'a> {
    target: &'a Inspector,
    replaces: &'a [String],
    unsaved: Vec<[u8; 16]>,
    saved_at: Instant,
    saves: Vec<RemoteHandle<()>>,
}

impl Copied {
    pub async fn read(target: &Inspector) -> Self {
        let mut keys = target.store.list(WHY, keys::BACKUP, None).await;
        keys.retain(|key| keys::is_backup(key));
        let read = |key: String| async move {
            let found = target.store.read::<CopiedRecords>(WHY, &key).await;
            found.ok().flatten().map(|(records, _)| records.0).unwrap_or_default()
        };
        let reads = stream::iter(keys.clone()).map(read).buffer_unordered(OBJECTS_AT_ONCE);
        let mut sorted = reads.concat().await;
        sorted.sort_unstable();
        Self { keys, sorted }
    }

    /// If the backup has that record: whether it stands for a database.
    pub fn find(&self, print: Fingerprint) -> Option<bool> {
        [true, false].into_iter().find(|&it| self.sorted.binary_search(&print.stored(it)).is_ok())
    }

    pub fn begin_next<'a>(&'a self, target: &'a Inspector) -> NextCopied<'a> {
        NextCopied {
            target,
            replaces: &self.keys,
            unsaved: Vec::new(),
            saves: Vec::new(),
            saved_at: target.tasks.now(),
        }
    }
}

impl NextCopied<'_> {
    pub fn add(&mut self, print: Fingerprint, exists: bool) {
        self.unsaved.push(print.stored(exists));
        if self.unsaved.len() == PER_OBJECT || self.target.tasks.now() > self.saved_at + SAVED_EVERY
        {
            self.save();
        }
    }

    pub async fn finish(mut self) {
        self.save();
        join_all(self.saves).await;
        self.target.store.delete(WHY, self.replaces).await;
    }

    /// In a task of its own, since the copies that hold the link stand still while their caller waits.
    fn save(&mut self) {
        let Inspector { store, tasks, .. } = self.target;
        let bytes = CopiedRecords(std::mem::take(&mut self.unsaved)).encode();
        let (store, key) = (store.clone(), keys::backup(tasks.random()));
        let save = async move { _ = store.write(WHY, &key, bytes, Condition::Absent).await };
        let (save, saved) = save.remote_handle();
        tasks.spawn(Runtime::Background, save);
        self.saves.push(saved);
        self.saved_at = tasks.now();
    }
}
