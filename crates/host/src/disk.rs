//! The node's disk: scratch files, which are never synced. Only the cache's file and its catalog outlive the process.
//!
//! Any call to a file system may block for ever, even one that opens or closes a file. So all of
//! them are made on a few threads that do nothing else, and that nothing waits for at exit. They have
//! [descriptors of their own](crate::descriptors), so a file is of no use on any other thread. The one
//! exception is a second descriptor of the cache's file, for the [reads that cannot block](crate::resident).

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock, mpsc};
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use roost_node::world::{BoxFuture, Disk};
use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;

use crate::descriptors::leave_shared_descriptors;
use crate::resident::{Medium, Resident, is_in_memory};

const THREAD_NAME: &str = "disk";
const FILE_NAME: &str = "scratch";
const CATALOG_NAME: &str = "catalog-2";
/// The builds that wrote this one cached some pages unencrypted, so their file is not kept.
const EARLIER_CATALOG_NAME: &str = "catalog";
const MAX_THREADS: usize = 16;
/// Further operations fail at once, and their callers turn to the bucket.
const MAX_OPERATIONS: usize = 4096;
/// How long a node's start waits to hear whether its directory is usable.
const OPEN_LIMIT: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct ScratchFile(Arc<Inner>);

struct Inner {
    directory: Arc<Path>,
    /// How much of an earlier process's file may stay.
    kept_bytes: u64,
    /// Empty until the disk has let it be opened, which every operation tries.
    file: OnceLock<File>,
    /// Empty for good if the disk was not working at the start.
    resident: Arc<OnceLock<Resident>>,
    threads: Arc<Threads>,
}

impl ScratchFile {
    /// Takes `directory` for this process alone, and discards what an earlier one left beyond `kept_bytes`.
    ///
    /// It fails if the directory is the wrong one. A disk that is only hung, full or broken is no
    /// reason not to start.
    pub async fn open(directory: &Path, kept_bytes: u64) -> io::Result<Self> {
        let (directory, threads) = (directory.into(), Arc::new(Threads::new()?));
        let scratch = Self::of(directory, kept_bytes, OnceLock::new(), threads);
        let opened = timeout(OPEN_LIMIT, scratch.with_file(|file| Ok(Medium::prepare(file)))).await;
        match opened.unwrap_or_else(|late| Err(late.into())) {
            Ok(Some(medium)) => scratch.open_resident(medium)?,
            Ok(None) => {}
            Err(error) if is_operators_mistake(&error) => return Err(error),
            Err(error) => tracing::warn!(%error, "starting without the cache's disk"),
        }
        Ok(scratch)
    }

    fn of(
        directory: Arc<Path>,
        kept_bytes: u64,
        file: OnceLock<File>,
        threads: Arc<Threads>,
    ) -> Self {
        Self(Arc::new(Inner { directory, kept_bytes, file, resident: Arc::default(), threads }))
    }

    /// On a thread that has the process's descriptors, and that nothing waits for.
    fn open_resident(&self, medium: Medium) -> io::Result<()> {
        let (path, resident) = (self.0.directory.join(FILE_NAME), self.0.resident.clone());
        let open = move || _ = Resident::open(&path, medium).map(|opened| resident.set(opened));
        thread::Builder::new().spawn(open).map(drop)
    }

    /// For other work on the same disk. `operation` must close whatever it opens.
    pub fn run<T: Send + 'static>(
        &self,
        operation: impl Fn() -> io::Result<T> + Send + Sync + 'static,
    ) -> BoxFuture<'static, io::Result<T>> {
        self.0.threads.clone().run(operation)
    }

    fn with_file<T: Send + 'static>(
        &self,
        operation: impl Fn(&File) -> io::Result<T> + Send + Sync + 'static,
    ) -> BoxFuture<'static, io::Result<T>> {
        let inner = self.0.clone();
        self.run(move || operation(inner.file()?))
    }
}

fn is_operators_mistake(error: &io::Error) -> bool {
    use ErrorKind::{AlreadyExists, NotADirectory, NotFound, PermissionDenied, ResourceBusy};
    matches!(
        error.kind(),
        AlreadyExists | NotADirectory | NotFound | PermissionDenied | ResourceBusy
    )
}

impl Inner {
    fn file(&self) -> io::Result<&File> {
        if let Some(file) = self.file.get() {
            return Ok(file);
        }
        fs::create_dir_all(&self.directory)?;
        let path = self.directory.canonicalize()?.join(FILE_NAME);
        let file = match open_locked(&path) {
            // A process that ended with a thread stuck in the disk keeps its lock, and may yet write.
            Err(error) if error.kind() == ErrorKind::ResourceBusy && is_abandoned(&path) => {
                tracing::warn!("leaving the cache's file to a process that has not quite ended");
                fs::remove_file(&path)?;
                open_locked(&path)?
            }
            opened => opened?,
        };
        // Cut only once it is ours. The lock also lets only one of our own threads get this far.
        let earlier = self.directory.join(EARLIER_CATALOG_NAME);
        let is_kept = self.directory.join(CATALOG_NAME).exists() && !earlier.exists();
        file.set_len(file.metadata()?.len().min(if is_kept { self.kept_bytes } else { 0 }))?;
        fs::remove_file(earlier).ok();
        Ok(self.file.get_or_init(|| file))
    }
}

