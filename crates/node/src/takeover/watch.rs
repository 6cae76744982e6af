//! Watching peers, and deciding to seal one.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::{join, join_all, join3, select};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use roost_format::TermId;
use roost_protocol::suspicion::{self, Probe, RANK_STEP, Reason, Suspicion, WATCHERS};

use super::look::{Look, look};
use super::seal::{Leads, seal};
use crate::fleet::probe::{HEAD_START, ping, probe};
use crate::fleet::roster::Peer;
use crate::tasks::unless;
use crate::term::Term;
use crate::world::Instant;

/// Each round pings the terms that this node watches.
const ROUND: Duration = Duration::from_millis(250);
/// A term in doubt is pinged this often.
const PING_EVERY: Duration = Duration::from_millis(400);
const JUDGE_EVERY: Duration = Duration::from_millis(50);
/// A term in doubt has its record read this often, in case an announcement was missed.
const READ_EVERY: Duration = Duration::from_secs(1);
/// With more terms in doubt each is read less often, or a fleet that restarts would do little else.
const READS_PER_ROUND: usize = 4;
/// How long a sealer that says nothing is left alone, before the first in rank does its work again.
pub(super) const SEAL_TIME: Duration = Duration::from_secs(3);

/// Keeps one inquiry going for each term that is watched, suspected, or half sealed.
pub(crate) async fn watch(term: Arc<Term>) {
    let (node, roster) = (&term.node, &term.node.roster);
    let mut inquiries = FuturesUnordered::new();
    let mut busy = BTreeSet::new();
    let mut next_round = term.tasks.now();
    loop {
        let is_round = term.tasks.now() >= next_round;
        let peers = roster.open_terms();
        if is_round {
            next_round = term.tasks.now() + ROUND;
        }
        node.store.share_among(peers.len(), roster.sealing_terms().len());
        for peer in peers.iter().filter(|peer| peer.member.term != term.id) {
            let is_due =
                || rank(&term, &peers, peer.member.term) < WATCHERS || peer.route().relay.is_some();
            if (peer.suspected.load(Ordering::Relaxed) || is_round && is_due())
                && busy.insert(peer.member.term)
            {
                let subject = peer.member.term;
                inquiries.push(look_into(&term, peer.clone()).map(move |()| subject).boxed());
            }
        }
        for subject in roster.sealing_terms().into_iter().filter(|&subject| busy.insert(subject)) {
            inquiries.push(see_seal_through(&term, subject).map(move |()| subject).boxed());
        }

        let finish_inquiries = async {
            while let Some(subject) = inquiries.next().await {
                busy.remove(&subject);
            }
            std::future::pending::<()>().await;
        };
        let until_round = term.tasks.within(next_round - term.tasks.now(), finish_inquiries);
        unless(roster.suspicion_raised.notified(), until_round).await;
    }
}

fn rank(term: &Term, peers: &[Arc<Peer>], subject: TermId) -> usize {
    let able = peers.iter().filter(|peer| peer.is_reachable()).map(|peer| peer.member.term);
    suspicion::rank(term.id, subject, able)
}

fn is_our_turn(term: &Term, subject: TermId, since: Instant) -> bool {
    let rank = rank(term, &term.node.roster.open_terms(), subject) as u32;
    // Ever further apart, because on a slow bucket each sealer slows the others.
    term.tasks.now() >= since + RANK_STEP * (rank * (rank + 1) / 2)
}

/// Returns when the peer turns out to be well, or its term is over.
async fn look_into(term: &Term, peer: Arc<Peer>) {
    let verdict = unless(peer.over.cancelled(), gather_evidence(term, &peer)).await.flatten();
    peer.suspected.store(false, Ordering::Relaxed);
    if let Some((reason, leads)) = verdict {
        seal(&term.node, peer.member.term, reason, leads).await;
    }
}

async fn gather_evidence(term: &Term, peer: &Peer) -> Option<(Reason, Leads)> {
    let (node, subject) = (&term.node, peer.member.term);
    // A peer that answers is left to its watchers. In a stall, everyone would look into everyone.
    let is_cleared = |found| match found {
        Probe::Healthy => true,
        Probe::Unleased | Probe::Throttled => {
            rank(term, &node.roster.open_terms(), subject) >= WATCHERS
        }
        Probe::Unreachable | Probe::Refused | Probe::Gone => false,
    };
    let (first, glimpse) = probe_and_glimpse(term, peer).await;
    if is_cleared(first) {
        return None;
    }
    let began = term.tasks.now();
    let suspicion = Mutex::new(Suspicion::new(first, began));
    if let Some((found, asked)) = glimpse {
        suspicion.lock().handle_look(found.sighting, asked, term.log.healthy_since());
    }
    // Whoever answers at its address now is the first in line.
    let line_opens = if first == Probe::Gone { began + RANK_STEP } else { began };

    let keep_probing = async {
        loop {
            term.tasks.sleep(PING_EVERY).await;
            let found = probe(node, peer).await;
            if is_cleared(found) {
                return None;
            }
            suspicion.lock().handle_probe(found, term.tasks.now());
        }
    };
    // A peer that is only overwhelmed answers long after a probe has given up on it.
    let keep_listening = async {
        loop {
            if ping(node, &peer.member, None).await.is_ok() {
                suspicion.lock().handle_late_answer(term.tasks.now());
            }
            term.tasks.sleep(PING_EVERY).await;
        }
    };
    let keep_counting = async {
        loop {
            if is_our_turn(term, subject, began) && suspicion.lock().is_unreachable() {
                let outnumbered = is_outnumbered(term, subject).await;
                suspicion.lock().handle_count(outnumbered);
            }
            term.tasks.sleep(PING_EVERY).await;
        }
    };
    let keep_reading = async {
        loop {
            term.tasks.sleep_about(read_gap(term)).await;
            node.read_term(subject).await;
        }
    };
    let judge = async {
        let mut leads = Leads::default();
        loop {
            if is_our_turn(term, subject, line_opens) {
                let verdict = suspicion.lock().verdict(term.tasks.now(), node.config.lease);
                match verdict {
                    Some(Reason::Refusing) if !is_outnumbered(term, subject).await => {
                        term.tasks.sleep(PING_EVERY / 2).await;
                    }
                    // With any other verdict the log has moved on since the last look.
                    Some(reason @ (Reason::Silent | Reason::Unleased)) => {
                        return Some((reason, leads));
                    }
                    Some(reason) => return Some((reason, Leads::default())),
                    None => {}
                }
                let is_due = |since| {
                    suspicion.lock().is_look_due(term.tasks.now(), since, node.config.lease)
                };
                if term.log.healthy_since().is_some_and(is_due) {
                    leads = listen_to_log(term, subject, &suspicion).await;
                    if verdict != suspicion.lock().verdict(term.tasks.now(), node.config.lease) {
                        continue;
                    }
                }
            }
            term.tasks.sleep(JUDGE_EVERY).await;
        }
    };
    let (keep_probing, judge) = (std::pin::pin!(keep_probing), std::pin::pin!(judge));
    let background = join3(keep_reading, keep_listening, keep_counting);
    unless(background, select(keep_probing, judge)).await?.factor_first().0
}

