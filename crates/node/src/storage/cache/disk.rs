//! The disk cache: layers' pages in one file, where [`DiskSpace`] puts them.
//!
//! Nothing on the disk is trusted. A layer's index always comes from the bucket, and readers check every
//! page against the checksum there. So a damaged page costs a fetch, and so does a page that is no longer
//! where the *catalog* says, which is saved now and then for the next process.
//!
//! Nothing waits long for the disk. A write that was given up may still land, even after its place
//! has gone to something else. That is damage like any other, and the same checksums find it.

use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use roost_format::{DatabaseName, LayerRef, Secret};
use roost_protocol::disk_space::{DiskSpace, LayerKey, Listing};
use xxhash_rust::xxh3::xxh3_64;

use super::Fill;
use super::guard::Guard;
use super::veil::Veil;
use crate::config::Config;
use crate::runtime::tasks::Tasks;
use crate::world::Disk;

/// A longer write would look slow on a healthy disk.
const MAX_WRITE_BYTES: usize = 512 << 10;
const TEND_EVERY: Duration = Duration::from_secs(10);
/// Change it with the catalog's layout, or the slots' size.
const CATALOG_VERSION: u64 = 1;

pub(crate) struct DiskCache {
    disk: Arc<dyn Disk>,
    reads: Guard,
    writes: Guard,
    /// The least and the most. Between them it follows the room that the file system has.
    capacity: RangeInclusive<u64>,
    has_changed: AtomicBool,
    space: Mutex<DiskSpace>,
    /// For each [`Veil`]. It is never stored.
    secret: Secret,
    tasks: Tasks,
}

impl DiskCache {
    pub fn new(disk: Arc<dyn Disk>, config: &Config, tasks: &Tasks) -> Arc<Self> {
        let [reads, writes] = ["reads", "writes"].map(|kind| Guard::new(kind, tasks.clone()));
        let capacity = config.disk_bytes..=config.most_disk_bytes();
        let (space, has_changed) = (Mutex::new(DiskSpace::new(config.disk_bytes)), false.into());
        Arc::new(Self {
            disk,
            reads,
            writes,
            capacity,
            has_changed,
            space,
            secret: tasks.secret(),
            tasks: tasks.clone(),
        })
    }

    /// Takes over the last process's catalog, saves its own, and sizes the file. Nothing waits for any of
    /// that, so a hung disk may hold it up.
    pub async fn keep_tending(&self) {
        if let Some(listings) = self.disk.catalog().await.ok().and_then(|it| decode_catalog(&it)) {
            self.space.lock().inherit(listings, *self.capacity.end());
        }
        loop {
            if self.capacity.start() < self.capacity.end() {
                self.follow_free_space().await;
            }
            self.tasks.sleep(TEND_EVERY).await;
            if self.has_changed.swap(false, Ordering::Relaxed) {
                let keys = self.space.lock().keys();
                let listings = keys.into_iter().filter_map(|key| self.space.lock().listing(key));
                self.disk.save_catalog(encode_catalog(&Vec::from_iter(listings))).await.ok();
            }
        }
    }

    /// The file grows no larger than what it leaves free. So any number of nodes can share a file system,
    /// with each other and with whatever else fills it.
    async fn follow_free_space(&self) {
        let free_bytes = self.disk.free_bytes().await.unwrap_or(0);
        let mut space = self.space.lock();
        let half = space.file_bytes().midpoint(free_bytes);
        space.set_capacity(half.clamp(*self.capacity.start(), *self.capacity.end()));
    }

