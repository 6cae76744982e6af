//! Which databases this term holds, and which it is waking or putting to sleep.

use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use parking_lot::Mutex;
use roost_breaks::broken;
use roost_format::{DatabaseName, Tenant, TermId};
use roost_protocol::scheduler::Account;
use roost_protocol::scheduler::memory::Use;
use roost_protocol::scheduler::tuning::memory::DATABASE_BYTES;
use rustc_hash::FxHashMap;

use super::claim::Lead;
use super::open::OpenDatabase;
use super::{Term, claim};
use crate::cluster::messages::{Addressee, Released};
use crate::repair::salvage::Wreck;
use crate::request::{Damaged, Failure};
use crate::world::{Instant, Runtime};

const MAX_HINTS: usize = 100_000;
const FILLING_UP: Duration = Duration::from_secs(600);
const JOINED_TOGETHER_MS: u64 = 10_000;
/// A wake that failed is not tried again for this long, however many ask.
const FAILURE_KEPT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Table(Mutex<Seats>);

#[derive(Default)]
struct Seats {
    seats: FxHashMap<DatabaseName, Seat>,
    /// Databases that were last seen with another term, or were handed to one.
    elsewhere: FxHashMap<DatabaseName, TermId>,
    wakes: FxHashMap<DatabaseName, Demand>,
    /// Those whose seats are kept by a wake that found damage.
    wrecks: FxHashMap<DatabaseName, Arc<Wreck>>,
}

/// What the callers of a wake want of it.
struct Demand {
    /// The tenant of the first who may create the database. A writer that joins a wake of readers makes
    /// it its own, since it might never get to begin the next before they did.
    creator: Option<Tenant>,
    last_asked: Instant,
}

/// At most one thing at a time happens to a database's record, and the seat says which.
enum Seat {
    Held(Arc<Held>),
    /// Being claimed or released.
    Changing(Change),
}

type Change = Shared<oneshot::Receiver<Result<(), Absent>>>;
type Done = oneshot::Sender<Result<(), Absent>>;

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
pub(crate) struct InUse(Arc<Held>);

impl Deref for InUse {
    type Target = Arc<OpenDatabase>;

    fn deref(&self) -> &Arc<OpenDatabase> {
        &self.0.0
    }
}

/// What to do about a name that has no record.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum IfUnused {
    Create,
    /// The same, and it probably has none.
    Expect,
    Refuse,
}

/// Why a database cannot be served here.
#[derive(Clone, Debug)]
pub(crate) enum Absent {
    OwnedBy(TermId),
    PerhapsAt(TermId),
    /// It is free, but this node was not asked as its home.
    Unclaimed,
    /// It has no record, and was not to be given one.
    Unused,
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
    /// The database, woken if need be.
    pub(crate) async fn enter(
        &self,
        term: &Arc<Term>,
        account: &Account,
        addressee: Addressee,
        if_unused: IfUnused,
    ) -> Result<InUse, Absent> {
        let name = &account.database;
        // Whether the change that is waited for began after this call did.
        let mut is_news = false;
        loop {
            let change = {
                let mut table = self.0.lock();
                let (change, is_ours) = match table.seats.get(name) {
                    Some(Seat::Held(held)) => return Ok(InUse(held.clone())),
                    Some(Seat::Changing(change)) => (change.clone(), false),
                    None => (table.begin_wake(term, account, addressee, if_unused)?, true),
                };
                let creator = (if_unused != IfUnused::Refuse).then(|| account.tenant.clone());
                let last_asked = term.tasks.now();
                if is_ours {
                    table.wakes.insert(name.clone(), Demand { creator, last_asked });
                } else if let Some(demand) = table.wakes.get_mut(name) {
                    *demand = Demand { creator: demand.creator.take().or(creator), last_asked };
                }
                is_news |= is_ours;
                change
            };
            match change.await {
                Ok(Ok(())) => {}
                // Someone who might not claim began that wake. We may.
                Ok(Err(Absent::Unclaimed)) if addressee != Addressee::Owner => {}
                // We may create it, or someone may have done so since that wake looked.
                Ok(Err(Absent::Unused)) if if_unused != IfUnused::Refuse || !is_news => {}
                Ok(Err(absent)) => return Err(absent),
                Err(oneshot::Canceled) => {
                    return Err(Failure::retry("The node lost its lease").into());
                }
            }
            is_news = true;
        }
    }

    /// For a wake that has found no record.
    pub(crate) fn creator(&self, name: &DatabaseName) -> Option<Tenant> {
        self.0.lock().wakes.get(name)?.creator.clone()
    }

    /// When a request last joined the database's wake.
    pub(crate) fn last_asked(&self, name: &DatabaseName) -> Option<Instant> {
        self.0.lock().wakes.get(name).map(|demand| demand.last_asked)
    }

    /// Whether the database is held, or on its way in or out.
    pub(crate) fn has_seat(&self, name: &DatabaseName) -> bool {
        self.0.lock().seats.contains_key(name)
    }

    pub(crate) fn open_database(&self, name: &DatabaseName) -> Option<Arc<OpenDatabase>> {
        match self.0.lock().seats.get(name)? {
            Seat::Held(held) => Some(held.0.clone()),
            Seat::Changing(_) => None,
        }
    }

    pub(crate) fn open_databases(&self) -> Vec<Arc<OpenDatabase>> {
        let held = |seat: &Seat| match seat {
            Seat::Held(held) => Some(held.0.clone()),
            Seat::Changing(_) => None,
        };
        self.0.lock().seats.values().filter_map(held).collect()
    }

