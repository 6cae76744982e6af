//! Turns what a run recorded into figures, a verdict, and the files that tell of them.

mod clients;
mod costs;
mod figures;
mod html;
mod marks;
mod spike;
mod text;
mod waits;

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::ser::{Serialize, SerializeMap, Serializer};

use self::clients::Clients;
use self::figures::Figures;
use self::marks::Judgement;
use crate::check::Verdict;
use crate::history::History;
use crate::sample::Observations;
use crate::timeline::Timeline;
use crate::workload::Workload;

/// The files that a report may write.
pub const FILES: [&str; 5] = [JSON, HTML, POINTS, LONGEST_WAITS, VIOLATIONS];
const JSON: &str = "report.json";
const HTML: &str = "report.html";
const POINTS: &str = "plots.tsv";
const LONGEST_WAITS: &str = "longest-waits.txt";
const VIOLATIONS: &str = "violations.txt";

/// All that a report is made from.
pub struct Evidence<'a> {
    pub workload: &'a Workload,
    pub history: &'a History,
    pub verdict: &'a Verdict,
    pub timeline: &'a Timeline,
    /// `None` if the lab did not watch the fleet.
    pub observations: Option<&'a Observations>,
    /// Each of these fails the run.
    pub troubles: &'a [String],
    /// How the run was set up, and where it departed from the workload's file.
    pub conditions: &'a [String],
    pub ignore_marks: bool,
}

pub struct Report<'a> {
    evidence: Evidence<'a>,
    clients: Clients,
    figures: Figures,
    judgements: Vec<Judgement>,
}

/// Finds a misspelt mark before the run, not after it.
pub fn ensure_marks_are_known(workload: &Workload) -> Result<()> {
    let (history, timeline) = (History::default(), Timeline::default());
    let mut clients = Clients::new(workload, &history, &[]);
    let figures = measure(workload, &history, &mut clients, 0, &timeline, None);
    for field in workload.expect.keys() {
        let is_known = figures.iter().any(|(name, _)| name == field);
        ensure!(is_known, "[expect] names {field}, which is not a figure of the report");
    }
    Ok(())
}

fn measure(
    workload: &Workload,
    history: &History,
    clients: &mut Clients,
    violations: u64,
    timeline: &Timeline,
    observations: Option<&Observations>,
) -> Figures {
    let mut figures = Figures::default();
    figures.add("scale", workload.scale);
    figures.add("nodes", workload.fleet.nodes as f64);
    figures.add("warmup_s", workload.warmup_s);
    figures.add("duration_s", workload.duration_s);
    figures.add("violations", violations as f64);
    let if_watched = |count: usize| observations.map_or(f64::NAN, |_| count as f64);
    figures.add("terms_lost", if_watched(timeline.term_losses.len()));
    figures.add("healthy_takeovers", if_watched(timeline.healthy_takeovers().count()));
    clients.add_figures(workload, &mut figures);
    spike::add_figures(workload, history, &mut figures);
    for group in &workload.runaways {
        let endings = history.runaways.get(&group.name).into_iter().flatten();
        let (mut successes, mut attempts) = (0, 0);
        for (ending, count) in endings {
            attempts += count;
            successes += if ending.is_success() { *count } else { 0 };
        }
        for (name, count) in [("attempts", attempts), ("successes", successes)] {
            let per_s = count as f64 / workload.duration_s;
            figures.add(format!("runaway_{}_{name}_per_s", group.name), per_s);
        }
    }
    let unwatched = Observations::default();
    let observations = observations.unwrap_or(&unwatched);
    costs::add_figures(workload, observations, history.live_bytes(), &mut figures);
    figures
}

impl<'a> Report<'a> {
    pub fn new(evidence: Evidence<'a>) -> Self {
        let Evidence { workload, history, verdict, timeline, observations, .. } = evidence;
        let mut clients = Clients::new(workload, history, &verdict.moved);
        let figures =
            measure(workload, history, &mut clients, verdict.violations, timeline, observations);
        let judgements = marks::judge(&workload.expect, &figures);
        Self { evidence, clients, figures, judgements }
    }

    pub fn passed(&self) -> bool {
        self.kept_promises() && (self.evidence.ignore_marks || self.marks_missed() == 0)
    }

    fn kept_promises(&self) -> bool {
        let is_zero = |name| self.figures.get(name).0 == 0.0;
        let is_answered = is_zero("unanswered") || self.evidence.workload.may_leave_unanswered();
        is_zero("violations") && is_answered && self.evidence.troubles.is_empty()
    }

    fn marks_missed(&self) -> usize {
        self.judgements
            .iter()
            .filter(|judgement| self.outcome(judgement) == Outcome::Missed)
            .count()
    }

    fn outcome(&self, judgement: &Judgement) -> Outcome {
        if judgement.is_met() {
            Outcome::Met
        } else if !judgement.figure.is_measured()
            && !self.evidence.observations.is_some_and(Observations::saw_processes)
        {
            Outcome::NotJudged
        } else {
            Outcome::Missed
        }
    }

    pub fn write(&self, dir: &Path) -> Result<()> {
        let write = |name: &str, text: String| {
            let path = dir.join(name);
            fs::write(&path, text).with_context(|| format!("writing {}", path.display()))
        };
        write(JSON, serde_json::to_string_pretty(self)? + "\n")?;
        write(HTML, html::Page(self).to_string())?;
        write(POINTS, html::Points(self).to_string())?;
        write(LONGEST_WAITS, format!("{}\n{}", text::LongestWaits(self), text::Tail(self)))?;
        let violations = &self.evidence.verdict.firsts;
        if !violations.is_empty() {
            write(
                VIOLATIONS,
                violations.iter().map(|violation| format!("{violation}\n")).collect(),
            )?;
        }
        Ok(())
    }

    pub fn summary(&self) -> String {
        text::Summary(self).to_string()
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Outcome {
    Met,
    Missed,
    /// Only a run that starts its own fleet is sure to measure it.
    NotJudged,
}

impl Outcome {
    fn word(self) -> &'static str {
        match self {
            Self::Met => "met",
            Self::Missed => "MISSED",
            Self::NotJudged => "not judged",
        }
    }
}

/// One flat object.
impl Serialize for Report<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Evidence { workload, troubles, conditions, ignore_marks, .. } = self.evidence;
        let mut object = serializer.serialize_map(None)?;
        object.serialize_entry("workload", &workload.name)?;
        object.serialize_entry("seed", &workload.seed)?;
        object.serialize_entry("passed", &self.passed())?;
        object.serialize_entry("marks_missed", &self.marks_missed())?;
        object.serialize_entry("marks_ignored", &ignore_marks)?;
        object.serialize_entry("violations_by_rule", &self.evidence.verdict.counts())?;
        object.serialize_entry("troubles", &troubles.join("\n"))?;
        object.serialize_entry("conditions", &conditions.join(" "))?;
        for (name, figure) in self.figures.iter() {
            object.serialize_entry(name, &figure)?;
        }
        object.end()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_mark_of_every_workload_names_a_figure() {
        for workload in Workload::all_in_the_repository() {
            ensure_marks_are_known(&workload).unwrap();
        }
    }

    #[test]
    fn a_misspelt_mark_is_refused() {
        let smoke = include_str!("../../../../workloads/smoke.toml");
        let workload = Workload::parse(&smoke.replace("commits_per_s", "comits_per_s")).unwrap();
        assert!(ensure_marks_are_known(&workload).is_err());
    }
}