    /// What the disk has of a layer, which may be from an earlier wake.
    pub fn open(self: &Arc<Self>, name: &DatabaseName, layer: &LayerRef) -> Arc<DiskCopy> {
        let is_plain = layer.secret().is_none();
        let mut layer = postcard::to_allocvec(layer).expect("it can be encoded");
        if is_plain {
            // So that no later process takes this one's copy, which it could not decrypt.
            layer.extend(blake3::hash(&self.secret.0).as_bytes());
        }
        let [upper, lower] = [name.as_str().as_bytes(), &layer].map(xxh3_64).map(LayerKey::from);
        let key = upper << 64 | lower;
        self.space.lock().open(key);
        let veil = is_plain.then(|| Box::new(Veil::new(&self.secret, &key.to_le_bytes())));
        Arc::new(DiskCopy { cache: self.clone(), key, veil, is_obsolete: false.into() })
    }

    pub fn fill(&self) -> Fill {
        let space = self.space.lock();
        Fill { bytes: space.used_bytes(), capacity_bytes: space.capacity_bytes() }
    }

    /// The room that no open database uses.
    pub fn spare_bytes(&self) -> u64 {
        self.space.lock().spare_bytes()
    }

    /// Whether its reads, and its writes, are left alone for now.
    pub fn bypassed(&self) -> [bool; 2] {
        [self.reads.is_bypassed(), self.writes.is_bypassed()]
    }

    /// Whether it is worth fetching anything for it.
    pub fn is_working(&self) -> bool {
        !self.bypassed().contains(&true)
    }
}

fn encode_catalog(listings: &[Listing]) -> Bytes {
    let mut bytes = postcard::to_allocvec(listings).expect("they can be encoded");
    bytes.extend((xxh3_64(&bytes) ^ CATALOG_VERSION).to_le_bytes());
    bytes.into()
}

fn decode_catalog(bytes: &[u8]) -> Option<Vec<Listing>> {
    let (body, hash) = bytes.split_last_chunk()?;
    (xxh3_64(body) ^ CATALOG_VERSION == u64::from_le_bytes(*hash)).then_some(())?;
    postcard::from_bytes(body).ok()
}

/// One layer's chunks on the disk. Places are offsets in the layer.
pub(crate) struct DiskCopy {
    cache: Arc<DiskCache>,
    key: LayerKey,
    veil: Option<Box<Veil>>,
    is_obsolete: AtomicBool,
}

impl DiskCopy {
    /// Gives its room back when this is dropped, since no later wake will want it.
    pub fn discard(&self) {
        self.is_obsolete.store(true, Ordering::Relaxed);
    }

    /// Adds to its claim on the disk's room.
    pub fn count_reads(&self, reads: f64) {
        let now = self.cache.tasks.now();
        self.cache.space.lock().count_reads(self.key, reads, now);
    }

    /// For a layer that this node has made.
    pub fn welcome(&self, layer_bytes: u64) {
        let now = self.cache.tasks.now();
        self.cache.space.lock().welcome(self.key, layer_bytes, now);
    }

    pub fn count_page(&self) {
        let now = self.cache.tasks.now();
        self.cache.space.lock().count_page(self.key, now);
    }

    pub fn is_empty(&self) -> bool {
        !self.cache.space.lock().chunks(self.key).contains(&true)
    }

    /// Those of these chunks that a reader cannot count on.
    pub fn missing(&self, chunks: Range<usize>) -> Vec<usize> {
        let (is_readable, space) = (self.cache.reads.would_admit(), self.cache.space.lock());
        let written = space.chunks(self.key);
        chunks.filter(|&chunk| !is_readable || written.get(chunk) != Some(&true)).collect()
    }

    /// Room for `place` in a layer of `layer_bytes`, unless other layers have a better use for it.
    pub fn reserve(self: &Arc<Self>, place: Range<u64>, layer_bytes: u64) -> Option<Room> {
        let now = self.cache.tasks.now();
        let start = place.start;
        let runs = self.cache.space.lock().begin_write(self.key, place, layer_bytes, now)?;
        Some(Room { copy: self.clone(), start, runs })
    }

