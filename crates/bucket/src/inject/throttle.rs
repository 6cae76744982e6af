//! Request limits.

use tokio::time::Instant;

/// A token bucket that holds one second of its rate. The rate is an argument, as faults change it.
pub(super) struct Throttle {
    tokens: f64,
    refilled: Instant,
}

impl Throttle {
    pub fn full(now: Instant) -> Self {
        Self { tokens: f64::INFINITY, refilled: now }
    }

    /// How many requests may pass now.
    pub fn available(&mut self, now: Instant, per_s: f64) -> usize {
        // Below one a second, a second of burst would never add up to a whole request.
        let burst = if per_s > 0.0 { per_s.max(1.0) } else { 0.0 };
        self.tokens = burst.min(self.tokens + (now - self.refilled).as_secs_f64() * per_s);
        self.refilled = now;
        self.tokens as usize
    }

    pub fn spend(&mut self, requests: usize) {
        self.tokens -= requests as f64;
    }
}
