//! Load, faults and checking for a Roost fleet.

pub mod check;
pub mod cli;
pub mod data;
mod faults;
mod fleet;
pub mod history;
mod http;
mod inflicted;
pub mod load;
mod ranges;
mod read_back;
mod report;
mod sample;
mod seed;
mod threads;
pub mod timeline;
pub mod tokens;
mod trouble;
mod wire;
pub mod workload;
