//! What the load cost: the figures that come from the bucket's counts and the operating system.

use std::ops::Range;
use std::time::Duration;

use super::clients::add_percentiles;
use super::figures::Figures;
use super::waits::Waits;
use crate::sample::{Observations, Sample, Usage};
use crate::workload::Workload;

/// The first parts of the fleet's keys.
pub const KEY_KINDS: [&str; 7] =
    ["log", "entities", "layers", "packs", "archives", "terms", "members"];
const KB: f64 = 1e3;
pub const MB: f64 = 1e6;
/// Memory and disk are in the unit of `--cache-mb` and `--disk-mb`.
pub const MIB: f64 = (1 << 20) as f64;

const USD_PER_MILLION_PUTS: f64 = 5.0;
const USD_PER_MILLION_GETS: f64 = 0.4;

/// `figures` must already hold the clients' rates.
pub fn add_figures(
    workload: &Workload,
    seen: &Observations,
    live_bytes: u64,
    figures: &mut Figures,
) {
    let (start, end) = (workload.warmup(), workload.length());
    let [first, middle, last] = [start, (start + end) / 2, end].map(|at| seen.nearest(at));
    let seconds = (last.at - first.at).as_secs_f64();
    let per_s = |count: u64| ratio(count as f64, seconds);
    let cores = |cpu: fn(Usage) -> Duration| {
        let [from, to] =
            [&first, &last].map(|sample| sample.used(|usage| cpu(usage).as_secs_f64()));
        ratio(to - from, seconds)
    };
    let commits_per_s = figures.get("commits_per_s").0;
    let requests_per_s = commits_per_s + figures.get("reads_per_s").0;

    let mut bare_puts = Waits::default();
    let timed = seen.bare_puts.iter().filter(|put| (start..end).contains(&put.sent));
    timed.for_each(|put| bare_puts.add(Some(put.took)));
    add_percentiles("bare_put", &mut bare_puts, figures);

    let traffic = last.all_traffic() - first.all_traffic();
    let requests = traffic.writes() + traffic.reads() + traffic.throttled;
    let micro_usd_per_s = USD_PER_MILLION_PUTS * per_s(traffic.puts + traffic.lists)
        + USD_PER_MILLION_GETS * per_s(traffic.gets);
    figures.add("bucket_writes_per_s", per_s(traffic.writes()));
    for kind in KEY_KINDS {
        let traffic = last.traffic_of(kind) - first.traffic_of(kind);
        figures.add(format!("bucket_{kind}_writes_per_s"), per_s(traffic.writes()));
    }
    let segments = (last.traffic_of("log") - first.traffic_of("log")).puts;
    figures.add("bucket_upkeep_writes_per_s", per_s(traffic.writes() - segments));
    figures.add("bucket_deletes_per_s", per_s(traffic.deleted_keys));
    figures.add("bucket_lists_per_s", per_s(traffic.lists));
    figures.add("bucket_reads_per_s", per_s(traffic.reads()));
    figures.add("bucket_throttled_fraction", ratio(traffic.throttled as f64, requests as f64));
    let proxy_errors = if seconds > 0.0 { traffic.proxy_errors as f64 } else { f64::NAN };
    figures.add("bucket_proxy_errors", proxy_errors);
    figures.add("bucket_mb_per_s", per_s(traffic.bytes_in + traffic.bytes_out) / MB);
    figures.add("bucket_writes_per_commit", ratio(per_s(traffic.writes()), commits_per_s));
    let kb_per_commit = |bytes| ratio(per_s(bytes) / KB, commits_per_s);
    figures.add("bucket_kb_written_per_commit", kb_per_commit(traffic.bytes_in));
    figures.add("bucket_kb_read_per_commit", kb_per_commit(traffic.bytes_out));
    for kind in ["log", "entities", "layers", "packs", "archives"] {
        let written = (last.traffic_of(kind) - first.traffic_of(kind)).bytes_in;
        figures.add(format!("bucket_{kind}_kb_written_per_commit"), kb_per_commit(written));
    }
    figures.add("usd_per_hour", micro_usd_per_s * 3_600.0 / 1e6);
    figures.add("usd_per_million_commits", ratio(micro_usd_per_s, commits_per_s));
    figures.add("log_objects_growth", ratio(last.log_objects as f64, middle.log_objects as f64));
    let stored_bytes = seen.stored_bytes.map_or(f64::NAN, |bytes| bytes as f64);
    figures.add("bucket_bytes_per_live_byte", ratio(stored_bytes, live_bytes as f64));

    let timed = seen.node_counts.iter().filter(|traffic| start < traffic.by && traffic.by <= end);
    let peer_bytes = timed.map(|traffic| traffic.peer_bytes).reduce(|sum, bytes| sum + bytes);
    let peer_kb_per_s =
        peer_bytes.map_or(f64::NAN, |bytes| bytes as f64 / KB / workload.duration_s);
    figures.add("peer_kb_per_request", ratio(peer_kb_per_s, requests_per_s));

    add_owed_work(workload, seen, figures);

    let node_cores = cores(|usage| usage.nodes_cpu);
    let mib = |bytes: Option<u64>| bytes.map_or(f64::NAN, |bytes| bytes as f64 / MIB);
    figures.add("node_cpu_us_per_request", ratio(node_cores * 1e6, requests_per_s));
    figures.add("node_cpu_imbalance", cpu_imbalance(&first, &last));
    let peaks = seen.samples.iter().filter_map(|sample| Some(sample.usage?.rss_bytes_peak));
    figures.add("node_rss_mb_max", mib(peaks.max()));
    figures.add("node_disk_mb_max", mib(seen.disks.iter().map(|disk| disk.bytes_max).max()));
    figures.add("node_cpu_cores", node_cores);
    figures.add("bucket_cpu_cores", cores(|usage| usage.bucket_cpu));
    figures.add("generator_cpu_cores", cores(|usage| usage.generator_cpu));
}

