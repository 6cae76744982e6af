//! `placement`: the homes that have been chosen by load, in place of those that hashing gives.

use serde::{Deserialize, Serialize};

use crate::{DatabaseName, Stored};

/// Only a hint. If it is lost or out of date, some databases are served by a busier node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlacementRecord {
    /// Rises with every swap, so of two copies the later is known.
    #[serde(deserialize_with = "crate::ids::count")]
    pub revision: u64,
    /// At most one for each unit.
    pub assignments: Vec<Assignment>,
    /// Empty before format 4, since an earlier build would pass over them and find other homes.
    #[serde(
        default,
        deserialize_with = "crate::envelope::appended",
        skip_serializing_if = "Vec::is_empty"
    )]
    pub seats: Vec<Seat>,
}

/// A node that is in the fleet, or was lately.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    pub node: String,
    pub zone: Option<String>,
    /// Taken from its hash for every range of names.
    pub handicap: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    pub unit: Unit,
    /// The name of the unit's home, which outlasts a restart. It is ignored while that node is away.
    pub node: String,
    /// The record's, when this was decided.
    pub revision: u64,
}

/// What can be given a home.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Unit {
    Database(DatabaseName),
    /// One of the equal parts into which the names that hash to a node are divided.
    Shard {
        of: String,
        number: u8,
    },
}

impl Stored for PlacementRecord {
    const KIND: [u8; 4] = *b"plac";
}
