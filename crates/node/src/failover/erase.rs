//! Taking deleted data out of a dead term's log that damage keeps from being swept.
//!
//! Such a log must stay as it is for a repair, and its term's record may be past reading or swapping. So
//! the commits of a database that has been deleted or replaced since are blanked where they lie. A pack
//! keeps its index and every offset, and the commits of the other databases are not touched.
//!
//! Commits of format 4 went with their key. They are blanked only if they are damaged, to let the sweep finish.
//!
//! The evidence is the database's own record, which shows a replacement after the commit. No record from
//! then on needs it, and no swap from an earlier record can win. Every write here is conditional on the
//! version that was read, so none can bring back an object or undo a repair.
//!
//! What fails a checksum may be only a bad copy in a cache, and is never written back. So an object that is
//! itself damaged is erased from only if nobody needs the damaged part, by the evidence on which a sweep
//! would drop it. That leaves the object whole, and the next sweep may finish.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use roost_format::bundle::{self, Index, Label, Run};
use roost_format::{Damage, DatabaseName, DatabaseRecord, LogRecord, TermId, TermRecord, keys};
use roost_protocol::custody::{Custody, Logged, Newest};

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
    let segments = indexes(store, cells).await;
    let mut newest = Newest::default();
    for run in packs.iter().chain(&segments).flat_map(|(_, runs)| runs.iter().flatten()) {
        newest.note(&run.name, run.epoch, run.last);
    }
    let records = Records::read(store, dead, &newest).await;
    let has_deleted = |runs: &Runs| runs.iter().flatten().any(|run| records.is_deleted(run));

    for (key, _) in packs.iter().filter(|(_, runs)| has_deleted(runs)) {
        if let Some(found) = read_in_place(store, dead, key).await {
            blank(store, &records, key, &found).await;
        }
    }
    // A fence sets the segments aside among the packs, where the next attempt finds them.
    let is_exposed = |run: &Run| records.is_deleted(run) && records.may_be_plain(run);
    if is_unsealable && segments.iter().any(|(_, runs)| runs.iter().flatten().any(is_exposed)) {
        _ = fence_without_record(cluster, WHY, dead).await;
    }
    let Some(sealed) = sealed else { return };
    let is_unreadable = |runs: &Runs| runs.as_ref().is_err_and(|damage| !damage.is_of_version());
    let seals = BTreeSet::from_iter(sealed.seals.iter().map(|&slot| sealed.key_of(slot)));
    let mut damaged = Vec::new();
    for (key, _) in segments.iter().filter(|(_, runs)| has_deleted(runs) || is_unreadable(runs)) {
        let Some(found) = store.get(WHY, key, None).await else { continue };
        let lost = sealed.losses.iter().map(|it| it.slot).find(|&it| sealed.key_of(it) == *key);
        // Anything else in a lost slot must keep its version, by which mending knows that the slot was free.
        let is_in_place = matches!(Label::of_whole(&found.bytes), Ok(Label::Segment(term, slot))
            if term == dead && lost.is_none_or(|lost| lost == slot));
        let is_blanked = is_in_place && blank(store, &records, key, &found).await;
        if !is_blanked && lost.is_none() && !seals.contains(key) {
            damaged.push((key, found.version));
        }
    }
    // Every commit that a sealed log still needs is in a lost slot or in its packs, if those are whole.
    if !damaged.is_empty() && has_whole_packs(store, sealed).await {
        for (key, version) in damaged {
            store.write(WHY, key, bundle::seal(), Condition::Matches(version)).await;
        }
    }
}

async fn has_whole_packs(store: &Store, sealed: &TermRecord) -> bool {
    for pack in &sealed.packs {
        let found = read_in_place(store, sealed.member.term, &keys::pack(pack.id)).await;
        if found.is_none_or(|it| bundle::check(&it.bytes).is_err()) {
            return false;
        }
    }
    true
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
    store.get(WHY, key, None).await.filter(|found| match Label::of_whole(&found.bytes) {
        Ok(Label::Pack(id)) => keys::pack(id) == key,
        Ok(Label::Segment(term, _)) => term == dead && keys::is_set_aside(key),
        _ => false,
    })
}

