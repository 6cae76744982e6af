//! Whose SQL runs next on the request threads.
//!
//! The threads belong to an async runtime, whose own queue is served in order and holds everything:
//! replies, pings, and the news that a client has gone. A backlog must not stand there, where it
//! would be neither fair nor short. So SQL runs in slices, and the slices have a *budget* of time.
//! What they spend is *refunded* by a task that first goes to the back of the runtime's queue.
//! That queue therefore never holds more than one budget of SQL, and the rest waits here.
//!
//! Nothing is measured against a clock or a rate. Threads with nothing else to do refund at once,
//! so SQL gets all the time that is left, and while the budget lasts nothing waits here at all.

use std::time::Duration;

use crate::Instant;
use crate::scheduler::Account;
use crate::scheduler::backlog::{Backlog, End, Waiter};
use crate::scheduler::tuning::cpu::{
    BUDGET_PER_THREAD, BURST, CROWD, SLICE, SMALLEST_SLICE, TARGET_WAIT,
};

const _: () = assert!(SLICE.as_nanos() < BUDGET_PER_THREAD.as_nanos(), "or none would be sent");

pub struct CpuQueue<W> {
    backlog: Backlog<Slice<W>>,
    budget: Duration,
    /// Reserved for turns that have been given, or spent and not yet refunded.
    committed: Duration,
    /// The part of that for which no refund is on its way.
    unclaimed: Duration,
    /// Spent out of turn, since the last turn was given.
    overdrawn: Duration,
    /// When the backlog was last counted, and how many of that number have yet to be served.
    lap: Option<(Instant, usize)>,
}

struct Slice<W> {
    waiter: W,
    expected: Duration,
}

impl<W: Waiter> Waiter for Slice<W> {
    fn is_gone(&self) -> bool {
        self.waiter.is_gone()
    }
}

impl<W: Waiter> CpuQueue<W> {
    pub fn new(threads: usize) -> Self {
        Self::with_budget(BUDGET_PER_THREAD * threads as u32)
    }

    /// For other work than SQL.
    pub fn with_budget(budget: Duration) -> Self {
        Self {
            backlog: Backlog::with_credit(BURST),
            budget,
            committed: Duration::ZERO,
            unclaimed: Duration::ZERO,
            overdrawn: Duration::ZERO,
            lap: None,
        }
    }

    /// If so, a slice may run at once with nothing reserved.
    pub fn is_free(&self) -> bool {
        self.backlog.is_empty() && self.committed < self.budget
    }

    /// How many slices wait, and of how many tenants.
    pub fn waiting(&self) -> (usize, usize) {
        (self.backlog.len(), self.backlog.tenants())
    }

    /// Whether a [`CROWD`] waits, and its queue takes over [`TARGET_WAIT`] to turn over. Ask after any change.
    pub fn is_crowded(&mut self, now: impl Fn() -> Instant) -> bool {
        if self.backlog.tenants() < CROWD {
            self.lap = None;
            return false;
        }
        self.lap.take_if(|(_, turns_left)| *turns_left == 0);
        let (began, _) = *self.lap.get_or_insert_with(|| (now(), self.backlog.len()));
        now() - began > TARGET_WAIT
    }

    /// If so, a request that has been waiting for something else may go on at once, and is charged
    /// afterwards. Writers hand their turn to each other, and a busy database would get little
    /// done if each had to queue while it held that.
    ///
    /// But a long line of them must let those that are queued have a turn.
    pub fn allows_overdraft(&self) -> bool {
        self.committed < 2 * self.budget
            && (self.backlog.is_empty() || self.overdrawn < self.budget)
    }

    /// Work that has begun goes to the front of its account's line: it holds memory, and perhaps
    /// the writer's turn.
    pub fn push(&mut self, account: &Account, end: End, expected: Duration, waiter: W) {
        let expected = expected.clamp(SMALLEST_SLICE, SLICE);
        self.backlog.push(account, end, Slice { waiter, expected });
    }

    /// Who has a turn now, and the time reserved for it. Call it after any change, until it is `None`.
    pub fn next_turn(&mut self) -> Option<(W, Duration)> {
        if self.committed >= self.budget {
            return None;
        }
        let (account, Slice { waiter, expected }) = self.backlog.pop()?;
        self.backlog.charge(&account, expected);
        self.committed += expected;
        self.overdrawn = Duration::ZERO;
        self.lap = self.lap.map(|(began, turns_left)| (began, turns_left.saturating_sub(1)));
        Some((waiter, expected))
    }

    /// Returns a refund, if one is due, to be sent through the runtime's queue.
    #[must_use]
    pub fn handle_ran(
        &mut self,
        account: &Account,
        reserved: Duration,
        took: Duration,
    ) -> Option<Duration> {
        let took = took.max(SMALLEST_SLICE);
        self.backlog.charge(account, took.saturating_sub(reserved));
        self.committed = self.committed + took - reserved;
        self.unclaimed += took;
        if reserved.is_zero() && !self.backlog.is_empty() {
            self.overdrawn += took;
        }
        (self.unclaimed >= SLICE).then(|| std::mem::take(&mut self.unclaimed))
    }

    /// Also for the reservation of a turn that was not used.
    pub fn handle_refund(&mut self, time: Duration) {
        self.committed -= time;
        assert!(self.committed >= self.unclaimed, "nothing is refunded twice");
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scheduler::backlog::tests::account;

    const SMALL: Duration = Duration::from_micros(100);

    fn turns(queue: &mut CpuQueue<char>) -> String {
        std::iter::from_fn(|| Some(queue.next_turn()?.0)).collect()
    }

    #[test]
    fn nothing_waits_until_the_budget_is_spent_and_a_refund_frees_it_again() {
        let mut queue = CpuQueue::<char>::new(1);
        let mut refunds = Vec::new();
        while queue.is_free() {
            refunds.extend(queue.handle_ran(&account("t", 0), Duration::ZERO, SMALL));
        }
        assert!(refunds.iter().sum::<Duration>() > BUDGET_PER_THREAD - SLICE);
        queue.handle_refund(refunds[0]);
        assert!(queue.is_free());
    }

    #[test]
    fn a_small_request_waits_for_none_of_the_slices_that_a_busy_tenant_has_queued() {
        let mut queue = CpuQueue::new(1);
        (0..200).for_each(|n| queue.push(&account("runaway", n), End::Front, SLICE, 'r'));
        assert_eq!(turns(&mut queue), "rrr");
        queue.push(&account("calm", 0), End::Back, SMALL, 'c');
        queue.handle_refund(SLICE);
        assert_eq!(turns(&mut queue), "cr");
    }

    #[test]
    fn work_that_has_begun_goes_before_its_databases_new_work() {
        let mut queue = CpuQueue::new(1);
        queue.push(&account("t", 0), End::Back, SMALL, 'n');
        queue.push(&account("t", 0), End::Front, SMALL, 'b');
        assert_eq!(turns(&mut queue), "bn");
    }
}
