//! Errands that nobody waits for: deleting layers, and looking for orphans.
//!
//! They outlive a term. Each deletion rests on a swap that has already won, and nothing undoes that.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roost_format::{EntityName, EntityRecord, Epoch, LayerId, keys};

use crate::node::Shared;
use crate::store::Purpose;
use crate::world::Instant;

/// Until this long after a write, a late copy of it could bring back what was deleted.
const LATE_WRITES: Duration = Duration::from_secs(40);
/// Beyond this an errand is dropped, which wastes some storage and nothing else.
const MAX_ERRANDS: usize = 200_000;
const ROUND: Duration = Duration::from_secs(1);
const SEARCHES_PER_ROUND: usize = 16;

#[derive(Default)]
pub(crate) struct Janitor {
    /// Each with the time at which this node wrote it, if it did.
    deletions: Mutex<Vec<(String, Option<Instant>)>>,
    searches: Mutex<VecDeque<Search>>,
}

/// An owner may die between writing a layer and naming it, or between dropping one and deleting
/// it. Once a claim has won, no layer of an earlier epoch that it does not name ever will be.
struct Search {
    name: EntityName,
    epoch: Epoch,
    named: Vec<LayerId>,
    claimed_at: Instant,
}

impl Janitor {
    pub(super) fn delete(&self, key: String, written_at: Option<Instant>) {
        let mut deletions = self.deletions.lock();
        if deletions.len() < MAX_ERRANDS {
            deletions.push((key, written_at));
        }
    }

    /// `claimed` is the record that a claim of ours has just written.
    pub(super) fn search_for_orphans(&self, claimed: &EntityRecord, now: Instant) {
        let mut searches = self.searches.lock();
        if searches.len() < MAX_ERRANDS {
            searches.push_back(Search {
                name: claimed.name.clone(),
                epoch: claimed.epoch,
                named: claimed.layers.iter().map(|layer| layer.id).collect(),
                claimed_at: now,
            });
        }
    }
}

pub(crate) async fn run_errands(node: Arc<Shared>) {
    let janitor = &node.janitor;
    loop {
        node.tasks.sleep_about(ROUND).await;
        let now = node.tasks.now();
        let is_settled = |written: Instant| now - written >= LATE_WRITES;
        let due = || janitor.searches.lock().pop_front_if(|search| is_settled(search.claimed_at));
        let searches = std::iter::from_fn(due).take(SEARCHES_PER_ROUND);
        let orphans =
            futures::future::join_all(searches.map(|search| orphans(&node, search))).await;
        let mut keys = orphans.concat();
        keys.extend(
            (janitor.deletions.lock())
                .extract_if(.., |(_, written)| written.is_none_or(is_settled))
                .map(|(key, _)| key),
        );
        node.store.delete(Purpose::Cleanup, &keys).await;
    }
}

async fn orphans(node: &Shared, search: Search) -> Vec<String> {
    let mut listed = node.store.list(Purpose::Cleanup, &keys::layers(&search.name), None).await;
    let is_orphan = |id: LayerId| id.epoch < search.epoch && !search.named.contains(&id);
    listed.retain(|key| keys::layer_of(key).is_some_and(is_orphan));
    listed
}
