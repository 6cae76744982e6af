//! `roost doctor`: whether a bucket keeps the promises that a fleet rests on, and how fast.

mod checks;
mod timing;

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use roost_host::probe::persist;
use roost_node::world::{Bucket, Lane};
use serde::Serialize;
use tokio::time::timeout;

use self::timing::Timing;
use crate::bucket::{Place, Watched};
use crate::error::{Error, Exit, Result};
use crate::output::Output;
use crate::table::{columns, text};

const DELETE_TIME: Duration = Duration::from_secs(10);
const DELETES_AT_ONCE: usize = 100;

const EXAMPLES: &str = "Run it where the nodes will run, with their credentials. It writes only under probes/, and deletes
what it wrote. It is safe beside a running fleet.

Examples:
  roost doctor --bucket s3://my-bucket/fleet
  roost doctor --bucket s3://test --endpoint http://127.0.0.1:9000 --samples 1000";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    place: Place,
    /// How many writes, and how many reads, to time
    #[arg(long, value_name = "N", default_value_t = 300, value_parser = clap::value_parser!(u32).range(10..=100_000))]
    samples: u32,
}

#[derive(Default, Serialize)]
struct Report {
    fit: bool,
    checks: Vec<Check>,
    timing: Option<Timing>,
}

#[derive(Serialize)]
struct Check {
    name: &'static str,
    passed: bool,
    detail: String,
}

/// A place of our own in the bucket.
struct Scratch {
    bucket: Arc<Watched>,
    prefix: String,
    keys_used: AtomicU32,
}

pub async fn run(args: Args, output: Output) -> Result<()> {
    let (bucket, prefix) =
        (args.place.open(true)?, format!("probes/{:032x}/", rand::random::<u128>()));
    let scratch = Scratch { bucket, prefix, keys_used: AtomicU32::new(0) };
    let progress = output.progress("{spinner} testing {msg}, {elapsed}");
    let examine = async {
        let checks = checks::all(&scratch, &progress).await;
        let fit = checks.iter().all(|check| check.passed);
        progress.set_message("latency");
        let timing = if fit { Some(timing::measure(&scratch, args.samples).await?) } else { None };
        Ok(Report { fit, checks, timing })
    };
    let report = scratch.bucket.unless_failing(examine).await;
    progress.finish_and_clear();
    if scratch.bucket.has_answered() && !scratch.clean_up().await {
        output.note(format!(
            "Some objects may be left under {}{}; they can be deleted.",
            args.place.bucket, scratch.prefix
        ));
    }
    let report = report?;
    output.show(&report, || report.text())?;
    if !report.fit {
        let advice = "fix what failed, or use another store";
        return Err(Error::new(
            Exit::UnfitBucket,
            format!("do not run a fleet on {}; {advice}", args.place.bucket),
        ));
    }
    Ok(())
}

impl Report {
    fn text(&self) -> String {
        let row = |it: &Check| {
            vec![text(if it.passed { "ok" } else { "FAILED" }), text(it.name), text(&it.detail)]
        };
        let checks = columns(&self.checks.iter().map(row).collect::<Vec<_>>());
        match &self.timing {
            Some(timing) => {
                format!("{checks}\n\n{}\n\nThis bucket is fit for a fleet.", timing.text())
            }
            None => checks,
        }
    }
}

impl Scratch {
    /// Later ones sort later.
    fn new_key(&self) -> String {
        self.key(self.keys_used.fetch_add(1, Ordering::Relaxed))
    }

    fn key(&self, number: u32) -> String {
        format!("{}{number:07}", self.prefix)
    }

    /// It does not go by a listing, which may be what is broken.
    async fn clean_up(&self) -> bool {
        let keys: Vec<_> =
            (0..self.keys_used.load(Ordering::Relaxed)).map(|number| self.key(number)).collect();
        for batch in keys.chunks(DELETES_AT_ONCE) {
            let deleted = persist(|| self.bucket.delete(Lane::Background, batch.to_vec()));
            if !matches!(timeout(DELETE_TIME, deleted).await, Ok(Ok(()))) {
                return false;
            }
        }
        true
    }
}
