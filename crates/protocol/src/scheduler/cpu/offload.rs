//! Whose slow SQL runs next on the offload threads.
//!
//! The system would share the processors equally between threads, so a tenant with 200 slow queries
//! would get 200 shares, and crowd out the request threads too. So only as many slices run at once
//! as there are request threads, and the rest wait here, in fair order.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use roost_format::Tenant;

use crate::Instant;
use crate::scheduler::Account;
use crate::scheduler::backlog::{Backlog, End, Waiter};
use crate::scheduler::tuning::cpu::{
    OFFLOAD_THREADS, OFFLOAD_THREADS_PER_TENANT, OFFLOADED_SLICE_STUCK, SMALLEST_SLICE,
};

pub struct OffloadQueue<W> {
    backlog: Backlog<W>,
    at_once: usize,
    /// When each began. Later ones have higher numbers.
    running: BTreeMap<SliceId, Instant>,
    last_id: SliceId,
    /// Those that have a slice running, or held back.
    tenants: BTreeMap<Tenant, Share<W>>,
}

struct Share<W> {
    running: usize,
    /// Their turn came while the tenant had all its threads. One goes back in line as each slice ends.
    held_back: VecDeque<(Account, W)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SliceId(u64);

impl<W: Waiter> OffloadQueue<W> {
    pub fn new(at_once: usize) -> Self {
        let (backlog, running, tenants) = Default::default();
        Self { backlog, at_once, running, last_id: SliceId(0), tenants }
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
        let (account, slice) = self.next_within_its_share()?;
        self.backlog.charge(&account, SMALLEST_SLICE);
        self.last_id.0 += 1;
        self.running.insert(self.last_id, now);
        Some((self.last_id, account, slice))
    }

    fn next_within_its_share(&mut self) -> Option<(Account, W)> {
        loop {
            let (account, slice) = self.backlog.pop()?;
            let unused = || Share { running: 0, held_back: VecDeque::new() };
            let share = self.tenants.entry(account.tenant.clone()).or_insert_with(unused);
            if share.running < OFFLOAD_THREADS_PER_TENANT.max(self.at_once) {
                share.running += 1;
                return Some((account, slice));
            }
            share.held_back.push_back((account, slice));
        }
    }

    pub fn handle_ran(&mut self, id: SliceId, account: &Account, took: Duration) {
        self.running.remove(&id).expect("a slice ends once");
        self.backlog.charge(account, took);
        let share = self.tenants.get_mut(&account.tenant).expect("it had a slice running");
        share.running -= 1;
        if let Some((account, slice)) = share.held_back.pop_front() {
            self.backlog.push(&account, End::Front, slice);
        }
        if share.running == 0 && share.held_back.is_empty() {
            self.tenants.remove(&account.tenant);
        }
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
    fn a_tenant_whose_slices_are_stuck_leaves_threads_for_the_others() {
        let (mut queue, mut now) = (OffloadQueue::new(1), Instant::default());
        (0..2 * OFFLOAD_THREADS).for_each(|n| queue.push(&account("stuck", n), 's'));
        let mut begin = |queue: &mut OffloadQueue<char>| {
            now = now + OFFLOADED_SLICE_STUCK;
            queue.next_turn(now)
        };
        let mut stuck = Vec::from_iter(std::iter::from_fn(|| begin(&mut queue)));
        queue.push(&account("calm", 0), 'c');
        assert_eq!(begin(&mut queue).map(|(_, _, slice)| slice), Some('c'));

        let mut ended = 0;
        while let Some((id, account, _)) = stuck.pop() {
            queue.handle_ran(id, &account, OFFLOADED_SLICE_STUCK);
            ended += 1;
            stuck.extend(begin(&mut queue));
        }
        assert_eq!(ended, 2 * OFFLOAD_THREADS);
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
