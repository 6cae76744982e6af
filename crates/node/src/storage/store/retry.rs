//! Seeing one request through: retries with backoff, hedged copies, and limits on time that go by
//! progress and not by the clock alone.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use roost_protocol::budget::Priority;
use roost_protocol::health::Wait;
use roost_protocol::latency::SMALL_BYTES;

use super::Store;
use super::pacer::Pacer;
use super::trial::USUAL_BYTES;
use crate::runtime::metrics::{Answer, Trip, Verb};
use crate::runtime::purpose::Purpose;
use crate::world::{BucketError, Instant, Progress, Runtime};

/// Copies of one request that may be in flight at once.
const MAX_COPIES: usize = 3;
/// A failover's reads that have timed out go again this many at a time. So many may have shared a
/// narrow link that none got anywhere, and sent together again they would never end.
pub(super) const MAX_RETRIED_READS: usize = 8;
/// When more than this are slow at once, the trouble is not one that more copies would get round.
pub(super) const MAX_HEDGES: u32 = 48;
/// A copy of a large transfer shares the link with the first, and slows it. So it counts as one
/// hedge for each this many bytes, and two of the largest never fit at once.
pub(super) const HEDGE_BYTES: u64 = 256 << 10;
/// A download that gains fewer bytes than this while we wait is taken to have stalled.
const PROGRESS_BYTES: u64 = 16 << 10;
/// One that has begun is judged over no less than this. Stalls mostly come before the first byte, and
/// among the many reads of a seal on a narrow link, each gains little in a round trip.
const PROGRESS_WINDOW: Duration = Duration::from_secs(1);
/// While claims fill the bucket's limit a copy takes another's turn, so only a stall gets one.
const PATIENCE_WHEN_THROTTLED: u32 = 3;
pub(super) const FIRST_PAUSE: Duration = Duration::from_millis(30);
pub(super) const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// A seal waits for the unluckiest of hundreds of reads, and all of a term's claims wait for that.
const LONGEST_PAUSE_OF_FAILOVER_READS: Duration = Duration::from_millis(120);
/// When nobody is waiting, a slow request is given this much longer before it is sent again.
const UNHURRIED: Duration = Duration::from_millis(1500);
/// A request that makes no progress for this long is given up, and sent anew. A route that drops
/// packets for a moment can swallow every copy of a request, so this is how long a database may stay
/// down after the route has healed. It must leave time for a wake within the 20 s that P5 allows.
const ATTEMPT_LIMIT: Duration = Duration::from_secs(10);
/// An upload shows no progress until it ends, so it also has the time that it needs at this speed.
/// That time doubles whenever it runs out. With a fixed limit, uploads that share a link too narrow
/// for them would all be started over for ever.
const SLOWEST_UPLOAD_BYTES_PER_S: f64 = 200e3;
const MAX_DOUBLINGS: u32 = 4;
/// Transfers are expected to be no faster than this, and slower if they have been lately.
pub(super) const BYTES_PER_S: f64 = 4e6;
/// A whole failover waits for the last pack, so on a quick bucket that is expected to go this much faster.
const SEAL_HASTE: f64 = 8.0;
/// A seal waits for the slowest of its writes, so those up to this size are sent twice from the start.
const SENT_TWICE_BYTES: u64 = 4 << 20;

/// One operation's size, as the budget and the network see it.
#[derive(Clone, Copy)]
pub(super) struct Cost<'a> {
    pub trip: Trip,
    pub pacer: &'a Pacer,
    pub requests: usize,
    pub bytes: u64,
    /// How many earlier attempts have run out of time.
    pub timeouts: u32,
}

