//! Finds this node's side of a split, states it in the bucket, and reads what the other sides have stated.
//! [`roost_protocol::sides`] decides which carries on.
//!
//! All of a watcher's inquiries share one count of the panel. While that finds a majority, the bucket is not asked.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::{join, join_all};
use parking_lot::Mutex;
use roost_format::{Clients, Side, TermId, TermState};
use roost_protocol::sides::{
    PANEL, Ruling, Stance, is_best, is_majority, is_unbeatable, unexplained,
};
use roost_protocol::suspicion::Probe;
use tokio::sync::OnceCell;

use super::rescue::SEAL_TIME;
use crate::cluster::Cluster;
use crate::cluster::probe::{padded_probe, sound_out};
use crate::cluster::roster::Peer;
use crate::wal::Wal;
use crate::world::Instant;

/// One node's record accounts for its whole side, so a few are read at a time.
const READS_AT_ONCE: usize = 6;
/// A node that is outnumbered no more stays bound for this long, in which a side that has won seals it.
const STILL_BOUND: Duration = Duration::from_secs(4);
const REVIEW_EVERY: Duration = Duration::from_secs(1);

pub(super) struct Split {
    cluster: Arc<Cluster>,
    wal: Arc<Wal>,
    /// Held during a count.
    counting: tokio::sync::Mutex<()>,
    latest: Mutex<Option<Arc<Count>>>,
    bond: Mutex<Option<Bond>>,
}

/// For as long as this node states a side.
#[derive(Clone, Copy)]
struct Bond {
    /// Only requests that came later are new.
    since: Instant,
    outnumbered_at: Option<Instant>,
}

struct Count {
    began: Instant,
    ended: Instant,
    padding: usize,
    ours: Vec<TermId>,
    theirs: Vec<TermId>,
    /// Those of the peers among `ours`.
    stances: Vec<Stance>,
    /// What `theirs` have stated. `None` if this node's own term has turned out to be over.
    stated: OnceCell<Option<Vec<Side>>>,
}

impl Split {
    pub fn new(cluster: &Arc<Cluster>, wal: &Arc<Wal>, may_be_split: bool) -> Self {
        let (counting, latest, bond) = Default::default();
        let split = Self { cluster: cluster.clone(), wal: wal.clone(), counting, latest, bond };
        split.set_bond(may_be_split.then(|| Bond { since: wal.tasks.now(), outnumbered_at: None }));
        split
    }

    /// Whether this node's side should seal a peer that has been out of reach `since` then. Unless that one's
    /// log is known to be alive, nothing is stated: the dead are found by their silence.
    pub async fn rule(&self, padding: usize, since: Instant, is_alive: bool) -> Ruling {
        let count = self.count(padding).await;
        let bond = *self.bond.lock();
        let since = bond.map_or(since, |bond| bond.since);
        let (ours, theirs) = (self.our_side(&count, since), &count.theirs[..]);
        let has_majority = is_majority(&ours, theirs);
        if bond.is_none() && (has_majority || !is_alive && is_unbeatable(&ours, theirs)) {
            return Ruling::Unbeatable;
        }
        if !is_alive {
            return Ruling::No;
        }
        let outnumbered_at =
            bond.filter(|_| has_majority).map_or(Some(count.ended), |it| it.outnumbered_at);
        self.set_bond(Some(Bond { since, outnumbered_at }));
        let Some(stated) = count.stated.get_or_init(|| self.exchange(&ours, theirs)).await else {
            return Ruling::No;
        };
        let (roster, now) = (&self.cluster.roster, self.wal.tasks.now());
        let silences = theirs.iter().filter_map(|&term| roster.silence_of(term, now));
        let quiet = silences.fold(now - since, Duration::min);
        if is_best((&ours, theirs), stated, now - since, quiet) { Ruling::Best } else { Ruling::No }
    }

    /// About how many of the fleet are out of reach, if that was counted in the last seconds.
    pub fn lately_missing(&self) -> usize {
        let (Some(count), now) = (self.latest.lock().clone(), self.wal.tasks.now()) else {
            return 0;
        };
        let (missed, fleet) = (count.theirs.len(), self.cluster.roster.view().ring.len());
        if now - count.ended < SEAL_TIME {
            fleet * missed / (missed + count.ours.len()).max(1)
        } else {
            0
        }
    }

