//! Faults that are laid over the config while the bucket runs, and lifted again.

use anyhow::ensure;
use serde::{Deserialize, Serialize};

use crate::Latency;

const SLOW_ROUTE_S_MAX: f64 = 86_400.0;

/// Whom a fault hits.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Callers {
    All,
    /// Requests signed with this access key id. Unsigned requests have the empty one.
    One(String),
}

impl Callers {
    pub fn one(access_key_id: impl Into<String>) -> Self {
        Self::One(access_key_id.into())
    }
}

/// Faults may overlap: factors multiply, delays add up, and of two values for one setting the later wins.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Fault {
    /// Requests hang wherever they are, and carry on the moment the stall is lifted.
    Stall,
    /// Requests hang wherever they are. Once the cut is lifted new ones pass at once, while held
    /// ones trickle in as TCP would resend them: late, out of order, and even if their caller has
    /// long hung up.
    Cut,
    /// Multiplies `writes_per_s` and `reads_per_s`, where they are set. A single caller gets that
    /// much for itself, and still draws on the limits of the whole bucket.
    Throttle { factor: f64 },
    /// Overrides `latency`.
    Latency(Latency),
    /// Overrides `stall_fraction`.
    SingleStalls { fraction: f64 },
    /// Overrides `lost_reply_fraction`.
    LostReplies { fraction: f64 },
    /// Overrides `late_write_fraction`.
    LateWrites { fraction: f64 },
    /// Overrides `conflict_fraction`.
    Conflicts { fraction: f64 },
    /// Requests get steadily slower for `ramp_s`, until each takes `extra_s` more.
    SlowRoute { extra_s: f64, ramp_s: f64 },
    /// A proxy on the way answers these requests itself, with `status` and a page of its own. They
    /// never reach the store, so they are not applied and count against no limit.
    ProxyErrors { requests: Requests, status: u16 },
}

/// A class of requests, as a proxy would tell them apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Requests {
    /// GETs, HEADs and LISTs.
    Reads,
    /// PUTs, and the steps that make a multipart upload.
    Writes,
    /// Those writes that carry over 1 KB.
    LargeWrites,
    /// Of one key, of a batch, or of an upload.
    Deletes,
    All,
}

impl Requests {
    pub fn includes(self, other: Self) -> bool {
        self == other || matches!((self, other), (Self::All, _) | (Self::Writes, Self::LargeWrites))
    }
}

impl Fault {
    pub fn validate(&self) -> anyhow::Result<()> {
        match *self {
            Self::Stall | Self::Cut | Self::Latency(_) => {}
            Self::Throttle { factor } => {
                ensure!(factor.is_finite() && factor >= 0.0, "factor must be zero or more");
            }
            Self::SingleStalls { fraction }
            | Self::LostReplies { fraction }
            | Self::LateWrites { fraction }
            | Self::Conflicts { fraction } => {
                ensure!((0.0..=1.0).contains(&fraction), "fraction must be between 0 and 1");
            }
            Self::SlowRoute { extra_s, ramp_s } => {
                let is_in_range = |seconds| (0.0..=SLOW_ROUTE_S_MAX).contains(&seconds);
                ensure!(is_in_range(extra_s) && is_in_range(ramp_s), "a time is out of range");
            }
            Self::ProxyErrors { status, .. } => {
                ensure!((300..600).contains(&status), "status must be from 300 to 599");
            }
        }
        Ok(())
    }
}

/// Names an injected fault, so that lifting it leaves the others in place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FaultId(pub(crate) u64);
