//! The file that one connection sees.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Either, select};
use roost_breaks::broken;
use roost_format::{Changes, PAGE_BYTES, Page, PageNo, TxId};
use roost_protocol::leases::{LeaseState, LeaseTable, Told};
use roost_protocol::read_lease::Needed;

use super::habits::{Habits, Opening};
use super::header::{self, ChangeCounter, SchemaCookie};
use super::history::{Footprint, History, Undo, Version};
use super::overlay::Overlay;
use super::queue::Waiter;
use super::shared::Shared;
use super::turn::Turn;
use crate::error::{BadRequest, ExecuteError};
use crate::fiber;
use crate::outside::PageReader;

/// A longer wait for one page is the bucket's fault, and not the request's.
const LONGEST_COUNTED_WAIT: Duration = Duration::from_secs(1);
/// A request that reads more pages than this from its base is taken for a scan.
const FEW_PAGES: u32 = 32;

/// Why SQLite may not do what it asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// The whole request has failed: see [`View::failure`].
    Failed,
    TurnNotGiven,
    /// Another writer has committed since the snapshot was taken.
    StaleSnapshot,
    TransactionTooLarge,
    OutOfMemory,
    ReadOnly,
}

/// Three layers: what SQLite's open transaction has written, over what this request has committed,
/// over a snapshot.
pub struct View {
    shared: Arc<Shared>,
    uncommitted: Option<Overlay>,
    committed: Option<Overlay>,
    /// The most pages that those two have had in this request. They are charged to it, or its stream.
    pages_charged: usize,
    /// Held only while SQLite has its shared lock, so an idle connection keeps no old base alive.
    snapshot: Option<Version>,
    /// What this request takes its snapshots from, if not the newest version.
    earlier: Option<Version>,
    /// Of the snapshot's base, from the request's first page that was not cached.
    reader: Option<Box<dyn PageReader>>,
    /// How many pages this request has read from a base.
    base_reads: u32,
    /// Taken with SQLite's reserved lock, and kept until the request's commits are published.
    turn: Option<Turn>,
    /// The turn is only [reserved](super::habits), and nothing rests on it.
    is_reserved: bool,
    /// Of the open transaction, for as long as that may get a reservation.
    opening: Option<Opening>,
    /// Who it is in the queue for the turn.
    pub waiter: Waiter,
    /// How long this request has waited for pages while it had the turn.
    pub page_waits: Duration,
    in_write_transaction: bool,
    /// The open transaction was begun as one that only reads.
    pub read_only: bool,
    /// No transaction may write, however it was begun.
    pub caller_is_read_only: bool,
    pub is_unclaimed: bool,
    /// See [`Request::allow_long_statements`](crate::Request::allow_long_statements).
    pub is_unhurried: bool,
    /// Something other than a DELETE has written since all changes were last published.
    pub may_have_added: bool,
    /// How many the request has taken.
    pub snapshots_taken: u64,
    /// An earlier request has taken the write lock for the open transaction, or tried to write in it.
    pub came_with_write: bool,
    /// For the request that took the open transaction's snapshot, unless its reads trusted a clock.
    pub witness: Option<Needed>,
    /// Its run could be given up and redone, and need not keep its stack to wait for the turn.
    pub may_step_aside: bool,
    /// It has been given up for that reason.
    pub stepped_aside: bool,
    /// It lets another writer have the turn while it waits for a page. Its run is then redone.
    pub may_give_way: bool,
    /// It has been given up for that reason.
    pub gave_way: bool,
    own_changes: ChangeCounter,
    seen: TxId,
    /// The newest transaction to have changed a page that its stream has read.
    relied_on: TxId,
    /// By this request, and by earlier ones of its transaction.
    leases_told: Option<Box<Told>>,
    failure: Option<ExecuteError>,
}

