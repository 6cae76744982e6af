//! Shrinking a workload for a small machine.

use anyhow::{Result, ensure};

use super::Workload;
use crate::timeline::FaultKind;

/// Nodes that a shrunken fleet keeps besides those the workload names, so that there are successors.
const SPARE_NODES: usize = 2;

/// The marks that are totals of the load, and so shrink with it.
const TOTAL_MARKS: [&str; 3] = ["commits_per_s", "reads_per_s", "moved_databases"];

impl Workload {
    /// Multiplies counts and rates by `scale`. Sizes, times and the bucket stay as they are.
    pub fn scaled(mut self, scale: f64) -> Result<Self> {
        ensure!(scale > 0.0 && scale <= 1.0, "the scale must be above 0 and at most 1");
        let shrink = |count: u32| (f64::from(count) * scale).ceil() as u32;

        self.scale *= scale;
        self.fleet.nodes = (shrink(self.fleet.nodes as u32) as usize).max(self.fewest_nodes());
        for group in &mut self.groups {
            let sleepers = shrink(group.stored - group.active);
            group.active = shrink(group.active);
            group.stored = group.active + sleepers;
            group.multiply_rates(scale);
        }
        if let Some(overload) = &mut self.overload {
            overload.capacity_per_s *= scale;
        }
        for group in &mut self.runaways {
            group.active = shrink(group.active);
        }
        for field in TOTAL_MARKS {
            if let Some(mark) = self.expect.get_mut(field) {
                mark.min = mark.min.map(|total| total * scale);
                mark.max = mark.max.map(|total| total * scale);
            }
        }
        Ok(self)
    }

    fn fewest_nodes(&self) -> usize {
        // Nodes that join are numbered from the end of the fleet, which must then stay put.
        if self.faults.iter().any(|fault| fault.kind == FaultKind::Join) {
            return self.fleet.nodes;
        }
        let faulted = self.faults.iter().flat_map(|fault| fault.nodes.iter().copied());
        let pinned = self.groups.iter().filter_map(|group| group.on_node);
        let named = faulted.chain(pinned).max().unwrap_or(0) + 1;
        (named + SPARE_NODES).min(self.fleet.nodes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scaling_shrinks_counts_and_rates_but_keeps_every_group_and_some_successors() {
        let freeze = include_str!("../../../../workloads/freeze.toml");
        let small = Workload::parse(freeze).unwrap().scaled(0.1).unwrap();
        assert_eq!(small.fleet.nodes, 3);
        let active: Vec<u32> = small.groups.iter().map(|group| group.active).collect();
        assert_eq!(active, [150, 1, 600]);
        assert_eq!(small.groups[1].writes_per_s, 80.0);
    }
}
