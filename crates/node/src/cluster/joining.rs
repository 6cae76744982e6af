//! Whether the fleet can reach a node that wants to join. One that is cut off would otherwise join, take
//! databases, and be sealed, over and over.
//!
//! A *jury* speaks for the fleet: the terms that follow the joiner's on the ring. So an attempt costs the same in
//! a fleet of any size, and attempts that fail cannot add up to a flood. The jury stays the same from one
//! attempt to the next, or a node on the smaller side of a split would get in by trying often.
//!
//! A juror that has [stated a side](roost_protocol::sides) with no clients keeps no newcomer out. It may be the one
//! that is cut off, and have come in while the others were down. Once the newcomer has joined, the two are
//! sides of an ordinary split.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;
use roost_format::{Clients, Member, TermId};
use roost_protocol::health::PEERS_FOR_A_DECISION;
use roost_protocol::padding;

use super::Cluster;
use super::envelope::is_answered_for;
use super::membership::refresh;
use super::probe::{padded_ping, ping};
use super::roster::Peer;
use crate::world::CallError;

const JURORS: usize = 15;
pub(crate) const ANSWER_LIMIT: Duration = Duration::from_secs(2);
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
    /// Its last was sealed for being out of reach, perhaps because only large messages did not reach it.
    WasCutOff,
    /// It gave its last up as unwell, and so was in touch with its peers.
    GaveUp,
    /// For any other reason. It is not tried with large messages, which may fail for all its peers too.
    LostItsTerm,
}

impl Cluster {
    /// The open terms at other addresses, once round the ring from after `term`.
    pub fn others_after(&self, term: TermId) -> Vec<Arc<Peer>> {
        let view = self.roster.view();
        let others = view.following(term).filter(|peer| peer.member.address != self.config.address);
        others.cloned().collect()
    }

    /// For a node that is about to join. While it was cut off it found everyone unreachable, and it has not probed since.
    pub fn forget_who_was_unreachable(&self) {
        let view = self.roster.view();
        view.ring.iter().for_each(|peer| peer.unreachable.store(false, Ordering::Relaxed));
    }
}

/// Returns once most of the jurors can reach this node, and no other member answers at its address. Those
/// that are dead count against it until somebody has begun their seals.
///
/// True if it may be on one side of a split, since it has been cut off or has passed over a juror.
pub(crate) async fn wait_until_reachable(
    cluster: &Arc<Cluster>,
    us: &Member,
    joiner: Joiner,
) -> bool {
    let (began, mut may_be_early) = (cluster.tasks.now(), joiner == Joiner::JustStarted);
    loop {
        let view = cluster.roster.view();
        let mut drawn = cluster.others_after(us.term);
        drawn.truncate(JURORS);
        let has_a_say = |peer: &&Arc<Peer>| {
            let side = cluster.roster.record(peer.member.term).and_then(|it| it.side.clone());
            joiner == Joiner::WasCutOff || side.is_none_or(|side| side.clients > Clients::None)
        };
        let jury = Vec::from_iter(drawn.iter().filter(has_a_say).cloned());
        let same_address = view.ring.iter().filter(|peer| peer.member.address == us.address);
        let is_taken = join_all(same_address.map(|peer| is_held_by_another(cluster, &peer.member)));
        let is_taken = is_taken.await.contains(&true);
        if !is_taken
            && do_pings_arrive(cluster, us, &jury, joiner).await
            && (joiner != Joiner::WasCutOff
                || jury.is_empty()
                || do_large_messages_pass(cluster, us, &jury).await)
        {
            cluster.forget_who_was_unreachable();
            return joiner == Joiner::WasCutOff || jury.len() < drawn.len();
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
        let pause = ((cluster.tasks.now() - began) / 10).clamp(PAUSES.0, PAUSES.1);
        cluster.tasks.sleep_about(pause).await;
        let records = join_all(drawn.iter().map(|peer| cluster.read_term(peer.member.term)));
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

/// Whether so many jurors pass a ping back to this node that with it they make more than half.
///
/// A process that has just started gives the benefit of the doubt to addresses that refuse it. They
/// are far likelier to be the dead of a fleet that is restarting, or the nodes of a fleet whose
/// bucket was copied, than a firewall. So does a node that gave up, since it may now be the only one left.
async fn do_pings_arrive(
    cluster: &Arc<Cluster>,
    us: &Member,
    jury: &[Arc<Peer>],
    joiner: Joiner,
) -> bool {
    let needed = jury.len().div_ceil(2);
    let is_vacant = |answer| matches!(answer, Err(CallError::Refused | CallError::Replaced));
    let confirms = async |peer: &Member| {
        // A node that was cut off has heard of no seals, and the rest of its side still passes pings on.
        let is_member = joiner != Joiner::WasCutOff
            || ping(cluster, peer, None).await.is_ok_and(|pong| pong.term == Some(peer.term));
        is_member && ping(cluster, us, Some(peer)).await.is_ok()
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
