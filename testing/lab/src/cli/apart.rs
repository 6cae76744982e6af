//! The steps of a run as commands of their own, for a fleet that was started elsewhere.

use std::collections::HashSet;
use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use roost_bucket::{BucketConfig, Control, resolve};
use tokio::runtime::Runtime;
use tokio_util::sync::CancellationToken;

use super::options::{ReportArgs, WorkloadArgs};
use super::progress::{Step, apply_load};
use super::steps::{
    HEAD_START, check_history, check_runaways, load_nodes, read_databases_back, seed_bucket,
};
use crate::history::History;
use crate::load::{self, Part};
use crate::report::{Evidence, Report};
use crate::sample::{self, Watched};
use crate::timeline::Timeline;
use crate::tokens::Tokens;
use crate::trouble::Troubles;
use crate::workload::Workload;
use crate::{inflicted, ranges, seed};

/// A term that is lost at the very end takes this long to be reported.
const WATCH_TRAIL: Duration = Duration::from_secs(2);

/// Write a workload's databases straight to a bucket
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
    /// This machine's share of the databases
    #[arg(long, value_name = "I/N", default_value = "1/1")]
    part: Part,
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
    #[command(flatten)]
    key: Key,
    /// Where the history goes
    #[arg(long, value_name = "FILE")]
    history: PathBuf,
    /// This machine's share of the databases
    #[arg(long, value_name = "I/N", default_value = "1/1")]
    part: Part,
    /// When warm-up begins, so that several machines begin together [default: at once]
    #[arg(long, value_name = "UNIX_SECONDS")]
    start_at: Option<u64>,
    /// The generator's threads [default: by the load]
    #[arg(long, value_name = "N")]
    threads: Option<usize>,
}

/// Give a test bucket the workload's latency and limits, and record its counts and the nodes' lost terms during a load
#[derive(clap::Args)]
pub struct Watch {
    #[command(flatten)]
    workload: WorkloadArgs,
    /// The test bucket, or any of its members
    #[arg(long, value_name = "HOST:PORT", value_parser = resolve)]
    test_bucket: SocketAddr,
    /// The nodes' client addresses, in the order of their names
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', value_parser = resolve, required = true)]
    nodes: Vec<SocketAddr>,
    #[command(flatten)]
    names: Names,
    #[command(flatten)]
    key: Key,
    /// When warm-up begins
    #[arg(long, value_name = "UNIX_SECONDS")]
    start_at: u64,
    /// Where the record goes
    #[arg(long, value_name = "FILE")]
    watched: PathBuf,
}

/// Read back what a load left, check its history against the promises, and write a report
#[derive(clap::Args)]
pub struct Check {
    #[command(flatten)]
    workload: WorkloadArgs,
    /// The histories of all parts of the load
    #[arg(long, value_name = "FILE", num_args = 1.., required = true)]
    history: Vec<PathBuf>,
    // This, `--faults`, `--watched`, `--test-bucket` and `--timeline` each give the check something
    // that `run` has by itself: a read-back, the faults, the fleet's changes, or a bucket that is
    // calm for the read-back. There is no figure to measure. Off because only you know where they
    // are. Give all that your run has. See journal/real-machines.md.
    /// Nodes to read back through, started on empty disks after the load. Without them the
    /// history must hold its read-back already, as one that `run` kept does
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', value_parser = resolve)]
    nodes: Vec<SocketAddr>,
    #[command(flatten)]
    names: Names,
    #[command(flatten)]
    key: Key,
    /// The faults that were inflicted from outside, with their Unix times [default: none]
    #[arg(long, value_name = "FILE")]
    faults: Option<PathBuf>,
    /// What `watch` recorded
    #[arg(long, value_name = "FILE")]
    watched: Option<PathBuf>,
    /// The test bucket, which is told to inject nothing for the read-back
    #[arg(long, value_name = "HOST:PORT", value_parser = resolve)]
    test_bucket: Option<SocketAddr>,
    /// The timeline.json of the run that kept the history
    #[arg(long, value_name = "FILE", conflicts_with_all = ["faults", "watched"])]
    timeline: Option<PathBuf>,
    #[command(flatten)]
    report: ReportArgs,
}

