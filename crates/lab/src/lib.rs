//! Load, faults and checking for a Roost fleet.

pub mod timeline;
