//! Finding the newest segment of a peer's log. Keys say nothing of that, so labels are read.
//!
//! A look may miss the newest, which only costs time. What it does find was in the bucket when it says.

use std::ops::Range;

use futures::future::join_all;
use roost_format::bundle::Label;
use roost_format::{Slot, TermRecord};
use roost_protocol::log::WINDOW;
use roost_protocol::suspicion::Sighting;

use crate::node::Shared;
use crate::store::Purpose;

/// `known` is a segment that was seen before.
pub(super) async fn look(node: &Shared, record: &TermRecord, known: Option<Slot>) -> Sighting {
    let reported = || node.roster.peer(record.member.term).map(|peer| *peer.landed_to.lock());
    let first = known.map_or(reported().unwrap_or(record.floor).0.saturating_sub(1), |slot| slot.0);
    let near = first..first + WINDOW + 1;
    // The log may have gone far since, and every cell tells roughly where it is.
    let far = (near.end + WINDOW..first + record.ring.cells()).step_by(WINDOW as usize);
    let found = newest_among(node, record, near.clone().chain(far)).await;
    match found.newest {
        Some(Slot(newest)) if !(first..near.end - 1).contains(&newest) => {
            let further = newest_among(node, record, window_after(newest)).await;
            if further.newest > found.newest { further } else { found }
        }
        _ => found,
    }
}

fn window_after(slot: u64) -> Range<u64> {
    slot + 1..slot + 1 + WINDOW
}

async fn newest_among(
    node: &Shared,
    record: &TermRecord,
    slots: impl Iterator<Item = u64>,
) -> Sighting {
    let segment_at = async |slot: Slot| {
        let head = node.store.get(Purpose::Seal, &record.key_of(slot), Some(0..Label::BYTES)).await;
        let newest = match head.map(|head| Label::of(&head.bytes)) {
            Some(Ok(Label::Segment(term, held)))
                if term == record.member.term
                    && record.ring.cell(held) == record.ring.cell(slot) =>
            {
                Some(held)
            }
            _ => None,
        };
        Sighting { newest, at: node.tasks.now() }
    };
    let reads: Vec<_> = slots.map(Slot).map(&segment_at).collect();
    let sightings = join_all(reads).await.into_iter();
    sightings.max_by_key(|sighting| sighting.newest).expect("a window has slots")
}
