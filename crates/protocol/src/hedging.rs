//! When a request to the bucket is worth sending again before it has been answered (*hedging*).
//!
//! A copy helps only so far as one request can be quick while its neighbour is slow, and stores differ
//! in that. So nothing here assumes a distribution, or that requests are independent. The latest
//! latencies are kept in the order in which their requests were sent, and a plan is judged by
//! *replaying* it on them: each latency in turn stands for a first request, and those that follow it
//! for its copies. Where neighbours are slow together, the replay shows that copies gain nothing.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Instant;

/// Enough to show a p99, and about 20 s of a busy log.
const KEPT: usize = 1024;
/// Fewer latencies say too little. It is also how many new ones call for a new plan.
const FEWEST: usize = 32;
/// A plan looks this many steps ahead. Later copies go only when they are overdue.
const PLANNED_STEPS: usize = 16;

/// What a copy that leaves with the first request must save on average. On a cloud's store it is 8 ms.
const AT_ONCE_GAIN_OF_MEDIAN: f64 = 0.08;
/// Less than this is the noise of the node's own threads.
const LEAST_GAIN_S: f64 = 0.001;

/// What a copy must gain to be sent: the mean fall in the square of the wait, counted in median round
/// trips. The square makes the slowest requests count most.
#[derive(Clone, Copy, Debug)]
pub struct Price(f64);

impl Price {
    /// A copy of a commit in a segment that is sent anyway costs only bytes.
    pub const OF_BYTES: Self = Self(0.008);
    /// With a target, whatever a copy in such a segment gains need not be bought with a faster pace.
    pub const OF_BYTES_FOR_A_TARGET: Self = Self(0.002);
    /// A request that is made only for a copy is billed, and takes a token from other work.
    pub const OF_A_REQUEST: Self = Self(0.08);
    /// The same for a read, which costs a twelfth as much.
    pub const OF_A_READ: Self = Self(Self::OF_A_REQUEST.0 / 12.0);
}

/// The latest requests of one kind.
#[derive(Default)]
pub struct Latencies {
    /// When each was sent, and the seconds that it took.
    samples: VecDeque<(Instant, f64)>,
    unplanned: usize,
}

impl Latencies {
    /// Returns a trace whenever there is enough news to plan again.
    pub fn record(&mut self, sent: Instant, took: Duration) -> Option<Trace> {
        let place = self.samples.partition_point(|&(other, _)| other <= sent);
        self.samples.insert(place, (sent, took.as_secs_f64()));
        if self.samples.len() > KEPT {
            self.samples.pop_front();
        }
        self.unplanned = (self.unplanned + 1) % FEWEST;
        (self.unplanned == 0).then(|| Trace::of(self.samples.iter().map(|it| it.1).collect()))
    }
}

/// Latencies in the order of sending.
pub struct Trace {
    took_s: Vec<f64>,
    median_s: f64,
}

/// A plan for copies, and how it would have done on a [`Trace`].
pub struct Replay {
    /// The steps between each copy and the one before it.
    pub pauses: Vec<u32>,
    step_s: f64,
    /// From each first request until it or a copy was answered.
    waits_s: Vec<f64>,
}

impl Trace {
    fn of(took_s: Vec<f64>) -> Self {
        let median_s = *took_s.clone().select_nth_unstable_by(took_s.len() / 2, f64::total_cmp).1;
        Self { took_s, median_s }
    }

    pub fn median(&self) -> Duration {
        Duration::from_secs_f64(self.median_s)
    }

    /// How many copies of a request to send at once, up to `most`.
    pub fn copies_at_once(&self, most: usize) -> usize {
        let mut waits_s = self.took_s.clone();
        let gains_enough = |&copy: &usize| {
            let before_s: f64 = waits_s.iter().sum();
            let copies_s = self.took_s.iter().cycle().skip(copy);
            waits_s.iter_mut().zip(copies_s).for_each(|(it, &copy_s)| *it = it.min(copy_s));
            let gain_s = (before_s - waits_s.iter().sum::<f64>()) / waits_s.len() as f64;
            gain_s >= (self.median_s * AT_ONCE_GAIN_OF_MEDIAN).max(LEAST_GAIN_S)
        };
        1 + (1..most).take_while(gains_enough).count()
    }

    /// Plans copies that can leave only a whole number of `step`s after the first request. One goes
    /// wherever it gains its `price` for the requests that are still waiting then. One also goes when
    /// the last is `overdue`, whatever the trace says, since it may hold no example of a lost request.
    pub fn replay(&self, step: Duration, overdue: Duration, price: Price) -> Replay {
        let (step_s, overdue_s) = (step.as_secs_f64(), overdue.as_secs_f64());
        let (mut waits_s, mut pauses, mut last) = (self.took_s.clone(), Vec::new(), 0);
        for steps in 1..=PLANNED_STEPS {
            let (at_s, overdue_at_s) = (steps as f64 * step_s, last as f64 * step_s + overdue_s);
            let copies_s = || self.took_s.iter().cycle().skip(steps).map(|took_s| at_s + took_s);
            let (mut waiting, mut gain) = (0.0, 0.0);
            for (wait_s, copy_s) in waits_s.iter().zip(copies_s()).filter(|it| *it.0 > at_s) {
                // A stall would be ended by the overdue copy, so this one gains only the difference.
                let wait_s = wait_s.min(overdue_at_s + self.median_s);
                gain += (wait_s * wait_s - copy_s * copy_s).max(0.0);
                waiting += 1.0;
            }
            if waiting == 0.0 {
                // Nothing in the trace took so long, so a request that does is as good as overdue.
                pauses.push((steps - last) as u32);
                break;
            }
            if at_s >= overdue_at_s || gain > price.0 * self.median_s * self.median_s * waiting {
                waits_s.iter_mut().zip(copies_s()).for_each(|(it, copy_s)| *it = it.min(copy_s));
                pauses.push((steps - last) as u32);
                last = steps;
            }
        }
        Replay { pauses, step_s, waits_s }
    }
}

impl Replay {
    /// The part of all work that would take longer than `limit`, if it arrives evenly and first waits
    /// for the next step.
    pub fn part_later_than(&self, limit: Duration) -> f64 {
        let late =
            |wait_s: &f64| ((wait_s - limit.as_secs_f64()) / self.step_s + 1.0).clamp(0.0, 1.0);
        self.waits_s.iter().map(late).sum::<f64>() / self.waits_s.len() as f64
    }
}

#[cfg(test)]
pub(crate) mod tests;
