//! Checks the promises P1 to P5 against the record of a run, and against nothing else.
//!
//! Each database's final ledger gives the order of its writes, so nothing has to be searched for:
//! every rule is a pass over one database's history, and databases are checked side by side.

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
use crate::history::{DatabaseHistory, History};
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
    /// The first breach of each rule in each database, in the order of the rules.
    pub firsts: Vec<Violation>,
    /// For each database of the history, in order: whether a fault hit its owner.
    pub moved: Vec<bool>,
}

impl Verdict {
    /// A few of each rule.
    pub fn examples(&self) -> impl Iterator<Item = &Violation> {
        let rules = self.firsts.chunk_by(|a, b| a.rule == b.rule);
        rules.flat_map(|of_a_rule| of_a_rule.iter().take(EXAMPLES_PER_RULE))
    }

    /// Show these wherever the total is shown, since that could hide a lost write among a thousand slow failovers.
    pub fn counts(&self) -> String {
        let count = |(rule, count): (&Rule, _)| format!("{} {rule:?}: {count}", rule.promise());
        self.by_rule.iter().map(count).collect::<Vec<_>>().join(", ")
    }

    /// The total, with its [counts](Self::counts).
    pub fn total(&self) -> String {
        match self.violations {
            0 => "violations 0".into(),
            total => format!("violations {total} ({})", self.counts()),
        }
    }
}

/// `nodes` are the names of all the workload's nodes, those that joined included.
pub fn check(
    workload: &Workload,
    nodes: &[String],
    history: &History,
    timeline: &Timeline,
) -> Verdict {
    let homes = Homes::new(nodes, workload.fleet.nodes, timeline);
    let check_one = |database| check_database(workload, &homes, timeline, database);
    let checked: Vec<(Findings, bool)> = history.databases.par_iter().map(check_one).collect();

    let mut verdict = Verdict::default();
    for (findings, moved) in checked {
        verdict.moved.push(moved);
        for (first, count) in findings.into_breaches() {
            verdict.violations += count;
            *verdict.by_rule.entry(first.rule).or_default() += count;
            verdict.firsts.push(first);
        }
    }
    verdict.firsts.sort_by_key(|first| first.rule);
    verdict
}

fn check_database(
    workload: &Workload,
    homes: &Homes,
    timeline: &Timeline,
    database: &DatabaseHistory,
) -> (Findings, bool) {
    let subject = Subject::new(database);
    let ownership = homes.ownership(&subject, timeline);
    let mut findings = Findings::new(database.name.clone());
    ledger::check(&subject, Recipe::new(workload, database.id), &mut findings);
    order::check(&subject, &mut findings);
    fencing::check(&subject, &ownership.tenures, timeline, workload.fleet.lease_s, &mut findings);
    recovery::check(&subject, homes, &ownership, timeline, &mut findings);
    (findings, ownership.is_moved())
}
