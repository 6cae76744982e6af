//! Finding the newest segment of a peer's log. Keys say nothing of that, so labels are read.
//!
//! A look may miss the newest, which only costs time: a seal finds the end of the log for itself.
//! What it does find was in the bucket when it says.

use std::collections::BTreeMap;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use roost_format::bundle::{Label, is_empty_segment};
use roost_format::{Slot, TermRecord};
use roost_protocol::log::WINDOW;
use roost_protocol::suspicion::Sighting;

use super::{Look, is_free};
use crate::cluster::Cluster;
use crate::runtime::purpose::Purpose;
use crate::world::Condition;

/// `known` is a segment that was seen before.
pub(crate) async fn look(cluster: &Cluster, record: &TermRecord, known: Option<Slot>) -> Look {
    let reported = || *cluster.roster.peer(record.member.term)?.landed_to.lock();
    let near = known.or_else(|| reported().map(last_before));
    let mut look = Look::begin(cluster);
    if let Some(Slot(first)) = near {
        look.read(cluster, record, first..=first + WINDOW, |_| false).await;
        if look.sighting.newest < Some(Slot(first + WINDOW)) {
            return look;
        }
    }
    // The log may be anywhere, and every cell tells roughly where.
    let watermark = record.watermark.0;
    let samples = (watermark..watermark + record.ring.cells()).step_by(WINDOW as usize);
    look.read(cluster, record, samples, Look::has_found_the_end).await;
    let next = look.sighting.newest.map_or(watermark, |newest| newest.next().0);
    look.read(cluster, record, next..next + WINDOW, |_| false).await;
    look
}

/// A look at only these slots' cells.
pub(crate) async fn newest_among(
    cluster: &Cluster,
    record: &TermRecord,
    slots: impl Iterator<Item = u64>,
) -> Sighting {
    let mut look = Look::begin(cluster);
    look.read(cluster, record, slots, |_| false).await;
    look.sighting
}

/// `landed_to` is a peer's word, and a whole window must fit after the result.
fn last_before(landed_to: Slot) -> Slot {
    Slot(landed_to.0.saturating_sub(1).min(u64::MAX - WINDOW))
}

impl Look {
    fn begin(cluster: &Cluster) -> Self {
        Self { sighting: Sighting { newest: None, at: cluster.tasks.now() }, free: BTreeMap::new() }
    }

    /// Two samples side by side tell that, so the slowest of the others need not be waited for.
    fn has_found_the_end(&self) -> bool {
        self.sighting.newest.is_some_and(|Slot(used)| self.free.contains_key(&Slot(used + WINDOW)))
    }

    async fn read(
        &mut self,
        cluster: &Cluster,
        record: &TermRecord,
        slots: impl Iterator<Item = u64>,
        is_enough: fn(&Self) -> bool,
    ) {
        let (term, ring) = (record.member.term, record.ring);
        let head_of = async |slot: Slot| {
            let key = record.key_of(slot);
            let head = cluster.store.get(Purpose::Seal, &key, Some(0..Label::BYTES)).await;
            (slot, head, cluster.tasks.now())
        };
        let mut reads: FuturesUnordered<_> = slots.map(Slot).map(&head_of).collect();
        while !is_enough(self)
            && let Some((slot, head, at)) = reads.next().await
        {
            let newest = match head.as_ref().map(|head| Label::of(&head.bytes)) {
                Some(Ok(Label::Segment(its_term, held)))
                    if its_term == term
                        && ring.cell(held) == ring.cell(slot)
                        && !head.as_ref().is_some_and(|it| is_empty_segment(&it.bytes)) =>
                {
                    Some(held)
                }
                _ => None,
            };
            if newest > self.sighting.newest || self.sighting.newest.is_none() {
                self.sighting = Sighting { newest, at };
            }
            if is_free(term, slot, head.as_ref()) {
                self.free.insert(slot, Condition::of(head));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_window_fits_after_whatever_slot_a_peer_reports() {
        assert_eq!([0, 7].map(Slot).map(last_before), [0, 6].map(Slot));
        assert!(last_before(Slot(u64::MAX)).0.checked_add(WINDOW).is_some());
    }
}
