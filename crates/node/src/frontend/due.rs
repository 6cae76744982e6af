//! A worker's request for the timers that are due.
//!
//! The [agenda](crate::cluster::agenda) names the databases, a little ahead of their time. Each is then asked twice.
//! The first request is a *look*, which wakes it and hands out nothing, and so can be left unfinished. The second
//! is made when the timer is due, and costs one commit. So a slow wake holds up no other database's timers for long,
//! and few timers are handed to a request that has been answered already.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::ready;
use futures::stream::FuturesUnordered;
use roost_engine::{Caller, Look, Timer};
use roost_format::Tenant;
use roost_format::index::Names;
use roost_hrana::Endpoint;
use roost_memory::Use;
use roost_protocol::leases::Leasing;
use roost_protocol::scheduler::Account;
use tokio_util::sync::CancellationToken;

use super::Frontend;
use crate::cluster::agenda::{self, Listed, Wanted};
use crate::request::{Failure, Request};
use crate::world::Runtime;

/// About as long as the slowest wakes take.
const AHEAD: Duration = Duration::from_millis(500);
/// Once one database is ready, the others have this long to be.
const GATHERING: Duration = Duration::from_millis(300);
/// For one request to an owner. A look that takes longer is left to the agenda, and a handout to its `ttl`.
const PATIENCE: Duration = Duration::from_secs(4);

#[derive(Clone, Debug)]
pub struct DueQuery {
    pub names: Names,
    pub limit: usize,
    pub wait: Duration,
    pub ttl: Duration,
}

/// Who asks the owners.
#[derive(Clone)]
struct Worker {
    frontend: Arc<Frontend>,
    caller: Caller,
    /// `None` if each database is its own.
    tenant: Option<Tenant>,
    ttl: Duration,
}

impl Frontend {
    /// `payer` pays for the wait and the reply, and the `tenant` for the work on each database.
    pub async fn due(
        self: &Arc<Self>,
        payer: &Account,
        (caller, tenant): (Caller, Option<Tenant>),
        DueQuery { names, limit, wait, ttl }: DueQuery,
    ) -> Result<Vec<Timer>, Failure> {
        let end = self.tasks.now() + wait;
        self.check_leasing(&Leasing::HandOut { limit, ttl }, caller).await?;
        let worker = Worker { frontend: self.clone(), caller, tenant, ttl };
        loop {
            let (names, wait) = (names.clone(), end - self.tasks.now());
            let wanted =
                Wanted { tenant: payer.tenant.clone(), names, limit, ahead: AHEAD.min(wait), wait };
            let listed = agenda::take(&self.cluster, &self.service.memory, wanted);
            let listed = self.while_waiting(&payer.tenant, listed).await?;
            // Its token may have been stopped meanwhile, and then no owner would heed it.
            self.check_not_paused(caller)?;
            self.policy.authorize(caller, worker.tenant.as_ref())?;
            if listed.is_empty() {
                return Ok(Vec::new());
            }
            let timers = Box::pin(worker.gather(payer, listed, limit)).await;
            // Entries that are stale must not pass for "nothing is due".
            if !timers.is_empty() || self.tasks.now() > end + PATIENCE {
                return Ok(timers);
            }
        }
    }
}

impl Worker {
    async fn gather(&self, payer: &Account, listed: Vec<Listed>, limit: usize) -> Vec<Timer> {
        let Frontend { tasks, service, cluster, .. } = &*self.frontend;
        let (count, is_any_ready) = (listed.len(), CancellationToken::new());
        let looks = listed.into_iter().map(|listed| self.clone().until_due(listed));
        let mut looks = looks.collect::<FuturesUnordered<_>>().filter_map(ready);
        let gathered = async {
            is_any_ready.cancelled().await;
            tasks.sleep(GATHERING.min(self.ttl / 4)).await;
        };
        let (mut timers, mut memory) =
            (Vec::new(), service.memory.holder(payer).charge(Use::Requests, 0));
        {
            let hand_out = |listed| {
                is_any_ready.cancel();
                async move { self.ask(&listed, limit / count).await }
            };
            let handouts =
                looks.by_ref().take_until(gathered).map(hand_out).buffer_unordered(count);
            let mut handouts = std::pin::pin!(handouts.filter_map(ready));
            while let Some((look, bytes)) = handouts.next().await {
                memory.resize(memory.bytes() + bytes);
                timers.extend(look.given);
            }
        }
        // The next request finds those awake.
        let cluster = cluster.clone();
        let put_back = move |it: Listed| {
            agenda::correct(&cluster, &it, it.txid, Some(it.due_ms));
            ready(())
        };
        tasks.spawn(Runtime::Requests, looks.for_each(put_back));

        let now_ms = service.store.clock.timers_ms() as f64;
        for timer in timers.iter().filter(|it| it.attempt == 1 && !it.lease) {
            service.metrics.timer_lateness.observe((now_ms - timer.due_ms as f64).max(0.0) / 1e3);
        }
        service.metrics.timers_handed_out.inc_by(timers.len() as u64);
        timers.sort_by_key(|timer| timer.due_ms);
        timers
    }

    /// Wakes the database, and waits for its time. `None` if nothing of it is due about now.
    async fn until_due(self, listed: Listed) -> Option<Listed> {
        let (look, _) = self.ask(&listed, 0).await?;
        let time_left = look.next_in.filter(|it| *it <= 2 * AHEAD)?;
        self.frontend.tasks.sleep(time_left).await;
        Some(listed)
    }

    /// Returns the size of the reply too. After a failure the agenda names the database again, with growing pauses.
    async fn ask(&self, listed: &Listed, limit: usize) -> Option<(Look, usize)> {
        let Frontend { tasks, cluster, service, .. } = &*self.frontend;
        let request = Request {
            name: listed.name.clone(),
            tenant: self.tenant.clone().unwrap_or_else(|| listed.name.clone().into()),
            caller: self.caller,
            endpoint: Endpoint::PipelineV3,
            body: Bytes::from_static(br#"{"requests":[{"type":"close"}]}"#),
            idempotency_key: None,
            read: None,
            leasing: Some(Box::new(Leasing::HandOut { limit, ttl: self.ttl })),
        };
        let reply = match tasks.within(PATIENCE, self.frontend.request(request, None)).await {
            Some(Ok(reply)) => reply.body,
            // The name has never been used.
            Some(Err(refusal)) if refusal.is_fenced() => {
                agenda::correct(cluster, listed, listed.txid, None);
                return None;
            }
            _ => {
                service.metrics.timer_failures.inc();
                return None;
            }
        };
        let look: Look = serde_json::from_slice(&reply).ok()?;
        if let Some((txid, due_ms)) = look.stored.filter(|it| it.1 != Some(listed.due_ms)) {
            agenda::correct(cluster, listed, txid, due_ms);
        }
        Some((look, reply.len()))
    }
}
