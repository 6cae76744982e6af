//! A node's budget of writes or of reads, with a [`Rate`] of its own for each range of keys that the
//! bucket throttles.
//!
//! A store limits each contiguous range of keys apart, and does not say where the ranges begin. A node
//! makes too few requests to find a limit for every small part of the keys. So it infers the ranges: the
//! [`Place`]s that have lately had a 503 form one *throttled range*, with all that lies between them.
//! That is split wherever too many requests have passed in between for it to be luck.
//!
//! A bucket with a single limit thus soon has a single range, whose queues put claims before clean-up as
//! if there were no ranges. All other keys keep the node's share of the stated limit, less what the
//! throttled ranges get. journal/ranges-of-keys.md has the options and the figures.

use std::collections::BTreeMap;
use std::ops::Bound::{self, Excluded, Included};
use std::ops::RangeInclusive;

use roost_format::keys::Place;

use super::{Next, Priority, Rate};
use crate::Instant;
use crate::scheduler::tuning::bucket::{
    ANSWERS_FADE_OVER, RANGE_REMEMBERED, REGROUP_EVERY, SPLIT_BY_LUCK,
};
use crate::scheduler::{Account, Waiter};

pub struct Budget<T> {
    /// For the keys in no throttled range. No 503 lowers it.
    elsewhere: Rate<Placed<T>>,
    /// In order of their places.
    throttled: Vec<ThrottledRange<T>>,
    /// It is empty while no range is throttled.
    answers: BTreeMap<Place, Answers>,
    regrouped: Instant,
    arrivals: u64,
    /// Where this node's last segment or peek went.
    log: Place,
}

struct ThrottledRange<T> {
    places: RangeInclusive<Place>,
    rate: Rate<Placed<T>>,
}

/// The counts fade over [`ANSWERS_FADE_OVER`].
#[derive(Default)]
struct Answers {
    all: f64,
    refusals: f64,
    last_refusal: Option<Instant>,
}

struct Placed<T> {
    place: Place,
    arrival: u64,
    waiter: T,
}

impl<T: Waiter> Waiter for Placed<T> {
    fn is_gone(&self) -> bool {
        self.waiter.is_gone()
    }
}

/// Each method does for the rate of `place`, or for all rates, what [`Rate`]'s of the same name does.
impl<T: Waiter> Budget<T> {
    pub fn of_reads(fleet_per_s: f64, now: Instant) -> Self {
        Self::new(Rate::new(fleet_per_s, now), now)
    }

    pub fn of_writes(fleet_per_s: f64, now: Instant) -> Self {
        Self::new(Rate::of_writes(fleet_per_s, now), now)
    }

    fn new(elsewhere: Rate<Placed<T>>, now: Instant) -> Self {
        let (throttled, answers, log) = Default::default();
        Self { elsewhere, throttled, answers, regrouped: now, arrivals: 0, log }
    }

    pub fn set_nodes(&mut self, nodes: usize) {
        self.rates_mut().for_each(|rate| rate.set_nodes(nodes));
    }

    /// What this node can count on for any key.
    pub fn share(&self) -> f64 {
        self.rates().map(Rate::share).fold(f64::INFINITY, f64::min)
    }

    pub fn try_take(&mut self, place: Place, priority: Priority, cost: u64, now: Instant) -> bool {
        let may_go = self.rate_at(place).try_take(priority, cost, now);
        if may_go {
            self.count_in_total(place, priority, cost, now);
        }
        may_go
    }

    pub fn take_on_credit(&mut self, place: Place, priority: Priority, cost: u64, now: Instant) {
        self.rate_at(place).take_on_credit(priority, cost, now);
        self.count_in_total(place, priority, cost, now);
    }

    pub fn take_for_log(&mut self, place: Place, now: Instant) {
        self.log = place;
        self.paying_for(place).for_each(|rate| rate.take_for_log(now));
    }

    pub fn give_back(&mut self, place: Place, cost: u64) {
        self.paying_for(place).for_each(|rate| rate.give_back(cost));
    }

    pub fn discount(&mut self, place: Place, cost: u64) {
        self.paying_for(place).for_each(|rate| rate.discount(cost));
    }

