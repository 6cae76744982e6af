//! Hierarchical start-time fair queueing (Goyal, Vin and Cheng, 1996), with costs that may be
//! learned afterwards.
//!
//! Each *flow* has a tag: the service that it has had, in any unit of cost. The waiting flow with
//! the lowest tag goes next, and that tag becomes the queue's *virtual time*. A flow that was idle
//! starts from the virtual time, so it saves up no credit, and goes ahead of all that have had more
//! than their share. Tenants are the flows of the queue, and databases are the flows of a tenant.
//!
//! A queue may allow a little *credit*: an idle flow then starts that far behind the virtual time, so
//! that a short burst is served at once, however many others are waiting.
//!
//! Virtual time also runs with the service that is given, as in WF²Q+. Otherwise an endless stream of
//! new flows, such as a flood of creations, would hold it still, and no flow would get a second turn.

use std::collections::{BTreeMap, VecDeque};
use std::hash::Hash;

use roost_format::{DatabaseName, Tenant};
use rustc_hash::FxHashMap;

use super::Account;

/// A database's items leave in the order in which they came.
pub struct FairQueue<T> {
    tenants: Level<Tenant, Level<DatabaseName, VecDeque<(u64, T)>>>,
    len: usize,
    credit: u64,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self::with_credit(0)
    }
}

impl<T> FairQueue<T> {
    pub fn with_credit(credit: u64) -> Self {
        Self { tenants: Level::default(), len: 0, credit }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The account is charged `cost` when the item leaves.
    pub fn push(&mut self, account: &Account, cost: u64, item: T) {
        let databases = self.tenants.wait(&account.tenant, self.credit);
        databases.wait(&account.database, self.credit).push_back((cost, item));
        self.len += 1;
    }

    /// The item that [`Self::pop`] would give, and its cost.
    pub fn peek(&self) -> Option<(u64, &T)> {
        self.tenants.first()?.first()?.front().map(|(cost, item)| (*cost, item))
    }

    pub fn is_waiting(&self, account: &Account) -> bool {
        let databases = self.tenants.flows.get(&account.tenant).map(|flow| &flow.content.flows);
        databases.and_then(|it| it.get(&account.database)).is_some_and(|flow| flow.place.is_some())
    }

    pub fn tenants_waiting(&self) -> usize {
        self.tenants.waiting.len()
    }

    pub fn has_tenant_waiting(&self, tenant: &Tenant) -> bool {
        self.tenants.flows.get(tenant).is_some_and(|flow| flow.place.is_some())
    }

    pub fn pop(&mut self) -> Option<(Account, T)> {
        let (tenant, (database, item)) = self.tenants.serve(|databases| {
            let next = databases.serve(|items| {
                let (cost, item) = items.pop_front().expect("a flow that waits has an item");
                Served { cost, has_more: !items.is_empty(), item: (cost, item) }
            });
            let (database, (cost, item)) = next.expect("a tenant that waits has a database");
            Served { cost, has_more: !databases.waiting.is_empty(), item: (database, item) }
        })?;
        self.len -= 1;
        Some((Account { tenant, database }, item))
    }

    /// For work that has cost more than was known when it left the queue. While nobody waits
    /// nothing is scarce, and nothing is counted.
    pub fn charge(&mut self, account: &Account, cost: u64) {
        if !self.is_empty() {
            let databases = self.tenants.charge(&account.tenant, cost, self.credit);
            databases.charge(&account.database, cost, self.credit);
        }
    }
}

/// A flow's tag, and a number that puts equal tags in order of arrival.
type Place = (u64, u64);

struct Level<K, V> {
    virtual_time: u64,
    /// Service that was too little to move the virtual time yet.
    remainder: u64,
    flows: FxHashMap<K, Flow<V>>,
    waiting: BTreeMap<Place, K>,
    arrivals: u64,
    /// How many flows were left when idle ones were last forgotten.
    flows_kept: usize,
}

#[derive(Default)]
struct Flow<V> {
    tag: u64,
    place: Option<Place>,
    content: V,
}

struct Served<T> {
    cost: u64,
    has_more: bool,
    item: T,
}

impl<K, V> Default for Level<K, V> {
    fn default() -> Self {
        let (flows, waiting) = Default::default();
        Self { virtual_time: 0, remainder: 0, flows, waiting, arrivals: 0, flows_kept: 0 }
    }
}

impl<K: Clone + Eq + Hash, V: Default> Level<K, V> {
    /// Has the flow wait, unless it does already.
    fn wait(&mut self, key: &K, credit: u64) -> &mut V {
        let start = self.virtual_time.saturating_sub(credit);
        self.forget_idle_flows(start);
        let flow = self.flows.entry(key.clone()).or_default();
        if flow.place.is_none() {
            flow.tag = flow.tag.max(start);
            self.arrivals += 1;
            self.waiting.insert(*flow.place.insert((flow.tag, self.arrivals)), key.clone());
        }
        &mut flow.content
    }

    fn serve<T>(&mut self, take: impl FnOnce(&mut V) -> Served<T>) -> Option<(K, T)> {
        let ((tag, _), key) = self.waiting.pop_first()?;
        let flow = self.flows.get_mut(&key).expect("a flow that waits is not forgotten");
        let Served { cost, has_more, item } = take(&mut flow.content);
        (flow.tag, flow.place) = (tag + cost, None);
        if has_more {
            self.arrivals += 1;
            self.waiting.insert(*flow.place.insert((flow.tag, self.arrivals)), key.clone());
        }
        self.advance(cost);
        self.virtual_time = self.virtual_time.max(tag);
        Some((key, item))
    }

