//! How much of something node-wide each database has, so that one cannot take it all.

use std::collections::hash_map::Entry;

use parking_lot::Mutex;
use roost_format::DatabaseName;
use rustc_hash::FxHashMap;

/// Every request comes here, so they should seldom meet at a lock.
const SHARDS: usize = 32;

/// Lists only the databases that have something.
#[derive(Default)]
pub struct Shares([Mutex<FxHashMap<DatabaseName, usize>>; SHARDS]);

impl Shares {
    /// Returns what the database has now.
    pub fn add(&self, name: &DatabaseName, bytes: usize) -> usize {
        let mut shard = self.shard(name).lock();
        let share = shard.entry(name.clone()).or_default();
        *share += bytes;
        *share
    }

    pub fn remove(&self, name: &DatabaseName, bytes: usize) {
        if let Entry::Occupied(mut share) = self.shard(name).lock().entry(name.clone()) {
            *share.get_mut() -= bytes;
            if *share.get() == 0 {
                share.remove();
            }
        }
    }

    fn shard(&self, name: &DatabaseName) -> &Mutex<FxHashMap<DatabaseName, usize>> {
        &self.0[name.spread() as usize % SHARDS]
    }
}
