//! A [`FairQueue`] for waiters that may leave, may jump their account's line, and are charged in time.

use std::collections::VecDeque;
use std::time::Duration;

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
    len: usize,
}

impl<W> Default for Backlog<W> {
    fn default() -> Self {
        Self::with_credit(Duration::ZERO)
    }
}

impl<W> Backlog<W> {
    pub fn with_credit(credit: Duration) -> Self {
        let accounts = FairQueue::with_credit(credit.as_micros() as u64);
        Self { accounts, lines: FxHashMap::default(), len: 0 }
    }
}

impl<W: Waiter> Backlog<W> {
    pub fn is_empty(&self) -> bool {
        self.lines.is_empty()
    }

    /// It counts some waiters that are gone.
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn tenants(&self) -> usize {
        self.accounts.tenants_waiting()
    }

    pub fn push(&mut self, account: &Account, end: End, waiter: W) {
        let line = self.lines.entry(account.clone()).or_default();
        if line.is_empty() {
            self.accounts.push(account, 0, ());
        }
        // The oldest leave first, so this keeps a line about as long as those who still wait.
        self.len = self.len + 1 - drop_gone(line);
        match end {
            End::Front => line.push_front(waiter),
            End::Back => line.push_back(waiter),
        }
    }

    /// Takes the first waiter of the account that has had least.
    ///
    /// Until the account is [charged](Self::charge), it has still had least.
    pub fn pop(&mut self) -> Option<(Account, W)> {
        loop {
            let (account, ()) = self.accounts.pop()?;
            let line = self.lines.get_mut(&account).expect("a queued account has a line");
            self.len -= drop_gone(line);
            let waiter = line.pop_front();
            if line.is_empty() {
                self.lines.remove(&account);
            } else {
                self.accounts.push(&account, 0, ());
            }
            if let Some(waiter) = waiter {
                self.len -= 1;
                return Some((account, waiter));
            }
        }
    }

    pub fn charge(&mut self, account: &Account, time: Duration) {
        self.accounts.charge(account, time.as_micros() as u64);
    }
}

/// From the front of a line. Returns how many there were.
fn drop_gone(line: &mut VecDeque<impl Waiter>) -> usize {
    std::iter::from_fn(|| line.pop_front_if(|waiter| waiter.is_gone())).count()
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
    fn those_that_are_gone_are_passed_over() {
        let mut backlog = Backlog::default();
        backlog.push(&account("left", 0), End::Back, 'x');
        "axbxcx".chars().for_each(|waiter| backlog.push(&account("t", 0), End::Back, waiter));
        let served: String = std::iter::from_fn(|| Some(backlog.pop()?.1)).collect();
        assert_eq!(served, "abc");
        assert_eq!((backlog.is_empty(), backlog.len()), (true, 0));
    }
}
