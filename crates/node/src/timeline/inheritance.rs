//! Which bequests a term may still take with no swap.
//!
//! While an heir lives, only it may swap the records that it was left. So until it does, any copy of such a record is
//! as good as a read of the bucket. After that a copy is out of date, and with no swap to lose, nothing else
//! would show it. Hence **a term takes each bequest at most once,** whether it then swaps the record or not.
//! Whatever it may not take, it can still claim by a swap.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use roost_breaks::broken;
use roost_format::{DatabaseName, DatabaseRecord, TermId};
use rustc_hash::FxHashSet;

use crate::world::Instant;

/// After this the failover is over, and what was taken need not be remembered.
const OPEN_FOR: Duration = Duration::from_secs(60);
/// Beyond this a term takes nothing more.
const MOST_FORGONE: usize = 4096;

#[derive(Default)]
pub(crate) struct Inheritance(Mutex<State>);

#[derive(Default)]
struct State {
    /// For each testator, the serial numbers that have been taken, and since when. `None` once no more may be.
    taken: BTreeMap<TermId, Option<(Instant, FxHashSet<u64>)>>,
    forgone: FxHashSet<DatabaseName>,
}

impl Inheritance {
    /// For a record that this term is heir to, before it serves or swaps it. True if it may do without the swap.
    pub fn take(&self, record: &DatabaseRecord, now: Instant) -> bool {
        let (State { taken, forgone }, Some(testator)) = (&mut *self.0.lock(), record.owner) else {
            return false;
        };
        let of_testator =
            taken.entry(testator).or_insert_with(|| Some((now, FxHashSet::default())));
        let is_first = of_testator.as_mut().is_some_and(|(_, taken)| taken.insert(record.serial));
        (is_first || broken!(ABequestIsTakenTwice))
            && !forgone.contains(&record.name)
            && forgone.len() < MOST_FORGONE
    }

    /// For a name whose record a repair may replace, without knowing that it has an heir.
    pub fn forgo(&self, name: &DatabaseName) {
        let forgone = &mut self.0.lock().forgone;
        if forgone.len() < MOST_FORGONE {
            forgone.insert(name.clone());
        }
    }

    /// Call it now and then.
    pub fn expire(&self, now: Instant) {
        for of_testator in self.0.lock().taken.values_mut() {
            of_testator.take_if(|(since, _)| now - *since >= OPEN_FOR);
        }
    }
}
