//! Watching peers, and deciding to seal one.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::{join, join_all, join3, join4, maybe_done, select};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use roost_format::TermId;
use roost_protocol::progress::Reading;
use roost_protocol::sides::Ruling;
use roost_protocol::suspicion;
use roost_protocol::suspicion::{
    LongestPause, Probe, RANK_STEP, Reason, Suspicion, WATCHERS, ZONE_REACH,
};

use super::Failover;
use super::rehearsal::{Rehearsed, rehearse};
use super::rescue::see_seals_through;
use super::seal::{Leads, seal};
use super::split::Split;
use crate::cluster::envelope::ask;
use crate::cluster::messages::Message;
use crate::cluster::probe::{HEAD_START, padded_ping, padded_probe, padding_for, ping, probe};
use crate::cluster::roster::{Peer, View};
use crate::runtime::scheduler::CpuLoad;
use crate::runtime::tasks::{Tasks, unless};
use crate::wal::{Look, Wal, look};
use crate::world::{Instant, Runtime};

/// Each round pings the terms that this node watches.
const ROUND: Duration = Duration::from_millis(250);
/// A term in doubt is pinged this often.
const PING_EVERY: Duration = Duration::from_millis(400);
/// In a large fleet, further suspects that a node does not watch wait until one of so many inquiries has ended.
const INQUIRIES_AT_ONCE: usize = 6;
/// Enough for a queue that is as long as a request may wait.
const PINGS_AWAITED: usize = 50;
/// A longer pause, after a probe has given up, would cost a term whatever was allowed for.
const LONGEST_PAUSE_TIMED: Duration = Duration::from_secs(3);
const TELL_EVERY: Duration = Duration::from_secs(2);
const JUDGE_EVERY: Duration = Duration::from_millis(50);
/// A term in doubt has its record read this often, in case an announcement was missed.
pub(super) const READ_EVERY: Duration = Duration::from_secs(1);
/// With more terms in doubt each is read less often, or a fleet that restarts would do little else.
const READS_PER_ROUND: usize = 4;

/// This node, for as long as its term lasts.
struct Watcher {
    id: TermId,
    tasks: Tasks,
    wal: Arc<Wal>,
    failover: Arc<Failover>,
    split: Split,
    /// The terms that it is looking into, or is sealing as a result.
    busy: Mutex<BTreeSet<TermId>>,
    longest_pause: Arc<Mutex<LongestPause>>,
}

impl Watcher {
    fn is_in_a_large_fleet(&self) -> bool {
        self.failover.cluster.roster.is_large()
    }

    /// A watcher that has no read lease itself could serve nothing that it took, and its trouble may be everyone's. Hundreds that all
    /// inquired then would keep the bucket and each other overloaded. So it holds back, as in Lifeguard.
    fn holds_back(&self) -> bool {
        self.is_in_a_large_fleet() && !self.wal.log.has_read_lease()
    }

    fn paced(&self, gap: Duration) -> Duration {
        gap * self.failover.cluster.stretch().max(if self.holds_back() { 4 } else { 1 })
    }
}

pub(crate) async fn watch(failover: Arc<Failover>, wal: Arc<Wal>, may_be_split: bool) {
    let watcher = Watcher {
        id: wal.id,
        tasks: wal.tasks.clone(),
        split: Split::new(&failover.cluster, &wal, may_be_split),
        wal,
        failover,
        busy: Mutex::default(),
        longest_pause: Arc::default(),
    };
    let rescues =
        see_seals_through(&watcher.failover, watcher.id, &watcher.busy, || read_gap(&watcher));
    join3(keep_inquiring(&watcher), rescues, watcher.split.keep_reviewing()).await;
}

