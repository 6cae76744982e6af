//! When probes are due: requests aimed at a node that is frozen, cut off or degraded, which the balancer
//! would spare it. They give a stale owner every chance to say something wrong.

use std::time::Duration;

use super::roster::Share;
use crate::history::{DatabaseId, NodeNo, Op, Time};
use crate::timeline::FaultKind;
use crate::workload::Workload;

const PER_NODE_S: f64 = 40.0;

/// Probing starts early, so that the fault finds connections open and requests in flight.
const LEAD_S: f64 = 1.0;

/// It goes on while the node is back but may not yet know what it has lost.
const TRAIL_S: f64 = 5.0;

/// The node that probes go to.
#[derive(Clone, Copy)]
pub enum Target {
    Node(NodeNo),
    /// Only the lane that sends this database's load knows its owner, so that lane sends all the probes.
    OwnerOf(DatabaseId),
}

/// The probes of one lane through one node, during one fault.
pub struct Probes {
    pub target: Target,
    /// When the fault is due.
    pub strike: Time,
    next: Time,
    end: Time,
    gap: Duration,
    writes_next: bool,
}

impl Probes {
    pub fn planned(workload: &Workload, share: Share) -> Vec<Self> {
        let gap_s = 1.0 / (PER_NODE_S * share.fraction());
        let stagger_s = gap_s * share.lane as f64 / share.lanes as f64;
        let mut all = Vec::new();
        for fault in &workload.faults {
            let may_go_stale = fault.kind.strikes_nodes() || fault.kind == FaultKind::CutLink;
            let Some(for_s) = fault.for_s.filter(|_| may_go_stale) else { continue };
            let aim = fault.owner_of.as_ref().and_then(|group| workload.first_database_of(group));
            let aimed = aim.map(|id| (Target::OwnerOf(id), 1.0 / PER_NODE_S, 0.0));
            let named =
                fault.nodes.iter().map(|&node| (Target::Node(node as NodeNo), gap_s, stagger_s));
            let at_s = workload.warmup_s + fault.at_s;
            all.extend(named.chain(aimed).map(|(target, gap_s, stagger_s)| Self {
                target,
                strike: Time::from_secs(at_s),
                next: Time::from_secs(at_s - LEAD_S + stagger_s),
                end: Time::from_secs(at_s + for_s + TRAIL_S).min(workload.length().into()),
                gap: Duration::from_secs_f64(gap_s),
                writes_next: false,
            }));
        }
        all
    }

    pub fn next_due(&self) -> Time {
        if self.next < self.end { self.next } else { Time::NEVER }
    }

    /// Takes the probe at [`next_due`](Self::next_due). Reads and writes take turns.
    pub fn pop(&mut self) -> Op {
        self.next = self.next + self.gap;
        self.writes_next = !self.writes_next;
        if self.writes_next { Op::Recent } else { Op::Append }
    }
}
