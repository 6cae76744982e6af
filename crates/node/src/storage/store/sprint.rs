//! The requests that are overdue, and harmless ones like them, by which a node compares itself
//! with a peer. [`roost_protocol::health`] says why.

use std::collections::BTreeMap;
use std::iter::{once, repeat_n};
use std::ops::Range;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::{join_all, ready};
use futures::stream::{self, FuturesUnordered};
use parking_lot::Mutex;
use roost_format::{Cell, DatabaseName, TermId, bundle, keys};
use roost_protocol::health::{
    CUT_SPRINT_BYTES, MAX_BACKLOG_BYTES, MAX_SPRINT_BYTES, SPRINT_REPEATS, Wait,
};
use roost_protocol::scheduler::bucket::Priority;
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;

use super::retry::Cost;
use super::{Fingerprint, Store};
use crate::runtime::metrics::{Trip, Verb};
use crate::runtime::purpose::Purpose;
use crate::world::{BucketError, Condition, Instant, Progress, Put, Runtime};

/// For each verb. When the bucket fails, every request does.
const LOGGED_EVERY: Duration = Duration::from_secs(10);
/// Of a record, or a segment. The size of a whole object is not known until it has been read.
const USUAL_BYTES: u64 = 16 << 10;
/// A larger upload is sent again only once it has failed.
const COPIED_BYTES: u64 = 64 << 10;

/// A request that changes nothing, and travels as an overdue one does: same verb, prefix and size.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Sprint {
    is_write: bool,
    key: String,
    bytes: u64,
    /// For a read whose replies were garbled. It is not enough that the sprint gets one.
    expected: Option<Expected>,
    /// Whether [`SPRINT_REPEATS`] small requests follow it.
    is_repeated: bool,
    /// The overdue request ended in an error, which no queue explains. A peer need not know.
    #[serde(skip)]
    pub has_failed: bool,
}

/// After how long one of a sprint's requests is overdue, for the node and for its peer alike.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct TimeLimit {
    pub round_trip: Duration,
    /// For all of the sprint's bytes.
    pub transfer: Duration,
}

impl TimeLimit {
    pub fn total(self) -> Duration {
        self.round_trip.saturating_add(self.transfer)
    }

    /// A read that finds a small object is owed no time for the bytes that a large one would have had.
    fn for_part(self, moved: u64, of: u64) -> Duration {
        let share = (moved as f64 / of.max(1) as f64).min(1.0);
        Self { transfer: self.transfer.mul_f64(share), ..self }.total()
    }
}

/// One side of a race.
pub(crate) struct Sprinter {
    limit: TimeLimit,
    /// How often a request that is overdue is sent again, and how far apart.
    retries: (u32, Duration),
    /// Cancelled when a request is first overdue.
    pub is_overdue: CancellationToken,
    has_landed: AtomicBool,
    tries: AtomicU32,
    was_throttled: AtomicBool,
    /// Otherwise the small requests only look for losses, and one that is throttled was not lost.
    must_land_all: bool,
}

impl Sprinter {
    pub fn new(limit: TimeLimit, retries: (u32, Duration)) -> Self {
        let (is_overdue, has_landed, tries, was_throttled) = Default::default();
        Self { limit, retries, is_overdue, has_landed, tries, was_throttled, must_land_all: false }
    }

    /// For the peer. If a bucket throttles everyone, one lucky request must not beat a node that `was_throttled`.
    pub fn against(self, was_throttled: bool) -> Self {
        Self { must_land_all: was_throttled, ..self }
    }

    /// Whether the sprint's first request was.
    pub fn was_throttled(&self) -> bool {
        self.was_throttled.load(Ordering::Relaxed)
    }

    /// Whether the sprint's first request has.
    pub fn has_landed(&self) -> bool {
        self.has_landed.load(Ordering::Relaxed)
    }

