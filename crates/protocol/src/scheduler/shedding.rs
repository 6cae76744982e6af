//! When a node bounds the backlog that it holds.
//!
//! A request that is held costs about 20 µs. Clients that give up every few seconds and try again can so
//! take all of a node's threads, and then nothing is answered and they go on trying. But a short backlog
//! keeps an owner as busy as a long one. So in a *flood*, when clients give up on thousands of requests a
//! second, each [lane](super::cpu::Lane) has only so much room. A request that finds its account's part of that
//! taken is *surplus*. It is refused, and its client is told that after a while.
//!
//! Outside a flood nothing is surplus, since a refused client stays away whether or not there is room meanwhile.

use std::time::Duration;

use super::tuning::cpu::{FLOOD_MEMORY, FLOOD_PER_THREAD_S};
use crate::time::Instant;

/// Counts the requests that end unanswered: their clients gave up, or they were surplus.
#[derive(Default)]
pub struct Waste {
    count: usize,
    since: Instant,
}

impl Waste {
    /// Counts one. If that makes a flood, it returns until when.
    pub fn add(&mut self, threads: usize, now: Instant) -> Option<Instant> {
        if now - self.since >= Duration::from_secs(1) {
            *self = Self { count: 0, since: now };
        }
        self.count += 1;
        (self.count == FLOOD_PER_THREAD_S * threads).then(|| now + FLOOD_MEMORY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_thousands_a_second_on_each_thread_are_a_flood() {
        let is_flood = |threads, per_s: u32| {
            let mut waste = Waste::default();
            let at = |n| Instant::from_origin(Duration::from_secs(1) * n / per_s);
            (0..5 * per_s).any(|n| waste.add(threads, at(n)).is_some())
        };
        assert!(is_flood(1, 2_100) && !is_flood(1, 1_900) && !is_flood(2, 2_100));
    }
}
