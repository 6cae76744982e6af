//! State that a statement leaves on its stream, and that closing the stream would drop unused.
//!
//! Stock clients close a stream after most statements, while their users take the client for one
//! connection. Told that a `BEGIN` had succeeded, a program would go on to commit a `DELETE` that it
//! meant to roll back. So a statement fails if the close that was sent with it drops its effect.

use serde::{Deserialize, Serialize};

use crate::Error;

/// Where a statement is in its pipeline.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    pub request: usize,
    /// In a batch or a sequence.
    pub step: usize,
}

/// What a stream has that the next stream of the same client will lack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StreamState {
    Transaction,
    /// TEMP tables and views. A later statement that names one fails.
    Temp,
    /// A TEMP trigger, or a TEMP table or view that has a permanent one's name. A later statement
    /// that relies on one succeeds, and does something else.
    TempOverride,
    Setting,
}

impl StreamState {
    pub const ERROR_CODE: &str = "STATEMENT_WITHOUT_EFFECT";

    /// For the statement that left this state, and for those behind it.
    pub fn dropped(self) -> Error {
        let (cause, remedy) = match self {
            Self::Transaction => (
                "a transaction was left open, and has been rolled back",
                "use the client's own transaction or batch, and prepare statements inside it, or \
                 send BEGIN to COMMIT as one script",
            ),
            Self::Temp => (
                "a TEMP table or view was dropped before anything read it",
                "create it and read it in one script, batch or transaction",
            ),
            Self::TempOverride => (
                "a TEMP trigger, or a TEMP table or view that hid a permanent one, was dropped",
                "create it, use it and DROP it in one script, batch or transaction",
            ),
            Self::Setting => (
                "a PRAGMA's setting was dropped",
                "send it in one script, batch or transaction with the statements that need it, and \
                 set it back there",
            ),
        };
        let message = format!("{cause}, because the client closed its stream; {remedy}");
        Error::new(Self::ERROR_CODE, message)
    }
}

/// The first statement of a pipeline that would have failed if the pipeline had ended with a close.
///
/// Not part of Hrana. The owner adds it to a reply for a socket, whose client's close may arrive
/// after the pipeline has left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unkept {
    pub state: StreamState,
    pub place: Place,
    /// That statement or a later one has committed, so it is too late to report them as failed.
    pub has_committed: bool,
}
