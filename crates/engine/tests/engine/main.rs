//! The engine, driven through Hrana's JSON as a node drives it.

mod batons;
mod differential;
mod harness;
mod limits;
mod pages;
mod protocol;
mod sandbox;
mod transactions;
