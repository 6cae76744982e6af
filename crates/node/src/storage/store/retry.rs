//! Seeing one request through: retries with backoff, hedged copies, and limits on time that go by
//! progress and not by the clock alone.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::{FuturesUnordered, select};
use roost_format::bundle::Label;
use roost_format::keys::Place;
use roost_protocol::health::{ROUND, Wait};
use roost_protocol::scheduler::bucket::Priority;
use roost_protocol::scheduler::tuning::bucket::MOST_IN_FLIGHT;
use roost_protocol::seal_progress::PROGRESS_BYTES;

use super::Store;
use super::queues::Permit;
use crate::runtime::metrics::{Answer, Trip, Verb};
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::unless;
use crate::world::{BucketError, Instant, Progress, Runtime};

/// Copies of one request that may be in flight at once. A large one has one fewer, since its copies
/// slow each other.
const MAX_COPIES: usize = 3;
/// A download that has begun is judged over no less than this. Stalls mostly come before the first byte, and
/// among the many reads of a seal on a narrow link, each gains little in a round trip.
const PROGRESS_WINDOW: Duration = Duration::from_secs(1);
/// While clients wait for tokens a copy takes another's turn, so only a stall gets one. The same goes
/// for a sleep at any time, since its copy takes a segment from the log.
const PATIENCE_WHEN_CROWDED: u32 = 3;
pub(super) const FIRST_PAUSE: Duration = Duration::from_millis(30);
pub(super) const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// A seal waits for the unluckiest of hundreds of reads, and all of a term's claims wait for that.
const LONGEST_PAUSE_OF_FAILOVER_READS: Duration = Duration::from_millis(120);
/// A key that is written too often is free again within a second, and pauses that doubled would overshoot that.
const LONGEST_PAUSE_FOR_A_KEY: Duration = Duration::from_millis(150);
/// When nobody is waiting, a slow request is given this much longer before it is sent again.
const UNHURRIED: Duration = Duration::from_millis(1500);
/// A request that makes no progress for this long is given up, and sent anew. A route that drops
/// packets for a moment can swallow every copy of a request, so this is how long a database may stay
/// down after the route has healed. It must leave time for a wake within the 20 s that P5 allows.
const ATTEMPT_LIMIT: Duration = Duration::from_secs(10);
/// The same for the first reply to a seal's read that stops halfway. When many do, they hold all of the
/// seal's room, and so keep out their own copies.
const STALLED_SEAL_READ_LIMIT: Duration = Duration::from_secs(3);
/// An upload shows no progress until it ends, so it also has the time that it needs at this speed.
/// That time doubles whenever it runs out. With a fixed limit, uploads that share a link too narrow
/// for them would all be started over for ever.
const SLOWEST_UPLOAD_BYTES_PER_S: f64 = 200e3;
const MAX_DOUBLINGS: u32 = 4;
/// A seal waits for the slowest of its writes, so one that is at most this part of what it could move
/// in good time is sent twice from the start.
const SENT_TWICE_PARTS: usize = 8;

/// One operation's size, as the scheduler and the network see it.
#[derive(Clone, Copy)]
pub(super) struct Cost<'a> {
    pub trip: Trip<'a>,
    pub place: Place,
    pub requests: u64,
    pub bytes: u64,
    /// How many earlier attempts have run out of time.
    pub timeouts: u32,
}

