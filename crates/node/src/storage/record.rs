//! Reading a database's record, and bringing a copy of it up to date with commits from a log.

use std::borrow::Borrow;
use std::collections::BTreeMap;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join;
use roost_breaks::broken;
use roost_format::{
    Changes, CreationMarker, Damage, DatabaseName, DatabaseRecord, EPOCH_LEAD, Entry, Life,
    LogRecord, PackedPage, Page, PageNo, keys,
};
use roost_protocol::idempotency::IdempotencyIndex;
use rustc_hash::FxHashSet;

use super::catalogue::{Testimony, look_up};
use super::store::{PAGE_KEYS, Store};
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::Tasks;
use crate::world::{Condition, Version};

/// Replaying this many commits takes about a millisecond.
pub(crate) const COMMITS_PER_TURN: usize = 128;

/// Compressing this many pages takes about a millisecond.
const PAGES_PER_TURN: usize = 64;

/// Every release has given a backup's epochs at least this [lead](roost_format::EPOCH_LEAD).
const LEAST_BACKUP_LEAD: u64 = 1 << 24;

/// What a name's creation marker says of its first claim.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Creation {
    /// There is no marker.
    Undecided,
    Confirmed,
    Abandoned,
}

impl Creation {
    pub fn of(marker: &[u8]) -> Self {
        if CreationMarker::says_abandoned(marker) { Self::Abandoned } else { Self::Confirmed }
    }
}

pub async fn read_creation(store: &Store, why: Purpose<'_>, name: &DatabaseName) -> Creation {
    // Anything else may be a proxy's page.
    let check = |mark: &Bytes| CreationMarker::of(mark);
    let found = store.get_checked(why, &keys::creation_marker(name), None, check).await;
    found.map_or(Creation::Undecided, |(marker, _)| Creation::of(&marker.bytes))
}

pub(crate) async fn has_marker(store: &Store, why: Purpose<'_>, name: &DatabaseName) -> bool {
    read_creation(store, why, name).await != Creation::Undecided
}

/// Whether the catalogue or a lender's marker says that forks may share the name's layers.
pub(crate) async fn is_a_lender(store: &Store, why: Purpose<'_>, name: &DatabaseName) -> bool {
    let (is_marked, testimony) =
        join(has_lender_marker(store, why, name), look_up(store, why, name).boxed()).await;
    is_marked || testimony.map_or(true, |entry| entry.is_some_and(|it| it.has_lent))
}

/// See [`keys::lender_marker`].
pub(crate) async fn has_lender_marker(
    store: &Store,
    why: Purpose<'_>,
    name: &DatabaseName,
) -> bool {
    // Anything else may be a proxy's page.
    let check = |mark: &Bytes| mark.is_empty().then_some(()).ok_or(Damage::Malformed);
    store.get_checked(why, &keys::lender_marker(name), None, check).await.is_some()
}

/// Whether either marker shows that the name has had a record.
pub(crate) async fn is_marked(store: &Store, why: Purpose<'_>, name: &DatabaseName) -> bool {
    join(has_marker(store, why, name), has_lender_marker(store, why, name)).await != (false, false)
}

/// A database's record, unless the catalogue shows that it has been removed or set back.
pub async fn read_record(
    store: &Store,
    why: Purpose<'_>,
    name: &DatabaseName,
) -> Result<(DatabaseRecord, Condition), Damaged> {
    let (found, testimony) =
        join(read_record_however_old(store, why, name), look_up(store, why, name).boxed()).await;
    unless_contradicted(store, why, found?, &testimony).await
}

/// Fails if the catalogue contradicts a `record`, or the lack of one, that was read after the look-up had ended.
///
/// A record that is there passes while its part of the catalogue is damaged. Whoever serves it asks the
/// [stand-in](super::catalogue::stand_in) once it has the log's commits too. The lack of a record is not believed then.
pub(crate) fn hold_against(
    store: &Store,
    testimony: &Testimony,
    name: &DatabaseName,
    record: Option<&DatabaseRecord>,
) -> Result<(), Damaged> {
    let damage = match (testimony, record) {
        (Ok(Some(_)), None) => Damage::Missing,
        (Ok(Some(entry)), Some(record)) if record.epoch < entry.epoch => Damage::Older,
        (Ok(_), _) => return Ok(()),
        (Err(damaged), None) => return Err(damaged.clone()),
        (Err(damaged), Some(_)) => {
            store.report_damage(damaged, "only the feed vouches for this part's records");
            return Ok(());
        }
    };
    Err(Damaged::at(&keys::database(name))(damage))
}

