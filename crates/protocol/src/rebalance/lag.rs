//! A node that *lags*: its commits wait far longer for its log than its peers' do.
//!
//! Its link may be full, or its route to the bucket slow. Its threads need not be busy, and it may still win
//! every [race](crate::health). Whatever the cause, fewer bytes make a queue shorter, and a commit that has left
//! waits no more. So it passes on most of its load at once: a second decision would wait until the first one's moves had ended.
//! What it keeps shows its peers that it still lags, and they give it nothing.

use std::time::Duration;

use super::Reading;
use crate::scheduler::tuning::placement::{COMMITS_FOR_A_WAIT, LAGGING, SLOW_GATE};

/// The commits that have passed a term's output gate, and their waits there.
#[derive(Clone, Copy, Debug, Default)]
pub struct Passed {
    pub commits: u64,
    pub waited: Duration,
}

impl Passed {
    /// `None` if there were fewer than `least` since `earlier`.
    pub(super) fn mean_since(self, earlier: Self, least: u64) -> Option<Duration> {
        let commits = self.commits - earlier.commits;
        (commits >= least).then(|| (self.waited - earlier.waited).div_f64(commits as f64))
    }
}

/// The wait in the best of the intervals, if even that is slow. So one pause or one stall does not count.
pub(super) fn standing_wait<'a>(
    intervals: impl Iterator<Item = (&'a Reading, &'a Reading)>,
) -> Option<Duration> {
    let waits = intervals.map(|(a, b)| b.passed.mean_since(a.passed, COMMITS_FOR_A_WAIT));
    waits.min().flatten().filter(|&wait| wait >= SLOW_GATE)
}

/// The median wait of the peers that have commits.
#[derive(Clone, Copy)]
pub(super) struct Usual(Option<Duration>);

impl Usual {
    pub fn of(waits: &[Duration]) -> Self {
        let mut waits = waits.to_vec();
        waits.sort_unstable();
        Self(waits.get(waits.len() / 2).copied())
    }

    /// The part of its load that a node with this `wait` should keep, which is less the slower it is. `None` unless it lags.
    pub fn part_to_keep(self, wait: Option<Duration>) -> Option<f64> {
        let (usual, wait) = (self.0?, wait?);
        (wait >= SLOW_GATE.max(usual * LAGGING)).then(|| usual.div_duration_f64(wait).powi(2))
    }
}
