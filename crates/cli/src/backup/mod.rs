//! `roost backup`: adding a generation to a backup, listing the generations, and restoring one.

mod get;
mod list;
mod restore;
mod run;

use std::process::ExitCode;
use std::sync::Arc;

use clap::{ArgMatches, FromArgMatches, Subcommand};
use indicatif::{HumanBytes, ProgressBar};
use roost_format::keys;
use roost_host::{CloudBucket, Location};
use roost_node::Damaged;
use roost_tools::backup::{Event, Stopped};
use serde_json::json;

use crate::Args;
use crate::bucket::{Place, Watched, endpoint};
use crate::error::{Error, Exit, Result};
use crate::output::Output;

const EXAMPLES: &str = "Each run adds a generation, and copies only what has changed. If it is interrupted, run it again.

Examples:
  roost backup --bucket s3://live/fleet --to s3://vault/fleet
  roost backup list --bucket s3://vault/fleet
  roost backup restore --bucket s3://vault/fleet --generation 12 --to s3://live/restored
  roost export agent-7 agent-7.sqlite --bucket s3://vault/fleet --generation 12";

// It is not derived. Variables of the environment would then make a run's flags look half given beside a subcommand.
pub enum Command {
    Run(Run),
    Other(Other),
}

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true, after_help = EXAMPLES)]
pub struct Run {
    #[command(flatten)]
    original: Place,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    options: Args<run::Options>,
}

#[derive(clap::Subcommand)]
pub enum Other {
    /// Show a backup's generations
    List(Args<list::Args>),
    /// Make a fleet of one generation
    Restore(Args<restore::Args>),
    /// Save one object as a file, to mend a fleet's bucket with
    Get(Args<get::Args>),
}

/// The prefix that a backup or a restore writes.
#[derive(clap::Args)]
struct Target {
    /// Where to write: an empty prefix, or this fleet's backup
    #[arg(long, value_name = "URL")]
    to: Location,
    /// The address of that store, if it is not that of --endpoint
    #[arg(long, value_name = "URL", value_parser = endpoint)]
    to_endpoint: Option<String>,
    // Gains a backup to such a store once it is set up safely; there is no figure to measure. Off because
    // no request shows that it is. Turn it on after following docs/bucket.md. See
    // journal/bugs/unsafe_store_passes_doctor.md.
    /// Write to SeaweedFS or Tigris, which lose data with their defaults. Give it once you have changed those
    #[arg(long, env = "ROOST_STORE_IS_CONFIGURED", value_parser = clap::builder::BoolishValueParser::new())]
    store_is_configured: bool,
}

impl clap::Args for Command {
    fn augment_args(command: clap::Command) -> clap::Command {
        Run::augment_args(Other::augment_subcommands(command))
    }

    fn augment_args_for_update(command: clap::Command) -> clap::Command {
        Self::augment_args(command)
    }
}

impl FromArgMatches for Command {
    fn from_arg_matches(matches: &ArgMatches) -> clap::error::Result<Self> {
        match matches.subcommand() {
            Some(_) => Other::from_arg_matches(matches).map(Self::Other),
            None => Run::from_arg_matches(matches).map(Self::Run),
        }
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> clap::error::Result<()> {
        Self::from_arg_matches(matches).map(|parsed| *self = parsed)
    }
}

impl Command {
    pub fn run(self) -> ExitCode {
        match self {
            Self::Other(Other::List(args)) => args.run(list::run),
            Self::Other(Other::Restore(args)) => args.run(restore::run),
            Self::Other(Other::Get(args)) => args.run(get::run),
            Self::Run(Run { original, target, options }) => options
                .run(async |options, output| run::run(&original, &target, options, output).await),
        }
    }
}

impl Target {
    fn place(&self, from: &Place) -> Place {
        let endpoint = self.to_endpoint.clone().or(from.endpoint.clone());
        Place { bucket: self.to.clone(), endpoint }
    }

