//! Reaching a peer, through a third node if need be, and asking how it is.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use roost_protocol::suspicion::Probe;

use super::messages::{Message, Pong, decode, encode};
use super::roster::Peer;
use crate::node::Shared;
use crate::world::CallError;

/// How long a direct answer may take before others are asked to try too.
pub(crate) const HEAD_START: Duration = Duration::from_millis(300);
const LIMIT: Duration = Duration::from_millis(500);
const RELAYS_ASKED: usize = 2;

pub(crate) async fn call(
    node: &Shared,
    address: &str,
    relay: Option<&str>,
    message: Bytes,
) -> Result<Bytes, CallError> {
    let Some(relay) = relay else { return node.network.call(address, message).await };
    let wrapped = encode(&Message::Relay { address: address.to_owned(), message });
    match node.network.call(relay, wrapped).await {
        Ok(answer) => decode(&answer).unwrap_or(Err(CallError::Broken)),
        // It is the relay that is gone, which says nothing of the peer.
        Err(CallError::Refused) => Err(CallError::NotSent),
        Err(error) => Err(error),
    }
}

pub(crate) async fn ping(
    node: &Shared,
    address: &str,
    relay: Option<&str>,
) -> Result<Pong, CallError> {
    decode(&call(node, address, relay, encode(&Message::Ping)).await?).ok_or(CallError::Broken)
}

/// Asks a peer how it is, and leaves its route on a way that works, if there is one.
pub(crate) async fn probe(node: &Shared, peer: &Peer) -> Probe {
    let pong = find_way(node, peer).await;
    let probe = match &pong {
        Ok(pong) if pong.term != Some(peer.member.term) => Probe::Gone,
        Ok(pong) if pong.proven => Probe::Healthy,
        Ok(pong) if pong.throttled => Probe::Throttled,
        Ok(_) => Probe::Unproven,
        Err(CallError::Refused) => Probe::Refused,
        Err(_) => Probe::Unreachable,
    };
    if let Some(pong) = pong.ok().filter(|_| probe != Probe::Gone) {
        *peer.landed_to.lock() = Some(pong.landed_to);
    }
    let is_unreachable = matches!(probe, Probe::Gone | Probe::Refused | Probe::Unreachable);
    peer.unreachable.store(is_unreachable, Ordering::Relaxed);
    probe
}

async fn find_way(node: &Shared, peer: &Peer) -> Result<Pong, CallError> {
    let through = async |relay: Option<Arc<str>>| {
        (ping(node, &peer.member.address, relay.as_deref()).await, relay)
    };
    let mut pings: FuturesUnordered<_> = [through(None)].into_iter().collect();
    let mut refusals = 0;
    match node.tasks.within(HEAD_START, pings.next()).await.flatten() {
        Some((Ok(pong), _)) => {
            peer.set_relay(None);
            return Ok(pong);
        }
        Some((Err(CallError::Refused), _)) => refusals += 1,
        _ => {}
    }

    let relays = choose_relays(node, peer);
    // One refusal could be a firewall on one link, so it takes a second, if there is anyone to ask.
    let enough_refusals = relays.len().min(1) + 1;
    pings.extend(relays.into_iter().map(|relay| through(Some(relay))));
    let first_answer = async {
        let mut found = None;
        while found.is_none() && refusals < enough_refusals {
            match pings.next().await? {
                (Ok(pong), relay) => found = Some((pong, relay)),
                (Err(error), _) => refusals += usize::from(error == CallError::Refused),
            }
        }
        found
    };
    match node.tasks.within(LIMIT, first_answer).await.flatten() {
        Some((pong, relay)) => {
            // A relay that is in use stays, or every probe could cut its calls short.
            if relay.is_none() || peer.route().relay.is_none() || !relay_works(node, peer).await {
                peer.set_relay(relay.as_deref());
            }
            Ok(pong)
        }
        None if refusals >= enough_refusals => Err(CallError::Refused),
        None => Err(CallError::NotSent),
    }
}

async fn relay_works(node: &Shared, peer: &Peer) -> bool {
    let relay = peer.route().relay;
    let pong = node.tasks.within(HEAD_START, ping(node, &peer.member.address, relay.as_deref()));
    matches!(pong.await, Some(Ok(_)))
}

fn choose_relays(node: &Shared, target: &Peer) -> Vec<Arc<str>> {
    let mut others = node.roster.open_terms();
    others.retain(|other| {
        let address = &other.member.address;
        let is_third = *address != target.member.address && *address != node.config.address;
        is_third && other.is_reachable() && other.route().relay.is_none()
    });
    let start = node.tasks.random() as usize % others.len().max(1);
    others.rotate_left(start);
    others.iter().take(RELAYS_ASKED).map(|other| other.member.address.as_str().into()).collect()
}
