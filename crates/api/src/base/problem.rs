//! Every way in which a request can go unanswered, with its status, code and advice.

use http::header::{ALLOW, RETRY_AFTER, WWW_AUTHENTICATE};
use http::{HeaderName, HeaderValue, StatusCode};
use roost_format::{BadLease, BadName, BadTime};
use roost_hrana::socket::Refusal;
use roost_node::Failure;
use serde_json::json;

use super::access::Denied;
use super::limits::{MAX_BODY_BYTES, MAX_CHANGES, MAX_KEY_BYTES, MAX_TIMERS, MAX_WAIT};
use super::reply::{Reply, json_reply};

#[derive(Debug, thiserror::Error)]
pub enum Problem {
    #[error("there is nothing at this path; SQL goes to POST /db/NAME/v3/pipeline")]
    NoRoute,
    #[error(
        "the path names no database; give your client a URL that ends in a slash, \
         as in http://HOST:PORT/db/NAME/"
    )]
    NoName,
    #[error("this path takes only {allowed}")]
    WrongMethod { allowed: &'static str },
    #[error(transparent)]
    Denied(#[from] Denied),
    #[error(transparent)]
    BadName(#[from] BadName),
    #[error("send one Idempotency-Key of 1 to {MAX_KEY_BYTES} ASCII characters, such as a UUID")]
    BadKey,
    #[error("Roost-Read takes only the values quick, provisional and strict")]
    BadReadMode,
    #[error(
        "this request takes {}, and so not `{name:.64}`",
        if allowed.is_empty() { "no parameter".into() } else { format!("only the parameters {}", allowed.join(", ")) }
    )]
    UnheededParameter { name: Box<str>, allowed: &'static [&'static str] },
    #[error("give the parameter {0} only once")]
    RepeatedParameter(Box<str>),
    #[error("this request does not take the header {:.64}", .0.as_str())]
    UnheededHeader(HeaderName),
    #[error("send the header {0} only once")]
    RepeatedHeader(HeaderName),
    #[error(
        "this request takes no body; a deletion's condition goes in its path, as /db/NAME/txid/N"
    )]
    UnheededBody,
    #[error("Roost-Not-After takes a whole number of seconds since 1970")]
    BadNotAfter,
    #[error(
        "by this node's clock, Roost-Not-After has passed, so this copy of the request was not executed"
    )]
    TooLate { now: u64 },
    #[error(
        "by this node's clock, Roost-Not-After is over ten minutes off, which is longer than a key lasts, so this copy of the request was not executed"
    )]
    DateOutlastsKey { now: u64 },
    #[error(
        "to settle a request, send its Idempotency-Key, and as Roost-Not-After the time eight minutes after its first copy was sent"
    )]
    BadSettlement,
    #[error(r#"the body must name the copy, as in {{"to": "NAME"}}"#)]
    BadFork,
    #[error(r#"the body must be as in {{"name": "run", "ttl": "30s"}}, with a "fence" to renew or release"#)]
    BadLeaseBody,
    #[error(transparent)]
    BadLease(#[from] BadLease),
    #[error("{0}. The headers are as in `Roost-Lease: run; ttl=30s` and `Roost-Fence: FENCE`")]
    BadLeaseHeader(BadLease),
    #[error("a txid is a whole number, as GET /db/NAME gives it")]
    BadTxId,
    #[error(
        "a wait takes after_txid=N, and wait=TIME with a unit, of at most {}s",
        MAX_WAIT.as_secs()
    )]
    BadWait,
    #[error(
        "a tail takes `Roost-After-Txid: N`, and `Roost-Wait: TIME` with a unit, of at most {}s. \
         It cannot be a step of a transaction",
        MAX_WAIT.as_secs()
    )]
    BadTail,
    #[error(r#"name one state, by its txid or its time, as in {{"txid": 7}} or {{"at": "2030-01-31T09:30:00Z"}}"#)]
    BadPoint,
    #[error(transparent)]
    BadTime(#[from] BadTime),
    #[error("/fleet takes only the parameters load and history=SECONDS")]
    BadSurvey,
    #[error("that is no rule: {0}")]
    BadRule(String),
    #[error("this is no WebSocket that can be served: {0}")]
    BadHandshake(&'static str),
    #[error(
        "a listing takes prefix=START_OF_A_NAME, after=NAME, limit=1..{}, deleted=true, long=true and idle=30d",
        roost_node::ListingQuery::MAX_LIMIT
    )]
    BadListing,
    #[error(
        "/changes takes prefix=START_OF_A_NAME, a cursor that it has given, limit=1..{MAX_CHANGES}, and wait=TIME with a unit, of at most {}s",
        MAX_WAIT.as_secs()
    )]
    BadChanges,
    #[error(
        "/due takes prefix=START_OF_A_NAME, limit=1..{MAX_TIMERS}, wait=TIME with a unit, of at most {}s, and ttl=1s..24h",
        MAX_WAIT.as_secs()
    )]
    BadDue,
    #[error("the body is over {} MiB; split the work into smaller requests", MAX_BODY_BYTES >> 20)]
    TooLarge,
    #[error(
        "the body is more than this node can ever hold, so this copy of the request was not executed"
    )]
    TooLargeForNode,
    #[error("the body broke off, so this copy of the request was not executed; send it again")]
    BodyBroken,
    #[error(
        "the body took too long to arrive, so this copy of the request was not executed; send it again"
    )]
    BodyTooSlow,
    #[error(
        "this node is short of memory, and the body was slow to arrive, so this copy of the request was not executed; send it again"
    )]
    Hoarding,
    #[error(
        "this database has far more requests waiting than it can run, so this copy of the request was not executed; send it again later"
    )]
    Surplus,
    #[error("this node is starting, stopping or cut off; use another")]
    NotReady,
    #[error(transparent)]
    Node(#[from] Failure),
}

