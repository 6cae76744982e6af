//! The first decision about a client's SQL: whether it is [surplus](roost_protocol::scheduler::shedding).
//!
//! A host begins an [`Attempt`] as soon as it has a request's head. The HTTP server and the simulator's
//! clients both do, so a simulated flood is shed by the same code.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use roost_engine::continues_a_stream;
use roost_protocol::scheduler::Account;
use roost_protocol::scheduler::shedding::Waste;
use roost_protocol::scheduler::tuning::cpu::HELD_PER_THREAD;

use crate::cluster::Cluster;
use crate::world::Instant;

pub(crate) struct Door {
    cluster: Arc<Cluster>,
    waste: Mutex<Waste>,
    /// Every request reads this, so it has no lock.
    flood_ends_ms: AtomicU64,
}

/// One copy of a request. If it is dropped before [`Attempt::end`], it counts towards a flood.
pub struct Attempt(Option<Arc<Door>>);

impl Door {
    pub fn new(cluster: Arc<Cluster>) -> Arc<Self> {
        Arc::new(Self { cluster, waste: Mutex::default(), flood_ends_ms: AtomicU64::new(0) })
    }

    pub fn begin_attempt(self: &Arc<Self>) -> Attempt {
        Attempt(Some(self.clone()))
    }

    fn has_room_for(&self, account: &Account) -> bool {
        let Cluster { tasks, roster, config, .. } = &*self.cluster;
        let now = tasks.now();
        if millis(now) >= self.flood_ends_ms.load(Relaxed) {
            return true;
        }
        let view = roster.view();
        let Some(home) = view.home(&account.database) else { return true };
        let room = (HELD_PER_THREAD * config.threads).div_ceil(view.peers.len());
        !home.throttle.holds_its_part(account, room, now)
    }
}

fn millis(time: Instant) -> u64 {
    time.since_origin().as_millis() as u64
}

impl Attempt {
    /// If so, the host must refuse it, and do no more for it. A step of a transaction never is, because
    /// all the requests that are held may be waiting for that transaction to end.
    pub fn is_surplus(&self, account: &Account, body: &[u8]) -> bool {
        self.0.as_ref().is_some_and(|door| !door.has_room_for(account)) && !continues_a_stream(body)
    }

    /// The node has answered, and the client was still waiting.
    pub fn end(mut self) {
        self.0 = None;
    }
}

impl Drop for Attempt {
    fn drop(&mut self) {
        let Some(door) = &self.0 else { return };
        let Cluster { tasks, config, .. } = &*door.cluster;
        if let Some(end) = door.waste.lock().add(config.threads, tasks.now()) {
            door.flood_ends_ms.store(millis(end), Relaxed);
        }
    }
}
