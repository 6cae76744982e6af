//! A database that this term owns, and what happens to each of its requests.

use std::ops::{Deref, Range};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use roost_breaks::broken;
use roost_engine::{Caller, Closed, Cut, Database, ExecuteError, Offload, SourceError};
use roost_format::{
    Age, Changes, Commit, DatabaseName, DatabaseRecord, Epoch, IdempotencyBlock, IdempotencyRecord,
    LayerId, LogRecord, MAX_INLINE_BYTES, RequestKey, Tenant, TxId,
};
use roost_protocol::idempotency::{IdempotencyIndex, Kept};
use roost_protocol::maintenance::move_backoff;
use roost_protocol::ownership::is_ruled_out;
use roost_protocol::scheduler::Account;
use roost_protocol::scheduler::memory::{Charge, Holder, OverShare, Use};
use roost_protocol::scheduler::tuning::cpu::RUNNING_PER_DATABASE;
use roost_protocol::scheduler::tuning::memory::{COMMIT_PATIENCE, PATIENT_COMMIT_BYTES};
use rustc_hash::FxHashSet;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use super::{Term, foreign_keys};
use crate::replies::repeats::{FirstCopy, read_for_next_copy};
use crate::request::Failure;
use crate::runtime::scheduler::{Permit, Semaphores};
use crate::runtime::tasks::{Tasks, until};
use crate::storage::image::Image;
use crate::storage::layer::{Layer, has_live_idempotency_records};
use crate::tenants::memory::{Charges, until_room};
use crate::tenants::quota::Change;
use crate::timeline::pins::Pins;
use crate::wal::Gate;
use crate::world::{Instant, Version};

const GAPS_AVERAGED: u32 = 8;

pub(crate) struct OpenDatabase {
    pub name: DatabaseName,
    /// Who pays for its upkeep: the tenant of the request that woke it.
    pub account: Account,
    pub epoch: Epoch,
    pub engine: Database,
    pub gate: Arc<Gate>,
    /// Cancelled once its creation marker is known to be in the bucket.
    pub marked: CancellationToken,
    /// Held around each publish and each cut, so that a cut has the idempotency records of exactly its commits.
    state: Mutex<State>,
    /// A quota is asked about the next transaction, so no commit without pages may take that number meanwhile.
    asking_quota: tokio::sync::Mutex<()>,
    /// Its tenant's ledger has been asked to change its charge, or its last owner died and may have asked.
    pub may_be_overcharged: AtomicBool,
    /// Its claim has borrowed commits, so its image has more than the record in the bucket.
    pub has_borrowed: AtomicBool,
    /// An import may have had its charge raised, and cannot succeed after this.
    pub must_end_by: Mutex<Option<Instant>>,
    /// For the replies that keep it awake.
    pub has_deferred_search: AtomicBool,
    /// The expired replies in its layers when a sleep was last put off to merge them away.
    pub hoard_at_last_merge: AtomicU64,
    key_freed: Notify,
    maintenance_ended: Notify,
    running: Semaphores<Runner>,
    woke: Instant,
    age_at_wake: Age,
}

/// A tenant, and whether its caller may only read.
pub(crate) type Runner = (Tenant, bool);

struct State {
    base: Base,
    /// Layers that the base no longer has, and that older snapshots may still read.
    dropped: Vec<Weak<Layer>>,
    idempotency_records: IdempotencyIndex,
    /// The layers whose idempotency records the wake had no memory for. They are the oldest.
    unread: Vec<LayerId>,
    /// A repeat that arrives while the first is still waiting or running must wait for its idempotency record.
    keys_running: FxHashSet<RequestKey>,
    /// How many of those have had their turn.
    executing: usize,
    standing: Standing,
    /// Of the log's records of the uncheckpointed commits, and of those up to the latest cut.
    logged_bytes: usize,
    logged_bytes_at_cut: usize,
    charges: Charges,
    pins: Pins,
    /// It is about to be handed over, so only the steps of open transactions may begin.
    is_quiescing: bool,
    failed_moves: u32,
    /// A replacement or a handover is ending its epoch, so no maintenance or transfer may begin.
    is_over: bool,
}

