//! The right to make a database's next version, and the queue for it.
//!
//! Tenants take turns (round robin), so that a guest's crowd keeps no other from writing. Each one's
//! requests are first come, first served, by when their first copies came. One that gives up and is
//! sent again would otherwise go to the back each time, and could wait for ever.
//!
//! A transaction that has begun holds a snapshot and a stack, and may not wait as long as a crowd that
//! has stepped aside. So while there is such a crowd, every other turn goes to those that have begun.
//!
//! An interactive transaction keeps the turn while its first read waits for the last commit to be durable.
//! A *brief* request, which ends its own transactions, keeps it for microseconds. So after each holder
//! that was not brief comes a *round*, in which the brief requests that are waiting go first. Each of
//! those then waits for one interactive transaction, and not for a line of them. A round takes no longer
//! than the holder before it did, so slow requests cannot starve that line in their turn.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, select};
use parking_lot::Mutex;
use roost_protocol::scheduler::tuning::cpu::RUNNING_PER_DATABASE;
use tokio::sync::{Notify, oneshot};

use crate::database::{Shared, State};
use crate::engine::Common;
use crate::{Environment, ExecuteError};

/// How often, within the time that a holder may idle, a waiter looks whether it has.
const CHECKS_PER_IDLE_LIMIT: u32 = 5;
/// For this long, and for this many requests, a place is kept for a repeat.
const PLACE_KEPT: Duration = Duration::from_secs(10);
const MAX_KEPT_PLACES: usize = 1024;
const LONGEST_DISK_READ: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, Debug, Default)]
pub struct Waiter {
    /// The same for all copies of a request.
    pub request: u64,
    /// A hash of its name.
    pub tenant: u64,
    /// It is expected to pass the turn on when it ends.
    pub is_brief: bool,
}

/// The lowest goes first.
type Place = u64;

pub struct TurnQueue {
    env: Arc<dyn Environment>,
    places: Mutex<Places>,
    /// Notified when it has been given up and nobody wanted it.
    pub freed: Notify,
}

#[derive(Clone, Copy)]
struct Round {
    last: Place,
    ends: Duration,
}

#[derive(Default)]
struct Places {
    holder: Option<Place>,
    /// When it got the turn, unless it is brief.
    held_since: Option<Duration>,
    round: Option<Round>,
    waiting: BTreeMap<Place, oneshot::Sender<()>>,
    /// The same places by tenant, in the order of the tenants' turns. None is empty.
    tenants: VecDeque<(u64, BTreeSet<Place>)>,
    /// Whose the latest turn was that was given in order.
    last_served: Option<u64>,
    brief: BTreeSet<Place>,
    /// Those that cannot step aside.
    begun: BTreeSet<Place>,
    /// The latest turn was given out of order.
    was_passed: bool,
    /// Of those who gave up, and about when.
    kept: VecDeque<(Waiter, Place, Duration)>,
    last: Place,
    is_closed: bool,
    is_quiescing: bool,
}

impl Places {
    fn at_the_back(&mut self) -> Place {
        self.last += 1;
        self.last
    }

    fn kept_for(&mut self, waiter: Waiter, now: Duration) -> Option<Place> {
        self.kept.retain(|&(.., left)| now < left + PLACE_KEPT);
        let is_a_copy = |it: Waiter| (it.request, it.tenant) == (waiter.request, waiter.tenant);
        let index = self.kept.iter().position(|&(kept, ..)| is_a_copy(kept))?;
        self.kept.remove(index).map(|(_, place, _)| place)
    }

    fn join(&mut self, place: Place, waiter: Waiter, wake: oneshot::Sender<()>) {
        let Waiter { tenant, is_brief, .. } = waiter;
        self.waiting.insert(place, wake);
        self.brief.extend(is_brief.then_some(place));
        match self.tenants.iter_mut().find(|(it, _)| *it == tenant) {
            Some((_, places)) => _ = places.insert(place),
            // Last, unless it is a repeat.
            None => {
                let later = self.tenants.iter().position(|(_, it)| it.first() > Some(&place));
                self.tenants.insert(later.unwrap_or(self.tenants.len()), (tenant, [place].into()));
            }
        }
    }

    fn leave(&mut self, place: Place) -> Option<oneshot::Sender<()>> {
        self.tenants.retain_mut(|(_, places)| !places.remove(&place) || !places.is_empty());
        self.begun.remove(&place);
        self.brief.remove(&place);
        self.waiting.remove(&place)
    }

    fn next_in_order(&mut self) -> Option<Place> {
        if Some(self.tenants.front()?.0) == self.last_served {
            self.tenants.rotate_left(1);
        }
        let (tenant, places) = self.tenants.front()?;
        self.last_served = Some(*tenant);
        places.first().copied()
    }