/// False if damage is in the way. The overflow objects that the erased commits point to go with them.
async fn blank(store: &Store, records: &Records, key: &str, old: &Object) -> bool {
    let erased =
        bundle::erase(&old.bytes, |run| records.is_deleted(run), |run| records.is_needless(run));
    let Ok((new, erased)) = erased else { return false };
    let when = Condition::Matches(old.version.clone());
    if new != old.bytes
        && let Written::Won(_) = store.write(WHY, key, new, when).await
    {
        tracing::info!(key, "deleted data has been erased from a damaged log");
        let numbers = erased.iter().filter_map(LogRecord::overflow).flat_map(|it| it.objects());
        let objects = numbers.map(|it| keys::overflow_object(records.dead, it));
        store.delete(WHY, &Vec::from_iter(objects)).await;
    }
    true
}

/// Of one bundle, or why its index cannot be read.
type Runs = Result<Vec<Run>, Damage>;

async fn indexes(store: &Store, keys: Vec<String>) -> Vec<(String, Runs)> {
    let read = |key: String| async move {
        let start = store.get(WHY, &key, Some(0..Label::BYTES)).await?;
        let head = match Label::of(&start.bytes) {
            Ok(Label::Seal | Label::Sheet(_)) => return None,
            Ok(_) => bundle::head_bytes(&start.bytes).ok().map(|end| 0..end),
            Err(_) => None,
        };
        let index = Index::decode_despite_label(&store.get(WHY, &key, head).await?.bytes);
        Some((key, index.map(|index| index.runs.into_iter().map(|(run, _)| run).collect())))
    };
    let reads: Vec<_> = keys.into_iter().map(read).collect();
    let found: Vec<_> = stream::iter(reads).buffered(DATABASES_AT_ONCE).collect().await;
    found.into_iter().flatten().collect()
}

/// Those records of the databases in a dead term's log that can be read, without their contents.
struct Records {
    dead: TermId,
    /// Each with its database's newest commit in the log.
    by_name: BTreeMap<DatabaseName, (DatabaseRecord, Logged)>,
}

impl Records {
    async fn read(store: &Store, dead: TermId, newest: &Newest) -> Self {
        let read = |name: DatabaseName, newest| async move {
            let (mut record, _) =
                store.read::<DatabaseRecord>(WHY, &keys::database(&name)).await.ok()??;
            (record.pages, record.idempotency_records) = Default::default();
            (record.name == name).then_some((name, (record, newest)))
        };
        let reads: Vec<_> = newest.iter().map(|(name, it)| read(name.clone(), it)).collect();
        let found: Vec<_> = stream::iter(reads).buffered(DATABASES_AT_ONCE).collect().await;
        Self { dead, by_name: found.into_iter().flatten().collect() }
    }

    /// Whether a replacement came after all of a run.
    fn is_deleted(&self, run: &Run) -> bool {
        self.by_name
            .get(&run.name)
            .is_some_and(|(it, _)| it.epoch >= run.epoch && it.replaced > run.last)
    }

    fn may_be_plain(&self, run: &Run) -> bool {
        self.by_name.get(&run.name).is_none_or(|(record, _)| record.has_plain_past())
    }

    /// Not by a record that a later commit contradicts. That comes of an older copy, and a repair may need the run.
    fn is_needless(&self, run: &Run) -> bool {
        self.by_name.get(&run.name).is_some_and(|(record, newest)| {
            let custody = |logged| Custody::of(logged, self.dead, Some(record));
            custody(*newest).is_ok()
                && custody(Logged { epoch: run.epoch, txid: run.last }) == Ok(Custody::Record)
        })
    }
}
