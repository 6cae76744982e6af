//! What every node of the fleet refuses, and how they all come to know it. The policy has two parts:
//! the [quarantine] of SQL that has crashed a node, and the [rules] that operators set.
//!
//! Whoever has news tells every peer and writes it to the bucket's one `policy` object. Both parts
//! can be merged in any order, so news may come by either way, late or twice.
//!
//! For news that missed it, a node reads the object when it starts or joins, when a term ends, and every
//! few seconds. It then writes whatever it knows that the object lacks, so it is enough that the news
//! reached one peer or the bucket. That is one small read for each node, whatever the databases.
//!
//! The object is created before `fleet`, so in a fleet that exists its absence is damage, and never
//! means "no rules". A [`Policy`] is made only from a [`FirstRead`] that found the object intact, and
//! a node needs one to start. So every node that serves knows the rules, and may write them again.
//! It also looks among the rules' [copies], in case the object is an older one that was put back.

mod copies;
mod permits;
pub(crate) mod quarantine;
mod repeats;
mod revoking;
mod rules;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, join_all};
use parking_lot::Mutex;
use roost_engine::{Engine, Signer};
use roost_format::{Damage, PolicyRecord, Sender, Stored, keys};
use roost_protocol::quarantine::{Crashes, Holds};
use roost_protocol::rules::InForce;
use tokio::sync::{Notify, watch};

use self::permits::Permits;
use crate::cluster::Cluster;
use crate::cluster::envelope::ask_on;
use crate::cluster::messages::Message;
use crate::cluster::roster::Peer;
use crate::request::{Damaged, Failure};
use crate::runtime::purpose::Purpose;
use crate::runtime::scheduler::Semaphores;
use crate::runtime::tasks::{Tasks, unless, until};
use crate::storage::store::{Store, Written};
use crate::world::{Condition, Instant, Network, Object};

const READ_EVERY: Duration = Duration::from_secs(5);
/// After reading because a term has ended, a node waits this long for each node of the fleet before it does so
/// again. However many die, the fleet then makes no more than 200 such reads a second.
const GAP_PER_NODE: Duration = Duration::from_millis(5);
const FIRST_READ_EVERY: Duration = Duration::from_secs(1);
/// A peer that has not answered by then reads the news from the bucket.
const ANSWER_LIMIT: Duration = Duration::from_secs(1);
/// By then a node that is well has read the bucket again, or else asked a peer.
const STALE_AFTER: Duration =
    Duration::from_secs(READ_EVERY.as_secs() + 2 * ANSWER_LIMIT.as_secs());

pub(crate) struct Policy {
    cluster: Arc<Cluster>,
    engine: Engine,
    known: Mutex<Known>,
    /// Told of each change of the rules.
    changed: watch::Sender<()>,
    was_confirmed: Notify,
    running: Semaphores<(Sender, revoking::Queue)>,
    pub permits: Permits,
    /// Whether the key that a signer stands for has been taken from this node. Its host has the keys.
    pub was_removed: OnceLock<Box<dyn Fn(Signer) -> bool + Send + Sync>>,
}

#[derive(Default)]
struct Known {
    crashes: Crashes,
    holds: Arc<Holds>,
    in_force: Arc<InForce>,
    announced: revoking::Announced,
    /// When each sender may next begin an edit, if this node is still cut off then.
    next_edits: BTreeMap<Sender, Instant>,
    /// The state of the bucket's object, if that was last seen to hold exactly this.
    stored_as: Option<Condition>,
    /// When the bucket or a peer was last asked for news, and answered.
    confirmed: Instant,
    /// When this node last joined the fleet. Until then, nobody told it of news.
    joined: Instant,
    /// Until when requests wait for the next such answer.
    awaited_until: Option<Instant>,
}

impl Known {
    fn record(&self) -> PolicyRecord {
        PolicyRecord { crashes: self.crashes.all().to_vec(), rules: self.in_force.rules.clone() }
    }
}

/// What a starting node has found in the bucket.
pub struct FirstRead {
    pub record: PolicyRecord,
    asked: Instant,
}

