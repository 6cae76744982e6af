//! A node's share of one of the bucket's limits, and who may spend it when.

use std::time::Duration;

use crate::Instant;
use crate::claim_pace::ClaimPace;

/// The log's pace is chosen so that all spending comes to this much of the share in the long run.
/// The rest is for the claims of a failover, which would otherwise have to come out of the log.
const STEADY: Ceiling = Ceiling { of_share: 0.75, over_s: 30.0 };
/// The log gives way only when they need more than that.
const BURST: Ceiling = Ceiling { of_share: 0.97, over_s: 3.0 };
/// The log may always have this much of the share.
const LOG_MINIMUM: f64 = 0.22;
const SLOWEST_LOG_PER_S: f64 = 2.0;
/// Beyond this a faster log gains a few milliseconds and costs bytes and CPU in proportion.
const FASTEST_LOG_PER_S: f64 = 50.0;

/// Older debts are forgiven, as the bucket has forgotten them too.
const MAX_DEBT_S: f64 = 2.0;
/// However short the budget is, work that yields gets a turn this often.
const STARVATION: Duration = Duration::from_secs(1);

const BACK_OFF: f64 = 0.85;
const BACK_OFF_EVERY: Duration = Duration::from_millis(300);
const RECOVERY_PER_S: f64 = 0.05;
/// A failover's claims are over once the bucket has refused nothing for this long after the last seal.
const FAILOVER_PASSED: Duration = Duration::from_secs(1);
const THROTTLED_FOR: Duration = Duration::from_secs(2);

/// What a request is for, most pressing first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Leases, seals, and the rest of any job that has had its turn. Never waits.
    Now,
    /// Never waits, because it keeps to [`Budget::segment_gap`].
    Segment,
    Claim,
    Checkpoint,
    Cleanup,
}

impl Priority {
    pub const COUNT: usize = 5;
}

/// How much may be spent, as an average over some time.
#[derive(Clone, Copy, Debug)]
struct Ceiling {
    of_share: f64,
    over_s: f64,
}

#[derive(Debug)]
pub struct Budget {
    fleet_per_s: f64,
    nodes: usize,
    /// How much of the share the bucket seems willing to give, from its 503s.
    willingness: f64,
    throttled_at: Option<Instant>,
    /// When a term was last being sealed, and the willingness before that began.
    failover: Option<(Instant, f64)>,
    balance: f64,
    claims: ClaimPace,
    /// The rate of all but the log's writes, as each ceiling sees it.
    other_per_s: [(Ceiling, f64); 2],
    last_turn: [Instant; Priority::COUNT],
    updated: Instant,
}

impl Budget {
    pub fn new(fleet_per_s: f64, now: Instant) -> Self {
        Self {
            fleet_per_s,
            nodes: 1,
            willingness: 1.0,
            throttled_at: None,
            failover: None,
            balance: 0.0,
            claims: ClaimPace::default(),
            other_per_s: [(STEADY, 0.0), (BURST, 0.0)],
            last_turn: [now; Priority::COUNT],
            updated: now,
        }
    }

    pub fn set_nodes(&mut self, nodes: usize) {
        self.nodes = nodes.max(1);
    }

    /// Some terms are being sealed, so all nodes are about to claim at once. The 503s that this may
    /// draw say nothing of what the bucket will give afterwards.
    pub fn handle_failover(&mut self, terms: usize, now: Instant) {
        self.advance(now);
        self.failover = Some((now, self.failover.map_or(self.willingness, |(_, before)| before)));
        // The bucket absorbs the claims of one node's databases in a burst, and no more.
        if terms > 1 {
            self.claims.keep_to_share();
        }
    }

    /// Requests a second that this node may make.
    pub fn share(&self) -> f64 {
        self.full_share() * self.willingness
    }

    /// The share while the bucket refuses nothing.
    pub fn full_share(&self) -> f64 {
        self.fleet_per_s / self.nodes as f64
    }

    /// Spends `cost`, or says how long to wait before asking again.
    pub fn spend(&mut self, priority: Priority, cost: f64, now: Instant) -> Result<(), Duration> {
        self.advance(now);
        let share = self.share();
        let starving_in = STARVATION.saturating_sub(now - self.last_turn[priority as usize]);
        let time_to_reach =
            |level: f64| ((level - self.balance) / share).min(starving_in.as_secs_f64());
        let wait_s = match priority {
            Priority::Now | Priority::Segment => 0.0,
            Priority::Claim => self.claims.wait_s(self.full_share()),
            Priority::Checkpoint => time_to_reach(-share / 2.0),
            Priority::Cleanup => time_to_reach(0.0),
        };
        if wait_s > 0.0 {
            return Err(Duration::from_secs_f64(wait_s).max(Duration::from_millis(1)));
        }
        self.last_turn[priority as usize] = now;
        self.balance = (self.balance - cost).max(-MAX_DEBT_S * share);
        if priority == Priority::Claim {
            self.claims.spend(cost);
        }
        if priority != Priority::Segment {
            self.other_per_s
                .iter_mut()
                .for_each(|(ceiling, per_s)| *per_s += cost / ceiling.over_s);
        }
        Ok(())
    }

