//! Spreading the evidence of crashes, so that every node refuses the same things.
//! [`roost_protocol::quarantine`] decides what those are.
//!
//! Whoever has news tells every peer and writes it to the bucket's one `quarantine` object. A node
//! that has crashed does both before its process ends. Its client and the router that would retry
//! learn of the crash only from that end, so their next attempt finds the hold in place.
//!
//! For news that missed it, a node reads the object when it starts, when a term ends, and every few
//! seconds. It then writes whatever it knows that the object lacks, so it is enough that the news
//! reached one peer or the bucket. That is one small read for each node, whatever the databases.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, join_all};
use parking_lot::Mutex;
use roost_engine::Engine;
use roost_format::{Crash, CrashRecord, CrashState, Damage, DatabaseName, Stored, keys};
use roost_protocol::quarantine::{Crashes, Hold, Holds, Scope};
use serde::Serialize;

use super::Cluster;
use super::envelope::ask_on;
use super::messages::Message;
use super::roster::Peer;
use crate::request::{Damaged, Failure};
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::{Tasks, until};
use crate::storage::store::{Store, Written};
use crate::world::{Bucket, Condition, Host, Network, Object};

const READ_EVERY: Duration = Duration::from_secs(5);
/// A peer that has not answered by then reads the news from the bucket.
const ANSWER_LIMIT: Duration = Duration::from_secs(1);

pub(crate) struct Quarantine {
    cluster: Arc<Cluster>,
    engine: Engine,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    crashes: Crashes,
    holds: Arc<Holds>,
}

impl Quarantine {
    pub fn new(cluster: Arc<Cluster>, engine: Engine) -> Arc<Self> {
        Arc::new(Self { cluster, engine, known: Mutex::default() })
    }

    pub fn holds(&self) -> Arc<Holds> {
        self.known.lock().holds.clone()
    }

    pub fn crash_count(&self) -> usize {
        self.known.lock().crashes.unlifted().count()
    }

    /// The crashes that have not been lifted, newest first.
    pub fn list(&self) -> Vec<ListedCrash> {
        let Known { crashes, holds } = &*self.known.lock();
        crashes.unlifted().map(|crash| ListedCrash::new(crash, holds)).collect()
    }

    /// Returns once the bucket has the report, and the peers that can be reached.
    pub async fn report_crash(&self, report: CrashRecord, exit: CrashExit) {
        let tasks = Tasks::new(exit.host);
        let store = Store::new(
            exit.bucket,
            tasks.clone(),
            self.cluster.metrics.clone(),
            &self.cluster.config,
        );
        self.publish(report.crashes, &tasks, &store, &*exit.network).await;
    }

    /// For a report that an earlier process may have failed to deliver. It takes effect here at
    /// once, and the future ends when the bucket has it.
    pub fn resend_crash(self: &Arc<Self>, report: CrashRecord) -> impl Future<Output = ()> + use<> {
        let quarantine = self.clone();
        self.learn(report.crashes.clone());
        async move { quarantine.publish_as_usual(report.crashes).await }
    }

    /// Lifts the crash with this id, or those of this sender, or with `None` all. Returns their ids.
    pub async fn lift(&self, which: Option<&str>) -> Result<Vec<String>, Failure> {
        let is_chosen = |crash: &Crash| {
            which.is_none_or(|which| {
                which == crash.id.to_string() || which == crash.evidence.sender.to_string()
            })
        };
        let lift = async {
            self.reconcile(&self.cluster.store).await;
            let news = self.known.lock().crashes.lifting(is_chosen);
            let ids = news.iter().map(|crash| crash.id.to_string()).collect();
            self.publish_as_usual(news).await;
            ids
        };
        let lifted = self.cluster.tasks.within(self.cluster.config.patience, lift).await;
        lifted.ok_or_else(|| Failure::unknown("The bucket did not answer in time"))
    }
    /// Ends the hold on a database that has just been deleted or replaced, if there is one.
    pub async fn release_database(&self, name: &DatabaseName) {
        let news = self.known.lock().crashes.replacing(name);
        // What is not in the bucket by then is written after this node's next read.
        self.cluster.tasks.within(ANSWER_LIMIT * 2, self.publish_as_usual(news)).await;
    }

    pub async fn follow(self: Arc<Self>) {
        let mut open: Vec<Arc<Peer>> = Vec::new();
        loop {
            let has_one_ended = || {
                let before = std::mem::replace(&mut open, self.cluster.roster.open_terms());
                before.iter().any(|peer| peer.over.is_cancelled()).then_some(())
            };
            self.cluster
                .tasks
                .within(READ_EVERY, until(&self.cluster.roster.changed, has_one_ended))
                .await;
            self.reconcile(&self.cluster.store).await;
        }
    }

