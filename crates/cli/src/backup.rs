//! `roost backup`: copying a running fleet's databases into another prefix.

use std::sync::Arc;

use indicatif::HumanBytes;
use roost_host::{Handles, Location, store_address};
use roost_node::backup::{Address, Backup, Event, Stopped, Totals};
use roost_node::{Damaged, Inspector};
use serde_json::json;

use crate::bucket::{Pace, Place, Watched, endpoint};
use crate::error::{Error, Exit, Result};
use crate::output::{Output, count};

const EXAMPLES: &str = "Run it again to copy what has changed, or to finish after an interruption. To restore, start nodes on the copy.

Examples:
  roost backup --bucket s3://live/fleet --to s3://vault/fleet
  roost export agent-7 agent-7.sqlite --bucket s3://vault/fleet";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    original: Place,
    /// An empty prefix, or one with an earlier backup of this fleet
    #[arg(long, value_name = "URL")]
    to: Location,
    /// The address of the backup's store, if it is not that of --endpoint
    #[arg(long, value_name = "URL", value_parser = endpoint)]
    to_endpoint: Option<String>,
    // Finds and mends damage in what earlier runs wrote. Off because it reads the whole backup. Turn it
    // on now and then, or when `verify` finds damage there. See journal/backup.md.
    /// Also read back what earlier runs wrote, and copy again whatever is damaged
    #[arg(long)]
    check_all: bool,
    // Gains a backup to such a store once it is set up safely; there is no figure to measure. Off because
    // no request shows that it is. Turn it on after following docs/bucket.md. See
    // journal/bugs/unsafe_store_passes_doctor.md.
    /// Write to SeaweedFS or Tigris, which lose data with their defaults. Give it once you have changed those
    #[arg(long, env = "ROOST_STORE_IS_CONFIGURED", value_parser = clap::builder::BoolishValueParser::new())]
    store_is_configured: bool,
    #[command(flatten)]
    pace: Pace,
}

pub async fn run(args: Args, output: Output) -> Result<()> {
    let from = &args.original;
    let to = Place { bucket: args.to, endpoint: args.to_endpoint.or(from.endpoint.clone()) };
    from.require_apart_from(&to)?;
    let (original, store) = (from.open(false)?, to.connect()?);
    let target = Watched::new(store.clone(), to.bucket.clone(), true);
    if !args.store_is_configured {
        to.require_safe_defaults(&store).await?;
    }
    let inspector = |bucket| {
        Inspector::new(Arc::new(Handles::shared()), bucket, args.pace.requests_per_s.into())
    };
    let backup = Backup {
        original: inspector(original.clone()),
        address: Address {
            location: from.bucket.to_string(),
            store: store_address(&from.bucket, from.endpoint.as_deref()),
        },
        target: inspector(target.clone()),
        checks_all: args.check_all,
    };
    let progress = output.progress("{spinner} {human_pos} databases, {msg} written, {elapsed}");
    let tell = |event| match event {
        Event::Progress(totals) => {
            progress.set_position(totals.copied + totals.unchanged);
            progress.set_message(HumanBytes(totals.written_bytes).to_string());
        }
        Event::Unreadable(name, Damaged { key, damage }) => {
            let key = backup.original.respell(&key);
            let finding = json!({"database": name, "object": key, "problem": damage.to_string()});
            progress.suspend(|| {
                output.report(&finding, || format!("NOT COPIED {name}: {key}: {damage}"))
            });
        }
    };
    let work = async { backup.run(tell).await.map_err(|why| explain(why, from, &to.bucket)) };
    let ended = original.unless_failing(target.unless_failing(Box::pin(work))).await;
    progress.finish_and_clear();
    let totals = ended.map_err(|error| match backup.original.respell(&error.message) {
        message if error.exit == Exit::Unavailable && target.may_have_written() => {
            Error::failed(format!("{message} The backup stopped part way: run it again."))
        }
        message => Error { message, ..error },
    })?;
    // A prefix that was empty may have shown its store only since it has had objects.
    if !args.store_is_configured {
        to.refuse_unsafe_default(&store)?;
    }
    let result = json!({"to": to.bucket.to_string(), "totals": totals});
    output.show(&result, || summary(totals, &to.bucket))?;
    match totals.unreadable {
        0 => Ok(()),
        some => Err(Error::new(
            Exit::Damaged,
            format!(
                "{} could not be copied; the backup keeps any earlier copy",
                count(some, "database")
            ),
        )),
    }
}

fn summary(
    Totals { copied, unchanged, deleted, deletions_held_back, written_bytes, .. }: Totals,
    to: &Location,
) -> String {
    let held_back = match deletions_held_back {
        0 => String::new(),
        some => format!(
            "\nNOT DELETED: the backup keeps {}, until each that was not copied is repaired or deleted.",
            count(some, "deleted database")
        ),
    };
    format!(
        "Backed up {} to {to}: {copied} copied ({}), {unchanged} unchanged. Deleted since the last backup: {deleted}.{held_back}",
        count(copied + unchanged, "database"),
        HumanBytes(written_bytes),
    )
}

fn explain(stopped: Stopped, from: &Place, to: &Location) -> Error {
    match stopped {
        Stopped::NoFleet => from.no_fleet(),
        Stopped::TargetInUse(key) => Error::failed(format!(
            "{to} holds `{key}`, and is no backup of {}. Choose an empty prefix",
            from.bucket
        )),
        Stopped::OtherSource(source) => {
            let store = if source == from.bucket.to_string() { " in another store" } else { "" };
            Error::failed(format!(
                "{to} is a backup of {source}{store}, and is no backup of this fleet. Choose an empty \
                 prefix. If that fleet has moved here for good, delete the backup's `{}` instead",
                roost_format::keys::BACKUP_SOURCE
            ))
        }
        Stopped::TargetServed => Error::failed(format!(
            "a node has run in {to}, so it is a fleet of its own now, and a backup could undo its \
             writes. Choose an empty prefix"
        )),
        Stopped::TargetGarbles(damaged) => Error::new(
            Exit::UnfitBucket,
            format!(
                "{to} does not give back what was written to it: {damaged}. Try `roost doctor` on it"
            ),
        ),
        Stopped::Unreadable(damaged) => {
            Error::new(Exit::Damaged, format!("in {}, {damaged}", from.bucket))
        }
    }
}
