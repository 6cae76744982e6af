//! Having a peer read what failed its checksum here. `store::confirm` says why.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use super::Cluster;
use super::envelope::ask;
use super::messages::Message;
use crate::runtime::purpose::Purpose;
use crate::storage::store::{Excerpt, Fingerprint, Witness};

/// One may have just died, and be the very node whose log is being read.
const PEERS_ASKED: usize = 2;
const ANSWER_LIMIT: Duration = Duration::from_secs(5);

pub(crate) fn peers_of(cluster: &Arc<Cluster>) -> Witness {
    let cluster = Arc::downgrade(cluster);
    Box::new(move |excerpt| {
        let cluster = cluster.clone();
        async move { ask_peers(&cluster.upgrade()?, excerpt).await }.boxed()
    })
}

async fn ask_peers(cluster: &Arc<Cluster>, excerpt: Excerpt) -> Option<Fingerprint> {
    let mut peers = cluster.neighbours();
    peers.sort_by_cached_key(|_| cluster.tasks.random());
    peers.truncate(PEERS_ASKED);
    let message = Message::Reread(excerpt);
    let mut answers = FuturesUnordered::new();
    for peer in &peers {
        let relay = peer.route().relay;
        answers.push(ask::<Option<Fingerprint>>(cluster, &peer.member, relay.as_deref(), &message));
    }
    let first = async {
        loop {
            if let Ok(Some(fingerprint)) = answers.next().await? {
                return Some(fingerprint);
            }
        }
    };
    cluster.tasks.within(ANSWER_LIMIT, first).await?
}

pub(crate) async fn answer(cluster: &Cluster, excerpt: Excerpt) -> Option<Fingerprint> {
    let excerpt = Some(excerpt).filter(Excerpt::is_valid)?;
    cluster.tasks.within(ANSWER_LIMIT, cluster.store.fingerprint(Purpose::InTurn, excerpt)).await
}
