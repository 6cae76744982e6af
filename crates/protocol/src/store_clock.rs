//! The time by the store's own clock, on which the stamps of commits and the expiry of history rest.
//!
//! A node learns it from the date on an object that it has just written. That is only to the second, and a
//! user who restores to a time needs better. So a stamp is the node's wall clock, but held within what the
//! last reading allows. A clock that is right gives exact stamps, and one that is wrong by a year gives
//! stamps that are wrong by about two seconds. Expiry uses the date alone, which has certainly passed.

use std::time::Duration;

use roost_breaks::broken;
use roost_format::Timestamp;

use crate::Instant;

/// A date is rounded down by less than this.
const DATE_PRECISION: Duration = Duration::from_secs(1);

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
        let earliest = self.date + (now - self.ended);
        let latest = self.date + DATE_PRECISION + (now - self.began);
        // A stamp that is late only keeps history longer, so a clock that is plainly wrong errs that way.
        if wall + DATE_PRECISION < earliest { latest } else { wall.max(earliest).min(latest) }
    }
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
}
