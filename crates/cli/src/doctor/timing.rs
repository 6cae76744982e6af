//! How long the bucket takes, and how long a commit would therefore wait.

use std::iter;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use rand::seq::IndexedRandom;
use roost_node::world::{Bucket, Condition, Put, Runtime};
use serde::Serialize;
use tokio::time::{Instant, timeout};

use super::Scratch;
use crate::error::{Error, Exit, Result};
use crate::output::count;
use crate::table::{Cell, number, table, text};

/// About a busy node's segment, or the record of a small database.
const OBJECT_BYTES: usize = 32 << 10;
const AT_ONCE: usize = 8;
const REQUEST_TIME: Duration = Duration::from_secs(10);
/// The time between a node's segments, when it has a bucket nearly to itself and when 80 share one.
const FEW_NODES_GAP_MS: f64 = 20.0;
const MANY_NODES_GAP_MS: f64 = 48.0;
const COMMITS_DRAWN: usize = 20_000;

#[derive(Serialize)]
pub(super) struct Timing {
    samples: u32,
    failures: usize,
    write_ms: Spread,
    read_ms: Spread,
    estimated_commit_ms_few_nodes: Spread,
    estimated_commit_ms_80_nodes: Spread,
}

#[derive(Debug, Serialize)]
struct Spread {
    p50: f64,
    p90: f64,
    p99: f64,
    max: f64,
}

pub(super) async fn measure(scratch: &Scratch, samples: u32) -> Result<Timing> {
    // An object that began with `<` or `{` would be taken for a proxy's error page when it was read.
    let bytes: Bytes = iter::once(0).chain(rand::random_iter()).take(OBJECT_BYTES).collect();
    // Each on a key of its own, since some stores limit how often one may be written.
    let keys: Vec<_> = (0..samples).map(|_| scratch.new_key()).collect();
    let write = async |key: &str| {
        matches!(
            scratch.bucket.put(Runtime::Log, key, bytes.clone(), Condition::Absent).await,
            Put::Won(..)
        )
    };
    let read =
        async |key: &str| matches!(scratch.bucket.get(Runtime::Log, key, None).await, Ok(Some(_)));
    let (written, writes): (Vec<_>, Vec<_>) = time(&keys, write).await.into_iter().unzip();
    let reads: Vec<_> = time(&written, read).await.into_iter().map(|(_, ms)| ms).collect();
    if reads.len() < keys.len() / 2 {
        return Err(Error::new(
            Exit::UnfitBucket,
            "most of the bucket's requests fail, or take over 10 s",
        ));
    }
    Ok(Timing {
        samples,
        failures: keys.len() - reads.len(),
        estimated_commit_ms_few_nodes: commit_waits(&writes, FEW_NODES_GAP_MS),
        estimated_commit_ms_80_nodes: commit_waits(&writes, MANY_NODES_GAP_MS),
        write_ms: Spread::of(writes),
        read_ms: Spread::of(reads),
    })
}

/// The keys for which the request succeeded, each with its milliseconds.
async fn time(keys: &[String], request: impl AsyncFn(&str) -> bool) -> Vec<(String, f64)> {
    let timed = async |key: &String| {
        let began = Instant::now();
        let succeeded = timeout(REQUEST_TIME, request(key)).await.unwrap_or(false);
        succeeded.then(|| (key.clone(), began.elapsed().as_secs_f64() * 1e3))
    };
    stream::iter(keys)
        .map(&timed)
        .buffer_unordered(AT_ONCE)
        .filter_map(std::future::ready)
        .collect()
        .await
}

/// A commit waits for the next segment, and every later one carries it until one of them lands.
fn commit_waits(writes_ms: &[f64], gap_ms: f64) -> Spread {
    let mut chance = rand::rng();
    let wait = |_| {
        let (mut sent, mut landed) = (rand::random_range(0.0..gap_ms), f64::INFINITY);
        while sent < landed {
            landed =
                landed.min(sent + writes_ms.choose(&mut chance).expect("some writes succeeded"));
            sent += gap_ms;
        }
        landed
    };
    Spread::of((0..COMMITS_DRAWN).map(wait).collect())
}

impl Spread {
    fn of(mut times_ms: Vec<f64>) -> Self {
        times_ms.sort_by(f64::total_cmp);
        let at = |percent: usize| {
            (times_ms[(times_ms.len() * percent).div_ceil(100) - 1] * 10.0).round() / 10.0
        };
        Self { p50: at(50), p90: at(90), p99: at(99), max: at(100) }
    }

    fn row(&self, what: &str) -> Vec<Cell> {
        let figures = [self.p50, self.p90, self.p99, self.max].map(|ms| number(format!("{ms:.1}")));
        [text(what)].into_iter().chain(figures).collect()
    }
}

impl Timing {
    pub fn text(&self) -> String {
        let kib = OBJECT_BYTES >> 10;
        let rows = [
            self.write_ms.row(&format!("write {kib} KiB")),
            self.read_ms.row(&format!("read {kib} KiB")),
        ];
        let (few, many) = (&self.estimated_commit_ms_few_nodes, &self.estimated_commit_ms_80_nodes);
        format!(
            "{}\n{} of each, {AT_ONCE} at once, with {}.\n\n\
             A commit waits for the fastest of several writes. From these figures, on nodes with CPU to spare, expect\n  \
             on a few nodes  p50 {:.0} ms, p99 {:.0} ms\n  \
             on 80 nodes     p50 {:.0} ms, p99 {:.0} ms\n\
             A sleeping database first takes a read and a write to wake: about {:.0} ms more.",
            table(&["milliseconds", "p50", "p90", "p99", "max"], rows),
            self.samples,
            count(self.failures, "failure"),
            few.p50,
            few.p99,
            many.p50,
            many.p99,
            self.read_ms.p50 + self.write_ms.p50,
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stall_in_one_write_of_fifty_hardly_shows_in_the_commits() {
        let writes = [vec![100.0; 49], vec![5000.0]].concat();
        let waits = commit_waits(&writes, 20.0);
        assert!(waits.p50 > 100.0 && waits.p99 < 140.0, "{waits:?}");
    }
}
