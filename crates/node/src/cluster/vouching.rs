//! Getting entries into the [catalogue](crate::storage::catalogue), in batches and beside the requests that cause them.
//!
//! Each part has a [keeper and a turn](super::keepers). A node that gets no answer from the keeper swaps the head itself.
//! A receipt also completes if its part is found damaged, since one damaged object must not keep a node's logs and
//! databases from ever shrinking.
//!
//! No commit or wake waits for an entry. What waits is the log, which keeps an epoch's commits until the catalogue has
//! that epoch, and an idle database's sleep. If the node dies first, the sweep of its log makes the entries.
//! A replacement is in no log, so it [hurries](Receipt::hurry) its entry and waits for it.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use roost_format::catalogue::{Batch, Entry};
use roost_format::keys::Shard;
use roost_format::{DatabaseName, TermId};
use roost_protocol::maintenance::MIN_SWAP_GAP;
use roost_protocol::scheduler::Account;

use super::Cluster;
use super::envelope::ask;
use super::keepers::{self, GATHERING, Pending, Queue, Receipt, other_keeper};
use super::messages::Message;
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::unless;
use crate::storage::catalogue;
use crate::world::Runtime;

/// The turns of all parts together take this share of the bucket's writes, which the logs would otherwise use.
const SHARE_OF_WRITES: f64 = 1.0 / 128.0;
/// The limits on the time between two turns of a part. The longest is half of what a database takes to fall asleep.
const ROUND_S: (f64, f64) = (2.0, 30.0);
/// On a short budget a keeper's swap may wait long for its token, and so would any other node's.
const KEEPER_PATIENCE: Duration = Duration::from_secs(15);
/// The same once a client is waiting. A keeper may have to finish a swap and a rest before it begins this one.
const HURRIED_PATIENCE: Duration = Duration::from_secs(3);
const DAMAGED_PART_TRIED_EVERY: Duration = Duration::from_secs(10);
/// No more than this waits for a damaged part. Its repair finds the rest in the records.
const MOST_KEPT_FOR_DAMAGE: usize = 4096;

/// The changes that wait on this node, by part. Each part has at most one entry for a name.
pub(crate) struct Vouching([Queues; Shard::COUNT as usize]);

#[derive(Default)]
struct Queues {
    to_send: Mutex<Queue<Batch>>,
    to_write: Mutex<Queue<Batch>>,
}

impl Default for Vouching {
    fn default() -> Self {
        Self(std::array::from_fn(|_| Queues::default()))
    }
}

impl Pending for Batch {
    fn is_empty(&self) -> bool {
        self.changes() == 0
    }
}

/// For a name whose record has been in the bucket with the entry's epoch.
pub(crate) fn vouch(cluster: &Arc<Cluster>, name: &DatabaseName, entry: Entry) -> Receipt {
    submit(cluster, Shard::of_name(name), &Batch::of_name(name, entry))
}

/// For a term that has joined.
pub(crate) fn enter_term(cluster: &Arc<Cluster>, term: TermId) -> Receipt {
    submit(cluster, Shard::of_term(term), &Batch { begun: [term].into(), ..Batch::default() })
}

/// For a term that is sealed.
pub(crate) fn remove_term(cluster: &Arc<Cluster>, term: TermId) -> Receipt {
    submit(cluster, Shard::of_term(term), &Batch { ended: [term].into(), ..Batch::default() })
}

/// Returns once the catalogue has all that is waiting now.
pub(crate) async fn flush(cluster: &Cluster) {
    let queues = cluster.vouching.0.iter().flat_map(|it| [&it.to_send, &it.to_write]);
    let receipts = Vec::from_iter(queues.flat_map(|queue| queue.lock().receipts()));
    join_all(receipts.iter().map(|receipt| receipt.hurry().until_complete())).await;
}

/// For a peer that takes this node for the part's keeper. Returns whether the peer may regard the batch as entered.
pub(crate) async fn handle_batch(
    cluster: &Arc<Cluster>,
    part: Shard,
    batch: &Batch,
    is_hurried: bool,
) -> bool {
    if batch.changes() == 0 || !batch.is_for(part) {
        return false;
    }
    let written = write_here(cluster, part, batch);
    if is_hurried {
        written.hurry();
    }
    cluster.tasks.within(KEEPER_PATIENCE, written.until_complete()).await.is_some()
}

fn submit(cluster: &Arc<Cluster>, part: Shard, batch: &Batch) -> Receipt {
    if !cluster.store.catalogue.exists() {
        return Receipt::completed();
    }
    let (receipt, is_idle) =
        cluster.vouching.0[part.index()].to_send.lock().add(|own| own.add(batch));
    if is_idle {
        cluster.tasks.spawn(Runtime::Background, keep_sending(cluster.clone(), part));
    }
    receipt
}

