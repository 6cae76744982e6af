//! The databases that a term owns: claiming them, running their requests, checkpointing them, and
//! putting them to sleep.

mod admin;
pub(crate) mod claim;
mod foreign_keys;
pub(crate) mod handover;
mod home;
mod maintenance;
pub(crate) mod open;
pub(crate) mod orphans;
mod rebalance;
pub(crate) mod replace;
mod serve;
mod table;
mod term;

use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use roost_engine::Engine;
use roost_format::TermId;
use roost_protocol::scheduler::cpu::Feedback;
use roost_protocol::scheduler::memory::Ledger;

pub(crate) use self::serve::Origin;
use crate::cluster::Cluster;
use crate::cluster::messages::{Call, Outcome};
use crate::cluster::policy::Policy;
use crate::config::Config;
use crate::request::Failure;
use crate::runtime::metrics::Metrics;
use crate::runtime::scheduler::{CpuMeter, Scheduler};
use crate::runtime::tasks::{Tasks, unless};
use crate::storage::Storage;
use crate::storage::store::Store;
use crate::tenants::quota::Ledgers;
use crate::timeline::marker::FleetSighting;
use crate::wal::mend;
use crate::wal::recovery::RecoveryLogs;
pub(crate) use claim::settle;
pub(crate) use term::Term;

/// What owning databases takes, apart from a [`Term`], and the term that is held now.
pub(crate) struct Service {
    pub config: Arc<Config>,
    pub tasks: Tasks,
    pub metrics: Arc<Metrics>,
    pub store: Arc<Store>,
    pub storage: Arc<Storage>,
    pub cluster: Arc<Cluster>,
    pub policy: Arc<Policy>,
    pub engine: Engine,
    pub scheduler: Arc<Scheduler>,
    pub cpu_meter: Arc<CpuMeter>,
    pub memory: Arc<Ledger>,
    pub recovery_logs: RecoveryLogs,
    pub fleet_sighting: FleetSighting,
    ledgers: OnceLock<Weak<dyn Ledgers>>,
    term: Mutex<Option<Arc<Term>>>,
}

impl Service {
    pub fn new(
        storage: Arc<Storage>,
        cluster: Arc<Cluster>,
        policy: Arc<Policy>,
        engine: Engine,
    ) -> Arc<Self> {
        let cpu_meter = Arc::default();
        Arc::new(Self {
            config: cluster.config.clone(),
            tasks: storage.tasks.clone(),
            metrics: storage.metrics.clone(),
            store: storage.store.clone(),
            scheduler: Scheduler::new(&storage.tasks, &cpu_meter, cluster.config.threads),
            cpu_meter,
            memory: Ledger::new(cluster.config.ledger_bytes()),
            recovery_logs: RecoveryLogs::default(),
            fleet_sighting: FleetSighting::default(),
            ledgers: OnceLock::new(),
            term: Mutex::default(),
            storage,
            cluster,
            policy,
            engine,
        })
    }

    pub fn set_ledgers(&self, ledgers: Weak<dyn Ledgers>) {
        self.ledgers.get_or_init(|| ledgers);
    }

    pub fn ledgers(&self) -> Option<Arc<dyn Ledgers>> {
        self.ledgers.get()?.upgrade()
    }

    pub fn term(&self) -> Option<Arc<Term>> {
        self.term.lock().clone()
    }

    pub fn set_term(&self, term: Option<Arc<Term>>) {
        *self.term.lock() = term;
        self.metrics.databases.set(0);
        self.metrics.uncheckpointed_bytes.set(0);
    }

    pub fn is_serving(&self) -> bool {
        self.term().is_some_and(|term| term.wal.log.has_read_lease() && !term.admission.is_closed())
    }

    /// Runs a call that was meant for the term `to`.
    pub async fn serve(
        &self,
        to: TermId,
        call: Call,
        origin: Origin,
        feedback: &mut Feedback,
    ) -> Outcome {
        let is_addressed = |term: &Arc<Term>| term.id == to && !term.tasks.has_ended();
        let Some(term) = self.term().filter(is_addressed) else { return Outcome::TermOver };
        let time_left = (call.deadline - self.tasks.now()).min(self.config.patience);
        if time_left.is_zero() {
            return Outcome::Late;
        }
        let work = self.tasks.within(time_left, serve::serve(&term, call, origin, feedback));
        match unless(term.tasks.ended(), work).await.flatten() {
            Some(outcome) => outcome,
            None => Outcome::Failed(Failure::unknown("The database's owner could not finish")),
        }
    }

    /// Returns once an attempt has lately been made to read the lost segments of a sealed term.
    pub async fn mend(&self, term: TermId) {
        mend::mend(&self.cluster, &self.recovery_logs.mending, term).await;
    }
}
