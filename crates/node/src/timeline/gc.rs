//! Deleting the layers that a term's swaps have dropped, so that none is forgotten if it dies.
//!
//! A term lists a database in its own record, as a *GC intent*, before it writes or drops a layer of it, and
//! until nothing is left to delete. The list goes out with the lease, so it costs no write. The
//! sweep looks for [orphans](crate::database::orphans) among the layers of those that a dead term had listed.
//!
//! The list has a limit, at which checkpoints wait for deletions. But if the bucket refuses deletes
//! altogether, waiting would stop the node, and garbage is the lesser harm. Databases then leave the
//! list before their layers have gone, for a [deferred search](super::deferred). So does one that was deleted.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::{join, join_all};
use parking_lot::Mutex;
use roost_breaks::broken;
use roost_format::{DatabaseName, LayerRef, NewLayer, PartId, Subject, Tenant, keys};
use roost_protocol::scheduler::Account;

use super::deferred::{FIRST_WAIT, defer};
use crate::database::{Term, orphans};
use crate::request::Failure;
use crate::runtime::purpose::Purpose;
use crate::storage::layer::Layer;
use crate::storage::store::LATE_WRITES;
use crate::world::Instant;

/// While the list has room, the databases that were deleted within this long share a deferred search.
const DEFER_EVERY: Duration = Duration::from_secs(10);
/// A database that was listed in advance stays so for this long, which is two renewals.
const EXPECTED_WITHIN: Duration = Duration::from_secs(8);
const ROUND: Duration = Duration::from_secs(1);
const SEARCHES_PER_ROUND: usize = 16;
/// A tenant's uploads may have one place in the list for each so many that are left for uploads.
const FREE_PER_UPLOAD: usize = 4;

#[derive(Default)]
pub(crate) struct GarbageCollector(Mutex<BTreeMap<DatabaseName, GcIntent>>);

/// The right to write and drop layers of one database. It keeps the database listed.
#[derive(Clone)]
pub(crate) struct GcIntent(Arc<Listing>);

struct Listing {
    name: DatabaseName,
    /// The first of the term's record that has it.
    revision: u64,
    left: Mutex<LeftToDo>,
    /// The first tenant to upload layers under it.
    uploader: OnceLock<Tenant>,
}

#[derive(Default)]
struct LeftToDo {
    expected_until: Option<Instant>,
    deletions: Vec<PartId>,
    search_at: Option<Instant>,
    /// It has been deleted or replaced since it was last given a deferred search.
    was_replaced: bool,
}

impl GcIntent {
    /// Waits for a renewal, unless the database [is listed](Self::expect) already.
    pub async fn begin(term: &Term, name: &DatabaseName) -> Self {
        loop {
            let listed = Self::list(term, &mut term.garbage_collector.0.lock(), name);
            if let Some(gc_intent) = listed {
                if !broken!(AGcIntentIsNotPublished) {
                    term.wal.lease.hasten(gc_intent.0.revision).await;
                }
                return gc_intent;
            }
            term.tasks.sleep(ROUND).await;
        }
    }

    /// The same for an import or a fork. One that is refused or abandoned keeps its place for minutes, at
    /// no cost to its sender. So uploads have half of the list, and those who hold most of that are refused.
    pub async fn begin_upload(term: &Term, account: &Account) -> Result<Self, Failure> {
        let gc_intent = {
            let mut gc_intents = term.garbage_collector.0.lock();
            let uploaders = || gc_intents.values().filter_map(|it| it.0.uploader.get());
            let free = (term.service.config.max_gc_intents / 2).saturating_sub(uploaders().count());
            let own = uploaders().filter(|&tenant| *tenant == account.tenant).count();
            let has_a_place =
                gc_intents.get(&account.database).is_some_and(|it| it.0.uploader.get().is_some());
            (has_a_place || own * FREE_PER_UPLOAD < free)
                .then(|| Self::list(term, &mut gc_intents, &account.database))
                .flatten()
                .inspect(|it| _ = it.0.uploader.get_or_init(|| account.tenant.clone()))
        };
        let why = "Too many of this tenant's imports and forks have not been cleared up yet";
        let _listed = gc_intent.ok_or_else(|| Failure::overloaded(why))?;
        Ok(Self::begin(term, &account.database).await)
    }

    /// Has the database listed by the next ordinary renewal, and tells whether it is by now.
    pub fn expect(term: &Term, name: &DatabaseName) -> bool {
        let listed = Self::list(term, &mut term.garbage_collector.0.lock(), name);
        listed.is_some_and(|gc_intent| {
            gc_intent.0.left.lock().expected_until = Some(term.tasks.now() + EXPECTED_WITHIN);
            term.wal.lease.has_published(gc_intent.0.revision) || broken!(AGcIntentIsNotPublished)
        })
    }

    /// For a database that is about to be deleted or replaced: a late copy of any layer that it has ever had
    /// would bring its data back. One that has no layers now may find the list full, and is left to the scrubber.
    pub fn note_replacement(term: &Term, name: &DatabaseName) {
        let listed = Self::list(term, &mut term.garbage_collector.0.lock(), name);
        listed.inspect(|gc_intent| gc_intent.0.left.lock().was_replaced = true);
    }