fn write_here(cluster: &Arc<Cluster>, part: Shard, batch: &Batch) -> Receipt {
    let (receipt, is_idle) =
        cluster.vouching.0[part.index()].to_write.lock().add(|own| own.add(batch));
    if is_idle {
        cluster.tasks.spawn(Runtime::Background, keep_writing(cluster.clone(), part));
    }
    receipt
}

fn name_of(part: Shard) -> DatabaseName {
    DatabaseName::internal(&format!("catalogue.{}", part.index()))
}

/// The time between two turns of a part.
pub(crate) fn round(cluster: &Cluster) -> Duration {
    let round_s = f64::from(Shard::COUNT) / (cluster.config.bucket_writes_per_s * SHARE_OF_WRITES);
    Duration::from_secs_f64(round_s.clamp(ROUND_S.0, ROUND_S.1))
}

/// The parts' turns are spread evenly over a round.
fn until_turn(cluster: &Cluster, part: Shard) -> Duration {
    let round_s = round(cluster).as_secs_f64();
    keepers::until_turn(cluster, round_s, round_s * part.index() as f64 / f64::from(Shard::COUNT))
}

async fn keep_sending(cluster: Arc<Cluster>, part: Shard) {
    let queue = &cluster.vouching.0[part.index()].to_send;
    let next = || queue.lock().next();
    while let Some(receipt) = next() {
        cluster.tasks.within(until_turn(&cluster, part), receipt.until_hurried()).await;
        let batch = queue.lock().take();
        // The next batch waits for this one, so whoever hurries that hurries both.
        let behind = queue.lock().receipt.clone();
        let pass_on_hurry = async {
            behind.until_hurried().await;
            receipt.hurry();
            std::future::pending::<()>().await;
        };
        unless(pass_on_hurry, send(&cluster, part, &batch, &receipt)).await;
        receipt.complete();
    }
}

/// Returns once the keeper has entered the batch, or else this node.
async fn send(cluster: &Arc<Cluster>, part: Shard, batch: &Batch, receipt: &Receipt) {
    let tasks = &cluster.tasks;
    if let Some(keeper) = other_keeper(cluster, &name_of(part)) {
        let is_hurried = receipt.is_hurried();
        let message = Message::Vouch(part, Box::new(batch.clone()), is_hurried, batch.digest());
        let route = keeper.route();
        let asked = ask(cluster, &keeper.member, route.relay.as_deref(), &message);
        let lose_patience = async {
            tasks.within(KEEPER_PATIENCE - HURRIED_PATIENCE, receipt.until_hurried()).await;
            tasks.sleep(HURRIED_PATIENCE).await;
        };
        let answer = unless(lose_patience, unless(keeper.over.cancelled(), asked)).await;
        if answer.flatten() == Some(Ok(true)) {
            return;
        }
    }
    let written = write_here(cluster, part, batch);
    if unless(receipt.until_hurried(), written.until_complete()).await.is_none() {
        written.hurry().until_complete().await;
    }
}

async fn keep_writing(cluster: Arc<Cluster>, part: Shard) {
    let Cluster { store, tasks, vouching, .. } = &*cluster;
    let (queue, account) = (&vouching.0[part.index()].to_write, Account::own(&name_of(part)));
    let (next, mut wait) = (|| queue.lock().next(), GATHERING);
    while let Some(receipt) = next() {
        let is_hurried = tasks.within(wait, receipt.until_hurried()).await.is_some();
        let why = if is_hurried { Purpose::Client } else { Purpose::Checkpoint };
        let batch = queue.lock().take();
        let entered = catalogue::enter(store, why(&account), part, &batch).await;
        receipt.complete();
        wait = GATHERING;
        match entered {
            Ok(false) => {}
            Ok(true) => {
                tasks.sleep(MIN_SWAP_GAP).await;
                match catalogue::spill(store, Purpose::Checkpoint(&account), part).await {
                    Ok(false) => {}
                    Ok(true) => tasks.sleep(MIN_SWAP_GAP).await,
                    Err(damaged) => {
                        store.report_damage(&damaged, "the catalogue cannot be compacted")
                    }
                }
            }
            Err(damaged) => {
                store.report_damage(&damaged, "the catalogue takes no entries in this part");
                // The store may only be denying the head for a while.
                if batch.changes() <= MOST_KEPT_FOR_DAMAGE {
                    queue.lock().batch.add(&batch);
                }
                wait = DAMAGED_PART_TRIED_EVERY;
            }
        }
    }
}
