//! Counts what each account does at this node, for operators. Nothing is decided by it.

use parking_lot::Mutex;
use roost_protocol::scheduler::Account;
use rustc_hash::FxHashMap;

/// Every request comes here, so they should seldom meet at a lock.
const SHARDS: usize = 32;
/// A flood of names is counted only so far. An account that is busy has come early, and is in.
const MAX_ACCOUNTS_PER_SHARD: usize = 4096;

#[derive(Default)]
pub(crate) struct AccountCounts([Mutex<FxHashMap<Account, Counts>>; SHARDS]);

#[derive(Clone, Copy, Default)]
pub(crate) struct Counts {
    /// Run here, as the owner.
    pub requests: u64,
    /// Of this node's own clients, for load or for a quota.
    pub refusals: u64,
    /// The changes and replies of its commits, before compression.
    pub written_bytes: u64,
    /// Those that took a place in a line for it, such as a wake's. The log's are shared by all.
    pub bucket_requests: u64,
}

impl AccountCounts {
    pub fn count(&self, account: &Account, add: impl FnOnce(&mut Counts)) {
        let mut shard = self.0[account.database.spread() as usize % SHARDS].lock();
        if let Some(counts) = shard.get_mut(account) {
            add(counts);
        } else if shard.len() < MAX_ACCOUNTS_PER_SHARD {
            add(shard.entry(account.clone()).or_default());
        }
    }

    /// All that has been counted since the last call.
    pub fn take(&self) -> impl Iterator<Item = (Account, Counts)> {
        self.0.iter().flat_map(|shard| std::mem::take(&mut *shard.lock()))
    }
}
