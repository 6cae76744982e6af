//! The last minutes of a node's work, kept so that a console has something to show when it opens.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus::Histogram;
use prometheus::core::Metric;
use serde::{Deserialize, Serialize};

use crate::runtime::metrics::{Verb, WAITS};
use crate::server::Server;
use crate::world::Instant;

pub(super) const TICK: Duration = Duration::from_secs(2);
pub(super) const KEPT: Duration = Duration::from_secs(600);

/// How many waits ended in each of [`WAITS`]' ranges, and beyond the last. Unlike percentiles,
/// these can be added up over nodes.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Waits([u64; WAITS.len() + 1]);

/// What happened in some time, at one node or at many.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Tally {
    requests: Waits,
    commits: Waits,
    reads: Waits,
    failures: u64,
    wakes: u64,
    bucket_writes: u64,
    bucket_reads: u64,
    throttled: u64,
    segments: u64,
    cpu_us: u64,
    /// What the budget allowed, in thousandths of a request.
    write_allowance: u64,
    read_allowance: u64,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Rates {
    pub requests_per_s: f64,
    pub failures_per_s: f64,
    pub commits_per_s: f64,
    pub reads_per_s: f64,
    pub wakes_per_s: f64,
    pub commit_p50_ms: Option<f64>,
    pub commit_p99_ms: Option<f64>,
    pub read_p99_ms: Option<f64>,
    pub request_p99_ms: Option<f64>,
    pub bucket_writes_per_s: f64,
    pub bucket_write_share: f64,
    pub bucket_reads_per_s: f64,
    pub bucket_read_share: f64,
    pub throttled_per_s: f64,
    pub segments_per_s: f64,
    pub cpu_cores: f64,
}

impl Waits {
    fn of(histogram: &Histogram) -> Self {
        let metric = histogram.metric();
        let histogram = metric.get_histogram();
        let up_to = histogram.get_bucket().iter().map(|range| range.cumulative_count());
        let (mut waits, mut below) = (Self::default(), 0);
        for (count, up_to) in waits.0.iter_mut().zip(up_to.chain([histogram.get_sample_count()])) {
            *count = up_to - std::mem::replace(&mut below, up_to);
        }
        waits
    }

    fn count(&self) -> f64 {
        self.0.iter().map(|&count| count as f64).sum()
    }

    /// Interpolated within its range, as Prometheus does it.
    fn quantile_ms(&self, quantile: f64) -> Option<f64> {
        let (mut rank, mut from) = (self.count() * quantile, 0.0);
        for (count, to) in self.0.map(|count| count as f64).into_iter().zip(WAITS) {
            if count > 0.0 && rank <= count {
                return Some(rounded((from + (to - from) * rank / count) * 1e3));
            }
            (rank, from) = (rank - count, to);
        }
        (rank > 0.0).then_some(from * 1e3)
    }
}

impl Tally {
    /// All since the node started.
    fn so_far(server: &Server) -> Self {
        let metrics = &server.metrics;
        Self {
            requests: Waits::of(&metrics.request_waits),
            commits: Waits::of(&metrics.commit_waits),
            reads: Waits::of(&metrics.read_waits),
            failures: metrics.failures(),
            wakes: metrics.wakes.get_sample_count(),
            bucket_writes: [Verb::Put, Verb::List, Verb::Delete]
                .map(|v| metrics.sent(v))
                .iter()
                .sum(),
            bucket_reads: metrics.sent(Verb::Get),
            throttled: metrics.throttled(),
            segments: metrics.segments(),
            cpu_us: server.tasks.usage().cpu.as_micros() as u64,
            write_allowance: 0,
            read_allowance: 0,
        }
    }

    pub fn plus(self, other: Self) -> Self {
        self.combined(other, u64::saturating_add)
    }

    fn combined(self, other: Self, by: fn(u64, u64) -> u64) -> Self {
        let waits = |a: Waits, b: Waits| Waits(std::array::from_fn(|i| by(a.0[i], b.0[i])));
        Self {
            requests: waits(self.requests, other.requests),
            commits: waits(self.commits, other.commits),
            reads: waits(self.reads, other.reads),
            failures: by(self.failures, other.failures),
            wakes: by(self.wakes, other.wakes),
            bucket_writes: by(self.bucket_writes, other.bucket_writes),
            bucket_reads: by(self.bucket_reads, other.bucket_reads),
            throttled: by(self.throttled, other.throttled),
            segments: by(self.segments, other.segments),
            cpu_us: by(self.cpu_us, other.cpu_us),
            write_allowance: by(self.write_allowance, other.write_allowance),
            read_allowance: by(self.read_allowance, other.read_allowance),
        }
    }

