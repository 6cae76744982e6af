//! A database that this term owns: its timeline, its SQLite, and whether it still takes requests.
//!
//! Locks are taken in this order: the state here, then the timeline's, then the engine's.

use std::ops::Deref;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::{RemoteHandle, Shared};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use roost_engine::{Database, Engine, ExecuteError, SourceError};
use roost_format::{Age, DatabaseName, DatabaseRecord, Epoch, RequestKey, Tenant};
use roost_memory::{Charge, Holder, OverShare};
use roost_protocol::maintenance::move_backoff;
use roost_protocol::scheduler::Account;
use roost_protocol::scheduler::tuning::cpu::RUNNING_PER_DATABASE;
use tokio::sync::Notify;

use super::backlog::Backlog;
use crate::replies::{KeyLocks, UnusedOffs};
use crate::request::Failure;
use crate::runtime::scheduler::{Lines, Permit, Semaphores};
use crate::runtime::tasks::{Tasks, until};
use crate::storage::image::Image;
use crate::tenants::DatabaseQuota;
use crate::tenants::memory::Charges;
use crate::timeline::{NextBase, Timeline};
use crate::world::Instant;

const GAPS_AVERAGED: u32 = 8;

pub(super) struct OpenDatabase {
    pub name: DatabaseName,
    /// Who pays for its upkeep: the tenant of the request that woke it.
    pub account: Account,
    pub epoch: Epoch,
    pub engine: Database,
    pub timeline: Timeline,
    pub quota: DatabaseQuota,
    pub keys: Arc<KeyLocks>,
    pub backlog: Backlog,
    /// `None` until its idempotency record has been looked for.
    pub unused_offs: Mutex<Option<UnusedOffs>>,
    /// The [check of its indexes](super::indexes) that is under way, or that has found one which cannot be rebuilt.
    pub index_check: Mutex<Option<IndexCheck>>,
    should_end: AtomicBool,
    is_outdated: AtomicBool,
    /// A request has been turned away until it has the fleet's format.
    is_upgrade_awaited: AtomicBool,
    /// When it was first seen to be waiting for its move to the fleet's format.
    outdated_at: OnceLock<Instant>,
    /// A quota is asked about the next transaction, so no commit without pages may take that number meanwhile.
    pub asking_quota: tokio::sync::Mutex<()>,
    /// Held around each commit, so that none comes between a decision to close and the closing.
    state: Mutex<State>,
    maintenance_ended: Notify,
    running: Semaphores<Runner>,
    pub lines: Lines<Tenant, Permit<Runner>>,
}

type IndexCheck = Shared<RemoteHandle<Result<(), Failure>>>;

/// How long an upgrade waits for a moment at which it interrupts nothing.
const UPGRADE_WAITS: Duration = Duration::from_secs(20);
/// The same while a request waits for it, which must be answered well within the time above.
const AWAITED_UPGRADE_WAITS: Duration = Duration::from_secs(3);

/// A tenant, and whether its caller may only read.
pub(super) type Runner = (Tenant, bool);

struct State {
    /// How many requests have had their turn, and have not ended.
    executing: usize,
    standing: Standing,
    charges: Charges,
    /// It is about to be handed over, so only the steps of open transactions may begin.
    is_quiescing: bool,
    failed_moves: u32,
    /// A replacement or a handover is ending its epoch, so no maintenance or transfer may begin.
    is_over: bool,
}

/// What the maintenance round goes by.
#[derive(Clone, Copy)]
pub(super) struct Standing {
    pub last_used: Instant,
    /// The time between requests, as a moving average.
    pub request_gap: Duration,
    /// A move has been called off, and is not to be tried again before this.
    pub stays_until: Instant,
    /// When it was last told to [expire](OpenDatabase::expire) things.
    pub expired_at: Instant,
    pub is_in_maintenance: bool,
    pub is_pinned: bool,
}

