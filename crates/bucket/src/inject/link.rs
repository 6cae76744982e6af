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
    pub fn new(config: &BucketConfig) -> Self {
        let (speeds, read_at) = (Speeds::of(config), Instant::now());
        let odometer = Odometer { speeds, reading: 0.0, read_at, ends: BTreeSet::new(), begun: 0 };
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
    reading: f64,
    read_at: Instant,
    /// Of the transfers in flight.
    ends: BTreeSet<End>,
    begun: u64,
}

impl Odometer {
    fn speed(&self) -> f64 {
        self.speeds.stream.min(self.speeds.total / self.ends.len().max(1) as f64)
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
