//! Notices when a node loses its term.

use std::time::Instant;

use futures::future::join_all;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::PERIOD;
use crate::fleet::View;
use crate::timeline::TermLoss;

/// `look` gives the number of a node's present life and its view, unless it is dead or frozen.
/// A loss is dated by the first answer that tells of it.
pub async fn watch(
    nodes: usize,
    look: impl AsyncFn(usize) -> Option<(u32, View)>,
    origin: Instant,
    stop: &CancellationToken,
) -> Vec<TermLoss> {
    let watch_one = async |node: usize| {
        let mut losses = Vec::new();
        // The count starts again with each life of the node.
        let (mut known_life, mut known_lost) = (0, 0);
        // Nodes are asked in turn, not all at once.
        let mut pause = PERIOD.mul_f64(node as f64 / nodes as f64);
        while !stop.is_cancelled() {
            stop.run_until_cancelled(sleep(std::mem::replace(&mut pause, PERIOD))).await;
            let Some((life, view)) = look(node).await else { continue };
            if life != known_life {
                (known_life, known_lost) = (life, 0);
            }
            let loss = TermLoss { node, at: origin.elapsed() };
            losses.extend((known_lost..view.terms_lost).map(|_| loss));
            known_lost = view.terms_lost;
        }
        losses
    };
    let mut losses = join_all((0..nodes).map(&watch_one)).await.concat();
    losses.sort_by_key(|loss| loss.at);
    losses
}
