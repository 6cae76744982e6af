//! Which databases this term holds, and which it is waking or putting to sleep.
//!
//! Each such database has a *seat*. A wake begins only where there is none, and a seat is emptied only
//! once its release has ended, so two swaps of one record never race within a term.

use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use parking_lot::Mutex;
use roost_breaks::broken;
use roost_format::keys::Shard;
use roost_format::{DatabaseName, DatabaseRecord, Tenant, TermId};
use roost_protocol::scheduler::Account;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::Notify;

use super::open::OpenDatabase;
use crate::cluster::messages::Addressee;
use crate::repair::Wreck;
use crate::request::{Damaged, Failure};
use crate::runtime::tasks::{Tasks, until};
use crate::world::Instant;

const MAX_HINTS: usize = 100_000;
const HINT_OUTWEIGHS_CALLERS: Duration = Duration::from_secs(1);

/// With the seats comes a bell for each [shard](Shard::of_name) of names, which rings when one of those is opened.
pub(super) struct Table(Mutex<Seats>, [Notify; Shard::COUNT as usize]);

impl Default for Table {
    fn default() -> Self {
        Self(Mutex::default(), std::array::from_fn(|_| Notify::new()))
    }
}

#[derive(Default)]
pub(super) struct Seats {
    seats: FxHashMap<DatabaseName, Seat>,
    /// Databases that were last seen with another term, or were handed to one.
    /// Each has the time at which a caller first took this term for its owner all the same.
    elsewhere: FxHashMap<DatabaseName, (TermId, Option<Instant>)>,
    wakes: FxHashMap<DatabaseName, Demand>,
    /// Those that are being woken, and that their last owners have handed to this term.
    handed_over: FxHashSet<DatabaseName>,
    /// Those whose seats are kept by a wake that found damage.
    wrecks: FxHashMap<DatabaseName, Arc<Wreck>>,
}

/// What the callers of a wake want of it.
struct Demand {
    /// The tenant of the first who may create the database. A writer that joins a wake of readers makes
    /// it its own, since it might never get to begin the next before they did.
    creator: Option<Tenant>,
    /// The latest deadline of those who may create it.
    create_by: Option<Instant>,
    /// One of them wants the name [reserved](IfUnused::Reserve).
    reserves: bool,
    last_asked: Instant,
    is_shared: bool,
}

/// At most one thing at a time happens to a database's record, and the seat says which.
enum Seat {
    Held(Arc<Held>),
    /// Being claimed or released.
    Changing(Change),
}

/// Ends with a claim or a release, and tells how that went.
pub(super) type Change = Shared<oneshot::Receiver<Result<(), Absent>>>;
pub(super) type Done = oneshot::Sender<Result<(), Absent>>;

impl Seat {
    fn begin_change(&mut self) -> Done {
        let (done, change) = oneshot::channel();
        *self = Self::Changing(change.shared());
        done
    }
}

/// The table keeps one reference, so any other is a request that is running.
struct Held(Arc<OpenDatabase>);

/// Keeps its database from being released.
#[derive(Clone)]
pub(super) struct InUse(Arc<Held>);

impl Deref for InUse {
    type Target = Arc<OpenDatabase>;

    fn deref(&self) -> &Arc<OpenDatabase> {
        &self.0.0
    }
}

/// What to do about a name that has no record.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum IfUnused {
    /// Create it, if the claim lands before this deadline.
    Create(Instant),
    /// The same, and it probably has none.
    Expect(Instant),
    /// Give it a record that stands for no database.
    Reserve {
        looks_new: bool,
    },
    Refuse,
}

impl IfUnused {
    fn create_by(self) -> Option<Instant> {
        match self {
            Self::Create(deadline) | Self::Expect(deadline) => Some(deadline),
            Self::Reserve { .. } | Self::Refuse => None,
        }
    }
}

/// Why a database cannot be served here.
#[derive(Clone, Debug)]
pub(super) enum Absent {
    OwnedBy(TermId),
    PerhapsAt(TermId),
    /// It is free, but this node was not asked as its home.
    Unclaimed,
    /// It has no record, and was not to be given one.
    Unused,
    /// Nothing was claimed, since the wake's only caller wanted a glance at this record.
    Asleep(Arc<DatabaseRecord>),
    /// Another node has just become its home.
    HomeMoved,
    Failed(Failure),
}

impl From<Failure> for Absent {
    fn from(failure: Failure) -> Self {
        Self::Failed(failure)
    }
}

impl From<Damaged> for Absent {
    fn from(damaged: Damaged) -> Self {
        Self::Failed(damaged.into())
    }
}

