//! Notices when a node joins the fleet, leaves it, loses its term, or changes how much it sheds,
//! and keeps its count of the bytes that it exchanges with peers.

use std::time::{Duration, Instant};

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::PERIOD;
use super::members::Members;
use crate::fleet::View;
use crate::timeline::{Hit, Membership, ShedChange, TermLoss, Timeline};

/// What the nodes said of themselves, in the order in which it was heard.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct TermNews {
    pub losses: Vec<TermLoss>,
    pub shed_changes: Vec<ShedChange>,
    pub memberships: Vec<Membership>,
}

/// What one node exchanged with its peers between two looks at it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PeerTraffic {
    pub by: Duration,
    pub bytes: u64,
}

impl TermNews {
    pub fn beside(self, faults: Vec<Hit>) -> Timeline {
        let Self { losses, shed_changes, memberships } = self;
        Timeline { faults, term_losses: losses, shed_changes, memberships }
    }
}

/// `look` gives the number of a node's present life and its view, unless it is dead or frozen.
/// A loss is dated by the first answer that tells of it.
pub async fn watch(
    names: &[String],
    look: impl AsyncFn(usize) -> Option<(u32, View)>,
    origin: Instant,
    stop: &CancellationToken,
) -> (TermNews, Vec<PeerTraffic>) {
    let (nodes, members) = (names.len(), Mutex::new(Members::new(names)));
    let watch_one = async |node: usize| {
        let (mut news, mut traffic) = (TermNews::default(), Vec::new());
        // The counts start again with each life of the node.
        let (mut known_life, mut known_lost, mut known_bytes) = (0, 0, 0);
        let (mut known_shed, mut known_at) = (0, Duration::ZERO);
        // Nodes are asked in turn, not all at once.
        let mut pause = PERIOD.mul_f64(node as f64 / nodes as f64);
        while !stop.is_cancelled() {
            stop.run_until_cancelled(sleep(std::mem::replace(&mut pause, PERIOD))).await;
            let asked = origin.elapsed();
            let Some((life, view)) = look(node).await else { continue };
            if life != known_life {
                (known_life, known_lost, known_bytes) = (life, 0, 0);
            }
            let (at, shed) = (origin.elapsed(), view.shed_256ths());
            news.losses.extend((known_lost..view.terms_lost).map(|_| TermLoss { node, at }));
            if shed != known_shed {
                news.shed_changes.push(ShedChange { node, shed, after: known_at, by: at });
            }
            (known_lost, known_shed, known_at) = (view.terms_lost, shed, asked);
            if let Some(total) = view.peer_bytes {
                let bytes = total.checked_sub(known_bytes).unwrap_or(total);
                traffic.push(PeerTraffic { by: at, bytes });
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
        all.shed_changes.extend(news.shed_changes);
    }
    all.losses.sort_by_key(|loss| loss.at);
    all.shed_changes.sort_by_key(|change| change.by);
    all.memberships = members.into_inner().into_memberships();
    (all, all_traffic)
}
