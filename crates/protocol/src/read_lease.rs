//! Read leases: how an owner knows, without asking, that no other node has served its databases.
//!
//! Each log write that succeeds lets the node answer for a time *T*, counted from when it was sent.
//! The segment records *T*, and the expiry never moves back. A peer that takes over waits *T*/0.9
//! after it first sees the newest segment. Seeing follows sending, so the old lease ends first,
//! provided that clock rates differ by less than 10%.
//!
//! A request needs only to have *arrived* within the lease: it was concurrent with any takeover
//! after that, and may be ordered before it. A *strict* request trusts no clock. It waits for a
//! *witness*: a segment or a [peek](crate::peeks) that was sent after it arrived, neither of which
//! succeeds in a log that was sealed by then.

use std::time::Duration;

use roost_breaks::broken;
use roost_format::Slot;

use crate::Instant;
use crate::log::{Log, READ_LEASE};
use crate::peeks::{Peek, Peeks};

/// A copy of what a [`Log`] last showed, so that a read need not wait for whoever has the log.
#[derive(Clone, Copy, Debug)]
pub struct ReadLease {
    /// When the newest segment that has landed was first sent.
    renewed: Option<Instant>,
    expiry: Instant,
    landed_to: Slot,
    peeked: Peek,
    /// However early a request arrived, a node that is cut off answers nothing after this long.
    max_age: Duration,
    is_renounced: bool,
}

/// What one request needs of the lease.
#[derive(Clone, Copy, Debug)]
pub struct Needed {
    pub arrived: Instant,
    /// For a strict request, one past the first slot that was unsent at its arrival. Otherwise zero.
    pub landed_to: Slot,
    /// This peek or a later one will do in place of that segment.
    pub peek: Peek,
}

impl ReadLease {
    /// `period` is the time within which a node that is cut off must stop answering (P3).
    pub fn new(period: Duration) -> Self {
        let ((expiry, peeked), max_age) = (Default::default(), max_age(period));
        Self { renewed: None, expiry, landed_to: Slot(0), peeked, max_age, is_renounced: false }
    }

    /// Call it whenever a segment of `log` has landed.
    pub fn renew<T>(&mut self, log: &Log<T>) {
        assert!(log.lease_expiry() >= self.expiry, "the expiry never moves back");
        assert!(log.landed_to() >= self.landed_to, "what has landed stays");
        (self.renewed, self.expiry) = (log.read_lease(), log.lease_expiry());
        self.landed_to = log.landed_to();
    }

    /// Call it whenever a peek has been answered. A peek gives no time, since no sealer sees it.
    pub fn note_peeks(&mut self, peeks: &Peeks) {
        self.peeked = peeks.confirmed();
    }

    /// Covers nothing ever again, which is what a seal otherwise waits to be sure of.
    pub fn renounce(&mut self) {
        self.is_renounced = true;
    }

    /// Whether it is certain that no other node served this term's databases before the request arrived.
    pub fn covers(&self, needed: Needed, now: Instant) -> bool {
        let is_in_time =
            |age| needed.arrived < self.expiry && age < self.max_age || broken!(NoReadLease);
        !self.is_renounced
            && self.has_witnessed(needed.landed_to, needed.peek)
            && self.age(now).is_some_and(is_in_time)
    }

    pub fn has_witnessed(&self, landed_to: Slot, peek: Peek) -> bool {
        self.landed_to >= landed_to || self.peeked >= peek
    }

    /// Whether the log has landed lately. It is a sign of health, and allows no reply.
    pub fn is_recent(&self, now: Instant) -> bool {
        !self.is_renounced && self.age(now).is_some_and(|age| age < READ_LEASE.min(self.max_age))
    }

    pub fn age(&self, now: Instant) -> Option<Duration> {
        self.renewed.map(|sent| now - sent)
    }

    pub fn landed_to(&self) -> Slot {
        self.landed_to
    }
}

/// For how long after it was sent a segment lets a node answer, if that must stop within `period`.
pub(crate) fn max_age(period: Duration) -> Duration {
    period * 9 / 10
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Instant {
        Instant::from_origin(Duration::from_millis(ms))
    }

    fn arrived(ms: u64) -> Needed {
        Needed { arrived: at(ms), landed_to: Slot(0), peek: Peeks::default().handle_arrival() }
    }

    /// As after a first segment that was sent at time zero.
    fn lease() -> ReadLease {
        let new = ReadLease::new(Duration::from_secs(10));
        ReadLease { renewed: Some(at(0)), expiry: at(1800), landed_to: Slot(1), ..new }
    }

    #[test]
    fn a_request_that_arrived_in_time_is_covered_until_the_period_is_nearly_over() {
        assert!(lease().covers(arrived(1799), at(8999)));
        assert!(!lease().covers(arrived(1799), at(9000)));
        assert!(!lease().covers(arrived(1800), at(1800)));
    }

    #[test]
    fn a_strict_request_waits_for_a_later_segment() {
        assert!(!lease().covers(Needed { landed_to: Slot(2), ..arrived(1) }, at(1)));
    }

    #[test]
    fn a_lease_that_is_new_or_renounced_covers_nothing() {
        let mut renounced = lease();
        renounced.renounce();
        for lease in [ReadLease::new(Duration::from_secs(10)), renounced] {
            assert!(!lease.covers(arrived(0), at(0)) && !lease.is_recent(at(0)));
        }
    }
}
