//! When a database's timers and lapsed leases come due, and whose fence holds.
//!
//! A timer is a row of the user's. Giving it to a worker is a commit, which records a [`Handout`].
//!
//! Invariants:
//! - A row has at most one handout, and only that handout's fence holds. The next handout ends it, and so does any
//!   commit that writes the row. Commits alone decide that, so it trusts no clock.
//! - Time decides only when something is handed out. It is the fleet's, in milliseconds since 1970, so one wrong clock
//!   cannot put a timer off for years. A row must first be due by its owner's wall clock too.
//! - Every commit after which something is due earlier than the record says carries the new time.

use std::time::Duration;

use roost_breaks::broken;
use roost_format::{Fence, Handed, Handout, TIMERS_TABLE, Timers, Waiting};

use crate::leases::LeaseTable;

pub const MAX_NAME_BYTES: usize = 256;
pub const MAX_PAYLOAD_BYTES: usize = 64 << 10;
/// A timer that has been handed out so often is shown to operators.
pub const FAILING_FROM: u32 = 3;
/// Every swap writes a database's handouts again, so their size is bounded.
const HANDOUTS_BYTES: usize = 48 << 10;
/// Apart from its name.
const HANDOUT_BYTES: usize = 40;
const LONGEST_PAUSE_MS: u64 = 3_600_000;
/// A lease's deadline is converted between two clocks, so a smaller change of a due time is no news.
const JITTER_MS: u64 = 250;

/// A database's timers after its latest commit.
#[derive(Clone, Debug, Default)]
pub struct Schedule {
    pub timers: Timers,
    /// As the record and the index have it.
    pub due_ms: Option<u64>,
}

/// One moment, by the owner's monotonic clock and by the fleet's.
#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    pub steady: Duration,
    pub ms: u64,
}

impl Now {
    /// A later moment.
    pub fn at(self, steady: Duration) -> Self {
        Self { steady, ms: self.ms + steady.saturating_sub(self.steady).as_millis() as u64 }
    }
}

/// When it comes due again: after its worker's time, and a pause of 0, 1, 2, 4 and so on seconds.
pub fn again_ms(handout: &Handout) -> u64 {
    let pause_ms = handout.attempt.checked_sub(2).map_or(0, |doublings| 1000 << doublings.min(32));
    let until_ms = if broken!(AHandoutIsNotHeld) { 0 } else { handout.until_ms };
    until_ms.saturating_add(LONGEST_PAUSE_MS.min(pause_ms))
}

pub fn memory_bytes(timers: &Timers) -> usize {
    timers.handouts.iter().map(|it| size_of::<Handout>() + it.name.len()).sum()
}

/// Whether one more row can have a handout. If not, it must take the place of one whose worker's time is up.
pub fn has_room(timers: &Timers) -> bool {
    let rows = timers.handouts.iter().filter(|it| it.is_of_a_row());
    rows.map(|it| HANDOUT_BYTES + it.name.len()).sum::<usize>() < HANDOUTS_BYTES
}

pub fn holds(timers: &Timers, leases: &LeaseTable, fence: &Fence) -> bool {
    fence.name.as_str() == TIMERS_TABLE
        && timers.handouts.iter().find(|it| it.grant == fence.grant).is_some_and(|it| match it.of {
            Handed::Row(_) => true,
            Handed::Lease(lapsed) => leases.fence_of(lapsed).is_some(),
        })
}

/// Each lease that is not released, with when it comes due and its latest handout.
pub fn runs<'a>(
    timers: &'a Timers,
    leases: &'a LeaseTable,
    now: Now,
) -> impl Iterator<Item = (u64, &'a Fence, Option<&'a Handout>)> {
    let unreleased = leases.unreleased(now.steady).filter(|_| !broken!(ALapseNeverComesDue));
    unreleased.map(move |(fence, time_left)| {
        let is_its = |it: &&Handout| !it.is_of_a_row() && *it.name == *fence.name.as_str();
        let handout = timers.handouts.iter().find(is_its);
        let lapses_ms = now.ms + time_left.as_micros().div_ceil(1000) as u64;
        (lapses_ms.max(handout.map_or(0, again_ms)), fence, handout)
    })
}

/// The earliest time at which anything can be handed out.
pub fn due_ms(timers: &Timers, leases: &LeaseTable, now: Now) -> Option<u64> {
    let rows = || timers.handouts.iter().filter(|it| it.is_of_a_row());
    let waiting = match timers.waiting {
        Waiting::Unread | Waiting::NoTable | Waiting::Nothing => None,
        Waiting::Brought => Some(0),
        Waiting::From(ms) if has_room(timers) => Some(ms),
        Waiting::From(ms) => rows().map(|it| it.until_ms.max(ms)).min(),
    };
    rows().map(again_ms).chain(waiting).chain(runs(timers, leases, now).map(|it| it.0)).min()
}

/// Whether a due time differs enough from the `stored` one to be committed. All past times are alike.
pub fn is_news(stored: Option<u64>, due_ms: Option<u64>, now: Now) -> bool {
    match (stored, due_ms) {
        (Some(stored), Some(due_ms)) => stored.max(now.ms).abs_diff(due_ms.max(now.ms)) > JITTER_MS,
        _ => stored != due_ms,
    }
}
