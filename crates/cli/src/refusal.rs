//! What a node's refusal proves.
//!
//! A refusal always says that the copy which it answers was not executed. But a proxy may have sent
//! an earlier copy without telling us, and that one may have committed. So a command says "nothing
//! was done" only if the refusal holds for every copy, or if no proxy carried the request.

use std::net::SocketAddr;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use hyper_util::client::legacy::connect::HttpInfo;
use reqwest::Response;
use roost_node::Failure;
use serde_json::Value;

use crate::error::Error;

/// True if the node saw the same two ends of the connection as we do.
pub fn came_directly(refusal: &Response) -> bool {
    let (Some(ours), Some(theirs)) =
        (refusal.extensions().get::<HttpInfo>(), refusal.headers().get("Roost-Connection"))
    else {
        return false;
    };
    let [from, to] = [ours.local_addr(), ours.remote_addr()]
        .map(|end| SocketAddr::new(end.ip().to_canonical(), end.port()));
    *theirs == format!("{from} {to}")
}

/// True if the database's owner gave the refusal. It has then found no earlier copy under the key,
/// and will run no later one.
pub fn binds_its_key(error: &Error) -> bool {
    let owners = [
        Failure::NO_SUCH_DATABASE,
        Failure::DATABASE_EXISTS,
        Failure::DATABASE_QUOTA,
        Failure::STORAGE_QUOTA,
        Failure::QUARANTINED,
        Failure::REPLY_DELETED,
        Failure::TOO_LARGE_FOR_NODE,
        "BAD_FILE",
        "BAD_TIMER",
        "OUT_OF_MEMORY",
        "RESPONSE_TOO_LARGE",
        "SCHEMA_TOO_LARGE",
        "TOO_MANY_COLD_PAGES",
    ];
    owners.contains(&&*error.code)
}

/// Also true if the request's own bytes are at fault, so that no node can have taken them.
pub fn holds_for_every_copy(error: &Error) -> bool {
    let malformed = [
        "BAD_HEADER",
        "BAD_NAME",
        "BAD_REQUEST",
        "BATON_INVALID",
        Failure::BODY_TOO_LARGE,
        Failure::FILE_TOO_LARGE,
        "FORBIDDEN",
        "METHOD_NOT_ALLOWED",
        "NOT_FOUND",
        "TOKEN_MISSING",
    ];
    binds_its_key(error) || malformed.contains(&&*error.code)
}

/// The time in a `TOO_LATE` refusal.
pub fn node_time(body: &[u8]) -> Option<SystemTime> {
    let seconds = serde_json::from_slice::<Value>(body).ok()?["now"].as_u64()?;
    // The bound keeps later sums from overflowing.
    (seconds < 1 << 40).then(|| UNIX_EPOCH + Duration::from_secs(seconds))
}
