//! A workload file: the fleet, the bucket, the load, the faults and the marks to meet.

mod draw;
mod fault;
mod group;
mod overload;
mod runaway;
mod scale;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use roost_bucket::BucketConfig;
use roost_format::Tenant;
use serde::Deserialize;

pub use fault::Fault;
pub use group::{Group, ReadMix, Sizes, WriteMix};
pub use overload::Overload;
pub use runaway::{Runaway, RunawayGroup};

use self::runaway::AnyGroup;
use crate::history::DatabaseId;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub name: String,
    pub seed: u64,
    pub warmup_s: f64,
    pub duration_s: f64,
    pub fleet: Fleet,
    #[serde(default)]
    pub clients: Clients,
    #[serde(default)]
    pub bucket: BucketConfig,
    /// As the file lists them. Parsing sorts them into the next two.
    #[serde(rename = "group")]
    unsorted_groups: Vec<AnyGroup>,
    /// The groups whose requests are timed and checked.
    #[serde(skip)]
    pub groups: Vec<Group>,
    #[serde(skip)]
    pub runaways: Vec<RunawayGroup>,
    #[serde(default, rename = "fault")]
    pub faults: Vec<Fault>,
    // Gains figures of goodput, and leave for requests to go unanswered; there is no gain to
    // measure. Off because that leave would hide a failure in any other run. Turn it on only for a
    // spike of three times the capacity. See journal/overload-in-the-lab.md.
    pub overload: Option<Overload>,
    /// Marks by the name of the report's field.
    #[serde(default)]
    pub expect: BTreeMap<String, Mark>,
    /// 1 unless the workload was [scaled](Self::scaled).
    #[serde(skip, default = "full_scale")]
    pub scale: f64,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fleet {
    pub nodes: usize,
    /// By default, each node's share of the machine's cores.
    pub threads: Option<usize>,
    #[serde(default = "default_lease_s")]
    pub lease_s: f64,
    #[serde(default = "default_cache_mb")]
    pub cache_mb: u64,
    #[serde(default = "default_disk_mb")]
    pub disk_mb: u64,
    /// By default the node finds its own limit.
    pub memory_mb: Option<u64>,
    #[serde(default = "default_rebalance")]
    pub rebalance: bool,
    /// Each node's `--commit-target`.
    pub commit_target_ms: Option<f64>,
    /// Each node's `--retain`.
    pub retain_s: Option<f64>,
    /// Node `i` is in zone `i` modulo this.
    #[serde(default = "default_zones")]
    pub zones: usize,
    /// One that ends in `--x-s3` has the ways of S3 Express.
    #[serde(default = "default_bucket_name")]
    pub bucket_name: String,
}

fn default_bucket_name() -> String {
    "lab".into()
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Clients {
    // Gains a fleet that forwards almost nothing, which saved 18% of its CPU. Off because stock
    // clients cannot do it. Turn it on to measure what Roost's own clients get. See
    // journal/cpu-per-request.md.
    /// Whether first attempts go to the home that `Roost-Route` has named.
    pub routed: bool,
    attempt_s: f64,
    // Gains reads that wait for no bucket, and one wait for a transaction. Off because the main job is
    // judged with default settings. Turn it on for a second run. See journal/provisional-steps.md.
    /// The `Roost-Read` that every request bears.
    pub reads: Option<Reads>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Reads {
    Quick,
    Provisional,
    Strict,
}

impl Reads {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Quick => "quick",
            Self::Provisional => "provisional",
            Self::Strict => "strict",
        }
    }
}

impl Default for Clients {
    fn default() -> Self {
        Self { routed: false, attempt_s: 3.0, reads: None }
    }
}

impl Clients {
    /// A request that has waited this long is unanswered.
    pub const GIVE_UP_AFTER: Duration = Duration::from_secs(60);

    /// How long an attempt lasts.
    pub fn attempt(&self) -> Duration {
        Duration::from_secs_f64(self.attempt_s)
    }
}

/// Inclusive bounds on one field of the report.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Mark {
    pub min: Option<f64>,
    pub max: Option<f64>,
}

fn full_scale() -> f64 {
    1.0
}

fn default_lease_s() -> f64 {
    10.0
}

fn default_cache_mb() -> u64 {
    512
}

fn default_disk_mb() -> u64 {
    4096
}

fn default_rebalance() -> bool {
    true
}

fn default_zones() -> usize {
    1
}

impl Workload {
    pub fn from_file(path: &Path) -> Result<Self> {
        let read = || Self::parse(&std::fs::read_to_string(path)?);
        read().with_context(|| format!("reading the workload {}", path.display()))
    }

