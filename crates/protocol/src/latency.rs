//! How long the bucket usually takes, so that a request can be sent again when it is unusually slow.

use std::time::Duration;

const QUANTILE: f64 = 0.9;
const STEP: f64 = 0.08;
const BOUNDS_S: (f64, f64) = (0.05, 2.5);

/// A running estimate of a high quantile. Each sample moves it by a small fixed factor, so that a
/// stall of any length counts as one slow request.
#[derive(Debug)]
pub struct Latency {
    slow_s: f64,
}

impl Default for Latency {
    fn default() -> Self {
        Self { slow_s: 0.3 }
    }
}

impl Latency {
    pub fn handle_sample(&mut self, took: Duration) {
        let push = if took.as_secs_f64() > self.slow_s { QUANTILE } else { QUANTILE - 1.0 };
        self.slow_s = (self.slow_s * (1.0 + STEP * push)).clamp(BOUNDS_S.0, BOUNDS_S.1);
    }

    /// Nine requests in ten are quicker than this.
    pub fn slow(&self) -> Duration {
        Duration::from_secs_f64(self.slow_s)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_settles_near_the_ninetieth_percentile() {
        let mut latency = Latency::default();
        (0..5000).for_each(|n| latency.handle_sample(Duration::from_millis(n * 377 % 600)));
        assert!((480..620).contains(&latency.slow().as_millis()), "{latency:?}");
    }
}
