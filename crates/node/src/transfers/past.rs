//! A database's earlier states: how far back they reach, and reading one.

use std::sync::Arc;

use roost_format::{DatabaseRecord, Point};
use roost_memory::Holder;
use roost_protocol::scheduler::Account;

use super::Transfers;
use super::shelf::{Shelf, Thrifty};
use crate::repair::sound_commits;
use crate::request::{Extent, Failure, ReadMode};
use crate::runtime::purpose::Purpose;
use crate::storage::history::{HistoryReader, Past};
use crate::storage::record::read_record;
use crate::world::Instant;

impl Transfers {
    /// A database that is asleep stays so.
    pub async fn history(
        self: &Arc<Self>,
        account: &Account,
        read: Option<ReadMode>,
    ) -> Result<Extent, Failure> {
        let deadline = self.tasks.now() + self.config.patience;
        let found = self.frontend.describe(account, read).await?;
        let found = found.ok_or_else(|| Failure::no_database(&account.database))?;
        let extent = found.extent.ok_or_else(Failure::no_history)?;
        let narrow = async {
            let (store, why, name) = (&*self.store, Purpose::Client(account), &account.database);
            let (record, _) = read_record(store, why, name).await?;
            let have_expired = self.service.backend.expired_archives();
            Ok(HistoryReader { store, why, name }
                .narrow(extent, record.history(), have_expired)
                .await)
        };
        let narrowed = self.tasks.within(deadline - self.tasks.now(), Box::pin(narrow)).await;
        narrowed.ok_or_else(|| Failure::retry("The history could not be read in time"))?
    }

    /// Must come before the state at `point` is read, and before the request takes its turn, so that
    /// all the requests that arrive together share one reading of the clock.
    pub(super) async fn prepare_for(&self, point: Point) -> Result<(), Failure> {
        match point {
            Point::At(_) => self.read_clock().await,
            Point::TxId(_) => Ok(()),
        }
    }

    /// A clock may have jumped or stood still since the last reading, and only the next one shows that.
    async fn read_clock(&self) -> Result<(), Failure> {
        let read = self.tasks.within(self.config.patience, self.service.backend.clock.read_again());
        let late = || Failure::retry("The bucket's clock could not be read in time");
        Box::pin(read).await.ok_or_else(late)
    }
}

/// For a database that is too damaged to wake: its stored record, with the commits of its logs up to the
/// first that is lost, if those decide the state at `point`.
///
/// Commits after the record's last may have been acknowledged and lost. So a time is covered only if the
/// record has a commit that was made after it.
pub(super) async fn record_that_covers(
    transfers: &Transfers,
    account: &Account,
    point: Option<Point>,
    arrived: Instant,
) -> Result<Option<DatabaseRecord>, Failure> {
    let Some(point) = point else { return Ok(None) };
    let covers = |record: &DatabaseRecord| match point {
        Point::TxId(txid) => txid <= record.txid,
        Point::At(at) => at < record.history().written_at_or(at),
    };
    let read = async {
        let (why, name) = (Purpose::Client(account), &account.database);
        let (mut record, _) = read_record(&transfers.store, why, name).await?;
        if let Some(term) = transfers.service.term().filter(|_| !covers(&record)) {
            sound_commits::inherit(&term.writer, account, &mut record).await?;
        }
        Ok((covers(&record) && record.page_count > 0).then_some(record))
    };
    let left = transfers.first_answer_due(arrived) - transfers.tasks.now();
    let read = transfers.tasks.within(left, read).await;
    read.ok_or_else(|| Failure::retry("The history could not be read in time"))?
}

/// The state at `point`, given a record with all that was committed. It keeps that record's version.
pub(super) async fn state_at(
    transfers: &Transfers,
    account: &Account,
    holder: &Holder,
    (latest, past): (DatabaseRecord, &Past),
    point: Point,
) -> Result<(DatabaseRecord, Option<Shelf>), Failure> {
    let why = Purpose::Background(account);
    let reader = HistoryReader { store: &transfers.store, why, name: &account.database };
    let clock = &transfers.service.backend.clock;
    // The reading that `prepare_for` waited for says nothing of a time that was still to come.
    if matches!(point, Point::At(at) if !clock.was_read_after(at)) {
        transfers.read_clock().await?;
    }
    let now = clock.now();
    let read = |latest: DatabaseRecord, shelf: Option<Shelf>| async move {
        let replay_of = |bytes| Thrifty::new(holder, shelf.as_ref(), bytes);
        Box::pin(reader.state_at(&transfers.tasks, (latest, past), point, now, replay_of)).await
    };
    let shelf = Shelf::new(transfers, holder).await?;
    let state = read(latest.clone(), Some(shelf.clone())).await;
    if shelf.has_failed().await {
        // Memory alone may yet do.
        return Ok((read(latest, None).await?, None));
    }
    let state = state?;
    let is_shelved = shelf.has_pages_of(state.txid).await;
    Ok((state, is_shelved.then_some(shelf)))
}
