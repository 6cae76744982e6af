//! A node's share of one of the bucket's limits on requests: a token bucket whose rate follows the
//! bucket's 503s by additive increase and multiplicative decrease (AIMD).
//!
//! What never waits takes its tokens on credit, and the queues share what is left, by weight (stride
//! scheduling). The bucket saves up about a second of its own limit, so the dip after a decrease is
//! made up during the next increase, and a fleet with work waiting uses all that the bucket gives.

use std::time::Duration;

use super::{Priority, first_cost};
use crate::Instant;
use crate::log::SLOWEST_GAP;
use crate::scheduler::tuning::bucket::*;
use crate::scheduler::{Account, FairQueue, Waiter};

pub struct Rate<T> {
    fleet_per_s: f64,
    nodes: usize,
    /// The rate, as a multiple of an equal share.
    scale: f64,
    tokens: f64,
    /// When a 503 last decreased the rate.
    decreased: Option<Instant>,
    /// Until then the rate is taken to be near the bucket's limit, and grows only slowly.
    cautious_until: Instant,
    /// Until then it takes no more than its share.
    modest_until: Instant,
    /// Until then it saves up few tokens.
    frugal_until: Instant,
    /// Until then its claims may be those of a whole fleet's restart, which need all of the bucket's limit.
    restarting_until: Instant,
    /// The gap that a failover asks of the log. It fades, since peers may still have claims waiting.
    failover_gap_s: f64,
    /// A moving average of all spending but the log's.
    others_per_s: f64,
    /// The same of the log's segments or peeks.
    log_per_s: f64,
    queues: [Queue<T>; Priority::ALL.len()],
    updated: Instant,
}

struct Queue<T> {
    waiters: FairQueue<T>,
    /// The tokens that it has had, over its weight. The queue with the lowest goes next.
    pass: f64,
    last_turn: Instant,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Next<T> {
    /// Its tokens have been taken.
    Go(T),
    Wait(Duration),
    Idle,
}

impl<T: Waiter> Rate<T> {
    pub fn new(fleet_per_s: f64, now: Instant) -> Self {
        let queue = |_| Queue { waiters: FairQueue::default(), pass: 0.0, last_turn: now };
        Self {
            fleet_per_s,
            nodes: 1,
            scale: 1.0,
            tokens: 0.0,
            decreased: None,
            cautious_until: now + CAUTIOUS_AFTER_START,
            frugal_until: now + CAUTIOUS_AFTER_START,
            modest_until: now,
            restarting_until: now,
            failover_gap_s: 0.0,
            others_per_s: 0.0,
            log_per_s: 0.0,
            queues: Priority::ALL.map(queue),
            updated: now,
        }
    }

    /// A fleet that restarts reads records while its seals read their logs, but writes no claim until
    /// the seal is over. So it may save up its share of the bucket's burst of writes, which is lost otherwise.
    pub fn of_writes(fleet_per_s: f64, now: Instant) -> Self {
        Self {
            frugal_until: now,
            restarting_until: now + RESTARTING_FOR,
            ..Self::new(fleet_per_s, now)
        }
    }

    /// Another with this fraction of its rate, and nobody waiting.
    pub(super) fn part(&self, fraction: f64) -> Self {
        Self {
            scale: (self.scale * fraction).max(LEAST_SCALE),
            tokens: self.tokens * fraction,
            others_per_s: self.others_per_s * fraction,
            log_per_s: self.log_per_s * fraction,
            modest_until: self.updated,
            queues: Self::new(self.fleet_per_s, self.updated).queues,
            ..*self
        }
    }

    /// The sum of two [parts](Self::part). It borrows no more than either did.
    pub(super) fn joined(self, other: Self) -> Self {
        Self {
            scale: (self.scale + other.scale).min(self.scale.max(other.scale).max(1.0)),
            tokens: self.tokens + other.tokens,
            others_per_s: self.others_per_s + other.others_per_s,
            log_per_s: self.log_per_s + other.log_per_s,
            ..if self.decreased > other.decreased { self } else { other }
        }
    }

