//! [`Timeline`]: what an owner holds of one database's storage, from its claim to its release.
//!
//! The *base* is the record as this term last wrote it. Commits since then are in the log, and their
//! pages are in the engine's memory, on top of the base's image. A checkpoint takes a *cut* of those
//! commits, writes it, and makes it the next base.
//!
//! One lock is held around each commit and each cut, so a cut has the idempotency records of exactly
//! its own commits. The engine's lock is taken inside this one, and never the other way round.

use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use roost_engine::Cut;
use roost_format::index::Rescheduling;
use roost_format::{
    Age, Changes, Commit, CommitCipher, DatabaseName, DatabaseRecord, Entry, Epoch, Folded, Format,
    GrantId, IdempotencyBlock, LayerId, Lease, Life, LogRecord, LostKeys, MAX_ENTRY_BYTES,
    MAX_INLINE_BYTES, PAGE_BYTES, RequestKey, Timers, Timestamp, TxId, Waiting, catalogue,
};
use roost_protocol::leases::{LeaseTable, Leasing, Refusal};
use roost_protocol::ownership::is_ruled_out;
use roost_protocol::retention::first_end;
use roost_protocol::scheduler::Account;
use roost_protocol::timers::{self, Now, Schedule};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::backend::Backend;
use super::history::{Archived, Unsaved};
use super::key_tables;
use super::pins::Pins;
use super::wanted_pins::WantedPins;
use super::writer::Writer;
use crate::cluster::admin::Pin;
use crate::cluster::keepers::Receipt;
use crate::cluster::vouching::vouch;
use crate::replies::{Found, KeptReplies, UnusedOffs};
use crate::request::Extent;
use crate::storage::clock::StoreClock;
use crate::storage::image::Image;
use crate::storage::layer::Layer;
use crate::storage::warm::Opened;
use crate::wal::Gate;
use crate::world::{Instant, Version};

/// Half of the room for a commit's entries.
const STEP_KEYS_IN_A_COMMIT: usize = MAX_ENTRY_BYTES / 2 / size_of::<RequestKey>();
/// With its place in the engine's map.
const CHANGED_PAGE_BYTES: usize = PAGE_BYTES + 128;

pub(crate) struct Timeline {
    /// The database, and who pays for its upkeep.
    pub account: Account,
    pub epoch: Epoch,
    pub gate: Arc<Gate>,
    /// Cancelled once its creation marker is known to be in the bucket.
    pub marked: CancellationToken,
    /// The expired replies in its layers when a sleep was last put off to merge them away.
    pub(super) hoard_at_last_merge: AtomicU64,
    pub wanted_pins: WantedPins,
    /// Has the log keep this epoch's note, once it has one.
    pub(super) note: Mutex<Option<DropGuard>>,
    /// From format 4 on.
    cipher: CommitCipher,
    state: Mutex<State>,
    clock: Arc<StoreClock>,
    /// By [`StoreClock::aging`].
    woke: Duration,
    age_at_wake: Age,
}

struct State {
    base: Base,
    /// Layers that the base no longer has, and that older snapshots may still read.
    dropped: Vec<Weak<Layer>>,
    replies: KeptReplies,
    pins: Pins,
    unsaved: Unsaved,
    backlog: Backlog,
    /// As of the last time that replies were expired.
    stored_reply_bytes: u64,
    /// What [`Life::unused_offs`] would be after the last commit.
    unused_offs: Option<Bytes>,
    /// What the entries fold into after the last commit, but for the leases and timers, which are apart.
    folded: Folded,
    leases: LeaseTable,
    /// The last commit of this epoch that changed them.
    leases_txid: Option<TxId>,
    /// The engine reads it too. No other lock is taken inside this one.
    schedule: Arc<Mutex<Schedule>>,
    handout_bytes: usize,
    /// For the next commit's [`Entry::Steps`].
    step_keys: Vec<RequestKey>,
    /// Format 4 cannot store the outcome of a check, so there each wake makes one.
    has_unchecked_indexes: bool,
    /// The name stands for no database until a commit gives it a page.
    is_void: bool,
}

/// The database's record as this term last wrote it.
#[derive(Clone)]
pub(super) struct Base {
    pub image: Arc<Image>,
    pub version: Version,
    /// Above the image's, if a deletion has been announced since.
    pub revision: u64,
    /// The number of the first block of idempotency records in each of the image's layers, and in the record.
    pub first_blocks: Vec<u32>,
    pub first_inline_block: u32,
    /// The first block that came after those in the record.
    pub end_block: u32,
}

