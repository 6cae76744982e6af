//! Reading what a request asks about a lease, from its headers or its body.

use http::{HeaderMap, HeaderName, HeaderValue};
use roost_format::{BadLease, Fence, LeaseName};
use roost_protocol::leases::Leasing;

use super::problem::Problem;

pub static ROOST_LEASE: HeaderName = HeaderName::from_static("roost-lease");
pub static ROOST_FENCE: HeaderName = HeaderName::from_static("roost-fence");

pub fn from_parts(name: &str, ttl: &str, fence: Option<Fence>) -> Result<Leasing, BadLease> {
    Leasing::new(name.parse()?, humantime::parse_duration(ttl).or(Err(BadLease::Ttl))?, fence)
}

pub fn name_in(query: &str) -> Result<LeaseName, BadLease> {
    let name = url::form_urlencoded::parse(query.as_bytes()).find(|(key, _)| key == "name");
    name.ok_or(BadLease::Name)?.1.parse()
}

pub fn in_headers(headers: &HeaderMap) -> Result<Option<Box<Leasing>>, Problem> {
    let fence = |value: &HeaderValue| value.to_str().or(Err(BadLease::Fence))?.parse();
    let fence =
        headers.get(&ROOST_FENCE).map(fence).transpose().map_err(Problem::BadLeaseHeader)?;
    let Some(lease) = headers.get(&ROOST_LEASE) else {
        return Ok(fence.map(|fence| Box::new(Leasing::Under(fence))));
    };
    let parse = || {
        let text = lease.to_str().or(Err(BadLease::Name))?;
        let (name, rest) = text.split_once(';').ok_or(BadLease::Ttl)?;
        from_parts(name.trim(), rest.trim().strip_prefix("ttl=").ok_or(BadLease::Ttl)?, fence)
    };
    parse().map(|leasing| Some(Box::new(leasing))).map_err(Problem::BadLeaseHeader)
}
