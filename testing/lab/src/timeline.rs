//! What was done to the fleet, and when. The checker and the report judge a history against it.
//!
//! Times run from the start of the load, warm-up included. Nodes are given by their index.

use std::fmt;
use std::time::Duration;

use roost_bucket::Requests;
use roost_format::PlacementRecord;
use serde::{Deserialize, Serialize};

/// For this long after a fault, a node that it hit may lose its term without blame.
const EXCUSE: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    Kill,
    Freeze,
    Drain,
    Join,
    Cut,
    CutBucket,
    CutPeers,
    CutLink,
    BucketStall,
    BucketThrottle,
    ClockJump,
    FullDisk,
    LoadSpike,
    PowerCut,
    SlowRoute,
    BucketErrors,
    HungDisk,
    Stutter,
}

impl FaultKind {
    /// Whether the nodes it names may rightly lose their terms to it.
    pub fn strikes_nodes(self) -> bool {
        let silences = matches!(self, Self::Freeze | Self::Cut | Self::CutBucket | Self::CutPeers);
        silences || self.ends_process() || self.degrades()
    }

    pub fn ends_process(self) -> bool {
        matches!(self, Self::Kill | Self::Drain | Self::PowerCut)
    }

    /// Whether it is a gray failure: its nodes go on answering their peers, and may do some of their
    /// work, or all. So it does not say when they leave the fleet, nor whether they do.
    pub fn degrades(self) -> bool {
        matches!(self, Self::SlowRoute | Self::BucketErrors | Self::HungDisk | Self::Stutter)
    }
}

impl fmt::Display for FaultKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

/// One fault as it really happened.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hit {
    pub kind: FaultKind,
    pub nodes: Vec<usize>,
    /// Nothing had been done before this moment.
    pub began: Duration,
    /// All of it had been done by this moment.
    pub in_force: Duration,
    /// Nothing had been undone before this moment. `None` if it lasted to the end.
    pub ended: Option<Duration>,
    /// Which requests `bucket_errors` failed, and with what.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub requests: Option<Requests>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub status: Option<u16>,
}

impl Hit {
    /// Whether its nodes live on, but cannot write to the bucket.
    pub fn isolates(&self) -> bool {
        matches!(self.kind, FaultKind::Freeze | FaultKind::Cut | FaultKind::CutBucket)
            || self.requests.is_some_and(|requests| requests.includes(Requests::Writes))
    }
}

/// One term of a node, as the fleet listed it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Membership {
    pub node: usize,
    /// When any node was first seen to list it.
    pub joined: Duration,
    /// When half of the nodes that had listed it were seen to have dropped it.
    pub left: Option<Duration>,
}

/// A node found its term sealed by a peer, or gave it up without having been told to drain.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct TermLoss {
    pub node: usize,
    pub at: Duration,
}

/// The fleet changed the homes that it has chosen by load.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rebalancing {
    /// When a node was first seen to know of it.
    pub seen: Duration,
    pub record: PlacementRecord,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Timeline {
    /// In the order in which they began.
    pub faults: Vec<Hit>,
    pub term_losses: Vec<TermLoss>,
    /// In the order in which they were seen.
    #[serde(default)]
    pub rebalancings: Vec<Rebalancing>,
    /// In the order in which they began. Empty if nobody watched the fleet.
    #[serde(default)]
    pub memberships: Vec<Membership>,
}

impl Timeline {
    /// The faults that may rightly have cost `node` its term.
    pub fn hits_on(&self, node: usize) -> impl Iterator<Item = &Hit> {
        self.faults.iter().filter(move |hit| hit.kind.strikes_nodes() && hit.nodes.contains(&node))
    }

    /// How much of the time from `from` to `to` the whole bucket was stalled.
    pub fn stalled_between(&self, from: Duration, to: Duration) -> Duration {
        let mut counted_to = from;
        let mut total = Duration::ZERO;
        for stall in self.faults.iter().filter(|hit| hit.kind == FaultKind::BucketStall) {
            let end = stall.ended.unwrap_or(to).min(to);
            total += end.saturating_sub(stall.began.max(counted_to));
            counted_to = counted_to.max(end);
        }
        total
    }

    /// The terms lost by nodes that no fault had hit in the last 30 s.
    pub fn healthy_takeovers(&self) -> impl Iterator<Item = &TermLoss> {
        self.term_losses.iter().filter(|loss| {
            !self.hits_on(loss.node).any(|hit| {
                // The end of a process is over at once: the one that follows is a healthy one.
                let over = if hit.kind.ends_process() { Some(hit.in_force) } else { hit.ended };
                hit.began <= loss.at && over.is_none_or(|over| loss.at <= over + EXCUSE)
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn s(seconds: u64) -> Duration {
        Duration::from_secs(seconds)
    }

    fn hit(kind: FaultKind, nodes: &[usize], began: u64, ended: Option<u64>) -> Hit {
        Hit {
            kind,
            nodes: nodes.to_vec(),
            began: s(began),
            in_force: s(began),
            ended: ended.map(s),
            requests: None,
            status: None,
        }
    }

    fn is_healthy(hit: Hit, node: usize, at: u64) -> bool {
        let term_losses = vec![TermLoss { node, at: s(at) }];
        Timeline { faults: vec![hit], term_losses, ..Timeline::default() }
            .healthy_takeovers()
            .count()
            == 1
    }

    #[test]
    fn a_fault_excuses_only_its_own_nodes_and_only_for_30_seconds() {
        let freeze = || hit(FaultKind::Freeze, &[1], 10, Some(25));
        assert!(!is_healthy(freeze(), 1, 55));
        assert!(is_healthy(freeze(), 1, 56));
        assert!(is_healthy(freeze(), 1, 9));
        assert!(is_healthy(freeze(), 0, 20));
        assert!(is_healthy(hit(FaultKind::Kill, &[1], 10, Some(70)), 1, 75));
        assert!(is_healthy(hit(FaultKind::PowerCut, &[1], 10, Some(70)), 1, 75));
    }

    #[test]
    fn a_degraded_node_may_lose_its_term_but_its_peers_may_not() {
        use FaultKind::*;
        for kind in [SlowRoute, BucketErrors, HungDisk, Stutter] {
            assert!(!is_healthy(hit(kind, &[1], 10, Some(55)), 1, 50), "{kind}");
            assert!(is_healthy(hit(kind, &[1], 10, Some(55)), 1, 86), "{kind}");
            assert!(is_healthy(hit(kind, &[1], 10, Some(55)), 0, 50), "{kind}");
        }
    }

    #[test]
    fn a_broken_link_a_clock_jump_and_a_stalled_bucket_are_no_excuse() {
        for kind in [FaultKind::CutLink, FaultKind::ClockJump, FaultKind::BucketStall] {
            assert!(is_healthy(hit(kind, &[0, 1], 10, Some(25)), 1, 20), "{kind}");
        }
    }

    #[test]
    fn overlapping_stalls_count_once() {
        let stall = |began, ended| hit(FaultKind::BucketStall, &[], began, ended);
        let faults = vec![stall(10, Some(20)), stall(15, Some(25)), stall(40, None)];
        let timeline = Timeline { faults, ..Timeline::default() };
        assert_eq!(timeline.stalled_between(s(12), s(45)), s(18));
        assert_eq!(timeline.stalled_between(s(26), s(39)), s(0));
    }
}
