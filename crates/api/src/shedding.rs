//! Load shedding: which HTTP/2 connections have their new requests skipped unread.
//!
//! A request must be read before it can be put off, and that costs about 20 µs. Clients that give up
//! every few seconds and try again can so take all of a node's threads, and then nothing is answered
//! and they go on trying. Skipping a request costs next to nothing. The connection is then closed with
//! GOAWAY, which tells its client exactly which requests were never begun.
//!
//! Nobody knows whose a skipped request was. So a connection is shed only during a *flood*, when
//! clients give up on thousands of requests a second, and only on good evidence that all it would bring
//! is more work for databases that are throttled already.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use roost_format::Tenant;
use roost_node::Account;
use roost_protocol::scheduler::tuning::cpu::{
    FLOOD_MEMORY, FLOOD_PER_THREAD_S, LONGEST_SHEDDING, THROTTLED_IN_A_ROW,
};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

const SECOND: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// What a node's connections know together.
pub struct Floods(Mutex<State>);

struct State {
    flood_per_s: usize,
    /// The requests that were reset or skipped since `counted_from`.
    wasted: usize,
    counted_from: Instant,
    flood: Option<Flood>,
}

/// It ends, and each entry is forgotten, [`FLOOD_MEMORY`] after it was last seen.
struct Flood {
    began: Instant,
    seen: Instant,
    throttled: HashMap<Account, Instant>,
    /// Their tenants.
    tenants: HashMap<Tenant, Instant>,
    /// Addresses that have sent requests of any other tenant, as a proxy's may.
    bystanders: HashMap<IpAddr, Instant>,
}

impl Floods {
    pub fn new(threads: usize) -> Arc<Self> {
        let (flood_per_s, counted_from) = (FLOOD_PER_THREAD_S * threads, Instant::now());
        Arc::new(Self(Mutex::new(State { flood_per_s, wasted: 0, counted_from, flood: None })))
    }

    pub fn shedder(self: &Arc<Self>, client: IpAddr) -> Shedder {
        let (throttled, throttled_in_a_row, began) = Default::default();
        Shedder { floods: self.clone(), client, throttled, throttled_in_a_row, began }
    }
}

impl State {
    fn advance(&mut self, now: Instant) {
        if now - self.counted_from < SECOND {
            return;
        }
        (self.wasted, self.counted_from) = (0, now);
        let is_recent = |seen: &Instant| now - *seen < FLOOD_MEMORY;
        self.flood.take_if(|flood| !is_recent(&flood.seen));
        if let Some(flood) = &mut self.flood {
            flood.throttled.retain(|_, seen| is_recent(seen));
            flood.tenants.retain(|_, seen| is_recent(seen));
            flood.bystanders.retain(|_, seen| is_recent(seen));
        }
    }
}

/// One connection's part.
pub struct Shedder {
    floods: Arc<Floods>,
    client: IpAddr,
    /// Its requests that were, in a flood.
    throttled: AtomicUsize,
    throttled_in_a_row: AtomicUsize,
    began: CancellationToken,
}

impl Shedder {
    /// So many of its requests have been reset or skipped.
    pub fn note_waste(&self, requests: usize) {
        let (mut state, now) = (self.floods.0.lock(), Instant::now());
        state.advance(now);
        state.wasted += requests;
        if state.wasted >= state.flood_per_s {
            let (throttled, tenants, bystanders) = Default::default();
            let new = Flood { began: now, seen: now, throttled, tenants, bystanders };
            state.flood.get_or_insert(new).seen = now;
        }
    }

    /// `is_throttled` says whether the account is, and is asked only in a flood. The connection has
    /// so many `open` requests, and is no crowd's unless they are many.
    pub fn note_request(
        &self,
        account: &Account,
        open: usize,
        is_throttled: impl FnOnce() -> bool,
    ) {
        let (mut state, now) = (self.floods.0.lock(), Instant::now());
        state.advance(now);
        let Some(flood) = &mut state.flood else { return };
        if is_throttled() {
            flood.throttled.insert(account.clone(), now);
            flood.tenants.insert(account.tenant.clone(), now);
        } else if !flood.tenants.contains_key(&account.tenant) {
            flood.bystanders.insert(self.client, now);
        }
        // One that was throttled lately counts too. It catches up whenever its requests are skipped.
        let is_throttled = flood.throttled.contains_key(account);
        self.throttled.fetch_add(is_throttled.into(), Relaxed);
        // Bystanders have had time to show themselves.
        let is_alone =
            now - flood.began >= FLOOD_MEMORY && !flood.bystanders.contains_key(&self.client);
        if !(is_throttled && is_alone) {
            self.throttled_in_a_row.store(0, Relaxed);
        } else if self.throttled_in_a_row.fetch_add(1, Relaxed) >= THROTTLED_IN_A_ROW
            && open > THROTTLED_IN_A_ROW / 2
        {
            self.begin();
        }
    }

