//! Who goes next when a resource is scarce.
//!
//! Each resource has one bounded queue. It is fair between tenants, and then between the databases
//! of each, by what their work was measured to cost.

mod backlog;
pub mod bucket;
pub mod cpu;
mod fair;
pub mod memory;
pub mod shedding;
pub mod tuning;

use roost_format::{DatabaseName, Tenant};
use serde::{Deserialize, Serialize};

pub use self::backlog::{End, Waiter};
pub use self::fair::FairQueue;

/// Who pays for a piece of work.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Account {
    pub tenant: Tenant,
    pub database: DatabaseName,
}

impl Account {
    /// For a database that is its own tenant.
    pub fn own(database: &DatabaseName) -> Self {
        Self { tenant: database.clone().into(), database: database.clone() }
    }
}
