//! Whether this node should give its databases to a peer: the detection of gray failures.
//!
//! A node can answer every ping and still serve nothing, because its own route to the bucket is
//! slow, drops large writes or refuses some keys, or because its process hardly runs. No list of
//! such faults is complete, so the node asks two questions that cover them all:
//!
//! 1. *Is work overdue?* That is a [`Wait`] for the bucket which has made no progress.
//! 2. *Would a peer do better?* The node makes a harmless request like the overdue one, a *trial*.
//!    If that fails, it asks a peer to make the same. That is one [`Round`].
//!
//! Overload and slow SQL pass the node's own trial, and a fault of the whole bucket fails the
//! peer's too, so neither counts against the node. One round may be luck, so [`Health`] adds them up
//! in a cumulative sum (Page's CUSUM test). If each request of either node fails independently, with
//! any one probability, the sum reaches its limit from zero about three times in a million.
//!
//! A bucket that is slow or lossy for everyone fails the peer's trial too, and must not hide a node
//! that gets nothing through at all. So a round in which both failed is decided by progress, in a
//! *race*: the node sends several tiny requests of the trial's kind at once, and the peer two in a
//! row. The peer does better if both of its own land before any of the node's.
//!
//! Nor does a bucket that throttles everyone explain a request that hangs or is forbidden. So unless
//! the node's own [`Attempt`] was throttled, a peer that is throttled tries again for as long as the
//! trial allows.

use roost_breaks::broken;
use std::time::Duration;

use crate::Instant;

/// A request that takes longer than this and the time of its bytes is overdue, and a trial that does
/// has failed. A wake is three round trips, so on a slower route its client gives up before it ends.
/// A bucket that is this slow for everyone convicts nobody, since the peer's trial then fails too.
pub const ALLOWED: Duration = Duration::from_secs(1);
/// A request of the peer's in a race is given up after this. On a slower bucket a failover takes too long to help.
pub const ALLOWED_IN_A_RACE: Duration = Duration::from_secs(3);
/// A node that wants to join is held to less (hysteresis). One whose route only just passed would
/// take databases, and at the first change for the worse cost them a failover.
pub const ALLOWED_TO_JOIN: Duration = Duration::from_millis(500);
/// A process that does not run for longer than this has been paused. It is less than a read lease.
pub const PAUSE: Duration = Duration::from_millis(1500);
/// Where a single answer decides, as it does on a join or a pause, this many peers are asked. Faults
/// come together, and a peer that is sick too would say that nothing is wrong.
pub const PEERS_FOR_A_DECISION: usize = 3;
/// A request may fail for its size, so its trial is as large. At first it is cut to this, since a
/// link that is merely narrow must not be filled with trials.
pub const CUT_TRIAL_BYTES: u64 = 2 << 20;
/// A write that is still overdue when its cut trial has passed is tried at its full size, up to this.
pub const MAX_TRIAL_BYTES: u64 = 40 << 20;
/// A route that loses every second request passes every second trial, yet a wake is several requests
/// in a row. So a trial that has passed is followed by this many small ones, and fails if any does.
/// The peer makes as many, so a loss that both share still convicts nobody.
pub const TRIAL_REPEATS: usize = 4;

/// A link that is merely full fails a trial too, so a peer does better only if it can also move
/// what this node has in flight, up to this much.
pub const MAX_BACKLOG_BYTES: u64 = 1 << 20;
/// Threads that have run nothing for this long are taken to be stuck. Those of the background run at a low
/// priority, in long steps.
pub const THREADS_STUCK: Duration = Duration::from_secs(8);