    pub fn push(&mut self, place: Place, priority: Priority, payer: &Account, cost: u64, it: T) {
        self.arrivals += 1;
        let placed = Placed { place, arrival: self.arrivals, waiter: it };
        self.rate_at(place).push(priority, payer, cost, placed);
    }

    pub fn charge(&mut self, account: &Account, cost: u64) {
        self.rates_mut().for_each(|rate| rate.charge(account, cost));
    }

    pub fn poll(&mut self, now: Instant) -> Next<T> {
        let mut soonest = None;
        for index in 0..=self.throttled.len() {
            let rate = self.throttled.get_mut(index).map_or(&mut self.elsewhere, |it| &mut it.rate);
            match rate.poll(now) {
                Next::Go((cost, Placed { place, waiter, .. })) => {
                    self.count_in_total(place, Priority::Vital, cost, now);
                    return Next::Go(waiter);
                }
                Next::Wait(wait) => soonest = Some(wait.min(soonest.unwrap_or(wait))),
                Next::Idle => {}
            }
        }
        soonest.map_or(Next::Idle, Next::Wait)
    }

    /// For a request that the bucket has let through.
    pub fn handle_answered(&mut self, place: Place, now: Instant) {
        if !self.throttled.is_empty() {
            self.answers.entry(place).or_default().all += 1.0;
            if now - self.regrouped >= REGROUP_EVERY {
                self.regroup(now);
            }
        }
    }

    pub fn handle_throttled(&mut self, place: Place, now: Instant) {
        let answers = self.answers.entry(place).or_default();
        (answers.all, answers.refusals) = (answers.all + 1.0, answers.refusals + 1.0);
        answers.last_refusal = Some(now);
        if !self.is_in_a_range(place) || now - self.regrouped >= REGROUP_EVERY {
            self.regroup(now);
        }
        self.rate_at(place).handle_throttled(now);
        self.elsewhere.handle_throttled_elsewhere(now);
    }

    /// Whether any range is.
    pub fn is_throttled(&mut self, now: Instant) -> bool {
        self.rates_mut().any(|rate| rate.is_throttled(now))
    }

    pub fn has_tokens_to_spare(&mut self, now: Instant) -> bool {
        self.rates_mut().all(|rate| rate.has_tokens_to_spare(now))
    }

    /// The log gives way only to those who wait for the same range as it does.
    pub fn segment_gap(&mut self, now: Instant) -> std::time::Duration {
        self.rate_at(self.log).segment_gap(now)
    }

    pub fn peek_gap(&mut self, now: Instant) -> Option<std::time::Duration> {
        let mut gaps = self.paying_for(self.log).map(|rate| rate.peek_gap(now));
        gaps.try_fold(std::time::Duration::ZERO, |longest, gap| Some(longest.max(gap?)))
    }

    pub fn are_peeks_short(&self) -> bool {
        self.rates().any(Rate::are_peeks_short)
    }

    pub fn clients_waiting(&self) -> usize {
        self.rates().map(Rate::clients_waiting).sum()
    }

    pub fn is_waiting(&self, priority: Priority, account: &Account) -> bool {
        self.rates().any(|rate| rate.is_waiting(priority, account))
    }

    fn rates(&self) -> impl Iterator<Item = &Rate<Placed<T>>> {
        self.throttled.iter().map(|range| &range.rate).chain([&self.elsewhere])
    }

    fn rates_mut(&mut self) -> impl Iterator<Item = &mut Rate<Placed<T>>> {
        self.throttled.iter_mut().map(|range| &mut range.rate).chain([&mut self.elsewhere])
    }

    /// The rate that a request waits for, and then the total if that is another.
    fn paying_for(&mut self, place: Place) -> impl Iterator<Item = &mut Rate<Placed<T>>> {
        let range = self.throttled.iter_mut().find(|range| range.places.contains(&place));
        range.map(|range| &mut range.rate).into_iter().chain([&mut self.elsewhere])
    }

    fn rate_at(&mut self, place: Place) -> &mut Rate<Placed<T>> {
        self.paying_for(place).next().expect("the total pays for every place")
    }

    fn is_in_a_range(&self, place: Place) -> bool {
        self.throttled.iter().any(|range| range.places.contains(&place))
    }

