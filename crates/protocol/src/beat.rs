//! Moves each segment, or peek, from the even beat to when it helps most, at no cost in requests.
//!
//! Whatever waits for the next one has an *urgency*, which grows exponentially with its client's whole wait,
//! as its chance of ending among the slowest does. The next one leaves when their sum reaches a threshold. So it
//! leaves early for a wave of commits, or for a transaction that has waited long already, and late when few wait.
//! The time is borrowed, and the next gaps pay it back. journal/urgency.md has the figures.

use std::ops::Range;
use std::time::Duration;

use crate::Instant;

/// Shifts are parts of a gap, or of this if it is less, since a slow log has a read lease to keep.
const LONGEST_UNIT: Duration = Duration::from_millis(50);
/// For a commit that has waited for a claim. More would show in the other commits' p99.
const HURRIED_SHIFT: f64 = 0.4;
/// For the urgency. A long gap also delays the copies of what is in flight, so it may be stretched less.
const LATEST_SHIFT: f64 = -0.4;
const EARLIEST_SHIFT: f64 = 0.5;
const LEAST_PART_OF_GAP: f64 = 0.3;
/// Each gap pays back this part of what has been borrowed.
const INSTALMENT: f64 = 0.1;
/// Urgency grows e-fold this many times in a commit's usual wait. More would show in the median.
const FOLDS_IN_A_WAIT: f64 = 2.5;
/// A client that has waited longer is among the slowest whatever is done.
const MOST_FOLDS: f64 = 5.0;
/// What is in flight keeps this part of its urgency, for the chance that the next request overtakes it.
const KEPT_IN_FLIGHT: f64 = 0.2;
/// Urgency is watched at these gaps. A shorter one has little to gain, and a longer one that is
/// stretched needs extra writes for its read lease.
const WATCHED_GAPS: Range<Duration> = Duration::from_millis(10)..Duration::from_millis(70);
/// And where so many usually share a request. With fewer, copies would wait for company in vain.
const WATCHED_FROM_ARRIVALS: f64 = 4.0;
/// An arrival wakes the sender only if that gains this part of a gap.
const WORTH_A_WAKE: f64 = 0.125;
const AVERAGED_GAPS: f64 = 32.0;

pub(crate) struct Beat {
    fresh: Fresh,
    /// As of the last call of [`Self::plan`].
    tempo: Tempo,
    planned: Duration,
    /// Negative if requests have been late.
    borrowed_s: f64,
    usual_arrivals: f64,
    /// How many gaps that is the mean of. Too few say nothing of what is usual.
    averaged_gaps: f64,
    /// The threshold, over the usual arrivals. It settles where as much time is lent as borrowed.
    threshold: f64,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Tempo {
    pub last_sent: Instant,
    /// It is to be the mean.
    pub gap: Duration,
    /// The sender will keep to this, whatever is planned.
    pub least_gap: Duration,
    /// About how long a commit waits for the log.
    pub usual_wait: Duration,
}

/// What has come since the last request.
#[derive(Default)]
struct Fresh {
    arrivals: u32,
    latest: Instant,
    /// Of all together, and of those in flight, when the latest came.
    urgency: f64,
    is_hurried: bool,
}

impl Default for Beat {
    fn default() -> Self {
        let (fresh, tempo, planned) = Default::default();
        let (borrowed_s, usual_arrivals, averaged_gaps) = Default::default();
        Self { fresh, tempo, planned, borrowed_s, usual_arrivals, averaged_gaps, threshold: 2.0 }
    }
}

impl Beat {
    /// For one whose client also has `other_waits`, before or after this one. True if it is worth planning again.
    pub fn handle_arrival(&mut self, now: Instant, other_waits: Duration) -> bool {
        let urgency = self.urgency(now) + self.growth(other_waits);
        let arrivals = self.fresh.arrivals.saturating_add(1);
        self.fresh = Fresh { arrivals, latest: now, urgency, ..self.fresh };
        self.is_watched() && self.after() + self.tempo.gap.mul_f64(WORTH_A_WAKE) < self.planned
    }