impl Standing {
    fn note_request(&mut self, now: Instant) {
        let gap = now - std::mem::replace(&mut self.last_used, now);
        self.request_gap = (self.request_gap * (GAPS_AVERAGED - 1) + gap) / GAPS_AVERAGED;
    }
}

impl OpenDatabase {
    pub fn new(
        engine: &Engine,
        timeline: Timeline,
        quota: DatabaseQuota,
        payer: &Holder,
        now: Instant,
    ) -> Self {
        let image = timeline.image();
        let DatabaseRecord { epoch, txid, replaced, page_count, .. } = image.record;
        let name = timeline.name().clone();
        let engine = engine.open(name.clone(), epoch, txid, replaced, page_count, image.clone());
        engine.record_moves();
        engine.set_leases(timeline.leases());
        engine.set_schedule(timeline.schedule());
        let standing = Standing {
            last_used: now,
            request_gap: Duration::from_secs(1),
            stays_until: now,
            expired_at: Instant::default(),
            is_in_maintenance: false,
            is_pinned: false,
        };
        let mut charges = Charges::new(payer, &image);
        charges.inherit(timeline.footprint());
        Self {
            engine,
            name,
            account: timeline.account.clone(),
            epoch,
            timeline,
            quota,
            keys: Arc::default(),
            backlog: Backlog::new(now),
            unused_offs: Mutex::default(),
            is_outdated: AtomicBool::new(false),
            is_upgrade_awaited: AtomicBool::new(false),
            index_check: Mutex::default(),
            should_end: AtomicBool::new(false),
            outdated_at: OnceLock::new(),
            asking_quota: tokio::sync::Mutex::new(()),
            state: Mutex::new(State {
                executing: 0,
                standing,
                charges,
                is_quiescing: false,
                failed_moves: 0,
                is_over: false,
            }),
            maintenance_ended: Notify::new(),
            running: Semaphores::new(RUNNING_PER_DATABASE),
            lines: Lines::default(),
        }
    }

    /// Bounds the requests that have begun, or are in line for their first turn. Each tenant's are
    /// counted apart, and so are those of its callers that may only read, so that none can stop another.
    pub async fn begin_running(&self, tenant: &Tenant, read_only: bool) -> Permit<Runner> {
        self.running.acquire((tenant.clone(), read_only)).await
    }

