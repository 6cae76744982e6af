//! The other nodes: who they are and how to reach them.

pub(crate) mod admin;
pub(crate) mod dialling;
pub(crate) mod envelope;
pub(crate) mod identity;
pub(crate) mod membership;
pub(crate) mod messages;
pub(crate) mod probe;
pub(crate) mod roster;
pub(crate) mod router;
pub(crate) mod witness;
