//! The index in the bucket, which serves the feed of changes and the timers.
//!
//! [`roost_format::index`] has its layout. This module adds to it ([`append`]), reads it ([`feed`]), and makes it
//! ([`making`]). It needs no node. `cluster::indexing` decides who adds to it, and when.
//!
//! Invariants:
//! - Each number has one batch, that of whoever creates it first. The head passes a number only with that batch's
//!   timers, so any writer can finish another's work, and a head that has been set back [catches up](catch_up).
//! - The batches have no gap. One that lies beyond a missing one shows a head that was set back past what has expired.
//! - Whatever is given up, the head says so: a chain that has lost a batch has another id, and one that has lost
//!   timers [lacks](Head::lacks_timers) them.
//! - A batch is deleted only after the deleter's own swap has made it expire.

pub(crate) mod feed;
pub(crate) mod making;

use std::time::Duration;

use bytes::Bytes;
use roost_breaks::broken;
use roost_format::index::{Batch, Contents, Extent, Head, Timer};
use roost_format::table::{Rows, RunId, Table};
use roost_format::{Damage, keys};

use super::store::{Store, Written};
use super::table::{self, StoredTable};
use crate::config::Config;
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::world::Condition;

impl table::Head for Head {
    type Row = Timer;

    fn belongs_at(&self, _: &str) -> bool {
        true
    }

    fn revision(&self) -> u64 {
        self.revision
    }

    fn table(&self) -> &Table<Timer> {
        &self.timers
    }

    fn revise(&mut self) -> &mut Table<Timer> {
        self.revision += 1;
        &mut self.timers
    }
}

/// What this process has seen of the index.
pub(crate) struct Index {
    pub head: StoredTable<Head>,
    shared: feed::SharedReads,
}

impl Index {
    pub fn new(config: &Config) -> Self {
        let (key, folder) = (keys::INDEX_HEAD.into(), keys::TIMER_RUNS.into());
        let head = StoredTable::new(key, folder, config.catalogue_spill_at);
        Self { head, shared: Default::default() }
    }
}

/// Returns once the head has the batch, which must be tidy. A spill of the head should follow.
///
/// Batches older than `kept` may expire. If some have, it returns the number of the first that is left, and
/// [`delete_before`] should follow.
pub(crate) async fn append(
    store: &Store,
    why: Purpose<'_>,
    batch: &Batch,
    kept: Option<Duration>,
) -> Result<Option<u64>, Damaged> {
    let table = &store.index.head;
    table.make_room(store, why).await?;
    loop {
        let seen = table.read(store, why).await?;
        let before = seen.head.extent;
        // A batch with an expired number would be behind every reader's cursor, and so be missed.
        let is_young = kept.is_some_and(|it| seen.head.is_younger_than(it, store.clock.at_most()));
        if !is_young && pass_next_batch(store, why, before).await? {
            continue;
        }
        let object = batch.object(RunId { revision: before.next, number: store.tasks.random() });
        let written = store.write(why, &keys::batch(before.next), object, Condition::Absent).await;
        let theirs = match written {
            Written::Won(_) => None,
            Written::Lost(_) if broken!(ALostBatchCountsAsEntered) => return Ok(None),
            Written::Lost(_) => Some(timers_of(store, why, before.next).await?),
        };
        let pass = |head: &Head| {
            let timers = theirs.as_ref().unwrap_or(&batch.timers);
            let mut next = (head.extent == before).then(|| head.after_batch(timers))?;
            let times = (store.clock.passed(), store.clock.at_most());
            kept.filter(|_| theirs.is_none()).inspect(|&kept| next.expire(times, kept));
            Some(next)
        };
        let has_passed = table.swap(store, why, pass).await?;
        if theirs.is_some() {
            continue;
        }
        if has_passed {
            let first = table.last_seen().map(|seen| seen.head.extent.first);
            return Ok(first.filter(|&first| first > before.first));
        }
        // Another has passed the number. That may have been so long ago that the first batch there has expired.
        let Extent { chain, first, next } = table.read(store, why).await?.head.extent;
        if chain == before.chain && (first..next).contains(&before.next) {
            return Ok(None);
        }
    }
}

/// Moves the head past the batches that lie beyond it, since it has been set back or their writer has died.
async fn catch_up(store: &Store, why: Purpose<'_>) -> Result<(), Damaged> {
    let extent = async || store.index.head.read(store, why).await.map(|seen| seen.head.extent);
    while pass_next_batch(store, why, extent().await?).await? {}
    Ok(())
}

/// False if there is none. Otherwise the head no longer has this `extent`.
async fn pass_next_batch(store: &Store, why: Purpose<'_>, extent: Extent) -> Result<bool, Damaged> {
    let Some(timers) = next_batch(store, why, extent).await? else { return Ok(false) };
    let pass = |head: &Head| (head.extent == extent).then(|| head.after_batch(&timers));
    store.index.head.swap(store, why, pass).await.map(|_| true)
}

/// The timers of the batch that a head with this `extent` would take next. Fails if there are only later ones.
async fn next_batch(
    store: &Store,
    why: Purpose<'_>,
    extent: Extent,
) -> Result<Option<Rows<Timer>>, Damaged> {
    if !has_batch_from(store, why, extent.next).await {
        return Ok(None);
    }
    match timers_of(store, why, extent.next).await {
        Err(Damaged { damage: Damage::Missing, .. }) => {
            // The head may have moved on, and the batch expired, while this process was paused.
            let has_moved = store.index.head.read(store, why).await?.head.extent != extent;
            has_moved.then_some(None).ok_or_else(|| Damaged::at(keys::INDEX_HEAD)(Damage::Older))
        }
        timers => timers.map(Some),
    }
}

async fn has_batch_from(store: &Store, why: Purpose<'_>, number: u64) -> bool {
    let after = number.checked_sub(1).map(keys::batch);
    let listed = store.list_page(why, keys::BATCHES, after.as_deref()).await;
    listed.iter().any(|key| keys::batch_of(key).is_some())
}

async fn timers_of(store: &Store, why: Purpose<'_>, number: u64) -> Result<Rows<Timer>, Damaged> {
    let (key, decode) = (keys::batch(number), |bytes: &Bytes| Contents::of(number, bytes));
    let contents = store.read_range(why, &key, 0..Contents::BYTES, decode).await?;
    store.read_range(why, &key, contents.timers_place(), |bytes| contents.timers(bytes)).await
}

/// It also takes what an earlier call has left, and the batches of earlier chains.
pub(crate) async fn delete_before(store: &Store, first: u64) {
    let mut after = None;
    loop {
        let mut page = store.list_page(Purpose::Cleanup, keys::BATCHES, after.as_deref()).await;
        page.retain(|key| keys::batch_of(key).is_some_and(|number| number < first));
        store.delete(Purpose::Cleanup, &page).await;
        let Some(last) = page.pop() else { return };
        after = Some(last);
    }
}
