//! A group: databases that are alike, and the load on them.

use anyhow::{Result, ensure};
use roost_format::DatabaseName;
use serde::Deserialize;

use super::{Fleet, is_amount, is_positive};

/// Leaves room in a database's name for its number.
const MAX_NAME_BYTES: usize = 64;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Group {
    pub name: String,
    // Gains a fleet with keys, and a share for this group's tenant. Off so that other workloads
    // need no tokens. Turn it on to test tenants against each other. The gain was not measured, and
    // no journal entry covers it.
    pub tenant: Option<String>,
    pub stored: u32,
    pub active: u32,
    pub size_kb: Sizes,
    // Gains a hot spot, by choosing names that are all at home on one node. Off because real names
    // spread evenly. Turn it on to test rebalancing, or one node's overload. The gain was not
    // measured, and no journal entry covers it.
    pub on_node: Option<usize>,
    #[serde(default)]
    pub wakes_per_s: f64,
    #[serde(default)]
    pub creates_per_s: f64,
    #[serde(default)]
    pub writes_per_s: f64,
    #[serde(default)]
    pub reads_per_s: f64,
    #[serde(default)]
    pub zipf: f64,
    #[serde(default = "single")]
    pub burst: u16,
    pub payload_bytes: Sizes,
    #[serde(default)]
    pub write_mix: WriteMix,
    #[serde(default)]
    pub read_mix: ReadMix,
}

fn single() -> u16 {
    1
}

/// A log-normal distribution with sigma `ln(max / median) / 3`, clipped to `min..=max`.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Sizes {
    pub min: f64,
    pub median: f64,
    pub max: f64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct WriteMix {
    pub append: f64,
    pub update: f64,
    pub transfer: f64,
    pub interactive: f64,
    pub trim: f64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ReadMix {
    pub recent: f64,
    pub point: f64,
    pub scan: f64,
    pub history: f64,
}

impl Sizes {
    /// The size that lies this many standard deviations from the median.
    pub fn at(&self, deviations: f64) -> f64 {
        let sigma = (self.max / self.median).ln() / 3.0;
        (self.median * (sigma * deviations).exp()).clamp(self.min, self.max)
    }

    fn is_valid(&self) -> bool {
        is_positive(self.min)
            && is_positive(self.max)
            && (self.min..=self.max).contains(&self.median)
    }
}

impl Group {
    pub(super) fn multiply_rates(&mut self, factor: f64) {
        self.wakes_per_s *= factor;
        self.creates_per_s *= factor;
        self.writes_per_s *= factor;
        self.reads_per_s *= factor;
    }

    pub(super) fn validate(&self, fleet: &Fleet) -> Result<()> {
        validate_name(&self.name)?;
        ensure!((1..=self.stored).contains(&self.active), "active must be from 1 to stored");
        ensure!(self.size_kb.is_valid(), "size_kb needs 0 < min <= median <= max");
        ensure!(self.payload_bytes.is_valid(), "payload_bytes needs 0 < min <= median <= max");
        ensure!(self.burst > 0, "burst must be at least 1");
        ensure!(self.on_node.is_none_or(|node| node < fleet.nodes), "on_node is past the fleet");

        let rates = [self.wakes_per_s, self.creates_per_s, self.writes_per_s, self.reads_per_s];
        ensure!(rates.into_iter().all(is_amount), "a rate must not be negative");
        ensure!(is_amount(self.zipf), "zipf must not be negative");
        ensure!(
            self.wakes_per_s == 0.0 || self.stored > self.active,
            "wakes need sleepers: stored must be above active"
        );

        let WriteMix { append, update, transfer, interactive, trim } = self.write_mix;
        let writes = [append, update, transfer, interactive, trim];
        ensure!(is_mix(&writes, self.writes_per_s), "write_mix needs positive weights");
        let ReadMix { recent, point, scan, history } = self.read_mix;
        let reads = [recent, point, scan, history];
        ensure!(is_mix(&reads, self.reads_per_s), "read_mix needs positive weights");
        Ok(())
    }
}

pub(super) fn validate_name(name: &str) -> Result<()> {
    name.parse::<DatabaseName>()?;
    ensure!(name.len() <= MAX_NAME_BYTES, "the name is over {MAX_NAME_BYTES} bytes");
    Ok(())
}

fn is_mix(weights: &[f64], rate: f64) -> bool {
    weights.iter().copied().all(is_amount) && (rate == 0.0 || weights.iter().sum::<f64>() > 0.0)
}
