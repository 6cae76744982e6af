//! One request, from when it was due until it was answered or given up.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Time;

/// A request's place in its database's history. Everything it sends follows from this number, and a
/// write leaves it in the database's ledger.
pub type RequestNo = u32;

/// A node's index in the fleet.
pub type NodeNo = u16;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Request {
    pub op: Op,
    pub role: Role,
    pub due: Time,
    /// How long after `due` the generator began to send it.
    pub lag_us: u32,
    /// When it was answered, or given up.
    pub done: Time,
    pub outcome: Outcome,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Op {
    /// Makes the schema and appends the first event.
    Create,
    Append,
    Update,
    Transfer,
    Interactive,
    Trim,
    Recent,
    Point,
    Scan,
    History,
    /// Reads only the newest row of the ledger and the accounts.
    Head,
}

/// Why a request was sent, which decides the figures it counts in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// The steady load on an active database.
    Load,
    /// A sleeper's first read, or the commit that follows it.
    Wake,
    /// A new database's first commit.
    Create,
    /// Sent once, with no key, through a node that is frozen or cut off. Never timed.
    Probe,
    /// The read inside an interactive transaction, which is timed as a part of that.
    Inner,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    /// By the attempt that was sent to `node` at `sent`. `owner` is `roost_owner()` as the request
    /// ran, so it owned the epoch that was seen, even if another node has replayed the reply.
    Answered { node: NodeNo, sent: Time, seen: Seen, owner: NodeNo },
    /// No attempt succeeded in time. Those that were made say whether it may have committed.
    Unanswered,
    /// The reply was one that a correct fleet never gives. The database has a [`Complaint`] about it.
    Invalid,
}

/// The state of a database as one reply showed it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seen {
    /// How many writes the database has had.
    pub counter: u32,
    /// A hash of all those writes, in order.
    pub chain: u32,
    /// `roost_epoch()` as the request ran.
    pub epoch: u32,
    /// For a read, a hash of its rows. For an interactive write, the counter that it read first.
    pub digest: u32,
}

/// One try at a request that did not bring its answer.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FailedAttempt {
    pub request: RequestNo,
    pub node: NodeNo,
    /// Whether it carried a `COMMIT` of a write.
    pub commits: bool,
    pub failure: Failure,
    pub sent: Time,
    pub ended: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Failure {
    /// There was no connection to send it on.
    Unreachable,
    /// 503.
    Retry,
    /// 429.
    Overloaded,
    /// The transaction is over, and neither this attempt nor an earlier one committed it.
    TransactionLost,
    /// 504.
    OutcomeUnknown,
    TimedOut,
    /// The connection or the stream broke after it was sent.
    Broken,
}

/// What was wrong with a reply.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Complaint {
    pub request: RequestNo,
    pub node: NodeNo,
    pub text: String,
}

impl Op {
    pub fn is_write(self) -> bool {
        use Op::*;
        matches!(self, Create | Append | Update | Transfer | Interactive | Trim)
    }
}

impl Role {
    /// Whether a client waits for it, so that it must be answered.
    pub fn is_timed(self) -> bool {
        matches!(self, Self::Load | Self::Wake | Self::Create)
    }
}

impl Failure {
    pub fn may_have_run(self) -> bool {
        matches!(self, Self::OutcomeUnknown | Self::TimedOut | Self::Broken)
    }
}

impl Request {
    /// From when it was due until it succeeded; `None` if it never did.
    pub fn wait(&self) -> Option<Duration> {
        self.seen().map(|_| self.done.since(self.due))
    }

    pub fn seen(&self) -> Option<Seen> {
        match self.outcome {
            Outcome::Answered { seen, .. } => Some(seen),
            Outcome::Unanswered | Outcome::Invalid => None,
        }
    }
}
