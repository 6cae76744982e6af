//! Waiting for memory that a tenant is owed.
//!
//! Beside hundreds of large holders the threshold falls below an equal share. A small tenant that is
//! within its share then waits in a queue, and is not refused. Nobody else is granted what the queue
//! wants, and tenants that are over their shares give memory back until it can be served.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use roost_format::Tenant;

use super::books::Totals;
use super::{Cause, Charge, Holder, Ledger, OverShare, Use};
use crate::scheduler::tuning::memory::{
    LEFT_BY_LARGE_REQUESTS, LOOK_FOR_OWED_EVERY, OWED_PATIENCE, SMALL_TENANT, shared_bytes,
};

#[derive(Default)]
pub(super) struct Queue {
    /// Oldest first.
    claims: Mutex<BTreeMap<u64, (Tenant, Use, usize)>>,
    wanted_bytes: AtomicUsize,
}

impl Queue {
    pub fn wanted_bytes(&self) -> usize {
        self.wanted_bytes.load(Relaxed)
    }
}

/// A place in the queue, until it is dropped.
struct Claim<'a> {
    queue: &'a Queue,
    number: u64,
}

impl<'a> Claim<'a> {
    /// `None` if its tenant is waiting for all that it is owed already.
    fn new(holder: &'a Holder, purpose: Use, bytes: usize) -> Option<Self> {
        let (queue, tenant) = (&holder.ledger().queue, &holder.account().tenant);
        let mut claims = queue.claims.lock();
        let own = claims.values().filter(|(it, ..)| it == tenant);
        let claimed: usize = own.map(|(.., bytes)| bytes).sum();
        let [_, held, _] = holder.balances();
        holder.is_owed(&held.read(), purpose, claimed + bytes).then(|| {
            let number = claims.last_key_value().map_or(0, |(last, _)| last + 1);
            claims.insert(number, (tenant.clone(), purpose, bytes));
            queue.wanted_bytes.fetch_add(bytes, Relaxed);
            Self { queue, number }
        })
    }

    fn bytes_ahead(&self) -> usize {
        self.queue.claims.lock().range(..self.number).map(|(_, (.., bytes))| bytes).sum()
    }
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        let (.., bytes) = self.queue.claims.lock().remove(&self.number).expect("it is queued");
        self.queue.wanted_bytes.fetch_sub(bytes, Relaxed);
    }
}

impl Ledger {
    pub(super) fn equal_share_bytes(&self) -> usize {
        shared_bytes(self.capacity_bytes) / self.tenants.len().max(1)
    }

    /// What must come back before the whole queue can be served.
    pub(super) fn deficit_bytes(&self) -> usize {
        let wanted @ 1.. = self.queue.wanted_bytes() else { return 0 };
        let (node, claims) = (self.node.read(), self.queue.claims.lock());
        let free = claims.values().map(|&(_, purpose, _)| self.free_for(purpose, &node)).min();
        let needed = wanted + self.capacity_bytes / LEFT_BY_LARGE_REQUESTS;
        free.map_or(0, |free| needed.saturating_sub(free))
    }
}

impl Holder {
    /// Whether a tenant that holds so much has a right to `bytes` more. A larger one goes by the
    /// threshold alone, which also keeps one of its databases from taking all that it has.
    pub(super) fn is_owed(&self, tenant: &Totals, purpose: Use, bytes: usize) -> bool {
        let held = tenant.of(Use::Requests) + tenant.of(Use::Writes) + bytes;
        matches!(purpose, Use::Requests | Use::Writes)
            && held <= self.ledger_bytes() / SMALL_TENANT
            && held <= self.ledger().equal_share_bytes()
    }

    /// Follows up a `refusal`. If that was of memory which is owed, it waits some seconds for it.
    pub async fn wait_if_owed<F: Future<Output = ()>>(
        &self,
        mut refusal: OverShare,
        sleep: impl Fn(Duration) -> F,
    ) -> Result<Charge, OverShare> {
        let Cause::Owed(purpose) = refusal.cause else { return Err(refusal) };
        let bytes = refusal.wanted_bytes;
        let claim = Claim::new(self, purpose, bytes).ok_or(refusal)?;
        for _ in 0..OWED_PATIENCE.as_millis() / LOOK_FOR_OWED_EVERY.as_millis() {
            sleep(LOOK_FOR_OWED_EVERY).await;
            match self.check_behind(claim.bytes_ahead(), purpose, bytes) {
                Ok(()) => return Ok(self.charge(purpose, bytes)),
                Err(again) => refusal = again,
            }
            if refusal.cause != Cause::Owed(purpose) {
                break;
            }
        }
        Err(refusal)
    }

    /// An error if its tenant's requests hold more than its share, while others wait for theirs.
    /// Those that take their time are then ended. Each that is lessens the deficit.
    pub fn may_keep_requests(&self) -> Result<(), OverShare> {
        let [_, tenant, database] = self.balances().map(|it| it.read().of(Use::Requests));
        let wanted_bytes = self.ledger().deficit_bytes();
        if wanted_bytes == 0 || tenant <= self.ledger().equal_share_bytes() {
            return Ok(());
        }
        let cause = Cause::Threshold;
        Err(OverShare { wanted_bytes, database_bytes: database, tenant_bytes: tenant, cause })
    }
}

impl Charge {
    /// As [`Self::try_resize`], but it waits for memory that is owed.
    pub async fn resize_or_wait<F: Future<Output = ()>>(
        &mut self,
        bytes: usize,
        sleep: impl Fn(Duration) -> F,
    ) -> Result<(), OverShare> {
        if let Err(refusal) = self.try_resize(bytes) {
            // Boxed, or every request would have room for it.
            let _granted = Box::pin(self.holder.wait_if_owed(refusal, sleep)).await?;
            self.resize(bytes);
        }
        Ok(())
    }
}
