//! Leaving the link to a failover that has filled it.
//!
//! The congestion window alone does not do that. It reopens as soon as this node's own transfers are
//! timely, while its peers' claims still wait for the same route. And even a closed window has room for
//! several copies of every commit. In one measured failover, those copies and the pages that were
//! fetched too early took as many bytes as the claims did: see journal/takeover-steps.md.

use std::time::Duration;

use roost_protocol::scheduler::bucket::LinkState;

use super::Store;
use super::queues::Turn;
use crate::runtime::purpose::Purpose;
use crate::world::Instant;

/// How long the link is rationed after it was last seen full.
const RATIONED_FOR: Duration = Duration::from_secs(5);
/// The log's copies in flight meanwhile. It is enough to send again what a stalled segment holds.
const COPY_BYTES: usize = 256 << 10;
/// On a wide link a crowd of claims is through the window in this time.
const ROOM_AWAITED: Duration = Duration::from_millis(400);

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

    /// A [turn](Self::turn) for a write of `bytes`, and true. If the link is too full to give that room
    /// soon, it is for one of `fewer_bytes`.
    pub async fn turn_for_either(
        &self,
        why: Purpose<'_>,
        bytes: u64,
        fewer_bytes: u64,
    ) -> (Turn, bool) {
        let mut turn = self.turn(why, 0).await;
        turn.permit = None;
        if !self.is_rationed() {
            turn.permit = self
                .tasks
                .within(self.link().round_trip + ROOM_AWAITED, self.permit(why, bytes))
                .await;
        }
        let has_room = turn.permit.is_some();
        if !has_room {
            turn.permit = Some(self.permit(why, fewer_bytes).await);
        }
        (turn, has_room)
    }

    /// The [link](Self::link) as the log may use it.
    pub fn link_for_the_log(&self) -> LinkState {
        let link = self.link();
        if self.is_rationed() { LinkState { window_bytes: COPY_BYTES, ..link } } else { link }
    }
}
