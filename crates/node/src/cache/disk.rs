//! The disk cache: one file, written round and round.
//!
//! Only memory knows what is where, so an old, empty or foreign disk is simply never read. Readers
//! check every page against its layer's checksum, so a damaged one costs a fetch.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;

use super::Fill;
use crate::world::Disk;

pub(crate) struct DiskCache {
    disk: Arc<dyn Disk>,
    capacity: u64,
    /// All the bytes ever set aside. The last `capacity` of them are in the file.
    written: AtomicU64,
}

/// Where something was put, counted without wrapping, so that it shows when it has been overwritten.
#[derive(Clone, Copy, Debug)]
pub(crate) struct DiskPlace(u64);

impl DiskCache {
    pub fn new(disk: Arc<dyn Disk>, capacity: u64) -> Self {
        Self { disk, capacity, written: AtomicU64::new(0) }
    }

    /// `None` if the disk is too small, full or failing.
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
        let start = start_after(self.written.update(Ordering::SeqCst, Ordering::SeqCst, reserve));
        self.disk.write(start % self.capacity, bytes).await.ok().map(|()| DiskPlace(start))
    }

    pub fn fill(&self) -> Fill {
        let bytes = self.written.load(Ordering::SeqCst).min(self.capacity);
        Fill { bytes, capacity_bytes: self.capacity }
    }

    pub fn could_hold(&self, bytes: u64) -> bool {
        bytes <= self.capacity
    }

    pub fn holds(&self, place: DiskPlace) -> bool {
        self.written.load(Ordering::SeqCst) <= place.0 + self.capacity
    }

    pub async fn read(&self, place: DiskPlace, offset: u64, len: usize) -> Option<Bytes> {
        if !self.holds(place) {
            return None;
        }
        let bytes = self.disk.read(place.0 % self.capacity + offset, len).await.ok()?;
        (self.holds(place) && bytes.len() == len).then_some(bytes)
    }
}
