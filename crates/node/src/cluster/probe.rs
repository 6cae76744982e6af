//! Reaching a peer, through a third node if need be, and asking how it is.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::join;
use futures::stream::FuturesUnordered;
use roost_format::Member;
use roost_protocol::padding::{LAPSES_AFTER, TRIAL_LIMIT};
use roost_protocol::suspicion::Probe;

use super::envelope::ask;
use super::messages::{Message, Pong};
use super::roster::Peer;
use super::{Cluster, placement};
use crate::runtime::tasks::unless;
use crate::world::{CallError, Runtime};

/// How long a direct answer may take before others are asked to try too.
pub(crate) const HEAD_START: Duration = Duration::from_millis(300);
pub(crate) const LIMIT: Duration = Duration::from_millis(500);
const RELAYS_ASKED: usize = 2;

pub(crate) async fn ping(
    cluster: &Arc<Cluster>,
    to: &Member,
    relay: Option<&Member>,
) -> Result<Pong, CallError> {
    padded_ping(cluster, to, relay, 0).await
}

/// [`roost_protocol::padding`] says why.
pub(crate) async fn padded_ping(
    cluster: &Arc<Cluster>,
    to: &Member,
    relay: Option<&Member>,
    padding: usize,
) -> Result<Pong, CallError> {
    let sent = cluster.tasks.now();
    let pong = ask(cluster, to, relay, &Message::Ping { padding: noise(padding) }).await?;
    if relay.is_none() && padding == 0 {
        cluster.answer_times.lock().handle_answer(to.term, sent, cluster.tasks.now());
    }
    Ok(pong)
}

/// The network compresses what it can, and a padded ping must be as large on the wire as it is here.
fn noise(bytes: usize) -> Bytes {
    let mut noise = vec![0; bytes];
    if bytes > 0 {
        blake3::Hasher::new().finalize_xof().fill(&mut noise);
    }
    noise.into()
}

pub(crate) fn padding_for(cluster: &Cluster, peer: &Peer) -> usize {
    peer.padding.lock().bytes(cluster.tasks.now())
}

/// Has the watch ask how the peer is, and tries whether a ping as large as the unanswered call reaches it.
pub(crate) fn note_overdue(cluster: &Arc<Cluster>, peer: &Peer, call_bytes: usize) {
    // Its answers say how it is. In an overload every node would ping every other, and through relays too.
    if !peer.hall.is_owner_busy(cluster.tasks.now()) {
        cluster.roster.suspect(peer);
    }
    let trial = peer.padding.lock().handle_overdue(call_bytes, cluster.tasks.now());
    if let Some(bytes) = trial
        && let Some(peer) = cluster.roster.peer(peer.member.term)
    {
        cluster.tasks.spawn(Runtime::Log, try_path(cluster.clone(), peer, bytes));
    }
}

/// Has the watch ask how the peer is, with pings as large as a trial that was lost.
pub(crate) fn note_lost(cluster: &Cluster, peer: &Peer, bytes: usize) {
    peer.padding.lock().handle_lost(bytes, cluster.tasks.now());
    cluster.roster.suspect(peer);
}

/// A trial is lost only once a bare ping that followed it has ended first, as in TCP's RACK. On a full link
/// that ping queues behind it, however long the queue is. A late answer counts too.
async fn try_path(cluster: Arc<Cluster>, peer: Arc<Peer>, bytes: usize) {
    let pass = async {
        while padded_ping(&cluster, &peer.member, None, bytes).await.is_err() {
            cluster.tasks.sleep(LIMIT).await;
        }
        peer.padding.lock().handle_passed(bytes, cluster.tasks.now());
    };
    let give_up = async {
        let overtake = async {
            cluster.tasks.sleep(LIMIT).await;
            let _ = ping(&cluster, &peer.member, None).await;
            cluster.tasks.sleep(LIMIT).await;
        };
        join(cluster.tasks.sleep(TRIAL_LIMIT), overtake).await;
        note_lost(&cluster, &peer, bytes);
        cluster.tasks.sleep(LAPSES_AFTER).await;
    };
    unless(peer.over.cancelled(), unless(give_up, pass)).await;
}

/// Asks a peer how it is, and leaves its route on a way that works, if there is one.
pub(crate) async fn probe(cluster: &Arc<Cluster>, peer: &Peer) -> Probe {
    padded_probe(cluster, peer, 0).await
}

/// The same, with no less than so much padding.
pub(crate) async fn padded_probe(cluster: &Arc<Cluster>, peer: &Peer, padding: usize) -> Probe {
    let pong = find_way(cluster, peer, padding.max(padding_for(cluster, peer))).await;
    let probe = read_pong(peer, &pong);
    if let Some(pong) = pong.ok().filter(|pong| pong.term == Some(peer.member.term)) {
        *peer.landed_to.lock() = Some(pong.landed_to);
        placement::compare(cluster, peer, pong.placement_revision);
    }
    let is_unreachable = !probe.is_answer();
    peer.unreachable.store(is_unreachable, Ordering::Relaxed);
    probe
}

