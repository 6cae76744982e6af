//! Load shedding: which requests are turned away before any work is done for them.
//!
//! A request that waits for its turn costs about 20 µs. Clients that give up every few seconds and
//! try again can so take all of a node's threads, and then nothing is answered and they go on trying.
//! But a short backlog keeps the threads as busy as a long one. So in a *flood*, when clients give up
//! on thousands of requests a second, the accounts that are throttled share a fixed number of *places*.
//! A request that finds none is *surplus*. It is refused, and its client is told that after a while.
//!
//! Each request is judged by its own account, so it does not matter who shares its connection.

use std::sync::Arc;
use std::time::Duration;

use roost_format::{DatabaseName, Tenant};
use rustc_hash::FxHashMap;

use super::Account;
use super::tuning::cpu::{FEWEST_PLACES, FLOOD_MEMORY, FLOOD_PER_THREAD_S, PLACES_PER_THREAD};
use crate::time::Instant;

const SECOND: Duration = Duration::from_secs(1);

pub struct Shedder {
    threads: usize,
    /// The requests that were given up or surplus since `counted_from`.
    wasted: usize,
    counted_from: Instant,
    flood: Option<Flood>,
}

/// It ends, and each account is forgotten, [`FLOOD_MEMORY`] after it was last seen.
struct Flood {
    seen: Instant,
    places: Places,
    throttled: FxHashMap<Tenant, FxHashMap<DatabaseName, Throttled>>,
}

struct Throttled {
    seen: Instant,
    places: Places,
}

/// Each clone is a place that is taken.
#[derive(Clone, Default)]
pub struct Places(Arc<()>);

impl Places {
    fn taken(&self) -> usize {
        Arc::strong_count(&self.0) - 1
    }
}

pub enum Verdict {
    NeedsNoPlace,
    /// The request holds one of the flood's places and one of its account's, until this is dropped.
    Placed([Places; 2]),
    Surplus,
}

impl Verdict {
    pub fn is_surplus(&self) -> bool {
        matches!(self, Self::Surplus)
    }
}

impl Shedder {
    pub fn new(threads: usize, now: Instant) -> Self {
        Self { threads, wasted: 0, counted_from: now, flood: None }
    }

    /// `is_throttled` says whether the account is, and is asked only in a flood.
    pub fn judge(
        &mut self,
        account: &Account,
        is_throttled: impl FnOnce() -> bool,
        now: Instant,
    ) -> Verdict {
        self.advance(now);
        let all_places = PLACES_PER_THREAD * self.threads;
        match &mut self.flood {
            Some(flood) => flood.admit(account, is_throttled(), all_places, now),
            None => Verdict::NeedsNoPlace,
        }
    }

    /// A request has ended unanswered: its client gave up, or it was surplus.
    pub fn handle_wasted(&mut self) {
        self.wasted += 1;
    }

    fn advance(&mut self, now: Instant) {
        if now - self.counted_from < SECOND {
            return;
        }
        if self.wasted >= FLOOD_PER_THREAD_S * self.threads {
            let (seen, (places, throttled)) = (self.counted_from, Default::default());
            self.flood.get_or_insert(Flood { seen, places, throttled }).seen = seen;
        }
        (self.wasted, self.counted_from) = (0, now);
        let is_recent = |seen: Instant| now - seen < FLOOD_MEMORY;
        self.flood.take_if(|flood| !is_recent(flood.seen));
        if let Some(flood) = &mut self.flood {
            flood.throttled.retain(|_, databases| {
                databases.retain(|_, it| is_recent(it.seen));
                !databases.is_empty()
            });
        }
    }
}

impl Flood {
    /// An account that was throttled lately counts too, since it catches up when it is turned away.
    /// Once all places are taken, one may still have its equal part: by tenant, and then by database.
    fn admit(
        &mut self,
        Account { tenant, database }: &Account,
        is_throttled: bool,
        all_places: usize,
        now: Instant,
    ) -> Verdict {
        if is_throttled {
            let databases = self.throttled.entry(tenant.clone()).or_default();
            let new = || Throttled { seen: now, places: Places::default() };
            databases.entry(database.clone()).or_insert_with(new).seen = now;
        }
        let Some(databases) = self.throttled.get(tenant) else { return Verdict::NeedsNoPlace };
        let Some(own) = databases.get(database) else { return Verdict::NeedsNoPlace };
        let part = (all_places / self.throttled.len() / databases.len()).max(FEWEST_PLACES);
        if self.places.taken() < all_places || own.places.taken() < part {
            Verdict::Placed([self.places.clone(), own.places.clone()])
        } else {
            Verdict::Surplus
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn account(tenant: &str, database: impl ToString) -> Account {
        Account { tenant: tenant.parse().unwrap(), database: database.to_string().parse().unwrap() }
    }

    fn at(second: u32) -> Instant {
        Instant::from_origin(second * SECOND)
    }

    /// Those of `count` requests that are not surplus.
    fn admitted(
        shedder: &mut Shedder,
        account: &Account,
        throttled: bool,
        count: usize,
        now: Instant,
    ) -> Vec<Verdict> {
        let verdicts = (0..count).map(|_| shedder.judge(account, || throttled, now));
        verdicts.filter(|verdict| !verdict.is_surplus()).collect()
    }

    #[test]
    fn a_backlog_is_limited_only_while_clients_give_up_in_thousands() {
        let (mut shedder, hot, mut limited) =
            (Shedder::new(1, at(0)), account("greedy", 0), Vec::new());
        for second in 0..30 {
            let backlog = admitted(&mut shedder, &hot, true, PLACES_PER_THREAD + 1, at(second));
            limited.extend((backlog.len() == PLACES_PER_THREAD).then_some(second));
            let wasted = FLOOD_PER_THREAD_S - if (5..10).contains(&second) { 0 } else { 1 };
            (0..wasted).for_each(|_| shedder.handle_wasted());
        }
        assert_eq!(limited, Vec::from_iter(6..19));
    }

    #[test]
    fn a_calm_account_is_never_surplus_and_a_throttled_one_has_its_tenants_part() {
        let mut shedder = Shedder::new(1, at(0));
        (0..FLOOD_PER_THREAD_S).for_each(|_| shedder.handle_wasted());
        let mut begin = |account: &Account, throttled, count| {
            admitted(&mut shedder, account, throttled, count, at(1))
        };
        let mut backlog = Vec::from_iter(
            (0..100).flat_map(|database| begin(&account("greedy", database), true, 1000)),
        );
        assert!(backlog.len() < 5 * PLACES_PER_THREAD, "each came when its part was larger");
        for calm in [account("calm", 0), account("greedy", "cold")] {
            assert_eq!(begin(&calm, false, 10_000).len(), 10_000);
        }
        assert_eq!(begin(&account("busy", 0), true, 10_000).len(), PLACES_PER_THREAD / 2);
        assert!(begin(&account("greedy", 0), false, 1).is_empty());
        backlog.clear();
        assert_eq!(begin(&account("greedy", 0), true, 1000).len(), 1000);
    }
}
