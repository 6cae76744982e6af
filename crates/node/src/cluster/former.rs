//! The terms of a large fleet that has died, as one of the nodes that follow it sees them.
//!
//! No living peer can tell a joiner who those were, and if each joiner read them all, a restart would cost the square
//! of the fleet's size. But a dead term matters only to those who watch it, who answer at its address, or who claim
//! its databases. So when a sample of the listed terms has no living holder, a joiner reads only those that concern
//! it, and hears of the others from their sealers and its peers.
//!
//! The sample may be wrong. Then the joiner knows no living node, so every term is its own to watch, and it reads
//! them all as soon as it has joined.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use roost_format::TermId;
use roost_protocol::suspicion::WATCHERS;
use tokio::sync::OnceCell;

use super::Cluster;
use super::roster::Peer;
use crate::runtime::tasks::until;
use crate::world::Runtime;

/// Fewer are read sooner than their watchers could find them.
pub(super) const LEAST_TERMS: usize = 96;
/// If a tenth of the terms are alive, it finds one of them nineteen times in twenty.
pub(super) const SAMPLE: usize = 24;
/// By then their sealers have announced them, or a peer has been asked.
const HEARD_OF_WITHIN: Duration = Duration::from_secs(7);

#[derive(Default)]
pub(super) struct FormerTerms(Mutex<BTreeSet<TermId>>, OnceCell<()>);

impl FormerTerms {
    pub fn add(&self, terms: Vec<TermId>) {
        self.0.lock().extend(terms);
    }

    pub fn contains(&self, term: TermId) -> bool {
        self.0.lock().contains(&term)
    }

    pub fn clear(&self) {
        self.0.lock().clear();
    }
}

impl Cluster {
    /// Returns once the roster has every former term whose record can be read.
    pub async fn until_former_terms_are_known(&self) {
        let FormerTerms(terms, are_known) = &self.former;
        let learn = async || {
            let mut unknown = terms.lock().clone();
            let hear = until(&self.roster.changed, || {
                unknown.retain(|&term| self.roster.record(term).is_none());
                unknown.is_empty().then_some(())
            });
            self.tasks.within(HEARD_OF_WITHIN, hear).await;
            join_all(Vec::from_iter(unknown.into_iter().map(|term| self.read_term(term)))).await;
        };
        are_known.get_or_init(|| Box::pin(learn())).await;
    }
}

/// Whether it is a former term, and this node is not among those of the new fleet that watch it.
pub(super) fn is_left_to_others(cluster: &Cluster, term: TermId) -> bool {
    cluster.former.contains(term) && {
        let view = cluster.roster.view();
        let successors = view.following(term).filter(|peer| is_successor(cluster, peer));
        !successors.take(WATCHERS).any(|peer| cluster.identities.is_own(peer.member.term))
    }
}

/// Another node of the new fleet, at random.
pub(super) fn any_successor(cluster: &Cluster) -> Option<Arc<Peer>> {
    let mut peers = cluster.roster.open_terms();
    peers.retain(|it| is_successor(cluster, it) && it.member.address != cluster.config.address);
    peers.into_iter().min_by_key(|_| cluster.tasks.random())
}

fn is_successor(cluster: &Cluster, peer: &Peer) -> bool {
    peer.is_reachable() && !cluster.former.contains(peer.member.term)
}

/// A peer has called this address for `term`. If that is this process's predecessor, the watch seals it at once.
pub(super) fn note_call_for(cluster: &Arc<Cluster>, term: TermId) {
    if cluster.roster.record(term).is_none() && cluster.former.0.lock().remove(&term) {
        let reader = cluster.clone();
        cluster.tasks.spawn(Runtime::Log, async move {
            reader.peer(term).await.inspect(|peer| reader.roster.suspect(peer));
        });
    }
}
