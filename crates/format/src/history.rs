//! What a record keeps of its database's earlier states, from format 4 on.
//!
//! History is a row of *spans*. A span is a *base*, which is the layers and the inline pages that the
//! record once had, and the commits that followed, in *runs*. Only the last span is *open*, and takes commits.
//!
//! All of it begins in the record, so a commit joins the history with no I/O. When the record grows
//! too large, [`History::flush`] moves runs and closed spans to sections of an object. A small run of a
//! database that is about to sleep goes to an [archive](History::archive) instead, beside those of others.
//!
//! If damage has taken commits, and an import has then replaced the database, a [gap](Span::is_gap) lies
//! between the last state that is left and the import.
//!
//! Invariants:
//! - Unless the history is empty, it has an open span, which ends at the record's own transaction.
//! - The spans that name an object are consecutive. If the record's layers name it too, they
//!   include the open span. So a checkpoint reads no closed span to drop a layer, and expiry
//!   reads only one beyond those that it drops.
//! - A group lies in an object that a span later than all of its own names, so it needs no name itself.
//! - A span ends no later than the `until` of any archive in which it has a run.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::envelope::parse;
use crate::summary::Quiet;
use crate::{
    ArchiveId, ArchivedRun, Damage, DatabaseRecord, LayerId, LayerRef, Moment, NewArchive,
    NewObject, NewSection, ObjectRef, PackedCommit, PackedPage, PageNo, Secret, SectionRef, Stamp,
    Timestamp, TxId,
};

/// A group lists this many spans, or groups of the level below. The record has at most twice as many of a level.
const GROUP_ENTRIES: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// The time of the record's transaction. It is kept even if nothing else is.
    pub written_at: Timestamp,
    /// As far after `written_at` as the store's date on the record is known to be after the transaction.
    /// It lets a listing tell a visit from a write.
    pub quiet_until: Timestamp,
    #[serde(skip)]
    pub written_by: WrittenBy,
    /// While this is in the future, a note will bring a visitor to expire the history.
    pub visit_due: Timestamp,
    /// Oldest first.
    pub closed: Vec<Closed>,
    pub open: Option<Span>,
    /// The transactions after this moment and up to that one changed no page. Whoever made a state hears of
    /// no such transaction, so it must not count as that state's end.
    pub unchanged: Option<(Moment, TxId)>,
}

/// The transaction of a record as it was read, and the latest time that the store's date allows for it. Unlike a
/// stamp, that is never too early. It is no part of the record, so it never makes two of them differ.
#[derive(Clone, Copy, Debug, Default, Eq)]
pub struct WrittenBy(pub Option<Moment>);

impl PartialEq for WrittenBy {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    /// Of its base.
    pub first: Moment,
    /// Since when its base has been the database's state. See [`History::unchanged`].
    pub same_since: Moment,
    pub last: TxId,
    #[serde(deserialize_with = "crate::page::page_count")]
    pub page_count: u32,
    pub layers: Vec<LayerRef>,
    /// Oldest first.
    pub runs: Vec<StoredRun>,
    /// The last run, until it is flushed.
    pub tail: Run,
    /// Of all its commits, before compression.
    pub commit_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// In a span's first run, the inline pages of its base.
    pub pages: Vec<(PageNo, PackedPage)>,
    /// They are consecutive, and each has a stamp.
    pub commits: Vec<PackedCommit>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StoredRun {
    /// In one of its database's objects.
    Own(RunRef),
    Archived(ArchivedRun),
}

/// A run is the first piece of its section.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunRef {
    pub section: SectionRef,
    pub bytes: u64,
}

/// A closed span, or a group of consecutive ones.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Closed {
    pub first: Moment,
    /// When the span after its first began. No later state is in that first span.
    pub first_ended: Timestamp,
    pub place: Place,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Place {
    Inline(Box<Span>),
    /// The span's last run. The rest of the span is the piece after that.
    Behind(RunRef),
    /// A group of spans has level 1, and a group of those level 2.
    Group {
        level: u8,
        section: SectionRef,
    },
}

/// What a [`Closed`] stands for.
pub enum Manifest {
    Span(Box<Span>),
    Group(Vec<Closed>),
}

