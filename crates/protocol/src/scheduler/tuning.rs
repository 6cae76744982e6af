//! Every number by which the scheduler decides when work waits, and when it is refused.

pub mod bucket;
pub mod cpu;
pub mod memory;
pub mod placement;
pub mod quota;
pub mod transfers;