/// The time between rounds while the answer is in doubt.
pub const ROUND: Duration = Duration::from_millis(250);
/// The same when the sum is at either of its ends, which it may be for hours.
const SETTLED_ROUND: Duration = Duration::from_secs(1);
/// While its peers share its trouble, a node waits this long for each of them, up to the second figure. So a slow
/// bucket gets no more trials from 300 nodes than from 80.
const SHARED_ROUND: (Duration, Duration) = (Duration::from_millis(12), Duration::from_secs(4));
const LIMIT: u32 = 10;
/// A pause counts as the rounds that it has cost, but one alone never reaches the limit.
const PAUSE_WEIGHT: u32 = 6;
/// How long a round's outcome still describes the node. When a shared fault ends, a request that it
/// swallowed may take ten seconds to be sent again.
const ROUND_COUNTS_FOR: Duration = Duration::from_secs(13);

/// A request to the bucket that has made no progress for a while.
#[derive(Clone, Copy, Debug)]
pub struct Wait {
    pub since: Instant,
    pub bytes: u64,
    /// Some attempt at it has ended in an error.
    pub has_failed: bool,
}

impl Wait {
    /// `transfer` is the time to allow for its bytes.
    pub fn is_overdue(&self, now: Instant, transfer: Duration) -> bool {
        now - self.since >= ALLOWED + if self.has_failed { Duration::ZERO } else { transfer }
    }
}

/// How one attempt at a trial ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Attempt {
    Passed,
    /// The bucket asked the node to slow down.
    Throttled,
    /// With any other error, or with no answer in time.
    Failed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Round {
    /// This node's trial passed, or it had nothing overdue and was running.
    Passed,
    /// It failed, and so did the peer's, but the bucket does answer this node.
    BothFailed,
    /// Both failed, and neither finished the race. That says nothing about this node, so the evidence from
    /// between stalls of the whole bucket adds up.
    NeitherLanded,
    /// It failed, and no peer answered.
    NoPeer,
    /// Or no peer could be asked, because this node alone cannot dial.
    OnlyPeerPassed,
    /// Both failed, and the peer won the race. Luck does that far more seldom, so it counts double.
    OnlyPeerLanded,
    /// The process did not run for longer than a [`PAUSE`], or its background threads are stuck,
    /// and a peer says that it is well. Or its request threads are stuck, and it has a peer.
    Paused,
}

impl Round {
    pub fn shows_a_better_route(self) -> bool {
        matches!(self, Self::OnlyPeerPassed | Self::OnlyPeerLanded)
    }
}

#[derive(Debug, Default)]
pub struct Health {
    /// The evidence against this node, from zero to the limit.
    sum: u32,
    is_unwell: bool,
    both_failed_at: Option<Instant>,
    /// When a peer last did better.
    outdone_at: Instant,
}

impl Health {
    pub fn handle_round(&mut self, round: Round, now: Instant) {
        self.sum = match round {
            Round::Passed => self.sum.saturating_sub(2),
            Round::NeitherLanded if now - self.outdone_at < ROUND_COUNTS_FOR => self.sum,
            Round::BothFailed | Round::NeitherLanded | Round::NoPeer => self.sum.saturating_sub(1),
            Round::OnlyPeerPassed => LIMIT.min(self.sum + 1),
            Round::OnlyPeerLanded => LIMIT.min(self.sum + 2),
            Round::Paused => LIMIT.min(self.sum + PAUSE_WEIGHT),
        };
        self.is_unwell = self.sum == LIMIT || self.is_unwell && self.sum > 0;
        match round {
            Round::BothFailed | Round::NeitherLanded => self.both_failed_at = Some(now),
            Round::OnlyPeerPassed | Round::OnlyPeerLanded => self.outdone_at = now,
            Round::Passed | Round::NoPeer | Round::Paused => {}
        }
    }

    /// From when the sum reaches its limit until it is back at zero. The node holds no databases then.
    pub fn is_unwell(&self) -> bool {
        self.is_unwell && !broken!(ASickNodeHoldsOn)
    }

    /// Nothing speaks against this node, so it may join the fleet, and stand as a peer that does better.
    pub fn is_clear(&self) -> bool {
        self.sum == 0
    }

