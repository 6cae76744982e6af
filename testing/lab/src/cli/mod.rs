//! The `roost-lab` command.

mod apart;
mod options;
mod progress;
mod run;
mod seeder;
mod steps;

use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Load, faults and checking for a Roost fleet.
#[derive(Parser)]
#[command(name = "roost-lab", version)]
pub enum Command {
    Run(run::Args),
    Bucket(roost_bucket::Args),
    Seed(apart::Seed),
    Load(apart::Load),
    Watch(apart::Watch),
    Check(apart::Check),
}

impl Command {
    /// Exits with 1 if the fleet failed, and 2 if the lab could not find out.
    pub fn main(self) -> ExitCode {
        match self.passes() {
            Ok(true) => ExitCode::SUCCESS,
            Ok(false) => ExitCode::FAILURE,
            Err(error) => {
                eprintln!("roost-lab: {error:#}");
                ExitCode::from(2)
            }
        }
    }

    fn passes(self) -> Result<bool> {
        // The usual 1,024 open files are too few. Where the limit cannot rise, we try it as it is.
        let maximum = getrlimit(Resource::Nofile).maximum;
        let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
        match self {
            Self::Run(args) => run::run(args),
            Self::Bucket(args) => roost_bucket::run(args).map(|()| true),
            Self::Seed(args) => args.run().map(|()| true),
            Self::Load(args) => args.run().map(|()| true),
            Self::Watch(args) => args.run().map(|()| true),
            Self::Check(args) => args.run(),
        }
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_flags_are_consistent() {
        <super::Command as clap::CommandFactory>::command().debug_assert();
    }
}
