//! The requests that one door holds for one owner, and what it has yet to tell that owner of them.
//!
//! Holding an attempt costs a door more than refusing it, and its ticket costs the owner. So the hall has
//! only so much room, and less in a *flood*, when clients give up on thousands of requests a second.
//! A request that finds its part of that taken is *surplus*.

use std::hash::Hash;
use std::time::Duration;

use roost_format::Tenant;
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Calls, Left, News, Origin, Queueing, Sender, Ticket, TicketId};
use crate::Instant;
use crate::scheduler::Account;
use crate::scheduler::tuning::cpu::{
    FLOOD_PER_THREAD_S, HELD_PER_DATABASE, HELD_PER_THREAD, LONGEST_WAIT, OLDEST_PART,
};

pub struct Hall<W> {
    held: FxHashMap<TicketId, Held<W>>,
    by_tenant: FxHashMap<Tenant, usize>,
    by_account: FxHashMap<Account, usize>,
    unsent: Vec<TicketId>,
    left: Vec<Left>,
    /// As the owner last said.
    queueing: Queueing,
    pause: Duration,
    has_sent_news: bool,
    /// One of the unsent is the only one of its tenant, whom the owner may not know to be waiting.
    is_urgent: bool,
    /// Tenants whose tickets have waited long since this time, so that their next can wait for other news.
    behind: (FxHashSet<Tenant>, Instant),
    last_held: Instant,
}

#[derive(Clone, Copy, Debug)]
pub enum Strain {
    None,
    Flood,
    /// The door is behind in reading too, and finds requests whose clients are about to leave. If it held
    /// those it would never catch up.
    FloodUnread,
}

struct Held<W> {
    waiter: W,
    sender: Sender,
    hash: u64,
    first: Instant,
    is_patient: bool,
}

impl<W> Default for Hall<W> {
    fn default() -> Self {
        let (held, by_tenant, by_account, unsent, left, queueing, pause, last_held) =
            Default::default();
        let (has_sent_news, is_urgent) = (false, false);
        Self {
            held,
            by_tenant,
            by_account,
            unsent,
            left,
            queueing,
            pause,
            has_sent_news,
            is_urgent,
            behind: Default::default(),
            last_held,
        }
    }
}

impl<W> Hall<W> {
    pub fn needs_ticket(&self, tenant: &Tenant) -> bool {
        !matches!(&self.queueing, Queueing::Tenants(late) if !late.contains(tenant))
    }

    /// For an owner that is too far behind to say so, until it does say.
    pub fn presume_a_crowd(&mut self, now: Instant) {
        (self.queueing, self.last_held) = (Queueing::Everyone, now);
    }

    pub fn is_stalled(&self) -> bool {
        self.queueing == Queueing::Stalled
    }

    pub fn pause(&self) -> Duration {
        self.pause
    }

    /// Whether one more of the account's requests fits in a hall for `most`, by a dynamic threshold.
    /// A tenant's only request does until that is full.
    pub fn has_room_for(&self, account: &Account, most: usize, strain: Strain) -> bool {
        let Some(of_tenant) = self.by_tenant.get(&account.tenant) else {
            return self.held.len() < most;
        };
        let of_account = self.by_account.get(account).copied().unwrap_or(0);
        let taken = of_tenant + OLDEST_PART as usize * of_account + self.held.len();
        match strain {
            Strain::None => taken < most,
            Strain::Flood => {
                taken < most / 4 && 2 * of_account < HELD_PER_DATABASE + self.held.len()
            }
            Strain::FloodUnread => false,
        }
    }

