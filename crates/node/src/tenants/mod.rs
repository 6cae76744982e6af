//! What a tenant may store, and what it is charged for its open databases.
//!
//! [`quota`] keeps a tenant's ledger of stored bytes, and [`hoarding`] bounds the kept replies, which
//! that ledger does not count. [`memory`] charges for a node's memory, and [`uploads`] shares out the
//! room for imports and forks. Nothing here changes a database: it only grants, refuses and counts.
//!
//! Invariants:
//! - A ledger never says less than is stored, whatever fails.
//! - Whoever filled it pays: memory is charged to the tenant that added the bytes, and when it runs
//!   out, the largest holder is refused first.

pub(crate) mod hoarding;
mod ledgers;
pub(crate) mod memory;
mod quota;
mod split_charge;
pub(crate) mod uploads;

pub(crate) use self::ledgers::{Entry, Ledgers};
pub(crate) use self::quota::{DatabaseQuota, Quotas, SizeChange};
