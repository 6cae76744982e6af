//! The right to make a database's next version.

use std::pin::pin;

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

    /// Waiters evict a holder whose client has gone quiet, so no database needs a timer of its own.
    pub async fn wait_for(shared: &Shared) -> Result<Self, ExecuteError> {
        let Common { env, limits, .. } = &*shared.engine;
        let deadline = env.now() + limits.turn_wait;
        let mut permit = pin!(shared.turn.clone().acquire_owned());
        loop {
            let now = env.now();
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
