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

use futures::future::join3;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use roost_breaks::broken;
use roost_format::{DatabaseName, DatabaseRecord, ObjectRef, PartId, Subject, Timestamp, keys};
use roost_protocol::scheduler::Account;

use super::backend::Backend;
use super::deferred::{FIRST_WAIT, defer, defer_visits};
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::unless;
use crate::storage::layer::Layer;
use crate::wal::Wal;
use crate::world::Instant;

/// While the list has room, the databases that were deleted within this long share a deferred search.
const DEFER_EVERY: Duration = Duration::from_secs(10);
/// A database that was listed in advance stays so for this long, which is two renewals.
const EXPECTED_WITHIN: Duration = Duration::from_secs(8);
const ROUND: Duration = Duration::from_secs(1);
const SEARCHES_AT_ONCE: usize = 16;

/// One term's GC intents, and the deletions and searches that they stand for.
pub(crate) struct GarbageCollector {
    backend: Arc<Backend>,
    wal: Arc<Wal>,
    intents: Mutex<BTreeMap<DatabaseName, GcIntent>>,
}

/// The right to write and drop layers of one database. It keeps the database listed.
#[derive(Clone)]
pub(crate) struct GcIntent(Arc<Listing>);

struct Listing {
    name: DatabaseName,
    /// The first revision of the term's record that lists the database.
    revision: u64,
    left: Mutex<LeftToDo>,
    /// The first account to upload layers under it.
    uploader: OnceLock<Account>,
}

#[derive(Default)]
struct LeftToDo {
    expected_until: Option<Instant>,
    deletions: Vec<PartId>,
    search_at: Option<Instant>,
    is_being_searched: bool,
    /// It has been deleted or replaced since it was last given a deferred search.
    was_replaced: bool,
    /// It needs a note that brings a visitor at this time.
    visit_at: Option<Timestamp>,
}

impl GarbageCollector {
    pub(super) fn new(backend: Arc<Backend>, wal: Arc<Wal>) -> Self {
        Self { backend, wal, intents: Mutex::default() }
    }

    /// Waits for a renewal, unless the database [is listed](Self::expect) already.
    pub async fn begin(&self, name: &DatabaseName) -> GcIntent {
        loop {
            let listed = self.list(&mut self.intents.lock(), name);
            if let Some(gc_intent) = listed {
                if !broken!(AGcIntentIsNotPublished) {
                    self.wal.lease.hasten(gc_intent.0.revision).await;
                }
                return gc_intent;
            }
            self.wal.tasks.sleep(ROUND).await;
        }
    }

    /// The same for layers that another node is going to upload for `account`. `None` if the list is
    /// full, or unless `has_room` agrees. That is given the accounts whose uploads are listed already.
    pub async fn begin_upload(
        &self,
        account: &Account,
        has_room: impl FnOnce(&[&Account]) -> bool,
    ) -> Option<GcIntent> {
        let _listed = {
            let mut gc_intents = self.intents.lock();
            let uploaders =
                || Vec::from_iter(gc_intents.values().filter_map(|it| it.0.uploader.get()));
            let has_a_place =
                gc_intents.get(&account.database).is_some_and(|it| it.0.uploader.get().is_some());
            (has_a_place || has_room(&uploaders()))
                .then(|| self.list(&mut gc_intents, &account.database))
                .flatten()
                .inspect(|it| _ = it.0.uploader.get_or_init(|| account.clone()))?
        };
        Some(self.begin(&account.database).await)
    }

    /// Has the database listed by the next ordinary renewal, and tells whether it is by now.
    pub fn expect(&self, name: &DatabaseName) -> bool {
        let listed = self.list(&mut self.intents.lock(), name);
        listed.is_some_and(|gc_intent| {
            gc_intent.0.left.lock().expected_until = Some(self.wal.tasks.now() + EXPECTED_WITHIN);
            self.wal.lease.has_published(gc_intent.0.revision) || broken!(AGcIntentIsNotPublished)
        })
    }

