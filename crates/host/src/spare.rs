//! Whether this thread has time for work that is optional, such as compressing a message to a peer.
//!
//! Optional work must not lower what a node can carry. So it gets only the time up to three quarters of a
//! request thread's, and none while the machine is short of cores. The thread's [rests](crate::rest) tell both.

use std::cell::Cell;
use std::time::{Duration, Instant};

/// An idle millisecond pays for this many of work.
const WORK_PER_IDLE: u32 = 3;
/// The work that a thread may do on credit. It covers a burst, such as the replies that one segment lets go.
const CREDIT: Duration = Duration::from_millis(20);

thread_local! {
    /// Only request threads have one.
    static ACCOUNT: Cell<Option<Account>> = const { Cell::new(None) };
}

#[derive(Clone, Copy)]
struct Account {
    /// Work that no idle time had paid for, as of `since`.
    owed: Duration,
    /// When the thread last began or ended its work.
    since: Instant,
    is_short_of_cores: bool,
}

impl Account {
    fn new(now: Instant) -> Self {
        Self { owed: Duration::ZERO, since: now, is_short_of_cores: false }
    }

    fn at_waking(self, now: Instant) -> Self {
        let owed = self.owed.saturating_sub((now - self.since) * WORK_PER_IDLE);
        Self { owed, since: now, ..self }
    }

    /// The debt is capped, so that an overload is soon forgotten.
    fn at_parking(self, now: Instant, is_short_of_cores: bool) -> Self {
        let owed = (self.owed + (now - self.since)).min(CREDIT * 2);
        Self { owed, since: now, is_short_of_cores }
    }

    fn has_time(self, now: Instant) -> bool {
        !self.is_short_of_cores && self.owed + (now - self.since) < CREDIT
    }
}

pub(crate) fn begin_work(now: Instant) {
    ACCOUNT.set(Some(ACCOUNT.get().unwrap_or(Account::new(now)).at_waking(now)));
}

pub(crate) fn end_work(now: Instant, is_short_of_cores: bool) {
    ACCOUNT
        .set(Some(ACCOUNT.get().unwrap_or(Account::new(now)).at_parking(now, is_short_of_cores)));
}

pub(crate) fn has_time() -> bool {
    ACCOUNT.get().is_none_or(|account| account.has_time(Instant::now()))
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND: Duration = Duration::from_millis(2);

    /// The part of a thread's rounds that do optional work, if each has so much that is needed and so much that is not.
    fn part_done(needed_us: u64, optional_us: u64) -> f64 {
        let mut now = Instant::now();
        let (mut account, mut done) = (Account::new(now), 0);
        for _ in 0..10_000 {
            let next = now + ROUND;
            now += Duration::from_micros(needed_us);
            if account.has_time(now) {
                now += Duration::from_micros(optional_us);
                done += 1;
            }
            account = account.at_parking(now, false);
            now = now.max(next);
            account = account.at_waking(now);
        }
        f64::from(done) / 10_000.0
    }

    #[test]
    fn optional_work_fills_a_thread_to_three_quarters_and_no_further() {
        assert_eq!(part_done(1_000, 400), 1.0);
        assert!((0.49..0.51).contains(&part_done(1_300, 400)));
        assert!(part_done(1_600, 400) < 0.01);
    }

    #[test]
    fn a_long_stretch_of_work_ends_it_and_a_short_pause_makes_up_for_any() {
        let (start, hour) = (Instant::now(), Duration::from_secs(3_600));
        let account = Account::new(start);
        assert!(account.has_time(start + CREDIT / 2) && !account.has_time(start + CREDIT));
        let later = start + hour + CREDIT;
        assert!(account.at_parking(start + hour, false).at_waking(later).has_time(later));
    }

    #[test]
    fn an_idle_thread_has_no_time_on_a_machine_that_is_short_of_cores() {
        let now = Instant::now();
        assert!(
            !Account::new(now).at_parking(now, true).at_waking(now + CREDIT).has_time(now + CREDIT)
        );
    }
}
