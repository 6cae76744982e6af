//! The packs in which a sealer puts a log's tail, and which it may begin while the term is still open.
//!
//! A pack means nothing until a term's record names it, and only its writer can do that, since nobody else
//! would use its random name. So a watcher may write a *draft* of what it has read so far. A seal takes the
//! draft only if it finds every one of those commits in the log for itself. Any other draft is deleted.

use std::sync::Arc;

use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::join;
use roost_breaks::broken;
use roost_format::{DatabaseName, Epoch, LogRecord, PackRef, TermId, TxId, keys};
use roost_memory::{Charge, Use};
use roost_protocol::scheduler::Account;

use super::Failover;
use crate::cluster::messages::Message;
use crate::cluster::news::tell_all;
use crate::runtime::purpose::Purpose;
use crate::wal::pack_for_another;
use crate::world::Runtime;

/// To all peers together. More would hold up the news of the seal itself.
const MOST_FORETOLD_BYTES: usize = 4 << 20;

/// Dropping it deletes its packs.
pub(super) struct Draft {
    records: Arc<[LogRecord]>,
    packs: oneshot::Receiver<Vec<PackRef>>,
    keep: oneshot::Sender<()>,
    _memory: Charge,
}

impl Draft {
    /// `records` are in a tail's order.
    pub fn begin(failover: &Arc<Failover>, term: TermId, records: Arc<[LogRecord]>) -> Self {
        let ((written, packs), (keep, kept)) = (oneshot::channel(), oneshot::channel());
        let (writer, contents) = (failover.clone(), records.clone());
        failover.tasks.spawn(Runtime::Background, async move {
            let packs = write(&writer, term, &contents).await;
            let keys = Vec::from_iter(packs.iter().map(|pack| keys::pack(pack.id)));
            drop((contents, written.send(packs)));
            if kept.await.is_err() {
                writer.store.delete(Purpose::Upkeep, &keys).await;
            }
        });
        Self { _memory: charge(failover, &records, 1), records, packs, keep }
    }
}

/// Returns packs that hold exactly `records`, which are in a tail's order. It writes what the `draft` lacks.
pub(super) async fn pack_tail(
    failover: &Arc<Failover>,
    term: TermId,
    records: &[LogRecord],
    draft: Option<Draft>,
) -> Vec<PackRef> {
    let is_of_use = |draft: &Draft| draft.records.iter().all(|it| holds(records, it));
    if let Some(draft) = draft.filter(is_of_use) {
        let _ = draft.keep.send(());
        let is_new = |it: &&LogRecord| !holds(&draft.records, it) && !broken!(ADraftIsTheWholeTail);
        let new = Vec::from_iter(records.iter().filter(is_new).cloned());
        if let (newer, Ok(drafted)) = join(write(failover, term, &new), draft.packs).await {
            return [newer, drafted].concat();
        }
    }
    write(failover, term, records).await
}

fn holds(records: &[LogRecord], record: &LogRecord) -> bool {
    fn id(record: &LogRecord) -> (&DatabaseName, Epoch, TxId) {
        (&record.name, record.epoch, record.txid)
    }
    records.binary_search_by_key(&id(record), id).is_ok()
}

async fn write(failover: &Arc<Failover>, term: TermId, records: &[LogRecord]) -> Vec<PackRef> {
    // The segments that they lie in, and the packs.
    let _memory = charge(failover, records, 2);
    let packs = pack_for_another(&failover.cluster, term, records).await;
    packs.iter().for_each(|(pack, head)| foretell(failover, *pack, head));
    packs.into_iter().map(|(pack, _)| pack).collect()
}

/// A failover waits for its seal, so a seal never waits for memory. Its charge holds back what comes next.
fn charge(failover: &Failover, records: &[LogRecord], copies: usize) -> Charge {
    let account = Account::own(&"log-tails".parse().expect("a valid name"));
    let bytes: usize = records.iter().map(LogRecord::stored_bytes).sum();
    failover.service.memory.holder(&account).charge(Use::Checkpoints, copies * bytes)
}

/// Lets successors read a term's last pack while the seal that will name it is finished. With its head
/// they need one round trip for that, and otherwise two.
fn foretell(failover: &Arc<Failover>, pack: PackRef, head: &Bytes) {
    failover.service.backend.recovery_logs.expect(pack, head, failover.tasks.now());
    let is_small = head.len() * failover.cluster.roster.view().ring.len() <= MOST_FORETOLD_BYTES;
    let head = if is_small { head.clone() } else { Bytes::new() };
    tell_all(&failover.cluster, Message::LastPack(pack, head), None);
}