    /// Withdraws this node's statement once it has a majority again, and either a client or a peer that is not
    /// bound has reached it. Until then it may be the one that is cut off.
    ///
    /// So may a node that joined when the fleet may have been split, or that has outlived all of its peers. Those
    /// state a side too, so that they [keep no newcomer out](crate::cluster::joining).
    pub async fn keep_reviewing(&self) {
        let (cluster, tasks) = (&self.cluster, &self.wal.tasks);
        let (roster, mut was_alone) = (&cluster.roster, false);
        loop {
            tasks.sleep(REVIEW_EVERY * cluster.stretch()).await;
            let is_alone = roster.view().ring.len() == 1;
            let had_peers = || roster.seals().iter().any(|(it, _)| it.name != cluster.config.name);
            let (bond, now) = (*self.bond.lock(), tasks.now());
            if !std::mem::replace(&mut was_alone, is_alone) && is_alone && had_peers() {
                self.set_bond(bond.or(Some(Bond { since: now, outnumbered_at: None })));
                continue;
            }
            let is_due = |it: &Bond| it.outnumbered_at.is_none_or(|at| now - at >= STILL_BOUND);
            let Some(bond) = bond.filter(is_due) else { continue };
            let count = self.count(0).await;
            let ours = self.our_side(&count, bond.since);
            let is_reached = ours.clients == Clients::New
                || count.stances.iter().any(|stance| !stance.has_stated_a_side);
            let is_free = is_reached && is_majority(&ours, &count.theirs);
            if is_free {
                self.set_bond(None);
            }
            self.wal.lease.amend(|record| record.side = (!is_free).then_some(ours));
        }
    }

    fn set_bond(&self, bond: Option<Bond>) {
        *self.bond.lock() = bond;
        self.cluster.has_stated_a_side.store(bond.is_some(), Ordering::Relaxed);
    }

    fn our_side(&self, count: &Count, since: Instant) -> Side {
        let own = self.cluster.stance().clients(self.wal.tasks.now() - since);
        // The count has waited for the silent, and these answers came early in it.
        let peers = count.stances.iter().map(|stance| stance.clients(count.began - since));
        Side { clients: peers.fold(own, Clients::max), terms: count.ours.clone() }
    }

    /// Those who ask while a count is under way get that one.
    async fn count(&self, padding: usize) -> Arc<Count> {
        let (cluster, Wal { tasks, id, .. }) = (&self.cluster, &*self.wal);
        let asked = tasks.now();
        let _counting = self.counting.lock().await;
        let latest = self.latest.lock().clone();
        if let Some(shared) = latest.filter(|it| it.ended > asked && it.padding == padding) {
            return shared;
        }
        let (view, began) = (cluster.roster.view(), tasks.now());
        let panel = &view.ring[..PANEL.min(view.ring.len())];
        let ask = async |peer: &Arc<Peer>| match () {
            () if peer.member.term == *id => Probe::Healthy,
            () if cluster.roster.is_large() => sound_out(cluster, peer, padding).await,
            // Among few, one broken link could tip the count, so a way round it is sought.
            () => padded_probe(cluster, peer, padding).await,
        };
        let (mut ours, mut theirs, mut stances) = (Vec::new(), Vec::new(), Vec::new());
        for (peer, found) in panel.iter().zip(join_all(panel.iter().map(&ask)).await) {
            match found {
                Probe::Gone | Probe::GivenUp => {}
                Probe::Unreachable | Probe::Refused => theirs.push(peer.member.term),
                Probe::Healthy | Probe::Unleased(_) => {
                    ours.push(peer.member.term);
                    stances.extend((peer.member.term != *id).then(|| *peer.stance.lock()));
                }
            }
        }
        let (ended, stated) = (tasks.now(), OnceCell::new());
        let count = Arc::new(Count { began, ended, padding, ours, theirs, stances, stated });
        self.latest.lock().insert(count).clone()
    }

    /// It states before it reads, so of two sides that do this at once, at least one sees the other.
    async fn exchange(&self, ours: &Side, theirs: &[TermId]) -> Option<Vec<Side>> {
        let (cluster, Wal { lease, tasks, id, .. }) = (&self.cluster, &*self.wal);
        let revision = lease.amend(|record| record.side = Some(ours.clone()));
        let stated = lease.published().0.side;
        if stated.is_none() {
            let (reached, missed, clients) = (ours.terms.len(), theirs.len(), ours.clients);
            tracing::warn!(reached, missed, ?clients, "this node is on one side of a split");
        }
        // A side that has won gains terms with each of its seals, and need not wait to say so.
        if stated.is_none_or(|it| {
            it.clients != ours.clients || it != *ours && !is_majority(ours, theirs)
        }) {
            lease.hasten(revision).await;
        }
        // One whose seal has begun since the count still accounts for its side.
        let record = async |&term: &TermId| Some(cluster.read_term(term).await?.0);
        let read_theirs = async {
            let (mut unread, mut stated) = (theirs.to_vec(), Vec::new());
            unread.sort_by_cached_key(|_| tasks.random());
            loop {
                let (read, rest) = unread.split_at(READS_AT_ONCE.min(unread.len()));
                let records = join_all(read.iter().map(&record)).await;
                let known = stated.len();
                stated.extend(records.into_iter().filter_map(|record| record?.side));
                if stated.len() == known {
                    return stated;
                }
                unread = unexplained(rest, &stated);
            }
        };
        let (stated, own) = join(read_theirs, record(id)).await;
        own.is_some_and(|own| own.state == TermState::Open).then_some(stated)
    }
}
