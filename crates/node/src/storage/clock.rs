//! What a node knows of [the store's clock](roost_protocol::store_clock), and which times it must doubt.
//!
//! A stamp cannot wait for a reading, so it is wrong if a clock has jumped or stood still since the last one. The
//! next reading shows that, and the node then [publishes](doubted_times) the times that can no longer name a state.
//!
//! Invariant: no segment counts as landed until its reply's date has been [checked](StoreClock::check_reply), and
//! every doubt has been published. So nothing that is acknowledged, packed or checkpointed has a stamp that is early
//! or late, unless the bucket says so. For the rest of a log, its reader looks for a pause in the segments' dates, and
//! whoever takes a database over [looks](StoreClock::check_stamp) for a stamp that is still ahead.

use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use roost_breaks::broken;
use roost_format::{DoubtedTimes, Timestamp, TwoTimes};
use roost_protocol::store_clock::{Aging, Reading, Skew, doubts_ahead};
use tokio::sync::Notify;

use super::doubted_times;
use super::store::Store;
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::{Tasks, until};
use crate::world::{Instant, Version};

const PUBLISHED_WITHIN: Duration = Duration::from_secs(30);
/// More than [`StoreClock::at_least`] is behind while a log is well.
const TIMERS_LEAD: Duration = Duration::from_secs(20);

pub(crate) struct StoreClock {
    tasks: Tasks,
    reading: RwLock<Option<Reading>>,
    aging: RwLock<Aging>,
    checks: Mutex<Checks>,
    /// Held while a segment's reply is looked into, so that those behind it need not be.
    inquiry: tokio::sync::Mutex<()>,
    /// Asks for a reading before its usual time.
    pub wanted: Notify,
    /// Tells of a new reading, or that [`Checks::done_until`] has moved.
    changed: Notify,
}

