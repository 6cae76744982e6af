//! Watches a fleet while it is under load.

mod afar;
mod bare_put;
mod members;
mod stored;
mod terms;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use roost_bucket::{Control, Traffic};
use serde::{Deserialize, Serialize};
use tokio::time::MissedTickBehavior;
use tokio_util::sync::CancellationToken;

pub use self::afar::Watched;
use self::bare_put::BarePut;
pub use self::stored::stored_bytes;
pub use self::terms::{NodeCounts, TermNews};
use crate::fleet::{Fleet, Node, usage};
use crate::trouble::Troubles;

const PERIOD: Duration = Duration::from_secs(1);
/// Walking the disks is followed by a rest this many times as long, to keep it cheap.
const DISK_REST: u32 = 9;

/// Counts since the fleet started, and levels, at one moment.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sample {
    pub at: Duration,
    /// By kind of key, the probe's left out.
    pub traffic: BTreeMap<String, Traffic>,
    /// Log and pack objects.
    pub log_objects: u64,
    /// `None` if the processes are on other machines.
    pub usage: Option<Usage>,
    /// By node, and likewise empty.
    pub node_cpus: Vec<Duration>,
}

/// By the operating system's count.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub nodes_cpu: Duration,
    pub bucket_cpu: Duration,
    /// The lab's own process: the generator, and any proxies.
    pub generator_cpu: Duration,
    pub rss_bytes_mean: u64,
    pub rss_bytes_max: u64,
    /// The most that any running node has ever had.
    pub rss_bytes_peak: u64,
}

/// What the fullest disk held.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DiskSample {
    pub at: Duration,
    pub bytes_max: u64,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Observations {
    pub samples: Vec<Sample>,
    pub disks: Vec<DiskSample>,
    pub bare_puts: Vec<BarePut>,
    pub node_counts: Vec<NodeCounts>,
    /// What the bucket held at the end, without the databases that were never touched.
    pub stored_bytes: Option<u64>,
}

impl Usage {
    fn of(fleet: &Fleet) -> Self {
        let running = fleet.nodes.iter().filter(|node| node.life().is_some());
        let memory: Vec<_> = running.map(Node::memory).collect();
        let resident = || memory.iter().map(|memory| memory.resident_bytes);
        Self {
            nodes_cpu: fleet.nodes.iter().map(Node::cpu).sum(),
            bucket_cpu: fleet.bucket_cpu(),
            generator_cpu: usage::cpu(std::process::id()).unwrap_or_default(),
            rss_bytes_mean: resident().sum::<u64>() / memory.len().max(1) as u64,
            rss_bytes_max: resident().max().unwrap_or(0),
            rss_bytes_peak: memory.iter().map(|memory| memory.peak_bytes).max().unwrap_or(0),
        }
    }
}

impl Sample {
    async fn take(bucket: &Control, origin: Instant) -> Result<Self> {
        let mut stats = bucket.stats().await?;
        stats.by_kind.remove(bare_put::KIND);
        Ok(Self {
            at: origin.elapsed(),
            log_objects: stats.stored_in("log").objects + stats.stored_in("packs").objects,
            traffic: stats.by_kind,
            ..Self::default()
        })
    }

    /// NaN if the processes were out of sight.
    pub fn used(&self, figure: impl Fn(Usage) -> f64) -> f64 {
        self.usage.map_or(f64::NAN, figure)
    }

    pub fn traffic_of(&self, kind: &str) -> Traffic {
        self.traffic.get(kind).copied().unwrap_or_default()
    }

    pub fn all_traffic(&self) -> Traffic {
        self.traffic.values().fold(Traffic::default(), |sum, &traffic| sum + traffic)
    }
}

impl Observations {
    pub fn saw_processes(&self) -> bool {
        self.samples.iter().any(|sample| sample.usage.is_some())
    }

    pub fn nearest(&self, at: Duration) -> Sample {
        self.samples.iter().min_by_key(|sample| sample.at.abs_diff(at)).cloned().unwrap_or_default()
    }
}

/// Watches until `stop`. It fails if the bucket does, since nothing can be learnt after that.
pub async fn watch(
    fleet: &Arc<Fleet>,
    origin: Instant,
    troubles: &Troubles,
    stop: &CancellationToken,
) -> Result<(Observations, TermNews)> {
    let sample = async || {
        fleet.ensure_bucket_runs()?;
        for node in &fleet.nodes {
            troubles.note(node.ensure_no_crash());
        }
        let counts = Sample::take(&fleet.bucket, origin).await?;
        let node_cpus = fleet.nodes.iter().map(Node::cpu).collect();
        Ok(Sample { usage: Some(Usage::of(fleet)), node_cpus, ..counts })
    };
    let look = async |node: usize| {
        let node = &fleet.nodes[node];
        let (life, view) = (node.life()?, fleet.view(node).await.ok()?);
        (node.life() == Some(life)).then_some((life, view))
    };
    let (samples, disks, bare_puts, (news, node_counts)) = tokio::try_join!(
        each_period(origin, stop, sample),
        watch_disks(fleet, origin, stop),
        bare_put::probe(fleet.bucket_address(), origin, stop),
        async { Ok(terms::watch(&fleet.names(), look, origin, stop).await) },
    )?;
    Ok((Observations { samples, disks, bare_puts, node_counts, stored_bytes: None }, news))
}

pub async fn ensure_bucket_never_failed(bucket: &Control) -> Result<()> {
    let failures = bucket.stats().await?.own_failures;
    ensure!(failures == 0, "the bucket failed {failures} requests unasked; see its log");
    Ok(())
}

async fn each_period(
    origin: Instant,
    stop: &CancellationToken,
    sample: impl AsyncFn() -> Result<Sample>,
) -> Result<Vec<Sample>> {
    let mut samples = Vec::new();
    let mut ticks = tokio::time::interval_at(origin.into(), PERIOD);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    // One more after the stop, so that the end of the load has a sample near it.
    while !stop.is_cancelled() {
        ticks.tick().await;
        samples.push(sample().await?);
    }
    Ok(samples)
}

async fn watch_disks(
    fleet: &Arc<Fleet>,
    origin: Instant,
    stop: &CancellationToken,
) -> Result<Vec<DiskSample>> {
    let mut disks = Vec::new();
    while !stop.is_cancelled() {
        let (fleet, started) = (Arc::clone(fleet), Instant::now());
        let walk = move || fleet.nodes.iter().map(Node::disk_bytes).max().unwrap_or(0);
        let bytes_max = tokio::task::spawn_blocking(walk).await?;
        disks.push(DiskSample { at: origin.elapsed(), bytes_max });
        let rest = (started.elapsed() * DISK_REST).max(PERIOD);
        stop.run_until_cancelled(tokio::time::sleep(rest)).await;
    }
    Ok(disks)
}
