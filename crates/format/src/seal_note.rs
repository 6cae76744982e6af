//! Why a term was sealed, by whom and when. It is for operators, with one exception: a reason that
//! only the holder can give tells a later sealer that there is no read lease to wait out.

use std::fmt;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealNote {
    pub reason: Reason,
    /// The name of the node that began the seal.
    pub by: String,
    /// By the wall clocks of the nodes that began and finished it.
    pub began_ms: u64,
    pub finished_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Reason {
    Gone,
    Silent,
    Unleased,
    /// This and the next hold only if the sealer is on the larger side of the fleet.
    Refusing,
    Isolated,
    Unfinished,
    /// For this and the next, a node seals its own term.
    Draining,
    Contradicted,
    /// Its holder shut its output gate, and asked for the seal.
    Unwell,
}

impl Reason {
    pub const ALL: [Self; 9] = [
        Self::Gone,
        Self::Silent,
        Self::Unleased,
        Self::Refusing,
        Self::Isolated,
        Self::Unfinished,
        Self::Draining,
        Self::Contradicted,
        Self::Unwell,
    ];

    /// One word, for metrics and logs.
    pub fn label(self) -> &'static str {
        match self {
            Self::Gone => "gone",
            Self::Silent => "silent",
            Self::Unleased => "unproven",
            Self::Refusing => "refusing",
            Self::Isolated => "isolated",
            Self::Unfinished => "unfinished",
            Self::Draining => "draining",
            Self::Contradicted => "contradicted",
            Self::Unwell => "unwell",
        }
    }
}

impl fmt::Display for Reason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Gone => "its process is gone",
            Self::Silent => "it does not answer, and its log is silent",
            Self::Unleased => "it cannot write to the bucket",
            Self::Refusing => "it refuses connections",
            Self::Isolated => "it is cut off from most of the fleet",
            Self::Unfinished => "its seal was left unfinished",
            Self::Draining => "it is shutting down",
            Self::Contradicted => "the bucket contradicted what it knew",
            Self::Unwell => "it made no progress where a peer did",
        })
    }
}
