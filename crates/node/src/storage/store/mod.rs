//! The bucket as the rest of the node uses it: one scheduler, one way to retry, and one way to write.

mod confirm;
mod detour;
mod headway;
mod layers;
mod layout;
mod listing;
mod peek;
mod queues;
mod race;
mod rationing;
mod retry;
mod scan;
mod sprint;

use std::ops::Range;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::TryFutureExt;
use futures::future::select;
use parking_lot::Mutex;
use roost_breaks::broken;
use roost_format::bundle::Label;
use roost_format::keys;
use roost_format::{Damage, is_intact};
use roost_protocol::scheduler::Account;
use roost_protocol::scheduler::bucket::{Budget, LinkState, Priority};
use roost_protocol::scheduler::tuning::bucket::{
    DELETE_BATCH_S, LEAST_DELETE_BATCH, MOST_IN_FLIGHT,
};
use roost_protocol::seal_progress::SealProgress;
use roost_protocol::store_clock::Reading;

pub(crate) use self::confirm::{Excerpt, Fingerprint, Witness};
use self::detour::Detours;
pub(crate) use self::detour::{Carrier, Parcel};
use self::headway::Headways;
pub(crate) use self::layers::LayerWritten;
use self::layout::LaidOut;
pub use self::listing::PAGE_KEYS;
use self::queues::{LinkQueue, Permit, RateQueue, Turn};
use self::race::Races;
use self::rationing::Rationing;
use self::retry::Cost;
use self::sprint::Overdue;
pub(crate) use self::sprint::{Sprint, Sprinter, TimeLimit};
use super::catalogue::Catalogue;
use super::clock::StoreClock;
use super::index::Index;
use crate::config::Config;
use crate::request::Damaged;
use crate::runtime::metrics::{Metrics, Trip, Verb};
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::Tasks;
use crate::world::{
    Bucket, BucketError, Condition, Instant, Object, Progress, Put, Runtime, Version,
};

/// A write is expected to land within this long of being sent, or never. One that is later may leave
/// an object for a deferred search or the scrubber to find, and does no other harm.
pub(crate) const LATE_WRITES: Duration = Duration::from_secs(360);

const COPY_TIME: Duration = Duration::from_secs(5);
const DAMAGE_LOGGED_EVERY: Duration = Duration::from_millis(100);

/// How a conditional write ended, once all doubt is gone.
pub enum Written {
    Won(Version),
    /// Something else is there now, and no copy of the write can land any more. One may have
    /// landed before and been replaced.
    Lost(Option<Object>),
}