    /// Fails if the database is about to be handed over, and the request could as well run there.
    pub fn begin_executing(
        &self,
        request: &roost_engine::Request,
    ) -> Result<Executing<'_>, ExecuteError> {
        let mut state = self.state.lock();
        if state.is_quiescing && !request.in_transaction() {
            return Err(ExecuteError::Closed);
        }
        state.executing += 1;
        Ok(Executing(self))
    }

    pub fn note_request(&self, now: Instant) {
        self.state.lock().standing.note_request(now);
    }

    pub fn standing(&self, now: Instant) -> Standing {
        let state = self.state.lock();
        let Standing { last_used, request_gap, .. } = state.standing;
        // The gap that has not ended yet counts too, or a database would seem busy until its next request.
        let request_gap = request_gap.max((now - last_used) / GAPS_AVERAGED);
        Standing { is_pinned: self.timeline.pins().expire(now), request_gap, ..state.standing }
    }

    /// Drops what has been kept for long enough. Call it at least every few seconds.
    pub fn expire(&self, now: Instant, retried_for: Duration) {
        self.engine.expire_streams();
        self.state.lock().standing.expired_at = now;
        let mut charges = self.charges();
        self.timeline.expire_replies(now, retried_for);
        charges.set_writes(self.timeline.footprint());
    }

    /// Whoever changes the timeline's footprint holds this meanwhile, and brings it up to date. The
    /// database cannot be closed while it is held.
    pub fn charges(&self) -> MappedMutexGuard<'_, Charges> {
        MutexGuard::map(self.state.lock(), |state| &mut state.charges)
    }

    /// Who pays most for it, all that is charged, and the part that a checkpoint would give back.
    pub fn holdings(&self) -> (Holder, usize, usize) {
        let charges = self.charges();
        (charges.holder().clone(), charges.bytes(), self.timeline.footprint().commit_bytes())
    }

    /// To be kept until the checkpoint has ended.
    pub fn memory_to_checkpoint(&self) -> Result<Charge, OverShare> {
        let charges = self.charges();
        charges.to_checkpoint(&self.timeline.image(), self.timeline.backlog().uncheckpointed_bytes)
    }

    /// Has the engine read from a new checkpoint, and gives back the memory of the commits in it.
    pub fn rebase(&self, next: NextBase, now: Instant) {
        self.engine.rebase(next.image().record.txid, next.image().clone());
        let mut charges = self.charges();
        charges.set_image(next.image());
        self.timeline.rebase(next, now);
        charges.set_writes(self.timeline.footprint());
    }

    pub fn exists(&self) -> bool {
        self.timeline.image().record.exists_with(self.engine.page_count())
    }

    pub fn age(&self, now: Instant) -> Age {
        self.timeline.age(now)
    }

    /// Whether its epoch should be ended although it is in use.
    pub fn must_end(&self, now: Instant) -> bool {
        self.is_upgrade_overdue(now)
            || (self.quota.has_stale_raise(now) || self.should_end.load(Relaxed))
                && now >= self.state.lock().standing.stays_until
    }

    /// Has its epoch ended if that is of an earlier format than the `fleet`'s. False unless this call did that.
    pub fn outdate(&self, fleet: roost_format::Format) -> bool {
        let is_new = self.timeline.format() < fleet && !self.is_outdated.swap(true, Relaxed);
        self.should_end.fetch_or(is_new, Relaxed);
        is_new
    }

    /// For a request that needs format 5, once the fleet is known to have it.
    pub fn turn_away_until_upgraded(&self) -> Failure {
        self.outdate(roost_format::Format::V5);
        self.is_upgrade_awaited.store(true, Relaxed);
        Failure::retry("The database is taking storage format 5")
    }

    pub fn is_upgrade_awaited(&self) -> bool {
        self.is_upgrade_awaited.load(Relaxed)
    }

    /// An outdated database lacks what the fleet's format adds until its epoch ends. Transfers, transactions and TEMP objects
    /// can follow each other for ever, so once this is true the epoch is ended in spite of them.
    pub fn is_upgrade_overdue(&self, now: Instant) -> bool {
        let wait = || if self.is_upgrade_awaited() { AWAITED_UPGRADE_WAITS } else { UPGRADE_WAITS };
        self.is_outdated.load(Relaxed) && now - *self.outdated_at.get_or_init(|| now) >= wait()
    }

    /// Has `epoch` ended soon, if it is this one, and once no transfer has a pin.
    pub fn end_soon(&self, epoch: Epoch) {
        self.should_end.fetch_or(self.epoch == epoch, Relaxed);
    }

    /// Returns once `holds` does, which only maintenance can bring about.
    pub async fn until_maintained(&self, holds: impl Fn() -> bool) {
        until(&self.maintenance_ended, || holds().then_some(())).await;
    }

    pub fn is_over(&self) -> bool {
        self.state.lock().is_over
    }

    /// Begins a pin to the record as it is now.
    pub fn pin(&self, only_for: Option<RequestKey>, now: Instant) -> Result<Arc<Image>, Failure> {
        let state = self.state.lock();
        if state.is_over {
            return Err(ExecuteError::Closed.into());
        }
        let image = self.timeline.image();
        let has_begun = self.timeline.pins().begin(&image, only_for, now);
        let refusal = || Failure::overloaded("Too many transfers of this database are under way");
        has_begun.then_some(image).ok_or_else(refusal)
    }

    pub fn close(&self) {
        let Ok(_) = self.close_if(|| Ok::<_, std::convert::Infallible>(()));
    }

    /// Closes it for a replacement if it passes `check`, and returns whether it existed. No commit
    /// comes between the check and the closing.
    pub fn close_if<E>(&self, check: impl FnOnce() -> Result<(), E>) -> Result<bool, E> {
        let mut state = self.state.lock();
        check()?;
        self.end_epoch(&mut state);
        Ok(self.exists())
    }

    fn end_epoch(&self, state: &mut State) {
        state.is_over = true;
        self.engine.close();
        self.timeline.gate.changed.notify_waiters();
    }

    /// Closes it for a handover, at a moment when that loses no work. A database that is always in use
    /// has no such moment of its own accord, so new requests are turned away for up to `limit`.
    pub async fn close_when_quiet(&self, tasks: &Tasks, limit: Duration) -> bool {
        self.set_quiescing(true);
        let close = until(&self.keys.freed, || {
            let mut state = self.state.lock();
            // Neither a transfer nor a stream's TEMP objects would end for being waited for.
            let is_pinned =
                self.timeline.pins().expire(tasks.now()) || self.engine.has_temp_objects();
            if !is_pinned && state.executing == 0 && !self.engine.has_open_transactions() {
                self.end_epoch(&mut state);
            }
            (state.is_over || is_pinned).then_some(state.is_over)
        });
        let is_closed =
            tasks.within(limit, close).await == Some(true) || self.is_upgrade_overdue(tasks.now());
        if is_closed {
            self.close();
        }
        self.set_quiescing(is_closed);
        is_closed
    }

    fn set_quiescing(&self, is_quiescing: bool) {
        self.state.lock().is_quiescing = is_quiescing;
        self.engine.set_quiescing(is_quiescing);
    }

    pub fn put_off_move(&self, now: Instant) {
        let mut state = self.state.lock();
        state.failed_moves += 1;
        state.standing.stays_until = now + move_backoff(state.failed_moves);
    }
}