    pub fn learn(&self, news: Vec<Crash>) {
        let mut known = self.known.lock();
        let changed = known.crashes.merge(news);
        if changed.is_empty() {
            return;
        }
        let holds = Arc::new(Holds::of(&known.crashes));
        self.engine.set_holds(known.crashes.unlifted().next().map(|_| holds.clone()));
        known.holds = holds.clone();
        drop(known);
        for crash in changed {
            let ListedCrash { id, node, sender, database, during, holds, .. } =
                ListedCrash::new(&crash, &holds);
            if crash.state == CrashState::Standing {
                let holds = holds.join(",");
                tracing::error!(id, node, sender, %database, during, holds, "SQL crashed a node, and is in quarantine");
            } else {
                tracing::info!(id, sender, %database, state = ?crash.state, "a quarantine has ended");
            }
        }
    }

    /// Takes in the bucket's object, and returns the crashes that it has. `None` if it is a newer
    /// node's, which must not be overwritten.
    pub fn learn_stored(&self, found: Option<&Object>) -> Option<Vec<Crash>> {
        match found.map_or(Ok(CrashRecord::default()), |found| CrashRecord::decode(&found.bytes)) {
            Ok(CrashRecord { crashes }) => {
                self.learn(crashes.clone());
                Some(crashes)
            }
            Err(damage) => {
                let damaged = Damaged::at(keys::QUARANTINE)(damage);
                self.cluster
                    .store
                    .report_damage(&damaged, "only the crashes that this node knows of are held");
                (!matches!(damage, Damage::Newer(_))).then(Vec::new)
            }
        }
    }

    /// Returns once this node and the bucket know of the same crashes.
    async fn reconcile(&self, store: &Store) {
        let mut found = read_stored(store).await;
        while let Some(stored) = self.learn_stored(found.as_ref()) {
            let crashes = self.known.lock().crashes.all().to_vec();
            if crashes == stored {
                return;
            }
            let (bytes, when) = (CrashRecord { crashes }.encode(), Condition::of(found));
            match store.write(Purpose::Lease, keys::QUARANTINE, bytes, when).await {
                Written::Won(_) => return,
                Written::Lost(_) => found = read_stored(store).await,
            }
        }
    }

    async fn publish_as_usual(&self, news: Vec<Crash>) {
        if !news.is_empty() {
            self.publish(news, &self.cluster.tasks, &self.cluster.store, &*self.cluster.network)
                .await;
        }
    }

    async fn publish(&self, news: Vec<Crash>, tasks: &Tasks, store: &Store, network: &dyn Network) {
        self.learn(news.clone());
        let (message, mut peers) = (Message::Crashes(news), self.cluster.roster.open_terms());
        peers.retain(|peer| peer.member.address != self.cluster.config.address);
        let told = peers.iter().map(|peer| {
            ask_on::<()>(
                network,
                &self.cluster,
                &peer.member,
                peer.route().relay.as_deref(),
                &message,
            )
        });
        join(tasks.within(ANSWER_LIMIT, join_all(told)), self.reconcile(store)).await;
    }
}

/// A crash, as an operator is shown it.
#[derive(Clone, Debug, Serialize)]
pub struct ListedCrash {
    pub id: String,
    pub at_ms: u64,
    pub node: String,
    pub sender: String,
    pub database: DatabaseName,
    pub during: &'static str,
    pub holds: Vec<&'static str>,
}

impl ListedCrash {
    fn new(crash: &Crash, holds: &Holds) -> Self {
        Self {
            id: crash.id.to_string(),
            at_ms: crash.at_ms,
            node: crash.node.clone(),
            sender: crash.evidence.sender.to_string(),
            database: crash.evidence.database.clone(),
            during: crash.evidence.activity.label(),
            holds: holds.scopes_of(crash).into_iter().map(Scope::label).collect(),
        }
    }
}

/// The way out for the report of a crash. It shares no thread with the node's own `World`, any of
/// whose threads may be the one that crashed, or be waiting for it.
pub struct CrashExit {
    pub host: Arc<dyn Host>,
    pub bucket: Arc<dyn Bucket>,
    pub network: Arc<dyn Network>,
}

/// An object that is damaged gets written over, so one that only arrived so must not be returned.
pub(crate) async fn read_stored(store: &Store) -> Option<Object> {
    let check = |bytes: &Bytes| CrashRecord::decode(bytes);
    Some(store.get_checked(Purpose::Lease, keys::QUARANTINE, None, check).await?.0)
}

impl From<Hold> for Failure {
    fn from(hold: Hold) -> Self {
        Self::bad_request(Self::QUARANTINED, hold.to_string())
    }
}