    /// The requests that it has sent, with their copies.
    pub fn tries(&self) -> u32 {
        self.tries.load(Ordering::Relaxed)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Expected {
    /// The whole object, which may have changed since, passes its own checksums.
    Intact,
    /// This part of an object that never changes is as a peer has read it.
    Part(Range<u64>, Fingerprint),
    /// It is no read, but a listing. `aa27ec44` cannot decode this, and so does not race.
    Listing,
}

impl Expected {
    fn is_met_by(&self, bytes: &Bytes) -> bool {
        match self {
            Self::Intact => roost_format::is_intact(bytes) || bundle::check(bytes).is_ok(),
            Self::Part(_, peers) => *peers == Fingerprint::of(Some(bytes)),
            Self::Listing => false,
        }
    }
}

impl Sprint {
    fn once(is_write: bool, key: &str, bytes: u64) -> Self {
        let key = key.to_owned();
        Self { is_write, key, bytes, expected: None, is_repeated: false, has_failed: false }
    }

    fn after(self, error: Option<&BucketError>) -> Self {
        Self { has_failed: matches!(error, Some(BucketError::Failed(_))), ..self }
    }

    fn of_write(key: &str, wait: Wait) -> Self {
        Self { is_repeated: true, ..Self::once(true, key, wait.bytes.min(CUT_SPRINT_BYTES)) }
    }

    /// Like a wake's read, its claim, and a segment of `term`'s log.
    pub fn of_every_commit(term: TermId) -> Vec<Self> {
        let record = keys::database(&"trial".parse().expect("a valid name"));
        let requests = [(false, record.clone()), (true, record), (true, keys::cell(term, Cell(0)))];
        requests.map(|(is_write, key)| Self::once(is_write, &key, USUAL_BYTES)).into()
    }

    fn of_read(key: &str, wait: Wait) -> Self {
        let bytes =
            if wait.bytes == 0 { CUT_SPRINT_BYTES } else { wait.bytes.min(CUT_SPRINT_BYTES) };
        Self { is_repeated: true, ..Self::once(false, key, bytes) }
    }

    /// Always of the members, since in some stores even the first key of a directory costs a listing of all.
    fn of_listing() -> Self {
        Self { expected: Some(Expected::Listing), ..Self::once(false, keys::FLEET, 0) }
    }

    pub fn upload_bytes(&self) -> u64 {
        if self.is_write { self.bytes } else { 0 }
    }

    /// A write of this size, beside the same key.
    pub fn with_upload(&self, bytes: u64) -> Self {
        Self::once(true, &self.key, bytes)
    }

    fn range(&self) -> Option<Range<u64>> {
        match &self.expected {
            None => Some(0..self.bytes),
            Some(Expected::Intact | Expected::Listing) => None,
            Some(Expected::Part(range, _)) => Some(range.clone()),
        }
    }

    fn is_valid(&self) -> bool {
        let is_plain = |part: &str| DatabaseName::try_from(part.to_owned()).is_ok();
        self.bytes <= MAX_SPRINT_BYTES && self.key.split('/').all(is_plain)
    }
}

#[derive(Default)]
pub(super) struct Overdue(Mutex<Entries>);

#[derive(Default)]
struct Entries {
    next_id: u64,
    /// With no sprint for a request that no database is waiting for.
    requests: BTreeMap<u64, (Verb, Wait, Option<Sprint>)>,
    /// When the latest upload of [`CUT_SPRINT_BYTES`] passed. It has measured the link's speed.
    cut_sprint_landed: Option<Instant>,
    logged: BTreeMap<Verb, Instant>,
    /// The log sends a new segment where others would retry, so its latest error is kept here.
    segment_error: Option<BucketError>,
}

/// Lists a request as overdue until it is dropped.
pub(super) struct Entry<'a>(&'a Overdue, u64);

impl Entry<'_> {
    pub fn expect(&self, expected: Expected) {
        if let Some((_, _, Some(sprint))) = self.0.0.lock().requests.get_mut(&self.1) {
            sprint.expected = Some(expected);
        }
    }
}

impl Drop for Entry<'_> {
    fn drop(&mut self) {
        self.0.0.lock().requests.remove(&self.1);
    }
}

impl Overdue {
    pub fn note_failed_segment(&self, error: BucketError) {
        self.0.lock().segment_error = Some(error);
    }

    /// Also logs it, unless another of its verb has been logged lately.
    pub fn enter(
        &self,
        (why, verb, key): (Purpose<'_>, Verb, &str),
        wait: Wait,
        error: Option<&BucketError>,
        now: Instant,
    ) -> Entry<'_> {
        let sprint = match verb {
            _ if why == Purpose::Cleanup => None,
            Verb::Get => Some(Sprint::of_read(key, wait)),
            Verb::Put => Some(Sprint::of_write(key, wait)),
            Verb::List if why != Purpose::Lease => Some(Sprint::of_listing()),
            Verb::List | Verb::Delete => None,
        };
        self.log((verb, key), wait, error, now);
        let entries = &mut *self.0.lock();
        entries.next_id += 1;
        entries.requests.insert(entries.next_id, (verb, wait, sprint.map(|it| it.after(error))));
        Entry(self, entries.next_id)
    }

    fn log(
        &self,
        (verb, key): (Verb, &str),
        wait: Wait,
        error: Option<&BucketError>,
        now: Instant,
    ) {
        let entries = &mut *self.0.lock();
        if entries.logged.get(&verb).is_none_or(|&logged| now - logged >= LOGGED_EVERY) {
            entries.logged.insert(verb, now);
            let error = error.map_or("no answer".into(), BucketError::to_string);
            let (waited_ms, others) =
                ((now - wait.since).as_millis() as u64, entries.requests.len());
            tracing::warn!(
                ?verb,
                key,
                error,
                waited_ms,
                others,
                "a request to the bucket is overdue"
            );
        }
    }
}