/// The commits that wait for a checkpoint, which must level off.
fn add_owed_work(workload: &Workload, seen: &Observations, figures: &mut Figures) {
    let (start, quarter) = (workload.warmup(), (workload.length() - workload.warmup()) / 4);
    let owed_in = |quarters: Range<u32>| {
        let times = start + quarter * quarters.start..start + quarter * quarters.end;
        let looks = seen.node_counts.iter().filter(move |look| times.contains(&look.by));
        looks.filter_map(|look| Some(look.uncheckpointed_bytes? as f64 / MIB))
    };
    let mean = |of: Range<u32>| ratio(owed_in(of.clone()).sum(), owed_in(of).count() as f64);
    figures.add("node_uncheckpointed_mb_max", owed_in(0..4).fold(f64::NAN, f64::max));
    figures.add("uncheckpointed_growth", ratio(mean(3..4), mean(2..3)));
}

/// The busiest node's CPU time over the mean, of the nodes that ran at all.
fn cpu_imbalance(first: &Sample, last: &Sample) -> f64 {
    let used =
        last.node_cpus.iter().zip(&first.node_cpus).map(|(to, from)| to.saturating_sub(*from));
    let used: Vec<f64> = used.filter(|cpu| !cpu.is_zero()).map(|cpu| cpu.as_secs_f64()).collect();
    let busiest = used.iter().copied().fold(0.0, f64::max);
    ratio(busiest * used.len() as f64, used.iter().sum())
}

/// A share of nothing is no figure at all.
fn ratio(amount: f64, whole: f64) -> f64 {
    if whole > 0.0 { amount / whole } else { f64::NAN }
}

#[cfg(test)]
mod tests {
    use roost_bucket::Traffic;

    use super::*;
    use crate::sample::NodeCounts;

    #[test]
    fn costs_cover_only_the_timed_part_and_deletes_are_writes_but_free() {
        let workload = Workload::parse(include_str!("../../../../workloads/smoke.toml")).unwrap();
        let sample = |second: u64| {
            let busy_s = second.clamp(3, 48);
            let (puts, gets, deleted_keys) = (100 * busy_s, 250 * busy_s, 50 * busy_s);
            let (bytes_in, bytes_out) = (4_000_000 * busy_s, 500_000 * busy_s);
            Sample {
                at: Duration::from_secs(second),
                traffic: [(
                    "log".into(),
                    Traffic { puts, gets, deleted_keys, bytes_in, bytes_out, ..Traffic::default() },
                )]
                .into(),
                usage: Some(Usage {
                    nodes_cpu: Duration::from_millis(500 * busy_s),
                    ..Usage::default()
                }),
                node_cpus: [375, 125, 0].map(|ms| Duration::from_millis(ms * busy_s)).into(),
                ..Sample::default()
            }
        };
        let exchanged = |second| NodeCounts {
            by: Duration::from_secs(second),
            peer_bytes: 5_000_000,
            uncheckpointed_bytes: Some(second.min(20) << 20),
        };
        let seen = Observations {
            samples: (0..60).map(sample).collect(),
            node_counts: (0..60).map(exchanged).collect(),
            ..Observations::default()
        };
        let mut figures = Figures::default();
        figures.add("commits_per_s", 1000.0);
        figures.add("reads_per_s", 1500.0);
        add_figures(&workload, &seen, 0, &mut figures);

        assert_eq!(figures.get("bucket_log_writes_per_s").0, 150.0);
        assert_eq!(figures.get("bucket_writes_per_commit").0, 0.15);
        assert_eq!(figures.get("usd_per_million_commits").0, 0.6);
        assert_eq!(figures.get("node_cpu_us_per_request").0, 200.0);
        assert_eq!(figures.get("bucket_upkeep_writes_per_s").0, 50.0);
        assert_eq!(figures.get("bucket_kb_written_per_commit").0, 4.0);
        assert_eq!(figures.get("bucket_kb_read_per_commit").0, 0.5);
        assert_eq!(figures.get("usd_per_hour").0, 2.16);
        assert_eq!(figures.get("node_cpu_imbalance").0, 1.5);
        assert_eq!(figures.get("peer_kb_per_request").0, 2.0);
        assert_eq!(figures.get("bucket_log_kb_written_per_commit").0, 4.0);
        assert_eq!(figures.get("node_uncheckpointed_mb_max").0, 20.0);
        assert_eq!(figures.get("uncheckpointed_growth").0, 1.0);
    }
}
