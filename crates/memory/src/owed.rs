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
use crate::tuning::{
    LEFT_BY_LARGE_REQUESTS, LOOK_FOR_OWED_EVERY, OWED_PATIENCE, SMALL_TENANT, shared_bytes,
};

/// Tens of thousands may be in it, and each looks often. So nothing here visits them all.
#[derive(Default)]
pub(super) struct Queue {
    claims: Mutex<Claims>,
    /// For each [`Use`].
    wanted_bytes: [AtomicUsize; Use::ALL.len()],
}

#[derive(Default)]
struct Claims {
    /// The bytes of each, oldest first.
    in_order: BTreeMap<u64, usize>,
    by_tenant: BTreeMap<Tenant, usize>,
}

impl Queue {
    pub fn wanted_bytes(&self) -> usize {
        self.wanted_bytes.iter().map(|it| it.load(Relaxed)).sum()
    }

    fn wanted_for(&self, purpose: Use) -> &AtomicUsize {
        &self.wanted_bytes[purpose as usize]
    }
}

/// A place in the queue, until it is dropped.
struct Claim<'a> {
    holder: &'a Holder,
    purpose: Use,
    number: u64,
}

impl<'a> Claim<'a> {
    /// `None` if its tenant is waiting for all that it is owed already.
    fn new(holder: &'a Holder, purpose: Use, bytes: usize) -> Option<Self> {
        let (queue, tenant) = (&holder.ledger().queue, &holder.account().tenant);
        let mut claims = queue.claims.lock();
        let claimed = claims.by_tenant.get(tenant).unwrap_or(&0) + bytes;
        let [_, held, _] = holder.balances();
        holder.is_owed(&held.read(), purpose, claimed).then(|| {
            let number = claims.in_order.last_key_value().map_or(0, |(last, _)| last + 1);
            claims.in_order.insert(number, bytes);
            claims.by_tenant.insert(tenant.clone(), claimed);
            queue.wanted_for(purpose).fetch_add(bytes, Relaxed);
            Self { holder, purpose, number }
        })
    }

    /// It stops counting once they would leave nothing.
    fn bytes_ahead(&self) -> usize {
        let ledger = self.holder.ledger();
        let kept_back = match self.purpose {
            Use::Requests => ledger.capacity_bytes / LEFT_BY_LARGE_REQUESTS,
            _ => 0,
        };
        let room = ledger.free_for(self.purpose, &ledger.node.read()).saturating_sub(kept_back);
        let claims = ledger.queue.claims.lock();
        let mut older = claims.in_order.range(..self.number).map(|(_, bytes)| bytes);
        let add = |sum: usize, bytes| Some(sum + bytes).filter(|&sum| sum < room);
        older.try_fold(0, add).unwrap_or(ledger.capacity_bytes)
    }
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        let (queue, tenant) = (&self.holder.ledger().queue, &self.holder.account().tenant);
        let mut claims = queue.claims.lock();
        let bytes = claims.in_order.remove(&self.number).expect("it is queued");
        if let Some((tenant, claimed)) = claims.by_tenant.remove_entry(tenant)
            && claimed > bytes
        {
            claims.by_tenant.insert(tenant, claimed - bytes);
        }
        queue.wanted_for(self.purpose).fetch_sub(bytes, Relaxed);
    }
}

impl Ledger {
    pub(super) fn equal_share_bytes(&self) -> usize {
        shared_bytes(self.capacity_bytes) / self.tenants.len().max(1)
    }

    /// Whether some tenant must wait until others give memory back.
    pub fn is_in_deficit(&self) -> bool {
        self.deficit_bytes() > 0
    }

    /// What must come back before the whole queue can be served.
    pub(super) fn deficit_bytes(&self) -> usize {
        let wanted @ 1.. = self.queue.wanted_bytes() else { return 0 };
        let purposes =
            Use::ALL.into_iter().filter(|&it| self.queue.wanted_for(it).load(Relaxed) > 0);
        let free = purposes.map(|purpose| self.free_for(purpose, &self.node.read())).min();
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

    /// As [`Self::try_charge`] for a request, but it waits for memory that is owed.
    pub async fn charge_or_wait<F: Future<Output = ()>>(
        &self,
        bytes: usize,
        sleep: impl Fn(Duration) -> F,
    ) -> Result<Charge, OverShare> {
        match self.try_charge(Use::Requests, bytes) {
            Err(refusal) => Box::pin(self.wait_if_owed(refusal, sleep)).await,
            granted => granted,
        }
    }

    /// Follows up a `refusal`. If that was of memory which is owed, it waits some seconds for it.
    /// The largest of some [rivals](Cause::Rivals) is owed its turn too.
    pub async fn wait_if_owed<F: Future<Output = ()>>(
        &self,
        mut refusal: OverShare,
        sleep: impl Fn(Duration) -> F,
    ) -> Result<Charge, OverShare> {
        let purpose = match refusal.cause {
            Cause::Owed(purpose) => purpose,
            Cause::Rivals { own_bytes } => {
                return self.outwait_rivals(refusal, own_bytes, sleep).await;
            }
            Cause::Threshold | Cause::TooLarge { .. } => return Err(refusal),
        };
        let bytes = refusal.wanted_bytes;
        let claim = Claim::new(self, purpose, bytes).ok_or(refusal)?;
        for _ in 0..OWED_PATIENCE.as_millis() / LOOK_FOR_OWED_EVERY.as_millis() {
            sleep(LOOK_FOR_OWED_EVERY).await;
            match self.check_between(claim.bytes_ahead(), 0, purpose, bytes) {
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
