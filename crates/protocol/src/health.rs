//! Whether this node should give its databases to a peer: the detection of gray failures.
//!
//! A node can answer every ping and still serve nothing, because its own route to the bucket is
//! slow, drops large writes or refuses some keys, or because its process hardly runs. No list of
//! such faults is complete, so the node asks two questions that cover them all:
//!
//! 1. *Is work overdue?* That is a [`Wait`] for the bucket which has made no progress.
//! 2. *Would a peer do better?* They *race*. The node runs a *sprint* of harmless requests like the
//!    overdue one. Once that is overdue too, a peer runs the same sprint.
//!
//! Both send a request again until it lands, so errors, losses, throttling and a slow route all come
//! down to time, and the node is judged by [its time beside the peer's](Rules::time_allowed). Trouble
//! that both share slows both, and so neither convicts the node nor hides a fault of its own.
//! Slow SQL does not slow a sprint at all.
//!
//! A full link or a starved machine does, and the peer runs its sprint without that load. So a node that is
//! *strained* by its own work is held to [laxer rules](Rules::UNDER_LOAD). That is only while some of its
//! writes are still on time: a queue comes and goes, whereas a slow route delays every request.
//!
//! A route through a machine that is full behaves as a queue too, and leaves the node a backlog that looks
//! like strain. So the excuse *lapses* once the node has been behind for longer than a burst of work lasts.
//! It is renewed only if its peers are strained too, since they could not then carry its databases.
//!
//! One race may be luck, so [`Health`] adds them up in a cumulative sum (Page's CUSUM test).

use roost_breaks::broken;
use std::time::Duration;

use crate::Instant;

/// A request that takes longer than this and the time of its bytes is overdue. A wake is three round
/// trips, so on a slower route its client gives up before it ends. That starts a race, and decides none.
pub const ALLOWED: Duration = Duration::from_secs(1);
/// A process that does not run for longer than this has been paused. It is less than a read lease.
pub const PAUSE: Duration = Duration::from_millis(1500);
/// Where a single answer decides, as it does on a join or a pause, this many peers are asked. Faults
/// come together, and a peer that is sick too would say that nothing is wrong.
pub const PEERS_FOR_A_DECISION: usize = 3;
/// A request may fail for its size, so a sprint's first is as large. At first it is cut to this, since a
/// link that is merely narrow must not be filled with sprints.
pub const CUT_SPRINT_BYTES: u64 = 2 << 20;
/// A write that is still overdue after a cut sprint was on time is raced at its full size, up to this.
pub const MAX_SPRINT_BYTES: u64 = 40 << 20;
/// A wake is several requests in a row, so a route that loses every second one is of little use. A sprint
/// shows that by following its first request with this many small ones.
pub const SPRINT_REPEATS: usize = 4;
/// The peer gives up after so many more tries of one request. On a worse bucket a failover would not help.
pub const PEERS_RETRIES: u32 = 3;
/// A link that is merely full slows a sprint too, so the peer must also move what this node has in
/// flight, up to this much.
pub const MAX_BACKLOG_BYTES: u64 = 1 << 20;
/// Threads that have run nothing for this long are taken to be stuck. Those of the background run at a low
/// priority, in long steps.
pub const THREADS_STUCK: Duration = Duration::from_secs(8);

/// The time between rounds while the answer is in doubt.
pub const ROUND: Duration = Duration::from_millis(250);
/// The same when the sum is at either of its ends, which it may be for hours.
const SETTLED_ROUND: Duration = Duration::from_secs(1);
/// And no more than this many races are then under way, so a bucket that hardly answers gets few.
const SETTLED_RACES: usize = 4;
/// An upload of more than this takes much of a narrow link, so its sprints are rationed.
const HEAVY_SPRINT_BYTES: u64 = 256 << 10;
/// The first and the longest rest after a heavy sprint that no peer did better. It doubles each time.
const RESTS: (Duration, Duration) = (Duration::from_secs(4), Duration::from_secs(16));
/// With no evidence against it, a node whose trouble may be everyone's waits this long for each node of the
/// fleet, up to the second figure. So a slow bucket gets no more sprints from 300 nodes than from 80.
const SHARED_ROUND: (Duration, Duration) = (Duration::from_millis(12), Duration::from_secs(4));
/// Luck seldom loses so many tries of a node's while it lets a whole sprint of the peer's through.
const TRIES_OF_A_SHUTOUT: u32 = 4;
/// A route that turns slow under a strained node is found out this much later.
const QUEUES_DRAIN_WITHIN: Duration = Duration::from_secs(5);
/// A herd of claims is over in 20 s, and a link that only just carries its node's commits can be behind for as long.
const STRAIN_EXCUSES: Duration = Duration::from_secs(40);
/// So many peers are asked whether they are strained too. It takes over a quarter of them, so that two nodes
/// which share one slow route do not excuse each other.
pub const PEERS_ASKED_OF_STRAIN: usize = 8;
/// They are asked this long before the excuse would lapse, and then this often.
pub const STRAIN_SURVEY: Duration = Duration::from_secs(2);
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

