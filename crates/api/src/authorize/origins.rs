//! Cross-origin requests (CORS) from the sites that an operator has named with `--allow-origin`.
//!
//! A browser asks before it lets a page send a token to another origin, and hides each reply from
//! the page unless the reply names the page's origin. Cookies are never allowed: a page has only
//! the rights of the token that it sends.

use std::str::FromStr;

use http::header::{
    ACCESS_CONTROL_ALLOW_HEADERS, ACCESS_CONTROL_ALLOW_METHODS, ACCESS_CONTROL_ALLOW_ORIGIN,
    ACCESS_CONTROL_EXPOSE_HEADERS, ACCESS_CONTROL_MAX_AGE, ACCESS_CONTROL_REQUEST_METHOD, ORIGIN,
    VARY,
};
use http::request::Parts;
use http::{HeaderMap, HeaderValue, Method};
use url::Url;

/// A site, spelt as browsers spell it in the `Origin` header.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Origin(HeaderValue);

#[derive(Debug, thiserror::Error)]
#[error("give one site's scheme and host, with no path or wildcard, as in https://app.example.com")]
pub struct BadOrigin;

impl FromStr for Origin {
    type Err = BadOrigin;

    fn from_str(text: &str) -> Result<Self, BadOrigin> {
        let url = Url::parse(text).map_err(|_| BadOrigin)?;
        let host = url.host_str().filter(|host| !host.contains('*')).ok_or(BadOrigin)?;
        // A path would suggest that only some of the site's pages are allowed.
        if !matches!(url.path(), "" | "/") || url.query().is_some() || !url.username().is_empty() {
            return Err(BadOrigin);
        }
        let port = url.port().map(|port| format!(":{port}")).unwrap_or_default();
        format!("{}://{host}{port}", url.scheme()).try_into().map(Self).map_err(|_| BadOrigin)
    }
}

impl std::fmt::Display for Origin {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.as_bytes().escape_ascii().fmt(formatter)
    }
}

impl Origin {
    pub(crate) fn has_sent(&self, head: &Parts) -> bool {
        head.headers.get(ORIGIN) == Some(&self.0)
    }

    /// Lets this site's page read a reply. Refusals need it too, or the page sees a network error.
    pub(crate) fn disclose(&self, reply: &mut HeaderMap) {
        reply.insert(ACCESS_CONTROL_ALLOW_ORIGIN, self.0.clone());
        reply.insert(ACCESS_CONTROL_EXPOSE_HEADERS, HeaderValue::from_static("*"));
        reply.append(VARY, HeaderValue::from_static("origin"));
    }
}

pub fn is_preflight(head: &Parts) -> bool {
    head.method == Method::OPTIONS && head.headers.contains_key(ACCESS_CONTROL_REQUEST_METHOD)
}

/// Allows every request. The request itself is then judged as any other is.
pub fn grant_preflight(reply: &mut HeaderMap) {
    // The wildcard does not cover `Authorization`. It is for headers that tracing libraries add.
    let headers = "authorization, content-type, idempotency-key, roost-not-after, roost-read, \
                   roost-route, *";
    let granted = [
        (ACCESS_CONTROL_ALLOW_METHODS, "GET, POST, PUT, PATCH, DELETE"),
        (ACCESS_CONTROL_ALLOW_HEADERS, headers),
        (ACCESS_CONTROL_MAX_AGE, "7200"),
    ];
    reply.extend(granted.map(|(name, value)| (name, HeaderValue::from_static(value))));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_origin_is_spelt_as_a_browser_spells_it() {
        for (typed, sent) in [
            ("HTTPS://App.Example.com:443/", "https://app.example.com"),
            ("http://localhost:5173", "http://localhost:5173"),
            ("http://[::1]:3000/", "http://[::1]:3000"),
            ("https://bücher.example", "https://xn--bcher-kva.example"),
            ("tauri://localhost", "tauri://localhost"),
        ] {
            assert_eq!(typed.parse::<Origin>().unwrap().to_string(), sent);
        }
    }

    #[test]
    fn anything_but_one_whole_site_is_refused() {
        let refused =
            ["*", "null", "", "localhost:3000", "https://*.a.example", "https://a.example/app"];
        for typed in refused {
            assert!(typed.parse::<Origin>().is_err(), "{typed}");
        }
    }
}
