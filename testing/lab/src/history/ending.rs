//! How the attempts of runaway clients ended. No more than that is kept of them.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

/// How many of one group's attempts ended in each way, in the timed part.
pub type Endings = BTreeMap<Ending, u64>;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Ending {
    /// The code is that of the refusal, or of the first statement that failed.
    Reply {
        status: u16,
        code: Option<String>,
    },
    NoReply,
}

impl Ending {
    pub fn is_success(&self) -> bool {
        matches!(self, Self::Reply { status: 200, code: None })
    }

    pub fn calls_for_retry(&self) -> bool {
        matches!(self, Self::NoReply | Self::Reply { status: 429 | 503 | 504, .. })
    }

    /// A runaway may be refused for what it costs. If it is turned away for its token or its syntax
    /// it harms nobody, and the run would pass without having tested anything. Nor is a 500 a refusal.
    pub fn is_unexpected(&self) -> bool {
        let Self::Reply { status, code } = self else { return false };
        let is_malformed = matches!(code.as_deref(), Some("BAD_REQUEST" | "SQLITE_ERROR"));
        is_malformed || code.as_deref() == Some("FORBIDDEN") || matches!(status, 401 | 404 | 500)
    }
}

impl fmt::Display for Ending {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Reply { status, code: Some(code) } => write!(f, "{status} {code}"),
            Self::Reply { status, code: None } => write!(f, "{status}"),
            Self::NoReply => f.write_str("no reply"),
        }
    }
}
