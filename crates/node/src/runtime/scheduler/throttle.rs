//! Runs the [`Windows`] that a node keeps for each owner, itself included.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::select;
use parking_lot::{Mutex, MutexGuard};
use roost_protocol::scheduler::Account;
use roost_protocol::scheduler::cpu::{Class, Feedback, Windows};
use roost_protocol::scheduler::tuning::cpu::LONGEST_WAIT;

use super::handoff::Handoff;
use crate::runtime::tasks::Tasks;
use crate::world::Instant;

#[derive(Default)]
pub(crate) struct Throttle(Mutex<Windows<Handoff<Place>>>);

/// For one call in a window. Dropping it frees it.
pub(crate) struct Place {
    pub class: Class,
    throttle: Arc<Throttle>,
    tasks: Tasks,
}

impl Throttle {
    pub fn class_of(&self, account: &Account, now: Instant) -> Option<Class> {
        self.0.lock().class_of(account, now)
    }

    pub fn is_owner_busy(&self, now: Instant) -> bool {
        self.0.lock().is_owner_busy(now)
    }

    /// `None` if there is none within the `longest` wait. The call counts as patient after `patient_in`.
    pub async fn place(
        self: &Arc<Self>,
        tasks: &Tasks,
        class: Class,
        account: &Account,
        patient_in: Duration,
        longest: Duration,
    ) -> Option<Place> {
        let queue = |is_patient| {
            let (handoff, queued) = Handoff::new();
            let mut windows = self.0.lock();
            match is_patient {
                true => windows.push_patient(class, account, handoff),
                false => windows.push(class, account, handoff, tasks.now()),
            }
            self.give_places(tasks, windows);
            queued
        };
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
        place: Option<Class>,
    ) {
        let mut windows = self.0.lock();
        windows.handle_feedback(account, feedback, place, tasks.now());
        self.give_places(tasks, windows);
    }

    fn give_places(
        self: &Arc<Self>,
        tasks: &Tasks,
        mut windows: MutexGuard<'_, Windows<Handoff<Place>>>,
    ) {
        let now = tasks.now();
        let due: Vec<_> = std::iter::from_fn(|| windows.next_place(now)).collect();
        drop(windows);
        for (handoff, class) in due {
            handoff.give(Place { class, throttle: self.clone(), tasks: tasks.clone() });
        }
    }
}

impl Place {
    /// Keeps the place for as long as its call could be waiting at the owner. A call that takes
    /// longer is running, or waits for something else, and must not shut out other accounts.
    pub async fn keep(place: Option<Self>) -> Infallible {
        if let Some(place) = place {
            place.tasks.sleep(LONGEST_WAIT).await;
        }
        std::future::pending().await
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut windows = self.throttle.0.lock();
        windows.handle_place_freed(self.class);
        self.throttle.give_places(&self.tasks, windows);
    }
}