impl Run {
    pub fn decode(plain: &[u8]) -> Result<Self, Damage> {
        parse(plain)
    }

    pub fn is_empty(&self) -> bool {
        self.pages.is_empty() && self.commits.is_empty()
    }

    pub fn stored_bytes(&self) -> usize {
        let pages = self.pages.iter().map(|(_, page)| page.stored_bytes());
        pages.chain(self.commits.iter().map(PackedCommit::stored_bytes)).sum()
    }
}

impl StoredRun {
    fn object(&self) -> Option<ObjectRef> {
        if let Self::Own(run) = self { Some(run.section.object) } else { None }
    }

    fn archive(&self) -> Option<ArchiveId> {
        if let Self::Archived(run) = self { Some(run.archive) } else { None }
    }

    pub fn secret(&self) -> &Secret {
        match self {
            Self::Own(run) => &run.section.secret,
            Self::Archived(run) => &run.secret,
        }
    }
}

impl Span {
    /// One with no commits, whose base is all that `record` holds, as written at this time.
    pub fn new(record: &DatabaseRecord, at: Timestamp) -> Self {
        let first = Moment { txid: record.txid, at };
        Self {
            first,
            same_since: first,
            last: record.txid,
            page_count: record.page_count,
            layers: record.layers.clone(),
            runs: Vec::new(),
            tail: Run { pages: record.pages.clone(), commits: Vec::new() },
            commit_bytes: 0,
        }
    }

    /// Whether it stands for transactions that damage has taken, up to the next span. It has no state, and
    /// says so by ending before it begins. Every release that reads history refuses such a span.
    pub fn is_gap(&self) -> bool {
        self.last.next() == self.first.txid
    }

    fn push(&mut self, commit: PackedCommit) {
        self.commit_bytes = self.commit_bytes.saturating_add(commit.plain_bytes() as u64);
        self.last = self.last.next();
        self.tail.commits.push(commit);
    }

    pub fn objects(&self) -> impl Iterator<Item = ObjectRef> {
        let runs = self.runs.iter().filter_map(StoredRun::object);
        self.layers.iter().map(LayerRef::object).chain(runs)
    }

    pub fn archives(&self) -> impl Iterator<Item = ArchiveId> {
        self.runs.iter().filter_map(StoredRun::archive)
    }

    pub fn can_last_until(&self, end: Timestamp) -> bool {
        self.archives().all(|archive| end <= archive.until)
            || roost_breaks::broken!(ASpanOutlastsItsArchive)
    }

    /// Whether every one of its states needs an archive, and no other run.
    fn is_all_archived(&self) -> bool {
        self.tail.is_empty() && !self.runs.is_empty() && self.archives().count() == self.runs.len()
    }

    pub fn names(&self, id: LayerId) -> bool {
        self.objects().any(|object| object.id == id)
    }
}

impl Closed {
    fn level(&self) -> u8 {
        if let Place::Group { level, .. } = self.place { level } else { 0 }
    }

    /// The section that ends with its manifest, and where in that the manifest begins.
    pub fn piece(&self) -> Option<(&SectionRef, u64)> {
        match &self.place {
            Place::Inline(_) => None,
            Place::Behind(run) => Some((&run.section, run.bytes)),
            Place::Group { section, .. } => Some((section, 0)),
        }
    }

    /// `plain` is its [piece](Self::piece), if it has one.
    pub fn manifest(&self, plain: &[u8]) -> Result<Manifest, Damage> {
        match &self.place {
            Place::Inline(span) => Ok(Manifest::Span(span.clone())),
            Place::Behind(run) => {
                let mut span: Box<Span> = parse(plain)?;
                span.runs.push(StoredRun::Own(*run));
                Ok(Manifest::Span(span))
            }
            Place::Group { level, .. } => {
                let entries: Vec<Self> = parse(plain)?;
                let descends = !entries.is_empty() && entries.iter().all(|it| it.level() < *level);
                descends.then_some(Manifest::Group(entries)).ok_or(Damage::Malformed)
            }
        }
    }
}

