//! Admission control for slow requests that have been dropped unfinished, and are sent again.
//!
//! Equal shares of the CPU can be too small for any request to end by its deadline, and the same
//! requests would then fail together for ever. So their *reruns* take turns: a few begin at a time,
//! and the rest are refused before they have cost anything. A rerun is known by its account and its
//! body, so no other request waits here.

use std::time::Duration;

use parking_lot::Mutex;
use roost_format::Tenant;
use roost_protocol::scheduler::Account;
use roost_protocol::scheduler::tuning::cpu::{
    BURST, DROPPED_MEMORY, LONGEST_WAIT, RERUNS_PER_DATABASE, RERUNS_PER_THREAD,
};
use rustc_hash::FxHashMap;

use super::{Permit, Semaphores};
use crate::runtime::tasks::Tasks;
use crate::world::Instant;

/// With the hash of its body.
type RequestId = (Account, u64);

pub(crate) struct Reruns {
    tasks: Tasks,
    dropped: Mutex<Dropped>,
    few: Places,
    alone: Places,
}

#[derive(Clone, Copy)]
enum Lane {
    /// No one tenant can fill it.
    Few,
    /// One for each thread, for those that were dropped even among a few.
    Alone,
}

#[derive(Default)]
struct Dropped {
    /// Where each is to run next, and when it was last seen.
    requests: FxHashMap<RequestId, (Lane, Instant)>,
    last_swept: Instant,
}

/// They are taken in this order, so a tenant's backlog does not stand in the node's line.
struct Places {
    of_account: Semaphores<Account>,
    of_tenant: Semaphores<Tenant>,
    of_node: Semaphores<()>,
}

type Place = (Permit<Account>, Permit<Tenant>, Permit<()>);

/// A request that may run. Unless it is [finished](Self::finish), it has been dropped.
pub(crate) struct Run<'a> {
    reruns: &'a Reruns,
    request: (&'a Account, u64),
    began: Instant,
    /// Its time on the request threads.
    pub used: Duration,
    place: Option<Box<Place>>,
    is_finished: bool,
}

impl Reruns {
    pub fn new(tasks: Tasks, threads: usize) -> Self {
        let few = RERUNS_PER_THREAD * threads;
        Self {
            tasks,
            dropped: Mutex::default(),
            few: Places::new(RERUNS_PER_DATABASE, few / 2, few),
            alone: Places::new(1, threads, threads),
        }
    }

    /// `None` if it is a rerun, and has found no place within `wait`.
    pub async fn admit<'a>(
        &'a self,
        account: &'a Account,
        body_hash: u64,
        wait: Duration,
    ) -> Option<Run<'a>> {
        let lane = self.dropped.lock().lane(account, body_hash, self.tasks.now());
        let mut place = None;
        if let Some(lane) = lane {
            let places = match lane {
                Lane::Few => &self.few,
                Lane::Alone => &self.alone,
            };
            place = Some(Box::pin(self.tasks.within(wait, places.acquire(account))).await?);
        }
        let mut run = self.begin(account, body_hash);
        run.place = place;
        Some(run)
    }

    /// For a request that must not wait.
    pub fn begin<'a>(&'a self, account: &'a Account, body_hash: u64) -> Run<'a> {
        let (request, began) = ((account, body_hash), self.tasks.now());
        Run { reruns: self, request, began, used: Duration::ZERO, place: None, is_finished: false }
    }
}

impl Dropped {
    fn lane(&mut self, account: &Account, body_hash: u64, now: Instant) -> Option<Lane> {
        if self.requests.is_empty() {
            return None;
        }
        if now - self.last_swept > DROPPED_MEMORY / 2 {
            self.last_swept = now;
            self.requests.retain(|_, (_, seen)| now - *seen < DROPPED_MEMORY);
        }
        let (lane, seen) = self.requests.get_mut(&(account.clone(), body_hash))?;
        *seen = now;
        Some(*lane)
    }
}

impl Places {
    fn new(account: usize, tenant: usize, node: usize) -> Self {
        Self {
            of_account: Semaphores::new(account),
            of_tenant: Semaphores::new(tenant),
            of_node: Semaphores::new(node),
        }
    }

    async fn acquire(&self, account: &Account) -> Box<Place> {
        Box::new((
            self.of_account.acquire(account.clone()).await,
            self.of_tenant.acquire(account.tenant.clone()).await,
            self.of_node.acquire(()).await,
        ))
    }
}

impl Run<'_> {
    /// It has had an answer that its client need not ask for again.
    pub fn finish(mut self) {
        self.is_finished = true;
    }
}

impl Drop for Run<'_> {
    fn drop(&mut self) {
        let Self { reruns, request: (account, body_hash), .. } = *self;
        let request = || (account.clone(), body_hash);
        if self.is_finished {
            if self.place.is_some() {
                reruns.dropped.lock().requests.remove(&request());
            }
        } else if self.used > BURST && reruns.tasks.now() - self.began > LONGEST_WAIT {
            let lane = if self.place.is_some() { Lane::Alone } else { Lane::Few };
            reruns.dropped.lock().requests.insert(request(), (lane, reruns.tasks.now()));
        }
    }
}
