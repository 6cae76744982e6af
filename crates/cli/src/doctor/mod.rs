//! `roost doctor`: whether a bucket keeps the promises that a fleet rests on, and how fast.

mod checks;
mod races;
mod settings;
mod timing;

use std::sync::Arc;
use std::time::Duration;

use indicatif::ProgressBar;
use parking_lot::Mutex;
use roost_host::ProbeError;
use roost_host::settings::{Finding, Grade, UnsafeDefault};
use roost_node::world::{Bucket, Runtime};
use serde::Serialize;
use tokio::time::{Instant, sleep, timeout_at};

use self::timing::Timing;
use crate::bucket::{Pace, Place, Watched};
use crate::error::{Error, Exit, Result};
use crate::output::Output;

const DELETE_TIME: Duration = Duration::from_secs(10);
const DELETE_PAUSE: Duration = Duration::from_millis(250);
const DELETES_AT_ONCE: usize = 100;

const DURABILITY: &str = "cannot be tested by a client. Make sure that the store acknowledges a write only once it \
    would survive a power cut";

const EXAMPLES: &str =
    "Run it where the nodes will run, with their credentials. It writes under probes/, and deletes
what it wrote. If it may not read the lifecycle rules, it also tries one object under each of the
fleet's prefixes. It is safe beside a running fleet.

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
    /// How many races to hold to create a key, and how many to swap one. More catch rarer flaws
    #[arg(long, value_name = "N", default_value_t = 1000, value_parser = clap::value_parser!(u32).range(10..=1_000_000))]
    races: u32,
    // Gains a pass for such a store once it is set up safely; there is no figure to measure. Off because
    // no request shows that it is. Turn it on after following docs/bucket.md. See
    // journal/bugs/unsafe_store_passes_doctor.md.
    /// Pass SeaweedFS or Tigris, which lose data with their defaults. Give it once you have changed those
    #[arg(long, env = "ROOST_STORE_IS_CONFIGURED", value_parser = clap::builder::BoolishValueParser::new())]
    store_is_configured: bool,
    #[command(flatten)]
    pace: Pace,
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
    /// False only if it failed: `grade` tells what is known from what is not.
    passed: bool,
    grade: Grade,
    detail: String,
}

/// A place of our own in the bucket.
struct Scratch {
    bucket: Arc<Watched>,
    prefix: String,
    keys_used: Mutex<Vec<String>>,
}

