//! Reading and checking the request headers that Roost defines.

use http::header::{AUTHORIZATION, CONTENT_LENGTH, HOST};
use http::{HeaderMap, HeaderName, HeaderValue};
use roost_node::ReadMode;

use crate::base::access::Access;
use crate::base::limits::{KEY_LASTS, MAX_KEY_BYTES};
use crate::base::problem::Problem;
use crate::token::UnixTime;

// Gains a write that can be sent again and applies once. What a key costs by itself was not
// measured. Off because only the client knows which requests are copies of one. Send it with every
// write that you may retry, as the Python client does. No journal entry covers it as a whole;
// journal/security.md says whose a key is.
pub static IDEMPOTENCY_KEY: HeaderName = HeaderName::from_static("idempotency-key");
// Gains that no copy which a proxy holds back can outlive its key; there is no figure to measure.
// Off because it needs a client whose clock is right. If yours is, send it with every key. See
// journal/bugs/copy_outlives_key.md.
pub static ROOST_NOT_AFTER: HeaderName = HeaderName::from_static("roost-not-after");
// `quick` gains a read that does not wait for a write to the bucket. Off because a pause that the
// owner's clock has not counted can make it stale. Send it where an old answer does no harm. See
// journal/witnessed-reads.md.
pub static ROOST_READ: HeaderName = HeaderName::from_static("roost-read");

/// libSQL's Rust client sends it, and so do the Python and npm packages that wrap that client.
static LIBSQL_CLIENT: HeaderName = HeaderName::from_static("x-libsql-client-version");

/// Each caller has keys of its own, so guessing another's gets it no reply and spoils no request.
pub fn idempotency_key(headers: &HeaderMap, access: &Access) -> Result<Option<String>, Problem> {
    let mut values = headers.get_all(&IDEMPOTENCY_KEY).iter();
    match (values.next().map(HeaderValue::to_str), values.next()) {
        (None, _) => Ok(None),
        (Some(Ok(key)), None) if (1..=MAX_KEY_BYTES).contains(&key.len()) => {
            Ok(Some(access.own_key(key)))
        }
        _ => Err(Problem::BadKey),
    }
}

/// A copy that was held back until its key had expired would apply again. Only its sender knows its age.
///
/// A date that is further off than a key lasts would prevent nothing, so it is refused too.
pub fn check_in_time(headers: &HeaderMap) -> Result<Option<u64>, Problem> {
    let Some(value) = headers.get(&ROOST_NOT_AFTER) else { return Ok(None) };
    let last =
        value.to_str().ok().and_then(|text| text.parse().ok()).ok_or(Problem::BadNotAfter)?;
    let UnixTime(now) = UnixTime::now();
    if now > last {
        Err(Problem::TooLate { now })
    } else if last - now > KEY_LASTS.as_secs() && headers.contains_key(&IDEMPOTENCY_KEY) {
        Err(Problem::DateOutlastsKey { now })
    } else {
        Ok(Some(last))
    }
}

/// That client fails to parse a whole reply if there is an infinity in it.
pub fn is_rust_client(headers: &HeaderMap) -> bool {
    headers.get(&LIBSQL_CLIENT).is_some_and(|name| name.as_bytes().starts_with(b"libsql-remote-"))
}

/// That client sends just these, in this order. A proxy adds a header or moves `Host` to the front.
pub fn is_direct_rust_client(headers: &HeaderMap) -> bool {
    is_rust_client(headers)
        && headers.keys().eq([&AUTHORIZATION, &LIBSQL_CLIENT, &HOST, &CONTENT_LENGTH])
}

/// Python's `libsql` wraps the Rust client, and may discard the error of a script.
pub fn is_python_client(headers: &HeaderMap) -> bool {
    let prefix = b"libsql-remote-libsql-python-";
    headers.get(&LIBSQL_CLIENT).is_some_and(|name| name.as_bytes().starts_with(prefix))
}

/// A misspelt value is refused, since ignoring it would silently give a weaker read.
pub fn read_mode(headers: &HeaderMap) -> Result<Option<ReadMode>, Problem> {
    let parse = |mode: &HeaderValue| match &*mode.as_bytes().to_ascii_lowercase() {
        b"quick" => Ok(ReadMode::Quick),
        b"provisional" => Ok(ReadMode::Provisional),
        b"strict" => Ok(ReadMode::Strict),
        _ => Err(Problem::BadReadMode),
    };
    headers.get(&ROOST_READ).map(parse).transpose()
}
