//! How much CPU time each account's requests have taken at this node, as their owner.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use roost_protocol::scheduler::Account;
use roost_protocol::scheduler::tuning::cpu::SLICE;
use rustc_hash::FxHashMap;

use crate::runtime::tasks::Tasks;

/// Every request comes here, so they should seldom meet at a lock.
const SHARDS: usize = 32;
const SAMPLE_EVERY: Duration = Duration::from_secs(1);
/// The weight of the latest sample in the moving average, which so looks back about four seconds.
const SMOOTHING: f64 = 0.25;
/// An account that has used nothing for this many samples is forgotten.
const IDLE_SAMPLES_KEPT: u32 = 30;

/// It counts the time in which a request had a thread: parsing, SQL and publishing its commit.
/// Receiving the request, writing the log and checkpoints are not counted.
#[derive(Default)]
pub(crate) struct CpuMeter {
    shards: [Mutex<FxHashMap<Account, Entry>>; SHARDS],
    on_request_threads_ns: AtomicU64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct CpuUsage {
    /// Of late, as a moving average. 1.0 is one thread's whole time.
    pub cores: f64,
    /// It starts from zero again after half a minute without a request.
    pub total: Duration,
    /// The part of it that was on the offload threads.
    pub offloaded: Duration,
    /// How many requests that was for.
    pub requests: u64,
}

#[derive(Default)]
struct Entry {
    usual_slice: Option<Duration>,
    usage: CpuUsage,
    since_sample: Duration,
    idle_samples: u32,
}

impl CpuMeter {
    /// A slice on a request thread.
    pub fn record(&self, account: &Account, time: Duration) {
        self.on_request_threads_ns.fetch_add(time.as_nanos() as u64, Relaxed);
        self.add(account, time);
    }

    /// All the slices that have been [recorded](Self::record).
    pub(super) fn on_request_threads(&self) -> Duration {
        Duration::from_nanos(self.on_request_threads_ns.load(Relaxed))
    }

    fn add(&self, account: &Account, time: Duration) {
        self.update(account, |entry| {
            entry.usage.total += time;
            entry.since_sample += time;
            let slice = time.min(SLICE);
            entry.usual_slice = Some((entry.usual_slice.unwrap_or(slice) * 3 + slice) / 4);
        });
    }

    pub(super) fn record_offloaded(&self, account: &Account, time: Duration) {
        self.add(account, time);
        self.update(account, |entry| entry.usage.offloaded += time);
    }

    pub fn count_request(&self, account: &Account) {
        self.update(account, |entry| entry.usage.requests += 1);
    }

    fn update(&self, account: &Account, change: impl FnOnce(&mut Entry)) {
        let mut shard = self.shard(account).lock();
        let entry = match shard.get_mut(account) {
            Some(entry) => entry,
            None => shard.entry(account.clone()).or_default(),
        };
        change(entry);
    }

    /// A guess at the account's next slice, from its last few.
    pub(super) fn usual_slice(&self, account: &Account) -> Duration {
        self.shard(account).lock().get(account).and_then(|entry| entry.usual_slice).unwrap_or(SLICE)
    }

    fn shard(&self, account: &Account) -> &Mutex<FxHashMap<Account, Entry>> {
        &self.shards[account.database.spread() as usize % SHARDS]
    }

    /// Every account that has had a request lately, in no order. It takes time in proportion.
    pub fn usage(&self) -> Vec<(Account, CpuUsage)> {
        let mut all = Vec::new();
        for shard in &self.shards {
            all.extend(shard.lock().iter().map(|(account, entry)| (account.clone(), entry.usage)));
        }
        all
    }

    /// Keeps the averages up to date, for as long as the node runs.
    pub async fn keep_sampling(self: Arc<Self>, tasks: Tasks) {
        let mut sampled = tasks.now();
        loop {
            tasks.sleep(SAMPLE_EVERY).await;
            let now = tasks.now();
            self.sample(now - std::mem::replace(&mut sampled, now));
        }
    }

    fn sample(&self, elapsed: Duration) {
        for shard in &self.shards {
            shard.lock().retain(|_, entry| {
                let used = std::mem::take(&mut entry.since_sample);
                entry.usage.cores +=
                    SMOOTHING * (used.div_duration_f64(elapsed) - entry.usage.cores);
                entry.idle_samples = if used.is_zero() { entry.idle_samples + 1 } else { 0 };
                entry.idle_samples < IDLE_SAMPLES_KEPT
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_account_shows_its_steady_use_and_is_forgotten_once_idle() {
        let (meter, account) = (CpuMeter::default(), Account::own(&"busy".parse().unwrap()));
        for _ in 0..40 {
            meter.record(&account, SAMPLE_EVERY / 2);
            meter.sample(SAMPLE_EVERY);
        }
        let [(_, usage)] = meter.usage()[..] else { panic!("one account has been busy") };
        assert!((usage.cores - 0.5).abs() < 0.01 && usage.total == SAMPLE_EVERY * 20, "{usage:?}");
        (0..IDLE_SAMPLES_KEPT).for_each(|_| meter.sample(SAMPLE_EVERY));
        assert_eq!(meter.usage(), []);
    }
}