/// Keeps one inquiry going for each term that is watched or suspected.
async fn keep_inquiring(watcher: &Watcher) {
    let (failover, roster) = (&watcher.failover, &watcher.failover.cluster.roster);
    let mut inquiries = FuturesUnordered::new();
    let busy = &watcher.busy;
    let mut next_round = watcher.tasks.now();
    loop {
        let is_round = watcher.tasks.now() >= next_round;
        let view = roster.view();
        if is_round {
            next_round = watcher.tasks.now() + ROUND * failover.cluster.stretch();
        }
        let being_sealed = roster.sealing_terms().len();
        failover.store.share_among(view.ring.len(), being_sealed);
        expect_seals(watcher, being_sealed);
        let watched = if is_round { watched(watcher, &view) } else { Vec::new() };
        let troubled = roster.troubled(watcher.id);
        let suspects =
            troubled.iter().filter(|peer| is_round || peer.suspected.load(Ordering::Relaxed));
        let mut room = if roster.is_large() {
            INQUIRIES_AT_ONCE
                .saturating_sub(busy.lock().iter().filter_map(|&it| roster.peer(it)).count())
        } else {
            usize::MAX
        };
        // When all peers are late, all are suspected, and each inquiry that cleared one would make room for the next.
        if watcher.paced(ROUND) > ROUND {
            room = room.min(usize::from(is_round));
        }
        let always = if watcher.holds_back() { watched.len().min(WATCHERS) } else { watched.len() };
        for (index, peer) in watched.into_iter().chain(suspects).enumerate() {
            // A relay is checked with one ping, and must not keep the same few ahead of all other suspects.
            let is_routine = index < always || peer.route().relay.is_some() && peer.is_reachable();
            if (is_routine || room > 0) && busy.lock().insert(peer.member.term) {
                room -= usize::from(!is_routine);
                let subject = peer.member.term;
                inquiries.push(look_into(watcher, peer.clone()).map(move |()| subject).boxed());
            }
        }

        let finish_inquiries = async {
            while let Some(subject) = inquiries.next().await {
                busy.lock().remove(&subject);
            }
            std::future::pending::<()>().await;
        };
        let until_round = watcher.tasks.within(next_round - watcher.tasks.now(), finish_inquiries);
        unless(roster.suspicion_raised.notified(), until_round).await;
    }
}

/// Seals that begin together have sent most of their requests before they hear of each other, so a count serves too.
fn expect_seals(watcher: &Watcher, being_sealed: usize) {
    let seals = being_sealed.max(watcher.split.lately_missing());
    watcher.failover.store.expect_seals(seals);
}

/// Reads the records of suspected peers for a node whose term has ended, and its [`watch`] with it.
///
/// Such a node still forwards requests, but seals are announced only to open terms. Without this it
/// would keep calling a peer that has left.
pub(crate) async fn follow_suspects(failover: Arc<Failover>) {
    let Failover { cluster, config, tasks, .. } = &*failover;
    loop {
        let mut suspects = cluster.roster.open_terms();
        suspects.retain(|peer| {
            peer.member.address != config.address && peer.suspected.load(Ordering::Relaxed)
        });
        suspects.sort_by_cached_key(|_| tasks.random());
        suspects.truncate(READS_PER_ROUND);
        suspects.iter().for_each(|peer| peer.suspected.store(false, Ordering::Relaxed));
        let reads = join_all(suspects.iter().map(|peer| cluster.read_term(peer.member.term)));
        join(reads, tasks.sleep(ROUND * suspects.len().max(1) as u32)).await;
    }
}

/// The terms among whose watchers this node is. Only the nearest few before it on the ring can be.
fn watched<'a>(watcher: &Watcher, view: &'a View) -> Vec<&'a Arc<Peer>> {
    let mut able_between = 0;
    let near = view.following(watcher.id).rev().take_while(|peer| {
        let is_near = able_between < ZONE_REACH;
        able_between += usize::from(peer.is_reachable());
        is_near
    });
    near.filter(|peer| is_among_first(watcher, WATCHERS, peer)).collect()
}

/// Those who would seal `subject`, in order.
fn line<'a>(view: &'a View, subject: &Peer) -> impl Iterator<Item = &'a Arc<Peer>> + use<'a> {
    let able = view.following(subject.member.term).filter(|peer| peer.is_reachable());
    suspicion::line(subject.zone.as_deref(), able, |peer| peer.zone.as_deref())
}

/// How many stand before this node in a line. If it is not in the line, all do.
fn rank<'a>(watcher: &Watcher, line: impl Iterator<Item = &'a Arc<Peer>>) -> usize {
    line.take_while(|peer| peer.member.term != watcher.id).count()
}

fn is_among_first(watcher: &Watcher, count: usize, subject: &Peer) -> bool {
    let view = watcher.failover.cluster.roster.view();
    rank(watcher, line(&view, subject).take(count)) < count
}

fn is_our_turn(watcher: &Watcher, subject: &Peer, since: Instant) -> bool {
    let now = watcher.tasks.now();
    now >= since && is_among_first(watcher, suspicion::turns_begun(now - since), subject)
}

/// Returns when the peer turns out to be well, or its term is over.
async fn look_into(watcher: &Watcher, peer: Arc<Peer>) {
    let verdict = unless(peer.over.cancelled(), gather_evidence(watcher, &peer)).await.flatten();
    peer.suspected.store(false, Ordering::Relaxed);
    if let Some((reason, leads)) = verdict {
        seal(&watcher.failover, peer.member.term, reason, *leads).await;
    }
}

