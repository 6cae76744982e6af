//! The commands for a fleet's users and operators. Most speak to a node over HTTP, and some read
//! the bucket itself. `docs/commands.md` is their reference.

mod backup;
mod bucket;
mod client;
mod conversion;
mod delete;
mod doctor;
mod error;
mod files;
mod fleet;
mod inspect;
mod list;
mod output;
mod quarantine;
mod refusal;
mod revocation;
mod setbacks;
mod sql;
mod status;
mod table;
mod tenant;
mod upgrade;
mod usage;
mod verify;

use std::process::ExitCode;

pub use self::bucket::Place;
use self::error::{Error, Exit, Result};
use self::output::Output;
pub use self::revocation::TokenCommand;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Type SQL at a database, or pipe a script to it
    Shell(Args<sql::shell::Args>),
    /// Run SQL as one request, and print its results
    Sql(Args<sql::Args>),
    /// Make a SQLite file or a SQL dump a database, in place of any that has the name
    Import(Args<files::import::Args>),
    /// Save a database as a SQLite file
    Export(Args<files::export::Args>),
    /// Copy a database to a new name
    Fork(Args<files::Fork>),
    /// Show how far back a database can be restored
    History(Args<files::history::History>),
    /// Put an earlier state of a database back
    Restore(Args<files::history::Restore>),
    /// Delete a database, or the idle ones under a prefix
    Delete(Args<delete::Args>),
    /// Print the names of the databases
    List(Args<list::Args>),
    /// Show a database's record, owner and layers
    Inspect(Args<inspect::Args>),
    /// Show the nodes, who uses them most, and recent takeovers
    Status(Args<status::Args>),
    /// List or lift what is refused because it crashed a node
    #[command(subcommand)]
    Quarantine(quarantine::Command),
    /// Suspend a tenant, or set its quotas
    #[command(subcommand)]
    Tenant(tenant::Command),
    /// Show or change the settings that every node obeys, or replace the fleet's secret
    #[command(subcommand)]
    Fleet(fleet::Command),
    /// Test whether a bucket is fit for a fleet, and how fast it is
    Doctor(Args<doctor::Args>),
    /// Check the data in a bucket, with or without a fleet running
    Verify(Args<verify::Args>),
    /// Add a generation of a running fleet to its backup, list the generations, or restore one
    Backup(backup::Command),
    /// Raise a fleet's format version, or convert a fleet of format 1
    Upgrade(Args<upgrade::Args>),
}

#[derive(clap::Args)]
#[group(skip)]
pub struct Args<A: clap::Args> {
    #[command(flatten)]
    own: A,
    #[command(flatten)]
    output: Output,
}

impl Command {
    pub fn run(self) -> ExitCode {
        match self {
            Self::Shell(args) => args.run(sql::shell::run),
            Self::Sql(args) => args.run(sql::run),
            Self::Import(args) => args.run(files::import::run),
            Self::Export(args) => args.run(files::export::run),
            Self::Fork(args) => args.run(files::fork),
            Self::History(args) => args.run(files::history::history),
            Self::Restore(args) => args.run(files::history::restore),
            Self::Delete(args) => args.run(delete::run),
            Self::List(args) => args.run(list::run),
            Self::Inspect(args) => args.run(inspect::run),
            Self::Status(args) => args.run(status::run),
            Self::Quarantine(quarantine::Command::List(args)) => args.run(quarantine::list),
            Self::Quarantine(quarantine::Command::Lift(args)) => args.run(quarantine::lift),
            Self::Tenant(command) => command.run(),
            Self::Fleet(command) => command.run(),
            Self::Doctor(args) => args.run(doctor::run),
            Self::Verify(args) => args.run(verify::run),
            Self::Backup(command) => command.run(),
            Self::Upgrade(args) => args.run(upgrade::run),
        }
    }
}

impl<A: clap::Args> Args<A> {
    /// The command has this thread to itself, and may block it to wait for a person.
    fn run(self, command: impl AsyncFnOnce(A, Output) -> Result<()>) -> ExitCode {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build();
        let result = runtime.map_err(Error::io("cannot start")).and_then(|runtime| {
            let result = runtime.block_on(command(self.own, self.output));
            runtime.shutdown_background();
            result
        });
        let Err(error) = result else { return ExitCode::SUCCESS };
        self.output.error(&error);
        ExitCode::from(error.exit as u8)
    }
}

/// For work that has something to clear away. Ctrl-C drops it, where it would have killed the process.
async fn unless_interrupted<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::select! {
        result = work => result,
        Ok(()) = tokio::signal::ctrl_c() => Err(Error::new(Exit::Interrupted, "interrupted")),
    }
}