impl State {
    /// Whether `memory` may grow to `bytes`, which stand in for what a commit will leave in memory
    /// until that is known.
    fn admit_commit(
        &mut self,
        memory: &mut Charge,
        bytes: usize,
        reply_bytes: usize,
    ) -> Result<(), Failure> {
        let uncheckpointed_bytes = self.standing.uncheckpointed_bytes as usize;
        if !self.charges.admits(
            memory.holder(),
            uncheckpointed_bytes,
            self.idempotency_records.memory_bytes(),
            reply_bytes,
        ) {
            return Err(Failure::overloaded("This database has too many recent commits"));
        }
        memory.try_resize(bytes).map_err(Failure::out_of_memory)?;
        self.charges.set_writer(memory.holder());
        Ok(())
    }

    /// What a checkpoint would give back.
    fn commit_bytes(&self) -> usize {
        self.standing.uncheckpointed_bytes as usize + self.logged_bytes
    }

    fn charge_writes(&mut self) {
        self.charges.set_writes(self.commit_bytes(), self.idempotency_records.memory_bytes());
    }
}

/// The database's record as this term last wrote it.
#[derive(Clone)]
pub(crate) struct Base {
    pub image: Arc<Image>,
    pub version: Version,
    /// The number of the first block of idempotency records in each of the image's layers, and in the record.
    pub first_blocks: Vec<u32>,
    pub first_inline_block: u32,
}

/// What the maintenance round goes by.
#[derive(Clone, Copy)]
pub(crate) struct Standing {
    pub last_used: Instant,
    /// The time between requests, as a moving average.
    pub request_gap: Duration,
    pub last_swap: Instant,
    /// A move has been called off, and is not to be tried again before this.
    pub stays_until: Instant,
    /// The bytes of the commits since the last checkpoint, before compression. The changed pages
    /// in memory take no more than this, as each was logged whole.
    pub uncheckpointed_bytes: u64,
    pub is_in_maintenance: bool,
    pub is_pinned: bool,
}

impl Standing {
    fn note_request(&mut self, now: Instant) {
        let gap = now - std::mem::replace(&mut self.last_used, now);
        self.request_gap = (self.request_gap * (GAPS_AVERAGED - 1) + gap) / GAPS_AVERAGED;
    }
}

/// A reply that may leave the node once `needs` is durable.
pub(crate) struct Ungated {
    pub reply: Bytes,
    pub needs: Option<TxId>,
    pub committed: bool,
}

/// What a commit needs, from whom, and by when.
struct Room {
    caller: Caller,
    page_bytes: usize,
    /// As much as has been granted already.
    memory: Charge,
    deadline: Instant,
}

/// A reply is kept for repeats, and is in the commit both before and after that is compressed.
fn commit_bytes(page_bytes: usize, reply: &[u8]) -> usize {
    page_bytes + 3 * reply.len()
}

