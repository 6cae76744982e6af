//! Keeping a node out of the fleet after [`Relapses`], for as long as the fleet can do without it.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use roost_format::TermId;
use roost_protocol::health::PEERS_FOR_A_DECISION;
use roost_protocol::relapse::Relapses;

use super::Failover;
use crate::cluster::probe::ping;
use crate::cluster::roster::Peer;

const PING_EVERY: Duration = Duration::from_secs(1);

/// For the end of each `term`. It returns at once unless the node gave up that one and several before it.
pub(crate) async fn stay_out_after_relapses(
    failover: &Failover,
    relapses: &mut Relapses,
    term: TermId,
    lasted: Duration,
) {
    let Failover { cluster, tasks, health, .. } = failover;
    let nodes = cluster.others_after(term).len() + 1;
    let absence = relapses.handle_end(lasted, health.gave_up() == Some(term), nodes);
    let Some(absence) = absence.filter(|absence| nodes > absence.fewest_peers) else { return };
    tracing::warn!(
        seconds = absence.lasts.as_secs(),
        "this node keeps falling ill once it has databases, so it stays out for a while"
    );
    // The dead keep their open terms until somebody seals them, so a count of terms is not enough.
    let serves = async |peer: &Arc<Peer>| {
        let pong = tasks.within(PING_EVERY, ping(cluster, &peer.member, None)).await;
        matches!(pong, Some(Ok(pong)) if pong.term.is_some() && pong.has_read_lease)
    };
    let until_needed = async {
        loop {
            let peers = cluster.others_after(term);
            let asked = join_all(peers.iter().take(PEERS_FOR_A_DECISION).map(&serves));
            let (serving, ()) = join(asked, tasks.sleep(PING_EVERY)).await;
            let missing = serving.iter().filter(|&&serves| !serves).count();
            if missing == serving.len() || peers.len() - missing < absence.fewest_peers {
                return;
            }
        }
    };
    tasks.within(absence.lasts, until_needed).await;
}
