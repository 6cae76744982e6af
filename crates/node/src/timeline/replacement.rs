//! Replacing all of a database's contents, which is what a deletion, an import and a fork end with.
//!
//! It is one swap: a release that writes other pages in place of the database's own, as one more
//! transaction. So it is atomic, it ends the epoch and with it every open transaction, and no
//! commit from before it is ever replayed on top. Idempotency records are carried over, its own among them.

use roost_breaks::broken;
use roost_engine::Cut;
use roost_format::{DatabaseRecord, IdempotencyBlock, IdempotencyRecord};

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
use crate::replies::replacements;
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::Tasks;

/// What takes a database's place.
pub(crate) struct NewContents<'a> {
    contents: &'a Contents,
    /// The replacement's own.
    pub idempotency_record: IdempotencyRecord,
    /// Not of a name that stands for no database. That is refused, and so must erase nothing.
    is_deletion: bool,
    is_fork: bool,
    /// Whether the name stood for a database until now.
    existed: bool,
}

impl Timeline {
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
        let (cut, AtCut { base, end_block, unsaved, .. }) = self.cut(cut);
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
        let mut record = new.record_after(writer, last).await;
        // They are about the database's clients, which outlast its contents.
        if let Some(life) = record.life.as_mut().filter(|_| !new.is_deletion) {
            life.unused_offs = self.unused_offs();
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
        let has_won = writer.swap(why, &record, base.version).await?.is_some();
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
        Self { contents, idempotency_record, is_deletion, is_fork, existed }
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
        writer.backend.renew_life(&mut last, &contents.layers, self.is_deletion);
        // The layers are about to go. A salvage carries over no more than their key tables have.
        last.idempotency_records.iter_mut().for_each(|block| block.replies_at = None);
        last.idempotency_records.push(IdempotencyBlock::pack(std::slice::from_ref(own), last.age));
        marker::make_sure(&writer.backend, &mut last).await;
        if let (Some(life), Some(parent)) = (&mut last.life, contents.lender()) {
            life.forks.add_loan(parent.clone(), last.epoch);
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
        let keeps_past = self.existed && !self.is_deletion && old.life.is_some();
        record.set_history(unsaved.replaced_by(backend, old, record, keeps_past));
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
