//! The part of the latency that all of one caller's requests have in common.

use std::collections::BTreeMap;

use rand::Rng;
use tokio::time::Instant;

use super::fate::normal;
use crate::tally::bounded_entry;

/// One Ornstein-Uhlenbeck process for each caller. Each is standard normal at every moment, and two
/// of its values that are `t` seconds apart have a correlation of `exp(-t / correlation_s)`.
#[derive(Default)]
pub(super) struct Drifts(BTreeMap<String, Option<(Instant, f64)>>);

impl Drifts {
    pub fn at(
        &mut self,
        caller: &str,
        now: Instant,
        correlation_s: f64,
        rng: &mut impl Rng,
    ) -> f64 {
        let last = bounded_entry(&mut self.0, caller);
        let (kept, old) = last.map_or((0.0, 0.0), |(then, old)| {
            ((-(now - then).as_secs_f64() / correlation_s).exp(), old)
        });
        let value = kept * old + (1.0 - kept * kept).sqrt() * normal(rng);
        *last = Some((now, value));
        value
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;
    use crate::BucketConfig;
    use crate::inject::{Access, Fate, Injector};

    /// The standard normals behind the latencies of callers a, a again, and b, ten times a second.
    fn series(correlation: f64) -> [Vec<f64>; 3] {
        let config = BucketConfig { correlation, ..s3() };
        let (mut drifts, mut rng) = (Drifts::default(), StdRng::seed_from_u64(1));
        let (start, mut all) = (Instant::now(), <[Vec<f64>; 3]>::default());
        for tick in 0..200_000 {
            let now = start + Duration::from_millis(100) * tick;
            for (caller, series) in ["a", "a", "b"].into_iter().zip(&mut all) {
                let drift = drifts.at(caller, now, config.correlation_s, &mut rng);
                let fate = Fate::draw(&config, Duration::ZERO, drift, Access::Read, &mut rng);
                series.push((fate.reply_after.as_secs_f64() / 0.05 - 1.0).ln() / 0.458);
            }
        }
        all
    }

    fn s3() -> BucketConfig {
        BucketConfig { latency: crate::Latency::S3, ..BucketConfig::inject_nothing() }
    }

    #[track_caller]
    fn assert_covariance(a: &[f64], b: &[f64], expected: f64) {
        let found = a.iter().zip(b).map(|(a, b)| a * b).sum::<f64>() / b.len() as f64;
        assert!((found - expected).abs() < 0.04, "{found} instead of {expected}");
    }

    #[test]
    fn a_callers_requests_share_that_part_of_the_variance_for_a_while() {
        for correlation in [0.0, 0.5, 1.0] {
            let [a, a_again, b] = series(correlation);
            assert_covariance(&a, &a_again, correlation);
            assert_covariance(&a, &a[20..], correlation / std::f64::consts::E);
            assert_covariance(&a, &a[200..], 0.0);
            assert_covariance(&a, &b, 0.0);
        }
    }

    #[test]
    fn one_requests_distribution_stays_the_same() {
        for correlation in [0.5, 1.0] {
            let [mut a, ..] = series(correlation);
            a.sort_by(f64::total_cmp);
            for (percent, expected) in [(1, -2.326), (50, 0.0), (99, 2.326)] {
                let found = a[a.len() * percent / 100];
                assert!((found - expected).abs() < 0.08, "p{percent} is {found}");
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn with_full_correlation_a_second_copy_of_a_request_is_no_faster() {
        let injector = Injector::new(BucketConfig { correlation: 1.0, ..s3() }, 1).unwrap();
        let took = |caller| injector.fate(caller, Access::Write).reply_after;
        let first = took("a");
        assert_eq!(took("a"), first);
        assert_ne!(took("b"), first);
        tokio::time::advance(Duration::from_secs(1)).await;
        assert_ne!(took("a"), first);
    }
}