    /// The log gets what is left over.
    pub fn segment_gap(&mut self, now: Instant) -> Duration {
        self.advance(now);
        let [steady, burst] =
            self.other_per_s.map(|(ceiling, other)| self.share() * ceiling.of_share - other);
        let per_s = steady.min(burst).max(self.share() * LOG_MINIMUM);
        Duration::from_secs_f64(1.0 / per_s.clamp(SLOWEST_LOG_PER_S, FASTEST_LOG_PER_S))
    }

    pub fn handle_throttled(&mut self, now: Instant) {
        self.advance(now);
        // The 503s of requests that were in flight together are one piece of news.
        if self.throttled_at.is_none_or(|at| now - at >= BACK_OFF_EVERY) {
            self.throttled_at = Some(now);
            self.willingness = (self.willingness * BACK_OFF).max(0.02);
        }
    }

    /// Besides [`Self::handle_throttled`], when it was a claim that the bucket refused.
    pub fn handle_claim_refused(&mut self) {
        self.claims.handle_refusal(self.full_share());
    }

    pub fn set_claims_waiting(&mut self, claims: usize) {
        self.claims.set_waiting(claims);
    }

    pub fn is_throttled(&self, now: Instant) -> bool {
        self.throttled_at.is_some_and(|at| now - at < THROTTLED_FOR)
    }

    fn advance(&mut self, now: Instant) {
        self.claims.advance(now - self.updated, self.full_share());
        let elapsed_s = (now - self.updated).as_secs_f64();
        self.updated = self.updated.max(now);
        self.willingness = (self.willingness + RECOVERY_PER_S * elapsed_s).min(1.0);
        let has_passed = |(sealing, _): &mut (Instant, f64)| {
            now - self.throttled_at.map_or(*sealing, |at| at.max(*sealing)) >= FAILOVER_PASSED
        };
        if let Some((_, before)) = self.failover.take_if(has_passed) {
            self.willingness = self.willingness.max(before);
        }
        self.other_per_s
            .iter_mut()
            .for_each(|(ceiling, per_s)| *per_s *= (-elapsed_s / ceiling.over_s).exp());
        self.balance = (self.balance + self.share() * elapsed_s).min(self.share() / 2.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Spends for three minutes, with `claims_per_s` claims and as many checkpoints as are allowed if
    /// `greedy`. Returns the rates of segments, checkpoints and everything in the last 30 s.
    fn run(nodes: usize, claims_per_s: u64, greedy: bool) -> [f64; 3] {
        let at = |ms| Instant::from_origin(Duration::from_millis(ms));
        let mut budget = Budget::new(3500.0, at(0));
        budget.set_nodes(nodes);
        let (mut next_segment, mut counts) = (at(0), [0.0; 3]);
        for ms in 0..180_000 {
            let gap = budget.segment_gap(at(ms));
            let mut spend = |priority| budget.spend(priority, 1.0, at(ms)).is_ok();
            let segment = at(ms) >= next_segment && spend(Priority::Segment);
            let claim = ms * claims_per_s % 1000 < claims_per_s && spend(Priority::Claim);
            let checkpoint = greedy && spend(Priority::Checkpoint);
            if segment {
                next_segment = at(ms) + gap;
            }
            if ms >= 150_000 {
                counts[0] += f64::from(segment);
                counts[1] += f64::from(checkpoint);
                counts[2] += [segment, claim, checkpoint].map(f64::from).iter().sum::<f64>();
            }
        }
        counts.map(|count| count / 30.0)
    }

    #[test]
    fn a_large_fleet_keeps_under_the_limit_and_gives_the_rest_to_the_log() {
        let [segments, _, all] = run(80, 15, false);
        assert!((16.0..19.0).contains(&segments) && all * 80.0 < 2700.0, "{segments} {all}");
    }

    #[test]
    fn a_small_fleet_gets_the_fastest_log() {
        assert!(run(8, 100, false)[0] >= FASTEST_LOG_PER_S * 0.95);
    }

    #[test]
    fn a_flood_of_claims_starves_neither_the_log_nor_checkpoints() {
        let [segments, checkpoints, _] = run(80, 1000, true);
        assert!(segments >= 9.0 && (0.9..2.0).contains(&checkpoints), "{segments} {checkpoints}");
    }

    #[test]
    fn the_share_is_back_a_second_after_a_failovers_last_refusal() {
        let at = |ms| Instant::from_origin(Duration::from_millis(ms));
        let mut budget = Budget::new(100.0, at(0));
        budget.handle_failover(1, at(0));
        (1..10).for_each(|n| budget.handle_throttled(at(n * 300)));
        assert!(budget.share() < 50.0);
        budget.segment_gap(at(3700));
        assert_eq!(budget.share(), 100.0);
    }

    #[test]
    fn throttling_shrinks_the_share_and_quiet_restores_it() {
        let at = |seconds| Instant::from_origin(Duration::from_secs(seconds));
        let mut budget = Budget::new(100.0, at(0));
        (0..10).for_each(|second| budget.handle_throttled(at(second)));
        assert!(budget.share() < 50.0);
        budget.segment_gap(at(30));
        assert_eq!(budget.share(), 100.0);
    }
}
