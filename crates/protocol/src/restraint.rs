//! How many calls about one entity a node may have under way to a peer that is overloaded.
//!
//! Across a network, taking a call only to refuse it costs a good part of serving it. If all the
//! retries for a busy entity reach its owner, they alone keep it overloaded, and its other entities
//! with it. So they are refused where they enter the fleet, which spreads that cost over all nodes.

use std::time::Duration;

use crate::Instant;

/// What the whole fleet may have under way for one entity after a first refusal, and at the least.
const FLEET_CALLS_FIRST: u32 = 256;
const FLEET_CALLS_MIN: u32 = 64;
/// A limit that has grown to this is lifted.
const FLEET_CALLS_MAX: u32 = 16_384;
/// Refusals that come this soon after a cut are for calls that were sent before it.
const CUT_EVERY: Duration = Duration::from_secs(1);
/// What a second without a refusal multiplies the limit by.
const GROWTH: f64 = 1.15;

#[derive(Debug, Default)]
pub struct Restraint {
    /// The latest cut: when it was made, and to how many calls for the whole fleet.
    cut: Option<(Instant, u32)>,
}

impl Restraint {
    pub fn handle_refusal(&mut self, now: Instant) {
        if self.cut.is_none_or(|(at, _)| now - at >= CUT_EVERY) {
            let calls = self.fleet_calls(now).map_or(FLEET_CALLS_FIRST, |calls| calls / 4 * 3);
            self.cut = Some((now, calls.clamp(FLEET_CALLS_MIN, 4 * FLEET_CALLS_FIRST)));
        }
    }

    /// This node's limit for each entity, if there is one. `nodes` share the fleet's.
    pub fn limit(&self, now: Instant, nodes: impl FnOnce() -> usize) -> Option<usize> {
        self.fleet_calls(now).map(|calls| (calls as usize).div_ceil(nodes().max(1)))
    }

    fn fleet_calls(&self, now: Instant) -> Option<u32> {
        let (at, calls) = self.cut?;
        let calm = (now - at).saturating_sub(CUT_EVERY);
        let grown = f64::from(calls) * GROWTH.powf(calm.as_secs_f64());
        (grown < f64::from(FLEET_CALLS_MAX)).then_some(grown as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Instant {
        Instant::from_origin(Duration::from_millis(ms))
    }

    #[test]
    fn a_peer_that_has_never_refused_has_no_limit() {
        assert_eq!(Restraint::default().limit(at(0), || 8), None);
    }

    #[test]
    fn a_burst_of_refusals_counts_once_and_lasting_ones_leave_every_node_a_call() {
        let mut restraint = Restraint::default();
        (0..1_000).for_each(|ms| restraint.handle_refusal(at(ms)));
        assert_eq!(restraint.limit(at(1_000), || 8), Some(32));
        (1_000..20_000).for_each(|ms| restraint.handle_refusal(at(ms)));
        assert_eq!(restraint.limit(at(20_000), || 8), Some(8));
        assert_eq!(restraint.limit(at(20_000), || 1_000), Some(1));
    }

    #[test]
    fn the_limit_grows_while_the_peer_refuses_nothing_and_then_goes() {
        let mut restraint = Restraint::default();
        restraint.handle_refusal(at(0));
        assert_eq!(restraint.limit(at(6_000), || 1), Some(514));
        assert_eq!(restraint.limit(at(40_000), || 1), None);
    }
}
