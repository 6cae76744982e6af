//! The feed of changes as a stand-in for a damaged part of the catalogue.
//!
//! The index's batches have each database's last `txid` for as long as history is kept. Only what is durable enters
//! them, so a state with an earlier `txid` comes from an older copy of the record.
//!
//! Batches go by time and parts by hash, so this reads whole batches, from the newest back. It does that once for all
//! names, only while someone waits, and behind clients' other reads. A sound catalogue costs it nothing.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{join_all, select};
use parking_lot::Mutex;
use roost_breaks::broken;
use roost_format::index::{Contents, Extent};
use roost_format::keys::{self, Shard};
use roost_format::{Damage, DatabaseName, DatabaseRecord, Epoch, Timestamp, TxId};

use super::look_up;
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::storage::index::feed;
use crate::storage::store::Store;
use crate::world::Instant;

const BATCHES_AT_ONCE: u64 = 16;
/// Far longer than a wake takes from its look-up to its claim.
const FAILURE_REMEMBERED: Duration = Duration::from_secs(600);
const REPAIR_LOOKED_FOR_EVERY: Duration = Duration::from_secs(10);
/// By how much a commit's stamp may be ahead of the store's dates.
const CLOCK_SLACK: Duration = Duration::from_secs(600);

pub(crate) type LastTxIds = BTreeMap<DatabaseName, TxId>;

#[derive(Default)]
pub(super) struct StandIn {
    /// When a look-up last failed in each part.
    failed_at: Mutex<BTreeMap<Shard, Instant>>,
    /// It is locked during each round of reads.
    recalled: tokio::sync::Mutex<Recalled>,
}

/// What some batches say of the names in some parts.
#[derive(Default)]
struct Recalled {
    parts: BTreeMap<Shard, LastTxIds>,
    /// The chain and its batches that have been read for all of those parts.
    read: Option<(u64, Range<u64>)>,
    /// The store's date on the first of them.
    read_back_to: Option<Timestamp>,
    /// Each transaction here was durable by then.
    durable_by: Instant,
}

impl StandIn {
    pub fn note_failure(&self, part: Shard, now: Instant) {
        self.failed_at.lock().insert(part, now);
    }

    /// It also frees what was recalled, once no part needs that.
    fn has_failed_lately(&self, part: Shard, now: Instant) -> bool {
        let mut failed_at = self.failed_at.lock();
        let forgotten =
            failed_at.extract_if(.., |_, &mut at| now - at > FAILURE_REMEMBERED).count();
        if forgotten > 0
            && failed_at.is_empty()
            && let Ok(mut recalled) = self.recalled.try_lock()
        {
            *recalled = Recalled::default();
        }
        failed_at.contains_key(&part)
    }
}

/// For a `record` that has been looked up, and has all its commits: an epoch that its database has reached, in case
/// that look-up failed. A later one than the record's shows that it is an older copy, or has changed since it was read.
pub(crate) async fn least_epoch(store: &Store, why: Purpose<'_>, record: &DatabaseRecord) -> Epoch {
    let (name, part) = (&record.name, Shard::of_name(&record.name));
    if !store.catalogue.stand_in.has_failed_lately(part, store.tasks.now()) {
        return Epoch(0);
    }
    let vouched =
        || async { Some(look_up(store, why, name).await.ok()?.unwrap_or_default().epoch) };
    let once_repaired = async {
        loop {
            store.tasks.sleep(REPAIR_LOOKED_FOR_EVERY).await;
            if let Some(epoch) = vouched().await {
                return epoch;
            }
        }
    };
    let by_the_feed = async {
        // No batch from before the record's last write can have a later one. The newest row of a name may have come
        // late, and a stamp may be wrong, so neither alone ends the search.
        let written_at = record.history().written_at;
        let is_enough = |recalled: &Recalled| {
            recalled.parts[&part].contains_key(name)
                && recalled.read_back_to.is_some_and(|date| written_at.since(date) > CLOCK_SLACK)
        };
        let last = |txids: &LastTxIds| txids.get(name).copied();
        let (last, _) = recall(store, part, store.tasks.now(), is_enough, last).await;
        if last > Some(record.txid) { record.epoch.next() } else { Epoch(0) }
    };
    match vouched().boxed().await {
        Some(epoch) => epoch,
        None => select(once_repaired.boxed(), by_the_feed.boxed()).await.factor_first().0,
    }
}

