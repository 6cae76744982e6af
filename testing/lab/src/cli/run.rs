//! A whole run: start a fleet, seed it, apply load and faults, read back, check, report.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, anyhow, ensure};
use tokio::runtime::Runtime;
use tokio_util::sync::CancellationToken;

use super::options::{ReportArgs, WorkloadArgs, remove_if_there};
use super::progress::{Step, apply_load};
use super::seeder::seed_with;
use super::steps::{self, HEAD_START};
use crate::faults::Injector;
use crate::fleet::{Fleet, Paths};
use crate::history::History;
use crate::report::{Evidence, Report};
use crate::sample::{self, Observations};
use crate::timeline::Timeline;
use crate::trouble::Troubles;
use crate::workload::Workload;
use crate::{load, ranges, seed};

const HISTORY: &str = "history.bin";
const TIMELINE: &str = "timeline.json";
/// For the proxies and the sampling. The load has threads of its own.
const THREADS: usize = 4;

/// Run a workload on a fleet of real processes, check it, and write a report
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    workload: WorkloadArgs,
    #[command(flatten)]
    report: ReportArgs,
    /// The node's executable [default: roost, beside this one]
    #[arg(long, value_name = "FILE")]
    roost: Option<PathBuf>,
    /// Seed with this roost-lab, for a node of another stored format [default: this one]
    #[arg(long, value_name = "FILE")]
    seeder: Option<PathBuf>,
    /// Where the bucket and the nodes keep their data until the run ends [default: the report's directory]
    #[arg(long, value_name = "DIR")]
    scratch: Option<PathBuf>,
    // Gains a history that can be checked again or doctored. Off because it is large, and a sound
    // run seldom needs it. Turn it on when working on the check. The gain was not measured, and no
    // journal entry covers it.
    /// Save the history even if it shows no violation
    #[arg(long)]
    keep_history: bool,
}

struct Record {
    history: History,
    timeline: Timeline,
    observations: Observations,
}

struct Run<'a> {
    workload: &'a Workload,
    fleet: Arc<Fleet>,
    troubles: &'a Troubles,
    runtime: &'a Runtime,
}

pub fn run(args: Args) -> Result<bool> {
    let (workload, mut conditions) = args.workload.read()?;
    let paths = args.prepare()?;
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(THREADS).enable_all().build()?;
    let fleet = Arc::new(runtime.block_on(Fleet::prepare(&workload, paths))?);
    let names = fleet.names();
    conditions.extend(fleet.describe());
    conditions.extend(args.seeder.iter().map(|lab| format!("Seeded by {}.", lab.display())));

    let troubles = Troubles::default();
    let run = Run { workload: &workload, fleet, troubles: &troubles, runtime: &runtime };
    run.start(args.seeder.as_deref())?;
    let mut record = run.load_and_faults()?;
    // What the clients saw is worth a report even if the read-back fails.
    troubles.note(run.read_back(&mut record).context("reading back"));
    let Run { fleet, .. } = run;
    let clearing_up = std::thread::spawn(|| drop(fleet));

    let Record { history, timeline, observations } = &record;
    let verdict = steps::check_history(&workload, &names, history, timeline);
    steps::check_runaways(history, &troubles);
    let troubles = troubles.into_list();
    let report = Report::new(Evidence {
        workload: &workload,
        history,
        verdict: &verdict,
        timeline,
        observations: Some(observations),
        troubles: &troubles,
        conditions: &conditions,
        ignore_marks: args.report.ignore_marks,
    });
    let out = &args.report.out;
    report.write(out)?;
    fs::write(out.join(TIMELINE), serde_json::to_string_pretty(timeline)?)?;
    if args.keep_history || verdict.violations > 0 {
        history.save(&out.join(HISTORY))?;
    }
    clearing_up.join().map_err(|_| anyhow!("clearing up failed"))?;
    println!("{}", report.summary());
    Ok(report.passed())
}