impl FirstRead {
    pub async fn attempt(store: &Store, tasks: &Tasks) -> Result<Self, Damaged> {
        let asked = tasks.now();
        let read = store.read::<PolicyRecord>(Purpose::Lease, keys::POLICY);
        let (found, revisions) = join(read, copies::revisions(store)).await;
        let (mut record, _) = found?.ok_or_else(|| Damaged::at(keys::POLICY)(Damage::Missing))?;
        if let Some(later) = copies::read_later(store, &revisions, record.rules.revision).await? {
            record.rules = later;
        }
        Ok(Self { record, asked })
    }

    /// Waits for a running node or an operator to put the object back. It fails only on another
    /// version of the format.
    pub async fn insist(store: &Store, tasks: &Tasks) -> Result<Self, Damaged> {
        let consequence = "this node waits, since it cannot tell which tokens are revoked; a node \
            that is running writes the object again, and if there is none, restore it from a backup \
            (see \"A lost policy\" in docs/bucket.md)";
        loop {
            match Self::attempt(store, tasks).await {
                Err(damaged) if !damaged.damage.is_of_version() => {
                    store.report_damage(&damaged, consequence);
                }
                outcome => return outcome,
            }
            tasks.sleep_about(FIRST_READ_EVERY).await;
        }
    }
}

impl Policy {
    pub fn new(cluster: Arc<Cluster>, engine: Engine, first: FirstRead) -> Arc<Self> {
        let known = Mutex::new(Known { confirmed: first.asked, ..Known::default() });
        let (changed, was_confirmed, permits, was_removed) = Default::default();
        let running = Semaphores::new(revoking::RUNNING_PER_QUEUE);
        let policy =
            Self { cluster, engine, known, changed, was_confirmed, running, permits, was_removed };
        policy.learn_crashes(first.record.crashes);
        policy.learn_rules(first.record.rules);
        Arc::new(policy)
    }

    pub async fn follow(self: Arc<Self>) {
        let (Cluster { tasks, roster, store, .. }, mut open) = (&*self.cluster, Vec::new());
        loop {
            let has_one_ended = || {
                let before: Vec<Arc<Peer>> = std::mem::replace(&mut open, roster.open_terms());
                before.iter().any(|peer| peer.over.is_cancelled()).then_some(())
            };
            let confirmed = self.known.lock().confirmed;
            let due = confirmed + READ_EVERY;
            let ended =
                tasks.within(due - tasks.now(), until(&roster.changed, has_one_ended)).await;
            let asked = tasks.now();
            let read = async {
                if ended.is_some() || !self.is_stored().await {
                    self.reconcile(store).await;
                }
            };
            let look_back = async {
                // An edit may have been made and hidden again while this node had no news, or by
                // a node that is no longer there to put it back.
                if ended.is_some() || asked - confirmed >= STALE_AFTER {
                    self.learn_latest_copy().await;
                }
            };
            let meanwhile = join(self.ask_peers_for_rules(), self.keep_reading());
            unless(meanwhile, join(read, look_back)).await;
            self.confirm(asked);
            if ended.is_some() {
                let gap = READ_EVERY.min(GAP_PER_NODE * open.len() as u32);
                tasks.sleep(asked + gap - tasks.now()).await;
            }
        }
    }

    /// Runs for as long as a round waits, since its listing or its write may hang where reads do not.
    async fn keep_reading(&self) {
        let tasks = &self.cluster.tasks;
        let mut asked = tasks.now();
        loop {
            tasks.sleep(asked + READ_EVERY - tasks.now()).await;
            asked = tasks.now();
            self.read_again().await;
        }
    }

    /// Requests wait for the news from now on, and the future fetches it.
    pub fn handle_joining(self: &Arc<Self>) -> impl Future<Output = ()> + use<> {
        let (policy, mut known) = (self.clone(), self.known.lock());
        (known.joined, known.awaited_until) = (self.cluster.tasks.now(), None);
        async move { policy.read_again().await }
    }

    async fn read_again(&self) {
        let asked = self.cluster.tasks.now();
        _ = self.learn_stored(read_stored(&self.cluster.store).await.as_ref());
        self.confirm(asked);
    }

    /// Notes that this node has all the news from before `asked`.
    fn confirm(&self, asked: Instant) {
        let mut known = self.known.lock();
        (known.confirmed, known.awaited_until) = (known.confirmed.max(asked), None);
        drop(known);
        self.was_confirmed.notify_waiters();
    }

