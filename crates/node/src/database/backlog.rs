//! The order of the requests that have waited for a wake together.
//!
//! An interactive transaction keeps the writer's turn for seconds if its client has gone, or its next step goes to a
//! frozen node. Both are likeliest after a failover, when the other writers have already waited long. So the
//! writes that need only one request go first, as they do after any long holder of the turn.

use std::time::Duration;

use roost_engine::Request;
use tokio::sync::{RwLock, RwLockReadGuard};

use crate::runtime::tasks::Tasks;
use crate::world::Instant;

/// For the others that waited to hear that the wake has ended.
const NEWS_OF_THE_WAKE: Duration = Duration::from_millis(1);
/// Slow writes hold a transaction back for no longer than this.
const LONGEST_ROUND: Duration = Duration::from_secs(1);

pub(super) struct Backlog {
    opened: Instant,
    /// Shared among the writes that go first.
    round: RwLock<()>,
}

impl Backlog {
    pub fn new(opened: Instant) -> Self {
        Self { opened, round: RwLock::default() }
    }

    /// Returns when the request may go on. It must keep the result until it has run.
    pub async fn join(
        &self,
        tasks: &Tasks,
        request: &Request,
        arrived: Instant,
    ) -> Option<RwLockReadGuard<'_, ()>> {
        if arrived >= self.opened + LONGEST_ROUND {
            return None;
        }
        let has_waited = arrived < self.opened;
        if !request.looks_like_a_begin() {
            return self
                .round
                .try_read()
                .ok()
                .filter(|_| has_waited && !request.looks_like_a_read());
        }
        let outlast_the_round = async {
            if has_waited {
                tasks.sleep(NEWS_OF_THE_WAKE).await;
            }
            drop(self.round.write().await);
        };
        Box::pin(tasks.within(LONGEST_ROUND, outlast_the_round)).await;
        None
    }
}
