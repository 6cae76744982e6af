//! The progress clock: the time by which a watcher measures a peer's silence.
//!
//! A peer whose log is silent has failed only if the bucket would have taken its segments. The
//! watcher's own log is the evidence for that. So this clock counts the time between sending two
//! consecutive segments only once **both have landed**, and it never runs faster than real time.
//!
//! - On a sound bucket it keeps real time, however slow each request is.
//! - While the bucket stalls, or the watcher is paused or cut off, it stops. It never goes back, so
//!   the good stretches between stalls add up.
//! - If each write succeeds with probability *s*, it runs at *s*² of real time. A peer that shares
//!   the loss is thereby given about as many attempts as it needs to land one.

use std::collections::BTreeMap;
use std::time::Duration;

use roost_format::Slot;

use crate::Instant;
use crate::log::{READ_LEASE, WINDOW};

#[derive(Debug, Default)]
pub struct ProgressClock {
    /// When each segment that has landed lately was first sent.
    landed: BTreeMap<Slot, Instant>,
    last_landing: Instant,
    /// Time that landings have proved and the clock has not counted yet, because they came in a burst.
    uncounted: Duration,
    counted: Duration,
    round_trip: Duration,
}

/// A moment, by real time and by a [`ProgressClock`].
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    pub at: Instant,
    pub progress: Duration,
    /// How long the segment that landed last had taken.
    pub round_trip: Duration,
}

impl Reading {
    /// The clock moves in steps, and the first step after `earlier` includes some time before it.
    pub fn progress_since(self, earlier: Self) -> Duration {
        self.progress.saturating_sub(earlier.progress).min(self.at - earlier.at)
    }
}

impl ProgressClock {
    pub fn handle_landed(&mut self, slot: Slot, sent: Instant, now: Instant) {
        let previous = slot.0.checked_sub(1).and_then(|number| self.landed.get(&Slot(number)));
        let next = self.landed.get(&slot.next());
        let proved = *next.unwrap_or(&sent) - *previous.unwrap_or(&sent);
        self.landed.insert(slot, sent);
        if self.landed.len() > WINDOW as usize {
            self.landed.pop_first();
        }

        // A sound log lands something within every read lease, so a longer gap was a stall.
        let gap = now - std::mem::replace(&mut self.last_landing, now);
        self.uncounted =
            if gap > READ_LEASE { Duration::ZERO } else { READ_LEASE.min(self.uncounted + proved) };
        let step = gap.min(self.uncounted);
        self.uncounted -= step;
        self.counted += step;
        self.round_trip = now - sent;
    }

    pub fn read(&self, now: Instant) -> Reading {
        Reading { at: now, progress: self.counted, round_trip: self.round_trip }
    }
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    /// Sends a segment every 100 ms for 100 s. `lands_at` maps the time of sending to that of
    /// landing, in milliseconds. Returns the whole seconds that the clock has counted.
    fn counted_s(lands_at: impl Fn(u64) -> Option<u64>) -> u64 {
        let at = |ms| Instant::from_origin(Duration::from_millis(ms));
        let mut landings =
            Vec::from_iter((0..=1000).filter_map(|slot| Some((lands_at(slot * 100)?, slot))));
        landings.sort_unstable();
        let mut clock = ProgressClock::default();
        for (landed, slot) in landings {
            clock.handle_landed(Slot(slot), at(slot * 100), at(landed));
        }
        clock.counted.as_secs()
    }

    fn draw(sent: u64, below: u64) -> u64 {
        xxh3_64(&sent.to_le_bytes()) % below
    }

    #[test]
    fn it_keeps_real_time_on_a_bucket_that_is_slow_or_uneven() {
        assert_eq!(counted_s(|sent| Some(sent + 5000)), 100);
        assert!((97..=100).contains(&counted_s(|sent| Some(sent + 50 + draw(sent, 550)))));
    }

    #[test]
    fn it_counts_only_the_time_between_stalls_even_if_the_stalled_writes_land() {
        let is_stalled = |sent| sent % 10_000 > 6000;
        assert_eq!(counted_s(|sent| (!is_stalled(sent)).then_some(sent)), 60);
        let held = |sent: u64| if is_stalled(sent) { sent.next_multiple_of(10_000) } else { sent };
        assert_eq!(counted_s(|sent| Some(held(sent))), 60);
    }

    #[test]
    fn it_runs_at_a_quarter_of_real_time_when_half_of_all_writes_fail() {
        assert!((20..30).contains(&counted_s(|sent| (draw(sent, 2) == 0).then_some(sent))));
    }
}
