//! Sealing a term: the one recovery path, whether its holder died or is shutting down.
//!
//! Any node may do this to any term at any time, and any number may at once. They all find the same log.
//!
//! The first swap, to *sealing*, is there to stop the holder's renewals, which move the watermark and drop
//! packs. A holder that has stopped them itself leaves it out, and swaps its record once, from *open* to
//! *sealed*. If it dies before that, peers find an open term with seals in some slots, and seal it as any other.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{OptionFuture, join, join3};
use roost_breaks::broken;
use roost_format::{Format, SealNote, Stored, TermId, TermRecord, TermState, keys};
use roost_protocol::log::READ_LEASE_OUTLASTED;
use roost_protocol::suspicion::Reason;

use super::Failover;
use super::rehearsal::{Rehearsed, seal_ahead};
use super::rescue::SEAL_TIME;
use super::slots::fence;
use crate::cluster::joining::is_held_by_another;
use crate::cluster::news::{announce, say_still_sealing};
use crate::database::{Term, succession};
use crate::runtime::purpose::Purpose;
use crate::runtime::steps::Steps;
use crate::runtime::tasks::{unless, until};
use crate::storage::store::Written;
use crate::timeline::{choose_heirs, copied_record, oldest_stand_in};
use crate::wal::{Look, Remembered, look};
use crate::world::{Condition, Runtime, Version};

/// With less of the wait left than this, or than a slow round trip, telling successors early would only delay the last swap.
const HEAD_START: Duration = Duration::from_millis(200);
/// How long a term that resigns waits for the requests that it has admitted.
const DRAIN: Duration = Duration::from_millis(600);
/// How long a drain waits for its successors to get ready. The least lets the warning reach them.
const WARNING: (Duration, Duration) = (Duration::from_millis(200), Duration::from_secs(5));
/// It waits less than the most if it would otherwise have under this many slow round trips left for its seal.
const DRAIN_ROUND_TRIPS: u32 = 10;
/// On a slower bucket a drain begins its seal once its last commits have been sent, and before they land.
const SLOW_ROUND_TRIP: Duration = Duration::from_secs(1);
/// For replies to leave once their commits have landed.
const LAST_REPLIES: Duration = Duration::from_millis(50);
const NEWER_NODE_EXPECTED: Duration = Duration::from_secs(30);

/// What a sealer knows before it begins. Every write is conditional, so what has gone out of date
/// costs only a round trip.
#[derive(Default)]
pub(crate) struct Leads {
    pub record: Option<(TermRecord, Version)>,
    /// The sealer is the holder, and no renewal can follow that record.
    pub is_frozen: bool,
    pub look: Option<Look>,
    pub remembered: Remembered,
    pub rehearsed: Rehearsed,
}

