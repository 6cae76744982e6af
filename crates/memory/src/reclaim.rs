//! Choosing who gives memory back, so that there is always some free.
//!
//! What databases and writes hold stays when their clients have gone, and was granted under a
//! threshold that may have been far higher. So a tenant that is near the threshold or past it gives
//! some back. If the node is short with no large holder to blame, it has too many small ones, and any
//! may be asked. Either way the first to go is the holding with most bytes times idle time.

use std::cmp::Reverse;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::books::Balance;
use super::{Above, Holder, Ledger, Use, held_against, is_within_threshold};
use crate::tuning::{
    CROWDED_WHEN_KEPT, FREE_AT_LEAST, PLAN_RESTORED_PER_ROUND, RECLAIM_AT_OF_FREE, SMALL_TENANT,
    THRESHOLD_OF_FREE, planned_bytes,
};

/// Memory that an open database could give back.
#[derive(Clone, Debug)]
pub struct Reclaimable {
    pub holder: Holder,
    pub bytes: usize,
    pub idle: Duration,
    /// It is on its way back already.
    pub is_promised: bool,
}

/// The node as it will be, once what has been chosen so far is back.
#[derive(Clone, Copy)]
struct Outlook {
    capacity: usize,
    /// By databases and writes.
    kept: usize,
    free: usize,
    /// What tenants that wait for their shares still lack.
    deficit: usize,
    equal_share: usize,
}

impl Outlook {
    fn is_too_much(self, tenant_bytes: usize) -> bool {
        tenant_bytes > self.free.saturating_mul(RECLAIM_AT_OF_FREE)
            || self.deficit > 0 && tenant_bytes > self.equal_share
    }

    /// If it is requests that have filled the node, they would only take what was given back.
    fn is_crowded(self) -> bool {
        self.free < self.capacity / FREE_AT_LEAST && self.kept > self.capacity / CROWDED_WHEN_KEPT
    }
}

impl Ledger {
    /// Whether [`Self::reclaim`] might choose anything.
    pub fn is_short(&self) -> bool {
        let outlook = self.outlook();
        outlook.is_crowded() || outlook.is_too_much(self.node.read().sum())
    }

    /// What databases and writes hold beyond [`planned_bytes`], or in the way of charges that were refused.
    pub fn surplus_bytes(&self) -> usize {
        let lowered = self.plan_lowered_bytes.load(Relaxed);
        (self.outlook().kept + lowered).saturating_sub(planned_bytes(self.capacity_bytes))
    }

    /// Call it once in each round of maintenance. Room that was made for a refused charge is given up slowly,
    /// so that it is still there when the request is sent again.
    pub fn handle_round(&self) {
        let restore = |bytes: usize| bytes - bytes.div_ceil(PLAN_RESTORED_PER_ROUND);
        self.plan_lowered_bytes.update(Relaxed, Relaxed, restore);
    }

    /// Whether even small holders are being asked to give memory back.
    pub fn is_crowded(&self) -> bool {
        self.outlook().is_crowded()
    }

    /// The positions in `offers` of those that should be given back, the most pressing first.
    pub fn reclaim(&self, offers: &[Reclaimable]) -> Vec<usize> {
        let mut order = Vec::from_iter(0..offers.len());
        let waste = |offer: &Reclaimable| offer.bytes as u128 * (offer.idle.as_millis() + 1);
        order.sort_by_key(|&at| (!offers[at].is_promised, Reverse(waste(&offers[at]))));

        let (mut outlook, mut chosen, mut tenants) = (self.outlook(), vec![], FxHashMap::default());
        for spares_small_holders in [true, false] {
            order.retain(|&at| {
                let Reclaimable { holder, bytes, is_promised, .. } = &offers[at];
                let tenant = tenants
                    .entry(&holder.account().tenant)
                    .or_insert_with(|| holder.tenant_bytes());
                let goes = *is_promised
                    || outlook.is_too_much(*tenant)
                    || outlook.is_crowded() && !spares_small_holders;
                if goes {
                    *tenant = tenant.saturating_sub(*bytes);
                    outlook.kept = outlook.kept.saturating_sub(*bytes);
                    outlook.free += bytes;
                    outlook.deficit = outlook.deficit.saturating_sub(*bytes);
                    chosen.extend((!is_promised).then_some(at));
                }
                !goes
            });
        }
        chosen
    }

