//! All that answers damage to stored data. None of it is on the ordinary path.

pub(crate) mod lost_keys;
pub(crate) mod salvage;
