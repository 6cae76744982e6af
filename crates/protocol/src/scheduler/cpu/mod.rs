//! Sharing a node's CPU, and keeping an overload where it began.
//!
//! An owner runs SQL in slices, which take turns on its request threads ([`CpuQueue`]) or, once they
//! have proved slow, on its offload threads ([`OffloadQueue`]). Those queues stay short, because an
//! account that has to wait in them is held back by the nodes that take its requests, with [tickets](super::tickets).

mod offload;
mod places;
mod queue;
mod reruns;
mod sustained;

pub use self::offload::{OffloadQueue, SliceId};
pub use self::queue::CpuQueue;
pub use self::reruns::{Attempt, Had, Reruns};
pub use self::sustained::Sustained;

/// What a call met at the owner. A door of the last release sizes its windows by this.
#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Feedback {
    /// For all its turns, and at least [`LONGEST_WAIT`](super::tuning::cpu::LONGEST_WAIT) if it was sent back for that.
    pub waited: std::time::Duration,
    /// Its time on the request threads.
    pub used: std::time::Duration,
}