    pub fn rates(&self, over: Duration) -> Rates {
        let per_s = |count: f64| rounded(count / over.as_secs_f64());
        Rates {
            requests_per_s: per_s(self.requests.count()),
            failures_per_s: per_s(self.failures as f64),
            commits_per_s: per_s(self.commits.count()),
            reads_per_s: per_s(self.reads.count()),
            wakes_per_s: per_s(self.wakes as f64),
            commit_p50_ms: self.commits.quantile_ms(0.5),
            commit_p99_ms: self.commits.quantile_ms(0.99),
            read_p99_ms: self.reads.quantile_ms(0.99),
            request_p99_ms: self.requests.quantile_ms(0.99),
            bucket_writes_per_s: per_s(self.bucket_writes as f64),
            bucket_write_share: per_s(self.write_allowance as f64 / 1e3),
            bucket_reads_per_s: per_s(self.bucket_reads as f64),
            bucket_read_share: per_s(self.read_allowance as f64 / 1e3),
            throttled_per_s: per_s(self.throttled as f64),
            segments_per_s: per_s(self.segments as f64),
            cpu_cores: per_s(self.cpu_us as f64 / 1e6),
        }
    }
}

fn rounded(value: f64) -> f64 {
    (value * 100.0).round() / 100.0
}

/// A tally for each tick, with the time at which it ended.
#[derive(Default)]
pub(crate) struct History(Mutex<VecDeque<(Instant, Tally)>>);

impl History {
    /// The ticks that ended within `span` of now, newest first, each with how long ago it did.
    pub(super) fn last(&self, span: Duration, now: Instant) -> Vec<(Duration, Tally)> {
        let ticks = self.0.lock();
        let aged = ticks.iter().rev().map(|(ended, tally)| (now - *ended, *tally));
        aged.take_while(|(age, _)| *age <= span).collect()
    }
}

pub(in crate::server) async fn keep_history(server: Arc<Server>) {
    let mut before = Tally::so_far(&server);
    loop {
        // Ticks end at round times of the wall clock, so that those of different nodes line up.
        let past = (server.tasks.wall_clock() + TICK / 2).as_millis() % TICK.as_millis();
        server.tasks.sleep(TICK * 3 / 2 - Duration::from_millis(past as u64)).await;
        let so_far = Tally::so_far(&server);
        let allowance = |share: f64| (share * TICK.as_secs_f64() * 1e3) as u64;
        let tick = Tally {
            write_allowance: allowance(server.store.writes.share()),
            read_allowance: allowance(server.store.reads.share()),
            ..so_far.combined(std::mem::replace(&mut before, so_far), u64::saturating_sub)
        };
        let mut ticks = server.history.0.lock();
        if ticks.len() as u64 >= KEPT.as_secs() / TICK.as_secs() {
            ticks.pop_front();
        }
        ticks.push_back((server.tasks.now(), tick));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::runtime::metrics::Metrics;

    fn commits(waits_s: impl IntoIterator<Item = f64>) -> Tally {
        let histogram = Metrics::new().commit_waits;
        waits_s.into_iter().for_each(|wait| histogram.observe(wait));
        Tally { commits: Waits::of(&histogram), ..Tally::default() }
    }

    #[test]
    fn a_fleets_percentile_is_that_of_all_its_commits() {
        let (busy, slow) = (commits([0.12; 995]), commits([2.5; 5]));
        assert!(slow.rates(TICK).commit_p99_ms.unwrap() > 2000.0);
        let both = busy.plus(slow).rates(TICK);
        assert!((100.0..=150.0).contains(&both.commit_p99_ms.unwrap()), "{both:?}");
        assert_eq!(both.commits_per_s, 500.0);
    }

    #[test]
    fn no_commits_have_no_percentile_and_endless_ones_have_the_largest() {
        assert_eq!(commits([]).rates(TICK).commit_p50_ms, None);
        assert_eq!(commits([99.0]).rates(TICK).commit_p50_ms, Some(20_000.0));
    }
}