impl Store {
    /// Sends a request again when it fails, and also when it makes no progress, without giving up on
    /// the first copy (a hedged request). A failover is ten round trips in a row, and one stall in
    /// any would be too many.
    ///
    /// A large upload may be crawling or lost, and nothing tells which. So its first copy is given the
    /// time for the narrowest link, and its only other one, the `probe`, is started over ever less
    /// often. That finds out soon that a route has healed.
    pub(super) async fn persist<T, F>(
        &self,
        why: Purpose<'_>,
        key: &str,
        mut cost: Cost<'_>,
        request: impl Fn(Progress) -> F,
    ) -> T
    where
        F: Future<Output = Result<T, BucketError>>,
    {
        let (rate, progress) = (self.rate_of(cost), Progress::default());
        if let Some(account) = why.account() {
            self.metrics.by_account.count(account, |it| it.bucket_requests += cost.requests);
        }
        if !matches!(why, Purpose::Called(_)) {
            rate.take(cost.place, why.priority(), self.payer(why), cost.requests).await;
        }
        let send = |permit, cost| self.attempt(permit, cost, &progress, request(progress.clone()));
        let permit = self.permit(why, cost.bytes).await;
        let mut copies: FuturesUnordered<_> = [send(permit, cost)].into_iter().collect();
        let (mut probe, mut probes_lost) = (FuturesUnordered::new(), 0);
        if self.is_worth_sending_twice(cost) {
            let twin = self.permit_for_a_copy(why, cost).map(|permit| send(permit, cost));
            if cost.is_large_upload() { probe.extend(twin) } else { copies.extend(twin) }
        }
        if cost.is_large_upload() && cost.moves_a_seal() {
            let times = self.transfer_time(cost.bytes)..=ATTEMPT_LIMIT + cost.longest_upload();
            self.seals.lock().handle_upload_begun(times, self.tasks.now());
        }
        let longest_pause = match why {
            Purpose::Lease | Purpose::Seal | Purpose::Recovery(_) if cost.is_read() => {
                LONGEST_PAUSE_OF_FAILOVER_READS
            }
            _ => LONGEST_PAUSE,
        };
        let (mut pause, since) = (FIRST_PAUSE, self.tasks.now());
        let (mut error, mut _overdue) = (None, None);
        let listed_as = (why, cost.verb(), key);
        let list = |wait, error: Option<&BucketError>| {
            self.overdue.enter(listed_as, wait, error, self.tasks.now())
        };
        loop {
            let slow = self.time_before_a_copy(why, cost);
            let patience = if probe.is_empty() {
                slow * copies.len() as u32
            } else {
                (slow * (2 << probes_lost.min(MAX_DOUBLINGS))).min(ATTEMPT_LIMIT.max(slow * 2))
            };
            let mut answers = select(&mut copies, &mut probe);
            // A large upload may be overdue for seconds before its next copy is due.
            let list_once_overdue = async {
                if cost.is_large_upload() && _overdue.is_none() {
                    let wait = Wait { since, bytes: cost.bytes, has_failed: error.is_some() };
                    while !self.is_overdue(wait) {
                        self.tasks.sleep(ROUND).await;
                    }
                    _overdue = Some(list(wait, error.as_ref()));
                }
                std::future::pending::<()>().await;
            };
            let answer = self.while_moving(&progress, patience, answers.next());
            match unless(list_once_overdue, answer).await.expect("listing never ends") {
                Some(Some(Ok(answer))) => return answer,
                Some(failed) => {
                    error = failed.and_then(Result::err);
                    cost.timeouts += u32::from(matches!(error, Some(BucketError::TimedOut)));
                    self.tasks.sleep_about(pause).await;
                    // Even those back off once they have been refused for seconds, or they keep the bucket full.
                    let backed_off = ((self.tasks.now() - since) / 16).min(LONGEST_PAUSE);
                    let longest_pause = match error {
                        Some(BucketError::KeyThrottled) => LONGEST_PAUSE_FOR_A_KEY,
                        _ => longest_pause,
                    };
                    pause = (pause * 2).min(longest_pause.max(backed_off));
                }
                None => {
                    probes_lost += probe.len() as u32;
                    probe.clear();
                }
            }
            let wait = Wait { since, bytes: cost.bytes, has_failed: error.is_some() };
            if self.is_overdue(wait) {
                _overdue = Some(list(wait, error.as_ref()));
            }
            let most_copies = MAX_COPIES - usize::from(cost.bytes >= MOST_IN_FLIGHT);
            if copies.is_empty() {
                // Its answer would go unseen while we wait for room, which it may be holding itself.
                probe.clear();
                // At the back of a queue that is seconds long, each refusal would add the whole wait
                // again. It does wait for room, or requests that time out together would for ever.
                let permit = self.permit(why, cost.bytes).await;
                // A request that only its key's limit refused has not used the token that it had.
                if !matches!(error, Some(BucketError::KeyThrottled)) {
                    rate.take_on_credit(cost.place, why.priority(), cost.requests);
                }
                copies.push(send(permit, cost));
            } else if copies.len() + probe.len() < most_copies
                && !self.is_queued(cost, &progress, since)
            {
                // Its time does not double. The first copy waits out a link that is narrow, and this one
                // finds out soon that a route has healed, for all who queue behind the first as well.
                let cost = Cost { timeouts: 0, ..cost };
                let copy = self.permit_for_a_copy(why, cost).map(|permit| send(permit, cost));
                if cost.is_large_upload() { probe.extend(copy) } else { copies.extend(copy) }
            }
        }
    }