impl History {
    pub(crate) fn quiet(&self) -> Quiet {
        Quiet::within(self.proven_quiet())
    }

    pub(crate) fn proven_quiet(&self) -> Duration {
        self.quiet_until.since(self.written_at_or(self.quiet_until))
    }

    /// `None` if it is empty.
    pub fn oldest(&self) -> Option<Moment> {
        self.closed.first().map(|it| it.first).or(self.open.as_ref().map(|span| span.first))
    }

    /// The first moment that is known to have had the same state as the record's own, `newest`.
    pub fn same_since(&self, newest: Moment) -> Moment {
        self.unchanged.filter(|&(_, until)| until == newest.txid).map_or(newest, |(since, _)| since)
    }

    /// Ends the open span, if there is one, and goes on with `next`.
    pub fn begin(&mut self, mut next: Span) {
        next.same_since = self.same_since(next.first);
        let first_ended = next.first.at;
        let close = |span: Span| Closed {
            first: span.first,
            first_ended,
            place: Place::Inline(Box::new(span)),
        };
        self.closed.extend(self.open.replace(next).map(close));
    }

    /// Ends the open span with `next`, the state after a replacement. If transactions between the two
    /// are lost, so are their times, and a [gap](Span::is_gap) covers all the time since the last that is left.
    pub fn replace_with(&mut self, next: Span) {
        if let Some(open) = self.open.as_ref().filter(|it| it.last.next() < next.first.txid) {
            let at = open.first.at.max(self.written_at + Timestamp::TICK);
            let (first, last) = (Moment { txid: open.last.next(), at }, open.last);
            let (layers, tail) = Default::default();
            self.begin(Span { first, last, page_count: 0, layers, tail, ..next.clone() });
            // Its last state may have been the latest until now, so its retention begins now.
            self.closed.last_mut().expect("one was open").first_ended = next.first.at;
        }
        self.begin(next);
    }

    /// The open span, which begins at `record` if there is none. `latest` stands in for the time of the
    /// record's transaction, if that is not known.
    pub fn open_at(&mut self, record: &DatabaseRecord, latest: Timestamp) -> &mut Span {
        // Only a record that was forged or mended by hand has such a gap.
        if self.open.as_ref().is_some_and(|open| open.last != record.txid) {
            self.clear();
        }
        if self.open.is_none() {
            self.begin(Span::new(record, self.written_at_or(latest)));
        }
        self.open.as_mut().expect("it has begun")
    }

    /// Begins a span at `record`, if the open one could not last until `end` because of an archive.
    pub fn make_last_until(&mut self, record: &DatabaseRecord, end: Timestamp) {
        if self.open.as_ref().is_some_and(|it| it.last == record.txid && !it.can_last_until(end)) {
            self.begin(Span::new(record, self.written_at));
        }
    }

    pub fn written_at_or(&self, stand_in: Timestamp) -> Timestamp {
        if self.written_at == Timestamp::UNKNOWN { stand_in } else { self.written_at }
    }

    /// Adds the commits that follow `record`. A history has no gaps, so if one is not to be kept, none is.
    pub fn extend(&mut self, record: &DatabaseRecord, commits: Vec<(Stamp, PackedCommit)>) {
        let (Some(&(first, _)), Some(&(last, _))) = (commits.first(), commits.last()) else {
            return;
        };
        if commits.iter().all(|(stamp, _)| stamp.is_kept) {
            self.make_last_until(record, last.at);
            self.open_at(record, first.before());
            self.append(commits);
        } else {
            self.clear();
            self.written_at = last.at;
        }
    }

    /// Adds the commits that follow the open span to that span, which must be able to last until their time.
    pub fn append(&mut self, commits: Vec<(Stamp, PackedCommit)>) {
        let (Some(&(first, _)), Some(&(last, _))) = (commits.first(), commits.last()) else {
            return;
        };
        let mut open = self.open.take().expect("a span is open");
        let base = Moment { txid: open.last, at: self.written_at_or(first.before()) };
        let after = |count: usize| TxId(base.txid.0 + count as u64);
        let changed = match commits.iter().rposition(|(_, commit)| !commit.changes_nothing()) {
            Some(rank) => Moment { txid: after(rank + 1), at: commits[rank].0.at },
            None => self.same_since(base),
        };
        self.unchanged =
            Some((changed, after(commits.len()))).filter(|(since, until)| since.txid < *until);
        commits.into_iter().for_each(|(_, commit)| open.push(commit.without_a_large_reply()));
        (self.open, self.written_at) = (Some(open), last.at);
    }