fn open_locked(path: &Path) -> io::Result<File> {
    let mut options = File::options();
    let file =
        options.read(true).write(true).create(true).truncate(false).mode(0o600).open(path)?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => {
            Err(io::Error::new(ErrorKind::ResourceBusy, "another node is using it"))
        }
        Err(TryLockError::Error(error)) => Err(error),
    }
}

/// Whether no running process is seen to have the file open. Linux shows no files for one whose main
/// thread has ended. Nor does it for one in another container, which is harmless: each keeps a file of its own.
fn is_abandoned(path: &Path) -> bool {
    let Ok(processes) = fs::read_dir("/proc") else { return false };
    let entries = |directory: PathBuf| {
        fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path())
    };
    let is_for_disk = |thread: &PathBuf| {
        fs::read_to_string(thread.join("comm")).is_ok_and(|name| name.trim_end() == THREAD_NAME)
    };
    let processes = processes.flatten().map(|entry| entry.path());
    !processes
        .filter(|process| entries(process.join("fd")).next().is_some())
        .flat_map(|process| entries(process.join("task")).filter(is_for_disk).chain([process]))
        .flat_map(|thread| entries(thread.join("fd")))
        .any(|file| fs::read_link(file).is_ok_and(|it| it == path))
}

impl Drop for Inner {
    fn drop(&mut self) {
        if let Some(file) = self.file.take() {
            self.threads.spawn(|| drop(file));
        }
    }
}

impl Disk for ScratchFile {
    fn read(&self, offset: u64, len: usize) -> BoxFuture<'static, io::Result<Bytes>> {
        self.with_file(move |file| {
            let mut bytes = vec![0; len];
            file.read_exact_at(&mut bytes, offset)?;
            Ok(bytes.into())
        })
    }

    fn read_now(&self, offset: u64, out: &mut [u8]) -> bool {
        self.0.resident.get().is_some_and(|resident| resident.read(offset, out))
    }

    fn write(&self, offset: u64, bytes: Bytes) -> BoxFuture<'static, io::Result<()>> {
        self.with_file(move |file| file.write_all_at(&bytes, offset))
    }

    fn free_bytes(&self) -> BoxFuture<'static, io::Result<u64>> {
        self.with_file(|file| {
            let status = rustix::fs::fstatvfs(file)?;
            Ok(if is_in_memory(file) { 0 } else { status.f_bavail.saturating_mul(status.f_frsize) })
        })
    }

    fn catalog(&self) -> BoxFuture<'static, io::Result<Bytes>> {
        let path = self.0.directory.join(CATALOG_NAME);
        self.with_file(move |_| Ok(fs::read(&path)?.into()))
    }

    /// A torn catalog is as good as none. A file that has been removed gets none, since no later process can open it.
    fn save_catalog(&self, bytes: Bytes) -> BoxFuture<'static, io::Result<()>> {
        let path = self.0.directory.join(CATALOG_NAME);
        self.with_file(move |file| match file.metadata()?.nlink() {
            0 => Ok(()),
            _ => fs::write(&path, &bytes),
        })
    }

    fn another(&self) -> BoxFuture<'static, io::Result<Arc<dyn Disk>>> {
        let (directory, threads) = (self.0.directory.clone(), self.0.threads.clone());
        self.with_file(move |_| {
            // The directory may be removed at any time.
            fs::create_dir_all(&directory)?;
            let file = tempfile::tempfile_in(&directory)?.into();
            Ok(Arc::new(Self::of(directory.clone(), 0, file, threads.clone())) as _)
        })
    }
}

/// Runs on a thread of the disk. What it returns runs on one that may wake tasks.
type Job = Box<dyn FnOnce() -> Ending + Send>;
type Ending = Box<dyn FnOnce() + Send>;

/// A pool of blocking threads. Those of the runtimes also look up names, so a disk that hung there would
/// take the bucket and the peers with it. They end when this has been dropped and they have run every job.
struct Threads {
    jobs: mpsc::Sender<Job>,
    operations: Arc<Semaphore>,
}

impl Threads {
    fn new() -> io::Result<Self> {
        let ((jobs, queued), (ended, endings)) =
            (mpsc::channel::<Job>(), mpsc::channel::<Ending>());
        let queued = Arc::new(Mutex::new(queued));
        let work = move || {
            for job in std::iter::from_fn(|| queued.lock().recv().ok()) {
                ended.send(job()).ok();
            }
        };
        let named = |name: &str| thread::Builder::new().name(name.into());
        named("disk-endings").spawn(move || {
            for ending in endings {
                ending();
                crate::solo::nudge();
            }
        })?;
        named(THREAD_NAME).spawn(move || {
            leave_shared_descriptors();
            for _ in 1..MAX_THREADS {
                // Fewer will do.
                named(THREAD_NAME).spawn(work.clone()).ok();
            }
            work();
        })?;
        Ok(Self { jobs, operations: Arc::new(Semaphore::new(MAX_OPERATIONS)) })
    }

