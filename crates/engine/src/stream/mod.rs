//! Hrana's streams.
//!
//! Outside a transaction a stream is only its [`Baton`], and borrows a pooled connection for each
//! request. Inside one, or once it has TEMP objects, it also holds a connection in [`Streams`].

mod baton;
mod dropped_errors;
mod finish;
mod foreign_keys;
mod leftovers;
mod runner;
mod table;
mod ticket;

pub use baton::{
    Baton, BatonKey, Hold, StreamId, baton_holds_connection, continues_a_stream, shows_a_step,
};
pub use finish::{Executed, Write, run};
pub use foreign_keys::KeysNews;
pub use table::{RequestId, Streams};
pub use ticket::{Admitted, Ticket};
