//! Taking a database's writer's turn, and waiting in its [queue](super::queue).

use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, select};
use tokio::sync::oneshot;

use super::queue::{Place, TurnQueue, Waiter};
use super::shared::{Shared, State};
use crate::common::Common;
use crate::error::ExecuteError;

/// How often, within the time that a holder may idle, a waiter looks whether it has.
const CHECKS_PER_IDLE_LIMIT: u32 = 5;
/// It first looks so many times sooner, since a [reservation](super::habits) is short.
const FIRST_CHECK_SOONER: u32 = 64;
/// About as long as the seated writers take, at one write to the bucket each.
const LONGEST_WAIT_TO_RESERVE: Duration = Duration::from_secs(4);
/// For this many requests a place is kept for a repeat.
const MAX_KEPT_PLACES: usize = 1024;
const LONGEST_DISK_READ: Duration = Duration::from_millis(5);
/// Writers that come more often than this are sure to come while a page is fetched from the bucket.
const BUSY_GAP: Duration = Duration::from_millis(20);

/// Dropping it passes the turn on. While it is only waited for, that leaves the queue.
pub struct Turn {
    queue: Arc<TurnQueue>,
    place: Place,
    /// Who waits for it, and when that was last seen to.
    waiter: Option<(Waiter, Duration)>,
}

impl Drop for Turn {
    fn drop(&mut self) {
        let mut places = self.queue.places.lock();
        places.leave(self.place);
        if let Some((waiter, seen)) = self.waiter {
            if places.kept.len() == MAX_KEPT_PLACES {
                places.kept.pop_front();
            }
            places.kept.push_back((waiter, self.place, seen));
        }
        places.holder.take_if(|holder| *holder == self.place);
        places.serve_next(|| self.queue.env.now());
        if places.holder.is_none() {
            drop(places);
            self.queue.freed.notify_waiters();
        }
    }
}

impl Turn {
    /// Never passes a waiter, since the turn is free only when there is none.
    pub fn try_take(shared: &Shared, waiter: Waiter) -> Option<Self> {
        let mut places = shared.turn.places.lock();
        if places.holder.is_some() || places.is_closed {
            return None;
        }
        let place = places.at_the_back();
        places.holder = Some(place);
        places.held_since = (!waiter.is_brief).then(|| shared.engine.env.now());
        Some(Self { queue: shared.turn.clone(), place, waiter: None })
    }

    /// Whether anyone waits for it.
    pub fn is_wanted(&self) -> bool {
        !self.queue.places.lock().waiting.is_empty()
    }

    /// For a holder that has to wait for a page. Returns once another writer waits, and not before the page could
    /// have come from a disk. A busy database could not afford that much for each miss, so there it returns at once.
    pub async fn until_wanted(&self) {
        let now = self.queue.env.now();
        let is_busy = {
            let places = &mut *self.queue.places.lock();
            places.last_miss.replace((places.last, now)).is_some_and(|(last, then)| {
                now < then + BUSY_GAP * (places.last - last).min(100) as u32
            })
        };
        if is_busy {
            return;
        }
        loop {
            self.queue.env.sleep(LONGEST_DISK_READ).await;
            if self.is_wanted() {
                return;
            }
        }
    }

    /// The receiver hears when the turn has come, and fails if the database is closed first.
    fn queue_up(shared: &Shared, waiter: Waiter, has_begun: bool) -> (Self, oneshot::Receiver<()>) {
        let (now, (wake, woken)) = (shared.engine.env.now(), oneshot::channel());
        let mut places = shared.turn.places.lock();
        let place = places.kept_for(waiter, now).unwrap_or_else(|| places.at_the_back());
        if !places.is_closed {
            places.join(place, waiter, wake);
            places.begun.extend(has_begun.then_some(place));
            places.serve_next(|| now);
        }
        (Self { queue: shared.turn.clone(), place, waiter: Some((waiter, now)) }, woken)
    }

    /// For a run that has begun, and so has a stack. It waits longer for holders that are fetching
    /// pages, and so outlasts any one of those.
    ///
    /// Only so many may wait like this for a client, which may itself be waiting for a read that needs
    /// a stack. Any more get `None` if they `may_step_aside`, and should [wait without one](Self::wait_aside).
    pub async fn wait_for(
        shared: &Shared,
        waiter: Waiter,
        may_step_aside: bool,
    ) -> Result<Option<Self>, ExecuteError> {
        let Common { env, limits, .. } = &*shared.engine;
        let (began, page_waits_before) = (env.now(), shared.state.lock().page_waits);
        let mut seat = None;
        let deadline = |state: &State| {
            seat = seat.take().or_else(|| shared.seats.try_acquire().ok());
            let stays = seat.is_some() || !may_step_aside || !state.kept.may_have_the_turn();
            let excused = state.page_waits - page_waits_before;
            let limit = began + limits.turn_wait + excused.min(limits.longer_turn_wait);
            stays.then(|| waiter.deadline(limit))
        };
        Self::wait_until(shared, waiter, !may_step_aside, deadline).await
    }

    /// For a transaction that can also go on as a reader. It waits for the node and the bucket, but
    /// never for another's client, which may be waiting for it.
    pub async fn wait_to_reserve(shared: &Shared, waiter: Waiter) -> Option<Self> {
        let (env, _seat) = (&shared.engine.env, shared.seats.try_acquire().ok()?);
        let limit = env.now() + LONGEST_WAIT_TO_RESERVE;
        let deadline = |state: &State| (!state.kept.has_idle_writer(env.now())).then_some(limit);
        Self::wait_until(shared, waiter, true, deadline).await.ok()?
    }

    /// For a request that has no stack.
    pub async fn wait_aside(
        shared: &Shared,
        waiter: Waiter,
        deadline: Duration,
    ) -> Result<Self, ExecuteError> {
        let deadline = waiter.deadline(deadline);
        Self::wait_until(shared, waiter, false, |_| Some(deadline)).await?.ok_or(ExecuteError::Busy)
    }

    /// Waiters evict a holder whose client has gone quiet, so no database needs a timer of its own.
    async fn wait_until(
        shared: &Shared,
        waiter: Waiter,
        has_begun: bool,
        mut deadline: impl FnMut(&State) -> Option<Duration>,
    ) -> Result<Option<Self>, ExecuteError> {
        let Common { env, limits, .. } = &*shared.engine;
        let (mut turn, mut woken) = Self::queue_up(shared, waiter, has_begun);
        let (began, period) = (env.now(), limits.blocking_transaction_idle / CHECKS_PER_IDLE_LIMIT);
        let mut check_after = period / FIRST_CHECK_SOONER;
        loop {
            let now = env.now();
            shared.state.lock().kept.end_idle_reservation(now);
            let Some(deadline) = deadline(&shared.state.lock()) else { return Ok(None) };
            turn.waiter = Some((waiter, now));
            if now >= deadline {
                return Err(ExecuteError::Busy);
            }
            let evicted = shared.state.lock().kept.evict_idle_writer(now, limits);
            drop(evicted);
            let check =
                env.sleep(deadline.min(began + check_after).saturating_sub(now).min(period));
            check_after += check_after.min(period);
            if let Either::Left((woken, _)) = select(&mut woken, check).await {
                turn.waiter = None;
                let may_write =
                    woken.is_ok() && (has_begun || !shared.turn.places.lock().is_quiescing);
                return may_write.then_some(Some(turn)).ok_or(ExecuteError::Closed);
            }
        }
    }
}