    /// Whether what ails this node has just been shown to ail a peer too, so that a seal would not help.
    pub fn is_excused(&self, now: Instant) -> bool {
        self.is_clear() && self.both_failed_at.is_some_and(|at| now - at < ROUND_COUNTS_FOR)
    }

    pub fn gap_in_a_fleet_of(&self, nodes: usize, now: Instant) -> Duration {
        let (for_each, most) = SHARED_ROUND;
        if self.is_excused(now) { most.min(for_each * nodes as u32) } else { Duration::ZERO }
    }

    /// The time from a round to the next, given its trial's size and the time that those bytes take.
    ///
    /// With no evidence against this node, trials do not overlap for their size. On a link that is
    /// full for everyone they would pile up, and starve the very requests that they were made for.
    pub fn gap(&self, trial_bytes: u64, transfer_time: Duration) -> Duration {
        let gap = if (1..LIMIT).contains(&self.sum) { ROUND } else { SETTLED_ROUND };
        let gap = gap.mul_f64(1.0 + (trial_bytes as f64 / CUT_TRIAL_BYTES as f64).min(1.0));
        if self.is_clear() { gap.max(transfer_time) } else { gap }
    }
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    #[test]
    fn slow_trials_overlap_only_while_there_is_evidence_against_the_node() {
        let (mut health, transfer_time) = (Health::default(), Duration::from_secs(10));
        assert_eq!(health.gap(MAX_TRIAL_BYTES, transfer_time), transfer_time);
        health.sum = 1;
        assert_eq!(health.gap(MAX_TRIAL_BYTES, transfer_time), 2 * ROUND);
    }

    /// The first of `rounds` after which the node is unwell, if so many in a hundred requests fail.
    fn convicted_at(own_failures: u64, peer_failures: u64, rounds: u64) -> Option<u64> {
        let fails = |draw: u64, percent| xxh3_64(&draw.to_le_bytes()) % 100 < percent;
        let mut health = Health::default();
        (1..=rounds).find(|&n| {
            let round = match (fails(2 * n, own_failures), fails(2 * n + 1, peer_failures)) {
                (false, _) => Round::Passed,
                (true, true) => Round::BothFailed,
                (true, false) => Round::OnlyPeerPassed,
            };
            health.handle_round(round, Instant::default());
            health.is_unwell()
        })
    }

    #[test]
    fn a_node_whose_requests_mostly_fail_where_a_peers_pass_is_soon_unwell() {
        assert_eq!(convicted_at(100, 0, 100), Some(u64::from(LIMIT)));
        assert!(convicted_at(85, 2, 40).is_some());
    }

    #[test]
    fn failures_that_peers_share_convict_nobody_in_hours() {
        for percent in [10, 30, 50, 70, 90, 100] {
            assert_eq!(convicted_at(percent, percent, 20_000), None, "{percent}%");
        }
    }

    #[test]
    fn evidence_outlasts_a_short_stall_of_the_whole_bucket_and_not_a_long_one() {
        let sum_after = |stall_s| {
            let mut health = Health::default();
            health.handle_round(Round::OnlyPeerPassed, Instant::default());
            health.handle_round(
                Round::NeitherLanded,
                Instant::from_origin(Duration::from_secs(stall_s)),
            );
            health.sum
        };
        assert_eq!([5, 20].map(sum_after), [1, 0]);
    }

    #[test]
    fn one_pause_is_forgiven_and_two_in_a_row_are_not() {
        let after = |rounds: &[Round]| {
            let mut health = Health::default();
            rounds.iter().for_each(|&round| health.handle_round(round, Instant::default()));
            health
        };
        use Round::{Passed, Paused};
        assert!(!after(&[Paused, Passed, Passed, Paused]).is_unwell());
        assert!(after(&[Paused, Paused, Passed, Passed, Passed, Passed]).is_unwell());
        assert!(after(&[Paused, Paused, Passed, Passed, Passed, Passed, Passed]).is_clear());
    }
}