/// What has come of holding each reading against the one before, and against other clocks.
#[derive(Default)]
struct Checks {
    /// False until a term's first reading. A node whose pause got it sealed has committed nothing since.
    has_previous: bool,
    done_until: Option<Instant>,
    trusted_since: Timestamp,
    unpublished: Option<DoubtedTimes>,
    /// The latest only. It spares a write for each commit of a database whose stamps are ahead.
    published: Option<DoubtedTimes>,
    reply_skew: Skew,
    /// The last reading with which some node's wall clock agreed.
    vouched: Option<Reading>,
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
        let (reading, aging, checks, inquiry, wanted, changed) = Default::default();
        Self { tasks, reading, aging, checks, inquiry, wanted, changed }
    }

    /// Until it is set, this is the node's own clock.
    pub fn now(&self) -> Timestamp {
        let wall = self.tasks.wall_clock().into();
        self.reading.read().map_or(wall, |reading| reading.stamp(self.tasks.now(), wall))
    }

    /// The time by which timers come due, in milliseconds since 1970. It is [`Self::now`], but never far ahead of the
    /// store's own dates. A due time that was counted from a clock's leap would put its timer off for as long.
    pub fn timers_ms(&self) -> u64 {
        let bound = Some(self.at_least()).filter(|it| *it != Timestamp::UNKNOWN);
        let now = bound.map_or(self.now(), |it| self.now().min(it + TIMERS_LEAD));
        now.since_1970().as_millis() as u64
    }

    /// Counts from some time in the past, and does not leap when this node's clocks do.
    pub fn aging(&self, now: Instant) -> Duration {
        self.aging.read().read(now)
    }

    /// A time that has certainly passed, whatever this node's clocks do.
    pub fn passed(&self) -> Timestamp {
        if broken!(ExpiryTrustsTheWallClock) {
            return self.tasks.wall_clock().into();
        }
        self.reading.read().map_or(Timestamp::UNKNOWN, |reading| reading.date)
    }

    /// The same, but closer to the present: both this node's clock and the date on some reply have reached it.
    pub fn at_least(&self) -> Timestamp {
        let Some(reading) = *self.reading.read() else { return Timestamp::UNKNOWN };
        let (by_own, skew) = (reading.at_least(self.tasks.now()), self.checks.lock().reply_skew);
        let by_replies = self.aging.read().latest_date(skew);
        by_replies.map_or(by_own, |it| it.clamp(reading.date, by_own))
    }

    /// A time that has not passed yet, if this node's clock is not slow by over a tenth.
    pub fn at_most(&self) -> Timestamp {
        self.reading.read().map_or_else(|| self.now(), |it| it.at_most(self.tasks.now()))
    }

    /// Since then, this node has read the store's clock without a break, and found no jump.
    pub fn trusted_since(&self) -> Timestamp {
        self.checks.lock().trusted_since
    }

    /// For the commit that follows one with the `last` stamp.
    pub fn stamp_after(&self, last: Timestamp) -> Timestamp {
        self.check_stamp(last).max(last + Timestamp::TICK)
    }

    /// Doubts the times until a stamp that has been given, if it lies in the future. Returns the present.
    pub fn check_stamp(&self, given: Timestamp) -> Timestamp {
        let now = self.now();
        if doubts_ahead(given, now).is_some_and(|times| self.checks.lock().doubt(times)) {
            self.wanted.notify_one();
        }
        now
    }

    /// A `stamp` that has just been given, with the wall clock's time if that [disputes](Self::is_disputed) it.
    pub fn both_times(&self, stamp: Timestamp) -> TwoTimes {
        let by_node = if self.is_disputed() { self.tasks.wall_clock().into() } else { stamp };
        TwoTimes { stamp, by_node }
    }

    /// Whether no other clock agrees with the store's: neither the wall clock, nor the monotonic one,
    /// counted from when the store's was last [vouched for](Self::vouch_for).
    pub fn is_disputed(&self) -> bool {
        let Some(reading) = *self.reading.read() else { return false };
        let (now, wall) = (self.tasks.now(), self.tasks.wall_clock().into());
        let is_borne_out = |vouched: Reading| vouched.agrees(now, reading.stamp(now, wall));
        !reading.agrees(now, wall) && !self.checks.lock().vouched.is_some_and(is_borne_out)
    }

    /// Some node's wall clock has agreed with this reading.
    pub fn vouch_for(&self, reading: Reading) {
        self.checks.lock().vouched = Some(reading);
    }

    /// Returns once a reading has been made that began no sooner than `time`.
    pub async fn until_read_since(&self, time: Instant) {
        until(&self.changed, || self.reading.read().filter(|it| it.began >= time)).await;
    }

    /// Has the clock read now, and any doubts published. It waits for as long as the node has no term.
    pub async fn read_again(&self) {
        let asked = self.tasks.now();
        self.wanted.notify_one();
        until(&self.changed, || self.checks.lock().done_until.filter(|&it| it >= asked)).await;
    }

    /// Whether a reading has begun since `time`, and any doubts that it raised are published.
    pub fn was_read_after(&self, time: Timestamp) -> bool {
        let began = self.checks.lock().done_until;
        began.is_some_and(|began| time <= self.now() - (self.tasks.now() - began))
    }

    pub fn begin_term(&self) {
        self.checks.lock().has_previous = false;
    }

    /// Goes by this reading from now on, and publishes the times that it puts in doubt.
    pub async fn take(&self, store: &Store, reading: Reading) {
        self.adopt(reading, Skew::default());
        // A write that keeps failing must not stop the readings. The next one tries again.
        if self.tasks.within(PUBLISHED_WITHIN, self.publish_doubts(store)).await.is_some() {
            self.checks.lock().done_until = Some(reading.began);
            self.changed.notify_waiters();
        }
    }

    /// For a segment that has just been written to `key`. `reply` is a reading by the date on its reply.
    ///
    /// It returns at once unless that shows the stamps to be wrong. Only then is the object's own date
    /// read, which no proxy changes. It is false if the segment must not count as landed.
    pub(super) async fn check_reply(
        &self,
        store: &Store,
        (key, version): (&str, &Version),
        reply: Option<Reading>,
    ) -> bool {
        self.aging.write().handle_reply(self.tasks.now(), reply);
        let is_odd = |reply: &Reading| {
            let Checks { has_previous, reply_skew, .. } = *self.checks.lock();
            has_previous && reply.contradicts(self.tasks.now(), self.now(), reply_skew)
        };
        let is_in_order =
            reply.filter(is_odd).is_none() && self.checks.lock().unpublished.is_none();
        if is_in_order || broken!(TheDateOfAReplyIsIgnored) {
            return true;
        }
        let inquire = async {
            let _alone = self.inquiry.lock().await;
            if let Some(reply) = reply.filter(is_odd) {
                let head = store.get(Purpose::Lease, key, Some(0..1)).await;
                // With no date on its objects, the store's replies are all that there is.
                let date = head.filter(|it| it.version == *version)?.date;
                let date = date.map_or(reply.date, Timestamp::from);
                self.adopt(Reading { date, ..reply }, Skew::of(reply.date, date));
            }
            self.publish_doubts(store).await;
            Some(())
        };
        Box::pin(self.tasks.within(PUBLISHED_WITHIN, inquire)).await.flatten().is_some()
    }

    fn adopt(&self, reading: Reading, reply_skew: Skew) {
        let (mut current, mut checks) = (self.reading.write(), self.checks.lock());
        let previous = current.filter(|_| checks.has_previous);
        // A segment's reading may have overtaken this one, which would bring back the error that it mended.
        if previous.is_some_and(|it| it.began > reading.began && it.date > reading.date) {
            return;
        }
        let (now, wall) = (self.tasks.now(), self.tasks.wall_clock().into());
        let doubts = previous.map(|it| reading.doubts(it, now, wall));
        if doubts != Some(None) {
            checks.trusted_since = reading.date;
        }
        doubts.flatten().map(|times| checks.doubt(times));
        (*current, checks.has_previous, checks.reply_skew) = (Some(reading), true, reply_skew);
        self.changed.notify_waiters();
    }

    async fn publish_doubts(&self, store: &Store) {
        let Some(times) = self.checks.lock().unpublished else { return };
        doubted_times::publish(store, times).await;
        let mut checks = self.checks.lock();
        checks.unpublished.take_if(|it| *it == times);
        checks.published = Some(times);
    }
}