async fn gather_evidence(watcher: &Watcher, peer: &Peer) -> Option<(Reason, Box<Leads>)> {
    let (failover, subject) = (&watcher.failover, peer.member.term);
    // A peer that answers is left to its watchers. In a stall, everyone would look into everyone.
    let is_cleared = |found| match found {
        Probe::Healthy => true,
        Probe::Unleased(_) => !is_among_first(watcher, WATCHERS, peer),
        Probe::Unreachable | Probe::Refused | Probe::Gone | Probe::GivenUp => false,
    };
    let first_asked = watcher.tasks.now();
    let mut glimpse = Box::pin(maybe_done(glimpse_if_late(watcher, peer)));
    let meanwhile = glimpse.as_mut().then(|()| std::future::pending::<()>());
    let first = unless(meanwhile, probe(&failover.cluster, peer)).await?;
    if is_cleared(first) {
        return None;
    }
    let (began, progress) = (watcher.tasks.now(), || watcher.wal.log.progress());
    if first == Probe::Unreachable && is_among_first(watcher, WATCHERS, peer) {
        time_its_pause(watcher, peer, first_asked);
    }
    let (start, pause) = (progress(), watcher.longest_pause.lock().get(began));
    let suspicion = Mutex::new(Suspicion::new(first, start).allowing_for(pause));
    let (rehearsed, (tell_newest, newest)) = (Rehearsed::default(), oneshot::channel());
    let rehearsal = async {
        if let (Probe::Unreachable, Ok(Some(newest))) = (first, newest.await) {
            let saw_a_later = |found| _ = suspicion.lock().handle_look(found, start, progress());
            Box::pin(rehearse(failover, subject, newest, &rehearsed, saw_a_later)).await;
        }
    };
    // Whoever answers at its address now, or was asked to take over, is the first in line.
    if first == Probe::Gone && peer.member.address == failover.config.address {
        return Some((Reason::Gone, Box::default()));
    }
    let line_opens = if first.is_over() { began + RANK_STEP } else { began };

    let keep_probing = async {
        loop {
            watcher.tasks.sleep(watcher.paced(PING_EVERY)).await;
            let asked = progress();
            let found = probe(&failover.cluster, peer).await;
            if is_cleared(found) {
                return None;
            }
            suspicion.lock().handle_probe(found, asked, progress());
        }
    };
    let keep_counting = async {
        loop {
            // Silence will convict a dead peer, and a slow one will answer. Among many, that is waited for.
            let is_due = !watcher.is_in_a_large_fleet() || suspicion.lock().has_log_moved();
            if is_due && is_our_turn(watcher, peer, began) && suspicion.lock().is_unreachable() {
                let count = count_sides(watcher, peer, &suspicion, first_asked);
                join(count, ask_who_hears(watcher, peer, &suspicion)).await;
            }
            watcher.tasks.sleep(count_gap(watcher)).await;
        }
    };
    let keep_telling = async {
        loop {
            let tell = async {
                if suspicion.lock().is_unreachable() {
                    tell_watchers(watcher, peer).await;
                }
                std::future::pending::<()>().await;
            };
            watcher.tasks.within(TELL_EVERY, tell).await;
        }
    };
    let keep_reading = async {
        loop {
            watcher.tasks.sleep_about(read_gap(watcher)).await;
            failover.cluster.read_term(subject).await;
        }
    };
    let judge = async {
        // On a slow bucket the look outlasts the probe, and is worth finishing.
        if first == Probe::Unreachable {
            glimpse.as_mut().await;
        }
        if let Some((found, [asked, answered])) = glimpse.as_mut().take_output().flatten() {
            let sighting = suspicion.lock().handle_look(found.sighting, asked, answered);
            let _ = tell_newest.send(sighting.newest);
        }
        drop(glimpse);
        let mut leads = Leads::default();
        loop {
            if is_our_turn(watcher, peer, line_opens) {
                // The heartbeats of an idle log alone would make a coarse clock, which luck could decide.
                if suspicion.lock().may_be_silent() && !watcher.holds_back() {
                    watcher.wal.log.want_segment();
                }
                let verdict = suspicion.lock().verdict(progress(), failover.config.lease);
                match verdict {
                    Some(Reason::Refusing)
                        if !refuses_alone(watcher, peer, &suspicion, first_asked).await =>
                    {
                        watcher.tasks.sleep(count_gap(watcher) / 2).await;
                    }
                    // With any other verdict the log has moved on since the last look.
                    Some(reason @ (Reason::Silent | Reason::Unleased)) => {
                        let leads = Leads { rehearsed: rehearsed.clone(), ..leads };
                        return Some((reason, leads.into()));
                    }
                    Some(reason) => return Some((reason, Box::default())),
                    None => {}
                }
                let may_look =
                    !watcher.holds_back() || progress().progress_since(start) >= PING_EVERY;
                if may_look && suspicion.lock().is_look_due(progress(), failover.config.lease) {
                    leads = listen_to_log(watcher, peer, &suspicion).await;
                    if verdict != suspicion.lock().verdict(progress(), failover.config.lease) {
                        continue;
                    }
                }
            }
            watcher.tasks.sleep(watcher.paced(JUDGE_EVERY)).await;
        }
    };
    let (keep_probing, judge) = (std::pin::pin!(keep_probing), std::pin::pin!(judge));
    let listening = keep_listening(watcher, peer, &suspicion);
    let background = join4(keep_reading, listening, keep_counting, keep_telling);
    unless(join(background, rehearsal), select(keep_probing, judge)).await?.factor_first().0
}

