//! Load, faults and checking for a Roost fleet.

pub mod check;
pub mod data;
pub mod history;
pub mod load;
pub mod read_back;
pub mod seed;
mod threads;
pub mod timeline;
pub mod wire;
pub mod workload;
