//! The typed client of the control path.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Result;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};

use super::{Command, Line, PATH};
use crate::{BucketConfig, Callers, Fault, FaultId, Stats};

/// Steers a running bucket. Cheap to clone. It keeps its connection, so it still gets through when
/// the bucket has run out of file descriptors.
#[derive(Clone, Debug)]
pub struct Control(Line);

impl Control {
    pub fn new(address: SocketAddr) -> Self {
        Self(Line::new(address, PATH))
    }

    /// Waits for a bucket that was just started to answer.
    pub async fn wait_ready(&self, within: Duration) -> Result<()> {
        let deadline = Instant::now() + within;
        loop {
            match self.stats().await {
                Ok(_) => return Ok(()),
                Err(error) if Instant::now() >= deadline => return Err(error),
                Err(_) => sleep(Duration::from_millis(20)).await,
            }
        }
    }

    pub async fn stats(&self) -> Result<Stats> {
        self.send(Command::Stats).await
    }

    /// Replaces the config. Injected faults stay.
    pub async fn set_config(&self, config: &BucketConfig) -> Result<()> {
        self.send(Command::SetConfig(*config)).await
    }

    /// The fault is in force when this returns, and until it is lifted.
    pub async fn inject(&self, callers: Callers, fault: Fault) -> Result<FaultId> {
        self.send(Command::Inject { callers, fault }).await
    }

    /// Lifting a fault twice does no harm.
    pub async fn lift(&self, fault: FaultId) -> Result<()> {
        self.send(Command::Lift(fault)).await
    }

    pub async fn lift_all(&self) -> Result<()> {
        self.send(Command::LiftAll).await
    }

    /// Begins to sample the keys of requests, for [`cut_ranges`](Self::cut_ranges).
    pub async fn survey_keys(&self) -> Result<()> {
        self.send(Command::SurveyKeys).await
    }

    /// Cuts the keys into the config's `ranges`, which had equal parts of the surveyed requests.
    pub async fn cut_ranges(&self) -> Result<()> {
        self.send(Command::CutRanges).await
    }

    /// Calls `visit` with the key and size of every object under `prefix`, in order of key.
    pub async fn for_each_object(
        &self,
        bucket: &str,
        prefix: &str,
        mut visit: impl FnMut(&str, u64),
    ) -> Result<()> {
        let mut after = None;
        loop {
            let command = Command::Sizes { bucket: bucket.into(), prefix: prefix.into(), after };
            let mut page: Vec<(String, u64)> = self.send(command).await?;
            page.iter().for_each(|(key, size)| visit(key, *size));
            let Some((last, _)) = page.pop() else { return Ok(()) };
            after = Some(last);
        }
    }

    async fn send<T: DeserializeOwned>(&self, command: Command) -> Result<T> {
        self.0.send(&command).await
    }
}