impl Problem {
    fn status_and_code(&self) -> (StatusCode, &str) {
        match self {
            Self::NoRoute => (StatusCode::NOT_FOUND, "NOT_FOUND"),
            Self::NoName => (StatusCode::NOT_FOUND, "MISSING_NAME"),
            Self::WrongMethod { .. } => (StatusCode::METHOD_NOT_ALLOWED, "METHOD_NOT_ALLOWED"),
            Self::Denied(why) if why.is_unknown() => (StatusCode::UNAUTHORIZED, why.code()),
            Self::Denied(why) => (StatusCode::FORBIDDEN, why.code()),
            Self::BadName(_) => (StatusCode::BAD_REQUEST, "BAD_NAME"),
            Self::BadFork
            | Self::BadLeaseBody
            | Self::BadLease(_)
            | Self::UnheededParameter { .. }
            | Self::RepeatedParameter(_)
            | Self::UnheededBody
            | Self::BadTxId
            | Self::BadWait
            | Self::BadPoint
            | Self::BadTime(_)
            | Self::BadListing
            | Self::BadChanges
            | Self::BadDue
            | Self::BadSurvey
            | Self::BadRule(_) => (StatusCode::BAD_REQUEST, "BAD_REQUEST"),
            Self::BadKey
            | Self::UnheededHeader(_)
            | Self::RepeatedHeader(_)
            | Self::BadReadMode
            | Self::BadNotAfter
            | Self::BadSettlement
            | Self::BadTail
            | Self::BadLeaseHeader(_)
            | Self::BadHandshake(_) => (StatusCode::BAD_REQUEST, "BAD_HEADER"),
            // Clients of every release mend their dates when they get this code.
            Self::TooLate { .. } | Self::DateOutlastsKey { .. } => {
                (StatusCode::PRECONDITION_FAILED, Failure::TOO_LATE)
            }
            Self::TooLarge | Self::TooLargeForNode => {
                (StatusCode::PAYLOAD_TOO_LARGE, Failure::BODY_TOO_LARGE)
            }
            Self::BodyBroken => (StatusCode::BAD_REQUEST, "BODY_INCOMPLETE"),
            Self::BodyTooSlow => (StatusCode::REQUEST_TIMEOUT, "BODY_INCOMPLETE"),
            Self::Node(Failure::BadRequest { code, .. }) => (status_of(code), code),
            Self::NotReady | Self::Node(Failure::Retry(_)) => {
                (StatusCode::SERVICE_UNAVAILABLE, "RETRY")
            }
            Self::Hoarding | Self::Surplus | Self::Node(Failure::Overloaded(_)) => {
                (StatusCode::TOO_MANY_REQUESTS, "OVERLOADED")
            }
            Self::Node(Failure::OutcomeUnknown(_)) => {
                (StatusCode::GATEWAY_TIMEOUT, "OUTCOME_UNKNOWN")
            }
            Self::Node(Failure::Damaged(_)) => (StatusCode::INTERNAL_SERVER_ERROR, "DAMAGED"),
        }
    }