impl View {
    /// `seen` is the transaction that the schema in its connection comes from.
    pub fn new(shared: Arc<Shared>, seen: TxId) -> Self {
        Self {
            shared,
            uncommitted: None,
            committed: None,
            pages_charged: 0,
            snapshot: None,
            earlier: None,
            reader: None,
            base_reads: 0,
            turn: None,
            is_reserved: false,
            opening: None,
            waiter: Waiter::default(),
            page_waits: Duration::ZERO,
            in_write_transaction: false,
            read_only: false,
            caller_is_read_only: false,
            is_unclaimed: false,
            is_unhurried: false,
            may_have_added: false,
            snapshots_taken: 0,
            came_with_write: false,
            witness: None,
            may_step_aside: false,
            stepped_aside: false,
            may_give_way: false,
            gave_way: false,
            own_changes: ChangeCounter::default(),
            seen,
            relied_on: TxId::default(),
            leases_told: None,
            failure: None,
        }
    }

    pub fn shared(&self) -> &Shared {
        &self.shared
    }

    /// The newest transaction that anything in the connection, its schema included, came from.
    pub fn seen(&self) -> TxId {
        self.seen
    }

    /// From this transaction to the one [seen](Self::seen), all versions are alike in the pages that were read.
    ///
    /// The first page does not count, since every commit changes its header. So this says nothing of
    /// the schema, and whatever shows the header must [rely on all](Self::rely_on_all).
    pub fn relied_on(&self) -> TxId {
        self.relied_on
    }

    /// For a result that does not follow from the schema and the pages that were read.
    pub fn rely_on_all(&mut self) {
        self.relied_on = self.relied_on.max(self.seen);
    }

    /// How far the commits through this view have moved the header's counter.
    pub fn own_changes(&self) -> ChangeCounter {
        self.own_changes
    }

    pub fn footprint(&self) -> Option<Footprint> {
        self.snapshot.as_ref().map(Version::footprint)
    }

    /// Of its snapshot, or of the one that it would take. `None` if the schema has not changed in this epoch.
    pub fn schema_cookie(&self) -> Option<SchemaCookie> {
        match self.snapshot.as_ref().or(self.earlier.as_ref()) {
            Some(snapshot) => snapshot.schema_cookie,
            None => self.shared.state.lock().history.head().schema_cookie,
        }
    }

    /// Once there is one, the connection is fit only to be closed, and never waits again.
    pub fn failure(&self) -> Option<&ExecuteError> {
        self.failure.as_ref()
    }

    pub fn fail(&mut self, error: ExecuteError) -> Refusal {
        self.failure.get_or_insert(error);
        Refusal::Failed
    }

    /// For the rest of the request. The connection must have that version's schema and statistics.
    /// What a virtual table remembers of the data, it checks against each snapshot that it gets.
    pub fn read_from(&mut self, earlier: Version) {
        self.seen = earlier.txid;
        self.earlier = Some(earlier);
    }

    pub fn is_in_the_past(&self) -> bool {
        self.earlier.is_some()
    }

    pub fn begin_read(&mut self) {
        let version = match &self.earlier {
            Some(earlier) => earlier.clone(),
            None => self.shared.state.lock().history.head().clone(),
        };
        (self.seen, self.snapshots_taken) = (version.txid, self.snapshots_taken + 1);
        self.snapshot = Some(version);
        self.leases_told.iter_mut().for_each(|told| told.handle_snapshot());
    }

    pub fn end_read(&mut self) {
        self.end_write();
        self.snapshot = None;
        self.reader = None;
    }

    /// An open transaction keeps its snapshot, but nothing that another request could use.
    pub fn end_request(&mut self) {
        self.reader = None;
        self.base_reads = 0;
        self.earlier = None;
        self.page_waits = Duration::ZERO;
        self.pages_charged = self.uncommitted_bytes() / PAGE_BYTES;
    }

    pub fn uncommitted_bytes(&self) -> usize {
        self.uncommitted.as_ref().map_or(0, |overlay| overlay.pages.len() * PAGE_BYTES)
    }

    pub fn committed_bytes(&self) -> usize {
        self.committed.as_ref().map_or(0, |overlay| overlay.pages.len() * PAGE_BYTES)
    }