impl Store {
    /// Sends a request again when it fails, and also when it makes no progress, without giving up on
    /// the first copy (a hedged request). A failover is ten round trips in a row, and one stall in
    /// any would be too many.
    pub(super) async fn persist<T, F>(
        &self,
        why: Purpose,
        key: &str,
        mut cost: Cost<'_>,
        request: impl Fn(Progress) -> F,
    ) -> T
    where
        F: Future<Output = Result<T, BucketError>>,
    {
        let _room = self.wait_for_turn(why, cost).await;
        let is_pressed = why == Purpose::Seal && !self.is_slow() && !self.link().is_congested();
        let slow = self.time_before_a_copy(why, cost, is_pressed);
        let progress = Progress::default();
        let send = |cost| self.attempt(why.priority(), cost, &progress, request(progress.clone()));
        let mut copies: FuturesUnordered<_> = [send(cost)].into_iter().collect();
        let is_read = cost.is_read();
        // A later copy of a write mostly finds that the slow one has landed, and needs a read as well.
        if is_pressed && !is_read && cost.bytes <= SENT_TWICE_BYTES && !self.writes.is_throttled() {
            cost.pacer.spend(Priority::Now, cost.requests).await;
            copies.push(send(cost));
        }
        let (mut hedge, is_small) = (None, cost.hedges() == 1);
        let longest_pause = match why {
            Purpose::Lease | Purpose::Seal | Purpose::Recovery if is_read => {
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
                    cost.timeouts += u32::from(matches!(error, Some(BucketError::TimedOut)));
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
                && matches!(why, Purpose::Seal | Purpose::Recovery)
                && error.take_if(|it| matches!(it, BucketError::TimedOut)).is_some()
            {
                copies.clear();
                (hedge, _turn) = (None, None);
                _turn = self.retried_reads.acquire().await.ok();
            }
            if copies.is_empty() {
                // At the back of a line that is seconds long, each refusal would add the whole wait again.
                cost.pacer.spend_ahead(why.priority(), cost.requests).await;
                copies.push(send(cost));
            } else if cost.is_queued(&progress) {
                // A copy would only lengthen the queue.
            } else if copies.len() < if is_small { MAX_COPIES } else { 2 } {
                hedge = hedge.or_else(|| self.hedges.try_acquire_many(cost.hedges()).ok());
                if hedge.is_some() || is_small && why.runtime() == Runtime::Log {
                    // It joins no line, or the first copy's answer could come and not be seen.
                    cost.pacer.spend(Priority::Now, cost.requests).await;
                    copies.push(send(cost));
                }
            }
        }
    }

    fn time_before_a_copy(&self, why: Purpose, cost: Cost<'_>, is_pressed: bool) -> Duration {
        let hurry = if why.runtime() == Runtime::Background { UNHURRIED } else { Duration::ZERO };
        let bytes_per_s = BYTES_PER_S * if is_pressed { SEAL_HASTE } else { 1.0 };
        let is_crowded = why == Purpose::Claim && cost.pacer.is_throttled();
        let latency = self.latency.lock();
        let slow = latency.slow() + hurry + latency.transfer_time(cost.bytes, bytes_per_s);
        slow * if is_crowded { PATIENCE_WHEN_THROTTLED } else { 1 }
    }

    /// The counts of bytes in flight that a request belongs in.
    fn in_flight(&self, cost: Cost<'_>) -> impl Iterator<Item = &AtomicU64> {
        let is_a_seals = matches!(cost.trip, Trip::For(Purpose::Seal, _));
        [&self.bytes_in_flight].into_iter().chain(is_a_seals.then_some(&self.seal_bytes_in_flight))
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

    pub(super) async fn attempt<T>(
        &self,
        priority: Priority,
        cost: Cost<'_>,
        progress: &Progress,
        request: impl Future<Output = Result<T, BucketError>>,
    ) -> Result<T, BucketError> {
        for bytes in self.in_flight(cost) {
            bytes.fetch_add(cost.likely_bytes(), Ordering::Relaxed);
        }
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
        for bytes in store.in_flight(cost) {
            bytes.fetch_sub(cost.likely_bytes(), Ordering::Relaxed);
        }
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
        let at_first = Duration::from_secs_f64(sent as f64 / SLOWEST_UPLOAD_BYTES_PER_S);
        at_first * (1 << self.timeouts.min(MAX_DOUBLINGS))
    }
}
