//! Lines of work that one task begins, piece after piece, for the tasks that it belongs to.

use std::collections::VecDeque;
use std::hash::Hash;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{Either, Ready, ready};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::runtime::tasks::Tasks;
use crate::world::BoxFuture;

/// A key has a line for exactly as long as some task serves it. Each piece of work is begun with a `P`.
pub(crate) struct Lines<K, P>(Mutex<FxHashMap<K, VecDeque<Weak<Slot<P>>>>>);

/// Whoever empties it decides whether the work begins.
type Slot<P> = Mutex<Option<Begin<P>>>;
/// Runs the work until it ends or first waits.
type Begin<P> = Box<dyn FnOnce(P) + Send>;
/// Work that has ended, or the rest of it.
pub(crate) type Begun<T> = Either<Ready<T>, BoxFuture<'static, T>>;

/// Dropping it drops the work, at once or at its first wait.
pub(crate) struct InLine<P, T> {
    slot: Arc<Slot<P>>,
    begun: oneshot::Receiver<Begun<T>>,
    /// If so, its owner must start a task that calls [`Lines::next`] until there is none.
    pub is_in_a_new_line: bool,
}

impl<K, P> Default for Lines<K, P> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Clone + Eq + Hash, P> Lines<K, P> {
    pub fn has(&self, key: &K) -> bool {
        self.0.lock().contains_key(key)
    }

    pub fn join<T: Send + 'static>(
        &self,
        key: &K,
        work: impl FnOnce(P) -> BoxFuture<'static, T> + Send + 'static,
    ) -> InLine<P, T> {
        let (hand_back, begun) = oneshot::channel();
        let begin = move |given| {
            let mut work = work(given);
            let ended = (&mut work).now_or_never();
            drop(hand_back.send(ended.map_or(Either::Right(work), |it| Either::Left(ready(it)))));
        };
        let slot = Arc::new(Slot::new(Some(Box::new(begin))));
        let mut lines = self.0.lock();
        let is_in_a_new_line = !lines.contains_key(key);
        let line = lines.entry(key.clone()).or_default();
        // The oldest give up first, so this keeps a line about as long as those who still wait.
        while line.pop_front_if(|slot| slot.strong_count() == 0).is_some() {}
        line.push_back(Arc::downgrade(&slot));
        InLine { slot, begun, is_in_a_new_line }
    }

    /// `None` ends the line.
    pub fn next(&self, key: &K) -> Option<Begin<P>> {
        let mut lines = self.0.lock();
        let line = lines.get_mut(key).expect("only the task that serves a line ends it");
        let next =
            std::iter::from_fn(|| line.pop_front()).find_map(|it| it.upgrade()?.lock().take());
        if next.is_none() {
            lines.remove(key);
        }
        next
    }
}

impl<P, T> InLine<P, T> {
    /// `None` if it has not begun within `limit`, and then it never will.
    pub async fn begun(mut self, tasks: &Tasks, limit: Duration) -> Option<Begun<T>> {
        if let Some(begun) = tasks.within(limit, &mut self.begun).await {
            return begun.ok();
        }
        let unbegun = self.slot.lock().take();
        drop(unbegun);
        self.begun.await.ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_begins_in_order_unless_its_task_has_left_and_what_must_wait_goes_back() {
        let (lines, (go_on, gate)) = (Lines::<char, u32>::default(), oneshot::channel());
        let quick = || lines.join(&'a', |given| ready(given).boxed());
        let (first, gone) = (quick(), quick());
        let slow =
            lines.join(&'a', |given| gate.map(move |more| given + more.unwrap_or(0)).boxed());
        assert!(first.is_in_a_new_line && !slow.is_in_a_new_line);
        drop(gone);
        std::iter::from_fn(|| lines.next(&'a')).zip(1..).for_each(|(begin, given)| begin(given));
        assert!(!lines.has(&'a'));
        let [first, mut slow] = [first, slow].map(|it| it.begun.now_or_never().unwrap().unwrap());
        assert_eq!((first.now_or_never(), (&mut slow).now_or_never()), (Some(1), None));
        go_on.send(10).unwrap();
        assert_eq!(slow.now_or_never(), Some(12));
    }
}
