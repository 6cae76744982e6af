//! The right to make a database's next version.

use std::pin::pin;
use std::sync::Arc;

use futures::future::{Either, select};
use tokio::sync::OwnedSemaphorePermit;

use crate::ExecuteError;
use crate::database::Shared;
use crate::engine::Common;

/// How often, within the time that a holder may idle, a waiter looks whether it has.
const CHECKS_PER_IDLE_LIMIT: u32 = 5;

/// Dropping it passes the turn on.
pub struct Turn {
    _permit: OwnedSemaphorePermit,
}

impl Turn {
    /// Never passes a waiter.
    pub fn try_take(shared: &Shared) -> Option<Self> {
        shared.turn.clone().try_acquire_owned().ok().map(|permit| Self { _permit: permit })
    }

    /// Whether anyone waits for it. The database, the holder and each waiter have the semaphore once.
    pub fn is_wanted(&self, shared: &Shared) -> bool {
        Arc::strong_count(&shared.turn) > 2
    }

    /// Waiters evict a holder whose client has gone quiet, so no database needs a timer of its own.
    ///
    /// They wait longer for holders that are fetching pages, and so outlast any one of those.
    pub async fn wait_for(shared: &Shared) -> Result<Self, ExecuteError> {
        let Common { env, limits, .. } = &*shared.engine;
        let page_waits = || shared.state.lock().page_waits;
        let (began, page_waits_before) = (env.now(), page_waits());
        let mut permit = pin!(shared.turn.clone().acquire_owned());
        loop {
            let (now, excused) = (env.now(), page_waits() - page_waits_before);
            let deadline = began + limits.turn_wait + excused.min(limits.longer_turn_wait);
            if now >= deadline {
                return Err(ExecuteError::Busy);
            }
            let evicted = shared.state.lock().streams.evict_idle_writer(now, limits);
            drop(evicted);
            let pause = limits.blocking_transaction_idle / CHECKS_PER_IDLE_LIMIT;
            let pause = env.sleep(pause.min(deadline - now));
            if let Either::Left((permit, _)) = select(&mut permit, pause).await {
                return permit.map(|permit| Self { _permit: permit }).or(Err(ExecuteError::Closed));
            }
        }
    }
}
