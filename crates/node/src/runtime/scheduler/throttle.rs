//! Runs the [`Windows`] that a node keeps for each owner, itself included.

use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::select;
use parking_lot::{Mutex, MutexGuard};
use roost_protocol::scheduler::Account;
use roost_protocol::scheduler::cpu::{Feedback, Lane, Windows};
use roost_protocol::scheduler::tuning::cpu::LONGEST_WAIT;

use super::handoff::Handoff;
use crate::runtime::tasks::Tasks;
use crate::world::Instant;

#[derive(Default)]
pub(crate) struct Throttle(Mutex<Windows<Handoff<Place>>>);

/// For one call in a window. Dropping it frees it.
pub(crate) struct Place {
    pub lane: Lane,
    throttle: Arc<Throttle>,
    tasks: Tasks,
    given: Instant,
}

/// A call's turn at a [`Place`]. Dropping it leaves the queue.
pub(crate) type Queued = oneshot::Receiver<Place>;

impl Throttle {
    pub fn narrowed_lane(&self, account: &Account, is_retry: bool, now: Instant) -> Option<Lane> {
        if is_retry { Some(Lane::Retry) } else { self.0.lock().narrowed_lane(account, now) }
    }

    pub fn holds_its_part(&self, lane: Lane, account: &Account, room: usize) -> bool {
        self.0.lock().holds_its_part(lane, account, room)
    }

    pub fn join(
        self: &Arc<Self>,
        tasks: &Tasks,
        lane: Lane,
        account: &Account,
        is_patient: bool,
    ) -> Queued {
        let (handoff, queued) = Handoff::new();
        let mut windows = self.0.lock();
        match is_patient {
            true => windows.push_patient(lane, account, handoff, tasks.now()),
            false => windows.push(lane, account, handoff, tasks.now()),
        }
        self.give_places(tasks, windows);
        queued
    }

    pub fn note_fleet_size(&self, nodes: usize) {
        self.0.lock().handle_fleet_size(nodes);
    }

    pub fn is_owner_busy(&self, now: Instant) -> bool {
        self.0.lock().is_owner_busy(now)
    }

    /// `None` if there is none within the `longest` wait. The call counts as patient after `patient_in`.
    pub async fn place(
        self: &Arc<Self>,
        tasks: &Tasks,
        lane: Lane,
        account: &Account,
        patient_in: Duration,
        longest: Duration,
    ) -> Option<Place> {
        let queue = |is_patient| self.join(tasks, lane, account, is_patient);
        let (mut queued, at_first) = (queue(false), patient_in.min(longest));
        let place = match tasks.within(at_first, &mut queued).await {
            Some(place) => place,
            None => {
                let either = tasks.within(longest - at_first, select(queued, queue(true)));
                either.await?.factor_first().0
            }
        };
        Some(place.expect("a waiter is dropped only once it is gone"))
    }

    pub fn note(
        self: &Arc<Self>,
        tasks: &Tasks,
        account: &Account,
        feedback: Feedback,
        place: Option<Lane>,
    ) {
        let mut windows = self.0.lock();
        windows.handle_feedback(account, feedback, place, tasks.now());
        self.give_places(tasks, windows);
    }

    pub fn note_stall(&self, place: Option<Lane>, now: Instant) {
        self.0.lock().handle_stall(place, now);
    }

    pub fn is_stalled(&self, now: Instant) -> bool {
        self.0.lock().is_stalled(now)
    }

    pub fn note_abandoned(
        &self,
        account: &Account,
        place: Option<Lane>,
        began: Instant,
        now: Instant,
    ) {
        self.0.lock().handle_abandoned(account, place, began, now);
    }

    fn give_places(
        self: &Arc<Self>,
        tasks: &Tasks,
        mut windows: MutexGuard<'_, Windows<Handoff<Place>>>,
    ) {
        let now = tasks.now();
        let due: Vec<_> = std::iter::from_fn(|| windows.next_place(now)).collect();
        drop(windows);
        for (handoff, lane) in due {
            let (throttle, tasks) = (self.clone(), tasks.clone());
            handoff.give(Place { lane, throttle, tasks, given: now });
        }
    }
}

impl Place {
    pub fn is_in(&self, throttle: &Arc<Throttle>) -> bool {
        Arc::ptr_eq(&self.throttle, throttle)
    }

    /// Keeps the place for as long as `call` could be waiting at the owner. A call that takes
    /// longer is running, or waits for something else, and must not shut out other accounts.
    pub async fn keep_for<C: Future>(place: &mut Option<Self>, mut call: Pin<&mut C>) -> C::Output {
        if let Some(Self { tasks, .. }) = place
            && let Some(output) = tasks.within(LONGEST_WAIT, &mut call).await
        {
            return output;
        }
        *place = None;
        call.await
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut windows = self.throttle.0.lock();
        windows.handle_round_trip(self.lane, self.tasks.now() - self.given);
        windows.handle_place_freed(self.lane);
        self.throttle.give_places(&self.tasks, windows);
    }
}