impl OpenDatabase {
    /// `layers` are the record's, each with its idempotency records, unless it is among the `unread`.
    pub fn new(
        term: &Term,
        account: Account,
        mut record: DatabaseRecord,
        version: Version,
        layers: Vec<(Arc<Layer>, Vec<IdempotencyBlock>)>,
        unread: Vec<LayerId>,
    ) -> Self {
        let now = term.tasks.now();
        let uncheckpointed_bytes = record.inline_bytes().saturating_sub(MAX_INLINE_BYTES) as u64;
        let (layers, layer_blocks): (Vec<_>, Vec<_>) = layers.into_iter().unzip();
        let mut idempotency_records = IdempotencyIndex::with_room_before();
        let mut load = |blocks: Vec<IdempotencyBlock>| {
            let first = idempotency_records.next_block();
            blocks.into_iter().for_each(|block| idempotency_records.push_block(block));
            first
        };
        let mut first_blocks: Vec<u32> = layer_blocks.into_iter().rev().map(&mut load).collect();
        first_blocks.reverse();
        let first_inline_block = load(std::mem::take(&mut record.idempotency_records));

        let DatabaseRecord { epoch, txid, replaced, page_count, age, .. } = record;
        let name = record.name.clone();
        let image = Image::new(&term.service.storage, record, layers, Vec::new());
        let standing = Standing {
            last_used: now,
            request_gap: Duration::from_secs(1),
            last_swap: now,
            stays_until: now,
            uncheckpointed_bytes,
            is_in_maintenance: false,
            is_pinned: false,
        };
        let mut charges = Charges::new(&term.service.memory.holder(&account), &image);
        charges.inherit(idempotency_records.memory_bytes());
        let database = Self {
            engine: term.service.engine.open(
                name.clone(),
                epoch,
                txid,
                replaced,
                page_count,
                image.clone(),
            ),
            name,
            account,
            epoch,
            gate: Arc::new(Gate::new(txid)),
            marked: CancellationToken::new(),
            state: Mutex::new(State {
                base: Base { image, version, first_blocks, first_inline_block },
                dropped: Vec::new(),
                idempotency_records,
                unread,
                keys_running: FxHashSet::default(),
                standing,
                logged_bytes: 0,
                logged_bytes_at_cut: 0,
                charges,
                pins: Pins::default(),
                executing: 0,
                is_quiescing: false,
                failed_moves: 0,
                is_over: false,
            }),
            asking_quota: tokio::sync::Mutex::new(()),
            may_be_overcharged: AtomicBool::new(false),
            has_borrowed: AtomicBool::new(false),
            must_end_by: Mutex::default(),
            has_deferred_search: AtomicBool::new(false),
            hoard_at_last_merge: AtomicU64::new(0),
            key_freed: Notify::new(),
            maintenance_ended: Notify::new(),
            running: Semaphores::new(RUNNING_PER_DATABASE),
            woke: now,
            age_at_wake: age,
        };
        database.state.lock().charge_writes();
        database
    }

    /// Bounds the requests that have begun, or are in line for their first turn. Each tenant's are
    /// counted apart, and so are those of its callers that may only read, so that none can stop another.
    pub async fn begin_running(&self, tenant: &Tenant, caller: Caller) -> Permit<Runner> {
        self.running.acquire((tenant.clone(), caller.read_only)).await
    }

    pub fn image(&self) -> Arc<Image> {
        self.state.lock().base.image.clone()
    }

    pub fn base(&self) -> Base {
        self.state.lock().base.clone()
    }

    pub fn age(&self, now: Instant) -> Age {
        Age(self.age_at_wake.0.saturating_add(now - self.woke))
    }

    pub fn standing(&self, now: Instant) -> Standing {
        let mut state = self.state.lock();
        let Standing { last_used, request_gap, .. } = state.standing;
        // The gap that has not ended yet counts too, or a database would seem busy until its next request.
        let request_gap = request_gap.max((now - last_used) / GAPS_AVERAGED);
        Standing { is_pinned: state.pins.expire(now), request_gap, ..state.standing }
    }

    /// Drops what has been kept for long enough. Call it about once a second.
    pub fn expire(&self, now: Instant, retried_for: Duration) {
        self.engine.expire_streams();
        let mut state = self.state.lock();
        state.idempotency_records.expire(self.age(now));
        state.idempotency_records.trim(self.age(now), retried_for);
        // All at once, since an older layer's blocks must not be numbered after a newer one's.
        let State { base, unread, .. } = &mut *state;
        let mut layers = base.image.record.layers.iter().filter(|it| unread.contains(&it.id));
        if !layers.any(|layer| has_live_idempotency_records(layer, self.age(now))) {
            unread.clear();
        }
        state.charge_writes();
    }

    /// Who pays most for it, all that is charged, and the part that a checkpoint would give back.
    pub fn holdings(&self) -> (Holder, usize, usize) {
        let state = self.state.lock();
        (state.charges.holder().clone(), state.charges.bytes(), state.commit_bytes())
    }

    pub fn is_near_refusal(&self) -> bool {
        self.state.lock().charges.is_near_refusal()
    }

    /// To be kept until the checkpoint has ended.
    pub fn memory_to_checkpoint(&self) -> Result<Charge, OverShare> {
        let state = self.state.lock();
        state.charges.to_checkpoint(&state.base.image, state.standing.uncheckpointed_bytes)
    }

