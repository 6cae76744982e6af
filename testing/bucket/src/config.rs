//! The bucket's standing behaviour: the `[bucket]` table of a workload.

use anyhow::ensure;
use serde::{Deserialize, Serialize};

/// How long a request takes, its transfer aside.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Latency {
    /// As fast as the machine allows.
    None,
    /// 50 ms plus a log-normal (median 50 ms, sigma 0.9), capped at 600 ms.
    Cloud,
    /// As `cloud`, with sigma 0.458: p50 100 ms, p99 195. A 304 takes p50 10 ms, p90 17.
    S3,
    /// 3 ms plus a log-normal (median 3 ms, sigma 0.6): p50 6 ms, p99 15.
    Express,
    /// Uniform from 50 to 600 ms.
    Harsh,
}

/// The default is that of workloads, a cloud bucket on an ordinary day. A limit of `None` is no limit.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct BucketConfig {
    pub latency: Latency,
    // This, `ranges` and `key_writes_per_s` gain a bucket that is harder on a design in ways that
    // real stores are: a second copy of a request helps less, and traffic must be spread over keys.
    // Off because the workloads' marks were set without them. Turn them on to compare designs of the
    // log or of the keys' layout. See journal/stores-in-the-lab.md.
    /// The share of the log-normal's variance that all of one caller's requests have in common.
    pub correlation: f64,
    /// The time constant with which that common part changes.
    pub correlation_s: f64,
    /// How many ranges [`Control::cut_ranges`](crate::Control::cut_ranges) makes. Each then has an
    /// equal part of `writes_per_s` and `reads_per_s`.
    pub ranges: usize,
    /// PUTs and deletes of any one key, with one second of burst. More get 429.
    pub key_writes_per_s: Option<f64>,
    /// PUTs, LISTs, parts and deleted keys, for the whole bucket, with one second of burst.
    pub writes_per_s: Option<f64>,
    /// The same for GETs and HEADs.
    pub reads_per_s: Option<f64>,
    /// One request's speed, in millions of bytes a second.
    pub stream_mb_s: Option<f64>,
    // This and the last three fractions are off even in workloads. They gain tests of a narrow link
    // and of writes whose outcome is in doubt; what each finds was not measured. Off because they
    // are no part of an ordinary day. Turn them on in a fault test. See "What the faults mean" in
    // journal/test-bucket.md.
    /// The speed of all requests together, shared evenly among those in flight.
    pub total_mb_s: Option<f64>,
    /// Requests that hang for a while.
    pub stall_fraction: f64,
    /// The shortest and the longest of those hangs.
    pub stall_s: [f64; 2],
    /// Requests that are applied, although the caller gets an error.
    pub lost_reply_fraction: f64,
    /// Writes whose caller gets an error, and which are applied 1 to 30 s later.
    pub late_write_fraction: f64,
    /// Conditional writes that get 409 and are not applied.
    pub conflict_fraction: f64,
}

impl Default for BucketConfig {
    fn default() -> Self {
        Self {
            latency: Latency::Cloud,
            writes_per_s: Some(3_500.0),
            reads_per_s: Some(5_500.0),
            stream_mb_s: Some(80.0),
            stall_fraction: 0.002,
            ..Self::inject_nothing()
        }
    }
}

impl BucketConfig {
    const STALL_S_MAX: f64 = 3_600.0;
    const RANGES_MAX: usize = 1_024;

    /// No delay, no limit and no fault.
    pub const fn inject_nothing() -> Self {
        Self {
            latency: Latency::None,
            correlation: 0.0,
            correlation_s: 2.0,
            ranges: 1,
            key_writes_per_s: None,
            writes_per_s: None,
            reads_per_s: None,
            stream_mb_s: None,
            total_mb_s: None,
            stall_fraction: 0.0,
            stall_s: [2.0, 8.0],
            lost_reply_fraction: 0.0,
            late_write_fraction: 0.0,
            conflict_fraction: 0.0,
        }
    }

    pub fn validate(&self) -> anyhow::Result<()> {
        for (name, amount) in self.amounts() {
            ensure!(amount.is_none_or(|a| a.is_finite() && a > 0.0), "{name} must be above zero");
        }
        for (name, fraction) in self.fractions() {
            ensure!((0.0..=1.0).contains(&fraction), "{name} must be between 0 and 1");
        }
        ensure!(
            self.correlation == 0.0 || !matches!(self.latency, Latency::None | Latency::Harsh),
            "correlation needs a log-normal latency: cloud, s3 or express"
        );
        ensure!(
            (1..=Self::RANGES_MAX).contains(&self.ranges),
            "ranges must be from 1 to {}",
            Self::RANGES_MAX
        );
        let [shortest, longest] = self.stall_s;
        ensure!(
            0.0 <= shortest && shortest <= longest && longest <= Self::STALL_S_MAX,
            "stall_s must be [shortest, longest], within 0 to {} s",
            Self::STALL_S_MAX
        );
        Ok(())
    }

    fn amounts(&self) -> [(&'static str, Option<f64>); 6] {
        [
            ("correlation_s", Some(self.correlation_s)),
            ("key_writes_per_s", self.key_writes_per_s),
            ("writes_per_s", self.writes_per_s),
            ("reads_per_s", self.reads_per_s),
            ("stream_mb_s", self.stream_mb_s),
            ("total_mb_s", self.total_mb_s),
        ]
    }

    fn fractions(&self) -> [(&'static str, f64); 5] {
        [
            ("correlation", self.correlation),
            ("stall_fraction", self.stall_fraction),
            ("lost_reply_fraction", self.lost_reply_fraction),
            ("late_write_fraction", self.late_write_fraction),
            ("conflict_fraction", self.conflict_fraction),
        ]
    }
}
