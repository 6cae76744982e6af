//! The counters behind [`Stats`].

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;

use crate::{Stats, Traffic};

/// Callers choose their own names and keys, so the ones beyond this many share one row.
const ROWS_MAX: usize = 2_048;
const OTHERS: &str = "(others)";

/// A key with no slash is of the kind with the empty name.
pub(crate) fn kind_of(key: &str) -> &str {
    let is_shard = |it: &str| it.len() == 2 && it.bytes().all(|it| it.is_ascii_hexdigit());
    match key.split_once('/') {
        Some((first, rest)) if is_shard(first) => rest.split_once('/').map_or("", |(kind, _)| kind),
        other => other.map_or("", |(kind, _)| kind),
    }
}

/// Rows are never removed, so a name always leads to the same row.
pub(crate) fn bounded_entry<'a, T: Default>(
    rows: &'a mut BTreeMap<String, T>,
    mut name: &str,
) -> &'a mut T {
    if !rows.contains_key(name) {
        name = if rows.len() < ROWS_MAX { name } else { OTHERS };
        rows.entry(name.into()).or_default();
    }
    rows.get_mut(name).expect("the row exists by now")
}

#[derive(Default)]
pub(crate) struct Tally {
    traffic: Mutex<Stats>,
    own_failures: AtomicU64,
}

impl Tally {
    pub fn count(&self, caller: &str, key: &str, traffic: Traffic) {
        let Stats { total, by_kind, by_caller, .. } = &mut *self.traffic.lock();
        let kind = bounded_entry(by_kind, kind_of(key));
        for row in [total, kind, bounded_entry(by_caller, caller)] {
            *row = *row + traffic;
        }
    }

    /// Also says so on stderr, ever more rarely.
    pub fn own_failure(&self, what: impl Display) {
        let count = self.own_failures.fetch_add(1, Relaxed) + 1;
        if count.is_power_of_two() {
            eprintln!("bucket: {what} (failure {count})");
        }
    }

    pub fn snapshot(&self) -> Stats {
        Stats { own_failures: self.own_failures.load(Relaxed), ..self.traffic.lock().clone() }
    }
}