pub(crate) async fn seal(failover: &Arc<Failover>, term: TermId, reason: Reason, leads: Leads) {
    let (began, mut steps) = (failover.tasks.now(), Steps::begin(&failover.tasks));
    let Some(known) = failover.cluster.roster.record(term) else { return };
    let is_format_5 = failover.cluster.format() >= Format::V5;
    let copy = (is_format_5 && !leads.is_frozen).then(|| {
        let store = failover.store.clone();
        let read = async move { copied_record(&store, Purpose::Lease, term).await };
        failover.tasks.start(Runtime::Log, read)
    });
    // The wait runs from the first sight of the newest segment, so that is not left until later.
    let sight = async {
        match leads.look {
            Some(look) => look,
            None => look(&failover.cluster, &known, None).await,
        }
    };
    let freeze = async {
        match leads.record {
            Some((open, version)) if leads.is_frozen && known.state == TermState::Open => {
                Some((declare_sealing(failover, open, reason), version))
            }
            record => swap_to_sealing(failover, term, reason, record, &leads.rehearsed).await,
        }
    };
    let (look, sealing) = join(sight, freeze).await;
    let Some((mut record, mut version)) = sealing else { return };
    steps.end("sealing");
    let mut lease_over_at = failover.tasks.now() + READ_LEASE_OUTLASTED;
    let is_fenced = record.state == TermState::Fenced;
    if !is_fenced {
        let fenced = unless(
            report_progress(failover, term),
            fence(
                failover,
                record,
                look,
                leads.remembered,
                leads.rehearsed,
                reason == Reason::Refusing,
            ),
        );
        (record, lease_over_at) = match fenced.await.expect("reporting never ends") {
            Ok(fenced) => fenced,
            Err(too_new) => {
                failover.store.report_damage(&too_new, "its term cannot be sealed");
                return failover.tasks.sleep(NEWER_NODE_EXPECTED).await;
            }
        };
        steps.end("slots");
    }
    let first_reason = record.seal_note.as_ref().map_or(reason, |note| note.reason);
    let need_not_wait = has_shut_its_gate(reason)
        || has_shut_its_gate(first_reason)
        || broken!(NoWaitForReadLeases);
    let time_left =
        || if need_not_wait { Duration::ZERO } else { lease_over_at - failover.tasks.now() };
    // If a swap loses to another sealer, the sweep deletes our pack with the others.
    if !is_fenced && time_left() > HEAD_START.max(failover.store.link().round_trip) {
        record = TermRecord { state: TermState::Fenced, ..record.revised() };
        let Ok(won) = swap(failover, record.clone(), version).await else { return };
        version = won;
        steps.end("fenced");
    }
    while !time_left().is_zero() {
        failover.tasks.sleep(time_left()).await;
    }
    steps.end("lease");
    let mut sealed = TermRecord { state: TermState::Sealed, ..record.revised() };
    if let Some(note) = &mut sealed.seal_note {
        note.finished_ms = Some(wall_clock_ms(failover));
    }
    if sealed.will.awaits_heirs() {
        sealed.will.heirs = choose_heirs(&failover.cluster, &sealed);
    }
    if is_format_5 {
        sealed.incumbency.stand_ins_from_ms = oldest_stand_in(&failover.cluster, &sealed);
    }
    // The term has been sealed before, and an older record has been put back.
    if let Some(Some(Some(copy))) = OptionFuture::from(copy).await {
        sealed = TermRecord { revision: sealed.revision.max(copy.revision + 1), ..copy };
    }
    let mut swapped = swap(failover, sealed.clone(), version).await;
    // A peer has only written down what the holder had declared.
    if let Err(Some((theirs, version))) = &swapped
        && leads.is_frozen
        && theirs.state == TermState::Sealing
    {
        sealed.revision = theirs.revision + 1;
        swapped = swap(failover, sealed.clone(), version.clone()).await;
    }
    if swapped.is_ok() {
        steps.end("sealed");
        failover.service.backend.copy_heirs_soon(sealed);
        let reason = first_reason;
        let (code, took_ms) = (reason.label(), (failover.tasks.now() - began).as_millis() as u64);
        tracing::info!(%term, node = record.member.name, %reason, code, took_ms, ms = %steps, "sealed");
    }
}

/// These reasons come only from the holder itself, and only once it has shut its output gate for
/// good. It can answer no more reads, so no sealer has a read lease to wait out.
fn has_shut_its_gate(reason: Reason) -> bool {
    matches!(reason, Reason::Draining | Reason::Contradicted | Reason::Unwell)
}

/// A second sealer rescues a seal that is stuck. But if the bucket is narrow or throttling, it takes
/// half of what the first was getting, and a third and a fourth can keep the seal from ever ending.
/// So the first asks to be left alone, for as long as its bytes move.
async fn report_progress(failover: &Arc<Failover>, term: TermId) {
    loop {
        failover.tasks.sleep(SEAL_TIME * 2 / 3).await;
        if failover.store.is_busy_sealing() && !failover.health.is_unwell() {
            say_still_sealing(&failover.cluster, term);
        }
    }
}

