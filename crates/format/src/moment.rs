//! Times, and the ways to name one state of a database.

use std::fmt;
use std::ops::{Add, Sub};
use std::str::FromStr;
use std::time::Duration;

use chrono::{DateTime, SecondsFormat};
use serde::{Deserialize, Serialize};

use crate::TxId;

/// Microseconds since 1970, by the store's clock. Zero stands for a time that is not known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Timestamp(pub u64);

impl Timestamp {
    pub const UNKNOWN: Self = Self(0);
    /// No two commits of a database are closer than this.
    pub const TICK: Duration = Duration::from_micros(1);

    pub fn since_1970(self) -> Duration {
        Duration::from_micros(self.0)
    }

    /// Zero if `earlier` is later.
    pub fn since(self, earlier: Self) -> Duration {
        self.since_1970().saturating_sub(earlier.since_1970())
    }
}

impl From<Duration> for Timestamp {
    fn from(since_1970: Duration) -> Self {
        Self(since_1970.as_micros().try_into().unwrap_or(u64::MAX))
    }
}

impl Add<Duration> for Timestamp {
    type Output = Self;

    fn add(self, time: Duration) -> Self {
        self.since_1970().saturating_add(time).into()
    }
}

impl Sub<Duration> for Timestamp {
    type Output = Self;

    fn sub(self, time: Duration) -> Self {
        self.since_1970().saturating_sub(time).into()
    }
}

/// As in RFC 3339.
impl fmt::Display for Timestamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let time = self.0.try_into().ok().and_then(DateTime::from_timestamp_micros);
        let time = time.unwrap_or(DateTime::<chrono::Utc>::MAX_UTC);
        f.write_str(&time.to_rfc3339_opts(SecondsFormat::Micros, true))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a time is written as in RFC 3339, with its zone: 2030-01-31T09:30:00Z")]
pub struct BadTime;

impl FromStr for Timestamp {
    type Err = BadTime;

    fn from_str(text: &str) -> Result<Self, BadTime> {
        let time = DateTime::parse_from_rfc3339(text).or(Err(BadTime))?;
        Ok(Self(time.timestamp_micros().try_into().unwrap_or(0)))
    }
}

/// Times around which stamps may be on the wrong side of their commits' true times. Both ends are whole seconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DoubtedTimes {
    pub from: Timestamp,
    pub to: Timestamp,
}

impl DoubtedTimes {
    /// The least that includes these two, in either order.
    pub fn between(one: Timestamp, other: Timestamp) -> Self {
        let second = |it: Timestamp, more| Duration::from_secs(it.since_1970().as_secs() + more);
        Self { from: second(one.min(other), 0).into(), to: second(one.max(other), 1).into() }
    }

    pub fn contains(self, time: Timestamp) -> bool {
        (self.from..self.to).contains(&time)
    }

    pub fn joined_with(self, other: Self) -> Self {
        Self { from: self.from.min(other.from), to: self.to.max(other.to) }
    }
}

/// A transaction, and when it was committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moment {
    pub txid: TxId,
    pub at: Timestamp,
}

/// How a client names a state: as of a transaction, or of the last one up to a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Point {
    TxId(TxId),
    At(Timestamp),
}

impl Point {
    /// Whether the state at this point includes that transaction.
    pub fn includes(self, moment: Moment) -> bool {
        match self {
            Self::TxId(txid) => moment.txid <= txid,
            Self::At(at) => moment.at <= at,
        }
    }
}

impl fmt::Display for Point {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::TxId(txid) => write!(f, "transaction {txid}"),
            Self::At(at) => at.fmt(f),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_read_in_any_zone_and_written_in_utc() {
        let time: Timestamp = "2030-01-31T11:30:00.25+02:00".parse().unwrap();
        assert_eq!(time.to_string(), "2030-01-31T09:30:00.250000Z");
        assert_eq!((time + Timestamp::TICK).to_string().parse(), Ok(Timestamp(time.0 + 1)));
        for bad in ["2030-01-31T09:30:00", "2030-01-31", "yesterday", "", "1896082200"] {
            assert_eq!(bad.parse::<Timestamp>(), Err(BadTime), "{bad}");
        }
    }
}
