//! The engine, driven through Hrana's JSON as a node drives it.

#![expect(clippy::disallowed_methods, reason = "the tests are the outside world")]

mod batons;
mod differential;
mod harness;
mod hostile;
mod import;
mod limits;
mod memory;
mod pages;
mod protocol;
mod runaway;
mod sandbox;
mod sharing;
mod transactions;