/// It outlasts the inquiry, so that a peer that is sealed for a pause teaches the watcher too.
fn time_its_pause(watcher: &Watcher, peer: &Peer, since: Instant) {
    let (cluster, peer) = (watcher.failover.cluster.clone(), peer.member.clone());
    let longest = watcher.longest_pause.clone();
    watcher.tasks.spawn(Runtime::Log, async move {
        let answer = cluster.tasks.within(LONGEST_PAUSE_TIMED, ping(&cluster, &peer, None)).await;
        if let Some(Ok(_)) = answer {
            longest.lock().handle_answer(since, cluster.tasks.now());
        }
    });
}

/// A peer that is only overwhelmed answers long after a probe has given up on it. Bare pings do not wait for
/// each other, so that their answers keep coming however long a full link's queue is.
async fn keep_listening(watcher: &Watcher, peer: &Peer, suspicion: &Mutex<Suspicion>) {
    let cluster = &watcher.failover.cluster;
    let listen = async |padding| {
        let sent = watcher.tasks.now();
        if padded_ping(cluster, &peer.member, None, padding).await.is_ok()
            && padding >= padding_for(cluster, peer)
        {
            peer.padding.lock().handle_passed(padding, watcher.tasks.now());
            suspicion.lock().handle_late_answer(sent, watcher.tasks.now());
        }
    };
    let (mut bare, mut padded) = (FuturesUnordered::new(), FuturesUnordered::new());
    loop {
        match padding_for(cluster, peer) {
            0 if bare.len() < PINGS_AWAITED => bare.push(listen(0)),
            bytes @ 1.. if padded.is_empty() => padded.push(listen(bytes)),
            _ => {}
        }
        let answers = join(bare.by_ref().count(), padded.by_ref().count());
        watcher
            .tasks
            .within(watcher.paced(PING_EVERY), answers.then(|_| std::future::pending::<()>()))
            .await;
    }
}

/// A burst of large calls can keep every answer from this node for seconds. But a link that is full carries
/// something to somebody, and one that is cut does not.
async fn ask_who_hears(watcher: &Watcher, subject: &Peer, suspicion: &Mutex<Suspicion>) {
    let (cluster, term) = (&watcher.failover.cluster, subject.member.term);
    // Small messages prove nothing of a path that loses large ones.
    if padding_for(cluster, subject) > 0 {
        return;
    }
    let (asked, message) = (watcher.tasks.now(), Message::Silent(term));
    let note = |silence: Option<Duration>| {
        silence.inspect(|&silence| suspicion.lock().handle_sign_of_life(asked, silence));
    };
    note(cluster.roster.silence_of(term, asked));
    let mut others = cluster.neighbours();
    others.retain(|peer| peer.member.term != term);
    let hear = async |peer: &Arc<Peer>| {
        note(ask(cluster, &peer.member, None, &message).await.unwrap_or(None));
    };
    watcher.tasks.within(HEAD_START * cluster.stretch(), join_all(others.iter().map(&hear))).await;
}

/// The watchers ahead of this node may have no large call to make, and their bare pings may pass.
async fn tell_watchers(watcher: &Watcher, subject: &Peer) {
    let (cluster, term) = (&watcher.failover.cluster, subject.member.term);
    let bytes = padding_for(cluster, subject);
    if bytes == 0 {
        return;
    }
    let (view, message) = (cluster.roster.view(), Message::Overdue { term, bytes });
    let ahead = rank(watcher, line(&view, subject).take(WATCHERS));
    let told = Vec::from_iter(line(&view, subject).take(ahead).cloned());
    join_all(
        told.iter().map(|to| ask::<()>(cluster, &to.member, to.route().relay.as_deref(), &message)),
    )
    .await;
}