/// Its request's key is freed after this is dropped, which tells whoever waits for quiet.
pub(super) struct Executing<'a>(&'a OpenDatabase);

impl Drop for Executing<'_> {
    fn drop(&mut self) {
        self.0.state.lock().executing -= 1;
    }
}

/// The sole right to checkpoint or release a database.
pub(super) struct MaintenanceLock(Arc<OpenDatabase>);

impl MaintenanceLock {
    pub fn begin(database: Arc<OpenDatabase>) -> Option<Self> {
        let mut state = database.state.lock();
        let is_free =
            !state.is_over && !std::mem::replace(&mut state.standing.is_in_maintenance, true);
        drop(state);
        is_free.then(|| Self(database))
    }

    /// `None` if the database is replaced or handed over first. The caller must keep it from being released.
    pub async fn wait_for(database: &Arc<OpenDatabase>) -> Option<Self> {
        until(&database.maintenance_ended, || match Self::begin(database.clone()) {
            None => database.state.lock().is_over.then_some(None),
            begun => Some(begun),
        })
        .await
    }
}

impl Deref for MaintenanceLock {
    type Target = Arc<OpenDatabase>;

    fn deref(&self) -> &Arc<OpenDatabase> {
        &self.0
    }
}

impl Drop for MaintenanceLock {
    fn drop(&mut self) {
        self.0.state.lock().standing.is_in_maintenance = false;
        self.0.maintenance_ended.notify_waiters();
    }
}

impl From<ExecuteError> for Failure {
    fn from(error: ExecuteError) -> Self {
        match error {
            ExecuteError::BadRequest(bad) => bad.into(),
            ExecuteError::Busy => {
                Self::overloaded("Too many requests are waiting for this database")
            }
            ExecuteError::CrowdedOut => {
                Self::overloaded("Other slow SQL on this node left a statement too little time")
            }
            ExecuteError::OverShare(refusal) => Self::out_of_memory(refusal),
            ExecuteError::Closed => Self::retry("The database is moving"),
            ExecuteError::Source(SourceError::Unavailable(why)) => Self::retry(why),
            ExecuteError::Source(SourceError::Damaged(why)) => Self::Damaged(why),
        }
    }
}
