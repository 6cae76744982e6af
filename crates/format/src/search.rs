//! `searches/<due>-<id>`: a note that some node should look for garbage again.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{DatabaseName, ForkId, Stored, Tenant, TermId};

/// It only says where to look. What may be deleted there is decided by the records.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeferredSearch {
    pub subject: Subject,
    /// How long after the event that gave rise to it this search is due.
    pub age: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Subject {
    /// The layers of these databases that their records do not name.
    Layers(Vec<DatabaseName>),
    /// Whatever a sealed term has written since it was swept.
    Term(TermId),
    /// A database's charge in a ledger, and the replies that it keeps for this tenant.
    Quota(Tenant, DatabaseName),
    /// The history of these databases that has expired. From format 4 on.
    Visits(Vec<DatabaseName>),
    /// The pin for a fork that may never have been created. From format 4 on.
    NewFork { parent: DatabaseName, child: DatabaseName },
    /// The pin for a fork whose loan is about to be returned. From format 4 on.
    ReturnedLoan(ForkId),
}

impl Subject {
    /// The parent and the child, if it is about a pin.
    pub fn fork(&self) -> Option<(&DatabaseName, &DatabaseName)> {
        match self {
            Self::NewFork { parent, child } | Self::ReturnedLoan(ForkId { parent, child, .. }) => {
                Some((parent, child))
            }
            _ => None,
        }
    }
}

impl Stored for DeferredSearch {
    const KIND: [u8; 4] = *b"srch";
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SearchId {
    /// In seconds since 1970.
    pub due_s: u64,
    /// Drawn at random, and kept by the searches that follow from this one.
    pub number: u64,
}
