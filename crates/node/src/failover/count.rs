//! Counting the two sides of a split, so that only the larger seals the other.
//!
//! A count probes peers in growing waves, and stops once [the outcome is beyond doubt](is_beyond_doubt). All of
//! a watcher's inquiries share it. So neither a larger fleet nor more suspects make it cost more, unless the split
//! is nearly even.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Shared, WeakShared, join_all};
use parking_lot::Mutex;
use roost_format::TermId;
use roost_protocol::suspicion::{Probe, is_beyond_doubt};

use super::rescue::SEAL_TIME;
use crate::cluster::Cluster;
use crate::cluster::probe::{HEAD_START, padded_probe, sound_out};
use crate::cluster::roster::{NEIGHBOURS, Peer};
use crate::world::{BoxFuture, Instant};

/// An inquiry joins a count that is under way, unless that began longer ago than this.
const JOINED_WITHIN: Duration = HEAD_START;

type Counting = BoxFuture<'static, Arc<Sides>>;

/// The peers that were probed, and the watcher.
pub(super) struct Sides {
    pub ours: Vec<TermId>,
    pub theirs: Vec<TermId>,
}

#[derive(Default)]
pub(super) struct Counts(Mutex<State>);

#[derive(Default)]
struct State {
    /// When the latest began, and the padding of its pings.
    latest: Option<(Instant, usize, WeakShared<Counting>)>,
    /// How many peers the last count found on the other side.
    last_missed: usize,
    /// When it ended, and how many that makes in the whole fleet.
    missing: (Instant, usize),
}

impl Counts {
    pub async fn count(&self, cluster: &Arc<Cluster>, us: TermId, padding: usize) -> Arc<Sides> {
        let sides = self.join_or_begin(cluster, us, padding).await;
        let (missed, fleet) = (sides.theirs.len(), cluster.roster.view().ring.len());
        let mut state = self.0.lock();
        state.last_missed = missed;
        state.missing = (cluster.tasks.now(), fleet * missed / (missed + sides.ours.len()));
        sides
    }

    /// About how many of the fleet are out of reach, if that was counted in the last seconds.
    pub fn lately_missing(&self, now: Instant) -> usize {
        let (counted, missing) = self.0.lock().missing;
        if now - counted < SEAL_TIME { missing } else { 0 }
    }

    fn join_or_begin(
        &self,
        cluster: &Arc<Cluster>,
        us: TermId,
        padding: usize,
    ) -> Shared<Counting> {
        let (mut state, now) = (self.0.lock(), cluster.tasks.now());
        if let Some((began, its_padding, latest)) = &state.latest
            && now - *began < JOINED_WITHIN
            && *its_padding == padding
            && let Some(under_way) = latest.upgrade()
        {
            return under_way;
        }
        // Each wave waits for those who are silent, so a split that goes on is counted in fewer.
        let first_wave = NEIGHBOURS.max(2 * state.last_missed);
        let counting = count(cluster.clone(), us, padding, first_wave).boxed().shared();
        state.latest = counting.downgrade().map(|weak| (now, padding, weak));
        counting
    }
}

/// The ring's order is random, so those who follow this node are a fair sample. Each wave doubles it.
async fn count(cluster: Arc<Cluster>, us: TermId, padding: usize, first_wave: usize) -> Arc<Sides> {
    let peers = Vec::from_iter(cluster.roster.view().following(us).cloned());
    let (mut sides, mut left) = (Sides { ours: vec![us], theirs: Vec::new() }, &peers[..]);
    let ask = async |peer: &Arc<Peer>| {
        // Among few, one broken link could tip the count, so a way round it is sought.
        if peers.len() > NEIGHBOURS {
            sound_out(&cluster, peer, padding).await
        } else {
            padded_probe(&cluster, peer, padding).await
        }
    };
    while !is_beyond_doubt(sides.ours.len(), sides.theirs.len(), left.len()) {
        let wave;
        (wave, left) = left.split_at(first_wave.max(peers.len() - left.len()).min(left.len()));
        let probes = join_all(wave.iter().map(&ask)).await;
        for (peer, found) in wave.iter().zip(probes) {
            match found {
                Probe::Gone | Probe::GivenUp => {}
                Probe::Unreachable | Probe::Refused => sides.theirs.push(peer.member.term),
                Probe::Healthy | Probe::Unleased(_) => sides.ours.push(peer.member.term),
            }
        }
    }
    Arc::new(sides)
}