    /// Has the next request leave early, however few wait for it. True if that is news.
    pub fn hurry(&mut self) -> bool {
        !std::mem::replace(&mut self.fresh.is_hurried, true)
    }

    /// How long after the last request the next is due, unless more arrives.
    pub fn plan(&mut self, tempo: Tempo) -> Duration {
        self.tempo = tempo;
        self.planned = self.after();
        self.planned
    }

    /// The request that was just planned has left, so long `after` the last.
    pub fn handle_sent(&mut self, after: Duration) {
        let (gap, late) = (self.tempo.gap, after.saturating_sub(self.planned));
        self.borrowed_s += gap.as_secs_f64() - self.planned.as_secs_f64();
        // A sender that had nothing to send pays off its debt, but saves nothing up.
        self.borrowed_s -= self.borrowed_s.clamp(0.0, late.as_secs_f64());
        let mut next = Fresh { latest: self.tempo.last_sent + after, ..Fresh::default() };
        // A stall's backlog says nothing of what is usual.
        if late < gap {
            next.urgency = self.urgency(next.latest) * KEPT_IN_FLIGHT;
            let threshold = self.threshold * (self.shift() / AVERAGED_GAPS).exp();
            self.threshold = threshold.clamp((-MOST_FOLDS).exp(), MOST_FOLDS.exp());
        }
        let arrivals = f64::from(std::mem::replace(&mut self.fresh, next).arrivals);
        self.averaged_gaps = (self.averaged_gaps + 1.0).min(AVERAGED_GAPS);
        self.usual_arrivals += (arrivals - self.usual_arrivals) / self.averaged_gaps;
    }

    fn after(&self) -> Duration {
        let (gap_s, unit_s) = (self.tempo.gap.as_secs_f64(), self.unit_s());
        let instalment_s = (self.borrowed_s * INSTALMENT).clamp(-unit_s, unit_s);
        let shift = self.shift() + if self.fresh.is_hurried { HURRIED_SHIFT } else { 0.0 };
        let least_s = self.tempo.least_gap.as_secs_f64().clamp(gap_s * LEAST_PART_OF_GAP, gap_s);
        Duration::from_secs_f64((gap_s + instalment_s - shift * unit_s).max(least_s))
    }

    /// By how much of a unit the urgency reaches its threshold before the even beat.
    fn shift(&self) -> f64 {
        if !self.is_watched() {
            return 0.0;
        }
        let Fresh { latest, urgency, .. } = self.fresh;
        let folds = (self.threshold * self.usual_arrivals / urgency).ln();
        // Once it has been reached, the latest arrival is taken to have done that.
        let reached_s =
            (latest - self.tempo.last_sent).as_secs_f64() + folds.max(0.0) * self.fold_s();
        ((self.tempo.gap.as_secs_f64() - reached_s) / self.unit_s())
            .clamp(LATEST_SHIFT, EARLIEST_SHIFT)
    }

    fn urgency(&self, now: Instant) -> f64 {
        let Fresh { arrivals, latest, urgency, .. } = self.fresh;
        let most = (f64::from(arrivals) + self.usual_arrivals) * MOST_FOLDS.exp();
        (urgency * self.growth(now - latest)).min(most)
    }

    fn growth(&self, time: Duration) -> f64 {
        (time.as_secs_f64() / self.fold_s()).min(MOST_FOLDS).exp()
    }

    fn is_watched(&self) -> bool {
        WATCHED_GAPS.contains(&self.tempo.gap)
            && self.averaged_gaps >= AVERAGED_GAPS
            && self.usual_arrivals >= WATCHED_FROM_ARRIVALS
    }

    fn unit_s(&self) -> f64 {
        self.tempo.gap.min(LONGEST_UNIT).as_secs_f64()
    }

    fn fold_s(&self) -> f64 {
        self.tempo.usual_wait.max(WATCHED_GAPS.start).as_secs_f64() / FOLDS_IN_A_WAIT
    }
}
