//! Keeping web pages away from a node that has no keys.
//!
//! A browser lets any page send requests to loopback and to private networks, and open WebSockets
//! there. With keys that does no harm, since a browser adds no token by itself.

use std::net::{Ipv4Addr, Ipv6Addr};

use http::header::{HOST, ORIGIN};
use http::request::Parts;
use http::uri::Authority;

use crate::base::access::Denied;

/// A page can point its own name at loopback (DNS rebinding), and is then of the node's own origin.
/// The name in its requests gives it away.
pub fn check_host(head: &Parts) -> Result<(), Denied> {
    let is_fixed = |host: &str| {
        let bracketed = host.strip_prefix('[').and_then(|host| host.strip_suffix(']'));
        host.eq_ignore_ascii_case("localhost")
            || host.parse::<Ipv4Addr>().is_ok()
            || bracketed.is_some_and(|host| host.parse::<Ipv6Addr>().is_ok())
    };
    match authority(head).map(Authority::try_from) {
        // No browser leaves it out.
        None => Ok(()),
        Some(Ok(authority)) if is_fixed(authority.host()) => Ok(()),
        Some(_) => Err(Denied::ForeignHost),
    }
}

/// Browsers say where a request comes from, in headers that a page cannot set.
pub fn check_origin(head: &Parts) -> Result<(), Denied> {
    let is_own = match (head.headers.get("sec-fetch-site"), head.headers.get(ORIGIN)) {
        // A link may lead to the console's page, which holds nothing.
        (Some(_), None) if head.uri.path() == "/" => true,
        (Some(site), _) => site == "same-origin" || site == "none",
        (None, Some(origin)) => (origin.to_str().ok())
            .and_then(|origin| origin.split_once("://"))
            .is_some_and(|(_, from)| Some(from.as_bytes()) == authority(head)),
        (None, None) => true,
    };
    if is_own { Ok(()) } else { Err(Denied::ForeignOrigin) }
}

fn authority(head: &Parts) -> Option<&[u8]> {
    let in_uri = head.uri.authority().map(|authority| authority.as_str().as_bytes());
    in_uri.or_else(|| Some(head.headers.get(HOST)?.as_bytes()))
}
