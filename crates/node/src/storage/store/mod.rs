//! The bucket as the rest of the node uses it: one budget, one way to retry, and one way to write.

mod confirm;
mod layers;
mod pacer;
mod retry;
mod trial;

use std::ops::Range;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use roost_breaks::broken;
use roost_format::{Damage, is_intact};
use roost_protocol::budget::Priority;
use roost_protocol::latency::Latency;
use tokio::sync::{Semaphore, SemaphorePermit};

pub(crate) use self::confirm::{Excerpt, Fingerprint, Witness};
pub(crate) use self::layers::LayerWritten;
use self::pacer::Pacer;
use self::retry::{Cost, HEDGE_BYTES, MAX_HEDGES, MAX_RETRIED_READS};
use self::trial::Overdue;
pub(crate) use self::trial::Trial;
use crate::config::Config;
use crate::request::Damaged;
use crate::runtime::metrics::{Metrics, Trip, Verb};
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::Tasks;
use crate::world::{
    Bucket, BucketError, Condition, Instant, Object, Progress, Put, Runtime, Version,
};

/// A write is taken to land within this long of being sent, or never. One that is later may leave
/// an object that nothing deletes, and does no other harm.
pub(crate) const LATE_WRITES: Duration = Duration::from_secs(360);

/// What every store gives in one reply to a listing.
pub(crate) const PAGE_KEYS: usize = 1000;

/// At most this many segments are sent in the time that a slow request takes.
const SEGMENTS_IN_FLIGHT: u32 = 12;
/// Each request in flight is a connection, and on a narrow bucket takes as much as a segment does.
const MAX_CLAIM_REQUESTS: usize = 128;
/// The same for reads of a dead term's packs, which are large.
const MAX_RECOVERY_REQUESTS: usize = 32;
/// A seal of a busy log makes about 150, and a node may be making several.
const MAX_SEAL_REQUESTS: usize = 128;
/// On a bucket this slow, a request for a claim counts as two, and a read of a pack as four.
const SLOW_BUCKET: Duration = Duration::from_millis(450);
/// Commits then give up a tenth of a second each, so that databases that are down come back seconds sooner.
const SEGMENT_GAP_WHEN_SWAMPED: Duration = Duration::from_millis(250);
/// Deletes go in small batches, because the bucket counts each key.
const DELETE_BATCH_S: f64 = 0.25;
/// On the shortest budget deletes get one turn a second, and must still outrun what is written.
const MIN_DELETE_BATCH: usize = 4;

const DAMAGE_LOGGED_EVERY: Duration = Duration::from_millis(100);

/// How a conditional write ended, once all doubt is gone.
pub(crate) enum Written {
    Won(Version),
    /// Something else is there now, and no copy of the write can land any more. One may have
    /// landed before and been replaced.
    Lost(Option<Object>),
}

/// Every operation is tried until it has an answer. A caller that cannot wait drops it.
pub(crate) struct Store {
    bucket: Arc<dyn Bucket>,
    tasks: Tasks,
    pub writes: Pacer,
    pub reads: Pacer,
    metrics: Arc<Metrics>,
    latency: Mutex<Latency>,
    claim_requests: Semaphore,
    recovery_requests: Semaphore,
    seal_requests: Semaphore,
    retried_reads: Semaphore,
    hedges: Semaphore,
    overdue: Overdue,
    bytes_in_flight: AtomicU64,
    seal_bytes_in_flight: AtomicU64,
    /// Of any object. A trial needs one that the store takes for well formed.
    some_version: OnceLock<Version>,
    witness: OnceLock<Witness>,
    damage_logged: Mutex<Option<Instant>>,
}

impl Store {
    pub fn new(
        bucket: Arc<dyn Bucket>,
        tasks: Tasks,
        metrics: Arc<Metrics>,
        config: &Config,
    ) -> Self {
        Self {
            bucket,
            writes: Pacer::new(config.bucket_writes_per_s, tasks.clone()),
            reads: Pacer::new(config.bucket_reads_per_s, tasks.clone()),
            tasks,
            metrics,
            latency: Mutex::default(),
            claim_requests: Semaphore::new(MAX_CLAIM_REQUESTS),
            recovery_requests: Semaphore::new(MAX_RECOVERY_REQUESTS),
            seal_requests: Semaphore::new(MAX_SEAL_REQUESTS),
            retried_reads: Semaphore::new(MAX_RETRIED_READS),
            hedges: Semaphore::new(MAX_HEDGES as usize),
            overdue: Overdue::default(),
            bytes_in_flight: AtomicU64::new(0),
            seal_bytes_in_flight: AtomicU64::new(0),
            some_version: OnceLock::new(),
            witness: OnceLock::new(),
            damage_logged: Mutex::default(),
        }
    }

