//! An owner's part in keeping [history](roost_format::History): stamping commits, and adding them to the record.
//!
//! A commit is in the history of exactly those records that hold its pages, since one swap adds both. If
//! its owner dies first, whoever replays the log adds it, by the stamp that it has there.

use roost_breaks::broken;
use roost_format::{
    ArchiveId, DatabaseRecord, History, LayerId, LogRecord, Moment, NewArchive, NewLayer,
    NewObject, PackedCommit, Span, Stamp, Timestamp,
};

use super::backend::Backend;
use crate::request::Extent;

/// A record that has more history than this writes an object for it, even if it needs no layer.
pub(super) const MAX_INLINE_HISTORY_BYTES: usize = 256 << 10;

/// The commits since the last checkpoint, of a database that has a life.
#[derive(Clone, Default)]
pub(crate) struct Unsaved {
    newest: Option<Moment>,
    /// How many there are up to the last that was made under a retention of zero. A history has no gaps,
    /// so it begins again only after a checkpoint has saved those.
    unkept: u64,
    /// The ones after them. They share their bytes with the log's.
    kept: Vec<(Stamp, LogRecord)>,
    /// The latest archive that has landed, unless a commit has come too late for it.
    archived: Option<Box<Archived>>,
    /// An archive is on its way, or has been of no use. Another would write the same commits again.
    has_a_spare_archive: bool,
}

/// A timeline's history as it was put into an archive.
#[derive(Clone)]
pub(crate) struct Archived {
    /// Of the base that it builds on.
    revision: u64,
    /// How many of the commits since then it has.
    commits: usize,
    history: History,
}

impl Archived {
    fn can_last_until(&self, end: Timestamp) -> bool {
        self.history.open.as_ref().is_some_and(|open| open.can_last_until(end))
    }
}

impl Unsaved {
    /// For the transaction after these, which follow `base`. Stamps only rise, so a time names one state.
    pub fn next_stamp(&self, backend: &Backend, base: &History) -> Stamp {
        let last = self.newest.map_or(base.written_at, |newest| newest.at);
        let at = backend.clock.stamp_after(last);
        Stamp { at, is_kept: !backend.cluster.retain().keeps_nothing() }
    }

    pub fn push(&mut self, stamp: Stamp, commit: &LogRecord) {
        self.newest = Some(Moment { txid: commit.txid, at: stamp.at });
        self.has_a_spare_archive |=
            self.archived.take_if(|it| !it.can_last_until(stamp.at)).is_some();
        if stamp.is_kept {
            self.kept.push((stamp, commit.clone()));
        } else {
            self.unkept += std::mem::take(&mut self.kept).len() as u64 + 1;
            self.archived = None;
        }
    }

