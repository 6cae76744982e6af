//! The config and faults in force, and what they mean for one caller. Knows no S3 and no objects.

mod drift;
mod fate;
mod limits;
mod link;
mod ranges;
mod throttle;

use std::time::{Duration, SystemTime};

use anyhow::ensure;
use drift::Drifts;
pub(crate) use fate::{Access, Fate, Mishap};
pub(crate) use limits::{Admission, Charge, Exceeded};
use limits::{Limit, Limiter, Rates};
use link::Link;
pub(crate) use link::Transfer;
use parking_lot::Mutex;
use ranges::Ranges;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::{BucketConfig, Callers, Fault, FaultId, Requests};

const FAULTS_MAX: usize = 4_096;
/// TCP doubles its pause between resends, so after a cut it takes up to as long again to try anew.
const RESEND_PAUSE_MAX: Duration = Duration::from_secs(10);

pub(crate) struct Injector {
    rules: Mutex<Rules>,
    lifted: Notify,
    link: Link,
}

impl Injector {
    /// `members` share `total_mb_s`, in equal parts.
    pub fn new(config: BucketConfig, members: usize) -> anyhow::Result<Self> {
        config.validate()?;
        let rules = Rules {
            orders: Orders { version: 0, config, faults: Vec::new() },
            limiter: Limiter::default(),
            drifts: Drifts::default(),
        };
        Ok(Self {
            rules: Mutex::new(rules),
            lifted: Notify::new(),
            link: Link::new(&config, members),
        })
    }

    pub fn set_config(&self, config: BucketConfig) -> anyhow::Result<()> {
        config.validate()?;
        let mut rules = self.rules.lock();
        if config.ranges != rules.orders.config.ranges {
            rules.limiter.ranges = Ranges::default();
        }
        rules.orders.version += 1;
        rules.orders.config = config;
        self.link.configure(&config);
        Ok(())
    }

    pub fn inject(&self, callers: Callers, fault: Fault) -> anyhow::Result<FaultId> {
        fault.validate()?;
        let orders = &mut self.rules.lock().orders;
        ensure!(orders.faults.len() < FAULTS_MAX, "too many faults are in force");
        orders.version += 1;
        let id = FaultId(orders.version);
        orders.faults.push(Injected { id, callers, fault, since: SystemTime::now() });
        Ok(id)
    }

    pub fn lift(&self, chosen: impl Fn(FaultId) -> bool) {
        let Rules { orders: Orders { version, faults, .. }, limiter, .. } = &mut *self.rules.lock();
        *version += 1;
        faults.retain(|injected| !chosen(injected.id));
        limiter.retain_callers(|caller| {
            faults.iter().any(|injected| injected.callers == Callers::one(caller))
        });
        self.lifted.notify_waiters();
    }

    pub fn orders(&self) -> Orders {
        self.rules.lock().orders.clone()
    }

    /// Takes another injector's orders for its own, unless later ones have overtaken them.
    pub fn adopt(&self, orders: Orders) {
        let mut rules = self.rules.lock();
        if orders.version > rules.orders.version {
            self.link.configure(&orders.config);
            rules.orders = orders;
            self.lifted.notify_waiters();
        }
    }

    pub fn survey_keys(&self) {
        self.rules.lock().limiter.ranges.begin_survey();
    }

    pub fn cut_ranges(&self) -> anyhow::Result<()> {
        let Rules { orders, limiter, .. } = &mut *self.rules.lock();
        limiter.ranges.cut(orders.config.ranges)
    }

    /// Whether such a request counts towards a limit, or towards where the ranges are cut.
    pub fn meters(&self, caller: &str, charge: Charge) -> bool {
        let rules = self.rules.lock();
        let Rates { whole, key, .. } = rules.rates(caller, charge);
        whole.or(key).is_some() || rules.orders.config.ranges > 1
    }

    /// Returns once the caller is neither stalled nor cut off.
    pub async fn hold(&self, caller: &str) {
        let mut cut_since = None;
        loop {
            // Made before looking, so that a lift in between is not missed.
            let lifted = self.lifted.notified();
            let blockage = self.rules.lock().blockage(caller);
            if blockage == Some(Fault::Cut) {
                cut_since.get_or_insert_with(Instant::now);
            }
            if blockage.is_some() {
                lifted.await;
            } else if let Some(since) = cut_since.take() {
                sleep(since.elapsed().min(RESEND_PAUSE_MAX).mul_f64(rand::random())).await;
            } else {
                return;
            }
        }
    }

