//! Keeps the roster up to date, and seals terms whose lease has run out.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use roost_format::{Stored, TermId, TermRecord, TermState, keys};

use super::messages::{Message, encode};
use crate::node::Shared;
use crate::store::Written;
use crate::term::Term;
use crate::world::{Condition, Instant, Lane, Version};

const LIST_EVERY: Duration = Duration::from_secs(5);
const WATCH_EVERY: Duration = Duration::from_secs(1);
/// Each node watches this many, so each is watched by as many.
const WATCHED: usize = 3;

pub(crate) async fn follow_members(node: Arc<Shared>) {
    loop {
        node.tasks.sleep_about(LIST_EVERY).await;
        list_members(&node).await;
    }
}

pub(crate) async fn list_members(node: &Shared) {
    let listed = node.store.list(Lane::Requests, keys::MEMBERS).await;
    let listed: Vec<TermId> = listed.iter().filter_map(|key| keys::term_of_member(key)).collect();
    let new = listed.iter().copied().filter(|&term| node.roster.record(term).is_none());
    let open = node.roster.open_terms().into_iter().map(|peer| peer.member.term);
    let gone = open.filter(|term| !listed.contains(term));
    join_all(new.chain(gone).map(|term| node.read_term(term))).await;
}

/// Tells everyone to read a term's record.
pub(crate) async fn announce(node: &Shared, term: TermId) {
    let message = encode(&Message::Look(term));
    let peers = node.roster.open_terms();
    let calls = peers.iter().map(|peer| node.network.call(&peer.member.address, message.clone()));
    node.tasks.within(WATCH_EVERY, join_all(calls)).await;
}

pub(crate) async fn watch_leases(term: Arc<Term>) {
    let node = &term.node;
    let mut unchanged_since: BTreeMap<TermId, (u64, Instant)> = BTreeMap::new();
    loop {
        node.tasks.sleep(WATCH_EVERY).await;
        let mut ring: Vec<_> = node.roster.open_terms().iter().map(|p| p.member.term).collect();
        ring.retain(|&other| other != term.id);
        ring.sort_by_key(|other| other.0.wrapping_sub(term.id.0));
        ring.truncate(WATCHED);
        // Silence means nothing while our own writes are failing too.
        let healthy = term.lease.is_proven();
        unchanged_since.retain(|other, _| healthy && ring.contains(other));

        let asked = node.tasks.now();
        let records = join_all(ring.iter().map(|&other| node.read_term(other))).await;
        for (record, version) in records.into_iter().flatten() {
            let seen = (record.revision, node.tasks.now());
            let since = unchanged_since.entry(record.member.term).or_insert(seen);
            if since.0 != record.revision {
                *since = seen;
            } else if record.state == TermState::Open && asked - since.1 >= node.config.lease {
                tracing::warn!(term = %record.member.term, "sealing: its lease has run out");
                seal(node, &record, version).await;
            }
        }
    }
}

pub(crate) async fn seal(node: &Shared, open: &TermRecord, version: Version) {
    let term = open.member.term;
    let sealed =
        TermRecord { state: TermState::Sealed, revision: open.revision + 1, ..open.clone() };
    let (key, when) = (keys::term(term), Condition::Matches(version));
    if let Written::Won(_) = node.store.write(Lane::Log, &key, sealed.encode(), when).await {
        node.roster.learn(sealed);
        announce(node, term).await;
        node.store.delete(Lane::Log, &[keys::member(term)]).await;
    }
}
