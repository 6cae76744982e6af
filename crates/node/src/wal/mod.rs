//! The write-ahead log of one term: writing it, holding its lease, the output gate and compaction,
//! and reading the log of a term that is over.

mod cells;
mod compactor;
mod confirmation;
mod epochs;
mod fence;
mod garbage;
mod gate;
mod lease;
pub(crate) mod look;
pub(crate) mod mend;
mod overflow;
mod pack;
mod peeker;
pub(crate) mod pieces;
pub(crate) mod recovery;
pub(crate) mod replay_memory;
mod shelf;
mod shipper;
pub(crate) mod taker;
mod will;
mod young;

use std::sync::Arc;

use futures::future::join;
use parking_lot::Mutex;
use roost_format::{LogRecord, TermId, keys};
use roost_protocol::custody::Serials;
use roost_protocol::intake::MAX_INLINE_BYTES;
use roost_protocol::scheduler::Account;
use tokio_util::sync::CancellationToken;

pub(crate) use self::cells::{is_free, seal_for};
use self::confirmation::Confirmations;
pub(crate) use self::epochs::LoggedEpochs;
pub(crate) use self::fence::{Uncopied, behind_fence, fence_without_record};
use self::garbage::Series;
pub(crate) use self::gate::{Gate, PASSED_OVER_FOR};
use self::lease::Lease;
pub(crate) use self::look::look;
use self::overflow::Overflows;
pub(crate) use self::pack::pack_for_another;
use self::shipper::Shipper;
pub(crate) use self::shipper::{Look, Remembered};
use self::will::Bequests;
use crate::cluster::Cluster;
use crate::cluster::membership::Reserved;
use crate::runtime::tasks::Tasks;
use crate::world::Runtime;

/// The log of the term that this node holds.
pub(crate) struct Wal {
    pub id: TermId,
    /// The term's. Ending them ends the term.
    pub tasks: Tasks,
    pub lease: Lease,
    pub log: Shipper,
    pub serials: Mutex<Serials>,
    pub epochs: Mutex<LoggedEpochs>,
    /// Cancelled when the term must be given up.
    pub contradicted: CancellationToken,
    cluster: Arc<Cluster>,
    /// Those that are being written are needed, as are those that the published record may name.
    packs: Mutex<Series>,
    overflows: Overflows,
    confirmations: Confirmations,
    bequests: Bequests,
}

impl Wal {
    pub fn new(cluster: &Arc<Cluster>, reserved: &Reserved) -> Arc<Self> {
        let Reserved { record, version, placeholders } = reserved;
        let (id, tasks) = (record.member.term, cluster.tasks.subgroup());
        Arc::new(Self {
            id,
            lease: Lease::new(record, version.clone()),
            log: Shipper::new(record, placeholders, tasks.clone(), &cluster.config),
            serials: Mutex::default(),
            epochs: Mutex::default(),
            contradicted: CancellationToken::new(),
            cluster: cluster.clone(),
            packs: Mutex::default(),
            overflows: Overflows::new(id),
            confirmations: Confirmations::default(),
            bequests: Bequests::default(),
            tasks,
        })
    }

    /// Begins to write. The term must be listed among the members by now.
    pub fn start(self: &Arc<Self>) {
        self.tasks.spawn(Runtime::Log, lease::keep(self.clone()));
        self.tasks.spawn(Runtime::Log, shipper::ship(self.clone()));
        self.tasks.spawn(Runtime::Log, peeker::keep_peeking(self.clone()));
        self.tasks.spawn(Runtime::Log, young::fill_ring(self.clone()));
        if let Some(target) = self.cluster.config.commit_target {
            self.tasks.spawn(Runtime::Background, shipper::watch_target(self.clone(), target));
        }
        self.tasks.spawn(Runtime::Requests, confirmation::keep_asking(self.clone()));
        self.tasks.spawn(Runtime::Background, compactor::compact(self.clone()));
        self.tasks.spawn(Runtime::Background, self.clone().collect_garbage());
    }

    /// For when the bucket contradicts what this term knows. Its successors start from the bucket alone.
    pub fn give_up(&self, why: &str) {
        tracing::warn!(term = %self.id, why, "giving up this term, which has probably been sealed");
        self.contradicted.cancel();
    }

    /// Puts a commit in the log, and opens `gate` when it is durable.
    pub fn append(self: &Arc<Self>, payer: &Account, commit: LogRecord, gate: Arc<Gate>) {
        if commit.stored_bytes() <= MAX_INLINE_BYTES {
            return self.log.append(&payer.tenant, commit, gate);
        }
        let (pointer, objects) = self.overflows.split(&commit, &gate);
        self.log.append(&payer.tenant, pointer.clone(), gate);
        let (wal, payer) = (self.clone(), payer.clone());
        self.tasks.spawn(Runtime::Requests, async move {
            if wal.overflows.upload(&wal.cluster.store, &payer, objects).await {
                wal.log.handle_uploaded(&pointer);
            } else {
                wal.give_up("an overflow object's key was taken");
            }
        });
    }

    async fn collect_garbage(self: Arc<Self>) {
        let (store, tasks, id) = (&self.cluster.store, &self.tasks, self.id);
        let pack = |number| keys::pack(shelf::own_pack(id, number));
        let overflow = |number| keys::overflow_object(id, number);
        join(
            garbage::collect(store, tasks, keys::packs(id), pack, || self.packs.lock().clone()),
            garbage::collect(store, tasks, keys::overflow(id), overflow, || {
                self.overflows.series()
            }),
        )
        .await;
    }
}
