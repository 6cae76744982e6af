//! A list for the waits that every request begins and hardly any sees end: for its deadline, or its term's end.
//!
//! Joining and leaving are cheap, and waking visits everyone. The usual lists are the other way round.
//! They have one lock, and are linked through their waiters, whose memory has long left the cache.

use std::ptr;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::Waker;

use parking_lot::Mutex;
use slab::Slab;

/// Each thread joins one of these, which it seldom has to share.
const SHARDS: usize = 32;

static THREADS: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static OWN_SHARD: usize = THREADS.fetch_add(1, Relaxed) % SHARDS;
}

/// Each waiter has a `T`, which says what it waits for.
pub struct Waiters<T>([Shard<T>; SHARDS]);

/// On a cache line of its own. A waiter that has been woken has no waker.
#[repr(align(64))]
struct Shard<T>(Mutex<Slab<(T, Option<Waker>)>>);

/// One task's place in the list, once it has joined. Dropping it leaves.
pub struct Waiting<'a, T> {
    waiters: &'a Waiters<T>,
    place: Option<(&'a Shard<T>, usize)>,
    /// The addresses in the waker that the list has.
    waker: [usize; 2],
}

impl<T> Default for Waiters<T> {
    fn default() -> Self {
        Self([const { Shard(Mutex::new(Slab::new())) }; SHARDS])
    }
}

impl<T> Waiters<T> {
    pub fn waiting(&self) -> Waiting<'_, T> {
        Waiting { waiters: self, place: None, waker: [0; 2] }
    }

    /// Each waiter is woken only once, so what it waits for must stay so.
    pub fn wake(&self, is_due: impl Fn(&T) -> bool) {
        for Shard(shard) in &self.0 {
            let mut shard = shard.lock();
            let due = shard.iter_mut().filter(|(_, (wanted, _))| is_due(wanted));
            let wakers = Vec::from_iter(due.filter_map(|(_, (_, waker))| waker.take()));
            if shard.len() < shard.capacity() / 16 {
                shard.shrink_to_fit();
            }
            drop(shard);
            wakers.into_iter().for_each(Waker::wake);
        }
    }
}

impl<T> Waiting<'_, T> {
    /// It costs nothing if the list has this waker already. Afterwards, look whether the wait is over.
    pub fn join(&mut self, wanted: T, waker: &Waker) {
        let addresses = [waker.data().addr(), ptr::from_ref(waker.vtable()).addr()];
        if self.waker != addresses {
            let shard = &self.waiters.0[own_shard()];
            let place = Some((shard, shard.0.lock().insert((wanted, Some(waker.clone())))));
            *self = Self { waiters: self.waiters, place, waker: addresses };
        }
    }
}

// Never inlined, or a fiber could keep one thread's address for use on the next.
#[inline(never)]
fn own_shard() -> usize {
    OWN_SHARD.with(|shard| *shard)
}

impl<T> Drop for Waiting<'_, T> {
    fn drop(&mut self) {
        // The waker may own a task, so it is dropped outside the lock.
        let left = self.place.map(|(shard, key)| shard.0.lock().remove(key));
        drop(left);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::task::Wake;

    use super::*;

    #[derive(Default)]
    struct Count(AtomicUsize);

    impl Wake for Count {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, Relaxed);
        }
    }

    #[test]
    fn only_the_latest_waker_of_a_waiter_that_is_due_and_still_there_is_woken() {
        let (waiters, counts) = (Waiters::default(), [(); 4].map(|()| Arc::new(Count::default())));
        let [former, latest, not_due, gone] = counts.clone().map(Waker::from);
        let [mut moved, mut patient, mut leaving] = [(); 3].map(|()| waiters.waiting());
        moved.join(1, &former);
        moved.join(1, &latest);
        moved.join(1, &latest);
        patient.join(2, &not_due);
        leaving.join(1, &gone);
        drop(leaving);
        (0..2).for_each(|_| waiters.wake(|&wanted| wanted == 1));
        assert_eq!(counts.map(|count| count.0.load(Relaxed)), [0, 1, 0, 0]);
    }
}
