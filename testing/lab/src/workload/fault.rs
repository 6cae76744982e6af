//! A fault, as a workload plans it.

use anyhow::{Result, ensure};
use roost_bucket::Requests;
use serde::Deserialize;

use super::{Group, Workload, is_amount, is_positive};
use crate::timeline::FaultKind;

/// A valid fault has exactly the fields that its kind needs.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// From the end of warm-up.
    pub at_s: f64,
    pub kind: FaultKind,
    #[serde(default)]
    pub nodes: Vec<usize>,
    /// In place of `nodes`: whichever node owns this group's first database when the fault begins.
    pub owner_of: Option<String>,
    pub for_s: Option<f64>,
    // This and `old_disk_s` gain a test that nothing rests on a node's disk; what they find was not
    // measured. Off because a plain restart keeps its disk. Turn one on to play a machine that is
    // replaced, or restored from a snapshot. No journal entry covers them.
    #[serde(default)]
    pub wipe: bool,
    /// The node comes back with its disk as it was this long before the fault.
    pub old_disk_s: Option<f64>,
    pub restart_after_s: Option<f64>,
    pub factor: Option<f64>,
    pub group: Option<String>,
    pub requests: Option<Requests>,
    pub status: Option<u16>,
}

impl Fault {
    pub fn may_hit(&self, node: usize) -> bool {
        self.owner_of.is_some() || self.nodes.contains(&node)
    }

    pub fn spikes(&self, group: &Group) -> bool {
        self.kind == FaultKind::LoadSpike
            && self.group.as_ref().is_none_or(|name| *name == group.name)
    }

    pub(super) fn validate(&self, workload: &Workload) -> Result<()> {
        use FaultKind::*;
        let kind = self.kind;
        ensure!((0.0..=workload.duration_s).contains(&self.at_s), "at_s is outside the run");

        let hits_nodes = !matches!(kind, BucketStall | BucketThrottle | LoadSpike);
        let may_aim = hits_nodes && !matches!(kind, Join | CutLink) && self.nodes.is_empty();
        let needs_nodes = hits_nodes && self.owner_of.is_none();
        let ends_process = kind.ends_process();
        let lasts = !ends_process && !matches!(kind, Join | ClockJump);
        let has_factor = matches!(kind, BucketThrottle | ClockJump | LoadSpike | SlowRoute);
        let may_have_old_disk = matches!(kind, Kill | Drain) && !self.wipe;
        let has_errors = kind == BucketErrors;
        for (field, given, needed, allowed) in [
            ("nodes", !self.nodes.is_empty(), needs_nodes, hits_nodes),
            ("owner_of", self.owner_of.is_some(), false, may_aim),
            ("for_s", self.for_s.is_some(), lasts, lasts || kind == ClockJump),
            ("factor", self.factor.is_some(), has_factor, has_factor),
            ("wipe", self.wipe, false, ends_process),
            ("old_disk_s", self.old_disk_s.is_some(), false, may_have_old_disk),
            ("restart_after_s", self.restart_after_s.is_some(), false, ends_process),
            ("group", self.group.is_some(), false, kind == LoadSpike),
            ("requests", self.requests.is_some(), has_errors, has_errors),
            ("status", self.status.is_some(), has_errors, has_errors),
        ] {
            ensure!(given || !needed, "{kind} needs {field}");
            ensure!(allowed || !given, "{kind} takes no {field}");
        }

        ensure!(self.for_s.is_none_or(is_positive), "for_s must be positive");
        ensure!(self.restart_after_s.is_none_or(is_amount), "restart_after_s is negative");
        ensure!(self.old_disk_s.is_none_or(is_positive), "old_disk_s must be positive");
        let in_range = |factor: f64| is_positive(factor) || kind == ClockJump && factor.is_finite();
        ensure!(self.factor.is_none_or(in_range), "factor must be positive");
        let is_error = |status| (300..600).contains(&status);
        ensure!(self.status.is_none_or(is_error), "status must be from 300 to 599");
        if kind == CutLink {
            ensure!(matches!(self.nodes[..], [a, b] if a != b), "a link joins two nodes");
        }
        for name in self.group.iter().chain(&self.owner_of) {
            ensure!(workload.groups.iter().any(|group| group.name == *name), "no group {name}");
        }
        for &node in &self.nodes {
            let joins = |fault: &Fault| {
                fault.kind == Join && fault.at_s <= self.at_s && fault.nodes.contains(&node)
            };
            let exists = node < workload.fleet.nodes || workload.faults.iter().any(joins);
            ensure!(exists, "there is no node {node} yet");
        }
        Ok(())
    }
}
