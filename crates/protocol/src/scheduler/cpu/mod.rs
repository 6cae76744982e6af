//! Sharing a node's CPU, and keeping an overload where it began.
//!
//! An owner runs SQL in slices, which take turns on its request threads ([`CpuQueue`]) or, once they
//! have proved slow, on its offload threads ([`OffloadQueue`]). Those queues stay short, because an
//! account that has to wait in them is held back by the nodes that take its requests ([`Windows`]).

mod offload;
mod places;
mod queue;
mod reruns;
mod sustained;
mod window;

pub use self::offload::{OffloadQueue, SliceId};
pub use self::queue::CpuQueue;
pub use self::reruns::{Attempt, Had, Reruns};
pub use self::sustained::Sustained;
pub use self::window::{Feedback, Lane, Windows};
