//! The flags that several commands share.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

use crate::report;
use crate::workload::Workload;

/// Every step of one run must be given the same ones.
#[derive(clap::Args)]
pub struct WorkloadArgs {
    /// The workload's file
    workload: PathBuf,
    // Gains a run that fits a small machine; the saving was not measured. Off because the bucket's
    // limits do not shrink, so a tenth of `restart.toml` passed where the whole failed. Turn it on
    // for a first look. See journal/bugs/restart_claims_late.md.
    /// Shrink counts and rates by this factor, for a small machine
    #[arg(long, value_name = "FACTOR")]
    scale: Option<f64>,
    // Gains an overload that really is three times what this machine can do. Off because that rate
    // must be measured first, with tests/faults/capacity.py. Turn it on for every workload with
    // `[overload]`. journal/overload-in-the-lab.md has the reason, and the rates that were found.
    /// Fit a workload with [overload] to a fleet that reaches this many commits a second unharmed
    #[arg(long, value_name = "COMMITS_PER_S")]
    capacity: Option<f64>,
    /// Use this seed, not the workload's
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Give a group this many databases, before any --scale. A shorter run wakes fewer sleepers
    #[arg(long, value_name = "GROUP=N", value_parser = parse_stored)]
    stored: Vec<(String, u32)>,
    /// Warm up for this long, for a quick experiment
    #[arg(long, value_name = "SECONDS")]
    warmup_s: Option<f64>,
    /// Time the load for this long, leaving out the faults that would come later
    #[arg(long, value_name = "SECONDS")]
    duration_s: Option<f64>,
    // Gains overlaps of faults that nobody thought of: the first 500 broke P5 in 2 runs of 5. Off
    // because it replaces the faults that the workload's marks are for. Turn it on, with new seeds,
    // after changing failover. See journal/lab-faults.md and journal/bugs.md.
    /// Draw this many faults from the seed, in place of the workload's
    #[arg(long, value_name = "N")]
    random_faults: Option<usize>,
}

impl WorkloadArgs {
    /// The workload, and a sentence for each way in which it departs from its file.
    pub fn read(&self) -> Result<(Workload, Vec<String>)> {
        let mut workload = Workload::from_file(&self.workload)?;
        report::ensure_marks_are_known(&workload)?;
        let mut departures = Vec::new();
        for (group, stored) in &self.stored {
            workload = workload.with_stored(group, *stored).context("with --stored")?;
            departures.push(format!("Group {group} was given {stored} stored databases."));
        }
        if let Some(scale) = self.scale.filter(|&scale| scale != 1.0) {
            workload = workload.scaled(scale)?;
            departures.push(format!("Scaled to {scale} of its counts and rates."));
        }
        if let Some(capacity) = self.capacity {
            workload = workload.with_capacity(capacity)?;
            departures.push(format!("Its rates were fitted to a capacity of {capacity} a second."));
        }
        if let Some(seed) = self.seed {
            departures.push(format!("The seed is {seed}, not the workload's {}.", workload.seed));
            workload.seed = seed;
        }
        if let Some(warmup_s) = self.warmup_s {
            let planned_s = workload.warmup_s;
            workload = workload.with_warmup(warmup_s).context("with --warmup-s")?;
            departures.push(format!("Warmed up for {warmup_s} s, not the workload's {planned_s}."));
        }
        if let Some(duration_s) = self.duration_s {
            ensure!(duration_s.is_finite() && duration_s > 0.0, "--duration-s must be positive");
            let planned_s = std::mem::replace(&mut workload.duration_s, duration_s);
            departures.push(format!("Timed for {duration_s} s, not the workload's {planned_s}."));
            let left_out = workload.faults.extract_if(.., |fault| fault.at_s >= duration_s).count();
            if left_out > 0 {
                departures.push(format!("That left out {left_out} of its faults."));
            }
        }
        if let Some(count) = self.random_faults {
            ensure!(
                workload.overload.is_none(),
                "a workload with [overload] takes no other faults"
            );
            workload = workload.with_random_faults(count)?;
            departures.push(format!("Its {count} faults were drawn from seed {}.", workload.seed));
        }
        Ok((workload, departures))
    }
}

fn parse_stored(text: &str) -> Result<(String, u32)> {
    let (group, stored) = text.split_once('=').context("expected GROUP=N, such as agents=6600")?;
    Ok((group.into(), stored.parse()?))
}

#[derive(clap::Args)]
pub struct ReportArgs {
    /// Where the report goes
    #[arg(long, value_name = "DIR")]
    pub out: PathBuf,
    // Gains a verdict on the promises alone. Off because a slower build would then pass. Turn it on
    // where the machine is busy, or the run is scaled. The gain was not measured, and no journal
    // entry covers it.
    /// Let a missed mark pass; broken promises and unanswered requests still fail
    #[arg(long)]
    pub ignore_marks: bool,
}

impl ReportArgs {
    /// Removes an earlier report, which a run that breaks off would otherwise seem to have made.
    pub fn prepare(&self) -> Result<()> {
        fs::create_dir_all(&self.out).with_context(|| format!("making {}", self.out.display()))?;
        report::FILES.iter().try_for_each(|name| remove_if_there(&self.out.join(name)))
    }
}

pub fn remove_if_there(file: &Path) -> Result<()> {
    match fs::remove_file(file) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.with_context(|| format!("removing {}", file.display())),
    }
}
