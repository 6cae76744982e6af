//! The first decision about a client's SQL: whether it is [surplus](roost_protocol::scheduler::shedding).
//!
//! A host begins an [`Attempt`] as soon as it has a request's head. The HTTP server and the simulator's
//! clients both do, so a simulated flood is shed by the same code.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use roost_engine::continues_a_stream;
use roost_protocol::scheduler::Account;
use roost_protocol::scheduler::shedding::{Unanswered, Waste};
use roost_protocol::scheduler::tuning::cpu::{
    HELD_PER_THREAD, RETRIES_HELD_PER_THREAD, TARGET_WAIT,
};
use rustc_hash::FxBuildHasher;

use crate::cluster::Cluster;
use crate::world::Instant;

pub(crate) struct Door {
    cluster: Arc<Cluster>,
    waste: Mutex<Waste>,
    unanswered: Mutex<Unanswered>,
    /// Every request reads this, so it has no lock.
    flood_ends_ms: AtomicU64,
    /// Shared with each retry that has been let in, and that no lane knows of yet.
    retries_coming: Arc<()>,
}

/// One copy of a request. If it is dropped before [`Attempt::end`], it counts towards a flood.
pub struct Attempt {
    door: Option<Arc<Door>>,
    key_hash: Option<u64>,
    /// The hashes by which its retries, and its account, would be known.
    new_request: Option<[u64; 2]>,
    is_let_in: bool,
    coming: Option<Arc<()>>,
}

impl Door {
    pub fn new(cluster: Arc<Cluster>) -> Arc<Self> {
        let (waste, unanswered, flood_ends_ms, retries_coming) = Default::default();
        Arc::new(Self { cluster, waste, unanswered, flood_ends_ms, retries_coming })
    }

    pub fn begin_attempt(self: &Arc<Self>, key: Option<&[u8]>) -> Attempt {
        let key_hash = key.map(|key| FxBuildHasher.hash_one(key));
        Attempt {
            door: Some(self.clone()),
            key_hash,
            new_request: None,
            is_let_in: false,
            coming: None,
        }
    }

    pub fn is_flooded(&self) -> bool {
        self.is_flooded_at(self.cluster.tasks.now())
    }

    fn is_flooded_at(&self, now: Instant) -> bool {
        millis(now) < self.flood_ends_ms.load(Relaxed)
    }

    fn has_room_for(&self, account: &Account, is_retry: bool, now: Instant) -> bool {
        let Cluster { roster, config, .. } = &*self.cluster;
        let room =
            config.threads * if is_retry { RETRIES_HELD_PER_THREAD } else { HELD_PER_THREAD };
        if is_retry && Arc::strong_count(&self.retries_coming) > room {
            return false;
        }
        let view = roster.view();
        let Some(home) = view.home(&account.database) else { return true };
        !home.throttle.holds_its_part(account, room.div_ceil(view.peers.len()), now)
    }
}

fn millis(time: Instant) -> u64 {
    time.since_origin().as_millis() as u64
}

impl Attempt {
    /// If so, the host must refuse it, and do no more for it. A step of a transaction never is, because
    /// all the requests that are held may be waiting for that transaction to end.
    ///
    /// A host that has been `behind` in reading a connection finds requests whose clients are about to leave,
    /// and so only seems to have room for them. If it began those it would never catch up. So it first
    /// sheds every retry, and then all that comes for an account whose requests have gone unanswered.
    pub fn is_surplus(&mut self, account: &Account, body: &[u8], behind: Duration) -> bool {
        let Some(door) = self.door.as_ref().filter(|_| !self.is_let_in) else { return false };
        let now = door.cluster.tasks.now();
        if door.is_flooded_at(now) && !continues_a_stream(body) {
            let request = self.key_hash.unwrap_or_else(|| FxBuildHasher.hash_one(body));
            let request = FxBuildHasher.hash_one((account, request));
            let is_retry = door.unanswered.lock().has(request);
            let sender = FxBuildHasher.hash_one(account);
            self.new_request = (!is_retry).then_some([request, sender]);
            let is_stale = match is_retry {
                true => behind > TARGET_WAIT,
                false => behind > 3 * TARGET_WAIT && door.unanswered.lock().has(sender),
            };
            if is_stale || !door.has_room_for(account, is_retry, now) {
                return true;
            }
            self.coming = is_retry.then(|| door.retries_coming.clone());
        }
        self.is_let_in = true;
        false
    }

    /// For just before the request is given to the node. Returns false if it is [surplus](Self::is_surplus).
    pub fn enter(&mut self, account: &Account, body: &[u8]) -> bool {
        let is_surplus = self.is_surplus(account, body, Duration::ZERO);
        self.coming = None;
        !is_surplus
    }

    /// The node has answered, and the client was still waiting.
    pub fn end(mut self) {
        self.door = None;
    }
}

impl Drop for Attempt {
    fn drop(&mut self) {
        let Some(door) = &self.door else { return };
        self.new_request.into_iter().flatten().for_each(|hash| door.unanswered.lock().add(hash));
        let (threads, now) = (door.cluster.config.threads, door.cluster.tasks.now());
        if let Some(end) = door.waste.lock().add(threads, now) {
            if !door.is_flooded_at(now) {
                *door.unanswered.lock() = Unanswered::new(threads, now);
            }
            door.flood_ends_ms.store(millis(end), Relaxed);
        }
    }
}
