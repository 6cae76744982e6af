//! Whether the fleet can reach a node that wants to join. One that is cut off would otherwise join, take
//! databases, and be sealed, over and over.
//!
//! A *jury* speaks for the fleet: the terms that follow the joiner's on the ring. So an attempt costs the same in
//! a fleet of any size, and attempts that fail cannot add up to a flood. The jury stays the same from one
//! attempt to the next, or a node on the smaller side of a split would get in by trying often.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;
use roost_format::{Member, TermId, TermState};
use roost_protocol::health::PEERS_FOR_A_DECISION;
use roost_protocol::padding;

use super::Cluster;
use super::envelope::is_answered_for;
use super::membership::refresh;
use super::probe::{padded_ping, ping};
use super::roster::Peer;
use crate::world::{CallError, Instant};

/// If a third of a large fleet is split off, about one in eleven of its nodes has a jury that lets it in. That
/// costs one more failover, after which its new term draws a new jury.
const JURORS: usize = 15;
/// A living node renews its record more often than this.
const RENEWED_WITHIN: Duration = Duration::from_secs(6);
const ANSWER_LIMIT: Duration = Duration::from_secs(2);
/// Some networks drop a machine's calls to its own public address. A restart there waits this long.
const OWN_ADDRESS_LIMIT: Duration = Duration::from_secs(1);
/// Between attempts a joiner pauses for a tenth of the time that it has waited, within these bounds.
const PAUSES: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(4));
/// A process begins to listen when the bucket has passed its probe, which seldom takes longer.
const LISTENING_EXPECTED: Duration = Duration::from_secs(3);
const LISTENING_TRIED_EVERY: Duration = Duration::from_millis(25);

/// Why a node has no term.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Joiner {
    JustStarted,
    /// Its last was sealed as isolated, perhaps because only large messages did not reach it.
    WasCutOff,
    /// It gave its last up as unwell, and so was in touch with its peers.
    GaveUp,
    /// For any other reason. It is not tried with large messages, which may fail for all its peers too.
    LostItsTerm,
}

/// The revision of each juror's record, and when it was first seen.
#[derive(Default)]
struct Renewals(BTreeMap<TermId, (u64, Instant)>);

impl Renewals {
    fn is_alive(&mut self, cluster: &Cluster, term: TermId) -> bool {
        let (Some(record), now) = (cluster.roster.record(term), cluster.tasks.now()) else {
            return false;
        };
        let last = self.0.entry(term).or_insert((record.revision, now));
        if last.0 != record.revision {
            *last = (record.revision, now);
        }
        record.state == TermState::Open && now - last.1 < RENEWED_WITHIN
    }

    /// When the next juror will count as dead, unless it has renewed its record by then.
    fn next_verdict(&self, now: Instant) -> Option<Instant> {
        self.0.values().map(|&(_, seen)| seen + RENEWED_WITHIN).filter(|&due| due > now).min()
    }
}

