//! Noticing that this process has not run for a while.
//!
//! A request is dated from when it is read, but in a frozen process it can lie in a socket for any
//! length of time. Its client meanwhile sends it to another node, and once the idempotency record
//! of that copy has expired, this one would apply again. A record outlasts the ten minutes that
//! clients are promised by 30 s, and a request may take 20 s to reach its database. So a request that
//! may have lain here for the other 10 s must not be run.
//!
//! Long pauses are counted. A request bears the count from before it arrived, and is void under any other.

use std::time::Duration;

use crate::Instant;

/// A process that runs looks at least this often.
pub const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A longer time between two looks was a pause.
const SHORTEST: Duration = Duration::from_secs(1);
/// Pauses are a long one once they add up to this.
const LONG: Duration = Duration::from_secs(8);
/// Pauses add up, since a moment between two is not enough to read what is waiting. Each second of
/// running makes up for this many.
const CATCH_UP: u32 = 8;

#[derive(Debug, Default)]
pub struct Pauses {
    last_look: Option<Instant>,
    behind: Duration,
    count: u16,
}

impl Pauses {
    /// The number of long pauses so far. Whoever looks first after one notices it, so no timer has
    /// to win a race with the requests that were waiting.
    pub fn look(&mut self, now: Instant) -> u16 {
        let last = self.last_look.unwrap_or(now);
        self.last_look = Some(last.max(now));
        self.behind = match now - last {
            gap if gap > SHORTEST => self.behind + gap,
            gap => self.behind.saturating_sub(gap * CATCH_UP),
        };
        if self.behind >= LONG {
            (self.behind, self.count) = (Duration::ZERO, self.count.wrapping_add(1));
        }
        self.count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_after(gaps_ms: impl IntoIterator<Item = u64>) -> u16 {
        let (mut pauses, mut now) = (Pauses::default(), Instant::default());
        pauses.look(now);
        for gap in gaps_ms {
            now = now + Duration::from_millis(gap);
            pauses.look(now);
        }
        pauses.look(now)
    }

    #[test]
    fn a_long_pause_is_counted_once_and_so_are_short_ones_with_no_time_between() {
        assert_eq!(count_after([250, 60_000, 250, 250]), 1);
        assert_eq!(count_after([5000, 1, 5000]), 1);
        assert_eq!(count_after([5000, 250, 250, 250].repeat(100)), 0);
    }
}
