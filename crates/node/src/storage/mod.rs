//! The bucket, and what a node keeps of it: the client, the caches, and a database's stored pages.

pub(crate) mod cache;
pub(crate) mod catalogue;
pub(crate) mod clock;
pub(crate) mod doubted_times;
pub(crate) mod history;
pub(crate) mod image;
pub(crate) mod index;
mod inherited;
pub(crate) mod layer;
mod load;
pub(crate) mod pages;
pub(crate) mod prefetch;
mod read_ahead;
mod reader;
pub(crate) mod record;
pub(crate) mod replies;
mod scanner;
pub(crate) mod store;
pub(crate) mod table;
pub(crate) mod warm;

use std::sync::Arc;

use futures::future::join;

use self::cache::Caches;
use self::inherited::Inherited;
use self::prefetch::Prefetcher;
use self::read_ahead::ScanTurns;
use self::store::Store;
use self::warm::WarmLayers;
use crate::config::Config;
use crate::runtime::metrics::Metrics;
use crate::runtime::tasks::Tasks;
use crate::world::{Bucket, Disk};

/// All that reading a database's pages takes.
pub(crate) struct Storage {
    pub tasks: Tasks,
    pub metrics: Arc<Metrics>,
    pub store: Arc<Store>,
    pub caches: Caches,
    pub prefetcher: Prefetcher,
    pub warm_layers: WarmLayers,
    inherited: Inherited,
    scan_turns: ScanTurns,
}

impl Storage {
    pub async fn tend_caches(self: Arc<Self>) {
        join(self.caches.keep_sweeping(&self.tasks), self.caches.disk.keep_tending()).await;
    }

    pub fn new(
        config: &Config,
        tasks: Tasks,
        bucket: Arc<dyn Bucket>,
        disk: Arc<dyn Disk>,
    ) -> Arc<Self> {
        let metrics = Arc::new(Metrics::new());
        Arc::new(Self {
            store: Arc::new(Store::new(bucket, tasks.clone(), metrics.clone(), config)),
            caches: Caches::new(config, disk, &tasks),
            prefetcher: Prefetcher::new(config),
            warm_layers: WarmLayers::default(),
            inherited: Inherited::default(),
            scan_turns: ScanTurns::default(),
            tasks,
            metrics,
        })
    }
}