/// Silence is counted from the first sight of a log's newest segment. So the first in line looks as
/// soon as an answer is late, and does not wait for the probe to give up. Also returns when the look began and ended.
async fn glimpse_if_late(watcher: &Watcher, peer: &Peer) -> Option<(Look, [Reading; 2])> {
    let Failover { cluster, service, store, .. } = &*watcher.failover;
    watcher.tasks.sleep(HEAD_START * cluster.stretch()).await;
    // When the trouble may be everyone's, everyone would look.
    let is_calm = service.scheduler.load() < CpuLoad::Lagging
        && !store.is_throttled()
        && !watcher.holds_back();
    (is_calm && peer.route().relay.is_none() && is_among_first(watcher, 1, peer)).then_some(())?;
    let (record, asked) = (cluster.roster.record(peer.member.term)?, watcher.wal.log.progress());
    let found = look(cluster, &record, None).await;
    Some((found, [asked, watcher.wal.log.progress()]))
}

/// Returns what would let a seal begin at once, should the log have stayed silent.
async fn listen_to_log(watcher: &Watcher, peer: &Peer, suspicion: &Mutex<Suspicion>) -> Leads {
    let (failover, subject) = (&watcher.failover, peer.member.term);
    let Some(record) = failover.cluster.roster.record(subject) else { return Leads::default() };
    let known = suspicion.lock().sighting().and_then(|sighting| sighting.newest);
    let asked = watcher.wal.log.progress();
    let (found, record) =
        join(look(&failover.cluster, &record, known), failover.cluster.read_term(subject)).await;
    let sighting = suspicion.lock().handle_look(found.sighting, asked, watcher.wal.log.progress());
    if let Some(newest) = sighting.newest {
        *peer.landed_to.lock() = Some(newest.next());
    }
    Leads { record, look: Some(Look { sighting, ..found }), ..Leads::default() }
}

/// Whether a peer refuses connections, and this node's side is the one that carries on. It is asked once more after the
/// others have answered, since a firewall of our own may have been lifted between its probe and theirs.
async fn refuses_alone(
    watcher: &Watcher,
    peer: &Peer,
    suspicion: &Mutex<Suspicion>,
    since: Instant,
) -> bool {
    let ruling = count_sides(watcher, peer, suspicion, since).await;
    (ruling == Ruling::Unbeatable || suspicion.lock().do_counts_agree())
        && matches!(probe(&watcher.failover.cluster, peer).await, Probe::Refused | Probe::Gone)
}

fn count_gap(watcher: &Watcher) -> Duration {
    if watcher.is_in_a_large_fleet() { watcher.paced(PING_EVERY * 2) } else { PING_EVERY }
}

/// Whether this node's side should seal `subject`, which has been out of its reach `since` then.
async fn count_sides(
    watcher: &Watcher,
    subject: &Peer,
    suspicion: &Mutex<Suspicion>,
    since: Instant,
) -> Ruling {
    let (cluster, mut ruling) = (&watcher.failover.cluster, Ruling::No);
    // Answers come through the threads that are behind, so their silence may be our own.
    if watcher.failover.service.scheduler.load() < CpuLoad::Lagging {
        // All get pings as large as the subject's, or a node whose own path drops those would blame each in turn.
        let (padding, is_alive) = (padding_for(cluster, subject), suspicion.lock().has_log_moved());
        // A large fleet's count leaves no mark on it, and may leave it out.
        let ask_subject = async {
            if watcher.is_in_a_large_fleet() {
                padded_probe(cluster, subject, padding).await;
            }
        };
        (ruling, ()) = join(watcher.split.rule(padding, since, is_alive), ask_subject).await;
        expect_seals(watcher, 0);
    }
    let ruling = if subject.is_reachable() { Ruling::No } else { ruling };
    suspicion.lock().handle_count(ruling != Ruling::No, watcher.tasks.now());
    ruling
}

fn read_gap(watcher: &Watcher) -> Duration {
    let roster = &watcher.failover.cluster.roster;
    let unreachable = roster.view().ring.iter().filter(|peer| !peer.is_reachable()).count();
    let in_doubt = unreachable + roster.sealing_terms().len();
    // Each node of a large fleet looks into only a few of the suspects, and cannot tell how many there are.
    let least = if watcher.is_in_a_large_fleet() { 2 } else { 1 };
    watcher.paced(READ_EVERY) * in_doubt.div_ceil(READS_PER_ROUND).max(least) as u32
}