    /// A seal reads a hundred segments at once. One whose reply has begun and then pauses is waiting
    /// behind the others, for as long as those move.
    fn is_queued(&self, cost: Cost<'_>, progress: &Progress, since: Instant) -> bool {
        cost.is_a_seals_read()
            && progress.bytes() > 0
            && self.seals.lock().has_kept_moving(since, self.tasks.now())
    }

    /// A later copy of a write mostly finds that the slow one has landed, and needs a read as well.
    fn is_worth_sending_twice(&self, cost: Cost<'_>) -> bool {
        let is_pressing = match cost.trip {
            Trip::For(Purpose::Seal, Verb::Put) => true,
            Trip::For(Purpose::Hurried(_), Verb::Put) => {
                self.is_racing() && self.writes.clients_waiting() == 0
            }
            _ => false,
        };
        is_pressing
            && cost.bytes as usize <= self.link().tail_bytes / SENT_TWICE_PARTS
            && !self.writes.is_throttled()
    }

    /// Also takes its token. It joins no queue, or the first copy's answer could come and not be seen.
    fn permit_for_a_copy(&self, why: Purpose<'_>, cost: Cost<'_>) -> Option<Permit> {
        let is_the_logs = why.runtime() == Runtime::Log;
        let priority = if is_the_logs { why.priority() } else { Priority::Hedge };
        let permit = self.in_flight.try_enter(priority, cost.bytes)?;
        self.rate_of(cost).take_on_credit(cost.place, why.priority(), cost.requests);
        Some(permit)
    }

    fn time_before_a_copy(&self, why: Purpose<'_>, cost: Cost<'_>) -> Duration {
        let slow = self.link().round_trip + self.transfer_time(cost.bytes);
        match why.runtime() {
            Runtime::Background => slow + UNHURRIED,
            Runtime::Requests
                if why == Purpose::Sleep || self.rate_of(cost).clients_waiting() > 0 =>
            {
                slow * PATIENCE_WHEN_CROWDED
            }
            _ => slow,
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
            if done.is_none() && (1..progress.bytes()).contains(&before) {
                self.in_flight.link.lock().handle_crawling();
            }
            if done.is_some() || progress.bytes() - before < enough {
                return done;
            }
        }
    }

