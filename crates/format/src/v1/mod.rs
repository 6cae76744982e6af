//! Decoders of format version 1, for `roost upgrade --to`. Each gives the current format's types.
//!
//! Two sets of layouts bear that version: the *early* ones of the build `9353c57`, and the *late* ones
//! of `b536d18`. They differ in a database's record and a term's record, and nothing in an envelope
//! says which it holds. So both are tried, and an object counts only if exactly one of them accounts
//! for all of its bytes and gives sound values. The layouts of any other build are refused.

mod database;
mod layer;
mod log;
mod policy;
mod replies;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use self::database::database_record;
pub use self::layer::LayerHead;
pub use self::log::{commit, index, segment, term_record};
pub use self::policy::policy_record;
pub use self::replies::FormerKey;
use crate::{Damage, FleetRecord, PlacementRecord, Stored, envelope};

pub const VERSION: u8 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Layout {
    Early,
    Late,
}

/// Holds the place of `fleet` in a prefix that a conversion is filling. No build starts on it.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unfinished {
    /// Identifies the original, and changes if a node starts there.
    pub original: [u8; 32],
}

impl Stored for Unfinished {
    const KIND: [u8; 4] = *b"cnvt";
}

pub fn fleet_record(bytes: &[u8]) -> Result<FleetRecord, Damage> {
    decode(FleetRecord::KIND, bytes)
}

pub fn placement_record(bytes: &[u8]) -> Result<PlacementRecord, Damage> {
    decode(PlacementRecord::KIND, bytes)
}

/// The body of an envelope, which must have no bytes left over.
fn decode<T: DeserializeOwned>(kind: [u8; 4], bytes: &[u8]) -> Result<T, Damage> {
    exactly(envelope::body(kind, VERSION, bytes)?)
}

fn exactly<T: DeserializeOwned>(body: &[u8]) -> Result<T, Damage> {
    match postcard::take_from_bytes(body) {
        Ok((value, [])) => Ok(value),
        _ => Err(Damage::Malformed),
    }
}

/// The one of two readings of an object that succeeded.
fn either<T>(early: Result<T, Damage>, late: Result<T, Damage>) -> Result<T, Damage> {
    match (early, late) {
        (Ok(_), Ok(_)) => Err(Damage::Malformed),
        (early, late) => early.or(late),
    }
}