/// Every operation is tried until it has an answer. A caller that cannot wait drops it.
pub struct Store {
    bucket: LaidOut,
    pub(crate) tasks: Tasks,
    pub(crate) clock: Arc<StoreClock>,
    pub writes: Arc<RateQueue>,
    pub reads: Arc<RateQueue>,
    in_flight: Arc<LinkQueue>,
    pub headways: Headways,
    pub(crate) catalogue: Catalogue,
    pub(crate) index: Index,
    /// For the requests that are no tenant's.
    own_account: Account,
    metrics: Arc<Metrics>,
    overdue: Overdue,
    seals: Mutex<SealProgress>,
    /// Of any object. A sprint needs one that the store takes for well formed.
    some_version: OnceLock<Version>,
    witness: OnceLock<Witness>,
    carrier: OnceLock<Carrier>,
    detours: Detours,
    races: Mutex<Races>,
    rationing: Mutex<Rationing>,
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
            bucket: LaidOut::new(bucket),
            writes: RateQueue::new(
                Budget::of_writes(config.bucket_writes_per_s, tasks.now()),
                tasks.clone(),
            ),
            reads: RateQueue::new(
                Budget::of_reads(config.bucket_reads_per_s, tasks.now()),
                tasks.clone(),
            ),
            clock: Arc::new(StoreClock::new(tasks.clone())),
            tasks,
            metrics,
            in_flight: Arc::default(),
            headways: Headways::default(),
            catalogue: Catalogue::new(config),
            index: Index::new(config),
            own_account: Account::own(&"roost".parse().expect("a valid name")),
            overdue: Overdue::default(),
            seals: Mutex::default(),
            some_version: OnceLock::new(),
            witness: OnceLock::new(),
            carrier: OnceLock::new(),
            detours: Detours::default(),
            races: Mutex::default(),
            rationing: Mutex::default(),
            damage_logged: Mutex::default(),
        }
    }

    /// Every request for a damaged database comes here, so not each of them is logged.
    pub fn report_damage(&self, damaged: &impl std::fmt::Display, consequence: &str) {
        self.metrics.damage.inc();
        let (now, mut logged) = (self.tasks.now(), self.damage_logged.lock());
        if logged.is_none_or(|logged| now - logged >= DAMAGE_LOGGED_EVERY) {
            *logged = Some(now);
            let damaged = self.respell(&damaged.to_string());
            tracing::error!(%damaged, "{consequence}");
        }
    }

    /// Takes this node's share of the limits, from the terms that are open and being sealed.
    pub fn share_among(&self, open: usize, being_sealed: usize) {
        // In a restart, the terms that are being sealed stand for nodes that are about to join.
        for queue in [&self.writes, &self.reads] {
            queue.rate.lock().set_nodes(open.max(being_sealed));
        }
    }

    /// About so many seals are under way in the fleet, or about to be.
    pub fn expect_seals(&self, seals: usize) {
        self.in_flight.link.lock().expect_seals(seals);
    }

    /// The least time between segments that the budget allows.
    pub fn segment_gap(&self) -> Duration {
        self.writes.rate.lock().segment_gap(self.tasks.now())
    }

    /// How the bucket has been doing lately.
    pub fn link(&self) -> LinkState {
        self.in_flight.link.lock().state()
    }

    /// Whether this node's seals are moving, and are slow for a reason that another node's would be too.
    pub fn is_busy_sealing(&self) -> bool {
        let is_moving = self.seals.lock().is_moving(self.tasks.now());
        let is_throttled = self.is_throttled();
        let link = self.in_flight.link.lock();
        // The size of a read is not known beforehand, so on a full link even a few may take long.
        let enough = if link.is_congested() { 1 } else { MOST_IN_FLIGHT };
        is_moving && (is_throttled || link.bytes_in_flight(Priority::Seal) >= enough)
    }

    /// Whether a client's request of this account is queued for a token.
    pub fn is_holding_back(&self, account: &Account) -> bool {
        let is_waiting =
            |queue: &RateQueue| queue.rate.lock().is_waiting(Priority::Client, account);
        is_waiting(&self.writes) || is_waiting(&self.reads)
    }

    /// For writes and deletes that are made for an account, and that stand in no queue of its clients'.
    pub fn charge(&self, account: &Account, writes: usize) {
        self.writes.rate.lock().charge(account, writes as u64);
    }

    /// Waits as a write of `bytes` to the database's record would. It is for work that must not begin, or
    /// cannot be given up, until its write may be sent.
    pub async fn turn(&self, why: Purpose<'_>, bytes: u64) -> Turn {
        self.turn_as(why, why, bytes).await
    }

    /// The same, for work that waits for its token as if it were for the purpose `token`.
    pub async fn turn_as(&self, token: Purpose<'_>, why: Purpose<'_>, bytes: u64) -> Turn {
        let payer = self.payer(token);
        let place = self.place(&keys::database(&payer.database));
        self.writes.take(place, token.priority(), payer, 1).await;
        let mut turn = Turn { writes: self.writes.clone(), place, permit: None };
        turn.permit = Some(self.permit(why, bytes).await);
        turn
    }

    pub fn is_throttled(&self) -> bool {
        self.writes.is_throttled() || self.reads.is_throttled()
    }

    pub async fn get(
        &self,
        why: Purpose<'_>,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Option<Object> {
        self.learn_layout_for(key).await;
        let bytes = range.as_ref().map_or(0, |range| range.end - range.start);
        let cost = Cost::new(Trip::For(why, Verb::Get), self.place(key), 1, bytes);
        let send = |progress| self.bucket.download(why.runtime(), key, range.clone(), progress);
        let found = self.persist(why, key, cost, send).await;
        found.inspect(|found| _ = self.some_version.get_or_init(|| found.version.clone()))
    }

    /// Part of an object that some record says is there. If it fails a check, [`Self::read_range`]
    /// tells whether that is damage.
    pub async fn range(
        &self,
        why: Purpose<'_>,
        key: &str,
        range: Range<u64>,
    ) -> Result<Bytes, Damaged> {
        let found = self.get(why, key, Some(range)).await;
        found.map(|object| object.bytes).ok_or_else(|| Damaged::at(key)(Damage::Missing))
    }

    pub async fn delete(&self, why: Purpose<'_>, mut keys: &[String]) {
        for key in keys {
            self.learn_layout_for(key).await;
        }
        while !keys.is_empty() {
            let most =
                ((self.writes.share() * DELETE_BATCH_S) as usize).clamp(LEAST_DELETE_BATCH, 1000);
            let batch = keys.split_off(..most.min(keys.len())).expect("within the slice");
            let cost = Cost::new(
                Trip::For(why, Verb::Delete),
                self.place(&batch[0]),
                batch.len() as u64,
                0,
            );
            self.persist(why, &batch[0], cost, |_| self.bucket.delete(why.runtime(), batch)).await;
        }
    }

    /// One attempt to copy that version of `from`. Unless it is false, a read of `to` tells whether it did.
    ///
    /// The request may land late, or a proxy may send it again, when `from` holds something else. Only
    /// the condition makes that harmless. So the store must first refuse a copy of a wrong version.
    pub async fn copy(&self, why: Purpose<'_>, from: &str, version: &Version, to: &str) -> bool {
        self.learn_layout_for(from).await;
        let heeds_versions = self.send_copy(why, from, &version.another(), to).await == Some(false);
        heeds_versions && self.send_copy(why, from, version, to).await != Some(false)
    }

    async fn send_copy(
        &self,
        why: Purpose<'_>,
        from: &str,
        version: &Version,
        to: &str,
    ) -> Option<bool> {
        self.writes.take(self.place(to), why.priority(), self.payer(why), 1).await;
        let copied =
            self.tasks.within(COPY_TIME, self.bucket.copy(why.runtime(), from, version, to));
        copied.await?.inspect_err(|error| tracing::debug!(%error, from, "a copy failed")).ok()
    }

    /// The conditional write.
    ///
    /// A write whose outcome is unknown may land much later, so it is never given up and never
    /// changed: the same bytes are sent until one copy wins or the condition is gone for good.
    /// What a loser finds in its place has passed its checksums, or is confirmed to be the bucket's.
    pub async fn write(
        &self,
        why: Purpose<'_>,
        key: &str,
        bytes: Bytes,
        when: Condition,
    ) -> Written {
        self.write_noting_copies(why, key, bytes, when).await.0
    }

    /// Says that a write to `key` was no part of the usual load, so that the log need not slow down for more like it.
    pub fn discount_write(&self, key: &str) {
        self.writes.rate.lock().discount(self.place(key), 1);
    }

    /// As [`Self::write`], and also whether it was sent more than once. If so, a copy of a create may yet
    /// bring the object back after its deletion.
    pub async fn write_noting_copies(
        &self,
        why: Purpose<'_>,
        key: &str,
        bytes: Bytes,
        when: Condition,
    ) -> (Written, bool) {
        self.learn_layout_for(key).await;
        let cost = Cost::new(Trip::For(why, Verb::Put), self.place(key), 1, bytes.len() as u64);
        let (copies, was_refused) = (AtomicUsize::new(0), AtomicBool::new(false));
        let send = |progress| {
            copies.fetch_add(1, Ordering::Relaxed);
            self.resume_write(why.runtime(), key, (&bytes, &when), &was_refused, progress)
                .map_ok(|(written, _)| written)
        };
        let detour = async {
            if cost.is_large_upload() && why.runtime() == Runtime::Requests {
                return Box::pin(self.detour(why, (key, &bytes, &when), &copies)).await;
            }
            std::future::pending().await
        };
        let direct = self.persist(why, key, cost, send);
        let first = select(pin!(direct), pin!(detour)).await.factor_first().0;
        let written = match first {
            Written::Lost(Some(found)) => {
                Box::pin(self.confirm_loss(why, key, &bytes, found)).await
            }
            written => written,
        };
        (written, copies.load(Ordering::Relaxed) > 1)
    }

    /// One attempt at a slot of our own log, where later segments make up for a failure.
    ///
    /// The first attempt at the slot `began` then. Its bytes may be the ones that landed, and bear their date.
    pub async fn write_segment(
        &self,
        key: &str,
        bytes: Bytes,
        when: Condition,
        began: Instant,
    ) -> Option<Written> {
        let cost = Cost::new(Trip::Segment, self.place(key), 1, bytes.len() as u64);
        self.writes.rate.lock().take_for_log(cost.place, self.tasks.now());
        let permit = self.permit(Purpose::Lease, cost.bytes).await;
        let progress = Progress::default();
        let write = self.write_once(Runtime::Log, key, &bytes, &when, progress.clone());
        let written = self.attempt(permit, cost, &progress, write).await;
        let (written, date) =
            written.map_err(|error| self.overdue.note_failed_segment(error)).ok()?;
        let Written::Won(version) = &written else { return Some(written) };
        let reply = date.map(|date| Reading { date: date.into(), began, ended: self.tasks.now() });
        self.clock.check_reply(self, (key, version), reply).await.then_some(written)
    }

    /// A refusal may be caused by an earlier copy of our own, so the object is read to tell.
    /// A write that has won comes with the store's date.
    async fn write_once(
        &self,
        runtime: Runtime,
        key: &str,
        bytes: &Bytes,
        when: &Condition,
        progress: Progress,
    ) -> Result<(Written, Option<Duration>), BucketError> {
        self.resume_write(runtime, key, (bytes, when), &AtomicBool::new(false), progress).await
    }

    /// The same, but if the last attempt `was_refused` and its read failed, only that read is made. On a
    /// route that loses replies, an attempt that needed both to get through would fail far more often.
    async fn resume_write(
        &self,
        runtime: Runtime,
        key: &str,
        (bytes, when): (&Bytes, &Condition),
        was_refused: &AtomicBool,
        progress: Progress,
    ) -> Result<(Written, Option<Duration>), BucketError> {
        if !was_refused.swap(false, Ordering::Relaxed) {
            match self.bucket.put(runtime, key, bytes.clone(), when.clone()).await {
                Put::Won(version, date) => return Ok((Written::Won(version), date)),
                Put::TryAgain(_) if broken!(AConflictIsALoss) => {
                    return Ok((Written::Lost(None), None));
                }
                Put::TryAgain(error) | Put::Unknown(error) => return Err(error),
                Put::Lost => {}
            }
        }
        let found = self.bucket.download(runtime, key, read_back(bytes), progress).await;
        match found.inspect_err(|_| was_refused.store(true, Ordering::Relaxed))? {
            Some(found) if found.bytes == bytes => Ok((Written::Won(found.version), found.date)),
            found if when.holds_for(found.as_ref()) => {
                Err(BucketError::Failed("refused, though the condition holds".into()))
            }
            found => Ok((Written::Lost(found), None)),
        }
    }

    fn rate_of(&self, cost: Cost<'_>) -> &Arc<RateQueue> {
        let is_a_read = cost.is_read()
            || cost.verb() == Verb::List && self.bucket.raw.counts_listings_as_reads();
        if is_a_read { &self.reads } else { &self.writes }
    }

    fn payer<'a>(&'a self, why: Purpose<'a>) -> &'a Account {
        why.account().unwrap_or(&self.own_account)
    }

    async fn permit(&self, why: Purpose<'_>, bytes: u64) -> Permit {
        self.in_flight.enter(why.priority(), self.payer(why), bytes).await
    }
}

/// The range that tells whether an object is `ours`, or `None` if it can be read whole.
///
/// Overflow objects and the parts of a layer are cut at fixed offsets, so they begin with whatever a
/// client stored, and read whole they could be taken for a proxy's page. One byte more than ours
/// shows an object that only begins as ours does.
fn read_back(ours: &[u8]) -> Option<Range<u64>> {
    let has_our_start = ours.is_empty() || Label::of(ours).is_ok() || is_intact(ours);
    (!has_our_start).then(|| 0..ours.len() as u64 + 1)
}
