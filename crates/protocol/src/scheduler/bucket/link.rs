//! The link to the bucket: how it has been doing, and how much a node may have in flight on it.
//!
//! Transfers share a link about evenly, so each one in flight slows the log's segments and all the
//! others. They are limited by a *congestion window* that follows delay, as in TCP Vegas. A request
//! is *late* if it takes longer than a slow round trip and its bytes at a tolerable speed. One in ten
//! is late by chance, and on a full link all are. Late requests close the window, and timely ones
//! open it for as long as it holds someone back.
//!
//! Each priority has a queue for each size of request, and each queue may have a window's worth in
//! flight. So nothing waits for transfers that are larger or less pressing than itself, which cannot be
//! called back, and may hang. When the queues fill the link together, the window closes for all.

use std::time::Duration;

use super::{Priority, first_cost};
use crate::Instant;
use crate::health::ALLOWED;
use crate::scheduler::tuning::bucket::*;
use crate::scheduler::{Account, FairQueue, Waiter};

pub struct Link<T> {
    window_bytes: f64,
    /// A running estimate of a high quantile. Each sample moves it by a small fixed factor, so that
    /// a stall of any length counts as one slow request.
    round_trip_s: f64,
    /// A moving geometric mean, of one transfer among however many share the link. `None` until there
    /// has been a large one.
    bytes_per_s: Option<f64>,
    /// The bytes of all uploads that have landed, fading with age, and when the last did.
    uploaded: (f64, Instant),
    last_on_time: Instant,
    /// In the whole fleet.
    seals: usize,
    queues: [[Queue<T>; SIZES.len()]; Priority::ALL.len()],
}

struct Queue<T> {
    waiters: FairQueue<T>,
    /// As the window counts them.
    bytes_in_flight: u64,
    /// At their true sizes.
    backlog_bytes: u64,
}

/// What the log goes by.
#[derive(Clone, Copy, Debug)]
pub struct LinkState {
    /// Nine small requests in ten are quicker than this.
    pub round_trip: Duration,
    pub window_bytes: usize,
    /// What a seal could move in good time over a link like this one.
    pub tail_bytes: usize,
    /// What small commits may fill, if that is more.
    pub busy_tail_bytes: usize,
    /// The hedged copies that the tail may hold besides. On a full link they gain nothing.
    pub tail_copy_bytes: usize,
}

impl Default for LinkState {
    fn default() -> Self {
        Link::<()>::default().state()
    }
}

impl<T> Default for Link<T> {
    fn default() -> Self {
        let queue =
            |_| Queue { waiters: FairQueue::default(), bytes_in_flight: 0, backlog_bytes: 0 };
        Self {
            window_bytes: USUAL_WINDOW_BYTES,
            round_trip_s: FIRST_ROUND_TRIP_S,
            bytes_per_s: None,
            uploaded: Default::default(),
            last_on_time: Instant::default(),
            seals: 0,
            queues: Priority::ALL.map(|_| SIZES.map(queue)),
        }
    }
}

impl<T: Waiter> Link<T> {
    /// Takes room for a request of `bytes`, unless it has to [wait](Self::push) for that.
    pub fn try_enter(&mut self, priority: Priority, bytes: u64) -> bool {
        let (limit_bytes, queue) = (self.limit_bytes(priority), self.queue(priority, bytes));
        queue.waiters.is_empty() && queue.enter(bytes, limit_bytes)
    }

    pub fn push(&mut self, priority: Priority, account: &Account, bytes: u64, waiter: T) {
        self.queue(priority, bytes).waiters.push(account, bytes.max(LEAST_IN_FLIGHT), waiter);
    }

    /// The next for whom there is room now, which is taken.
    pub fn poll(&mut self) -> Option<T> {
        Priority::ALL.into_iter().find_map(|priority| {
            let limit_bytes = self.limit_bytes(priority);
            self.queues[priority as usize].iter_mut().find_map(|queue| {
                let bytes = first_cost(&mut queue.waiters)?;
                queue.enter(bytes, limit_bytes).then(|| queue.waiters.pop().expect("it waits").1)
            })
        })
    }
}

impl<T> Link<T> {
    pub fn expect_seals(&mut self, seals: usize) {
        self.seals = seals;
    }

    pub fn leave(&mut self, priority: Priority, bytes: u64) {
        let queue = self.queue(priority, bytes);
        let left = queue.bytes_in_flight.checked_sub(in_flight(bytes));
        queue.bytes_in_flight = left.expect("only what has entered leaves");
        queue.backlog_bytes -= bytes;
    }