    /// Drops every span. Returns whether they may have named objects.
    pub fn clear(&mut self) -> bool {
        let has_objects = self.may_name_objects();
        (self.closed, self.open) = (Vec::new(), None);
        has_objects
    }

    pub fn may_name_objects(&self) -> bool {
        self.closed.iter().any(|it| it.piece().is_some())
            || self.inline_spans().any(|span| span.objects().next().is_some())
    }

    /// Whether a span that is in the record names the object. One that has been flushed may too.
    pub fn names(&self, id: LayerId) -> bool {
        self.inline_spans().any(|span| span.names(id))
    }

    /// About what a [flush](Self::flush) would take out of the record.
    pub fn inline_bytes(&self) -> usize {
        let closed = self.closed.iter().filter_map(|it| match &it.place {
            Place::Inline(span) => Some((1 + span.objects().count()) * size_of::<LayerRef>()),
            _ => None,
        });
        closed.chain(self.inline_spans().map(|span| span.tail.stored_bytes())).sum()
    }

    pub fn inline_spans(&self) -> impl Iterator<Item = &Span> {
        let closed = self.closed.iter().filter_map(|it| match &it.place {
            Place::Inline(span) => Some(&**span),
            _ => None,
        });
        closed.chain(&self.open)
    }

    /// Moves to `archive` the runs in the record whose spans end no sooner than `earliest_end`. The archive
    /// must be in the bucket before this history is.
    pub fn archive(
        &mut self,
        archive: &mut NewArchive,
        earliest_end: Timestamp,
        mut secret: impl FnMut() -> Secret,
    ) {
        let closed = self.closed.iter_mut().filter_map(|it| match &mut it.place {
            Place::Inline(span) => Some((&mut **span, it.first_ended)),
            _ => None,
        });
        for (span, end) in closed.chain(self.open.as_mut().map(|open| (open, self.written_at))) {
            // Even an empty run, or the span's base could be read for ever.
            let has_a_run = !span.tail.is_empty() || span.runs.is_empty();
            if has_a_run && (earliest_end..=archive.id.until).contains(&end) {
                let run = archive.push(secret(), &std::mem::take(&mut span.tail));
                span.runs.push(StoredRun::Archived(run));
            }
        }
    }

    pub fn is_all_archived(&self) -> bool {
        self.closed.iter().all(|it| it.piece().is_none())
            && self.inline_spans().all(Span::is_all_archived)
    }

    /// For a reader: leaves out the spans that have ended by `time`. Returns whether there were any.
    /// It must not be stored afterwards, since their objects would be forgotten.
    pub fn skip_until(&mut self, time: Timestamp) -> bool {
        let oldest = self.oldest();
        self.closed.drain(..self.closed_until(time));
        self.open.take_if(|_| self.written_at <= time);
        self.oldest() != oldest
    }

    /// What [`Self::oldest`] is once the archives that `have_expired` are gone.
    pub fn oldest_without(&self, have_expired: impl Fn(&ArchiveId) -> bool) -> Option<Moment> {
        let archives = self.inline_spans().flat_map(Span::archives);
        let Some(time) = archives.filter(have_expired).map(|it| it.until).max() else {
            return self.oldest();
        };
        let open = self.open.as_ref().filter(|_| self.written_at > time);
        self.closed.get(self.closed_until(time)).map(|it| it.first).or(open.map(|it| it.first))
    }

    /// How many entries have wholly ended by `time`.
    fn closed_until(&self, time: Timestamp) -> usize {
        let firsts =
            self.closed.iter().map(|it| it.first).chain(self.open.iter().map(|it| it.first));
        firsts.skip(1).take_while(|next| next.at <= time).count()
    }