/// The same, for what was `found` by a read beside the look-up.
pub(crate) async fn unless_contradicted(
    store: &Store,
    why: Purpose<'_>,
    found: (DatabaseRecord, Condition),
    testimony: &Testimony,
) -> Result<(DatabaseRecord, Condition), Damaged> {
    let judge = |(record, when): &(DatabaseRecord, Condition)| {
        hold_against(store, testimony, &record.name, (*when != Condition::Absent).then_some(record))
    };
    match judge(&found) {
        Err(damaged) if broken!(AnEntryIsHeldAgainstAnEarlierRead) => Err(damaged),
        // A claim and its entry may both have landed between the two reads. This one begins after the look-up.
        Err(_) => {
            let again = read_record_however_old(store, why, &found.0.name).boxed().await?;
            judge(&again).map(|()| again)
        }
        Ok(()) => Ok(found),
    }
}

/// For a caller that neither serves the record nor swaps it, or that asks the catalogue itself.
pub(crate) async fn read_record_however_old(
    store: &Store,
    why: Purpose<'_>,
    name: &DatabaseName,
) -> Result<(DatabaseRecord, Condition), Damaged> {
    let found = store.read(why, &keys::database(name)).await?;
    record_or_mark(store, why, name, found, async { is_marked(store, why, name).boxed().await })
        .await
}

/// Whether someone has copied the record here from a backup of this fleet. It names no owner and its epoch
/// outranks every log, so to believe it would drop all later commits, even those of an owner that still serves.
///
/// Its epoch leads the fleet's first. A restored fleet's own records usually have the same lead as that, and
/// they say that they were made for it. But the first epoch may be lost, and an earlier release's records do
/// not say. So the record must also have been written after a node had run here.
pub(crate) async fn is_from_a_backup(
    store: &Store,
    why: Purpose<'_>,
    record: &DatabaseRecord,
) -> bool {
    let has_evidence = || async {
        let first = store.unused_epoch().await;
        !record.is_made_for(first)
            && record.epoch.0.saturating_sub(first.0) >= EPOCH_LEAD
            && is_later_than_a_node(store, why, record).await
    };
    record.is_untouched_copy() && record.epoch.0 >= EPOCH_LEAD && has_evidence().boxed().await
}

/// Dates are in whole seconds. A tie counts only against a record that says that it is for another fleet.
async fn is_later_than_a_node(store: &Store, why: Purpose<'_>, record: &DatabaseRecord) -> bool {
    let found = store.get(why, &keys::database(&record.name), Some(0..1)).await;
    let Some(written) = found.and_then(|it| it.date) else { return false };
    let is_earlier = |date| date < written || date == written && record.serial > 0;
    for prefix in [keys::PEERS, keys::TERMS] {
        let by_nodes = store.list_objects(why, prefix, None, PAGE_KEYS).await;
        if by_nodes.iter().filter_map(|it| it.date).any(is_earlier) {
            return true;
        }
    }
    false
}

/// A backup's record has no pins, and an earlier release's leads too little to be [refused](is_from_a_backup).
/// Forks may still share its layers, so those must stay as they do after any loss of a record.
async fn keep_forks_if_from_a_backup(store: &Store, why: Purpose<'_>, record: &mut DatabaseRecord) {
    if record.forks().lost_up_to.is_some()
        || record.epoch.0.saturating_sub(store.unused_epoch().await.0) < LEAST_BACKUP_LEAD
    {
        return;
    }
    let key = keys::creation_marker(&record.name);
    let marker = store.get_checked(why, &key, None, |it| CreationMarker::of(it));
    let (marker, is_a_lender) = join(marker, is_a_lender(store, why, &record.name)).await;
    if is_a_lender || !matches!(marker, Some((_, Ok(it))) if !it.verdicts.has_lent) {
        record.life.forks.lost_up_to = Some(record.epoch);
    }
}

