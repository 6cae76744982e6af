//! A database's named leases at its owner: who may take one, and which fence still holds.
//!
//! Invariants:
//! - A fence holds for as long as its grant is the latest of its name. That is decided by commits alone,
//!   so it trusts no clock. A fence that has ended never holds again, since grants are drawn at random.
//! - Time decides only when another worker may be granted the lease. No owner grants it sooner than
//!   `ttl` after a renewal that any owner has acknowledged.
//! - Nobody is told that a lease has lapsed until that is durable. So only a renewal or a grant makes it
//!   held again, and no new owner does.
//!
//! A renewal usually commits nothing, and only moves a deadline in the owner's memory. That is safe
//! because its reply waits for a witness: a successor wakes after the renewal arrived, and counts the
//! whole stored `ttl` from there. So a renewal does commit if the stored lease would not make a successor
//! wait that long, because it has lapsed or has a shorter `ttl`.

mod told;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use roost_breaks::broken;
use roost_format::{
    BadLease, Fence, GrantId, LONGEST_TTL, Lease, LeaseName, MAX_LEASES, Tenure, Timestamp,
    put_lease,
};
use serde::{Deserialize, Serialize};

pub use self::told::Told;

/// What a request asks about a lease.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Leasing {
    /// With a `ttl` of zero, the lease is held for the request's own commit alone.
    Take(LeaseName, Duration),
    /// The request only bears the fence.
    Under(Fence),
    Renew(Fence, Duration),
    Release(Fence),
    /// The owner's own, which stores the lease as lapsed if it still is.
    Lapse(Fence),
    /// For up to `limit` of the [timers](crate::timers) that are due, each for the `ttl`. The request has no SQL.
    HandOut {
        limit: usize,
        ttl: Duration,
    },
}

impl Leasing {
    /// From the parts that a client gives.
    pub fn new(name: LeaseName, ttl: Duration, fence: Option<Fence>) -> Result<Self, BadLease> {
        match fence {
            _ if ttl > LONGEST_TTL => Err(BadLease::Ttl),
            _ if name == *LeaseName::of_timers() => Err(BadLease::OfTimers),
            None => Ok(Self::Take(name, ttl)),
            Some(fence) if fence.name != name => Err(BadLease::OtherName),
            Some(fence) if ttl.is_zero() => Ok(Self::Release(fence)),
            Some(fence) => Ok(Self::Renew(fence, ttl)),
        }
    }

    pub fn name(&self) -> &LeaseName {
        match self {
            Self::Take(name, _) => name,
            Self::HandOut { .. } => LeaseName::of_timers(),
            Self::Under(fence)
            | Self::Renew(fence, _)
            | Self::Release(fence)
            | Self::Lapse(fence) => &fence.name,
        }
    }

