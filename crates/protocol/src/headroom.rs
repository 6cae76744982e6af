//! Whether a fleet, under its present load, would keep P5 if it lost many nodes at once. Only operators use it.
//!
//! The model is a fluid one. Nothing moves until the lost terms are sealed. Then each database that has been
//! asked for needs a claim, which takes reads, a write and CPU, and the requests that piled up must be run. A
//! resource has caught up when what it can spare covers all that has been asked of it so far, and the slowest
//! resource decides. `journal/headroom.md` compares the estimates with runs.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// P5.
pub const LIMIT: Duration = Duration::from_secs(20);
/// Estimates end after ten minutes.
const STEPS: u32 = 6000;
const STEP_S: f64 = 0.1;
/// Before the first reply come a silence or a read lease, and about ten round trips.
const WAIT_S: f64 = 2.0;
const ROUND_TRIPS: f64 = 10.0;
/// Work is never spread quite evenly, and leases, watching and new wakes go on.
const USABLE: f64 = 0.9;
/// The segments that each log still sends in a failover.
const SEGMENTS_PER_S: f64 = 4.0;
/// Of commits, before compression, that one read of a dead log brings in.
const LOG_BYTES_PER_READ: f64 = 1e6;
const CPU_PER_CLAIM_S: f64 = 2e-3;
const REPLAYED_BYTES_PER_CPU_S: f64 = 200e6;

/// What one node holds, and what it has to spare.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Holdings {
    pub databases: f64,
    /// A claim reads the record and each layer.
    pub layers: f64,
    pub uncheckpointed_bytes: f64,
    /// That it runs as the owner.
    pub requests_per_s: f64,
    pub busy_threads: f64,
    pub threads: f64,
    /// The memory that its open databases hold, and what more of them could.
    pub database_bytes: f64,
    pub free_bytes: f64,
    pub round_trip_s: f64,
}

/// What the whole fleet may ask of the bucket each second.
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    pub reads: f64,
    pub writes: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Resource {
    Reads,
    Writes,
    Memory,
    Cpu,
    /// The bucket is so slow that the round trips alone take too long.
    Time,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Estimate {
    /// Until no request waits for the failure any more. `None` if that is not in sight.
    pub seconds: Option<f64>,
    /// What would take longer than the [`LIMIT`], the worst first. If it is empty, P5 is kept.
    pub short_of: Vec<Resource>,
}

/// The `survivors` take equal parts of what was `lost`, beside their own work.
pub fn after_loss(lost: &[Holdings], survivors: &[Holdings], budget: Budget) -> Estimate {
    let sum = |figure: fn(&Holdings) -> f64| lost.iter().map(figure).sum::<f64>();
    let (databases, owed) = (sum(|it| it.databases).max(1.0), sum(|it| it.uncheckpointed_bytes));
    let (reads_per_claim, load) =
        (1.0 + sum(|it| it.layers) / databases, sum(|it| it.busy_threads));
    let (heirs, requests_per_s) = (survivors.len() as f64, sum(|it| it.requests_per_s));
    let start = WAIT_S + ROUND_TRIPS * sum(|it| it.round_trip_s) / lost.len() as f64;

    // Requests that are spread evenly reach the most databases.
    let claims = |by: f64| databases * (1.0 - (-requests_per_s * by / databases).exp());
    let caught_up = |spare_per_s: f64, needed: &dyn Fn(f64) -> f64| {
        let mut times = (0..STEPS).map(|step| start + STEP_S * f64::from(step));
        times.find(|&at| spare_per_s * (at - start) >= needed(at)).unwrap_or(f64::INFINITY)
    };
    let least =
        |figure: fn(&Holdings) -> f64| survivors.iter().map(figure).fold(f64::MAX, f64::min);
    let reads = |by| claims(by) * reads_per_claim + owed / LOG_BYTES_PER_READ;
    let cpu = |by| claims(by) * CPU_PER_CLAIM_S + owed / REPLAYED_BYTES_PER_CPU_S + load * start;
    let spare_threads = heirs * least(|it| it.threads - it.busy_threads) - load;
    let fits = sum(|it| it.database_bytes) <= heirs * least(|it| it.free_bytes);
    let mut times = [
        (caught_up(USABLE * budget.reads, &reads), Resource::Reads),
        (caught_up(USABLE * budget.writes - SEGMENTS_PER_S * heirs, &claims), Resource::Writes),
        (if fits { start } else { f64::INFINITY }, Resource::Memory),
        (caught_up(spare_threads, &cpu), Resource::Cpu),
    ];
    times.sort_by(|a, b| b.0.total_cmp(&a.0));

    let is_late = |seconds: f64| seconds > LIMIT.as_secs_f64();
    let short = times.iter().filter(|(seconds, _)| is_late(*seconds)).map(|&(_, it)| it);
    Estimate {
        seconds: Some(times[0].0.ceil()).filter(|seconds| seconds.is_finite()),
        short_of: if is_late(start) { vec![Resource::Time] } else { short.collect() },
    }
}

/// Every node stops, and starts again at once with an empty disk.
pub fn after_restart(nodes: &[Holdings], budget: Budget) -> Estimate {
    let emptied = |node: &Holdings| Holdings {
        threads: node.threads,
        free_bytes: node.free_bytes + node.database_bytes,
        ..Holdings::default()
    };
    after_loss(nodes, &Vec::from_iter(nodes.iter().map(emptied)), budget)
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODE: Holdings = Holdings {
        databases: 750.0,
        layers: 900.0,
        uncheckpointed_bytes: 100e6,
        requests_per_s: 650.0,
        busy_threads: 0.4,
        threads: 2.0,
        database_bytes: 300e6,
        free_bytes: 1e9,
        round_trip_s: 0.15,
    };
    const AMPLE: Budget = Budget { reads: 5500.0, writes: 3500.0 };

    #[test]
    fn each_resource_is_named_when_it_alone_is_short() {
        let short_of = |node, budget| after_loss(&[node; 2], &[node; 4], budget).short_of;
        assert_eq!(short_of(NODE, AMPLE), []);
        assert_eq!(short_of(NODE, Budget { reads: 150.0, ..AMPLE }), [Resource::Reads]);
        assert_eq!(short_of(NODE, Budget { writes: 90.0, ..AMPLE }), [Resource::Writes]);
        assert_eq!(short_of(Holdings { free_bytes: 1e8, ..NODE }, AMPLE), [Resource::Memory]);
        assert_eq!(short_of(Holdings { busy_threads: 1.3, ..NODE }, AMPLE), [Resource::Cpu]);
        assert_eq!(short_of(Holdings { round_trip_s: 2.0, ..NODE }, AMPLE), [Resource::Time]);
    }

    #[test]
    fn survivors_that_cannot_carry_the_load_never_catch_up_though_a_restart_would() {
        let busy = [Holdings { busy_threads: 1.4, ..NODE }; 6];
        assert_eq!(after_loss(&busy[..2], &busy[2..], AMPLE).seconds, None);
        assert!(after_restart(&busy, AMPLE).seconds.is_some());
    }

    #[test]
    fn figures_that_make_no_sense_still_give_an_answer() {
        for figure in [0.0, 1e300, f64::NAN, f64::INFINITY] {
            let node =
                Holdings { databases: figure, round_trip_s: figure, threads: figure, ..NODE };
            assert_ne!(after_restart(&[node], Budget { reads: 0.0, ..AMPLE }).short_of, []);
        }
    }
}