impl Args {
    fn prepare(&self) -> Result<Paths> {
        let lab = std::env::current_exe()?;
        let roost = self.roost.clone().unwrap_or_else(|| lab.with_file_name("roost"));
        ensure!(roost.is_file(), "{} is missing: build it, or give --roost", roost.display());

        self.report.prepare()?;
        let out = &self.report.out;
        let logs = out.join("logs");
        fs::create_dir_all(&logs)?;
        let old_logs = fs::read_dir(&logs)?.flatten().map(|entry| entry.path());
        let old_logs = old_logs.filter(|file| file.extension().is_some_and(|end| end == "log"));
        for file in old_logs.chain([out.join(HISTORY), out.join(TIMELINE)]) {
            remove_if_there(&file)?;
        }
        let scratch = self.scratch.as_ref().unwrap_or(out).clone();
        Ok(Paths { roost: roost.canonicalize()?, lab, logs, scratch })
    }
}

impl Run<'_> {
    fn start(&self, seeder: Option<&Path>) -> Result<()> {
        let destination = seed::Destination {
            url: format!("s3://{}", self.workload.fleet.bucket_name),
            endpoint: Some(format!("http://{}", self.fleet.bucket_address())),
        };
        let (workload, names) = (self.workload, self.fleet.names());
        match seeder {
            Some(lab) => seed_with(lab, workload, &destination)?,
            None => steps::seed_bucket(workload, &names, load::Part::WHOLE, &destination)?,
        }
        let step = Step::uncounted("Start");
        if let Err(error) = self.runtime.block_on(self.fleet.start()) {
            // A bucket that has run out of descriptors may be the cause, and not the nodes.
            let bucket =
                self.runtime.block_on(sample::ensure_bucket_never_failed(&self.fleet.bucket));
            bucket.with_context(|| format!("{error:#}"))?;
            return Err(error);
        }
        step.done(format_args!("{} nodes", self.workload.fleet.nodes));
        Ok(())
    }

    fn load_and_faults(&self) -> Result<Record> {
        let Self { workload, fleet, troubles, runtime } = self;
        let start = Instant::now() + HEAD_START;
        let nodes = steps::load_nodes(&fleet.names(), &fleet.client_addresses());
        let options = load::Options {
            nodes,
            tokens: fleet.tokens.clone(),
            start,
            part: load::Part::WHOLE,
            threads: None,
        };
        let (progress, load_over) = (load::Progress::default(), CancellationToken::new());
        let injector = Injector::new(workload, fleet, start);

        let (history, watched) = std::thread::scope(|scope| {
            let load = scope.spawn(|| {
                let _over = load_over.drop_guard_ref();
                apply_load(workload, &options, &progress)
            });
            let watch = async {
                let watched = tokio::try_join!(
                    sample::watch(fleet, start, troubles, &load_over),
                    ranges::cut_after_warmup(&fleet.bucket, workload, start),
                );
                watched.map(|(watched, ())| watched).inspect_err(|_| progress.stop())
            };
            let inflict = load_over.run_until_cancelled(injector.run(troubles));
            let (watched, _) = runtime.block_on(async { tokio::join!(watch, inflict) });
            (load.join(), watched)
        });
        let (observations, news) = watched?;
        let history = history.map_err(|_| anyhow!("the load panicked"))??;
        let timeline = news.beside(injector.into_hits());
        Ok(Record { history, timeline, observations })
    }

    fn read_back(&self, record: &mut Record) -> Result<()> {
        let Self { workload, fleet, troubles, runtime } = self;
        let step = Step::uncounted("Restart");
        runtime.block_on(async {
            fleet.raze().await?;
            let stored_bytes = sample::stored_bytes(
                &fleet.bucket,
                &self.workload.fleet.bucket_name,
                &record.history,
            )
            .await?;
            record.observations.stored_bytes = Some(stored_bytes);
            fleet.start_afresh().await
        })?;
        step.done(format_args!("{} nodes on empty disks", fleet.nodes.len()));

        let read = steps::read_databases_back(
            workload,
            &mut record.history,
            &fleet.client_addresses(),
            &fleet.tokens,
        );
        for node in &fleet.nodes {
            troubles.note(node.ensure_no_crash());
        }
        runtime.block_on(sample::ensure_bucket_never_failed(&fleet.bucket))?;
        read
    }
}
