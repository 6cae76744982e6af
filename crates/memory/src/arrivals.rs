//! Letting new requests in only while that leaves room to run those that are inside.
//!
//! A request that waits holds memory, and needs more to run. So a backlog that went all the way to the
//! threshold could never be worked off.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use super::books::Balance;
use super::passing::is_small;
use super::{Cause, Charge, Holder, OverShare, Use};
use crate::tuning::{SMALL_TENANT, SPARED_OF_FREE};

impl Holder {
    /// For a request that has just come. It holds `beside_bytes` already.
    pub fn try_charge_arrival(
        &self,
        bytes: usize,
        beside_bytes: usize,
    ) -> Result<Charge, OverShare> {
        self.check_backlog(bytes, beside_bytes)?;
        let mut charge = self.charge(Use::Requests, 0).beside(beside_bytes);
        charge.try_resize(bytes)?;
        charge.arrived_bytes = bytes + beside_bytes;
        self.arrivals_like(charge.arrived_bytes).fetch_add(charge.arrived_bytes, Relaxed);
        Ok(charge)
    }

    /// The count to which an arrival of `bytes` belongs.
    pub(super) fn arrivals_like(&self, bytes: usize) -> &AtomicUsize {
        let above = &self.0.parent;
        if is_small(bytes) { &above.small_arrived_bytes } else { &above.large_arrived_bytes }
    }

    /// The same for a step of a transaction. The backlog may be waiting for it, and so cannot keep it out.
    pub fn try_charge_step(&self, bytes: usize, beside_bytes: usize) -> Result<Charge, OverShare> {
        self.try_charge_arrival(bytes, beside_bytes).or_else(|_| {
            let mut charge = self.charge(Use::Requests, 0).beside(beside_bytes);
            charge.allow_overdraft(true);
            charge.try_resize(bytes).map(|()| charge)
        })
    }

    /// A tenant's requests are let in only while they hold less than is free, or little. One database
    /// meets the threshold well before that, so its own must also have room to grow. The request that
    /// asks holds `own_bytes` already, which are no backlog.
    pub fn check_backlog(&self, wanted_bytes: usize, own_bytes: usize) -> Result<(), OverShare> {
        let [node, tenant, database] = self.balances().map(Balance::read);
        let of_tenant = tenant.of(Use::Requests).saturating_sub(own_bytes);
        let of_database = self.0.parent.small_arrived_bytes.load(Relaxed)
            + self.0.parent.large_arrived_bytes.load(Relaxed);
        let (ledger, little) = (self.ledger(), self.ledger().little_bytes());
        let most = ledger.free_for(Use::Requests, &node).max(ledger.capacity_bytes / SMALL_TENANT);
        // A request holds at most as much again outside its arrival's charge. The rest is running, and is room.
        let running = database.of(Use::Requests).saturating_sub(own_bytes + 2 * of_database);
        let to_run = of_database.min(little).saturating_sub(running);
        // A write may double as it begins. It leaves more than that, so that a read gets past a backlog of them.
        let to_pass = (2 * (own_bytes + wanted_bytes)).min(little);
        // A large request may pass its database's threshold, by a rule of its own.
        let leaves_room = to_run == 0
            || own_bytes + wanted_bytes > little
            || self.check(Use::Requests, to_run + to_pass).is_ok()
            || self.may_arrive_past_backlog(own_bytes + wanted_bytes)
            || of_database <= little && self.is_owed(&tenant, Use::Requests, wanted_bytes);
        if of_tenant <= most && leaves_room {
            return Ok(());
        }
        let (tenant_bytes, database_bytes) = (tenant.sum(), database.sum());
        Err(OverShare { wanted_bytes, database_bytes, tenant_bytes, cause: Cause::Threshold })
    }

    /// Whether it can afford `bytes` for a request's buffer that only saves time. As much again must be
    /// left, and its tenant must stay far from having [new requests](Self::try_charge_arrival) refused.
    pub fn can_spare(&self, bytes: usize) -> bool {
        let [node, tenant, _] = self.balances().map(Balance::read);
        let most = self.ledger().free_for(Use::Requests, &node) / SPARED_OF_FREE;
        tenant.of(Use::Requests) + bytes <= most && self.check(Use::Requests, 2 * bytes).is_ok()
    }
}
