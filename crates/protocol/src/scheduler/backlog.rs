//! A [`FairQueue`] for waiters that may leave, may jump their account's line, and are charged in time.

use std::collections::VecDeque;
use std::time::Duration;

use roost_format::Tenant;
use rustc_hash::FxHashMap;

use super::{Account, FairQueue};

pub trait Waiter {
    /// Its client has hung up, or its deadline has passed. It is dropped, and costs its account nothing.
    fn is_gone(&self) -> bool;
}

/// An end of one account's line.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    Front,
    Back,
}

pub(super) struct Backlog<W> {
    /// Holds each account that has a line, once.
    accounts: FairQueue<()>,
    lines: FxHashMap<Account, VecDeque<W>>,
    was_abandoned: bool,
}

impl<W> Default for Backlog<W> {
    fn default() -> Self {
        Self::with_credit(Duration::ZERO)
    }
}

impl<W> Backlog<W> {
    pub fn with_credit(credit: Duration) -> Self {
        let accounts = FairQueue::with_credit(credit.as_micros() as u64);
        Self { accounts, lines: FxHashMap::default(), was_abandoned: false }
    }
}

impl<W: Waiter> Backlog<W> {
    pub fn is_empty(&self) -> bool {
        self.lines.is_empty()
    }

    pub fn has(&self, account: &Account) -> bool {
        self.lines.contains_key(account)
    }

    pub fn has_tenant(&self, tenant: &Tenant) -> bool {
        self.accounts.has_tenant_waiting(tenant)
    }

    /// Whether one more waiter would take the account past its equal part of `room`: by tenant, and
    /// then by database. That part is nothing once there are more accounts than there is room.
    pub fn has_its_part(&mut self, account: &Account, room: usize) -> bool {
        let line = self.lines.get_mut(account).map(|line| {
            self.was_abandoned |= drop_gone(line);
            line.len()
        });
        let databases = self.accounts.databases_waiting(&account.tenant);
        let tenants = self.accounts.tenants_waiting() + usize::from(databases == 0);
        line.unwrap_or(0) >= room / tenants / (databases + usize::from(line.is_none()))
    }

    /// Whether a waiter has been found gone since this was last asked.
    pub fn take_abandoned(&mut self) -> bool {
        std::mem::take(&mut self.was_abandoned)
    }

    pub fn push(&mut self, account: &Account, end: End, waiter: W) {
        if !self.has(account) {
            self.accounts.push(account, 0, ());
        }
        let line = self.lines.entry(account.clone()).or_default();
        // The oldest leave first, so this keeps a line about as long as those who still wait.
        self.was_abandoned |= drop_gone(line);
        match end {
            End::Front => line.push_front(waiter),
            End::Back => line.push_back(waiter),
        }
    }

    /// Takes a waiter of the account that has had least. `end` is shown the front of its line.
    ///
    /// Until the account is [charged](Self::charge), it has still had least.
    pub fn pop(&mut self, end: impl Fn(&W) -> End) -> Option<(Account, W)> {
        self.pop_from(End::Front, end)
    }

    /// The same, but `end` also chooses among the accounts that have not had their share. For that it
    /// is shown the front of the first one's line.
    pub fn pop_among_equals(&mut self, end: impl Fn(&W) -> End) -> Option<(Account, W)> {
        loop {
            let first = self.accounts.first_account()?;
            let line = self.lines.get_mut(&first).expect("a queued account has a line");
            self.was_abandoned |= drop_gone(line);
            if let Some(among_accounts) = line.front().map(&end) {
                return self.pop_from(among_accounts, end);
            }
            self.lines.remove(&first);
            self.accounts.pop();
        }
    }

    fn pop_from(&mut self, among_accounts: End, end: impl Fn(&W) -> End) -> Option<(Account, W)> {
        loop {
            let (account, ()) = self.accounts.pop_from(among_accounts)?;
            let line = self.lines.get_mut(&account).expect("a queued account has a line");
            self.was_abandoned |= drop_gone(line);
            while line.pop_back_if(|waiter| waiter.is_gone()).is_some() {}
            let waiter = match line.front().map(&end) {
                Some(End::Back) => line.pop_back(),
                Some(End::Front) | None => line.pop_front(),
            };
            if line.is_empty() {
                self.lines.remove(&account);
            } else {
                self.accounts.push(&account, 0, ());
            }
            if let Some(waiter) = waiter {
                return Some((account, waiter));
            }
        }
    }

    pub fn charge(&mut self, account: &Account, time: Duration) {
        self.accounts.charge(account, time.as_micros() as u64);
    }
}

/// From the front of a line. Returns whether there were any.
fn drop_gone(line: &mut VecDeque<impl Waiter>) -> bool {
    std::iter::from_fn(|| line.pop_front_if(|waiter| waiter.is_gone())).count() > 0
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    /// A waiter that is gone if its letter is `x`.
    impl Waiter for char {
        fn is_gone(&self) -> bool {
            *self == 'x'
        }
    }

    pub fn account(tenant: &str, database: impl ToString) -> Account {
        Account { tenant: tenant.parse().unwrap(), database: database.to_string().parse().unwrap() }
    }

    #[test]
    fn those_that_are_gone_are_passed_over_from_either_end() {
        for (end, expected) in [(End::Front, "abc"), (End::Back, "cba")] {
            let mut backlog = Backlog::default();
            backlog.push(&account("left", 0), End::Back, 'x');
            "axbxcx".chars().for_each(|waiter| backlog.push(&account("t", 0), End::Back, waiter));
            let served: String = std::iter::from_fn(|| Some(backlog.pop(|_| end)?.1)).collect();
            assert_eq!(served, expected);
            assert!(backlog.is_empty());
        }
    }
}
