//! A node's settings.

use std::time::Duration;

use roost_format::{Format, Ring};
use roost_protocol::archiving::ArchiveLimits;
use roost_protocol::packs::PackLimits;
use roost_protocol::retention::Retention;
use serde::{Deserialize, Serialize};

/// How an owner makes sure, before it answers from its memory, that it has not been replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ReadMode {
    /// By its read lease and a peer's word. A pause that its clock has not counted can defeat both.
    Quick,
    /// By the landing of a log segment that it sent after the request arrived. No clock is trusted.
    /// A transaction needs that once, for its snapshot.
    Witnessed,
    /// The same, for every request.
    Strict,
    /// As `Quick`, and a transaction that has the write lock waits only at its end. Only format 5 has it, since
    /// an earlier release would let such a transaction be rolled back after it was lost.
    Provisional,
}

impl ReadMode {
    pub(crate) fn trusts_a_clock(self) -> bool {
        matches!(self, Self::Quick | Self::Provisional)
    }
}

/// Where a fleet's objects are.
#[derive(Clone, Debug, Default)]
pub struct Address {
    /// Its bucket and prefix.
    pub location: String,
    /// Whatever else chooses the store, such as an endpoint or an account.
    pub store: String,
}

/// When a term lists its databases in a [will](roost_format::Will), and what their heirs do. See journal/wills.md.
#[derive(Clone, Copy, Debug)]
pub struct WillLimits {
    /// A term makes a will if its share of the bucket's writes would take longer than this to claim its databases.
    pub from: Duration,
    /// It adds to its will so often, and only records that have not changed for as long.
    pub every: Duration,
    /// An heir writes a database's record so long after inheriting it, when the failover should be over.
    pub swap_after: Duration,
    /// A successor reads a will's sheets once it has read so many of its term's records, which cost about as much.
    pub sheets_after: usize,
}

impl Default for WillLimits {
    fn default() -> Self {
        let [from, every, swap_after] = [3, 5, 15].map(Duration::from_secs);
        Self { from, every, swap_after, sheets_after: 16 }
    }
}

#[derive(Clone, Debug)]
pub struct Config {
    /// Stable across restarts, because it decides which databases are at home here.
    pub name: String,
    /// Where peers reach this node.
    pub address: String,
    /// Nodes of one zone may all fail at once.
    pub zone: Option<String>,
    /// Where this node finds the bucket. With `None` a copy of it passes for the original, as a folder of `roost dev` may.
    pub bucket_address: Option<Address>,
    /// The latest format that this node serves, and that of a fleet which it creates.
    pub format: Format,
    pub lease: Duration,
    /// For the requests that this node takes, unless they name their own.
    pub reads: ReadMode,
    pub ring: Ring,
    pub packs: PackLimits,
    /// The p99 of commits that the log aims for, with the fewest writes.
    pub commit_target: Option<Duration>,
    /// All that the process may hold.
    pub memory_bytes: u64,
    /// Memory for what is cached. The commits that wait for a checkpoint are held in proportion.
    pub cache_bytes: u64,
    pub disk_bytes: u64,
    /// The disk's cache grows past `disk_bytes`, up to this, while it leaves as much free as it takes.
    pub disk_growth_bytes: u64,
    /// An import or a fork is written in layers of this size, memory allowing. A scan reads ahead only within one.
    pub slice_bytes: usize,
    /// A larger layer is stored as several objects, and no database's record is as large.
    pub part_bytes: u32,
    /// A head of the catalogue or the index moves its recent entries to a run once it has so many.
    pub catalogue_spill_at: usize,
    /// A claim borrows a dead term's commits if they are so many bytes, and it took so long to read them.
    pub borrow_from: (usize, Duration),
    /// A layer gets a key table if its replies are so many bytes in all, and so many for each key.
    pub key_table_from: (usize, usize),
    /// What the whole fleet may ask of the bucket.
    pub bucket_writes_per_s: f64,
    pub bucket_reads_per_s: f64,
    /// These four are what this node asks of the fleet's settings. What is in force is in those settings.
    pub retain: Retention,
    /// False if `retain` is only the default.
    pub is_retain_given: bool,
    /// Whether this node's host checks tokens.
    pub has_keys: bool,
    pub max_token_life: Option<Duration>,
    pub archives: ArchiveLimits,
    pub wills: WillLimits,
    /// A database that nobody has used for this long is put to sleep.
    pub sleep_after: Duration,
    /// Whether this node passes databases on when it has more load than its peers.
    pub rebalance: bool,
    /// How long a request is held and retried before its client is told to come back.
    pub patience: Duration,
    /// How many threads the host has for [`Runtime::Requests`](crate::world::Runtime::Requests).
    pub threads: usize,
    /// How many databases the term's record may list as having layers to delete.
    pub max_gc_intents: usize,
    pub limits: roost_engine::Limits,
}

