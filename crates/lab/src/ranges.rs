//! Has the test bucket cut its keys into the workload's `ranges` when warm-up ends.

use std::time::Instant;

use anyhow::{Context, Result};
use roost_bucket::Control;
use tokio::time::sleep_until;

use crate::workload::Workload;

/// The ranges follow from the requests of this last part of warm-up.
const SURVEYED_PART: f64 = 0.2;

/// Warm-up begins at `origin`.
pub async fn cut_after_warmup(
    bucket: &Control,
    workload: &Workload,
    origin: Instant,
) -> Result<()> {
    if workload.bucket.ranges == 1 {
        return Ok(());
    }
    sleep_until((origin + workload.warmup().mul_f64(1.0 - SURVEYED_PART)).into()).await;
    bucket.survey_keys().await?;
    sleep_until((origin + workload.warmup()).into()).await;
    bucket.cut_ranges().await.context("cutting the bucket's keys into ranges")
}
