//! An owner's part in keeping [history](roost_format::History): stamping commits, and adding them to the record.
//!
//! A commit is in the history of exactly those records that hold its pages, since one swap adds both. If
//! its owner dies first, whoever replays the log adds it, by the stamp that it has there.

use roost_breaks::broken;
use roost_format::{
    DatabaseRecord, History, LayerId, Moment, NewLayer, NewObject, PackedCommit, Span, Stamp,
    Timestamp, TxId,
};

use super::backend::Backend;
use crate::request::Extent;

/// A record that has more history than this writes an object for it, even if it needs no layer.
pub(super) const MAX_INLINE_HISTORY_BYTES: usize = 256 << 10;

/// The commits since the last checkpoint, of a database that has a life.
#[derive(Clone, Default)]
pub(super) struct Unsaved {
    newest: Option<Moment>,
    /// None, if the node keeps no history.
    kept: Vec<(Stamp, PackedCommit)>,
    pub bytes: usize,
}

impl Unsaved {
    /// For the transaction after these, which follow `base`. Stamps only rise, so a time names one state.
    pub fn next_stamp(&self, backend: &Backend, base: &History) -> Stamp {
        let last = self.newest.map_or(base.written_at, |newest| newest.at);
        let at = backend.clock.now().max(last + Timestamp::TICK);
        Stamp { at, is_kept: !backend.config.retain.keeps_nothing() }
    }

    pub fn push(&mut self, txid: TxId, stamp: Stamp, commit: &PackedCommit) {
        self.newest = Some(Moment { txid, at: stamp.at });
        if stamp.is_kept {
            self.bytes += memory_bytes(commit);
            self.kept.push((stamp, commit.detached()));
        }
    }

    /// A checkpoint has saved the first `count`.
    pub fn forget(&mut self, count: u64) {
        self.kept = self.kept.split_off(self.kept.len().min(count as usize));
        self.bytes = self.kept.iter().map(|(_, commit)| memory_bytes(commit)).sum();
    }

    /// The states that can be restored, once these commits on top of `base` are durable.
    pub fn extent(&self, base: &DatabaseRecord, now: Timestamp) -> Extent {
        let saved = Extent::of(base, self.kept.first().map_or(now, |(stamp, _)| stamp.before()));
        match self.newest.filter(|newest| newest.txid > base.txid) {
            Some(newest) if self.kept.is_empty() => Extent { oldest: newest, newest },
            Some(newest) => Extent { newest, ..saved },
            None => saved,
        }
    }

    /// The history of `base` with these commits added. True if objects may have been dropped from it unread.
    pub fn added_to(self, backend: &Backend, base: &DatabaseRecord) -> (History, bool) {
        let (retain, mut history) = (backend.config.retain, base.history().clone());
        let newest = self.newest.map_or(history.written_at, |newest| newest.at);
        let has_dropped = retain.keeps_nothing() && history.clear();
        if history.open.as_ref().is_some_and(|open| retain.closes(open, base.page_count, newest))
            && !self.kept.is_empty()
        {
            history.begin(Span::new(base, history.written_at));
        }
        history.extend(base, self.kept);
        history.written_at = newest;
        (history, has_dropped)
    }

    /// The history after `new` has taken the place of these commits on top of `base`. The state
    /// before it ends a span, so an import or a restore can be undone.
    pub fn replaced_by(
        self,
        backend: &Backend,
        base: &DatabaseRecord,
        new: &DatabaseRecord,
        keeps_past: bool,
    ) -> History {
        let Stamp { at, is_kept } = self.next_stamp(backend, base.history());
        let mut history = History::default();
        if keeps_past && is_kept && !broken!(AReplacementDropsTheHistory) {
            (history, _) = self.added_to(backend, base);
            if history.open.is_none() {
                history.open_at(base, at - Timestamp::TICK);
            }
            history.begin(Span::new(new, at));
        }
        History { written_at: at, ..history }
    }
}

fn memory_bytes(commit: &PackedCommit) -> usize {
    commit.stored_bytes() + size_of::<(Stamp, PackedCommit)>()
}

impl Backend {
    /// Whether the record has too much history in it to be swapped in as it is.
    pub(super) fn must_flush(&self, record: &DatabaseRecord) -> bool {
        let most = MAX_INLINE_HISTORY_BYTES.min(self.config.part_bytes as usize / 8);
        record.history().inline_bytes() > most
    }

    /// The object of `layer`, with the record's inline history moved behind it.
    pub(super) fn flush_behind(
        &self,
        record: &mut DatabaseRecord,
        layer: &mut NewLayer,
    ) -> NewObject {
        let Some(history) = record.history_mut().filter(|it| it.inline_bytes() > 0) else {
            return layer.object();
        };
        let assemble = |sections| NewObject::behind(layer, sections, self.config.part_bytes);
        history.flush(|| self.tasks.secret(), assemble)
    }

    /// An object with nothing but what was inline in `history`.
    pub(super) fn flush_alone(&self, history: &mut History, id: LayerId) -> NewObject {
        let assemble = |sections| NewObject::of(id, sections, self.config.part_bytes);
        history.flush(|| self.tasks.secret(), assemble)
    }
}