impl Table {
    /// Waits until the database is held. Whenever it has no seat, `begin_wake` must give it one.
    pub(super) async fn enter(
        &self,
        tasks: &Tasks,
        account: &Account,
        addressee: Addressee,
        if_unused: IfUnused,
        begin_wake: impl Fn(&mut Seats) -> Result<Change, Absent>,
    ) -> Result<InUse, Absent> {
        let name = &account.database;
        // Whether the change that is waited for began after this call did.
        let mut is_news = false;
        loop {
            let (change, is_ours) = {
                let mut table = self.0.lock();
                let (change, is_ours) = match table.seats.get(name) {
                    Some(Seat::Held(held)) => return Ok(InUse(held.clone())),
                    Some(Seat::Changing(change)) => (change.clone(), false),
                    None => (begin_wake(&mut table)?, true),
                };
                let create_by = if_unused.create_by();
                let creator = create_by.map(|_| account.tenant.clone());
                let last_asked = tasks.now();
                let reserves = matches!(if_unused, IfUnused::Reserve { .. });
                if is_ours {
                    let demand =
                        Demand { creator, create_by, reserves, last_asked, is_shared: false };
                    table.wakes.insert(name.clone(), demand);
                } else if let Some(demand) = table.wakes.get_mut(name) {
                    *demand = Demand {
                        creator: demand.creator.take().or(creator),
                        create_by: demand.create_by.max(create_by),
                        reserves: demand.reserves || reserves,
                        last_asked,
                        is_shared: true,
                    };
                }
                is_news |= is_ours;
                (change, is_ours)
            };
            match change.await {
                Ok(Ok(())) => {}
                // Someone who might not claim began that wake. We may.
                Ok(Err(Absent::Unclaimed)) if addressee != Addressee::Owner => {}
                // We may create it, or someone may have done so since that wake looked.
                Ok(Err(Absent::Unused)) if if_unused != IfUnused::Refuse || !is_news => {}
                // That record may have been read before this call arrived.
                Ok(Err(Absent::Asleep(_))) if !is_ours => {}
                Ok(Err(absent)) => return Err(absent),
                Err(oneshot::Canceled) => {
                    return Err(Failure::retry("The node lost its lease").into());
                }
            }
            is_news = true;
        }
    }

    /// For a wake that has found no record.
    pub(super) fn creator(&self, name: &DatabaseName) -> Option<Tenant> {
        self.0.lock().wakes.get(name)?.creator.clone()
    }

    pub(super) fn is_reservation_wanted(&self, name: &DatabaseName) -> bool {
        self.0.lock().wakes.get(name).is_some_and(|demand| demand.reserves)
    }

    /// Whether a request that may create the database has joined its wake, and still has time.
    pub(super) fn is_creation_wanted(&self, name: &DatabaseName, now: Instant) -> bool {
        self.0.lock().wakes.get(name).is_some_and(|demand| demand.create_by > Some(now))
    }

    /// Whether any request has joined the one that began the database's wake.
    pub(super) fn is_wake_shared(&self, name: &DatabaseName) -> bool {
        self.0.lock().wakes.get(name).is_none_or(|demand| demand.is_shared)
    }

    /// When a request last joined the database's wake.
    pub(super) fn last_asked(&self, name: &DatabaseName) -> Option<Instant> {
        self.0.lock().wakes.get(name).map(|demand| demand.last_asked)
    }

    /// Whether the database is held, or on its way in or out.
    pub(super) fn has_seat(&self, name: &DatabaseName) -> bool {
        self.0.lock().seats.contains_key(name)
    }

    /// As far as this term knows.
    pub(super) fn is_asleep(&self, name: &DatabaseName) -> bool {
        let table = self.0.lock();
        !(table.seats.contains_key(name) || table.elsewhere.contains_key(name))
    }

    pub(super) fn open_database(&self, name: &DatabaseName) -> Option<Arc<OpenDatabase>> {
        match self.0.lock().seats.get(name)? {
            Seat::Held(held) => Some(held.0.clone()),
            Seat::Changing(_) => None,
        }
    }

    /// It wakes nothing.
    pub(super) async fn until_open(&self, name: &DatabaseName) {
        until(&self.1[Shard::of_name(name).index()], || self.open_database(name)).await;
    }

    pub(super) fn open_databases(&self) -> Vec<Arc<OpenDatabase>> {
        let held = |seat: &Seat| match seat {
            Seat::Held(held) => Some(held.0.clone()),
            Seat::Changing(_) => None,
        };
        self.0.lock().seats.values().filter_map(held).collect()
    }

    /// Closes a database that is not in use and runs `release`. Requests that come meanwhile wait,
    /// and then claim it anew. Does nothing if the database is in use, or `is_wanted`. No request begins
    /// between that question and the closing.
    pub(super) async fn vacate(
        &self,
        database: &Arc<OpenDatabase>,
        is_wanted: impl FnOnce() -> bool,
        release: impl Future<Output = bool>,
    ) {
        let done = {
            let mut table = self.0.lock();
            let Some(seat) = table.seats.get_mut(&database.name) else { return };
            let unused = matches!(seat, Seat::Held(held)
                if Arc::ptr_eq(&held.0, database) && Arc::strong_count(held) == 1);
            if !unused || database.engine.has_open_transactions() || is_wanted() {
                return;
            }
            if broken!(ResumeAfterASlowRelease) {
                oneshot::channel().0
            } else {
                seat.begin_change()
            }
        };
        if !broken!(ResumeAfterASlowRelease) {
            // A job that was planned before this must not begin after it.
            database.close();
        }
        self.empty_seat(database, None, release, done).await;
    }