    /// Fails if the store is unfit for a fleet.
    async fn open(&self, to: &Place) -> Result<(CloudBucket, Arc<Watched>)> {
        let store = to.connect()?;
        if !self.store_is_configured {
            to.require_safe_defaults(&store).await?;
        }
        to.require_verdict(&store).await?;
        Ok((store.clone(), Watched::new(store, to.bucket.clone(), true)))
    }

    /// A prefix that was empty may have shown its store only since it has had objects.
    fn check_again(&self, to: &Place, store: &CloudBucket) -> Result<()> {
        if self.store_is_configured { Ok(()) } else { to.refuse_unsafe_default(store) }
    }
}

/// Shows what a run tells. `verdict` begins the line of a database that cannot be read.
fn show(
    event: Event,
    progress: &ProgressBar,
    output: Output,
    verdict: &str,
    respell: impl Fn(&str) -> String,
) {
    match event {
        Event::Progress { databases, written_bytes } => {
            progress.set_position(databases);
            progress.set_message(HumanBytes(written_bytes).to_string());
        }
        Event::Unreadable(name, Damaged { key, damage }) => {
            let key = respell(&key);
            let finding = json!({"database": name, "object": key, "problem": damage.to_string()});
            progress.suspend(|| {
                output.report(&finding, || format!("{verdict} {name}: {key}: {damage}"))
            });
        }
    }
}

const PROGRESS: &str = "{spinner} {human_pos} databases, {msg} written, {elapsed}";

/// A bucket that fails after a write does not mean that nothing was done.
fn unfinished(error: Error, target: &Watched, work: &str) -> Error {
    if error.exit != Exit::Unavailable || !target.may_have_written() {
        return error;
    }
    Error::failed(format!("{} The {work} stopped part way: run it again.", error.message))
}

/// For a command that writes nowhere.
pub fn explain_reading(stopped: Stopped, backup: &Place) -> Error {
    explain(stopped, backup, &backup.bucket)
}

fn explain(stopped: Stopped, from: &Place, to: &Location) -> Error {
    let original = &from.bucket;
    match stopped {
        Stopped::NoFleet => from.no_fleet(),
        Stopped::TargetInUse(key) => Error::failed(format!(
            "{to} holds `{key}`, and is no backup of {original}. Choose an empty prefix"
        )),
        Stopped::TargetHasNoGenerations => Error::failed(format!(
            "{to} is a restored fleet, or a backup that an earlier release made. It can still be read and \
             served, and is not written to. Choose an empty prefix"
        )),
        Stopped::OtherSource(source) => {
            let store = if source == original.to_string() { " in another store" } else { "" };
            Error::failed(format!(
                "{to} is a backup of {source}{store}, and is no backup of this fleet. Choose an empty \
                 prefix. If that fleet has moved here for good, delete the backup's `{}` instead",
                keys::BACKUP_SOURCE
            ))
        }
        Stopped::TargetServed => Error::failed(format!(
            "{to} is a fleet of its own, and is not written to. Choose an empty prefix"
        )),
        Stopped::TargetGarbles(damaged) => Error::new(
            Exit::UnfitBucket,
            format!(
                "{to} does not give back what was written to it: {damaged}. Try `roost doctor` on it"
            ),
        ),
        Stopped::TooSlow => Error::failed(
            "the run took so many days that it may have lost track of a renamed database. Run it again, \
             which keeps what it has copied",
        ),
        Stopped::NoGeneration(Some(number)) => Error::failed(format!(
            "{original} has no generation {number}; `roost backup list` shows those that it has"
        )),
        Stopped::Pruned(number) => Error::failed(format!(
            "a run of `roost backup` has pruned generation {number} of {original} meanwhile. Begin again \
             with a later one, and if that happens again, keep more of them"
        )),
        Stopped::NoGeneration(None) => Error::failed(format!(
            "{original} has no generation. If an earlier release made this backup, it is a fleet as it \
             stands: start nodes on it, or back it up into an empty prefix and restore that"
        )),
        Stopped::Unreadable(damaged) => {
            Error::new(Exit::Damaged, format!("in {original}, {damaged}"))
        }
    }
}
