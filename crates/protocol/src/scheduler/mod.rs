//! Who goes next when a resource is scarce.
//!
//! Each resource has one bounded queue. It is fair between tenants, and then between the databases
//! of each, by what their work was measured to cost. Memory has no queue, and is shared out by the crate `memory`.

mod backlog;
pub mod bucket;
pub mod cpu;
mod fair;
pub mod tickets;
pub mod tuning;

pub use roost_format::Account;

pub use self::backlog::{End, Waiter};
pub use self::fair::FairQueue;