/// How a race is judged.
#[derive(Clone, Copy, Debug)]
pub struct Rules {
    /// For each of the node's requests, besides the time of its bytes. The peer starts when one has taken longer.
    pub head_start: Duration,
    /// The node may take this many times as long as the peer.
    margin: f64,
}

impl Rules {
    pub const TO_STAY: Self = Self { head_start: ALLOWED, margin: 2.0 };
    /// For a node whose own work is in its way, which a failover would only add to. A node whose requests land in
    /// this time still serves, and one whose requests do not is still replaced within 20 s.
    pub const UNDER_LOAD: Self = Self { head_start: Duration::from_secs(3), margin: 2.0 };
    /// Stricter (hysteresis). A node whose route only just kept up would take databases, and at the first
    /// change for the worse cost them a failover.
    pub const TO_JOIN: Self = Self { head_start: Duration::from_millis(500), margin: 1.5 };

    /// The node tries again twice as often as the peer. Otherwise, on a bucket that fails nearly every
    /// request, luck would let the peer win nearly every second race.
    pub fn retry_gap(self) -> Duration {
        self.head_start / 2
    }

    /// How long the node's sprint may take, once the peer has finished its own. It has no more time if
    /// not even its first request `has_landed` by then.
    pub fn time_allowed(self, peer_took: Duration, has_landed: bool) -> Duration {
        if has_landed { peer_took.mul_f64(self.margin) } else { Duration::ZERO }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Round {
    /// This node's sprint was on time, or it had nothing overdue and was running.
    Passed,
    /// It was overdue, but it landed something, and no peer did clearly better.
    Level,
    /// It landed nothing, and no peer finished. That says nothing about this node, so the evidence from
    /// between stalls of the whole bucket adds up.
    Void,
    /// It was overdue, and no peer answered.
    NoPeer,
    /// A peer did clearly better. Or none could be asked, because this node alone cannot dial.
    Outpaced,
    /// A peer finished while try after try of this node's came to nothing. That counts double, since on a
    /// troubled bucket each race takes seconds.
    ShutOut,
    /// The process did not run for longer than a [`PAUSE`], or its background threads are stuck,
    /// and a peer says that it is well. Or its request threads are stuck, and it has a peer.
    Paused,
}

impl Round {
    /// For a race that the peer has won, after so many `tries` of the node's.
    pub fn lost(has_landed: bool, tries: u32) -> Self {
        if has_landed || tries < TRIES_OF_A_SHUTOUT { Self::Outpaced } else { Self::ShutOut }
    }

    pub fn is_lost(self) -> bool {
        matches!(self, Self::Outpaced | Self::ShutOut)
    }
}

#[derive(Debug, Default)]
pub struct Health {
    /// The evidence against this node, from zero to the limit.
    sum: u32,
    is_unwell: bool,
    shared_at: Option<Instant>,
    lost_at: Option<Instant>,
    strained_at: Option<Instant>,
    overdue_at: Option<Instant>,
    /// The time for which work has kept falling overdue under strain, less that for which none has.
    behind_for: Duration,
    surveyed_at: Option<Instant>,
    /// When the latest rest from heavy sprints began, and how long it lasts.
    rest: Option<(Instant, Duration)>,
}

impl Health {
    pub fn handle_round(&mut self, round: Round, now: Instant) {
        self.sum = match round {
            Round::Passed => self.sum.saturating_sub(2),
            Round::Void if self.lost_at.is_some_and(|at| now - at < ROUND_COUNTS_FOR) => self.sum,
            Round::Level | Round::Void | Round::NoPeer => self.sum.saturating_sub(1),
            Round::Outpaced => LIMIT.min(self.sum + 1),
            Round::ShutOut => LIMIT.min(self.sum + 2),
            Round::Paused => LIMIT.min(self.sum + PAUSE_WEIGHT),
        };
        self.is_unwell = self.sum == LIMIT || self.is_unwell && self.sum > 0;
        match round {
            Round::Level | Round::Void => self.shared_at = Some(now),
            Round::Outpaced | Round::ShutOut => self.lost_at = Some(now),
            Round::Passed | Round::NoPeer | Round::Paused => {}
        }
        if round.is_lost() || round == Round::Passed {
            self.rest = None;
        }
    }

    /// The node's link or its threads are full of its own work.
    pub fn handle_strain(&mut self, now: Instant) {
        self.strained_at = Some(now);
    }

    /// Near a limit queues come and go, so this outlasts them.
    pub fn is_strained(&self, now: Instant) -> bool {
        self.strained_at.is_some_and(|at| now - at < ROUND_COUNTS_FOR)
    }

    /// For each [`ROUND`] in which the node holds a term, with or without work that `is_overdue`. A rest from its load
    /// proves nothing, so a node that rejoins with the same route has no new excuse.
    pub fn handle_tick(&mut self, is_overdue: bool, now: Instant) {
        if is_overdue {
            self.overdue_at = Some(now);
        }
        if self.overdue_at.is_none_or(|at| now - at >= QUEUES_DRAIN_WITHIN) {
            self.behind_for = self.behind_for.saturating_sub(ROUND);
        } else if self.is_strained(now) {
            self.behind_for = STRAIN_EXCUSES.min(self.behind_for + ROUND);
        }
    }

    /// True when peers should be asked whether they are strained too, for [`Self::handle_survey`].
    pub fn poll_survey(&mut self, now: Instant) -> bool {
        let is_due = self.behind_for + STRAIN_SURVEY >= STRAIN_EXCUSES
            && self.is_strained(now)
            && self.surveyed_at.is_none_or(|at| now - at >= STRAIN_SURVEY);
        if is_due {
            self.surveyed_at = Some(now);
        }
        is_due
    }

    /// Of the peers that were `asked`, so many are `strained` or did not answer.
    pub fn handle_survey(&mut self, strained: usize, asked: usize) {
        if strained * 4 > asked {
            self.behind_for = self.behind_for.min(STRAIN_EXCUSES / 2);
        }
    }

    /// Strain excuses slowness, and never a request that `has_failed`. `last_on_time` is when a write last landed
    /// without having been overdue.
    pub fn rules_to_stay(&self, has_failed: bool, last_on_time: Instant, now: Instant) -> Rules {
        let is_queueing = self.is_strained(now) && now - last_on_time < QUEUES_DRAIN_WITHIN;
        let has_lapsed = self.behind_for + STRAIN_SURVEY / 2 >= STRAIN_EXCUSES;
        if is_queueing && !has_lapsed && !has_failed { Rules::UNDER_LOAD } else { Rules::TO_STAY }
    }

    /// For the end of a race whose sprint uploaded `bytes`. If the link is full for everyone, heavy
    /// sprints are part of the cause, and must leave it to the writes that they stand for.
    pub fn handle_upload(&mut self, bytes: u64, round: Round, now: Instant) {
        if bytes > HEAVY_SPRINT_BYTES && matches!(round, Round::Void | Round::Level) {
            let (first, longest) = RESTS;
            self.rest = Some((now, self.rest.map_or(first, |(_, last)| longest.min(last * 2))));
        }
    }

    /// Whether a sprint that uploads `bytes` must wait, with so many races `under_way`. Until a peer
    /// has done better, heavy ones go one at a time.
    pub fn holds_back(&self, bytes: u64, under_way: usize, now: Instant) -> bool {
        let is_resting = self.rest.is_some_and(|(began, lasts)| now < began + lasts);
        bytes > HEAVY_SPRINT_BYTES
            && (is_resting && !self.is_unwell || self.is_clear() && under_way > 0)
    }

    /// From when the sum reaches its limit until it is back at zero. The node holds no databases then.
    pub fn is_unwell(&self) -> bool {
        self.is_unwell && !broken!(ASickNodeHoldsOn)
    }

    /// Nothing speaks against this node, so it may join the fleet, and stand as a peer that does better.
    pub fn is_clear(&self) -> bool {
        self.sum == 0
    }

    /// Whether what holds this node up has just held up a peer too, so that a seal would not help.
    pub fn is_trouble_shared(&self, now: Instant) -> bool {
        self.is_clear() && self.shared_at.is_some_and(|at| now - at < ROUND_COUNTS_FOR)
    }

    /// The least time between races, if `nodes` may all be running them.
    pub fn gap_in_a_fleet_of(&self, nodes: usize, under_way: usize, now: Instant) -> Duration {
        let (for_each, most) = SHARED_ROUND;
        let may_be_shared = self.is_trouble_shared(now) || self.is_clear() && under_way > 0;
        if may_be_shared { most.min(for_each * nodes as u32) } else { Duration::ZERO }
    }

    /// The time from the start of a race to the next, given its sprint's size and the time that those bytes take.
    /// `None` if too many are `under_way`.
    ///
    /// With no evidence against this node, sprints do not overlap for their size. On a link that is
    /// full for everyone they would pile up, and starve the very requests that they were run for.
    pub fn gap(&self, under_way: usize, bytes: u64, transfer_time: Duration) -> Option<Duration> {
        let (gap, most) = if (1..LIMIT).contains(&self.sum) {
            (ROUND, usize::MAX)
        } else {
            (SETTLED_ROUND, SETTLED_RACES)
        };
        let gap = gap.mul_f64(1.0 + (bytes as f64 / CUT_SPRINT_BYTES as f64).min(1.0));
        (under_way < most).then_some(if self.is_clear() { gap.max(transfer_time) } else { gap })
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    #[test]
    fn slow_sprints_overlap_only_while_there_is_evidence_against_the_node() {
        let (mut health, transfer_time) = (Health::default(), Duration::from_secs(10));
        assert_eq!(health.gap(0, MAX_SPRINT_BYTES, transfer_time), Some(transfer_time));
        assert_eq!(health.gap(SETTLED_RACES, 0, Duration::ZERO), None);
        health.sum = 1;
        assert_eq!(health.gap(2, MAX_SPRINT_BYTES, transfer_time), Some(2 * ROUND));
    }

    /// The first of `races` after which the node is unwell, if so many in a hundred requests are lost.
    fn convicted_at(own_losses: u64, peers_losses: u64, races: u64) -> Option<u64> {
        const TRIP: Duration = Duration::from_millis(100);
        let (rules, draws) = (Rules::TO_STAY, Cell::new(0u64));
        let is_lost =
            |percent| xxh3_64(&draws.replace(draws.get() + 1).to_le_bytes()) % 100 < percent;
        let losses = |percent| (0..50).take_while(|_| is_lost(percent)).count() as u32;
        // Of a sprint's first request, and of the unluckiest of the others.
        let sprint =
            |percent| [1, SPRINT_REPEATS].map(|n| (0..n).map(|_| losses(percent)).max().unwrap());
        let race = || {
            let (ours, theirs) = (sprint(own_losses), sprint(peers_losses));
            let delay = |lost: u32| {
                rules.head_start * lost.min(1) + rules.retry_gap() * lost.saturating_sub(1)
            };
            let [first, rest] = ours.map(|lost| TRIP + delay(lost));
            let peer_took = 2 * TRIP + rules.head_start * (theirs[0] + theirs[1]);
            let has_landed = first < rules.head_start + peer_took;
            let allowed = rules.time_allowed(peer_took, has_landed);
            let tries = 2 + peer_took.div_duration_f64(rules.retry_gap()) as u32;
            let has_finished = theirs.iter().all(|&lost| lost <= PEERS_RETRIES);
            match ours {
                [0, 0] => Round::Passed,
                _ if has_finished && first + rest > allowed => Round::lost(has_landed, tries),
                _ if has_landed => Round::Level,
                _ => Round::Void,
            }
        };
        let mut health = Health::default();
        (1..=races).find(|_| {
            health.handle_round(race(), Instant::default());
            health.is_unwell()
        })
    }

    #[test]
    fn a_node_that_loses_far_more_requests_than_its_peer_is_soon_unwell() {
        assert_eq!(convicted_at(100, 0, 100), Some(u64::from(LIMIT)));
        assert!(convicted_at(50, 2, 40).is_some() && convicted_at(100, 30, 20).is_some());
    }

    #[test]
    fn losses_that_peers_share_convict_nobody_in_hours() {
        for percent in [10, 30, 50, 70, 90, 100] {
            assert_eq!(convicted_at(percent, percent, 20_000), None, "{percent}%");
        }
    }

    #[test]
    fn strain_excuses_a_node_that_stays_behind_only_while_its_peers_are_strained_too() {
        let excused_for = |strained_peers, overdue_every| {
            let mut health = Health::default();
            let lapse = (0..2_000).find(|&tick| {
                let now = Instant::default() + ROUND * tick;
                health.handle_strain(now);
                health.handle_tick(tick % overdue_every == 0, now);
                if health.poll_survey(now) {
                    health.handle_survey(strained_peers, PEERS_ASKED_OF_STRAIN);
                }
                assert_eq!(health.rules_to_stay(true, now, now).head_start, ALLOWED);
                health.rules_to_stay(false, now, now).head_start == ALLOWED
            });
            lapse.map(|ticks| (ROUND * ticks).as_secs())
        };
        assert_eq!([excused_for(0, 1), excused_for(2, 16)], [Some(38); 2]);
        assert_eq!([excused_for(3, 1), excused_for(0, 40)], [None; 2]);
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