    /// The stated limit is for all ranges together.
    fn count_in_total(&mut self, place: Place, priority: Priority, cost: u64, now: Instant) {
        if self.is_in_a_range(place) && priority != Priority::Seal {
            self.elsewhere.take_on_credit(Priority::Vital, cost, now);
        }
    }

    /// Infers the ranges anew. If they have changed, each waiter moves to the queue of its own.
    fn regroup(&mut self, now: Instant) {
        let fade = (-(now - self.regrouped).div_duration_f64(ANSWERS_FADE_OVER)).exp();
        let fade = if self.throttled.is_empty() { 1.0 } else { fade };
        self.regrouped = now;
        for answers in self.answers.values_mut() {
            (answers.all, answers.refusals) = (answers.all * fade, answers.refusals * fade);
            answers.last_refusal.take_if(|at| now - *at >= RANGE_REMEMBERED);
        }
        let inferred = self.infer_ranges();
        if inferred.iter().eq(self.throttled.iter().map(|range| &range.places)) {
            return;
        }
        let mut waiters = Vec::from_iter(self.rates_mut().flat_map(Rate::take_waiters));
        // Queue by queue they would be in order of place, and would burst on one of the store's ranges at a time.
        waiters.sort_by_key(|(.., waiter)| waiter.arrival);
        let with_rate = |places| ThrottledRange { rate: self.inherited_rate(&places), places };
        self.throttled = inferred.into_iter().map(with_rate).collect();
        for (priority, account, cost, waiter) in waiters {
            self.rate_at(waiter.place).push(priority, &account, cost, waiter);
        }
        if self.throttled.is_empty() {
            self.answers.clear();
        }
    }

    fn infer_ranges(&self) -> Vec<RangeInclusive<Place>> {
        let all: f64 = self.answers.values().map(|answers| answers.all).sum();
        let refusals: f64 = self.answers.values().map(|answers| answers.refusals).sum();
        // Whether, under one limit, every refusal might have missed the requests to these places.
        let may_be_luck = |places: (Bound<Place>, Bound<Place>)| {
            let passed: f64 = self.answers.range(places).map(|(_, answers)| answers.all).sum();
            (1.0 - passed / all).powf(refusals) >= SPLIT_BY_LUCK
        };
        // What has been split stays so when the traffic in between ends, until a 503 falls there.
        let range_of = |place| self.throttled.iter().position(|it| it.places.contains(&place));
        let are_apart = |a, b| range_of(a).zip(range_of(b)).is_some_and(|(a, b)| a != b);
        let mut ranges = Vec::<(Place, Place)>::new();
        for (&place, _) in self.answers.iter().filter(|(_, it)| it.last_refusal.is_some()) {
            match ranges.last_mut() {
                Some((_, end))
                    if !are_apart(*end, place)
                        && may_be_luck((Excluded(*end), Excluded(place))) =>
                {
                    *end = place
                }
                _ => ranges.push((place, place)),
            }
        }
        // A range gives up its edges on the same evidence, or all who wait for them would be let go at once.
        for ThrottledRange { places, .. } in &self.throttled {
            let (&first, &last) = (places.start(), places.end());
            if let Some((start, _)) = ranges.iter_mut().find(|(_, end)| *end >= first)
                && places.contains(start)
                && may_be_luck((Included(first), Excluded(*start)))
            {
                *start = first;
            }
            if let Some((_, end)) = ranges.iter_mut().rfind(|(start, _)| *start <= last)
                && places.contains(end)
                && may_be_luck((Excluded(*end), Included(last)))
            {
                *end = last;
            }
        }
        ranges.into_iter().map(|(start, end)| start..=end).collect()
    }

    /// A range takes over as much of each earlier one's rate as it does of its requests.
    fn inherited_rate(&self, places: &RangeInclusive<Place>) -> Rate<Placed<T>> {
        let parts = self.throttled.iter().filter_map(|earlier| {
            let answers = || self.answers.range(earlier.places.clone());
            let all: f64 = answers().map(|(_, it)| it.all).sum();
            let taken = answers().filter(|(place, _)| places.contains(place));
            let taken: f64 = taken.map(|(_, it)| it.all).sum();
            (taken > 0.0).then(|| earlier.rate.part(taken / all))
        });
        parts.reduce(Rate::joined).unwrap_or_else(|| self.elsewhere.part(1.0))
    }
}

#[cfg(test)]
mod tests;
