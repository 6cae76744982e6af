//! The `roost` command.

mod bucket_settings;
mod crash;
mod dev;
mod following;
mod logs;
mod purge;
mod security;
mod serve;
mod stop;
mod token;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

const _: () = assert!(!roost_breaks::COMPILED, "deliberate breaks are for the simulator alone");

#[global_allocator]
static ALLOCATOR: roost_engine::Recycler = roost_engine::Recycler;

/// A small, durable SQLite database for every entity, on a fleet that shares only a bucket.
#[derive(Parser)]
#[command(name = "roost", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    // Gains that no node outlives a parent that was killed. Off because a service's input is closed
    // from the start. Turn it on in a program that starts nodes, as `roost dev` and the tests do.
    // The gain was not measured, and no journal entry covers it.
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
    #[command(flatten)]
    Client(roost_cli::Command),
    /// Make keys and tokens, and revoke tokens
    Token(token::Args),
    /// The test bucket, as `dev` runs it
    #[command(hide = true)]
    Bucket(roost_bucket::Args),
}

impl Command {
    fn log_format(&self) -> logs::Format {
        if let Self::Serve(args) = self { args.log_format } else { logs::Format::Text }
    }
}

fn main() -> ExitCode {
    roost_engine::Recycler::keep_freed_memory_longer();
    let cli = Cli::parse();
    // The client commands say what went wrong in their own words.
    let has_log = match &cli.command {
        Command::Client(_) => false,
        Command::Token(args) => matches!(args.command, token::Command::Local(_)),
        _ => true,
    };
    let log = has_log.then(|| logs::to_stderr(cli.command.log_format()));
    if cli.exit_with_stdin {
        stop::exit_with_stdin();
    }
    let result = match cli.command {
        Command::Dev(args) => dev::run(args),
        Command::Serve(args) => serve::run(args),
        Command::Client(command) => return command.run(),
        Command::Token(token::Args { command, json }) => match command {
            token::Command::Local(command) => token::run(command, json),
            token::Command::Fleet(command) => return command.run(token::id_and_expiry),
        },
        Command::Bucket(args) => roost_bucket::run(args),
    };
    if let Some(log) = log {
        if let Err(error) = &result {
            log.say(format!("error: {error:#}"));
        }
        log.wait_until_written();
    }
    if result.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
