//! A run's only source of chance.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

/// SplitMix64. It is spelled out here so that no upgrade of a library changes what a seed means.
pub struct Dice(AtomicU64);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(AtomicU64::new(xxhash_rust::xxh3::xxh3_64(&seed.to_le_bytes())))
    }

    pub fn bits(&self) -> u64 {
        let mut bits = self.0.fetch_add(0x9e37_79b9_7f4a_7c15, Ordering::Relaxed);
        bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        bits ^ (bits >> 31)
    }

    /// At least zero, and less than one.
    pub fn fraction(&self) -> f64 {
        (self.bits() >> 11) as f64 / (1u64 << 53) as f64
    }

    pub fn chance(&self, probability: f64) -> bool {
        probability > 0.0 && self.fraction() < probability
    }

    pub fn among(&self, range: Range<usize>) -> usize {
        range.start + (self.bits() % range.len() as u64) as usize
    }

    pub fn pick<T: Clone>(&self, choices: &[T]) -> T {
        choices[self.among(0..choices.len())].clone()
    }

    pub fn weighted<T: Clone>(&self, choices: &[(T, f64)]) -> T {
        let mut left = self.fraction() * choices.iter().map(|(_, weight)| weight).sum::<f64>();
        let found = choices.iter().find(|(_, weight)| {
            left -= weight;
            left < 0.0
        });
        found.unwrap_or(&choices[0]).0.clone()
    }

    /// Every order of magnitude in the range is as likely as any other.
    pub fn magnitude(&self, range: Range<f64>) -> f64 {
        range.start * (range.end / range.start).powf(self.fraction())
    }

    pub fn seconds(&self, range: Range<f64>) -> Duration {
        Duration::from_secs_f64(self.magnitude(range))
    }

    /// The gap between two events that come at random, `per_s` times a second.
    pub fn gap(&self, per_s: f64) -> Duration {
        Duration::from_secs_f64(-(1.0 - self.fraction()).ln() / per_s)
    }

    pub fn shuffle<T>(&self, items: &mut [T]) {
        for last in (1..items.len()).rev() {
            items.swap(last, self.among(0..last + 1));
        }
    }
}
