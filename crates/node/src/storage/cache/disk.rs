//! The disk cache: one file, written round and round.
//!
//! Only memory knows what is where, so an old, empty or foreign disk is simply never read. Readers
//! check every page against its layer's checksum, so a damaged one costs a fetch.
//!
//! Nothing waits long for the disk. A write that was given up may still land, even after its place
//! has gone to something else. That is damage like any other, and the same checksums find it.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;

use super::Fill;
use super::guard::Guard;
use crate::runtime::tasks::Tasks;
use crate::world::Disk;

pub(crate) struct DiskCache {
    disk: Arc<dyn Disk>,
    reads: Guard,
    writes: Guard,
    capacity: u64,
    /// All the bytes ever set aside. The last `capacity` of them are in the file.
    written: AtomicU64,
}

/// Where something was put, counted without wrapping, so that it shows when it has been overwritten.
#[derive(Clone, Copy, Debug)]
pub(crate) struct DiskPlace(u64);

impl DiskCache {
    pub fn new(disk: Arc<dyn Disk>, capacity: u64, tasks: &Tasks) -> Self {
        let [reads, writes] = ["reads", "writes"].map(|kind| Guard::new(kind, tasks.clone()));
        Self { disk, reads, writes, capacity, written: AtomicU64::new(0) }
    }

    /// `None` if the disk is too small, full, failing or slow.
    pub async fn store(&self, bytes: Bytes) -> Option<DiskPlace> {
        let len = bytes.len() as u64;
        if len == 0 || !self.could_hold(len) {
            return None;
        }
        // Nothing straddles the end of the file.
        let start_after = |end: u64| {
            let room = self.capacity - end % self.capacity;
            if room < len { end + room } else { end }
        };
        let reserve = |end| start_after(end) + len;
        let write = async {
            let end = self.written.update(Ordering::SeqCst, Ordering::SeqCst, reserve);
            let start = start_after(end);
            self.disk.write(start % self.capacity, bytes).await.map(|()| DiskPlace(start))
        };
        self.writes.run(write).await
    }

    pub fn fill(&self) -> Fill {
        let bytes = self.written.load(Ordering::SeqCst).min(self.capacity);
        Fill { bytes, capacity_bytes: self.capacity }
    }

    pub fn could_hold(&self, bytes: u64) -> bool {
        bytes <= self.capacity
    }

    /// Whether its reads, and its writes, are left alone for now.
    pub fn bypassed(&self) -> [bool; 2] {
        [self.reads.is_bypassed(), self.writes.is_bypassed()]
    }

    /// Whether a reader can count on it. If not, a scan reads ahead from the bucket.
    pub fn offers(&self, place: DiskPlace) -> bool {
        self.holds(place) && self.reads.would_admit()
    }

    fn holds(&self, place: DiskPlace) -> bool {
        self.written.load(Ordering::SeqCst) <= place.0 + self.capacity
    }

    /// Returns what `check` makes of the bytes. If it rejects them, that counts against the disk.
    pub async fn read<T>(
        &self,
        place: DiskPlace,
        offset: u64,
        len: usize,
        check: impl FnOnce(Bytes) -> Option<T>,
    ) -> Option<T> {
        if !self.holds(place) {
            return None;
        }
        let read = async {
            let bytes = self.disk.read(place.0 % self.capacity + offset, len).await?;
            if !self.holds(place) {
                return Ok(None);
            }
            let checked = Some(bytes).filter(|bytes| bytes.len() == len).and_then(check);
            checked.map(Some).ok_or_else(|| io::Error::other("it returns damaged data"))
        };
        self.reads.run(read).await?
    }
}