    /// Every request for a damaged database comes here, so not each of them is logged.
    pub fn report_damage(&self, damaged: &impl std::fmt::Display, consequence: &str) {
        self.metrics.damage.inc();
        let (now, mut logged) = (self.tasks.now(), self.damage_logged.lock());
        if logged.is_none_or(|logged| now - logged >= DAMAGE_LOGGED_EVERY) {
            *logged = Some(now);
            tracing::error!(%damaged, "{consequence}");
        }
    }

    /// Takes this node's share of the limits, from the terms that are open and being sealed.
    pub fn share_among(&self, open: usize, being_sealed: usize) {
        self.writes.share_among(open, being_sealed);
        self.reads.share_among(open, being_sealed);
    }

    /// The time between segments. On a slow bucket, a fast pace would add many bytes and little speed.
    pub fn segment_gap(&self) -> Duration {
        let gap = self.writes.segment_gap().max(self.latency.lock().slow() / SEGMENTS_IN_FLIGHT);
        if self.is_swamped() { gap.max(SEGMENT_GAP_WHEN_SWAMPED) } else { gap }
    }

    fn is_swamped(&self) -> bool {
        self.writes.claims_waiting() > 0 && self.has_long_line() && self.is_throttled()
    }

    /// The claims in line will need over a second of our writes.
    pub fn has_long_line(&self) -> bool {
        (self.writes.claims_waiting() + self.reads.claims_waiting()) as f64
            > self.writes.full_share()
    }

    pub fn is_slow(&self) -> bool {
        self.latency.lock().slow() > SLOW_BUCKET
    }

    /// How the bucket has been doing lately.
    pub fn link(&self) -> Latency {
        *self.latency.lock()
    }

    /// Whether this node's seals are slow for a reason that another node's would be too.
    pub fn is_busy_sealing(&self) -> bool {
        let in_flight = self.seal_bytes_in_flight.load(Ordering::Relaxed);
        // The size of a read is not known beforehand, so on a full link even a few may take long.
        self.is_throttled()
            || in_flight >= HEDGE_BYTES
            || in_flight > 0 && self.link().is_congested()
    }

    pub fn is_throttled(&self) -> bool {
        self.writes.is_throttled() || self.reads.is_throttled()
    }

    pub async fn get(&self, why: Purpose, key: &str, range: Option<Range<u64>>) -> Option<Object> {
        let bytes = range.as_ref().map_or(0, |range| range.end - range.start);
        let cost = self.cost(Trip::For(why, Verb::Get), 1, bytes);
        let send = |progress| self.bucket.download(why.runtime(), key, range.clone(), progress);
        let found = self.persist(why, key, cost, send).await;
        found.inspect(|found| _ = self.some_version.get_or_init(|| found.version.clone()))
    }

    /// Part of an object that some record says is there. If it fails a check, [`Self::read_range`]
    /// tells whether that is damage.
    pub async fn range(
        &self,
        why: Purpose,
        key: &str,
        range: Range<u64>,
    ) -> Result<Bytes, Damaged> {
        let found = self.get(why, key, Some(range)).await;
        found.map(|object| object.bytes).ok_or_else(|| Damaged::at(key)(Damage::Missing))
    }

    pub async fn list(&self, why: Purpose, prefix: &str, after: Option<&str>) -> Vec<String> {
        let cost = self.cost(Trip::For(why, Verb::List), 1, 0);
        self.persist(why, prefix, cost, |_| self.bucket.list(why.runtime(), prefix, after)).await
    }

    /// At most [`PAGE_KEYS`]; fewer only at the end.
    pub async fn list_page(&self, why: Purpose, prefix: &str, after: Option<&str>) -> Vec<String> {
        let cost = self.cost(Trip::For(why, Verb::List), 1, 0);
        self.persist(why, prefix, cost, |_| {
            self.bucket.list_page(why.runtime(), prefix, after, PAGE_KEYS)
        })
        .await
    }