    /// Empties the queues. Each waiter comes with its cost, in the order of their turns.
    pub(super) fn take_waiters(&mut self) -> Vec<(Priority, Account, u64, T)> {
        let mut taken = Vec::new();
        for (priority, queue) in Priority::ALL.into_iter().zip(&mut self.queues) {
            let mut waiters = std::mem::take(&mut queue.waiters);
            while let Some(cost) = first_cost(&mut waiters) {
                taken.extend(waiters.pop().map(|(account, it)| (priority, account, cost, it)));
            }
        }
        taken
    }

    pub fn set_nodes(&mut self, nodes: usize) {
        self.nodes = nodes.max(1);
    }

    /// Requests a second that this node can count on, without borrowing from its peers.
    pub fn share(&self) -> f64 {
        self.per_s() / self.scale.max(1.0)
    }

    /// Takes the tokens, unless the request has to [wait](Self::push) for them.
    pub fn try_take(&mut self, priority: Priority, cost: u64, now: Instant) -> bool {
        self.advance(now);
        let may_go = weight(priority).is_none()
            || self.waiting().all(|other| other > priority)
                && self.time_to_turn(priority).is_zero();
        if may_go {
            self.take(priority, cost);
        }
        may_go
    }

    /// For a request that has had its turn, or needs none.
    pub fn take_on_credit(&mut self, priority: Priority, cost: u64, now: Instant) {
        self.advance(now);
        self.take(priority, cost);
    }

    /// For a segment or a peek, which keeps to its gap and so need not ask.
    pub fn take_for_log(&mut self, now: Instant) {
        self.advance(now);
        self.add_tokens(-1.0);
        self.log_per_s += 1.0 / LOG_YIELDS_OVER_S;
    }

    /// For tokens that were taken to hold a place, when the work has paid for its own requests.
    pub fn give_back(&mut self, cost: u64) {
        self.add_tokens(cost as f64);
        self.discount(cost);
    }

    /// For requests that say nothing of the usual load, so that the log does not leave room for more like them.
    pub fn discount(&mut self, cost: u64) {
        self.others_per_s -= cost as f64 / LOG_YIELDS_OVER_S;
    }

    pub fn push(&mut self, priority: Priority, account: &Account, cost: u64, waiter: T) {
        assert!(weight(priority).is_some(), "what never waits joins no queue");
        if self.queue(priority).waiters.is_empty() {
            // An idle queue neither saves up turns nor stays in debt.
            let passes = self.waiting().map(|other| self.queue(other).pass);
            self.queues[priority as usize].pass = passes.reduce(f64::min).unwrap_or(0.0);
        }
        self.queues[priority as usize].waiters.push(account, cost, waiter);
    }

    /// For tokens that are spent on an account's behalf, outside its clients' queue. Those pay, since it
    /// is their requests that bring all other work about. But a tenant with no client waiting is within
    /// its share, and a burst of its checkpoints should not hold up its next wake.
    pub fn charge(&mut self, account: &Account, cost: u64) {
        let clients = &mut self.queues[Priority::Client as usize].waiters;
        if clients.has_tenant_waiting(&account.tenant) {
            clients.charge(account, cost);
        }
    }

    /// A waiter that may go comes with its cost.
    pub fn poll(&mut self, now: Instant) -> Next<(u64, T)> {
        self.advance(now);
        let costs = self.queues.each_mut().map(|queue| first_cost(&mut queue.waiters));
        let by_turn = self.waiting().map(|it| (self.time_to_turn(it), self.queue(it).pass, it));
        match by_turn.min_by(|a, b| a.partial_cmp(b).expect("a pass is a number")) {
            None => Next::Idle,
            Some((Duration::ZERO, _, priority)) => {
                let cost = costs[priority as usize].expect("it is waiting");
                self.take(priority, cost);
                let queue = &mut self.queues[priority as usize];
                queue.pass += cost as f64 / weight(priority).expect("it is waiting");
                Next::Go((cost, queue.waiters.pop().expect("it is waiting").1))
            }
            Some((wait, ..)) => Next::Wait(wait),
        }
    }