#[derive(clap::Args)]
struct Names {
    /// The nodes' names, which decide where databases live [default: n0,n1,...]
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

#[derive(clap::Args)]
struct Key {
    /// The fleet's signing key, if the workload has tenants. The roost beside this program signs with it
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
}

impl Key {
    fn tokens(&self, workload: &Workload) -> Result<Tokens> {
        let Some(key) = &self.key else {
            ensure!(!workload.needs_keys(), "the workload has tenants, so give --key");
            return Ok(Tokens::default());
        };
        Tokens::sign(workload, &std::env::current_exe()?.with_file_name("roost"), key)
    }
}

/// The one use of the wall clock: from then on each machine goes by its own monotonic one.
fn instant_of(unix_s: u64) -> Result<Instant> {
    let start = SystemTime::UNIX_EPOCH + Duration::from_secs(unix_s);
    let delay = start.duration_since(SystemTime::now()).context("--start-at is in the past")?;
    Ok(Instant::now() + delay)
}

impl Seed {
    pub fn run(self) -> Result<()> {
        let (workload, _) = self.workload.read()?;
        let destination = seed::Destination { url: self.bucket, endpoint: self.endpoint };
        seed_bucket(&workload, &self.names.of(&workload)?, self.part, &destination)
    }
}

impl Load {
    pub fn run(self) -> Result<()> {
        let (workload, _) = self.workload.read()?;
        let names = self.names.of(&workload)?;
        ensure!(self.nodes.len() == names.len(), "the workload has {} nodes", names.len());
        let options = load::Options {
            nodes: load_nodes(&names, &self.nodes),
            tokens: self.key.tokens(&workload)?,
            start: self.start_at.map_or(Ok(Instant::now() + HEAD_START), instant_of)?,
            part: self.part,
            threads: self.threads,
        };
        apply_load(&workload, &options, &load::Progress::default())?.save(&self.history)
    }
}

impl Watch {
    pub fn run(self) -> Result<()> {
        let (workload, _) = self.workload.read()?;
        let nodes = workload.nodes_ever();
        ensure!(self.nodes.len() == nodes, "the workload has {nodes} nodes");
        let names = self.names.of(&workload)?;
        let tokens = self.key.tokens(&workload)?;
        let (start, stop) = (instant_of(self.start_at)?, CancellationToken::new());
        let bucket = Control::new(self.test_bucket);
        let watch = async {
            bucket.set_config(&workload.bucket).await?;
            Watched::watch(self.test_bucket, &names, &self.nodes, &tokens, start, &stop).await
        };
        let end = async {
            ranges::cut_after_warmup(&bucket, &workload, start).await?;
            tokio::time::sleep_until((start + workload.length() + WATCH_TRAIL).into()).await;
            stop.cancel();
            Ok(())
        };
        let step = Step::uncounted("Watch");
        let (watched, ()) = Runtime::new()?.block_on(async { tokio::try_join!(watch, end) })?;
        step.done(format_args!("{} terms lost", watched.news.losses.len()));
        watched.save(&self.watched)
    }
}

impl Check {
    pub fn run(self) -> Result<bool> {
        let (workload, mut conditions) = self.workload.read()?;
        let names = self.names.of(&workload)?;
        self.report.prepare()?;
        let mut watched = self.watched.as_deref().map(Watched::load).transpose()?;
        let timeline = self.timeline(&workload, watched.as_ref())?;
        let mut history = self.history()?;
        conditions.push(match watched {
            Some(_) => "The fleet ran elsewhere, so the lab saw none of its processes.".into(),
            None => "The lab did not watch this fleet, so it knows only what clients saw.".into(),
        });

        let troubles = Troubles::default();
        for node in watched.iter().flat_map(|watched| watched.missing_nodes(&timeline)) {
            troubles.note(Err(anyhow!("{} was gone at the end, by no fault", names[node])));
        }
        let (runtime, bucket) = (Runtime::new()?, self.test_bucket.map(Control::new));
        if let Some(bucket) = &bucket {
            runtime.block_on(bucket.lift_all())?;
            runtime.block_on(bucket.set_config(&BucketConfig::inject_nothing()))?;
        }
        if let Some((bucket, watched)) = bucket.as_ref().zip(watched.as_mut()) {
            let stored_bytes = runtime.block_on(sample::stored_bytes(
                bucket,
                &workload.fleet.bucket_name,
                &history,
            ))?;
            watched.observations.stored_bytes = Some(stored_bytes);
        }
        if !self.nodes.is_empty() {
            read_databases_back(
                &workload,
                &mut history,
                &self.nodes,
                &self.key.tokens(&workload)?,
            )?;
        }
        if let Some(bucket) = &bucket {
            troubles.note(runtime.block_on(sample::ensure_bucket_never_failed(bucket)));
        }

        let verdict = check_history(&workload, &names, &history, &timeline);
        check_runaways(&history, &troubles);
        let troubles = troubles.into_list();
        let report = Report::new(Evidence {
            workload: &workload,
            history: &history,
            verdict: &verdict,
            timeline: &timeline,
            observations: watched.as_ref().map(|watched| &watched.observations),
            troubles: &troubles,
            conditions: &conditions,
            ignore_marks: self.report.ignore_marks,
        });
        report.write(&self.report.out)?;
        println!("{}", report.summary());
        Ok(report.passed())
    }

    fn timeline(&self, workload: &Workload, watched: Option<&Watched>) -> Result<Timeline> {
        if let Some(file) = &self.timeline {
            return serde_json::from_slice(&fs::read(file)?).context("reading the timeline");
        }
        let faults = self.faults.as_ref().map(|file| inflicted::read(file, workload.nodes_ever()));
        let news = watched.map(|watched| watched.news.clone()).unwrap_or_default();
        Ok(news.beside(faults.transpose()?.unwrap_or_default()))
    }

    fn history(&self) -> Result<History> {
        let mut history = History::default();
        for file in &self.history {
            history.join(History::load(file)?);
        }
        // Otherwise the check would compare the clocks of two machines.
        let mut seen = HashSet::new();
        let is_disjoint = history.databases.iter().all(|database| seen.insert(database.id));
        ensure!(is_disjoint, "the histories share a database, so they are not parts of one load");
        Ok(history)
    }
}
