//! The bucket, for commands that go to it themselves.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use roost_format::{Damage, DatabaseName, keys};
use roost_host::probe::{ProbeError, persist};
use roost_host::verdict;
use roost_host::{CloudBucket, Handles, Location, store_address};
use roost_node::world::{
    BoxFuture, Bucket, BucketError, Condition, Listed, Object, Progress, Put, Runtime,
};
use roost_node::{Address, Failure, Inspector, StoredState};
use roost_tools::backup::{Generation, View, is_unrestored_backup};
use tokio::time::{Instant, sleep};

use crate::backup::explain_reading;
use crate::error::{Error, Exit, Result};
use crate::output::Output;
use crate::unless_interrupted;

/// A command ends when a request has met nothing but failures for this long.
const FIRST_PATIENCE: Duration = Duration::from_secs(5);
/// Once the bucket has answered at all, it is not a matter of a wrong name or key.
const PATIENCE: Duration = Duration::from_secs(60);
/// One request that gets neither an answer nor an error, while others do, may be crawling over a narrow link.
const SILENT_PATIENCE: Duration = Duration::from_secs(1800);

#[derive(clap::Args)]
pub struct Place {
    /// The fleet's bucket: s3://NAME[/PREFIX], gs://... or az://...
    #[arg(long, env = "ROOST_BUCKET", value_name = "URL")]
    pub bucket: Location,
    /// The store's address, if it is not the cloud's own
    #[arg(long, env = "ROOST_ENDPOINT", value_name = "URL", value_parser = endpoint)]
    pub endpoint: Option<String>,
}

/// For commands that ask a node unless told otherwise.
#[derive(clap::Args)]
#[command(next_help_heading = "Without a fleet")]
pub struct Direct {
    // Gains an answer with no node running. Its speed was not measured against a node's. Off
    // because it needs the bucket's credentials, where a node needs only a token. Turn it on when
    // the fleet is down. See journal/reading-without-a-node.md.
    /// Read this bucket, and ask no node. ROOST_BUCKET does not imply it
    #[arg(long, value_name = "URL")]
    bucket: Option<Location>,
    /// The store's address, if it is not the cloud's own
    #[arg(long, env = "ROOST_ENDPOINT", value_name = "URL", value_parser = endpoint)]
    endpoint: Option<String>,
    #[command(flatten)]
    reading: Reading,
}

/// How to read a bucket that may be a backup.
#[derive(Clone, Copy, clap::Args)]
pub struct Reading {
    /// If the bucket is a backup, read this generation of it [default: the latest]
    #[arg(long, value_name = "N", requires = "bucket")]
    pub(crate) generation: Option<u64>,
    #[command(flatten)]
    pub(crate) pace: Pace,
}

#[derive(Clone, Copy, clap::Args)]
pub struct Pace {
    /// The most that is asked of the bucket. A running fleet has that much less
    #[arg(long, env = "ROOST_REQUESTS_PER_S", value_name = "N", default_value_t = 1000, value_parser = clap::value_parser!(u32).range(10..))]
    pub(crate) requests_per_s: u32,
}

impl Pace {
    pub(crate) fn inspector(self, bucket: Arc<dyn Bucket>) -> Inspector {
        Inspector::new(Arc::new(Handles::shared()), bucket, self.requests_per_s.into())
    }
}

const UNSETTLED: &str = "The database has an owner, so a write that got a 504 may still land. To settle it, ask a node.";

/// Adds that to the `result` of a command that has read the database from the bucket.
pub(crate) fn say_unsettled(result: &mut serde_json::Value, output: Output) {
    result["settled"] = false.into();
    output.note(UNSETTLED);
}

/// For a name that stands for no database in this `state`, which is `None` if it has never been used.
pub(crate) fn no_database(name: &DatabaseName, state: Option<StoredState>) -> Error {
    let error = Error::from(Failure::no_database(name));
    match state.is_none_or(|it| it.is_settled()) {
        true => error,
        false => Error {
            message: format!("{}. {UNSETTLED}", error.message.trim_end_matches('.')),
            ..error
        },
    }
}

impl Direct {
    pub fn chosen(self) -> Option<(Place, Reading)> {
        Some((Place { bucket: self.bucket?, endpoint: self.endpoint }, self.reading))
    }
}

impl Place {
    pub fn address(&self) -> Address {
        let store = store_address(&self.bucket, self.endpoint.as_deref());
        Address { location: self.bucket.to_string(), store }
    }

