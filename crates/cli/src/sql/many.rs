//! `roost sql --prefix`: one [job](super::job) on every database whose name begins so.

use std::cell::RefCell;
use std::future::ready;
use std::pin::pin;

use futures::{StreamExt, TryStreamExt};
use roost_format::DatabaseName;
use roost_node::ListingQuery;
use serde::Serialize;
use serde_json::json;

use super::job::{Done, Job};
use super::labelled::Labelled;
use crate::client::Client;
use crate::error::{Error, Exit, Result};
use crate::output::{Output, count};
use crate::setbacks::Setbacks;
use crate::{list, unless_interrupted};

/// If this many databases fail before any succeeds, the script is probably wrong.
const FIRST_FAILURES: u64 = 100;
const MOST_AT_ONCE: u16 = 512;

#[derive(clap::Args)]
#[group(skip)]
#[command(next_help_heading = "Many databases")]
pub struct Args {
    /// Run on every database whose name starts with this, in place of DB. '' means all
    #[arg(long, short, value_parser = list::prefix)]
    pub prefix: Option<String>,
    /// A job that writes applies once to each database. By default it is named for its SQL, and exits 1 if any database had it already
    #[arg(long, value_name = "NAME", requires = "prefix")]
    job: Option<DatabaseName>,
    /// Run it, show what it does, and roll it back
    #[arg(long, requires = "prefix")]
    dry_run: bool,
    /// Print the rows as CSV
    #[arg(long, requires = "prefix")]
    csv: bool,
    /// How many databases it works on at a time
    #[arg(long, value_name = "N", default_value_t = 16, requires = "prefix", value_parser = clap::value_parser!(u16).range(1..=i64::from(MOST_AT_ONCE)))]
    parallel: u16,
    /// Pass over the databases up to this one, which an earlier run has named
    #[arg(long, value_name = "NAME", requires = "prefix")]
    after: Option<DatabaseName>,
    /// Go on even if the first 100 databases all fail
    #[arg(long, requires = "prefix")]
    keep_going: bool,
}

#[derive(Default, Serialize)]
struct Totals {
    read: u64,
    written: u64,
    done_before: u64,
    #[serde(flatten)]
    setbacks: Setbacks,
    changed_rows: u64,
    /// Every database up to this one has succeeded.
    complete_to: Option<DatabaseName>,
}

impl Totals {
    fn succeeded(&self) -> u64 {
        self.read + self.written + self.done_before
    }
}

pub async fn run(
    client: &Client,
    (statements, values): (Vec<&str>, &[String]),
    args: &Args,
    output: Output,
) -> Result<()> {
    let job = Job::new(args.job.clone(), statements, values, args.dry_run)?;
    let mut totals = Totals { complete_to: args.after.clone(), ..Totals::default() };
    let ended = unless_interrupted(run_on_each(client, &job, args, output, &mut totals)).await;
    let report = json!({"job": job.name, "dry_run": args.dry_run, "totals": totals});
    let name = (totals.read == 0 && job.leaves_marks() && !args.dry_run)
        .then(|| format!(", with --job {},", job.name));
    let after = totals.complete_to.as_ref().map(|name| format!(" (--after {name} saves time)"));
    let (name, after) = (name.unwrap_or_default(), after.unwrap_or_default());
    let advice = format!("Run it again{name} to do the rest{after}");
    let is_untouched = totals.succeeded() + totals.setbacks.unknown == 0;
    match totals.setbacks.conclude(ended) {
        Err(error) if error.exit == Exit::ClosedPipe || is_untouched => Err(error),
        ended => {
            output.report(&report, || summary(&totals, &job, args));
            ended.map_err(|error| {
                let error = error.part_way("it stopped part way");
                Error { message: format!("{}. {advice}", error.message), ..error }
            })?;
            let may_skip = args.job.is_some() || args.after.is_some();
            if totals.done_before == 0 || may_skip { Ok(()) } else { Err(ran_before(&job)) }
        }
    }
}

