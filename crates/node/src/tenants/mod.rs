//! What tenants may store, and the memory that they are charged for.

pub(crate) mod memory;
pub(crate) mod quota;
mod split_charge;
