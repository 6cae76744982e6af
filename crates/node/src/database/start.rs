//! Beginning a term: joining the fleet, starting the log, and starting the tasks that look after its databases.

use std::sync::Arc;

use parking_lot::Mutex;
use roost_format::Format;

use super::archiving::collect_archives;
use super::maintenance::maintain;
use super::rebalance::rebalance;
use super::table::Table;
use super::{Service, Term, orphans};
use crate::cluster::membership::{Reserved, mark_member};
use crate::runtime::scheduler::Admission;
use crate::timeline::Writer;
use crate::wal::Wal;
use crate::world::Runtime;

impl Term {
    pub async fn begin(service: &Arc<Service>, reserved: Reserved) -> Arc<Self> {
        let wal = Wal::new(&service.cluster, &reserved);
        let term = Arc::new(Self {
            id: wal.id,
            began: wal.tasks.now(),
            tasks: wal.tasks.clone(),
            service: service.clone(),
            writer: Writer::new(service.backend.clone(), wal.clone()),
            wal,
            admission: Admission::default(),
            databases: Table::default(),
            glanced: Default::default(),
            balancer: Mutex::default(),
            is_leaving: false.into(),
            alarms: Mutex::default(),
        });
        // A peer that finds it listed may ping at once, and would take any other answer for a death.
        service.set_term(Some(term.clone()));
        // Listed before it writes anything else, so that whatever it leaves is swept one day.
        mark_member(&service.cluster, term.id).await;
        if service.config.format >= Format::V4 {
            term.tasks.spawn(Runtime::Log, follow_store_clock(term.clone()));
            term.tasks.spawn(Runtime::Background, collect_archives(term.clone()));
        }
        service.cluster.roster.learn(reserved.record);
        term.wal.start();
        term.tasks.spawn(Runtime::Background, maintain(term.clone()));
        term.tasks.spawn(Runtime::Background, collect_layers(term.clone()));
        term.tasks.spawn(Runtime::Background, rebalance(term.clone()));
        // So that the first creation need not wait for it.
        let store = service.store.clone();
        term.tasks.spawn(Runtime::Background, async move { _ = store.unused_epoch().await });
        term
    }
}

async fn follow_store_clock(term: Arc<Term>) {
    let Service { backend, store, cluster, .. } = &*term.service;
    backend.clock.follow(store, &term.wal, || cluster.retain().look_every(), term.began).await;
}

async fn collect_layers(term: Arc<Term>) {
    let service = &term.service;
    term.writer.gc.run(|name| async move { orphans::remove(service, &name).await }).await;
}
