//! The node's disk: scratch files, which are never synced and never outlive the process.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use roost_node::world::{BoxFuture, Disk, Lane};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use crate::Lanes;

const FILE_NAME: &str = "scratch";
/// A hung disk fails further operations at once, and their callers turn to the bucket.
const MAX_OPERATIONS: usize = 4096;

#[derive(Clone)]
pub struct ScratchFile {
    directory: Arc<Path>,
    file: Arc<File>,
    runtime: Handle,
    operations: Arc<Semaphore>,
}

impl ScratchFile {
    /// Takes `directory` for this process alone, and discards what an earlier one left.
    pub fn open(directory: &Path, lanes: &Lanes) -> io::Result<Self> {
        fs::create_dir_all(directory)?;
        // Emptied only once it is ours.
        let mut options = File::options();
        options.read(true).write(true).create(true).truncate(false).mode(0o600);
        let file = options.open(directory.join(FILE_NAME))?;
        file.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => io::Error::other("another node is using it"),
            TryLockError::Error(error) => error,
        })?;
        file.set_len(0)?;
        Ok(Self {
            directory: directory.into(),
            file: Arc::new(file),
            runtime: lanes.handle(Lane::Requests).clone(),
            operations: Arc::new(Semaphore::new(MAX_OPERATIONS)),
        })
    }

    fn off_thread<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&File) -> io::Result<T> + Send + 'static,
    ) -> BoxFuture<'static, io::Result<T>> {
        let (file, runtime) = (self.file.clone(), self.runtime.clone());
        let operations = self.operations.clone();
        Box::pin(async move {
            let permit = operations
                .try_acquire_owned()
                .map_err(|_| io::Error::other("the disk is too far behind"))?;
            let done = runtime.spawn_blocking(move || {
                let _permit = permit;
                operation(&file)
            });
            done.await?
        })
    }
}

impl Disk for ScratchFile {
    fn read(&self, offset: u64, len: usize) -> BoxFuture<'static, io::Result<Bytes>> {
        self.off_thread(move |file| {
            let mut bytes = vec![0; len];
            file.read_exact_at(&mut bytes, offset)?;
            Ok(bytes.into())
        })
    }

    fn write(&self, offset: u64, bytes: Bytes) -> BoxFuture<'static, io::Result<()>> {
        self.off_thread(move |file| file.write_all_at(&bytes, offset))
    }

    fn another(&self) -> BoxFuture<'static, io::Result<Arc<dyn Disk>>> {
        let first = self.clone();
        self.off_thread(move |_| {
            let file = Arc::new(tempfile::tempfile_in(&first.directory)?);
            Ok(Arc::new(Self { file, ..first }) as _)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_directory_serves_one_node_at_a_time_and_each_starts_empty() {
        let directory = tempfile::tempdir().unwrap();
        let open = || ScratchFile::open(directory.path(), &Lanes::shared());
        let first = open().unwrap();
        first.write(4096, Bytes::from("page")).await.unwrap();
        assert!(open().is_err());
        assert_eq!(first.read(4096, 4).await.unwrap(), "page");
        drop(first);
        assert!(open().unwrap().read(4096, 4).await.is_err());
    }
}
