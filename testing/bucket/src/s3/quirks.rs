//! What one cloud does and the others do not, as its documents describe it.
//!
//! A bucket whose name ends in `--x-s3` is a directory bucket of S3 Express. It grants sessions, and wants one on
//! every signed request but a copy and a look at its settings. Its [listings](super::list) have no order.

use std::time::{Duration, SystemTime};

use http::{Request, Response, StatusCode};
use s3s::{S3Result, s3_error};

use crate::Settings;

const SESSION_LASTS: Duration = Duration::from_secs(300);
const SESSION_TOKEN: &str = "x-amz-s3session-token";
/// A session's access key id is this, and then its caller's.
const SESSION_KEY: &str = "session-";

pub(super) fn is_express(bucket: &str) -> bool {
    bucket.ends_with("--x-s3")
}

/// Who has signed a request with this key.
pub(super) fn caller_of(key_id: &str) -> &str {
    key_id.strip_prefix(SESSION_KEY).unwrap_or(key_id)
}

/// `None` if the request goes on as one to plain S3.
pub(super) fn answer<B>(
    request: &Request<B>,
    key_id: &str,
    settings: &Settings,
) -> S3Result<Option<Response<s3s::Body>>> {
    let (path, query) = (request.uri().path(), request.uri().query().unwrap_or_default());
    let with = |body: String| Ok(Some(Response::new(body.into())));
    if path.starts_with("/storage/v1/b/") {
        let seconds = if settings.soft_delete { 7 * 24 * 3600 } else { 0 };
        return match settings.deny_settings {
            true => Err(s3_error!(AccessDenied)),
            false => with(format!(
                r#"{{"softDeletePolicy":{{"retentionDurationSeconds":"{seconds}"}}}}"#
            )),
        };
    }
    if !path.split('/').nth(1).is_some_and(is_express) || key_id.is_empty() {
        return Ok(None);
    }
    let has = |name| request.headers().contains_key(name);
    let token = request.headers().get(SESSION_TOKEN).and_then(|it| it.to_str().ok());
    let needs_none = matches!(query, "session" | "lifecycle") || has("x-amz-copy-source");
    let is_of_a_session = key_id.starts_with(SESSION_KEY) && !has("x-amz-security-token");
    if token.is_some() == needs_none || token.is_some() != is_of_a_session {
        return Err(s3_error!(AccessDenied, "This request has the wrong kind of credentials."));
    }
    let now_s = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    let is_live = |token: &str| {
        let parts =
            token.split_once('.').and_then(|(era, end)| era.parse().ok().zip(end.parse().ok()));
        parts.is_some_and(|(era, end_s): (u32, u64)| era == settings.session_era && now_s < end_s)
    };
    if token.is_some_and(|token| !is_live(token)) {
        let mut expired = s3_error!(ExpiredToken);
        expired.set_status_code(StatusCode::BAD_REQUEST);
        return Err(expired);
    }
    match query {
        "session" => with(format!(
            "<CreateSessionResult><Credentials><SessionToken>{}.{}</SessionToken>\
             <SecretAccessKey>secret</SecretAccessKey><AccessKeyId>{SESSION_KEY}{key_id}</AccessKeyId>\
             </Credentials></CreateSessionResult>",
            settings.session_era,
            now_s + SESSION_LASTS.as_secs(),
        )),
        "versioning" | "object-lock" => Err(s3_error!(NotImplemented)),
        _ => Ok(None),
    }
}
