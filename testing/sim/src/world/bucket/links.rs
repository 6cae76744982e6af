//! Shared bandwidth. Transfers in flight get max-min fair shares of their machine's link and of the
//! bucket's total, which is roughly what TCP gives them.
//!
//! All transfers on one link go at the same rate, so a link keeps one count of what each has been
//! served, and a transfer ends when the count has risen by its size (the virtual time of fair queueing).

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;

use crate::world::Machine;

/// Links are full duplex.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Direction {
    Up,
    Down,
}

/// In bytes a second.
#[derive(Clone, Copy, Debug)]
pub(super) struct Limits {
    pub transfer: f64,
    pub link: f64,
    pub total: f64,
}

#[derive(Default)]
pub(super) struct Links(Mutex<State>);

#[derive(Default)]
struct State {
    as_of: Duration,
    busy: BTreeMap<(Machine, Direction), Link>,
    total_bytes_per_s: f64,
}

struct Link {
    limits: Limits,
    transfers: usize,
    /// Of each transfer, as is the next.
    bytes_per_s: f64,
    served_bytes: f64,
    /// The counts at which its transfers end, added up.
    ends_at_bytes: f64,
}

/// It takes its share until it is dropped.
pub(super) struct Transfer<'a, C: Fn() -> Duration> {
    links: &'a Links,
    clock: C,
    link: (Machine, Direction),
    ends_at_bytes: f64,
}

impl Links {
    pub fn begin<C: Fn() -> Duration>(
        &self,
        clock: C,
        link: (Machine, Direction),
        limits: Limits,
        bytes: usize,
    ) -> Transfer<'_, C> {
        let state = &mut *self.0.lock();
        state.advance(clock());
        let [bytes_per_s, served_bytes, ends_at_bytes] = [0.0; 3];
        let idle = Link { limits, transfers: 0, bytes_per_s, served_bytes, ends_at_bytes };
        let joined = state.busy.entry(link).or_insert(idle);
        joined.transfers += 1;
        let ends_at_bytes = joined.served_bytes + bytes as f64;
        joined.ends_at_bytes += ends_at_bytes;
        state.set_limits(link, limits);
        Transfer { links: self, clock, link, ends_at_bytes }
    }

    pub fn unsent_bytes(&self, machine: Machine, now: Duration) -> f64 {
        let state = &mut *self.0.lock();
        state.advance(now);
        let unsent = |it: &Link| it.ends_at_bytes - it.served_bytes * it.transfers as f64;
        state.busy.get(&(machine, Direction::Up)).map_or(0.0, unsent).max(0.0)
    }
}

impl<C: Fn() -> Duration> Transfer<'_, C> {
    /// The bytes that are left, and how long they will take if nothing changes.
    pub fn left(&self, limits: Limits) -> (usize, Duration) {
        let state = &mut *self.links.0.lock();
        state.advance((self.clock)());
        state.set_limits(self.link, limits);
        let link = &state.busy[&self.link];
        let bytes = (self.ends_at_bytes - link.served_bytes).max(0.0);
        (bytes.round() as usize, Duration::from_secs_f64(bytes / link.bytes_per_s))
    }
}

impl<C: Fn() -> Duration> Drop for Transfer<'_, C> {
    fn drop(&mut self) {
        let state = &mut *self.links.0.lock();
        state.advance((self.clock)());
        state.busy.entry(self.link).and_modify(|link| {
            link.transfers -= 1;
            link.ends_at_bytes -= self.ends_at_bytes;
        });
        state.busy.retain(|_, link| link.transfers > 0);
        state.share();
    }
}

impl State {
    fn advance(&mut self, now: Duration) {
        let passed_s = (now - std::mem::replace(&mut self.as_of, now)).as_secs_f64();
        self.busy.values_mut().for_each(|link| link.served_bytes += link.bytes_per_s * passed_s);
    }

    fn set_limits(&mut self, link: (Machine, Direction), limits: Limits) {
        self.busy.entry(link).and_modify(|link| link.limits = limits);
        self.total_bytes_per_s = limits.total;
        self.share();
    }

    /// Water-filling: transfers that their own link holds back leave the rest of their share to others.
    fn share(&mut self) {
        let most = |link: &Link| link.limits.transfer.min(link.limits.link / link.transfers as f64);
        let mut links: Vec<_> = self.busy.values_mut().collect();
        links.sort_by(|a, b| most(a).total_cmp(&most(b)));
        let mut unserved: usize = links.iter().map(|link| link.transfers).sum();
        let mut spare_bytes_per_s = self.total_bytes_per_s;
        for link in links {
            link.bytes_per_s = most(link).min(spare_bytes_per_s / unserved as f64);
            spare_bytes_per_s -= link.bytes_per_s * link.transfers as f64;
            unserved -= link.transfers;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn transfers_share_their_link_and_the_total_and_leave_what_they_cannot_use() {
        let (links, now) = (Links::default(), Cell::new(Duration::ZERO));
        let limits = Limits { transfer: 100.0, link: 80.0, total: 140.0 };
        let begin = |n| links.begin(|| now.get(), (Machine(n), Direction::Up), limits, 1000);
        let (crowd, alone) = ([0; 4].map(begin), begin(1));
        now.set(Duration::from_secs(1));
        assert_eq!([crowd[0].left(limits).0, alone.left(limits).0], [980, 940]);
        drop(crowd);
        assert_eq!(alone.left(limits), (940, Duration::from_millis(11_750)));
    }
}
