//! Keeping every node's copy of the [`PlacementRecord`] up to date.
//!
//! A node reads it from the bucket when it starts. Whoever changes it tells everyone. For news that was
//! missed, each answer to a ping bears the revision, and two nodes that differ exchange their copies. So
//! the bucket sees one read for each start, and a read and a write for each decision.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use roost_format::{Damage, PlacementRecord, Stored, keys};
use roost_protocol::placement::seating::{Seating, seat};

use super::Cluster;
use super::envelope::ask;
use super::messages::Message;
use super::news::tell_all;
use super::roster::Peer;
use crate::runtime::purpose::Purpose;
use crate::storage::store::{Store, Written};
use crate::world::{Condition, Runtime};

/// For any message about placement. Nothing depends on an answer, so a slow peer is simply left out.
pub(crate) const ANSWER_LIMIT: Duration = Duration::from_secs(1);
const REVIEW_SEATS_EVERY: Duration = Duration::from_secs(5);

/// One that is missing or damaged counts as empty, since it is only a hint. The condition for
/// replacing it is `None` if a newer node wrote it.
pub(crate) async fn read_stored(store: &Store) -> (PlacementRecord, Option<Condition>) {
    let check = |bytes: &Bytes| PlacementRecord::decode(bytes);
    match store.get_checked(Purpose::Lease, keys::PLACEMENT, None, check).await {
        None => (PlacementRecord::default(), Some(Condition::Absent)),
        Some((_, Err(Damage::Newer(_)))) => (PlacementRecord::default(), None),
        Some((object, record)) => {
            (record.unwrap_or_default(), Some(Condition::Matches(object.version)))
        }
    }
}

/// False if another node has changed the record since the revision before this one.
pub(crate) async fn publish(cluster: &Arc<Cluster>, record: PlacementRecord) -> bool {
    let (stored, when) = read_stored(&cluster.store).await;
    let Some(when) = when.filter(|_| stored.revision < record.revision) else {
        spread(cluster, stored);
        return false;
    };
    let written = cluster.store.write(Purpose::Lease, keys::PLACEMENT, record.encode(), when).await;
    let has_won = matches!(written, Written::Won(_));
    if has_won {
        spread(cluster, record);
    }
    has_won
}

/// The first node on the ring keeps the [seats](roost_protocol::placement::seating) up to date.
pub(crate) async fn keep_seats(cluster: Arc<Cluster>) {
    let (mut seating, mut last_seated) = (Seating::default(), None);
    loop {
        cluster.tasks.sleep(REVIEW_SEATS_EVERY).await;
        let (view, record) = (cluster.roster.view(), cluster.roster.placement());
        let present = view.peers.iter().map(|peer| (peer.member.name.clone(), peer.zone.clone()));
        let first = view.ring.iter().find(|peer| peer.is_reachable());
        if let Some(nodes) = seating.review(&record.seats, present.collect(), cluster.tasks.now())
            && first.is_some_and(|peer| cluster.identities.is_own(peer.member.term))
        {
            // A fleet that needs no seats comes here each time.
            last_seated.take_if(|(last, _)| *last != nodes);
            let (_, seats) = last_seated.get_or_insert_with(|| (nodes.clone(), seat(nodes)));
            if *seats != record.seats {
                let (revision, seats) = (record.revision + 1, seats.clone());
                publish(&cluster, PlacementRecord { revision, seats, ..(*record).clone() }).await;
            }
        }
    }
}

fn spread(cluster: &Arc<Cluster>, record: PlacementRecord) {
    if cluster.roster.learn_placement(record.clone()) {
        tell_all(cluster, Message::Placement(record), None);
    }
}

/// Takes in a peer's copy, and returns ours if that is later.
pub(crate) fn handle_copy(cluster: &Cluster, theirs: PlacementRecord) -> Option<PlacementRecord> {
    let (ours, revision) = (cluster.roster.placement(), theirs.revision);
    cluster.roster.learn_placement(theirs);
    (ours.revision > revision).then(|| (*ours).clone())
}

/// A peer has said that it knows this revision.
pub(super) fn compare(cluster: &Arc<Cluster>, peer: &Peer, revision: u64) {
    let ours = cluster.roster.placement();
    if ours.revision == revision {
        return;
    }
    let (asker, to, relay) = (cluster.clone(), peer.member.clone(), peer.route().relay);
    cluster.tasks.spawn(Runtime::Background, async move {
        let answer = ask(&asker, &to, relay.as_deref(), &Message::Placement((*ours).clone()));
        if let Some(Ok(Some(later))) = asker.tasks.within(ANSWER_LIMIT, answer).await {
            asker.roster.learn_placement(later);
        }
    });
}
