//! How long the bucket usually takes, so that a request can be sent again when it is unusually slow.

use std::time::Duration;

const QUANTILE: f64 = 0.9;
const STEP: f64 = 0.08;
const BOUNDS_S: (f64, f64) = (0.05, 2.5);
/// A request up to this size is a sample of the round trip alone.
pub const SMALL_BYTES: u64 = 120_000;
/// One from this size on is a sample of the bandwidth that a request gets.
const LARGE_BYTES: u64 = 1 << 20;
/// The link is congested when this many transfers in a row have been slower than this. One in ten
/// is slow by chance.
const CONGESTED_AFTER: u32 = 8;
const CONGESTED_BYTES_PER_S: f64 = 4e6;

#[derive(Clone, Copy, Debug)]
pub struct Latency {
    /// A running estimate of a high quantile. Each sample moves it by a small fixed factor, so that
    /// a stall of any length counts as one slow request.
    slow_s: f64,
    /// A moving geometric mean, of one transfer among however many share the link.
    bytes_per_s: Option<f64>,
    slow_transfers_in_a_row: u32,
}

impl Default for Latency {
    fn default() -> Self {
        Self { slow_s: 0.3, bytes_per_s: None, slow_transfers_in_a_row: 0 }
    }
}

impl Latency {
    pub fn handle_sample(&mut self, bytes: u64, took: Duration) {
        let took_s = took.as_secs_f64();
        if bytes <= SMALL_BYTES {
            let push = if took_s > self.slow_s { QUANTILE } else { QUANTILE - 1.0 };
            self.slow_s = (self.slow_s * (1.0 + STEP * push)).clamp(BOUNDS_S.0, BOUNDS_S.1);
            return;
        }
        let is_slow = took_s > self.slow_s + bytes as f64 / CONGESTED_BYTES_PER_S;
        self.slow_transfers_in_a_row =
            if is_slow { self.slow_transfers_in_a_row.saturating_add(1) } else { 0 };
        if bytes >= LARGE_BYTES {
            let sample = bytes as f64 / (took_s - self.slow_s).max(BOUNDS_S.0 / 2.0);
            self.bytes_per_s = Some((self.bytes_per_s.unwrap_or(sample) * sample).sqrt());
        }
    }

    /// What to allow for a request's bytes: twice what they have taken lately, and never less than
    /// they would take at `at_most_bytes_per_s`. On a narrow link, a copy that is sent too soon
    /// only halves the speed of the first.
    pub fn transfer_time(&self, bytes: u64, at_most_bytes_per_s: f64) -> Duration {
        let measured = self.bytes_per_s.map_or(f64::INFINITY, |rate| rate / 2.0);
        Duration::from_secs_f64(bytes as f64 / measured.min(at_most_bytes_per_s))
    }

    /// This shows within a second or two, whereas a large transfer on a full link takes long to end.
    pub fn is_congested(&self) -> bool {
        self.slow_transfers_in_a_row >= CONGESTED_AFTER
    }

    /// `None` until there has been a large transfer.
    pub fn bytes_per_s(&self) -> Option<f64> {
        self.bytes_per_s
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
        (0..5000).for_each(|n| latency.handle_sample(0, Duration::from_millis(n * 377 % 600)));
        assert!((480..620).contains(&latency.slow().as_millis()), "{latency:?}");
    }

    #[test]
    fn a_link_is_congested_from_a_run_of_slow_transfers_until_one_is_quick() {
        let mut latency = Latency::default();
        for _ in 0..CONGESTED_AFTER {
            assert!(!latency.is_congested());
            latency.handle_sample(200_000, Duration::from_secs(1));
        }
        assert!(latency.is_congested());
        latency.handle_sample(200_000, Duration::from_millis(100));
        assert!(!latency.is_congested());
    }

    #[test]
    fn a_narrow_link_is_given_more_time_until_it_is_wide_again() {
        let mut latency = Latency::default();
        let allowed_s = |latency: &Latency| latency.transfer_time(8_000_000, 4e6).as_secs();
        latency.handle_sample(4_000_000, Duration::from_millis(4300));
        assert_eq!(allowed_s(&latency), 16);
        (0..3).for_each(|_| latency.handle_sample(4_000_000, Duration::from_millis(150)));
        assert_eq!(allowed_s(&latency), 2);
    }
}
