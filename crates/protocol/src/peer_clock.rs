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
    pub fn handle_reading(&mut self, theirs: Instant, now: Instant) {
        if theirs > self.at_least(now) {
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
        clock.handle_reading(at(1000), at(10));
        clock.handle_reading(at(1001), at(15));
        assert_eq!(clock.at_least(at(20)), at(1009));
    }
}
