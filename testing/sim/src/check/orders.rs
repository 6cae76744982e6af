//! Deletions, imports, forks and exports, among reads and writes, must each take effect at one
//! moment between their start and their end. Few run side by side, so every order can be tried.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

/// A database's items in order, or `None` if there is no such database.
pub type Items = Option<Vec<u64>>;

/// What a client was told has happened. The first number is that of a database.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// With all the items afterwards.
    Appended(usize, Vec<u64>),
    /// A write whose reply a deletion took. It may have failed.
    Erased(usize, u64),
    /// With whether there was anything to delete.
    Deleted(usize, bool),
    Imported(usize, Vec<u64>),
    /// The two moments of a fork.
    Copied(usize),
    Pasted(usize),
    Seen(usize, Items),
    Found(usize),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    databases: [Items; 2],
    copy: Items,
    /// A reply has been erased, by a deletion that has yet to come.
    awaits_deletion: [bool; 2],
}

/// The states that the two databases may be in.
pub struct Orders(BTreeSet<State>);

impl Default for Orders {
    fn default() -> Self {
        Self([State::default()].into())
    }
}

impl Orders {
    /// Takes in events that all began after the earlier ones had ended.
    pub fn explain(&mut self, events: &[(Range<Duration>, Event)]) -> super::Finding {
        let mut fronts: BTreeSet<_> = self.0.iter().map(|state| (0u32, state.clone())).collect();
        for _ in events {
            let mut next = BTreeSet::new();
            for (done, state) in &fronts {
                let left = || events.iter().enumerate().filter(|(n, _)| done & 1 << n == 0);
                let first_end = left().map(|(_, (time, _))| time.end).min();
                for (n, (_, event)) in left().filter(|(_, (time, _))| Some(time.start) <= first_end)
                {
                    next.extend(state.after(event).into_iter().map(|state| (done | 1 << n, state)));
                }
            }
            fronts = next;
        }
        let ends = fronts.into_iter().map(|(_, state)| state);
        let before = std::mem::replace(
            &mut self.0,
            ends.filter(|s| s.awaits_deletion == [false; 2]).collect(),
        );
        super::require(!self.0.is_empty(), || format!("after {before:?} came {events:?}"))
    }
}

impl State {
    fn after(&self, event: &Event) -> Vec<Self> {
        let mut next = self.clone();
        let is_possible = match event {
            Event::Appended(at, items) => {
                let before = next.databases[*at].replace(items.clone()).unwrap_or_default();
                items.split_last().is_some_and(|(_, earlier)| *earlier == before)
            }
            Event::Erased(at, id) => {
                next.awaits_deletion[*at] = true;
                let failed = next.clone();
                next.databases[*at].get_or_insert_default().push(*id);
                return vec![next, failed];
            }
            Event::Deleted(at, existed) => {
                next.awaits_deletion[*at] = false;
                next.databases[*at].take().is_some() == *existed
            }
            Event::Imported(at, items) => {
                next.databases[*at] = Some(items.clone());
                true
            }
            Event::Copied(at) => {
                next.copy = self.databases[*at].clone();
                next.copy.is_some()
            }
            Event::Pasted(at) => {
                next.databases[*at] = next.copy.take();
                self.copy.is_some() && self.databases[*at].is_none()
            }
            Event::Seen(at, items) => self.databases[*at] == *items,
            Event::Found(at) => self.databases[*at].is_some(),
        };
        Vec::from_iter(is_possible.then_some(next))
    }
}
