//! Space on disk: one sparse file for each size class, cut into equal slots.
//!
//! A freed slot goes to the next object of its class, so a stream of short-lived objects rewrites
//! the same cached pages and the file system allocates nothing. Slots that stay free are punched out.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, IoSlice};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const SLOT_BYTES_MIN: u64 = 256;
/// From here on slots are whole file system blocks. Smaller ones are reused, but never punched out.
const PUNCHED_BYTES_MIN: u64 = 16 << 10;
/// The most slices that one `pwritev` takes.
const SLICES_MAX: usize = 1024;
const EXTENSION: &str = "slab";

/// Four classes to each doubling: a slot wastes at most a fifth, and there are about a hundred files.
fn slot_bytes_for(bytes: u64) -> u64 {
    let bytes = bytes.max(SLOT_BYTES_MIN);
    bytes.next_multiple_of(1 << (bytes.ilog2() - 2))
}

pub(super) struct Slabs {
    dir: PathBuf,
    open: Mutex<Vec<Arc<Slab>>>,
}

impl Slabs {
    /// Hands every existing slot to `visit`, which keeps those in use and drops the others.
    pub fn open(dir: &Path, mut visit: impl FnMut(Slot) -> io::Result<()>) -> io::Result<Self> {
        let mut open = Vec::new();
        for entry in fs::read_dir(dir)? {
            let Some(slot_bytes) = class_of(&entry?.path()) else { continue };
            let slab = Slab::open(dir, slot_bytes)?;
            let slots = slab.file.metadata()?.len().div_ceil(slot_bytes);
            slab.free.lock().end = slots;
            (0..slots).try_for_each(|index| visit(Slot { slab: slab.clone(), index }))?;
            open.push(slab);
        }
        Ok(Self { dir: dir.into(), open: Mutex::new(open) })
    }

    pub fn allocate(&self, bytes: u64) -> io::Result<Slot> {
        let slab = self.slab(slot_bytes_for(bytes))?;
        let index = slab.free.lock().take();
        Ok(Slot { slab, index })
    }

    /// Gives the file system back the slots that have been free for `idle`.
    pub fn reclaim(&self, idle: Duration) {
        let slabs = self.open.lock().clone();
        slabs.iter().for_each(|slab| slab.reclaim(idle));
    }

    fn slab(&self, slot_bytes: u64) -> io::Result<Arc<Slab>> {
        let mut open = self.open.lock();
        if let Some(slab) = open.iter().find(|slab| slab.slot_bytes == slot_bytes) {
            return Ok(slab.clone());
        }
        let slab = Slab::open(&self.dir, slot_bytes)?;
        open.push(slab.clone());
        Ok(slab)
    }
}

fn class_of(path: &Path) -> Option<u64> {
    let slot_bytes = path.file_stem()?.to_str()?.parse().ok()?;
    (path.extension()? == EXTENSION && slot_bytes_for(slot_bytes) == slot_bytes)
        .then_some(slot_bytes)
}

struct Slab {
    file: File,
    /// The kernel lets one thread at a time change a file, and has the others spin. Here they sleep.
    changing: Mutex<()>,
    slot_bytes: u64,
    free: Mutex<FreeSlots>,
}

impl Slab {
    fn open(dir: &Path, slot_bytes: u64) -> io::Result<Arc<Self>> {
        let path = dir.join(format!("{slot_bytes}.{EXTENSION}"));
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        Ok(Arc::new(Self { file, changing: Mutex::new(()), slot_bytes, free: Mutex::default() }))
    }

    fn reclaim(&self, idle: Duration) {
        loop {
            // The slot is on neither list meanwhile, so nobody writes into the hole being made.
            let stale = self.free.lock().warm.pop_front_if(|(freed, _)| freed.elapsed() >= idle);
            let Some((_, index)) = stale else { return };
            if self.slot_bytes >= PUNCHED_BYTES_MIN {
                let _turn = self.changing.lock();
                punch(&self.file, index * self.slot_bytes, self.slot_bytes);
            }
            self.free.lock().cold.push(index);
        }
    }
}

/// Where holes cannot be punched, the slot keeps its blocks for the next object of its class.
fn punch(file: &File, offset: u64, bytes: u64) {
    #[cfg(target_os = "linux")]
    {
        use rustix::fs::{FallocateFlags, fallocate};
        _ = fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, bytes);
    }
    #[cfg(not(target_os = "linux"))]
    let _ = (file, offset, bytes);
}

#[derive(Default)]
struct FreeSlots {
    /// Freed lately, oldest first. They still have their blocks and probably their cached pages.
    warm: VecDeque<(Instant, u64)>,
    cold: Vec<u64>,
    /// The first slot that was never used.
    end: u64,
}

impl FreeSlots {
    fn take(&mut self) -> u64 {
        let reused = self.warm.pop_back().map(|(_, index)| index).or_else(|| self.cold.pop());
        reused.unwrap_or_else(|| {
            self.end += 1;
            self.end - 1
        })
    }
}

/// The sole right to a stretch of a slab. Dropping it frees the stretch.
pub(super) struct Slot {
    slab: Arc<Slab>,
    index: u64,
}

impl Slot {
    pub fn capacity(&self) -> u64 {
        self.slab.slot_bytes
    }

    pub fn read(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        self.slab.file.read_exact_at(into, self.position(offset, into.len()))
    }

    pub fn write(&self, offset: u64, mut slices: &mut [IoSlice<'_>]) -> io::Result<()> {
        let mut position = self.position(offset, slices.iter().map(|slice| slice.len()).sum());
        let _turn = self.slab.changing.lock();
        while !slices.is_empty() {
            let batch = &slices[..slices.len().min(SLICES_MAX)];
            let written = rustix::io::retry_on_intr(|| {
                rustix::io::pwritev(&self.slab.file, batch, position)
            })?;
            position += written as u64;
            IoSlice::advance_slices(&mut slices, written);
        }
        Ok(())
    }

    fn position(&self, offset: u64, bytes: usize) -> u64 {
        assert!(offset + bytes as u64 <= self.capacity(), "access past the end of a slot");
        self.index * self.capacity() + offset
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.slab.free.lock().warm.push_back((Instant::now(), self.index));
    }
}
