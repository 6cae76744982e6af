//! Filling the rest of a young log's ring with [placeholders](crate::cluster::placeholders).
//!
//! Until then the term's record lists those cells as unwritten, so a sealer finds nothing wrong if they are empty.
//! The log uses a cell only once a published record has taken it off that list.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use roost_breaks::broken;
use roost_format::Slot;

use super::Wal;
use crate::cluster::placeholders::{self, FILLED_AHEAD};
use crate::world::Runtime;

const ROUND: Duration = Duration::from_millis(100);
/// While nobody waits for the bucket's writes, the ring gets this part of the node's share.
const OF_SPARE_WRITES: f64 = 0.25;

pub(super) async fn fill_ring(wal: Arc<Wal>) {
    if let Some(first) = wal.log.cells.first_unfilled() {
        join(fill(&wal, first), vouch(&wal, first)).await;
    }
}

async fn fill(wal: &Arc<Wal>, Slot(mut next): Slot) {
    let (ring, writes) = (wal.cluster.config.ring, &wal.cluster.store.writes);
    let end = ring.end(ring.first_slot()).0;
    while next < end {
        let spare = if writes.has_tokens_to_spare() { writes.share() } else { 0.0 };
        let spare = (spare * OF_SPARE_WRITES * ROUND.as_secs_f64()).round() as u64;
        // The faster the log, the further ahead, so that it never waits for a renewal.
        let used = wal.log.next_slot().0 - ring.first_slot().0;
        let until = (next + spare).max(ring.first_slot().0 + 2 * used + FILLED_AHEAD).min(end);
        for slot in (next..until).map(Slot) {
            wal.tasks.spawn(Runtime::Log, fill_cell(wal.clone(), slot));
        }
        next = until;
        wal.tasks.sleep(ROUND).await;
    }
}

async fn fill_cell(wal: Arc<Wal>, slot: Slot) {
    match placeholders::write(&wal.cluster, wal.id, wal.cluster.config.ring.cell(slot)).await {
        Some(version) => wal.log.cells.handle_filled(slot, version),
        None => wal.give_up("a cell of its ring was taken before it was filled"),
    }
}

async fn vouch(wal: &Wal, first: Slot) {
    let mut limit = Some(first);
    while limit.is_some() {
        wal.tasks.sleep(ROUND).await;
        let unfilled = wal.log.cells.first_unfilled();
        if std::mem::replace(&mut limit, unfilled) != unfilled {
            if !broken!(ALogUsesCellsThatNoRecordVouchesFor) {
                wal.lease.hasten(wal.lease.amend(|record| wal.log.cells.announce(record))).await;
            }
            wal.log.stop_before(limit);
        }
    }
}
