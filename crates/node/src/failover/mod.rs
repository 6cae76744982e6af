//! Ending a term: noticing that a peer, or this node, has failed, sealing its log, and sweeping up
//! what its successors leave.

pub(crate) mod health;
mod seal;
mod slots;
mod sweep;
mod watch;

use std::sync::Arc;

use self::health::Monitor;
use crate::cluster::Cluster;
use crate::config::Config;
use crate::database::Service;
use crate::runtime::tasks::Tasks;
use crate::storage::store::Store;
pub(crate) use seal::{resign, seal_predecessors};
pub(crate) use sweep::{follow_members, sweep_own};
pub(crate) use watch::watch;

pub(crate) struct Failover {
    pub config: Arc<Config>,
    pub tasks: Tasks,
    pub store: Arc<Store>,
    pub cluster: Arc<Cluster>,
    pub service: Arc<Service>,
    pub health: Monitor,
}

impl Failover {
    pub fn new(service: &Arc<Service>) -> Arc<Self> {
        Arc::new(Self {
            config: service.config.clone(),
            tasks: service.tasks.clone(),
            store: service.store.clone(),
            cluster: service.cluster.clone(),
            service: service.clone(),
            health: Monitor::default(),
        })
    }
}
