//! `policy`: what every node of the fleet refuses.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Crash, DatabaseName, Stored, Tenant, TokenId};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PolicyRecord {
    pub crashes: Vec<Crash>,
    pub rules: Rules,
}

impl Stored for PolicyRecord {
    const KIND: [u8; 4] = *b"plcy";
}

/// What operators have ordered. Of two copies, the greater is the newer.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rules {
    /// Counts the changes. It is the first field, so it decides the order.
    pub revision: u64,
    /// Each with its expiry in seconds since 1970, if the operator knew that.
    pub revoked: BTreeMap<TokenId, Option<u64>>,
    pub suspended: BTreeSet<Tenant>,
    pub quotas: BTreeMap<Tenant, Quota>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Quota {
    /// For the tenant's tokens, through all nodes together.
    pub requests_per_s: Option<u32>,
    /// These two count the databases under `prefix`, and the one that is named as the tenant is.
    pub databases: Option<u64>,
    pub bytes: Option<u64>,
    pub prefix: DatabaseName,
}

impl Quota {
    pub fn has_limit(&self) -> bool {
        self.limits_storage() || self.requests_per_s.is_some()
    }

    pub fn limits_storage(&self) -> bool {
        self.databases.is_some() || self.bytes.is_some()
    }
}

/// What has become of operators' latest requests with an idempotency key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OperatorReplies {
    /// Newest first.
    pub replies: Vec<OperatorReply>,
    pub intents: Vec<EditIntent>,
}

/// A request is about to swap in a revision of the rules, or has done so.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EditIntent {
    pub request: [u8; 16],
    pub revision: u64,
    /// A hash of the rules that it would make.
    pub rules: [u8; 16],
}

impl Stored for OperatorReplies {
    const KIND: [u8; 4] = *b"oprs";
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OperatorReply {
    /// A hash of the key and of what was asked.
    pub request: [u8; 16],
    /// In seconds since 1970.
    pub at_s: u64,
    /// The ids of the crashes that it lifted, or why it was refused.
    pub outcome: Result<Vec<String>, String>,
}
