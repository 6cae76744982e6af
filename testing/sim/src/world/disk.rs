//! A machine's scratch file. It outlives each node, so the next finds its old contents.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use roost_node::world::{self, BoxFuture};

use super::{Faults, InForce};
use crate::Sim;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFault {
    Full,
    Unreadable,
    /// Reads come back with a flipped bit, or short.
    Corrupt,
    /// Writes are said to succeed, and the old bytes stay.
    Stale,
    Slow,
    /// Reads and writes do not return while it lasts.
    Hung,
}

#[derive(Clone)]
pub struct Disk(Arc<Shared>);

struct Shared {
    sim: Sim,
    file: Mutex<Vec<u8>>,
    catalog: Mutex<Bytes>,
    faults: Faults<DiskFault>,
    /// What is left for all of the machine's files together.
    free_bytes: Arc<Mutex<usize>>,
}

impl Disk {
    pub fn new(sim: &Sim) -> Self {
        Self(Arc::new(Shared {
            sim: sim.clone(),
            file: Mutex::default(),
            catalog: Mutex::default(),
            faults: Faults::default(),
            free_bytes: Arc::new(Mutex::new(usize::MAX)),
        }))
    }

    pub fn inject(&self, fault: DiskFault) -> InForce {
        self.0.faults.add(&self.0.sim, fault)
    }

    /// Leaves the catalog, and fills the file with what belongs a little further on.
    pub fn shift(&self) {
        self.0.file.lock().rotate_left(32 << 10);
    }

    pub fn set_free_bytes(&self, bytes: usize) {
        *self.0.free_bytes.lock() = bytes;
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        let mut free_bytes = self.free_bytes.lock();
        *free_bytes = free_bytes.saturating_add(self.file.get_mut().len());
    }
}

impl Shared {
    fn strikes(&self, fault: DiskFault) -> bool {
        let strikes = self.faults.find(|found| (*found == fault).then_some(())).is_some();
        if strikes {
            self.sim.reach(&format!("disk: {fault:?}"));
        }
        strikes
    }

    async fn seek(&self) {
        let longest_s = if self.strikes(DiskFault::Slow) { 3.0 } else { 0.002 };
        self.sim.sleep(self.sim.dice().seconds(0.000_1..longest_s)).await;
        while self.strikes(DiskFault::Hung) {
            self.sim.sleep(self.sim.dice().seconds(0.1..1.0)).await;
        }
    }
}

impl world::Disk for Disk {
    fn read(&self, offset: u64, len: usize) -> BoxFuture<'static, io::Result<Bytes>> {
        let disk = self.0.clone();
        async move {
            disk.seek().await;
            disk.sim.reach("disk: read");
            let found = disk.file.lock().get(offset as usize..offset as usize + len).map(Vec::from);
            let mut bytes = found.ok_or(io::ErrorKind::UnexpectedEof)?;
            if disk.strikes(DiskFault::Unreadable) {
                return Err(io::ErrorKind::Other.into());
            }
            if len > 0 && disk.strikes(DiskFault::Corrupt) {
                let place = disk.sim.dice().among(0..len);
                if disk.sim.dice().chance(0.8) { bytes[place] ^= 4 } else { bytes.truncate(place) }
            }
            Ok(bytes.into())
        }
        .boxed()
    }

    /// About half of the file is in the kernel's cache, and none of it on a disk that does not answer.
    fn read_now(&self, offset: u64, out: &mut [u8]) -> bool {
        let (disk, file) = (&self.0, self.0.file.lock());
        let Some(found) = file.get(offset as usize..offset as usize + out.len()) else {
            return false;
        };
        let blocking = [DiskFault::Hung, DiskFault::Slow, DiskFault::Unreadable];
        if disk.sim.dice().chance(0.5) || blocking.into_iter().any(|fault| disk.strikes(fault)) {
            return false;
        }
        out.copy_from_slice(found);
        if !out.is_empty() && disk.strikes(DiskFault::Corrupt) {
            out[disk.sim.dice().among(0..out.len())] ^= 4;
        }
        true
    }

    fn write(&self, offset: u64, bytes: Bytes) -> BoxFuture<'static, io::Result<()>> {
        let (disk, place) = (self.0.clone(), offset as usize..offset as usize + bytes.len());
        async move {
            disk.seek().await;
            let (mut file, mut free_bytes) = (disk.file.lock(), disk.free_bytes.lock());
            let growth = place.end.saturating_sub(file.len());
            if disk.strikes(DiskFault::Full) || growth > *free_bytes {
                return Err(io::ErrorKind::StorageFull.into());
            }
            *free_bytes -= growth;
            if file.len() < place.end {
                file.resize(place.end, 0);
            } else if offset == 0 {
                disk.sim.reach("disk: written over from its start");
            }
            if !disk.strikes(DiskFault::Stale) {
                file[place].copy_from_slice(&bytes);
            }
            Ok(())
        }
        .boxed()
    }

    fn free_bytes(&self) -> BoxFuture<'static, io::Result<u64>> {
        let free_bytes = *self.0.free_bytes.lock() as u64;
        async move { Ok(free_bytes) }.boxed()
    }

    fn catalog(&self) -> BoxFuture<'static, io::Result<Bytes>> {
        let disk = self.0.clone();
        async move {
            disk.seek().await;
            let mut bytes = disk.catalog.lock().to_vec();
            if !bytes.is_empty() && disk.strikes(DiskFault::Corrupt) {
                let place = disk.sim.dice().among(0..bytes.len());
                bytes[place] ^= 4;
            }
            Ok(bytes.into())
        }
        .boxed()
    }

    fn save_catalog(&self, bytes: Bytes) -> BoxFuture<'static, io::Result<()>> {
        let disk = self.0.clone();
        async move {
            disk.seek().await;
            if !disk.strikes(DiskFault::Stale) && !disk.strikes(DiskFault::Full) {
                *disk.catalog.lock() = bytes;
            }
            Ok(())
        }
        .boxed()
    }

    fn another(&self) -> BoxFuture<'static, io::Result<Arc<dyn world::Disk>>> {
        let (sim, faults) = (self.0.sim.clone(), self.0.faults.clone());
        let free_bytes = self.0.free_bytes.clone();
        let (file, catalog) = Default::default();
        let another = Self(Arc::new(Shared { sim, file, catalog, faults, free_bytes }));
        async move {
            another.0.seek().await;
            Ok(Arc::new(another) as _)
        }
        .boxed()
    }
}
