//! The right to make a database's next version.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, select};
use tokio::sync::OwnedSemaphorePermit;

use crate::ExecuteError;
use crate::database::{Shared, State};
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

    /// For a run that has begun, and so has a stack. It waits longer for holders that are fetching
    /// pages, and so outlasts any one of those.
    ///
    /// Only so many may wait like this for a client, which may itself be waiting for a read that needs
    /// a stack. Any more get `None` if they `may_step_aside`, and should [wait without one](Self::wait_aside).
    pub async fn wait_for(
        shared: &Shared,
        may_step_aside: bool,
    ) -> Result<Option<Self>, ExecuteError> {
        let Common { env, limits, .. } = &*shared.engine;
        let (began, page_waits_before) = (env.now(), shared.state.lock().page_waits);
        let mut seat = None;
        let deadline = |state: &State| {
            seat = seat.take().or_else(|| shared.seats.try_acquire().ok());
            let stays = seat.is_some() || !may_step_aside || !state.streams.may_have_the_turn();
            let excused = state.page_waits - page_waits_before;
            stays.then(|| began + limits.turn_wait + excused.min(limits.longer_turn_wait))
        };
        Self::wait_until(shared, deadline).await
    }

    /// For a request that has no stack.
    pub async fn wait_aside(shared: &Shared, deadline: Duration) -> Result<Self, ExecuteError> {
        Self::wait_until(shared, |_| Some(deadline)).await?.ok_or(ExecuteError::Busy)
    }

    /// Waiters evict a holder whose client has gone quiet, so no database needs a timer of its own.
    async fn wait_until(
        shared: &Shared,
        mut deadline: impl FnMut(&State) -> Option<Duration>,
    ) -> Result<Option<Self>, ExecuteError> {
        let Common { env, limits, .. } = &*shared.engine;
        let mut permit = pin!(shared.turn.clone().acquire_owned());
        loop {
            let Some(deadline) = deadline(&shared.state.lock()) else { return Ok(None) };
            let now = env.now();
            if now >= deadline {
                return Err(ExecuteError::Busy);
            }
            let evicted = shared.state.lock().streams.evict_idle_writer(now, limits);
            drop(evicted);
            let pause = limits.blocking_transaction_idle / CHECKS_PER_IDLE_LIMIT;
            let pause = env.sleep(pause.min(deadline - now));
            if let Either::Left((permit, _)) = select(&mut permit, pause).await {
                return Ok(Some(Self { _permit: permit.or(Err(ExecuteError::Closed))? }));
            }
        }
    }
}
