//! Turns at a kind of transfer, of which one database gets only some.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use roost_format::DatabaseName;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

pub(super) struct Turns {
    all: Arc<Semaphore>,
    per_database: usize,
    by_name: Mutex<BTreeMap<DatabaseName, Weak<Semaphore>>>,
}

/// Given back when dropped.
pub(super) struct Turn {
    _permits: [OwnedSemaphorePermit; 2],
}

impl Turns {
    pub fn new(per_node: usize, per_database: usize) -> Self {
        Self { all: Arc::new(Semaphore::new(per_node)), per_database, by_name: Mutex::default() }
    }

    /// The database's comes first, so that those who wait for it are not in the node's line.
    pub async fn take(&self, name: &DatabaseName) -> Turn {
        let own = self.of(name).acquire_owned().await;
        let nodes = self.all.clone().acquire_owned().await;
        Turn { _permits: [own, nodes].map(|permit| permit.expect("it is never closed")) }
    }

    fn of(&self, name: &DatabaseName) -> Arc<Semaphore> {
        let mut by_name = self.by_name.lock();
        by_name.get(name).and_then(Weak::upgrade).unwrap_or_else(|| {
            by_name.retain(|_, turns| turns.strong_count() > 0);
            let turns = Arc::new(Semaphore::new(self.per_database));
            by_name.insert(name.clone(), Arc::downgrade(&turns));
            turns
        })
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_database_that_has_all_its_turns_leaves_some_for_its_neighbours() {
        let turns = Turns::new(3, 2);
        let take = |name: &str| turns.take(&name.parse().unwrap()).now_or_never();
        let held = [take("greedy"), take("greedy"), take("greedy"), take("other"), take("last")];
        assert_eq!(held.each_ref().map(Option::is_some), [true, true, false, true, false]);
    }
}
