//! The load balancer in front of the fleet: it polls `/ready` and picks nodes at random.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use rand::seq::IteratorRandom;
use rand::{Rng, RngExt};
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

use super::Options;
use crate::history::NodeNo;
use crate::threads;
use crate::wire::Link;

const POLL_EVERY: Duration = Duration::from_millis(200);
const DROP_AFTER: Duration = Duration::from_secs(2);

pub struct Balancer {
    nodes: Vec<Standing>,
}

struct Standing {
    in_rotation: AtomicBool,
    /// False for a node that has not joined yet.
    known: AtomicBool,
}

impl Balancer {
    /// The first `ready` nodes start out in rotation.
    pub fn new(nodes: usize, ready: usize) -> Self {
        let standing = |ready: bool| Standing { in_rotation: ready.into(), known: ready.into() };
        Self { nodes: (0..nodes).map(|node| standing(node < ready)).collect() }
    }

    /// A node in rotation, and not `avoid` if there is another. With none in rotation it picks
    /// among them all, as real balancers do.
    pub fn pick(&self, rng: &mut impl Rng, avoid: Option<NodeNo>) -> NodeNo {
        let count = self.nodes.len() as NodeNo;
        let standing = |node: &NodeNo| &self.nodes[usize::from(*node)];
        let in_rotation = |node: &NodeNo| standing(node).in_rotation.load(Relaxed);
        let is_best = |node: &NodeNo| in_rotation(node) && Some(*node) != avoid;
        let is_known = |node: &NodeNo| standing(node).known.load(Relaxed);
        Some(rng.random_range(0..count))
            .filter(is_best)
            .or_else(|| (0..count).filter(is_best).choose(rng))
            .or(avoid.filter(in_rotation))
            .or_else(|| (0..count).filter(is_known).choose(rng))
            .expect("the first fleet is known")
    }

    /// Polls for as long as `work` runs, on a thread of its own so that a busy lane cannot make a
    /// node look dead.
    pub fn watching<T>(&self, options: &Options, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let finished = CancellationToken::new();
        let poll_all = async |_| {
            let nodes = self.nodes.iter().zip(&options.nodes);
            let polls = nodes.map(|(standing, node)| standing.poll(Link::new(node.address)));
            Ok(finished.run_until_cancelled(join_all(polls)).await)
        };
        std::thread::scope(|scope| {
            let poller = scope.spawn(|| threads::on_each(1, poll_all));
            let stop_polling = finished.drop_guard_ref();
            let result = work();
            drop(stop_polling);
            poller.join().expect("polling does not panic").and(result)
        })
    }
}

impl Standing {
    async fn poll(&self, link: Link) {
        let mut failing_since = None;
        loop {
            let asked = Instant::now();
            let drop_at = *failing_since.get_or_insert(asked) + DROP_AFTER;
            let deadline = if asked < drop_at { drop_at } else { asked + DROP_AFTER };
            if link.is_ready(deadline).await {
                failing_since = None;
                self.in_rotation.store(true, Relaxed);
                self.known.store(true, Relaxed);
            } else if Instant::now() >= drop_at {
                self.in_rotation.store(false, Relaxed);
            }
            sleep_until(asked + POLL_EVERY).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn picks(balancer: &Balancer, avoid: Option<NodeNo>) -> Vec<NodeNo> {
        let picked = (0..1_000).map(|_| balancer.pick(&mut rand::rng(), avoid));
        picked.collect::<BTreeSet<_>>().into_iter().collect()
    }

    #[test]
    fn a_retry_goes_to_another_ready_node_while_there_is_one() {
        let balancer = Balancer::new(4, 3);
        let drop_node = |node: usize| balancer.nodes[node].in_rotation.store(false, Relaxed);
        assert_eq!(picks(&balancer, Some(1)), [0, 2]);
        drop_node(0);
        drop_node(2);
        assert_eq!(picks(&balancer, Some(1)), [1]);
        drop_node(1);
        assert_eq!(picks(&balancer, None), [0, 1, 2]);
    }
}
