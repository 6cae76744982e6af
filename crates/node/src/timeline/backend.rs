//! What all of a node's timelines share, whichever term the node holds.

use std::sync::Arc;
use std::time::Duration;

use quick_cache::UnitWeighter;
use roost_format::{DoubtedTimes, TermId, TermRecord, keys};
use roost_memory::Ledger;
use roost_protocol::scheduler::Account;
use tokio::sync::Mutex;

use super::failing::FailingTimers;
use super::written::WrittenRecords;
use crate::cluster::Cluster;
use crate::config::Config;
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::Tasks;
use crate::storage::clock::StoreClock;
use crate::storage::store::Store;
use crate::storage::{Storage, cache};
use crate::wal::mend;
use crate::wal::pieces::Pieces;
use crate::wal::recovery::RecoveryLogs;
use crate::world::Instant;

const SIGHTING_KEPT: Duration = Duration::from_secs(1);
const NAMINGS_KEPT: usize = 256;

/// All that it takes to read a database from the bucket, a dead owner's log included.
pub(crate) struct Backend {
    pub config: Arc<Config>,
    /// The node's, which outlast any term.
    pub tasks: Tasks,
    pub store: Arc<Store>,
    pub storage: Arc<Storage>,
    pub cluster: Arc<Cluster>,
    pub memory: Arc<Ledger>,
    pub recovery_logs: RecoveryLogs,
    pub clock: Arc<StoreClock>,
    /// The doubted times that the horizon of expiry has yet to pass, and when they were listed.
    pub(super) known_doubts: parking_lot::Mutex<Option<(Instant, Vec<DoubtedTimes>)>>,
    pub pieces: Pieces,
    pub written: WrittenRecords,
    pub failing_timers: FailingTimers,
    /// The sealed terms whose heirs this node has had to name or to look up. All who ask share one attempt.
    pub(super) namings: cache::Memory<TermId, Arc<TermRecord>, UnitWeighter>,
    /// The sealed terms whose records are known to have copies, and whether those have the same heirs.
    pub(super) copied_heirs: cache::Memory<TermId, bool, UnitWeighter>,
    /// The latest look for `fleet`: when it ended, and whether it found it.
    fleet_sighting: Mutex<Option<(Instant, bool)>>,
}

impl Backend {
    pub fn new(storage: Arc<Storage>, cluster: Arc<Cluster>, memory: Arc<Ledger>) -> Arc<Self> {
        Arc::new(Self {
            config: cluster.config.clone(),
            tasks: storage.tasks.clone(),
            store: storage.store.clone(),
            clock: storage.store.clock.clone(),
            known_doubts: Default::default(),
            pieces: Pieces::new(storage.clone(), memory.clone(), cluster.clone()),
            written: WrittenRecords::new(&cluster.config),
            failing_timers: FailingTimers::default(),
            storage,
            cluster,
            memory,
            recovery_logs: RecoveryLogs::default(),
            namings: cache::new(NAMINGS_KEPT, NAMINGS_KEPT as u64, UnitWeighter),
            copied_heirs: cache::new(NAMINGS_KEPT, NAMINGS_KEPT as u64, UnitWeighter),
            fleet_sighting: Mutex::default(),
        })
    }

    /// Returns once an attempt has lately been made to read the lost segments of a sealed term.
    pub async fn mend(&self, term: TermId) {
        mend::mend(&self.cluster, &self.recovery_logs.mending, term).await;
    }

    /// Whether the bucket has `fleet`. All who ask at about the same time share one read.
    pub(super) async fn has_fleet_record(&self, account: &Account) -> bool {
        let mut latest = self.fleet_sighting.lock().await;
        match *latest {
            Some((at, was_found)) if self.tasks.now() - at < SIGHTING_KEPT => was_found,
            _ => {
                let look = |store: Arc<Store>, _| async move {
                    store.get(Purpose::InTurn, keys::FLEET, None).await.is_some()
                };
                let is_found = self.store.race(account, 0, look).await;
                latest.insert((self.tasks.now(), is_found)).1
            }
        }
    }
}
