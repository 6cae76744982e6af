//! How long a node stays out of the fleet when it keeps giving up its term.
//!
//! A node without a term has no load, so a route that is slow only under load passes every test for
//! joining. The node then takes its databases back, and soon costs them another failover. Only the
//! relapses themselves show such a fault, so each further one doubles the time for which it stays out.

use std::time::Duration;

/// A term that lasts this long shows that the node can carry its load.
const PROVEN_AFTER: Duration = Duration::from_secs(45);
/// A second fault soon after the first may be chance.
const FREE_RELAPSES: u32 = 1;
const FIRST_ABSENCE: Duration = Duration::from_secs(15);
const MOST_DOUBLINGS: u32 = 4;
/// A lone peer would have nobody to race against, and so could not find a fault of its own.
const FEWEST_PEERS: usize = 2;

#[derive(Default)]
pub struct Relapses(Option<Streak>);

struct Streak {
    relapses: u32,
    /// The fleet's size when the node first gave up.
    nodes: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Absence {
    pub lasts: Duration,
    /// With fewer than this even a weak node is needed. A fleet spares one node, or a quarter of them.
    pub fewest_peers: usize,
}

impl Relapses {
    /// For the end of each term. `nodes` counts this one too.
    pub fn handle_end(&mut self, lasted: Duration, gave_up: bool, nodes: usize) -> Option<Absence> {
        let earlier = self.0.take().filter(|_| lasted < PROVEN_AFTER);
        if !gave_up {
            self.0 = earlier;
            return None;
        }
        let streak = self.0.insert(match earlier {
            Some(earlier) => Streak { relapses: earlier.relapses.saturating_add(1), ..earlier },
            None => Streak { relapses: 0, nodes },
        });
        let doublings = streak.relapses.checked_sub(FREE_RELAPSES + 1)?.min(MOST_DOUBLINGS);
        Some(Absence {
            lasts: FIRST_ABSENCE * (1 << doublings),
            fewest_peers: FEWEST_PEERS.max(streak.nodes - (streak.nodes / 4).max(1)),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn absences_double_up_to_a_bound_until_a_term_lasts() {
        let mut relapses = Relapses::default();
        let mut end = |lasted_s, gave_up| {
            let absence = relapses.handle_end(Duration::from_secs(lasted_s), gave_up, 24);
            absence.map_or(0, |absence| absence.lasts.as_secs())
        };
        assert_eq!([10; 3].map(|lasted_s| end(lasted_s, false)), [0; 3]);
        assert_eq!([10; 8].map(|lasted_s| end(lasted_s, true)), [0, 0, 15, 30, 60, 120, 240, 240]);
        assert_eq!([45, 10, 10].map(|lasted_s| end(lasted_s, true)), [0, 0, 15]);
    }
}
