//! Claiming a database: the swap that begins an epoch, and with it a [`Timeline`].
//!
//! A claim from a sealed term first [replays](super::replay) that term's commits. It then has three
//! places for them. Usually they go into the record that it writes. If they are too large for that,
//! or for the node's memory, they are [spilled](super::spill) into a layer beneath it.
//!
//! On a narrow or a full link either would take as long again as reading them did, and a busy database cannot wait for a spill.
//! The claim then *borrows* them: it
//! writes the record as it found it, with a note of where they are, and serves from what it has replayed.
//! Its first checkpoint, which is due at once, writes them. Only two could delete them meanwhile. The
//! sweep waits while a record has such a note, and their sealed owner learns of it from the swap that it loses.

use std::sync::Arc;
use std::time::Duration;

use roost_breaks::broken;
use roost_format::catalogue::Entry;
use roost_format::{
    Age, Borrowed, DatabaseRecord, IdempotencyBlock, LayerId, NewLayer, Stored, TermRecord, keys,
};
use roost_protocol::scheduler::Account;
use roost_protocol::{misses, ownership};

use super::backend::Backend;
use super::existence::settle_creation;
use super::history::MAX_INLINE_HISTORY_BYTES;
use super::marker;
use super::replay::{NotReplayed, Replayed, inherit_if_it_fits};
use super::spill::Spill;
use super::state::Timeline;
use super::writer::Writer;
use crate::cluster::indexing;
use crate::cluster::vouching::vouch;
use crate::config::Config;
use crate::runtime::purpose::Purpose;
use crate::runtime::steps::Steps;
use crate::storage::layer::Layer;
use crate::storage::store::Written;
use crate::storage::warm::Opened;
use crate::world::{Condition, Runtime, Version};

/// If more owners than this die in a row before a checkpoint, the next writes all their commits.
const MOST_LENDERS: usize = 4;
/// Borrowing costs a checkpoint, so on a full link it must take at least this much out of the swap.
const WORTH_BORROWING_BYTES: u64 = 64 << 10;

/// A claim that has not been sent. Call `replay`, `settle_creation`, `place_commits`, `turn` and `swap`, in that order.
/// An heir may call `inherit` in place of the last three.
/// It may be dropped at any point before `swap`, which must be seen through.
pub(crate) struct Claim<'a> {
    writer: &'a Writer,
    account: &'a Account,
    /// The condition on which the record that was found can be swapped.
    when: Condition,
    /// The record as it was found, if its owner is dead.
    abandoned: Option<DatabaseRecord>,
    /// The state to serve from.
    record: DatabaseRecord,
    why: Purpose<'a>,
    age_at_checkpoint: Age,
    replayed: Replayed,
    /// The record to write in place of `record`, if the commits are borrowed.
    borrower: Option<DatabaseRecord>,
    /// The same, if they are to be borrowed only when the link has no room for `record`.
    borrower_if_full: Option<DatabaseRecord>,
    /// The database has no room for the commits in memory.
    must_spill: bool,
    spill: Option<Spill>,
}

/// A claim that has won.
pub(crate) struct Claimed<'a> {
    writer: &'a Writer,
    account: &'a Account,
    pub record: DatabaseRecord,
    pub version: Version,
    /// How many were replayed.
    pub commits: usize,
    pub has_borrowed: bool,
    is_new: bool,
    /// The replayed commits came so fast that the database will soon want all of its pages.
    is_busy: bool,
    spilled: Option<(NewLayer, Vec<IdempotencyBlock>)>,
    /// The record of the term whose will stands for the swap.
    testator: Option<Arc<TermRecord>>,
}

impl<'a> Claim<'a> {
    /// `record` names no owner, or this term, or one that is over.
    pub fn new(
        writer: &'a Writer,
        account: &'a Account,
        record: DatabaseRecord,
        when: Condition,
    ) -> Self {
        let dead = ownership::predecessor(&record, writer.term);
        Self {
            writer,
            account,
            when,
            abandoned: dead.map(|_| record.clone()),
            why: dead.map_or(Purpose::Client(account), |_| Purpose::Recovery(account)),
            age_at_checkpoint: record.age,
            record,
            replayed: Replayed::default(),
            borrower: None,
            borrower_if_full: None,
            must_spill: false,
            spill: None,
        }
    }

