use std::f64::consts::TAU;

use super::*;

/// A store whose latency is a floor and a log-normal, and that stalls on one request in 500.
#[derive(Clone, Copy)]
pub(crate) struct Store {
    floor_ms: f64,
    sigma: f64,
    /// The part of the variance that requests share, which drifts over two seconds.
    correlation: f64,
    shared: (Instant, f64),
    draws: u64,
}

impl Store {
    pub const CLOUD: Self = Self::of(50.0, 0.9);
    pub const S3: Self = Self::of(50.0, 0.458);
    pub const EXPRESS: Self = Self::of(3.0, 0.6);
    pub const LOCAL: Self = Self::of(0.2, 0.3);

    const fn of(floor_ms: f64, sigma: f64) -> Self {
        let shared = (Instant::from_origin(Duration::ZERO), 0.0);
        Self { floor_ms, sigma, correlation: 0.0, shared, draws: 0 }
    }

    pub fn correlated(self, correlation: f64) -> Self {
        Self { correlation, ..self }
    }

    pub fn latency(&mut self, now: Instant) -> Duration {
        let kept = (-(now - self.shared.0).as_secs_f64() / 2.0).exp();
        self.shared = (now, kept * self.shared.1 + (1.0 - kept * kept).sqrt() * self.normal());
        let own = (1.0 - self.correlation).sqrt() * self.normal();
        let deviation = self.correlation.sqrt() * self.shared.1 + own;
        let ms = (self.floor_ms * (1.0 + (self.sigma * deviation).exp())).min(600.0);
        let stall_ms = if self.uniform() < 0.002 { 2000.0 + 6000.0 * self.uniform() } else { 0.0 };
        Duration::from_secs_f64((ms + stall_ms) / 1e3)
    }

    pub fn uniform(&mut self) -> f64 {
        self.draws += 1;
        (xxhash_rust::xxh3::xxh3_64(&self.draws.to_le_bytes()) >> 11) as f64 / (1u64 << 53) as f64
    }

    fn normal(&mut self) -> f64 {
        (-2.0 * (1.0 - self.uniform()).ln()).sqrt() * (TAU * self.uniform()).cos()
    }
}

/// The pauses that are planned for `store`, in steps of 20 ms.
fn plan(mut store: Store, overdue_ms: u64) -> Vec<u32> {
    let (mut latencies, step) = (Latencies::default(), Duration::from_millis(20));
    let sent = (0..KEPT as u32).map(|number| Instant::from_origin(step * number));
    let trace = sent.filter_map(|at| latencies.record(at, store.latency(at))).last().unwrap();
    trace.replay(step, Duration::from_millis(overdue_ms), Price::OF_A_REQUEST).pauses
}

#[test]
fn copies_go_early_only_where_a_request_can_be_quick_beside_a_slow_one() {
    assert_eq!(plan(Store::CLOUD, 208)[..2], [1, 1]);
    assert!(plan(Store::CLOUD.correlated(1.0), 208)[0] > 4);
}

#[test]
fn a_request_that_is_slower_than_any_seen_is_copied() {
    let (step, overdue) = (Duration::from_millis(20), Duration::from_secs(1));
    let trace = Trace::of(vec![0.05; FEWEST]);
    assert_eq!(trace.replay(step, overdue, Price::OF_BYTES).pauses, [3]);
}

#[test]
fn a_request_is_sent_several_times_at_once_only_where_latencies_vary_enough() {
    let copies = [Store::CLOUD, Store::S3, Store::EXPRESS, Store::LOCAL].map(|mut store| {
        // The store's own late copy ends a stall.
        let longest_s = store.floor_ms * 6e-3;
        let took = |_| store.latency(Instant::default()).as_secs_f64().min(longest_s);
        Trace::of((0..KEPT).map(took).collect()).copies_at_once(9)
    });
    assert_eq!(copies, [3, 2, 2, 1]);
}

#[test]
fn latencies_are_kept_in_the_order_of_sending() {
    let mut latencies = Latencies::default();
    let at = |ms| Instant::from_origin(Duration::from_millis(ms));
    let mut record = |ms| latencies.record(at(ms), Duration::from_millis(ms));
    let trace = (0..FEWEST as u64).rev().find_map(&mut record).unwrap();
    assert!(trace.took_s.is_sorted());
}
