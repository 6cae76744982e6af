//! Charges that are larger than their database's part.
//!
//! A request holds several times its largest value, which on a small node is more than the threshold gives
//! one database. So one may take most of what is free, provided that it leaves the others room.
//!
//! Several such requests that grow together are *rivals*: each is in the others' way. If all were refused,
//! and sent again together, none would ever run. So the largest waits while the others are refused.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use super::books::Balance;
use super::{Cause, Charge, Holder, Ledger, OverShare, Use};
use crate::tuning::{ALONE_OF_FREE, LITTLE, LOOK_FOR_OWED_EVERY, RIVAL_PATIENCE};

impl Ledger {
    pub(super) fn little_bytes(&self) -> usize {
        self.capacity_bytes / LITTLE
    }
}

impl Charge {
    /// Whether it may grow past the threshold. Little else may be held for the same use, and its database
    /// must have left little else behind. Only a large request may have more beside it, if that could still
    /// double, and if it is not just one of a crowd on its database.
    pub(super) fn fits_alone(&self, more_bytes: usize) -> bool {
        let [node, tenant, database] = self.holder.balances().map(Balance::read);
        let (ledger, rival_bytes) = (self.holder.ledger(), self.rival_bytes());
        let taken = more_bytes + rival_bytes + ledger.queue.wanted_bytes();
        let left = ledger.free_for(self.purpose, &node).saturating_sub(taken);
        let is_in_a_crowd =
            database.of(self.purpose) > 2 * self.own_bytes() + more_bytes + ledger.little_bytes();
        (rival_bytes == 0 || self.is_large_request(more_bytes) && !is_in_a_crowd)
            && (self.purpose == Use::Writes || database.of(Use::Writes) <= ledger.little_bytes())
            && tenant.of(self.purpose) + more_bytes <= ALONE_OF_FREE * left
    }

    /// Marks a `refusal` that the end of other requests might lift.
    pub(super) fn blame_rivals(&self, refusal: OverShare) -> OverShare {
        if refusal.cause == Cause::Threshold
            && self.is_large_request(refusal.wanted_bytes)
            && self.rival_bytes() > 0
        {
            return OverShare { cause: Cause::Rivals { own_bytes: self.own_bytes() }, ..refusal };
        }
        refusal
    }

    pub(super) fn own_bytes(&self) -> usize {
        self.beside_bytes + self.bytes
    }

    /// What others hold for the same use, beyond a little.
    fn rival_bytes(&self) -> usize {
        let ledger = self.holder.ledger();
        ledger.held_bytes(self.purpose).saturating_sub(self.own_bytes() + ledger.little_bytes())
    }

    pub(super) fn is_large_request(&self, more_bytes: usize) -> bool {
        self.purpose == Use::Requests
            && self.own_bytes() + more_bytes > self.holder.ledger().little_bytes()
    }
}

/// The node's one place for a request that waits for its rivals. A larger request takes it over.
struct Place<'a> {
    holders_bytes: &'a AtomicUsize,
    bytes: usize,
}

impl<'a> Place<'a> {
    fn take(ledger: &'a Ledger, bytes: usize) -> Option<Self> {
        let holders_bytes = &ledger.waiting_rival_bytes;
        (holders_bytes.fetch_max(bytes, Relaxed) < bytes).then(|| Self { holders_bytes, bytes })
    }

    fn is_lost(&self) -> bool {
        self.holders_bytes.load(Relaxed) != self.bytes
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let _ = self.holders_bytes.compare_exchange(self.bytes, 0, Relaxed, Relaxed);
    }
}

impl Holder {
    /// Waits for the memory that was refused to a request of `own_bytes`, unless a larger one waits.
    pub(super) async fn outwait_rivals<F: Future<Output = ()>>(
        &self,
        refusal: OverShare,
        own_bytes: usize,
        sleep: impl Fn(Duration) -> F,
    ) -> Result<Charge, OverShare> {
        let place = Place::take(self.ledger(), own_bytes + refusal.wanted_bytes).ok_or(refusal)?;
        let mut charge = self.charge(Use::Requests, 0).beside(own_bytes);
        for _ in 0..RIVAL_PATIENCE.as_millis() / LOOK_FOR_OWED_EVERY.as_millis() {
            if place.is_lost() || self.may_keep_requests().is_err() {
                break;
            }
            sleep(LOOK_FOR_OWED_EVERY).await;
            match charge.try_resize(refusal.wanted_bytes) {
                Err(OverShare { cause: Cause::Rivals { .. }, .. }) => {}
                answer => return answer.map(|()| charge),
            }
        }
        Err(refusal)
    }
}
