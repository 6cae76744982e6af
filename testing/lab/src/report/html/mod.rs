//! The report as one page that needs no other file and runs no script.

mod chart;
mod plots;

use std::fmt::{self, Display, Formatter, Write};

use self::plots::Plots;
use super::clients::group_prefix;
use super::figures::Figure;
use super::{Evidence, Outcome, Report};
use crate::timeline::{Hit, TermLoss};

const STYLE: &str = include_str!("style.css");

/// A figure's name, its label and its unit.
type Column = (&'static str, &'static str, &'static str);

const TILES: [Column; 6] = [
    ("commits_per_s", "commits", "/s"),
    ("commit_p50_ms", "commit p50", "ms"),
    ("commit_p99_ms", "commit p99", "ms"),
    ("wait_max_ms", "longest wait", "ms"),
    ("usd_per_million_commits", "a million commits", "USD"),
    ("node_cpu_us_per_request", "CPU a request", "µs"),
];

const GROUP_COLUMNS: [Column; 8] = [
    ("commits_per_s", "commits", "/s"),
    ("commit_p50_ms", "commit p50", "ms"),
    ("commit_p99_ms", "commit p99", "ms"),
    ("reads_per_s", "reads", "/s"),
    ("read_p50_ms", "read p50", "ms"),
    ("read_p99_ms", "read p99", "ms"),
    ("wake_p50_ms", "wake p50", "ms"),
    ("wake_p99_ms", "wake p99", "ms"),
];

/// What the page's plots show, with a point on each line, for other tools to read.
pub struct Points<'a>(pub &'a Report<'a>);

impl Display for Points<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "plot\tseries\tsecond\tvalue")?;
        Plots::new(self.0).charts().iter().try_for_each(|chart| chart.write_points(f))
    }
}

pub struct Page<'a>(pub &'a Report<'a>);

impl Display for Page<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let name = Escaped(&self.0.evidence.workload.name);
        writeln!(f, r#"<!doctype html><html lang="en"><meta charset="utf-8">"#)?;
        writeln!(f, r#"<meta name="viewport" content="width=device-width, initial-scale=1">"#)?;
        writeln!(f, "<title>{name} · Roost lab</title><style>{STYLE}</style>")?;
        self.heading(f)?;
        self.failures(f)?;
        self.marks(f)?;
        writeln!(f, "<h2>Over time</h2>")?;
        self.faults(f)?;
        Plots::new(self.0).charts().iter().try_for_each(|chart| chart.fmt(f))?;
        self.groups(f)?;
        self.figures(f)
    }
}

