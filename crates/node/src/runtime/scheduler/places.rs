//! A semaphore that serves the newest first once it has fallen behind.

use std::collections::VecDeque;
use std::time::Duration;

use futures::channel::oneshot;
use parking_lot::Mutex;

use crate::runtime::tasks::Tasks;
use crate::world::Instant;

/// Clients give up after a few seconds. If a long queue were served in order, each request would
/// get its turn just as its client left, and none would be answered.
const STALE: Duration = Duration::from_secs(1);

pub(crate) struct Places(Mutex<Queue>);

struct Queue {
    /// Zero while anyone waits.
    free: usize,
    /// In order of arrival. Those that have given up stay until they are first or last.
    waiting: VecDeque<(Instant, oneshot::Sender<()>)>,
}

impl Queue {
    fn longest_wait(&mut self, now: Instant) -> Option<Duration> {
        self.forget_the_gone();
        self.waiting.front().map(|&(since, _)| now - since)
    }

    fn join(&mut self, now: Instant) -> oneshot::Receiver<()> {
        self.forget_the_gone();
        let (hand, handed) = oneshot::channel();
        self.waiting.push_back((now, hand));
        handed
    }

    fn add(&mut self, mut count: usize, now: impl Fn() -> Instant) {
        while count > 0 && !self.waiting.is_empty() {
            let is_behind = self.longest_wait(now()) > Some(STALE);
            let next = if is_behind { self.waiting.pop_back() } else { self.waiting.pop_front() };
            count -= usize::from(next.is_some_and(|(_, waiter)| waiter.send(()).is_ok()));
        }
        self.free += count;
    }

    fn forget_the_gone(&mut self) {
        while self.waiting.pop_front_if(|(_, waiter)| waiter.is_canceled()).is_some() {}
    }
}

/// Dropping it gives it back.
pub(crate) struct Place<'a> {
    places: &'a Places,
    tasks: &'a Tasks,
}

/// Gives back a place that is handed to it just as it gives up.
struct Waiter<'a> {
    places: &'a Places,
    tasks: &'a Tasks,
    handed: oneshot::Receiver<()>,
}

impl Places {
    pub fn new(count: usize) -> Self {
        Self(Mutex::new(Queue { free: count, waiting: VecDeque::new() }))
    }

    pub async fn take<'a>(&'a self, tasks: &'a Tasks) -> Place<'a> {
        if let Some(handed) = self.take_or_join(tasks) {
            let mut waiter = Waiter { places: self, tasks, handed };
            (&mut waiter.handed).await.expect("a waiter is dropped only once it has given up");
        }
        Place { places: self, tasks }
    }

    pub fn add(&self, count: usize, tasks: &Tasks) {
        self.0.lock().add(count, || tasks.now());
    }

    /// `None` if nobody waits.
    pub fn longest_wait(&self, now: Instant) -> Option<Duration> {
        self.0.lock().longest_wait(now)
    }

    fn take_or_join(&self, tasks: &Tasks) -> Option<oneshot::Receiver<()>> {
        let mut queue = self.0.lock();
        if queue.free > 0 {
            queue.free -= 1;
            return None;
        }
        Some(queue.join(tasks.now()))
    }
}

impl Place<'_> {
    /// There is one place fewer, until it is [added](Places::add) again.
    pub fn keep(self) {
        std::mem::forget(self);
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.places.add(1, self.tasks);
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.handed.close();
        if self.handed.try_recv() == Ok(Some(())) {
            self.places.add(1, self.tasks);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Instant {
        Instant::from_origin(Duration::from_millis(ms))
    }

    /// Waiters come at these times. Returns the one that is served at `now`.
    fn served(arrivals: &[u64], gave_up: &[u64], now: u64) -> Option<u64> {
        let mut queue = Queue { free: 0, waiting: VecDeque::new() };
        let mut waiters: Vec<_> = arrivals.iter().map(|&ms| (ms, queue.join(at(ms)))).collect();
        waiters.retain(|(ms, _)| !gave_up.contains(ms));
        queue.add(1, || at(now));
        let mut handed =
            waiters.iter_mut().filter_map(|(ms, end)| end.try_recv().ok()?.map(|()| *ms));
        let served = handed.next();
        assert_eq!((handed.next(), queue.free), (None, usize::from(served.is_none())));
        served
    }

    #[test]
    fn a_short_queue_is_served_in_order_and_a_long_one_from_its_end() {
        assert_eq!(served(&[0, 500, 900], &[], 950), Some(0));
        assert_eq!(served(&[0, 500, 900], &[], 1_050), Some(900));
    }

    #[test]
    fn those_that_have_given_up_take_no_place_and_make_no_queue_long() {
        assert_eq!(served(&[0, 500, 900], &[0], 1_050), Some(500));
        assert_eq!(served(&[0, 500, 900], &[900], 1_050), Some(500));
        assert_eq!(served(&[0, 500], &[0, 500], 1_050), None);
    }
}