impl Store {
    /// One for each overdue request that a database may be waiting for, with the start of its wait.
    pub fn sprints(&self) -> Vec<(Instant, Sprint)> {
        let entries = self.overdue.0.lock();
        let sprints = entries.requests.values().filter_map(|(_, wait, sprint)| {
            Some((wait.since, self.sized_for(*wait, sprint.clone()?, entries.cut_sprint_landed)))
        });
        sprints.collect()
    }

    /// Gives a write's sprint its full size, if a cut one has passed since the write began, and the write
    /// is overdue even at the speed that this showed.
    fn sized_for(&self, wait: Wait, sprint: Sprint, cut_sprint_landed: Option<Instant>) -> Sprint {
        if sprint.is_write && cut_sprint_landed > Some(wait.since) && self.is_overdue(wait) {
            return Sprint { bytes: wait.bytes.min(MAX_SPRINT_BYTES), ..sprint };
        }
        sprint
    }

    /// The sprint for the log's oldest wait, if that is overdue. It is logged as any other request is.
    pub fn sprint_of_log(&self, key: &str, wait: Wait) -> Option<Sprint> {
        self.is_overdue(wait).then(|| {
            let error = self.overdue.0.lock().segment_error.clone().filter(|_| wait.has_failed);
            self.overdue.log((Verb::Put, key), wait, error.as_ref(), self.tasks.now());
            let cut_sprint_landed = self.overdue.0.lock().cut_sprint_landed;
            self.sized_for(
                wait,
                Sprint::of_write(key, wait).after(error.as_ref()),
                cut_sprint_landed,
            )
        })
    }

    pub fn bytes_in_flight(&self) -> u64 {
        self.in_flight.link.lock().all_bytes_in_flight()
    }

    pub fn is_link_full(&self) -> bool {
        self.in_flight.link.lock().is_full()
    }

    pub fn last_write_on_time(&self) -> Instant {
        self.in_flight.link.lock().last_on_time()
    }

    pub fn is_failing_to_delete(&self) -> bool {
        self.overdue.0.lock().requests.values().any(|(verb, ..)| *verb == Verb::Delete)
    }

    pub fn is_overdue(&self, wait: Wait) -> bool {
        wait.is_overdue(self.tasks.now(), self.transfer_time(wait.bytes))
    }

    /// By the speed that this node's transfers have had lately.
    pub fn transfer_time(&self, bytes: u64) -> Duration {
        self.in_flight.link.lock().transfer_time(bytes)
    }

    pub fn measured_time(&self, bytes: u64) -> Duration {
        self.in_flight.link.lock().measured_time(bytes)
    }

    pub fn time_limit(&self, sprint: &Sprint, round_trip: Duration) -> TimeLimit {
        TimeLimit { round_trip, transfer: self.transfer_time(sprint.bytes) }
    }

    /// Returns how long the store took to answer all of its requests, or `None` if the sprinter gave up.
    pub async fn run_sprint(&self, sprint: &Sprint, sprinter: &Sprinter) -> Option<Duration> {
        let began = self.tasks.now();
        let has_landed = |answer: Result<u64, BucketError>| {
            sprinter.was_throttled.fetch_or(is_throttled(&answer), Ordering::Relaxed);
            answer.ok()
        };
        self.land(sprint, sprinter, has_landed).await?;
        sprinter.has_landed.store(true, Ordering::Relaxed);
        if sprint.upload_bytes() == CUT_SPRINT_BYTES {
            self.overdue.0.lock().cut_sprint_landed = Some(self.tasks.now());
        }
        let small = Sprint::once(sprint.is_write, &sprint.key, sprint.bytes.min(USUAL_BYTES));
        let is_answer = |answer: Result<u64, BucketError>| {
            if is_throttled(&answer) && !sprinter.must_land_all { Some(0) } else { answer.ok() }
        };
        let repeats = if sprint.is_repeated { SPRINT_REPEATS } else { 0 };
        let repeats = join_all((0..repeats).map(|_| self.land(&small, sprinter, is_answer))).await;
        repeats.iter().all(Option::is_some).then(|| self.tasks.now() - began)
    }

