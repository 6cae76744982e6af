//! The engine, driven through Hrana's JSON as a node drives it.

#![expect(clippy::disallowed_methods, reason = "the tests are the outside world")]

mod alter_column;
mod batons;
mod copies;
mod differential;
mod differential_alter;
mod differential_search;
mod differential_streams;
mod differential_top_k;
mod export;
mod foreign_keys;
mod harness;
mod hostile;
mod import;
mod limits;
mod losses;
mod memory;
mod pages;
mod passing;
mod protocol;
mod regexp;
mod reliance;
mod returning;
mod runaway;
mod sandbox;
mod sharing;
mod socket;
mod sqlite;
mod transactions;
mod turns;
mod unkept;
mod values;
mod vectors;
