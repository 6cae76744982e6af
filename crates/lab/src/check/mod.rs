//! Checks the promises P1 to P5 against the record of a run, and against nothing else.
//!
//! Each entity's final ledger gives the order of its writes, so nothing has to be searched for:
//! every rule is a pass over one entity's history, and entities are checked side by side.

mod fencing;
mod ledger;
mod order;
mod owners;
mod recovery;
mod subject;
#[cfg(test)]
mod tests;
mod violation;

use std::collections::BTreeMap;

use rayon::prelude::*;

pub use violation::{Rule, Violation};

use crate::data::Recipe;
use crate::history::{EntityHistory, History};
use crate::timeline::Timeline;
use crate::workload::Workload;
use owners::Homes;
use subject::Subject;
use violation::Findings;

const EXAMPLES_PER_RULE: usize = 10;

#[derive(Debug, Default)]
pub struct Verdict {
    pub violations: u64,
    pub by_rule: BTreeMap<Rule, u64>,
    /// The first breach of a rule in an entity, for a few entities of each rule.
    pub examples: Vec<Violation>,
    /// For each entity of the history, in order: whether a fault hit its owner.
    pub moved: Vec<bool>,
}

/// `nodes` are the names of all the workload's nodes, those that joined included.
pub fn check(
    workload: &Workload,
    nodes: &[String],
    history: &History,
    timeline: &Timeline,
) -> Verdict {
    let homes = Homes::new(nodes, workload.fleet.nodes, timeline);
    let check_one = |entity| check_entity(workload, &homes, timeline, entity);
    let checked: Vec<(Findings, bool)> = history.entities.par_iter().map(check_one).collect();

    let mut verdict = Verdict::default();
    for (findings, moved) in checked {
        verdict.moved.push(moved);
        for (first, count) in findings.into_breaches() {
            verdict.violations += count;
            *verdict.by_rule.entry(first.rule).or_default() += count;
            let shown = verdict.examples.iter().filter(|example| example.rule == first.rule);
            if shown.count() < EXAMPLES_PER_RULE {
                verdict.examples.push(first);
            }
        }
    }
    verdict.examples.sort_by_key(|example| example.rule);
    verdict
}

fn check_entity(
    workload: &Workload,
    homes: &Homes,
    timeline: &Timeline,
    entity: &EntityHistory,
) -> (Findings, bool) {
    let subject = Subject::new(entity);
    let ownership = homes.ownership(&subject, timeline);
    let mut findings = Findings::new(entity.name.clone());
    ledger::check(&subject, Recipe::new(workload, entity.id), &mut findings);
    order::check(&subject, &mut findings);
    fencing::check(&subject, &ownership.tenures, timeline, workload.fleet.lease_s, &mut findings);
    recovery::check(&subject, &ownership, timeline, &mut findings);
    (findings, ownership.is_moved())
}
