//! Reading a database's [history](roost_format::History). It needs a record and the bucket, and no node.
//!
//! Objects never change, and each piece proves itself, so a read gives the right state or none. A piece
//! that is missing is damage only if the record, read again afterwards, still has its span. An archive
//! that is missing is damage only if the fleet's cutoff, read afterwards, has not reached it.

use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{ready, try_join_all};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use roost_breaks::broken;
use roost_format::{
    ArchiveCutoff, ArchiveId, Changes, Closed, Damage, DatabaseName, DatabaseRecord, Disputes,
    DoubtedTimes, History, Manifest, Moment, Page, PageNo, Point, Run, RunRef, Span, StoredRun,
    Timestamp, TxId, keys,
};
use roost_protocol::retention::{MOST_STAMP_ERROR, entry_with};

use super::doubted_times;
use super::pages::Stretch;
use super::record::{COMMITS_PER_TURN, is_new_to, pack_pages, read_record};
use super::store::Store;
use crate::request::{Damaged, Extent, Failure};
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::Tasks;

const READS_AT_ONCE: usize = 8;
/// A client whose clock is ahead by this much may still ask for the state "now".
const CLOCK_TOLERANCE: Duration = Duration::from_secs(5);

/// Where the pages are kept that a span's commits have changed so far.
pub(crate) trait Replay: Send {
    fn reads_at_once(&self) -> usize {
        READS_AT_ONCE
    }

    /// Returns the database's count of pages, or `None` if the changes could not be applied.
    fn apply(&mut self, changes: Changes) -> impl Future<Output = Option<u32>> + Send;

    /// The changed pages, for the record of the state at `txid`.
    fn finish(self, tasks: &Tasks, txid: TxId) -> impl Future<Output = Stretch> + Send;
}

#[derive(Default)]
pub(crate) struct InMemory(pub BTreeMap<PageNo, Page>);

impl Replay for InMemory {
    async fn apply(&mut self, changes: Changes) -> Option<u32> {
        changes.apply(&mut self.0).ok()
    }

    async fn finish(self, tasks: &Tasks, _: TxId) -> Stretch {
        pack_pages(tasks, self.0.into_iter().collect()).await
    }
}

/// All that says which state a point names.
pub(crate) struct Past {
    pub history: History,
    pub disputes: Disputes,
    /// Times that are doubted, though the bucket may not say so yet.
    pub doubted: Option<DoubtedTimes>,
}

impl Past {
    pub fn of(record: &DatabaseRecord) -> Self {
        Self { history: record.history().clone(), disputes: record.disputes(), doubted: None }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct HistoryReader<'a> {
    pub store: &'a Store,
    pub why: Purpose<'a>,
    pub name: &'a DatabaseName,
}

impl<'a> HistoryReader<'a> {
    pub async fn manifest(self, closed: &Closed) -> Result<Manifest, Damaged> {
        let plain = match closed.piece() {
            Some((section, start)) => {
                self.store.read_piece(self.why, self.name, section, start..section.bytes).await?
            }
            None => Bytes::new(),
        };
        closed.manifest(&plain).map_err(|damage| self.malformed(damage))
    }

    /// The span that has the state at `point`. `None` if that is before the history.
    pub async fn span_with(self, history: &History, point: Point) -> Result<Option<Span>, Damaged> {
        if let Some(open) = history.open.as_ref().filter(|open| point.includes(open.first)) {
            return Ok(Some(open.clone()));
        }
        let mut entry = entry_with(&history.closed, point).cloned();
        while let Some(closed) = entry {
            entry = match self.manifest(&closed).await? {
                Manifest::Span(span) => return Ok(Some(*span)),
                Manifest::Group(entries) => entry_with(&entries, point).cloned(),
            };
        }
        Ok(None)
    }

    /// The same, or else the oldest span, if its base has not changed since `point`.
    async fn find(self, history: &History, point: Point) -> Result<Option<Span>, Damaged> {
        match history.oldest().filter(|&oldest| !point.includes(oldest)) {
            None => self.span_with(history, point).await,
            Some(oldest) => {
                let span = self.span_with(history, Point::TxId(oldest.txid)).await?;
                Ok(span.filter(|span| point.is_within(span.same_since, span.first.txid)))
            }
        }
    }

