//! How fast a node sends the requests that its clients are waiting for.
//!
//! When many nodes have a line of claims, the last client waits for as long as the bucket takes
//! to accept them all. So none of its limit should go unused, and no node should be left behind.
//! Each refusal takes a little off the pace, and time draws it back to an aim above the share. All
//! nodes meet the same rate of refusals, so their paces go as their aims, and a longer wait aims higher.

use std::time::Duration;

/// Claims are uneven across nodes, so they may reach this many times the share while the bucket does not mind.
const AIM_WHEN_CALM: f64 = 3.0;
/// With the step, this settles at the share when about one request in twenty is refused.
const AIM_WHEN_REFUSED: f64 = 1.5;
/// What the aim is multiplied by with no line, and with one that takes `LONG_WAIT_S` or more. Between
/// them each second of wait counts for the same factor, about a ninth.
const HURRY: (f64, f64) = (0.75, 1.8);
const LONG_WAIT_S: f64 = 8.0;
/// Requests a second that one refusal takes off the pace.
const STEP_PER_S: f64 = 8.0;
const DRAWN_BACK_OVER_S: f64 = 1.0;
/// A pace that stays far below its aim shows that the limit is not what the fleet was told. The
/// aim then follows it, slowly enough that a burst of refusals does not count.
const AIM_FOLLOWS_OVER_S: f64 = 5.0;
const AIM_AHEAD: f64 = 2.0;
const LEAST: f64 = 0.02;
const CALM_AFTER: Duration = Duration::from_millis(600);
/// A process that has just started may be one of a whole fleet, whose first burst would have the
/// sealers' reads refused.
const CALM_AFTER_START: Duration = Duration::from_secs(5);
const BURST_S: f64 = 0.3;

/// The pace and its aim are multiples of the share.
#[derive(Debug)]
pub(crate) struct ClaimPace {
    pace: f64,
    aim: f64,
    balance: f64,
    calm_in: Duration,
    waiting: usize,
}

impl Default for ClaimPace {
    fn default() -> Self {
        Self {
            pace: 1.0,
            aim: AIM_WHEN_REFUSED,
            balance: 1.0,
            calm_in: CALM_AFTER_START,
            waiting: 0,
        }
    }
}

/// Throughout, `share` is this node's part of the limit that the fleet was given, in requests a second.
impl ClaimPace {
    /// Seconds until the next request may go, if that is above zero.
    pub fn wait_s(&self, share: f64) -> f64 {
        -self.balance / (share * self.pace)
    }

    pub fn set_waiting(&mut self, claims: usize) {
        self.waiting = claims;
    }

    pub fn spend(&mut self, cost: f64) {
        self.balance -= cost;
    }

    pub fn handle_refusal(&mut self, share: f64) {
        // The refusals of one burst come together, and each says less than the one before.
        let step = STEP_PER_S / share * (self.pace / self.aim * AIM_WHEN_REFUSED).min(1.0);
        self.pace = (self.pace - step).max(self.pace * 0.8).max(LEAST);
        self.calm_in = self.calm_in.max(CALM_AFTER);
    }

    /// For when every node has a line, and so none has a share to spare.
    pub fn keep_to_share(&mut self) {
        if self.calm_in.is_zero() {
            self.pace = self.pace.min(1.0);
        }
        self.calm_in = self.calm_in.max(CALM_AFTER);
    }

    pub fn advance(&mut self, elapsed: Duration, share: f64) {
        let draw = |value: f64, to: f64, over_s: f64| {
            to * (value / to).powf((-elapsed.as_secs_f64() / over_s).exp())
        };
        self.calm_in = self.calm_in.saturating_sub(elapsed);
        let boost = if self.calm_in.is_zero() {
            AIM_WHEN_CALM / AIM_WHEN_REFUSED
        } else {
            let wait_s = self.waiting as f64 / (share * self.pace);
            HURRY.0 * (HURRY.1 / HURRY.0).powf((wait_s / LONG_WAIT_S).min(1.0))
        };
        self.pace = draw(self.pace, self.aim * boost, DRAWN_BACK_OVER_S);
        self.aim =
            draw(self.aim, AIM_WHEN_REFUSED.min(self.pace * AIM_AHEAD / boost), AIM_FOLLOWS_OVER_S);
        let per_s = share * self.pace;
        self.balance = (self.balance + per_s * elapsed.as_secs_f64()).min(per_s * BURST_S);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const LIMIT: f64 = 3500.0;
    const TICK: Duration = Duration::from_millis(1);
    const ROUND_TRIP_TICKS: usize = 120;

    /// Each node has a line of claims for a bucket that accepts `per_s`, with a second of burst.
    /// Returns the seconds until all are made, and the fraction of requests that were refused.
    fn drain(mut lines: Vec<usize>, per_s: f64) -> (f64, f64) {
        let (nodes, claims) = (lines.len(), lines.iter().sum::<usize>());
        let share = LIMIT / nodes as f64;
        let mut paces: Vec<_> = lines.iter().map(|_| ClaimPace::default()).collect();
        paces.iter_mut().for_each(|pace| pace.advance(CALM_AFTER_START, share));
        let (mut tokens, mut refusals, mut sent, mut made) = (per_s, VecDeque::new(), 0, 0);
        let mut tick = 0;
        while made < claims {
            tick += 1;
            tokens = per_s.min(tokens + per_s * TICK.as_secs_f64());
            while let Some((_, node)) = refusals.pop_front_if(|(due, _)| *due <= tick) {
                ClaimPace::handle_refusal(&mut paces[node], share);
                lines[node] += 1;
            }
            for node in (0..nodes).map(|turn| (turn + tick * 7) % nodes) {
                paces[node].set_waiting(lines[node]);
                paces[node].advance(TICK, share);
                while lines[node] > 0 && paces[node].wait_s(share) <= 0.0 {
                    paces[node].spend(1.0);
                    (lines[node], sent) = (lines[node] - 1, sent + 1);
                    if tokens >= 1.0 {
                        (tokens, made) = (tokens - 1.0, made + 1);
                    } else {
                        refusals.push_back((tick + ROUND_TRIP_TICKS, node));
                    }
                }
            }
        }
        (tick as f64 * TICK.as_secs_f64(), 1.0 - made as f64 / f64::from(sent))
    }

    #[test]
    fn uneven_lines_use_nearly_the_whole_limit_with_few_refusals() {
        for nodes in [8usize, 24, 80] {
            let line = |node: usize| 60_000 / nodes * (90 + 20 * node / (nodes - 1)) / 100;
            let (took_s, refused) = drain((0..nodes).map(line).collect(), LIMIT);
            let used = 60_000.0 / LIMIT / took_s;
            assert!(used > 0.95 && refused < 0.12, "{nodes}: {used} {refused}");
        }
    }

    #[test]
    fn a_bucket_with_a_fraction_of_the_stated_limit_is_not_flooded() {
        let (took_s, refused) = drain(vec![1000; 24], LIMIT / 5.0);
        let used = 24_000.0 / (LIMIT / 5.0) / took_s;
        assert!(used > 0.95 && refused < 0.3, "{used} {refused}");
    }

    #[test]
    fn a_node_alone_with_a_line_goes_beyond_its_share() {
        let lines = (0..24).map(|node| if node == 0 { 2000 } else { 0 }).collect();
        assert!(drain(lines, LIMIT).0 < 5.0);
    }
}