    /// Closes a database that is not in use and runs `release`. Requests that come meanwhile wait,
    /// and then claim it anew. Does nothing if the database is in use, or `is_wanted`. No request begins
    /// between that question and the closing.
    pub(crate) async fn vacate(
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
            database.close_unless(|_| false);
        }
        self.empty_seat(database, None, release, done).await;
    }

    /// The same for a database that has been closed, although it may be in use. If it is being
    /// handed to `next`, the requests that wait are sent there.
    pub(crate) async fn evict(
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

    /// Begins to claim a database that has been handed to this term. False if it cannot.
    pub(crate) fn take_over(
        &self,
        term: &Arc<Term>,
        account: &Account,
        released: Released,
    ) -> bool {
        let mut table = self.0.lock();
        table.elsewhere.remove(&account.database);
        table.seats.contains_key(&account.database)
            || table.spawn_wake(term, account, Lead::HandedOver(Box::new(released))).is_ok()
    }

    pub(crate) fn wreck(&self, name: &DatabaseName) -> Option<Arc<Wreck>> {
        self.0.lock().wrecks.get(name).cloned()
    }

    /// After a wake that failed.
    pub(crate) fn free_seat(&self, name: &DatabaseName) {
        let mut table = self.0.lock();
        table.seats.remove(name);
        table.wakes.remove(name);
        table.wrecks.remove(name);
    }

    fn finish_wake(
        &self,
        name: DatabaseName,
        woken: Result<OpenDatabase, Absent>,
    ) -> Result<(), Absent> {
        let mut table = self.0.lock();
        table.seats.remove(&name);
        table.wakes.remove(&name);
        if let Err(Absent::OwnedBy(owner)) = woken {
            table.note_elsewhere(&name, owner);
        }
        table.seats.insert(name, Seat::Held(Arc::new(Held(Arc::new(woken?)))));
        Ok(())
    }
}

/// A node that has just joined is at once the home of thousands of databases that others still hold.
/// Reading all their records would take it many seconds, and their last home is a good guess.
fn former_home(term: &Term, name: &DatabaseName) -> Option<TermId> {
    if term.tasks.now() - term.began > FILLING_UP {
        return None;
    }
    let (view, us) =
        (term.service.cluster.roster.view(), term.service.cluster.roster.peer(term.id)?);
    let former = &view.peers[view.successor(name, term.id)?].member;
    let was_here_first =
        former.started_ms.saturating_add(JOINED_TOGETHER_MS) < us.member.started_ms;
    was_here_first.then_some(former.term)
}

impl Seats {
    fn note_elsewhere(&mut self, name: &DatabaseName, owner: TermId) {
        if self.elsewhere.len() >= MAX_HINTS {
            self.elsewhere.clear();
        }
        self.elsewhere.insert(name.clone(), owner);
    }

    fn begin_wake(
        &mut self,
        term: &Arc<Term>,
        account: &Account,
        addressee: Addressee,
        if_unused: IfUnused,
    ) -> Result<Change, Absent> {
        let name = &account.database;
        if let (Some(&owner), Addressee::Home { not }) = (self.elsewhere.get(name), addressee)
            && let Some(peer) = term.service.cluster.roster.peer(owner)
        {
            if not != Some(owner) {
                return Err(Absent::OwnedBy(owner));
            }
            // The caller may know of a seal that we missed, and nobody else will make us look.
            term.service.cluster.roster.suspect(&peer);
        }
        match addressee {
            Addressee::Guessed => return Err(Absent::Unclaimed),
            // Any wake of ours would have taken the hint away, so the record does not name us.
            Addressee::Owner if self.elsewhere.contains_key(name) => return Err(Absent::Unclaimed),
            Addressee::Home { not: None } if let Some(former) = former_home(term, name) => {
                return Err(Absent::PerhapsAt(former));
            }
            _ => {}
        }
        let (may_claim, looks_new) = (addressee != Addressee::Owner, if_unused == IfUnused::Expect);
        self.spawn_wake(term, account, Lead::Request { may_claim, looks_new })
    }

    fn spawn_wake(
        &mut self,
        term: &Arc<Term>,
        account: &Account,
        lead: Lead,
    ) -> Result<Change, Absent> {
        let (name, holder) = (&account.database, term.service.memory.holder(account));
        let memory = holder.try_charge(Use::Databases, DATABASE_BYTES).map_err(Failure::from)?;
        self.elsewhere.remove(name);
        let (done, change) = oneshot::channel();
        let change = change.shared();
        self.seats.insert(name.clone(), Seat::Changing(change.clone()));

        // A task of its own, because a claim must be seen through even if its client leaves.
        let (owner, account, name) = (term.clone(), account.clone(), name.clone());
        term.tasks.spawn(Runtime::Requests, async move {
            let (began, _memory) = (owner.tasks.now(), memory);
            let woken = claim::wake(&owner, &account, lead).await;
            if woken.is_ok() {
                owner.service.metrics.wakes.observe((owner.tasks.now() - began).as_secs_f64());
            }
            match woken {
                Err(damaged @ Absent::Failed(Failure::Damaged(_))) => {
                    let wreck = Wreck::new(owner.tasks.now() + FAILURE_KEPT);
                    owner.databases.0.lock().wrecks.insert(name.clone(), wreck.clone());
                    let _ = done.send(Err(damaged));
                    wreck.expire(&owner, &name).await;
                }
                Err(failed @ Absent::Failed(_)) => {
                    let _ = done.send(Err(failed));
                    owner.tasks.sleep(FAILURE_KEPT).await;
                    owner.databases.free_seat(&name);
                }
                _ => drop(done.send(owner.databases.finish_wake(name, woken))),
            }
        });
        Ok(change)
    }
}