    /// The bucket has answered a write of `bytes`.
    pub fn handle_uploaded(&mut self, bytes: u64, sent: Instant, now: Instant) {
        if now - sent < ALLOWED {
            self.last_on_time = now;
        }
        let (sum, at) = self.uploaded;
        let kept = (-(now - at).as_secs_f64() / UPLOADS_FADE_OVER_S).exp();
        self.uploaded = (sum * kept + bytes as f64, now);
    }

    /// When a write last landed without having been overdue.
    pub fn last_on_time(&self) -> Instant {
        self.last_on_time
    }

    /// A request of `bytes` has been answered, or else given up, after this long.
    pub fn handle_sample(&mut self, bytes: u64, took: Duration, is_answered: bool) {
        let took_s = took.as_secs_f64();
        let lateness = took_s / (self.round_trip_s + bytes as f64 / TOLERABLE_BYTES_PER_S);
        // The log joins no queue, but keeps its copies within the window.
        let is_held_back = self.queues.iter().flatten().any(|queue| !queue.waiters.is_empty())
            || self.bytes_in_flight(Priority::Vital) as f64 > self.window_bytes * LOG_OF_WINDOW;
        let change = match () {
            () if lateness > 1.0 => -WINDOW_CLOSES * lateness.min(MOST_LATENESS),
            () if !is_answered => 0.0,
            () if is_held_back || self.window_bytes < USUAL_WINDOW_BYTES => WINDOW_OPENS,
            () => -WINDOW_OPENS,
        };
        self.window_bytes = (self.window_bytes + change * in_flight(bytes) as f64)
            .clamp(LEAST_WINDOW_BYTES, MOST_WINDOW_BYTES);

        let (least_s, most_s) = ROUND_TRIP_BOUNDS_S;
        if bytes <= ROUND_TRIP_SAMPLE_BYTES {
            let push = ROUND_TRIP_QUANTILE - f64::from(took_s <= self.round_trip_s);
            self.round_trip_s =
                (self.round_trip_s * (1.0 + ROUND_TRIP_STEP * push)).clamp(least_s, most_s);
        } else if is_answered && self.shows_speed(bytes) {
            let sample = bytes as f64 / (took_s - self.round_trip_s).max(least_s / 2.0);
            self.bytes_per_s = Some((self.bytes_per_s.unwrap_or(sample) * sample).sqrt());
        }
    }

    /// Whether the time of a transfer says anything of the link's speed. If its bytes should take much
    /// less than a round trip, it shows only how round trips vary. A busy log sends fifty such a second.
    fn shows_speed(&self, bytes: u64) -> bool {
        let in_half_a_round_trip = self.bytes_per_s.unwrap_or(0.0) * self.round_trip_s / 2.0;
        bytes >= MOST_IN_FLIGHT.max(in_half_a_round_trip as u64)
    }

    /// A reply began to arrive a while ago, and is long overdue. Stalls mostly come before the first
    /// byte, so the link is full, which its transfers might take many seconds to show by ending.
    pub fn handle_crawling(&mut self) {
        self.window_bytes = (self.window_bytes / 2.0).max(LEAST_WINDOW_BYTES);
    }

    pub fn state(&self) -> LinkState {
        let moved_in = |s| (self.bytes_per_s.unwrap_or(TOLERABLE_BYTES_PER_S) * s) as usize;
        let window_bytes = self.window_bytes as usize;
        let (tail_bytes, tail_copy_bytes) = if self.is_congested() {
            (LEAST_TAIL_BYTES, window_bytes)
        } else {
            let tail_bytes = moved_in(TAIL_TRANSFER_S).clamp(LEAST_TAIL_BYTES, MOST_TAIL_BYTES);
            // A seal moves a commit twice and a copy once, so these take it as long.
            (tail_bytes, moved_in(2.0 * TAIL_TRANSFER_S))
        };
        // A full link gives each transfer little, but a seal's many requests get what all of them do.
        let all_moved_in = |s| (self.uploaded.0 / UPLOADS_FADE_OVER_S * s) as usize;
        let tail_bytes = tail_bytes.max(all_moved_in(TAIL_UPLOADS_S).min(MOST_TAIL_BYTES));
        let round_trip = Duration::from_secs_f64(self.round_trip_s);
        let most_busy = if self.is_congested() { LEAST_TAIL_BYTES } else { MOST_BUSY_TAIL_BYTES };
        let busy_tail_bytes = (moved_in(BUSY_TAIL_TRANSFER_S).min(most_busy))
            .max(all_moved_in(BUSY_TAIL_TRANSFER_S).min(MOST_BUSY_TAIL_BYTES));
        LinkState { round_trip, window_bytes, tail_bytes, busy_tail_bytes, tail_copy_bytes }
    }

