//! What can be done for a seal while its term is still open.
//!
//! A watcher that is waiting out a silence writes only a pack that no record names, so a peer that turns
//! out to be well loses nothing by it.

use std::sync::Arc;

use futures::future::join;
use parking_lot::Mutex;
use roost_format::{Slot, TermId, TermRecord};
use roost_protocol::log::WINDOW;
use roost_protocol::seal::Tail;
use roost_protocol::suspicion::Sighting;

use super::Failover;
use super::last_pack::Draft;
use crate::cluster::messages::Message;
use crate::cluster::news::tell_all;
use crate::database::succession;
use crate::wal::taker::EarlyReads;
use crate::wal::{Wal, look};

/// A log that has gained more than this between two looks was not just landing its last writes.
const LAST_WRITES: u64 = 6;

/// What a rehearsal has begun. It is given up when the last copy of this is dropped.
#[derive(Clone, Default)]
pub(crate) struct Rehearsed {
    pub(super) segments: EarlyReads,
    pub(super) draft: Arc<Mutex<Option<Draft>>>,
}

/// For a peer that a whole probe has failed to reach. Its `first` segment was seen as the probe became late.
///
/// A last write may have landed since. If only the look that was to convict found that, the whole silence
/// would have to be waited out again.
pub(super) async fn rehearse(
    failover: &Arc<Failover>,
    term: TermId,
    first: Slot,
    rehearsed: &Rehearsed,
    saw_a_later: impl FnOnce(Sighting),
) {
    let Failover { cluster, service, .. } = &**failover;
    let Some(known) = cluster.roster.record(term) else { return };
    let last_writes = first.next().0..=first.0.saturating_add(LAST_WRITES + 1);
    let sight = look::newest_among(cluster, &known, last_writes);
    let (sighting, Some((record, _))) = join(sight, cluster.read_term(term)).await else { return };
    let newest = sighting.newest.map_or(first, |it| it.max(first));
    if newest.0 - first.0 >= LAST_WRITES {
        return;
    }
    if newest > first {
        saw_a_later(sighting);
    }
    rehearsed.segments.begin(cluster, &record, newest.next());
    let warn_successors = async {
        if !record.packs.is_empty() {
            tell_all(cluster, Message::Ending { term, packs: record.packs.clone() }, None);
            succession::handle_ending(service, term, record.packs.clone(), false).await;
        }
    };
    join(warn_successors, draft_last_pack(failover, &record, rehearsed)).await;
}

async fn draft_last_pack(failover: &Arc<Failover>, record: &TermRecord, rehearsed: &Rehearsed) {
    let records = rehearsed.segments.records(record).await;
    // On a full link a false alarm would cost the suspect the bytes that it needs to clear itself.
    if !records.is_empty() && !failover.store.is_congested() {
        *rehearsed.draft.lock() = Some(Draft::begin(failover, record.member.term, records));
    }
}

/// For a holder that drains, has frozen its record, and has only to wait for its last segments to land.
/// It seals the slots after those, and drafts its last pack, in the same round trip.
pub(super) fn seal_ahead(failover: &Arc<Failover>, wal: &Wal, rehearsed: &Rehearsed) {
    let (record, records) = (wal.lease.published().0, wal.log.hush());
    let (look, remembered) = wal.log.recall(record.watermark);
    for (&slot, when) in look.free.range(remembered.in_flight.end..).take(WINDOW as usize) {
        rehearsed.segments.seal(&failover.cluster, &record, slot, when.clone());
    }
    let mut tail = Tail::new(wal.id, record.ring, record.watermark, None);
    tail.handle_remembered(Vec::new(), records);
    *rehearsed.draft.lock() =
        Some(Draft::begin(failover, wal.id, tail.records().cloned().collect()));
}