    pub fn parse(text: &str) -> Result<Self> {
        let mut workload: Self = toml::from_str(text)?;
        for group in std::mem::take(&mut workload.unsorted_groups) {
            match group {
                AnyGroup::Timed(group) => workload.groups.push(*group),
                AnyGroup::Runaway(group) => workload.runaways.push(group),
            }
        }
        workload.validate()?;
        Ok(workload)
    }

    pub fn warmup(&self) -> Duration {
        Duration::from_secs_f64(self.warmup_s)
    }

    /// Warm-up and the timed part together.
    pub fn length(&self) -> Duration {
        Duration::from_secs_f64(self.warmup_s + self.duration_s)
    }

    /// The first fleet and all the nodes that join it later.
    pub fn nodes_ever(&self) -> usize {
        let named = self.faults.iter().flat_map(|fault| &fault.nodes);
        named.map(|node| node + 1).fold(self.fleet.nodes, usize::max)
    }

    /// The name of every group, runaways included, and its tenant if it has one.
    pub fn tenants(&self) -> impl Iterator<Item = (&str, Option<&str>)> {
        let timed = self.groups.iter().map(|group| (&*group.name, group.tenant.as_deref()));
        timed.chain(self.runaways.iter().map(|group| (&*group.name, group.tenant.as_deref())))
    }

    /// A tenant is a claim in a token, so a fleet with tenants has keys.
    pub fn needs_keys(&self) -> bool {
        self.tenants().any(|(_, tenant)| tenant.is_some())
    }

    /// The database whose owner a fault with `owner_of` strikes.
    pub fn first_database_of(&self, group: &str) -> Option<DatabaseId> {
        let group = self.groups.iter().position(|known| known.name == group)?;
        Some(DatabaseId { group: group.try_into().ok()?, number: 0 })
    }

    pub fn with_warmup(mut self, warmup_s: f64) -> Result<Self> {
        self.warmup_s = warmup_s;
        self.validate().map(|()| self)
    }

    pub fn with_stored(mut self, name: &str, stored: u32) -> Result<Self> {
        let group = self.groups.iter_mut().find(|group| group.name == name);
        group.with_context(|| format!("no group {name}"))?.stored = stored;
        self.validate().map(|()| self)
    }

    fn validate(&self) -> Result<()> {
        ensure!(is_amount(self.warmup_s), "warmup_s must not be negative");
        ensure!(
            self.bucket.ranges <= 1 || self.warmup_s > 0.0,
            "ranges are cut by the requests of warm-up, so warmup_s must be above 0"
        );
        ensure!(is_positive(self.duration_s), "duration_s must be positive");
        ensure!(is_positive(self.fleet.lease_s), "lease_s must be positive");
        ensure!(self.fleet.nodes > 0, "a fleet needs a node");
        ensure!(self.fleet.threads != Some(0), "a node needs a thread");
        ensure!(self.fleet.zones > 0, "zones must be at least 1");
        let is_target = |ms: f64| ms.is_finite() && ms >= 1.0;
        ensure!(
            self.fleet.commit_target_ms.is_none_or(is_target),
            "commit_target_ms must be at least 1"
        );
        ensure!(self.fleet.retain_s.is_none_or(is_amount), "retain_s must not be negative");
        let longest_s = Clients::GIVE_UP_AFTER.as_secs_f64();
        ensure!(
            is_positive(self.clients.attempt_s) && self.clients.attempt_s <= longest_s,
            "attempt_s must be above 0 and at most {longest_s}"
        );
        ensure!(self.nodes_ever() <= usize::from(u16::MAX), "too many nodes");
        ensure!((1..=256).contains(&self.groups.len()), "a workload has 1 to 256 timed groups");
        self.bucket.validate()?;

        let mut names = BTreeSet::new();
        for (name, tenant) in self.tenants() {
            ensure!(names.insert(name), "two groups are named {name}");
            let tenant = tenant.map(str::parse::<Tenant>).transpose();
            tenant.with_context(|| format!("the tenant of group {name}"))?;
        }
        for group in &self.runaways {
            group.validate().with_context(|| format!("in group {}", group.name))?;
        }
        for group in &self.groups {
            group.validate(&self.fleet).with_context(|| format!("in group {}", group.name))?;
        }
        for fault in &self.faults {
            fault.validate(self).with_context(|| format!("in the fault at {} s", fault.at_s))?;
        }
        self.overload.map_or(Ok(()), |overload| overload.validate(self))?;
        for (field, mark) in &self.expect {
            ensure!(mark.min.or(mark.max).is_some(), "the mark on {field} needs a min or a max");
        }
        Ok(())
    }
}

fn is_amount(value: f64) -> bool {
    value.is_finite() && value >= 0.0
}

