//! Roost's decisions, as small state machines. No I/O, no clock and no randomness: time is an argument.

pub mod placement;
pub mod receipts;
mod time;

pub use time::Instant;