/// How far the record in the bucket is behind the database.
#[derive(Clone, Copy)]
pub(crate) struct Backlog {
    pub last_swap: Instant,
    /// The bytes of the commits since the last checkpoint, before compression.
    pub uncheckpointed_bytes: u64,
    /// The whole pages among them. The changed pages in memory take no more, as each was logged whole.
    page_bytes: usize,
    /// The size of the log's records of those commits.
    pub logged_bytes: u64,
    /// About what an archive would take of its history. Zero if it should not be in one now.
    pub unarchived_bytes: usize,
    /// The claim has borrowed commits, so the image has more than the record in the bucket.
    pub has_borrowed: bool,
    /// Nor does the record in the bucket name this term yet.
    pub is_inherited: bool,
}

/// The memory that a timeline's commits take.
#[derive(Clone, Copy)]
pub(crate) struct Footprint {
    /// The uncheckpointed commits, as a successor would replay them.
    pub uncheckpointed_bytes: usize,
    /// The same commits, as changed pages.
    pub page_bytes: usize,
    /// The same commits, as the log's records.
    pub logged_bytes: usize,
    /// The history's list of those records.
    pub history_bytes: usize,
    pub reply_bytes: usize,
    /// How many idempotency keys those bytes are for.
    pub keys: usize,
    /// The live replies that take none, because they have been left in layers.
    pub stored_reply_bytes: u64,
}

impl Footprint {
    /// What a checkpoint would give back.
    pub fn commit_bytes(self) -> usize {
        self.page_bytes + self.logged_bytes + self.history_bytes
    }
}

/// What a timeline held at the moment of a cut.
pub(super) struct AtCut {
    pub base: Base,
    /// The first block of idempotency records that came after the cut.
    pub end_block: u32,
    pub footprint: Footprint,
    pub unsaved: Unsaved,
    unused_offs: Option<Bytes>,
    folded: Folded,
    has_unchecked_indexes: bool,
}

impl AtCut {
    /// The base's, with what the commits since have changed in it.
    pub fn life(&self) -> Life {
        let mut life = self.base.image.record.life.clone();
        life.unused_offs = self.unused_offs.clone();
        if let Some(additions) = &mut life.additions {
            additions.folded.clone_from(&self.folded);
            if !self.has_unchecked_indexes {
                additions.functions_version = roost_format::FUNCTIONS_VERSION;
            }
        }
        life
    }
}

/// A checkpoint that is in the bucket, and that the timeline has yet to be [rebased](Timeline::rebase) on.
pub(crate) struct NextBase {
    pub(super) base: Base,
    /// As of its cut.
    pub(super) saved: Footprint,
    /// The blocks of idempotency records in the layer that it wrote, as they are to be held.
    pub(super) written_blocks: Vec<IdempotencyBlock>,
}

impl NextBase {
    pub fn image(&self) -> &Arc<Image> {
        &self.base.image
    }
}

impl State {
    fn judge_lease(
        &self,
        leasing: &Leasing,
        grant: GrantId,
        now: Instant,
    ) -> Result<Option<Lease>, Refusal> {
        let holds = |fence| timers::holds(&self.schedule.lock().timers, &self.leases, fence);
        match leasing {
            Leasing::Under(fence) if holds(fence) => Ok(None),
            _ => self.leases.judge(leasing, grant, now.since_origin()),
        }
    }

    /// Folds a commit's entry, apart from its effect on the leases.
    fn fold(&mut self, backend: &Backend, name: &DatabaseName, entry: &Entry) {
        let Schedule { timers, due_ms } = &mut *self.schedule.lock();
        match entry {
            Entry::Lease(lease) => timers.handle_lease(lease),
            Entry::Timers(change) => timers.apply(change),
            other => self.folded.apply(other.clone()),
        }
        *due_ms = self.folded.due_ms;
        if self.handout_bytes > 0 || !timers.handouts.is_empty() {
            self.handout_bytes = timers::memory_bytes(timers);
            backend.failing_timers.note(name, timers);
        }
    }

