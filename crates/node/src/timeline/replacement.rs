//! Replacing all of a database's contents, which is what a deletion, an import and a fork end with.
//!
//! It is one swap: a release that writes other pages in place of the database's own, as one more
//! transaction. So it is atomic, it ends the epoch and with it every open transaction, and no
//! commit from before it is ever replayed on top. Idempotency records are carried over, its own among them.

use std::borrow::Cow;

use roost_breaks::broken;
use roost_engine::Cut;
use roost_format::catalogue::Entry;
use roost_format::{DatabaseRecord, Format, IdempotencyBlock, IdempotencyRecord, LogRecord};
use tokio_util::sync::DropGuard;

use super::backend::Backend;
use super::deferred::defer_visits;
use super::gc::GcIntent;
use super::history::Unsaved;
use super::key_tables::{BLOCKS_PER_TURN, make_whole};
use super::marker;
use super::spill::Spill;
use super::state::{AtCut, Timeline};
use super::writer::{Contradicted, Writer};
use crate::cluster::admin::{AdminKind, Contents, Replacement};
use crate::cluster::indexing;
use crate::cluster::keepers::Receipt;
use crate::cluster::vouching::vouch;
use crate::replies::replacements;
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::Tasks;
use crate::storage::record::read_record_however_old;

/// What takes a database's place.
pub(crate) struct NewContents<'a> {
    contents: &'a Contents,
    /// The replacement's own.
    pub idempotency_record: IdempotencyRecord,
    /// Not of a name that stands for no database. That is refused, and so must erase nothing.
    is_deletion: bool,
    /// It is such a refused deletion.
    is_refused: bool,
    is_fork: bool,
    /// An import has passed an integrity check. A fork or a restore may bring a state from before one.
    has_checked_indexes: bool,
    /// Whether the name stood for a database until now.
    existed: bool,
    /// It is true until the contents have been searched.
    pub may_have_timers: bool,
}

impl Timeline {
    /// Begins the two writes for which a replacement must wait, since it is in no log and this node may die just after it.
    ///
    /// This epoch's entry in the catalogue shows that the record from before it is an older one. A note in the log has the
    /// sweep look at the record, end the epoch so that no swap can land later, and tell the index what it has found.
    pub fn prepare_replacement(&self, writer: &Writer) -> impl Future<Output = ()> + use<> {
        let (backend, gate) = (&writer.backend, self.gate.clone());
        let has_note =
            backend.cluster.config.format >= Format::V5 && !broken!(AReplacementLeavesNoNote);
        let mut note = self.note.lock();
        if has_note && note.is_none() {
            let needless = Receipt::default();
            *note = Some(needless.complete_on_drop());
            gate.keep_note_until(needless);
            let note = LogRecord::note(self.name().clone(), self.epoch);
            writer.wal.append(&self.account, note, gate.clone());
        }
        let record = &self.image().record;
        // The claim of an epoch from before the upgrade made no entry.
        let receipt = match record.format() < Format::V5 {
            true => vouch(&backend.cluster, &record.name, Entry::of(record)),
            false => self.gate.vouched.clone(),
        };
        receipt.hurry();
        async move {
            if has_note {
                gate.until_note_is_durable().await;
            }
            if !broken!(AReplacementOutrunsItsEntry) {
                receipt.until_complete().await;
            }
        }
    }

    /// Ends the epoch with `new` in the place of all commits up to the engine's last `cut`. The engine
    /// must be closed, and `gc_intent` is needed if the database has objects.
    ///
    /// Returns false if a later epoch has begun, and it is not known whether the swap landed first.
    pub async fn replace(
        &self,
        writer: &Writer,
        cut: impl FnOnce() -> Cut,
        new: &NewContents<'_>,
        gc_intent: Option<&GcIntent>,
    ) -> Result<bool, Contradicted> {
        let (cut, at_cut) = self.cut(&writer.backend, false, cut);
        let (life, AtCut { base, end_block, unsaved, .. }) = (at_cut.life(), at_cut);
        if !broken!(NoGateOnReplacements) {
            self.gate.pass(cut.txid).await;
        }
        let old = &base.image.record;
        // A fork's name was claimed a moment ago, so its marker need not be looked for again.
        if new.is_fork {
            self.marked.cancelled().await;
        }
        let mut last = DatabaseRecord {
            has_marker: old.has_marker || new.is_fork,
            revision: base.revision,
            txid: cut.txid,
            age: self.age(writer.tasks.now()),
            idempotency_records: self.idempotency_blocks(0..end_block),
            life,
            ..old.clone()
        };
        let why = Purpose::Client(&self.account);
        if !new.is_deletion
            && let Err(damaged) =
                make_whole(&writer.backend, why, &base.image, &mut last.idempotency_records).await
        {
            // A successor may have merged it away, unless this term is still unsealed after the read.
            writer.confirm_unsealed().await;
            writer
                .backend
                .store
                .report_damage(&damaged, "some keys are kept without their replies");
        }
        let (unused_offs, earlier_due_ms) = (last.life.unused_offs.clone(), last.due_ms());
        let mut record = new.record_after(writer, last).await;
        // They are about the database's clients, which outlast its contents.
        if !new.is_deletion {
            record.life.unused_offs = unused_offs;
        }
        new.carry_history(&writer.backend, unsaved, old, &mut record).await;
        writer.backend.return_loans(&mut record).await;
        // A spill may flush the span that has just been closed, and so hide which layers that names.
        let unspilled = record.clone();
        let spill = if new.is_deletion {
            Spill::write(writer, why, &mut record).await
        } else {
            Box::pin(Spill::write_with_key_table(writer, why, &mut record)).await
        };
        let why = if new.is_fork { Purpose::Hurried(&self.account) } else { why };
        // From here on the note must outlast the timeline, until the index has the outcome.
        self.note.lock().take().map(DropGuard::disarm);
        let has_won = writer.swap(why, &record, base.version).await?.is_some();
        let outcome = match has_won {
            true => Some(Cow::Borrowed(&record)),
            false => {
                let later = read_record_however_old(&writer.backend.store, why, self.name()).await;
                later
                    .ok()
                    .map(|it| Cow::Owned(it.0))
                    .filter(|it: &Cow<DatabaseRecord>| it.epoch > self.epoch)
            }
        };
        if let Some(outcome) = outcome {
            let cluster = &writer.backend.cluster;
            let indexed =
                indexing::enter_record(cluster, &outcome, earlier_due_ms, new.may_have_timers);
            self.gate.keep_note_until(indexed);
        }
        if has_won {
            spill.map(Spill::named);
            if let Some(gc_intent) = gc_intent {
                gc_intent.retire_dropped(&base.image.layers, &unspilled);
                let has_dropped =
                    record.history().open.is_none() && old.history().may_name_objects();
                if has_dropped && !broken!(ADeletionLeavesTheHistory) {
                    gc_intent.search_at(writer.tasks.now());
                }
            }
            if new.contents.accounts_for_an_upload() {
                self.pins().account_for_layers();
            }
        } else if let Some(gc_intent) = gc_intent {
            gc_intent.search_at(writer.tasks.now());
        }
        writer.wal.serials.lock().retire(old.serial);
        self.gate.mark_checkpointed(cut.txid);
        Ok(has_won)
    }
}

