//! Sealing a term: the one recovery path, whether its holder died or is shutting down.
//!
//! Any node may do this to any term at any time, and any number may at once. They all find the same log.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join;
use futures::{StreamExt, stream};
use roost_format::bundle::{self, Label};
use roost_format::{Damage, PackId, SealNote, Slot, Stored, TermId, TermRecord, TermState, keys};
use roost_protocol::log::PROOF_OUTLASTED;
use roost_protocol::seal::Tail;
use roost_protocol::suspicion::{Reason, Sighting};

use super::look::look;
use crate::fleet::membership::announce;
use crate::fleet::roster::Peer;
use crate::node::Shared;
use crate::request::Damaged;
use crate::store::{Purpose, Written};
use crate::term::write_pack;
use crate::world::{Condition, Instant, Lane, Object, Version};

const SLOTS_AT_ONCE: usize = 256;
/// With less of the wait left than this, telling heirs early would only delay the last swap.
const HEAD_START: Duration = Duration::from_millis(300);
const NEWER_NODE_EXPECTED: Duration = Duration::from_secs(30);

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
    let Some(known) = node.roster.record(term) else { return };
    // The wait runs from the first sight of the newest segment, so that is not left until later.
    let sight = async {
        match wait {
            Wait::Since(Some(sighting)) => sighting,
            Wait::Since(None) | Wait::Renounced => look(node, &known, None).await,
        }
    };
    let (sighting, sealing) = join(sight, swap_to_sealing(node, term, reason)).await;
    let Some((mut record, mut version)) = sealing else { return };
    let mut newest_seen = node.tasks.now();
    let is_fenced = record.state == TermState::Fenced;
    if !is_fenced {
        let (tail, seen) = take_every_slot(node, &record, sighting).await;
        let Some(whole) = with_tail(node, record, &tail).await else { return };
        (record, newest_seen) = (whole, seen);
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
    let mut sealed = TermRecord { state: TermState::Sealed, ..record.revised() };
    if let Some(note) = &mut sealed.seal_note {
        note.finished_ms = Some(wall_clock_ms(node));
    }
    if swap(node, sealed, version).await.is_some() {
        let reason = record.seal_note.map_or(reason, |note| note.reason);
        let (code, took_ms) = (reason.label(), (node.tasks.now() - began).as_millis() as u64);
        tracing::info!(%term, node = record.member.name, %reason, code, took_ms, "sealed");
    }
}

/// A process that has just started knows before anyone that the terms at its address are over.
pub(crate) fn seal_predecessors(node: &Arc<Shared>) {
    let at_our_address = |peer: &Arc<Peer>| peer.member.address == node.config.address;
    for peer in node.roster.open_terms().into_iter().filter(at_our_address) {
        let sealer = node.clone();
        node.tasks.spawn(Lane::Log, async move {
            seal(&sealer, peer.member.term, Reason::Gone, Wait::Since(None)).await;
        });
    }
}

/// Packs what the seal has found, and returns the record that names all of the log.
async fn with_tail(node: &Shared, sealing: TermRecord, tail: &Tail) -> Option<TermRecord> {
    // It is no loss, though we cannot read it. A newer node will finish the seal.
    if let Some((slot, damage)) = tail.damage().find(|(_, it)| matches!(it, Damage::Newer(_))) {
        node.report_damage(
            &Damaged::at(&sealing.key_of(slot))(damage),
            "its term cannot be sealed",
        );
        node.tasks.sleep(NEWER_NODE_EXPECTED).await;
        return None;
    }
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
        let holder = &record.member.name;
        tracing::warn!(%term, node = holder, %reason, code = reason.label(), "sealing");
        if record.state.is_being_sealed() {
            return Some((record, version));
        }
        let (by, began_ms) = (node.config.name.clone(), wall_clock_ms(node));
        let seal_note = Some(SealNote { reason, by, began_ms, finished_ms: None });
        let sealing = TermRecord { state: TermState::Sealing, seal_note, ..record.revised() };
        if let Some(version) = swap(node, sealing.clone(), version).await {
            node.metrics.count_seal(reason);
            return Some((sealing, version));
        }
    }
}

fn wall_clock_ms(node: &Shared) -> u64 {
    node.tasks.wall_clock().as_millis() as u64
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

/// Also returns a time by which the newest segment, or a floor just above it, had been seen.
async fn take_every_slot(
    node: &Shared,
    sealing: &TermRecord,
    sighting: Sighting,
) -> (Tail, Instant) {
    let mut tail = Tail::new(sealing.member.term, sealing.ring, sealing.floor, sighting.newest);
    let is_sighted = sighting.newest.map(Slot::next) == Some(tail.used_to());
    let mut newest_seen = if is_sighted { sighting.at } else { node.tasks.now() };
    let take = async |slot| (slot, take(node, sealing, slot, Some(slot) <= sighting.newest).await);
    loop {
        let open = tail.open_slots();
        if open.is_empty() {
            return (tail, newest_seen);
        }
        let takes: Vec<_> = open.into_iter().map(&take).collect();
        let mut contents = stream::iter(takes).buffer_unordered(SLOTS_AT_ONCE);
        while let Some((slot, content)) = contents.next().await {
            let used_to = tail.used_to();
            tail.handle_content(slot, &content);
            if tail.used_to() > used_to {
                newest_seen = node.tasks.now();
            }
        }
    }
}

/// Puts a seal in the slot unless it is full, and returns what it holds for good.
async fn take(node: &Shared, sealing: &TermRecord, slot: Slot, is_likely_full: bool) -> Bytes {
    let (store, key) = (&node.store, sealing.key_of(slot));
    let is_free = |found: &Option<Object>| is_free(sealing.member.term, slot, found.as_ref());
    let mut found =
        store.get(Purpose::Seal, &key, (!is_likely_full).then_some(0..Label::BYTES)).await;
    if !is_likely_full && !is_free(&found) {
        found = store.get(Purpose::Seal, &key, None).await;
    }
    // The write of an earlier round may land first, and then the slot is still free.
    while is_free(&found) {
        let when = found.map_or(Condition::Absent, |found| Condition::Matches(found.version));
        match store.write(Purpose::Seal, &key, bundle::seal(), when).await {
            Written::Won(_) => return bundle::seal(),
            Written::Lost(instead) => found = instead,
        }
    }
    found.expect("an empty cell is free").bytes
}

/// Whether a slot whose cell holds this has yet to be written.
pub(crate) fn is_free(term: TermId, slot: Slot, found: Option<&Object>) -> bool {
    let gives_way = |label: Label| label.gives_way_to(term, slot);
    found.is_none_or(|found| Label::of(&found.bytes).is_ok_and(gives_way))
}