    pub fn page_count(&self) -> u32 {
        match (self.uncommitted.as_ref().or(self.committed.as_ref()), &self.snapshot) {
            (Some(overlay), _) => overlay.page_count,
            (None, Some(snapshot)) => snapshot.page_count,
            (None, None) => 0,
        }
    }

    /// Lends a page that exists to `copy`, waiting for it if need be.
    pub fn read(&mut self, number: PageNo, copy: impl FnOnce(&[u8])) -> Result<(), Refusal> {
        let snapshot = self.snapshot.as_ref().expect("SQLite reads under its shared lock");
        let changed = (self.uncommitted.iter().chain(&self.committed))
            .find_map(|overlay| overlay.pages.get(&number))
            .or_else(|| {
                let changed = snapshot.changed.get(number)?;
                if number != PageNo(1) && !broken!(AReadOverlooksItsPages) {
                    self.relied_on = self.relied_on.max(changed.txid);
                }
                Some(&changed.page)
            });
        if let Some(page) = changed {
            copy(&page[..]);
            return Ok(());
        }
        self.base_reads = self.base_reads.saturating_add(1);
        let scanned = (self.base_reads > FEW_PAGES).then(|| {
            self.reader.get_or_insert_with(|| snapshot.base.clone().reader()).scan(number)
        });
        if let Some(page) = scanned.flatten().or_else(|| snapshot.base.cached(number)) {
            copy(&page[..]);
        } else {
            let mut reader = self.reader.take().unwrap_or_else(|| snapshot.base.clone().reader());
            let began = self.shared.engine.env.now();
            let fetched = self.wait_for_page(reader.fetch(number))?;
            self.reader = Some(reader);
            let page = fetched.map_err(|error| self.fail(error.into()))?;
            self.count_page_wait(self.shared.engine.env.now().saturating_sub(began))?;
            copy(&page[..]);
        }
        Ok(())
    }

    /// If it gives way it still waits, so that the page is in memory for its next run.
    fn wait_for_page<T: Send>(
        &mut self,
        mut fetch: impl Future<Output = T> + Send + Unpin,
    ) -> Result<T, Refusal> {
        self.end_reservation();
        // SQL that has been offloaded is too slow to be run twice.
        let may_give_way = self.may_give_way && !fiber::is_offloaded();
        let Some(turn) = self.turn.take_if(|_| may_give_way) else {
            return self.wait_unless_ready(fetch);
        };
        let began = self.shared.engine.env.now();
        let first = async {
            match select(&mut fetch, pin!(turn.until_wanted())).await {
                Either::Left((page, _)) => Some(page),
                Either::Right(_) => None,
            }
        };
        if let Some(page) = self.wait(first)? {
            self.turn = Some(turn);
            return Ok(page);
        }
        drop(turn);
        self.wait(fetch)?;
        self.page_waits +=
            self.shared.engine.env.now().saturating_sub(began).min(LONGEST_COUNTED_WAIT);
        self.gave_way = true;
        Err(self.fail(ExecuteError::Busy))
    }

    /// A request that pays a round trip for each of thousands of pages would run out of time however
    /// often it was sent, and keep every other writer out meanwhile. So it fails for good.
    fn count_page_wait(&mut self, waited: Duration) -> Result<(), Refusal> {
        let Some(turn) = &self.turn else { return Ok(()) };
        let waited = waited.min(LONGEST_COUNTED_WAIT);
        self.page_waits += waited;
        self.shared.state.lock().page_waits += waited;
        let limit = self.shared.engine.limits.blocking_page_waits;
        if self.page_waits < limit || !turn.is_wanted() {
            return Ok(());
        }
        let message = format!(
            "the request kept other writers waiting for {limit:?} while it fetched pages from the \
             bucket; split it into smaller ones"
        );
        Err(self.fail(BadRequest { code: "TOO_MANY_COLD_PAGES", message }.into()))
    }