    pub(crate) fn open(&self, may_write: bool) -> Result<Arc<Watched>> {
        Ok(Watched::new(self.connect()?, self.bucket.clone(), may_write))
    }

    pub(crate) fn connect(&self) -> Result<CloudBucket> {
        CloudBucket::new(self.bucket.clone(), self.endpoint.as_deref(), Handles::shared())
            .map_err(|error| unusable(&self.bucket, &error.to_string()))
    }

    /// Reads this prefix's `fleet`, and fails if any reply from `store` so far shows that it loses data with its
    /// defaults. A reply that says "no such key" may not show it.
    pub(crate) async fn require_safe_defaults(&self, store: &CloudBucket) -> Result<()> {
        let bucket = Watched::new(store.clone(), self.bucket.clone(), false);
        let read = async {
            let answer = persist(|| bucket.get(Runtime::Requests, keys::FLEET, None)).await;
            answer.map_err(|error| unusable(&self.bucket, &error.to_string()))
        };
        bucket.unless_failing(read).await?;
        self.refuse_unsafe_default(store)
    }

    /// Fails unless `store` keeps conditional writes atomic. The first run on this prefix tests that.
    pub(crate) async fn require_verdict(&self, store: &CloudBucket) -> Result<()> {
        let bucket = Watched::new(store.clone(), self.bucket.clone(), true);
        let check = async {
            let found = verdict::read(&*bucket).await?;
            if found.is_none() {
                // A backup will refuse a stranger's prefix, and must leave nothing there.
                let keys = persist(|| bucket.list_page(Runtime::Requests, "", None, 1)).await?;
                let fleet = persist(|| bucket.get(Runtime::Requests, keys::FLEET, None)).await?;
                if fleet.is_none() && keys.iter().any(|key| !key.starts_with("probes/")) {
                    return Ok(());
                }
            }
            verdict::require_pass(&*bucket, found).await
        };
        let explain = |why| match why {
            ProbeError::Unusable(_) => unusable(&self.bucket, &why.to_string()),
            _ => Error::new(Exit::UnfitBucket, format!("cannot use {}: {why}", self.bucket)),
        };
        bucket.unless_failing(async { Box::pin(check).await.map_err(explain) }).await
    }

    /// Fails if any reply from `store` so far shows that it loses data with its defaults.
    pub(crate) fn refuse_unsafe_default(&self, store: &CloudBucket) -> Result<()> {
        store.unsafe_default().map(ProbeError::UnsafeByDefault).map_or(Ok(()), |why| {
            Err(Error::new(Exit::UnfitBucket, format!("cannot use {}: {why}", self.bucket)))
        })
    }

    /// Gives `work` an inspector of the fleet here, or of one generation if this is a backup.
    pub(crate) async fn read<T>(
        &self,
        Reading { generation, pace }: Reading,
        work: impl AsyncFnOnce(&Inspector) -> Result<T>,
    ) -> Result<T> {
        let bucket = self.open(false)?;
        let mut inspector = pace.inspector(bucket.clone());
        let read = async {
            if generation.is_none() && !is_unrestored_backup(&inspector).await {
                return work(&inspector).await;
            }
            let opened = Generation::open(&inspector, generation).await;
            let view = View::new(opened.map_err(|why| explain_reading(why, self))?, bucket.clone());
            inspector = pace.inspector(Arc::new(view.clone()));
            tokio::select! {
                result = work(&inspector) => result,
                why = view.until_stopped() => Err(explain_reading(why, self)),
            }
        };
        let ended = bucket.unless_failing(Box::pin(read)).await;
        ended.map_err(|error| Error { message: inspector.respell(&error.message), ..error })
    }

    pub(crate) async fn inspect<T>(
        &self,
        reading: Reading,
        work: impl AsyncFnOnce(&Inspector) -> Result<T>,
    ) -> Result<T> {
        let checked = async |inspector: &Inspector| {
            let Err(damaged) = inspector.check_fleet_record().await else {
                return work(inspector).await;
            };
            if damaged.damage == Damage::TwoLayouts {
                return Err(damaged.into());
            }
            // Only a sound `fleet` proves that a name with no record is unused. A damaged one may have marked an
            // unfinished backup, and whatever removed it may have removed records too.
            let doubt =
                |it: Error| if it.exit == Exit::NoSuchDatabase { damaged.into() } else { it };
            work(inspector).await.map_err(doubt)
        };
        self.read(reading, checked).await
    }