    /// Sends the sprint's first request until an answer `counts`.
    async fn land(
        &self,
        sprint: &Sprint,
        sprinter: &Sprinter,
        counts: impl Fn(Result<u64, BucketError>) -> Option<u64>,
    ) -> Option<()> {
        let (began, progress) = (self.tasks.now(), Progress::default());
        let ((retries, gap), upload) = (sprinter.retries, sprint.upload_bytes());
        // On a bucket that is narrow for all, megabytes that ran on would starve the write that they stand for.
        let retries = if upload > MAX_BACKLOG_BYTES { 0 } else { retries };
        let mut copies = FuturesUnordered::new();
        // A read gets the time for its bytes only once they have begun to come.
        let limit = sprinter.limit;
        let first = if sprint.is_write { limit.total() } else { limit.round_trip };
        for wait in once(first).chain(repeat_n(gap, retries as usize)) {
            // A copy of a request whose bytes may be crawling would only slow it.
            let is_light = upload <= COPIED_BYTES && self.transfer_time(upload) < gap;
            if copies.is_empty() || is_light && progress.bytes() == 0 {
                sprinter.tries.fetch_add(1, Ordering::Relaxed);
                copies.push(self.send_once(sprint, &progress, sprinter.limit));
            }
            let mut landings =
                copies.by_ref().filter_map(|answer| ready(counts(answer))).chain(stream::pending());
            let mut moved = self.tasks.within(wait, landings.next()).await.flatten();
            if moved.is_none() && progress.bytes() > 0 {
                let left = began + limit.total() - self.tasks.now();
                moved = self.tasks.within(left, landings.next()).await.flatten();
            }
            // After a pause of the process, the answer and the timer are ready together.
            if moved.is_none_or(|it| {
                self.tasks.now() - began > sprinter.limit.for_part(it, sprint.bytes)
            }) {
                sprinter.is_overdue.cancel();
            }
            if moved.is_some() {
                return Some(());
            }
        }
        None
    }

    /// Returns the number of bytes that were moved. It runs on the log's runtime, which no load can hold up.
    async fn send_once(
        &self,
        sprint: &Sprint,
        progress: &Progress,
        limit: TimeLimit,
    ) -> Result<u64, BucketError> {
        let Some(version) = self.some_version.get().filter(|_| sprint.is_valid()) else {
            return Err(BucketError::Failed("the sprint cannot be run".into()));
        };
        let is_listing = matches!(sprint.expected, Some(Expected::Listing));
        let request = async {
            if is_listing {
                let (bucket, progress) = (&self.bucket.raw, Progress::default());
                return bucket
                    .list_objects(Runtime::Log, keys::MEMBERS, None, 1, progress)
                    .await
                    .map(|_| 0);
            }
            if !sprint.is_write {
                let read = self.bucket.download(
                    Runtime::Log,
                    &sprint.key,
                    sprint.range(),
                    progress.clone(),
                );
                let found = read.await?;
                return match found.as_ref().zip(sprint.expected.as_ref()) {
                    Some((found, expected)) if !expected.is_met_by(&found.bytes) => {
                        Err(BucketError::Failed("the reply is garbled".into()))
                    }
                    _ => Ok(found.map_or(0, |found| found.bytes.len() as u64)),
                };
            }
            // A swap of an object that does not exist: the store takes the bytes, and then refuses.
            let (key, when) =
                (format!("{}~trial", sprint.key), Condition::Matches(version.clone()));
            match self
                .bucket
                .put(Runtime::Log, &key, vec![0; sprint.bytes as usize].into(), when)
                .await
            {
                Put::Lost | Put::Won(..) => Ok(sprint.bytes),
                Put::TryAgain(error) | Put::Unknown(error) => Err(error),
            }
        };
        let verb = match () {
            () if is_listing => Verb::List,
            () if sprint.is_write => Verb::Put,
            () => Verb::Get,
        };
        // A read's range may be far larger than its object.
        let cost = Cost::new(
            Trip::For(Purpose::Lease, verb),
            self.place(&sprint.key),
            1,
            if sprint.is_write { sprint.bytes } else { 0 },
        );
        self.rate_of(cost).take_on_credit(cost.place, Priority::Vital, 1);
        let permit = self.permit(Purpose::Lease, cost.bytes).await;
        // One that ends late may have been stalled, and its time must not pass for the link's speed.
        let mut request = pin!(request);
        let attempt = self.attempt(permit, cost, progress, request.as_mut());
        match self.tasks.within(limit.total(), attempt).await {
            Some(answer) => answer,
            None => request.await,
        }
    }
}

fn is_throttled(answer: &Result<u64, BucketError>) -> bool {
    matches!(answer, Err(BucketError::Throttled | BucketError::KeyThrottled))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_is_allowed_time_only_for_the_bytes_that_it_finds() {
        let [round_trip, transfer] = [1, 8].map(Duration::from_secs);
        let allowed_s = |moved| TimeLimit { round_trip, transfer }.for_part(moved, 800).as_secs();
        assert_eq!([0, 200, 800, 9000].map(allowed_s), [1, 3, 9, 9]);
    }
}
