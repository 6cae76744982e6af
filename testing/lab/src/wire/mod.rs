//! Speaking to a node as a client: Hrana pipelines over cleartext HTTP/2.
//!
//! This shares no code with the server's side of the protocol, so a mistake there cannot hide here.

mod link;
mod pipeline;
mod reply;
mod route;
mod seen;

pub use link::{Link, Message};
pub use pipeline::{Stream, steps, transaction};
pub use reply::{Reply, Rows};
pub use route::{Route, Tag};
pub use seen::{owner, seen};

use crate::history::Failure;

/// Why an attempt brought no answer.
#[derive(Debug, PartialEq)]
pub enum Error {
    /// As may happen in a correct fleet.
    Failed(Failure),
    /// A reply that a correct fleet never gives.
    Invalid(String),
}
