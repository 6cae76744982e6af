//! The pieces of dead terms' packs that this node inherits, each read once for all of its claims.
//!
//! Claims come in the order of their clients, and each wants a little from every pack. So all of an
//! inheritance is in use until its last claim, and it may be several times the cache of blocks. Its blocks
//! are therefore *held*, each at the charge of the claim that fetched it. A node that has no memory to spare
//! holds none, and leaves them to the cache.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use roost_format::{PackId, keys};
use roost_memory::{Charge, Ledger, Use};
use roost_protocol::scheduler::Account;
use roost_protocol::shares::Share;
use rustc_hash::FxHashMap;

use crate::cluster::Cluster;
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::storage::Storage;
use crate::storage::cache::BlockKey;
use crate::world::Instant;

/// A larger piece is read in parts: the least and the most of one. All of a term's packs lie in one of the
/// bucket's ranges, so they are as large as the cache can still keep [`BLOCKS_CACHED`] of.
const BLOCK_BYTES: (u64, u64) = (512 << 10, 2 << 20);
const BLOCKS_CACHED: u64 = 32;
/// A forged index could name more blocks than there is memory to wait for.
const BLOCKS_AT_ONCE: u64 = 64;
/// A block has many databases, so if none has wanted it for this long the failover is over.
const KEPT: Duration = Duration::from_secs(10);
const PART_OF_MEMORY: usize = 4;

pub(crate) struct Pieces {
    storage: Arc<Storage>,
    memory: Arc<Ledger>,
    cluster: Arc<Cluster>,
    held: Mutex<Held>,
    block_bytes: u64,
}

#[derive(Default)]
struct Held {
    blocks: FxHashMap<BlockKey, Block>,
    bytes: usize,
}

struct Block {
    bytes: Bytes,
    last_used: Instant,
    _memory: Charge,
}

impl Pieces {
    pub fn new(storage: Arc<Storage>, memory: Arc<Ledger>, cluster: Arc<Cluster>) -> Self {
        let (least, most) = BLOCK_BYTES;
        let block_bytes = (cluster.config.block_cache_bytes() / BLOCKS_CACHED).clamp(least, most);
        Self { storage, memory, cluster, held: Mutex::default(), block_bytes }
    }

    /// Call it now and then.
    pub fn expire(&self, now: Instant) {
        let is_short = self.memory.is_short();
        let Held { blocks, bytes } = &mut *self.held.lock();
        blocks.retain(|_, block| !is_short && now - block.last_used < KEPT);
        *bytes = blocks.values().map(|block| block.bytes.len()).sum();
    }

    /// The bytes of a run, unchecked.
    pub async fn read(
        &self,
        account: &Account,
        pack: PackId,
        Share { place, piece, whole, .. }: &Share<'_>,
    ) -> Result<Bytes, Damaged> {
        // A node that has restarted is the home of every piece, and a large fleet's packs have many small ones.
        let writer = self.cluster.roster.record(pack.term);
        let is_own = writer.is_some_and(|it| it.member.name == self.cluster.config.name);
        let piece = if is_own { whole } else { piece };
        let part_of = async |block: u64| {
            let start = piece.start + block * self.block_bytes;
            let bytes =
                self.block(account, pack, start..piece.end.min(start + self.block_bytes)).await?;
            let within = |offset: u64| (offset.saturating_sub(start) as usize).min(bytes.len());
            Ok::<_, Damaged>(bytes.slice(within(place.start)..within(place.end)))
        };
        let start = (place.start - piece.start) / self.block_bytes;
        let end = (place.end - piece.start).div_ceil(self.block_bytes);
        let mut parts = Vec::new();
        for first in (start..end).step_by(BLOCKS_AT_ONCE as usize) {
            let blocks = first..end.min(first + BLOCKS_AT_ONCE);
            parts.extend(try_join_all(blocks.map(&part_of)).await?);
            // The pack ends before its index says so.
            if parts.last().is_some_and(Bytes::is_empty) {
                break;
            }
        }
        Ok(parts.concat().into())
    }

    async fn block(
        &self,
        account: &Account,
        pack: PackId,
        place: Range<u64>,
    ) -> Result<Bytes, Damaged> {
        let Storage { store, caches, tasks, .. } = &*self.storage;
        let block = BlockKey::Pack(pack, place.start);
        if let Some(held) = self.held.lock().blocks.get_mut(&block) {
            held.last_used = tasks.now();
            return Ok(held.bytes.clone());
        }
        let fetch = async {
            let bytes = store.range(Purpose::Recovery(account), &keys::pack(pack), place).await?;
            self.hold(account, block, &bytes);
            Ok(bytes)
        };
        caches.block(block, fetch).await
    }

    /// Unless there is no room.
    fn hold(&self, account: &Account, block: BlockKey, bytes: &Bytes) {
        let (holder, mut held) = (self.memory.holder(account), self.held.lock());
        if held.bytes + bytes.len() <= holder.ledger_bytes() / PART_OF_MEMORY
            && holder.has_plenty()
            && let Ok(_memory) = holder.try_charge(Use::Databases, bytes.len())
        {
            let (bytes, last_used) = (bytes.clone(), self.storage.tasks.now());
            held.bytes += bytes.len();
            held.blocks.insert(block, Block { bytes, last_used, _memory });
        }
    }
}