/// A probe that looks for no new route, and does not mark the peer as unreachable.
pub(crate) async fn sound_out(cluster: &Arc<Cluster>, peer: &Peer, padding: usize) -> Probe {
    let relay = peer.route().relay;
    let pong = padded_ping(cluster, &peer.member, relay.as_deref(), padding);
    let pong = cluster.tasks.within((HEAD_START + LIMIT) * cluster.stretch(), pong).await;
    pong.map_or(Probe::Unreachable, |pong| read_pong(peer, &pong))
}

fn read_pong(peer: &Peer, pong: &Result<Pong, CallError>) -> Probe {
    if let Ok(pong) = pong {
        *peer.stance.lock() = pong.stance;
    }
    match pong {
        Ok(pong) if pong.gave_up == Some(peer.member.term) => Probe::GivenUp,
        Ok(pong) if pong.term != Some(peer.member.term) => Probe::Gone,
        Ok(pong) if pong.has_read_lease || pong.waits_for_room => Probe::Healthy,
        Ok(pong) => Probe::Unleased(pong.landed_to),
        Err(CallError::Replaced) => Probe::Gone,
        Err(CallError::Refused) => Probe::Refused,
        Err(_) => Probe::Unreachable,
    }
}

async fn find_way(cluster: &Arc<Cluster>, peer: &Peer, padding: usize) -> Result<Pong, CallError> {
    let through = async |relay: Option<Arc<Member>>| {
        (padded_ping(cluster, &peer.member, relay.as_deref(), padding).await, relay)
    };
    let mut pings: FuturesUnordered<_> = [through(None)].into_iter().collect();
    let mut refusals = 0;
    match cluster.tasks.within(HEAD_START * cluster.stretch(), pings.next()).await.flatten() {
        Some((Ok(pong), _)) => {
            peer.padding.lock().handle_passed(padding, cluster.tasks.now());
            peer.set_relay(None);
            return Ok(pong);
        }
        Some((Err(CallError::Replaced), _)) => return Err(CallError::Replaced),
        Some((Err(CallError::Refused), _)) => refusals += 1,
        _ => {}
    }

    let relays = choose_relays(cluster, peer);
    // One refusal could be a firewall on one link, so it takes a second, if there is anyone to ask.
    let enough_refusals = relays.len().min(1) + 1;
    pings.extend(relays.into_iter().map(|relay| through(Some(relay))));
    let first_answer = async {
        let mut found = None;
        while found.is_none() && refusals < enough_refusals {
            match pings.next().await? {
                (answer @ (Ok(_) | Err(CallError::Replaced)), relay) => {
                    found = Some((answer, relay))
                }
                (Err(error), _) => refusals += usize::from(error == CallError::Refused),
            }
        }
        found
    };
    match cluster.tasks.within(LIMIT * cluster.stretch(), first_answer).await.flatten() {
        Some((answer, relay)) => {
            let pong = answer?;
            // A relay that is in use stays, or every probe could cut its calls short.
            if relay.is_none()
                || peer.route().relay.is_none()
                || !relay_works(cluster, peer, padding).await
            {
                peer.set_relay(relay);
                cluster.roster.note_trouble(peer);
            }
            Ok(pong)
        }
        None if refusals >= enough_refusals => Err(CallError::Refused),
        None => Err(CallError::NotSent),
    }
}

async fn relay_works(cluster: &Arc<Cluster>, peer: &Peer, padding: usize) -> bool {
    let relay = peer.route().relay;
    let pong = padded_ping(cluster, &peer.member, relay.as_deref(), padding);
    matches!(cluster.tasks.within(HEAD_START * cluster.stretch(), pong).await, Some(Ok(_)))
}

fn choose_relays(cluster: &Cluster, target: &Peer) -> Vec<Arc<Member>> {
    let mut others = cluster.neighbours();
    others.retain(|it| it.member.address != target.member.address && it.route().relay.is_none());
    let start = cluster.tasks.random() as usize % others.len().max(1);
    others.rotate_left(start);
    others.iter().take(RELAYS_ASKED).map(|other| Arc::new(other.member.clone())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_network_cannot_shrink_a_pings_padding() {
        for bytes in [0, 1_000, roost_protocol::padding::MOST_BYTES] {
            let padding = noise(bytes);
            assert_eq!(
                (padding.len(), roost_format::compress_for_transit(&padding)),
                (bytes, None)
            );
        }
    }
}
