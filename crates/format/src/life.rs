//! A *life*: a name's existence from a creation to a deletion. A record has one from format 4 on.

use serde::{Deserialize, Serialize};

use crate::Secret;

/// Random, so ids have no order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LifeId(#[serde(with = "postcard::fixint::le")] pub u64);

/// All that format 4 adds to a database's record. Every swap carries it over, until a deletion
/// puts a new one in its place.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Life {
    pub id: LifeId,
    /// Encrypts its commits in logs. A replacement draws another, since it needs none of them.
    pub key: Secret,
    /// Some of its data was written in an earlier format, and so is not erased with any key.
    pub has_plain_past: bool,
}

impl Life {
    /// `random` must be fit for keys.
    pub fn drawn(mut random: impl FnMut() -> u64) -> Self {
        let (id, key) = (LifeId(random()), Secret::drawn(random));
        Self { id, key, has_plain_past: false }
    }
}
