//! Getting changes and due times into the [index](crate::storage::index), through its [keeper](super::keepers).
//!
//! Only what is durable is entered, and no commit waits for that. What waits is the log, which keeps each database's
//! last commit until the index has it. If the node dies first, the sweep of its log enters the state that it finds
//! in each record. A replacement is no commit, so it leaves a note in the log for the same purpose. It does so in format 4
//! too, since its swap may land after an upgrade. The repair of a damaged database has no epoch for a note, so it keeps
//! its GC intent until the index has it, and both sweeps enter the record of each intent.
//!
//! A receipt completes only once the index has its changes. An index that stays damaged is therefore begun anew,
//! which tells every reader that something was lost.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use roost_format::index::Batch;
use roost_format::{DatabaseName, DatabaseRecord, Format, Stored};
use roost_protocol::maintenance::MIN_SWAP_GAP;
use xxhash_rust::xxh3::xxh3_128;

use super::envelope::ask;
use super::keepers::{GATHERING, Pending, Queue, Receipt, other_keeper, until_turn};
use super::messages::Message;
use super::roster::Peer;
use super::{Cluster, reminders};
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::unless;
use crate::storage::index::{self, making};
use crate::world::{CallError, Instant, Runtime};

/// The index takes no more than this share of the bucket's writes.
const SHARE_OF_WRITES: f64 = 1.0 / 100.0;
/// A batch, the head, and in time the batch's deletion.
const WRITES_PER_TURN: f64 = 3.0;
/// The limits on the time between two turns.
const ROUND_S: (f64, f64) = (2.0, 30.0);
/// How long a keeper holds a call. It is asked again for as long as it answers, since rivals would only slow it.
const KEEPER_PATIENCE: Duration = Duration::from_secs(5);
/// A keeper that has died is replaced sooner. After this a node writes its batch itself.
const SILENT_KEEPER: Duration = Duration::from_secs(15);
/// Each node has one batch on its way.
const MOST_RECEIVED: usize = 4096;
const TRIED_EVERY: Duration = Duration::from_millis(500);
const DAMAGE_TRIED_EVERY: Duration = Duration::from_secs(10);
/// The fault may be a cache's, or be mended. Meanwhile the logs grow by a commit for each database.
const DAMAGE_BORNE_FOR: Duration = Duration::from_secs(300);
/// Batches outlast the history by this, which covers the errors of clocks and a fleet that keeps no history.
const KEPT_LONGER: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(crate) struct Indexing {
    to_send: Mutex<Queue<Batch>>,
    to_write: Mutex<Queue<Batch>>,
    /// Peers' batches that have not been answered for, by their digests. Newest first.
    received: Mutex<VecDeque<(u128, Receipt)>>,
    /// Held while this node spills the timers, which may take several turns.
    spilling: Arc<tokio::sync::Mutex<()>>,
}

impl Pending for Batch {
    fn is_empty(&self) -> bool {
        self.is_empty()
    }
}

/// For what is durable. Timers that are near also go to the keeper's memory at once.
pub(crate) fn enter(cluster: &Arc<Cluster>, batch: Batch) -> Receipt {
    if cluster.config.format < Format::V5 {
        return Receipt::completed();
    }
    reminders::send(cluster, &batch.timers);
    let (receipt, is_idle) = cluster.indexing.to_send.lock().add(|own| own.add(batch));
    if is_idle {
        cluster.tasks.spawn(Runtime::Background, keep_sending(cluster.clone()));
    }
    receipt
}

/// See [`Batch::of_record`]. It is for format 4 too, since the fleet may have been upgraded unnoticed.
pub(crate) fn enter_record(
    cluster: &Arc<Cluster>,
    record: &DatabaseRecord,
    earlier_ms: Option<u64>,
    may_have_timers: bool,
) -> Receipt {
    enter(cluster, Batch::of_record(record, earlier_ms, may_have_timers))
}

/// Returns once the index has all that is waiting now.
pub(crate) async fn flush(cluster: &Cluster) {
    let Indexing { to_send, to_write, .. } = &cluster.indexing;
    let queues = [to_send, to_write].into_iter().filter(|_| cluster.store.catalogue.exists());
    let receipts = Vec::from_iter(queues.flat_map(|queue| queue.lock().receipts()));
    join_all(receipts.iter().map(|receipt| receipt.hurry().until_complete())).await;
}

/// For a peer that takes this node for the keeper. Returns whether the index has the batch.
///
/// A batch that is sent again joins its first copy. Otherwise, on a slow bucket, each copy would outlast its call.
pub(crate) async fn handle_batch(cluster: &Arc<Cluster>, batch: Bytes) -> bool {
    let keeper = cluster.clone();
    let enter = cluster.tasks.start(Runtime::Background, async move {
        let (digest, received) = (xxh3_128(&batch), &keeper.indexing.received);
        let known = received.lock().iter().find(|it| it.0 == digest).map(|it| it.1.clone());
        let receipt = match known {
            Some(receipt) => receipt,
            None => {
                let (receipt, mut received) =
                    (write_here(&keeper, Batch::decode(&batch).ok()?), received.lock());
                received.truncate(MOST_RECEIVED - 1);
                received.push_front((digest, receipt.clone()));
                receipt
            }
        };
        receipt.until_complete().await;
        received.lock().retain(|it| it.0 != digest);
        Some(())
    });
    cluster.tasks.within(KEEPER_PATIENCE, enter).await.flatten().flatten().is_some()
}