    /// Fails the whole request if its database has none.
    pub fn need_owner(&mut self) -> Result<(), Refusal> {
        if self.is_unclaimed { Err(self.fail(ExecuteError::Closed)) } else { Ok(()) }
    }

    /// The state of a lease in the version that the running statement reads.
    pub fn lease_state(&mut self, name: &[u8]) -> Result<LeaseState, Refusal> {
        let has_snapshot = self.snapshot.is_some();
        if !has_snapshot {
            self.begin_read();
        }
        let now = self.shared.engine.env.now();
        let latest = self.shared.state.lock().history.head().leases.clone();
        let tables = [&self.snapshot.as_ref().expect("it has one").leases, &latest];
        let (state, needs_owner) = self.leases_told.get_or_insert_default().ask(name, tables, now);
        self.snapshot.take_if(|_| !has_snapshot);
        self.rely_on_all();
        if needs_owner { self.need_owner().map(|()| state) } else { Ok(state) }
    }

    /// At a request's end, for its commit. A transaction that is still open keeps its part.
    pub fn take_leases_told(&mut self) -> Option<Box<Told>> {
        let told = self.leases_told.take()?;
        self.leases_told = self.snapshot.as_ref().map(|_| Box::new(told.of_open_transaction()));
        Some(told)
    }

    pub fn may_write(&self) -> bool {
        !self.read_only && !self.caller_is_read_only
    }

    pub fn has_write_lock(&self) -> bool {
        self.in_write_transaction
    }

    /// Before the query that takes the snapshot of a transaction which a later request may write in.
    pub fn open_with(&mut self, sql: &[u8]) {
        let shared = self.shared.clone();
        let opening = || Opening::new(sql, shared.engine.env.now());
        if self.turn.is_none() && shared.state.lock().habits.expects_a_write(opening()) {
            self.turn = Turn::try_take(&shared, self.waiter)
                .or_else(|| self.wait(Turn::wait_to_reserve(&shared, self.waiter)).ok().flatten());
            self.is_reserved = self.turn.is_some();
        }
        self.opening = Some(opening());
    }

    /// The transaction tries to write, or has ended.
    pub fn take_opening(&mut self) -> Option<Opening> {
        self.opening.take()
    }

    /// Lets other writers go on, if the turn is only reserved.
    pub fn end_reservation(&mut self) {
        if std::mem::take(&mut self.is_reserved) {
            self.turn = None;
        }
    }

    /// The turn is kept even if the snapshot proves stale, so that a second try cannot fail.
    pub fn begin_write(&mut self) -> Result<(), Refusal> {
        if self.in_write_transaction {
            return Ok(());
        }
        if !self.may_write() {
            return Err(Refusal::ReadOnly);
        }
        self.need_owner()?;
        if self.is_in_the_past() {
            return Err(Refusal::StaleSnapshot);
        }
        self.take_turn()?;
        self.is_reserved = false;
        let snapshot = self.snapshot.as_ref().expect("SQLite writes under its shared lock");
        if snapshot.content_txid != self.shared.state.lock().history.head().content_txid {
            return Err(Refusal::StaleSnapshot);
        }
        self.in_write_transaction = true;
        Ok(())
    }

    pub fn write(&mut self, number: PageNo, page: &[u8; PAGE_BYTES]) -> Result<(), Refusal> {
        let committed_pages = self.committed.as_ref().map_or(0, |overlay| overlay.pages.len());
        let overlay = self.uncommitted();
        let added = match number.0.checked_sub(overlay.page_count) {
            Some(growth @ 1..) => growth as usize,
            _ => usize::from(!overlay.pages.contains_key(&number)),
        };
        let own_pages = overlay.pages.len() + added;
        // The limit is on what a commit keeps, and this only stops early what is sure to break it.
        if own_pages > self.max_pages() && !self.may_shrink()? {
            return Err(Refusal::TransactionTooLarge);
        }
        let pages = committed_pages + own_pages;
        if pages > self.pages_charged {
            if !fiber::hold_pages((pages - self.pages_charged) * PAGE_BYTES) {
                return Err(Refusal::OutOfMemory);
            }
            self.pages_charged = pages;
        }
        self.uncommitted().write(number, Page::new(page));
        Ok(())
    }

