//! What a node keeps of the bucket's contents. All of it can be lost at any time, at the cost of time alone.

mod disk;
mod guard;
mod veil;

use std::hash::Hash;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use roost_format::{PAGE_BYTES, PackId, Page, PageNo};
use rustc_hash::{FxBuildHasher, FxHashSet};

pub(crate) use self::disk::{DiskCache, DiskCopy, Room};
use crate::config::Config;
use crate::request::Damaged;
use crate::runtime::tasks::Tasks;
use crate::world::Disk;

/// Fixed, like the hash, so that a simulation evicts the same entries on any machine.
const SHARDS: usize = 4;
/// A sweep visits every entry, which takes about a millisecond.
const SWEEP_PERIOD: Duration = Duration::from_secs(10);
/// Every shard must have room for a layer's chunk. Otherwise, without a disk, a scan would fetch a
/// whole chunk for each page, and run out of time however often it was tried.
const MIN_BLOCK_CACHE_BYTES: u64 = SHARDS as u64 * (1280 << 10);

pub(crate) type Memory<K, V, W> = Cache<K, V, W, FxBuildHasher, DefaultLifecycle<K, V>>;

pub(crate) fn new<K: Eq + Hash, V: Clone, W: Weighter<K, V> + Clone>(
    items: usize,
    weight: u64,
    weighter: W,
) -> Memory<K, V, W> {
    with_shards(SHARDS, items, weight, weighter)
}

fn with_shards<K: Eq + Hash, V: Clone, W: Weighter<K, V> + Clone>(
    shards: usize,
    items: usize,
    weight: u64,
    weighter: W,
) -> Memory<K, V, W> {
    let mut options = OptionsBuilder::new();
    options.shards(shards).estimated_items_capacity(items.max(1)).weight_capacity(weight);
    let options = options.build().expect("the capacities are set");
    Cache::with_options(options, weighter, FxBuildHasher, DefaultLifecycle::default())
}

/// Stands for a set of pages that never changes. None is used twice in a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct SourceId(u64);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum BlockKey {
    Pack(PackId, u64),
    Chunk(SourceId, usize),
}

#[derive(Clone)]
struct ByLength;

impl Weighter<BlockKey, Bytes> for ByLength {
    fn weight(&self, _: &BlockKey, block: &Bytes) -> u64 {
        block.len().max(1) as u64
    }
}

pub(crate) struct Caches {
    pages: Memory<(SourceId, PageNo), Page, quick_cache::UnitWeighter>,
    /// Stretches of packs and layers as they came from the bucket.
    blocks: Memory<BlockKey, Bytes, ByLength>,
    pub disk: Arc<DiskCache>,
    sources: AtomicU64,
    /// Those that nobody can ask for again, and whose entries have yet to be swept out.
    retired: Mutex<FxHashSet<SourceId>>,
}

#[derive(Clone, Copy)]
pub(crate) struct Fill {
    pub bytes: u64,
    pub capacity_bytes: u64,
}

pub(crate) struct CacheUsage {
    pub pages: Fill,
    pub blocks: Fill,
    pub disk: Fill,
}

impl Caches {
    pub fn new(config: &Config, disk: Arc<dyn Disk>, tasks: &Tasks) -> Self {
        let pages = config.page_cache_bytes() / PAGE_BYTES as u64;
        let block_bytes = config.block_cache_bytes().max(MIN_BLOCK_CACHE_BYTES);
        Self {
            pages: with_shards(
                SHARDS * config.threads,
                pages as usize,
                pages,
                quick_cache::UnitWeighter,
            ),
            blocks: new((block_bytes >> 17) as usize, block_bytes, ByLength),
            disk: DiskCache::new(disk, config, tasks),
            sources: AtomicU64::new(0),
            retired: Mutex::default(),
        }
    }

    pub fn usage(&self) -> CacheUsage {
        let [bytes, capacity_bytes] =
            [self.pages.weight(), self.pages.capacity()].map(|pages| pages * PAGE_BYTES as u64);
        CacheUsage {
            pages: Fill { bytes, capacity_bytes },
            blocks: Fill { bytes: self.blocks.weight(), capacity_bytes: self.blocks.capacity() },
            disk: self.disk.fill(),
        }
    }

    pub fn new_source(&self) -> SourceId {
        SourceId(self.sources.fetch_add(1, Ordering::Relaxed))
    }

    pub fn retire_source(&self, source: SourceId) {
        self.retired.lock().insert(source);
    }

    /// Frees the entries of retired sources, which a node that has gone quiet would never evict.
    pub async fn keep_sweeping(&self, tasks: &Tasks) {
        loop {
            tasks.sleep(SWEEP_PERIOD).await;
            let retired = std::mem::take(&mut *self.retired.lock());
            if !retired.is_empty() {
                self.pages.retain(|(source, _), _| !retired.contains(source));
                self.blocks.retain(|key, _| match key {
                    BlockKey::Chunk(source, _) => !retired.contains(source),
                    BlockKey::Pack(..) => true,
                });
            }
        }
    }

    pub fn page(&self, source: SourceId, number: PageNo) -> Option<Page> {
        self.pages.get(&(source, number))
    }

    /// Shards fill unevenly, so some begin to evict before the whole is full.
    pub fn has_free_pages(&self) -> bool {
        self.pages.weight() < self.pages.capacity() / 8 * 7
    }

    pub fn keep_page(&self, source: SourceId, number: PageNo, page: Page) {
        self.pages.insert((source, number), page);
    }

    pub fn forget_page(&self, source: SourceId, number: PageNo) {
        self.pages.remove(&(source, number));
    }

    /// Runs `fetch` only if the block is neither here nor being fetched.
    pub async fn block(
        &self,
        key: BlockKey,
        fetch: impl Future<Output = Result<Bytes, Damaged>>,
    ) -> Result<Bytes, Damaged> {
        self.blocks.get_or_insert_async(&key, fetch).await
    }

    pub fn cached_block(&self, key: BlockKey) -> Option<Bytes> {
        self.blocks.get(&key)
    }

    pub fn keep_block(&self, key: BlockKey, block: Bytes) {
        self.blocks.insert(key, block);
    }

    pub fn forget_block(&self, key: BlockKey) {
        self.blocks.remove(&key);
    }
}