    /// The fence that the request runs under, if a `Take` is given this `grant`.
    pub fn fence(&self, grant: GrantId) -> Fence {
        match self {
            Self::Take(..) | Self::HandOut { .. } => Fence { name: self.name().clone(), grant },
            Self::Under(fence)
            | Self::Renew(fence, _)
            | Self::Release(fence)
            | Self::Lapse(fence) => fence.clone(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LeaseState {
    Free,
    Held,
    /// It was never released, and is out of time.
    Lapsed,
}

impl LeaseState {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Free => "free",
            Self::Held => "held",
            Self::Lapsed => "lapsed",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// Another has the lease for this much longer.
    Held(Duration),
    Fenced,
    /// The database has [`MAX_LEASES`] that are not released. This one of them has lapsed, if any has.
    TooMany(Option<LeaseName>),
}

#[derive(Clone, Debug)]
struct Slot {
    lease: Lease,
    /// In microseconds of the owner's clock. Every version of the table that has this grant shares it, so
    /// a snapshot sees later renewals.
    deadline: Arc<AtomicU64>,
    /// The deadline that it woke with, and the same by the store's clock. Each conversion between the two
    /// clocks errs late, so a lease that is not renewed is converted only once.
    woke_with: Option<(u64, Timestamp)>,
    /// The record or a commit has it as lapsed. A checkpoint that is still on its way does not count.
    has_logged_lapse: bool,
    /// SQL has seen it lapsed, in a version that had no such commit. It is shared as the deadline is.
    was_seen_lapsed: Arc<AtomicBool>,
}

impl AsRef<Lease> for Slot {
    fn as_ref(&self) -> &Lease {
        &self.lease
    }
}

impl Slot {
    fn new(lease: Lease) -> Self {
        let (deadline, woke_with, was_seen_lapsed) = Default::default();
        let has_logged_lapse = lease.tenure == Tenure::Lapsed;
        Self { lease, deadline, woke_with, has_logged_lapse, was_seen_lapsed }
    }

    fn time_left(&self, now: Duration) -> Duration {
        Duration::from_micros(self.deadline.load(Relaxed)).saturating_sub(now)
    }

    /// A late copy of an earlier renewal must not cut a later one short.
    fn extend_to(&self, deadline: Duration) {
        self.deadline.fetch_max(deadline.as_nanos().div_ceil(1000) as u64, Relaxed);
    }

    fn state(&self, now: Duration) -> LeaseState {
        match self.lease.tenure {
            Tenure::Released => LeaseState::Free,
            _ if self.time_left(now).is_zero() => LeaseState::Lapsed,
            _ => LeaseState::Held,
        }
    }
}

/// The leases as of one transaction. A clone is cheap. Every `now` is a reading of the owner's monotonic clock.
#[derive(Clone, Debug, Default)]
pub struct LeaseTable(Option<Arc<Vec<Slot>>>);

impl LeaseTable {
    /// For the owner that makes the database's wake number `wake`. The store's clock has `passed` that time.
    pub fn at_wake(stored: &[Lease], wake: u64, now: Duration, passed: Timestamp) -> Self {
        let slot = |lease: &Lease| {
            let (tenure, until) = match lease.tenure {
                Tenure::Asleep { wakes, until } => {
                    let is_next =
                        wakes.wrapping_add(1) == wake || broken!(ASleepsDeadlineOutlastsAWake);
                    (Tenure::Held, is_next.then_some(until))
                }
                other => (other, None),
            };
            let time_left =
                until.map_or(lease.ttl, |it| it.since_1970().saturating_sub(passed.since_1970()));
            let slot = Slot::new(Lease { tenure, ..lease.clone() });
            if tenure == Tenure::Held && !time_left.is_zero() && !broken!(ANewOwnerForgetsRenewals)
            {
                slot.extend_to(now.saturating_add(time_left.min(slot.lease.ttl)));
            }
            Slot { woke_with: until.map(|until| (slot.deadline.load(Relaxed), until)), ..slot }
        };
        Self((!stored.is_empty()).then(|| Arc::new(stored.iter().map(slot).collect())))
    }

    /// For SQL. With it comes whether only an owner may tell it: that alone counts the time which is left, and
    /// logs a [lapse](Self::seen_lapses).
    pub fn tell(&self, name: &[u8], now: Duration) -> (LeaseState, bool) {
        let Some(slot) = self.slot(name) else { return (LeaseState::Free, false) };
        let state = slot.state(now);
        let is_news = state == LeaseState::Lapsed && !slot.has_logged_lapse;
        slot.was_seen_lapsed.fetch_or(is_news, Relaxed);
        (state, is_news || state == LeaseState::Held)
    }

    /// The lapses that some reply may tell of, each with whether a commit has it yet.
    pub fn seen_lapses(&self, now: Duration) -> impl Iterator<Item = (&Fence, bool)> {
        let seen = self.slots().iter().filter(|slot| slot.was_seen_lapsed.load(Relaxed));
        let lapsed = seen.filter(move |slot| slot.state(now) == LeaseState::Lapsed);
        lapsed.map(|slot| (&slot.lease.fence, slot.has_logged_lapse))
    }

    /// Each lease that is held or has lapsed, with the time that it has left.
    pub fn unreleased(&self, now: Duration) -> impl Iterator<Item = (&Fence, Duration)> {
        let slots = self.slots().iter().filter(|slot| slot.lease.tenure != Tenure::Released);
        slots.map(move |slot| (&slot.lease.fence, slot.time_left(now)))
    }

    /// `None` once that fence has ended.
    pub fn fence_of(&self, grant: GrantId) -> Option<&Fence> {
        self.slots().iter().map(|slot| &slot.lease.fence).find(|fence| fence.grant == grant)
    }

    /// Decides a request, and returns the lease that it must commit, if any. A renewal that needs no
    /// commit takes effect here. `grant` is what a `Take` would be given.
    pub fn judge(
        &self,
        leasing: &Leasing,
        grant: GrantId,
        now: Duration,
    ) -> Result<Option<Lease>, Refusal> {
        let fence = leasing.fence(grant);
        let latest = self.slot(fence.name.as_str().as_bytes());
        let own = || latest.filter(|slot| slot.lease.fence == fence).ok_or(Refusal::Fenced);
        let held_for = |ttl: Duration| {
            let tenure = if ttl.is_zero() { Tenure::Released } else { Tenure::Held };
            Ok(Some(Lease { fence: fence.clone(), ttl, tenure }))
        };
        match *leasing {
            Leasing::Take(_, ttl) => match latest {
                Some(slot) if slot.state(now) == LeaseState::Held => {
                    Err(Refusal::Held(slot.time_left(now)))
                }
                Some(_) => held_for(ttl),
                None => self.check_room(now).and(held_for(ttl)),
            },
            Leasing::Under(_) => own().map(|_| None),
            Leasing::HandOut { .. } => Ok(None),
            Leasing::Renew(_, ttl) => {
                let slot = own()?;
                match slot.lease.tenure {
                    // A renewal binds no key, so a late copy of one may come after the release.
                    Tenure::Released if !broken!(ARenewalUndoesARelease) => Err(Refusal::Fenced),
                    Tenure::Held if ttl <= slot.lease.ttl || broken!(ALongerRenewalIsNotStored) => {
                        slot.extend_to(now + ttl);
                        Ok(None)
                    }
                    _ => held_for(ttl),
                }
            }
            Leasing::Release(_) => {
                let lease = &own()?.lease;
                let released = Lease { tenure: Tenure::Released, ..lease.clone() };
                Ok((released != *lease).then_some(released))
            }
            Leasing::Lapse(_) => {
                let lapsed = own().ok().filter(|slot| slot.state(now) == LeaseState::Lapsed);
                Ok(lapsed.map(|slot| Lease { tenure: Tenure::Lapsed, ..slot.lease.clone() }))
            }
        }
    }

    /// The table after a commit of `lease`.
    #[must_use]
    pub fn with(&self, lease: Lease, now: Duration) -> Self {
        let renewed = self.slots().iter().find(|slot| slot.lease.fence == lease.fence);
        let mut slot = Slot::new(lease);
        if let Some(Slot { deadline, was_seen_lapsed, .. }) = renewed {
            (slot.deadline, slot.was_seen_lapsed) = (deadline.clone(), was_seen_lapsed.clone());
        }
        if slot.lease.tenure == Tenure::Held {
            slot.extend_to(now + slot.lease.ttl);
        }
        let mut slots = self.slots().to_vec();
        put_lease(&mut slots, slot);
        Self(Some(Arc::new(slots)))
    }

    /// What a checkpoint is to store. A lease that is out of time is stored as lapsed, so that it does not
    /// come back to life at the next wake, and from now on its renewal needs a commit.
    ///
    /// If the database `falls_asleep`, that gives its count of wakes, and a time that the store's clock has
    /// not passed. Otherwise a lease that outlasts the wait for a sleep would be renewed by every wake.
    pub fn checkpoint(
        &mut self,
        now: Duration,
        falls_asleep: Option<(u64, Timestamp)>,
    ) -> Vec<Lease> {
        let Some(slots) = &mut self.0 else { return Vec::new() };
        let store = |slot: &mut Slot| {
            if slot.state(now) == LeaseState::Lapsed && !broken!(ALapseIsNotStored) {
                slot.lease.tenure = Tenure::Lapsed;
            }
            let tenure = match (slot.state(now), falls_asleep) {
                (LeaseState::Held, Some((wakes, time))) => {
                    let unchanged = slot.woke_with.filter(|it| it.0 == slot.deadline.load(Relaxed));
                    Tenure::Asleep {
                        wakes,
                        until: unchanged.map_or(time + slot.time_left(now), |it| it.1),
                    }
                }
                _ => slot.lease.tenure,
            };
            Lease { tenure, ..slot.lease.clone() }
        };
        Arc::make_mut(slots).iter_mut().map(store).collect()
    }

    pub fn memory_bytes(&self) -> usize {
        let bytes = |slot: &Slot| 2 * size_of::<Slot>() + slot.lease.fence.name.as_str().len();
        self.slots().iter().map(bytes).sum()
    }

    /// To forget a lease that has lapsed would call its dead holder's work finished.
    fn check_room(&self, now: Duration) -> Result<(), Refusal> {
        let in_state = |state| self.slots().iter().find(|slot| slot.state(now) == state);
        if self.slots().len() < MAX_LEASES || in_state(LeaseState::Free).is_some() {
            return Ok(());
        }
        Err(Refusal::TooMany(in_state(LeaseState::Lapsed).map(|it| it.lease.fence.name.clone())))
    }

    fn slot(&self, name: &[u8]) -> Option<&Slot> {
        self.slots().iter().find(|slot| slot.lease.fence.name.as_str().as_bytes() == name)
    }

    fn slots(&self) -> &[Slot] {
        self.0.as_deref().map_or(&[], Vec::as_slice)
    }
}
