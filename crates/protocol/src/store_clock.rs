//! The time by the store's own clock, on which the stamps of commits and the expiry of history rest.
//!
//! A node learns it from the date on an object that it has just written. That is only to the second, and a
//! user who restores to a time needs better. So a stamp is the node's wall clock, but held within what the
//! last reading allows. A clock that is right gives exact stamps, and one that is wrong by a year gives
//! stamps that are wrong by about two seconds. Expiry uses the date alone, which has certainly passed.

use std::time::Duration;

use roost_breaks::broken;
use roost_format::{DoubtedTimes, Timestamp};

use crate::Instant;

/// A date is rounded down by less than this.
const DATE_PRECISION: Duration = Duration::from_secs(1);
/// The manual promises a time to about this much.
const ALLOWED_ERROR: Duration = Duration::from_secs(2);

/// The store gave this `date` to a write that it made between `began` and `ended`.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    pub date: Timestamp,
    pub began: Instant,
    pub ended: Instant,
}

impl Reading {
    /// The best guess at the store's time `now`, when the node's own clock says `wall`.
    pub fn stamp(self, now: Instant, wall: Timestamp) -> Timestamp {
        if broken!(StampsTrustTheWallClock) {
            return wall;
        }
        let (earliest, latest) = self.bounds(now);
        // A stamp that is late only keeps history longer, so a clock that is plainly wrong errs that way.
        if wall + DATE_PRECISION < earliest { latest } else { wall.max(earliest).min(latest) }
    }

    fn bounds(self, now: Instant) -> (Timestamp, Timestamp) {
        (self.date + (now - self.ended), self.date + DATE_PRECISION + (now - self.began))
    }

    /// A time that has passed by `now`, even if the node's clock is fast by a tenth.
    pub fn at_least(self, now: Instant) -> Timestamp {
        self.date + (now - self.ended) * 9 / 10
    }

    /// If this reading shows that the `previous` one had come to give wrong stamps: all the stamps that it
    /// can have given, and all the true times of those commits. Either clock may have jumped or stood still.
    pub fn doubts(self, previous: Self, wall: Timestamp) -> Option<DoubtedTimes> {
        let (stamp, (earliest, latest)) =
            (previous.stamp(self.ended, wall), self.bounds(self.ended));
        let by_previous = DoubtedTimes::between(previous.date, previous.bounds(self.ended).1);
        (earliest.since(stamp).max(stamp.since(latest)) > ALLOWED_ERROR)
            .then(|| by_previous.joined_with(DoubtedTimes::between(earliest, latest)))
    }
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
        assert_eq!(stamp(date + ms(4500)), date + ms(4800));
        assert_eq!(stamp(Timestamp(1)), date + ms(6000));
        assert_eq!(stamp(Timestamp(u64::MAX)), date + ms(6000));
    }

    #[test]
    fn a_jump_either_way_puts_the_times_on_both_of_its_sides_in_doubt() {
        let time = |seconds| Timestamp::from(Duration::from_secs(seconds));
        let reading = |date, after_s| {
            let began = Instant::default() + Duration::from_secs(after_s);
            Reading { date: time(date), began, ended: began }
        };
        let doubts = |date| reading(date, 60).doubts(reading(1000, 0), time(1060));
        assert_eq!([doubts(1058), doubts(1060), doubts(1062)], [None; 3]);
        assert_eq!(doubts(1660), Some(DoubtedTimes { from: time(1000), to: time(1662) }));
        assert_eq!(doubts(460), Some(DoubtedTimes { from: time(460), to: time(1062) }));
    }
}
