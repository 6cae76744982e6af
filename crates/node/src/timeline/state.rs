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
use roost_breaks::broken;
use roost_engine::Cut;
use roost_format::{
    Age, Changes, Commit, CommitCipher, DatabaseName, DatabaseRecord, Epoch, IdempotencyBlock,
    LayerId, Life, LogRecord, MAX_INLINE_BYTES, PAGE_BYTES, RequestKey, Timestamp, TxId,
};
use roost_protocol::ownership::is_ruled_out;
use roost_protocol::retention::first_end;
use roost_protocol::scheduler::Account;
use tokio_util::sync::CancellationToken;

use super::backend::Backend;
use super::history::{Archived, Unsaved};
use super::key_tables;
use super::pins::Pins;
use super::wanted_pins::WantedPins;
use super::writer::Writer;
use crate::cluster::admin::Pin;
use crate::replies::{Found, KeptReplies};
use crate::request::Extent;
use crate::storage::Storage;
use crate::storage::image::Image;
use crate::storage::layer::Layer;
use crate::storage::warm::Opened;
use crate::wal::Gate;
use crate::world::{Instant, Version};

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
    /// From format 4 on.
    cipher: Option<CommitCipher>,
    state: Mutex<State>,
    woke: Instant,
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
}

impl AtCut {
    /// The base's, with what the commits since have changed in it.
    pub fn life(&self) -> Option<Life> {
        let mut life = self.base.image.record.life.clone()?;
        life.unused_offs = self.unused_offs.clone();
        Some(life)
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
    fn footprint(&self) -> Footprint {
        Footprint {
            uncheckpointed_bytes: self.backlog.uncheckpointed_bytes as usize,
            page_bytes: self.backlog.page_bytes,
            logged_bytes: self.backlog.logged_bytes as usize,
            history_bytes: self.unsaved.memory_bytes(),
            reply_bytes: self.replies.memory_bytes(),
            keys: self.replies.key_count(),
            stored_reply_bytes: self.stored_reply_bytes,
        }
    }
}

impl Timeline {
    /// `layers` are the record's, each with its idempotency records, unless it is among the `unread`.
    pub(super) fn new(
        storage: &Arc<Storage>,
        account: Account,
        mut record: DatabaseRecord,
        version: Version,
        layers: Vec<Opened>,
        unread: Vec<LayerId>,
        has_borrowed: bool,
    ) -> Self {
        let now = storage.tasks.now();
        let uncheckpointed_bytes = record.inline_bytes().saturating_sub(MAX_INLINE_BYTES) as u64;
        let (layers, layer_blocks): (Vec<_>, Vec<_>) = layers.into_iter().unzip();
        let mut replies = KeptReplies::new(unread);
        let mut first_blocks =
            Vec::from_iter(layer_blocks.into_iter().rev().map(|it| replies.load(it)));
        first_blocks.reverse();
        let first_inline_block = replies.load(std::mem::take(&mut record.idempotency_records));

        let DatabaseRecord { epoch, txid, age, .. } = record;
        let stored_reply_bytes = stored_reply_bytes(&replies, &record, age);
        let cipher = (record.life_key().filter(|_| !broken!(CommitsAreNotEncrypted)))
            .map(|key| CommitCipher::new(key, epoch, storage.tasks.random()));
        let unused_offs = record.life.as_ref().and_then(|life| life.unused_offs.clone());
        let unarchived_bytes = inline_run_bytes(&record);
        let image = Image::new(storage, record, layers, Vec::new());
        Self {
            account,
            epoch,
            gate: Arc::new(Gate::new(txid)),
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
                },
                stored_reply_bytes,
                unused_offs,
            }),
            woke: now,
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

    pub(super) fn base(&self) -> Base {
        self.state.lock().base.clone()
    }

    pub fn age(&self, now: Instant) -> Age {
        Age(self.age_at_wake.0.saturating_add(now - self.woke))
    }

    pub fn age_at_wake(&self) -> Age {
        self.age_at_wake
    }

    pub fn has_life(&self) -> bool {
        self.state.lock().base.image.record.life.is_some()
    }

    /// The list of the callers that have left foreign keys off, if the database's life keeps that.
    pub fn unused_offs(&self) -> Option<Bytes> {
        self.state.lock().unused_offs.clone()
    }

    pub fn backlog(&self) -> Backlog {
        let State { backlog, unsaved, .. } = &*self.state.lock();
        let may_be_archived = self.cipher.is_some() && unsaved.may_be_archived();
        if may_be_archived { *backlog } else { Backlog { unarchived_bytes: 0, ..*backlog } }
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
    pub(super) fn cut(&self, cut: impl FnOnce() -> Cut) -> (Cut, AtCut) {
        let mut state = self.state.lock();
        let (cut, end_block) = (cut(), state.replies.close_block());
        let (base, unused_offs) = (state.base.clone(), state.unused_offs.clone());
        (
            cut,
            AtCut {
                base,
                end_block,
                footprint: state.footprint(),
                unsaved: state.unsaved.clone(),
                unused_offs,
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
        backend.cluster.horizon(backend.clock.passed() - held_for)
    }

    /// Whether history has waited too long for a checkpoint that would expire it.
    pub fn is_expiry_overdue(&self, backend: &Backend) -> bool {
        let (record, retain) = (&self.image().record, backend.cluster.retain());
        let held_for = self.pins().held_after_a_checkpoint(Pin::to(record), backend.tasks.now());
        let horizon = backend.cluster.horizon(backend.clock.passed() - held_for);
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

    /// Hands a commit to the log. The timeline's gate opens for `txid` once that is durable.
    pub fn push(&mut self, writer: &Writer, txid: TxId, commit: &Commit) {
        let Self { timeline: Timeline { account, epoch, gate, cipher, .. }, state } = self;
        let Commit { age, idempotency_record, changes } = commit;
        state.backlog.uncheckpointed_bytes +=
            (changes.len() + idempotency_record.reply.len()) as u64;
        state.backlog.page_bytes +=
            Changes::from_bytes(changes.clone()).whole_pages() * CHANGED_PAGE_BYTES;
        state.replies.insert(idempotency_record.clone().of_commit(txid), *age);
        if state.base.image.record.life.is_some()
            && let list @ Some(_) = Life::unused_offs_in(idempotency_record)
        {
            state.unused_offs = list;
        }
        let life = state.base.image.record.life.as_ref();
        let stamp = life.map(|life| state.unsaved.next_stamp(&writer.backend, &life.history));
        let packed = commit.pack(stamp);
        let record =
            LogRecord::under(cipher.as_ref(), account.database.clone(), *epoch, txid, &packed);
        stamp.inspect(|&stamp| state.unsaved.push(stamp, &record));
        // A span begins with its base's pages.
        let begins_span =
            state.backlog.logged_bytes == 0 && state.base.image.record.history().open.is_none();
        let base_bytes = if begins_span { state.base.image.record.inline_bytes() } else { 0 };
        state.backlog.unarchived_bytes += base_bytes + record.stored_bytes();
        state.backlog.logged_bytes += record.stored_bytes() as u64;
        writer.wal.append(account, record, gate.clone());
    }
}
