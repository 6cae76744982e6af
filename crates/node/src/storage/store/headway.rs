//! How the background requests of an account are getting on, for the transfers that wait for them.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use roost_protocol::scheduler::Account;

use crate::runtime::metrics::{Trip, Verb};
use crate::runtime::purpose::Purpose;
use crate::world::Instant;

#[derive(Clone, Copy, Default)]
pub(crate) struct Headway {
    /// When a request was last answered, or some bytes of a download arrived.
    pub moved_at: Instant,
    /// When one last ended in an error. Running out of time is none.
    pub failed_at: Option<Instant>,
}

/// The accounts and verbs that are watched, each with the count of its watchers.
#[derive(Default)]
pub(crate) struct Headways(Mutex<BTreeMap<Key, (usize, Headway)>>);

/// With true for reads, and false for writes.
type Key = (Account, bool);

pub(crate) struct Watch<'a>(&'a Headways, Key);

impl Headways {
    pub fn watch(&self, account: &Account, verb: Verb) -> Watch<'_> {
        let key = (account.clone(), verb == Verb::Get);
        self.0.lock().entry(key.clone()).or_default().0 += 1;
        Watch(self, key)
    }

    pub(super) fn note(&self, trip: Trip<'_>, change: impl FnOnce(&mut Headway)) {
        if let Trip::For(Purpose::Background(account), verb @ (Verb::Get | Verb::Put)) = trip
            && let Some((_, headway)) = self.0.lock().get_mut(&(account.clone(), verb == Verb::Get))
        {
            change(headway);
        }
    }
}

impl Watch<'_> {
    pub fn get(&self) -> Headway {
        self.0.0.lock()[&self.1].1
    }
}

impl Drop for Watch<'_> {
    fn drop(&mut self) {
        let mut watched = self.0.0.lock();
        let (watchers, _) = watched.get_mut(&self.1).expect("this watcher is counted");
        *watchers -= 1;
        if *watchers == 0 {
            watched.remove(&self.1);
        }
    }
}
