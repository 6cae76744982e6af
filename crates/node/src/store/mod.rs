//! The bucket as the rest of the node uses it: one budget, one way to retry, and one way to write.

mod confirm;
mod layers;
mod pacer;
mod purpose;
mod trial;

use std::ops::Range;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use roost_breaks::broken;
use roost_format::Damage;
use roost_protocol::budget::Priority;
use roost_protocol::health::Wait;
use roost_protocol::latency::{Latency, SMALL_BYTES};
use tokio::sync::{Semaphore, SemaphorePermit};

pub(crate) use self::confirm::{Excerpt, Fingerprint, Witness};
pub(crate) use self::layers::LayerWritten;
use self::pacer::Pacer;
pub(crate) use self::purpose::Purpose;
pub(crate) use self::trial::Trial;
use self::trial::{Overdue, USUAL_BYTES};
use crate::config::Config;
use crate::observe::{Answer, Metrics, Trip, Verb};
use crate::request::Damaged;
use crate::tasks::Tasks;
use crate::world::{Bucket, BucketError, Condition, Instant, Lane, Object, Progress, Put, Version};

/// A write is taken to land within this long of being sent, or never. One that is later may leave
/// an object that nothing deletes, and does no other harm.
pub(crate) const LATE_WRITES: Duration = Duration::from_secs(360);

/// What every store gives in one reply to a listing.
pub(crate) const PAGE_KEYS: usize = 1000;

/// At most this many segments are sent in the time that a slow request takes.
const SEGMENTS_IN_FLIGHT: u32 = 12;
/// Copies of one request that may be in flight at once.
const MAX_COPIES: usize = 3;
/// Each request in flight is a connection, and on a narrow bucket takes as much as a segment does.
const MAX_CLAIM_REQUESTS: usize = 128;
/// The same for reads of a dead term's packs, which are large.
const MAX_ESTATE_REQUESTS: usize = 32;
/// A seal of a busy log makes about 150, and a node may be making several.
const MAX_SEAL_REQUESTS: usize = 128;
/// A failover's reads that have timed out go again this many at a time. So many may have shared a
/// narrow link that none got anywhere, and sent together again they would never end.
const MAX_RETRIED_READS: usize = 8;
/// On a bucket this slow, a request for a claim counts as two, and a read of a pack as four.
const SLOW_BUCKET: Duration = Duration::from_millis(450);
/// When more than this are slow at once, the trouble is not one that more copies would get round.
const MAX_HEDGES: u32 = 48;
/// A copy of a large transfer shares the link with the first, and slows it. So it counts as one
/// hedge for each this many bytes, and two of the largest never fit at once.
const HEDGE_BYTES: u64 = 256 << 10;
/// A download that gains fewer bytes than this while we wait is taken to have stalled.
const PROGRESS_BYTES: u64 = 16 << 10;
/// One that has begun is judged over no less than this. Stalls mostly come before the first byte, and
/// among the many reads of a seal on a narrow link, each gains little in a round trip.
const PROGRESS_WINDOW: Duration = Duration::from_secs(1);
/// While claims fill the bucket's limit a copy takes another's turn, so only a stall gets one.
const PATIENCE_WHEN_THROTTLED: u32 = 3;
/// Commits then give up a tenth of a second each, so that entities that are down come back seconds sooner.
const SEGMENT_GAP_WHEN_SWAMPED: Duration = Duration::from_millis(250);
const FIRST_PAUSE: Duration = Duration::from_millis(30);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// A seal waits for the unluckiest of hundreds of reads, and all of a term's claims wait for that.
const LONGEST_PAUSE_OF_FAILOVER_READS: Duration = Duration::from_millis(120);
/// When nobody is waiting, a slow request is given this much longer before it is sent again.
const UNHURRIED: Duration = Duration::from_millis(1500);
/// A request that makes no progress for this long is given up, and sent anew. A route that drops
/// packets for a moment can swallow every copy of a request, so this is how long a database may stay
/// down after the route has healed. It must leave time for a wake within the 20 s that P5 allows.
const ATTEMPT_LIMIT: Duration = Duration::from_secs(10);
/// An upload shows no progress until it ends, so it also has the time that it needs at this speed.
const SLOWEST_UPLOAD_BYTES_PER_S: f64 = 200e3;
/// Transfers are expected to be no faster than this, and slower if they have been lately.
const BYTES_PER_S: f64 = 4e6;
/// A whole failover waits for the last pack, so on a quick bucket that is expected to go this much faster.
const SEAL_HASTE: f64 = 8.0;
/// A seal waits for the slowest of its writes, so those up to this size are sent twice from the start.
const SENT_TWICE_BYTES: u64 = 4 << 20;
/// Deletes go in small batches, because the bucket counts each key.
const DELETE_BATCH_S: f64 = 0.25;
/// On the shortest budget deletes get one turn a second, and must still outrun what is written.
const MIN_DELETE_BATCH: usize = 4;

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
    estate_requests: Semaphore,
    seal_requests: Semaphore,
    retried_reads: Semaphore,
    hedges: Semaphore,
    overdue: Overdue,
    bytes_in_flight: AtomicU64,
    /// Of any object. A trial needs one that the store takes for well formed.
    some_version: OnceLock<Version>,
    witness: OnceLock<Witness>,
}

