//! A tenant's quota on its rate of requests, which holds for the whole fleet.
//!
//! One node, chosen by the tenant's name as a database's home is, keeps the tenant's token bucket.
//! A node that takes the tenant's requests fetches permits from there, a few milliseconds' worth at
//! a time. So the rate is the same whether its clients use one node or all, and nothing is stored.
//!
//! A node that gets no answer keeps a bucket of its own meanwhile. A fault may therefore let a
//! tenant have too much, but never gets one refused that is within its quota.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use roost_format::Tenant;
use roost_protocol::quota::RateLimiter;
use roost_protocol::rules::MAX_RULES;
use roost_protocol::scheduler::tuning::quota::{
    PERMITS_ALONE_FOR, PERMITS_ANSWER_LIMIT, PERMITS_BATCH,
};

use crate::cluster::Cluster;
use crate::cluster::envelope::ask;
use crate::cluster::messages::Message;
use crate::world::Instant;

#[derive(Default)]
pub(crate) struct Permits(Mutex<BTreeMap<Tenant, Arc<TenantPermits>>>);

#[derive(Default)]
struct TenantPermits {
    limiter: Mutex<RateLimiter>,
    /// Locked while more are fetched, so that one message serves all who wait.
    stock: tokio::sync::Mutex<Stock>,
}

#[derive(Default)]
struct Stock {
    permits: u32,
    /// The bucket was empty. Until then, refusing a flood costs no message.
    dry_until: Instant,
    /// The bucket's keeper did not answer.
    alone_until: Instant,
}

impl Permits {
    /// Whether one more request of the tenant's may begin.
    pub async fn take(&self, cluster: &Arc<Cluster>, tenant: &Tenant, per_s: u32) -> bool {
        let (ours, tasks) = (self.of(tenant), &cluster.tasks);
        let mut stock = ours.stock.lock().await;
        // They may have been fetched under a far higher quota.
        stock.permits = stock.permits.min(batch(per_s));
        if stock.permits == 0 && tasks.now() >= stock.dry_until {
            let is_alone = tasks.now() < stock.alone_until;
            let fetched = if is_alone { None } else { fetch(cluster, tenant, per_s).await };
            if fetched.is_none() && !is_alone {
                stock.alone_until = tasks.now() + PERMITS_ALONE_FOR;
            }
            stock.permits = fetched.unwrap_or_else(|| self.grant(tenant, per_s, tasks.now()));
            if stock.permits == 0 {
                stock.dry_until = tasks.now() + PERMITS_BATCH;
            }
        }
        stock.permits.checked_sub(1).map(|left| stock.permits = left).is_some()
    }

    /// Takes one batch from this node's bucket, or what there is of it.
    pub fn grant(&self, tenant: &Tenant, per_s: u32, now: Instant) -> u32 {
        self.of(tenant).limiter.lock().take(batch(per_s), per_s, now)
    }

    fn of(&self, tenant: &Tenant) -> Arc<TenantPermits> {
        let mut all = self.0.lock();
        // Most are then for quotas that are gone. The others get one more burst.
        if all.len() > 2 * MAX_RULES {
            all.clear();
        }
        all.entry(tenant.clone()).or_default().clone()
    }
}

fn batch(per_s: u32) -> u32 {
    (f64::from(per_s) * PERMITS_BATCH.as_secs_f64()).ceil() as u32
}

/// `None` if this node has to go by its own bucket.
async fn fetch(cluster: &Arc<Cluster>, tenant: &Tenant, per_s: u32) -> Option<u32> {
    let keeper = cluster.roster.view().home(tenant.as_name())?.clone();
    if keeper.member.address == cluster.config.address {
        return None;
    }
    let message = Message::Permits { tenant: tenant.clone(), per_s };
    let asked = ask(cluster, &keeper.member, keeper.route().relay.as_deref(), &message);
    cluster.tasks.within(PERMITS_ANSWER_LIMIT, asked).await?.ok()
}