    /// Moves all that it can to sections, and has `assemble` make an object of those. That must be in
    /// the bucket before this history is.
    pub fn flush(
        &mut self,
        mut secret: impl FnMut() -> Secret,
        assemble: impl FnOnce(Vec<NewSection>) -> (NewObject, Vec<SectionRef>),
    ) -> NewObject {
        let (mut sections, mut run_bytes) = (Vec::new(), Vec::new());
        let grouped = self.next_group();
        let Some(open) = &mut self.open else { return assemble(sections).0 };
        let mut add = |run: Run, rest: Option<&Span>| {
            let section: &mut NewSection = sections.push_mut(NewSection::new(secret()));
            run_bytes.push(section.push_encoded(&run).end);
            rest.map(|span| section.push(&encoded(span)));
        };
        // Even if it is empty, so that the spans that name this object reach to the open one.
        add(std::mem::take(&mut open.tail), None);
        for closed in &mut self.closed {
            if let Place::Inline(span) = &mut closed.place {
                add(std::mem::take(&mut span.tail), Some(span));
            }
        }
        if let Some(start) = grouped {
            let entries = encoded(&self.closed[start..][..GROUP_ENTRIES]);
            sections.push_mut(NewSection::new(secret())).push(&entries);
        }

        let (object, sections) = assemble(sections);
        let mut runs =
            sections.iter().zip(run_bytes).map(|(&section, bytes)| RunRef { section, bytes });
        open.runs.extend(runs.next().map(StoredRun::Own));
        let inline = self.closed.iter_mut().filter(|it| it.piece().is_none());
        inline.zip(runs).for_each(|(closed, run)| closed.place = Place::Behind(run));
        if let Some((start, &section)) = grouped.zip(sections.last()) {
            self.closed.drain(start + 1..start + GROUP_ENTRIES);
            let level = self.closed[start].level().saturating_add(1);
            self.closed[start].place = Place::Group { level, section };
        }
        object
    }

    /// Where the oldest row of stored entries begins that would make a group. The entries of a group
    /// that has begun to expire are too few for that, so none is written again and again.
    fn next_group(&self) -> Option<usize> {
        self.closed.windows(GROUP_ENTRIES).position(|row| {
            row.iter().all(|it| it.piece().is_some() && it.level() == row[0].level())
        })
    }
}

fn encoded(value: &(impl Serialize + ?Sized)) -> Vec<u8> {
    postcard::to_stdvec(value).expect("writing to memory cannot fail")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Epoch, PART_BYTES};

    #[test]
    fn the_record_stays_small_however_many_spans_there_are_and_each_is_found() {
        const SPANS: u64 = 5000;
        let (mut history, mut objects) = (History::default(), Vec::new());
        let mut record = DatabaseRecord::unused("a".parse().unwrap());
        for txid in 0..=SPANS {
            record.txid = TxId(txid);
            history.begin(Span::new(&record, Timestamp(txid)));
            // Some flushes find several spans.
            if txid % 7 < 3 {
                let id = LayerId { epoch: Epoch(1), number: objects.len() as u64 };
                let assemble = |sections| NewObject::of(id, sections, PART_BYTES);
                objects.push(history.flush(|| Secret([txid as u8; 32]), assemble).bytes);
                assert_eq!(history.inline_bytes(), 0);
            }
            assert!(encoded(&history).len() < 4 << 10, "{} entries", history.closed.len());
        }
        let (mut unread, mut next) = (history.closed, SPANS);
        while let Some(closed) = unread.pop() {
            let plain = closed.piece().map(|(section, start)| {
                let (object, place) =
                    (section.object.id.number, section.place(start..section.bytes));
                let stored = &objects[object as usize][place.start as usize..place.end as usize];
                section.decrypt(start, stored).unwrap()
            });
            match closed.manifest(&plain.unwrap_or_default()).unwrap() {
                Manifest::Group(entries) => unread.extend(entries),
                Manifest::Span(span) => {
                    assert_eq!((span.first.txid.0 + 1, closed.first_ended.0), (next, next));
                    next -= 1;
                }
            }
        }
        assert_eq!(next, 0);
    }
}
