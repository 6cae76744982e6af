//! The start-up check that the bucket's conditional writes really are conditional.
//!
//! Some stores accept the headers and ignore them; on one of those, two nodes would own the same
//! database. The probe holds two races on a fresh key: writers race to create it, and then to swap
//! the version that won. A race with exactly one winner shows that the condition can hold, and that
//! it stops holding once used. That is two round trips. It cannot prove a store atomic, only catch
//! one that is not.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use roost_node::world::{Bucket, BucketError, Condition, Put, Runtime, Version};
use tokio::time::{Instant, sleep, timeout};

use super::settings::UnsafeDefault;

/// The size of each racer's object. A fleet that restarts waits for these races, so they are tiny.
const RACERS: &[usize] = &[0; 3];
/// How long one request may go on failing. It outlasts the stalls that a fleet is meant to ride out.
const PATIENCE: Duration = Duration::from_secs(60);
const FIRST_TIMEOUT: Duration = Duration::from_secs(1);
/// For one of several racers that share a narrow link.
const SLOWEST_BYTES_PER_S: f64 = 100e3;
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// A key that is written too often is free again within a second.
const BUSY_KEY_PAUSE: Duration = Duration::from_millis(150);
/// Fewer failures than this are everyday, and not worth a warning.
const QUIET_FAILURES: u32 = 3;
/// One reply may be garbled, or a stale "no such key".
const READS_FOR_A_VERDICT: u32 = 3;
const REREAD_PAUSE: Duration = Duration::from_millis(200);

#[derive(Debug, thiserror::Error)]
pub enum ProbeError {
    #[error("it let several writers {0} at once, so it does not enforce conditional writes")]
    SeveralWinners(&'static str),
    #[error("it let no writer {0}, so it does not support conditional writes")]
    NoWinner(&'static str),
    #[error(
        "it has let several large conditional writes win one race. Once the store is mended, delete {} and start again",
        super::verdict::KEY
    )]
    FailedBefore,
    #[error("it keeps failing: {0}")]
    Unusable(BucketError),
    #[error("{}. No request shows whether that has been done; if it has, pass --store-is-configured", .0.detail)]
    UnsafeByDefault(UnsafeDefault),
}

pub async fn probe(bucket: Arc<dyn Bucket>) -> Result<(), ProbeError> {
    let key = format!("probes/{:032x}", rand::random::<u128>());
    let verdict = async {
        let created = race(&*bucket, &key, RACERS, Condition::Absent).await?;
        race(&*bucket, &key, RACERS, Condition::Matches(created)).await
    };
    let verdict = verdict.await.map(drop);

    // A few bytes left behind harm nothing, so a node that may start does not wait for this.
    let clean_up = tokio::spawn(async move {
        persist(|| bucket.delete(Runtime::Requests, vec![key.clone()])).await.ok();
    });
    if verdict.is_err() {
        timeout(FIRST_TIMEOUT, clean_up).await.ok();
    }
    verdict
}

/// Returns the winner's version. There is a racer for each of `sizes`, whose object has at least that many bytes.
pub async fn race(
    bucket: &dyn Bucket,
    key: &str,
    sizes: &[usize],
    when: Condition,
) -> Result<Version, ProbeError> {
    let goal = if when == Condition::Absent { "create one key" } else { "swap one version" };
    let entry = |(racer, &size)| noise(&format!("{goal} {racer}"), size);
    let entries: Vec<Bytes> = sizes.iter().enumerate().map(entry).collect();
    // A store that allows one write a second to a key would take that long for each racer. Two are a race.
    let racers = (entries.iter().enumerate())
        .map(|(racer, entry)| write_unless_busy(bucket, key, entry, &when, racer >= 2));
    let mut winners = try_join_all(racers).await?.into_iter().flatten();
    match (winners.next(), winners.next()) {
        (Some(version), None) => Ok(version),
        (Some(_), Some(_)) => Err(ProbeError::SeveralWinners(goal)),
        // The winner's reply may have gone missing, so that it then lost to its own write.
        (None, _) => {
            for attempt in 0..READS_FOR_A_VERDICT {
                sleep(REREAD_PAUSE * attempt).await;
                let found = persist(|| bucket.get(Runtime::Log, key, None)).await?;
                if let Some(object) = found.filter(|it| entries.contains(&it.bytes)) {
                    return Ok(object.version);
                }
            }
            Err(ProbeError::NoWinner(goal))
        }
    }
}

