//! A run that offers a fleet several times what it can do.

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use super::{Fault, Workload, is_positive};
use crate::timeline::FaultKind;

/// How many times its capacity a fleet must be offered before it may leave requests unanswered.
const LEAST_EXCESS: f64 = 3.0;

/// The `[overload]` table. Only a workload that has one may leave requests unanswered.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Overload {
    /// The commits a second that the spiked groups reach unharmed, as measured on some machine.
    pub capacity_per_s: f64,
}

impl Overload {
    pub(super) fn validate(&self, workload: &Workload) -> Result<()> {
        ensure!(is_positive(self.capacity_per_s), "capacity_per_s must be positive");
        ensure!(workload.faults.len() == 1, "[overload] goes with one fault, a load_spike");
        let spike = workload.spike().context("[overload] needs a load_spike")?;
        let spiked = workload.groups.iter().filter(|group| spike.spikes(group));
        let usual_per_s: f64 = spiked.map(|group| group.writes_per_s).sum();
        let excess = usual_per_s * spike.factor.unwrap_or(1.0) / self.capacity_per_s;
        ensure!(
            excess > LEAST_EXCESS - 1e-9,
            "the spike offers {excess:.2} times the capacity, and [overload] is for {LEAST_EXCESS}"
        );
        Ok(())
    }
}

impl Workload {
    /// The first `load_spike` in the file, which the report's `spike_*` figures describe.
    pub fn spike(&self) -> Option<&Fault> {
        self.faults.iter().find(|fault| fault.kind == FaultKind::LoadSpike)
    }

    /// A run that was cut short of its spike may not.
    pub fn may_leave_unanswered(&self) -> bool {
        self.overload.is_some() && self.spike().is_some()
    }

    /// Fits an overload to another machine or build: the spiked groups' rates change in proportion.
    pub fn with_capacity(mut self, capacity_per_s: f64) -> Result<Self> {
        ensure!(is_positive(capacity_per_s), "the capacity must be positive");
        let (overload, spike) =
            self.overload.zip(self.spike().cloned()).context("the workload has no [overload]")?;
        for group in self.groups.iter_mut().filter(|group| spike.spikes(group)) {
            group.multiply_rates(capacity_per_s / overload.capacity_per_s);
        }
        self.overload = Some(Overload { capacity_per_s });
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ONE_NODE: &str = include_str!("../../../../tests/faults/overload-one.toml");

    #[test]
    fn requests_may_go_unanswered_only_at_three_times_the_capacity_and_with_no_other_fault() {
        assert!(Workload::parse(ONE_NODE).unwrap().may_leave_unanswered());
        assert!(Workload::parse(&ONE_NODE.replace("factor = 6", "factor = 5.9")).is_err());
        let kill = "[[fault]]\nat_s = 1\nkind = 'kill'\nnodes = [1]\n[expect]";
        assert!(Workload::parse(&ONE_NODE.replace("[expect]", kill)).is_err());
        let spike = Workload::parse(include_str!("../../../../tests/faults/spike.toml"));
        assert!(!spike.unwrap().may_leave_unanswered());
    }

    #[test]
    fn another_capacity_changes_the_rates_of_the_spiked_group_alone() {
        let stated = Workload::parse(ONE_NODE).unwrap();
        let capacity_per_s = 2.0 * stated.overload.unwrap().capacity_per_s;
        let fitted = stated.clone().with_capacity(capacity_per_s).unwrap();
        let growth =
            |group: usize| fitted.groups[group].reads_per_s / stated.groups[group].reads_per_s;
        assert_eq!([growth(0), growth(1)], [1.0, 2.0]);
        fitted.validate().unwrap();
    }
}
