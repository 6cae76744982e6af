//! Why a request is made, which decides its runtime, its queue, who pays, and how soon it is sent again.

use roost_protocol::scheduler::Account;
use roost_protocol::scheduler::bucket::Priority;

use crate::world::Runtime;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose<'a> {
    /// Leases, and the term records of others.
    Lease,
    /// The placeholders of a young log's ring. They may go hundreds at once, so their times say nothing of the link.
    Ring,
    /// Looking at a peer's log, and taking its slots.
    Seal,
    /// Taking a database over from a dead term.
    Recovery(&'a Account),
    /// Anything else that a client is waiting for.
    Client(&'a Account),
    /// The same, for a read that has waited for its token already.
    Called(&'a Account),
    /// The same, for one of several writes in a row. It is sent twice at once, if that saves time.
    Hurried(&'a Account),
    /// The same, for work that has had its turn, or that is too rare to need one.
    InTurn,
    /// A release that has had its turn. A client may come to wait for it, but seldom does.
    Sleep,
    /// Packs, and checkpoints and sweeps that have had their turn.
    Upkeep,
    /// A checkpoint's turn.
    Checkpoint(&'a Account),
    /// Transfers, the reads of merges, and prefetch that is pressing.
    Background(&'a Account),
    Cleanup,
}

impl<'a> Purpose<'a> {
    pub fn runtime(self) -> Runtime {
        match self {
            Self::Lease | Self::Ring | Self::Seal => Runtime::Log,
            Self::Recovery(_)
            | Self::Client(_)
            | Self::Called(_)
            | Self::Hurried(_)
            | Self::InTurn
            | Self::Sleep => Runtime::Requests,
            Self::Upkeep | Self::Checkpoint(_) | Self::Background(_) | Self::Cleanup => {
                Runtime::Background
            }
        }
    }

    pub fn priority(self) -> Priority {
        match self {
            Self::Lease | Self::Ring | Self::InTurn | Self::Sleep | Self::Upkeep => Priority::Vital,
            Self::Seal => Priority::Seal,
            Self::Recovery(_) => Priority::Failover,
            Self::Client(_) | Self::Called(_) | Self::Hurried(_) => Priority::Client,
            Self::Checkpoint(_) => Priority::Checkpoint,
            Self::Background(_) => Priority::Upkeep,
            Self::Cleanup => Priority::Cleanup,
        }
    }

    /// For the requests that follow its first.
    pub fn again(self) -> Self {
        if let Self::Called(account) = self { Self::Client(account) } else { self }
    }

    /// `None` for the node's own work.
    pub fn account(self) -> Option<&'a Account> {
        match self {
            Self::Recovery(account)
            | Self::Client(account)
            | Self::Called(account)
            | Self::Hurried(account)
            | Self::Checkpoint(account)
            | Self::Background(account) => Some(account),
            _ => None,
        }
    }
}
