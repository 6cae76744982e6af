//! A lock for each idempotency key, so that a repeat waits for the copy that is still running.

use std::collections::hash_map::Entry;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use roost_format::RequestKey;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;

use crate::request::Failure;
use crate::runtime::tasks::{Tasks, until};

/// A repeat waits here this long for its first copy, and is then sent back to be sent again. Only
/// the node that took it knows whether its client is still there, and one that has gone must not
/// take the writer's turn long afterwards.
const REPEAT_WAIT: Duration = Duration::from_secs(1);

/// The keys of one database's requests that are waiting or running.
#[derive(Default)]
pub(crate) struct KeyLocks {
    /// Each repeat that waits for a key keeps a strong reference to that key's value.
    held: Mutex<FxHashMap<RequestKey, Weak<()>>>,
    /// Notified whenever a key is freed, which is the last thing that a request does to its database.
    pub freed: Notify,
}

pub(crate) struct HeldKey {
    locks: Arc<KeyLocks>,
    key: RequestKey,
}

impl KeyLocks {
    /// Waits until no other request holds `key`. Only its holder may make a record under it.
    pub async fn hold(
        self: &Arc<Self>,
        tasks: &Tasks,
        key: RequestKey,
    ) -> Result<HeldKey, Failure> {
        let mut waiting = None;
        let take = || match self.held.lock().entry(key) {
            Entry::Vacant(free) => {
                free.insert(Weak::new());
                Some(HeldKey { locks: self.clone(), key })
            }
            Entry::Occupied(mut taken) => {
                let waiters = waiting.insert(taken.get().upgrade().unwrap_or_default());
                taken.insert(Arc::downgrade(waiters));
                None
            }
        };
        let held = tasks.within(REPEAT_WAIT, until(&self.freed, take)).await;
        held.ok_or_else(key_is_busy)
    }
}

/// The answer to a copy that has itself done nothing. It is no refusal, because the copy that holds the
/// key may still commit. Routers know it by its words, which every release must therefore keep.
pub(crate) fn key_is_busy() -> Failure {
    Failure::unknown("An earlier copy is still running")
}

impl HeldKey {
    /// Whether a repeat is waiting for this key.
    pub fn is_awaited(&self) -> bool {
        self.locks.held.lock().get(&self.key).is_some_and(|waiters| waiters.strong_count() > 0)
    }
}

impl Drop for HeldKey {
    fn drop(&mut self) {
        self.locks.held.lock().remove(&self.key);
        self.locks.freed.notify_waiters();
    }
}
