//! Sealing a term: the one recovery path, whether its holder died or is shutting down.
//!
//! Any node may do this to any term at any time, and any number may at once. They all find the same log.

use std::sync::Arc;
use std::time::Duration;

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
/// With less of the wait left than this, telling heirs early would only delay the last swap.
const HEAD_START: Duration = Duration::from_millis(300);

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
    let Some((mut record, mut version)) = swap_to_sealing(node, term, reason).await else { return };
    let mut newest_seen = node.tasks.now();
    let is_fenced = record.state == TermState::Fenced;
    if !is_fenced {
        let (tail, seen) = take_every_slot(node, &record).await;
        let earlier = match wait {
            Wait::Since(earlier) => earlier,
            Wait::Renounced => None,
        };
        let earlier = earlier.filter(|s| s.newest.is_some() && s.newest == tail.newest_segment());
        newest_seen = earlier.map_or(seen, |sighting| sighting.at);
        let Some(whole) = with_tail(node, record, &tail).await else { return };
        record = whole;
    }
    let time_left = || match wait {
        Wait::Since(_) => (newest_seen + PROOF_OUTLASTED) - node.tasks.now(),
        Wait::Renounced => Duration::ZERO,
    };
    // If a swap loses to another sealer, the sweep deletes our pack with the others.
    if !is_fenced && time_left() > HEAD_START {
        record = TermRecord { state: TermState::Fenced, ..record.revised() };
        let Some(won) = swap(node, record.clone(), version).await else { return };
        version = won;
    }
    while !time_left().is_zero() {
        node.tasks.sleep(time_left()).await;
    }
    let sealed = TermRecord { state: TermState::Sealed, ..record.revised() };
    if swap(node, sealed, version).await.is_some() {
        tracing::info!(%term, took = ?(node.tasks.now() - began), "sealed");
    }
}

/// Packs what the seal has found, and returns the record that names all of the log.
async fn with_tail(node: &Shared, sealing: TermRecord, tail: &Tail) -> Option<TermRecord> {
    let mut record = TermRecord { seals: tail.seals(), losses: tail.losses(), ..sealing };
    // A name that nobody else, and no other attempt of ours, will use.
    let id = PackId { term: record.member.term, writer: TermId(node.tasks.random()), number: 0 };
    if tail.records().next().is_some() {
        let pack = write_pack(node, Purpose::Lease, id, tail.records().collect()).await?;
        record.packs.insert(0, pack);
    }
    Some(record)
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
        if record.state.is_being_sealed() {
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
        Written::Lost(_) => {
            node.read_term(term).await;
            None
        }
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