    fn footprint(&self) -> Footprint {
        Footprint {
            uncheckpointed_bytes: self.backlog.uncheckpointed_bytes as usize,
            page_bytes: self.backlog.page_bytes,
            logged_bytes: self.backlog.logged_bytes as usize,
            history_bytes: self.unsaved.memory_bytes(),
            reply_bytes: self.replies.memory_bytes()
                + self.leases.memory_bytes()
                + self.handout_bytes,
            keys: self.replies.key_count(),
            stored_reply_bytes: self.stored_reply_bytes,
        }
    }
}

impl Timeline {
    /// `layers` are the record's, each with its idempotency records, unless it is among the `unread`.
    pub(super) fn new(
        backend: &Backend,
        account: Account,
        mut record: DatabaseRecord,
        version: Version,
        layers: Vec<Opened>,
        unread: Vec<LayerId>,
        has_borrowed: bool,
    ) -> Self {
        let storage = &backend.storage;
        let (now, leases) = (storage.tasks.now(), backend.leases_at_wake(&record, record.wakes));
        // A peer that hands a database over may have noticed the upgrade first.
        backend.store.catalogue.note_format(record.format());
        backend.clock.check_stamp(record.life.history.written_at);
        // The catalogue must not lead the stored record, so an heir's entry waits for its first checkpoint.
        let vouched = match record.is_inherited() {
            true => Receipt::default(),
            false => vouch(&backend.cluster, &record.name, catalogue::Entry::of(&record)),
        };
        let uncheckpointed_bytes = record.inline_bytes().saturating_sub(MAX_INLINE_BYTES) as u64;
        let (layers, layer_blocks): (Vec<_>, Vec<_>) = layers.into_iter().unzip();
        let mut replies = KeptReplies::new(unread);
        let mut first_blocks =
            Vec::from_iter(layer_blocks.into_iter().rev().map(|it| replies.load(it)));
        first_blocks.reverse();
        let first_inline_block = replies.load(std::mem::take(&mut record.idempotency_records));
        let (end_block, is_inherited) = (replies.close_block(), record.is_inherited());

        let DatabaseRecord { epoch, txid, age, .. } = record;
        let stored_reply_bytes = stored_reply_bytes(&replies, &record, age);
        let key = record.life_key().expect("its claim gave it one");
        let cipher = CommitCipher::new(key, epoch, storage.tasks.random());
        let unused_offs = record.life.unused_offs.clone();
        // Format 4 keeps nothing of timers, so no commit need look for them.
        let timers = Timers { waiting: Waiting::Nothing, ..Timers::default() };
        let blank = Folded { timers, ..Folded::default() };
        let mut folded = record.additions().map_or(blank, |it| it.folded.clone());
        let timers = std::mem::take(&mut folded.timers);
        backend.failing_timers.note(&record.name, &timers);
        let handout_bytes = timers::memory_bytes(&timers);
        let schedule = Arc::new(Mutex::new(Schedule { timers, due_ms: folded.due_ms }));
        let folded = Folded { leases: Vec::new(), ..folded };
        let has_unchecked_indexes = record.page_count > 0 && record.has_unchecked_indexes();
        let unarchived_bytes = inline_run_bytes(&record);
        let (gate, is_void) = (Gate::new(txid, vouched), !record.exists_with(record.page_count));
        if is_void {
            gate.exist_from(TxId(u64::MAX));
        }
        let image = Image::new(storage, record, layers, Vec::new());
        Self {
            account,
            epoch,
            gate: Arc::new(gate),
            note: Mutex::default(),
            marked: CancellationToken::new(),
            hoard_at_last_merge: AtomicU64::new(0),
            wanted_pins: WantedPins::default(),
            cipher,
            state: Mutex::new(State {
                base: Base {
                    revision: image.record.revision,
                    image,
                    version,
                    first_blocks,
                    first_inline_block,
                    end_block,
                },
                dropped: Vec::new(),
                replies,
                pins: Pins::default(),
                unsaved: Unsaved::default(),
                backlog: Backlog {
                    last_swap: now,
                    uncheckpointed_bytes,
                    page_bytes: uncheckpointed_bytes as usize,
                    logged_bytes: 0,
                    unarchived_bytes,
                    has_borrowed,
                    is_inherited,
                },
                stored_reply_bytes,
                unused_offs,
                folded,
                leases,
                leases_txid: None,
                schedule,
                handout_bytes,
                step_keys: Vec::new(),
                has_unchecked_indexes,
                is_void,
            }),
            clock: backend.clock.clone(),
            woke: backend.clock.aging(now),
            age_at_wake: age,
        }
    }

