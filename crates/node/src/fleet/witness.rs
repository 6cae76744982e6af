//! Having a peer read what failed its checksum here. `store::confirm` says why.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use super::envelope::ask;
use super::messages::Message;
use crate::node::Shared;
use crate::store::{Excerpt, Fingerprint, Purpose, Witness};

/// One may have just died, and be the very node whose log is being read.
const PEERS_ASKED: usize = 2;
const ANSWER_LIMIT: Duration = Duration::from_secs(5);

pub(crate) fn peers_of(node: &Arc<Shared>) -> Witness {
    let node = Arc::downgrade(node);
    Box::new(move |excerpt| {
        let node = node.clone();
        async move { ask_peers(&node.upgrade()?, excerpt).await }.boxed()
    })
}

async fn ask_peers(node: &Arc<Shared>, excerpt: Excerpt) -> Option<Fingerprint> {
    let mut peers = node.roster.open_terms();
    peers.retain(|peer| peer.member.address != node.config.address && peer.is_reachable());
    peers.sort_by_cached_key(|_| node.tasks.random());
    peers.truncate(PEERS_ASKED);
    let message = Message::Reread(excerpt);
    let mut answers = FuturesUnordered::new();
    for peer in &peers {
        let relay = peer.route().relay;
        answers.push(ask::<Option<Fingerprint>>(node, &peer.member, relay.as_deref(), &message));
    }
    let first = async {
        loop {
            if let Ok(Some(fingerprint)) = answers.next().await? {
                return Some(fingerprint);
            }
        }
    };
    node.tasks.within(ANSWER_LIMIT, first).await?
}

pub(crate) async fn answer(node: &Shared, excerpt: Excerpt) -> Option<Fingerprint> {
    node.tasks.within(ANSWER_LIMIT, node.store.fingerprint(Purpose::Claim, excerpt)).await
}
