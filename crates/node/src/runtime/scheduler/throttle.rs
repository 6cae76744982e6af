//! Runs the [`Window`] that a node keeps for each owner, itself included.

use std::convert::Infallible;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use roost_protocol::scheduler::Account;
use roost_protocol::scheduler::cpu::{Feedback, Window};
use roost_protocol::scheduler::tuning::cpu::LONGEST_WAIT;

use super::handoff::Handoff;
use crate::runtime::tasks::Tasks;
use crate::world::Instant;

#[derive(Default)]
pub(crate) struct Throttle(Mutex<Window<Handoff<Place>>>);

/// For one call in the window. Dropping it frees it.
pub(crate) struct Place {
    throttle: Arc<Throttle>,
    tasks: Tasks,
}

impl Throttle {
    pub fn holds_back(&self, account: &Account, now: Instant) -> bool {
        self.0.lock().is_throttled(account, now)
    }

    pub async fn place(self: &Arc<Self>, tasks: &Tasks, account: &Account) -> Place {
        let (handoff, queued) = Handoff::new();
        {
            let mut window = self.0.lock();
            window.push(account, handoff, tasks.now());
            self.give_places(tasks, window);
        }
        queued.await.expect("a waiter is dropped only once it is gone")
    }

    pub fn note(
        self: &Arc<Self>,
        tasks: &Tasks,
        account: &Account,
        feedback: Feedback,
        had_a_place: bool,
    ) {
        let mut window = self.0.lock();
        window.handle_feedback(account, feedback, had_a_place, tasks.now());
        self.give_places(tasks, window);
    }

    fn give_places(
        self: &Arc<Self>,
        tasks: &Tasks,
        mut window: MutexGuard<'_, Window<Handoff<Place>>>,
    ) {
        let now = tasks.now();
        let due: Vec<_> = std::iter::from_fn(|| window.next_place(now)).collect();
        drop(window);
        for handoff in due {
            handoff.give(Place { throttle: self.clone(), tasks: tasks.clone() });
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
        let mut window = self.throttle.0.lock();
        window.handle_place_freed();
        self.throttle.give_places(&self.tasks, window);
    }
}
