//! What is kept of a request's head. `authorize` makes a [`Job`], `admit` holds it and `route` does it.

use std::time::Duration;

use http::{HeaderName, Method};
use roost_format::{DatabaseName, LeaseName, Point, Tenant, TokenId, TxId};
use roost_hrana::Endpoint;
use roost_memory::Holder;
use roost_node::{Attempt, ChangesQuery, DueQuery, Leasing, ReadMode};

use super::access::{Access, Denied};
use super::reply::Reply;

// Gains a hint that saves a hop: with every request sent to its owner, one cost 225 µs of CPU in
// place of 276 (one run, on a patched node). Off because it is of no use behind a load balancer.
// Send it from a client that can reach each node. See journal/cpu-per-request.md.
pub static ROOST_ROUTE: HeaderName = HeaderName::from_static("roost-route");

pub enum Job {
    Answered(Reply),
    Sql(Pass, SqlHead),
    Tail(Pass, Endpoint, Wait, Option<ReadMode>),
    Describe(Pass, Option<Wait>, Option<ReadMode>),
    History(Pass, Option<ReadMode>),
    LeaseState(Pass, LeaseName, Option<ReadMode>),
    /// With its idempotency key, as are the next three.
    Settle(Pass, String),
    Lease(Pass, Option<String>),
    Restore(Pass, Option<String>),
    Whole(Pass, Operation, Option<String>),
    Changes(Pass, Box<ChangesQuery>),
    Due(Pass, Box<DueQuery>),
    Fleet(Access, FleetRoute, FleetHead),
}

/// A token's admission to one database.
pub struct Pass {
    pub access: Access,
    pub holder: Holder,
}

/// An answer is wanted once a transaction after `after` is durable, or when `limit` has passed.
pub struct Wait {
    pub after: TxId,
    pub limit: Duration,
}

pub struct SqlHead {
    pub endpoint: Endpoint,
    pub idempotency_key: Option<String>,
    pub read: Option<ReadMode>,
    pub leasing: Option<Box<Leasing>>,
    pub wants_route: bool,
    pub finite_floats: bool,
    pub drops_errors: bool,
    /// It comes from libSQL's Rust client, through no proxy that reads HTTP.
    pub is_direct: bool,
    pub attempt: Attempt,
}

impl Job {
    /// If not, one that says anything is refused.
    pub fn takes_a_body(&self) -> bool {
        matches!(
            self,
            Self::Sql(..)
                | Self::Tail(..)
                | Self::Lease(..)
                | Self::Restore(..)
                | Self::Whole(_, Operation::Import | Operation::Fork, _)
                | Self::Fleet(_, FleetRoute::Rules(RuleRoute::Revocation(_)), _)
                | Self::Fleet(
                    _,
                    FleetRoute::Rules(RuleRoute::Quota(_)),
                    FleetHead { method: Method::PUT | Method::PATCH, .. }
                )
        )
    }
}

#[derive(Debug, PartialEq)]
pub enum Operation {
    Delete,
    DeleteAt(TxId),
    /// Of an earlier state, if it names one.
    Export(Option<Point>),
    Import,
    Fork,
}

#[derive(Debug, PartialEq)]
pub enum FleetRoute {
    List,
    Record(DatabaseName),
    Nodes,
    Metrics,
    Quarantine,
    /// A crash's id, a sender, or `all`.
    Lift(Box<str>),
    Rules(RuleRoute),
}

pub struct FleetHead {
    pub method: Method,
    pub query: String,
    pub key: Option<String>,
}

impl FleetRoute {
    pub fn check(&self, method: &Method, access: &Access) -> Result<(), Denied> {
        match self {
            Self::Metrics => access.metrics(),
            _ if method.is_safe() => access.admin(),
            _ => access.operate(),
        }
    }
}

#[derive(Debug, PartialEq)]
pub enum RuleRoute {
    Tenants,
    Tenant(Tenant),
    Suspension(Tenant),
    Quota(Tenant),
    Recount(Tenant),
    Revocations,
    Revocation(TokenId),
}

impl RuleRoute {
    pub fn allowed_methods(&self) -> &'static str {
        match self {
            Self::Tenants | Self::Tenant(_) | Self::Revocations => "GET, HEAD",
            Self::Suspension(_) | Self::Revocation(_) => "PUT, DELETE",
            Self::Quota(_) => "PUT, PATCH, DELETE",
            Self::Recount(_) => "POST",
        }
    }
}