    /// Whether the window has nearly closed. It does within a second or two of the link's filling up,
    /// whereas a large transfer on a full link takes long to end and show its speed.
    pub fn is_congested(&self) -> bool {
        self.window_bytes < CONGESTED_WINDOW_BYTES
    }

    /// Whether requests are slow while this node's own bytes are in their way. A bucket that is slow for
    /// a node with little to send does not count.
    pub fn is_full(&self) -> bool {
        let queues = || self.queues.iter().flatten();
        let backlog_bytes: u64 = queues().map(|queue| queue.backlog_bytes).sum();
        (self.is_congested() || self.round_trip_s > QUEUED_ROUND_TRIP_S)
            && (backlog_bytes as f64 >= LEAST_WINDOW_BYTES
                || queues().any(|queue| !queue.waiters.is_empty()))
    }

    /// Whether copies of clients' small reads would be in nobody's way. A failover sends hundreds of those
    /// at once, before any can show how wide the link is.
    pub fn has_room_to_spare(&self) -> bool {
        let small = self.queues[Priority::Client as usize][0].bytes_in_flight;
        !self.is_congested() && (small as f64) < self.window_bytes * HEDGES_OF_WINDOW
    }

    /// What to allow for a request's bytes: twice what they have taken lately, and never less than
    /// they would take at a tolerable speed. On a narrow link, a copy that is sent too soon only halves
    /// the speed of the first.
    pub fn transfer_time(&self, bytes: u64) -> Duration {
        let measured = self.bytes_per_s.map_or(f64::INFINITY, |rate| rate / 2.0);
        Duration::from_secs_f64(bytes as f64 / measured.min(TOLERABLE_BYTES_PER_S))
    }

    /// What so many bytes have taken lately. Zero until there has been a large transfer.
    pub fn measured_time(&self, bytes: u64) -> Duration {
        Duration::from_secs_f64(self.bytes_per_s.map_or(0.0, |rate| bytes as f64 / rate))
    }

    pub fn bytes_in_flight(&self, priority: Priority) -> u64 {
        self.queues[priority as usize].iter().map(|queue| queue.bytes_in_flight).sum()
    }

    pub fn all_bytes_in_flight(&self) -> u64 {
        self.queues.iter().flatten().map(|queue| queue.bytes_in_flight).sum()
    }

    fn queue(&mut self, priority: Priority, bytes: u64) -> &mut Queue<T> {
        &mut self.queues[priority as usize][SIZES.partition_point(|&least| least <= bytes) - 1]
    }

    fn limit_bytes(&self, priority: Priority) -> f64 {
        match priority {
            Priority::Vital => f64::INFINITY,
            Priority::Hedge => self.window_bytes * HEDGES_OF_WINDOW,
            Priority::Seal if self.seals > 0 => {
                let requests = (ALL_SEALS_IN_FLIGHT / self.seals as u64).max(LEAST_SEAL_IN_FLIGHT);
                self.window_bytes.min((requests * LEAST_IN_FLIGHT) as f64)
            }
            Priority::Failover => (self.window_bytes * FAILOVER_OF_CLOSED_WINDOW)
                .min(USUAL_WINDOW_BYTES / 2.0)
                .max(self.window_bytes),
            _ => self.window_bytes,
        }
    }
}

impl<T> Queue<T> {
    /// Takes room for a request, if there is any. One always fits.
    fn enter(&mut self, bytes: u64, limit_bytes: f64) -> bool {
        let with_it = self.bytes_in_flight + in_flight(bytes);
        let fits = self.bytes_in_flight == 0 || (with_it as f64) < limit_bytes;
        if fits {
            self.bytes_in_flight = with_it;
            self.backlog_bytes += bytes;
        }
        fits
    }
}

/// How much of the window a request of this size takes.
fn in_flight(bytes: u64) -> u64 {
    bytes.clamp(LEAST_IN_FLIGHT, MOST_IN_FLIGHT)
}

#[cfg(test)]
mod tests;
