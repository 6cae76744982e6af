//! The disk's space for uploads. Nobody knows how much there is until it runs out. Then the tenant
//! that holds the most loses its largest file, so that whoever filled the disk pays.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use roost_format::Tenant;

use crate::runtime::tasks::Tasks;
use crate::world::Disk;

/// A file's space comes back some time after it is dropped, so a write is tried this often
/// before another file is taken.
const TRIES_PER_EVICTION: u32 = 25;
const TRY_EVERY: Duration = Duration::from_millis(20);

pub(super) struct Space {
    disk: Arc<dyn Disk>,
    tasks: Tasks,
    files: Mutex<Vec<Weak<File>>>,
}

/// It fails for good once it has been evicted.
pub(super) struct File {
    space: Arc<Space>,
    tenant: Tenant,
    /// With its length.
    contents: Mutex<Option<(Arc<dyn Disk>, u64)>>,
}

impl Space {
    pub fn new(disk: Arc<dyn Disk>, tasks: Tasks) -> Arc<Self> {
        Arc::new(Self { disk, tasks, files: Mutex::default() })
    }

    pub(super) async fn create(self: &Arc<Self>, tenant: &Tenant) -> io::Result<Arc<File>> {
        let disk = self.making_room(tenant, || self.disk.another()).await?;
        let contents = Mutex::new(Some((disk, 0)));
        let file = Arc::new(File { space: self.clone(), tenant: tenant.clone(), contents });
        let mut files = self.files.lock();
        files.retain(|file| file.strong_count() > 0);
        files.push(Arc::downgrade(&file));
        Ok(file)
    }

    /// Fails for want of room only if no tenant holds more than this one.
    async fn making_room<T, F: Future<Output = io::Result<T>>>(
        &self,
        tenant: &Tenant,
        attempt: impl Fn() -> F,
    ) -> io::Result<T> {
        let mut tries_left = 0;
        loop {
            match attempt().await {
                Err(error) if is_full(&error) && tries_left > 0 => tries_left -= 1,
                Err(error) if is_full(&error) && self.evict_for(tenant) => {
                    tries_left = TRIES_PER_EVICTION;
                }
                outcome => return outcome,
            }
            self.tasks.sleep(TRY_EVERY).await;
        }
    }

    fn evict_for(&self, tenant: &Tenant) -> bool {
        let files: Vec<_> = self.files.lock().iter().filter_map(Weak::upgrade).collect();
        let mut held = BTreeMap::<&Tenant, u64>::new();
        for file in &files {
            *held.entry(&file.tenant).or_default() += file.len_bytes();
        }
        let own = held.get(tenant).copied().unwrap_or(0);
        let of_larger = files.iter().filter(|file| held[&file.tenant] > own);
        let largest = of_larger.max_by_key(|file| (held[&file.tenant], file.len_bytes()));
        largest.map(|file| file.contents.lock().take()).is_some()
    }
}

fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

impl File {
    pub async fn read(&self, offset: u64, len: usize) -> io::Result<Bytes> {
        self.disk()?.read(offset, len).await
    }

    pub async fn write(&self, offset: u64, bytes: Bytes) -> io::Result<()> {
        let attempt = || async { self.disk()?.write(offset, bytes.clone()).await };
        self.space.making_room(&self.tenant, attempt).await?;
        if let Some((_, len_bytes)) = &mut *self.contents.lock() {
            *len_bytes = (*len_bytes).max(offset + bytes.len() as u64);
        }
        Ok(())
    }

    fn disk(&self) -> io::Result<Arc<dyn Disk>> {
        let disk = self.contents.lock().as_ref().map(|(disk, _)| disk.clone());
        disk.ok_or_else(|| io::Error::other("another tenant needed its space"))
    }

    fn len_bytes(&self) -> u64 {
        self.contents.lock().as_ref().map_or(0, |&(_, len_bytes)| len_bytes)
    }
}
