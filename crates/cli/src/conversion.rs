//! `roost upgrade --to`: converting a stopped fleet of format 1 into another prefix.

use std::sync::Arc;

use indicatif::HumanBytes;
use roost_format::{DatabaseName, Format};
use roost_host::{Handles, Location};
use roost_node::Damaged;
use roost_tools::conversion::{Conversion, Event, Stopped, Totals};
use serde_json::json;

use crate::bucket::{Pace, Place};
use crate::error::{Error, Exit, Result};
use crate::output::{Output, count};

#[derive(clap::Args)]
#[group(skip)]
#[command(next_help_heading = "From format 1")]
pub struct Args {
    /// Convert a stopped fleet of format 1 into this empty prefix. The original is only read
    #[arg(long, value_name = "URL")]
    pub to: Option<Location>,
    /// Finish although some databases cannot be read. They answer DAMAGED until deleted or imported
    #[arg(long, requires = "to")]
    accept_damage: bool,
    #[command(flatten)]
    pace: Pace,
}

pub async fn run(old: &Place, to: Location, args: &Args, output: Output) -> Result<()> {
    let new = Place { bucket: to, endpoint: old.endpoint.clone() };
    old.require_apart_from(&new)?;
    let (original, target) = (old.open(false)?, new.open(true)?);
    let conversion = Conversion {
        host: Arc::new(Handles::shared()),
        original: original.clone(),
        target: target.clone(),
        requests_per_s: args.pace.requests_per_s.into(),
        accepts_damage: args.accept_damage,
    };
    let progress = output.progress("{spinner} {human_pos} converted, {elapsed}");
    let tell = |event| match event {
        Event::Progress(totals) => progress.set_position(totals.databases),
        // If this cannot be printed, neither can the result, and that fails the command.
        Event::Damage(damaged, name) => _ = progress.suspend(|| show_damage(damaged, name, output)),
    };
    let work = async { conversion.run(tell).await.map_err(|why| explain(why, old, &new.bucket)) };
    let ended = original.unless_failing(target.unless_failing(Box::pin(work))).await;
    progress.finish_and_clear();
    let totals = ended.map_err(|error| match error.exit {
        Exit::Unavailable if target.may_have_written() => {
            let advice = "the conversion may not have finished, so run this again";
            Error::new(Exit::OutcomeUnknown, format_args!("{advice}: {}", error.message))
        }
        Exit::Interrupted => Error::new(error.exit, "interrupted; run this again to finish"),
        _ => error,
    })?;
    let result =
        json!({"format_version": Format::V4 as u8, "to": new.bucket.to_string(), "totals": totals});
    output.show(&result, || summary(totals, &old.bucket, &new.bucket))
}

fn show_damage(damaged: Damaged, database: Option<DatabaseName>, output: Output) -> Result<()> {
    let Damaged { key, damage } = damaged;
    let (subject, problem) = match &database {
        Some(name) => (format!("{key} (database {name})"), damage.to_string()),
        None => {
            let problem = "some database's record is missing or older than the logs, as in a copy \
                of a running fleet";
            (key.clone(), problem.into())
        }
    };
    let finding = json!({"damaged": true, "database": database, "object": key, "problem": problem});
    output.show(&finding, || format!("DAMAGED {subject}: {problem}"))
}

fn summary(totals: Option<Totals>, old: &Location, new: &Location) -> String {
    let next = format!("Start the nodes with --bucket {new}, and none on {old} again.");
    let Some(totals) = totals else {
        return format!("An earlier run has finished this conversion. {next}");
    };
    let left_out = match totals.damaged_databases {
        0 => String::new(),
        some => format!(" Left out as damaged: {}.", count(some, "database")),
    };
    format!(
        "Converted and checked {} ({}), with {} from logs and {}.{left_out}\n{next}",
        count(totals.databases, "database"),
        HumanBytes(totals.size_bytes),
        count(totals.commits_from_logs, "commit"),
        count(totals.idempotency_records, "idempotency key"),
    )
}

fn explain(stopped: Stopped, place: &Place, new: &Location) -> Error {
    const START_AFRESH: &str = "Choose an empty prefix";
    let old = &place.bucket;
    match stopped {
        Stopped::NoFleet => place.no_fleet(),
        Stopped::NeedsNoConversion(version) if Format::try_from(version).is_err() => Error::failed(
            format!("{old} has format version {version}, which is newer than this build"),
        ),
        Stopped::NeedsNoConversion(version) => Error::failed(format!(
            "{old} has format version {version}, which this build serves where it is. Only format 1 \
             needs --to"
        )),
        Stopped::Running(nodes) => Error::failed(format!(
            "the fleet in {old} is still running: {} wrote to it just now. Stop every node, and run \
             this again",
            nodes.join(", ")
        )),
        Stopped::TargetInUse(key) => {
            Error::failed(format!("{new} is not empty: it holds `{key}`. {START_AFRESH}"))
        }
        Stopped::TargetOfAnother => Error::failed(format!(
            "{new} holds an unfinished conversion of another fleet, or of this one from before a node \
             last ran in it. {START_AFRESH}"
        )),
        Stopped::TargetDiffers(key) => Error::failed(format!(
            "`{key}` in {new} is not what {old} converts to, so one of them has changed since the \
             conversion began. Make sure that every node is stopped. {START_AFRESH}"
        )),
        Stopped::Unreadable(damaged) => Error::new(
            Exit::Damaged,
            format!("in {old}, {damaged}. Restore it, and run this again"),
        ),
        Stopped::FoundDamage => Error::new(
            Exit::Damaged,
            format!(
                "{old} has damage, so {new} is unfinished and no node starts on it. Restore those \
                 objects and run this again, or add --accept-damage to finish without them"
            ),
        ),
    }
}
