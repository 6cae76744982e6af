//! What an owner asks of the ledgers in which tenants' stored bytes are counted.

use std::sync::Arc;

use roost_format::{DatabaseName, Epoch, TxId};
use roost_protocol::rules::StorageQuota;
use roost_protocol::scheduler::Account;

use crate::request::Failure;
use crate::world::BoxFuture;

/// A ledger is a database, which may be on any node. So reaching it is a job for a layer above this one.
pub(crate) trait Ledgers: Send + Sync {
    /// Raises a database's charge to at least `entry`'s, if that keeps within `quota`.
    fn raise(
        self: Arc<Self>,
        quota: StorageQuota,
        entry: Entry,
    ) -> BoxFuture<'static, Result<(), Failure>>;

    /// Notes that a database's charge may be too high once `entry`'s state has come, or can no longer.
    fn unsettle(
        self: Arc<Self>,
        quota: StorageQuota,
        entry: Entry,
    ) -> BoxFuture<'static, Result<(), Failure>>;

    /// Has a database's charge set to what it holds now. False if that should be tried again.
    fn try_to_recount(self: Arc<Self>, name: DatabaseName) -> BoxFuture<'static, bool>;

    /// The same, with a few attempts and then a deferred search. The future need not be awaited.
    fn recount_soon(self: Arc<Self>, name: &DatabaseName) -> BoxFuture<'static, ()>;

    /// Has a database's home wake it, unless that takes longer than a request may. False if it did not.
    fn wake(self: Arc<Self>, account: Account) -> BoxFuture<'static, bool>;
}

/// A database's charge in one of its states.
pub(crate) struct Entry {
    pub name: DatabaseName,
    pub bytes: u64,
    pub epoch: Epoch,
    pub txid: TxId,
}

impl Entry {
    /// Stands for the state in which an epoch ends.
    pub const LAST: TxId = TxId(u64::MAX);
}
