//! Which side of a split carries on, and seals the others. Any seal is safe, so this decides only who is
//! served, and how soon.
//!
//! Sides are measured on one *panel*, the fleet's lowest terms, so that all nodes count the same sample. A node
//! that reaches most of the panel carries on. Any other states its [`Side`] in its term's record, and reads
//! what the others have stated. So the bucket, which all sides still share, shows when there is no majority, and no
//! node has to guess that from a wait. The best side then carries on, if it has clients.
//!
//! A node that has stated a side stays bound by it for a while. Otherwise a side that has lost could take
//! itself for the majority of those that the winner has not sealed yet.

use std::cmp::Reverse;
use std::time::Duration;

use roost_breaks::broken;
use roost_format::{Clients, Side, TermId};
use serde::{Deserialize, Serialize};

use crate::Instant;

/// Terms' ids are random. A third of a larger fleet holds half of so many about once in a thousand splits.
pub const PANEL: usize = 64;
/// For a minority to take the whole load is drastic, so it first gives the network this long to heal. The
/// counts that follow must agree for some seconds more.
const MINORITY_WAITS: Duration = Duration::from_secs(4);
/// Under a quarter of the fleet may not bear that load, and waits as long as a failover can spare.
const FEW_WAIT: Duration = Duration::from_secs(9);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ruling {
    /// No side could outrank ours, whatever it stated.
    Unbeatable,
    /// None has so far. That must hold for long enough for all sides to have stated theirs.
    Best,
    No,
}

/// The requests that clients have brought to this node.
#[derive(Clone, Copy, Debug, Default)]
pub struct Demand {
    pub last_arrival: Option<Instant>,
    pub under_way: usize,
}

/// What a node tells the peers on its side.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Stance {
    /// Since a client's request last came.
    idle_for: Option<Duration>,
    is_waited_for: bool,
    pub has_stated_a_side: bool,
}

impl Stance {
    pub fn new(demand: Demand, has_stated_a_side: bool, now: Instant) -> Self {
        let idle_for = demand.last_arrival.map(|at| now - at);
        Self { idle_for, is_waited_for: demand.under_way > 0, has_stated_a_side }
    }

    /// For a split that had `lasted` so long when the node said this.
    pub fn clients(self, lasted: Duration) -> Clients {
        match self.idle_for {
            Some(idle_for) if idle_for < lasted => Clients::New,
            _ if self.is_waited_for => Clients::Earlier,
            _ => Clients::None,
        }
    }
}

fn rank(side: &Side) -> impl Ord + use<> {
    (side.clients, side.terms.len(), Reverse(side.terms.first().copied()))
}

/// `theirs` are the terms of the panel that `ours` does not reach.
pub fn is_majority(ours: &Side, theirs: &[TermId]) -> bool {
    ours.terms.len() > theirs.len()
}

/// A majority needs no clients. Exactly half is beaten by no other side if it has new ones, and the lowest term.
pub fn is_unbeatable(ours: &Side, theirs: &[TermId]) -> bool {
    is_majority(ours, theirs)
        || rank(ours) > rank(&Side { clients: Clients::New, terms: theirs.to_vec() })
}

/// Those of `theirs` that are on none of the `stated` sides. They may all reach each other.
pub fn unexplained(theirs: &[TermId], stated: &[Side]) -> Vec<TermId> {
    let is_on_a_side = |term| stated.iter().any(|side| side.terms.contains(term));
    theirs.iter().filter(|&term| !is_on_a_side(term)).copied().collect()
}

/// Whether `ours` should carry on, given the sides that `theirs` have `stated`. The split has `lasted` so
/// long, and none of `theirs` has been heard from in the last `quiet` of that.
pub fn is_best(
    (ours, theirs): (&Side, &[TermId]),
    stated: &[Side],
    lasted: Duration,
    quiet: Duration,
) -> bool {
    let (size, panel) = (ours.terms.len(), ours.terms.len() + theirs.len());
    let has_waited = match () {
        // Peers that are heard from are only slow, or else this node's own calls fail.
        () if size < theirs.len() => {
            quiet >= if 4 * size < panel { FEW_WAIT } else { MINORITY_WAITS }
        }
        // The other half's clients need time to ask again.
        () => ours.clients == Clients::New || lasted >= MINORITY_WAITS,
    };
    let may_be_a_majority = 2 * unexplained(theirs, stated).len() > panel;
    has_waited
        && size > 0
        && ours.clients > Clients::None
        && !may_be_a_majority
        && stated.iter().all(|other| rank(other) < rank(ours))
        && !broken!(OnlyAMajorityCarriesOn)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn side(clients: Clients, terms: &[u64]) -> Side {
        Side { clients, terms: terms.iter().copied().map(TermId).collect() }
    }

    /// Which of `sides` carry on after so many seconds, if those that are not `silent` have stated theirs.
    fn winners(sides: &[Side], silent: &[usize], after_s: u64) -> Vec<usize> {
        let wins = |&us: &usize| {
            let others = || (0..sides.len()).filter(move |&other| other != us);
            let theirs = Vec::from_iter(others().flat_map(|it| sides[it].terms.clone()));
            let stated = others().filter(|it| !silent.contains(it)).map(|it| sides[it].clone());
            let after = Duration::from_secs(after_s);
            is_best((&sides[us], &theirs), &Vec::from_iter(stated), after, after)
        };
        (0..sides.len()).filter(wins).collect()
    }

    #[test]
    fn clients_count_first_then_size_and_then_the_lowest_term() {
        use Clients::{Earlier, New, None};
        for (clients, winner) in [
            ([New, New, New], &[1][..]),
            ([New, Earlier, New], &[2]),
            ([New, Earlier, None], &[0]),
            ([None, None, None], &[]),
        ] {
            let sides =
                [side(clients[0], &[1]), side(clients[1], &[2, 5]), side(clients[2], &[3, 4])];
            assert_eq!(winners(&sides, &[], 60), winner, "{clients:?}");
        }
    }

    #[test]
    fn no_minority_carries_on_while_those_that_have_stated_nothing_could_be_a_majority() {
        let sides =
            [side(Clients::New, &[1]), side(Clients::None, &[2]), side(Clients::None, &[3])];
        assert_eq!(winners(&sides, &[1, 2], 600), [0; 0]);
        assert_eq!(winners(&sides, &[2], 600), [0]);
    }

    #[test]
    fn the_smaller_the_side_the_longer_it_waits() {
        let wait_s = |nodes: u64| {
            let sides = Vec::from_iter((0..nodes).map(|term| side(Clients::New, &[term])));
            (0..60).find(|&after_s| winners(&sides, &[], after_s) == [0])
        };
        assert_eq!([2, 3, 5].map(wait_s), [0, 4, 9].map(Some));
    }

    #[test]
    fn one_half_at_most_is_unbeatable() {
        let halves = [side(Clients::New, &[1, 4]), side(Clients::New, &[2, 3])];
        assert_eq!(
            [0, 1].map(|us| is_unbeatable(&halves[us], &halves[1 - us].terms)),
            [true, false]
        );
        assert!(!is_unbeatable(&side(Clients::Earlier, &[1, 4]), &halves[1].terms));
    }
}
