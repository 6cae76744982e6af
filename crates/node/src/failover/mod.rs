//! Ending a term: noticing that a peer, or this node, has failed, sealing its log, and sweeping up
//! what its successors leave. The searches for garbage that outlives a sweep are here too.

mod absence;
mod erase;
pub(crate) mod health;
mod last_alive;
mod last_pack;
mod rehearsal;
mod rescue;
mod scrub;
mod seal;
mod searches;
mod slots;
mod split;
mod sweep;
mod watch;

use std::sync::Arc;

use self::health::Monitor;
use crate::cluster::Cluster;
use crate::config::Config;
use crate::database::Service;
use crate::runtime::tasks::Tasks;
use crate::storage::store::Store;
pub(crate) use absence::stay_out_after_relapses;
pub(crate) use last_alive::until_last_alive;
pub(crate) use scrub::scrub;
pub(crate) use seal::{drain, resign, seal_predecessors};
pub(crate) use searches::make_deferred_searches;
pub(crate) use sweep::{follow_members, sweep_own};
pub(crate) use watch::{follow_suspects, watch};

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