impl<'a> NewContents<'a> {
    pub fn new(replacement: &Replacement, contents: &'a Contents, existed: bool) -> Self {
        let idempotency_record = replacements::own_record(replacement, existed);
        let (is_deletion, is_fork) =
            (replacement.kind.is_deletion() && existed, replacement.kind == AdminKind::Fork);
        let has_checked_indexes = !matches!(replacement.kind, AdminKind::Fork | AdminKind::Restore);
        Self {
            contents,
            idempotency_record,
            is_deletion,
            is_refused: replacement.kind.is_deletion() && !existed,
            is_fork,
            has_checked_indexes,
            existed,
            may_have_timers: contents.page_count > 0,
        }
    }

    /// The release that puts these contents in the place of a database's `last` state.
    pub async fn record_after(&self, writer: &Writer, mut last: DatabaseRecord) -> DatabaseRecord {
        let Self { contents, idempotency_record: own, .. } = self;
        if !last.layers.is_empty() || self.is_deletion {
            writer.gc.note_replacement(&last.name);
        }
        if self.is_deletion {
            erase_replies(&writer.tasks, &mut last.idempotency_records).await;
            last.idempotency_records.retain(|_| !broken!(KeysDroppedAtADeletion));
        }
        let lost_keys = last.additions().and_then(|additions| additions.folded.lost_keys);
        // A name can have leases before it has a database.
        let kept = last.additions().filter(|_| self.is_refused).map(|it| it.folded.clone());
        writer.backend.renew_life(&mut last, &contents.layers, self.is_deletion);
        writer.backend.failing_timers.note(&last.name, &Default::default());
        if self.has_checked_indexes {
            last.note_indexes_checked();
        }
        let own = match last.additions_mut() {
            Some(additions) => {
                additions.folded.lost_keys = lost_keys;
                additions.folded.expect_timers(self.may_have_timers);
                if let Some(kept) = kept {
                    additions.folded = kept;
                }
                own.clone()
            }
            None => IdempotencyRecord { annex: None, ..own.clone() },
        };
        // The layers are about to go. A salvage carries over no more than their key tables have.
        last.idempotency_records.iter_mut().for_each(|block| block.replies_at = None);
        let notice = self.is_deletion.then(|| replacements::deletion_notice(last.txid.next()));
        let added = Vec::from_iter([own].into_iter().chain(notice));
        last.idempotency_records.push(IdempotencyBlock::pack(&added, last.age));
        marker::make_sure(&writer.backend, &mut last).await;
        if let Some(parent) = contents.lender() {
            last.life.forks.add_loan(parent.clone(), last.epoch);
        }
        DatabaseRecord {
            owner: None,
            revision: last.revision + 1,
            txid: last.txid.next(),
            replaced: last.txid.next(),
            is_void_if_empty: true,
            page_count: contents.page_count,
            layers: contents.layers.clone(),
            pages: contents.pages.clone(),
            borrowed: Vec::new(),
            ..last
        }
    }

    /// Gives the [new record](Self::record_after) its time, and the history of the `old` one and its `unsaved` commits.
    pub async fn carry_history(
        &self,
        backend: &Backend,
        unsaved: Unsaved,
        old: &DatabaseRecord,
        record: &mut DatabaseRecord,
    ) {
        let keeps_past = self.existed && !self.is_deletion && old.life_key().is_some();
        record.set_history(unsaved.replaced_by(backend, old, record, keeps_past));
        let times = backend.clock.both_times(record.history().written_at);
        record.additions_mut().into_iter().for_each(|it| it.folded.disputes.note(times));
        if let Some(due) = backend.plan_visit(record) {
            // A replacement is in no log, so this term's sweep would not know that a note was owed.
            defer_visits(backend, vec![record.name.clone()], due).await;
        }
    }
}

/// The keys stay, so that a repeat of a request from before the deletion applies nothing.
async fn erase_replies(tasks: &Tasks, blocks: &mut [IdempotencyBlock]) {
    for turn in blocks.chunks_mut(BLOCKS_PER_TURN) {
        turn.iter_mut().for_each(|block| block.erase_replies(replacements::outlasts_deletion));
        tasks.yield_now().await;
    }
}
