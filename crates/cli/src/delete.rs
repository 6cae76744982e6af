//! `roost delete`: one database, or all under a prefix that have been idle for some time.

use std::cell::RefCell;
use std::future::ready;
use std::pin::pin;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use indicatif::HumanBytes;
use reqwest::Method;
use roost_format::DatabaseName;
use roost_node::{Details, Failure, Listing, ListingQuery};
use serde::Serialize;
use serde_json::Value;

use crate::client::{Client, Connection};
use crate::error::{Error, Exit, Result};
use crate::files::confirm_loss;
use crate::output::{Output, count};
use crate::setbacks::Setbacks;
use crate::{list, unless_interrupted};

const EXAMPLES: &str = "It cannot be undone. The data leaves the bucket within 15 minutes, apart from
pages that a fork still shares, and unreadable bytes in archives of history until those expire.

With --idle it only shows what it would delete, unless given --yes. Reads do not keep a database from
being idle. One that is written to while the command runs is kept. It takes an admin token.

Examples:
  roost export agent-7 agent-7.sqlite && roost delete agent-7 --yes
  roost delete --prefix trial- --idle 30d
  roost delete --prefix trial- --idle 30d --yes";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The database
    #[arg(required_unless_present_any = ["prefix", "idle"], conflicts_with_all = ["prefix", "idle", "parallel"])]
    db: Option<DatabaseName>,
    // Gains a deletion that asks nothing. Off because a deletion cannot be undone. Turn it on in a
    // script that runs on a terminal. The gain was not measured, and no journal entry covers it.
    /// Do not ask first, which it does only on a terminal. With --idle: really delete
    #[arg(long, short)]
    yes: bool,
    /// In place of DB, the idle databases whose names start with this. '' means all
    #[arg(long, short, value_parser = list::prefix, requires = "idle")]
    prefix: Option<String>,
    /// How long those must have been asleep, and so unwritten, such as 30d
    #[arg(long, value_name = "TIME", value_parser = idle_time, requires = "prefix")]
    idle: Option<Duration>,
    /// How many it deletes at a time
    #[arg(long, value_name = "N", default_value_t = 32, value_parser = clap::value_parser!(u16).range(1..=512))]
    parallel: u16,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Default, Serialize)]
struct Totals {
    dry_run: bool,
    deleted: u64,
    deleted_bytes: u64,
    /// These were written to after they had been listed.
    kept: u64,
    #[serde(flatten)]
    setbacks: Setbacks,
}

pub async fn run(args: Args, output: Output) -> Result<()> {
    let Args { db, yes, prefix, idle, parallel, connection } = args;
    let client = connection.open()?;
    let Some((prefix, idle)) = prefix.zip(idle) else {
        let db = db.expect("the parser requires one or the other");
        if !yes {
            confirm_loss(&client, &db, "Delete", output).await?;
        }
        let reply: Value = client.call(Method::DELETE, &format!("db/{db}"), String::new()).await?;
        return output.show(&reply, || format!("Deleted {db}."));
    };
    let query = ListingQuery { prefix, idle: Some(idle), limit: usize::MAX, ..Default::default() };
    let mut totals = Totals { dry_run: !yes, ..Totals::default() };
    let ended =
        unless_interrupted(delete_idle(&client, query, parallel, output, &mut totals)).await;
    let (ended, has_deleted) = (totals.setbacks.conclude(ended), yes && totals.deleted > 0);
    if ended.is_ok() || has_deleted {
        output.report(&totals, || totals.summary());
    }
    ended.map_err(|error| if has_deleted { error.part_way("it stopped part way") } else { error })
}

async fn delete_idle(
    client: &Client,
    query: ListingQuery,
    parallel: u16,
    output: Output,
    totals: &mut Totals,
) -> Result<()> {
    let is_dry = totals.dry_run;
    let delete = async |it: Details| {
        (if is_dry { Ok(()) } else { delete_unless_written(client, &it).await }, it)
    };
    // Why no more deletions are begun. Those under way are waited for, since each may still apply.
    let stop = RefCell::new(None);
    let stop_for = |error| {
        stop.borrow_mut().get_or_insert(error);
    };
    let each = |page: Listing| stream::iter(page.details.into_iter().flatten().map(Result::Ok));
    let pages = list::pages(query, async |query| list::page(client, query).await, output);
    let idle = pages.map_ok(each).try_flatten().take_while(|_| ready(stop.borrow().is_none()));
    let idle = idle.filter_map(|listed| ready(listed.map_err(stop_for).ok()));
    let mut ended = pin!(idle.map(&delete).buffer_unordered(parallel.into()));
    let progress = output.progress("{spinner} {human_pos} idle databases, {elapsed}");
    while let Some((outcome, it)) = ended.next().await {
        progress.inc(1);
        match outcome {
            Ok(()) => {
                totals.deleted += 1;
                totals.deleted_bytes += it.size_bytes.unwrap_or_default();
                progress.suspend(|| output.show(&it, || list::long_line(&it)))?;
            }
            Err(error) if error.code == Failure::DATABASE_CHANGED => totals.kept += 1,
            Err(error) if error.exit == Exit::NoSuchDatabase => {}
            Err(error) if matches!(error.exit, Exit::Denied | Exit::Unavailable) => {
                stop_for(error);
            }
            Err(error) => progress.suspend(|| totals.setbacks.report(&it.name, &error, output)),
        }
    }
    stop.take().map_or(Ok(()), Err)
}

/// The listing has shown that this transaction is old. The owner decides whether it is still the last.
async fn delete_unless_written(
    client: &Client,
    Details { name, txid, .. }: &Details,
) -> Result<()> {
    let txid = txid.ok_or_else(|| Error::failed("the listing gave no txid for it"))?;
    let path = format!("db/{name}/txid/{}", txid.0);
    client.call::<Value>(Method::DELETE, &path, String::new()).await.map(drop)
}

impl Totals {
    fn summary(&self) -> String {
        let what =
            format!("{} ({})", count(self.deleted, "database"), HumanBytes(self.deleted_bytes));
        match *self {
            Self { deleted: 0, kept: 0, .. } => "No such database has been idle that long.".into(),
            Self { dry_run: true, .. } => format!("Would delete {what}. Pass --yes to do so."),
            Self { kept: 0, .. } => format!("Deleted {what}."),
            Self { kept, .. } => format!("Deleted {what}, and kept {kept} written to meanwhile."),
        }
    }
}

fn idle_time(text: &str) -> std::result::Result<Duration, String> {
    match humantime::parse_duration(text).map_err(|error| error.to_string())? {
        time if time >= ListingQuery::LEAST_IDLE => Ok(time),
        _ => Err("it must be at least 1s".into()),
    }
}