    /// Gives an attempt up once its time has passed since its bytes last moved.
    async fn unless_stalled<W: Future>(
        &self,
        cost: Cost<'_>,
        progress: &Progress,
        request: W,
    ) -> Result<W::Output, BucketError> {
        let mut request = std::pin::pin!(request);
        let (mut moved_at, mut moved_to) = (self.tasks.now(), progress.bytes());
        loop {
            let before = progress.bytes();
            if let Some(answer) = self.tasks.within(PROGRESS_WINDOW, &mut request).await {
                return Ok(answer);
            }
            let (now, bytes) = (self.tasks.now(), progress.bytes());
            if cost.moves_a_seal() {
                self.seals.lock().handle_downloaded(bytes - before, now);
            }
            if bytes - moved_to >= if moved_to == 0 { 1 } else { PROGRESS_BYTES } {
                (moved_at, moved_to) = (now, bytes);
                // A refusal has a head too.
                if cost.is_read() && bytes >= PROGRESS_BYTES {
                    self.headways.note(cost.trip, |it| it.moved_at = now);
                }
            }
            let limit = if self.is_queued(cost, progress, moved_at) {
                ATTEMPT_LIMIT * 3
            } else if cost.is_a_seals_read() && bytes > 0 && cost.timeouts == 0 {
                STALLED_SEAL_READ_LIMIT
            } else {
                ATTEMPT_LIMIT + cost.longest_upload()
            };
            if now - moved_at >= limit {
                return Err(BucketError::TimedOut);
            }
        }
    }

    pub(super) async fn attempt<T>(
        &self,
        _permit: Permit,
        cost: Cost<'_>,
        progress: &Progress,
        request: impl Future<Output = Result<T, BucketError>>,
    ) -> Result<T, BucketError> {
        let mut timing = Timing {
            store: self,
            cost,
            progress,
            sent: self.tasks.now(),
            answer: Answer::Abandoned,
        };
        let result = self.unless_stalled(cost, progress, request).await?;
        if cost.moves_a_seal()
            && matches!(result, Ok(_) | Err(BucketError::Throttled | BucketError::KeyThrottled))
        {
            self.seals.lock().handle_answer(self.tasks.now());
        }
        self.headways.note(cost.trip, |it| match &result {
            Ok(_) => it.moved_at = self.tasks.now(),
            Err(BucketError::TimedOut) => {}
            Err(_) => it.failed_at = Some(self.tasks.now()),
        });
        timing.answer = self.rate_of(cost).note(cost.place, &result);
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
        store.metrics.count_trip(cost.trip, cost.requests, answer, took);
        let is_typical = !matches!(cost.trip, Trip::For(Purpose::Ring, _));
        if is_typical && matches!(answer, Answer::Answered | Answer::Abandoned) {
            let is_answered = matches!(answer, Answer::Answered);
            // A range may pass its object's end.
            let is_cut_short = is_answered && cost.is_read() && progress.bytes() < cost.bytes;
            let bytes = progress.bytes().max(if is_cut_short { 0 } else { cost.bytes });
            let mut link = store.in_flight.link.lock();
            link.handle_sample(bytes, took, is_answered);
            if is_answered && cost.verb() == Verb::Put {
                link.handle_uploaded(bytes, sent, sent + took);
            }
        }
    }
}

impl<'a> Cost<'a> {
    pub fn new(trip: Trip<'a>, place: Place, requests: u64, bytes: u64) -> Self {
        Self { trip, place, requests, bytes, timeouts: 0 }
    }

    pub fn verb(&self) -> Verb {
        match self.trip {
            Trip::For(_, verb) => verb,
            Trip::Segment => Verb::Put,
            Trip::Peek => Verb::Get,
        }
    }

    pub fn is_read(&self) -> bool {
        self.verb() == Verb::Get
    }

    pub fn is_large_upload(&self) -> bool {
        !self.is_read() && self.bytes >= MOST_IN_FLIGHT
    }

    /// A look at a label does not. Watchers make those all the time, whether or not a seal is stuck.
    fn moves_a_seal(&self) -> bool {
        let is_a_look = self.is_read() && self.bytes == Label::BYTES;
        matches!(self.trip, Trip::For(Purpose::Seal, _)) && !is_a_look
    }

    fn is_a_seals_read(&self) -> bool {
        self.moves_a_seal() && self.is_read()
    }

    fn longest_upload(&self) -> Duration {
        let sent = if self.is_read() { 0 } else { self.bytes };
        let at_first = Duration::from_secs_f64(sent as f64 / SLOWEST_UPLOAD_BYTES_PER_S);
        at_first * (1 << self.timeouts.min(MAX_DOUBLINGS))
    }
}