    /// Whether the limits let each of `keys` through. Those that pass are charged for.
    pub fn admit(&self, caller: &str, charge: Charge, keys: &[impl AsRef<str>]) -> Vec<Admission> {
        let mut rules = self.rules.lock();
        let (rates, now) = (rules.rates(caller, charge), Instant::now());
        keys.iter().map(|key| rules.limiter.admit(caller, key.as_ref(), rates, now)).collect()
    }

    pub fn fate(&self, caller: &str, access: Access) -> Fate {
        let (mut rules, rng) = (self.rules.lock(), &mut rand::rng());
        let (config, route) = (rules.config_for(caller), rules.route(caller, SystemTime::now()));
        let drift = rules.drifts.at(caller, Instant::now(), config.correlation_s, rng);
        drop(rules);
        Fate::draw(&config, route, drift, access, rng)
    }

    /// The status with which a proxy answers a request of this class, if one does.
    pub fn proxy_error(&self, caller: &str, class: Requests) -> Option<u16> {
        let status = |injected: &Injected| match injected.fault {
            Fault::ProxyErrors { requests, status } if requests.includes(class) => Some(status),
            _ => None,
        };
        self.rules.lock().hitting(caller).filter_map(status).last()
    }

    pub fn transfer(&self, bytes: u64) -> Transfer {
        self.link.begin(bytes)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Injected {
    id: FaultId,
    callers: Callers,
    fault: Fault,
    /// By the wall clock, since the other members of the bucket must make sense of it too.
    since: SystemTime,
}

/// All that the injector has been told.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Orders {
    /// Rises with every change.
    version: u64,
    config: BucketConfig,
    /// Oldest first.
    faults: Vec<Injected>,
}

struct Rules {
    orders: Orders,
    limiter: Limiter,
    drifts: Drifts,
}

impl Rules {
    fn hitting(&self, caller: &str) -> impl Iterator<Item = &Injected> {
        self.orders.faults.iter().filter(move |injected| match &injected.callers {
            Callers::All => true,
            Callers::One(name) => name == caller,
        })
    }

    fn blockage(&self, caller: &str) -> Option<Fault> {
        let in_force =
            |fault: &Fault| self.hitting(caller).any(|injected| injected.fault == *fault);
        [Fault::Cut, Fault::Stall].into_iter().find(in_force)
    }

    fn config_for(&self, caller: &str) -> BucketConfig {
        let mut config = self.orders.config;
        for injected in self.hitting(caller) {
            match injected.fault {
                Fault::Latency(latency) => config.latency = latency,
                Fault::SingleStalls { fraction } => config.stall_fraction = fraction,
                Fault::LostReplies { fraction } => config.lost_reply_fraction = fraction,
                Fault::LateWrites { fraction } => config.late_write_fraction = fraction,
                Fault::Conflicts { fraction } => config.conflict_fraction = fraction,
                Fault::Stall
                | Fault::Cut
                | Fault::Throttle { .. }
                | Fault::SlowRoute { .. }
                | Fault::ProxyErrors { .. } => {}
            }
        }
        config
    }

    /// What slow routes add to a request that begins `now`.
    fn route(&self, caller: &str, now: SystemTime) -> Duration {
        let extra_s = |injected: &Injected| {
            let Fault::SlowRoute { extra_s, ramp_s } = injected.fault else { return 0.0 };
            let age_s = now.duration_since(injected.since).unwrap_or_default().as_secs_f64();
            if age_s < ramp_s { extra_s * age_s / ramp_s } else { extra_s }
        };
        self.hitting(caller).map(extra_s).map(Duration::from_secs_f64).sum()
    }

