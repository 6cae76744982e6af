//! A semaphore for each key, so that whoever has used up its own permits keeps only itself waiting.

use std::hash::Hash;
use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

pub(crate) struct Semaphores<K> {
    permits_each: usize,
    in_use: InUse<K>,
}

/// Each semaphore, and how many hold or want a permit of it.
type InUse<K> = Arc<Mutex<FxHashMap<K, (Arc<Semaphore>, usize)>>>;

/// Given back when dropped.
pub(crate) struct Permit<K: Eq + Hash> {
    /// `None` while it is waited for.
    granted: Option<OwnedSemaphorePermit>,
    key: K,
    in_use: InUse<K>,
}

impl<K: Clone + Eq + Hash> Semaphores<K> {
    pub fn new(permits_each: usize) -> Self {
        Self { permits_each, in_use: Arc::default() }
    }

    pub async fn acquire(&self, key: K) -> Permit<K> {
        let semaphore = {
            let mut in_use = self.in_use.lock();
            let new = || (Arc::new(Semaphore::new(self.permits_each)), 0);
            let (semaphore, users) = in_use.entry(key.clone()).or_insert_with(new);
            *users += 1;
            semaphore.clone()
        };
        let mut permit = Permit { granted: None, key, in_use: self.in_use.clone() };
        permit.granted = Some(semaphore.acquire_owned().await.expect("it is never closed"));
        permit
    }
}

impl<K: Eq + Hash> Drop for Permit<K> {
    fn drop(&mut self) {
        drop(self.granted.take());
        let mut in_use = self.in_use.lock();
        let (_, users) = in_use.get_mut(&self.key).expect("it is listed while it has users");
        *users -= 1;
        if *users == 0 {
            in_use.remove(&self.key);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_key_that_has_all_its_permits_holds_up_no_other_and_is_forgotten_afterwards() {
        let semaphores = Semaphores::new(2);
        let held = ['a', 'a', 'a', 'b'].map(|key| semaphores.acquire(key).now_or_never());
        assert_eq!(held.each_ref().map(Option::is_some), [true, true, false, true]);
        drop(held);
        assert!(semaphores.in_use.lock().is_empty());
    }
}