    /// For a database that is about to be deleted or replaced: a late copy of any layer that it has ever had
    /// would bring its data back. One that has no layers now may find the list full, and is left to the scrubber.
    pub fn note_replacement(&self, name: &DatabaseName) {
        let listed = self.list(&mut self.intents.lock(), name);
        listed.inspect(|gc_intent| gc_intent.0.left.lock().was_replaced = true);
    }

    /// Has a note left that brings a visitor. Of two times, the later stands. It does not wait, so if the
    /// list is full the database is left to its next checkpoint, or to the scrubber.
    pub fn visit_at(&self, name: &DatabaseName, due: Timestamp) {
        let listed = self.list(&mut self.intents.lock(), name);
        if let Some(gc_intent) = listed.filter(|_| !broken!(ASleeperIsNotVisited)) {
            let visit_at = &mut gc_intent.0.left.lock().visit_at;
            *visit_at = Some(due).max(*visit_at);
        }
    }

    fn list(
        &self,
        gc_intents: &mut BTreeMap<DatabaseName, GcIntent>,
        name: &DatabaseName,
    ) -> Option<GcIntent> {
        if !gc_intents.contains_key(name) && gc_intents.len() < self.backend.config.max_gc_intents {
            let revision = self.wal.lease.amend(|record| record.gc_intents.push(name.clone()));
            let (left, uploader) = Default::default();
            let listing = Listing { name: name.clone(), revision, left, uploader };
            gc_intents.insert(name.clone(), GcIntent(Arc::new(listing)));
        }
        gc_intents.get(name).cloned()
    }

    /// Runs for as long as the term. `search` looks for a database's orphans, and returns false if
    /// that should be tried again.
    pub async fn run<F: Future<Output = bool>>(&self, search: impl Fn(DatabaseName) -> F) {
        join3(self.delete(), self.search(search), self.shorten_list()).await;
    }

    async fn delete(&self) {
        loop {
            self.wal.tasks.sleep_about(ROUND).await;
            let (mut keys, mut deleting) = (Vec::new(), Vec::new());
            for gc_intent in self.intents.lock().values() {
                if let deletions @ [_, ..] = &gc_intent.take_deletions()[..] {
                    keys.extend_from_slice(deletions);
                    // A copy keeps its database listed.
                    deleting.push(gc_intent.clone());
                }
            }
            self.backend.store.delete(Purpose::Cleanup, &keys).await;
        }
    }

    /// A search among a long history's objects may take minutes, so none waits for another.
    async fn search<F: Future<Output = bool>>(&self, search: impl Fn(DatabaseName) -> F) {
        let search = async |gc_intent: GcIntent| {
            if !search(gc_intent.0.name.clone()).await {
                gc_intent.search_at(self.wal.tasks.now() + EXPECTED_WITHIN);
            }
            gc_intent.0.left.lock().is_being_searched = false;
        };
        let mut searches = FuturesUnordered::new();
        loop {
            let carry_on = searches.by_ref().chain(stream::pending()).count();
            unless(self.wal.tasks.sleep_about(ROUND), carry_on).await;
            // A search would wait for its own deletes, and keep its database in the list meanwhile.
            if self.backend.store.is_failing_to_delete() {
                continue;
            }
            let now = self.wal.tasks.now();
            let begin_if_due = |gc_intent: &&GcIntent| {
                let mut left = gc_intent.0.left.lock();
                let is_due =
                    !left.is_being_searched && left.search_at.take_if(|at| *at <= now).is_some();
                left.is_being_searched |= is_due;
                is_due
            };
            let room = SEARCHES_AT_ONCE - searches.len();
            searches.extend(
                self.intents.lock().values().filter(begin_if_due).take(room).cloned().map(&search),
            );
        }
    }

