//! Whether this node's calls get out. [`roost_protocol::dialling`] decides.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::future::join;
use parking_lot::Mutex;
use roost_format::TermId;
use roost_protocol::dialling::{Dialling, ROUND};

use super::Cluster;
use super::probe::ping;
use super::roster::Peer;

#[derive(Default)]
pub(crate) struct Outbound {
    pinged_by: Mutex<Option<Arc<Peer>>>,
    was_answered: AtomicBool,
    is_blocked: AtomicBool,
}

impl Outbound {
    /// If so, the node still serves its databases to its peers, but is of little use to clients.
    pub fn is_blocked(&self) -> bool {
        self.is_blocked.load(Ordering::Relaxed)
    }

    pub(super) fn note_answer(&self) {
        // Every call comes here, and reading leaves the cache line shared between the threads.
        if !self.was_answered.load(Ordering::Relaxed) {
            self.was_answered.store(true, Ordering::Relaxed);
        }
    }
}

/// A node that has not joined does not count, since it may be the one that cannot be reached.
pub(crate) fn note_ping(cluster: &Cluster, from: TermId) {
    let peer =
        cluster.roster.peer(from).filter(|peer| peer.member.address != cluster.config.address);
    if peer.is_some() {
        *cluster.outbound.pinged_by.lock() = peer;
    }
}

pub(crate) async fn watch(cluster: Arc<Cluster>) {
    let (outbound, mut dialling) = (&cluster.outbound, Dialling::default());
    let mut to_call_back: Option<Arc<Peer>> = None;
    loop {
        // A node may have had no answer only because it asked nothing.
        let call_back = async {
            if let Some(peer) = &to_call_back {
                cluster.tasks.within(ROUND, ping(&cluster, &peer.member, None)).await;
            }
        };
        join(cluster.tasks.sleep(ROUND), call_back).await;
        let pinged_by = outbound.pinged_by.lock().take();
        let was_answered = outbound.was_answered.swap(false, Ordering::Relaxed);
        dialling.handle_round(pinged_by.is_some(), was_answered);
        to_call_back = pinged_by.filter(|_| !was_answered);

        let is_blocked = dialling.is_blocked();
        match (outbound.is_blocked.swap(is_blocked, Ordering::Relaxed), is_blocked) {
            (false, true) => tracing::warn!(
                "this node cannot dial its peers, though they reach it, so it is not ready; \
                 check its firewall, its routes and its DNS"
            ),
            (true, false) => tracing::info!("dialling no longer keeps this node from being ready"),
            _ => {}
        }
    }
}
