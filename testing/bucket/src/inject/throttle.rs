//! One limit on requests.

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

    pub fn has_room(&mut self, now: Instant, per_s: f64) -> bool {
        self.refill(now, per_s) >= 1.0
    }

    pub fn is_full(&mut self, now: Instant, per_s: f64) -> bool {
        self.refill(now, per_s) >= burst(per_s)
    }

    pub fn spend(&mut self) {
        self.tokens -= 1.0;
    }

    fn refill(&mut self, now: Instant, per_s: f64) -> f64 {
        self.tokens = burst(per_s).min(self.tokens + (now - self.refilled).as_secs_f64() * per_s);
        self.refilled = now;
        self.tokens
    }
}

fn burst(per_s: f64) -> f64 {
    // Below one a second, a second of burst would never add up to a whole request.
    if per_s > 0.0 { per_s.max(1.0) } else { 0.0 }
}
