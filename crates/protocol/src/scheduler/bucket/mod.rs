//! A node's use of the bucket, which is three resources: writes a second, reads a second, and the
//! link that carries their bytes.
//!
//! A request waits for a token of the [`Rate`] that the [`Budget`] has for its key,
//! and then for room on the [`Link`]. Each has one queue
//! for every [`Priority`], and each queue is a [`FairQueue`].

mod budget;
mod link;
mod rate;

pub use self::budget::Budget;
pub use self::link::{Link, LinkState};
pub use self::rate::{Next, Rate};
use super::{FairQueue, Waiter};

/// What a request is for, most pressing first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// The log, its packs and the lease, and the rest of any work that has had its turn. It never waits.
    Vital,
    /// It waits only for room that other seals hold. It takes no token either: the work is the whole
    /// fleet's, and a sealer that was left in debt would be the last to claim its databases.
    Seal,
    /// A second copy of a slow request. It is sent at once if there is room, or else not at all.
    Hedge,
    /// Taking over a dead node's databases, which no tenant can bring about.
    Failover,
    /// Anything else that a client is waiting for.
    Client,
    /// Beginning a checkpoint, or putting a database to sleep.
    Checkpoint,
    /// Imports, exports, and the reads of merges.
    Upkeep,
    Cleanup,
}

impl Priority {
    const ALL: [Self; 8] = [
        Self::Vital,
        Self::Seal,
        Self::Hedge,
        Self::Failover,
        Self::Client,
        Self::Checkpoint,
        Self::Upkeep,
        Self::Cleanup,
    ];
}

/// The cost of the first in the queue who is still there.
fn first_cost<T: Waiter>(queue: &mut FairQueue<T>) -> Option<u64> {
    while queue.peek()?.1.is_gone() {
        queue.pop();
    }
    queue.peek().map(|(cost, _)| cost)
}
