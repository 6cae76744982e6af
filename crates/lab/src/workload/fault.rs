//! A fault, as a workload plans it.

use anyhow::{Result, ensure};
use serde::Deserialize;

use super::{Workload, is_amount, is_positive};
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
    pub for_s: Option<f64>,
    #[serde(default)]
    pub wipe: bool,
    /// The node comes back with its disk as it was this long before the fault.
    pub old_disk_s: Option<f64>,
    pub restart_after_s: Option<f64>,
    pub factor: Option<f64>,
    pub group: Option<String>,
}

impl Fault {
    pub(super) fn validate(&self, workload: &Workload) -> Result<()> {
        use FaultKind::*;
        let kind = self.kind;
        ensure!((0.0..=workload.duration_s).contains(&self.at_s), "at_s is outside the run");

        let hits_nodes = !matches!(kind, BucketStall | BucketThrottle | LoadSpike);
        let ends_process = matches!(kind, Kill | Drain);
        let lasts = !matches!(kind, Kill | Drain | Join | ClockJump);
        let has_factor = matches!(kind, BucketThrottle | ClockJump | LoadSpike);
        for (field, given, needed, allowed) in [
            ("nodes", !self.nodes.is_empty(), hits_nodes, hits_nodes),
            ("for_s", self.for_s.is_some(), lasts, lasts || kind == ClockJump),
            ("factor", self.factor.is_some(), has_factor, has_factor),
            ("wipe", self.wipe, false, ends_process),
            ("old_disk_s", self.old_disk_s.is_some(), false, ends_process && !self.wipe),
            ("restart_after_s", self.restart_after_s.is_some(), false, ends_process),
            ("group", self.group.is_some(), false, kind == LoadSpike),
        ] {
            ensure!(given || !needed, "{kind} needs {field}");
            ensure!(allowed || !given, "{kind} takes no {field}");
        }

        ensure!(self.for_s.is_none_or(is_positive), "for_s must be positive");
        ensure!(self.restart_after_s.is_none_or(is_amount), "restart_after_s is negative");
        ensure!(self.old_disk_s.is_none_or(is_positive), "old_disk_s must be positive");
        let in_range = |factor: f64| is_positive(factor) || kind == ClockJump && factor.is_finite();
        ensure!(self.factor.is_none_or(in_range), "factor must be positive");
        if kind == CutLink {
            ensure!(matches!(self.nodes[..], [a, b] if a != b), "a link joins two nodes");
        }
        if let Some(name) = &self.group {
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
