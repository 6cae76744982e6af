//! The ways in which a request gets no reply. An SQL error is part of a reply, and is not here.

use roost_memory::OverShare;

use crate::outside::SourceError;

/// The client is at fault, and the same request will fail again.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct BadRequest {
    pub code: &'static str,
    pub message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the database is closed")]
pub struct Closed;

/// Nothing of the request was published. If it had begun to run inside a transaction, that
/// transaction is lost.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ExecuteError {
    #[error(transparent)]
    Source(#[from] SourceError),
    /// A bound was hit. The request may be sent again.
    #[error("the database is busy")]
    Busy,
    /// The same, when a statement has spent most of its request's time waiting for a thread.
    #[error("other slow SQL left the statement too little time")]
    CrowdedOut,
    /// The same, when the bound is the account's share of the node's memory.
    #[error(transparent)]
    OverShare(#[from] OverShare),
    /// Or the baton comes from a later epoch, which shows that the database has another owner.
    #[error("the database is closed")]
    Closed,
    #[error(transparent)]
    BadRequest(#[from] BadRequest),
}