    /// Fails unless the records here can tell which databases exist. Other damage to `fleet` does not
    /// stop a command that finds databases, since it may be what its user needs to save the data.
    pub(crate) async fn require_fleet(&self, inspector: &Inspector) -> Result<()> {
        match inspector.check_fleet().await {
            Ok(false) => Err(self.no_fleet()),
            Err(damaged) if damaged.damage.is_of_version() => Err(damaged.into()),
            Err(_) if inspector.names(None).await.names.is_empty() => {
                Ok(inspector.check_fleet_record().await.map(drop)?)
            }
            Ok(true) | Err(_) => Ok(()),
        }
    }

    pub(crate) fn require_apart_from(&self, other: &Self) -> Result<()> {
        if self.endpoint != other.endpoint || !self.bucket.overlaps(&other.bucket) {
            return Ok(());
        }
        let advice = "Choose a prefix beside the fleet's, or another bucket";
        Err(Error::new(
            Exit::Usage,
            format!("{} and {} overlap. {advice}", other.bucket, self.bucket),
        ))
    }

    pub(crate) fn no_fleet(&self) -> Error {
        Error::failed(format!(
            "no fleet has ever run in {}; check the name and the prefix",
            self.bucket
        ))
    }
}

/// A node waits for its bucket for ever. A person should be told what is wrong.
pub struct Watched {
    inner: Box<dyn Bucket>,
    location: Location,
    may_write: bool,
    health: Arc<Mutex<Health>>,
    /// Those that were sent, and are not known to have been refused.
    writes: Arc<AtomicUsize>,
}

#[derive(Default)]
struct Health {
    has_answered: bool,
    /// How many attempts have failed for some other reason than throttling.
    failures: usize,
    /// When the first request was sent that no answer has followed.
    waiting_since: Option<Instant>,
    last_error: Option<BucketError>,
    /// The requests that have had no answer yet, each with the time of its first attempt.
    unanswered: BTreeMap<Request, Instant>,
    /// Why one of those has been given up, although others are answered.
    stuck: Option<String>,
}

/// A verb, and a key or a prefix.
type Request = (&'static str, String);

impl Health {
    /// A wrong name or key fails every attempt. A sound bucket may throttle the first, or lose its reply and then stall.
    fn seems_misconfigured(&self) -> bool {
        !self.has_answered && self.failures > 1
    }

    /// Gives up if `request` was first sent longer than `patience` ago.
    fn note_attempt(&mut self, request: &Request, patience: Duration, why: &dyn Display) {
        let since = self.unanswered.entry(request.clone()).or_insert_with(Instant::now);
        if since.elapsed() > patience {
            self.stuck = Some(format!("every {} of `{}` fails: {why}", request.0, request.1));
        }
    }

    fn note_outcome(&mut self, request: &Request, error: Option<&BucketError>) {
        self.last_error = error.cloned();
        self.failures += usize::from(matches!(error, Some(BucketError::Failed(_))));
        if let Some(error) = error {
            return self.note_attempt(request, PATIENCE, error);
        }
        (self.has_answered, self.waiting_since) = (true, None);
        self.unanswered.remove(request);
    }
}

impl Watched {
    pub fn new(inner: impl Bucket + 'static, location: Location, may_write: bool) -> Arc<Self> {
        let (inner, health, writes) = (Box::new(inner), Arc::default(), Arc::default());
        Arc::new(Self { inner, location, may_write, health, writes })
    }

    pub async fn unless_failing<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            result = unless_interrupted(work) => result,
            why = self.failure() => Err(unusable(&self.location, &why)),
        }
    }

    /// The same, for work that writes. If the bucket fails after a write was sent, the outcome is in `doubt`.
    pub async fn change<T>(&self, doubt: &str, work: impl Future<Output = Result<T>>) -> Result<T> {
        self.unless_failing(work).await.map_err(|error| {
            if error.exit != Exit::Unavailable || !self.may_have_written() {
                return error;
            }
            let message = format!("{doubt}, so run this again: {}", error.message);
            Error::new(Exit::OutcomeUnknown, message)
        })
    }

    pub fn has_answered(&self) -> bool {
        self.health.lock().has_answered
    }

    pub fn may_have_written(&self) -> bool {
        self.writes.load(Relaxed) > 0
    }

    async fn failure(&self) -> String {
        loop {
            sleep(FIRST_PATIENCE / 20).await;
            let health = self.health.lock();
            if let Some(why) = &health.stuck {
                return why.clone();
            }
            let patience = if health.seems_misconfigured() { FIRST_PATIENCE } else { PATIENCE };
            if health.waiting_since.is_some_and(|since| since.elapsed() > patience) {
                return health
                    .last_error
                    .as_ref()
                    .map_or("it does not answer".into(), ToString::to_string);
            }
        }
    }

    fn watch<T: 'static>(
        &self,
        (verb, key): (&'static str, &str),
        attempt: BoxFuture<'static, T>,
        error_in: fn(&T) -> Option<&BucketError>,
    ) -> BoxFuture<'static, T> {
        let health = self.health.clone();
        health.lock().waiting_since.get_or_insert_with(Instant::now);
        let request = (verb, key.to_owned());
        health.lock().note_attempt(&request, SILENT_PATIENCE, &"it is not answered");
        attempt
            .inspect(move |outcome| health.lock().note_outcome(&request, error_in(outcome)))
            .boxed()
    }
}

