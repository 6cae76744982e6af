//! What the Rust tests know of how a bucket is laid out. `tests/repro/layout.py` is the same for Python.
//!
//! A test builds a key with `roost_format::keys`, and decodes an object with that crate's types. For
//! anything else, such as picking out a kind of object, taking a key apart, or changing a byte at a known
//! place, it comes here. So a new layout changes this crate, and no test.
//!
//! The names are spelt out here, and not taken from `roost_format`, so that a change to one is noticed.

mod btree;
mod history;
mod keys;
mod objects;
pub mod seed;

pub use self::history::{Named, keys_in_history};
pub use keys::*;
pub use objects::*;
