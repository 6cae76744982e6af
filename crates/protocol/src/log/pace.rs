//! How often a busy log sends a segment, and which segments repeat a commit that has not landed.
//!
//! Both follow from the log's load, and from the latencies of its own writes by the rule in
//! [`crate::hedging`]. Neither bears on safety: any slot may hold any of the commits that have not landed.

use std::time::Duration;

use crate::Instant;
use crate::hedging::{Latencies, Price, Trace};

/// With no target. Each segment is billed, and on a cloud's store a faster log gains few milliseconds.
pub(super) const USUAL_GAP: Duration = Duration::from_millis(20);
/// For a low-latency store. A cloud's gets two to five, by the budget.
const SEGMENTS_IN_A_ROUND_TRIP: u32 = 3;
/// A busier log sends sooner than usual. A segment is worth its bill if the gap, times the commits that wait in it,
/// comes to this. So the pace goes as the square root of the load, and a commit's part of the bill still falls.
const WAITING_WORTH_A_SEGMENT_S: f64 = 1.0 / 3.0;
/// But it sends no sooner than this, at which the lease still needs renewing only once a second.
const BUSIEST_GAP: Duration = Duration::from_millis(7);
/// A read lease needs renewing about this often.
pub const SLOWEST_GAP: Duration = Duration::from_millis(500);
/// Left of a target for a commit's way to its owner, its SQL and its reply, but never over a quarter.
const OUTSIDE_THE_LOG: Duration = Duration::from_millis(18);
/// A target is a p99.
const LATE_PART: f64 = 0.01;

pub(super) struct Pace {
    target: Option<Duration>,
    latencies: Latencies,
    median: Duration,
    /// The least time between segments that the node's share of the bucket allows.
    pub budget_gap: Duration,
    /// What the log would choose if the budget allowed it.
    wanted_gap: Duration,
    /// The gaps from each sending of a commit to the next, in segments that are sent anyway.
    rides: Vec<u32>,
    /// The same for copies that are worth a segment of their own.
    copies: Vec<u32>,
    misses_target: bool,
    /// When the last plan was made, and the commits that have come since.
    arrivals: (Instant, u32),
}

impl Pace {
    pub fn new(target: Option<Duration>) -> Self {
        Self {
            target,
            latencies: Latencies::default(),
            median: USUAL_GAP * SEGMENTS_IN_A_ROUND_TRIP,
            budget_gap: Duration::ZERO,
            wanted_gap: USUAL_GAP,
            rides: vec![1; 3],
            copies: vec![1; 3],
            misses_target: false,
            arrivals: Default::default(),
        }
    }

    /// The time between the segments of a busy log.
    pub fn gap(&self) -> Duration {
        self.wanted_gap.max(self.budget_gap)
    }

    /// The same while no write is in flight. With a target, a commit still waits for others to join it.
    pub fn gap_when_quiet(&self) -> Duration {
        if self.target.is_some() { self.gap() } else { self.budget_gap }
    }

    pub fn usual_wait(&self) -> Duration {
        self.gap() / 2 + self.median
    }

    /// Whether the fastest pace that is allowed would not meet the target.
    pub fn misses_target(&self) -> bool {
        self.misses_target
    }

    /// Whether a commit that has been sent so many times, most recently so long ago, should ride in a
    /// segment that is sent now.
    pub fn is_worth_a_ride(&self, sends: u32, since: Duration) -> bool {
        // The beat may have moved this segment up by over half a gap, and the next one back.
        self.is_due(&self.rides, sends, since + self.gap() / 4)
            || self.is_worth_a_segment(sends, since)
    }

    /// Whether a segment should be sent for that commit alone.
    pub fn is_worth_a_segment(&self, sends: u32, since: Duration) -> bool {
        self.is_due(&self.copies, sends, since)
    }

    pub fn count_commit(&mut self) {
        self.arrivals.1 = self.arrivals.1.saturating_add(1);
    }

    /// A segment has landed. A commit is sent again, whatever the plan, once its last copy is `overdue`.
    pub fn record(&mut self, sent: Instant, took: Duration, overdue: Duration) {
        let Some(trace) = self.latencies.record(sent, took) else { return };
        self.median = trace.median();
        let usual = usual_gap(self.median);
        let (planned, commits) = std::mem::replace(&mut self.arrivals, (sent + took, 0));
        let between_commits = (sent + took - planned) / commits.max(1);
        let worthwhile_s = (between_commits.as_secs_f64() * WAITING_WORTH_A_SEGMENT_S).sqrt();
        self.wanted_gap = match self.target {
            Some(target) => self.aim_at(target, &trace, usual / 2, overdue),
            None => usual.min(Duration::from_secs_f64(worthwhile_s).max(BUSIEST_GAP)),
        };
        let prices = match self.target {
            // The gap meets the target only if every planned copy goes.
            Some(_) => [Price::OF_BYTES_FOR_A_TARGET; 2],
            None => [Price::OF_BYTES, Price::OF_A_REQUEST],
        };
        [self.rides, self.copies] = prices.map(|it| trace.replay(self.gap(), overdue, it).pauses);
    }

    /// The longest gap that meets the target, or `least` if none does.
    fn aim_at(
        &mut self,
        target: Duration,
        trace: &Trace,
        least: Duration,
        overdue: Duration,
    ) -> Duration {
        let meets = |gap, limit| {
            trace.replay(gap, overdue, Price::OF_BYTES_FOR_A_TARGET).part_later_than(limit)
                <= LATE_PART
        };
        self.misses_target = !meets(least.max(self.budget_gap), target);
        let limit = target - OUTSIDE_THE_LOG.min(target / 4);
        let (mut good, mut bad) = (least, limit.clamp(least, SLOWEST_GAP));
        for _ in 0..9 {
            let middle = (good + bad) / 2;
            *if meets(middle, limit) { &mut good } else { &mut bad } = middle;
        }
        good
    }

    /// Half a gap early is in time, since timers are not exact.
    fn is_due(&self, pauses: &[u32], sends: u32, since: Duration) -> bool {
        let pause = pauses.get(sends as usize - 1);
        pause.is_some_and(|&gaps| since + self.gap() / 2 >= self.gap() * gaps)
    }
}

/// The gap with no target. A store that takes 30 ms or more is billed as a cloud's is, and keeps
/// [`USUAL_GAP`]. Below that the gap falls steeply, and without a jump.
fn usual_gap(median: Duration) -> Duration {
    median.saturating_sub(USUAL_GAP / 2).max(median / SEGMENTS_IN_A_ROUND_TRIP).min(USUAL_GAP)
}

#[cfg(test)]
mod tests;
