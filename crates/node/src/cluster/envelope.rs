//! The one way in which a message reaches a peer, and its answer comes back. Each travels in an
//! envelope that names sender and receiver; [`identity`](super::identity) says why.

use std::sync::Arc;

use bytes::Bytes;
use roost_format::{Member, TermId};
use roost_protocol::vetting::Standing;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::identity::{settled_standing, standing};
use super::messages::{Message, Pong, decode, encode};
use super::{Cluster, former};
use crate::world::{BoxFuture, CallError, Network};

#[derive(Serialize, Deserialize)]
pub(crate) struct Envelope<M = Message> {
    pub from: TermId,
    pub to: TermId,
    pub message: M,
}

impl From<Envelope> for Bytes {
    fn from(envelope: Envelope) -> Self {
        encode(&envelope)
    }
}

/// Why a message was not acted on.
#[derive(Debug, Serialize, Deserialize)]
enum Refusal {
    /// The term that it was sent to is not this process's, which goes by this one, if any.
    Misaddressed(Option<TermId>),
    /// The sender's term is not in this node's bucket.
    Stranger,
    /// This node cannot tell yet.
    Undecided,
}

/// An answer, or a refusal, ready to be sent back.
pub(crate) struct Reply(Bytes);

impl Reply {
    pub fn of(answer: &impl Serialize) -> Self {
        Self(encode(&Ok::<_, Refusal>(answer)))
    }

    fn refusing(refusal: Refusal) -> Self {
        Self(encode(&Err::<(), _>(refusal)))
    }
}

impl From<Reply> for Bytes {
    fn from(reply: Reply) -> Self {
        reply.0
    }
}

/// Sends a message to the holder of a term, directly or through a relay, and returns its answer.
///
/// An address where a node of another fleet answers is one where nothing of ours listens, and is
/// reported as such. So a stranger's word is no evidence about any term.
pub(crate) fn ask<'a, T: DeserializeOwned>(
    cluster: &'a Arc<Cluster>,
    to: &'a Member,
    relay: Option<&Member>,
    message: &Message,
) -> impl Future<Output = Result<T, CallError>> + use<'a, T> {
    ask_on(&*cluster.network, cluster, to, relay, message)
}

/// The same, on a network other than the node's own.
pub(crate) fn ask_on<'a, T: DeserializeOwned>(
    network: &dyn Network,
    cluster: &'a Arc<Cluster>,
    to: &'a Member,
    relay: Option<&Member>,
    message: &Message,
) -> impl Future<Output = Result<T, CallError>> + use<'a, T> {
    let sent = send(network, cluster, to, relay, message);
    let relay = relay.map(|relay| relay.term);
    async move {
        let mut reply = sent.ok_or(CallError::NotSent)?.await;
        if let Some(relay) = relay {
            reply = match reply.and_then(|reply| read_reply(cluster, relay, &reply)) {
                Ok(relayed) => relayed,
                Err(CallError::Broken) => Err(CallError::Broken),
                // It is the relay that is gone, which says nothing of the peer.
                Err(_) => Err(CallError::NotSent),
            };
        }
        read_reply(cluster, to.term, &reply?)
    }
}

/// Whether some process answers for the term at its address. The ping goes in the term's own name, so
/// a node can ask before it has one.
pub(super) async fn is_answered_for(
    cluster: &Cluster,
    Member { term, address, .. }: &Member,
) -> bool {
    let message = Message::Ping { padding: Bytes::new() };
    let reply = cluster.network.call(address, Envelope { from: *term, to: *term, message }.into());
    reply.await.is_ok_and(|reply| matches!(decode::<Result<Pong, Refusal>>(&reply), Some(Ok(_))))
}

fn send(
    network: &dyn Network,
    cluster: &Cluster,
    to: &Member,
    relay: Option<&Member>,
    message: &Message,
) -> Option<BoxFuture<'static, Result<Bytes, CallError>>> {
    let from = cluster.identities.own()?;
    let envelope = encode(&Envelope { from, to: to.term, message });
    let Some(relay) = relay else { return Some(network.call(&to.address, envelope)) };
    // The inner envelope is passed on unchanged, so the receiver checks the true sender.
    let message = Message::Relay { address: to.address.clone(), envelope };
    Some(network.call(&relay.address, encode(&Envelope { from, to: relay.term, message })))
}

fn read_reply<T: DeserializeOwned>(
    cluster: &Arc<Cluster>,
    asked: TermId,
    reply: &Bytes,
) -> Result<T, CallError> {
    match decode(reply).ok_or(CallError::Broken)? {
        Ok(answer) => {
            cluster.outbound.note_answer();
            cluster.roster.note_heard(asked, cluster.tasks.now());
            Ok(answer)
        }
        Err(Refusal::Misaddressed(Some(other))) if standing(cluster, other) == Standing::Member => {
            Err(CallError::Replaced)
        }
        Err(Refusal::Misaddressed(_)) => Err(CallError::Refused),
        Err(Refusal::Stranger) => {
            report_disowning(cluster, asked);
            Err(CallError::Refused)
        }
        Err(Refusal::Undecided) => Err(CallError::NotSent),
    }
}

pub(super) fn report_disowning(cluster: &Cluster, term: TermId) {
    if let Some(peer) = cluster.roster.peer(term).filter(|peer| peer.note_foreign()) {
        cluster.metrics.strangers.inc();
        tracing::warn!(
            node = peer.member.name,
            address = peer.member.address,
            %term,
            "this bucket is a copy: it lists a node that is alive and works on another bucket; \
             nothing passes between them, and its term will be sealed here only"
        );
    }
}

/// Returns the envelope if its message may be acted on, and otherwise the reply that refuses it.
pub(crate) async fn open(cluster: &Arc<Cluster>, bytes: &Bytes) -> Result<Envelope, Reply> {
    let refuse = |refusal| Err(Reply::refusing(refusal));
    let Some(envelope @ Envelope { from, to, .. }) = decode(bytes) else {
        return refuse(Refusal::Undecided);
    };
    let mut sender = standing(cluster, from);
    if !cluster.identities.is_own(to) {
        former::note_call_for(cluster, to);
        return refuse(Refusal::Misaddressed(cluster.identities.own()));
    }
    if sender == Standing::Pending {
        // Boxed, or every request's task would have room for it.
        sender = Box::pin(settled_standing(cluster, from)).await;
    }
    match sender {
        Standing::Member => {
            cluster.roster.note_heard(from, cluster.tasks.now());
            Ok(envelope)
        }
        Standing::Stranger => refuse(Refusal::Stranger),
        Standing::Pending | Standing::Unknown => refuse(Refusal::Undecided),
    }
}

/// Passes a peer's envelope on to a member. Only a ping may go elsewhere, because a node that
/// wants to join asks whether it can be reached.
pub(crate) async fn relay(
    cluster: &Cluster,
    address: &str,
    envelope: Bytes,
) -> Result<Bytes, CallError> {
    let is_ping = matches!(decode(&envelope), Some(Envelope { message: Message::Ping { .. }, .. }));
    let is_member =
        || cluster.roster.open_terms().iter().any(|peer| peer.member.address == address);
    if !is_ping && !is_member() {
        return Err(CallError::NotSent);
    }
    let answer =
        cluster.tasks.within(cluster.config.patience, cluster.network.call(address, envelope));
    answer.await.unwrap_or(Err(CallError::Broken))
}