pub async fn run(args: Args, output: Output) -> Result<()> {
    let (bucket, prefix) =
        (args.place.open(true)?, format!("probes/{:032x}/", rand::random::<u128>()));
    let scratch = Scratch { bucket, prefix, keys_used: Mutex::default() };
    let progress = output.progress("{spinner} testing {msg}, {elapsed}");
    let report = scratch.bucket.unless_failing(examine(&scratch, &args, &progress)).await;
    progress.finish_and_clear();
    if scratch.bucket.has_answered() && !scratch.clean_up().await {
        output.note(format!(
            "Some objects may be left in {}, with {} in their keys; they can be deleted.",
            args.place.bucket, scratch.prefix
        ));
    }
    let report = report.map_err(|error| match scratch.bucket.has_answered() {
        true => error.part_way("the tests were begun, and not finished"),
        false => error,
    })?;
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

async fn examine(scratch: &Scratch, args: &Args, progress: &ProgressBar) -> Result<Report> {
    let all_passed = |checks: &[Check]| checks.iter().all(|check| check.passed);
    progress.set_message("requests");
    let mut checks = checks::requests(scratch).await;
    let are_conditions_kept = all_passed(&checks);

    progress.set_message("settings");
    let review = settings::review(scratch, &args.place).await;
    let keeps_everything =
        review.versioning.grade == Grade::Failed || review.object_lock.grade == Grade::Failed;
    let unsafe_default = review.unsafe_default.map(|it| judge(it, args.store_is_configured));
    checks.extend(review.findings().map(|(name, finding)| Check::new(name, finding)));

    // Before the races, which may leave the store throttling.
    progress.set_message("latency");
    let timing = if all_passed(&checks) {
        Some(timing::measure(scratch, args.samples).await?)
    } else {
        None
    };

    progress.set_message("races");
    checks.push(if keeps_everything {
        Check::new("races", Grade::Unknown.because("not run, since the store would keep them"))
    } else {
        let races = races::run(scratch, args.races, args.pace.requests_per_s, are_conditions_kept);
        checks::check("races", races.await)
    });
    checks.extend(unsafe_default);
    let one_zone = args.place.bucket.warning_of_its_zone();
    checks.extend(one_zone.map(|it| Check::new("zones", Grade::Warning.because(it))));
    if !checks.iter().any(|check| check.name == "durability") {
        checks.push(Check::new("durability", Grade::Unknown.because(DURABILITY)));
    }
    let fit = all_passed(&checks);
    Ok(Report { fit, checks, timing: timing.filter(|_| fit) })
}

/// Only the operator can know that a default has been changed.
fn judge(default @ UnsafeDefault { lacks, detail }: UnsafeDefault, is_configured: bool) -> Check {
    let finding = if is_configured {
        Grade::Unknown.because(format!("taken on your word: {detail}"))
    } else {
        Grade::Failed.because(ProbeError::UnsafeByDefault(default).to_string())
    };
    Check::new(lacks, finding)
}

impl Check {
    fn new(name: &'static str, Finding { grade, detail }: Finding) -> Self {
        Self { name, passed: grade != Grade::Failed, grade, detail }
    }

    fn row(&self) -> String {
        let grade = match self.grade {
            Grade::Ok => "ok",
            Grade::Warning => "warning",
            Grade::Unknown => "unknown",
            Grade::Failed => "FAILED",
        };
        format!("{grade:7}  {:18}  {}", self.name, self.detail)
    }
}

impl Report {
    fn text(&self) -> String {
        let checks = self.checks.iter().map(Check::row).collect::<Vec<_>>().join("\n");
        let Some(timing) = &self.timing else { return checks };
        let unknown = self.checks.iter().filter(|check| check.grade == Grade::Unknown);
        format!(
            "{checks}\n\n{}\n\nThis bucket is fit for a fleet, as far as could be tested. Check for yourself: {}.",
            timing.text(),
            unknown.map(|check| check.name).collect::<Vec<_>>().join(", ")
        )
    }
}

impl Scratch {
    /// Later ones sort later.
    fn new_key(&self) -> String {
        self.new_key_under("")
    }

    fn new_key_under(&self, root: &str) -> String {
        let mut used = self.keys_used.lock();
        let key = format!("{root}{}{:07}", self.prefix, used.len());
        used.push(key.clone());
        key
    }

    /// It does not go by a listing, which may be what is broken. A batch that fails is halved, since
    /// one that is larger than the store's burst limit would never succeed.
    async fn clean_up(&self) -> bool {
        let mut keys = self.keys_used.lock().clone();
        // Those outside `probes/` go last, since a policy may forbid deleting them.
        keys.sort_by_key(|key| !key.starts_with(&self.prefix));
        let (mut left, mut size) = (&keys[..], DELETES_AT_ONCE);
        let mut deadline = Instant::now() + DELETE_TIME;
        while !left.is_empty() && Instant::now() < deadline {
            let (batch, rest) = left.split_at(size.min(left.len()));
            let deleted = self.bucket.delete(Runtime::Background, batch.to_vec());
            if matches!(timeout_at(deadline, deleted).await, Ok(Ok(()))) {
                (left, size) = (rest, DELETES_AT_ONCE.min(size * 2));
                deadline = Instant::now() + DELETE_TIME;
            } else {
                size = batch.len().div_ceil(2);
                sleep(DELETE_PAUSE).await;
            }
        }
        left.is_empty()
    }
}