    fn next_in_round(&mut self, now: Duration) -> Option<Place> {
        let round = self.round.take().filter(|round| now < round.ends)?;
        let place = self.brief.first().copied().filter(|&place| place <= round.last)?;
        self.round = Some(round);
        Some(place)
    }

    fn next_of_all(&mut self) -> Option<Place> {
        let may_pass = self.waiting.len() > RUNNING_PER_DATABASE && !self.was_passed;
        let passing = self.begun.first().copied().filter(|_| may_pass);
        self.was_passed = passing.is_some();
        passing.or_else(|| self.next_in_order())
    }

    fn serve_next(&mut self, now: impl FnOnce() -> Duration) {
        if self.holder.is_some() {
            return;
        }
        let held_since = self.held_since.take();
        if self.waiting.is_empty() {
            (self.round, self.was_passed) = (None, false);
            return;
        }
        let now = now();
        if let Some(since) = held_since {
            self.round = Some(Round { last: self.last, ends: now + now.saturating_sub(since) });
        }
        self.holder = self.next_in_round(now).or_else(|| self.next_of_all());
        self.held_since = self.holder.filter(|place| !self.brief.contains(place)).map(|_| now);
        if let Some(wake) = self.holder.and_then(|place| self.leave(place)) {
            // If it has just given up, it is about to pass the turn on.
            let _ = wake.send(());
        }
    }
}

impl TurnQueue {
    pub fn new(env: Arc<dyn Environment>) -> Self {
        Self { env, places: Mutex::default(), freed: Notify::new() }
    }

    pub fn is_held(&self) -> bool {
        self.places.lock().holder.is_some()
    }

    /// Whether its holder is not brief.
    pub fn is_held_for_long(&self) -> bool {
        self.places.lock().held_since.is_some()
    }

    /// Nobody gets the turn from now on.
    pub fn close(&self) {
        *self.places.lock() = Places { is_closed: true, ..Places::default() };
    }

    pub fn set_quiescing(&self, is_quiescing: bool) {
        self.places.lock().is_quiescing = is_quiescing;
    }

    pub fn is_closed(&self) -> bool {
        self.places.lock().is_closed
    }
}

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

    /// Returns once another writer waits, and not before a page could have come from a disk.
    pub async fn until_wanted(&self) {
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
            let stays = seat.is_some() || !may_step_aside || !state.streams.may_have_the_turn();
            let excused = state.page_waits - page_waits_before;
            stays.then(|| began + limits.turn_wait + excused.min(limits.longer_turn_wait))
        };
        Self::wait_until(shared, waiter, !may_step_aside, deadline).await
    }

    /// For a request that has no stack.
    pub async fn wait_aside(
        shared: &Shared,
        waiter: Waiter,
        deadline: Duration,
    ) -> Result<Self, ExecuteError> {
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
        loop {
            let Some(deadline) = deadline(&shared.state.lock()) else { return Ok(None) };
            let now = env.now();
            turn.waiter = Some((waiter, now));
            if now >= deadline {
                return Err(ExecuteError::Busy);
            }
            let evicted = shared.state.lock().streams.evict_idle_writer(now, limits);
            drop(evicted);
            let pause = limits.blocking_transaction_idle / CHECKS_PER_IDLE_LIMIT;
            let pause = env.sleep(pause.min(deadline - now));
            if let Either::Left((woken, _)) = select(&mut woken, pause).await {
                turn.waiter = None;
                let may_write =
                    woken.is_ok() && (has_begun || !shared.turn.places.lock().is_quiescing);
                return may_write.then_some(Some(turn)).ok_or(ExecuteError::Closed);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The order in which places are served, if their tenants join with them in this one.
    fn served(joining: &[(Place, u64)]) -> Vec<Place> {
        let mut places = Places::default();
        for &(place, tenant) in joining {
            places.join(place, Waiter { tenant, ..Waiter::default() }, oneshot::channel().0);
        }
        let next = || {
            places.serve_next(Duration::default);
            places.holder.take()
        };
        std::iter::from_fn(next).collect()
    }

    #[test]
    fn tenants_take_turns_and_a_repeat_keeps_its_place_among_them() {
        assert_eq!(served(&[(1, 7), (2, 7), (3, 7), (4, 8), (5, 9), (6, 8)]), [1, 4, 5, 2, 6, 3]);
        assert_eq!(served(&[(1, 7), (3, 8), (4, 9), (2, 6)]), [1, 2, 3, 4]);
    }
}