fn is_positive(value: f64) -> bool {
    value.is_finite() && value > 0.0
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Workload {
        pub fn all_in_the_repository() -> impl Iterator<Item = Self> {
            let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
            let folders = ["workloads", "tests/faults"].map(|folder| root.join(folder));
            let files = folders.into_iter().flat_map(|folder| folder.read_dir().unwrap());
            files
                .map(|file| file.unwrap().path())
                .filter(|file| file.extension().is_some_and(|end| end == "toml"))
                .map(|file| Self::from_file(&file).unwrap())
        }
    }

    const SMOKE: &str = include_str!("../../../../workloads/smoke.toml");

    #[test]
    fn every_workload_in_the_repository_is_valid_at_any_scale() {
        for workload in Workload::all_in_the_repository() {
            for scale in [1.0, 0.1, 0.001] {
                workload.clone().scaled(scale).unwrap().validate().unwrap();
            }
        }
    }

    #[test]
    fn mistakes_are_refused_with_a_reason() {
        for (right, wrong, reason) in [
            ("zipf = 0.6", "zipff = 0.6", "unknown field"),
            ("append = 70", "apend = 70", "unknown field"),
            ("active = 100", "active = 301", "active"),
            ("median = 48", "median = 480", "median"),
            ("nodes = [1]", "nodes = [3]", "no node 3"),
            ("for_s = 15", "", "for_s"),
            ("for_s = 15", "for_s = 15\nwipe = true", "wipe"),
            ("nodes = [1]", "nodes = [1]\nowner_of = 'orm'", "takes no owner_of"),
            ("nodes = [1]", "owner_of = 'nobody'", "no group nobody"),
            (r#""freeze""#, "'power_cut'", "takes no for_s"),
            (r#""freeze""#, "'slow_route'", "needs factor"),
            (r#""freeze""#, "'bucket_errors'\nstatus = 404", "needs requests"),
            (r#""freeze""#, "'bucket_errors'\nrequests = 'all'\nstatus = 200", "status"),
            ("zipf = 0.6", "runaway = 'cpu'", "unknown field"),
            ("zipf = 0.6", "tenant = ''", "tenant"),
            ("lease_s = 10", "zones = 0", "zones must"),
            ("lease_s = 10", "commit_target_ms = 0", "commit_target_ms must"),
            ("lease_s = 10", "retain_s = -1", "retain_s must"),
            ("lease_s = 10", "[clients]\nattempt_s = 0", "attempt_s must"),
            ("lease_s = 10", "[clients]\nattempt_s = 61", "attempt_s must"),
            ("lease_s = 10", "[clients]\nruoted = true", "unknown field"),
            (r#""cloud""#, "'s4'", "unknown variant"),
            (r#""cloud""#, "'s3'\ncorrelation = 1.1", "correlation must"),
            (r#""cloud""#, "'harsh'\ncorrelation = 0.5", "needs a log-normal"),
            (r#""cloud""#, "'s3'\ncorrelation_s = 0", "correlation_s must"),
            (r#""cloud""#, "'s3'\nranges = 0", "ranges must"),
            (r#""cloud""#, "'s3'\nkey_writes_per_s = nan", "key_writes_per_s must"),
            ("at_s = 22", "at_s = 46", "at_s"),
            ("write_mix = { interactive = 1 }", "", "write_mix"),
        ] {
            let error = Workload::parse(&SMOKE.replace(right, wrong)).unwrap_err();
            assert!(format!("{error:#}").contains(reason), "{wrong}: {error:#}");
        }
    }

    #[test]
    fn the_owner_of_a_database_can_come_back_with_an_old_disk() {
        let aimed = SMOKE.replace("nodes = [0]\nwipe = true", "owner_of = 'orm'\nold_disk_s = 2");
        let fault = &Workload::parse(&aimed).unwrap().faults[0];
        assert!(fault.old_disk_s.is_some() && (0..3).all(|node| fault.may_hit(node)));
    }

    #[test]
    fn overrides_are_checked_as_the_file_is() {
        let ranged =
            || Workload::parse(&SMOKE.replace("[bucket]", "[bucket]\nranges = 2")).unwrap();
        let fewer = ranged().with_stored("agents", 150).unwrap();
        assert_eq!(Vec::from_iter(fewer.groups.iter().map(|group| group.stored)), [150, 20]);
        for (changed, reason) in [
            (ranged().with_stored("agents", 99), "active must"),
            (ranged().with_stored("nobody", 150), "no group nobody"),
            (ranged().with_warmup(0.0), "ranges are cut"),
        ] {
            assert!(format!("{:#}", changed.unwrap_err()).contains(reason), "{reason}");
        }
    }
}
