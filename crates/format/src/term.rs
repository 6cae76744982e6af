//! `terms/<term>`: a node's lease.

use serde::{Deserialize, Serialize};

use crate::{Stored, TermId};

/// Who holds a term, and where to reach them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub term: TermId,
    /// The node's stable name, which places entities.
    pub name: String,
    pub address: String,
    /// By the wall clock, so only good for guessing which of two terms with one name is alive.
    pub started_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum TermState {
    Open,
    /// The term's entities may be claimed.
    Sealed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TermRecord {
    pub member: Member,
    /// Rises with every swap, so that no two versions have the same bytes.
    pub revision: u64,
    pub state: TermState,
}

impl Stored for TermRecord {
    const KIND: [u8; 4] = *b"term";
}

/// `fleet`: what all nodes share. The first node to start creates it.
#[derive(Clone, Serialize, Deserialize)]
pub struct FleetRecord {
    pub secret: [u8; 32],
}

impl Stored for FleetRecord {
    const KIND: [u8; 4] = *b"flet";
}
