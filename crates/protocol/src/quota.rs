//! The arithmetic of a tenant's quotas.

use crate::Instant;
use crate::scheduler::tuning::quota::{CHARGE_STEP_BYTES, CHARGE_STEPS_PER_DOUBLING, RATE_BURST};

/// What a database of this size counts as: the size, rounded up by at most an eighth or one step.
/// Only a commit that raises this has to ask the tenant's ledger, so few do.
pub fn charge(size_bytes: u64) -> u64 {
    let last_doubling = 1 << size_bytes.max(1).ilog2();
    let step = CHARGE_STEP_BYTES.max(last_doubling / CHARGE_STEPS_PER_DOUBLING);
    size_bytes.next_multiple_of(step)
}

/// What a tenant may be charged after a commit that only deletes. Deleting can take pages, as for the
/// tombstones of a full-text index, so it has room for one step more. That must be a fixed bound,
/// because SQL can be contrived whose DELETE writes any amount.
pub fn limit_when_deleting(limit_bytes: u64) -> u64 {
    limit_bytes.saturating_add(CHARGE_STEP_BYTES.max(limit_bytes / CHARGE_STEPS_PER_DOUBLING))
}

/// A token bucket, whose tokens are called permits here. It starts full.
#[derive(Debug, Default)]
pub struct RateLimiter {
    /// The permits that were missing from a full bucket, and when.
    missing: f64,
    at: Instant,
}

impl RateLimiter {
    /// Takes as many of `wanted` as there are. The rate is an argument because operators change it.
    pub fn take(&mut self, wanted: u32, per_s: u32, now: Instant) -> u32 {
        let capacity = f64::from(per_s) * RATE_BURST.as_secs_f64();
        let refilled = f64::from(per_s) * (now - self.at).as_secs_f64();
        let missing = (self.missing.min(capacity) - refilled).max(0.0);
        let taken = wanted.min((capacity - missing) as u32);
        *self = Self { missing: missing + f64::from(taken), at: now.max(self.at) };
        taken
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_charge_covers_the_size_and_little_more() {
        for size in (0..1 << 20).map(|pages| pages * 4096) {
            let charged = charge(size);
            assert!(size <= charged && charged <= size + CHARGE_STEP_BYTES.max(size / 8), "{size}");
            assert!(charged <= charge(size + 4096) && charge(charged) == charged);
        }
    }

    #[test]
    fn a_limiter_gives_one_burst_and_then_its_rate_however_long_it_was_idle() {
        let mut limiter = RateLimiter::default();
        let at = |ms: u64| Instant::from_origin(Duration::from_millis(3_600_000 + ms));
        let taken: u32 = (0..=10_000).map(|ms| limiter.take(7, 100, at(ms))).sum();
        assert!((1099..=1100).contains(&taken), "{taken}");
    }
}
