//! Rolls the log into a few packs, so that a successor has little to read and the ring's cells can be
//! used again.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use roost_breaks::broken;
use roost_format::bundle::Label;
use roost_format::{LogRecord, PackId, PackRef, TermId, TermRecord, bundle, keys};
use roost_protocol::merge;

use super::garbage::Series;
use super::gate::Gate;
use super::{Wal, lease};
use crate::cluster::Cluster;
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::unless;
use crate::storage::store::Written;
use crate::world::{Condition, Instant};

/// A larger pack is written as several objects, side by side.
const OBJECT_BYTES: usize = 32 << 20;
const OBJECTS_AT_ONCE: usize = 4;
/// A pack that is still needed is rewritten this long after any part of it ceased to be. That part
/// may be of a database that has been deleted since, by this owner or a later one.
const NEEDLESS_KEPT: Duration = Duration::from_secs(300);

/// A pack, and those of its records that no checkpoint has made needless. They are kept so that
/// merging reads nothing back; the cap on what is not checkpointed bounds them.
struct Pack {
    objects: Vec<PackRef>,
    records: Vec<(LogRecord, Arc<Gate>)>,
    rewrite_at: Option<Instant>,
    /// Of all the records that it was written with, for [`LoggedEpochs`](super::epochs::LoggedEpochs).
    _gates: Vec<Arc<Gate>>,
}

impl Pack {
    /// Returns whether any record is left.
    fn drop_needless(&mut self, now: Instant) -> bool {
        let before = self.records.len();
        keep_needed(&mut self.records);
        if self.records.len() < before {
            self.rewrite_at.get_or_insert(now + NEEDLESS_KEPT);
        }
        !self.records.is_empty()
    }
}

pub(super) async fn compact(wal: Arc<Wal>) {
    // Newest first.
    let mut packs: Vec<Pack> = Vec::new();
    let mut packs_written = 0;
    let mut due = wal.tasks.now();
    loop {
        due = wal.tasks.now().max(due + lease::period(wal.cluster.config.lease));
        let on_time = wal.tasks.sleep(due - wal.tasks.now());
        if unless(wal.log.filling_up(), on_time).await.is_none() {
            due = wal.tasks.now();
        }

        let (mut records, watermark) = wal.log.take_unpacked();
        let published = wal.lease.published().0.watermark;
        wal.epochs.lock().expire(published, wal.cluster.config.ring.end(watermark));
        if broken!(WatermarkPassesUnpackedRecords) {
            records.pop();
        }
        if broken!(ReuseBeforeTheWatermarkIsPublished) {
            wal.log.handle_published(watermark);
        }
        let now = wal.tasks.now();
        keep_needed(&mut records);
        packs.retain_mut(|pack| pack.drop_needless(now));
        let overdue = packs.extract_if(.., |pack| pack.rewrite_at.is_some_and(|at| at <= now));
        records.extend(overdue.take(1).flat_map(|pack| pack.records));
        if !records.is_empty() {
            let live_bytes: Vec<_> = packs.iter().map(|pack| stored_bytes(&pack.records)).collect();
            let absorbed = merge::PACKS.absorbed(stored_bytes(&records), &live_bytes);
            records.extend(packs.drain(..absorbed).flat_map(|pack| pack.records));
            let next_id = || {
                packs_written += 1;
                own_pack(wal.id, packs_written - 1)
            };
            let contents = records.iter().map(|(record, _)| record).collect();
            let Some(objects) =
                write_pack(&wal.cluster, Purpose::Upkeep, wal.id, next_id, contents).await
            else {
                return wal.give_up("a pack's key was taken");
            };
            let mut gates: Vec<_> = records.iter().map(|(_, gate)| gate.clone()).collect();
            gates.sort_unstable_by_key(Arc::as_ptr);
            gates.dedup_by_key(|gate| Arc::as_ptr(gate));
            gates.shrink_to_fit();
            packs.insert(0, Pack { objects, records, rewrite_at: None, _gates: gates });
        }

        let needless = wal.log.announce_cells(&wal.cluster.store, watermark).await;
        let references: Vec<_> = packs.iter().flat_map(|pack| &pack.objects).copied().collect();
        let needed = references.iter().map(|pack| pack.id.number).collect();
        // After the needless commits were dropped, so that it covers every checkpoint that made them so.
        wal.lease.amend(|record| wal.serials.lock().publish_in(record));
        let unwritten = wal.log.unwritten_cells(watermark);
        let change = |record: &mut TermRecord| {
            (record.packs, record.watermark, record.unwritten) = (references, watermark, unwritten);
            record.needless = needless;
        };
        wal.lease.publish(change).await;
        wal.log.handle_published(watermark);
        *wal.packs.lock() = Series { written: packs_written, needed };
    }
}

pub(super) fn own_pack(term: TermId, number: u64) -> PackId {
    PackId { term, writer: term, number }
}

fn keep_needed(records: &mut Vec<(LogRecord, Arc<Gate>)>) {
    records.retain(|(record, gate)| gate.needs_log_for(record.txid));
}

fn stored_bytes(records: &[(LogRecord, Arc<Gate>)]) -> u64 {
    records.iter().map(|(record, _)| record.stored_bytes() as u64).sum()
}

/// Lays `term`'s records out by the node that would inherit them, so that each successor's share is in
/// one piece. `None` if something else already has the key of one of the objects.
async fn write_pack(
    cluster: &Cluster,
    why: Purpose<'_>,
    term: TermId,
    mut next_id: impl FnMut() -> PackId,
    mut records: Vec<&LogRecord>,
) -> Option<Vec<PackRef>> {
    let view = cluster.roster.view();
    records.sort_by_cached_key(|record| {
        (view.successor(&record.name, term), record.name.spread(), record.epoch, record.txid)
    });
    let write = async |id, records: &[&LogRecord]| {
        let bytes = bundle::encode(Label::Pack(id), records.iter().copied());
        let head_bytes = bundle::head_bytes(&bytes).expect("just encoded");
        match cluster.store.write(why, &keys::pack(id), bytes, Condition::Absent).await {
            Written::Won(_) => Some(PackRef { id, head_bytes }),
            Written::Lost(_) => None,
        }
    };
    let (mut writes, mut rest) = (Vec::new(), &records[..]);
    while !rest.is_empty() {
        let mut bytes = 0;
        let is_past_the_limit = |record: &&LogRecord| {
            bytes += record.stored_bytes();
            bytes > OBJECT_BYTES
        };
        let count = rest.iter().position(is_past_the_limit).map_or(rest.len(), |at| at.max(1));
        writes.push(write(next_id(), rest.split_off(..count)?));
    }
    stream::iter(writes).buffered(OBJECTS_AT_ONCE).collect::<Vec<_>>().await.into_iter().collect()
}

/// Packs records of a term that is over.
pub(crate) async fn pack_for_another(
    cluster: &Cluster,
    term: TermId,
    records: &[LogRecord],
) -> Vec<PackRef> {
    // A name that nobody else, and no other attempt of ours, will use.
    let new_id = || PackId { term, writer: TermId(cluster.tasks.random()), number: 0 };
    loop {
        let contents = records.iter().collect();
        if let Some(objects) = write_pack(cluster, Purpose::Seal, term, new_id, contents).await {
            return objects;
        }
    }
}