/// What `take` makes of the last transactions that the feed had of a part's names at `time`, or later. They were all
/// durable by the time that comes with it.
pub(crate) async fn last_txids<T>(
    store: &Store,
    part: Shard,
    time: Instant,
    take: impl FnOnce(&LastTxIds) -> T,
) -> (T, Instant) {
    recall(store, part, time, |_| false, take).await
}

async fn recall<T>(
    store: &Store,
    part: Shard,
    time: Instant,
    is_enough: impl Fn(&Recalled) -> bool,
    take: impl FnOnce(&LastTxIds) -> T,
) -> (T, Instant) {
    loop {
        let mut recalled = store.catalogue.stand_in.recalled.lock().await;
        if let Entry::Vacant(new) = recalled.parts.entry(part) {
            new.insert(LastTxIds::new());
            recalled.read = None;
        }
        let extent = feed::extent(store, time, Duration::ZERO).await;
        let extent = extent.inspect_err(|it| store.report_damage(it, CONSEQUENCE)).ok();
        let unread = extent.and_then(|(extent, _)| recalled.unread(extent, &is_enough));
        match unread.filter(|_| !broken!(TheFeedStandsInForNoPart)) {
            Some(numbers) => recalled.read_batches(store, numbers).await,
            None => return (take(&recalled.parts[&part]), recalled.durable_by),
        }
    }
}

const CONSEQUENCE: &str = "the feed cannot stand in for all of a damaged part of the catalogue";

impl Recalled {
    /// The batches to read next: first those that are new, and then older ones until that `is_enough`.
    fn unread(&mut self, extent: Extent, is_enough: impl Fn(&Self) -> bool) -> Option<Range<u64>> {
        let Extent { chain, first, next } = extent;
        let Range { start, end } = match &self.read {
            Some((own, read)) if *own == chain && read.end >= first => read.clone(),
            _ => {
                (self.read, self.read_back_to) = (Some((chain, next..next)), None);
                next..next
            }
        };
        if end < next {
            return Some(end..next.min(end + BATCHES_AT_ONCE));
        }
        (start > first && !is_enough(self))
            .then(|| first.max(start.saturating_sub(BATCHES_AT_ONCE))..start)
    }

    /// They must adjoin those that have been read.
    async fn read_batches(&mut self, store: &Store, numbers: Range<u64>) {
        let began = store.tasks.now();
        let reads = numbers.clone().map(|number| changes_in(store, number, &self.parts));
        let batches = join_all(Vec::from_iter(reads)).await;
        let (_, read) = self.read.as_mut().expect("`unread` has set it");
        if numbers.end > read.end || read.is_empty() {
            self.durable_by = began;
        }
        if numbers.start < read.start {
            self.read_back_to = batches.first().and_then(|(date, _)| *date);
        }
        *read = read.start.min(numbers.start)..read.end.max(numbers.end);
        for (name, txid) in batches.into_iter().flat_map(|(_, changes)| changes) {
            let last =
                self.parts.entry(Shard::of_name(&name)).or_default().entry(name).or_default();
            *last = txid.max(*last);
        }
    }
}

/// A batch's date, and its changes in those `parts`. One that is gone has expired, or its readers report it.
async fn changes_in(
    store: &Store,
    number: u64,
    parts: &BTreeMap<Shard, LastTxIds>,
) -> (Option<Timestamp>, Vec<(DatabaseName, TxId)>) {
    let decode = |bytes: &Bytes| {
        let (contents, mut found) = (Contents::of(number, bytes)?, Vec::new());
        for block in 0..contents.changes.block_count() {
            let Range { start, end } = contents.block_place(block);
            let stored = bytes.get(start as usize..end as usize).ok_or(Damage::Checksum)?;
            let mut changes = contents.changes.read(block, stored)?;
            changes.retain(|(name, _)| parts.contains_key(&Shard::of_name(name)));
            found.extend(changes.into_iter().map(|(name, change)| (name, change.txid)));
        }
        Ok(found)
    };
    let key = keys::batch(number);
    match store.get_checked(Purpose::Cleanup, &key, None, decode).await {
        Some((object, Ok(changes))) => (object.date.map(Timestamp::from), changes),
        Some((_, Err(damage))) => {
            store.report_damage(&Damaged { key, damage }, CONSEQUENCE);
            Default::default()
        }
        None => Default::default(),
    }
}
