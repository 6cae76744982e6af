//! Load shedding: which requests are turned away before any work is done for them.
//!
//! A request that waits for its turn costs about 20 µs. Clients that give up every few seconds and
//! try again can so take all of a node's threads, and then nothing is answered and they go on trying.
//! But a short backlog keeps the threads as busy as a long one. So in a *flood*, when clients give up
//! on thousands of requests a second, the accounts that are throttled share a fixed number of *places*.
//! A request that finds none is *surplus*. It is refused, and its client is told that after a while.
//!
//! Each request is judged by its own account, so it does not matter who shares its connection.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roost_format::{DatabaseName, Tenant};
use roost_node::Account;
use roost_protocol::scheduler::tuning::cpu::{
    FEWEST_PLACES, FLOOD_MEMORY, FLOOD_PER_THREAD_S, PLACES_PER_THREAD,
};
use tokio::time::Instant;

const SECOND: Duration = Duration::from_secs(1);

pub struct Shedder(Mutex<State>);

struct State {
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
    throttled: HashMap<Tenant, HashMap<DatabaseName, Throttled>>,
}

struct Throttled {
    seen: Instant,
    places: Places,
}

/// Each clone is a place that is taken.
#[derive(Clone, Default)]
struct Places(Arc<()>);

impl Places {
    fn taken(&self) -> usize {
        Arc::strong_count(&self.0) - 1
    }
}

/// One request. If this is dropped before it is answered, its client has given up.
pub struct Attempt {
    shedder: Arc<Shedder>,
    standing: Standing,
    is_answered: bool,
}

enum Standing {
    NeedsNoPlace,
    Placed(#[expect(dead_code, reason = "they are held")] [Places; 2]),
    Surplus,
}

impl Shedder {
    pub fn new(threads: usize) -> Arc<Self> {
        let state = State { threads, wasted: 0, counted_from: Instant::now(), flood: None };
        Arc::new(Self(Mutex::new(state)))
    }

    /// `is_throttled` says whether the account is, and is asked only in a flood.
    pub fn begin(
        self: &Arc<Self>,
        account: &Account,
        is_throttled: impl FnOnce() -> bool,
    ) -> Attempt {
        let (mut state, now) = (self.0.lock(), Instant::now());
        state.advance(now);
        let all_places = PLACES_PER_THREAD * state.threads;
        let standing = match &mut state.flood {
            Some(flood) => flood.admit(account, is_throttled(), all_places, now),
            None => Standing::NeedsNoPlace,
        };
        Attempt { shedder: self.clone(), standing, is_answered: false }
    }
}

impl State {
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
    ) -> Standing {
        if is_throttled {
            let databases = self.throttled.entry(tenant.clone()).or_default();
            let new = || Throttled { seen: now, places: Places::default() };
            databases.entry(database.clone()).or_insert_with(new).seen = now;
        }
        let Some(databases) = self.throttled.get(tenant) else { return Standing::NeedsNoPlace };
        let Some(own) = databases.get(database) else { return Standing::NeedsNoPlace };
        let part = (all_places / self.throttled.len() / databases.len()).max(FEWEST_PLACES);
        if self.places.taken() < all_places || own.places.taken() < part {
            Standing::Placed([self.places.clone(), own.places.clone()])
        } else {
            Standing::Surplus
        }
    }
}

impl Attempt {
    pub fn is_surplus(&self) -> bool {
        matches!(self.standing, Standing::Surplus)
    }

    pub fn end(mut self) {
        self.is_answered = true;
    }
}

impl Drop for Attempt {
    fn drop(&mut self) {
        if !self.is_answered {
            self.shedder.0.lock().wasted += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    fn account(tenant: &str, database: impl ToString) -> Account {
        Account { tenant: tenant.parse().unwrap(), database: database.to_string().parse().unwrap() }
    }

    /// Those of `count` requests that are not surplus.
    fn begin(
        shedder: &Arc<Shedder>,
        account: &Account,
        throttled: bool,
        count: usize,
    ) -> Vec<Attempt> {
        let attempts = (0..count).map(|_| shedder.begin(account, || throttled));
        attempts.filter(|attempt| !attempt.is_surplus()).collect()
    }

    async fn in_a_flood() -> Arc<Shedder> {
        let shedder = Shedder::new(1);
        drop(begin(&shedder, &account("greedy", 0), true, FLOOD_PER_THREAD_S));
        sleep(SECOND).await;
        shedder
    }

    #[tokio::test(start_paused = true)]
    async fn a_backlog_is_limited_only_while_clients_give_up_in_thousands() {
        let (shedder, hot, mut limited) = (Shedder::new(1), account("greedy", 0), Vec::new());
        for second in 0..30 {
            let mut backlog = begin(&shedder, &hot, true, PLACES_PER_THREAD + 1);
            limited.extend((backlog.len() == PLACES_PER_THREAD).then_some(second));
            let given_up = FLOOD_PER_THREAD_S - if (5..10).contains(&second) { 0 } else { 2 };
            backlog.drain(given_up..).for_each(Attempt::end);
            drop(backlog);
            sleep(SECOND).await;
        }
        assert_eq!(limited, Vec::from_iter(6..19));
    }

    #[tokio::test(start_paused = true)]
    async fn a_calm_account_is_never_surplus_and_a_throttled_one_has_its_tenants_part() {
        let shedder = in_a_flood().await;
        let flood = |database| begin(&shedder, &account("greedy", database), true, 1000);
        let mut backlog = Vec::from_iter((0..100).flat_map(flood));
        assert!(backlog.len() < 5 * PLACES_PER_THREAD, "each came when its part was larger");
        for calm in [account("calm", 0), account("greedy", "cold")] {
            assert_eq!(begin(&shedder, &calm, false, 10_000).len(), 10_000);
        }
        assert_eq!(begin(&shedder, &account("busy", 0), true, 10_000).len(), PLACES_PER_THREAD / 2);
        assert!(begin(&shedder, &account("greedy", 0), false, 1).is_empty());
        backlog.clear();
        assert_eq!(flood(0).len(), 1000);
    }
}