    /// The same for a database that has been closed, although it may be in use. If it is being
    /// handed to `next`, the requests that wait are sent there.
    pub(super) async fn evict(
        &self,
        database: &OpenDatabase,
        next: Option<TermId>,
        release: impl Future<Output = bool>,
    ) {
        let done = self.0.lock().seats.get_mut(&database.name).map(Seat::begin_change);
        self.empty_seat(
            database,
            next,
            release,
            done.expect("a database in maintenance has a seat"),
        )
        .await;
    }

    async fn empty_seat(
        &self,
        database: &OpenDatabase,
        next: Option<TermId>,
        release: impl Future<Output = bool>,
        done: Done,
    ) {
        if !release.await {
            // The term is ending. Until it has, nothing may claim over commits that only its log holds.
            return std::future::pending().await;
        }
        let mut table = self.0.lock();
        table.seats.remove(&database.name);
        next.inspect(|&next| table.note_elsewhere(&database.name, next));
        drop(table);
        let _ = done.send(next.map_or(Ok(()), |next| Err(Absent::PerhapsAt(next))));
    }

    /// For a database that has been handed to this term: calls `begin_wake` unless it has a seat. False if that fails.
    pub(super) fn take_over(
        &self,
        name: &DatabaseName,
        begin_wake: impl FnOnce(&mut Seats) -> Result<Change, Absent>,
    ) -> bool {
        let mut table = self.0.lock();
        table.elsewhere.remove(name);
        // A request that the last owner turned away may have begun the wake already.
        let is_waking = table.wakes.contains_key(name)
            || !table.seats.contains_key(name) && begin_wake(&mut table).is_ok();
        if is_waking {
            table.handed_over.insert(name.clone());
        }
        table.seats.contains_key(name)
    }

    pub(super) fn was_handed_over(&self, name: &DatabaseName) -> bool {
        self.0.lock().handed_over.contains(name)
    }

    pub(super) fn note_wreck(&self, name: DatabaseName, wreck: Arc<Wreck>) {
        self.0.lock().wrecks.insert(name, wreck);
    }

    pub(super) fn wreck(&self, name: &DatabaseName) -> Option<Arc<Wreck>> {
        self.0.lock().wrecks.get(name).cloned()
    }

    /// After a wake that failed.
    pub(super) fn free_seat(&self, name: &DatabaseName) {
        let mut table = self.0.lock();
        table.seats.remove(name);
        table.wakes.remove(name);
        table.handed_over.remove(name);
        table.wrecks.remove(name);
    }

    pub(super) fn finish_wake(
        &self,
        name: DatabaseName,
        woken: Result<OpenDatabase, Absent>,
    ) -> Result<(), Absent> {
        let mut table = self.0.lock();
        table.seats.remove(&name);
        table.wakes.remove(&name);
        table.handed_over.remove(&name);
        if let Err(Absent::OwnedBy(owner)) = woken {
            table.note_elsewhere(&name, owner);
        }
        let bell = &self.1[Shard::of_name(&name).index()];
        table.seats.insert(name, Seat::Held(Arc::new(Held(Arc::new(woken?)))));
        drop(table);
        bell.notify_waiters();
        Ok(())
    }
}

impl Seats {
    /// The term that the database was last seen with, or was handed to.
    pub fn last_seen_with(&self, name: &DatabaseName) -> Option<TermId> {
        self.elsewhere.get(name).map(|&(term, _)| term)
    }

    /// The same, for a caller who was told that this term owns it. Such callers are usually out of date, and soon
    /// stop coming. If they do not, the database may have passed to this term by a will.
    pub fn lately_seen_with(&mut self, name: &DatabaseName, now: Instant) -> Option<TermId> {
        let (term, doubted) = self.elsewhere.get_mut(name)?;
        (now - *doubted.get_or_insert(now) < HINT_OUTWEIGHS_CALLERS).then_some(*term)
    }

    /// Gives a seat to a database that is about to be woken.
    pub fn reserve(&mut self, name: &DatabaseName) -> (Done, Change) {
        self.elsewhere.remove(name);
        let (done, change) = oneshot::channel();
        let change = change.shared();
        self.seats.insert(name.clone(), Seat::Changing(change.clone()));
        (done, change)
    }

    fn note_elsewhere(&mut self, name: &DatabaseName, owner: TermId) {
        if self.elsewhere.len() >= MAX_HINTS {
            self.elsewhere.clear();
        }
        self.elsewhere.insert(name.clone(), (owner, None));
    }
}