    /// `extent`, less the oldest spans that have no state left. Only a span's manifest shows that, and a
    /// record does not have every manifest. A span that is damaged is kept, to be reported when it is used.
    pub async fn narrow(
        self,
        extent: Extent,
        history: &History,
        have_expired: impl Fn(&ArchiveId) -> bool,
    ) -> Extent {
        let is_kept = |span: &Span| !span.is_gap() && !span.archives().any(|it| have_expired(&it));
        let mut unread = Vec::from_iter(history.closed.iter().rev().cloned());
        unread.retain(|closed| closed.first.txid >= extent.oldest.txid);
        let oldest = loop {
            let Some(closed) = unread.pop() else {
                let first = |open| if is_kept(open) { open.first } else { extent.newest };
                break history.open.as_ref().map_or(extent.oldest, first);
            };
            match self.manifest(&closed).await {
                Ok(Manifest::Group(entries)) => unread.extend(entries.into_iter().rev()),
                Ok(Manifest::Span(span)) if !is_kept(&span) => {}
                _ => break closed.first,
            }
        };
        // The history may have been read a moment after the extent was.
        match oldest.txid {
            txid if txid <= extent.oldest.txid => extent,
            txid if txid >= extent.newest.txid => Extent { oldest: extent.newest, ..extent },
            _ => Extent { oldest, ..extent },
        }
    }

    /// Every span, in no order.
    pub fn spans(self, history: &History) -> impl Stream<Item = Result<Span, Damaged>> + use<'a> {
        let next = move |mut unread: Vec<Closed>| async move {
            let batch = unread.split_off(unread.len().saturating_sub(READS_AT_ONCE));
            let mut spans = Vec::new();
            for manifest in try_join_all(batch.iter().map(|it| self.manifest(it))).await? {
                match manifest {
                    Manifest::Span(span) => spans.push(Ok(*span)),
                    Manifest::Group(entries) => unread.extend(entries),
                }
            }
            Ok((!batch.is_empty()).then_some((stream::iter(spans), unread)))
        };
        let closed = stream::try_unfold(history.closed.clone(), next).try_flatten();
        stream::iter(history.open.clone().map(Ok)).chain(closed)
    }

    /// The state at `point`, given a record with all that was committed up to `now`. It keeps that
    /// record's version. `replay_of` is told how many bytes a replay would take in memory.
    ///
    /// A time is refused if a wrong clock may have put some commit's stamp on the wrong side of it. A commit's
    /// own stamp, as `roost history` shows it, always names that commit.
    pub async fn state_at<M: Replay>(
        self,
        tasks: &Tasks,
        (latest, past): (DatabaseRecord, &Past),
        point: Point,
        now: Timestamp,
        replay_of: impl Fn(usize) -> Result<M, Failure> + Copy,
    ) -> Result<DatabaseRecord, Failure> {
        let by_stamps =
            |latest, point| self.by_stamps(tasks, (latest, &past.history), point, now, replay_of);
        let Point::At(at) = point else { return by_stamps(latest, point).await };
        let written_at = past.history.written_at_or(now);
        let txid_at = async |time: Timestamp| match by_stamps(
            latest.clone(),
            Point::At(time.min(written_at)),
        )
        .await
        {
            Ok(state) => Ok(Some(state.txid)),
            Err(Failure::BadRequest { code, .. }) if code == Failure::HISTORY_EXPIRED => Ok(None),
            Err(failure) => Err(failure),
        };
        let has_a_stamp = async |first: Timestamp, last: Timestamp| {
            let is_latest_within = (first..=last).contains(&written_at);
            Ok::<_, Failure>(
                is_latest_within
                    || first <= written_at
                        && txid_at(first - Timestamp::TICK).await? != txid_at(last).await?,
            )
        };
        let doubted = doubted_times::after(self.store, self.why, at).await;
        let doubted = doubted.into_iter().chain(past.doubted).filter(|it| it.contains(at));
        let doubted = doubted.reduce(DoubtedTimes::joined_with).map(|it| (it.from, it.to));
        let disputed = past.disputes.unsure_of(at).filter(|_| !broken!(ADisputedTimeIsAnswered));
        for (first, last) in Vec::from_iter(doubted.into_iter().chain(disputed)) {
            if has_a_stamp(first, last).await?
                && !has_a_stamp(at, at).await?
                && txid_at(at).await?.is_some()
            {
                return Err(self.unsure(at, first, last));
            }
        }
        by_stamps(latest, point).await
    }