    /// How many of its requests have been throttled in a flood, since the last call.
    pub fn take_throttled(&self) -> usize {
        self.throttled.swap(0, Relaxed)
    }

    pub fn begin(&self) {
        self.began.cancel();
    }

    pub fn has_begun(&self) -> bool {
        self.began.is_cancelled()
    }

    /// Its client will connect again at once, so a flood's connection is kept until most of its open
    /// `requests` have ended, and the node has a use for more.
    pub async fn until_time_to_close(&self, requests: impl Fn() -> usize) {
        self.began.cancelled().await;
        let is_a_floods = self.throttled_in_a_row.load(Relaxed) >= THROTTLED_IN_A_ROW;
        let drained = async {
            while is_a_floods && requests() > THROTTLED_IN_A_ROW / 4 {
                sleep(LOOK_EVERY).await;
            }
        };
        timeout(LONGEST_SHEDDING, drained).await.ok();
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    const PROXY: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);

    fn account(tenant: &str, database: &str) -> Account {
        Account { tenant: tenant.parse().unwrap(), database: database.parse().unwrap() }
    }

    /// The seconds in which a new connection from the proxy was shed. In each, it sends twice as many
    /// throttled requests as it takes, after `each_second`.
    async fn seconds_shed(
        wasted_per_s: impl Fn(u32) -> usize,
        each_second: impl Fn(u32, &Arc<Floods>),
    ) -> Vec<u32> {
        let (floods, greedy, mut shed) = (Floods::new(1), account("greedy", "hot"), Vec::new());
        for second in 0..40 {
            let shedder = floods.shedder(PROXY);
            shedder.note_waste(wasted_per_s(second));
            each_second(second, &floods);
            (0..2 * THROTTLED_IN_A_ROW)
                .for_each(|open| shedder.note_request(&greedy, open, || true));
            shed.extend(shedder.has_begun().then_some(second));
            sleep(SECOND).await;
        }
        shed
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_is_shed_only_while_it_gives_up_in_thousands() {
        assert!(seconds_shed(|_| FLOOD_PER_THREAD_S - 1, |_, _| ()).await.is_empty());
        let wasted = |second| if second <= 20 { FLOOD_PER_THREAD_S } else { 0 };
        assert_eq!(seconds_shed(wasted, |_, _| ()).await, Vec::from_iter(10..30));
    }

    #[tokio::test(start_paused = true)]
    async fn an_address_that_a_calm_tenant_sends_from_is_spared_on_all_its_connections() {
        let calm_from = |address: IpAddr| {
            move |second: u32, floods: &Arc<Floods>| {
                if second % 9 == 8 {
                    floods.shedder(address).note_request(&account("calm", "cold"), 1, || false);
                }
            }
        };
        assert!(seconds_shed(|_| FLOOD_PER_THREAD_S, calm_from(PROXY)).await.is_empty());
        let elsewhere = calm_from(Ipv4Addr::BROADCAST.into());
        assert_eq!(seconds_shed(|_| FLOOD_PER_THREAD_S, elsewhere).await, Vec::from_iter(10..40));
    }

    #[tokio::test(start_paused = true)]
    async fn a_connection_that_also_carries_the_tenants_calm_databases_is_spared() {
        let shedder = Floods::new(1).shedder(PROXY);
        for _ in 0..40 {
            shedder.note_waste(FLOOD_PER_THREAD_S);
            let hot = account("greedy", "hot");
            (0..THROTTLED_IN_A_ROW).for_each(|_| shedder.note_request(&hot, usize::MAX, || true));
            shedder.note_request(&account("greedy", "cold"), 1, || false);
            sleep(SECOND).await;
        }
        assert!(!shedder.has_begun());
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_that_anothers_flood_has_got_throttled_is_spared_if_it_has_no_backlog() {
        let (shedder, steady) = (Floods::new(1).shedder(PROXY), account("calm", "steady"));
        for _ in 0..40 {
            shedder.note_waste(FLOOD_PER_THREAD_S);
            (0..100).for_each(|open| shedder.note_request(&steady, open, || true));
            sleep(SECOND).await;
        }
        assert!(!shedder.has_begun());
    }
}