/// One operation's size, as the budget and the network see it.
#[derive(Clone, Copy)]
struct Cost<'a> {
    trip: Trip,
    pacer: &'a Pacer,
    requests: usize,
    bytes: u64,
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
            estate_requests: Semaphore::new(MAX_ESTATE_REQUESTS),
            seal_requests: Semaphore::new(MAX_SEAL_REQUESTS),
            retried_reads: Semaphore::new(MAX_RETRIED_READS),
            hedges: Semaphore::new(MAX_HEDGES as usize),
            overdue: Overdue::default(),
            bytes_in_flight: AtomicU64::new(0),
            some_version: OnceLock::new(),
            witness: OnceLock::new(),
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

    /// What one large transfer has been getting.
    pub fn bytes_per_s(&self) -> Option<f64> {
        self.latency.lock().bytes_per_s()
    }

    /// Whether its requests are slow for a reason that another node's would be too.
    pub fn is_busy(&self) -> bool {
        self.is_throttled() || self.bytes_in_flight() >= HEDGE_BYTES
    }

    pub fn is_throttled(&self) -> bool {
        self.writes.is_throttled() || self.reads.is_throttled()
    }

    pub async fn get(&self, why: Purpose, key: &str, range: Option<Range<u64>>) -> Option<Object> {
        let bytes = range.as_ref().map_or(0, |range| range.end - range.start);
        let cost = self.cost(Trip::For(why, Verb::Get), 1, bytes);
        let send = |progress| self.bucket.download(why.lane(), key, range.clone(), progress);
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
        self.persist(why, prefix, cost, |_| self.bucket.list(why.lane(), prefix, after)).await
    }

    /// At most [`PAGE_KEYS`]; fewer only at the end.
    pub async fn list_page(&self, why: Purpose, prefix: &str, after: Option<&str>) -> Vec<String> {
        let cost = self.cost(Trip::For(why, Verb::List), 1, 0);
        self.persist(why, prefix, cost, |_| {
            self.bucket.list_page(why.lane(), prefix, after, PAGE_KEYS)
        })
        .await
    }

    pub async fn delete(&self, why: Purpose, mut keys: &[String]) {
        while !keys.is_empty() {
            let most =
                ((self.writes.share() * DELETE_BATCH_S) as usize).clamp(MIN_DELETE_BATCH, 1000);
            let batch = keys.split_off(..most.min(keys.len())).expect("within the slice");
            let cost = self.cost(Trip::For(why, Verb::Delete), batch.len(), 0);
            self.persist(why, &batch[0], cost, |_| self.bucket.delete(why.lane(), batch.to_vec()))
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
            self.write_once(why.lane(), key, &bytes, &when, progress)
        };
        (self.persist(why, key, cost, send).await, copies.into_inner() > 1)
    }

    /// One attempt at a slot of our own log, where later segments make up for a failure.
    pub async fn write_segment(&self, key: &str, bytes: Bytes, when: Condition) -> Option<Written> {
        let cost = self.cost(Trip::Segment, 1, bytes.len() as u64);
        self.writes.spend(Priority::Segment, 1).await;
        let progress = Progress::default();
        let write = self.write_once(Lane::Log, key, &bytes, &when, progress.clone());
        self.attempt(Priority::Segment, cost, &progress, write).await.ok()
    }

    /// A refusal may be caused by an earlier copy of our own, so the object is read to tell.
    async fn write_once(
        &self,
        lane: Lane,
        key: &str,
        bytes: &Bytes,
        when: &Condition,
        progress: Progress,
    ) -> Result<Written, BucketError> {
        match self.bucket.put(lane, key, bytes.clone(), when.clone()).await {
            Put::Won(version) => Ok(Written::Won(version)),
            Put::TryAgain(_) if broken!(AConflictIsALoss) => Ok(Written::Lost(None)),
            Put::TryAgain(error) | Put::Unknown(error) => Err(error),
            Put::Lost => match self.bucket.download(lane, key, None, progress).await? {
                Some(found) if found.bytes == bytes => Ok(Written::Won(found.version)),
                found if when.holds_for(found.as_ref()) => {
                    Err(BucketError::Failed("refused, though the condition holds".into()))
                }
                found => Ok(Written::Lost(found)),
            },
        }
    }

    /// Sends a request again when it fails, and also when it makes no progress, without giving up on
    /// the first copy (a hedged request). A failover is ten round trips in a row, and one stall in
    /// any would be too many.
    async fn persist<T, F>(
        &self,
        why: Purpose,
        key: &str,
        cost: Cost<'_>,
        request: impl Fn(Progress) -> F,
    ) -> T
    where
        F: Future<Output = Result<T, BucketError>>,
    {
        let hurry = if why.lane() == Lane::Background { UNHURRIED } else { Duration::ZERO };
        let _room = self.wait_for_turn(why, cost).await;
        let is_pressed = why == Purpose::Seal && !self.is_slow();
        let bytes_per_s = BYTES_PER_S * if is_pressed { SEAL_HASTE } else { 1.0 };
        let transfer = self.latency.lock().transfer_time(cost.bytes, bytes_per_s);
        let mut slow = self.latency.lock().slow() + hurry + transfer;
        if why == Purpose::Claim && cost.pacer.is_throttled() {
            slow *= PATIENCE_WHEN_THROTTLED;
        }
        let progress = Progress::default();
        let send = || self.attempt(why.priority(), cost, &progress, request(progress.clone()));
        let mut copies: FuturesUnordered<_> = [send()].into_iter().collect();
        let is_read = cost.is_read();
        // A later copy of a write mostly finds that the slow one has landed, and needs a read as well.
        if is_pressed && !is_read && cost.bytes <= SENT_TWICE_BYTES && !self.writes.is_throttled() {
            cost.pacer.spend(Priority::Now, cost.requests).await;
            copies.push(send());
        }
        let (mut hedge, is_small) = (None, cost.hedges() == 1);
        let longest_pause = match why {
            Purpose::Lease | Purpose::Seal | Purpose::Estate if is_read => {
                LONGEST_PAUSE_OF_FAILOVER_READS
            }
            _ => LONGEST_PAUSE,
        };
        let (mut pause, since) = (FIRST_PAUSE, self.tasks.now());
        let (mut error, mut _overdue, mut _turn) = (None, None, None);
        loop {
            let patience = slow * copies.len() as u32;
            match self.while_moving(&progress, patience, copies.next()).await {
                Some(Some(Ok(answer))) => return answer,
                Some(failed) => {
                    error = failed.and_then(Result::err);
                    self.tasks.sleep_about(pause).await;
                    pause = (pause * 2).min(longest_pause);
                }
                None => {}
            }
            let wait = Wait { since, bytes: cost.bytes, has_failed: error.is_some() };
            let now = self.tasks.now();
            if self.is_overdue(wait) {
                _overdue =
                    Some(self.overdue.enter((why, cost.verb(), key), wait, error.as_ref(), now));
            }
            if is_read
                && matches!(why, Purpose::Seal | Purpose::Estate)
                && error.take_if(|it| matches!(it, BucketError::TimedOut)).is_some()
            {
                copies.clear();
                (hedge, _turn) = (None, None);
                _turn = self.retried_reads.acquire().await.ok();
            }
            if copies.is_empty() {
                // At the back of a line that is seconds long, each refusal would add the whole wait again.
                cost.pacer.spend_ahead(why.priority(), cost.requests).await;
                copies.push(send());
            } else if cost.is_queued(&progress) {
                // A copy would only lengthen the queue.
            } else if copies.len() < if is_small { MAX_COPIES } else { 2 } {
                hedge = hedge.or_else(|| self.hedges.try_acquire_many(cost.hedges()).ok());
                if hedge.is_some() || is_small && why.lane() == Lane::Log {
                    // It joins no line, or the first copy's answer could come and not be seen.
                    cost.pacer.spend(Priority::Now, cost.requests).await;
                    copies.push(send());
                }
            }
        }
    }

    /// `None` once `work` has gone for `limit` without progress.
    async fn while_moving<W: Future>(
        &self,
        progress: &Progress,
        limit: Duration,
        work: W,
    ) -> Option<W::Output> {
        let mut work = std::pin::pin!(work);
        loop {
            let before = progress.bytes();
            let (window, enough) =
                if before == 0 { (limit, 1) } else { (limit.max(PROGRESS_WINDOW), PROGRESS_BYTES) };
            let done = self.tasks.within(window, &mut work).await;
            if done.is_some() || progress.bytes() - before < enough {
                return done;
            }
        }
    }

    fn cost(&self, trip: Trip, requests: usize, bytes: u64) -> Cost<'_> {
        let is_read = matches!(trip, Trip::For(_, Verb::Get));
        Cost { trip, pacer: if is_read { &self.reads } else { &self.writes }, requests, bytes }
    }

    /// Waits for the budget, and then for room among the requests of its kind that are in flight.
    async fn wait_for_turn(&self, why: Purpose, cost: Cost<'_>) -> Option<SemaphorePermit<'_>> {
        let weight = |if_slow| if self.is_slow() { if_slow } else { 1 };
        if why == Purpose::Estate {
            let room = self.estate_requests.acquire_many(weight(4)).await.ok();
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

    async fn attempt<T>(
        &self,
        priority: Priority,
        cost: Cost<'_>,
        progress: &Progress,
        request: impl Future<Output = Result<T, BucketError>>,
    ) -> Result<T, BucketError> {
        self.bytes_in_flight.fetch_add(cost.likely_bytes(), Ordering::Relaxed);
        let mut timing = Timing {
            store: self,
            cost,
            progress,
            sent: self.tasks.now(),
            answer: Answer::Abandoned,
        };
        let limit = ATTEMPT_LIMIT + cost.longest_upload();
        let mut request = std::pin::pin!(request);
        let mut result = self.while_moving(progress, limit, &mut request).await;
        if result.is_none() && cost.is_queued(progress) {
            result = self.while_moving(progress, limit * 2, request).await;
        }
        let result = result.ok_or(BucketError::TimedOut)?;
        timing.answer = match &result {
            Ok(_) => Answer::Answered,
            Err(BucketError::Throttled) => {
                cost.pacer.handle_throttled(priority);
                Answer::Throttled
            }
            Err(error) => {
                tracing::debug!(%error, "a bucket request failed");
                Answer::Failed
            }
        };
        result
    }
}

/// Reports a request's time when dropped, so that one that a hedge overtook still counts as slow.
struct Timing<'a> {
    store: &'a Store,
    cost: Cost<'a>,
    progress: &'a Progress,
    sent: Instant,
    answer: Answer,
}

impl Drop for Timing<'_> {
    fn drop(&mut self) {
        let Self { store, cost, progress, sent, answer } = *self;
        let took = store.tasks.now() - sent;
        store.bytes_in_flight.fetch_sub(cost.likely_bytes(), Ordering::Relaxed);
        store.metrics.count_trip(cost.trip, cost.requests, answer, took);
        let is_refused = matches!(answer, Answer::Throttled | Answer::Failed);
        // A transfer that never ended says nothing of the link's speed.
        let bytes = cost.bytes.max(progress.bytes());
        if !is_refused && (bytes <= SMALL_BYTES || matches!(answer, Answer::Answered)) {
            store.latency.lock().handle_sample(bytes, took);
        }
    }
}

impl Cost<'_> {
    /// How many hedges a second copy counts as.
    fn hedges(&self) -> u32 {
        1 + (self.bytes / HEDGE_BYTES).min(u64::from(MAX_HEDGES / 2)) as u32
    }

    fn verb(&self) -> Verb {
        match self.trip {
            Trip::For(_, verb) => verb,
            Trip::Segment => Verb::Put,
        }
    }

    fn is_read(&self) -> bool {
        self.verb() == Verb::Get
    }

    /// A seal reads a hundred segments at once. One whose reply has begun and then pauses is waiting
    /// behind the others. Should it really be lost, a second sealer steps in.
    fn is_queued(&self, progress: &Progress) -> bool {
        matches!(self.trip, Trip::For(Purpose::Seal, Verb::Get)) && progress.bytes() > 0
    }

    fn likely_bytes(&self) -> u64 {
        if self.is_read() && self.bytes == 0 { USUAL_BYTES } else { self.bytes }
    }

    fn longest_upload(&self) -> Duration {
        let sent = if self.is_read() { 0 } else { self.bytes };
        Duration::from_secs_f64(sent as f64 / SLOWEST_UPLOAD_BYTES_PER_S)
    }
}
