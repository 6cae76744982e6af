//! The changes to a database's [pins for forks](roost_format::Forks) that wait for its next checkpoint.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use roost_breaks::broken;
use roost_format::{DatabaseRecord, ForkId};

pub(crate) enum PinChange {
    Add(ForkId),
    Drop(Vec<ForkId>),
}

impl PinChange {
    /// Whether `record` has it, and for a new pin with all of the layers that it has now.
    pub fn is_in(&self, record: &DatabaseRecord) -> bool {
        match self {
            Self::Add(_) if broken!(AForkHasNoPin) => true,
            Self::Add(fork) => record.forks().pins_all(fork, &record.layers),
            Self::Drop(forks) => !forks.iter().any(|fork| record.forks().has_pin(fork)),
        }
    }
}

/// The changes that are waited for. Any checkpoint makes them all, so forks that come together share one swap.
#[derive(Default)]
pub(crate) struct WantedPins(Mutex<Vec<Weak<PinChange>>>);

impl WantedPins {
    /// It is wanted for as long as the result is held.
    pub fn add(&self, change: PinChange) -> Arc<PinChange> {
        let (change, mut wanted) = (Arc::new(change), self.0.lock());
        wanted.retain(|it| it.strong_count() > 0);
        wanted.push(Arc::downgrade(&change));
        change
    }

    pub(super) fn is_a_fork_waiting(&self) -> bool {
        self.0.lock().iter().filter_map(Weak::upgrade).any(|it| matches!(*it, PinChange::Add(_)))
    }

    /// For a checkpoint's record, once its layers are final.
    pub(super) fn apply_to(&self, record: &mut DatabaseRecord) {
        let life = &mut record.life;
        for change in self.0.lock().iter().filter_map(Weak::upgrade) {
            match &*change {
                PinChange::Add(fork) => life.forks.pin(fork, &record.layers),
                PinChange::Drop(forks) => forks.iter().for_each(|fork| life.forks.unpin(fork)),
            }
        }
    }
}
