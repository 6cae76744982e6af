//! The flags that a workload gives `roost serve`, less those that the build under test lacks.
//!
//! One lab drives old and new builds alike, so that their figures can be compared.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};

use crate::workload;

pub struct Settings {
    /// What every node is told.
    common: Vec<String>,
    /// `None` if nodes are told no zone.
    zones: Option<usize>,
    /// For the report: a sentence for each field of the workload that the build could not be given.
    pub omissions: Vec<String>,
}

impl Settings {
    /// `takes` says whether the build knows an argument of the form `--flag=value`.
    pub fn new(
        fleet: &workload::Fleet,
        threads: usize,
        takes: impl Fn(&str) -> Result<bool>,
    ) -> Result<Self> {
        let mut common = vec![
            format!("--bucket=s3://{}", fleet.bucket_name),
            format!("--lease={}ms", (fleet.lease_s * 1000.0).round()),
            format!("--cache-mb={}", fleet.cache_mb),
            format!("--disk-mb={}", fleet.disk_mb),
            format!("--threads={threads}"),
        ];
        let mut omissions = Vec::new();
        let mut if_taken = |field: &str, flag: &str, value: Option<String>| {
            let Some(value) = value else { return anyhow::Ok(None) };
            let argument = format!("{flag}={value}");
            if takes(&argument)? {
                return Ok(Some(argument));
            }
            omissions.push(format!(
                "This roost has no {flag}, so the nodes ran without the workload's {field}."
            ));
            Ok(None)
        };
        for (field, flag, value) in [
            ("memory_mb", "--memory-mb", fleet.memory_mb.map(|mb| mb.to_string())),
            ("rebalance", "--rebalance", (!fleet.rebalance).then(|| "off".into())),
            ("commit_target_ms", "--commit-target", fleet.commit_target_ms.map(duration)),
            ("retain_s", "--retain", fleet.retain_s.map(|seconds| duration(seconds * 1000.0))),
        ] {
            common.extend(if_taken(field, flag, value)?);
        }
        let zone = if_taken("zones", "--zone", (fleet.zones > 1).then(|| zone_name(0)))?;
        Ok(Self { common, zones: zone.map(|_| fleet.zones), omissions })
    }

    pub fn require_tokens(&mut self, public_keys: &Path) {
        self.common.push(format!("--keys={}", public_keys.display()));
    }

    pub fn of_node(&self, index: usize) -> impl Iterator<Item = String> {
        let zone = self.zones.map(|zones| format!("--zone={}", zone_name(index % zones)));
        self.common.iter().cloned().chain(zone)
    }
}

/// Arguments are read in order, so `--help` is reached only if the one before it is known.
pub fn serve_takes(roost: &Path, argument: &str) -> Result<bool> {
    let output = Command::new(roost).args(["serve", argument, "--help"]).output();
    let output = output.with_context(|| format!("running {}", roost.display()))?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    let is_unknown = complaint.contains("unexpected argument");
    ensure!(output.status.success() || is_unknown, "roost serve {argument}: {complaint}");
    Ok(output.status.success())
}

fn zone_name(zone: usize) -> String {
    format!("z{zone}")
}

fn duration(ms: f64) -> String {
    match ms.round() as u64 {
        0 => "0".into(),
        ms if ms % 1000 == 0 => format!("{}s", ms / 1000),
        ms => format!("{ms}ms"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ALL: &str = "commit_target_ms = 180\nretain_s = 600\nzones = 3";

    /// The optional flags of node 4 and the omissions, on a build that lacks `lacking`.
    fn flags(fields: &str, lacking: &[&str]) -> (Vec<String>, Vec<String>) {
        let fleet = toml::from_str(&format!("nodes = 6\n{fields}")).unwrap();
        let takes = |argument: &str| Ok(!lacking.iter().any(|flag| argument.starts_with(flag)));
        let settings = Settings::new(&fleet, 1, takes).unwrap();
        let optional = settings.of_node(4).skip_while(|flag| flag != "--threads=1").skip(1);
        (optional.collect(), settings.omissions)
    }

    #[test]
    fn nodes_get_the_flags_that_the_workload_states_and_no_others() {
        let (given, omissions) = flags(ALL, &[]);
        assert_eq!(given, ["--commit-target=180ms", "--retain=600s", "--zone=z1"]);
        assert!(omissions.is_empty());
        assert_eq!(flags("retain_s = 0", &[]).0, ["--retain=0"]);
        assert_eq!(flags("", &["--zone"]), (vec![], vec![]));
    }

    #[test]
    fn a_flag_that_the_build_lacks_is_left_out_and_reported() {
        let (given, omissions) = flags(ALL, &["--commit-target", "--zone"]);
        assert_eq!(given, ["--retain=600s"]);
        let [target, zone] = &omissions[..] else { panic!("{omissions:?}") };
        assert!(target.contains("no --commit-target") && target.contains("commit_target_ms"));
        assert!(zone.contains("no --zone") && zone.contains("zones"));
    }
}
