//! A client's wait for a database to change.
//!
//! The wait lives here, as a series of calls that the owner holds for some seconds each. So it outlasts
//! a failover, and what it returns has passed the output gate like any other description.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roost_format::{Tenant, TxId};
use roost_protocol::scheduler::Account;
use tokio_util::sync::CancellationToken;

use super::Frontend;
use crate::request::{Description, Failure, ReadMode};
use crate::runtime::tasks::unless;

/// Half of the calls that may be under way to one peer, so that waits cannot crowd out commits.
const PLACES: usize = 1 << 15;
/// Between the starts of two calls. An owner of an earlier build holds none.
const LEAST_GAP: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Waits {
    places: Mutex<Places>,
    ended: CancellationToken,
}

#[derive(Default)]
struct Places {
    taken: usize,
    by_tenant: BTreeMap<Tenant, usize>,
}

struct Place<'a>(&'a Waits, &'a Tenant);

impl Waits {
    /// A tenant may take a place while it has fewer than are free, which always leaves some for others.
    fn take_place<'a>(&'a self, tenant: &'a Tenant) -> Option<Place<'a>> {
        let Places { taken, by_tenant } = &mut *self.places.lock();
        (by_tenant.get(tenant).copied().unwrap_or(0) < PLACES - *taken).then(|| {
            *taken += 1;
            *by_tenant.entry(tenant.clone()).or_default() += 1;
            Place(self, tenant)
        })
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let Places { taken, by_tenant } = &mut *self.0.places.lock();
        let own = by_tenant.get_mut(self.1).expect("this place is counted");
        (*taken, *own) = (*taken - 1, *own - 1);
        if *own == 0 {
            by_tenant.remove(self.1);
        }
    }
}

impl Frontend {
    /// Describes the database once a transaction after `after` is durable, or when `limit` has passed.
    /// `None` as soon as there is no such database.
    pub async fn wait_for_change(
        self: &Arc<Self>,
        account: &Account,
        after: TxId,
        limit: Duration,
        read: Option<ReadMode>,
    ) -> Result<Option<Description>, Failure> {
        let crowded = || Failure::overloaded("This tenant has too many waits on this node");
        let _place = self.waits.take_place(&account.tenant).ok_or_else(crowded)?;
        let holder = self.service.memory.holder(account);
        let _inside = self.clients.admit(&self.tasks, &holder, 0, 0).await?;
        let changed = self.tasks.within(limit, self.until_changed(account, after, read));
        let found = match unless(self.waits.ended.cancelled(), changed).await {
            Some(Some(changed)) => changed?,
            Some(None) => self.measure(account, None, read).await?,
            None => return Err(Failure::retry("This node is stopping")),
        };
        Ok(Some(found).filter(|found| found.exists))
    }

    async fn until_changed(
        self: &Arc<Self>,
        account: &Account,
        after: TxId,
        read: Option<ReadMode>,
    ) -> Result<Description, Failure> {
        let mut was_refused = false;
        loop {
            let asked = self.tasks.now();
            match self.measure(account, Some(after), read).await {
                Ok(found) if found.exists && found.txid <= after => was_refused = false,
                // The owner may have held a call for much of its time, so only the next has enough for a
                // failover. If that fails too and this node is in trouble itself, another may do better.
                Err(Failure::Retry(_)) if !was_refused || self.is_sound() => was_refused = true,
                ended => return ended,
            }
            self.tasks.sleep(asked + LEAST_GAP - self.tasks.now()).await;
        }
    }

    /// Whether this node serves its own databases, and can dial the owners of the others.
    pub fn is_sound(&self) -> bool {
        self.service.is_serving() && !self.cluster.outbound.is_blocked()
    }

    /// Sends every client that waits, now or later, to another node.
    pub fn end_waits(&self) {
        self.waits.ended.cancel();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tenants_that_take_all_they_can_leave_places_for_the_next() {
        let (waits, tenants) = (Waits::default(), ["a", "b", "c"].map(|it| it.parse().unwrap()));
        let take_all = |tenant| Vec::from_iter(std::iter::from_fn(|| waits.take_place(tenant)));
        let places = tenants.each_ref().map(take_all);
        assert_eq!(places.each_ref().map(Vec::len), [PLACES / 2, PLACES / 4, PLACES / 8]);
        drop(places);
        assert!(waits.places.lock().by_tenant.is_empty());
        assert_eq!(take_all(&tenants[2]).len(), PLACES / 2);
    }
}