/// `None` if it is this node, or cannot be reached.
pub(super) fn keeper(cluster: &Cluster) -> Option<Arc<Peer>> {
    other_keeper(cluster, &name())
}

fn name() -> DatabaseName {
    DatabaseName::internal("index")
}

/// Fails as soon as the keeper's term is over, and after `patience` at the latest.
pub(super) async fn ask_keeper<T: serde::de::DeserializeOwned>(
    cluster: &Arc<Cluster>,
    keeper: &Peer,
    message: &Message,
    patience: Duration,
) -> Result<T, CallError> {
    let route = keeper.route();
    let asked = ask(cluster, &keeper.member, route.relay.as_deref(), message);
    let answer = cluster.tasks.within(patience, unless(route.abandoned.cancelled(), asked)).await;
    answer.flatten().unwrap_or(Err(CallError::Broken))
}

async fn keep_sending(cluster: Arc<Cluster>) {
    let (queue, tasks) = (&cluster.indexing.to_send, &cluster.tasks);
    let round_s = WRITES_PER_TURN / (cluster.config.bucket_writes_per_s * SHARE_OF_WRITES);
    let (round_s, next) = (round_s.clamp(ROUND_S.0, ROUND_S.1), || queue.lock().next());
    while let Some(receipt) = next() {
        tasks.within(until_turn(&cluster, round_s, 0.0), receipt.until_hurried()).await;
        let mut batch = queue.lock().take();
        if has_an_index(&cluster, tasks.now()).await {
            batch.tidy();
            send(&cluster, batch, &receipt).await;
        }
        receipt.complete();
    }
}

/// False only if the fleet had none at that `time`. A reader may take a cursor before this node has noticed an upgrade.
async fn has_an_index(cluster: &Cluster, time: Instant) -> bool {
    while !cluster.store.catalogue.exists() && *cluster.format_as_of.lock() < time {
        cluster.tasks.sleep(TRIED_EVERY).await;
    }
    cluster.store.catalogue.exists()
}

/// Returns once the keeper has entered the batch, or else this node.
async fn send(cluster: &Arc<Cluster>, batch: Batch, receipt: &Receipt) {
    let (tasks, mut message) = (&cluster.tasks, None);
    let mut heard_at = tasks.now();
    // A keeper that is out of reach is about to be replaced, or else this node is.
    while let Some(keeper) = cluster.roster.view().home(&name()).cloned()
        && keeper.member.address != cluster.config.address
        && tasks.now() - heard_at < SILENT_KEEPER
    {
        let message = message.get_or_insert_with(|| Message::Index(batch.encode()));
        match ask_keeper(cluster, &keeper, message, 2 * KEEPER_PATIENCE).await {
            Ok(true) => return,
            Ok(false) => heard_at = tasks.now(),
            Err(_) if receipt.is_hurried() => break,
            Err(_) => {}
        }
        tasks.sleep(TRIED_EVERY).await;
    }
    write_here(cluster, batch).until_complete().await;
}

fn write_here(cluster: &Arc<Cluster>, batch: Batch) -> Receipt {
    let (receipt, is_idle) = cluster.indexing.to_write.lock().add(|own| own.add(batch));
    if is_idle {
        cluster.tasks.spawn(Runtime::Background, keep_writing(cluster.clone()));
    }
    receipt
}

async fn keep_writing(cluster: Arc<Cluster>) {
    let Cluster { store, tasks, indexing, .. } = &*cluster;
    let next = || indexing.to_write.lock().next();
    while let Some(receipt) = next() {
        tasks.sleep(GATHERING).await;
        let mut batch = indexing.to_write.lock().take();
        batch.tidy();
        let (began, kept) = (tasks.now(), cluster.retain().0.saturating_add(KEPT_LONGER));
        let first_kept = loop {
            match index::append(store, Purpose::Upkeep, &batch, Some(kept)).await {
                Ok(first_kept) => break first_kept,
                Err(damaged) => store.report_damage(&damaged, "the index takes no changes"),
            }
            tasks.sleep(DAMAGE_TRIED_EVERY).await;
            if tasks.now() - began > DAMAGE_BORNE_FOR {
                making::begin_anew(store, Purpose::Upkeep).await;
            }
        };
        receipt.complete();
        tidy_up(&cluster, first_kept);
        tasks.sleep(MIN_SWAP_GAP - GATHERING).await;
    }
}

fn tidy_up(cluster: &Cluster, first_kept: Option<u64>) {
    if let Some(first) = first_kept {
        let store = cluster.store.clone();
        let deletion = async move { index::delete_before(&store, first).await };
        cluster.tasks.spawn(Runtime::Background, deletion);
    }
    let Ok(spilling) = cluster.indexing.spilling.clone().try_lock_owned() else { return };
    let store = cluster.store.clone();
    cluster.tasks.spawn(Runtime::Background, async move {
        store.tasks.sleep(MIN_SWAP_GAP / 2).await;
        if let Err(damaged) = store.index.head.spill(&store, Purpose::Upkeep).await {
            store.report_damage(&damaged, "the index's timers cannot be compacted");
        }
        drop(spilling);
    });
}
