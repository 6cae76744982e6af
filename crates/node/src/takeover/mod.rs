//! What happens when a term is over: a peer notices, seals its log, successors read their shares of it,
//! and a sweep clears up what they leave.

mod look;
mod mend;
mod recovery;
mod seal;
mod slots;
mod sweep;
mod watch;

pub(crate) use look::Look;
pub(crate) use mend::{Attempts, mend};
pub(crate) use recovery::{RecoveryLogs, Unreadable, index_of};
pub(crate) use seal::{Leads, seal, seal_predecessors};
pub(crate) use slots::{Remembered, is_free};
pub(crate) use sweep::{Sweeps, sweep_own};
pub(crate) use watch::watch;
