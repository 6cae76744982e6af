//! Taking deleted data out of a dead term's log that damage keeps from being swept.
//!
//! Such a log must stay as it is for a repair, and its term's record may be past reading or swapping. So
//! the commits of a database that has been deleted or replaced since are blanked where they lie. A pack
//! keeps its index and every offset, and the commits of the other databases are not touched.
//!
//! The evidence is the database's own record, which shows a replacement after the commit. No record from
//! then on needs it, and no swap from an earlier record can win. Every write here is conditional on the
//! version that was read, so none can bring back an object or undo a repair.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::{StreamExt, stream};
use roost_format::bundle::{self, Index, Label, Run};
use roost_format::{
    DatabaseName, DatabaseRecord, Epoch, LogRecord, TermId, TermRecord, TxId, keys,
};

use super::sweep::DATABASES_AT_ONCE;
use crate::cluster::Cluster;
use crate::runtime::purpose::Purpose;
use crate::storage::store::{Store, Written};
use crate::wal::fence_without_record;
use crate::world::{Condition, Object};

const WHY: Purpose<'static> = Purpose::Cleanup;

/// `sealed` is the term's record, if it can be read.
pub(super) async fn erase_deleted(cluster: &Cluster, dead: TermId, sealed: Option<&TermRecord>) {
    let store = &cluster.store;
    let packs = indexes(store, store.list(WHY, &keys::packs(dead), None).await).await;
    // Until a term is sealed, nobody else may write anything but seals in its log's cells.
    let is_unsealable = sealed.is_none() && has_lost_its_record(store, dead).await;
    let mut cells = Vec::new();
    if sealed.is_some() || is_unsealable {
        cells = store.list(WHY, &keys::log(dead), None).await;
    }
    if let Some(sealed) = sealed {
        let lost = BTreeSet::from_iter(sealed.losses.iter().map(|loss| sealed.key_of(loss.slot)));
        cells.retain(|key| !lost.contains(key));
    }
    let segments = indexes(store, cells).await;
    let runs = packs.iter().chain(&segments).flat_map(|(_, runs)| runs);
    let replaced = Replacements::read(store, runs.map(|run| run.name.clone()).collect()).await;
    let has_deleted = |(_, runs): &&(String, Vec<Run>)| runs.iter().any(|run| replaced.follow(run));

    for (key, _) in packs.iter().filter(has_deleted) {
        let Some(found) = read_in_place(store, dead, key).await else { continue };
        if let Ok((blanked, erased)) = bundle::erase(&found.bytes, |run| replaced.follow(run)) {
            overwrite(store, dead, key, found, blanked, &erased).await;
        }
    }
    let doomed = Vec::from_iter(segments.iter().filter(has_deleted));
    // A fence sets the segments aside among the packs, where the next attempt finds them.
    if is_unsealable && !doomed.is_empty() {
        _ = fence_without_record(cluster, WHY, dead).await;
    }
    let Some(sealed) = sealed.filter(|_| !doomed.is_empty()) else { return };
    // Every commit that a sealed log still needs is in its packs, unless one of those is damaged.
    for pack in &sealed.packs {
        let found = read_in_place(store, dead, &keys::pack(pack.id)).await;
        if found.is_none_or(|it| bundle::check(&it.bytes).is_err()) {
            return;
        }
    }
    for (key, _) in doomed {
        let Some(found) = read_in_place(store, dead, key).await else { continue };
        if let Ok((_, erased)) = bundle::erase(&found.bytes, |run| replaced.follow(run)) {
            overwrite(store, dead, key, found, bundle::seal(), &erased).await;
        }
    }
}

/// Not if it is of another format, or is denied only to readers.
async fn has_lost_its_record(store: &Store, term: TermId) -> bool {
    let key = keys::term(term);
    match store.read::<TermRecord>(WHY, &key).await {
        Ok(found) => found.is_none() && !store.is_listed(WHY, &key).await,
        Err(damaged) => !damaged.damage.is_of_version(),
    }
}

/// `None` for a bundle that belongs elsewhere. It stands in for no pack, and the numbers in its pointers
/// may be those of this term's other commits.
async fn read_in_place(store: &Store, dead: TermId, key: &str) -> Option<Object> {
    store.get(WHY, key, None).await.filter(|found| match Label::of(&found.bytes) {
        Ok(Label::Pack(id)) => keys::pack(id) == key,
        Ok(Label::Segment(term, _)) => {
            term == dead && (key.starts_with(keys::LOGS) || keys::is_set_aside(key))
        }
        _ => false,
    })
}

/// The overflow objects that `erased` commits point to go with them.
async fn overwrite(
    store: &Store,
    dead: TermId,
    key: &str,
    old: Object,
    new: Bytes,
    erased: &[LogRecord],
) {
    if new != old.bytes
        && let Written::Won(_) = store.write(WHY, key, new, Condition::Matches(old.version)).await
    {
        tracing::info!(key, "deleted data has been erased from a damaged log");
        let numbers = erased.iter().filter_map(LogRecord::overflow).flat_map(|it| it.objects());
        store.delete(WHY, &Vec::from_iter(numbers.map(|it| keys::overflow_object(dead, it)))).await;
    }
}

/// The runs in each of these bundles whose index can be read.
async fn indexes(store: &Store, keys: Vec<String>) -> Vec<(String, Vec<Run>)> {
    let read = |key: String| async move {
        let start = store.get(WHY, &key, Some(0..Label::BYTES)).await?;
        let head = store.get(WHY, &key, Some(0..bundle::head_bytes(&start.bytes).ok()?)).await?;
        let runs = Index::decode(&head.bytes).ok()?.runs.into_iter().map(|(run, _)| run);
        Some((key, runs.collect()))
    };
    let reads: Vec<_> = keys.into_iter().map(read).collect();
    let found: Vec<_> = stream::iter(reads).buffered(DATABASES_AT_ONCE).collect().await;
    found.into_iter().flatten().collect()
}

/// For each database whose record can be read: its epoch, and its last replacement.
struct Replacements(BTreeMap<DatabaseName, (Epoch, TxId)>);

impl Replacements {
    async fn read(store: &Store, names: BTreeSet<DatabaseName>) -> Self {
        let read = |name: DatabaseName| async move {
            let (record, _) =
                store.read::<DatabaseRecord>(WHY, &keys::database(&name)).await.ok()??;
            (record.name == name).then_some((name, (record.epoch, record.replaced)))
        };
        let reads: Vec<_> = names.into_iter().map(read).collect();
        let found: Vec<_> = stream::iter(reads).buffered(DATABASES_AT_ONCE).collect().await;
        Self(found.into_iter().flatten().collect())
    }

    /// Whether one came after all of a run.
    fn follow(&self, run: &Run) -> bool {
        self.0.get(&run.name).is_some_and(|&(epoch, at)| epoch >= run.epoch && at > run.last)
    }
}
