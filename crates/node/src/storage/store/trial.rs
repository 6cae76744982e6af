//! The requests that are overdue, and harmless ones like them, by which a node compares itself
//! with a peer. [`roost_protocol::health`] says why.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::{join_all, pending, ready};
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use roost_format::{Cell, DatabaseName, TermId, bundle, keys};
use roost_protocol::health::{Attempt, CUT_TRIAL_BYTES, MAX_TRIAL_BYTES, TRIAL_REPEATS, Wait};
use roost_protocol::scheduler::bucket::Priority;
use serde::{Deserialize, Serialize};

use super::retry::Cost;
use super::{Fingerprint, Store};
use crate::runtime::metrics::{Trip, Verb};
use crate::runtime::purpose::Purpose;
use crate::world::{BucketError, Condition, Instant, Progress, Put, Runtime};

/// For each verb. When the bucket fails, every request does.
const LOGGED_EVERY: Duration = Duration::from_secs(10);
/// Of a record, or a segment. The size of a whole object is not known until it has been read.
const USUAL_BYTES: u64 = 16 << 10;

/// A request that changes nothing, and travels as an overdue one does: same verb, prefix and size.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Trial {
    is_write: bool,
    key: String,
    bytes: u64,
    /// For a read whose replies were garbled. It is not enough that the trial gets one.
    expected: Option<Expected>,
    /// Whether it must also pass [`TRIAL_REPEATS`] more times. That of an overdue request must.
    is_repeated: bool,
}

/// How long a trial may take, for the node and for its peer alike.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct TimeLimit {
    pub round_trip: Duration,
    /// For all of the trial's bytes.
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

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Expected {
    /// The whole object, which may have changed since, passes its own checksums.
    Intact,
    /// This part of an object that never changes is as a peer has read it.
    Part(Range<u64>, Fingerprint),
}

impl Expected {
    fn is_met_by(&self, bytes: &Bytes) -> bool {
        match self {
            Self::Intact => roost_format::is_intact(bytes) || bundle::check(bytes).is_ok(),
            Self::Part(_, peers) => *peers == Fingerprint::of(Some(bytes)),
        }
    }
}

impl Trial {
    fn once(is_write: bool, key: &str, bytes: u64) -> Self {
        Self { is_write, key: key.to_owned(), bytes, expected: None, is_repeated: false }
    }

    fn of_write(key: &str, wait: Wait) -> Self {
        Self { is_repeated: true, ..Self::once(true, key, wait.bytes.min(CUT_TRIAL_BYTES)) }
    }

    /// Like a wake's read, its claim, and a segment of `term`'s log.
    pub fn of_every_commit(term: TermId) -> Vec<Self> {
        let record = keys::database(&"trial".parse().expect("a valid name"));
        let requests = [(false, record.clone()), (true, record), (true, keys::cell(term, Cell(0)))];
        requests.map(|(is_write, key)| Self::once(is_write, &key, USUAL_BYTES)).into()
    }

    fn of_read(key: &str, wait: Wait) -> Self {
        let bytes = if wait.bytes == 0 { CUT_TRIAL_BYTES } else { wait.bytes.min(CUT_TRIAL_BYTES) };
        Self { is_repeated: true, ..Self::once(false, key, bytes) }
    }

    pub fn upload_bytes(&self) -> u64 {
        if self.is_write { self.bytes } else { 0 }
    }

    /// A write of this size, beside the same key.
    pub fn with_upload(&self, bytes: u64) -> Self {
        Self::once(true, &self.key, bytes)
    }

    /// One request of the same verb and key, so small that no link is too narrow for it.
    pub fn smallest(&self) -> Self {
        Self::once(self.is_write, &self.key, 1)
    }

    fn range(&self) -> Option<Range<u64>> {
        match &self.expected {
            None => Some(0..self.bytes),
            Some(Expected::Intact) => None,
            Some(Expected::Part(range, _)) => Some(range.clone()),
        }
    }

    fn is_valid(&self) -> bool {
        let is_plain = |part: &str| DatabaseName::try_from(part.to_owned()).is_ok();
        self.bytes <= MAX_TRIAL_BYTES && self.key.split('/').all(is_plain)
    }
}

#[derive(Default)]
pub(super) struct Overdue(Mutex<Entries>);

#[derive(Default)]
struct Entries {
    next_id: u64,
    /// With no trial for a request that no database is waiting for.
    requests: BTreeMap<u64, (Verb, Wait, Option<Trial>)>,
    /// When the latest upload of [`CUT_TRIAL_BYTES`] passed. It has measured the link's speed.
    cut_trial_passed: Option<Instant>,
    logged: BTreeMap<Verb, Instant>,
    /// The log sends a new segment where others would retry, so its latest error is kept here.
    segment_error: Option<BucketError>,
}

/// Lists a request as overdue until it is dropped.
pub(super) struct Entry<'a>(&'a Overdue, u64);

