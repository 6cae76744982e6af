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

#[cfg(test)]
mod tests {
    use roost_bucket::Server;

    use super::*;

    #[tokio::test]
    async fn the_cut_waits_for_the_end_of_warm_up_and_fails_if_its_survey_saw_nothing() {
        let text = include_str!("../../../workloads/zone-loss.toml");
        let workload = Workload::parse(text).unwrap().with_warmup(0.1).unwrap();
        let data = tempfile::tempdir().unwrap();
        let server =
            Server::start(([127, 0, 0, 1], 0).into(), data.path(), workload.bucket).await.unwrap();
        let origin = Instant::now();
        let error = cut_after_warmup(&server.control(), &workload, origin).await.unwrap_err();
        assert!(origin.elapsed() >= workload.warmup());
        assert!(format!("{error:#}").contains("0 requests are too few to cut 4 ranges"));
    }
}
