//! Whether the fleet can reach a node that wants to join. One that is cut off would otherwise join, take
//! databases, and be sealed, over and over.
//!
//! A *jury* speaks for the fleet: the terms that follow the joiner's on the ring. So an attempt costs the same in
//! a fleet of any size, and attempts that fail cannot add up to a flood. The jury stays the same from one
//! attempt to the next, or a node on the smaller side of a split would get in by trying often.
//!
//! A node that was sealed for being out of reach must also be in touch with its sealer at first. The rest of its
//! side may not have been sealed yet, and would let it in. They could then outvote the sealer. Once the sealer
//! has had time to seal them, the jurors that are left decide, since it may now be the one that is cut off.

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
/// A sealer that still reaches the bucket this long after one seal has begun those of the whole side.
const SIDE_SEALED_WITHIN: Duration = Duration::from_secs(4);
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

    fn was_seen_renewed_after(&self, term: TermId, time: Instant) -> bool {
        self.0.get(&term).is_some_and(|&(_, seen)| seen > time)
    }

    /// When the next juror will count as dead, unless it has renewed its record by then.
    fn next_verdict(&self, now: Instant) -> Option<Instant> {
        self.0.values().map(|&(_, seen)| seen + RENEWED_WITHIN).filter(|&due| due > now).min()
    }
}

impl Cluster {
    /// The open terms at other addresses, once round the ring from after `term`.
    pub fn others_after(&self, term: TermId) -> Vec<Arc<Peer>> {
        let view = self.roster.view();
        let others = view.following(term).filter(|peer| peer.member.address != self.config.address);
        others.cloned().collect()
    }
}

/// Returns once most of the living jurors can reach this node, and no other member answers at its address.
/// `cut_off_from` names the node that sealed its last term for being out of reach. That node is returned
/// if it is still out of touch, and counts as dead only because its record has not been renewed.
///
/// It calls `when_turned_away` after each attempt that fails, once the jury has had time to answer.
pub(crate) async fn wait_until_reachable(
    cluster: &Arc<Cluster>,
    us: &Member,
    joiner: Joiner,
    cut_off_from: Option<&str>,
    mut when_turned_away: impl FnMut(),
) -> Option<Arc<Peer>> {
    let (began, mut renewals) = (cluster.tasks.now(), Renewals::default());
    let mut may_be_early = joiner == Joiner::JustStarted;
    loop {
        let view = cluster.roster.view();
        let others = cluster.others_after(us.term);
        let jury = &others[..JURORS.min(others.len())];
        let mut is_alive = |peer: &Arc<Peer>| renewals.is_alive(cluster, peer.member.term);
        let (living, dead): (Vec<_>, Vec<_>) = jury.iter().cloned().partition(&mut is_alive);
        let sealer = others.iter().find(|peer| Some(&*peer.member.name) == cut_off_from);
        let is_sealer_alive = sealer.is_some_and(is_alive);
        // With this node, they make more than half.
        let needed = living.len().div_ceil(2);
        let is_left_to_the_jury = |sealer: &Peer| {
            is_sealer_alive
                && needed > 0
                && renewals.was_seen_renewed_after(sealer.member.term, began + SIDE_SEALED_WITHIN)
        };
        let must_reach = sealer.filter(|sealer| !is_left_to_the_jury(sealer));
        let same_address = view.ring.iter().filter(|peer| peer.member.address == us.address);
        let is_taken = join_all(same_address.map(|peer| is_held_by_another(cluster, &peer.member)));
        let is_taken = is_taken.await.contains(&true);
        let arrive =
            async { !is_taken && do_pings_arrive(cluster, us, &living, needed, joiner).await };
        let (is_reached, is_in_touch) =
            join(arrive, is_in_touch(cluster, us, must_reach, &living)).await;
        if is_reached
            && (is_in_touch || !is_sealer_alive)
            && (joiner != Joiner::WasCutOff
                || needed == 0
                || do_large_messages_pass(cluster, us, &living).await)
        {
            // While this node was cut off it found everyone unreachable, and it has not probed since.
            view.ring.iter().for_each(|peer| peer.unreachable.store(false, Ordering::Relaxed));
            // Nothing that follows should wait for an answer from the dead.
            for peer in &dead {
                peer.unreachable.store(true, Ordering::Relaxed);
                cluster.roster.suspect(peer);
            }
            return sealer.filter(|_| !is_in_touch).cloned();
        }
        if cluster.tasks.now() - began >= ANSWER_LIMIT {
            when_turned_away();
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
        let sealer = sealer.filter(|sealer| !jury.iter().any(|juror| Arc::ptr_eq(juror, sealer)));
        let records =
            join_all(jury.iter().chain(sealer).map(|peer| cluster.read_term(peer.member.term)));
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

/// Whether the `sealer`, if there is one, passes a ping back, or a juror passes one on to it.
async fn is_in_touch(
    cluster: &Arc<Cluster>,
    us: &Member,
    sealer: Option<&Arc<Peer>>,
    jury: &[Arc<Peer>],
) -> bool {
    let Some(Peer { member: sealer, .. }) = sealer.map(Arc::as_ref) else { return true };
    let relays = jury.iter().map(|juror| &juror.member).filter(|&juror| juror != sealer);
    let ways = relays.take(PEERS_FOR_A_DECISION).map(|relay| (sealer, relay)).chain([(us, sealer)]);
    let pongs: FuturesUnordered<_> =
        ways.map(|(to, relay)| ping(cluster, to, Some(relay))).collect();
    let any_passes = pongs.any(|pong| std::future::ready(pong.is_ok()));
    cluster.tasks.within(ANSWER_LIMIT, any_passes).await == Some(true)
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