    fn advance(&mut self, service: u64) {
        // Shared with more flows than there are, so that a newcomer still starts ahead of a backlog.
        let (service, flows) = (self.remainder + service, self.waiting.len() as u64 + 2);
        self.virtual_time += service / flows;
        self.remainder = service % flows;
    }

    fn first(&self) -> Option<&V> {
        self.waiting.first_key_value().map(|(_, key)| &self.flows[key].content)
    }

    fn charge(&mut self, key: &K, cost: u64, credit: u64) -> &mut V {
        let start = self.virtual_time.saturating_sub(credit);
        self.forget_idle_flows(start);
        self.advance(cost);
        let flow = self.flows.entry(key.clone()).or_default();
        flow.tag = flow.tag.max(start) + cost;
        if let Some(place) = &mut flow.place {
            self.waiting.remove(place);
            place.0 = flow.tag;
            self.waiting.insert(*place, key.clone());
        }
        &mut flow.content
    }

    /// Keeps the flows that wait, and as many of the idle ones that are furthest ahead of their
    /// share, or a few. Any other is at the `start` again, which is little to forgive.
    fn forget_idle_flows(&mut self, start: u64) {
        const FEW: usize = 64;
        if self.flows.len() < 2 * self.flows_kept.max(FEW) {
            return;
        }
        let idle = self.flows.values().filter(|flow| flow.place.is_none());
        let mut tags: Vec<_> = idle.map(|flow| flow.tag).collect();
        tags.sort_unstable_by(|a, b| b.cmp(a));
        let forgiven = tags.get(self.waiting.len().max(FEW)).map_or(0, |&tag| tag);
        let forgiven = forgiven.max(start);
        self.flows.retain(|_, flow| flow.place.is_some() || flow.tag > forgiven);
        self.flows_kept = self.flows.len();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn account(tenant: &str, database: impl ToString) -> Account {
        Account { tenant: tenant.parse().unwrap(), database: database.to_string().parse().unwrap() }
    }

    fn count(queue: &mut FairQueue<char>, pops: usize, wanted: char) -> usize {
        (0..pops).filter(|_| queue.pop().unwrap().1 == wanted).count()
    }

    #[test]
    fn a_tenant_gains_nothing_by_having_many_databases() {
        let mut queue = FairQueue::default();
        for n in 0..1000 {
            queue.push(&account("many", n), 1, 'm');
            queue.push(&account("one", 0), 1, 'o');
        }
        assert_eq!(count(&mut queue, 1000, 'o'), 500);
    }

    #[test]
    fn databases_of_one_tenant_share_by_cost() {
        let mut queue = FairQueue::default();
        for _ in 0..1000 {
            queue.push(&account("t", "heavy"), 9, 'h');
            queue.push(&account("t", "light"), 1, 'l');
        }
        assert_eq!(count(&mut queue, 1000, 'l'), 900);
    }

    #[test]
    fn a_cost_that_is_learned_afterwards_delays_what_already_waits() {
        let mut queue = FairQueue::default();
        for _ in 0..100 {
            queue.push(&account("heavy", 0), 1, 'h');
            queue.push(&account("light", 0), 1, 'l');
        }
        queue.charge(&account("heavy", 0), 50);
        assert_eq!(count(&mut queue, 50, 'l'), 50);
    }

    #[test]
    fn a_newcomer_goes_ahead_of_a_backlog_and_has_saved_no_credit() {
        let mut queue = FairQueue::default();
        (0..200).for_each(|_| queue.push(&account("old", 0), 1, 'o'));
        count(&mut queue, 100, 'o');
        (0..100).for_each(|_| queue.push(&account("new", 0), 1, 'n'));
        assert_eq!(count(&mut queue, 1, 'n'), 1);
        assert_eq!(count(&mut queue, 20, 'n'), 10);
    }

    #[test]
    fn a_stream_of_new_databases_starves_none_that_has_had_a_turn() {
        let mut queue = FairQueue::default();
        (0..100).for_each(|_| queue.push(&account("t", "old"), 1, 'o'));
        (0..9).for_each(|n| queue.push(&account("t", n), 1, 'n'));
        let turns = (9..1000).map(|n| {
            queue.push(&account("t", n), 1, 'n');
            count(&mut queue, 1, 'o')
        });
        assert!(turns.sum::<usize>() >= 20);
    }

    #[test]
    fn with_credit_a_short_burst_goes_ahead_of_many_backlogs_and_a_long_one_does_not() {
        let mut queue = FairQueue::with_credit(50);
        (0..2_000).for_each(|n| queue.push(&account(&format!("t{}", n % 100), 0), 10, 'o'));
        count(&mut queue, 1_000, 'o');
        (0..100).for_each(|_| queue.push(&account("new", 0), 10, 'n'));
        assert_eq!(count(&mut queue, 5, 'n'), 5);
        assert!(count(&mut queue, 100, 'n') <= 2);
    }

    #[test]
    fn tenants_that_have_left_are_forgotten() {
        let mut queue = FairQueue::default();
        for n in 0..10_000 {
            queue.push(&account(&format!("t{n}"), 0), 1 + n % 7, ());
            queue.pop();
        }
        assert!(queue.tenants.flows.len() <= 256);
    }
}
