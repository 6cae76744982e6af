//! The `PRAGMA foreign_keys = OFF`s whose senders may still take them to be in force, as they are stored.

use serde::{Deserialize, Serialize};

/// While a caller has one of these, no foreign key's action changes a row for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnusedOff {
    /// A hash of the caller.
    pub caller: u128,
    /// Names the connection that it came by, or else its stream. Zero if that is not known.
    pub client: u32,
    /// A hash of its token, or of its address in a fleet without keys.
    pub sender: u32,
    /// Its client has no other, and its stream is open, and so may yet use it.
    pub may_be_used: bool,
    pub ended_by: EndedBy,
}

/// Which of its caller's `ON`s end an [`UnusedOff`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EndedBy {
    ItsClient,
    /// Its sender has since dropped or altered a table, or the script that had the `OFF` has failed.
    ItsSender,
    /// Format 4 stores nothing to tell them apart by.
    Any,
}
