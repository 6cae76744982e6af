//! The dice that are thrown for each request.

use std::f64::consts::TAU;
use std::time::Duration;

use rand::{Rng, RngExt};

use crate::{BucketConfig, Latency};

const LATENCY_MS_MIN: f64 = 50.0;
const LATENCY_MS_MAX: f64 = 600.0;
const CLOUD_MEDIAN_MS: f64 = 50.0;
const CLOUD_SIGMA: f64 = 0.9;
const LATE_S_MIN: f64 = 1.0;
const LATE_S_MAX: f64 = 30.0;

/// Decides which mishaps can befall a request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Access {
    Read,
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
    pub fn draw(config: &BucketConfig, access: Access, rng: &mut impl Rng) -> Self {
        let mut reply_after = latency(config.latency, rng);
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

fn latency(latency: Latency, rng: &mut impl Rng) -> Duration {
    let ms = match latency {
        Latency::None => 0.0,
        Latency::Cloud => LATENCY_MS_MIN + CLOUD_MEDIAN_MS * (CLOUD_SIGMA * normal(rng)).exp(),
        Latency::Harsh => rng.random_range(LATENCY_MS_MIN..=LATENCY_MS_MAX),
    };
    Duration::from_secs_f64(ms.min(LATENCY_MS_MAX) / 1e3)
}

/// By the Box-Muller transform.
fn normal(rng: &mut impl Rng) -> f64 {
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
    } else if access != Access::Read && hits(config.late_write_fraction) {
        let late_s = rng.random_range(LATE_S_MIN..=LATE_S_MAX);
        Some(Mishap::LateWrite(Duration::from_secs_f64(late_s)))
    } else {
        hits(config.lost_reply_fraction).then_some(Mishap::LostReply)
    }
}
