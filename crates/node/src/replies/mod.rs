//! Idempotency: the replies that a database keeps, so that a repeated request applies only once.

pub(crate) mod repeats;
