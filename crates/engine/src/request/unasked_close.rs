//! Refuses a request with which libSQL's Rust client would close a stream in the midst of a transaction.
//!
//! That client, which Python's and npm's `libsql` wrap, sends a close with every statement that was prepared
//! outside a transaction. After any reply to it, the client goes on with a new stream. A program that caught
//! the statement's error would then have lost its earlier writes, and would commit its later ones singly.
//! The client keeps its baton if the whole request fails. The transaction then goes on, as it does
//! after a failed statement in SQLite.

use roost_hrana::ending::Ending;
use roost_hrana::{Batch, Pipeline, StreamRequest, StreamState};

use super::baton::Hold;
use crate::error::BadRequest;

pub fn check(pipeline: &Pipeline, hold: Hold) -> Result<(), BadRequest> {
    use StreamRequest::{Close, GetAutocommit};
    // The node that took the request sets `finite_floats` for that client.
    if pipeline.finite_floats
        && let Hold::Connection { in_transaction: true, .. } | Hold::LostTransaction = hold
        && let [StreamRequest::Batch(Batch { steps }), GetAutocommit, Close] =
            &pipeline.requests[..]
        && steps.len() == 1
        && Ending::of(&pipeline.requests) == Some(Ending::Script)
    {
        let message = "not executed, since the client would close its stream after this statement, \
            as it does after one that was prepared before the BEGIN. The transaction has not been \
            ended: prepare the statement inside it, or send ROLLBACK";
        return Err(BadRequest { code: StreamState::ERROR_CODE, message: message.to_owned() });
    }
    Ok(())
}