    /// Whether a commit can cut off pages that its own transaction has written. Until it has, only the request's
    /// share of memory bounds them. A `VACUUM` shrinks any file, but writes no page that it cuts off.
    fn may_shrink(&mut self) -> Result<bool, Refusal> {
        let mut may_shrink = false;
        if self.snapshot.as_ref().is_some_and(|snapshot| snapshot.page_count > 0) {
            self.read(PageNo(1), |header| may_shrink = header::has_auto_vacuum(header))?;
        }
        Ok(may_shrink)
    }

    /// For when SQLite has written all of a transaction's pages, and has yet to cut the file to the size in
    /// its header. The request's commits are published as one, so a page counts once for all of them.
    pub fn check_commit_size(&mut self) -> Result<(), Refusal> {
        let Some(later) = &self.uncommitted else { return Ok(()) };
        let earlier = self.committed.as_ref().map(|overlay| &overlay.pages);
        if later.pages.len() + earlier.map_or(0, BTreeMap::len) <= self.max_pages() {
            return Ok(());
        }
        let header = later.pages.get(&PageNo(1));
        let kept = ..=PageNo(header.map_or(later.page_count, |it| header::page_count(&it[..])));
        let only_earlier = (earlier.into_iter().flat_map(|pages| pages.range(kept)))
            .filter(|(number, _)| !later.pages.contains_key(number));
        match later.pages.range(kept).count() + only_earlier.count() <= self.max_pages() {
            true => Ok(()),
            false => Err(Refusal::TransactionTooLarge),
        }
    }

    fn max_pages(&self) -> usize {
        self.shared.engine.limits.transaction_bytes / PAGE_BYTES
    }

    pub fn resize(&mut self, page_count: u32) {
        self.uncommitted().resize(page_count);
    }

    pub fn commit(&mut self) {
        let Some(later) = self.uncommitted.take() else { return };
        if self.would_only_revive(&later) {
            // When SQLite next takes its shared lock, it finds that the file has changed, and forgets the page.
            return;
        }
        self.own_changes += match later.pages.get(&PageNo(1)) {
            // With no header to read, SQLite counts on from the last that the connection did read.
            Some(header) if self.page_count() == 0 => ChangeCounter::of(&header[..]),
            Some(_) => ChangeCounter::ONE,
            None => ChangeCounter::default(),
        };
        match &mut self.committed {
            Some(committed) => committed.absorb(later),
            None => self.committed = Some(later),
        }
    }

    /// SQLite writes a blank first page for any transaction that takes the write lock of an empty file. But a
    /// deleted database exists again once it has a page.
    fn would_only_revive(&self, commit: &Overlay) -> bool {
        let is_deleted = self.page_count() == 0 && self.shared.replaced > TxId(0);
        is_deleted
            && commit.page_count == 1
            && commit.pages.get(&PageNo(1)).is_some_and(|it| header::is_blank(&it[..]))
    }

    /// Drops whatever was not committed, so a rollback is complete even if SQLite's own fails.
    pub fn end_write(&mut self) {
        self.uncommitted = None;
        self.in_write_transaction = false;
    }

    pub fn committed_page_count(&self) -> Option<u32> {
        self.committed.as_ref().map(|overlay| overlay.page_count)
    }

    /// Of the request's commits, if any has written the header.
    pub fn committed_schema(&self) -> Option<SchemaCookie> {
        let header = self.committed.as_ref()?.pages.get(&PageNo(1))?;
        Some(SchemaCookie::of(&header[..]))
    }

    /// What another connection would see if the request's commits were published.
    pub fn preview(&self) -> Self {
        assert!(self.has_turn(), "nobody else may commit beneath them");
        Self { committed: self.committed.clone(), ..Self::new(self.shared.clone(), self.seen) }
    }