    async fn by_stamps<M: Replay>(
        self,
        tasks: &Tasks,
        (latest, history): (DatabaseRecord, &History),
        mut point: Point,
        now: Timestamp,
        replay_of: impl Fn(usize) -> Result<M, Failure>,
    ) -> Result<DatabaseRecord, Failure> {
        // A commit from before format 4 has no stamp. All that is known is that it has been made by now.
        let newest = Extent::new(latest.txid, history, now).newest;
        let is_to_come = match point {
            Point::TxId(txid) => txid > newest.txid,
            Point::At(at) => at > now.max(newest.at) + CLOCK_TOLERANCE,
        };
        if is_to_come {
            return Err(Failure::in_the_future(self.name, point, newest.txid, now));
        }
        // Stamps only rise, so one from a clock that was fast has pushed all later ones ahead too.
        if matches!(point, Point::At(_)) && newest.at > now + MOST_STAMP_ERROR {
            return Err(self.stamped_ahead(newest, now));
        }
        let mut history = history.clone();
        loop {
            if point.includes(newest)
                || history.open.is_none()
                    && point.is_within(history.same_since(newest), newest.txid)
            {
                return Ok(latest);
            }
            let oldest = history.oldest().unwrap_or(newest);
            let damaged = match self.find(&history, point).await {
                Ok(None) => return Err(Failure::history_expired(self.name, point, oldest)),
                Ok(Some(span)) if span.is_gap() => return Err(self.lost(point, &span)),
                Ok(Some(span)) => {
                    if !point.includes(span.first) {
                        point = Point::TxId(span.first.txid);
                    }
                    // The runs, the pages that they change, and those packed again.
                    let replay = replay_of((span.commit_bytes as usize).saturating_mul(2))?;
                    let DatabaseRecord { epoch, revision, .. } = latest;
                    match self.state(tasks, span, point, replay).await {
                        Ok(state) => return Ok(DatabaseRecord { epoch, revision, ..state }),
                        Err(damaged) => damaged,
                    }
                }
                Err(damaged) => damaged,
            };
            let Some(archive) = self.expired_archive(&damaged).await else {
                return Err(self.explain(damaged, point, now).await);
            };
            // The base of a later span may be the same state.
            if !history.skip_until(archive.until) {
                return Err(Failure::history_expired(self.name, point, oldest));
            }
        }
    }

    /// The last archive that has expired, if any has.
    pub async fn cutoff(self) -> Option<ArchiveId> {
        let found = self.store.read(self.why, keys::ARCHIVE_CUTOFF).await;
        found.ok().flatten().map(|(ArchiveCutoff(last), _)| last)
    }

    /// The archive that could not be read, if that is because it has expired.
    pub async fn expired_archive(self, damaged: &Damaged) -> Option<ArchiveId> {
        let archive = keys::archive_of(&damaged.key)?;
        (archive <= self.cutoff().await?).then_some(archive)
    }

    /// Tells damage to the state at `point` from its expiry, or its database's deletion.
    pub async fn explain(self, damaged: Damaged, point: Point, now: Timestamp) -> Failure {
        let reread = read_record(self.store, self.why, self.name).await;
        match reread.map(|(record, _)| Extent::of(&record, now).oldest) {
            Ok(oldest) if !point.includes(oldest) && !broken!(ExpiryIsTakenForDamage) => {
                Failure::history_expired(self.name, point, oldest)
            }
            _ => damaged.into(),
        }
    }

