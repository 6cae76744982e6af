//! Deleting what no generation that is kept needs.
//!
//! Generation N names only objects that generation N - 1 names, and objects whose keys bear the number N. So
//! the generations that name an object follow each other, from the one whose number it bears. Take an object that
//! bears the number of the oldest generation that is kept, or an earlier one. If that generation does not name
//! it, no later one does, and none that is yet to be written can. So one listing beside one manifest finds the
//! garbage, what killed runs have left included, and a deletion is safe however late it lands.

use std::future::ready;
use std::pin::Pin;
use std::sync::Arc;

use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use roost_breaks::broken;
use roost_format::backup::{Manifest, generation_of_chunk, manifest_key, parse_data_key, position};
use roost_format::keys;
use roost_node::toolkit::{PAGE_KEYS, Store};

use super::WHY;
use super::generation::{Generation, numbers};
use super::survey::listing;

/// Returns how many generations it has removed. Their manifests go first, so none that is listed lacks an object.
pub(super) async fn prune(store: &Arc<Store>, latest: &Manifest) -> u64 {
    let oldest = latest.oldest;
    let pruned = numbers(store).await.into_iter().filter(|&it| it < oldest);
    let manifests = Vec::from_iter(pruned.map(manifest_key));
    store.delete(WHY, &manifests).await;
    let chunks = listing(store, keys::BACKUP_NAMES).map(|it| it.key);
    let is_older = |key: &String| ready(generation_of_chunk(key).is_none_or(|it| it < oldest));
    let chunks =
        chunks.take_while(is_older).filter(|key| ready(generation_of_chunk(key).is_some()));
    delete(store, chunks.boxed()).await;
    // If that manifest is damaged, the objects wait until a later one is the oldest.
    let judge = if broken!(ABackupPrunesByItsLatestManifest) { latest.number } else { oldest };
    if let Ok(oldest) = Generation::read(store, judge).await {
        delete(store, garbage(store, &oldest)).await;
    }
    manifests.len() as u64
}

async fn delete(store: &Store, keys: BoxStream<'_, String>) {
    let mut batches = keys.chunks(PAGE_KEYS);
    while let Some(batch) = batches.next().await {
        store.delete(WHY, &batch).await;
    }
}

/// It ends at a damaged chunk, since nothing tells what that names.
fn garbage<'a>(store: &'a Store, oldest: &'a Generation) -> BoxStream<'a, String> {
    let Generation { manifest: Manifest { number, layout, .. }, index, .. } = oldest;
    let entries = index.entries(0..index.chunks().len()).peekable();
    let both = (listing(store, keys::BACKUP_DATA), entries);
    let next = stream::unfold(both, move |(mut objects, mut entries)| async move {
        loop {
            let key = objects.next().await?.key;
            let is_due = |&(_, written_for): &(_, u64)| {
                written_for <= *number || broken!(ABackupPrunesLaterObjects)
            };
            let Some((own, _)) = parse_data_key(&key).filter(is_due) else { continue };
            let is_named = loop {
                let Some(entry) = Pin::new(&mut entries).peek().await else { break false };
                let entry = entry.as_ref().ok()?;
                let its = position(*layout, &entry.name);
                if *its >= *own {
                    break entry.copy.iter().any(|copy| copy.keys(&its).any(|it| it == key));
                }
                entries.next().await;
            };
            if !is_named {
                return Some((key, (objects, entries)));
            }
        }
    });
    next.boxed()
}
