//! Whose request this is.

use std::fmt;

use roost_format::{Activity, DatabaseName, Evidence, Sender};
use serde::{Deserialize, Serialize};

/// Callers that differ in subject or role share no baton and no idempotency key, so neither can take over the other's
/// stream or be given the other's reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Caller {
    pub subject: Subject,
    /// Its statements may not write, and never take the writer's turn.
    pub read_only: bool,
    /// Who is quarantined if its SQL crashes a node. Batons and keys do not depend on it.
    pub sender: Sender,
}

/// A hash of the name of whoever holds a token. It outlasts the token, so that a request repeated
/// with a renewed one is still known for a repeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subject([u8; 16]);

impl Subject {
    pub const NOBODY: Self = Self([0; 16]);

    pub fn named(name: &str) -> Self {
        let hash = blake3::hash(name.as_bytes());
        Self(*hash.as_bytes().first_chunk().expect("32 bytes"))
    }
}

impl Caller {
    /// A client on this machine, in a fleet without keys.
    pub const ANY_WRITER: Self =
        Self { subject: Subject::NOBODY, read_only: false, sender: Sender::LOCALHOST };

    pub fn evidence(self, database: DatabaseName, activity: Activity) -> Evidence {
        Evidence { sender: self.sender, read_only: self.read_only, database, activity }
    }

    /// Of one length, so that it can be hashed with other things unambiguously.
    pub fn to_bytes(self) -> [u8; 17] {
        let mut bytes = [u8::from(self.read_only); 17];
        bytes[1..].copy_from_slice(&self.subject.0);
        bytes
    }
}

impl fmt::Display for Caller {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let role = if self.read_only { "reader" } else { "writer" };
        write!(f, "{role}-{:x}", u128::from_le_bytes(self.subject.0))
    }
}
