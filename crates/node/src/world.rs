//! Everything outside a node. A server supplies the real things and the simulator its own, so
//! node code reads no clock, draws no random number and starts no task except through here.
//!
//! Any future here may be dropped at any time. That never undoes what was already sent.

mod registry;
mod waiters;

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
pub use futures::future::BoxFuture;
pub use roost_protocol::Instant;
use serde::{Deserialize, Serialize};

pub use self::registry::{KeyEntry, PublicKey, Registry};
pub use self::waiters::{Waiters, Waiting};

#[derive(Clone)]
pub struct World {
    pub host: Arc<dyn Host>,
    pub bucket: Arc<dyn Bucket>,
    pub network: Arc<dyn Network>,
    pub disk: Arc<dyn Disk>,
}

/// Runtimes have their own threads and their own bucket connections, so none can starve another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Runtime {
    /// The lease, the log and seals.
    Log,
    /// Requests, their SQL, and the wakes that they wait for.
    Requests,
    /// Checkpoints, packs and clean-up. Tasks here may compute for many milliseconds on end.
    Background,
}

pub trait Host: Send + Sync {
    /// A monotonic clock that counts suspended time.
    fn now(&self) -> Instant;
    /// The wall clock, since 1970. It may jump, so it decides nothing; it is for SQL and for people.
    fn wall_clock(&self) -> Duration;
    /// Times stretches of computation. It differs from the clock only in a simulation, whose clock
    /// stands still while code runs.
    fn stopwatch(&self) -> Duration {
        self.now().since_origin()
    }
    /// For how long the calling thread has had a processor, on a host that can take that away.
    fn thread_time(&self) -> Option<Duration> {
        None
    }
    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()>;
    /// A list for time limits that are far off, since a request sets several and meets none. Several times
    /// a second, the host wakes those whose times, since the clock's origin, have come.
    fn distant_timers(&self) -> Option<&Waiters<Duration>> {
        None
    }
    /// Lets the runtime's other tasks, and its I/O, have a turn.
    fn yield_now(&self) -> BoxFuture<'static, ()>;
    fn spawn(&self, runtime: Runtime, task: BoxFuture<'static, ()>);
    /// Runs SQL that may not yield for a long time. A real host gives it a thread of low priority.
    fn offload(&self, work: Box<dyn FnOnce() + Send>) {
        self.spawn(Runtime::Background, Box::pin(async move { work() }));
    }
    /// Unpredictable enough for keys.
    fn random(&self) -> u64;
    /// Says how long a commit usually waits for the bucket. A host that delays work, in order to do it
    /// in batches, keeps those delays small beside that.
    fn expect_commits_to_wait(&self, _time: Duration) {}
    /// Says that a step of a provisional transaction is passing. It waits for no bucket, and has its database's
    /// turn, so any delay limits how many such transactions can commit. The host adds none for a moment.
    fn hurry(&self) {}
    /// For people, and for placement by load. A host that cannot tell says zero.
    fn usage(&self) -> Usage {
        Usage::default()
    }
}

/// What the process has taken of its machine.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub cpu: Duration,
    pub resident_bytes: u64,
    pub request_threads: u32,
    /// The time for which those have had work, added up. Unlike `cpu` it includes waiting for a core,
    /// so it also shows when the machine gives the process less than it has threads for.
    pub request_threads_busy: Duration,
}

/// One attempt at each operation: an implementation never retries. Keys are relative to the fleet's prefix.
pub trait Bucket: Send + Sync {
    /// `None` if there is no such object. A range that passes the object's end is cut short.
    /// `progress` is advanced as the bytes arrive.
    ///
    /// With no range, a reply that begins as HTML, XML or JSON do is taken for a proxy's page. So an
    /// object that may begin with any bytes must be read by a range.
    fn download(
        &self,
        runtime: Runtime,
        key: &str,
        range: Option<Range<u64>>,
        progress: Progress,
    ) -> BoxFuture<'static, Result<Option<Object>, BucketError>>;

