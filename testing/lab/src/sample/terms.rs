//! Notices when a node joins the fleet, leaves it, loses its term, or homes are assigned by load,
//! and keeps its counts of the bytes that it exchanges with peers and that it has yet to checkpoint.

use std::time::{Duration, Instant};

use futures::future::join_all;
use parking_lot::Mutex;
use roost_format::PlacementRecord;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::PERIOD;
use super::members::Members;
use crate::fleet::View;
use crate::timeline::{Hit, Membership, Rebalancing, TermLoss, Timeline};

/// What the nodes said of themselves, in the order in which it was heard.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct TermNews {
    pub losses: Vec<TermLoss>,
    pub rebalancings: Vec<Rebalancing>,
    pub memberships: Vec<Membership>,
}

/// What one look at one node showed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NodeCounts {
    pub by: Duration,
    /// Exchanged with its peers since the last look.
    pub peer_bytes: u64,
    /// Work that it has put off. `None` from a build that does not say.
    pub uncheckpointed_bytes: Option<u64>,
}

impl TermNews {
    pub fn beside(self, faults: Vec<Hit>) -> Timeline {
        let Self { losses, rebalancings, memberships } = self;
        Timeline { faults, term_losses: losses, rebalancings, memberships }
    }
}

/// `look` gives the number of a node's present life and its view, unless it is dead or frozen.
/// A loss is dated by the first answer that tells of it.
pub async fn watch(
    names: &[String],
    look: impl AsyncFn(usize) -> Option<(u32, View)>,
    origin: Instant,
    stop: &CancellationToken,
) -> (TermNews, Vec<NodeCounts>) {
    let (nodes, members) = (names.len(), Mutex::new(Members::new(names)));
    let rebalancings = Mutex::new(Vec::new());
    let watch_one = async |node: usize| {
        let (mut news, mut traffic) = (TermNews::default(), Vec::new());
        // The counts start again with each life of the node.
        let (mut known_life, mut known_lost, mut known_bytes) = (0, 0, 0);
        // Nodes are asked in turn, not all at once.
        let mut pause = PERIOD.mul_f64(node as f64 / nodes as f64);
        while !stop.is_cancelled() {
            stop.run_until_cancelled(sleep(std::mem::replace(&mut pause, PERIOD))).await;
            let Some((life, view)) = look(node).await else { continue };
            if life != known_life {
                (known_life, known_lost, known_bytes) = (life, 0, 0);
            }
            let at = origin.elapsed();
            news.losses.extend((known_lost..view.terms_lost).map(|_| TermLoss { node, at }));
            known_lost = view.terms_lost;
            note_placement(&mut rebalancings.lock(), &view.placement, at);
            if let Some(total) = view.peer_bytes {
                let peer_bytes = total.checked_sub(known_bytes).unwrap_or(total);
                let uncheckpointed_bytes = view.uncheckpointed_bytes;
                traffic.push(NodeCounts { by: at, peer_bytes, uncheckpointed_bytes });
                known_bytes = total;
            }
            members.lock().hear(node, view, at);
        }
        (news, traffic)
    };
    let (mut all, mut all_traffic) = (TermNews::default(), Vec::new());
    for (news, traffic) in join_all((0..nodes).map(&watch_one)).await {
        all_traffic.extend(traffic);
        all.losses.extend(news.losses);
    }
    all.losses.sort_by_key(|loss| loss.at);
    all.rebalancings = rebalancings.into_inner();
    all.memberships = members.into_inner().into_memberships();
    (all, all_traffic)
}

fn note_placement(known: &mut Vec<Rebalancing>, record: &PlacementRecord, seen: Duration) {
    if record.revision > known.last().map_or(0, |latest| latest.record.revision) {
        known.push(Rebalancing { seen, record: record.clone() });
    }
}
