//! Reading [the store's clock](roost_protocol::store_clock), from the dates on a term's own objects.
//!
//! A stamp cannot wait for a reading, so it is wrong if a clock has jumped or stood still since the last one. The
//! next reading shows that, and the node then [publishes](doubted_times) the times that can no longer name a state.

use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use roost_breaks::broken;
use roost_format::{DoubtedTimes, Stored, TermRecord, Timestamp, keys};
use roost_protocol::store_clock::{Reading, doubts_ahead};
use tokio::sync::Notify;

use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::{Tasks, unless};
use crate::storage::doubted_times;
use crate::storage::store::Store;
use crate::wal::Wal;
use crate::world::{Instant, Object};

/// A wrong clock's stamps are off by as long as the last reading took. So one that took longer than this
/// is not kept for the usual time, and is followed by another after this long.
const SLOW_READING: Duration = Duration::from_secs(3);
/// Between two readings, however many requests ask for one. Each swaps the term's record.
const LEAST_PAUSE: Duration = Duration::from_millis(500);
const PUBLISHED_WITHIN: Duration = Duration::from_secs(30);

pub(crate) struct StoreClock {
    tasks: Tasks,
    reading: RwLock<Option<Reading>>,
    checks: Mutex<Checks>,
    /// Asks for a reading before its usual time.
    wanted: Notify,
    /// Tells of a new reading, or that [`Checks::done_until`] has moved.
    changed: Notify,
}

/// What has come of holding each reading against the one before.
#[derive(Default)]
struct Checks {
    done_until: Option<Instant>,
    trusted_since: Timestamp,
    unpublished: Option<DoubtedTimes>,
    /// The latest only. It spares a write for each commit of a database whose stamps are ahead.
    published: Option<DoubtedTimes>,
}

impl Checks {
    /// False if they have been published already.
    fn doubt(&mut self, times: DoubtedTimes) -> bool {
        let is_new = self.published.is_none_or(|it| it.joined_with(times) != it);
        if is_new {
            self.unpublished = Some(self.unpublished.map_or(times, |it| it.joined_with(times)));
        }
        is_new
    }
}

impl StoreClock {
    pub(super) fn new(tasks: Tasks) -> Self {
        Self {
            tasks,
            reading: RwLock::default(),
            checks: Mutex::default(),
            wanted: Notify::new(),
            changed: Notify::new(),
        }
    }

    /// Until it is set, this is the node's own clock.
    pub fn now(&self) -> Timestamp {
        let wall = self.tasks.wall_clock().into();
        self.reading.read().map_or(wall, |reading| reading.stamp(self.tasks.now(), wall))
    }

    /// A time that has certainly passed, whatever this node's clocks do.
    pub fn passed(&self) -> Timestamp {
        if broken!(ExpiryTrustsTheWallClock) {
            return self.tasks.wall_clock().into();
        }
        self.reading.read().map_or(Timestamp::UNKNOWN, |reading| reading.date)
    }

    /// The same, but closer to the present, if this node's clock is not fast by over a tenth.
    pub fn at_least(&self) -> Timestamp {
        self.reading.read().map_or(Timestamp::UNKNOWN, |it| it.at_least(self.tasks.now()))
    }

    /// Since then, this node has read the store's clock without a break, and found no jump.
    pub fn trusted_since(&self) -> Timestamp {
        self.checks.lock().trusted_since
    }

    /// For the commit that follows one with the `last` stamp.
    pub fn stamp_after(&self, last: Timestamp) -> Timestamp {
        let now = self.now();
        if doubts_ahead(last, now).is_some_and(|times| self.checks.lock().doubt(times)) {
            self.wanted.notify_one();
        }
        now.max(last + Timestamp::TICK)
    }

    /// Returns once a reading has been made that began no sooner than `time`.
    pub async fn until_read_since(&self, time: Instant) {
        self.until(|| self.reading.read().is_some_and(|it| it.began >= time)).await;
    }

    /// Has the clock read now, and any doubts published. It waits for as long as the node has no term.
    pub async fn read_again(&self) {
        let asked = self.tasks.now();
        self.wanted.notify_one();
        self.until(|| self.checks.lock().done_until >= Some(asked)).await;
    }

    /// Whether a reading has begun since `time`, and any doubts that it raised are published.
    pub fn was_read_after(&self, time: Timestamp) -> bool {
        let began = self.checks.lock().done_until;
        began.is_some_and(|began| time <= self.now() - (self.tasks.now() - began))
    }

    async fn until(&self, is_done: impl Fn() -> bool) {
        loop {
            let changed = self.changed.notified();
            if is_done() {
                return;
            }
            changed.await;
        }
    }

    /// A `previous` reading counts only within its term. A node whose pause got it sealed has committed nothing since.
    async fn take(&self, store: &Store, reading: Reading, previous: Option<Reading>) {
        let unpublished = {
            let mut checks = self.checks.lock();
            let doubts = previous.map(|it| reading.doubts(it, self.tasks.wall_clock().into()));
            if doubts != Some(None) {
                checks.trusted_since = reading.date;
            }
            doubts.flatten().map(|times| checks.doubt(times));
            checks.unpublished
        };
        *self.reading.write() = Some(reading);
        self.changed.notify_waiters();
        if let Some(times) = unpublished {
            // A write that keeps failing must not stop the readings. The next one tries again.
            if self
                .tasks
                .within(PUBLISHED_WITHIN, doubted_times::publish(store, times))
                .await
                .is_none()
            {
                return;
            }
            let mut checks = self.checks.lock();
            checks.unpublished.take_if(|it| *it == times);
            checks.published = Some(times);
        }
        self.checks.lock().done_until = Some(reading.began);
        self.changed.notify_waiters();
    }

    /// Runs for as long as the term, which began to write its entry among the members at `began`.
    pub async fn follow(
        &self,
        store: &Store,
        wal: &Wal,
        every: impl Fn() -> Duration,
        mut began: Instant,
    ) {
        let mut previous = None;
        let mut written = store.get(Purpose::Lease, &keys::member(wal.id), None).await;
        loop {
            if let Some(Object { date, .. }) = written {
                if date.is_none() && self.reading.read().is_none() {
                    tracing::warn!(
                        "the bucket dates no object, so history expires by this node's clock"
                    );
                }
                let date = date.unwrap_or_else(|| self.tasks.wall_clock()).into();
                let reading = Reading { date, began, ended: self.tasks.now() };
                self.take(store, reading, previous.replace(reading)).await;
                let is_vague = reading.ended - began > SLOW_READING;
                let pause =
                    if is_vague { SLOW_READING } else { began + every() - self.tasks.now() };
                let wanted = async {
                    self.wanted.notified().await;
                    self.tasks.sleep(reading.ended + LEAST_PAUSE - self.tasks.now()).await;
                };
                unless(wanted, self.tasks.sleep(pause)).await;
            }
            began = self.tasks.now();
            let revision = wal.lease.amend(|_| {});
            wal.lease.hasten(revision).await;
            // A cache on the way may give an older copy, with its older date.
            let is_fresh = |object: &Object| {
                TermRecord::decode(&object.bytes).is_ok_and(|record| record.revision >= revision)
            };
            written = store.get(Purpose::Upkeep, &keys::term(wal.id), None).await.filter(is_fresh);
        }
    }
}
