//! Making the catalogue: its empty heads, and the entries of the names that are older than those.

use std::collections::BTreeSet;
use std::future::ready;
use std::pin::pin;

use futures::future::join_all;
use futures::{Stream, StreamExt, stream};
use roost_format::catalogue::{Batch, Entries, Entry, Head};
use roost_format::keys::{self, Shard};
use roost_format::table::raise_in;
use roost_format::{DatabaseName, DatabaseRecord, Stored};

use super::{enter, read_head, read_part, spill};
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::storage::record::is_from_a_backup;
use crate::storage::store::{PAGE_KEYS, Store};
use crate::world::Condition;

const PARTS_AT_ONCE: usize = 16;
const RECORDS_AT_ONCE: usize = 16;
/// A head that takes the place of a lost one begins this far past the runs that are left, and so past the lost head.
const REVISION_JUMP: u64 = 1 << 32;

/// Creates the heads that are not there. It must finish before `fleet` is given format 5, and never be called after that.
/// They are complete from the start only if the prefix `is_unused`.
pub async fn found(store: &Store, why: Purpose<'_>, is_unused: bool) {
    let create = async |part| {
        let head = Head::new(part, 0, is_unused).encode();
        store.write(why, &keys::catalogue_head(part), head, Condition::Absent).await;
    };
    join_all(Vec::from_iter(Shard::all().map(&create))).await;
}

/// For a fleet in which no node has run, so that nothing can contradict a record. See `mend_and_fill`.
pub async fn fill(store: &Store, why: Purpose<'_>) -> Result<(), Damaged> {
    mend_and_fill(store, why, |_| ready(Entries::new())).await
}

/// Enters every name that has a record or a creation marker into the parts that are incomplete, and makes damaged
/// parts anew. Nodes may serve meanwhile, since they enter whatever they claim.
///
/// Nodes believe a new head at once, so it begins with entries for the records that are `contradicted` in its part.
///
/// It can be stopped at any point. Another call passes over the complete parts, and the names that have entries.
pub(crate) async fn mend_and_fill<F: Future<Output = Entries>>(
    store: &Store,
    why: Purpose<'_>,
    contradicted: impl Fn(Shard) -> F,
) -> Result<(), Damaged> {
    let parts = Vec::from_iter(Shard::all().map(|it| fill_part(store, why, it, contradicted(it))));
    let filled: Vec<_> = stream::iter(parts).buffer_unordered(PARTS_AT_ONCE).collect().await;
    filled.into_iter().collect()
}

async fn fill_part(
    store: &Store,
    why: Purpose<'_>,
    part: Shard,
    contradicted: impl Future<Output = Entries>,
) -> Result<(), Damaged> {
    let known = match read_part(store, why, part).await {
        Err(damaged) if !damaged.damage.is_of_version() => {
            store.report_damage(&damaged, "making this part of the catalogue anew");
            let contradicted = contradicted.await;
            // That may have taken minutes, in which the part may have been put back.
            if read_part(store, why, part).await.is_err() {
                begin_anew(store, why, part, contradicted).await;
            }
            read_part(store, why, part).await
        }
        read => read,
    };
    let mut known = BTreeSet::from_iter(known?.into_keys());
    if read_head(store, why, part).await?.head.is_complete {
        return Ok(());
    }
    for root in [keys::DATABASES, keys::CREATION_MARKERS] {
        let mut pages = pin!(stored_names(store, why, root, part));
        while let Some(mut names) = pages.next().await {
            names.retain(|name| known.insert(name.clone()));
            let reads = Vec::from_iter(names.iter().map(|name| entry_of(store, why, name)));
            let names: Entries =
                stream::iter(reads).buffer_unordered(RECORDS_AT_ONCE).collect().await;
            if !names.is_empty() {
                enter(store, why, part, &Batch { names, ..Batch::default() }).await?;
                spill(store, why, part).await?;
            }
        }
    }
    let complete = |head: &Head| {
        let mut next = head.clone();
        (next.is_complete, next.revision) = (true, head.revision + 1);
        (!head.is_complete).then_some(next)
    };
    store.catalogue.part(part).swap(store, why, complete).await.map(drop)
}

/// The names of a part that have a key under `root`, a page at a time.
fn stored_names<'a>(
    store: &'a Store,
    why: Purpose<'a>,
    root: &'a str,
    part: Shard,
) -> impl Stream<Item = Vec<DatabaseName>> + 'a {
    stream::unfold(Some(None), move |after: Option<Option<String>>| async move {
        let page = store.list_page_of_shard(why, root, part, after?.as_deref()).await;
        let names = page.iter().filter_map(|key| keys::name_of(key)).collect();
        Some((names, page.get(PAGE_KEYS - 1).cloned().map(Some)))
    })
}

/// The names that a part vouches for, and whose records are not listed. It checks every byte of the part.
pub(crate) async fn unlisted_names(
    store: &Store,
    why: Purpose<'_>,
    part: Shard,
) -> Result<Vec<DatabaseName>, Damaged> {
    let mut entries = read_part(store, why, part).await?;
    let mut pages = pin!(stored_names(store, why, keys::DATABASES, part));
    while !entries.is_empty()
        && let Some(names) = pages.next().await
    {
        names.iter().for_each(|name| _ = entries.remove(name));
    }
    Ok(entries.into_keys().collect())
}

/// A record that cannot be read still shows that the name has been used.
async fn entry_of(store: &Store, why: Purpose<'_>, name: &DatabaseName) -> (DatabaseName, Entry) {
    let read = store.read::<DatabaseRecord>(why, &keys::database(name)).await;
    let entry = match read.ok().flatten().filter(|(record, _)| record.name == *name) {
        // A backup's record, put here by mistake, has an epoch that the true one may never reach.
        Some((record, _)) if !is_from_a_backup(store, why, &record).await => Entry::of(&record),
        _ => Entry::default(),
    };
    (name.clone(), entry)
}

/// Puts an incomplete head in the place of a damaged part. What can still be read of the old head is kept.
async fn begin_anew(store: &Store, why: Purpose<'_>, part: Shard, entries: Entries) {
    let key = keys::catalogue_head(part);
    let listed = store.list(why, &keys::catalogue_part(part), None).await;
    let revisions = listed.iter().filter_map(|key| Some(keys::catalogue_run_of(key)?.1.revision));
    let mut head =
        Head::new(part, revisions.max().unwrap_or(0).saturating_add(REVISION_JUMP), false);
    let found = store.get(why, &key, None).await;
    if let Some(old) =
        found.as_ref().and_then(|it| Head::decode(&it.bytes).ok()).filter(|it| it.part == part)
    {
        head.revision = head.revision.max(old.revision + 1);
        (head.terms, head.names.recent) = (old.terms, old.names.recent);
    }
    entries.into_iter().for_each(|(name, entry)| raise_in(&mut head.names.recent, name, entry));
    store.write(why, &key, head.encode(), Condition::of(found)).await;
}
