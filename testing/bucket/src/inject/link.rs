//! Bandwidth, shared evenly among the transfers in flight.
//!
//! All transfers move at one speed, so a single odometer serves them all: it counts the bytes that
//! each has been allowed, and a transfer is done at the reading it started from plus its size. The
//! share is exact, and a small transfer never queues behind the chunks of a large one.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::BucketConfig;

/// Timers tick in milliseconds, so a shorter wait is better skipped than overslept.
const WAIT_MIN: Duration = Duration::from_micros(500);
/// A transfer speeds up when others end, so a waiting one looks again after a while in this range.
const LOOK_AGAIN_MIN: Duration = Duration::from_millis(5);
const LOOK_AGAIN_MAX: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub(crate) struct Link(Arc<Mutex<Odometer>>);

impl Link {
    pub fn new(config: &BucketConfig, members: usize) -> Self {
        let (speeds, read_at) = (Speeds::of(config), Instant::now());
        let odometer =
            Odometer { speeds, members, reading: 0.0, read_at, ends: BTreeSet::new(), begun: 0 };
        Self(Arc::new(Mutex::new(odometer)))
    }

    pub fn configure(&self, config: &BucketConfig) {
        let mut odometer = self.0.lock();
        odometer.advance();
        odometer.speeds = Speeds::of(config);
    }

    pub fn begin(&self, bytes: u64) -> Transfer {
        let mut odometer = self.0.lock();
        odometer.advance();
        odometer.begun += 1;
        let start = odometer.reading as u64;
        let end = End { reading: start + bytes, transfer: odometer.begun };
        odometer.ends.insert(end);
        Transfer { link: self.clone(), start, end, passed: start }
    }
}

pub(crate) struct Transfer {
    link: Link,
    start: u64,
    end: End,
    passed: u64,
}

impl Transfer {
    /// Waits until the transfer's first `bytes` have had time to pass.
    pub async fn pass(&mut self, bytes: u64) {
        let target = self.start + bytes;
        loop {
            let wait = self.link.0.lock().time_until(target);
            if wait < WAIT_MIN {
                break;
            }
            sleep((wait / 2).clamp(LOOK_AGAIN_MIN, LOOK_AGAIN_MAX).min(wait)).await;
        }
        self.passed = target;
    }
}

impl Drop for Transfer {
    /// An abandoned transfer gives up its share. A finished one that skipped its last wait stays
    /// on the link until it has paid for it.
    fn drop(&mut self) {
        if self.passed < self.end.reading {
            let mut odometer = self.link.0.lock();
            odometer.advance();
            odometer.ends.remove(&self.end);
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct End {
    reading: u64,
    transfer: u64,
}

/// In bytes a second, and infinite where there is no limit.
struct Speeds {
    stream: f64,
    total: f64,
}

impl Speeds {
    fn of(config: &BucketConfig) -> Self {
        let speed = |mb_s: Option<f64>| mb_s.map_or(f64::INFINITY, |mb_s| mb_s * 1e6);
        Self { stream: speed(config.stream_mb_s), total: speed(config.total_mb_s) }
    }
}

struct Odometer {
    speeds: Speeds,
    /// Each machine of the bucket has an equal part of the total speed.
    members: usize,
    reading: f64,
    read_at: Instant,
    /// Of the transfers in flight.
    ends: BTreeSet<End>,
    begun: u64,
}

impl Odometer {
    fn speed(&self) -> f64 {
        self.speeds.stream.min(self.speeds.total / (self.members * self.ends.len().max(1)) as f64)
    }

    /// Catches up with the clock, one ending transfer at a time, since each end changes the speed.
    fn advance(&mut self) {
        let now = Instant::now();
        let mut elapsed_s = (now - self.read_at).as_secs_f64();
        self.read_at = now;
        while let Some(next) = self.ends.first() {
            let end = self.reading.max(next.reading as f64);
            let needed_s = (end - self.reading) / self.speed();
            if needed_s > elapsed_s {
                self.reading += elapsed_s * self.speed();
                return;
            }
            elapsed_s -= needed_s;
            self.reading = end;
            self.ends.pop_first();
        }
    }

    /// At the present speed.
    fn time_until(&mut self, reading: u64) -> Duration {
        self.advance();
        let bytes = (reading as f64 - self.reading).max(0.0);
        Duration::try_from_secs_f64(bytes / self.speed()).unwrap_or(Duration::MAX)
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    fn link(stream_mb_s: Option<f64>, total_mb_s: Option<f64>) -> Link {
        Link::new(&BucketConfig { stream_mb_s, total_mb_s, ..BucketConfig::inject_nothing() }, 1)
    }

    async fn assert_done_at(link: &Link, bytes_and_ms: &[(u64, u128)]) {
        let began = Instant::now();
        let transfers = bytes_and_ms.iter().map(|&(bytes, ms)| (link.begin(bytes), bytes, ms));
        join_all(transfers.map(async |(mut transfer, bytes, expected_ms)| {
            transfer.pass(bytes).await;
            let ms = began.elapsed().as_millis();
            assert!(ms.abs_diff(expected_ms) <= 2, "{bytes} bytes took {ms} ms");
        }))
        .await;
    }

    #[tokio::test(start_paused = true)]
    async fn streams_do_not_slow_each_other_without_a_total() {
        assert_done_at(&link(Some(10.0), None), &[(1_000_000, 100), (5_000_000, 500)]).await;
    }

    #[tokio::test(start_paused = true)]
    async fn the_total_is_shared_evenly_and_the_last_transfer_is_held_to_its_stream() {
        // Three move at 4 MB/s each, then two at 6, then one at 10.
        let transfers = [(400_000, 100), (1_600_000, 300), (6_600_000, 800)];
        assert_done_at(&link(Some(10.0), Some(12.0)), &transfers).await;
    }

    #[tokio::test(start_paused = true)]
    async fn an_abandoned_transfer_gives_up_its_share() {
        let link = link(None, Some(10.0));
        drop(link.begin(1 << 30));
        assert_done_at(&link, &[(1_000_000, 100)]).await;
    }

    #[tokio::test(start_paused = true)]
    async fn transfers_too_small_to_wait_for_still_add_up() {
        let (link, began) = (link(None, Some(10.0)), Instant::now());
        for _ in 0..1_000 {
            link.begin(1_000).pass(1_000).await;
        }
        assert!(began.elapsed() >= Duration::from_millis(99));
    }

    #[tokio::test(start_paused = true)]
    async fn removing_the_limits_ends_the_waits() {
        let link = link(Some(0.001), None);
        let mut transfer = link.begin(1 << 30);
        link.configure(&BucketConfig::inject_nothing());
        let began = Instant::now();
        transfer.pass(1 << 30).await;
        assert_eq!(began.elapsed(), Duration::ZERO);
    }
}
