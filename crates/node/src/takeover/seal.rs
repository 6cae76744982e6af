//! Sealing a term: the one recovery path, whether its holder died or is shutting down.
//!
//! Any node may do this to any term at any time, and any number may at once. They all find the same log.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use roost_breaks::broken;
use roost_format::{SealNote, Stored, TermId, TermRecord, TermState, keys};
use roost_protocol::log::READ_LEASE_OUTLASTED;
use roost_protocol::suspicion::Reason;

use super::look::{Look, look};
use super::slots::{Remembered, fence};
use super::watch::SEAL_TIME;
use crate::fleet::membership::{announce, say_still_sealing};
use crate::fleet::roster::Peer;
use crate::node::Shared;
use crate::steps::Steps;
use crate::store::{Purpose, Written};
use crate::tasks::unless;
use crate::world::{Condition, Runtime, Version};

/// With less of the wait left than this, telling successors early would only delay the last swap.
const HEAD_START: Duration = Duration::from_millis(200);
const NEWER_NODE_EXPECTED: Duration = Duration::from_secs(30);

/// What a sealer knows before it begins. Every write is conditional, so what has gone out of date
/// costs only a round trip.
#[derive(Default)]
pub(crate) struct Leads {
    pub record: Option<(TermRecord, Version)>,
    pub look: Option<Look>,
    pub remembered: Remembered,
    /// The sealer is the holder and has shut its gate, so there is no read lease to wait out.
    pub has_renounced: bool,
}

pub(crate) async fn seal(node: &Arc<Shared>, term: TermId, reason: Reason, leads: Leads) {
    let (began, mut steps) = (node.tasks.now(), Steps::begin(node));
    let Some(known) = node.roster.record(term) else { return };
    // The wait runs from the first sight of the newest segment, so that is not left until later.
    let sight = async {
        match leads.look {
            Some(look) => look,
            None => look(node, &known, None).await,
        }
    };
    let (look, sealing) = join(sight, swap_to_sealing(node, term, reason, leads.record)).await;
    let Some((mut record, mut version)) = sealing else { return };
    steps.end("sealing");
    let mut lease_over_at = node.tasks.now() + READ_LEASE_OUTLASTED;
    let is_fenced = record.state == TermState::Fenced;
    if !is_fenced {
        let fenced =
            unless(report_progress(node, term), fence(node, record, look, leads.remembered));
        (record, lease_over_at) = match fenced.await.expect("reporting never ends") {
            Ok(fenced) => fenced,
            Err(too_new) => {
                node.report_damage(&too_new, "its term cannot be sealed");
                return node.tasks.sleep(NEWER_NODE_EXPECTED).await;
            }
        };
        steps.end("slots");
    }
    let need_not_wait = leads.has_renounced || broken!(NoWaitForReadLeases);
    let time_left =
        || if need_not_wait { Duration::ZERO } else { lease_over_at - node.tasks.now() };
    // If a swap loses to another sealer, the sweep deletes our pack with the others.
    if !is_fenced && time_left() > HEAD_START {
        record = TermRecord { state: TermState::Fenced, ..record.revised() };
        let Ok(won) = swap(node, record.clone(), version).await else { return };
        version = won;
        steps.end("fenced");
    }
    while !time_left().is_zero() {
        node.tasks.sleep(time_left()).await;
    }
    steps.end("lease");
    let mut sealed = TermRecord { state: TermState::Sealed, ..record.revised() };
    if let Some(note) = &mut sealed.seal_note {
        note.finished_ms = Some(wall_clock_ms(node));
    }
    if swap(node, sealed, version).await.is_ok() {
        steps.end("sealed");
        let reason = record.seal_note.map_or(reason, |note| note.reason);
        let (code, took_ms) = (reason.label(), (node.tasks.now() - began).as_millis() as u64);
        tracing::info!(%term, node = record.member.name, %reason, code, took_ms, ms = %steps, "sealed");
    }
}

/// A second sealer rescues a seal that is stuck. But if the bucket is narrow or throttling, it takes
/// half of what the first was getting, and a third and a fourth can keep the seal from ever ending.
async fn report_progress(node: &Arc<Shared>, term: TermId) {
    loop {
        node.tasks.sleep(SEAL_TIME * 2 / 3).await;
        if node.store.is_busy_sealing() && !node.health.is_unwell() {
            say_still_sealing(node, term);
        }
    }
}

/// A process that has just started knows before anyone that the terms at its address are over.
pub(crate) fn seal_predecessors(node: &Arc<Shared>) {
    let at_our_address = |peer: &Arc<Peer>| peer.member.address == node.config.address;
    for peer in node.roster.open_terms().into_iter().filter(at_our_address) {
        let sealer = node.clone();
        node.tasks.spawn(Runtime::Log, async move {
            seal(&sealer, peer.member.term, Reason::Gone, Leads::default()).await;
        });
    }
}

/// `None` if there is nothing left to do.
async fn swap_to_sealing(
    node: &Arc<Shared>,
    term: TermId,
    reason: Reason,
    known: Option<(TermRecord, Version)>,
) -> Option<(TermRecord, Version)> {
    let mut latest = known.filter(|(record, _)| record.state == TermState::Open);
    if latest.is_none() {
        latest = node.read_term(term).await;
    }
    loop {
        let (record, version) = latest?;
        // A second sealer would only compete with the first, whom the watch gives time to finish.
        let steps_in =
            matches!(reason, Reason::Unfinished | Reason::Draining | Reason::Contradicted);
        if record.state == TermState::Sealed || record.state.is_being_sealed() && !steps_in {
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
        match swap(node, sealing.clone(), version).await {
            Ok(version) => {
                node.metrics.count_seal(reason);
                return Some((sealing, version));
            }
            Err(instead) => latest = instead,
        }
    }
}

fn wall_clock_ms(node: &Shared) -> u64 {
    node.tasks.wall_clock().as_millis() as u64
}

/// If it loses, returns the record that is there instead.
async fn swap(
    node: &Arc<Shared>,
    record: TermRecord,
    version: Version,
) -> Result<Version, Option<(TermRecord, Version)>> {
    let (term, when) = (record.member.term, Condition::Matches(version));
    match node.store.write(Purpose::Seal, &keys::term(term), record.encode(), when).await {
        Written::Won(version) => {
            node.roster.learn(record);
            announce(node, term);
            Ok(version)
        }
        Written::Lost(_) => Err(node.read_term(term).await),
    }
}