impl Page<'_> {
    fn heading(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Evidence { workload, conditions, .. } = self.0.evidence;
        let (class, verdict) = match (self.0.passed(), self.0.marks_missed()) {
            (true, 0) => ("good", "passed"),
            (true, _) => ("good", "promises kept, marks ignored"),
            (false, _) => ("bad", "failed"),
        };
        let name = Escaped(&workload.name);
        writeln!(f, r#"<h1>{name}<span class="verdict {class}">{verdict}</span></h1>"#)?;
        write!(f, "<p>{} nodes, {} s of warm-up", workload.fleet.nodes, workload.warmup_s)?;
        write!(f, " and {} s timed, seed {}. ", workload.duration_s, workload.seed)?;
        writeln!(f, r#"{}</p><div class="tiles">"#, Escaped(&conditions.join(" ")))?;
        for (name, label, unit) in TILES {
            let figure = self.0.figures.get(name);
            writeln!(f, r#"<div class="tile">{label}<b>{figure} <small>{unit}</small></b></div>"#)?;
        }
        writeln!(f, "</div>")
    }

    fn failures(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Evidence { troubles, verdict, .. } = self.0.evidence;
        if troubles.is_empty() && verdict.violations == 0 {
            return Ok(());
        }
        writeln!(f, r#"<h2>What went wrong</h2><ul class="card">"#)?;
        for trouble in troubles {
            writeln!(f, r#"<li class="bad">{}</li>"#, Escaped(trouble))?;
        }
        if verdict.violations > 0 {
            writeln!(f, r#"<li class="bad">{}</li>"#, verdict.counts())?;
        }
        for violation in verdict.examples() {
            writeln!(f, "<li>{}</li>", Escaped(&violation.to_string()))?;
        }
        writeln!(f, "</ul>")
    }

    fn marks(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, r#"<h2>Marks</h2><div class="card"><table>"#)?;
        writeln!(f, "<tr><th>figure<th>measured<th>mark<th>")?;
        let mut row = |name: &str, figure: Figure, bounds: &str, outcome: Outcome| {
            let class = match outcome {
                Outcome::Met => "good",
                Outcome::Missed => "bad",
                Outcome::NotJudged => "",
            };
            write!(f, "<tr><td>{}<td>{figure}<td>{bounds}", Escaped(name))?;
            writeln!(f, r#"<td class="{class}">{}"#, outcome.word())
        };
        for name in ["violations", "unanswered"] {
            let figure = self.0.figures.get(name);
            row(
                name,
                figure,
                "max 0",
                if figure.0 == 0.0 { Outcome::Met } else { Outcome::Missed },
            )?;
        }
        for judgement in &self.0.judgements {
            row(
                &judgement.field,
                judgement.figure,
                &judgement.bounds(),
                self.0.outcome(judgement),
            )?;
        }
        writeln!(f, "</table></div>")
    }

    fn faults(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Evidence { workload, timeline, .. } = self.0.evidence;
        let seconds = |time: &std::time::Duration| time.as_secs_f64() - workload.warmup_s;
        writeln!(f, r#"<div class="faults">"#)?;
        for (hit, number) in timeline.faults.iter().zip(1..) {
            let Hit { kind, nodes, began, ended, requests, status, .. } = hit;
            write!(f, "<span><b>{number}</b>{kind}")?;
            if let Some((requests, status)) = requests.zip(*status) {
                write!(f, " ({requests:?}: {status})")?;
            }
            nodes.iter().try_for_each(|node| write!(f, " n{node}"))?;
            write!(f, ", {:.0}", seconds(began))?;
            if let Some(ended) = ended.filter(|&ended| seconds(&ended) - seconds(began) > 0.5) {
                write!(f, " to {:.0}", seconds(&ended))?;
            }
            writeln!(f, " s</span>")?;
        }
        writeln!(f, "</div>")?;
        if timeline.term_losses.is_empty() {
            return Ok(());
        }
        let tell = |loss: &TermLoss| {
            let is_healthy = timeline.healthy_takeovers().any(|healthy| healthy == loss);
            let blame = if is_healthy { " (healthy)" } else { "" };
            format!("n{} at {:.0} s{blame}", loss.node, seconds(&loss.at))
        };
        let losses: Vec<String> = timeline.term_losses.iter().map(tell).collect();
        writeln!(f, r#"<p class="faults">Found their terms sealed: {}.</p>"#, losses.join(", "))
    }

    fn groups(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, r#"<h2>Groups</h2><div class="card"><table><tr><th>group"#)?;
        GROUP_COLUMNS.iter().try_for_each(|(_, label, unit)| write!(f, "<th>{label} {unit}"))?;
        for group in &self.0.evidence.workload.groups {
            write!(f, "\n<tr><td>{}", Escaped(&group.name))?;
            for (name, ..) in GROUP_COLUMNS {
                write!(f, "<td>{}", self.0.figures.get(&(group_prefix(&group.name) + name)))?;
            }
        }
        writeln!(f, "</table></div>")
    }

    fn figures(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, r#"<h2>All figures</h2><dl class="card">"#)?;
        for (name, figure) in self.0.figures.iter() {
            if figure.is_measured() && !name.starts_with("group_") {
                writeln!(f, "<div><dt>{name}</dt><dd>{figure}</dd></div>")?;
            }
        }
        writeln!(f, "</dl>")
    }
}

struct Escaped<'a>(&'a str);

impl Display for Escaped<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.0.chars().try_for_each(|character| match character {
            '&' => f.write_str("&amp;"),
            '<' => f.write_str("&lt;"),
            other => f.write_char(other),
        })
    }
}
