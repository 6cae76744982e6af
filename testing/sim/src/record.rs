//! What a run leaves behind: a hash of all that happened, counts of the paths that it reached, the
//! first violation, and on request its logs.

use std::collections::BTreeMap;
use std::fmt::{self, Write};
use std::time::Duration;

use tracing::field::{Field, Visit};
use tracing::span;

use crate::Sim;
use crate::check::require;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Logs {
    #[default]
    Off,
    /// Faults, and the nodes' own logs.
    Events,
    /// Also the clients' requests, and all that changes in the bucket but segments.
    Requests,
    /// Also every request to the bucket.
    Everything,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    pub seed: u64,
    /// A hash of which task ran when, and of every byte that was stored or replied.
    pub trace: u64,
    pub simulated: Duration,
    /// How often each path was reached.
    pub reached: BTreeMap<String, u64>,
    /// Whether the bucket was tampered with. In any other run, a report of damage is a violation.
    pub is_tampered: bool,
    pub violation: Option<Violation>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub at: Duration,
    pub rule: &'static str,
    pub evidence: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "at {:.3} s, against \"{}\": {}", self.at.as_secs_f64(), self.rule, self.evidence)
    }
}

impl Sim {
    pub fn log(&self, level: Logs, line: fmt::Arguments<'_>) {
        if level <= self.logs() {
            println!("{:10.4} {:>8} {line}", self.now().as_secs_f64(), self.running());
        }
    }

    pub fn reach(&self, path: &str) {
        let reached = &mut self.report().reached;
        match reached.get_mut(path) {
            Some(count) => *count += 1,
            None => drop(reached.insert(path.to_owned(), 1)),
        }
    }

    pub fn times_reached(&self, path: &str) -> u64 {
        self.report().reached.get(path).copied().unwrap_or(0)
    }

    pub fn trace(&self, bytes: &[u8]) {
        let trace = &mut self.report().trace;
        *trace = xxhash_rust::xxh3::xxh3_64_with_seed(bytes, *trace);
    }

    pub fn expect_damage(&self) {
        self.report().is_tampered = true;
    }

    /// Ends the run if `finding` is an error.
    pub fn uphold(&self, rule: &'static str, finding: Result<(), String>) {
        if let Err(evidence) = finding {
            let violation = Violation { at: self.now(), rule, evidence };
            self.report().violation.get_or_insert(violation);
        }
    }
}

/// Counts what nodes log, and prints it with the simulated time.
pub(crate) struct NodeLogs(pub Sim);

#[derive(Default)]
struct Line {
    /// The parts that are the same each time.
    message: String,
    fields: String,
    reports_damage: bool,
}

impl Visit for Line {
    fn record_debug(&mut self, field: &Field, value: &dyn fmt::Debug) {
        self.reports_damage |= field.name() == "damaged";
        let _ = match field.name() {
            "message" => write!(self.message, "{value:?}"),
            "reason" | "why" => write!(self.message, ": {value:?}"),
            name => write!(self.fields, " {name}={value:?}"),
        };
    }
}

impl tracing::Subscriber for NodeLogs {
    fn enabled(&self, metadata: &tracing::Metadata<'_>) -> bool {
        metadata.is_event() && *metadata.level() <= tracing::Level::INFO
    }

    fn event(&self, event: &tracing::Event<'_>) {
        let mut line = Line::default();
        event.record(&mut line);
        self.0.reach(&format!("node: {}", line.message));
        self.0.log(Logs::Events, format_args!("{}{}", line.message, line.fields));
        if line.reports_damage {
            self.0.reach("node: a report of damage");
            let is_tampered = self.0.report().is_tampered;
            self.0.uphold(
                "no damage is reported unless there is some",
                require(is_tampered, || line.message + &line.fields),
            );
        }
    }

    fn new_span(&self, _: &span::Attributes<'_>) -> span::Id {
        unreachable!("spans are not enabled")
    }

    fn record(&self, _: &span::Id, _: &span::Record<'_>) {}
    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}
    fn enter(&self, _: &span::Id) {}
    fn exit(&self, _: &span::Id) {}
}