    pub fn name(&self) -> &DatabaseName {
        &self.account.database
    }

    /// Every page as of the last checkpoint's transaction. Its layers stay for as long as it is held.
    pub fn image(&self) -> Arc<Image> {
        self.state.lock().base.image.clone()
    }

    /// For a swap that changed nothing in the record but its revision.
    pub(super) fn note_swap(&self, revision: u64, version: Version) {
        let base = &mut self.state.lock().base;
        (base.revision, base.version) = (revision, version);
    }

    /// The record that is in the bucket, but for expired idempotency records. `None` if only the bucket has that.
    pub fn stored_record(&self) -> Option<(DatabaseRecord, Version)> {
        let State { base, backlog, replies, .. } = &*self.state.lock();
        let record = &base.image.record;
        (!backlog.has_borrowed && base.revision == record.revision).then(|| {
            let idempotency_records = replies.blocks(base.first_inline_block..base.end_block);
            (DatabaseRecord { idempotency_records, ..record.clone() }, base.version.clone())
        })
    }

    pub(super) fn base(&self) -> Base {
        self.state.lock().base.clone()
    }

    pub fn age(&self, now: Instant) -> Age {
        Age(self.age_at_wake.0.saturating_add(self.clock.aging(now).saturating_sub(self.woke)))
    }

    pub fn age_at_wake(&self) -> Age {
        self.age_at_wake
    }

    /// The format of this epoch, which may be earlier than the fleet's until the epoch ends.
    pub fn format(&self) -> Format {
        self.state.lock().base.image.record.format()
    }

    /// The list of the callers that have left foreign keys off, if the database's record keeps that.
    pub fn unused_offs(&self) -> Option<UnusedOffs> {
        let State { folded, unused_offs, .. } = &*self.state.lock();
        (folded.unused_offs.clone().map(UnusedOffs))
            .or_else(|| unused_offs.as_deref().map(UnusedOffs::from_format_4))
    }

    pub fn lost_keys(&self) -> Option<LostKeys> {
        self.state.lock().folded.lost_keys
    }

    pub fn has_unchecked_indexes(&self) -> bool {
        self.state.lock().has_unchecked_indexes
    }

    /// Any rebuild must have been committed, since the next cut stores this.
    pub fn note_indexes_checked(&self) {
        self.state.lock().has_unchecked_indexes = false;
    }

    /// Has the next commit say that this key's request was a step. True if that commit should be made now.
    pub fn note_step(&self, key: RequestKey) -> bool {
        let State { step_keys, base, .. } = &mut *self.state.lock();
        step_keys.extend((base.image.record.format() >= Format::V5).then_some(key));
        step_keys.len() >= STEP_KEYS_IN_A_COMMIT / 2
    }

    pub fn was_a_step(&self, key: RequestKey) -> bool {
        let is_noted = self.state.lock().step_keys.contains(&key);
        is_noted || self.look_up(key.of_step()).is_some()
    }

    pub fn leases(&self) -> LeaseTable {
        self.state.lock().leases.clone()
    }

    pub fn schedule(&self) -> Arc<Mutex<Schedule>> {
        self.state.lock().schedule.clone()
    }

    /// The last commit of this epoch that granted, changed or ended a lease, or logged a lapse.
    pub fn leases_txid(&self) -> Option<TxId> {
        self.state.lock().leases_txid
    }

    pub fn has_seen_lapses(&self, now: Instant) -> bool {
        self.state.lock().leases.seen_lapses(now.since_origin()).next().is_some()
    }

    /// See [`LeaseTable::judge`]. The lock keeps a cut from storing a lease as lapsed while this renews it.
    pub fn judge_lease(
        &self,
        leasing: &Leasing,
        grant: GrantId,
        now: Instant,
    ) -> Result<Option<Lease>, Refusal> {
        self.state.lock().judge_lease(leasing, grant, now)
    }

    pub fn backlog(&self) -> Backlog {
        let State { backlog, unsaved, .. } = &*self.state.lock();
        if unsaved.may_be_archived() {
            *backlog
        } else {
            Backlog { unarchived_bytes: 0, ..*backlog }
        }
    }

    pub fn footprint(&self) -> Footprint {
        self.state.lock().footprint()
    }