    pub fn handle_throttled(&mut self, now: Instant) {
        self.advance(now);
        if !self.has_decreased_within(DECREASE_EVERY) {
            // The first 503 ends what was borrowed on the chance that there was room.
            let most = if now < self.cautious_until { MOST_SCALE } else { 1.0 };
            // A restart ends with the longest queue of claims, so that gives up least.
            let lost = (1.0 - DECREASE) / hurry(self.restart_wait_s());
            self.scale = (self.scale * (1.0 - lost)).clamp(LEAST_SCALE, most);
            self.decreased = Some(self.updated);
            self.cautious_until = self.cautious_until.max(now + THROTTLED_FOR);
            self.frugal_until = self.frugal_until.max(now + THROTTLED_FOR);
        }
    }

    /// For a 503 in another range, whose requests this rate pays for too. The token comes back, or a range
    /// that refuses everything would use up the others'. Borrowing ends, since the limit may be the whole bucket's.
    pub(super) fn handle_throttled_elsewhere(&mut self, now: Instant) {
        self.modest_until = now + THROTTLED_FOR;
        self.frugal_until = self.frugal_until.max(self.modest_until);
        self.advance(now);
        self.add_tokens(1.0);
    }

    pub fn is_throttled(&mut self, now: Instant) -> bool {
        self.advance(now);
        self.has_decreased_within(THROTTLED_FOR)
    }

    /// Whether a request that only saves time would hold up no other.
    pub fn has_tokens_to_spare(&mut self, now: Instant) -> bool {
        !self.is_throttled(now)
            && self.clients_waiting() == 0
            && self.tokens >= self.most_tokens() / 4.0
    }

    /// The least time between the log's segments. The log has a reserve that no tenant can take from it, and
    /// while no client waits, what others leave. When many tenants wait, it counts as one of them.
    ///
    /// It gives up still more only to a failover that is near the bucket's limit. It then waits as long
    /// between segments as a dead node's databases wait in the queue.
    pub fn segment_gap(&mut self, now: Instant) -> Duration {
        self.advance(now);
        let part = match self.queue(Priority::Client).waiters.tenants_waiting() {
            0 => (STEADY_USE - self.others_per_s / self.share()).max(LOG_RESERVE),
            tenants => (1.0 / tenants as f64).clamp(LOG_RESERVE_IN_A_CROWD, LOG_RESERVE),
        };
        let slowest_s = SLOWEST_GAP.as_secs_f64();
        if now < self.cautious_until {
            let of_reserve = 1.0 / (self.share() * LOG_RESERVE_IN_A_FAILOVER);
            let wait_s = self.claims_wait_s().min(of_reserve).max(self.restart_wait_s());
            let of_failover = wait_s.min(FAILOVER_GAP_S);
            let of_restart = (self.restart_wait_s() * RESTART_GAP_OF_WAIT).min(slowest_s);
            self.failover_gap_s = self.failover_gap_s.max(of_failover).max(of_restart);
        }
        Duration::from_secs_f64(self.failover_gap_s.max(1.0 / (self.share() * part)).min(slowest_s))
    }

    /// The least time between [peeks](crate::peeks). They have no reserve, since segments can stand in for them.
    pub fn peek_gap(&mut self, now: Instant) -> Option<Duration> {
        let has_spare = !self.is_throttled(now)
            && self.waiting().next().is_none()
            && self.tokens >= self.most_tokens() / 2.0;
        let per_s = self.share() * PEEKS_FILL - self.others_per_s;
        (has_spare && per_s >= 1.0).then(|| Duration::from_secs_f64(1.0 / per_s))
    }

    /// Whether peeks use most of what others leave them, so that any further read would take the place of one.
    pub fn are_peeks_short(&self) -> bool {
        let left_per_s = (self.share() * PEEKS_FILL - self.others_per_s).max(1.0);
        self.log_per_s > left_per_s * PEEKS_SHORT_FROM
    }

    /// The requests in the queue that clients are waiting for.
    pub fn clients_waiting(&self) -> usize {
        [Priority::Failover, Priority::Client].map(|it| self.queue(it).waiters.len()).iter().sum()
    }