/// Silence is counted from the first sight of a log's newest segment. So the first in line looks as
/// soon as an answer is late, and does not wait for the probe to give up. Also returns when it began to.
async fn probe_and_glimpse(term: &Term, peer: &Peer) -> (Probe, Option<(Look, Instant)>) {
    let (node, subject) = (&term.node, peer.member.term);
    let mut glimpse = None;
    let look_if_late = async {
        term.tasks.sleep(HEAD_START).await;
        // When the trouble may be everyone's, everyone would look.
        let is_calm = !node.lines.is_overloaded() && !node.store.is_throttled();
        if is_calm
            && peer.route().relay.is_none()
            && rank(term, &node.roster.open_terms(), subject) == 0
            && let Some(record) = node.roster.record(subject)
        {
            let asked = term.tasks.now();
            glimpse = Some((look(node, &record, None).await, asked));
        }
        std::future::pending::<()>().await;
    };
    let found = unless(look_if_late, probe(node, peer)).await;
    (found.expect("looking never ends"), glimpse)
}

/// Returns what would let a seal begin at once, should the log have stayed silent.
async fn listen_to_log(term: &Term, subject: TermId, suspicion: &Mutex<Suspicion>) -> Leads {
    let node = &term.node;
    let Some(record) = node.roster.record(subject) else { return Leads::default() };
    let known = suspicion.lock().sighting().and_then(|sighting| sighting.newest);
    let asked = term.tasks.now();
    let (found, record) = join(look(node, &record, known), node.read_term(subject)).await;
    let sighting = suspicion.lock().handle_look(found.sighting, asked, term.log.healthy_since());
    Leads { record, look: Some(Look { sighting, ..found }), ..Leads::default() }
}

/// Probes everyone, and says whether this node is on the larger side and `subject` on the other.
async fn is_outnumbered(term: &Term, subject: TermId) -> bool {
    // Answers come through the threads that are behind, so their silence may be our own.
    if term.node.lines.is_overloaded() {
        return false;
    }
    let mut peers = term.node.roster.open_terms();
    peers.retain(|peer| peer.member.term != term.id);
    let probes = join_all(peers.iter().map(|peer| probe(&term.node, peer))).await;
    let (mut ours, mut theirs) = (vec![term.id], Vec::new());
    for (peer, found) in peers.iter().zip(probes) {
        match found {
            Probe::Gone => {}
            Probe::Unreachable | Probe::Refused => theirs.push(peer.member.term),
            _ => ours.push(peer.member.term),
        }
    }
    theirs.contains(&subject) && suspicion::is_majority(&ours, &theirs)
}

/// Waits for someone else's seal to be finished, and finishes it if that takes too long.
async fn see_seal_through(term: &Term, subject: TermId) {
    let (node, began) = (&term.node, term.tasks.now());
    let is_sealing = || node.roster.record(subject).is_some_and(|r| r.state.is_being_sealed());
    let mut last_read = began;
    while is_sealing() {
        let heard = node.roster.sealer_last_at_work(subject).map_or(began, |at| at.max(began));
        if is_our_turn(term, subject, heard + SEAL_TIME) {
            seal(node, subject, Reason::Unfinished, Leads::default()).await;
            term.tasks.sleep_about(READ_EVERY).await;
        }
        term.tasks.sleep_about(READ_EVERY / 5).await;
        let gap = if node.roster.is_pressing(subject) { READ_EVERY } else { read_gap(term) };
        if is_sealing() && term.tasks.now() - last_read >= gap {
            last_read = term.tasks.now();
            node.read_term(subject).await;
        }
    }
}

fn read_gap(term: &Term) -> Duration {
    let roster = &term.node.roster;
    let unreachable = roster.open_terms().iter().filter(|peer| !peer.is_reachable()).count();
    let in_doubt = unreachable + roster.sealing_terms().len();
    READ_EVERY * in_doubt.div_ceil(READS_PER_ROUND).max(1) as u32
}
