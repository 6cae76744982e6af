//! The objects themselves, with atomic conditional writes. Knows no HTTP, delays or faults.
//!
//! A change is in the files before anyone can see it, so it survives the end of the process.
//! Nothing is synced, so it may not survive the end of the machine.

mod index;
mod object;
mod slab;
mod uploads;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use index::Index;
pub(crate) use index::{Entry, Query, path};
use object::Draft;
pub(crate) use object::{ETag, Object};
use parking_lot::{Mutex, MutexGuard, RwLock};
use slab::Slabs;
pub(crate) use uploads::UploadId;
use uploads::Uploads;
use xxhash_rust::xxh3::xxh3_64;

use crate::Stored;

const WRITE_LOCKS: usize = 1024;
const COPY_BYTES: u64 = 1 << 20;

#[derive(Debug)]
pub(crate) enum Error {
    NoSuchKey,
    NoSuchUpload,
    PreconditionFailed,
    Disk(io::Error),
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        Self::Disk(error)
    }
}

/// What a write demands of the object it replaces.
#[derive(PartialEq, Eq)]
pub(crate) enum Condition {
    Always,
    Absent,
    Present,
    Matches(String),
}

impl Condition {
    pub(crate) fn check(&self, current: Option<&Object>) -> Result<(), Error> {
        match (self, current) {
            (Self::Always, _) | (Self::Absent, None) | (Self::Present, Some(_)) => Ok(()),
            (Self::Matches(etag), Some(object)) if *etag == object.etag.to_string() => Ok(()),
            (_, Some(_)) => Err(Error::PreconditionFailed),
            (_, None) => Err(Error::NoSuchKey),
        }
    }
}

/// `get`, `list` and `stored` touch memory only. The other methods wait for the disk.
pub(crate) struct Store {
    /// Never held across disk I/O.
    index: RwLock<Index>,
    /// A path's lock is held from checking a condition until index and files agree on the outcome.
    write_locks: Vec<Mutex<()>>,
    slabs: Slabs,
    pub uploads: Uploads,
    _directory_lock: File,
}

impl Store {
    pub fn open(dir: &Path) -> anyhow::Result<Self> {
        fs::create_dir_all(dir)?;
        let directory_lock = File::create(dir.join("lock"))?;
        directory_lock.try_lock().context("another bucket is using the directory")?;
        let mut index = Index::default();
        let slabs = Slabs::open(dir, |slot| {
            let Some((path, found)) = Object::recover(slot)? else { return Ok(()) };
            // The loser must go from the disk too, or it would come back once the winner is deleted.
            match index.get(&path) {
                Some(rival) if rival.version > found.version => return found.retract(),
                Some(rival) => rival.retract()?,
                None => {}
            }
            index.insert(&path, Arc::new(found));
            Ok(())
        })?;
        Ok(Self {
            index: RwLock::new(index),
            write_locks: (0..WRITE_LOCKS).map(|_| Mutex::new(())).collect(),
            slabs,
            uploads: Uploads::new(),
            _directory_lock: directory_lock,
        })
    }

    pub fn get(&self, path: &str) -> Option<Arc<Object>> {
        self.index.read().get(path)
    }

    pub fn list(&self, query: &Query) -> Vec<Entry> {
        self.index.read().list(query)
    }

    pub fn stored(&self) -> BTreeMap<String, Stored> {
        self.index.read().stored.clone()
    }

    /// Writes an object that nobody can see yet.
    pub fn stage(&self, path: &str, body: &[Bytes]) -> Result<Object, Error> {
        let size = body.iter().map(|chunk| chunk.len() as u64).sum();
        let mut draft = Draft::new(&self.slabs, path, size)?;
        draft.append(body)?;
        Ok(draft.finish()?)
    }

