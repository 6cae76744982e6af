//! The packs that a term's record names, and their merges.
//!
//! A merge is written in the background. Until it has landed the packs that it absorbs stay named, and
//! then it takes their place in one swap of the record, with some later roll. So every record names
//! each needed commit, and a watermark waits for a merge only when the shelf [is full](Shelf::is_full).

use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use roost_breaks::broken;
use roost_format::{LogRecord, PackId, PackRef, TermId};
use roost_protocol::packs::{MOST_SURPLUS_PACKS, PackLimits, PackSize, next_merge};

use super::gate::Gate;
use super::{Wal, pack};
use crate::runtime::purpose::Purpose;
use crate::world::{Instant, Runtime};

/// A pack that is still needed is rewritten this long after any part of it ceased to be. That part
/// may be of a database that has been deleted since, by this owner or a later one.
const NEEDLESS_KEPT: Duration = Duration::from_secs(300);
/// A large log holds half a million commits, so they are not all looked at for every roll.
pub(super) const PRUNED_EVERY: Duration = Duration::from_millis(900);
/// One that stalls does not stop the others.
const MERGES_AT_ONCE: usize = 3;

/// A commit, and the gate that knows whether a checkpoint has made it needless.
pub(super) type Logged = (LogRecord, Arc<Gate>);

pub(super) fn is_needed((record, gate): &Logged) -> bool {
    gate.needs_log_for(record.txid)
}

pub(super) fn own_pack(term: TermId, number: u64) -> PackId {
    PackId { term, writer: term, number }
}

/// A pack that has landed, and those of its records that no checkpoint has made needless. They are kept
/// so that merging reads nothing back; the cap on what is not checkpointed bounds them.
pub(super) struct Pack {
    reference: PackRef,
    records: Vec<Logged>,
    live_bytes: u64,
    rewrite_at: Option<Instant>,
    /// The number of the merge that will take its place.
    absorbed_by: Option<u64>,
    /// Of all the records that it was written with, for [`LoggedEpochs`](super::epochs::LoggedEpochs).
    _gates: Vec<Arc<Gate>>,
}

impl Pack {
    /// `records` have been [laid out](pack::lay_out). If the key is taken the term ends, and this never does.
    pub async fn write(wal: &Wal, number: u64, records: &[Logged]) -> Self {
        let (id, contents) = (own_pack(wal.id, number), records.iter().map(|(record, _)| record));
        let Some(reference) = pack::write(&wal.cluster, Purpose::Upkeep, id, contents).await else {
            wal.give_up("a pack's key was taken");
            return std::future::pending().await;
        };
        let runs = records.chunk_by(|(_, a), (_, b)| Arc::ptr_eq(a, b));
        Self {
            reference,
            records: records.to_vec(),
            live_bytes: stored_bytes(records),
            rewrite_at: None,
            absorbed_by: None,
            _gates: runs.map(|run| run[0].1.clone()).collect(),
        }
    }

    fn drop_needless(&mut self, now: Instant) {
        let before = self.records.len();
        self.records.retain(is_needed);
        if self.records.len() < before {
            self.live_bytes = stored_bytes(&self.records);
            self.rewrite_at.get_or_insert(now + NEEDLESS_KEPT);
        }
    }
}

fn stored_bytes(records: &[Logged]) -> u64 {
    records.iter().map(|(record, _)| record.stored_bytes() as u64).sum()
}

#[derive(Default)]
pub(super) struct Shelf {
    /// Oldest first.
    packs: Vec<Pack>,
    merges: Vec<Merge>,
    next_pruning: Instant,
}

/// One that is being written.
struct Merge {
    number: u64,
    bytes: u64,
    landed: oneshot::Receiver<Pack>,
}

impl Shelf {
    /// Newest first.
    pub fn references(&self) -> Vec<PackRef> {
        let is_named = |pack: &&Pack| !(broken!(AMergeCountsAtOnce) && pack.absorbed_by.is_some());
        self.packs.iter().rev().filter(is_named).map(|pack| pack.reference).collect()
    }

    /// Whether merges are so far behind that no roll may be added. Every successor reads every pack's index.
    pub fn is_full(&self, limits: PackLimits) -> bool {
        let live_bytes = self.packs.iter().map(|pack| pack.live_bytes).sum();
        self.packs.len() >= limits.allowed(live_bytes) + MOST_SURPLUS_PACKS
    }

    /// Adds a roll's packs and the merges that have landed, and begins the merges that are due.
    /// Returns the numbers of the packs that are needed no more.
    pub fn take_in(&mut self, wal: &Arc<Wal>, rolled: Vec<Pack>) -> Vec<u64> {
        let mut replaced = Vec::new();
        self.merges.retain_mut(|merge| {
            let Ok(Some(merged)) = merge.landed.try_recv() else { return true };
            replaced.push(Some(merge.number));
            self.packs.push(merged);
            false
        });
        self.packs.extend(rolled);
        let now = wal.tasks.now();
        if now >= self.next_pruning {
            self.next_pruning = now + PRUNED_EVERY;
            self.packs.iter_mut().for_each(|pack| pack.drop_needless(now));
        }
        let is_needless =
            |pack: &mut Pack| pack.records.is_empty() || replaced.contains(&pack.absorbed_by);
        let dropped = self.packs.extract_if(.., is_needless).map(|pack| pack.reference.id.number);
        let dropped = dropped.collect();
        while self.merges.len() < MERGES_AT_ONCE
            && let Some(merge) = self.begin_merge(wal, now)
        {
            self.merges.push(merge);
        }
        dropped
    }

    fn begin_merge(&mut self, wal: &Arc<Wal>, now: Instant) -> Option<Merge> {
        let mut free = Vec::from_iter(self.packs.iter_mut().filter(|it| it.absorbed_by.is_none()));
        let sizes = Vec::from_iter(free.iter().map(|pack| PackSize {
            live_bytes: pack.live_bytes,
            is_overdue: pack.rewrite_at.is_some_and(|at| at <= now),
        }));
        let under_way = Vec::from_iter(self.merges.iter().map(|merge| merge.bytes));
        let absorbed = next_merge(wal.cluster.config.packs, &sizes, &under_way);
        if absorbed.is_empty() {
            return None;
        }
        let (number, mut records) = (wal.packs.lock().issue(), Vec::new());
        for place in absorbed {
            free[place].absorbed_by = Some(number);
            records.extend_from_slice(&free[place].records);
        }
        let (bytes, (written, landed)) = (stored_bytes(&records), oneshot::channel());
        let writer = wal.clone();
        wal.tasks.spawn(Runtime::Background, async move {
            pack::lay_out(&writer.cluster, writer.id, &mut records, |(record, _)| record);
            _ = written.send(Pack::write(&writer, number, &records).await);
        });
        Some(Merge { number, bytes, landed })
    }
}