    pub fn pins(&self) -> MappedMutexGuard<'_, Pins> {
        MutexGuard::map(self.state.lock(), |state| &mut state.pins)
    }

    /// Keeps cuts out while the engine publishes a commit.
    pub fn begin_append(&self) -> Append<'_> {
        Append { timeline: self, state: self.state.lock() }
    }

    /// Has the engine `cut` its commits, with no commit between that and what is returned beside it.
    pub(super) fn cut(
        &self,
        backend: &Backend,
        falls_asleep: bool,
        cut: impl FnOnce() -> Cut,
    ) -> (Cut, AtCut) {
        let mut state = self.state.lock();
        let asleep = falls_asleep.then(|| (state.base.image.record.wakes, backend.clock.at_most()));
        let leases = state.leases.checkpoint(backend.tasks.now().since_origin(), asleep);
        let (cut, end_block) = (cut(), state.replies.close_block());
        let (base, unused_offs) = (state.base.clone(), state.unused_offs.clone());
        let timers = state.schedule.lock().timers.clone();
        (
            cut,
            AtCut {
                base,
                end_block,
                footprint: state.footprint(),
                unsaved: state.unsaved.clone(),
                unused_offs,
                folded: Folded { leases, timers, ..state.folded.clone() },
                has_unchecked_indexes: state.has_unchecked_indexes,
            },
        )
    }

    pub fn rebase(&self, next: NextBase, now: Instant) {
        let (NextBase { base, saved, written_blocks }, mut state) = (next, self.state.lock());
        state.replies.handle_written(base.first_inline_block, written_blocks);
        state.stored_reply_bytes =
            stored_reply_bytes(&state.replies, &base.image.record, self.age(now));
        let State { base: old, dropped, unsaved, .. } = &mut *state;
        unsaved.forget(base.image.record.txid.0 - old.image.record.txid.0);
        dropped.retain(|layer| layer.strong_count() > 0);
        let is_dropped = |layer: &&Arc<Layer>| !base.image.record.has_layer(layer.reference.id);
        dropped.extend(old.image.layers.iter().filter(is_dropped).map(Arc::downgrade));
        *old = base;
        let uncheckpointed_bytes =
            state.backlog.uncheckpointed_bytes - saved.uncheckpointed_bytes as u64;
        let logged_bytes = state.backlog.logged_bytes - saved.logged_bytes as u64;
        let page_bytes = state.backlog.page_bytes - saved.page_bytes;
        state.backlog = Backlog {
            last_swap: now,
            uncheckpointed_bytes,
            page_bytes,
            logged_bytes,
            unarchived_bytes: inline_run_bytes(&state.base.image.record) + logged_bytes as usize,
            has_borrowed: false,
            is_inherited: false,
        };
    }

    /// Whether the swaps of this epoch have ruled out every reference to a layer, and nothing reads it.
    pub fn is_done_with(&self, id: LayerId) -> bool {
        let state = self.state.lock();
        is_ruled_out(id, &state.base.image.record)
            && state.dropped.iter().filter_map(Weak::upgrade).all(|layer| layer.reference.id != id)
    }

    pub fn has_objects(&self) -> bool {
        let record = &self.state.lock().base.image.record;
        !record.layers.is_empty() || record.history().may_name_objects()
    }

    /// Whether anything may still read a layer on loan.
    pub(super) fn reads_a_loan(&self) -> bool {
        let State { base, dropped, .. } = &*self.state.lock();
        let mut layers = dropped.iter().filter_map(Weak::upgrade).chain(base.image.layers.clone());
        layers.any(|layer| layer.reference.id.is_on_loan())
    }

    /// A layer that the base has had, if anything still reads it.
    pub(super) fn layer_in_use(&self, id: LayerId) -> Option<Arc<Layer>> {
        let State { base, dropped, .. } = &*self.state.lock();
        let mut layers = dropped.iter().filter_map(Weak::upgrade).chain(base.image.layers.clone());
        layers.find(|layer| layer.reference.id == id)
    }

    /// The states that can be restored, once the newest is durable.
    pub fn extent(&self, backend: &Backend) -> Extent {
        let State { base, unsaved, .. } = &*self.state.lock();
        unsaved.extent(backend, &base.image.record)
    }

    /// It has been chosen for an archive.
    pub fn begin_archiving(&self) {
        let State { backlog, unsaved, .. } = &mut *self.state.lock();
        backlog.unarchived_bytes = 0;
        unsaved.begin_archiving();
    }

    pub(super) fn unsaved_history(&self) -> (Arc<Image>, Unsaved) {
        let State { base, unsaved, .. } = &*self.state.lock();
        (base.image.clone(), unsaved.clone())
    }

    pub fn handle_archived(&self, archived: Archived) {
        let State { base, unsaved, .. } = &mut *self.state.lock();
        unsaved.handle_archived(archived, &base.image.record);
    }

    /// The history that ended up to this time may expire. It stands still for a transfer, which may be reading that.
    pub(super) fn horizon(&self, backend: &Backend) -> Timestamp {
        let held_for = self.pins().held_for(backend.tasks.now());
        backend.horizon(held_for)
    }

    /// Whether history has waited too long for a checkpoint that would expire it.
    pub fn is_expiry_overdue(&self, backend: &Backend) -> bool {
        let (record, retain) = (&self.image().record, backend.cluster.retain());
        let held_for = self.pins().held_after_a_checkpoint(Pin::to(record), backend.tasks.now());
        let horizon = backend.horizon(held_for);
        first_end(record.history()).is_some_and(|ended| ended + retain.step() <= horizon)
            && !record.history_expires_by_itself()
    }

    /// Whether a checkpoint made now might write or drop a layer.
    pub fn may_change_layers(&self) -> bool {
        let state = self.state.lock();
        let record = &state.base.image.record;
        let bytes = record.inline_bytes() + state.replies.memory_bytes();
        !record.layers.is_empty()
            || record.history().open.is_some()
            || state.unsaved.memory_bytes() > 0
            || bytes + state.backlog.uncheckpointed_bytes as usize > MAX_INLINE_BYTES
    }

    pub fn look_up(&self, key: RequestKey) -> Option<Found> {
        let State { replies, base, .. } = &*self.state.lock();
        replies.look_up(key, &base.image.layers)
    }

    /// The same for all the records that `key` finds, oldest first.
    pub fn look_up_all(&self, key: RequestKey) -> Vec<Found> {
        let State { replies, base, .. } = &*self.state.lock();
        replies.look_up_all(key, &base.image.layers)
    }

    pub(super) fn idempotency_blocks(&self, numbers: Range<u32>) -> Vec<IdempotencyBlock> {
        self.state.lock().replies.blocks(numbers)
    }

    /// What its idempotency records would take in the bucket.
    pub fn kept_reply_bytes(&self) -> usize {
        self.state.lock().replies.stored_bytes()
    }

    pub fn expire_replies(&self, now: Instant, retried_for: Duration) {
        let (state, age) = (&mut *self.state.lock(), self.age(now));
        state.replies.expire(age, retried_for, &state.base.image.record.layers);
        state.stored_reply_bytes =
            stored_reply_bytes(&state.replies, &state.base.image.record, age);
    }

    /// The layers whose idempotency records the wake left unread. Until those have been read, the lack
    /// of a record proves nothing, and the layers must not be merged.
    pub fn unread_layers(&self) -> Vec<LayerId> {
        self.state.lock().replies.unread_layers().to_vec()
    }

    /// Takes the idempotency records of the unread layers that are left, newest first, each with its rank.
    /// No checkpoint may be under way.
    pub fn add_unread(&self, layers: Vec<(usize, Vec<IdempotencyBlock>)>) {
        let State { replies, base, .. } = &mut *self.state.lock();
        let (ranks, blocks): (Vec<_>, Vec<_>) = layers.into_iter().unzip();
        for (rank, first_block) in ranks.into_iter().zip(replies.load_unread(blocks)) {
            base.first_blocks[rank] = first_block;
        }
    }
}

