//! Whether this node takes tokens, and what a client may do if it does not.

use std::net::IpAddr;
use std::sync::Arc;

use http::HeaderMap;
use http::header::AUTHORIZATION;
use http::request::Parts;

use super::browser;
use super::verifier::Verifier;
use crate::base::access::{Access, Denied};
use crate::token::UnixTime;

/// Turns tokens into [`Access`].
pub enum Guard {
    Tokens(Arc<Verifier>),
    /// Programs on this machine may do everything.
    Loopback,
    /// Any program that can connect may do everything.
    Open,
}

impl Guard {
    /// For every request, before it is routed.
    pub fn check_sender(&self, head: &Parts) -> Result<(), Denied> {
        match self {
            Self::Tokens(_) => Ok(()),
            Self::Loopback => browser::check_host(head).and_then(|()| browser::check_origin(head)),
            Self::Open => browser::check_origin(head),
        }
    }

    /// Cheap for a token that has been seen before. A connection that outlasts its request asks
    /// again for each piece of work, because tokens expire and keys are removed.
    pub fn admit(&self, token: Option<&str>, client: IpAddr) -> Result<Access, Denied> {
        let Self::Tokens(verifier) = self else { return Ok(Access::without_keys(client)) };
        let token = token.filter(|token| !token.is_empty()).ok_or(Denied::NoToken)?;
        Ok(verifier.verify(token, UnixTime::now())?)
    }

    /// By the `Authorization` header.
    pub fn admit_bearer(&self, headers: &HeaderMap, client: IpAddr) -> Result<Access, Denied> {
        let value = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok());
        let parts = value.and_then(|value| value.split_once(' '));
        let bearer = parts.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"));
        self.admit(bearer.map(|(_, token)| token.trim_start()), client)
    }
}
