//! The other nodes: who they are, how to reach them, and when to take over from one.

pub(crate) mod messages;
pub(crate) mod roster;
pub(crate) mod router;
pub(crate) mod watch;
