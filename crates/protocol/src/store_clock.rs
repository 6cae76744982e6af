//! The time by the store's own clock, on which the stamps of commits and the expiry of history rest.
//!
//! A node learns it from the date on an object that it has just written. That is only to the second, and a
//! user who restores to a time needs better. So a stamp is the node's wall clock, but held within what the
//! last reading allows. A clock that is right gives exact stamps, and one that is wrong by a year gives
//! stamps that are wrong by about two seconds. Expiry uses the date alone, which the store has certainly reached.
//!
//! Some stores round a date down, and some round it up or to the nearest second. A node cannot tell which, so it
//! leaves a wall clock alone that is right by any of them. Where dates are only compared with each other, a store
//! that rounds up is one whose clock is a second ahead, and that does no harm.
//!
//! This file has the rules by which a wrong clock is noticed. docs/internals/design.md says who applies each.

use std::time::Duration;

use roost_breaks::broken;
use roost_format::{DoubtedTimes, Timestamp};

use crate::Instant;

/// A date is rounded by no more than this.
const DATE_PRECISION: Duration = Duration::from_secs(1);
/// The manual promises a time to about this much.
pub const ALLOWED_ERROR: Duration = Duration::from_secs(2);

/// The store gave this `date` to a write that it made between `began` and `ended`.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    pub date: Timestamp,
    pub began: Instant,
    pub ended: Instant,
}

/// How far the dates on replies are from those on their objects, as behind a proxy with a wrong clock.
#[derive(Clone, Copy, Debug, Default)]
pub struct Skew {
    ahead: Duration,
    behind: Duration,
}

impl Skew {
    pub fn of(reply: Timestamp, object: Timestamp) -> Self {
        Self { ahead: reply.since(object), behind: object.since(reply) }
    }
}

impl Reading {
    /// The best guess at the store's time `now`, when the node's own clock says `wall`.
    pub fn stamp(self, now: Instant, wall: Timestamp) -> Timestamp {
        if broken!(StampsTrustTheWallClock) {
            return wall;
        }
        let (earliest, latest) = self.bounds(now);
        // The date may have been rounded up.
        let earliest = earliest - DATE_PRECISION;
        // A stamp that is late only keeps history longer, so a clock that is plainly wrong errs that way.
        if wall + DATE_PRECISION < earliest { latest } else { wall.max(earliest).min(latest) }
    }

    /// The least and the most that the store's clock shows `now`, if its dates are that clock's whole seconds.
    fn bounds(self, now: Instant) -> (Timestamp, Timestamp) {
        (self.date + (now - self.ended), self.date + DATE_PRECISION + (now - self.began))
    }

    /// A time that has passed by `now`, even if the node's clock is fast by a tenth.
    pub fn at_least(self, now: Instant) -> Timestamp {
        self.date + (now - self.ended) * 9 / 10
    }

    /// A time that has not passed by `now`, even if the node's clock is slow by a tenth.
    pub fn at_most(self, now: Instant) -> Timestamp {
        self.date + DATE_PRECISION + (now - self.began) * 10 / 9
    }

    /// Whether another clock, which says `time` at `now`, is as close to the store's as the manual promises.
    pub fn agrees(self, now: Instant, time: Timestamp) -> bool {
        !self.contradicts(now, time, Skew::default())
    }

    /// Whether a clock that says `time` at `now` is too far from this reading, which may be off by its `skew`.
    pub fn contradicts(self, now: Instant, time: Timestamp, skew: Skew) -> bool {
        let (earliest, latest) = self.bounds(now);
        earliest.since(time) > ALLOWED_ERROR + skew.ahead
            || time.since(latest) > ALLOWED_ERROR + skew.behind
    }

    /// If this reading shows that the `previous` one has come to give wrong stamps by `now`: all the stamps that
    /// it can have given, and all the true times of those commits. Either clock may have jumped or stood still.
    pub fn doubts(self, previous: Self, now: Instant, wall: Timestamp) -> Option<DoubtedTimes> {
        let (earliest, latest) = self.bounds(now);
        let stretch = |from: Timestamp, to| DoubtedTimes::between(from - DATE_PRECISION, to);
        let by_previous = stretch(previous.date, previous.bounds(now).1);
        (!self.agrees(now, previous.stamp(now, wall)))
            .then(|| by_previous.joined_with(stretch(earliest, latest)))
    }
}

