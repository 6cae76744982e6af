//! Deleting the layers that a term's swaps have dropped, so that none is forgotten if it dies.
//!
//! A term lists an entity as *untidy* in its own record before it writes or drops a layer of it, and
//! until nothing is left to delete. The list goes out with the lease, so it costs no write. The
//! sweep looks for [orphans](super::orphans) among the layers of those that a dead term had listed.
//!
//! The list has a limit, at which checkpoints wait for deletions. But if the bucket refuses deletes
//! altogether, waiting would stop the node, and garbage is the lesser harm. Entities then leave the
//! list before their layers have gone, and only this term's memory knows of those.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use parking_lot::Mutex;
use roost_breaks::broken;
use roost_format::{EntityName, LayerRef, NewLayer, PartId, keys};

use super::orphans;
use crate::store::{LATE_WRITES, Purpose};
use crate::term::Term;
use crate::world::Instant;

/// A few megabytes. Further layers that cannot be deleted stay in the bucket for good.
const MAX_UNLISTED: usize = 50_000;
/// An entity that was listed in advance stays so for this long, which is two renewals.
const EXPECTED_WITHIN: Duration = Duration::from_secs(8);
const ROUND: Duration = Duration::from_secs(1);
const SEARCHES_PER_ROUND: usize = 16;

#[derive(Default)]
pub(crate) struct Janitor(Mutex<BTreeMap<EntityName, Errand>>);

/// The right to write and drop layers of one entity. It keeps the entity listed.
#[derive(Clone)]
pub(crate) struct Errand(Arc<Listing>);

struct Listing {
    name: EntityName,
    /// The first of the term's record that has it.
    revision: u64,
    left: Mutex<LeftToDo>,
}

#[derive(Default)]
struct LeftToDo {
    expected_until: Option<Instant>,
    deletions: Vec<PartId>,
    search_at: Option<Instant>,
}

impl Errand {
    /// Waits for a renewal, unless the entity [is listed](Self::expect) already.
    pub async fn begin(term: &Term, name: &EntityName) -> Self {
        loop {
            if let Some(errand) = Self::list(term, name) {
                if !broken!(UntidyIsNotPublished) {
                    term.lease.hasten(errand.0.revision).await;
                }
                return errand;
            }
            term.tasks.sleep(ROUND).await;
        }
    }

    /// Has the entity listed by the next ordinary renewal, and tells whether it is by now.
    pub fn expect(term: &Term, name: &EntityName) -> bool {
        Self::list(term, name).is_some_and(|errand| {
            errand.0.left.lock().expected_until = Some(term.tasks.now() + EXPECTED_WITHIN);
            term.lease.has_published(errand.0.revision) || broken!(UntidyIsNotPublished)
        })
    }

    fn list(term: &Term, name: &EntityName) -> Option<Self> {
        let mut untidy = term.janitor.0.lock();
        if !untidy.contains_key(name) && untidy.len() < term.node.config.max_untidy {
            let revision = term.lease.amend(|record| record.untidy.push(name.clone()));
            let listing = Listing { name: name.clone(), revision, left: Mutex::default() };
            untidy.insert(name.clone(), Self(Arc::new(listing)));
        }
        untidy.get(name).cloned()
    }

    /// False if something else has the layer's key.
    pub async fn write_layer(&self, term: &Term, why: Purpose, layer: &NewLayer) -> bool {
        let written = term.node.store.write_layer(why, &self.0.name, layer).await;
        if written.was_repeated {
            self.search_at(term.tasks.now() + LATE_WRITES);
        }
        !written.is_taken
    }

    /// A swap of this term's has dropped the layer, and nothing reads it any more.
    pub fn delete(&self, layer: &LayerRef) {
        self.0.left.lock().deletions.extend(layer.parts());
    }

    /// For when it is not known which layers to delete. Of two times, the later stands.
    pub fn search_at(&self, time: Instant) {
        let search_at = &mut self.0.left.lock().search_at;
        *search_at = Some(time).max(*search_at);
    }

    /// Whether nobody is writing or dropping layers, or is about to. It is asked of the janitor's own
    /// copy, under its lock, so that no other can be made meanwhile.
    fn is_idle(&self, now: Instant) -> bool {
        Arc::strong_count(&self.0) == 1 && self.0.left.lock().expected_until < Some(now)
    }

    fn has_work_left(&self) -> bool {
        let left = self.0.left.lock();
        !left.deletions.is_empty() || left.search_at.is_some()
    }

    fn take_deletions(&self) -> Vec<String> {
        let parts = std::mem::take(&mut self.0.left.lock().deletions);
        parts.into_iter().map(|part| keys::part(&self.0.name, part)).collect()
    }
}

pub(crate) async fn run_errands(term: Arc<Term>) {
    // The keys of layers whose entities have left the list.
    let unlisted = Mutex::default();
    join(delete_and_search(&term, &unlisted), shorten_list(&term, &unlisted)).await;
}

async fn delete_and_search(term: &Term, unlisted: &Mutex<Vec<String>>) {
    loop {
        term.tasks.sleep_about(ROUND).await;
        let now = term.tasks.now();
        let (mut keys, mut deleting, mut searches) = (Vec::new(), Vec::new(), Vec::new());
        for errand in term.janitor.0.lock().values() {
            if let deletions @ [_, ..] = &errand.take_deletions()[..] {
                keys.extend_from_slice(deletions);
                // A copy keeps its entity listed.
                deleting.push(errand.clone());
            }
            if searches.len() < SEARCHES_PER_ROUND {
                let search_at = &mut errand.0.left.lock().search_at;
                searches.extend(search_at.take_if(|at| *at <= now).map(|_| errand.clone()));
            }
        }
        keys.append(&mut unlisted.lock());
        term.node.store.delete(Purpose::Cleanup, &keys).await;
        drop(deleting);
        join_all(searches.into_iter().map(|errand| search(term, errand))).await;
    }
}

async fn shorten_list(term: &Term, unlisted: &Mutex<Vec<String>>) {
    loop {
        term.tasks.sleep_about(ROUND).await;
        let (now, mut untidy) = (term.tasks.now(), term.janitor.0.lock());
        let must_make_room = untidy.len() >= term.node.config.max_untidy / 2
            && term.node.store.is_failing_to_delete();
        let may_leave = |_: &_, errand: &mut Errand| {
            errand.is_idle(now) && (must_make_room || !errand.has_work_left())
        };
        let leaving: Vec<_> = untidy.extract_if(.., may_leave).map(|(_, errand)| errand).collect();
        if !leaving.is_empty() {
            term.lease.amend(|record| record.untidy = untidy.keys().cloned().collect());
        }
        for errand in leaving.into_iter().filter(Errand::has_work_left) {
            term.node.metrics.garbage_unlisted.inc();
            let mut unlisted = unlisted.lock();
            unlisted.extend(errand.take_deletions());
            unlisted.truncate(MAX_UNLISTED);
        }
    }
}

async fn search(term: &Term, errand: Errand) {
    if !orphans::remove(&term.node, &errand.0.name).await {
        errand.search_at(term.tasks.now() + EXPECTED_WITHIN);
    }
}
