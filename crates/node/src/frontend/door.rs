//! The first decision about a client's SQL: whether it is shed. It runs the [`Shedder`] on the node's clock.
//!
//! A host begins an [`Attempt`] as soon as it knows a request's account, before it reads the body.
//! The HTTP server and the simulator's clients both do, so a simulated flood is shed by the same code.

use std::sync::Arc;

use parking_lot::Mutex;
use roost_engine::continues_a_stream;
use roost_protocol::scheduler::Account;
use roost_protocol::scheduler::cpu::Class;
use roost_protocol::scheduler::shedding::{Shedder, Verdict};

use crate::cluster::Cluster;
use crate::world::Instant;

#[derive(Clone)]
pub(crate) struct Door(Arc<Mutex<Shedder>>);

/// One copy of a request. If it is dropped before [`Attempt::end`], it counts towards a flood.
pub struct Attempt {
    door: Door,
    verdict: Verdict,
    is_answered: bool,
}

impl Door {
    pub fn new(threads: usize, now: Instant) -> Self {
        Self(Arc::new(Mutex::new(Shedder::new(threads, now))))
    }

    pub fn begin_attempt(&self, account: &Account, cluster: &Cluster, now: Instant) -> Attempt {
        let verdict = self.0.lock().judge(account, || is_throttled(account, cluster, now), now);
        Attempt { door: self.clone(), verdict, is_answered: false }
    }
}

/// Whether the account's requests wait at this node, since they want more than its share of its home's CPU.
fn is_throttled(account: &Account, cluster: &Cluster, now: Instant) -> bool {
    let view = cluster.roster.view();
    let class = view.home(&account.database).and_then(|it| it.throttle.class_of(account, now));
    class == Some(Class::Throttled)
}

impl Attempt {
    /// If true, the host must read the body and ask [`Self::admits`] before it does any other work.
    pub fn is_surplus(&self) -> bool {
        self.verdict.is_surplus()
    }

    /// A surplus request is still admitted if it is a step of a transaction, because all the requests
    /// that have places may be waiting for that transaction to end.
    pub fn admits(&self, body: &[u8]) -> bool {
        !self.is_surplus() || continues_a_stream(body)
    }

    /// The node has answered, and the client was still waiting.
    pub fn end(mut self) {
        self.is_answered = true;
    }
}

impl Drop for Attempt {
    fn drop(&mut self) {
        if !self.is_answered {
            self.door.0.lock().handle_wasted();
        }
    }
}
