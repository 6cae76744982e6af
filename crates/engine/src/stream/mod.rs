//! Hrana's streams.
//!
//! Outside a transaction a stream is only its [baton](crate::request::baton), and borrows a pooled connection for each
//! request. Inside one, or once it has TEMP objects, it also holds a connection in [a table](crate::state::streams).

mod dropped_errors;
mod finish;
mod foreign_keys;
mod leftovers;
mod owing;
mod runner;
mod ticket;
mod trace;

pub use finish::{Executed, Write, run};
pub use foreign_keys::KeysNews;
pub use ticket::{Admitted, Ticket};