    pub fn memory_to_merge(&self, bytes: u64) -> Result<Charge, OverShare> {
        self.state.lock().charges.to_merge(bytes)
    }

    pub fn exists(&self) -> bool {
        self.image().record.exists_with(self.engine.page_count())
    }

    /// Whether its epoch should be ended although it is in use.
    pub fn must_end(&self, now: Instant) -> bool {
        let has_outlived = self.must_end_by.lock().is_some_and(|by| now > by);
        has_outlived && now >= self.state.lock().standing.stays_until
    }

    pub fn is_over(&self) -> bool {
        self.state.lock().is_over
    }

    /// Begins a pin to the record as it is now.
    pub fn pin(&self, only_for: Option<RequestKey>, now: Instant) -> Result<Arc<Image>, Failure> {
        let State { pins, base, is_over: false, .. } = &mut *self.state.lock() else {
            return Err(ExecuteError::Closed.into());
        };
        let has_begun = pins.begin(&base.image, only_for, now);
        let refusal = || Failure::overloaded("Too many transfers of this database are under way");
        has_begun.then(|| base.image.clone()).ok_or_else(refusal)
    }

    pub fn pins(&self) -> MappedMutexGuard<'_, Pins> {
        MutexGuard::map(self.state.lock(), |state| &mut state.pins)
    }

    /// Closes it for a replacement, unless `is_spared` by whether it exists, which is returned.
    /// No commit comes between the two.
    pub fn close_unless(&self, is_spared: impl FnOnce(bool) -> bool) -> Option<bool> {
        let mut state = self.state.lock();
        let exists = state.base.image.record.exists_with(self.engine.page_count());
        (!is_spared(exists)).then(|| {
            state.is_over = true;
            self.engine.close();
            exists
        })
    }

    /// Closes it for a handover, at a moment when that loses no work. A database that is always in use
    /// has no such moment of its own accord, so new requests are turned away for up to `limit`.
    pub async fn close_when_quiet(&self, tasks: &Tasks, limit: Duration) -> bool {
        self.set_quiescing(true);
        let close = until(&self.key_freed, || {
            let mut state = self.state.lock();
            // Neither a transfer nor a stream's TEMP objects would end for being waited for.
            let is_pinned = state.pins.expire(tasks.now()) || self.engine.has_temp_objects();
            if !is_pinned && state.executing == 0 && !self.engine.has_open_transactions() {
                state.is_over = true;
                self.engine.close();
            }
            (state.is_over || is_pinned).then_some(state.is_over)
        });
        let is_closed = tasks.within(limit, close).await == Some(true);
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

    /// The state to checkpoint, the end of its idempotency records' blocks, the uncheckpointed bytes that it saves, and what it builds on.
    pub fn cut(&self) -> (Cut, u32, u64, Base) {
        let mut state = self.state.lock();
        state.logged_bytes_at_cut = state.logged_bytes;
        (
            self.engine.cut(),
            state.idempotency_records.close_block(),
            state.standing.uncheckpointed_bytes,
            state.base.clone(),
        )
    }

    pub fn idempotency_blocks(&self, numbers: Range<u32>) -> Vec<IdempotencyBlock> {
        let state = self.state.lock();
        let blocks = state.idempotency_records.blocks_from(numbers.start);
        blocks.take_while(|(number, _)| *number < numbers.end).map(|(_, b)| b.clone()).collect()
    }

    pub fn rebase(&self, base: Base, saved_bytes: u64, now: Instant) {
        self.engine.rebase(base.image.record.txid, base.image.clone());
        let mut state = self.state.lock();
        let State { base: old, dropped, charges, .. } = &mut *state;
        charges.set_image(&base.image);
        dropped.retain(|layer| layer.strong_count() > 0);
        let is_dropped = |layer: &&Arc<Layer>| !base.image.record.names(layer.reference.id);
        dropped.extend(old.image.layers.iter().filter(is_dropped).map(Arc::downgrade));
        *old = base;
        state.standing.uncheckpointed_bytes -= saved_bytes;
        state.logged_bytes -= std::mem::take(&mut state.logged_bytes_at_cut);
        state.standing.last_swap = now;
        self.has_borrowed.store(false, Ordering::Relaxed);
        state.charge_writes();
    }

    /// Whether the swaps of this epoch have ruled out every reference to a layer, and nothing reads it.
    pub fn is_done_with(&self, id: LayerId) -> bool {
        let state = self.state.lock();
        is_ruled_out(id, &state.base.image.record)
            && state.dropped.iter().filter_map(Weak::upgrade).all(|layer| layer.reference.id != id)
    }

    /// Whether a checkpoint made now might write or drop a layer.
    pub fn may_change_layers(&self) -> bool {
        let state = self.state.lock();
        let record = &state.base.image.record;
        let bytes = record.inline_bytes() + state.idempotency_records.memory_bytes();
        !record.layers.is_empty()
            || bytes + state.standing.uncheckpointed_bytes as usize > MAX_INLINE_BYTES
    }

    /// Runs a request, and hands whatever it committed to the log.
    pub async fn execute(
        self: &Arc<Self>,
        term: &Arc<Term>,
        first: &FirstCopy,
        request: &roost_engine::Request,
        running: Option<Permit<Runner>>,
        offload: &dyn Offload,
        deadline: Instant,
    ) -> Result<Ungated, Failure> {
        let account = request.holder().account();
        term.service.policy.authorize(request.caller(), Some(&account.tenant))?;
        let _executing = self.begin_executing(request)?;
        let key = u128::from_le_bytes(first.key().0);
        let began = term.tasks.now();
        // As long as it would wait for CPU, which leaves it time to run.
        let patience = (deadline - began).saturating_sub(term.service.config.patience / 4);
        let executed = self.engine.execute_in(running, patience, request, key, offload).await?;
        let mut needs = executed.saw.filter(|_| !broken!(NoGateOnReads));
        if let Some(are_on) = executed.foreign_keys {
            let remember = foreign_keys::remember(term, self, request, are_on, deadline);
            needs = needs.max(Box::pin(remember).await?);
        }
        let Some(write) = executed.write else {
            return Ok(Ungated { reply: executed.reply, needs, committed: false });
        };
        if !first.may_commit {
            drop(write);
            return Err(read_for_next_copy(term, self, request.holder()).await);
        }
        if let Some(refusal) = &first.refusal {
            return Err(refusal.clone());
        }
        let (holder, bytes) = (request.holder(), commit_bytes(write.page_bytes(), &executed.reply));
        let mut memory = holder.charge(Use::Writes, 0);
        let granted = memory.resize_or_wait(bytes, |time| term.tasks.sleep(time)).await;
        if granted.is_err() && bytes <= PATIENT_COMMIT_BYTES {
            let until = began + COMMIT_PATIENCE.min(patience);
            Box::pin(until_room(&term.tasks, holder, bytes, until)).await;
        }
        let charge = Change::of(&write);
        // A write that changes no page need not have the writer's turn, and another may be asking.
        let asking = self.asking_quota.lock().await;
        if charge.is_rise() {
            Box::pin(charge.ask(&term.service, self, &account.tenant, deadline)).await?;
        }
        let idempotency_record = first.record(executed.reply.clone());
        let room =
            Room { caller: request.caller(), page_bytes: write.page_bytes(), memory, deadline };
        let txid = self.commit(term, idempotency_record, room, |log| write.publish(log))?;
        drop(asking);
        charge.give_back(&term.service, self);
        Ok(Ungated { reply: executed.reply, needs: Some(txid), committed: true })
    }

    /// Commits a record and no pages, so that no copy of its request applies from now on.
    pub async fn bind_key(
        &self,
        term: &Term,
        idempotency_record: IdempotencyRecord,
        (caller, holder): (Caller, &Holder),
        deadline: Instant,
    ) -> Result<TxId, Failure> {
        let _not_asking = self.asking_quota.lock().await;
        let room = Room { caller, page_bytes: 0, memory: holder.charge(Use::Writes, 0), deadline };
        self.commit(term, idempotency_record, room, |log| self.engine.publish_nothing(log))
    }

    /// Has the engine `publish` a transaction, and hands that to the log with its record.
    fn commit(
        &self,
        term: &Term,
        idempotency_record: IdempotencyRecord,
        Room { caller, page_bytes, mut memory, deadline }: Room,
        publish: impl FnOnce(Box<dyn FnOnce(TxId, Changes) + '_>) -> Result<TxId, Closed>,
    ) -> Result<TxId, Failure> {
        // It may have waited for seconds, for the writer's turn above all.
        term.service.policy.authorize(caller, Some(&memory.holder().account().tenant))?;
        let mut state = self.state.lock();
        let now = term.tasks.now();
        if now >= deadline {
            return Err(Failure::retry("The request ran out of time"));
        }
        let bytes = commit_bytes(page_bytes, &idempotency_record.reply);
        state.admit_commit(&mut memory, bytes, idempotency_record.reply.len())?;
        let holder = memory.holder().clone();
        // The log's copy of the pages, before another can be given the room that was left for it.
        memory.resize(bytes + page_bytes);
        let age = self.age(now);
        let mut written_bytes = 0;
        let published = publish(Box::new(|txid, changes| {
            let changes = changes.as_bytes().clone();
            written_bytes = (changes.len() + idempotency_record.reply.len()) as u64;
            state.standing.uncheckpointed_bytes += written_bytes;
            state.idempotency_records.insert(idempotency_record.clone(), age);
            let commit = Commit { age, idempotency_record, changes };
            let record = LogRecord::new(self.name.clone(), self.epoch, txid, &commit);
            state.logged_bytes += record.stored_bytes();
            drop(memory);
            state.charge_writes();
            term.wal.append(&self.account, record, self.gate.clone());
        }));
        let txid = published.map_err(|_| ExecuteError::Closed)?;
        drop(state);
        let by_account = &term.service.metrics.by_account;
        by_account.count(holder.account(), |it| it.written_bytes += written_bytes);
        Ok(txid)
    }

    pub fn look_up(&self, key: RequestKey) -> Option<Kept> {
        self.state.lock().idempotency_records.look_up(key)
    }

    /// Until these have been read, the lack of a record proves nothing, and they must not be merged.
    pub fn unread_layers(&self) -> Vec<LayerId> {
        self.state.lock().unread.clone()
    }

    /// Takes the idempotency records of the unread layers that are left, newest first, each with its rank.
    pub fn add_unread(&self, _: &MaintenanceLock, layers: Vec<(usize, Vec<IdempotencyBlock>)>) {
        let state = &mut *self.state.lock();
        for (rank, blocks) in layers {
            blocks.into_iter().rev().for_each(|it| state.idempotency_records.push_older_block(it));
            state.base.first_blocks[rank] = state.idempotency_records.first_block();
        }
        state.unread.clear();
        state.charges.inherit(state.idempotency_records.memory_bytes());
        state.charge_writes();
    }

    pub fn age_at_wake(&self) -> Age {
        self.age_at_wake
    }

    /// What its idempotency records take.
    pub fn kept_reply_bytes(&self) -> usize {
        self.state.lock().idempotency_records.stored_bytes()
    }

    /// Waits until no other request holds `key`. Only its holder may make a record under it.
    pub async fn hold_key(self: &Arc<Self>, key: RequestKey) -> HeldKey {
        until(&self.key_freed, || self.state.lock().keys_running.insert(key).then_some(())).await;
        HeldKey { database: self.clone(), key }
    }

    pub fn note_request(&self, now: Instant) {
        self.state.lock().standing.note_request(now);
    }

    fn begin_executing(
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
}

/// Its request's key is freed after this is dropped, which tells whoever waits for quiet.
struct Executing<'a>(&'a OpenDatabase);

impl Drop for Executing<'_> {
    fn drop(&mut self) {
        self.0.state.lock().executing -= 1;
    }
}

pub(crate) struct HeldKey {
    database: Arc<OpenDatabase>,
    key: RequestKey,
}

impl Drop for HeldKey {
    fn drop(&mut self) {
        self.database.state.lock().keys_running.remove(&self.key);
        self.database.key_freed.notify_waiters();
    }
}

/// The sole right to checkpoint or release a database.
pub(crate) struct MaintenanceLock(Arc<OpenDatabase>);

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
