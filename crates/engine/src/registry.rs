//! Things that are shared by key, each for as long as someone holds it.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

pub struct Registry<K, V>(Mutex<BTreeMap<K, Weak<V>>>);

impl<K: Ord + Clone, V> Registry<K, V> {
    pub fn new() -> Self {
        Self(Mutex::default())
    }

    pub fn get_or_make(&self, key: &K, make: impl FnOnce() -> V) -> Arc<V> {
        let mut listed = self.0.lock();
        listed.get(key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let made = Arc::new(make());
            listed.insert(key.clone(), Arc::downgrade(&made));
            made
        })
    }

    /// For a value's `Drop`. Its successor may be listed already, and then stays.
    pub fn forget(&self, key: &K) {
        let mut listed = self.0.lock();
        if listed.get(key).is_some_and(|value| value.strong_count() == 0) {
            listed.remove(key);
        }
    }
}
