//! When a node bounds the backlog that it holds.
//!
//! A request that is held costs about 20 µs. Clients that give up every few seconds and try again can so
//! take all of a node's threads, and then nothing is answered and they go on trying. But a short backlog
//! keeps an owner as busy as a long one. So in a *flood*, when clients give up on thousands of requests a
//! second, each [lane](super::cpu::Lane) has only so much room. A request that finds its account's part of that
//! taken is *surplus*. It is refused, and its client is told that after a while.
//!
//! A request that went unanswered comes back again and again. If each copy had a newcomer's chance, new requests
//! would join the backlog for as long as there was one. So such a *retry* gets only the room that others leave.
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

/// The hashes of the requests that have gone unanswered in one flood, and of their accounts, as a Bloom filter.
///
/// It takes at worst one new request in 200 for a retry. When it is full it forgets them all.
#[derive(Default)]
pub struct Unanswered {
    words: Vec<u64>,
    added: usize,
    /// So that no client can choose a request that passes for another's.
    salt: u64,
}

impl Unanswered {
    /// It takes 1 MiB for each thread, and holds half a million requests in that.
    pub fn new(threads: usize, now: Instant) -> Self {
        Self { words: vec![0; threads << 17], added: 0, salt: now.since_origin().as_nanos() as u64 }
    }

    /// A word, and six of its bits.
    fn place_of(&self, request: u64) -> (usize, u64) {
        let mix = |it: u64| (it ^ it >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let hash = mix(mix(request ^ self.salt));
        let bits = (0..6).fold(0, |bits, nth| bits | 1 << (mix(hash) >> (58 - 6 * nth) & 63));
        (((hash >> 32) as usize * self.words.len()) >> 32, bits)
    }

    pub fn has(&self, request: u64) -> bool {
        let (at, bits) = self.place_of(request);
        self.words.get(at).is_some_and(|word| word & bits == bits)
    }

    pub fn add(&mut self, request: u64) {
        if self.added >= 4 * self.words.len() {
            self.words.fill(0);
            self.added = 0;
        }
        let (at, bits) = self.place_of(request);
        self.added += usize::from(!self.has(request));
        self.words.get_mut(at).into_iter().for_each(|word| *word |= bits);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_retry_is_known_and_hardly_any_new_request_is_taken_for_one() {
        let mut unanswered = Unanswered::new(1, Instant::default());
        (0..500_000).for_each(|request| unanswered.add(request));
        assert!((0..500_000).all(|request| unanswered.has(request)));
        for last in [500_000, 5_000_000] {
            (500_000..last).for_each(|request| unanswered.add(request));
            assert!((last..last + 100_000).filter(|&new| unanswered.has(new)).count() < 500);
        }
    }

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