    /// Beyond what the log's records of the same commits take.
    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.kept[..])
    }

    /// A checkpoint has saved the first `count`.
    pub fn forget(&mut self, count: u64) {
        let unkept = self.unkept.min(count);
        self.unkept -= unkept;
        self.kept = self.kept.split_off(self.kept.len().min((count - unkept) as usize));
        (self.archived, self.has_a_spare_archive) = (None, false);
    }

    pub fn begin_archiving(&mut self) {
        self.has_a_spare_archive = true;
    }

    pub fn may_be_archived(&self) -> bool {
        !self.has_a_spare_archive && self.unkept == 0
    }

    pub fn archived_in(
        self,
        archive: &mut NewArchive,
        backend: &Backend,
        base: &DatabaseRecord,
    ) -> Archived {
        let commits = self.kept.len();
        let (mut history, _) = self.added_to(backend, base);
        let earliest_end = backend.cluster.retain().earliest_end_to_archive(backend.clock.now());
        history.archive(archive, earliest_end, || backend.tasks.secret());
        Archived { revision: base.revision, commits, history }
    }

    /// The archive has landed. It is of no use if there has been a checkpoint since.
    pub fn handle_archived(&mut self, archived: Archived, base: &DatabaseRecord) {
        let end = self.newest.map_or(Timestamp::UNKNOWN, |newest| newest.at);
        if archived.revision == base.revision && self.unkept == 0 && archived.can_last_until(end) {
            (self.archived, self.has_a_spare_archive) = (Some(Box::new(archived)), false);
        }
    }

    /// The states that can be restored, once these commits on top of `base` are durable.
    pub fn extent(&self, backend: &Backend, base: &DatabaseRecord) -> Extent {
        let stand_in = self.kept.first().map(|(stamp, _)| stamp.before());
        let saved = backend.extent_of(base, stand_in);
        match self.newest.filter(|newest| newest.txid > base.txid) {
            Some(newest) if self.unkept > 0 || self.kept.is_empty() => {
                Extent { oldest: newest, newest }
            }
            Some(newest) => Extent { newest, ..saved },
            None => saved,
        }
    }

    /// The history of `base` with these commits added. True if objects may have been dropped from it unread.
    pub fn added_to(self, backend: &Backend, base: &DatabaseRecord) -> (History, bool) {
        let Some(archived) = &self.archived else {
            return self.extending(backend, base, base.history().clone());
        };
        let mut history = archived.history.clone();
        if !broken!(AStaleArchiveIsUsed) {
            history.append(decrypted(&self.kept[archived.commits..], base));
        }
        (history, false)
    }

    fn extending(
        self,
        backend: &Backend,
        base: &DatabaseRecord,
        mut history: History,
    ) -> (History, bool) {
        let retain = backend.cluster.retain();
        let newest = self.newest.map_or(history.written_at, |newest| newest.at);
        let has_dropped = (self.unkept > 0 || retain.keeps_nothing()) && history.clear();
        let kept = if self.unkept > 0 { &[] } else { &self.kept[..] };
        if history.open.as_ref().is_some_and(|open| retain.closes(open, base.page_count, newest))
            && !kept.is_empty()
        {
            history.begin(Span::new(base, history.written_at));
        }
        history.extend(base, decrypted(kept, base));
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
        if keeps_past && is_kept && self.unkept == 0 && !broken!(AReplacementDropsTheHistory) {
            history = base.history().clone();
            history.make_last_until(base, at);
            (history, _) = self.extending(backend, base, history);
            if history.open.is_none() {
                history.open_at(base, at - Timestamp::TICK);
            }
            history.replace_with(Span::new(new, at));
        }
        History { written_at: at, quiet_until: Timestamp::UNKNOWN, ..history }
    }
}

fn decrypted(commits: &[(Stamp, LogRecord)], base: &DatabaseRecord) -> Vec<(Stamp, PackedCommit)> {
    let decrypt =
        |commit: &LogRecord| commit.packed_under(base.life_key()).expect("an epoch has one life");
    commits.iter().map(|(stamp, commit)| (*stamp, decrypt(commit))).collect()
}

impl Backend {
    /// The states that can be restored. `stand_in` is for the time of a transaction that has no stamp.
    pub fn extent_of(&self, record: &DatabaseRecord, stand_in: Option<Timestamp>) -> Extent {
        let extent = Extent::of(record, stand_in.unwrap_or_else(|| self.clock.now()));
        extent.without(record.history(), self.expired_archives())
    }

    /// Tells whether an archive has expired by now.
    pub fn expired_archives(&self) -> impl Fn(&ArchiveId) -> bool {
        let now = self.clock.now();
        move |archive| self.cluster.has_expired(archive, now)
    }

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
        let history = &mut record.life.history;
        if history.inline_bytes() == 0 || history.is_all_archived() {
            return layer.object();
        }
        let assemble = |sections| NewObject::behind(layer, sections, self.config.part_bytes);
        history.flush(|| self.tasks.secret(), assemble)
    }

    /// An object with nothing but what was inline in `history`.
    pub(super) fn flush_alone(&self, history: &mut History, id: LayerId) -> NewObject {
        let assemble = |sections| NewObject::of(id, sections, self.config.part_bytes);
        history.flush(|| self.tasks.secret(), assemble)
    }
}
