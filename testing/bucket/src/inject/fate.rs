//! The dice that are thrown for each request.

use std::f64::consts::TAU;
use std::time::Duration;

use rand::{Rng, RngExt};

use crate::{BucketConfig, Latency};

const HARSH_MS_MIN: f64 = 50.0;
const LATENCY_MS_MAX: f64 = 600.0;
const LATE_S_MIN: f64 = 1.0;
const LATE_S_MAX: f64 = 30.0;

/// Decides which mishaps can befall a request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Access {
    Read,
    /// A conditional read of an object that has not changed.
    Recheck,
    Write,
    ConditionalWrite,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Mishap {
    Conflict,
    /// Applied this long after the caller got its error.
    LateWrite(Duration),
    LostReply,
}

pub(crate) struct Fate {
    pub effect_after: Duration,
    pub reply_after: Duration,
    pub mishap: Option<Mishap>,
}

impl Fate {
    /// `route` is the time that the way to the bucket and back adds. `drift` is the standard normal
    /// that the caller's requests now have in common.
    pub fn draw(
        config: &BucketConfig,
        route: Duration,
        drift: f64,
        access: Access,
        rng: &mut impl Rng,
    ) -> Self {
        let mut reply_after = route + latency(config, drift, access, rng);
        if rng.random_bool(config.stall_fraction) {
            let [shortest, longest] = config.stall_s;
            reply_after += Duration::from_secs_f64(rng.random_range(shortest..=longest));
        }
        Self {
            effect_after: reply_after.mul_f64(rng.random()),
            reply_after,
            mishap: mishap(config, access, rng),
        }
    }
}

fn latency(config: &BucketConfig, drift: f64, access: Access, rng: &mut impl Rng) -> Duration {
    // The variances of the two parts add up to 1, so their sum is a standard normal too.
    let deviation =
        config.correlation.sqrt() * drift + (1.0 - config.correlation).sqrt() * normal(rng);
    let log_normal = |median_ms: f64, sigma: f64| median_ms * (sigma * deviation).exp();
    let ms = match config.latency {
        Latency::None => 0.0,
        Latency::Cloud => 50.0 + log_normal(50.0, 0.9),
        Latency::S3 if access == Access::Recheck => 5.0 + log_normal(5.0, 0.683),
        Latency::S3 => 50.0 + log_normal(50.0, 0.458),
        Latency::Express => 3.0 + log_normal(3.0, 0.6),
        Latency::Harsh => rng.random_range(HARSH_MS_MIN..=LATENCY_MS_MAX),
    };
    Duration::from_secs_f64(ms.min(LATENCY_MS_MAX) / 1e3)
}

/// By the Box-Muller transform.
pub(super) fn normal(rng: &mut impl Rng) -> f64 {
    let radius = (-2.0 * (1.0 - rng.random::<f64>()).ln()).sqrt();
    radius * (TAU * rng.random::<f64>()).cos()
}