    /// Takes in the commits that are only in dead terms' logs. If there are any, it asks whether the database
    /// `must_spill` them for want of memory. If not, the caller pays for them from then on.
    pub async fn replay(
        &mut self,
        steps: &mut Steps<'_>,
        must_spill: impl FnOnce(&DatabaseRecord) -> bool,
    ) -> Result<(), NotReplayed> {
        let (dead, backend) =
            (ownership::predecessor(&self.record, self.writer.term), &self.writer.backend);
        let settle_memory = |record: &DatabaseRecord, replayed: &mut Replayed| {
            self.must_spill = replayed.commits > 0 && must_spill(record);
            if !self.must_spill && !Spill::is_needed(record, &backend.config) {
                replayed.memory = None;
            }
        };
        self.replayed =
            inherit_if_it_fits(backend, self.why, dead, &mut self.record, steps, settle_memory)
                .await?;
        if self.is_busy() {
            self.writer.backend.storage.prefetcher.hurry(&self.record.name);
        }
        Ok(())
    }

    fn is_busy(&self) -> bool {
        let over = self.record.age.0.saturating_sub(self.age_at_checkpoint.0);
        misses::is_busy(self.replayed.commits, over)
    }

    /// Decides whether an earlier claim that left no page created a database, unless that is known.
    pub async fn settle_creation(&mut self, is_wanted: bool) {
        if self.record.owner.is_some() && self.record.rests_on_marker() {
            let store = &self.writer.backend.store;
            Box::pin(settle_creation(store, self.why, &mut self.record, is_wanted)).await;
            // A claim that borrows writes this record instead. If that left the question open, a
            // sweep would take the marker of an abandoned creation for that of a database.
            if let Some(found) = &mut self.abandoned {
                (found.has_marker, found.is_void_if_empty) = (true, self.record.is_void_if_empty);
            }
        }
    }

    /// The record as it has been replayed so far.
    pub fn record(&self) -> &DatabaseRecord {
        &self.record
    }

    /// Whether a swap would do no more than name this term, so that being named as heir can stand for it.
    ///
    /// A copied bucket's will may be older than its records. But such a fleet has a new incarnation, so a skip is due.
    pub async fn is_plain(&self) -> bool {
        let (Writer { backend, wal, .. }, record) = (self.writer, &self.record);
        !self.must_spill
            && record.skip_due(backend.store.incarnation().await).is_none()
            && wal.epochs.lock().last(&record.name) <= record.epoch
    }

