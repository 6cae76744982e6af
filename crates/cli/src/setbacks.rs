//! How a command that works on many databases reports those where it did not succeed, and how it ends.

use roost_format::DatabaseName;
use serde::Serialize;
use serde_json::json;

use crate::error::{Error, Exit, Result};
use crate::output::{Output, count};

#[derive(Clone, Copy, Default, Serialize)]
pub struct Setbacks {
    /// These databases are unchanged.
    pub failed: u64,
    /// These may or may not have changed.
    pub unknown: u64,
}

impl Setbacks {
    pub fn total(self) -> u64 {
        self.failed + self.unknown
    }

    pub fn report(&mut self, name: &DatabaseName, error: &Error, output: Output) {
        let Error { message, code, exit } = error;
        let (label, counter) = match exit {
            Exit::OutcomeUnknown => ("UNKNOWN", &mut self.unknown),
            _ => ("FAILED", &mut self.failed),
        };
        *counter += 1;
        let line = json!({"database": name, "outcome": label, "message": message, "code": code});
        output.report(&line, || format!("{label} {name}: {message}"));
    }

    /// The command's outcome, given how its walk over the databases `ended`. One unknown outcome
    /// outweighs any other error, whose exit code would promise that the output lists every change.
    pub fn conclude(self, ended: Result<()>) -> Result<()> {
        let databases = |number| count(number, "database");
        let ended = ended.and_then(|()| match self.failed {
            0 => Ok(()),
            some => Err(Error::failed(format!("it failed on {}", databases(some)))),
        });
        if self.unknown == 0 {
            return ended;
        }
        let besides = ended.err().map(|error| format!("; {}", error.message)).unwrap_or_default();
        let message =
            format!("it may or may not have applied to {}{besides}", databases(self.unknown));
        Err(Error::new(Exit::OutcomeUnknown, message))
    }
}
