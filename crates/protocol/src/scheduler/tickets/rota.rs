//! Whose ticket is called next: among tenants, and then among the databases of one.
//!
//! Equal shares alone would leave the busiest flows to the end of a backlog, however old their requests
//! were. The oldest first alone would let one flow's backlog delay everyone. So there are three kinds of turn:
//!
//! - Every other is for a *newcomer*, if there is one: a flow that had no tickets, until it has had a burst, as in FQ-CoDel.
//! - Half of the rest are *fair*, by deficit round robin (Shreedhar and Varghese, 1995).
//! - The others are *old*. They go to the flow with the oldest ticket, unless that has lately had its part of all service.
//!   There are none while only a few flows wait, so those share exactly.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::Hash;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::TicketId;
use crate::Instant;
use crate::scheduler::End;
use crate::scheduler::tuning::cpu::{BURST, CROWD, OLDEST_PART, SLICE, TARGET_WAIT};

/// Orders tickets by age.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stamp {
    pub may_retry: bool,
    pub first: Instant,
    pub id: TicketId,
}

/// A flow's tickets.
pub trait Tickets: Default {
    fn oldest(&self) -> Option<Stamp>;
}

impl Tickets for BTreeSet<Stamp> {
    fn oldest(&self) -> Option<Stamp> {
        self.first().copied()
    }
}

impl<K, V> Tickets for Rota<K, V> {
    fn oldest(&self) -> Option<Stamp> {
        self.by_age.first_key_value().map(|(stamp, _)| *stamp)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Turn {
    Newcomer,
    Fair,
    Old,
}

/// Whether a flow has used up its burst, and its number in that list.
type Place = (bool, u64);

pub struct Rota<K, V> {
    /// Those that have tickets or seats.
    flows: FxHashMap<K, Flow<V>>,
    /// Each flow that has tickets is in both of these.
    round: BTreeMap<Place, K>,
    by_age: BTreeMap<Stamp, K>,
    places_given: u64,
    was_for_a_newcomer: bool,
    /// Of the last turn that was not for a newcomer.
    was_old: bool,
    /// All that has been charged. Service is counted in microseconds.
    served: i64,
}

#[derive(Default)]
pub struct Flow<V> {
    pub tickets: V,
    /// Its requests that have been called, and have not begun.
    pub seats: usize,
    listed: Option<(Place, Stamp)>,
    credit: i64,
    /// It has no old turn until so much has been served.
    rests_until: i64,
}

const fn micros(time: Duration) -> i64 {
    time.as_micros() as i64
}

impl<K, V> Default for Rota<K, V> {
    fn default() -> Self {
        let (flows, round, by_age, places_given, was_for_a_newcomer, was_old) = Default::default();
        Self {
            flows,
            round,
            by_age,
            places_given,
            was_for_a_newcomer,
            was_old,
            served: micros(TARGET_WAIT),
        }
    }
}

impl<K: Clone + Eq + Hash, V: Tickets> Rota<K, V> {
    pub fn update<T>(&mut self, key: &K, change: impl FnOnce(&mut Flow<V>) -> T) -> T {
        let flow = self.flows.entry(key.clone()).or_default();
        let output = change(flow);
        match (flow.listed, flow.tickets.oldest()) {
            (None, None) => {}
            (Some((_, before)), Some(oldest)) if before == oldest => {}
            (Some((place, before)), oldest) => {
                let key = self.by_age.remove(&before).expect("it is listed");
                flow.listed = oldest.map(|oldest| (place, oldest));
                match oldest {
                    Some(oldest) => self.by_age.insert(oldest, key),
                    None => self.round.remove(&place),
                };
            }
            (None, Some(oldest)) => {
                self.places_given += 1;
                let place = (false, self.places_given);
                (flow.listed, flow.credit) = (Some((place, oldest)), micros(BURST));
                self.round.insert(place, key.clone());
                self.by_age.insert(oldest, key.clone());
            }
        }
        if flow.listed.is_none() && flow.seats == 0 {
            self.flows.remove(key);
        }
        output
    }

    /// Returns the flow's tickets, if it is known. It remembers about [`TARGET_WAIT`] of service.
    pub fn charge(&mut self, key: &K, time: Duration) -> Option<&mut V> {
        let (cost, memory) = (micros(time.min(TARGET_WAIT)), micros(TARGET_WAIT));
        self.served += cost;
        let flow = self.flows.get_mut(key)?;
        flow.credit = (flow.credit - cost).max(-memory);
        let rested = flow.rests_until.max(self.served - memory);
        flow.rests_until = (rested + OLDEST_PART * cost).min(self.served + OLDEST_PART * memory);
        Some(&mut flow.tickets)
    }

    /// The flows that have tickets, each with its oldest, from the oldest.
    pub fn by_age(&self) -> impl Iterator<Item = (&Stamp, &K)> {
        self.by_age.iter()
    }

    pub fn oldest_that(&self, fits: impl Fn(&Flow<V>) -> bool) -> Option<&K> {
        self.by_age.values().find(|key| fits(&self.flows[key]))
    }

    /// Of the flows that a seat `fits`, the one whose turn it is.
    /// From the back there are no old turns, and the latest newcomer goes first.
    pub fn pick(
        &mut self,
        end: End,
        only_newcomers: bool,
        fits: impl Fn(&Flow<V>) -> bool,
    ) -> Option<(K, Turn)> {
        let mut is_for_a_newcomer = only_newcomers || !self.was_for_a_newcomer;
        loop {
            let first_in = |has_backlog: bool| {
                let list = self.round.range((has_backlog, 0)..=(has_backlog, u64::MAX));
                let mut list = list.filter(|(_, key)| fits(&self.flows[key]));
                if end == End::Back && !has_backlog { list.next_back() } else { list.next() }
            };
            let newcomer = is_for_a_newcomer.then(|| first_in(false)).flatten();
            is_for_a_newcomer = newcomer.is_some();
            if only_newcomers && !is_for_a_newcomer {
                return None;
            }
            if !(is_for_a_newcomer || self.was_old || end == End::Back)
                && self.by_age.len() >= CROWD
                && let Some(key) = self.oldest_that(|it| it.rests_until <= self.served && fits(it))
            {
                let key = key.clone();
                (self.was_for_a_newcomer, self.was_old) = (false, true);
                return Some((key, Turn::Old));
            }
            let (&place, key) = newcomer.or_else(|| first_in(true)).or_else(|| first_in(false))?;
            let flow = self.flows.get_mut(key).expect("it is listed");
            if flow.credit > 0 {
                self.was_for_a_newcomer = is_for_a_newcomer;
                self.was_old &= is_for_a_newcomer;
                return Some((
                    key.clone(),
                    if is_for_a_newcomer { Turn::Newcomer } else { Turn::Fair },
                ));
            }
            self.places_given += 1;
            flow.credit += micros(SLICE);
            flow.listed = flow.listed.map(|(_, oldest)| ((true, self.places_given), oldest));
            let key = self.round.remove(&place).expect("it is listed");
            self.round.insert((true, self.places_given), key);
        }
    }
}
