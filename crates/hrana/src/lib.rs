//! Hrana, libSQL's protocol, in JSON: requests to read, and replies to write.
//! It knows no SQL, and does no I/O.

mod argument;
pub mod ending;
mod json;
mod reply;
mod request;
pub mod socket;
mod text;
mod unkept;
mod value;

use serde::{Deserialize, Serialize};

pub use argument::InvalidArgument;
pub use reply::{
    BatchReply, Column, Description, Effect, Error, Notice, Reply, RowError, Rows, TooLarge,
    UNSENDABLE, abridged,
};
pub use request::{
    Batch, Condition, NamedArg, Pipeline, Sql, Statement, Step, StreamRequest, glimpse_baton,
    with_drops_errors, with_finite_floats,
};
pub use unkept::{Place, StreamState, Unkept};
pub use value::{Value, ValueRef};

/// Where a request was posted, which decides the shape of its body and of its reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Endpoint {
    PipelineV2,
    PipelineV3,
    Cursor,
}