    /// Stages the concatenation of `parts`.
    pub fn stage_joined(&self, path: &str, parts: &[Arc<Object>]) -> Result<Object, Error> {
        let mut draft = Draft::new(&self.slabs, path, parts.iter().map(|part| part.size).sum())?;
        for part in parts {
            for start in (0..part.size).step_by(COPY_BYTES as usize) {
                draft.append(&[part.read(start..part.size.min(start + COPY_BYTES))?])?;
            }
        }
        Ok(draft.finish()?)
    }

    /// Makes an object that was staged for `path` the current one, if `condition` holds.
    pub fn commit(
        &self,
        path: &str,
        mut new: Object,
        condition: &Condition,
    ) -> Result<ETag, Error> {
        let etag = new.etag;
        let _exclusive = self.lock(path);
        let old = self.get(path);
        condition.check(old.as_deref())?;
        new.publish(old.as_ref().map_or(1, |old| old.version + 1))?;
        self.index.write().insert(path, Arc::new(new));
        if let Some(old) = old {
            old.retract()?;
        }
        Ok(etag)
    }

    pub fn delete(&self, path: &str, condition: &Condition) -> Result<(), Error> {
        let _exclusive = self.lock(path);
        condition.check(self.get(path).as_deref())?;
        Ok(self.remove(path)?)
    }

    pub fn delete_all(&self, paths: &[String]) -> io::Result<()> {
        paths.iter().try_for_each(|path| {
            let _exclusive = self.lock(path);
            self.remove(path)
        })
    }

    /// Gives the file system back the space that has been free for `idle`.
    pub fn reclaim(&self, idle: Duration) {
        self.slabs.reclaim(idle);
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        if let Some(old) = self.get(path) {
            old.retract()?;
            self.index.write().remove(path);
        }
        Ok(())
    }

    fn lock(&self, path: &str) -> MutexGuard<'_, ()> {
        self.write_locks[xxh3_64(path.as_bytes()) as usize % WRITE_LOCKS].lock()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    fn stage(store: &Store, body: &'static str) -> Object {
        store.stage("b/k", &[body.into()]).unwrap()
    }

    fn body(store: &Store) -> Option<Bytes> {
        store.get("b/k").map(|object| object.read(0..object.size).unwrap())
    }

    #[test]
    fn a_kill_before_the_commit_leaves_nothing() {
        let dir = tempfile::tempdir().unwrap();
        stage(&Store::open(dir.path()).unwrap(), "staged");
        assert_eq!(body(&Store::open(dir.path()).unwrap()), None);
    }

    #[test]
    fn a_kill_in_mid_overwrite_leaves_the_new_object_and_no_trace_of_the_old() {
        for slots in [["old", "new"], ["new", "old"]] {
            let dir = tempfile::tempdir().unwrap();
            let store = Store::open(dir.path()).unwrap();
            for (mut object, body) in slots.map(|body| (stage(&store, body), body)) {
                object.publish(if body == "new" { 2 } else { 1 }).unwrap();
            }
            drop(store);

            let store = Store::open(dir.path()).unwrap();
            assert_eq!(body(&store).unwrap(), "new");
            store.delete("b/k", &Condition::Always).unwrap();
            drop(store);
            assert_eq!(body(&Store::open(dir.path()).unwrap()), None);
        }
    }

    /// Over HTTP racers are seldom microseconds apart. Here they are.
    #[test]
    fn one_of_many_threads_released_together_creates_the_object() {
        let dir = tempfile::tempdir().unwrap();
        let (store, start) = (Store::open(dir.path()).unwrap(), Barrier::new(8));
        let race = |round| {
            let path = format!("b/{round}");
            let staged = store.stage(&path, &[]).unwrap();
            start.wait();
            store.commit(&path, staged, &Condition::Absent).is_ok()
        };
        let wins: usize = std::thread::scope(|scope| {
            let racers = [(); 8].map(|()| scope.spawn(|| (0..2_000).filter(|&n| race(n)).count()));
            racers.into_iter().map(|racer| racer.join().unwrap()).sum()
        });
        assert_eq!(wins, 2_000);
    }
}
