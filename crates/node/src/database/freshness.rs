//! What shows a reply to be fresh: that no other node had served its database before the request arrived.
//!
//! The bucket is the usual witness. A sealed log takes no segment, and no successor serves before the
//! seal. So if a segment lands that was sent after the request arrived, the term was unsealed at that
//! arrival, whatever any clock says. Reads add no segment to a busy log, and keep a quiet one to the
//! same pace, so they cannot pass the node's share of the bucket's writes.

use roost_breaks::broken;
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
        if mode == ReadMode::Quick || broken!(StrictReadsTrustTheClock) {
            let needs_confirmation = call.needs_confirmation;
            return Self { read_lease: wal.log.need_read_lease(false), needs_confirmation };
        }
        Self { read_lease: wal.log.need_witness(), needs_confirmation: false }
    }

    /// For a reply that needs no segment of its own.
    pub fn without_witness(self) -> Self {
        let read_lease = Needed { landed_to: Slot(0), ..self.read_lease };
        Self { read_lease, needs_confirmation: false }
    }
}