    /// The bytes at `place`, which is within `chunk`, if that takes no waiting. They are unchecked.
    pub fn read_now(&self, chunk: usize, place: Range<u64>) -> Option<Bytes> {
        let mut bytes = vec![0; (place.end - place.start) as usize];
        let runs = self.locate(chunk, place.clone()).filter(|_| !self.cache.reads.is_bypassed())?;
        let mut rest = &mut bytes[..];
        for run in runs {
            let out = rest.split_off_mut(..(run.end - run.start) as usize)?;
            self.cache.disk.read_now(run.start, out).then_some(())?;
        }
        Some(self.toggle(place.start, bytes.into()))
    }

    /// Returns what `check` makes of the bytes at `place`, which is within `chunk`. If it rejects them,
    /// that counts against the disk.
    pub async fn read<T>(
        &self,
        chunk: usize,
        place: Range<u64>,
        check: impl FnOnce(Bytes) -> Option<T>,
    ) -> Option<T> {
        let runs = self.locate(chunk, place.clone())?;
        let read = async {
            let read =
                |run: &Range<u64>| self.cache.disk.read(run.start, (run.end - run.start) as usize);
            let mut pieces = match try_join_all(runs.iter().map(read)).await {
                Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Vec::new(),
                pieces => pieces?,
            };
            let bytes = if pieces.len() == 1 { pieces.remove(0) } else { pieces.concat().into() };
            let is_whole = bytes.len() as u64 == place.end - place.start;
            let checked = is_whole.then(|| self.toggle(place.start, bytes)).and_then(check);
            // Unless it was evicted while it was read.
            if checked.is_none()
                && self.locate(chunk, place).as_ref() == Some(&runs)
                && self.cache.space.lock().handle_wrong(self.key, chunk)
            {
                return Err(io::Error::other("it returns damaged data"));
            }
            Ok(checked)
        };
        self.cache.reads.run(read).await?
    }

    /// Turns bytes of the layer into those on the disk, or back.
    fn toggle(&self, offset: u64, bytes: Bytes) -> Bytes {
        self.veil.as_ref().map(|veil| veil.toggle(offset, &bytes)).unwrap_or(bytes)
    }

    fn locate(&self, chunk: usize, place: Range<u64>) -> Option<Vec<Range<u64>>> {
        self.cache.space.lock().locate(self.key, chunk, place)
    }
}

impl Drop for DiskCopy {
    fn drop(&mut self) {
        let now = self.cache.tasks.now();
        self.cache.space.lock().close(self.key, *self.is_obsolete.get_mut(), now);
    }
}

/// A stretch of a layer that has its place on the disk, until this is dropped.
pub(crate) struct Room {
    copy: Arc<DiskCopy>,
    /// Its offset in the layer.
    start: u64,
    runs: Vec<Range<u64>>,
}

impl Room {
    /// Fills it with `bytes`, which are these `chunks`. Only the `intact` ones will be read. False if
    /// the disk is full, failing or slow.
    pub async fn write(self, bytes: Bytes, chunks: Range<usize>, intact: &[usize]) -> bool {
        let DiskCopy { cache, key, .. } = &*self.copy;
        let mut bytes = self.copy.toggle(self.start, bytes);
        let is_intact = |chunk: &usize| intact.binary_search(chunk).is_ok();
        // A good copy may be about to be overwritten with a bad one.
        for chunk in chunks.filter(|chunk| !is_intact(chunk)) {
            cache.space.lock().set_written(*key, chunk, false);
        }
        for run in &self.runs {
            for start in run.clone().step_by(MAX_WRITE_BYTES) {
                let piece = bytes.split_to(MAX_WRITE_BYTES.min((run.end - start) as usize));
                let write = async { cache.disk.write(start, piece).await };
                if cache.writes.run(write).await.is_none() {
                    return false;
                }
            }
        }
        let mut space = cache.space.lock();
        intact.iter().for_each(|&chunk| space.set_written(*key, chunk, true));
        cache.has_changed.store(true, Ordering::Relaxed);
        true
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        self.copy.cache.space.lock().end_write(self.copy.key);
    }
}
