//! Times small PUTs with no node in the way: the yardstick for a commit's wait.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use http::Request;
use http_body_util::Full;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use crate::fleet::BUCKET_NAME;
use crate::http::Http;

/// The first part of the probe's keys.
pub const KIND: &str = "bare-put";

/// Enough for a p99, yet no more than one node's log takes from the bucket's limit.
const PERIOD: Duration = Duration::from_millis(100);
const LIMIT: Duration = Duration::from_secs(60);
const BODY: &[u8] = &[0; 1024];

/// One that succeeded.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BarePut {
    pub sent: Duration,
    pub took: Duration,
}

/// Those still on their way at `stop` are left out.
pub async fn probe(
    bucket: SocketAddr,
    origin: Instant,
    stop: &CancellationToken,
) -> Result<Vec<BarePut>> {
    let http = Http::new(None);
    let (mut flying, mut landed) = (JoinSet::new(), Vec::new());
    let mut ticks = tokio::time::interval(PERIOD);
    for number in 0.. {
        if stop.run_until_cancelled(ticks.tick()).await.is_none() {
            break;
        }
        let url = format!("http://{bucket}/{BUCKET_NAME}/{KIND}/{number}");
        let (http, request) = (http.clone(), Request::put(url).body(Full::new(Bytes::from(BODY)))?);
        flying.spawn(async move {
            let sent = origin.elapsed();
            tokio::time::timeout(LIMIT, http.send(request)).await.ok()?.ok()?;
            Some(BarePut { sent, took: origin.elapsed() - sent })
        });
        while let Some(put) = flying.try_join_next() {
            landed.extend(put?);
        }
    }
    Ok(landed)
}
