//! A lock for each idempotency key, so that a repeat waits for the copy that is still running.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roost_format::RequestKey;
use rustc_hash::FxHashSet;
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
    held: Mutex<FxHashSet<RequestKey>>,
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
        let take = || {
            let is_free = self.held.lock().insert(key);
            is_free.then(|| HeldKey { locks: self.clone(), key })
        };
        let held = tasks.within(REPEAT_WAIT, until(&self.freed, take)).await;
        held.ok_or_else(|| Failure::unknown("An earlier copy is still running"))
    }
}

impl Drop for HeldKey {
    fn drop(&mut self) {
        self.locks.held.lock().remove(&self.key);
        self.locks.freed.notify_waiters();
    }
}
