//! Refusing the parameters and headers that a route would not heed.
//!
//! Any of them may be a condition. A request that ran without it could delete or show the wrong
//! state, and its sender would be told that all is well. [`Job::takes_a_body`] says the same of bodies.
//!
//! [`Job::takes_a_body`]: crate::base::job::Job::takes_a_body

use http::HeaderName;
use http::header::{IF_MATCH, IF_NONE_MATCH, IF_UNMODIFIED_SINCE};
use http::request::Parts;

use super::headers::{ROOST_NOT_AFTER, ROOST_READ};
use super::paths::Route;
use super::socket;
use super::waiting::{ROOST_AFTER_TXID, ROOST_WAIT, is_tail};
use crate::base::job::{FleetRoute, Operation, ROOST_ROUTE, RuleRoute};
use crate::base::leasing::{ROOST_FENCE, ROOST_LEASE};
use crate::base::problem::Problem;

pub fn check(route: &Route, head: &Parts) -> Result<(), Problem> {
    let Some(allowed) = parameters(route, head) else { return Ok(()) };
    let mut seen = Vec::new();
    for (name, _) in url::form_urlencoded::parse(head.uri.query().unwrap_or_default().as_bytes()) {
        if !allowed.contains(&&*name) {
            return Err(Problem::UnheededParameter { name: name.into(), allowed });
        }
        if seen.contains(&name) {
            return Err(Problem::RepeatedParameter(name.into()));
        }
        seen.push(name);
    }
    for name in head.headers.keys().filter(|name| must_be_heeded(name, head)) {
        if !takes_header(route, head, name) {
            return Err(Problem::UnheededHeader(name.clone()));
        }
        if head.headers.get_all(name).iter().nth(1).is_some() {
            return Err(Problem::RepeatedHeader(name.clone()));
        }
    }
    Ok(())
}

/// `None` for the paths of probes, scrapers and browsers, which add what they like. Those paths change
/// nothing and show no database.
fn parameters(route: &Route, head: &Parts) -> Option<&'static [&'static str]> {
    use FleetRoute::{Lift, List, Metrics, Nodes, Quarantine, Record, Rules};
    Some(match route {
        Route::Health
        | Route::Ready
        | Route::Version
        | Route::Console(_)
        | Route::Fleet(Metrics) => {
            return None;
        }
        Route::Describe(_) if socket::is_asked_for(head) => &[],
        // The value of `_` means nothing. It is for a client that polls, to defeat a cache.
        Route::Describe(_) => &["after_txid", "wait", "_"],
        Route::Whole(Operation::Export(_), _) => &["txid", "at", "_"],
        Route::LeaseState(_) => &["name", "_"],
        Route::Changes => &["prefix", "cursor", "limit", "wait", "_"],
        Route::Due => &["prefix", "limit", "wait", "ttl"],
        Route::Fleet(List) => &["prefix", "after", "limit", "deleted", "long", "idle"],
        Route::Fleet(Nodes) => &["load", "history"],
        Route::Fleet(Rules(RuleRoute::Recount(_))) => &["after"],
        Route::Hrana(..)
        | Route::History(_)
        | Route::Lease(_)
        | Route::Settle(_)
        | Route::Restore(_)
        | Route::Whole(..)
        | Route::Fleet(Record(_) | Quarantine | Lift(_) | Rules(_)) => &[],
    })
}

/// Roost's own headers, and HTTP's preconditions. Proxies add all sorts of others.
fn must_be_heeded(name: &HeaderName, head: &Parts) -> bool {
    name.as_str().starts_with("roost-")
        || name == IF_MATCH
        || name == IF_UNMODIFIED_SINCE
        // A cache sends this with a GET, and the whole answer is always a right one.
        || name == IF_NONE_MATCH && !head.method.is_safe()
}

fn takes_header(route: &Route, head: &Parts, name: &HeaderName) -> bool {
    if matches!(route, Route::Hrana(..)) && is_tail(&head.headers) {
        return [&ROOST_AFTER_TXID, &ROOST_WAIT, &ROOST_READ, &ROOST_NOT_AFTER, &ROOST_ROUTE]
            .contains(&name);
    }
    if name == ROOST_LEASE || name == ROOST_FENCE {
        // A socket's fence holds for all its calls. A lease is taken by one request, whose reply has the fence.
        let is_socket = matches!(route, Route::Describe(_)) && socket::is_asked_for(head);
        return matches!(route, Route::Hrana(..)) || is_socket && name == ROOST_FENCE;
    }
    let is_about_databases = match route {
        Route::Fleet(route) => matches!(route, FleetRoute::List | FleetRoute::Record(_)),
        _ => true,
    };
    name == ROOST_NOT_AFTER || name == ROOST_ROUTE || name == ROOST_READ && is_about_databases
}
