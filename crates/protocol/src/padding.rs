//! How large the pings to a peer should be: the detection of black holes, as in RFC 8899.
//!
//! A path may carry small packets and silently drop large ones. Bare pings would then vouch for a peer
//! that no real call reaches. So when a call is overdue, a ping of 10 KB and then one of its size are
//! sent as *trials*. If either is lost too, all pings and their answers are padded, until one passes.
//!
//! Most calls are overdue for their SQL, or for a link that is full. Pings are repeated when they are
//! slow, so if they were padded from the first they would choke such a link, and convict a sound peer.

use std::time::Duration;

use crate::Instant;

/// More than a jumbo frame, since it may be the answer to a small call that hangs.
const LEAST_BYTES: usize = 10 << 10;
/// A larger message travels in parts, and so is no harder on the path. A ping must stay in one part, or
/// it would queue behind tenants' large calls.
pub const MOST_BYTES: usize = 60 << 10;
/// A trial that has had no answer for this long is taken for lost.
pub const TRIAL_LIMIT: Duration = Duration::from_secs(4);
/// This bounds what trials add to a link.
const PASS_STANDS: Duration = Duration::from_secs(3);
/// With no further overdue call. It is long enough for a peer to be sealed as isolated.
pub const LAPSES_AFTER: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub struct Padding {
    /// Each is a size, and when it ceases to count.
    wanted: (usize, Instant),
    passed: (usize, Instant),
    /// A trial has neither passed nor been lost yet. A second would only lengthen the queue that it is in.
    is_trying: bool,
}

impl Padding {
    pub fn bytes(&self, now: Instant) -> usize {
        current(self.wanted, now)
    }

    /// Returns the size of the trial to begin, if one is due. A small one must pass first. The call may only be
    /// in a queue, which trials of its size would double.
    pub fn handle_overdue(&mut self, call_bytes: usize, now: Instant) -> Option<usize> {
        let bytes = call_bytes.clamp(LEAST_BYTES, MOST_BYTES);
        if bytes <= current(self.passed, now) {
            return None;
        }
        if self.bytes(now) > 0 {
            self.handle_lost(bytes, now);
            return None;
        }
        let bytes = if current(self.passed, now) == 0 { LEAST_BYTES } else { bytes };
        (!std::mem::replace(&mut self.is_trying, true)).then_some(bytes)
    }

    /// A trial of so many bytes has been lost, be it this node's or another's.
    pub fn handle_lost(&mut self, bytes: usize, now: Instant) {
        self.is_trying = false;
        let bytes = bytes.min(MOST_BYTES);
        if bytes > current(self.passed, now) {
            self.wanted = (bytes.max(self.bytes(now)), now + LAPSES_AFTER);
        }
    }

    /// A ping with so much padding has been answered, with no relay.
    pub fn handle_passed(&mut self, bytes: usize, now: Instant) {
        if bytes >= self.bytes(now).max(1) {
            *self = Self { passed: (bytes, now + PASS_STANDS), ..Self::default() };
        }
    }
}

fn current((bytes, until): (usize, Instant), now: Instant) -> usize {
    if now < until { bytes } else { 0 }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> Instant {
        Instant::from_origin(Duration::from_secs(seconds))
    }

    #[test]
    fn an_overdue_call_begins_one_trial_at_a_time_and_pads_nothing() {
        let mut padding = Padding::default();
        let trials = [1, 2].map(|now| padding.handle_overdue(1 << 30, at(now)));
        assert_eq!((trials, padding.bytes(at(2))), ([Some(LEAST_BYTES), None], 0));
        padding.handle_passed(LEAST_BYTES, at(2));
        let trials = [3, 4].map(|now| padding.handle_overdue(1 << 30, at(now)));
        assert_eq!((trials, padding.bytes(at(4))), ([Some(MOST_BYTES), None], 0));
    }

    #[test]
    fn no_second_trial_begins_however_long_the_first_queues() {
        let mut padding = Padding::default();
        padding.handle_overdue(1, at(1));
        assert_eq!(padding.handle_overdue(1, at(60)), None);
        padding.handle_lost(1, at(60));
        assert_eq!(padding.handle_overdue(1, at(80)), Some(LEAST_BYTES));
    }

    #[test]
    fn padding_lasts_until_a_ping_as_large_has_passed_or_no_call_is_overdue() {
        let mut padding = Padding::default();
        padding.handle_lost(1 << 30, at(1));
        padding.handle_overdue(1, at(2));
        padding.handle_passed(LEAST_BYTES, at(3));
        assert_eq!([11, 12].map(|now| padding.bytes(at(now))), [MOST_BYTES, 0]);
        padding.handle_passed(MOST_BYTES, at(4));
        assert_eq!(padding.bytes(at(4)), 0);
    }

    #[test]
    fn a_pass_stands_for_a_while_and_only_for_calls_that_are_no_larger() {
        for (call_bytes, now, trial) in
            [(1, 3, None), (20_000, 1, Some(20_000)), (1, 4, Some(LEAST_BYTES))]
        {
            let mut padding = Padding::default();
            padding.handle_overdue(1, at(1));
            padding.handle_passed(LEAST_BYTES, at(1));
            assert_eq!(padding.handle_overdue(call_bytes, at(now)), trial);
        }
    }
}
