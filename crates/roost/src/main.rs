//! The `roost` command.

mod dev;
mod serve;
mod stop;

use std::io::{IsTerminal, stderr};
use std::process::ExitCode;

use clap::{Parser, Subcommand};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A small, durable SQLite database for every entity, on a fleet that shares only a bucket.
#[derive(Parser)]
#[command(name = "roost", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    /// Exit when standard input closes, which it does however the parent process ends.
    #[arg(long, global = true, hide = true)]
    exit_with_stdin: bool,
}

#[derive(Subcommand)]
enum Command {
    /// Start a test bucket and a few nodes on this machine
    Dev(dev::Args),
    /// Run one node of a fleet
    Serve(serve::Args),
    /// The test bucket, as `dev` runs it
    #[command(hide = true)]
    Bucket(roost_bucket::Args),
}

fn main() -> ExitCode {
    let cli = Cli::parse();
    log_to_stderr();
    if cli.exit_with_stdin {
        stop::exit_with_stdin();
    }
    let result = match cli.command {
        Command::Dev(args) => dev::run(args),
        Command::Serve(args) => serve::run(args),
        Command::Bucket(args) => roost_bucket::run(args),
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn log_to_stderr() {
    let filter = EnvFilter::builder()
        .with_env_var("ROOST_LOG")
        .with_default_directive(LevelFilter::INFO.into())
        .from_env_lossy();
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(stderr)
        // Or a log on a full disk would be reported to that same log, by a macro that panics.
        .log_internal_errors(false)
        .with_ansi(stderr().is_terminal())
        .init();
}
