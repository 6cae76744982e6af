//! Every number by which the scheduler decides when work waits, and when it is refused.
//! Those for memory are beside its ledger.

pub mod bucket;
pub mod cpu;
pub mod placement;
pub mod quota;
pub mod transfers;