/// Returns once most of the living jurors can reach this node, and no other member answers at its address.
pub(crate) async fn wait_until_reachable(cluster: &Arc<Cluster>, us: &Member, joiner: Joiner) {
    let (began, mut renewals) = (cluster.tasks.now(), Renewals::default());
    let mut may_be_early = joiner == Joiner::JustStarted;
    loop {
        let view = cluster.roster.view();
        let others = view.following(us.term).filter(|peer| peer.member.address != us.address);
        let jury = Vec::from_iter(others.take(JURORS).cloned());
        let dead = jury.iter().filter(|peer| !renewals.is_alive(cluster, peer.member.term));
        let dead = Vec::from_iter(dead.cloned());
        // With this node, they make more than half.
        let needed = (jury.len() - dead.len()).div_ceil(2);
        let same_address = view.ring.iter().filter(|peer| peer.member.address == us.address);
        let is_taken = join_all(same_address.map(|peer| is_held_by_another(cluster, &peer.member)));
        let is_taken = is_taken.await.contains(&true);
        if !is_taken
            && do_pings_arrive(cluster, us, &jury, needed, joiner).await
            && (joiner != Joiner::WasCutOff
                || needed == 0
                || do_large_messages_pass(cluster, us, &jury).await)
        {
            // While this node was cut off it found everyone unreachable, and it has not probed since.
            view.ring.iter().for_each(|peer| peer.unreachable.store(false, Ordering::Relaxed));
            // Nothing that follows should wait for an answer from the dead.
            for peer in &dead {
                peer.unreachable.store(true, Ordering::Relaxed);
                cluster.roster.suspect(peer);
            }
            return;
        }
        if is_taken {
            tracing::error!(
                address = us.address,
                "another node of the fleet answers at this node's address, so this one takes no \
                 databases; give each node its own --advertise"
            );
        } else if std::mem::take(&mut may_be_early) {
            cluster.tasks.within(LISTENING_EXPECTED, until_listening(cluster, us)).await;
            continue;
        } else {
            tracing::warn!("most of the fleet cannot reach this node, so it takes no databases");
        }
        let now = cluster.tasks.now();
        let pause = ((now - began) / 10).clamp(PAUSES.0, PAUSES.1);
        // An attempt that begins just before a verdict would only put that off.
        match renewals.next_verdict(now).filter(|&due| due - now < pause + ANSWER_LIMIT) {
            Some(due) => cluster.tasks.sleep(due - now).await,
            None => cluster.tasks.sleep_about(pause).await,
        }
        let records = join_all(jury.iter().map(|peer| cluster.read_term(peer.member.term)));
        join(records, refresh(cluster)).await;
    }
}

/// For a term that has this node's address: whether another living process holds it. Usually such a
/// term is that of a dead predecessor, but two nodes may have been given the same address.
pub(crate) async fn is_held_by_another(cluster: &Arc<Cluster>, term: &Member) -> bool {
    cluster.peer_keys.until_registered().await;
    !cluster.identities.is_own(term.term)
        && cluster.tasks.within(OWN_ADDRESS_LIMIT, is_answered_for(cluster, term)).await
            == Some(true)
}

/// Whether so many jurors pass a ping back to this node.
///
/// A process that has just started gives the benefit of the doubt to addresses that refuse it. They
/// are far likelier to be the dead of a fleet that is restarting, or the nodes of a fleet whose
/// bucket was copied, than a firewall. So does a node that gave up, since it may now be the only one left.
async fn do_pings_arrive(
    cluster: &Arc<Cluster>,
    us: &Member,
    jury: &[Arc<Peer>],
    needed: usize,
    joiner: Joiner,
) -> bool {
    let is_vacant = |answer| matches!(answer, Err(CallError::Refused | CallError::Replaced));
    let confirms = async |peer: &Member| {
        ping(cluster, us, Some(peer)).await.is_ok()
            || matches!(joiner, Joiner::JustStarted | Joiner::GaveUp)
                && is_vacant(ping(cluster, peer, None).await)
    };
    let answers: FuturesUnordered<_> = jury.iter().map(|peer| confirms(&peer.member)).collect();
    let confirmed = answers.filter(|&yes| std::future::ready(yes)).take(needed).count();
    cluster.tasks.within(ANSWER_LIMIT, confirmed).await == Some(needed)
}

async fn do_large_messages_pass(cluster: &Arc<Cluster>, us: &Member, peers: &[Arc<Peer>]) -> bool {
    let mut relays = Vec::from_iter(peers.iter().map(|peer| &peer.member));
    relays.sort_by_cached_key(|_| cluster.tasks.random());
    let through = |relay| padded_ping(cluster, us, Some(relay), padding::MOST_BYTES);
    let pongs: FuturesUnordered<_> =
        relays.into_iter().take(PEERS_FOR_A_DECISION).map(through).collect();
    let any_passes = pongs.any(|pong| std::future::ready(pong.is_ok()));
    cluster.tasks.within(ANSWER_LIMIT, any_passes).await == Some(true)
}

async fn until_listening(cluster: &Arc<Cluster>, us: &Member) {
    while ping(cluster, us, None).await.is_err() {
        cluster.tasks.sleep(LISTENING_TRIED_EVERY).await;
    }
}
