//! Hrana over WebSocket, as a client of Hrana over HTTP.
//!
//! A socket's streams are batons, and its requests travel as pipelines. So whatever is promised of
//! a pipeline is promised of a socket, and a database's owner never learns that sockets exist.

mod answers;
mod frames;
mod message;
mod retract;
mod session;
mod stream;
mod writer;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use answers::hello_answer;
pub use frames::{CloseCode, Decoder, Farewell, Frame, write_message};
pub use message::{ClientMessage, Request};
pub use session::Session;

use crate::Endpoint;

/// The subprotocols, best first. Each only adds to the one before, so all are served alike.
pub const SUBPROTOCOLS: [&str; 3] = ["hrana3", "hrana2", "hrana1"];

/// One message, also once its stored SQL has been written out.
pub const MAX_MESSAGE_BYTES: usize = 32 << 20;

/// Whether a pipeline's reply has an [`Unkept`](crate::Unkept), and so would be different after a close.
pub fn has_unkept(reply: &[u8]) -> bool {
    // No other field in that position is an object.
    reply.ends_with(br#"},"base_url":null}"#)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct RequestId(pub i32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct StreamId(pub i32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct CursorId(pub i32);

/// No pong has shown that a call's stream is to stay open, so a close may still be on its way.
/// The statement fails as if the close had come, and ends its stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MissedPong;

/// A body to post. Its stream waits until [`Session::handle_outcome`] is told how that ended.
#[derive(Clone, Debug)]
pub struct Call {
    pub stream: StreamId,
    pub endpoint: Endpoint,
    pub body: Bytes,
    /// It only lets go of what its stream holds, so it needs no permission.
    pub is_release: bool,
    /// It is its stream's first statement or script, alone. A client that gives each statement a stream
    /// sends the close right behind it. So if the reply [`has_unkept`], the socket should be read to
    /// its end before the [`Session`] gets the reply. If that fails, use [`Session::handle_missed_pong`].
    pub may_precede_close: bool,
}

/// Why a request has no result. Its code says whether it may have been executed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Refusal {
    pub message: String,
    pub code: String,
}

impl Refusal {
    fn closing() -> Self {
        let message = "the socket is closing, so the request was not executed; send it on another";
        Self::new("RETRY", message)
    }

    pub fn new(code: &str, message: impl Into<String>) -> Self {
        Self { message: message.into(), code: code.into() }
    }
}
