//! Why a request is made, which decides its lane, its turn in the budget, and how soon it is sent again.

use roost_protocol::budget::Priority;

use crate::world::Lane;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// Leases, and the term records of others.
    Lease,
    /// Looking at a peer's log, and taking its slots.
    Seal,
    /// Anything that a client is waiting for.
    Claim,
    /// A read of a dead term's packs. Many claims wait for each, so it goes ahead of their line.
    Estate,
    /// Packs, and checkpoints and sweeps that have had their turn.
    Upkeep,
    Cleanup,
}

impl Purpose {
    pub(super) fn lane(self) -> Lane {
        match self {
            Self::Lease | Self::Seal => Lane::Log,
            Self::Claim | Self::Estate => Lane::Requests,
            Self::Upkeep | Self::Cleanup => Lane::Background,
        }
    }

    pub(super) fn priority(self) -> Priority {
        match self {
            Self::Lease | Self::Seal | Self::Upkeep => Priority::Now,
            Self::Claim | Self::Estate => Priority::Claim,
            Self::Cleanup => Priority::Cleanup,
        }
    }
}
