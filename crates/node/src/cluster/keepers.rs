//! Group commit on an object that every node has changes for: a part of the catalogue, or the index.
//!
//! Some stores take only one write a second to a key. So such an object has a *keeper*, chosen as a database's home is,
//! and a *turn* that comes round every few seconds. At that turn all nodes send the keeper their changes, and it
//! writes once for all of them.
//!
//! Keepers and turns are only hints. Any node can write the object itself, and a wrong clock only costs more writes.

use std::sync::Arc;
use std::time::Duration;

use roost_format::DatabaseName;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::Cluster;
use super::roster::Peer;
use crate::runtime::tasks::{Tasks, unless};
use crate::world::Runtime;

/// How long a keeper waits for the other batches of a turn, which allows for the errors of clocks.
pub(super) const GATHERING: Duration = Duration::from_millis(250);

/// Completes once the bucket has some changes.
#[derive(Clone, Default)]
pub(crate) struct Receipt(Arc<Signals>);

#[derive(Default)]
struct Signals {
    complete: CancellationToken,
    hurried: CancellationToken,
}

impl Receipt {
    pub fn completed() -> Self {
        let receipt = Self::default();
        receipt.complete();
        receipt
    }

    pub(super) fn complete(&self) {
        self.0.complete.cancel();
    }

    pub fn complete_on_drop(&self) -> DropGuard {
        self.0.complete.clone().drop_guard()
    }

    pub fn is_complete(&self) -> bool {
        self.0.complete.is_cancelled()
    }

    /// For one that was made before its changes could be sent. It now stands for `sent`.
    pub fn follow(&self, tasks: &Tasks, sent: Self) {
        let waiting = self.clone();
        tasks.spawn(Runtime::Background, async move {
            unless(sent.until_complete(), waiting.0.hurried.cancelled()).await;
            sent.hurry().until_complete().await;
            waiting.0.complete.cancel();
        });
    }

    pub async fn until_complete(&self) {
        self.0.complete.cancelled().await;
    }

    /// Sends the changes without waiting for their turn, at the cost of a write.
    pub fn hurry(&self) -> &Self {
        self.0.hurried.cancel();
        self
    }

    pub(super) fn is_hurried(&self) -> bool {
        self.0.hurried.is_cancelled()
    }

    pub(super) async fn until_hurried(&self) {
        self.0.hurried.cancelled().await;
    }
}

pub(super) trait Pending: Default {
    fn is_empty(&self) -> bool;
}

/// Changes that wait for a task, which runs only while there are any.
#[derive(Default)]
pub(super) struct Queue<B> {
    pub batch: B,
    pub receipt: Receipt,
    /// That of the batch which a task has taken. `None` if no task is working through the queue.
    under_way: Option<Receipt>,
}

impl<B: Pending> Queue<B> {
    /// Also returns whether the caller must start a task for the queue.
    pub fn add(&mut self, add: impl FnOnce(&mut B)) -> (Receipt, bool) {
        add(&mut self.batch);
        if self.batch.is_empty() {
            return (Receipt::completed(), false);
        }
        let is_idle = self.under_way.is_none();
        self.under_way.get_or_insert_with(Receipt::completed);
        (self.receipt.clone(), is_idle)
    }

    /// The receipt of the batch that is filling. The task must end if this is `None`.
    pub fn next(&mut self) -> Option<Receipt> {
        self.under_way = (!self.batch.is_empty()).then(|| self.receipt.clone());
        self.under_way.clone()
    }

    pub fn take(&mut self) -> B {
        self.receipt = Receipt::default();
        std::mem::take(&mut self.batch)
    }

    pub fn receipts(&self) -> impl Iterator<Item = Receipt> + use<B> {
        let waiting = (!self.batch.is_empty()).then(|| self.receipt.clone());
        waiting.into_iter().chain(self.under_way.clone())
    }
}

/// The keeper of what goes by this name. `None` if it is this node, or cannot be reached.
pub(super) fn other_keeper(cluster: &Cluster, name: &DatabaseName) -> Option<Arc<Peer>> {
    let keeper = cluster.roster.view().home(name)?.clone();
    (keeper.member.address != cluster.config.address && keeper.is_reachable()).then_some(keeper)
}

/// For a turn that comes so far into each round. All nodes count the rounds from 1970.
pub(super) fn until_turn(cluster: &Cluster, round_s: f64, turn_s: f64) -> Duration {
    Duration::from_secs_f64((turn_s - cluster.tasks.wall_clock().as_secs_f64()).rem_euclid(round_s))
}
