//! What happens when a term is over: a peer notices, seals its log, heirs read their shares of it,
//! and a sweep clears up what they leave.

mod estate;
mod look;
mod seal;
mod sweep;
mod watch;

pub(crate) use estate::{Estates, Unreadable, following, index_of};
pub(crate) use seal::{Wait, is_free, seal, seal_predecessors};
pub(crate) use sweep::{Sweeps, sweep_own};
pub(crate) use watch::watch;
