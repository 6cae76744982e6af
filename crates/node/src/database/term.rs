//! The state of this layer: a [`Service`] lasts as long as the node, and holds one [`Term`] after another.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use parking_lot::Mutex;
use roost_engine::Engine;
use roost_format::{DatabaseName, DatabaseRecord, Epoch, TermId};
use roost_memory::Ledger;
use roost_protocol::rebalance::{Balancer, Passed};

use super::earlier_homes::{EarlierHomes, Found, Holder, LastEpoch, Verdict};
use super::glanced::Glanced;
use super::table::Table;
use crate::cluster::Cluster;
use crate::config::Config;
use crate::policy::Policy;
use crate::request::Damaged;
use crate::runtime::metrics::Metrics;
use crate::runtime::purpose::Purpose;
use crate::runtime::scheduler::{Admission, CpuMeter, Queue, Scheduler};
use crate::runtime::tasks::Tasks;
use crate::storage::Storage;
use crate::storage::store::Store;
use crate::tenants::Quotas;
use crate::timeline::{Backend, Writer};
use crate::wal::{LoggedEpochs, Wal};
use crate::world::{Condition, Instant};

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
    pub backend: Arc<Backend>,
    pub quotas: Arc<Quotas>,
    pub(super) earlier_homes: EarlierHomes,
    term: Mutex<Option<Arc<Term>>>,
    /// The term before, and the epochs in its log.
    ended: Mutex<Option<(TermId, LoggedEpochs)>>,
}

/// One life of a node's log, and the databases that it owns. All of it ends together.
pub(crate) struct Term {
    pub id: TermId,
    pub began: Instant,
    pub tasks: Tasks,
    pub service: Arc<Service>,
    pub wal: Arc<Wal>,
    pub admission: Admission,
    pub(super) queue: Arc<Queue>,
    pub(super) databases: Table,
    pub(super) glanced: Glanced,
    pub writer: Arc<Writer>,
    pub(super) balancer: Mutex<Balancer>,
    pub(super) passed: Mutex<Passed>,
    /// Its successors are reading its databases' records, so it should leave those as they are.
    pub(super) is_leaving: AtomicBool,
    /// When it last got ready to inherit from a peer that was only suspected.
    pub(super) alarms: Mutex<BTreeMap<TermId, Instant>>,
}

impl Term {
    /// How many layers its open databases have in all.
    pub fn open_layers(&self) -> usize {
        self.databases.open_databases().iter().map(|it| it.timeline.image().layers.len()).sum()
    }
}

impl Service {
    pub fn new(
        storage: Arc<Storage>,
        cluster: Arc<Cluster>,
        policy: Arc<Policy>,
        engine: Engine,
    ) -> Arc<Self> {
        let cpu_meter = Arc::default();
        let memory = Ledger::new(cluster.config.ledger_bytes());
        let backend = Backend::new(storage.clone(), cluster.clone(), memory.clone());
        Arc::new(Self {
            config: cluster.config.clone(),
            tasks: storage.tasks.clone(),
            metrics: storage.metrics.clone(),
            store: storage.store.clone(),
            scheduler: Scheduler::new(&storage.tasks, &cpu_meter, cluster.config.threads),
            cpu_meter,
            memory,
            quotas: Quotas::new(backend.clone(), policy.clone()),
            backend,
            earlier_homes: EarlierHomes::new(),
            term: Mutex::default(),
            ended: Mutex::default(),
            storage,
            cluster,
            policy,
            engine,
        })
    }

    pub fn term(&self) -> Option<Arc<Term>> {
        self.term.lock().clone()
    }

    pub fn set_term(&self, term: Option<Arc<Term>>) {
        if let Some(ended) = std::mem::replace(&mut *self.term.lock(), term) {
            *self.ended.lock() = Some((ended.id, ended.wal.epochs.lock().clone()));
        }
        self.metrics.databases.set(0);
        self.metrics.uncheckpointed_bytes.set(0);
    }

    pub fn is_serving(&self) -> bool {
        self.term().is_some_and(|term| term.wal.log.has_read_lease() && !term.admission.is_closed())
    }

    /// For a `rival` that is about to wake the database. `None` unless `asked` is this node's term, or the one before.
    pub fn tell_last_epoch(
        &self,
        asked: TermId,
        rival: TermId,
        name: DatabaseName,
    ) -> Option<LastEpoch> {
        let epoch = match self.term().filter(|term| term.id == asked) {
            Some(term) => term.wal.epochs.lock().last(&name),
            None => self.ended.lock().as_ref().filter(|(id, _)| *id == asked)?.1.last(&name),
        };
        self.earlier_homes.note_rival(name.clone(), rival, self.tasks.now());
        Some(LastEpoch::new(&name, epoch))
    }

    /// Must pass before a record is answered from, or released by a claim whose epoch would hide that it is an
    /// older copy. False if it has changed since it was read.
    pub(super) async fn is_latest(
        &self,
        why: Purpose<'_>,
        record: &DatabaseRecord,
        when: &Condition,
    ) -> Result<bool, Damaged> {
        let holder = self.term().map(|term| {
            let logged = term.wal.epochs.lock().last(&record.name);
            Holder { term: term.id, since: term.began, logged }
        });
        let found = Found { record, when, vouched: Epoch(0) };
        let verdict = self.earlier_homes.judge(&self.backend, why, holder, found);
        Ok(Box::pin(verdict).await? != Verdict::Stale)
    }

    /// Whether this node has the database open, or may be about to. If not, it must read or swap the record first.
    pub fn holds(&self, name: &DatabaseName) -> bool {
        self.term().inspect(|term| term.writer.inheritance.forgo(name));
        let holds =
            |term: Arc<Term>| term.databases.has_seat(name) && term.databases.wreck(name).is_none();
        self.term().is_some_and(holds)
    }
}
