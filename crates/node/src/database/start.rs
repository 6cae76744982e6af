//! Beginning a term: joining the fleet, starting the log, and starting the tasks that look after its databases.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join;
use parking_lot::Mutex;

use super::archiving::collect_archives;
use super::bequests::keep_will;
use super::maintenance::maintain;
use super::rebalance::rebalance;
use super::table::Table;
use super::{Service, Term, orphans};
use crate::cluster::membership::{Reserved, mark_member};
use crate::cluster::vouching;
use crate::runtime::scheduler::{Admission, Queue};
use crate::storage::catalogue;
use crate::timeline::Writer;
use crate::wal::Wal;
use crate::world::Runtime;

const LOOK_FOR_CATALOGUE_EVERY: Duration = Duration::from_secs(1);

impl Term {
    pub async fn begin(service: &Arc<Service>, reserved: Reserved) -> Arc<Self> {
        let wal = Wal::new(&service.cluster, &reserved);
        let (log, threads) = (wal.clone(), service.config.threads);
        let is_stalled =
            move || log.log.until_leased(log.log.need_read_lease(false)).now_or_never().is_none();
        let term = Arc::new(Self {
            queue: Queue::new(&wal.tasks, &service.scheduler, threads, wal.id.0, is_stalled),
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
            passed: Mutex::default(),
            is_leaving: false.into(),
            alarms: Mutex::default(),
        });
        // A peer that finds it listed may ping at once, and would take any other answer for a death.
        service.set_term(Some(term.clone()));
        // Listed before it writes anything else, so that whatever it leaves is swept one day.
        mark_member(&service.cluster, term.id).await;
        term.tasks.spawn(Runtime::Log, follow_store_clock(term.clone()));
        term.tasks.spawn(Runtime::Background, collect_archives(term.clone()));
        service.cluster.roster.learn(reserved.record);
        term.wal.start();
        term.tasks.spawn(Runtime::Background, maintain(term.clone()));
        term.tasks.spawn(Runtime::Background, collect_layers(term.clone()));
        term.tasks.spawn(Runtime::Background, rebalance(term.clone()));
        term.tasks.spawn(Runtime::Background, keep_will(term.clone()));
        term.tasks.spawn(Runtime::Background, join_catalogue(term.clone()));
        // So that the first creation and the first claim need not wait for them.
        let store = service.store.clone();
        term.tasks.spawn(Runtime::Background, async move {
            _ = join(store.unused_epoch(), store.incarnation()).await
        });
        term
    }
}

async fn follow_store_clock(term: Arc<Term>) {
    term.service.backend.follow_store_clock(&term.wal, term.began).await;
}

/// In a fleet of an earlier format it waits for the upgrade.
async fn join_catalogue(term: Arc<Term>) {
    let Service { store, cluster, .. } = &*term.service;
    while !store.catalogue.exists() {
        term.tasks.sleep(LOOK_FOR_CATALOGUE_EVERY).await;
    }
    // Its first claims do not wait for this, so it should land about as soon as they do.
    vouching::enter_term(cluster, term.id).hurry().until_complete().await;
    catalogue::warm_up(store).await;
}

async fn collect_layers(term: Arc<Term>) {
    let service = &term.service;
    term.writer.gc.run(|name| async move { orphans::remove(service, &name).await }).await;
}