/// What to make of what a read of the record has `found`.
pub(crate) async fn record_or_mark(
    store: &Store,
    why: Purpose<'_>,
    name: &DatabaseName,
    mut found: Option<(DatabaseRecord, Version)>,
    is_marked: impl Future<Output = bool>,
) -> Result<(DatabaseRecord, Condition), Damaged> {
    let key = keys::database(name);
    if found.is_none() && is_marked.await {
        // Someone may have created both since the first read. A record is older than its mark.
        let again = store.read(why, &key).await?;
        found = Some(again.ok_or_else(|| Damaged::at(&key)(Damage::Missing))?);
    }
    match found {
        Some((record, version)) => {
            let mut record = store.expect_record_of(name, record).map_err(Damaged::at(&key))?;
            if is_from_a_backup(store, why, &record).await {
                return Err(Damaged::at(&key)(Damage::FromABackup));
            }
            if record.is_untouched_copy() && record.epoch.0 > LEAST_BACKUP_LEAD {
                Box::pin(keep_forks_if_from_a_backup(store, why, &mut record)).await;
            }
            Ok((record, Condition::Matches(version)))
        }
        None => Ok((DatabaseRecord::unused(name.clone()), Condition::Absent)),
    }
}

/// The first change to a page after a checkpoint is logged whole, so this reads no layer.
/// `log` begins with the commits that the record has borrowed. If they are given by value, each is freed once it is decrypted.
pub async fn replay(
    tasks: &Tasks,
    record: &mut DatabaseRecord,
    log: impl IntoIterator<Item = impl Borrow<LogRecord>>,
) -> Result<(), Damage> {
    replay_over(tasks, record, BTreeMap::new(), log).await
}

/// The same for a later part of a log. `pages` are those that it changes without having them whole.
pub(crate) async fn replay_over(
    tasks: &Tasks,
    record: &mut DatabaseRecord,
    mut pages: BTreeMap<PageNo, Page>,
    log: impl IntoIterator<Item = impl Borrow<LogRecord>>,
) -> Result<(), Damage> {
    let mut idempotency_records = IdempotencyIndex::default();
    let (mut stamped, mut last) = (Vec::new(), (record.page_count, record.txid, record.age));
    for (count, logged) in (1..).zip(log) {
        let (txid, packed) =
            (logged.borrow().txid, logged.borrow().packed_under(record.life_key())?);
        drop(logged);
        let (commit, stamp) = packed.unpack()?;
        if record.life_key().is_some() && !broken!(AReplayKeepsNoHistory) {
            stamped.push((stamp.unwrap_or_default(), packed));
        }
        if let list @ Some(_) = Life::unused_offs_in(&commit.idempotency_record) {
            record.life.unused_offs = list;
        }
        for step in commit.entries.iter().flat_map(Entry::records) {
            idempotency_records.insert(step.of_commit(txid), commit.age);
        }
        if let Some(additions) = record.additions_mut().filter(|_| !broken!(AReplayDropsEntries)) {
            commit.entries.into_iter().for_each(|entry| additions.folded.apply(entry));
        }
        let applied = Changes::from_bytes(commit.changes).apply(&mut pages);
        last = (applied.map_err(|_| Damage::Malformed)?, txid, commit.age);
        if !broken!(KeysDroppedAtAFailover) {
            idempotency_records.insert(commit.idempotency_record.of_commit(txid), commit.age);
        }
        if count % COMMITS_PER_TURN == 0 {
            tasks.yield_now().await;
        }
    }
    let mut history = std::mem::take(&mut record.life.history);
    history.extend(record, stamped);
    record.set_history(history);
    (record.page_count, record.txid, record.age) = last;
    assert!(record.txid >= record.last_txid(), "a replay takes in all that was borrowed");
    record.borrowed.clear();
    idempotency_records.close_block();
    record
        .idempotency_records
        .extend(idempotency_records.blocks_from(0).map(|(_, block)| block.clone()));
    let mut inline = pack_pages(tasks, pages.into_iter().rev().collect()).await;
    inline.append(&mut record.pages);
    let mut is_new = is_new_to(record.page_count);
    inline.retain(|(number, _)| is_new(*number));
    record.pages = inline;
    Ok(())
}

pub(crate) async fn pack_pages(
    tasks: &Tasks,
    pages: Vec<(PageNo, Page)>,
) -> Vec<(PageNo, PackedPage)> {
    let mut packed = Vec::with_capacity(pages.len());
    for (number, page) in pages {
        packed.push((number, PackedPage::pack(&page)));
        if packed.len() % PAGES_PER_TURN == 0 {
            tasks.yield_now().await;
        }
    }
    packed
}

/// Given versions of pages, newest first, tells which are the current ones of a database of this size.
pub(crate) fn is_new_to(page_count: u32) -> impl FnMut(PageNo) -> bool {
    let mut seen = FxHashSet::default();
    move |number| number.0 <= page_count && seen.insert(number)
}
