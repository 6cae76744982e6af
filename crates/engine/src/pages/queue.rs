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

use parking_lot::Mutex;
use roost_protocol::scheduler::tuning::cpu::RUNNING_PER_DATABASE;
use tokio::sync::{Notify, oneshot};

use crate::outside::Environment;

/// For this long a place is kept for a repeat.
const PLACE_KEPT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, Default)]
pub struct Waiter {
    /// The same for all copies of a request.
    pub request: u64,
    /// A hash of its name.
    pub tenant: u64,
    /// It is expected to pass the turn on when it ends.
    pub is_brief: bool,
    /// Unless it is brief, it waits at least until then.
    pub until: Duration,
}

impl Waiter {
    pub(super) fn deadline(self, at_least: Duration) -> Duration {
        if self.is_brief { at_least } else { at_least.max(self.until) }
    }
}

/// The lowest goes first.
pub(super) type Place = u64;

pub struct TurnQueue {
    pub(super) env: Arc<dyn Environment>,
    pub(super) places: Mutex<Places>,
    /// Notified when it has been given up and nobody wanted it.
    pub freed: Notify,
}

#[derive(Clone, Copy)]
struct Round {
    last: Place,
    ends: Duration,
}

#[derive(Default)]
pub(super) struct Places {
    pub(super) holder: Option<Place>,
    /// When it got the turn, unless it is brief.
    pub(super) held_since: Option<Duration>,
    round: Option<Round>,
    pub(super) waiting: BTreeMap<Place, oneshot::Sender<()>>,
    /// The same places by tenant, in the order of the tenants' turns. None is empty.
    tenants: VecDeque<(u64, BTreeSet<Place>)>,
    /// Whose the latest turn was that was given in order.
    last_served: Option<u64>,
    brief: BTreeSet<Place>,
    /// Those that cannot step aside.
    pub(super) begun: BTreeSet<Place>,
    /// The latest turn was given out of order.
    was_passed: bool,
    /// Of those who gave up, and about when.
    pub(super) kept: VecDeque<(Waiter, Place, Duration)>,
    pub(super) last: Place,
    /// What that was when a holder last had to wait for a page, and when.
    pub(super) last_miss: Option<(Place, Duration)>,
    pub(super) is_closed: bool,
    pub(super) is_quiescing: bool,
}

impl Places {
    pub(super) fn at_the_back(&mut self) -> Place {
        self.last += 1;
        self.last
    }

    pub(super) fn kept_for(&mut self, waiter: Waiter, now: Duration) -> Option<Place> {
        self.kept.retain(|&(.., left)| now < left + PLACE_KEPT);
        let is_a_copy = |it: Waiter| (it.request, it.tenant) == (waiter.request, waiter.tenant);
        let index = self.kept.iter().position(|&(kept, ..)| is_a_copy(kept))?;
        self.kept.remove(index).map(|(_, place, _)| place)
    }

    pub(super) fn join(&mut self, place: Place, waiter: Waiter, wake: oneshot::Sender<()>) {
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

    pub(super) fn leave(&mut self, place: Place) -> Option<oneshot::Sender<()>> {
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

    pub(super) fn serve_next(&mut self, now: impl FnOnce() -> Duration) {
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