impl Entry<'_> {
    pub fn expect(&self, expected: Expected) {
        if let Some((_, _, Some(trial))) = self.0.0.lock().requests.get_mut(&self.1) {
            trial.expected = Some(expected);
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
        let trial = match verb {
            _ if why == Purpose::Cleanup => None,
            Verb::Get => Some(Trial::of_read(key, wait)),
            Verb::Put => Some(Trial::of_write(key, wait)),
            Verb::List | Verb::Delete => None,
        };
        self.log((verb, key), wait, error, now);
        let entries = &mut *self.0.lock();
        entries.next_id += 1;
        entries.requests.insert(entries.next_id, (verb, wait, trial));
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
    pub fn trials(&self) -> Vec<(Instant, Trial)> {
        let entries = self.overdue.0.lock();
        let trials = entries.requests.values().filter_map(|(_, wait, trial)| {
            Some((wait.since, self.sized_for(*wait, trial.clone()?, entries.cut_trial_passed)))
        });
        trials.collect()
    }

    /// Gives a write's trial its full size, if a cut one has passed since the write began, and the write
    /// is overdue even at the speed that this showed.
    fn sized_for(&self, wait: Wait, trial: Trial, cut_trial_passed: Option<Instant>) -> Trial {
        if trial.is_write && cut_trial_passed > Some(wait.since) && self.is_overdue(wait) {
            return Trial { bytes: wait.bytes.min(MAX_TRIAL_BYTES), ..trial };
        }
        trial
    }

    /// The trial for the log's oldest wait, if that is overdue. It is logged as any other request is.
    pub fn trial_of_log(&self, key: &str, wait: Wait) -> Option<Trial> {
        self.is_overdue(wait).then(|| {
            let error = self.overdue.0.lock().segment_error.clone().filter(|_| wait.has_failed);
            self.overdue.log((Verb::Put, key), wait, error.as_ref(), self.tasks.now());
            let cut_trial_passed = self.overdue.0.lock().cut_trial_passed;
            self.sized_for(wait, Trial::of_write(key, wait), cut_trial_passed)
        })
    }

    pub fn bytes_in_flight(&self) -> u64 {
        self.in_flight.link.lock().all_bytes_in_flight()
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

    pub fn time_limit(&self, trial: &Trial, round_trip: Duration) -> TimeLimit {
        TimeLimit { round_trip, transfer: self.transfer_time(trial.bytes) }
    }

    /// It passes if the store itself answers each of its requests within the `limit`.
    pub async fn make_trial(&self, trial: &Trial, limit: TimeLimit) -> Attempt {
        let first = self.try_once(trial, limit).await;
        if first == Attempt::Passed && trial.upload_bytes() == CUT_TRIAL_BYTES {
            self.overdue.0.lock().cut_trial_passed = Some(self.tasks.now());
        }
        if first != Attempt::Passed || !trial.is_repeated {
            return first;
        }
        let small = Trial::once(trial.is_write, &trial.key, trial.bytes.min(USUAL_BYTES));
        let repeats = join_all((0..TRIAL_REPEATS).map(|_| self.try_once(&small, limit))).await;
        // They look for requests that are lost. One that is throttled was not.
        if repeats.contains(&Attempt::Failed) { Attempt::Failed } else { Attempt::Passed }
    }

    /// Sends [`TRIAL_REPEATS`] copies of a trial at once. Returns when one passes, and otherwise never.
    pub async fn until_any_passes(&self, trial: &Trial, limit: TimeLimit) {
        let copies: FuturesUnordered<_> =
            (0..TRIAL_REPEATS).map(|_| self.try_once(trial, limit)).collect();
        if !copies.any(|attempt| ready(attempt == Attempt::Passed)).await {
            pending::<()>().await;
        }
    }

    /// On the log's runtime, which no load on the node can hold up.
    async fn try_once(&self, trial: &Trial, limit: TimeLimit) -> Attempt {
        let Some(version) = self.some_version.get().filter(|_| trial.is_valid()) else {
            return Attempt::Failed;
        };
        let progress = Progress::default();
        // Ends with the number of bytes that were moved.
        let request = async {
            if !trial.is_write {
                let read =
                    self.bucket.download(Runtime::Log, &trial.key, trial.range(), progress.clone());
                let found = read.await?;
                return match found.as_ref().zip(trial.expected.as_ref()) {
                    Some((found, expected)) if !expected.is_met_by(&found.bytes) => {
                        Err(BucketError::Failed("the reply is garbled".into()))
                    }
                    _ => Ok(found.map_or(0, |found| found.bytes.len() as u64)),
                };
            }
            // A swap of an object that does not exist: the store takes the bytes, and then refuses.
            let (key, when) = (format!("{}~trial", trial.key), Condition::Matches(version.clone()));
            match self
                .bucket
                .put(Runtime::Log, &key, vec![0; trial.bytes as usize].into(), when)
                .await
            {
                Put::Lost | Put::Won(_) => Ok(trial.bytes),
                Put::TryAgain(error) | Put::Unknown(error) => Err(error),
            }
        };
        let verb = if trial.is_write { Verb::Put } else { Verb::Get };
        // A read's range may be far larger than its object.
        let cost = Cost::new(
            Trip::For(Purpose::Lease, verb),
            self.place(&trial.key),
            1,
            if trial.is_write { trial.bytes } else { 0 },
        );
        self.rate_of(cost).take_on_credit(cost.place, Priority::Vital, 1);
        let permit = self.permit(Purpose::Lease, cost.bytes).await;
        let began = self.tasks.now();
        let attempt = self.attempt(permit, cost, &progress, request);
        let answer = self.tasks.within(limit.total(), attempt).await;
        // After a pause of the process, the answer and the timer are ready together.
        let is_in_time = |moved| self.tasks.now() - began <= limit.for_part(moved, trial.bytes);
        match answer {
            Some(Ok(moved)) if is_in_time(moved) => Attempt::Passed,
            Some(Err(BucketError::Throttled | BucketError::KeyThrottled))
                if is_in_time(trial.bytes) =>
            {
                Attempt::Throttled
            }
            _ => Attempt::Failed,
        }
    }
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
