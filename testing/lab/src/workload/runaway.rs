//! A group whose clients have run away, and how a `[[group]]` is known to be one.

use anyhow::{Result, ensure};
use serde::de::Error;
use serde::{Deserialize, Deserializer};

use super::Group;
use super::group::validate_name;

/// Clients that send one kind of ruinous request as fast as they are answered.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RunawayGroup {
    pub name: String,
    pub tenant: Option<String>,
    pub runaway: Runaway,
    /// How many clients there are. Each has a database of its own.
    pub active: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Runaway {
    /// Queries that would run for minutes.
    Cpu,
    /// Writes of 8 MB of random bytes.
    Blobs,
    /// Writes that return 6 MB.
    Replies,
    /// Transactions that change 60 MB and are left open.
    Transactions,
    /// A new database with every request.
    Creations,
}

impl RunawayGroup {
    pub(super) fn validate(&self) -> Result<()> {
        validate_name(&self.name)?;
        ensure!(self.active > 0, "active must be at least 1");
        Ok(())
    }
}

/// A `[[group]]` of either sort.
#[derive(Clone, Debug)]
pub(super) enum AnyGroup {
    Timed(Box<Group>),
    Runaway(RunawayGroup),
}

/// Not an untagged enum, whose error for a misspelt field would not name the field.
impl<'de> Deserialize<'de> for AnyGroup {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let table = toml::Table::deserialize(deserializer)?;
        let group = if table.contains_key("runaway") {
            table.try_into().map(Self::Runaway)
        } else {
            table.try_into().map(Self::Timed)
        };
        group.map_err(D::Error::custom)
    }
}
