//! Leaving the link to a failover that has filled it.
//!
//! The congestion window alone does not do that. It reopens as soon as this node's own transfers are
//! timely, while its peers' claims still wait for the same route. And even a closed window has room for
//! several copies of every commit. In one measured failover, those copies and the pages that were
//! fetched too early took as many bytes as the claims did: see journal/takeover-steps.md.

use std::time::Duration;

use roost_protocol::scheduler::bucket::LinkState;

use super::Store;
use crate::world::Instant;

/// How long the link is rationed after it was last seen full.
const RATIONED_FOR: Duration = Duration::from_secs(5);
/// The log's copies in flight meanwhile. It is enough to send again what a stalled segment holds.
const COPY_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(super) struct Rationing {
    /// The wakes under way whose databases' owners have died.
    claims: usize,
    until: Instant,
}

/// Counts as one such wake until it is dropped.
pub(crate) struct Claiming<'a>(&'a Store);

impl Drop for Claiming<'_> {
    fn drop(&mut self) {
        self.0.rationing.lock().claims -= 1;
    }
}

impl Store {
    pub fn begin_claim_from_the_dead(&self) -> Claiming<'_> {
        self.rationing.lock().claims += 1;
        Claiming(self)
    }

    /// Whether the link has lately been full while a failover's claims were under way.
    pub fn is_rationed(&self) -> bool {
        let (now, mut rationing) = (self.tasks.now(), self.rationing.lock());
        if rationing.claims > 0 && self.is_congested() {
            rationing.until = now + RATIONED_FOR;
        }
        now < rationing.until
    }

    /// The [link](Self::link) as the log may use it.
    pub fn link_for_the_log(&self) -> LinkState {
        let link = self.link();
        if self.is_rationed() { LinkState { window_bytes: COPY_BYTES, ..link } } else { link }
    }
}
