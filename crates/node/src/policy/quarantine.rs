//! Reporting and lifting the crashes that SQL has caused. [`roost_protocol::quarantine`] decides
//! what is refused because of them.
//!
//! A node that has crashed publishes its report before its process ends. Its client and the router
//! that would retry learn of the crash only from that end, so their next attempt finds the hold in place.

use std::sync::Arc;

use futures::future::join;
use roost_engine::Caller;
use roost_format::{Crash, CrashRecord, CrashState, DatabaseName, Tenant};
use roost_protocol::quarantine::{Hold, Holds, Scope};
use serde::Serialize;

use super::repeats::Request;
use super::{ANSWER_LIMIT, Known, Policy};
use crate::cluster::messages::Message;
use crate::request::Failure;
use crate::runtime::tasks::Tasks;
use crate::storage::store::Store;
use crate::world::{Bucket, Host, Network};

impl Policy {
    pub fn holds(&self) -> Arc<Holds> {
        self.known.lock().holds.clone()
    }

    pub fn crash_count(&self) -> usize {
        self.known.lock().crashes.unlifted().count()
    }

    /// The crashes that have not been lifted, newest first.
    pub fn list_crashes(&self) -> Vec<ListedCrash> {
        let Known { crashes, holds, .. } = &*self.known.lock();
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
        let policy = self.clone();
        self.learn_crashes(report.crashes.clone());
        async move { policy.publish_as_usual(report.crashes).await }
    }

    /// Lifts the crash with this id, or those of this sender, or with `None` all. Returns their ids.
    pub async fn lift(
        &self,
        which: Option<&str>,
        by: Caller,
        tenant: Option<&Tenant>,
        key: Option<&str>,
    ) -> Result<Vec<String>, Failure> {
        let request = Request::new(key, &("lift", which));
        let is_chosen = |crash: &Crash| {
            which.is_none_or(|which| {
                which == crash.id.to_string() || which == crash.evidence.sender.to_string()
            })
        };
        let lift = async {
            let _turn = self.turn_to_change(None, by, tenant).await?;
            join(self.consult_peers(by.sender), self.reconcile(&self.cluster.store)).await;
            let chosen = self.known.lock().crashes.lifting(is_chosen);
            self.authorize(by, tenant)?;
            // The record comes first, so that every copy lifts the same crashes.
            let ids = chosen.iter().map(|crash| crash.id.to_string()).collect();
            let ids = self.record(request, Ok(ids), by, tenant).await?.unwrap_or_default();
            if key.is_some() {
                // Another copy may have chosen crashes that this node has not heard of.
                self.reconcile(&self.cluster.store).await;
                self.authorize(by, tenant)?;
            }
            let news = self.known.lock().crashes.lifting(|it| ids.contains(&it.id.to_string()));
            self.publish_as_usual(news).await;
            Ok(ids)
        };
        let lifted = self.cluster.tasks.within(self.cluster.config.patience, lift).await;
        lifted.ok_or_else(|| Failure::unknown("The bucket did not answer in time"))?
    }

    /// Ends the hold on a database that has just been deleted or replaced, if there is one.
    pub async fn release_database(&self, name: &DatabaseName) {
        let news = self.known.lock().crashes.replacing(name);
        // What is not in the bucket by then is written after this node's next read.
        self.cluster.tasks.within(ANSWER_LIMIT * 2, self.publish_as_usual(news)).await;
    }

    pub fn learn_crashes(&self, news: Vec<Crash>) {
        let mut known = self.known.lock();
        let changed = known.crashes.merge(news);
        if changed.is_empty() {
            return;
        }
        known.stored_as = None;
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

    async fn publish_as_usual(&self, news: Vec<Crash>) {
        if !news.is_empty() {
            self.publish(news, &self.cluster.tasks, &self.cluster.store, &*self.cluster.network)
                .await;
        }
    }

    async fn publish(&self, news: Vec<Crash>, tasks: &Tasks, store: &Store, network: &dyn Network) {
        self.learn_crashes(news.clone());
        join(self.tell_peers(Message::Crashes(news), tasks, network), self.reconcile(store)).await;
    }
}

/// A crash, as an operator is shown it.
#[derive(Clone, Debug, Serialize)]
pub struct ListedCrash {
    pub id: String,
    pub at_ms: u64,
    pub node: String,
    pub sender: String,
    pub tenant: Option<Tenant>,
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
            tenant: crash.evidence.tenant.clone(),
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

impl From<Hold> for Failure {
    fn from(hold: Hold) -> Self {
        Self::bad_request(Self::QUARANTINED, hold.to_string())
    }
}