    fn submit(&self, job: Job) {
        // Dropped here, a file would close another that has its number.
        self.jobs.send(job).unwrap_or_else(std::mem::forget);
    }

    fn spawn(&self, work: impl FnOnce() + Send + 'static) {
        self.submit(Box::new(|| {
            work();
            Box::new(|| ())
        }));
    }

    /// An operation whose caller has left by the time that its turn comes is skipped. The caller
    /// owns it until then, so the queue of a hung disk does not keep the bytes of old writes.
    fn run<T: Send + 'static>(
        self: Arc<Self>,
        operation: impl Fn() -> io::Result<T> + Send + Sync + 'static,
    ) -> BoxFuture<'static, io::Result<T>> {
        Box::pin(async move {
            let permit = self.operations.clone().try_acquire_owned();
            let permit = permit.map_err(|_| io::Error::other("the disk is too far behind"))?;
            let (finish, finished) = oneshot::channel();
            let operation = Arc::new(operation);
            let wanted = Arc::downgrade(&operation);
            self.submit(Box::new(move || {
                let operation = wanted.upgrade();
                let result = operation.as_ref().map(|operation| operation());
                // Dropping any of these may wake a task.
                Box::new(move || {
                    drop((operation, permit));
                    result.map(|result| finish.send(result));
                })
            }));
            finished.await.map_err(io::Error::other)?
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use futures::FutureExt;
    use tokio::runtime::Builder;

    use super::*;

    #[tokio::test]
    async fn a_directory_serves_one_node_at_a_time_and_starts_empty_without_a_catalog() {
        let directory = tempfile::tempdir().unwrap();
        let open = || ScratchFile::open(directory.path(), 1 << 20);
        let first = open().await.unwrap();
        first.write(4096, Bytes::from("page")).await.unwrap();
        assert!(open().await.is_err());
        assert_eq!(first.read(4096, 4).await.unwrap(), "page");
        drop(first);
        // The first is closed on its own threads, a moment later.
        let second = loop {
            if let Ok(second) = open().await {
                break second;
            }
        };
        assert!(second.read(4096, 4).await.is_err());
    }

    #[tokio::test]
    async fn a_file_with_a_catalog_is_kept_up_to_its_new_size() {
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join(FILE_NAME), "pages").unwrap();
        fs::write(directory.path().join(CATALOG_NAME), "catalog").unwrap();
        let disk = ScratchFile::open(directory.path(), 4).await.unwrap();
        assert_eq!(disk.catalog().await.unwrap(), "catalog");
        assert_eq!(disk.read(0, 4).await.unwrap(), "page");
        assert!(disk.read(0, 5).await.is_err());
    }

    #[tokio::test]
    async fn files_can_be_used_and_made_after_the_directory_is_removed() {
        let directory = tempfile::tempdir().unwrap();
        let disk = ScratchFile::open(directory.path(), 0).await.unwrap();
        disk.write(0, Bytes::from("page")).await.unwrap();
        fs::remove_dir_all(&directory).unwrap();
        disk.another().await.unwrap().write(0, Bytes::from("more")).await.unwrap();
        assert_eq!(disk.read(0, 4).await.unwrap(), "page");
        disk.save_catalog(Bytes::from("catalog")).await.unwrap();
        assert!(!directory.path().join(CATALOG_NAME).exists());
    }

    #[test]
    fn a_hung_disk_holds_up_no_name_look_up_and_skips_what_was_given_up() {
        let runtime = Builder::new_current_thread().max_blocking_threads(1).enable_all().build();
        runtime.unwrap().block_on(async {
            let directory = tempfile::tempdir().unwrap();
            let disk = ScratchFile::open(directory.path(), 0).await.unwrap();
            let recovered = Arc::new(OnceLock::new());
            let stuck = Arc::new(Barrier::new(MAX_THREADS + 1));
            for _ in 0..MAX_THREADS {
                let (recovered, stuck) = (recovered.clone(), stuck.clone());
                disk.0.threads.spawn(move || {
                    stuck.wait();
                    recovered.wait();
                });
            }
            stuck.wait();
            assert!(disk.write(0, Bytes::from("late")).now_or_never().is_none());

            assert!(tokio::net::lookup_host("localhost:1").await.is_ok());
            recovered.set(()).unwrap();
            let all_ended = disk.0.threads.operations.acquire_many(MAX_OPERATIONS as u32).await;
            drop(all_ended);
            assert_eq!(disk.read(0, 4).await.unwrap_err().kind(), ErrorKind::UnexpectedEof);
        });
    }
}