    pub fn is_over_share(&self) -> bool {
        matches!(self, Self::Surplus | Self::Node(Failure::Overloaded(_)))
    }

    fn message(&self) -> String {
        roost_hrana::abridged(self.to_string())
    }

    /// As a socket reports it, with the same code.
    pub fn into_refusal(self) -> Refusal {
        self.to_refusal()
    }

    pub fn to_refusal(&self) -> Refusal {
        Refusal::new(self.status_and_code().1, self.message())
    }

    pub fn into_reply(self) -> Reply {
        let (status, code) = self.status_and_code();
        let mut body = json!({ "message": self.message(), "code": code });
        if let Self::TooLate { now } | Self::DateOutlastsKey { now } = self {
            // A client whose clock is wrong dates its next copy by this.
            body["now"] = now.into();
        }
        let mut reply = json_reply(&body);
        *reply.status_mut() = status;
        if matches!(status, StatusCode::SERVICE_UNAVAILABLE | StatusCode::TOO_MANY_REQUESTS) {
            reply.headers_mut().insert(RETRY_AFTER, HeaderValue::from_static("1"));
        }
        if status == StatusCode::UNAUTHORIZED {
            reply.headers_mut().insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        if let Self::WrongMethod { allowed } = self {
            reply.headers_mut().insert(ALLOW, HeaderValue::from_static(allowed));
        }
        reply
    }
}

fn status_of(code: &str) -> StatusCode {
    match code {
        Failure::NO_SUCH_DATABASE => StatusCode::NOT_FOUND,
        Failure::DATABASE_CHANGED
        | Failure::DATABASE_EXISTS
        | Failure::KEYS_LOST
        | Failure::CANCELLED
        | Failure::STEP_OF_TRANSACTION
        | Failure::LEASE_HELD
        | Failure::FENCED
        | Failure::TOO_MANY_LEASES => StatusCode::CONFLICT,
        Failure::TOKEN_INVALID | Failure::TOKEN_REVOKED => StatusCode::UNAUTHORIZED,
        Failure::TENANT_SUSPENDED
        | Failure::FORBIDDEN
        | Failure::QUARANTINED
        | Failure::DATABASE_QUOTA
        | Failure::STORAGE_QUOTA => StatusCode::FORBIDDEN,
        Failure::TOO_LATE => StatusCode::PRECONDITION_FAILED,
        Failure::RATE_LIMITED => StatusCode::TOO_MANY_REQUESTS,
        Failure::REPLY_DELETED | Failure::HISTORY_EXPIRED | Failure::CURSOR_EXPIRED => {
            StatusCode::GONE
        }
        Failure::FILE_TOO_LARGE | Failure::BODY_TOO_LARGE | Failure::TOO_LARGE_FOR_NODE => {
            StatusCode::PAYLOAD_TOO_LARGE
        }
        _ => StatusCode::BAD_REQUEST,
    }
}