    /// The same, for a caller that does not follow the progress.
    fn get(
        &self,
        runtime: Runtime,
        key: &str,
        range: Option<Range<u64>>,
    ) -> BoxFuture<'static, Result<Option<Object>, BucketError>> {
        self.download(runtime, key, range, Progress::default())
    }

    fn put(
        &self,
        runtime: Runtime,
        key: &str,
        bytes: Bytes,
        when: Condition,
    ) -> BoxFuture<'static, Put>;

    /// The first `limit` objects under `prefix` (which ends in `/`) whose keys sort after `after`, in order.
    /// `progress` is advanced by one for each key that the store sends, in however many pages.
    fn list_objects(
        &self,
        runtime: Runtime,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
        progress: Progress,
    ) -> BoxFuture<'static, Result<Vec<Listed>, BucketError>>;

    /// The same, with only their keys.
    fn list_page(
        &self,
        runtime: Runtime,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> BoxFuture<'static, Result<Vec<String>, BucketError>> {
        let listing = self.list_objects(runtime, prefix, after, limit, Progress::default());
        Box::pin(async { listing.await.map(Listed::keys) })
    }

    /// All such keys. It is not for a prefix that may hold millions.
    fn list(
        &self,
        runtime: Runtime,
        prefix: &str,
        after: Option<&str>,
    ) -> BoxFuture<'static, Result<Vec<String>, BucketError>> {
        self.list_page(runtime, prefix, after, usize::MAX)
    }

    /// Has the store copy an object, so that its bytes pass through nothing on the way. It is false
    /// if the store refuses because the source has another version. Not every store can copy, one that
    /// can may ignore the version, and no reply is proof that it has copied.
    fn copy(
        &self,
        _: Runtime,
        _from: &str,
        _if_it_has: &Version,
        _to: &str,
    ) -> BoxFuture<'static, Result<bool, BucketError>> {
        Box::pin(async { Err(BucketError::Failed("the bucket cannot copy".into())) })
    }

    /// Whether the object has this version, as of some moment during the call. Only a reply that names the
    /// version counts, and it is asked for by a URL that no cache can have seen. Not every store allows that.
    fn has_version(
        &self,
        _: Runtime,
        _key: &str,
        _: &Version,
    ) -> BoxFuture<'static, Result<bool, BucketError>> {
        Box::pin(async { Err(BucketError::Failed("the bucket cannot check a version".into())) })
    }

    /// Whether the store counts a listing against its limit on reads. Most count it as a write.
    fn counts_listings_as_reads(&self) -> bool {
        false
    }

    /// False if every listing goes through all the keys under its prefix, whatever its `after` and its `limit`.
    fn lists_in_order(&self) -> bool {
        true
    }

    /// Whether the store may [drop the dots](roost_format::keys::dots) that end a key.
    fn may_drop_final_dots(&self) -> bool {
        false
    }

    /// For a while, gives each read a URL that no cache can have seen, if the store allows that.
    fn bypass_caches(&self) {}

    /// Succeeds if all the keys (at most 1,000) are gone, whether or not they were there.
    fn delete(
        &self,
        runtime: Runtime,
        keys: Vec<String>,
    ) -> BoxFuture<'static, Result<(), BucketError>>;
}

/// How many bytes of a download, or keys of a listing, have arrived. It tells a large object on a narrow link, which
/// should be waited for, from a request that has stalled, which should be sent again.
#[derive(Clone, Debug, Default)]
pub struct Progress(Arc<AtomicU64>);

impl Progress {
    /// The reply's head has arrived, which counts as one byte.
    pub fn begin(&self) {
        self.advance(1);
    }

    pub fn advance(&self, bytes: u64) {
        self.0.fetch_add(bytes, Ordering::Relaxed);
    }

    pub fn bytes(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

#[derive(Clone, Debug)]
pub struct Object {
    pub bytes: Bytes,
    pub version: Version,
    /// When it was written, since 1970, by the store's own clock and to the second. `None` if the store
    /// does not say, or if the object was not read from it.
    pub date: Option<Duration>,
}

impl Object {
    /// One that is known without a read, such as by having written it.
    pub fn undated(bytes: Bytes, version: Version) -> Self {
        Self { bytes, version, date: None }
    }

    /// What [`Bucket::get`] gives for this object and `range`.
    pub fn cut(&self, range: Option<Range<u64>>) -> Self {
        let Range { start, end } = range.unwrap_or(0..u64::MAX);
        let [start, end] = [start, end].map(|offset| offset.min(self.bytes.len() as u64) as usize);
        Self { bytes: self.bytes.slice(start..end), version: self.version.clone(), date: self.date }
    }
}

/// What a listing says of one object.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listed {
    pub key: String,
    pub size: u64,
    /// The same as [`Object::date`].
    pub date: Option<Duration>,
    /// The same as [`Object::version`]. Google's listings have none.
    pub version: Option<Version>,
}

impl Listed {
    pub fn of(key: &str, object: &Object) -> Self {
        let (size, version) = (object.bytes.len() as u64, Some(object.version.clone()));
        Self { key: key.to_owned(), size, date: object.date, version }
    }

