//! What a failed request proves.
//!
//! `object_store`'s own error kinds blur what matters most here: it calls a 409 "already exists"
//! although nothing was written, and a missing bucket "not found". So we go by the HTTP reply.

use std::error::Error;
use std::iter;

use object_store::RetryError;
use object_store::client::{HttpError, HttpErrorKind};
use roost_node::world::{BucketError, Condition, Put};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Cause {
    ConditionFailed,
    NoSuchKey,
    PastTheEnd,
    /// The store itself turned the request away because of its rate.
    SlowDown,
    /// A 503 that may be a proxy's, given after it had passed the request on.
    Unavailable,
    /// Never sent, or rejected for some other reason.
    NotApplied,
    InDoubt,
}

impl Cause {
    pub fn of(error: &object_store::Error) -> Self {
        if let Some(reply) = find::<RetryError>(error)
            && let Some(status) = reply.status()
        {
            return Self::of_reply(status.as_u16(), reply.body().unwrap_or_default());
        }
        match (find::<HttpError>(error).map(HttpError::kind), error) {
            (Some(HttpErrorKind::Connect), _) => Self::NotApplied,
            // One key of a batch, which has no reply of its own.
            (None, object_store::Error::NotFound { .. }) => Self::NoSuchKey,
            (None, _) if error.to_string().contains("(code: SlowDown)") => Self::SlowDown,
            // Azurite answers a range that starts at the very end with no bytes, and not with a 416.
            (None, _) if error.to_string().contains("Wanted range starting at") => Self::PastTheEnd,
            _ => Self::InDoubt,
        }
    }

    fn of_reply(status: u16, body: &str) -> Self {
        // Only the code counts. The rest quotes the key, and so whatever a client named its entity.
        let code = body.split_once("<Code>").and_then(|(_, rest)| rest.split_once('<'));
        let says = |codes: &[&str]| code.is_some_and(|(code, _)| codes.contains(&code));
        match status {
            304 | 412 => Self::ConditionFailed,
            // Azure's answer to a second create. Any other 409 is a race that decided nothing.
            409 if says(&["BlobAlreadyExists"]) => Self::ConditionFailed,
            404 if says(&["NoSuchBucket", "ContainerNotFound"]) => Self::NotApplied,
            404 => Self::NoSuchKey,
            416 => Self::PastTheEnd,
            429 => Self::SlowDown,
            503 if says(&["SlowDown", "ServerBusy"]) => Self::SlowDown,
            503 => Self::Unavailable,
            400 | 401 | 403 | 409 => Self::NotApplied,
            _ => Self::InDoubt,
        }
    }
}

pub(super) fn of_failed_put(error: &object_store::Error, when: &Condition) -> Put {
    match (Cause::of(error), when) {
        // Stores disagree on whether swapping a missing object is a 404 or a 412.
        (Cause::ConditionFailed, _) | (Cause::NoSuchKey, Condition::Matches(_)) => Put::Lost,
        (Cause::SlowDown | Cause::NotApplied | Cause::NoSuchKey, _) => {
            Put::TryAgain(failure(error))
        }
        (Cause::Unavailable | Cause::InDoubt | Cause::PastTheEnd, _) => {
            Put::Unknown(failure(error))
        }
    }
}

pub(super) fn failure(error: &object_store::Error) -> BucketError {
    if matches!(Cause::of(error), Cause::SlowDown | Cause::Unavailable) {
        return BucketError::Throttled;
    }
    // The outer errors stop short of the reason, such as "connection refused".
    let mut message = error.to_string();
    if let Some(reason) = chain(error).last().map(ToString::to_string)
        && !message.contains(&reason)
    {
        message = format!("{message}: {reason}");
    }
    BucketError::Failed(message)
}

fn find<T: Error + 'static>(error: &object_store::Error) -> Option<&T> {
    chain(error).find_map(|error| error.downcast_ref())
}

fn chain(error: &object_store::Error) -> impl Iterator<Item = &(dyn Error + 'static)> {
    iter::successors(Some(error as &dyn Error), |&error| error.source())
}
