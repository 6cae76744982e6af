//! Whose slow SQL runs next on the offload threads.
//!
//! The system would share the processors equally between threads, so a tenant with 200 slow queries
//! would get 200 shares, and crowd out the request threads too. So only as many slices run at once
//! as there are request threads, and the rest wait here, in fair order.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::Instant;
use crate::scheduler::Account;
use crate::scheduler::backlog::{Backlog, End, Waiter};
use crate::scheduler::tuning::cpu::{OFFLOAD_THREADS, OFFLOADED_SLICE_STUCK, SMALLEST_SLICE};

pub struct OffloadQueue<W> {
    backlog: Backlog<W>,
    at_once: usize,
    /// When each began. Later ones have higher numbers.
    running: BTreeMap<SliceId, Instant>,
    last_id: SliceId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SliceId(u64);

impl<W: Waiter> OffloadQueue<W> {
    pub fn new(at_once: usize) -> Self {
        Self { backlog: Backlog::default(), at_once, running: BTreeMap::new(), last_id: SliceId(0) }
    }

    pub fn push(&mut self, account: &Account, slice: W) {
        self.backlog.push(account, End::Back, slice);
    }

    /// What may begin now. Call it after any change, and as time passes, until it is `None`.
    pub fn next_turn(&mut self, now: Instant) -> Option<(SliceId, Account, W)> {
        let newest_first = self.running.values().rev();
        let in_time = newest_first.take_while(|&&began| now - began < OFFLOADED_SLICE_STUCK);
        if in_time.count() >= self.at_once || self.running.len() >= OFFLOAD_THREADS {
            return None;
        }
        let (account, slice) = self.backlog.pop(|_| End::Front)?;
        self.backlog.charge(&account, SMALLEST_SLICE);
        self.last_id.0 += 1;
        self.running.insert(self.last_id, now);
        Some((self.last_id, account, slice))
    }

    pub fn handle_ran(&mut self, id: SliceId, account: &Account, took: Duration) {
        self.running.remove(&id).expect("a slice ends once");
        self.backlog.charge(account, took);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scheduler::backlog::tests::account;
    use crate::scheduler::tuning::cpu::OFFLOADED_SLICE;

    #[test]
    fn a_tenant_with_many_slow_queries_gets_one_share() {
        let (mut queue, now) = (OffloadQueue::new(1), Instant::default());
        (0..200).for_each(|n| queue.push(&account("many", n), 'm'));
        queue.push(&account("one", 0), 'o');
        let mut ones = 0;
        for _ in 0..100 {
            let (id, account, slice) = queue.next_turn(now).unwrap();
            assert!(queue.next_turn(now).is_none());
            queue.handle_ran(id, &account, OFFLOADED_SLICE);
            queue.push(&account, slice);
            ones += usize::from(slice == 'o');
        }
        assert_eq!(ones, 50);
    }

    #[test]
    fn a_slice_that_never_pauses_holds_up_the_next_only_for_a_while() {
        let (mut queue, now) = (OffloadQueue::new(1), Instant::default());
        "ab".chars().for_each(|slice| queue.push(&account("t", slice), slice));
        assert!(queue.next_turn(now).is_some());
        assert!(queue.next_turn(now + OFFLOADED_SLICE).is_none());
        assert!(queue.next_turn(now + OFFLOADED_SLICE_STUCK).is_some());
    }
}
