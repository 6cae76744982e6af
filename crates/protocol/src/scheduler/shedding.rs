//! When a node bounds the backlog that it holds.
//!
//! A request that is held keeps its head and body, and a place in a fair queue. Clients that give up every
//! few seconds and try again can so take much of a node's time. But a short backlog keeps an owner as busy
//! as a long one. So in a *flood*, when clients give up on thousands of requests a second or their retries are read late, each
//! [lane](super::cpu::Lane) has only so much room. A request that finds its account's part of that
//! taken is *surplus*. It is refused, and its client is told that after a while.
//!
//! Outside a flood nothing is surplus, since a refused client stays away whether or not there is room meanwhile.

use std::time::Duration;

use super::tuning::cpu::FLOOD_PER_THREAD_S;
use crate::time::Instant;

/// Counts events, and begins anew with the first that comes a second later.
#[derive(Default)]
pub(super) struct PerSecond {
    count: usize,
    since: Instant,
}

impl PerSecond {
    /// Counts one, and returns the count.
    pub fn add(&mut self, now: Instant) -> usize {
        if now - self.since >= Duration::from_secs(1) {
            *self = Self { count: 0, since: now };
        }
        self.count += 1;
        self.count
    }

    pub fn has_any_within(&self, time: Duration, now: Instant) -> bool {
        self.count > 0 && now - self.since < time
    }
}

/// Counts the requests that end unanswered: their clients gave up, or they were surplus.
#[derive(Default)]
pub struct Waste(PerSecond);

impl Waste {
    /// Counts one. Returns whether that makes a flood.
    pub fn add(&mut self, threads: usize, now: Instant) -> bool {
        self.0.add(now) == FLOOD_PER_THREAD_S * threads
    }
}

/// The requests that one overload has left unanswered, and their accounts, by their hashes.
///
/// Each set keeps the latest eight that fell into it. That takes 2 MiB for each thread, once there are any,
/// and knows nearly all of the last quarter of a million. About one new hash in a billion passes for one.
#[derive(Default)]
pub struct Unanswered {
    sets: Vec<[u32; 8]>,
    set_count: usize,
    salt: u64,
}

impl Unanswered {
    pub fn new(threads: usize, now: Instant) -> Self {
        let salt = now.since_origin().as_nanos() as u64;
        Self { sets: Vec::new(), set_count: threads << 16, salt }
    }

    /// A set, and a mark that is never zero.
    fn place_of(&self, request: u64) -> (usize, u32) {
        let mix = |it: u64| (it ^ it >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let hash = mix(mix(request ^ self.salt));
        (((hash >> 32) as usize * self.set_count) >> 32, ((mix(hash) >> 32) as u32).max(1))
    }

    pub fn has(&self, request: u64) -> bool {
        let (at, mark) = self.place_of(request);
        self.sets.get(at).is_some_and(|set| set.contains(&mark))
    }

    /// Returns whether it is new.
    pub fn add(&mut self, request: u64) -> bool {
        if self.sets.is_empty() {
            self.sets = vec![[0; 8]; self.set_count];
        }
        let (at, mark) = self.place_of(request);
        let Some(set) = self.sets.get_mut(at).filter(|set| !set.contains(&mark)) else {
            return false;
        };
        set.rotate_right(1);
        set[0] = mark;
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recent_retries_are_known_however_long_it_lasts_and_no_new_request_is_taken_for_one() {
        let mut unanswered = Unanswered::new(1, Instant::default());
        for first in [0, 200_000, 400_000, 600_000] {
            let (recent, new) = (first..first + 200_000, first + 200_000..first + 400_000);
            recent.clone().for_each(|request| _ = unanswered.add(request));
            assert!(recent.filter(|&request| !unanswered.has(request)).count() < 1_000);
            assert!(!new.into_iter().any(|request| unanswered.has(request)));
        }
    }

    #[test]
    fn only_thousands_a_second_on_each_thread_are_a_flood() {
        let is_flood = |threads, per_s: u32| {
            let mut waste = Waste::default();
            let at = |n| Instant::from_origin(Duration::from_secs(1) * n / per_s);
            (0..5 * per_s).any(|n| waste.add(threads, at(n)))
        };
        assert!(is_flood(1, 2_100) && !is_flood(1, 1_900) && !is_flood(2, 2_100));
    }
}