fn inline_run_bytes(record: &DatabaseRecord) -> usize {
    record.history().inline_spans().map(|span| span.tail.stored_bytes()).sum()
}

fn stored_reply_bytes(replies: &KeptReplies, record: &DatabaseRecord, age: Age) -> u64 {
    let bytes = key_tables::reply_bytes(record.layers.iter(), age);
    if bytes > 0 && replies.lacks_some_replies() { bytes } else { 0 }
}

/// The right to add a timeline's next commit.
pub(crate) struct Append<'a> {
    timeline: &'a Timeline,
    state: MutexGuard<'a, State>,
}

impl Append<'_> {
    pub fn footprint(&self) -> Footprint {
        self.state.footprint()
    }

    pub fn leases(&self) -> &LeaseTable {
        &self.state.leases
    }

    pub fn judge_lease(
        &self,
        leasing: &Leasing,
        grant: GrantId,
        now: Instant,
    ) -> Result<Option<Lease>, Refusal> {
        self.state.judge_lease(leasing, grant, now)
    }

    /// For a commit that has these `entries`, and makes these the `leases` if it changes them.
    pub fn due_entry(
        &self,
        entries: &[Entry],
        leases: Option<&LeaseTable>,
        now: Now,
    ) -> Option<Entry> {
        let Schedule { mut timers, due_ms: stored } = self.state.schedule.lock().clone();
        let mut is_changed = false;
        for entry in entries {
            if let Entry::Timers(change) = entry {
                timers.apply(change);
                is_changed = true;
            }
        }
        let due_ms = timers::due_ms(&timers, leases.unwrap_or(self.leases()), now);
        // The same time again lets the index offer the database to the next worker.
        let is_due_still = is_changed && due_ms.is_some_and(|it| it <= now.ms);
        let is_news =
            if is_changed { due_ms != stored } else { timers::is_news(stored, due_ms, now) };
        (is_news || is_due_still).then_some(Entry::Due(due_ms))
    }

    /// For the commit that has just been pushed with their entry.
    pub fn set_leases(&mut self, leases: LeaseTable, txid: TxId) {
        (self.state.leases, self.state.leases_txid) = (leases, Some(txid));
    }

    /// Hands a commit to the log. The timeline's gate opens for `txid` once that is durable.
    pub fn push(&mut self, writer: &Writer, txid: TxId, commit: &Commit) {
        let Self { timeline: Timeline { account, epoch, gate, cipher, .. }, state } = self;
        let Commit { age, idempotency_record, changes, entries } = commit;
        let from_ms = state.folded.due_ms;
        entries.iter().for_each(|entry| state.fold(&writer.backend, &account.database, entry));
        if entries.iter().any(|entry| matches!(entry, Entry::Due(_))) {
            gate.reschedule(Rescheduling { txid, from_ms, to_ms: state.folded.due_ms });
        }
        if state.is_void && !Changes::from_bytes(changes.clone()).is_empty() {
            state.is_void = false;
            gate.exist_from(txid);
        }
        state.backlog.uncheckpointed_bytes +=
            (changes.len() + idempotency_record.reply.len()) as u64;
        state.backlog.page_bytes +=
            Changes::from_bytes(changes.clone()).whole_pages() * CHANGED_PAGE_BYTES;
        state.replies.insert(idempotency_record.clone().of_commit(txid), *age);
        if let list @ Some(_) = Life::unused_offs_in(idempotency_record) {
            state.unused_offs = list;
        }
        let stamp = state.unsaved.next_stamp(&writer.backend, state.base.image.record.history());
        let times = writer.backend.clock.both_times(stamp.at);
        let keeps_disputes = state.base.image.record.format() >= Format::V5;
        let mut more = Vec::new();
        if keeps_disputes && state.folded.disputes.are_changed_by(times) {
            state.folded.disputes.note(times);
            more.push(Entry::Times(times));
        }
        if !state.step_keys.is_empty() {
            let rest = state.step_keys.len().min(STEP_KEYS_IN_A_COMMIT);
            let rest = state.step_keys.split_off(rest);
            let steps = Entry::Steps(std::mem::replace(&mut state.step_keys, rest));
            steps.records().for_each(|step| state.replies.insert(step.of_commit(txid), *age));
            more.push(steps);
        }
        let packed = if more.is_empty() {
            commit.pack(Some(stamp))
        } else {
            Commit { entries: [&entries[..], &more].concat(), ..commit.clone() }.pack(Some(stamp))
        };
        let record =
            LogRecord::under(Some(cipher), account.database.clone(), *epoch, txid, &packed);
        state.unsaved.push(stamp, &record);
        // A span begins with its base's pages.
        let begins_span =
            state.backlog.logged_bytes == 0 && state.base.image.record.history().open.is_none();
        let base_bytes = if begins_span { state.base.image.record.inline_bytes() } else { 0 };
        state.backlog.unarchived_bytes += base_bytes + record.stored_bytes();
        state.backlog.logged_bytes += record.stored_bytes() as u64;
        writer.wal.append(account, record, gate.clone());
    }
}
