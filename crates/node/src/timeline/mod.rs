//! One database's pages in the bucket: checkpoints, merges and garbage collection.

pub(crate) mod checkpoint;
pub(crate) mod deferred;
pub(crate) mod gc;
pub(crate) mod marker;
pub(crate) mod pins;
pub(crate) mod spill;