    fn rates(&self, caller: &str, charge: Charge) -> Rates {
        let (mut whole_factor, mut own_factor) = (1.0, None);
        for injected in self.hitting(caller) {
            match (injected.fault, &injected.callers) {
                (Fault::Throttle { factor }, Callers::All) => whole_factor *= factor,
                (Fault::Throttle { factor }, Callers::One(_)) => {
                    *own_factor.get_or_insert(1.0) *= factor;
                }
                _ => {}
            }
        }
        let (config, limit) = (&self.orders.config, charge.limit());
        let per_s = match limit {
            Limit::Writes => config.writes_per_s,
            Limit::Reads => config.reads_per_s,
        };
        let whole = per_s.map(|per_s| per_s * whole_factor);
        Rates {
            limit,
            whole,
            caller: whole.zip(own_factor).map(|(per_s, factor)| per_s * factor),
            key: config.key_writes_per_s.filter(|_| charge.changes_its_key()),
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    fn admitted(
        injector: &Injector,
        caller: &str,
        charge: Charge,
        key: &str,
        times: usize,
    ) -> usize {
        injector.admit(caller, charge, &vec![key; times]).iter().flatten().count()
    }

    #[tokio::test(start_paused = true)]
    async fn from_the_cut_on_each_range_has_its_equal_part_of_both_limits() {
        let injector =
            Injector::new(BucketConfig { ranges: 4, ..BucketConfig::default() }, 1).unwrap();
        let flood = |charge, key| admitted(&injector, "a", charge, key, 9_999);
        injector.survey_keys();
        // Refused requests count in the survey too.
        assert_eq!(["b", "d", "f", "h"].map(|key| flood(Charge::Put, key)), [3_500, 0, 0, 0]);
        injector.cut_ranges().unwrap();
        advance(Duration::from_secs(1)).await;
        let keys = ["a", "c", "d", "e", "g", "h", "z"];
        assert_eq!(keys.map(|key| flood(Charge::Put, key)), [875, 0, 875, 0, 875, 875, 0]);
        assert_eq!(["a", "z"].map(|key| flood(Charge::Get, key)), [1_375; 2]);

        injector.set_config(BucketConfig::default()).unwrap();
        advance(Duration::from_secs(1)).await;
        assert_eq!(flood(Charge::Put, "z"), 3_500);
    }

    #[tokio::test(start_paused = true)]
    async fn each_limit_refills_at_its_rate_and_saves_up_one_second() {
        let injector = Injector::new(BucketConfig::default(), 1).unwrap();
        assert_eq!(admitted(&injector, "a", Charge::Put, "k", 3_000), 3_000);
        assert_eq!(admitted(&injector, "b", Charge::Put, "k", 3_000), 500);
        assert_eq!(admitted(&injector, "a", Charge::Get, "k", 9_999), 5_500);
        advance(Duration::from_millis(500)).await;
        assert_eq!(admitted(&injector, "a", Charge::Put, "k", 9_999), 1_750);
        advance(Duration::from_secs(60)).await;
        assert_eq!(admitted(&injector, "a", Charge::Put, "k", 9_999), 3_500);
    }

    #[test]
    fn a_slow_route_grows_steadily_to_its_full_delay_for_its_caller_alone() {
        let injector = Injector::new(BucketConfig::default(), 1).unwrap();
        injector
            .inject(Callers::one("a"), Fault::SlowRoute { extra_s: 5.0, ramp_s: 10.0 })
            .unwrap();
        let rules = injector.rules.lock();
        let after = |seconds| rules.orders.faults[0].since + Duration::from_secs(seconds);
        let delays = [0, 4, 10, 60].map(|seconds| rules.route("a", after(seconds)).as_secs_f64());
        assert_eq!(delays, [0.0, 2.0, 5.0, 5.0]);
        assert_eq!(rules.route("b", after(60)), Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn a_throttled_caller_gets_its_part_and_draws_on_the_whole() {
        let injector = Injector::new(BucketConfig::default(), 1).unwrap();
        injector.inject(Callers::All, Fault::Throttle { factor: 0.5 }).unwrap();
        injector.inject(Callers::one("a"), Fault::Throttle { factor: 0.5 }).unwrap();
        assert_eq!(admitted(&injector, "a", Charge::Put, "k", 9_999), 875);
        assert_eq!(admitted(&injector, "b", Charge::Put, "k", 9_999), 875);
        injector.lift(|_| true);
        advance(Duration::from_secs(1)).await;
        assert_eq!(admitted(&injector, "a", Charge::Put, "k", 9_999), 3_500);
    }
}