    pub fn hold(
        &mut self,
        id: TicketId,
        sender: Sender,
        (hash, first): (u64, Instant),
        waiter: W,
        now: Instant,
    ) {
        let tenant = &sender.account.tenant;
        self.is_urgent |= !(self.by_tenant.contains_key(tenant) || self.behind.0.contains(tenant));
        *self.by_tenant.entry(sender.account.tenant.clone()).or_default() += 1;
        *self.by_account.entry(sender.account.clone()).or_default() += 1;
        self.held.insert(id, Held { waiter, sender, hash, first, is_patient: false });
        if self.unsent.len() > 2 * self.held.len() {
            self.unsent.retain(|id| self.held.contains_key(id));
        }
        self.unsent.push(id);
        self.last_held = now;
    }

    pub fn handle_patient(&mut self, id: TicketId) {
        if let Some(held) = self.held.get_mut(&id) {
            held.is_patient = true;
            self.unsent.push(id);
        }
    }

    pub fn handle_left(&mut self, left: Left) {
        left.id.and_then(|id| self.remove(id));
        // So many gather only while the owner answers nothing.
        if self.left.len() < HELD_PER_THREAD {
            self.left.push(left);
        }
    }

    fn remove(&mut self, id: TicketId) -> Option<W> {
        let Held { waiter, sender: Sender { account, .. }, .. } = self.held.remove(&id)?;
        count_down(&mut self.by_tenant, &account.tenant);
        count_down(&mut self.by_account, &account);
        Some(waiter)
    }

    pub fn has_news(&self) -> bool {
        !(self.unsent.is_empty() && self.left.is_empty())
    }

    pub fn has_urgent_news(&self) -> bool {
        self.is_urgent
    }

    pub fn take_news(&mut self, now: Instant) -> News {
        self.is_urgent = false;
        let ticket = |id| {
            let Held { sender, hash, first, is_patient, .. } = self.held.get(&id)?;
            let origin = Origin { hash: *hash, age: now - *first };
            Some(Ticket { id, sender: sender.clone(), origin, is_patient: *is_patient })
        };
        News {
            new: self.unsent.drain(..).filter_map(ticket).collect(),
            left: std::mem::take(&mut self.left),
            is_first: !std::mem::replace(&mut self.has_sent_news, true),
        }
    }

    /// Returns those that may go, with their tickets' ages.
    pub fn handle_calls(&mut self, calls: Calls, now: Instant) -> Vec<(W, Duration)> {
        if now - self.behind.1 > 2 * LONGEST_WAIT {
            self.behind = (FxHashSet::default(), now);
        }
        let late = calls.called.iter().filter(|(_, age)| *age > LONGEST_WAIT / 2);
        let late =
            late.filter_map(|(id, _)| Some(self.held.get(id)?.sender.account.tenant.clone()));
        self.behind.0.extend(late);
        (self.queueing, self.pause) = (calls.queueing, calls.pause.min(LONGEST_WAIT));
        let called = calls.called.into_iter().filter_map(|(id, age)| Some((self.remove(id)?, age)));
        let called = called.collect();
        if calls.has_forgotten {
            self.unsent = self.held.keys().copied().collect();
        }
        called
    }

    /// If so, the door need not listen to the owner any more.
    pub fn is_idle(&self, now: Instant) -> bool {
        let is_wanted = self.queueing != Queueing::default() && now - self.last_held < LONGEST_WAIT;
        self.held.is_empty() && self.left.is_empty() && !is_wanted
    }
}

fn count_down<K: Eq + Hash>(counts: &mut FxHashMap<K, usize>, key: &K) {
    let count = counts.get_mut(key).expect("each that is held is counted");
    *count -= 1;
    if *count == 0 {
        counts.remove(key);
    }
}

/// Counts the requests that end unanswered: their clients gave up, or they were surplus.
#[derive(Default)]
pub struct Waste {
    count: usize,
    since: Instant,
}

impl Waste {
    /// Counts one. Returns whether that makes a flood.
    pub fn add(&mut self, threads: usize, now: Instant) -> bool {
        if now - self.since >= Duration::from_secs(1) {
            *self = Self { count: 0, since: now };
        }
        self.count += 1;
        self.count == FLOOD_PER_THREAD_S * threads
    }
}