    fn outlook(&self) -> Outlook {
        let (node, deficit) = (self.node.read(), self.deficit_bytes());
        Outlook {
            deficit,
            equal_share: if deficit > 0 { self.equal_share_bytes() } else { usize::MAX },
            capacity: self.capacity_bytes,
            kept: node.of(Use::Databases) + node.of(Use::Writes),
            free: self.free_for(Use::Databases, &node).min(self.free_for(Use::Writes, &node)),
        }
    }
}

impl Holder {
    /// Has maintenance checkpoint until `bytes` more would be granted, or as near to that as it can get.
    /// Commits stay in memory only to save writes, which is no reason to refuse anything.
    pub fn ask_for_checkpoints(&self, purpose: Use, bytes: usize) {
        let ([node, tenant, database], ledger) =
            (self.balances().map(Balance::read), self.ledger());
        let [tenant_bytes, database_bytes] = held_against(purpose, &tenant, &database);
        let weight = tenant_bytes + bytes + self.weigh(database_bytes + bytes);
        let lacking = (bytes + weight.div_ceil(THRESHOLD_OF_FREE))
            .saturating_sub(ledger.free_for(purpose, &node));
        // What writes give back within their reserve is of no use to anything else.
        let reserved = if purpose == Use::Writes { 0 } else { ledger.reserve(Use::Writes) };
        if let freed @ 1.. = lacking.min(node.of(Use::Writes).saturating_sub(reserved)) {
            let kept = node.of(Use::Databases) + node.of(Use::Writes) - freed;
            let lowered = planned_bytes(ledger.capacity_bytes).saturating_sub(kept);
            ledger.plan_lowered_bytes.fetch_max(lowered, Relaxed);
        }
    }

    /// Whether it may keep what only saves time, which would otherwise just be reclaimed.
    pub fn has_plenty(&self) -> bool {
        let outlook = self.ledger().outlook();
        !outlook.is_crowded() && !outlook.is_too_much(self.tenant_bytes())
    }

    /// Whether a client that takes its time over a body or a reply should be cut short. Each that
    /// is leaves more free, so only as many are as need be.
    ///
    /// Once the node is tight it goes by the measure that refuses. Otherwise a tenant could keep what it
    /// got while there was plenty, in a few databases, while one that holds less was refused.
    /// A tenant within its equal share is spared, unless the process itself is near its limit.
    pub fn is_hoarding(&self) -> bool {
        let Above { tenant, ledger, .. } = &self.0.parent;
        if self.is_owed(&tenant.balance.read(), Use::Requests, 0) && !self.is_process_overgrown() {
            return false;
        }
        let free = ledger.free_for(Use::Requests, &ledger.node.read());
        let [tenant, database] =
            [&tenant.balance, &self.0.balance].map(|it| it.read().of(Use::Requests));
        let is_tight = free < ledger.capacity_bytes / FREE_AT_LEAST;
        let is_large = tenant > ledger.capacity_bytes / SMALL_TENANT;
        tenant > free.saturating_mul(RECLAIM_AT_OF_FREE)
            || is_tight && is_large && !is_within_threshold(tenant, database, free)
            || self.may_keep_requests().is_err()
    }

    /// If not, no holder [is](Self::is_hoarding).
    pub fn may_anyone_be_hoarding(&self) -> bool {
        let (ledger, node) = (self.ledger(), self.ledger().node.read());
        let free = ledger.free_for(Use::Requests, &node);
        node.of(Use::Requests) > free.saturating_mul(RECLAIM_AT_OF_FREE)
            || free < ledger.capacity_bytes / FREE_AT_LEAST
            || ledger.deficit_bytes() > 0
    }

    fn tenant_bytes(&self) -> usize {
        self.0.parent.tenant.balance.read().sum()
    }
}