    /// For the heir of a [plain](Self::is_plain) claim's record, once it has [taken](super::inheritance) that.
    pub fn inherit(self) -> Option<Claimed<'a>> {
        let is_busy = self.is_busy();
        let Self { writer, account, when, mut record, replayed, .. } = self;
        let Condition::Matches(version) = when else { return None };
        let testator = writer.backend.cluster.roster.record(record.owner?)?;
        writer.backend.give_life(&mut record);
        record.pass_to(writer.term, record.txid);
        Some(Claimed {
            writer,
            account,
            record,
            version,
            commits: replayed.commits,
            has_borrowed: true,
            is_new: false,
            is_busy,
            spilled: None,
            testator: Some(testator),
        })
    }

    /// Borrows or spills the replayed commits, unless they can go into the record.
    pub async fn place_commits(&mut self) {
        if broken!(ReusedEpoch) && self.record.owner.is_some() {
            self.record.revision = 0;
        }
        let config = &self.writer.backend.config;
        self.writer.backend.give_life(&mut self.record);
        // Commits that are borrowed must follow the record's own `txid`, so that cannot skip.
        if self.record.skip_due(self.writer.backend.store.incarnation().await).is_some() {
            self.abandoned = None;
        }
        if self.must_spill {
            self.spill = Box::pin(Spill::force(self.writer, self.why, &mut self.record)).await;
            return;
        }
        let is_busy = self.is_busy();
        let mut borrower = self.abandoned.take().and_then(|found| borrow(found, &self.record));
        let is_slow = |found: &DatabaseRecord| {
            is_slow_to_write(config, found, &self.record, self.replayed.reading, is_busy)
        };
        if borrower.as_ref().is_some_and(is_slow) {
            (self.borrower, self.replayed.memory) = (borrower.take(), None);
        } else {
            self.spill = Box::pin(Spill::write(self.writer, self.why, &mut self.record)).await;
        }
        let may_borrow = self.spill.is_none();
        let saves_much = |it: &DatabaseRecord| {
            swap_bytes(it) + WORTH_BORROWING_BYTES <= swap_bytes(&self.record)
        };
        self.borrower_if_full = borrower.filter(|it| may_borrow && saves_much(it));
    }

    /// Waits for the swap's turn at the bucket, which must be kept until the swap has ended.
    pub async fn turn(&mut self) -> impl Sized + use<'a> {
        let store = &self.writer.backend.store;
        let bytes = swap_bytes(self.borrower.as_ref().unwrap_or(&self.record));
        let Some(borrower) = self.borrower_if_full.take() else {
            return store.turn(self.why, bytes).await;
        };
        let (turn, has_room) = store.turn_for_either(self.why, bytes, swap_bytes(&borrower)).await;
        self.borrower = (!has_room).then_some(borrower);
        turn
    }

    /// `None` if the record has changed since it was read.
    pub async fn swap(self) -> Option<Claimed<'a>> {
        let is_busy = self.is_busy();
        let Self { writer, account, when, mut record, mut borrower, spill, .. } = self;
        let (is_new, commits) = (when == Condition::Absent, self.replayed.commits);
        let version = take(writer, borrower.as_mut().unwrap_or(&mut record), when).await?;
        if is_new {
            writer.backend.written.forget(&record.name);
        }
        if let Some(DatabaseRecord { epoch, owner, revision, serial, wakes, .. }) = borrower {
            (record.epoch, record.owner, record.revision) = (epoch, owner, revision);
            (record.serial, record.wakes) = (serial, wakes);
        }
        let (has_borrowed, spilled) = (borrower.is_some(), spill.map(Spill::named));
        Some(Claimed {
            writer,
            account,
            record,
            version,
            commits,
            has_borrowed,
            is_new,
            is_busy,
            spilled,
            testator: None,
        })
    }
}

impl Claimed<'_> {
    /// `layers` are those of the record as it was found, each with its idempotency records, unless it
    /// is among the `unread`.
    pub fn open(self, mut layers: Vec<Opened>, unread: Vec<LayerId>) -> Timeline {
        let Self { writer, account, record, version, has_borrowed, .. } = self;
        let storage = &writer.backend.storage;
        // The dead owner may not have got so far, and its sweep comes only half a minute later.
        if self.commits > 0 {
            indexing::enter_record(&writer.backend.cluster, &record, None, false);
        }
        if let Some((layer, idempotency_records)) = self.spilled {
            layers.insert(0, (Layer::spilled(storage, account, layer), idempotency_records));
        }
        let timeline = Timeline::new(
            &writer.backend,
            account.clone(),
            record,
            version,
            layers,
            unread,
            has_borrowed,
        );
        writer.wal.epochs.lock().note(timeline.name(), timeline.epoch, &timeline.gate);
        match self.testator {
            Some(testator) => mark_once_copied(writer, &timeline, testator),
            None => marker::mark_soon(writer, &timeline, self.is_new),
        }
        if self.is_busy {
            timeline.image().hurry(self.commits);
        }
        timeline
    }
}

/// An heir's replies wait for the copy of its testator's record, as a creator's do for the creation marker.
fn mark_once_copied(writer: &Writer, timeline: &Timeline, testator: Arc<TermRecord>) {
    let (backend, wal) = (writer.backend.clone(), writer.wal.clone());
    // A will lists only databases whose markers have landed.
    let marked = timeline.marked.clone();
    writer.tasks.spawn(Runtime::Requests, async move {
        if backend.copy_heirs(&testator, true).await {
            marked.cancel();
        } else {
            wal.give_up("a term's heirs were named twice");
        }
    });
}

