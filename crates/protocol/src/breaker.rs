//! A circuit breaker for the cache's disk: it stops the use of a disk that hangs, fails, or is
//! slower than reading ahead from the bucket would be.
//!
//! A failure opens it at once. Slowness is counted in a leaky bucket: a slow operation adds the time
//! that it ran over, each quick one drains a little, and the breaker opens when the bucket is full.
//! It then lets one operation through now and then, as a trial, and closes when one is quick.
//! Trials are real operations, because the page cache would answer a probe.

use std::time::Duration;

use crate::Instant;

/// An operation that takes longer is slow. A scan reads a chunk at a time, and at this pace a
/// database of 50 MB would take half of a statement's time.
pub const QUICK: Duration = Duration::from_millis(25);
/// An operation is given up after this.
const LIMIT: Duration = Duration::from_millis(500);

const MAX_TROUBLE: Duration = Duration::from_secs(1);
const TRIAL_EVERY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Quick,
    /// It succeeded, after running past [`QUICK`] at this moment.
    SlowSince(Instant),
    /// It failed, or was given up.
    Failed,
}

#[derive(Debug, Default)]
pub struct Breaker {
    trouble: Duration,
    /// Slow operations that overlap are counted once, so that one burst does not open the breaker.
    counted_to: Instant,
    /// `Some` while it is open.
    next_trial: Option<Instant>,
}

impl Breaker {
    pub fn is_open(&self) -> bool {
        self.next_trial.is_some()
    }

    pub fn would_admit(&self, now: Instant) -> bool {
        self.next_trial.is_none_or(|trial| now >= trial)
    }

    /// If an operation may be begun, how long to wait for it. A trial that is not quick has shown
    /// enough, so it costs its caller little.
    pub fn admit(&mut self, now: Instant) -> Option<Duration> {
        if !self.would_admit(now) {
            return None;
        }
        self.next_trial = self.next_trial.map(|_| now + TRIAL_EVERY);
        Some(if self.is_open() { QUICK } else { LIMIT })
    }

    pub fn handle_outcome(&mut self, outcome: Outcome, now: Instant) {
        self.trouble = MAX_TROUBLE.min(match outcome {
            // Not to zero, so that a disk which is only good at times is soon left alone again.
            Outcome::Quick if self.is_open() => MAX_TROUBLE / 2,
            Outcome::Quick => self.trouble.saturating_sub(QUICK),
            Outcome::SlowSince(since) => {
                self.trouble + (now - since.max(std::mem::replace(&mut self.counted_to, now)))
            }
            Outcome::Failed => MAX_TROUBLE,
        });
        self.next_trial = (self.trouble == MAX_TROUBLE).then_some(now + TRIAL_EVERY);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Instant {
        Instant::from_origin(Duration::from_millis(ms))
    }

    /// Runs operations of these lengths one after another, and says when the breaker opened.
    fn opens_at_ms(lengths_ms: &[u64]) -> Option<u64> {
        let (mut breaker, mut now) = (Breaker::default(), 0);
        lengths_ms.iter().cycle().take(10_000).find_map(|length| {
            let slow_from = at(now) + QUICK;
            now += length;
            let is_slow = at(now) > slow_from;
            let outcome = if is_slow { Outcome::SlowSince(slow_from) } else { Outcome::Quick };
            breaker.handle_outcome(outcome, at(now));
            breaker.is_open().then_some(now)
        })
    }

    #[test]
    fn a_disk_is_judged_by_the_time_that_it_wastes_and_not_by_its_worst_moment() {
        assert_eq!(opens_at_ms(&[100]), Some(1400));
        assert_eq!(opens_at_ms(&[1, 300]), Some(1204));
        assert_eq!(opens_at_ms(&[[1; 20].as_slice(), &[400]].concat()), None);
    }

    #[test]
    fn a_burst_that_queues_for_a_moment_does_not_open_it() {
        let mut breaker = Breaker::default();
        (25..400).for_each(|ms| breaker.handle_outcome(Outcome::SlowSince(at(25)), at(ms)));
        assert!(!breaker.is_open());
    }

    #[test]
    fn an_open_breaker_admits_one_trial_at_a_time_until_one_is_quick() {
        let mut breaker = Breaker::default();
        breaker.handle_outcome(Outcome::Failed, at(0));
        assert_eq!([1000, 2000, 2001].map(|ms| breaker.admit(at(ms))), [None, Some(QUICK), None]);
        breaker.handle_outcome(Outcome::Failed, at(2025));
        assert_eq!([4000, 4100].map(|ms| breaker.admit(at(ms))), [None, Some(QUICK)]);
        breaker.handle_outcome(Outcome::Quick, at(4101));
        assert_eq!([4101, 4101].map(|ms| breaker.admit(at(ms))), [Some(LIMIT); 2]);
    }
}
