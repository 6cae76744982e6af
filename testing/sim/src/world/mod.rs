//! What nodes are given in place of the real world.

mod bucket;
mod disk;
mod host;
mod network;

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use parking_lot::Mutex;

pub use self::bucket::{Bucket, BucketFault, BucketRequest, Climate, Refuser, Requests, Verb};
pub use self::disk::{Disk, DiskFault};
pub use self::host::Host;
pub use self::host::WALL_CLOCK_S;
pub(crate) use self::host::{CLOCK_SKEWED, CLOCK_STOPPED, clock_stopped_on};
pub use self::network::{Cut, Dropped, Network};
use crate::Sim;

/// A place where one node after another runs. Its name is also the node's name and address.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Machine(pub usize);

impl Machine {
    pub fn at(address: &str) -> Self {
        Self(address[1..].parse().expect("every address is a machine's name"))
    }
}

impl fmt::Debug for Machine {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "n{}", self.0)
    }
}

/// A fault lasts until this is dropped. So to heal the world is to kill whoever holds them.
#[must_use]
pub struct InForce(Option<Box<dyn FnOnce() + Send + Sync>>);

impl InForce {
    pub(crate) fn until(undo: impl FnOnce() + Send + Sync + 'static) -> Self {
        Self(Some(Box::new(undo)))
    }
}

impl Drop for InForce {
    fn drop(&mut self) {
        if let Some(undo) = self.0.take() {
            undo();
        }
    }
}

/// The faults of one kind that are in force. They may overlap.
struct Faults<T>(Arc<Mutex<BTreeMap<u64, T>>>);

impl<T> Default for Faults<T> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<T> Clone for Faults<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T: Send + 'static> Faults<T> {
    fn add(&self, sim: &Sim, fault: T) -> InForce {
        let (faults, id) = (self.0.clone(), sim.new_id());
        faults.lock().insert(id, fault);
        InForce::until(move || drop(faults.lock().remove(&id)))
    }

    fn find<U>(&self, matches: impl FnMut(&T) -> Option<U>) -> Option<U> {
        self.0.lock().values().find_map(matches)
    }
}