    pub fn has_commits(&self) -> bool {
        self.committed.is_some()
    }

    /// Makes the request's commits the next version. A transaction that is open goes on from there.
    /// `leases` is `None` if they stay as they are.
    pub fn publish(
        &mut self,
        history: &mut History,
        leases: Option<LeaseTable>,
    ) -> (Changes, Undo) {
        let commits = self.committed.take();
        assert!(commits.is_none() || self.has_turn(), "only the holder of the turn changes pages");
        // With no commits of its own beneath it, an open transaction may be reading an older version.
        let follows_commits = self.snapshot.take_if(|_| commits.is_some()).is_some();
        if commits.is_some() {
            self.seen = history.head().txid.next();
        }
        let published = history.commit(commits);
        leases.into_iter().for_each(|leases| history.set_leases(leases));
        self.may_have_added &= self.in_write_transaction;
        if follows_commits {
            self.snapshot = Some(history.head().clone());
        }
        published
    }

    pub fn has_turn(&self) -> bool {
        self.turn.is_some()
    }

    fn take_turn(&mut self) -> Result<(), Refusal> {
        if self.turn.is_none() {
            self.turn = Turn::try_take(&self.shared, self.waiter);
        }
        if self.turn.is_none() {
            let shared = self.shared.clone();
            match self.wait(Turn::wait_for(&shared, self.waiter, self.may_step_aside))? {
                Ok(Some(turn)) => self.turn = Some(turn),
                Ok(None) => {
                    self.stepped_aside = true;
                    return Err(self.fail(ExecuteError::Busy));
                }
                Err(ExecuteError::Busy) => return Err(Refusal::TurnNotGiven),
                Err(error) => return Err(self.fail(error)),
            }
        }
        Ok(())
    }

    /// Gives up the turn, unless a write transaction is still open, or a deferred one may reserve it.
    pub fn spare_turn(&mut self, history: &History, habits: &Habits) -> Option<Turn> {
        assert!(!self.has_commits(), "commits are published before the turn is passed on");
        let can_win = |it: &Version| it.content_txid == history.head().content_txid;
        let reserves = !self.in_write_transaction
            && self.snapshot.as_ref().is_some_and(can_win)
            && self.opening.is_some_and(|it| habits.may_reserve(it, self.shared.engine.env.now()));
        if reserves && self.turn.is_none() {
            self.turn = Turn::try_take(&self.shared, self.waiter);
        }
        self.is_reserved = reserves && self.turn.is_some();
        self.turn.take_if(|_| !self.in_write_transaction && !reserves)
    }

    /// Takes the turn away from a view that is about to be discarded.
    pub fn seize_turn(&mut self) -> Option<Turn> {
        self.fail(ExecuteError::Closed);
        self.turn.take()
    }

    pub fn give_turn(&mut self, turn: Turn) {
        self.turn = Some(turn);
    }

    /// Suspends the request, and SQLite with it, until `future` is ready.
    pub fn wait<T: Send>(&mut self, future: impl Future<Output = T> + Send) -> Result<T, Refusal> {
        if self.failure.is_some() {
            return Err(Refusal::Failed);
        }
        fiber::wait(future).map_err(|_| self.fail(ExecuteError::Closed))
    }

    /// Aside, a wait costs two hops between threads, and most of a scan's pages have come already.
    pub fn wait_unless_ready<T: Send>(
        &mut self,
        mut future: impl Future<Output = T> + Send + Unpin,
    ) -> Result<T, Refusal> {
        if fiber::is_offloaded()
            && !fiber::is_cancelled()
            && self.failure.is_none()
            && let Some(output) = (&mut future).now_or_never()
        {
            return Ok(output);
        }
        self.wait(future)
    }

    fn uncommitted(&mut self) -> &mut Overlay {
        assert!(self.in_write_transaction, "SQLite writes under its reserved lock");
        let page_count = self.page_count();
        self.uncommitted.get_or_insert_with(|| Overlay::over(page_count))
    }
}
