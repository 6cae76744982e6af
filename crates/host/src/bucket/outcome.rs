//! What a reply proves.
//!
//! A status alone proves nothing, because the store is not the only party that sends them. A proxy
//! that has lost its route says 404, and so does a credential service while a role is being
//! attached. So a reply counts as the store's word only if it answers a request that was sent to
//! the store, and has the body that the store would give: one of its error codes, a whole listing,
//! or nothing at all after a write. Every other reply leaves the request in doubt, which is always
//! safe, because it is then sent again.
//!
//! `object_store`'s own error kinds go by the status, so they are not used. [`Verdict::of`] does no
//! I/O, which lets the simulator run it too.

use roost_breaks::broken;
use roost_node::world::{BucketError, Condition, Put};

/// What was asked of the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Request {
    Read,
    Write,
    List,
    Delete,
    DeleteBatch,
}

/// Whom we were talking to when the reply came.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// The store, or whatever stands between us and it.
    Endpoint,
    /// The service that hands out credentials. The request itself was never sent.
    CredentialService,
}

#[derive(Clone, Copy, Debug)]
pub struct Reply<'a> {
    pub origin: Origin,
    pub status: u16,
    pub body: &'a [u8],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The store did what was asked.
    Done,
    ConditionFailed,
    NoSuchKey,
    /// The range is said to start past the object's end. The object's size must confirm that.
    PastTheEnd,
    /// The store itself turned the request away because of its rate.
    SlowDown,
    /// The same, because of the rate of writes to this one key.
    KeyIsBusy,
    /// A sign of overload that leaves the request in doubt: Azure's own time limit, or a 429 or 503 that
    /// may be a proxy's, given after it had passed the request on.
    Unavailable,
    /// Never sent, or rejected by the store for some other reason.
    NotApplied,
    InDoubt,
}

impl Verdict {
    pub fn of(request: Request, reply: Reply<'_>) -> Self {
        if reply.origin == Origin::CredentialService {
            return Self::NotApplied;
        }
        if (200..300).contains(&reply.status) {
            let is_done = is_success(request, reply) || broken!(AnySuccessIsBelieved);
            return if is_done { Self::Done } else { Self::InDoubt };
        }
        let names_a_key = !matches!(request, Request::List | Request::DeleteBatch);
        // S3 and Google share their codes. The second of each pair is Azure's.
        match (reply.status, error_code(reply.body)) {
            (404, Some("NoSuchKey" | "BlobNotFound")) if names_a_key => Self::NoSuchKey,
            (404, _) if broken!(AnyNotFoundIsAbsence) => Self::NoSuchKey,
            (412, Some("PreconditionFailed" | "ConditionNotMet")) => Self::ConditionFailed,
            // Azure's answers to a copy whose source has another version.
            (412, Some("SourceConditionNotMet" | "CannotVerifyCopySource")) => {
                Self::ConditionFailed
            }
            // Azure's answer to a second create. Any other 409 is a race that decided nothing.
            (409, Some("BlobAlreadyExists")) => Self::ConditionFailed,
            (416, _) if request == Request::Read => Self::PastTheEnd,
            (429, Some(_)) if request != Request::List && blames_the_key(reply.body) => {
                Self::KeyIsBusy
            }
            (429, Some(_)) | (503, Some("SlowDown" | "ServerBusy")) => Self::SlowDown,
            (429 | 503, _) | (500, Some("OperationTimedOut")) => Self::Unavailable,
            (400 | 401 | 403 | 404 | 409, Some(_)) => Self::NotApplied,
            _ => Self::InDoubt,
        }
    }

    /// The outcome of a write that was not [`Done`](Self::Done).
    pub fn failed_put(self, when: &Condition, reason: String) -> Put {
        match (self, when) {
            // Stores disagree on whether swapping a missing object is a 404 or a 412.
            (Self::ConditionFailed, _) | (Self::NoSuchKey, Condition::Matches(_)) => Put::Lost,
            (Self::SlowDown | Self::KeyIsBusy | Self::NotApplied | Self::NoSuchKey, _) => {
                Put::TryAgain(self.failure(reason))
            }
            _ => Put::Unknown(self.failure(reason)),
        }
    }

    /// The error of a request that this verdict does not answer.
    pub fn failure(self, reason: String) -> BucketError {
        match self {
            Self::SlowDown | Self::Unavailable => BucketError::Throttled,
            Self::KeyIsBusy => BucketError::KeyThrottled,
            _ => BucketError::Failed(reason),
        }
    }
}

/// Whether a reply with a status of 2xx has the body that a store gives.
fn is_success(request: Request, Reply { status, body, .. }: Reply<'_>) -> bool {
    let text = || str::from_utf8(body).unwrap_or_default().trim();
    match request {
        // Part of an object may hold any bytes, and its headers are checked against the range asked for.
        Request::Read if status == 206 => true,
        Request::Read => status == 200 && !is_page(body),
        Request::Write => matches!(status, 200 | 201) && body.trim_ascii().is_empty(),
        Request::List => status == 200 && is_whole_listing(text()),
        Request::Delete => body.trim_ascii().is_empty(),
        // S3 answers in XML, and the others with one MIME part for each key.
        Request::DeleteBatch => text().contains("<DeleteResult") || text().starts_with("--"),
    }
}

/// No object that is read whole starts as HTML, XML or JSON do: each has an envelope or a label first.
fn is_page(body: &[u8]) -> bool {
    let start = body[..body.len().min(64)].trim_ascii_start();
    matches!(start, [b'<' | b'{', ..]) && start.is_ascii()
}

/// An XML parser would read any page at all as a listing with no keys, and one that lacks its
/// continuation token as the last.
fn is_whole_listing(text: &str) -> bool {
    let is_last = element(text, "IsTruncated") == Some("false");
    let goes_on = element(text, "NextContinuationToken").is_some_and(|token| !token.is_empty());
    (text.ends_with("</ListBucketResult>") && (is_last || goes_on))
        || text.ends_with("</EnumerationResults>")
}

/// Google gives one status and code for its limit on a key and for that on the bucket, so only the words
/// tell them apart. They decide how we wait, and never what happened. A database's name has no spaces.
fn blames_the_key(body: &[u8]) -> bool {
    let message = str::from_utf8(body).ok().and_then(|text| element(text, "Message"));
    message.is_some_and(|it| {
        ["The object ", "same object", "This key "].iter().any(|s| it.contains(s))
    })
}

/// Only the code counts. The rest quotes the key, and so whatever a client named its database.
fn error_code(body: &[u8]) -> Option<&str> {
    let text = str::from_utf8(body).ok()?;
    element(&text[text.find("<Error")?..], "Code")
}

fn element<'a>(text: &'a str, name: &str) -> Option<&'a str> {
    let (_, rest) = text.split_once(&format!("<{name}>"))?;
    Some(rest.split_once('<')?.0.trim())
}
