//! Memory for the steps of a transaction that other requests are waiting for.
//!
//! The writes that wait for a transaction may hold all that their database is allowed. They give it back
//! only once the transaction has ended, so they must not count against its steps. A step that the threshold
//! refuses is therefore given an *overdraft*. A database's overdrafts are held to the threshold by themselves,
//! so a client that makes all its requests look like steps can at most double its database's part.

use std::sync::atomic::Ordering::Relaxed;

use super::{Charge, Holder, OverShare, Use, is_within_threshold};
use crate::tuning::{LEFT_BY_LARGE_REQUESTS, OVERDRAWN_HEADS, REQUEST_BYTES};

impl Holder {
    /// For a request's head. Only its body can show whether it is a step, so some heads may overdraw too.
    pub fn try_charge_head(&self) -> Result<Charge, OverShare> {
        let mut charge = self.charge(Use::Requests, 0);
        let overdrawn_bytes = self.0.parent.overdrawn_bytes.load(Relaxed);
        charge.allow_overdraft(overdrawn_bytes < OVERDRAWN_HEADS * REQUEST_BYTES);
        charge.try_resize(REQUEST_BYTES).map(|()| charge)
    }
}

impl Charge {
    /// Says whether it is for a step of a stream that holds a connection.
    pub fn allow_overdraft(&mut self, is_step: bool) {
        self.may_overdraw = is_step;
    }

    pub fn may_overdraw(&self) -> bool {
        self.may_overdraw
    }

    /// Counts `more_bytes` as overdrawn if they fit. The caller then adds them to the charge.
    pub(super) fn overdraw(&mut self, more_bytes: usize) -> bool {
        let (ledger, overdrawn) = (self.holder.ledger(), &self.holder.0.parent.overdrawn_bytes);
        let [node, tenant, _] = self.holder.balances().map(|it| it.read());
        // Steps can wait for a transaction too. Each leaves its own size again, so that a COMMIT still fits.
        let needed = 2 * more_bytes + self.own_bytes();
        let left_to_others =
            ledger.queue.wanted_bytes() + ledger.capacity_bytes / LEFT_BY_LARGE_REQUESTS;
        let left = ledger.free_for(Use::Requests, &node).saturating_sub(needed + left_to_others);
        let (of_tenant, of_database) = (tenant.of(Use::Requests), overdrawn.load(Relaxed));
        let fits = self.may_overdraw
            && is_within_threshold(of_tenant + needed, of_database + needed, left);
        if fits {
            self.overdrawn_bytes += more_bytes;
            overdrawn.fetch_add(more_bytes, Relaxed);
        }
        fits
    }

    /// What a charge gives back pays off its overdraft first.
    pub(super) fn repay(&mut self, bytes: usize) {
        let bytes = bytes.min(self.overdrawn_bytes);
        if bytes > 0 {
            self.overdrawn_bytes -= bytes;
            self.holder.0.parent.overdrawn_bytes.fetch_sub(bytes, Relaxed);
        }
    }
}