/// `start`, filled up to `len_bytes` with bytes that a store can neither compress nor find elsewhere.
pub fn noise(start: &str, len_bytes: usize) -> Bytes {
    let mut bytes = Vec::from(start);
    bytes.resize(len_bytes.max(start.len()), 0);
    rand::fill(&mut bytes[start.len()..]);
    bytes.into()
}

/// `None` if it lost, perhaps to an earlier copy of itself.
pub async fn try_write(
    bucket: &dyn Bucket,
    key: &str,
    bytes: &Bytes,
    when: &Condition,
) -> Result<Option<Version>, ProbeError> {
    write_unless_busy(bucket, key, bytes, when, false).await
}

/// The same. One that `may_drop_out` has also lost if the store says that the key is written too often.
async fn write_unless_busy(
    bucket: &dyn Bucket,
    key: &str,
    bytes: &Bytes,
    when: &Condition,
    may_drop_out: bool,
) -> Result<Option<Version>, ProbeError> {
    let attempt = || async {
        match bucket.put(Runtime::Log, key, bytes.clone(), when.clone()).await {
            Put::Won(version, _) => Ok(Some(version)),
            Put::Lost => Ok(None),
            Put::TryAgain(BucketError::KeyThrottled) if may_drop_out => Ok(None),
            Put::TryAgain(error) | Put::Unknown(error) => Err(error),
        }
    };
    persist_allowing(Duration::from_secs_f64(bytes.len() as f64 / SLOWEST_BYTES_PER_S), attempt)
        .await
}

/// Sends a request again, when it fails or is slow, until it gets a definite answer.
pub async fn persist<T, F>(request: impl Fn() -> F) -> Result<T, ProbeError>
where
    F: Future<Output = Result<T, BucketError>>,
{
    persist_allowing(Duration::ZERO, request).await
}

/// The same, for a request whose bytes may need `transfer`. On a narrow link an early copy only slows the first.
async fn persist_allowing<T, F>(
    transfer: Duration,
    request: impl Fn() -> F,
) -> Result<T, ProbeError>
where
    F: Future<Output = Result<T, BucketError>>,
{
    let mut patience = PATIENCE + transfer;
    let (mut limit, mut pause, mut failures) = (FIRST_TIMEOUT + transfer, FIRST_PAUSE, 0);
    loop {
        let sent = Instant::now();
        let answer = timeout(limit, request()).await;
        // Time in which the process was paused, as a virtual machine may be, is not the bucket's.
        patience = patience.saturating_sub(sent.elapsed().min(limit) + pause);
        let error = match answer {
            Ok(Ok(answer)) => return Ok(answer),
            Ok(Err(error)) => error,
            Err(_) => {
                limit *= 2;
                BucketError::Failed("no answer in time".into())
            }
        };
        if patience.is_zero() {
            return Err(ProbeError::Unusable(error));
        }
        if matches!(error, BucketError::KeyThrottled) {
            pause = BUSY_KEY_PAUSE;
            sleep(pause).await;
            continue;
        }
        failures += 1;
        if failures == QUIET_FAILURES {
            tracing::warn!(%error, "the bucket is failing the probe; still trying");
        }
        sleep(pause.mul_f64(rand::random_range(0.5..1.5))).await;
        pause = LONGEST_PAUSE.min(pause * 2);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_slow_route_is_not_taken_for_a_bucket_that_fails() {
        let request = || async {
            sleep(Duration::from_secs(15)).await;
            Ok(())
        };
        assert!(persist(request).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn a_pause_of_the_process_does_not_use_up_the_patience() {
        let attempts = Cell::new(0);
        let request = || async {
            if attempts.replace(attempts.get() + 1) > 0 {
                return Ok(());
            }
            tokio::time::advance(2 * PATIENCE).await;
            Err(BucketError::TimedOut)
        };
        assert!(persist(request).await.is_ok());
    }
}
