//! Which requests the limits let through: those of a range of keys, of a caller, and of one key.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::ranges::Ranges;
use super::throttle::Throttle;

/// The throttles of idle keys are dropped once there are this many, and then whenever they double.
const KEYS_BEFORE_PRUNING: usize = 1_024;

/// The two request limits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Limit {
    Writes,
    Reads,
}

/// What a request counts as.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Charge {
    Put,
    /// A step of a multipart upload that leaves its object unchanged.
    Part,
    List,
    Delete,
    Get,
}

impl Charge {
    pub(super) fn limit(self) -> Limit {
        if matches!(self, Self::Get) { Limit::Reads } else { Limit::Writes }
    }

    pub(super) fn changes_its_key(self) -> bool {
        matches!(self, Self::Put | Self::Delete)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Exceeded {
    /// `writes_per_s` or `reads_per_s`.
    Rate,
    /// `key_writes_per_s`.
    KeyRate,
}

pub(crate) type Admission = Result<(), Exceeded>;

/// The limits that apply to one request, in requests a second, with faults taken into account.
#[derive(Clone, Copy)]
pub(super) struct Rates {
    pub limit: Limit,
    pub whole: Option<f64>,
    pub caller: Option<f64>,
    pub key: Option<f64>,
}

#[derive(Default)]
pub(super) struct Limiter {
    pub ranges: Ranges,
    by_range: HashMap<(usize, Limit), Throttle>,
    by_caller: HashMap<(String, Limit), Throttle>,
    by_key: HashMap<String, Throttle>,
    keys_after_pruning: usize,
}

impl Limiter {
    /// A request that one limit refuses is charged to none.
    pub fn admit(&mut self, caller: &str, key: &str, rates: Rates, now: Instant) -> Admission {
        self.ranges.note_request(key);
        if let Some(per_s) = rates.key {
            self.prune_keys(per_s, now);
        }
        let full = || Throttle::full(now);
        let of_range = rates.whole.map(|per_s| {
            let entry = self.by_range.entry((self.ranges.index_of(key), rates.limit));
            (entry.or_insert_with(full), per_s / self.ranges.count() as f64, Exceeded::Rate)
        });
        let of_caller = rates.caller.map(|per_s| {
            let entry = self.by_caller.entry((caller.into(), rates.limit));
            (entry.or_insert_with(full), per_s, Exceeded::Rate)
        });
        let of_key = rates.key.map(|per_s| {
            (self.by_key.entry(key.into()).or_insert_with(full), per_s, Exceeded::KeyRate)
        });
        let mut throttles = [of_range, of_caller, of_key];
        for (throttle, per_s, exceeded) in throttles.iter_mut().flatten() {
            if !throttle.has_room(now, *per_s) {
                return Err(*exceeded);
            }
        }
        throttles.into_iter().flatten().for_each(|(throttle, ..)| throttle.spend());
        Ok(())
    }

    pub fn retain_callers(&mut self, has_fault: impl Fn(&str) -> bool) {
        self.by_caller.retain(|(caller, _), _| has_fault(caller));
    }

    fn prune_keys(&mut self, per_s: f64, now: Instant) {
        if self.by_key.len() >= KEYS_BEFORE_PRUNING.max(2 * self.keys_after_pruning) {
            self.by_key.retain(|_, throttle| !throttle.is_full(now, per_s));
            self.keys_after_pruning = self.by_key.len();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const ONE_A_KEY: Rates =
        Rates { limit: Limit::Writes, whole: None, caller: None, key: Some(1.0) };

    #[test]
    fn a_key_refills_at_its_rate_and_its_refusals_cost_the_bucket_nothing() {
        let (mut limiter, start) = (Limiter::default(), Instant::now());
        let rates = Rates { whole: Some(2.0), ..ONE_A_KEY };
        let mut write = |key, ms| limiter.admit("a", key, rates, start + Duration::from_millis(ms));
        assert_eq!(write("hot", 0), Ok(()));
        assert_eq!(write("hot", 0), Err(Exceeded::KeyRate));
        assert_eq!(write("second", 0), Ok(()));
        assert_eq!(write("third", 0), Err(Exceeded::Rate));
        assert_eq!(write("hot", 750), Err(Exceeded::KeyRate));
        assert_eq!(write("hot", 1_000), Ok(()));
    }

    #[test]
    fn idle_keys_are_forgotten_and_busy_ones_are_not() {
        let (mut limiter, start) = (Limiter::default(), Instant::now());
        for n in 0..20_000u64 {
            let now = start + Duration::from_millis(n);
            assert_eq!(limiter.admit("a", &n.to_string(), ONE_A_KEY, now), Ok(()));
            let recent = n.saturating_sub(900).to_string();
            assert_eq!(limiter.admit("a", &recent, ONE_A_KEY, now), Err(Exceeded::KeyRate));
        }
        assert!(limiter.by_key.len() < 2_100);
    }
}
