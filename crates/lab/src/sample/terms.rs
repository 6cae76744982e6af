//! Notices when a node loses its term.

use std::time::Instant;

use tokio_util::sync::CancellationToken;

use super::PERIOD;
use crate::fleet::Fleet;
use crate::timeline::TermLoss;

/// A loss is dated by the first answer that tells of it.
pub async fn watch(
    fleet: &Fleet,
    index: usize,
    origin: Instant,
    stop: &CancellationToken,
) -> Vec<TermLoss> {
    let node = &fleet.nodes[index];
    let mut losses = Vec::new();
    // The count starts again with each life of the node.
    let (mut known_life, mut known_lost) = (None, 0);
    // Nodes are asked in turn, not all at once.
    let mut pause = PERIOD.mul_f64(index as f64 / fleet.nodes.len() as f64);
    while !stop.is_cancelled() {
        stop.run_until_cancelled(tokio::time::sleep(std::mem::replace(&mut pause, PERIOD))).await;
        let life = node.life();
        // A node that is dead or frozen has nothing to tell yet.
        let Ok(view) = fleet.view(node).await else { continue };
        if life.is_none() || life != node.life() {
            continue;
        }
        if life != known_life {
            (known_life, known_lost) = (life, 0);
        }
        let loss = TermLoss { node: index, at: origin.elapsed() };
        losses.extend((known_lost..view.terms_lost).map(|_| loss));
        known_lost = view.terms_lost;
    }
    losses
}
