//! Sealing a term: the one recovery path, whether its holder died or is shutting down.
//!
//! Any node may do this to any term at any time, and any number may at once. They all find the same log.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream;
use roost_format::{PackId, Slot, Stored, TermId, TermRecord, TermState, bundle, keys};
use roost_protocol::log::PROOF_OUTLASTED;
use roost_protocol::seal::Tail;
use roost_protocol::suspicion::{Reason, Sighting};

use crate::fleet::membership::announce;
use crate::node::Shared;
use crate::store::{Purpose, Written};
use crate::term::write_pack;
use crate::world::{Condition, Instant, Version};

const SLOTS_AT_ONCE: usize = 256;

/// How the sealer knows that the holder's last proof has run out, so that it answers no more reads.
#[derive(Clone, Copy)]
pub(crate) enum Wait {
    /// By waiting, from the time at which it first saw the newest segment.
    Since(Option<Sighting>),
    /// It is the holder, and has shut its gate.
    Renounced,
}

pub(crate) async fn seal(node: &Arc<Shared>, term: TermId, reason: Reason, wait: Wait) {
    let began = node.tasks.now();
    let Some((sealing, version)) = swap_to_sealing(node, term, reason).await else { return };
    let (tail, newest_seen) = take_every_slot(node, &sealing).await;

    let mut sealed = TermRecord {
        state: TermState::Sealed,
        seals: tail.seals(),
        losses: tail.losses(),
        ..sealing.revised()
    };
    // A name that nobody else, and no other attempt of ours, will use.
    let id = PackId { term, writer: TermId(node.tasks.random()), number: 0 };
    if tail.records().next().is_some() {
        let written = write_pack(node, Purpose::Lease, id, tail.records().collect()).await;
        let Some(pack) = written else { return };
        sealed.packs.insert(0, pack);
    }
    if let Wait::Since(earlier) = wait {
        let earlier = earlier.filter(|s| s.newest.is_some() && s.newest == tail.newest_segment());
        let seen = earlier.map_or(newest_seen, |sighting| sighting.at);
        while node.tasks.now() < seen + PROOF_OUTLASTED {
            node.tasks.sleep((seen + PROOF_OUTLASTED) - node.tasks.now()).await;
        }
    }
    // If this loses to another sealer, the sweep deletes our pack with the others.
    match swap(node, sealed, version).await {
        Some(_) => tracing::info!(%term, took = ?(node.tasks.now() - began), "sealed"),
        None => drop(node.read_term(term).await),
    }
}

/// `None` if there is nothing left to do.
async fn swap_to_sealing(
    node: &Arc<Shared>,
    term: TermId,
    reason: Reason,
) -> Option<(TermRecord, Version)> {
    loop {
        let (record, version) = node.read_term(term).await?;
        if record.state == TermState::Sealed {
            return None;
        }
        tracing::warn!(%term, node = record.member.name, %reason, "sealing");
        if record.state == TermState::Sealing {
            return Some((record, version));
        }
        let sealing = TermRecord { state: TermState::Sealing, ..record.revised() };
        if let Some(version) = swap(node, sealing.clone(), version).await {
            return Some((sealing, version));
        }
    }
}

async fn swap(node: &Arc<Shared>, record: TermRecord, version: Version) -> Option<Version> {
    let (term, when) = (record.member.term, Condition::Matches(version));
    match node.store.write(Purpose::Lease, &keys::term(term), record.encode(), when).await {
        Written::Won(version) => {
            node.roster.learn(record);
            announce(node, term);
            Some(version)
        }
        Written::Lost(_) => None,
    }
}

/// Also returns a time by which the newest segment, or with none the floor, had been seen.
async fn take_every_slot(node: &Shared, sealing: &TermRecord) -> (Tail, Instant) {
    let term = sealing.member.term;
    let listed = list_slots(node, term, sealing.floor).await;
    let mut newest_seen = node.tasks.now();
    let mut tail = Tail::new(term, sealing.floor, listed.last().copied());
    let content_of = async |slot: Slot| {
        let key = keys::slot(term, slot);
        if listed.binary_search(&slot).is_ok()
            && let Some(found) = node.store.get(Purpose::Lease, &key, None).await
        {
            return (slot, found.bytes, true);
        }
        match node.store.write(Purpose::Lease, &key, bundle::seal(), Condition::Absent).await {
            Written::Lost(Some(found)) => (slot, found.bytes, false),
            Written::Lost(None) => unreachable!("a create is not lost to nothing"),
            Written::Won(_) => (slot, bundle::seal(), false),
        }
    };
    loop {
        let open = tail.open_slots();
        if open.is_empty() {
            return (tail, newest_seen);
        }
        let reads: Vec<_> = open.into_iter().map(&content_of).collect();
        let mut contents = stream::iter(reads).buffer_unordered(SLOTS_AT_ONCE);
        while let Some((slot, content, was_listed)) = contents.next().await {
            tail.handle_content(slot, &content);
            if !was_listed && tail.newest_segment() == Some(slot) {
                newest_seen = node.tasks.now();
            }
        }
    }
}

/// The full slots from `first` on, in order.
pub(super) async fn list_slots(node: &Shared, term: TermId, first: Slot) -> Vec<Slot> {
    let after = first.0.checked_sub(1).map(|before| keys::slot(term, Slot(before)));
    let listed = node.store.list(Purpose::Lease, &keys::log(term), after.as_deref()).await;
    listed.iter().filter_map(|key| keys::slot_of(key)).collect()
}