/// A process that has just started knows before anyone that the terms at its address are over, unless their
/// holder still answers there. It begins each seal as soon as it has read that term's record, and returns
/// once all the members are `listed`.
pub(crate) async fn seal_predecessors(failover: &Arc<Failover>, listed: impl Future) {
    let (roster, mut begun) = (&failover.cluster.roster, BTreeSet::new());
    let mut begin_seals = || {
        for peer in roster.open_terms() {
            if peer.member.address == failover.config.address && begun.insert(peer.member.term) {
                let sealer = failover.clone();
                failover.tasks.spawn(Runtime::Log, async move {
                    if !is_held_by_another(&sealer.cluster, &peer.member).await {
                        seal(&sealer, peer.member.term, Reason::Gone, Leads::default()).await;
                    }
                });
            }
        }
        None::<()>
    };
    unless(listed, until(&roster.changed, &mut begin_seals)).await;
    begin_seals();
}

/// `None` if there is nothing left to do.
async fn swap_to_sealing(
    failover: &Arc<Failover>,
    term: TermId,
    reason: Reason,
    known: Option<(TermRecord, Version)>,
    rehearsed: &Rehearsed,
) -> Option<(TermRecord, Version)> {
    let mut latest = known.filter(|(record, _)| record.state == TermState::Open);
    if latest.is_none() {
        latest = failover.cluster.read_term(term).await;
    }
    loop {
        let (record, version) = latest?;
        // A second sealer would only compete with the first, whom the watch gives time to finish.
        let steps_in =
            matches!(reason, Reason::Unfinished | Reason::Draining | Reason::Contradicted);
        if record.state == TermState::Sealed || record.state.is_being_sealed() && !steps_in {
            return None;
        }
        report_beginning(&record, reason);
        if record.state.is_being_sealed() {
            return Some((record, version));
        }
        // Once successors have the news, the seal has only its share of the route.
        let landed_to = failover.cluster.roster.peer(term).and_then(|it| *it.landed_to.lock());
        landed_to.inspect(|&end| rehearsed.segments.begin(&failover.cluster, &record, end));
        let sealing = as_sealing(failover, record.revised(), reason);
        match swap(failover, sealing.clone(), version).await {
            Ok(version) => {
                failover.cluster.metrics.count_seal(reason);
                return Some((sealing, version));
            }
            Err(instead) => latest = instead,
        }
        // A holder may lose to its own last renewal, and still knows best where nothing has landed.
        if let Some((renewed, _)) = &mut latest
            && renewed.state == TermState::Open
            && reason == Reason::Draining
        {
            renewed.unwritten = sealing.unwritten;
        }
    }
}

/// In place of the first swap. The news only steers requests, and has peers finish the seal if this node does not.
fn declare_sealing(failover: &Arc<Failover>, open: TermRecord, reason: Reason) -> TermRecord {
    report_beginning(&open, reason);
    let sealing = as_sealing(failover, open, reason);
    failover.cluster.metrics.count_seal(reason);
    failover.cluster.roster.learn(sealing.clone());
    announce(&failover.cluster, sealing.member.term);
    sealing
}

fn report_beginning(TermRecord { member, .. }: &TermRecord, reason: Reason) {
    let (term, code) = (member.term, reason.label());
    tracing::warn!(%term, node = member.name, %reason, code, "sealing");
}

fn as_sealing(failover: &Failover, open: TermRecord, reason: Reason) -> TermRecord {
    let (by, began_ms) = (failover.config.name.clone(), wall_clock_ms(failover));
    let seal_note = Some(SealNote { reason, by, began_ms, finished_ms: None });
    TermRecord { state: TermState::Sealing, seal_note, ..open }
}

fn wall_clock_ms(failover: &Failover) -> u64 {
    failover.tasks.wall_clock().as_millis() as u64
}

