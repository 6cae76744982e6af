//! Where a backlog waits: its requests at the nodes that took them, and their order at the owner.
//!
//! Taking a call costs an owner a good part of serving it, so the retries of a backlog must not reach it.
//! But only the owner sees all of that backlog, and knows when it has time. So a request that must wait
//! stays in the [`Hall`] of the node that took it, the *door*, and the owner gets only its *ticket*: a few
//! dozen bytes, in a batch. The owner keeps the tickets of all doors in one [`Queue`], and *calls* each when
//! its turn comes. The door then forwards the request.
//!
//! A ticket names its request by a hash. So a retry, through whichever door, keeps its first copy's place.
//!
//! None of this decides whether a request runs twice, or what it is told. A message that is lost
//! can only make a request wait longer, or go ahead of others.

mod hall;
mod queue;
mod rota;
#[cfg(test)]
mod tests;

use std::hash::BuildHasher;
use std::time::Duration;

use roost_format::Tenant;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

pub use self::hall::{Hall, Strain, Waste};
pub use self::queue::{Load, Queue, Reason};
use super::Account;
use crate::Instant;

/// Each door counts up from a random number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TicketId(pub u64);

/// Whose a request is. An account's read-only callers must not hold up its writers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sender {
    pub account: Account,
    pub read_only: bool,
}

/// How a call came to its owner.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Entry {
    /// It cannot wait at its door: it is a step of a transaction, or the door is of an earlier release.
    #[default]
    Exempt,
    /// It has no ticket, and is sent back if it needs one.
    Direct,
    Called(TicketId),
}

/// What all copies of a request have in common.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Origin {
    pub hash: u64,
    /// Since the first copy that the door knows of.
    pub age: Duration,
}

impl Origin {
    /// `hash` is from [`hash_of`].
    pub fn of(account: &Account, hash: u64, age: Duration) -> Self {
        Self { hash: hash ^ FxBuildHasher.hash_one(account) << 1, age }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ticket {
    pub id: TicketId,
    pub sender: Sender,
    pub origin: Origin,
    /// Its client has outlasted the attempts of those that retry, and may never send another.
    pub is_patient: bool,
}

/// A request whose client has left unanswered.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Left {
    pub id: Option<TicketId>,
    pub origin: Origin,
    pub was_called: bool,
}

/// From a door. The owner answers once it has called any of that door's tickets, or has later news.
#[derive(Debug, Serialize, Deserialize)]
pub struct News {
    /// The door has no earlier tickets.
    pub is_first: bool,
    pub new: Vec<Ticket>,
    pub left: Vec<Left>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Calls {
    /// With the age of each request's first copy.
    pub called: Vec<(TicketId, Duration)>,
    pub queueing: Queueing,
    /// How long the door should let news gather.
    pub pause: Duration,
    /// The door has been silent, and its tickets have been dropped.
    pub has_forgotten: bool,
}

/// Whose requests need tickets.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Queueing {
    Tenants(Vec<Tenant>),
    Everyone,
    /// The owner cannot reach the bucket, and calls nobody.
    Stalled,
}

impl Default for Queueing {
    fn default() -> Self {
        Self::Tenants(Vec::new())
    }
}

/// Names a request within its account, by its key or else its body.
pub fn hash_of(key_or_body: &[u8], is_key: bool) -> u64 {
    FxBuildHasher.hash_one(key_or_body) << 1 | u64::from(is_key)
}

fn is_keyed(hash: u64) -> bool {
    hash & 1 == 1
}

/// When something of this `age` began.
pub fn began(age: Duration, now: Instant) -> Instant {
    Instant::from_origin(now.since_origin().saturating_sub(age))
}