/// The time by which idempotency records grow old. It is the monotonic clock's, but never gains more than
/// [`Aging::LEAD`] on the store's dates. So a record ends early only if both clocks run ahead.
#[derive(Clone, Copy, Debug, Default)]
pub struct Aging {
    /// What it read, and when.
    set: (Duration, Instant),
    /// How far it may go from there. `None` for a store that gives no dates.
    credit: Option<Duration>,
    latest_date: Timestamp,
    /// When the reply with that date came.
    dated_at: Instant,
}

impl Aging {
    /// Within the slack of [`crate::idempotency::LIFETIME`].
    const LEAD: Duration = Duration::from_secs(20);

    pub fn read(&self, now: Instant) -> Duration {
        self.set.0 + (now - self.set.1).min(self.credit.unwrap_or(Duration::MAX))
    }

    /// The store's latest date, if it gives any. No clock of the node has a part in it.
    pub fn latest_date(&self, skew: Skew) -> Option<Timestamp> {
        self.credit.map(|_| self.latest_date + skew.behind - skew.ahead)
    }

    /// A write has been answered. `reply` is a reading by the date on that answer.
    pub fn handle_reply(&mut self, now: Instant, reply: Option<Reading>) {
        let (reading, earned) = (self.read(now), reply.map(|it| it.date.since(self.latest_date)));
        let left = self.credit.map_or(Self::LEAD, |it| it - (reading - self.set.0));
        self.credit = earned.map(|earned| (left + earned).min(Self::LEAD));
        self.set = (reading, now.max(self.set.1));
        // A much earlier date shows that the store's clock has gone back, but only on a write that was sent after the
        // latest date was known. Any other reply may merely be late, and the next would earn the same seconds again.
        let is_news = |reply: &Reading| {
            reply.date > self.latest_date
                || reply.began > self.dated_at && self.latest_date.since(reply.date) > Self::LEAD
        };
        if let Some(reply) = reply.filter(is_news) {
            (self.latest_date, self.dated_at) = (reply.date, now);
        }
    }
}

/// The times that a log's last commits may wrongly seem to come before, if its holder could not check their stamps.
///
/// A log is never silent for long unless its holder is paused or its writes are held up. The bucket cannot tell
/// those apart, so a commit that follows a silence is doubted. `checked` is the date of the last segment whose
/// reply the holder is known to have had. `later` has the other segments' dates, each with whether it has a commit.
pub fn doubts_after_a_silence(
    checked: Option<Timestamp>,
    later: impl Iterator<Item = (Timestamp, bool)> + Clone,
) -> Option<DoubtedTimes> {
    let last_commit = later.clone().filter(|it| it.1).map(|it| it.0).max()?;
    let mut dates = Vec::from_iter(later.map(|it| it.0).chain(checked));
    dates.retain(|&date| Some(date) >= checked && date <= last_commit);
    dates.sort_unstable();
    let silence = dates.windows(2).find(|pair| pair[1].since(pair[0]) > ALLOWED_ERROR)?;
    // The stamps were allowed to be that early already.
    Some(DoubtedTimes::between(silence[0] - ALLOWED_ERROR - DATE_PRECISION, last_commit))
}

