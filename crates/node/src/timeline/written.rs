//! The last transaction that this node has written into each database's record.
//!
//! A record is never deleted, and its `txid` never falls, whoever swaps it. So a read that is sent after one
//! of this node's swaps has won must find at least that swap's `txid`. If it does not, something else has put
//! an older copy back, and nothing in the bucket need show that. This memory is bounded and ends with the
//! process, so it can prove damage, and can never rule it out.

use quick_cache::UnitWeighter;
use roost_format::{DatabaseName, DatabaseRecord, TxId};

use crate::config::Config;
use crate::storage::cache;

/// One name is kept for so much of the node's memory, and takes about a hundredth of that at most.
const MEMORY_BYTES_PER_NAME: u64 = 32 << 10;
const MOST_NAMES: u64 = 1 << 18;

pub(crate) struct WrittenRecords(cache::Memory<DatabaseName, TxId, UnitWeighter>);

impl WrittenRecords {
    pub fn new(config: &Config) -> Self {
        let names = (config.memory_bytes / MEMORY_BYTES_PER_NAME).min(MOST_NAMES);
        Self(cache::new(names as usize, names, UnitWeighter))
    }

    /// For a swap that is known to have won.
    pub fn note(&self, record: &DatabaseRecord) {
        self.0.insert(record.name.clone(), record.txid);
    }

    /// For a name that starts again, because a conditional write has shown that it has no record.
    pub fn forget(&self, name: &DatabaseName) {
        self.0.remove(name);
    }

    /// Ask before the read that is to be judged is sent. `None` is below every transaction.
    pub fn txid(&self, name: &DatabaseName) -> Option<TxId> {
        self.0.get(name)
    }
}
