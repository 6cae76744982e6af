//! Faults that someone else inflicted, as they tell of them: a TOML file with Unix times.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use roost_bucket::Requests;
use serde::Deserialize;

use crate::timeline::{FaultKind, Hit};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Inflicted {
    /// The load's `--start-at`.
    start_at: f64,
    /// The most by which the clock that timed the faults differs from that of a load's machine.
    clock_error_s: f64,
    #[serde(default, rename = "fault")]
    faults: Vec<Fault>,
}

/// The times mean what they do in a [`Hit`].
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Fault {
    kind: FaultKind,
    #[serde(default)]
    nodes: Vec<usize>,
    began: f64,
    in_force: f64,
    ended: Option<f64>,
    requests: Option<Requests>,
    status: Option<u16>,
}

/// The faults in the order in which they began, on a fleet of `nodes`.
pub fn read(path: &Path, nodes: usize) -> Result<Vec<Hit>> {
    let read = || parse(&std::fs::read_to_string(path)?, nodes);
    read().with_context(|| format!("reading the faults {}", path.display()))
}

fn parse(text: &str, fleet: usize) -> Result<Vec<Hit>> {
    let Inflicted { start_at, clock_error_s, faults } = toml::from_str(text)?;
    ensure!(clock_error_s >= 0.0, "clock_error_s must not be negative");
    let since_start = |unix_s: f64| {
        Duration::try_from_secs_f64(unix_s - start_at).context("a time is before start_at")
    };
    let hit = |Fault { kind, nodes, began, in_force, ended, requests, status }| {
        ensure!(nodes.iter().all(|&node| node < fleet), "the fleet has {fleet} nodes");
        let is_ordered = began <= in_force && ended.is_none_or(|ended| in_force <= ended);
        ensure!(is_ordered, "the times of the {kind} are out of order");
        let has_errors = kind == FaultKind::BucketErrors;
        ensure!(requests.is_some() == has_errors, "bucket_errors, and no other kind, has requests");
        // Each moves the way that keeps it true on every load's clock.
        Ok(Hit {
            kind,
            nodes,
            began: since_start(began - clock_error_s)?,
            in_force: since_start(in_force + clock_error_s)?,
            ended: ended.map(|ended| since_start(ended - clock_error_s)).transpose()?,
            requests,
            status,
        })
    };
    let mut hits = faults.into_iter().map(hit).collect::<Result<Vec<_>>>()?;
    hits.sort_by_key(|hit| hit.began);
    Ok(hits)
}

#[cfg(test)]
mod tests {
    use super::*;

    const FREEZE: &str = "start_at = 1000\nclock_error_s = 0.25\n\
        [[fault]]\nkind = 'freeze'\nnodes = [2]\nbegan = 1010\nin_force = 1010.5\nended = 1025";

    #[test]
    fn times_count_from_the_start_and_allow_for_the_clocks() {
        let [hit] = &parse(FREEZE, 3).unwrap()[..] else { panic!("there is one fault") };
        let seconds = [hit.began, hit.in_force, hit.ended.unwrap()].map(|at| at.as_secs_f64());
        assert_eq!(seconds, [9.75, 10.75, 24.75]);
    }

    #[test]
    fn bucket_errors_must_say_which_requests_they_failed() {
        assert!(parse(&FREEZE.replace("'freeze'", "'bucket_errors'"), 3).is_err());
        let of_writes = FREEZE.replace("'freeze'", "'bucket_errors'\nrequests = 'writes'");
        assert!(parse(&of_writes, 3).unwrap()[0].isolates());
    }

    #[test]
    fn a_fault_that_cannot_have_happened_is_refused() {
        assert!(parse(FREEZE, 2).is_err());
        assert!(parse(&FREEZE.replace("began = 1010", "began = 10"), 3).is_err());
        assert!(parse(&FREEZE.replace("ended = 1025", "ended = 1005"), 3).is_err());
    }
}