/// If it loses, returns the record that is there instead.
async fn swap(
    failover: &Arc<Failover>,
    record: TermRecord,
    version: Version,
) -> Result<Version, Option<(TermRecord, Version)>> {
    let (term, when) = (record.member.term, Condition::Matches(version));
    match failover.store.write(Purpose::Seal, &keys::term(term), record.encode(), when).await {
        Written::Won(version) => {
            failover.cluster.roster.learn(record);
            announce(&failover.cluster, term);
            Ok(version)
        }
        // The loss has read the record. With a second read, an attempt on a slow bucket would take as
        // long as the holder's renewals are apart, and could lose to every one.
        Written::Lost(found) => {
            let found =
                found.and_then(|it| Some((TermRecord::decode(&it.bytes).ok()?, it.version)));
            match found.filter(|(found, _)| found.member.term == term) {
                Some((found, version)) => {
                    failover.cluster.roster.learn(found.clone());
                    Err(Some((found, version)))
                }
                None => Err(failover.cluster.read_term(term).await),
            }
        }
    }
}

/// Serves on while its successors get ready, and then resigns. It means to be done within `limit`.
pub(crate) async fn drain(failover: &Arc<Failover>, term: &Term, limit: Duration) {
    let (Term { tasks, wal, .. }, round_trip) = (term, failover.store.link().round_trip);
    let get_ready = async {
        let spare = limit.saturating_sub(round_trip * DRAIN_ROUND_TRIPS);
        let (least, most) = WARNING;
        tasks.within(spare.clamp(least, most), succession::warn_successors(term)).await;
        tasks.within(DRAIN + round_trip, wal.lease.stop_renewing()).await;
        // Some stores would refuse the seal's swap, which is about a round trip away, so soon after a renewal.
        tasks.sleep((wal.lease.rested_at() - tasks.now()).saturating_sub(round_trip)).await;
    };
    // On a slow bucket it serves although its read leases are never fresh.
    if failover.service.is_serving() || round_trip > SLOW_ROUND_TRIP {
        unless(tasks.ended(), get_ready).await;
    }
    resign(failover, term, Reason::Draining).await;
}

/// Stops admitting, lets the log drain, and seals the term just as a peer would.
pub(crate) async fn resign(failover: &Arc<Failover>, term: &Term, reason: Reason) {
    // A seal that lost to the term's own renewal would take three round trips to find out and begin again.
    let round_trip = failover.store.link().round_trip;
    let last_renewal = term.tasks.within(DRAIN + round_trip, term.wal.lease.stop_renewing());
    // With every commit durable, the last pack is written from memory and at once.
    let commit_time = if reason == Reason::Draining { round_trip * 5 / 4 } else { Duration::ZERO };
    // One that has been out of touch may have been sealed and swept, and would only leave garbage.
    let is_frozen = || {
        let unheard = failover.tasks.now() - term.wal.lease.rested_at().max(term.began);
        term.wal.lease.is_frozen() && unheard < failover.config.lease
    };
    let mut leads = Leads::default();
    let emptied = |limit| term.tasks.within(limit, term.admission.close());
    let meanwhile = async {
        if reason == Reason::Draining && round_trip > SLOW_ROUND_TRIP {
            emptied(DRAIN.max(round_trip * 2 / 5)).await;
            if is_frozen() && !term.tasks.has_ended() {
                seal_ahead(failover, &term.wal, &leads.rehearsed);
                // Any slot whose answer is not awaited has to be read.
                term.tasks.within(commit_time, term.wal.log.until_all_landed()).await;
                emptied(LAST_REPLIES).await;
            }
        }
    };
    join3(emptied(DRAIN.max(commit_time)), last_renewal, meanwhile).await;
    term.wal.log.renounce();
    term.tasks.end();
    // A term that the bucket has contradicted does not trust its memory.
    if reason == Reason::Draining {
        leads.is_frozen = is_frozen();
        let (mut record, version) = term.wal.lease.published();
        let (look, remembered) = term.wal.log.recall(record.watermark);
        // What is remembered leaves out the commits that were checkpointed since the last renewal.
        term.wal.serials.lock().publish_in(&mut record);
        // Nothing in those slots was acknowledged, so no sealer need miss a cell of theirs.
        record.unwritten = look.free.keys().map(|&slot| record.ring.cell(slot)).collect();
        (leads.record, leads.look, leads.remembered) =
            (Some((record, version)), Some(look), remembered);
    }
    seal(failover, term.id, reason, leads).await;
}