    pub fn keys(listing: Vec<Self>) -> Vec<String> {
        listing.into_iter().map(|listed| listed.key).collect()
    }
}

/// Whatever the store wants back in a compare-and-swap: an ETag or a generation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version(pub String);

impl Version {
    /// One that differs in a digit, so that a store finds it well formed.
    pub fn another(&self) -> Self {
        let mut text = self.0.clone();
        let last = text.rfind(|it: char| it.is_ascii_alphanumeric());
        match last {
            Some(at) => {
                text.replace_range(at..=at, if text[at..].starts_with('0') { "1" } else { "0" })
            }
            None => text.push('0'),
        }
        Self(text)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Condition {
    Absent,
    Matches(Version),
}

impl Condition {
    pub fn of(found: Option<Object>) -> Self {
        found.map_or(Self::Absent, |found| Self::Matches(found.version))
    }

    pub fn holds_for(&self, found: Option<&Object>) -> bool {
        match self {
            Self::Absent => found.is_none(),
            Self::Matches(version) => found.is_some_and(|found| found.version == *version),
        }
    }
}

/// The four outcomes of a conditional write.
#[derive(Clone, Debug)]
pub enum Put {
    /// With the date on the reply, if it has one. A proxy may have put its own there.
    Won(Version, Option<Duration>),
    /// The condition did not hold, perhaps because an earlier copy of this same write had landed.
    Lost,
    /// Not applied, and it never will be: a 409, a 503, or no connection.
    TryAgain(BucketError),
    /// It may have been applied, or may be much later.
    Unknown(BucketError),
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum BucketError {
    #[error("the bucket asks us to slow down")]
    Throttled,
    /// It says nothing of any other key.
    #[error("the bucket asks us to write this key less often")]
    KeyThrottled,
    /// The node's own verdict. A [`Bucket`] need not give it.
    #[error("no answer in time")]
    TimedOut,
    #[error("{0}")]
    Failed(String),
}

/// Calls to other nodes. The far side hands each message to `Node::answer_peer`.
pub trait Network: Send + Sync {
    /// Called once, before [`Self::set_key`]. The network makes a key pair, returns the public half, and deals
    /// only with the peers that `registry` admits. One that no stranger can reach returns `None`.
    fn set_registry(&self, _registry: Arc<dyn Registry>) -> Option<PublicKey> {
        None
    }

    /// Called once, before any call, with a key that all the fleet's nodes share. A network that
    /// no stranger can reach has no use for it.
    fn set_key(&self, _key: &[u8; 32]) {}

    /// Delivers the message at most once. Has no time limit of its own once the message is sent.
    /// Dropping the call hangs up.
    fn call(&self, address: &str, message: Bytes) -> BoxFuture<'static, Result<Bytes, CallError>>;
}

/// The network keeps this for as long as it believes that a call's answer is awaited.
pub struct Line {
    _open: oneshot::Sender<Infallible>,
}

/// Ready once its [`Line`] has been dropped. It is a hint, and may come late or never.
pub type HangUp = oneshot::Receiver<Infallible>;

impl Line {
    pub fn open() -> (Self, HangUp) {
        let (open, hang_up) = oneshot::channel();
        (Self { _open: open }, hang_up)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum CallError {
    #[error("nothing listens at the peer's address")]
    Refused,
    /// The network never says this. It is what a node makes of the answer.
    #[error("another process of the fleet answers at the peer's address")]
    Replaced,
    #[error("the message was not sent")]
    NotSent,
    #[error("the connection broke, and the message may have arrived")]
    Broken,
}

/// One scratch file. It may hang, fail, fill up or return anything: its reader checks what it gets.
pub trait Disk: Send + Sync {
    fn read(&self, offset: u64, len: usize) -> BoxFuture<'static, std::io::Result<Bytes>>;
    /// Fills `out` and returns true, if that takes no waiting for a device.
    fn read_now(&self, offset: u64, out: &mut [u8]) -> bool;
    fn write(&self, offset: u64, bytes: Bytes) -> BoxFuture<'static, std::io::Result<()>>;
    /// How much more the file system could hold. Zero if that would take memory.
    fn free_bytes(&self) -> BoxFuture<'static, std::io::Result<u64>>;
    /// What was last saved beside the file, by any process. The file may have changed since.
    fn catalog(&self) -> BoxFuture<'static, std::io::Result<Bytes>>;
    fn save_catalog(&self, bytes: Bytes) -> BoxFuture<'static, std::io::Result<()>>;
    /// An empty file beside this one, which is gone once it is dropped or the process ends.
    fn another(&self) -> BoxFuture<'static, std::io::Result<Arc<dyn Disk>>>;
}
