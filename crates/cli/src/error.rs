//! How a command fails: an exit code for scripts, and a message that says what to do.

use std::fmt::Display;
use std::io;

use roost_node::{Damaged, Failure};
use serde::{Deserialize, Serialize};

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Exit {
    #[default]
    Failed = 1,
    /// As for the errors that the parser of arguments finds.
    Usage = 2,
    NoSuchDatabase = 3,
    Denied = 4,
    /// Nothing was done, and trying again may help.
    Unavailable = 5,
    OutcomeUnknown = 6,
    Damaged = 7,
    UnfitBucket = 8,
    /// These two are what a shell reports for the signals.
    Interrupted = 130,
    ClosedPipe = 141,
}

/// In JSON it is the same as a node's, or an SQL error.
#[derive(Debug, Serialize, Deserialize)]
pub struct Error {
    pub message: String,
    pub code: String,
    #[serde(skip)]
    pub exit: Exit,
}

impl Error {
    pub fn new(exit: Exit, message: impl Display) -> Self {
        let code = match exit {
            Exit::Failed => "FAILED",
            Exit::Usage => "USAGE",
            Exit::NoSuchDatabase => Failure::NO_SUCH_DATABASE,
            Exit::Denied => "DENIED",
            Exit::Unavailable => "RETRY",
            Exit::OutcomeUnknown => "OUTCOME_UNKNOWN",
            Exit::Damaged => "DAMAGED",
            Exit::UnfitBucket => "UNFIT_BUCKET",
            Exit::Interrupted | Exit::ClosedPipe => "INTERRUPTED",
        };
        Self { message: message.to_string(), code: code.into(), exit }
    }

    pub fn failed(message: impl Display) -> Self {
        Self::new(Exit::Failed, message)
    }

    /// For a command that may have done a part of its work, and so must not say that nothing was executed.
    pub fn part_way(self, what_stays: &str) -> Self {
        match self.exit {
            Exit::Unavailable => Self::failed(format_args!("{what_stays}: {}", self.message)),
            _ => self,
        }
    }

    pub fn io(what: impl Display) -> impl Fn(io::Error) -> Self {
        move |error| Self::failed(format_args!("{what}: {error}"))
    }
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Self {
        let exit = match &failure {
            Failure::BadRequest { code, .. } if code == Failure::NO_SUCH_DATABASE => {
                Exit::NoSuchDatabase
            }
            Failure::BadRequest { code, .. } => {
                return Self { code: code.clone(), ..Self::failed(&failure) };
            }
            Failure::Retry(_) | Failure::Overloaded(_) => Exit::Unavailable,
            Failure::OutcomeUnknown(_) => Exit::OutcomeUnknown,
            Failure::Damaged(_) => Exit::Damaged,
        };
        Self::new(exit, failure)
    }
}

impl From<Damaged> for Error {
    fn from(damaged: Damaged) -> Self {
        Failure::from(damaged).into()
    }
}

/// What a library's error comes down to. The layers above that mostly repeat the request.
pub fn root_cause(error: &dyn std::error::Error) -> String {
    error.source().map_or_else(|| error.to_string(), root_cause)
}
