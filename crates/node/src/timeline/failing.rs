//! The timers that keep coming due, among those that this node's databases have handed out. It is only for operators.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use roost_format::{DatabaseName, Timers};
use roost_protocol::timers::{FAILING_FROM, again_ms};
use serde::{Deserialize, Serialize};

const MOST_DATABASES: usize = 10_000;
/// After it should have come again. By then its database is another node's, or no worker asks for it.
const KEPT_MS: u64 = 600_000;

/// The timer of one database that has been handed out most often.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailingTimer {
    pub db: DatabaseName,
    pub name: Box<str>,
    pub lease: bool,
    pub attempt: u32,
    pub again_ms: u64,
    /// How many of the database's timers are failing.
    pub count: usize,
}

#[derive(Default)]
pub(crate) struct FailingTimers(Mutex<BTreeMap<DatabaseName, FailingTimer>>);

impl FailingTimers {
    pub(super) fn note(&self, db: &DatabaseName, timers: &Timers) {
        let failing = || timers.handouts.iter().filter(|it| it.attempt >= FAILING_FROM);
        let mut all = self.0.lock();
        all.remove(db);
        if let Some(worst) = failing().max_by_key(|it| it.attempt) {
            if all.len() == MOST_DATABASES {
                all.pop_first();
            }
            let (name, lease, attempt) = (worst.name.clone(), !worst.is_of_a_row(), worst.attempt);
            let (db, again_ms, count) = (db.clone(), again_ms(worst), failing().count());
            all.insert(db.clone(), FailingTimer { db, name, lease, attempt, again_ms, count });
        }
    }

    /// How many there are, and the `most` worst.
    pub fn summary(&self, now_ms: u64, most: usize) -> (usize, Vec<FailingTimer>) {
        let mut all = self.0.lock();
        all.retain(|_, it| now_ms < it.again_ms.saturating_add(KEPT_MS));
        let mut worst = Vec::from_iter(all.values());
        worst.sort_by_key(|it| std::cmp::Reverse(it.attempt));
        (worst.iter().map(|it| it.count).sum(), worst.into_iter().take(most).cloned().collect())
    }
}
