//! What a term knows of the objects in its ring, which it needs to take their places.

use parking_lot::Mutex;
use roost_format::bundle::{Label, Segment};
use roost_format::{Ring, Slot, TermId, keys};

use crate::store::{Store, Written};
use crate::world::Condition;

pub(super) struct Cells {
    term: TermId,
    ring: Ring,
    /// What each cell was last known to hold, and the slot whose write found that out.
    known: Mutex<Vec<(Slot, Condition)>>,
}

pub(super) enum Fate {
    Landed,
    /// Refused, or in doubt. Later segments make up for it.
    Failed,
    Sealed,
}

impl Cells {
    pub fn new(term: TermId, ring: Ring) -> Self {
        let known = vec![(Slot(0), Condition::Absent); ring.cells() as usize];
        Self { term, ring, known: Mutex::new(known) }
    }

    /// One attempt. It replaces only a segment of an earlier round, so it can undo neither a seal
    /// nor a later segment, however late it lands.
    pub async fn write(&self, store: &Store, segment: Segment) -> Fate {
        let (slot, cell) = (segment.slot, self.ring.cell(segment.slot));
        let (learnt_by, when) = self.known.lock()[usize::from(cell.0)].clone();
        if learnt_by > slot {
            return Fate::Failed;
        }
        let key = keys::cell(self.term, cell);
        let (fate, now_holds) =
            match store.write_segment(&key, segment.encode(self.term), when).await {
                None => return Fate::Failed,
                Some(Written::Won(version)) => (Fate::Landed, Condition::Matches(version)),
                Some(Written::Lost(None)) => (Fate::Failed, Condition::Absent),
                Some(Written::Lost(Some(found))) => match Label::of(&found.bytes) {
                    // An earlier round's write had been left in doubt, and did land.
                    Ok(label) if label.gives_way_to(self.term, slot) => {
                        (Fate::Failed, Condition::Matches(found.version))
                    }
                    // This write took so long that the ring has come round.
                    Ok(Label::Segment(term, _)) if term == self.term => return Fate::Failed,
                    _ => return Fate::Sealed,
                },
            };
        let known = &mut self.known.lock()[usize::from(cell.0)];
        if known.0 <= slot {
            *known = (slot, now_holds);
        }
        fate
    }
}
