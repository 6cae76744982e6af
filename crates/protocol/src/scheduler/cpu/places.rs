//! A few places, for work that is refused without one and comes back.
//!
//! The CPU is shared by tenant, so it is the number of tenants that must be kept small. One that has
//! no place gets one however many the others hold, unless there are as many tenants as places. From
//! then on they take turns: a tenant that has had a place gets no other before those that it kept waiting.

use rustc_hash::FxHashMap;

use roost_format::Tenant;

use crate::Instant;
use crate::scheduler::Account;
use crate::scheduler::tuning::cpu::{DROPPED_MEMORY, TURN_KEPT};

pub(super) struct Places {
    per_account: usize,
    per_tenant: usize,
    per_node: usize,
    holders: Vec<Account>,
    tenants: FxHashMap<Tenant, Standing>,
}

#[derive(Default)]
struct Standing {
    last_asked: Instant,
    /// Since when it has been refused, while it held no place.
    waits_since: Option<Instant>,
    /// When it last took a place or gave one back.
    last_served: Option<Instant>,
}

impl Places {
    pub fn new(per_account: usize, per_tenant: usize, per_node: usize) -> Self {
        Self { per_account, per_tenant, per_node, holders: Vec::new(), tenants: Default::default() }
    }

    pub fn take(&mut self, account: &Account, now: Instant) -> bool {
        let of_tenant = self.holders.iter().filter(|it| it.tenant == account.tenant).count();
        let has_room = if of_tenant == 0 {
            self.tenants_holding() < self.per_node
        } else {
            self.holders.iter().filter(|&it| it == account).count() < self.per_account
                && of_tenant < self.per_tenant
                && self.holders.len() < self.per_node
        };
        let is_granted = has_room && !self.must_yield(&account.tenant, now);
        let standing = self.tenants.entry(account.tenant.clone()).or_default();
        standing.last_asked = now;
        if is_granted {
            (standing.waits_since, standing.last_served) = (None, Some(now));
            self.holders.push(account.clone());
        } else if of_tenant == 0 {
            standing.waits_since.get_or_insert(now);
        }
        is_granted
    }

    pub fn give_back(&mut self, account: &Account, now: Instant) {
        let at = self.holders.iter().position(|it| it == account).expect("it holds a place");
        self.holders.swap_remove(at);
        let standing = self.tenants.entry(account.tenant.clone()).or_default();
        (standing.last_asked, standing.last_served) = (now, Some(now));
    }

    pub fn forget_idle_tenants(&mut self, now: Instant) {
        self.tenants.retain(|_, standing| now - standing.last_asked < DROPPED_MEMORY);
    }

    fn tenants_holding(&self) -> usize {
        let is_first = |&(at, holder): &(usize, &Account)| {
            self.holders[..at].iter().all(|it| it.tenant != holder.tenant)
        };
        self.holders.iter().enumerate().filter(is_first).count()
    }

    /// Whether the tenants that it has kept waiting need all the room that is left.
    fn must_yield(&self, tenant: &Tenant, now: Instant) -> bool {
        let Some(served) = self.tenants.get(tenant).and_then(|it| it.last_served) else {
            return false;
        };
        let is_ahead = |other: &&Standing| {
            other.waits_since.is_some_and(|since| since < served)
                && now - other.last_asked < TURN_KEPT
        };
        let ahead = self.tenants.values().filter(is_ahead).take(self.per_node).count();
        ahead > 0 && ahead + self.tenants_holding() >= self.per_node
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::scheduler::backlog::tests::account;

    fn at(seconds: u64) -> Instant {
        Instant::default() + Duration::from_secs(seconds)
    }

    #[test]
    fn tenants_that_hold_all_places_keep_no_other_out_unless_they_are_as_many() {
        let mut places = Places::new(2, 2, 4);
        let taken =
            "aaabbccdde".chars().filter(|it| places.take(&account(&it.to_string(), 0), at(0)));
        assert_eq!(String::from_iter(taken), "aabbcd");
    }

    #[test]
    fn tenants_that_ask_without_pause_take_turns_with_one_that_asks_seldom() {
        let mut places = Places::new(1, 1, 1);
        let [a, b, calm] = ["a", "b", "calm"].map(|tenant| account(tenant, 0));
        assert!(places.take(&a, at(0)));
        assert!(!places.take(&b, at(9)) && !places.take(&calm, at(9)));
        places.give_back(&a, at(10));
        assert!(!places.take(&a, at(10)) && places.take(&b, at(10)));
        assert!(!places.take(&calm, at(19)));
        places.give_back(&b, at(20));
        assert!(!places.take(&a, at(20)) && !places.take(&b, at(20)));
        assert!(places.take(&calm, at(22)));
    }

    #[test]
    fn a_place_is_not_kept_for_long_for_a_tenant_that_has_left() {
        let mut places = Places::new(1, 1, 1);
        let [stays, leaves] = ["stays", "leaves"].map(|tenant| account(tenant, 0));
        assert!(places.take(&stays, at(0)) && !places.take(&leaves, at(1)));
        places.give_back(&stays, at(2));
        assert!(places.take(&stays, at(1) + TURN_KEPT));
    }
}