    /// Returns at once, unless the node has just joined, or been frozen or cut off. Then requests
    /// would begin a moment before it heard of a revocation, so they wait for the news. They
    /// do so only briefly, and only once, because a node that stays without news should still serve.
    pub async fn until_fresh(&self) {
        let tasks = &self.cluster.tasks;
        let is_fresh = |known: &Known| {
            known.confirmed >= known.joined && tasks.now() - known.confirmed < STALE_AFTER
        };
        let give_up = match &mut *self.known.lock() {
            known if is_fresh(known) => return,
            known => *known.awaited_until.get_or_insert(tasks.now() + ANSWER_LIMIT),
        };
        if tasks.now() < give_up {
            let fresh = until(&self.was_confirmed, || is_fresh(&self.known.lock()).then_some(()));
            // Boxed, or every request's task would have room for it.
            Box::pin(tasks.within(give_up - tasks.now(), fresh)).await;
        }
    }

    /// For an operator's request, which must not miss what the one before it did through another node.
    pub async fn catch_up(&self) -> Result<(), Failure> {
        let Cluster { tasks, config, store, .. } = &*self.cluster;
        let read = tasks.within(config.patience, self.reconcile(store)).await;
        read.ok_or_else(|| Failure::retry("The bucket did not answer"))
    }

    /// Takes in the bucket's object, and returns what it has.
    fn learn_stored(&self, found: Option<&Object>) -> Result<PolicyRecord, Damage> {
        let decoded = found.map_or(Err(Damage::Missing), |it| PolicyRecord::decode(&it.bytes));
        match &decoded {
            Ok(record) => {
                self.learn_crashes(record.crashes.clone());
                self.learn_rules(record.rules.clone());
            }
            Err(damage) => {
                let consequence = "the crashes and rules that this node knows of stay in force";
                self.cluster.store.report_damage(&Damaged::at(keys::POLICY)(*damage), consequence);
            }
        }
        decoded
    }

    /// Whether there is no news, either here or in the bucket. The object may be large, so this
    /// reads only enough to be told its version.
    async fn is_stored(&self) -> bool {
        let Some(stored_as) = self.known.lock().stored_as.clone() else { return false };
        let found = self.cluster.store.get(Purpose::Lease, keys::POLICY, Some(0..1)).await;
        stored_as.holds_for(found.as_ref())
    }

    /// Returns once this node and the bucket know the same, unless a newer node wrote the object.
    async fn reconcile(&self, store: &Store) {
        loop {
            let found = read_stored(store).await;
            let stored = match self.learn_stored(found.as_ref()) {
                Err(Damage::Newer(_)) => return,
                stored => stored.ok(),
            };
            let when = Condition::of(found);
            let record = {
                let mut known = self.known.lock();
                let record = known.record();
                if stored.as_ref() == Some(&record) {
                    known.stored_as = Some(when);
                    return;
                }
                known.stored_as = None;
                record
            };
            let written = store.write(Purpose::Lease, keys::POLICY, record.encode(), when).await;
            if let Written::Won(_) = written {
                return;
            }
        }
    }

    async fn tell_peers(&self, news: Message, tasks: &Tasks, network: &dyn Network) {
        let peers = self.peers();
        let told: Vec<_> = peers
            .iter()
            .map(|peer| {
                ask_on::<()>(
                    network,
                    &self.cluster,
                    &peer.member,
                    peer.route().relay.as_deref(),
                    &news,
                )
            })
            .collect();
        tasks.within(ANSWER_LIMIT, join_all(told)).await;
    }

    fn peers(&self) -> Vec<Arc<Peer>> {
        let mut peers = self.cluster.roster.open_terms();
        peers.retain(|peer| peer.member.address != self.cluster.config.address);
        peers
    }
}

/// An object that is damaged gets written over, so one that only arrived so must not be returned.
async fn read_stored(store: &Store) -> Option<Object> {
    let check = |bytes: &Bytes| PolicyRecord::decode(bytes);
    Some(store.get_checked(Purpose::Lease, keys::POLICY, None, check).await?.0)
}