impl Config {
    pub fn new(name: impl Into<String>, address: impl Into<String>) -> Self {
        Self {
            name: name.into(),
            address: address.into(),
            zone: None,
            bucket_address: None,
            format: Format::RELEASED,
            lease: Duration::from_secs(10),
            reads: ReadMode::Witnessed,
            ring: roost_protocol::log::RING,
            packs: PackLimits::default(),
            commit_target: None,
            memory_bytes: 4096 << 20,
            cache_bytes: 512 << 20,
            disk_bytes: 4096 << 20,
            disk_growth_bytes: 0,
            slice_bytes: 16 << 20,
            part_bytes: roost_format::PART_BYTES,
            catalogue_spill_at: roost_format::table::SPILL_AT,
            borrow_from: (1 << 20, Duration::from_secs(2)),
            key_table_from: (256 << 10, 128),
            bucket_writes_per_s: 3500.0,
            bucket_reads_per_s: 5500.0,
            retain: Retention::DEFAULT,
            is_retain_given: false,
            has_keys: false,
            max_token_life: None,
            archives: ArchiveLimits::default(),
            wills: WillLimits::default(),
            sleep_after: Duration::from_secs(60),
            rebalance: true,
            patience: Duration::from_secs(20),
            threads: 1,
            max_gc_intents: 4096,
            limits: roost_engine::Limits::default(),
        }
    }

    pub fn most_disk_bytes(&self) -> u64 {
        self.disk_bytes.max(self.disk_growth_bytes)
    }

    /// What is left to charge to tenants.
    pub(crate) fn ledger_bytes(&self) -> usize {
        roost_memory::tuning::ledger_bytes(
            self.memory_bytes,
            self.page_cache_bytes() + self.block_cache_bytes(),
        )
    }

    pub(crate) fn page_cache_bytes(&self) -> u64 {
        self.cache_bytes * 3 / 8
    }

    pub(crate) fn block_cache_bytes(&self) -> u64 {
        self.cache_bytes / 8
    }

    /// For the pages that are on their way from the bucket to the disk.
    pub(crate) fn load_bytes(&self) -> u64 {
        (self.cache_bytes / 4).min(256 << 20)
    }

    /// The most of an imported file that is kept in memory.
    pub(crate) fn spool_bytes(&self) -> usize {
        (self.cache_bytes / 128).min(4 << 20) as usize
    }

    /// Checkpoints keep what a failover must read and replay below this. About a third of it is read.
    ///
    /// It is enough for most databases to be checkpointed only as they fall asleep. It grows with the
    /// databases, or a node with many would spend its budget on tiny checkpoints. A large cache alone does
    /// not raise it, since that would only lengthen a failover.
    pub(crate) fn owed_target_bytes(&self, databases: usize) -> u64 {
        (databases as u64 * (336 << 10)).max(576 << 20).min(self.cache_bytes * 9 / 8)
    }

    /// How long the node that took a request may repeat it, with slack for a clock that runs slow.
    pub(crate) fn retried_for(&self) -> Duration {
        self.patience * 3 / 2
    }

    /// One database is checkpointed when it alone has this much.
    pub(crate) fn checkpoint_at_bytes(&self) -> u64 {
        (self.cache_bytes / 64).min(8 << 20)
    }
}