    pub fn is_waiting(&self, priority: Priority, account: &Account) -> bool {
        self.queue(priority).waiters.is_waiting(account)
    }

    fn queue(&self, priority: Priority) -> &Queue<T> {
        &self.queues[priority as usize]
    }

    fn waiting(&self) -> impl Iterator<Item = Priority> {
        Priority::ALL.into_iter().filter(|&priority| !self.queue(priority).waiters.is_empty())
    }

    fn per_s(&self) -> f64 {
        self.fleet_per_s / self.nodes as f64 * self.scale
    }

    fn claims_wait_s(&self) -> f64 {
        self.queue(Priority::Failover).waiters.len() as f64 / self.per_s()
    }

    /// The same, but zero unless the claims may be a restart's.
    fn restart_wait_s(&self) -> f64 {
        if self.updated < self.restarting_until { self.claims_wait_s() } else { 0.0 }
    }

    /// Work in the background leaves half of the tokens, so that a client who comes need not wait.
    /// Once clients wait anyway, all queues take turns.
    fn time_to_turn(&self, priority: Priority) -> Duration {
        let leaves_some = priority > Priority::Client && self.clients_waiting() == 0;
        let level = if leaves_some { self.most_tokens() / 2.0 } else { 0.0 };
        let refilled_in = Duration::from_secs_f64((level - self.tokens).max(0.0) / self.per_s());
        let starved_after = match priority {
            Priority::Failover | Priority::Client => CLIENTS_WAIT_TOKENS / self.per_s(),
            _ => STARVATION_S,
        };
        let starved_after = Duration::from_secs_f64(starved_after.min(STARVATION_S));
        refilled_in.min(self.queue(priority).last_turn + starved_after - self.updated)
    }

    fn take(&mut self, priority: Priority, cost: u64) {
        if priority == Priority::Seal {
            return;
        }
        self.add_tokens(-(cost as f64));
        self.others_per_s += cost as f64 / LOG_YIELDS_OVER_S;
        self.queues[priority as usize].last_turn = self.updated;
    }

    fn add_tokens(&mut self, tokens: f64) {
        self.tokens = (self.tokens + tokens).clamp(-self.per_s() * BURST_S, self.most_tokens());
    }

    fn most_tokens(&self) -> f64 {
        self.per_s() * if self.updated < self.frugal_until { CAUTIOUS_BURST_S } else { BURST_S }
    }

    fn has_decreased_within(&self, time: Duration) -> bool {
        self.decreased.is_some_and(|at| self.updated - at < time)
    }

    fn advance(&mut self, now: Instant) {
        let elapsed_s = (now - self.updated).as_secs_f64();
        self.updated = self.updated.max(now);
        self.add_tokens(self.per_s() * elapsed_s);
        let fade = (-elapsed_s / LOG_YIELDS_OVER_S).exp();
        (self.others_per_s, self.log_per_s) = (self.others_per_s * fade, self.log_per_s * fade);
        self.failover_gap_s = (self.failover_gap_s
            - elapsed_s * FAILOVER_GAP_S / THROTTLED_FOR.as_secs_f64())
        .max(0.0);
        let wait_s = self.clients_waiting() as f64 / self.per_s();
        let may_borrow = wait_s > 0.0 && now >= self.modest_until;
        let aim = if may_borrow { MOST_SCALE.min(self.nodes as f64) } else { 1.0 };
        if self.scale >= 1.0 && now >= self.cautious_until {
            self.scale = aim;
        } else if !self.has_decreased_within(DECREASE_EVERY) {
            // All nodes meet the same 503s, so their rates go as their increases. One whose clients wait
            // longer hurries, and a fleet's queues run out together.
            let step = INCREASE_PER_S * self.scale.min(1.0).sqrt() * hurry(wait_s) * elapsed_s;
            self.scale = aim.min(self.scale + step);
        }
    }
}

fn hurry(wait_s: f64) -> f64 {
    (wait_s / HURRIED_AT_S).clamp(1.0, MOST_SCALE)
}

#[cfg(test)]
mod tests;