    /// The state at `point`, which `span` includes, as a record that is never written.
    pub async fn state(
        self,
        tasks: &Tasks,
        span: Span,
        point: Point,
        mut replay: impl Replay,
    ) -> Result<DatabaseRecord, Damaged> {
        let Span {
            first: Moment { mut txid, .. }, last, mut page_count, layers, runs, tail, ..
        } = span;
        let reads = Vec::from_iter(runs.into_iter().map(|run| self.run(run)));
        let stored = stream::iter(reads).buffered(replay.reads_at_once());
        let mut runs = pin!(stored.chain(stream::once(ready(Ok(tail)))));
        let mut base = Vec::new();
        'replay: while let Some(Run { pages, commits }) = runs.try_next().await? {
            base.extend(pages);
            for packed in commits {
                let (commit, stamp) = packed.unpack().map_err(|damage| self.malformed(damage))?;
                let at = stamp.ok_or_else(|| self.malformed(Damage::Malformed))?.at;
                if !point.includes(Moment { txid: txid.next(), at }) && !broken!(AReplayOvershoots)
                {
                    break 'replay;
                }
                txid = txid.next();
                let applied = replay.apply(Changes::from_bytes(commit.changes)).await;
                page_count = applied.ok_or_else(|| self.malformed(Damage::Malformed))?;
                if txid.0.is_multiple_of(COMMITS_PER_TURN as u64) {
                    tasks.yield_now().await;
                }
            }
            // The next run may be damaged, and this state does not need it.
            if point == Point::TxId(txid) && !broken!(AReplayOvershoots) {
                break;
            }
        }
        if txid > last || matches!(point, Point::TxId(wanted) if txid < wanted) {
            return Err(self.malformed(Damage::Malformed));
        }
        let mut pages = replay.finish(tasks, txid).await;
        pages.append(&mut base);
        let mut is_new = is_new_to(page_count);
        pages.retain(|(number, _)| is_new(*number));
        let unused = DatabaseRecord::unused(self.name.clone());
        Ok(DatabaseRecord { txid, page_count, layers, pages, ..unused })
    }

    async fn run(self, run: StoredRun) -> Result<Run, Damaged> {
        match run {
            StoredRun::Own(RunRef { section, bytes }) => {
                let plain = self.store.read_piece(self.why, self.name, &section, 0..bytes).await?;
                Run::decode(&plain).map_err(|damage| self.malformed(damage))
            }
            StoredRun::Archived(run) => {
                let key = keys::archive(run.archive);
                self.store.read_range(self.why, &key, run.place(), |it| run.decode(it)).await
            }
        }
    }

    fn stamped_ahead(self, newest: Moment, now: Timestamp) -> Failure {
        let message = format!(
            "Transaction {} of {} is dated {}, and it is only {now}. A clock has been wrong, so no time \
             can name a state: use a txid. Nothing changed.",
            newest.txid, self.name, newest.at
        );
        Failure::bad_request("BAD_REQUEST", message)
    }

    fn unsure(self, at: Timestamp, first: Timestamp, last: Timestamp) -> Failure {
        let message = format!(
            "A clock may have been wrong for the commits of {} that are dated from {first} to {last}, so {at} \
             names no state: use another time, or a txid. Nothing changed.",
            self.name
        );
        Failure::bad_request("BAD_REQUEST", message)
    }

    fn lost(self, point: Point, gap: &Span) -> Failure {
        let message = format!(
            "The state of {} at {point} is not kept: damage took whatever was committed between \
             transaction {} and the import that followed, or this fleet is a copy from then. Nothing changed.",
            self.name, gap.last
        );
        Failure::BadRequest { code: Failure::HISTORY_EXPIRED.into(), message }
    }

    /// A piece that has been decrypted is as it was written, so the record that leads to it is blamed.
    fn malformed(self, damage: Damage) -> Damaged {
        Damaged { key: keys::database(self.name), damage }
    }
}
