//! The ledger's counters, and finding those of an account. Every request comes here, on any thread.

use std::hash::{BuildHasher, Hash};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::Use;

/// So that threads seldom meet at a lock.
const SHARDS: usize = 32;

/// What a node, a tenant or a database holds, by use.
#[derive(Default)]
pub(super) struct Balance([AtomicUsize; Use::ALL.len()]);

/// A reading of a [`Balance`].
pub(super) struct Totals([usize; Use::ALL.len()]);

impl Balance {
    pub fn read(&self) -> Totals {
        Totals(self.0.each_ref().map(|bytes| bytes.load(Relaxed)))
    }

    pub fn replace(&self, purpose: Use, old_bytes: usize, new_bytes: usize) {
        let before = self.0[purpose as usize].fetch_add(new_bytes.wrapping_sub(old_bytes), Relaxed);
        assert!(before >= old_bytes, "only what was charged is given back");
    }
}

impl Totals {
    pub fn of(&self, purpose: Use) -> usize {
        self.0[purpose as usize]
    }

    pub fn sum(&self) -> usize {
        self.0.iter().sum()
    }
}

/// Lists each entry for as long as someone holds it.
pub(super) struct Directory<K: Eq + Hash, P>([Mutex<Shard<K, P>>; SHARDS]);

type Shard<K, P> = FxHashMap<K, Weak<Entry<K, P>>>;

pub(super) struct Entry<K: Eq + Hash, P> {
    pub key: K,
    pub balance: Balance,
    pub parent: P,
    directory: Arc<Directory<K, P>>,
}

impl<K: Eq + Hash, P> Default for Directory<K, P> {
    fn default() -> Self {
        Self(Default::default())
    }
}

impl<K: Eq + Hash, P> Directory<K, P> {
    pub fn entry(self: &Arc<Self>, key: &K, parent: impl FnOnce() -> P) -> Arc<Entry<K, P>>
    where
        K: Clone,
    {
        let mut shard = self.shard(key).lock();
        shard.get(key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let (balance, directory) = (Default::default(), self.clone());
            let entry = Entry { key: key.clone(), balance, parent: parent(), directory };
            let entry = Arc::new(entry);
            shard.insert(key.clone(), Arc::downgrade(&entry));
            entry
        })
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(|shard| shard.lock().len()).sum()
    }

    pub fn entries(&self) -> Vec<Arc<Entry<K, P>>> {
        let mut entries = Vec::new();
        for shard in &self.0 {
            entries.extend(shard.lock().values().filter_map(Weak::upgrade));
        }
        entries
    }

    /// By bits of the hash that the shard's own table does not go by.
    fn shard(&self, key: &K) -> &Mutex<Shard<K, P>> {
        &self.0[(FxBuildHasher.hash_one(key) >> 32) as usize % SHARDS]
    }
}

impl<K: Eq + Hash, P> Drop for Entry<K, P> {
    fn drop(&mut self) {
        let mut shard = self.directory.shard(&self.key).lock();
        // Its successor may be listed already, and then stays.
        if shard.get(&self.key).is_some_and(|listed| listed.strong_count() == 0) {
            shard.remove(&self.key);
        }
    }
}
