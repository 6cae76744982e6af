//! Load, faults and checking for a Roost fleet.

pub mod history;
pub mod timeline;
pub mod workload;