    fn list(
        term: &Term,
        gc_intents: &mut BTreeMap<DatabaseName, Self>,
        name: &DatabaseName,
    ) -> Option<Self> {
        if !gc_intents.contains_key(name) && gc_intents.len() < term.service.config.max_gc_intents {
            let revision = term.wal.lease.amend(|record| record.gc_intents.push(name.clone()));
            let (left, uploader) = Default::default();
            let listing = Listing { name: name.clone(), revision, left, uploader };
            gc_intents.insert(name.clone(), Self(Arc::new(listing)));
        }
        gc_intents.get(name).cloned()
    }

    /// False if something else has the layer's key.
    pub async fn write_layer(&self, term: &Term, why: Purpose<'_>, layer: &NewLayer) -> bool {
        let written = term.service.store.write_layer(why, &self.0.name, layer).await;
        if written.was_repeated {
            self.search_at(term.tasks.now() + LATE_WRITES);
        }
        !written.is_taken
    }

    /// A swap of this term's has dropped the layer, and nothing reads it any more.
    pub fn delete(&self, layer: &LayerRef) {
        self.0.left.lock().deletions.extend(layer.parts());
    }

    /// A swap of this term's has dropped the layer. It is deleted once nothing reads it.
    pub fn retire(&self, layer: &Layer) {
        let intent = self.clone();
        layer.retire(move |dropped| intent.delete(dropped));
    }

    /// For when it is not known which layers to delete. Of two times, the later stands.
    pub fn search_at(&self, time: Instant) {
        let search_at = &mut self.0.left.lock().search_at;
        *search_at = Some(time).max(*search_at);
    }

    /// Whether nobody is writing or dropping layers, or is about to. It is asked of the garbage collector's own
    /// copy, under its lock, so that no other can be made meanwhile.
    fn is_idle(&self, now: Instant) -> bool {
        Arc::strong_count(&self.0) == 1 && self.0.left.lock().expected_until < Some(now)
    }

    fn has_work_left(&self) -> bool {
        let left = self.0.left.lock();
        !left.deletions.is_empty() || left.search_at.is_some() || left.was_replaced
    }

    fn take_deletions(&self) -> Vec<String> {
        let parts = std::mem::take(&mut self.0.left.lock().deletions);
        parts.into_iter().map(|part| keys::part(&self.0.name, part)).collect()
    }
}

pub(crate) async fn collect_layers(term: Arc<Term>) {
    join(delete_and_search(&term), shorten_list(&term)).await;
}

async fn delete_and_search(term: &Term) {
    loop {
        term.tasks.sleep_about(ROUND).await;
        let now = term.tasks.now();
        let (mut keys, mut deleting, mut searches) = (Vec::new(), Vec::new(), Vec::new());
        for gc_intent in term.garbage_collector.0.lock().values() {
            if let deletions @ [_, ..] = &gc_intent.take_deletions()[..] {
                keys.extend_from_slice(deletions);
                // A copy keeps its database listed.
                deleting.push(gc_intent.clone());
            }
            if searches.len() < SEARCHES_PER_ROUND {
                let search_at = &mut gc_intent.0.left.lock().search_at;
                searches.extend(search_at.take_if(|at| *at <= now).map(|_| gc_intent.clone()));
            }
        }
        term.service.store.delete(Purpose::Cleanup, &keys).await;
        drop(deleting);
        join_all(searches.into_iter().map(|gc_intent| search(term, gc_intent))).await;
    }
}

async fn shorten_list(term: &Term) {
    let mut deferred = term.tasks.now();
    loop {
        term.tasks.sleep_about(ROUND).await;
        let is_crowded =
            term.garbage_collector.0.lock().len() >= term.service.config.max_gc_intents / 2;
        if is_crowded && term.service.store.is_failing_to_delete() {
            let now = term.tasks.now();
            let give_up = |gc_intent: &GcIntent| {
                let is_stuck = gc_intent.is_idle(now) && gc_intent.has_work_left();
                if is_stuck {
                    *gc_intent.0.left.lock() = LeftToDo::default();
                    term.service.metrics.garbage_unlisted.inc();
                }
                is_stuck
            };
            defer_searches(term, give_up, Duration::ZERO).await;
        }
        if is_crowded || term.tasks.now() - deferred >= DEFER_EVERY {
            deferred = term.tasks.now();
            let was_replaced = |it: &GcIntent| std::mem::take(&mut it.0.left.lock().was_replaced);
            defer_searches(term, was_replaced, FIRST_WAIT).await;
        }
        let (now, mut gc_intents) = (term.tasks.now(), term.garbage_collector.0.lock());
        let before = gc_intents.len();
        gc_intents.retain(|_, gc_intent| !gc_intent.is_idle(now) || gc_intent.has_work_left());
        if gc_intents.len() < before {
            term.wal.lease.amend(|record| record.gc_intents = gc_intents.keys().cloned().collect());
        }
    }
}

/// Only its caller takes databases off the list, so they stay there until the bucket has their search.
async fn defer_searches(term: &Term, take_work: impl Fn(&GcIntent) -> bool, wait: Duration) {
    let names: Vec<_> = (term.garbage_collector.0.lock().values())
        .filter(|gc_intent| take_work(gc_intent))
        .map(|gc_intent| gc_intent.0.name.clone())
        .collect();
    if !names.is_empty() {
        defer(&term.service, Subject::Layers(names), wait).await;
    }
}

async fn search(term: &Term, gc_intent: GcIntent) {
    if !orphans::remove(&term.service, &gc_intent.0.name).await {
        gc_intent.search_at(term.tasks.now() + EXPECTED_WITHIN);
    }
}
