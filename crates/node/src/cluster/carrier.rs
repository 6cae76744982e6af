//! Having a peer send a copy of a write. `store::detour` says why.

use std::sync::Arc;

use futures::FutureExt;

use super::Cluster;
use super::envelope::ask;
use super::messages::Message;
use crate::runtime::tasks::unless;
use crate::storage::store::{Carrier, Parcel};
use crate::world::Version;

pub(crate) fn peers_of(cluster: &Arc<Cluster>) -> Carrier {
    let cluster = Arc::downgrade(cluster);
    Box::new(move |parcel| {
        let cluster = cluster.clone();
        async move { ask_a_peer(&cluster.upgrade()?, parcel).await }.boxed()
    })
}

async fn ask_a_peer(cluster: &Arc<Cluster>, parcel: Parcel) -> Option<Version> {
    let peers = cluster.neighbours();
    let peer = peers.iter().min_by_key(|_| cluster.tasks.random())?;
    let (route, message) = (peer.route(), Message::Carry(Box::new(parcel)));
    let answer = ask(cluster, &peer.member, route.relay.as_deref(), &message);
    let answer = unless(route.abandoned.cancelled(), answer);
    cluster.tasks.within(cluster.config.patience, answer).await??.ok()?
}