    pub async fn delete(&self, why: Purpose, mut keys: &[String]) {
        while !keys.is_empty() {
            let most =
                ((self.writes.share() * DELETE_BATCH_S) as usize).clamp(MIN_DELETE_BATCH, 1000);
            let batch = keys.split_off(..most.min(keys.len())).expect("within the slice");
            let cost = self.cost(Trip::For(why, Verb::Delete), batch.len(), 0);
            self.persist(why, &batch[0], cost, |_| {
                self.bucket.delete(why.runtime(), batch.to_vec())
            })
            .await;
        }
    }

    /// The conditional write.
    ///
    /// A write whose outcome is unknown may land much later, so it is never given up and never
    /// changed: the same bytes are sent until one copy wins or the condition is gone for good.
    pub async fn write(&self, why: Purpose, key: &str, bytes: Bytes, when: Condition) -> Written {
        self.write_noting_copies(why, key, bytes, when).await.0
    }

    /// The same, and also whether it was sent more than once. If so, a copy of a create may yet
    /// bring the object back after its deletion.
    pub async fn write_noting_copies(
        &self,
        why: Purpose,
        key: &str,
        bytes: Bytes,
        when: Condition,
    ) -> (Written, bool) {
        let cost = self.cost(Trip::For(why, Verb::Put), 1, bytes.len() as u64);
        let copies = AtomicUsize::new(0);
        let send = |progress| {
            copies.fetch_add(1, Ordering::Relaxed);
            self.write_once(why.runtime(), key, &bytes, &when, progress)
        };
        let written = match self.persist(why, key, cost, send).await {
            Written::Lost(Some(found)) if is_intact(&bytes) && !is_intact(&found.bytes) => {
                Box::pin(self.confirm_loss(why, key, &bytes)).await
            }
            written => written,
        };
        (written, copies.into_inner() > 1)
    }

    /// One attempt at a slot of our own log, where later segments make up for a failure.
    pub async fn write_segment(&self, key: &str, bytes: Bytes, when: Condition) -> Option<Written> {
        let cost = self.cost(Trip::Segment, 1, bytes.len() as u64);
        self.writes.spend(Priority::Segment, 1).await;
        let progress = Progress::default();
        let write = self.write_once(Runtime::Log, key, &bytes, &when, progress.clone());
        self.attempt(Priority::Segment, cost, &progress, write).await.ok()
    }

    /// A refusal may be caused by an earlier copy of our own, so the object is read to tell.
    async fn write_once(
        &self,
        runtime: Runtime,
        key: &str,
        bytes: &Bytes,
        when: &Condition,
        progress: Progress,
    ) -> Result<Written, BucketError> {
        match self.bucket.put(runtime, key, bytes.clone(), when.clone()).await {
            Put::Won(version) => Ok(Written::Won(version)),
            Put::TryAgain(_) if broken!(AConflictIsALoss) => Ok(Written::Lost(None)),
            Put::TryAgain(error) | Put::Unknown(error) => Err(error),
            Put::Lost => match self.bucket.download(runtime, key, None, progress).await? {
                Some(found) if found.bytes == bytes => Ok(Written::Won(found.version)),
                found if when.holds_for(found.as_ref()) => {
                    Err(BucketError::Failed("refused, though the condition holds".into()))
                }
                found => Ok(Written::Lost(found)),
            },
        }
    }

    fn cost(&self, trip: Trip, requests: usize, bytes: u64) -> Cost<'_> {
        let is_read = matches!(trip, Trip::For(_, Verb::Get));
        let pacer = if is_read { &self.reads } else { &self.writes };
        Cost { trip, pacer, requests, bytes, timeouts: 0 }
    }

    /// Waits for the budget, and then for room among the requests of its kind that are in flight.
    async fn wait_for_turn(&self, why: Purpose, cost: Cost<'_>) -> Option<SemaphorePermit<'_>> {
        let weight = |if_slow| if self.is_slow() { if_slow } else { 1 };
        if why == Purpose::Recovery {
            let room = self.recovery_requests.acquire_many(weight(4)).await.ok();
            cost.pacer.spend_ahead(why.priority(), cost.requests).await;
            return room;
        }
        self.writes.expect_claims(self.reads.claims_waiting());
        cost.pacer.spend(why.priority(), cost.requests).await;
        match why {
            Purpose::Claim => self.claim_requests.acquire_many(weight(2)).await.ok(),
            Purpose::Seal => self.seal_requests.acquire().await.ok(),
            _ => None,
        }
    }
}