type Answer<T> = BoxFuture<'static, std::result::Result<T, BucketError>>;

impl Bucket for Watched {
    fn download(
        &self,
        runtime: Runtime,
        key: &str,
        range: Option<Range<u64>>,
        progress: Progress,
    ) -> Answer<Option<Object>> {
        self.watch(("read", key), self.inner.download(runtime, key, range, progress), |got| {
            got.as_ref().err()
        })
    }

    fn put(
        &self,
        runtime: Runtime,
        key: &str,
        bytes: Bytes,
        when: Condition,
    ) -> BoxFuture<'static, Put> {
        assert!(self.may_write, "this command only reads");
        let writes = self.writes.clone();
        writes.fetch_add(1, Relaxed);
        let put = self.inner.put(runtime, key, bytes, when).inspect(move |put| {
            if let Put::TryAgain(_) = put {
                writes.fetch_sub(1, Relaxed);
            }
        });
        self.watch(("write", key), put.boxed(), |put| match put {
            Put::TryAgain(error) | Put::Unknown(error) => Some(error),
            Put::Won(..) | Put::Lost => None,
        })
    }

    fn list_objects(
        &self,
        runtime: Runtime,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
        progress: Progress,
    ) -> Answer<Vec<Listed>> {
        let mut listing = self.inner.list_objects(runtime, prefix, after, limit, progress.clone());
        let health = self.health.clone();
        // Each page of a long listing is an answer.
        let watched = async move {
            loop {
                let before = progress.bytes();
                match tokio::time::timeout(FIRST_PATIENCE, &mut listing).await {
                    Ok(listed) => return listed,
                    Err(_) if progress.bytes() == before => {}
                    Err(_) => health.lock().waiting_since = Some(Instant::now()),
                }
            }
        };
        self.watch(("listing", prefix), watched.boxed(), |keys| keys.as_ref().err())
    }

    fn counts_listings_as_reads(&self) -> bool {
        self.inner.counts_listings_as_reads()
    }

    fn lists_in_order(&self) -> bool {
        self.inner.lists_in_order()
    }

    fn may_drop_final_dots(&self) -> bool {
        self.inner.may_drop_final_dots()
    }

    fn bypass_caches(&self) {
        self.inner.bypass_caches();
    }

    fn delete(&self, runtime: Runtime, keys: Vec<String>) -> Answer<()> {
        assert!(self.may_write, "this command only reads");
        let first = keys.first().cloned().unwrap_or_default();
        self.watch(("deletion", &first), self.inner.delete(runtime, keys), |done| {
            done.as_ref().err()
        })
    }
}

fn unusable(bucket: &Location, why: &str) -> Error {
    let advice = "Check its name, --endpoint, and the credentials in the environment";
    Error::new(Exit::Unavailable, format!("cannot use the bucket {bucket}: {why}. {advice}."))
}

pub fn endpoint(text: &str) -> std::result::Result<String, &'static str> {
    let is_url = text.starts_with("http://") || text.starts_with("https://");
    is_url.then(|| text.to_owned()).ok_or("it must start with http:// or https://")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_throttling_nor_one_lost_reply_passes_for_a_wrong_setting() {
        let (mut health, request) = (Health::default(), ("read", "fleet".into()));
        let failed = BucketError::Failed("the connection was closed".into());
        for error in [&BucketError::Throttled, &BucketError::Throttled, &failed] {
            health.note_outcome(&request, Some(error));
            assert!(!health.seems_misconfigured());
        }
        health.note_outcome(&request, Some(&failed));
        assert!(health.seems_misconfigured());
    }
}
