//! One life of a node's log, and the databases that it owns. All of it ends together.

use std::sync::Arc;

use roost_format::TermId;

use super::Service;
use super::maintenance::maintain;
use super::rebalance::{Rebalancer, rebalance};
use super::table::Table;
use crate::cluster::membership::{Reserved, mark_member};
use crate::runtime::scheduler::Admission;
use crate::runtime::tasks::Tasks;
use crate::timeline::gc::{GarbageCollector, collect_layers};
use crate::wal::Wal;
use crate::world::{Instant, Runtime};

pub(crate) struct Term {
    pub id: TermId,
    pub began: Instant,
    pub tasks: Tasks,
    pub service: Arc<Service>,
    pub wal: Arc<Wal>,
    pub admission: Admission,
    pub databases: Table,
    pub garbage_collector: GarbageCollector,
    pub rebalancer: Rebalancer,
}

impl Term {
    pub async fn begin(service: &Arc<Service>, reserved: Reserved) -> Arc<Self> {
        let wal = Wal::new(&service.cluster, &reserved);
        let term = Arc::new(Self {
            id: wal.id,
            began: wal.tasks.now(),
            tasks: wal.tasks.clone(),
            service: service.clone(),
            wal,
            admission: Admission::default(),
            databases: Table::default(),
            garbage_collector: GarbageCollector::default(),
            rebalancer: Rebalancer::default(),
        });
        // A peer that finds it listed may ping at once, and would take any other answer for a death.
        service.set_term(Some(term.clone()));
        // Listed before it writes anything else, so that whatever it leaves is swept one day.
        mark_member(&service.cluster, term.id).await;
        service.cluster.roster.learn(reserved.record);
        term.wal.start();
        term.tasks.spawn(Runtime::Background, maintain(term.clone()));
        term.tasks.spawn(Runtime::Background, collect_layers(term.clone()));
        term.tasks.spawn(Runtime::Background, rebalance(term.clone()));
        term
    }
}
