//! Moves each segment a little from the even beat, at no cost in writes.
//!
//! One leaves early when more commits than usual are waiting, or one that is late already, and late when
//! few are. Clients who commit again as soon as they have an answer come in waves, and so catch a segment
//! sooner. A transaction's commit counts as many, since those set the p99. The time is borrowed, and the next gaps pay it back. journal/uneven-beat.md has the figures.

use std::ops::Range;
use std::time::Duration;

use crate::Instant;

/// Shifts are parts of a gap, or of this if it is less, since a slow log has a read lease to keep.
const LONGEST_UNIT: Duration = Duration::from_millis(50);
/// For a commit that is late already. More would show in the other commits' p99.
const HURRIED_SHIFT: f64 = 0.4;
/// For the pressure, either way.
const MOST_SHIFT: f64 = 0.5;
const LEAST_PART_OF_GAP: f64 = 0.3;
/// Each gap pays back this part of what has been borrowed.
const INSTALMENT: f64 = 0.1;
/// A commit that is in flight presses as much as one that has waited this part of a gap to be sent.
const PRESSURE_IN_FLIGHT: f64 = 0.25;
/// The pressure is watched at these gaps. A shorter one has little to gain, and a longer one that is
/// stretched needs extra writes for its read lease.
const WATCHED_GAPS: Range<Duration> = Duration::from_millis(25)..Duration::from_millis(70);
/// And with so many commits in a segment.
const WATCHED_FROM_COMMITS: f64 = 8.0;
/// More would gain the p99 little, and show in the median.
const WEIGHT_OF_A_TRANSACTION: u32 = 8;
const LOOKS_IN_A_GAP: u32 = 8;
const AVERAGED_SEGMENTS: f64 = 32.0;

/// What a commit's client has already waited for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Waited {
    Nothing,
    /// In an earlier step of its transaction.
    Witness,
    /// Its database's wake.
    Claim,
}

impl Waited {
    /// How many commits it counts as.
    pub(super) fn weight(self) -> u32 {
        if self == Self::Witness { WEIGHT_OF_A_TRANSACTION } else { 1 }
    }
}

#[derive(Default)]
pub(super) struct Beat {
    fresh: Fresh,
    /// Negative if segments have been late.
    borrowed_s: f64,
    usual_commits: f64,
    usual_pressure: f64,
}

/// The commits that have come since the last segment.
#[derive(Default)]
struct Fresh {
    commits: u32,
    latest: Instant,
    /// All their waits together, when the latest came.
    waited: Duration,
    is_any_late: bool,
}

impl Fresh {
    fn waited(&self, now: Instant) -> Duration {
        self.waited + (now - self.latest) * self.commits
    }
}

/// When the next segment is due, as things stand.
pub(super) struct Due {
    /// From the last segment.
    pub after: Duration,
    /// It may have changed in this long.
    pub holds_for: Duration,
    /// But no pressure can make it less than this.
    pub soonest: Duration,
    gap: Duration,
    pressure: f64,
}

impl Beat {
    /// True if that makes the next segment due sooner than was last said.
    pub fn handle_commit(&mut self, now: Instant, waited: Waited) -> bool {
        let (weight, is_late) = (waited.weight(), waited == Waited::Claim);
        let Fresh { commits, is_any_late: was_any_late, .. } = self.fresh;
        let (waited, is_any_late) = (self.fresh.waited(now), was_any_late || is_late);
        self.fresh = Fresh { commits: commits + weight, latest: now, waited, is_any_late };
        is_late && !was_any_late
    }

    /// `gap` is to be the mean, and commits of this weight are `pending`.
    pub fn due(&self, gap: Duration, pending: u32, now: Instant) -> Due {
        let in_flight = f64::from(pending.saturating_sub(self.fresh.commits));
        let pressure = self.fresh.waited(now).div_duration_f64(gap.max(WATCHED_GAPS.start))
            + in_flight * PRESSURE_IN_FLIGHT;
        let is_watched = WATCHED_GAPS.contains(&gap) && self.usual_commits >= WATCHED_FROM_COMMITS;
        let mut shift = if self.fresh.is_any_late { HURRIED_SHIFT } else { 0.0 };
        let most_shift = shift + MOST_SHIFT;
        if is_watched {
            let surplus = (pressure - self.usual_pressure) / self.usual_commits;
            shift += surplus.clamp(-MOST_SHIFT, MOST_SHIFT);
        }
        let (gap_s, unit_s) = (gap.as_secs_f64(), gap.min(LONGEST_UNIT).as_secs_f64());
        let instalment_s = (self.borrowed_s * INSTALMENT).clamp(-unit_s, unit_s);
        let after_s =
            |shift: f64| (gap_s + instalment_s - shift * unit_s).max(gap_s * LEAST_PART_OF_GAP);
        let [after, soonest] = [shift, most_shift].map(after_s).map(Duration::from_secs_f64);
        let holds_for = if is_watched { gap / LOOKS_IN_A_GAP } else { super::SLOWEST_GAP };
        Due { after, holds_for, soonest, gap, pressure }
    }

    /// The segment that was `due` has left, so long `after` the last.
    pub fn handle_sent(&mut self, due: &Due, after: Duration) {
        self.borrowed_s += due.gap.as_secs_f64() - due.after.as_secs_f64();
        // A log that had nothing to send pays off its debt, but saves nothing up.
        self.borrowed_s -=
            self.borrowed_s.clamp(0.0, after.saturating_sub(due.after).as_secs_f64());
        let commits = f64::from(std::mem::take(&mut self.fresh).commits);
        self.usual_commits += (commits - self.usual_commits) / AVERAGED_SEGMENTS;
        // A stall's backlog says nothing of what is usual.
        let surplus = (due.pressure - self.usual_pressure).min(self.usual_commits);
        self.usual_pressure += surplus / AVERAGED_SEGMENTS;
    }
}