/// Only the user knows whether this run resumes an earlier one or should apply the script once more, as a
/// nightly `DELETE` should. To apply it again could destroy rows, and to skip it in silence would keep them.
fn ran_before(Job { name, .. }: &Job) -> Error {
    Error::failed(format!(
        "this script has run before, and was not applied again where it had. If this run was to \
        finish that one, nothing is left to do, and with --job {name} it exits 0. To apply the \
        script once more, as a nightly job must, give each run a new name with --job"
    ))
}

async fn run_on_each(
    client: &Client,
    job: &Job<'_>,
    args: &Args,
    output: Output,
    totals: &mut Totals,
) -> Result<()> {
    // Why no more databases are begun. Those under way are seen through, so that each is reported.
    let stop = RefCell::new(None);
    // A failure of the listing takes its place in line, for the same reason.
    let run = async |listed: Result<DatabaseName>| {
        let name = listed?;
        Ok::<_, Error>((job.run(client, &name).await, name))
    };
    let (prefix, after) = (args.prefix.clone().unwrap_or_default(), args.after.clone());
    let query = ListingQuery { prefix, after, limit: usize::MAX, ..ListingQuery::default() };
    let names = list::names(query, async move |query| list::page(client, query).await, output);
    let names = names.take_while(|_| ready(stop.borrow().is_none()));
    // In the listing's order, so that one name says how far it has come.
    let mut ran = pin!(names.map(&run).buffered(args.parallel.into()));
    let progress = output.progress("{spinner} {human_pos} databases, {elapsed}");
    let mut printer = Labelled::new(output, args.csv);
    while let Some((done, name)) = ran.try_next().await? {
        progress.inc(1);
        let results = match done {
            Ok(Done::Read(results)) => {
                totals.read += 1;
                results
            }
            Ok(Done::Wrote(results)) => {
                if totals.written == 0 && args.job.is_none() && job.leaves_marks() && !args.dry_run
                {
                    let note =
                        format!("If this is interrupted, resume it with --job {}.", job.name);
                    progress.suspend(|| output.note(note));
                }
                totals.written += 1;
                totals.changed_rows += results.iter().map(|rows| rows.changes).sum::<u64>();
                results
            }
            Ok(Done::Before) => {
                totals.done_before += 1;
                Vec::new()
            }
            Ok(Done::Gone) => Vec::new(),
            Err(error) => {
                progress.suspend(|| totals.setbacks.report(&name, &error, output));
                let is_hopeless =
                    totals.setbacks.total() == FIRST_FAILURES && totals.succeeded() == 0;
                if error.code.starts_with("TOKEN_") {
                    stop.borrow_mut().get_or_insert(error);
                } else if is_hopeless && !args.keep_going {
                    stop.borrow_mut().get_or_insert(Error::failed(format!(
                        "it failed on each of the first {FIRST_FAILURES} databases, so no more were \
                         begun. Mend it, or pass --keep-going"
                    )));
                }
                continue;
            }
        };
        progress.suspend(|| results.iter().try_for_each(|rows| printer.show(&name, rows)))?;
        if totals.setbacks.total() == 0 {
            totals.complete_to = Some(name);
        }
    }
    stop.take().map_or(Ok(()), Err)
}

fn summary(totals: &Totals, job: &Job, args: &Args) -> String {
    let Totals { read, written, done_before, changed_rows, .. } = *totals;
    let (name, databases) = (&job.name, |number| count(number, "database"));
    let unknown = totals.setbacks.unknown;
    let verb = if args.dry_run { "would apply" } else { "applied" };
    let rows = count(changed_rows, "row");
    let sentences = [
        (totals.succeeded() + unknown == 0, "No database has such a name.".into()),
        (unknown > 0, format!("The outcome is unknown on {}.", databases(unknown))),
        (read > 0, format!("Read {}.", databases(read))),
        (written > 0, format!("Job {name} {verb} to {}, changing {rows}.", databases(written))),
        (
            done_before > 0,
            format!("Skipped {} that had job {name} already.", databases(done_before)),
        ),
        (
            done_before > 0 && (written == 0 || args.job.is_none()),
            "To apply it once more, name a new job with --job.".into(),
        ),
    ];
    let said = sentences.into_iter().filter_map(|(holds, sentence)| holds.then_some(sentence));
    said.collect::<Vec<_>>().join(" ")
}
