//! Memory for small requests beside a backlog of larger ones.
//!
//! Large writes that wait for a transaction grow until their database is at its threshold, and that
//! transaction's [overdraft](super::overdraft) takes it further. A read waits for neither, and should not
//! be refused for them. So a small request *passes* them: the threshold is applied to what its database
//! holds without the larger requests' bodies and without the overdraft. Its tenant's total counts in full.

use std::sync::atomic::Ordering::Relaxed;

use super::{Charge, Holder, Use};
use crate::tuning::{PASSING_OF_LITTLE, SMALL_ARRIVAL_BYTES};

pub(super) fn is_small(arrival_bytes: usize) -> bool {
    arrival_bytes <= SMALL_ARRIVAL_BYTES
}

impl Holder {
    /// Whether a new request of `bytes` may pass the backlog. Few may at a time, or a flood of small
    /// requests would take the room that the larger ones need to run.
    pub(super) fn may_arrive_past_backlog(&self, bytes: usize) -> bool {
        let small_bytes = self.0.parent.small_arrived_bytes.load(Relaxed);
        is_small(bytes)
            && small_bytes <= self.ledger().little_bytes() / PASSING_OF_LITTLE
            && self.fits_past_backlog(small_bytes + 2 * bytes)
    }

    fn fits_past_backlog(&self, bytes: usize) -> bool {
        let above = &self.0.parent;
        let passed = above.large_arrived_bytes.load(Relaxed) + above.overdrawn_bytes.load(Relaxed);
        let queued_bytes = self.ledger().queue.wanted_bytes();
        passed > 0 && self.check_between(queued_bytes, passed, Use::Requests, bytes).is_ok()
    }
}

impl Charge {
    /// Whether it is part of a small request, and may grow past its database's backlog. Steps must leave
    /// that room to others, since they have the overdraft.
    pub(super) fn passes_backlog(&self, more_bytes: usize) -> bool {
        self.purpose == Use::Requests
            && !self.may_overdraw
            && is_small(self.beside_bytes)
            && !self.is_large_request(more_bytes)
            && self.holder.fits_past_backlog(more_bytes)
    }
}
