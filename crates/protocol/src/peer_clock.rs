//! Putting a deadline on another node's clock.
//!
//! A forwarded request can sit in a socket, or in a frozen process, for any length of time. If it
//! could still run then, it might do so after its client has looked and seen that it had not, or
//! after its idempotency record has expired. So it bears a time on its receiver's clock after which it is void.

use crate::Instant;

/// No clock is assumed to run slower than this against another, as for read leases.
const SLOWEST_RATE: f64 = 0.9;

/// The last reading that a peer sent of its clock, and ours when that arrived.
#[derive(Debug, Default)]
pub struct PeerClock(Option<(Instant, Instant)>);

impl PeerClock {
    /// It is from the answer to a call that was made at `asked`. If it is less than we took the clock to
    /// show by then, our last reading was wrong, or that clock has stood still.
    pub fn handle_reading(&mut self, theirs: Instant, asked: Instant, now: Instant) {
        let is_refuted =
            self.0.is_some_and(|(_, heard)| heard < asked) && theirs < self.at_least(asked);
        if is_refuted || theirs > self.at_least(now) {
            self.0 = Some((theirs, now));
        }
    }

    /// The least that the peer's clock will show when ours shows `ours`. With no reading, or an old
    /// one, that may be long past. The peer then refuses the request, and its answer has a reading.
    pub fn at_least(&self, ours: Instant) -> Instant {
        let later =
            |(theirs, heard): (Instant, Instant)| theirs + (ours - heard).mul_f64(SLOWEST_RATE);
        self.0.map(later).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn at(seconds: u64) -> Instant {
        Instant::from_origin(Duration::from_secs(seconds))
    }

    #[test]
    fn a_deadline_errs_early_and_a_late_reading_does_not_set_it_back() {
        let mut clock = PeerClock::default();
        assert_eq!(clock.at_least(at(20)), at(0));
        clock.handle_reading(at(1000), at(9), at(10));
        clock.handle_reading(at(1001), at(11), at(15));
        assert_eq!(clock.at_least(at(20)), at(1009));
    }

    #[test]
    fn a_reading_that_is_far_ahead_stands_only_until_a_later_call_is_answered() {
        let mut clock = PeerClock::default();
        clock.handle_reading(at(1_000_000), at(9), at(10));
        clock.handle_reading(at(999), at(9), at(11));
        assert_eq!(clock.at_least(at(10)), at(1_000_000), "that one may merely be late");
        clock.handle_reading(at(1002), at(12), at(13));
        assert_eq!(clock.at_least(at(23)), at(1011));
    }
}
