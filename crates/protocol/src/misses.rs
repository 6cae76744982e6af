//! When a database's misses call for fetching the rest of it.
//!
//! A write that misses holds the writer's turn for a round trip. That is nothing to a database that
//! commits once a second, and stops one that commits hundreds of times.

use std::time::Duration;

use crate::Instant;

/// One miss may be all that a wake ever has.
const MISSES_FOR_LATER: u32 = 2;
/// Misses this close together mean that the database does little else.
const MISSES_FOR_NOW: u32 = 4;
const RUN: Duration = Duration::from_secs(2);
/// What was sent for should have come by then. If misses go on, the disk has lost it.
const FORGOTTEN: Duration = Duration::from_secs(30);

const BUSY_COMMITS_PER_S: f64 = 10.0;
const BUSY_COMMITS: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    Later,
    Now,
}

#[derive(Debug, Default)]
pub struct Misses {
    all: Tally,
    run: Tally,
    hurried: bool,
}

#[derive(Debug, Default)]
struct Tally {
    since: Instant,
    count: u32,
}

impl Tally {
    fn add(&mut self, now: Instant, period: Duration) -> u32 {
        if self.count == 0 || now - self.since > period {
            *self = Self { since: now, count: 0 };
        }
        self.count += 1;
        self.count
    }
}

impl Misses {
    pub fn handle_miss(&mut self, now: Instant) -> Option<Urgency> {
        let (all, run) = (self.all.add(now, FORGOTTEN), self.run.add(now, RUN));
        self.hurried &= all > 1;
        if run >= MISSES_FOR_NOW && !std::mem::replace(&mut self.hurried, true) {
            return Some(Urgency::Now);
        }
        (all == MISSES_FOR_LATER).then_some(Urgency::Later)
    }
}

/// Whether a database that made these commits in this time should not wait for its first misses.
pub fn is_busy(commits: usize, over: Duration) -> bool {
    commits >= BUSY_COMMITS && commits as f64 >= BUSY_COMMITS_PER_S * over.as_secs_f64()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn urgencies(gap_ms: u64) -> Vec<Urgency> {
        let mut misses = Misses::default();
        let at = |n| Instant::from_origin(Duration::from_millis(n * gap_ms));
        (1..=8).filter_map(|n| misses.handle_miss(at(n))).collect()
    }

    #[test]
    fn only_misses_in_quick_succession_are_urgent_and_each_call_is_made_once() {
        assert_eq!(urgencies(3000), [Urgency::Later]);
        assert_eq!(urgencies(300), [Urgency::Later, Urgency::Now]);
    }
}