/// A claim that releases at once. `record` must hold all the commits of its last owner. False if
/// the record has changed since it was read, or may have.
pub(crate) async fn release_unowned(
    backend: &Backend,
    record: &mut DatabaseRecord,
    when: Condition,
) -> bool {
    record.owner = None;
    if record.life_key().is_none() {
        backend.give_life(record);
    }
    backend.clock.check_stamp(record.life.history.written_at);
    backend.note_quiet(record);
    marker::make_sure(backend, record).await;
    backend.return_loans(record).await;
    let has_won = matches!(swap(backend, Purpose::Cleanup, record, when).await, Written::Won(_));
    if has_won {
        vouch(&backend.cluster, &record.name, Entry::of(record));
    }
    has_won
}

/// The record as it was `found`, with the commits that have been `replayed` onto it borrowed. `None` if
/// there are none, or too many lenders.
fn borrow(mut found: DatabaseRecord, replayed: &DatabaseRecord) -> Option<DatabaseRecord> {
    if replayed.txid > found.last_txid() {
        let (term, epoch) = (found.owner?, found.epoch);
        found.borrowed.push(Borrowed { term, epoch, last: replayed.txid });
    }
    // The new epoch has the format that the claim gave it.
    if found.life_key().is_none() {
        found.life = replayed.life.clone();
    } else if found.additions().is_none() {
        found.life.additions = replayed.additions().cloned();
    }
    (1..=MOST_LENDERS).contains(&found.borrowed.len()).then_some(found)
}

/// Whether what has been `replayed` onto the record that was `found` should be borrowed even on an idle link.
fn is_slow_to_write(
    config: &Config,
    found: &DatabaseRecord,
    replayed: &DatabaseRecord,
    reading: Duration,
    is_busy: bool,
) -> bool {
    let (bytes, time) = config.borrow_from;
    let is_slow =
        replayed.inline_bytes().saturating_sub(found.inline_bytes()) >= bytes && reading >= time;
    // Unlike their pages, the commits themselves take room in proportion to their number.
    let is_slow = is_slow
        || replayed.history().inline_bytes()
            > found.history().inline_bytes() + MAX_INLINE_HISTORY_BYTES;
    // A spill waits for a renewal of the lease and then for a layer, while a backlog grows.
    is_slow || is_busy && Spill::is_needed(replayed, config)
}

fn swap_bytes(record: &DatabaseRecord) -> u64 {
    (record.inline_bytes() + record.history().inline_bytes()) as u64
}

/// The claim itself, which has had its turn. `None` if the record has changed since it was read.
async fn take(writer: &Writer, record: &mut DatabaseRecord, when: Condition) -> Option<Version> {
    let incarnation = writer.backend.store.incarnation().await;
    let own_earlier = (record.owner == Some(writer.term)).then_some(record.serial);
    (record.owner, record.serial) = (Some(writer.term), writer.wal.serials.lock().issue());
    record.enter(incarnation);
    record.wakes += 1;
    record.epoch = record.epoch.max(writer.wal.epochs.lock().last(&record.name));
    let written = swap(&writer.backend, Purpose::InTurn, record, when).await;
    let mut serials = writer.wal.serials.lock();
    match written {
        Written::Won(version) => {
            own_earlier.inspect(|&serial| serials.retire(serial));
            serials.count_wake();
            return Some(version);
        }
        Written::Lost(Some(found)) if DatabaseRecord::decode(&found.bytes).is_ok() => {
            serials.retire(record.serial);
        }
        // Only another record in its place shows that no copy of ours is there.
        Written::Lost(_) => {}
    }
    None
}

/// The swap that begins a new epoch.
async fn swap(
    backend: &Backend,
    why: Purpose<'_>,
    record: &mut DatabaseRecord,
    when: Condition,
) -> Written {
    ownership::begin_epoch(record);
    backend.store.write(why, &keys::database(&record.name), record.encode(), when).await
}
