//! The steps of a run as commands of their own, for a fleet that was started elsewhere.

use std::fs;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};

use super::options::{ReportArgs, WorkloadArgs};
use super::progress::{Step, apply_load};
use crate::history::History;
use crate::report::{Evidence, Report};
use crate::timeline::Timeline;
use crate::workload::Workload;
use crate::{check, load, read_back, seed};

/// The load's time to open its connections.
pub const HEAD_START: Duration = Duration::from_secs(1);

/// Write a workload's entities straight to a bucket
#[derive(clap::Args)]
pub struct Seed {
    #[command(flatten)]
    workload: WorkloadArgs,
    /// The fleet's bucket: s3://NAME[/PREFIX]
    #[arg(long, value_name = "URL")]
    bucket: String,
    /// The S3 server, if it is not Amazon's
    #[arg(long, value_name = "URL")]
    endpoint: Option<String>,
    #[command(flatten)]
    names: Names,
}

/// Apply a workload's load, but none of its faults, to a running fleet, and record the history
#[derive(clap::Args)]
pub struct Load {
    #[command(flatten)]
    workload: WorkloadArgs,
    /// The nodes' client addresses, in the order of their names
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', value_parser = resolve, required = true)]
    nodes: Vec<SocketAddr>,
    #[command(flatten)]
    names: Names,
    /// Where the history goes
    #[arg(long, value_name = "FILE")]
    history: PathBuf,
    /// This machine's share of the entities
    #[arg(long, value_name = "I/N")]
    part: Option<load::Part>,
    /// When warm-up begins, so that several machines begin together [default: at once]
    #[arg(long, value_name = "UNIX_SECONDS")]
    start_at: Option<u64>,
    /// The generator's threads [default: by the load]
    #[arg(long, value_name = "N")]
    threads: Option<usize>,
}

/// Read back what a load left, check its history against the promises, and write a report
#[derive(clap::Args)]
pub struct Check {
    #[command(flatten)]
    workload: WorkloadArgs,
    /// The histories of all parts of the load
    #[arg(long, value_name = "FILE", num_args = 1.., required = true)]
    history: Vec<PathBuf>,
    /// Nodes to read back through, started on empty disks after the load. Without them the
    /// history must hold its read-back already, as one that `run` kept does
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', value_parser = resolve)]
    nodes: Vec<SocketAddr>,
    #[command(flatten)]
    names: Names,
    /// The faults that were inflicted, in the form of a run's timeline.json [default: none]
    #[arg(long, value_name = "FILE")]
    timeline: Option<PathBuf>,
    #[command(flatten)]
    report: ReportArgs,
}

#[derive(clap::Args)]
struct Names {
    /// The nodes' names, which decide where entities live [default: n0,n1,...]
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    names: Vec<String>,
}

impl Names {
    fn of(&self, workload: &Workload) -> Result<Vec<String>> {
        let count = workload.nodes_ever();
        if self.names.is_empty() {
            return Ok((0..count).map(crate::fleet::node_name).collect());
        }
        ensure!(self.names.len() == count, "--names must name the workload's {count} nodes");
        Ok(self.names.clone())
    }
}

fn resolve(address: &str) -> Result<SocketAddr> {
    address.to_socket_addrs()?.next().context("the host has no address")
}

impl Seed {
    pub fn run(self) -> Result<()> {
        let (workload, _) = self.workload.read()?;
        let destination = seed::Destination { url: self.bucket, endpoint: self.endpoint };
        seed_bucket(&workload, &self.names.of(&workload)?, &destination)
    }
}

impl Load {
    pub fn run(self) -> Result<()> {
        let (workload, _) = self.workload.read()?;
        let names = self.names.of(&workload)?;
        ensure!(self.nodes.len() == names.len(), "the workload has {} nodes", names.len());
        let delay = match self.start_at {
            Some(unix_s) => (SystemTime::UNIX_EPOCH + Duration::from_secs(unix_s))
                .duration_since(SystemTime::now())
                .context("--start-at is in the past")?,
            None => HEAD_START,
        };
        let options = load::Options {
            nodes: load_nodes(&names, &self.nodes),
            start: Instant::now() + delay,
            part: self.part.unwrap_or(load::Part::WHOLE),
            threads: self.threads,
        };
        apply_load(&workload, &options, &load::Progress::default())?.save(&self.history)
    }
}

impl Check {
    pub fn run(self) -> Result<bool> {
        let (workload, mut conditions) = self.workload.read()?;
        conditions
            .push("The lab did not watch this fleet, so it knows only what clients saw.".into());
        self.report.prepare()?;
        let timeline: Timeline = match &self.timeline {
            Some(file) => {
                serde_json::from_slice(&fs::read(file)?).context("reading the timeline")?
            }
            None => Timeline::default(),
        };
        let mut history = History::default();
        for file in &self.history {
            history.join(History::load(file)?);
        }
        if !self.nodes.is_empty() {
            read_entities_back(&workload, &mut history, &self.nodes)?;
        }
        let verdict = check_history(&workload, &self.names.of(&workload)?, &history, &timeline);
        let report = Report::new(Evidence {
            workload: &workload,
            history: &history,
            verdict: &verdict,
            timeline: &timeline,
            observations: None,
            troubles: &[],
            conditions: &conditions,
            ignore_marks: self.report.ignore_marks,
        });
        report.write(&self.report.out)?;
        println!("{}", report.summary());
        Ok(report.passed())
    }
}

pub fn load_nodes(names: &[String], addresses: &[SocketAddr]) -> Vec<load::Node> {
    let node = |(name, &address): (&String, _)| load::Node { name: name.clone(), address };
    names.iter().zip(addresses).map(node).collect()
}

pub fn seed_bucket(
    workload: &Workload,
    names: &[String],
    destination: &seed::Destination,
) -> Result<()> {
    let step = Step::counted("Seed");
    let seeded = seed::seed(workload, names, destination, &step.bar)?;
    let mb = seeded.database_bytes / 1_000_000;
    step.done(format_args!("{} entities of {mb} MB", seeded.entities));
    Ok(())
}

pub fn read_entities_back(
    workload: &Workload,
    history: &mut History,
    nodes: &[SocketAddr],
) -> Result<()> {
    let step = Step::counted("Read back");
    read_back::run(workload, history, nodes, &step.bar)?;
    step.done(format_args!("{} entities", history.entities.len()));
    Ok(())
}

pub fn check_history(
    workload: &Workload,
    names: &[String],
    history: &History,
    timeline: &Timeline,
) -> check::Verdict {
    let step = Step::uncounted("Check");
    let verdict = check::check(workload, names, history, timeline);
    step.done(format_args!("{} violations", verdict.violations));
    verdict
}