/// One throw is divided among the mishaps, so that each gets its whole fraction.
fn mishap(config: &BucketConfig, access: Access, rng: &mut impl Rng) -> Option<Mishap> {
    let mut throw: f64 = rng.random();
    let mut hits = |fraction: f64| {
        throw -= fraction;
        throw < 0.0
    };
    if access == Access::ConditionalWrite && hits(config.conflict_fraction) {
        Some(Mishap::Conflict)
    } else if !matches!(access, Access::Read | Access::Recheck) && hits(config.late_write_fraction)
    {
        let late_s = rng.random_range(LATE_S_MIN..=LATE_S_MAX);
        Some(Mishap::LateWrite(Duration::from_secs_f64(late_s)))
    } else {
        hits(config.lost_reply_fraction).then_some(Mishap::LostReply)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    const DRAWS: usize = 100_000;

    fn draw(config: BucketConfig, access: Access) -> Vec<Fate> {
        let mut rng = StdRng::seed_from_u64(1);
        (0..DRAWS).map(|_| Fate::draw(&config, Duration::ZERO, 0.0, access, &mut rng)).collect()
    }

    #[track_caller]
    fn assert_share(fates: &[Fate], expected: f64, holds: impl Fn(&Fate) -> bool) {
        let share = fates.iter().filter(|fate| holds(fate)).count() as f64 / DRAWS as f64;
        let four_sigma = 4.0 * (expected * (1.0 - expected) / DRAWS as f64).sqrt();
        assert!((share - expected).abs() <= four_sigma, "{share} instead of {expected}");
    }

    fn ms(fate: &Fate) -> f64 {
        fate.reply_after.as_secs_f64() * 1e3
    }

    #[test]
    fn cloud_latency_has_its_floor_median_sigma_cap_and_stalls() {
        let fates = draw(BucketConfig::default(), Access::Read);
        assert_share(&fates, 0.0, |fate| ms(fate) < 50.0);
        assert_share(&fates, 0.5 * 0.998, |fate| ms(fate) < 100.0);
        assert_share(&fates, 0.8413 * 0.998, |fate| ms(fate) < 50.0 + 50.0 * 0.9f64.exp());
        assert_share(&fates, 0.998, |fate| ms(fate) <= 600.0);
        assert_share(&fates, 0.002, |fate| (2_050.0..=8_600.0).contains(&ms(fate)));
    }

    #[test]
    fn s3_and_express_have_their_floors_medians_and_p99s() {
        for (latency, floor, p50, p99) in
            [(Latency::S3, 50.0, 100.0, 195.0), (Latency::Express, 3.0, 6.0, 15.1)]
        {
            let fates =
                draw(BucketConfig { latency, ..BucketConfig::inject_nothing() }, Access::Read);
            for (share, quantile) in [(0.0, floor), (0.5, p50), (0.99, p99)] {
                assert_share(&fates, share, |fate| ms(fate) < quantile);
            }
        }
    }

    #[test]
    fn only_s3_is_quick_to_say_that_an_object_is_unchanged() {
        let of = |latency| {
            draw(BucketConfig { latency, ..BucketConfig::inject_nothing() }, Access::Recheck)
        };
        assert_share(&of(Latency::S3), 0.5, |fate| ms(fate) < 10.0);
        assert_share(&of(Latency::S3), 0.9, |fate| ms(fate) < 17.0);
        assert_share(&of(Latency::Cloud), 0.5, |fate| ms(fate) < 100.0);
    }

    #[test]
    fn harsh_latency_is_uniform_and_so_is_the_effect_inside_it() {
        let config = BucketConfig { latency: Latency::Harsh, ..BucketConfig::inject_nothing() };
        let fates = draw(config, Access::Write);
        assert_share(&fates, 1.0, |fate| (50.0..=600.0).contains(&ms(fate)));
        assert_share(&fates, 0.2, |fate| ms(fate) < 160.0);
        assert_share(&fates, 1.0, |fate| fate.effect_after <= fate.reply_after);
        assert_share(&fates, 0.25, |fate| fate.effect_after < fate.reply_after / 4);
    }

    #[test]
    fn each_mishap_gets_its_fraction_of_the_requests_it_can_befall() {
        let config = BucketConfig {
            conflict_fraction: 0.1,
            late_write_fraction: 0.2,
            lost_reply_fraction: 0.3,
            ..BucketConfig::inject_nothing()
        };
        for (access, conflicts, late_writes) in [
            (Access::Read, 0.0, 0.0),
            (Access::Write, 0.0, 0.2),
            (Access::ConditionalWrite, 0.1, 0.2),
        ] {
            let fates = draw(config, access);
            assert_share(&fates, conflicts, |fate| fate.mishap == Some(Mishap::Conflict));
            assert_share(&fates, 0.3, |fate| fate.mishap == Some(Mishap::LostReply));
            assert_share(
                &fates,
                late_writes,
                |fate| matches!(fate.mishap, Some(Mishap::LateWrite(by)) if (1..30).contains(&by.as_secs())),
            );
        }
    }
}
