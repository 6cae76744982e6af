//! What shows a reply to be fresh: that no other node had served its database before the request arrived.
//!
//! The bucket is the usual witness. A sealed log takes no segment, and no successor serves before the
//! seal. So if a segment that was sent after the request arrived lands, or a [peek](roost_protocol::peeks)
//! shows that it would, the term was unsealed at that arrival, whatever any clock says.

use roost_breaks::broken;
use roost_engine::Owes;
use roost_format::Slot;
use roost_protocol::read_lease::Needed;

use crate::cluster::messages::Call;
use crate::request::ReadMode;
use crate::wal::Wal;

#[derive(Clone, Copy)]
pub(super) struct Freshness {
    pub read_lease: Needed,
    /// A peer must also say that it knows of no seal.
    pub needs_confirmation: bool,
}

impl Freshness {
    /// For a call that has arrived by now.
    pub fn of(wal: &Wal, call: &Call, mode: ReadMode) -> Self {
        if mode.trusts_a_clock() || broken!(StrictReadsTrustTheClock) {
            let needs_confirmation = call.needs_confirmation;
            return Self { read_lease: wal.log.need_read_lease(false), needs_confirmation };
        }
        Self { read_lease: wal.log.need_witness(), needs_confirmation: false }
    }

    /// For a reply that has committed nothing, to a call that needed this when it arrived.
    pub fn for_reply(self, wal: &Wal, call: &Call, mode: ReadMode, owes: Owes) -> Self {
        match (owes, mode) {
            (Owes::Witness, _) if mode.trusts_a_clock() => Self::of(wal, call, ReadMode::Strict),
            (Owes::Nothing, ReadMode::Witnessed) | (Owes::Later, ReadMode::Provisional) => {
                self.without_witness()
            }
            (Owes::Snapshot(_), ReadMode::Witnessed) if broken!(AStepForgetsItsWitness) => {
                self.without_witness()
            }
            (Owes::Snapshot(read_lease), ReadMode::Witnessed) => Self { read_lease, ..self },
            _ => self,
        }
    }

    /// For a reply that needs no segment of its own.
    pub fn without_witness(self) -> Self {
        let read_lease = Needed { landed_to: Slot(0), ..self.read_lease };
        Self { read_lease, needs_confirmation: false }
    }
}