/// If a database's `last` stamp is further ahead of `now` than two sound clocks can differ: the times
/// that its next commit will wrongly seem to come after.
pub fn doubts_ahead(last: Timestamp, now: Timestamp) -> Option<DoubtedTimes> {
    (last.since(now) > 2 * ALLOWED_ERROR).then(|| DoubtedTimes::between(now, last))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_right_clock_is_exact_and_a_wrong_one_is_held_near_the_store() {
        let ms = Duration::from_millis;
        let (began, date) = (Instant::default(), Timestamp::from(ms(1_000_000)));
        let reading = Reading { date, began, ended: began + ms(200) };
        let stamp = |wall| reading.stamp(began + ms(5000), wall);
        assert_eq!(stamp(date + ms(5432)), date + ms(5432));
        assert_eq!(stamp(date + ms(3500)), date + ms(3800));
        assert_eq!(stamp(Timestamp(1)), date + ms(6000));
        assert_eq!(stamp(Timestamp(u64::MAX)), date + ms(6000));
    }

    #[test]
    fn a_right_clock_is_exact_whichever_way_the_store_rounds() {
        let ms = Duration::from_millis;
        let (began, now) = (Instant::default(), Instant::default() + ms(5000));
        for (written, added) in
            (1_000_000..1_001_000).flat_map(|it| [(it, 0), (it, 500), (it, 1000)])
        {
            let date = Timestamp::from(ms((written + added) / 1000 * 1000));
            let (reading, wall) =
                (Reading { date, began, ended: began }, ms(written + 5000).into());
            assert_eq!(reading.stamp(now, wall), wall, "{written} + {added}");
            assert!(reading.agrees(now, wall), "{written} + {added}");
        }
    }

    #[test]
    fn aging_keeps_to_the_slower_clock() {
        let aged = |clocks: fn(u64) -> (u64, Option<u64>)| {
            let (mut aging, mut now) = (Aging::default(), Instant::default());
            for (monotonic, date) in (0..=100).map(clocks) {
                now = Instant::default() + Duration::from_secs(monotonic);
                let date = date.map(|it| Duration::from_secs(1000 + it).into());
                aging.handle_reply(now, date.map(|date| Reading { date, began: now, ended: now }));
            }
            aging.read(now).as_secs()
        };
        assert_eq!(aged(|s| (s, Some(s))), 100);
        assert_eq!(aged(|s| (s, None)), 100);
        assert_eq!(aged(|s| (s, Some(s * 9))), 100);
        assert_eq!(aged(|s| (s, Some(if s < 50 { s + 500 } else { s }))), 100);
        assert_eq!(aged(|s| (s + s / 10 * 700, Some(s))), 119);
        assert_eq!(aged(|s| (s * 9, Some(s % 2))), 21);
    }

    #[test]
    fn two_leaps_around_a_late_reply_gain_no_more_than_one() {
        let at = |seconds| Instant::default() + Duration::from_secs(seconds);
        let mut aging = Aging::default();
        let mut reply = |began, ended, date| {
            let (date, began, ended) = (Duration::from_secs(date).into(), at(began), at(ended));
            aging.handle_reply(ended, Some(Reading { date, began, ended }));
            aging.read(ended)
        };
        let before = reply(30, 30, 1030);
        // The store's clock stands at 1030 throughout. The write that began at 5 is answered after the first leap.
        reply(5, 500, 1005);
        reply(501, 501, 1030);
        assert_eq!(reply(1000, 1000, 1030) - before, Aging::LEAD);
    }

    #[test]
    fn a_jump_either_way_puts_the_times_on_both_of_its_sides_in_doubt() {
        let time = |seconds| Timestamp::from(Duration::from_secs(seconds));
        let reading = |date, after_s| {
            let began = Instant::default() + Duration::from_secs(after_s);
            Reading { date: time(date), began, ended: began }
        };
        let doubts =
            |date| reading(date, 60).doubts(reading(1000, 0), reading(0, 60).ended, time(1060));
        assert_eq!([doubts(1058), doubts(1060), doubts(1062)], [None; 3]);
        assert_eq!(doubts(1660), Some(DoubtedTimes { from: time(999), to: time(1662) }));
        assert_eq!(doubts(460), Some(DoubtedTimes { from: time(459), to: time(1062) }));
    }

    #[test]
    fn only_a_commit_that_follows_a_silence_unchecked_is_doubted() {
        let time = |seconds| Timestamp::from(Duration::from_secs(seconds));
        let doubts = |checked, later: &[(u64, bool)]| {
            let later = later.iter().map(|&(date, has_commit)| (time(date), has_commit));
            doubts_after_a_silence(Some(time(checked)), later)
        };
        assert_eq!(doubts(100, &[(102, false), (104, true), (300, false)]), None);
        assert_eq!(doubts(300, &[(100, true), (300, true), (301, true)]), None);
        let doubted = Some(DoubtedTimes { from: time(98), to: time(302) });
        assert_eq!(doubts(100, &[(301, true), (101, false), (300, false)]), doubted);
    }
}
