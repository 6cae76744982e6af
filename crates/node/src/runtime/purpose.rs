//! Why a request is made, which decides its runtime, its turn in the budget, and how soon it is sent again.

use roost_protocol::budget::Priority;

use crate::world::Runtime;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// Leases, and the term records of others.
    Lease,
    /// Looking at a peer's log, and taking its slots.
    Seal,
    /// Anything that a client is waiting for.
    Claim,
    /// A read of a dead term's packs. Many claims wait for each, so it goes ahead of their line.
    Recovery,
    /// Packs, and checkpoints and sweeps that have had their turn.
    Upkeep,
    Cleanup,
}

impl Purpose {
    pub fn runtime(self) -> Runtime {
        match self {
            Self::Lease | Self::Seal => Runtime::Log,
            Self::Claim | Self::Recovery => Runtime::Requests,
            Self::Upkeep | Self::Cleanup => Runtime::Background,
        }
    }

    pub fn priority(self) -> Priority {
        match self {
            Self::Lease | Self::Seal | Self::Upkeep => Priority::Now,
            Self::Claim | Self::Recovery => Priority::Claim,
            Self::Cleanup => Priority::Cleanup,
        }
    }
}
