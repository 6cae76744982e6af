//! A client's read of the [feed of changes](crate::storage::index::feed). Any node serves it, from the bucket alone.

use std::time::Duration;

use roost_format::DatabaseName;
use roost_format::index::{Change, Extent, Names};
use roost_memory::Use;
use roost_protocol::scheduler::Account;

use super::Frontend;
use crate::request::{Damaged, Failure};
use crate::runtime::purpose::Purpose;
use crate::storage::index::feed::{self, Cursor, POLLED_EVERY};
use crate::world::Instant;

/// A request that finds nothing for its names goes on through the batches for at least so long, whatever its wait.
const LEAST_SEARCH: Duration = Duration::from_secs(1);
/// A bucket that takes no writes must not hold up a reader who has had all that the head names.
const PROBE_AWAITED: Duration = Duration::from_secs(3);

#[derive(Clone, Debug)]
pub struct ChangesQuery {
    pub names: Names,
    /// `None` asks only for a cursor.
    pub cursor: Option<Cursor>,
    pub limit: usize,
    pub wait: Duration,
}

#[derive(Debug)]
pub struct Changes {
    pub changes: Vec<(DatabaseName, Change)>,
    pub cursor: Cursor,
}

impl Frontend {
    pub async fn changes(
        &self,
        account: &Account,
        query: ChangesQuery,
    ) -> Result<Changes, Failure> {
        self.need_format_5("The feed of changes").await?;
        self.while_waiting(&account.tenant, self.follow(account, query)).await
    }

    async fn follow(&self, account: &Account, query: ChangesQuery) -> Result<Changes, Failure> {
        let (tasks, arrived) = (&self.tasks, self.tasks.now());
        let (mut extent, mut origin, mut asked) = self.extent(arrived, POLLED_EVERY).await?;
        let Some(mut cursor) = query.cursor else {
            return Ok(Changes { changes: Vec::new(), cursor: Cursor::at(origin, extent.next) });
        };
        let end = arrived + query.wait;
        loop {
            if expect_kept(&cursor, extent, origin).is_err() || cursor.window.end > extent.next {
                (extent, origin, asked) = self.extent_for(&cursor).await?;
            }
            let mut changes = Vec::new();
            if cursor.window.start < extent.next {
                let bytes = feed::page_bytes(&cursor, extent, query.limit);
                let _memory =
                    self.service.memory.holder(account).try_charge(Use::Requests, bytes)?;
                let (why, wanted) = (Purpose::Client(account), (&query.names, query.limit));
                let page = Box::pin(feed::page(&self.store, why, extent, wanted, cursor.clone()));
                (changes, cursor) = match self.in_time(page).await? {
                    Ok(page) => page,
                    Err(damaged) => {
                        // The batch may have expired since.
                        let (extent, origin, _) = self.extent(tasks.now(), Duration::ZERO).await?;
                        expect_kept(&cursor, extent, origin)?;
                        return Err(self.damage(damaged));
                    }
                };
            }
            let is_behind = cursor.window.start < extent.next;
            if !is_behind && changes.is_empty() && self.has_head_caught_up(extent).await? {
                (extent, origin, asked) = self.extent(tasks.now(), Duration::ZERO).await?;
                continue;
            }
            let end = if is_behind { end.max(arrived + LEAST_SEARCH) } else { end };
            if !changes.is_empty() || tasks.now() >= end {
                return Ok(Changes { changes, cursor });
            }
            if !is_behind {
                tasks.sleep(end.min(asked + POLLED_EVERY) - tasks.now()).await;
                (extent, origin, asked) = self.extent(tasks.now(), POLLED_EVERY / 2).await?;
            }
        }
    }

    /// With the origin that cursors must have, and the time at which it was asked for.
    async fn extent(
        &self,
        time: Instant,
        age: Duration,
    ) -> Result<(Extent, u64, Instant), Failure> {
        let read = async {
            let (extent, asked) = feed::extent(&self.store, time, age).await?;
            let incarnation = self.store.incarnation().await;
            let drawn =
                incarnation.map_or(0, |it| it.first_epoch.0.rotate_left(32) ^ it.first_txid.0);
            Ok((extent, extent.chain ^ drawn, asked))
        };
        self.in_time(Box::pin(read)).await?.map_err(|damaged| self.damage(damaged))
    }

    /// For a cursor that lies outside the last extent. Another node may have given it by a later head, and that head
    /// may have been set back since.
    async fn extent_for(&self, cursor: &Cursor) -> Result<(Extent, u64, Instant), Failure> {
        let (began, mut is_probed) = (self.tasks.now(), false);
        loop {
            let found @ (extent, origin, _) = self.extent(self.tasks.now(), Duration::ZERO).await?;
            expect_kept(cursor, extent, origin)?;
            if cursor.window.end <= extent.next {
                return Ok(found);
            }
            if std::mem::replace(&mut is_probed, true) {
                let message = "The feed has not reached this cursor. Either the fleet never gave it, or its index has \
                    been put back to an earlier time. Take a new cursor, and then read every database that you follow.";
                return Err(Failure::bad_request("BAD_REQUEST", message));
            }
            let probe = Box::pin(feed::probe(&self.store, extent, Some(began)));
            self.in_time(probe).await?.map_err(|damaged| self.damage(damaged))?;
        }
    }

    /// Whether there were batches beyond this `extent`.
    async fn has_head_caught_up(&self, extent: Extent) -> Result<bool, Failure> {
        let probe = Box::pin(feed::probe(&self.store, extent, None));
        let probed = self.tasks.within(PROBE_AWAITED, probe).await;
        probed.unwrap_or(Ok(false)).map_err(|damaged| self.damage(damaged))
    }

    async fn in_time<T>(&self, read: impl Future<Output = T>) -> Result<T, Failure> {
        let read = self.tasks.within(self.config.patience, read).await;
        read.ok_or_else(|| Failure::retry("The bucket did not answer"))
    }

    fn damage(&self, damaged: Damaged) -> Failure {
        self.store.report_damage(&damaged, "the feed of changes cannot be read");
        damaged.into()
    }
}

/// The `extent` must have been read after the cursor was given out.
fn expect_kept(cursor: &Cursor, extent: Extent, origin: u64) -> Result<(), Failure> {
    if cursor.origin != origin || cursor.window.start < extent.first {
        let message = "The changes after this cursor are no longer kept, or it is of another fleet, or from \
            before a restore. Take a new cursor, and then read every database that you follow.";
        return Err(Failure::bad_request(Failure::CURSOR_EXPIRED, message));
    }
    Ok(())
}