    async fn shorten_list(&self) {
        let mut deferred = self.wal.tasks.now();
        loop {
            self.wal.tasks.sleep_about(ROUND).await;
            let is_crowded = self.intents.lock().len() >= self.backend.config.max_gc_intents / 2;
            if is_crowded && self.backend.store.is_failing_to_delete() {
                let now = self.wal.tasks.now();
                let give_up = |gc_intent: &GcIntent| {
                    let is_stuck = gc_intent.is_idle(now)
                        && gc_intent.has_work_left()
                        && gc_intent.0.left.lock().visit_at.is_none();
                    if is_stuck {
                        *gc_intent.0.left.lock() = LeftToDo::default();
                        self.backend.storage.metrics.garbage_unlisted.inc();
                    }
                    is_stuck
                };
                self.defer_searches(give_up, Duration::ZERO).await;
            }
            if is_crowded || self.wal.tasks.now() - deferred >= DEFER_EVERY {
                deferred = self.wal.tasks.now();
                let was_replaced =
                    |it: &GcIntent| std::mem::take(&mut it.0.left.lock().was_replaced);
                self.defer_searches(was_replaced, FIRST_WAIT).await;
                self.leave_notes().await;
            }
            let (now, mut gc_intents) = (self.wal.tasks.now(), self.intents.lock());
            let before = gc_intents.len();
            gc_intents.retain(|_, gc_intent| !gc_intent.is_idle(now) || gc_intent.has_work_left());
            if gc_intents.len() < before {
                self.wal
                    .lease
                    .amend(|record| record.gc_intents = gc_intents.keys().cloned().collect());
            }
        }
    }

    /// Visits that are due at about the same time share a note, for the last of those times.
    async fn leave_notes(&self) {
        let take = |it: &GcIntent| Some((it.0.left.lock().visit_at.take()?, it.0.name.clone()));
        let mut visits = Vec::from_iter(self.intents.lock().values().filter_map(take));
        visits.sort();
        while let Some(&(due, _)) = visits.last() {
            let earlier =
                visits.partition_point(|(at, _)| *at + self.backend.cluster.retain().step() < due);
            let names = visits.drain(earlier..).map(|(_, name)| name).collect();
            defer_visits(&self.backend, names, due).await;
        }
    }

    /// Only its caller takes databases off the list, so they stay there until the bucket has their search.
    async fn defer_searches(&self, take_work: impl Fn(&GcIntent) -> bool, wait: Duration) {
        let names: Vec<_> = (self.intents.lock().values())
            .filter(|gc_intent| take_work(gc_intent))
            .map(|gc_intent| gc_intent.0.name.clone())
            .collect();
        if !names.is_empty() {
            defer(&self.backend, Subject::Layers(names), wait).await;
        }
    }
}

impl GcIntent {
    pub(super) fn database(&self) -> &DatabaseName {
        &self.0.name
    }

    /// A swap of this term's has dropped the object, and nothing reads it any more.
    pub(super) fn delete(&self, object: impl Into<ObjectRef>) {
        self.0.left.lock().deletions.extend(object.into().parts());
    }

    /// A swap of this term's has dropped the layer. It is deleted once nothing reads it.
    pub(super) fn retire(&self, layer: &Layer) {
        let intent = self.clone();
        layer.retire(move |dropped| intent.delete(dropped));
    }

    /// A swap of this term's has put `record` in the place of one that had these layers.
    pub(super) fn retire_dropped(&self, layers: &[Arc<Layer>], record: &DatabaseRecord) {
        for layer in layers.iter().filter(|layer| !record.has_layer(layer.reference.id)) {
            if record.names(layer.reference.id) { layer.leave_disk() } else { self.retire(layer) }
        }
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
        !left.deletions.is_empty()
            || left.search_at.is_some()
            || left.was_replaced
            || left.visit_at.is_some()
    }

    fn take_deletions(&self) -> Vec<String> {
        let parts = std::mem::take(&mut self.0.left.lock().deletions);
        parts.into_iter().map(|part| keys::part(&self.0.name, part)).collect()
    }
}
