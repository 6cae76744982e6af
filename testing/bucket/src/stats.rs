//! What the bucket has counted.

use std::collections::BTreeMap;
use std::ops::{Add, Sub};

use serde::{Deserialize, Serialize};

/// A key's **kind** is its first folder, after any of two hex digits: `log`, `packs`, `entities`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stats {
    /// Since the bucket started.
    pub total: Traffic,
    pub by_kind: BTreeMap<String, Traffic>,
    /// By access key id.
    pub by_caller: BTreeMap<String, Traffic>,
    /// What the bucket holds now, by kind.
    pub stored: BTreeMap<String, Stored>,
    /// Requests not yet done with, held ones and late writes among them.
    pub in_flight: u64,
    /// Requests that failed by the bucket's own shortcoming, such as a full disk. Unless this is
    /// zero, callers saw faults that nobody asked for.
    pub own_failures: u64,
}

impl Stats {
    pub fn stored_in(&self, kind: &str) -> Stored {
        self.stored.get(kind).copied().unwrap_or_default()
    }

    pub fn stored_total(&self) -> Stored {
        self.stored.values().fold(Stored::default(), |sum, &stored| sum + stored)
    }

    /// Adds another member's counts.
    pub(crate) fn plus(self, other: Self) -> Self {
        Self {
            total: self.total + other.total,
            by_kind: add_rows(self.by_kind, other.by_kind),
            by_caller: add_rows(self.by_caller, other.by_caller),
            stored: add_rows(self.stored, other.stored),
            in_flight: self.in_flight + other.in_flight,
            own_failures: self.own_failures + other.own_failures,
        }
    }
}

fn add_rows<T: Add<Output = T> + Copy + Default>(
    mut rows: BTreeMap<String, T>,
    others: BTreeMap<String, T>,
) -> BTreeMap<String, T> {
    for (name, other) in others {
        let row = rows.entry(name).or_default();
        *row = *row + other;
    }
    rows
}

/// A request counts when it arrives: as throttled, or else under its verb, whatever its outcome.
/// Subtracting an earlier reading gives the traffic in between.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    /// PUTs, and each step of a multipart upload.
    pub puts: u64,
    pub lists: u64,
    pub deleted_keys: u64,
    /// GETs and HEADs.
    pub gets: u64,
    /// Refused by a limit. Each refused key of a batch counts one.
    pub throttled: u64,
    /// Answered by [`Fault::ProxyErrors`](crate::Fault::ProxyErrors), and counted under no verb.
    pub proxy_errors: u64,
    /// Object bytes alone, without headers or listings.
    pub bytes_in: u64,
    pub bytes_out: u64,
}

impl Traffic {
    /// What `writes_per_s` limits.
    pub fn writes(&self) -> u64 {
        self.puts + self.lists + self.deleted_keys
    }

    /// What `reads_per_s` limits.
    pub fn reads(&self) -> u64 {
        self.gets
    }

    fn zip(self, other: Self, combine: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            puts: combine(self.puts, other.puts),
            lists: combine(self.lists, other.lists),
            deleted_keys: combine(self.deleted_keys, other.deleted_keys),
            gets: combine(self.gets, other.gets),
            throttled: combine(self.throttled, other.throttled),
            proxy_errors: combine(self.proxy_errors, other.proxy_errors),
            bytes_in: combine(self.bytes_in, other.bytes_in),
            bytes_out: combine(self.bytes_out, other.bytes_out),
        }
    }
}

impl Add for Traffic {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.zip(other, u64::saturating_add)
    }
}

impl Sub for Traffic {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        self.zip(earlier, u64::saturating_sub)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stored {
    pub objects: u64,
    pub bytes: u64,
}

impl Add for Stored {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { objects: self.objects + other.objects, bytes: self.bytes + other.bytes }
    }
}
