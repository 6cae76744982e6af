//! Reading a sealed term's lost slots again, for a successor or a sweeper that the losses would stop.
//! [`roost_protocol::mending`] decides what that shows.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join;
use futures::{StreamExt, stream};
use quick_cache::UnitWeighter;
use roost_format::bundle::Displaced;
use roost_format::{Slot, Stored, TermId, TermRecord, TermState, bundle, keys};
use roost_protocol::log::READ_LEASE_OUTLASTED;
use roost_protocol::mending::Mending;
use tokio::sync::Mutex;

use super::fence::behind_fence_noting;
use super::{is_free, pack_for_another};
use crate::cluster::Cluster;
use crate::runtime::purpose::Purpose;
use crate::storage::cache;
use crate::storage::store::Written;
use crate::world::{Condition, Instant, Version};

/// True damage stays for hours, and every request for one of its databases asks for another look.
const AGAIN: Duration = Duration::from_secs(5);
const SLOTS_AT_ONCE: usize = 16;
const TERMS_KEPT: usize = 256;

/// For each term, when this node last finished an attempt. The lock is held during one.
pub(crate) struct Attempts(cache::Memory<TermId, Arc<Mutex<Option<Instant>>>, UnitWeighter>);

impl Default for Attempts {
    fn default() -> Self {
        Self(cache::new(TERMS_KEPT, TERMS_KEPT as u64, UnitWeighter))
    }
}

/// Returns once an attempt has been made lately. The roster then has the term's record as it left it.
pub(crate) async fn mend(cluster: &Cluster, attempts: &Attempts, term: TermId) {
    let new = async { Ok::<_, std::convert::Infallible>(Arc::default()) };
    let Ok(attempted) = attempts.0.get_or_insert_async(&term, new).await;
    let mut attempted = attempted.lock().await;
    if attempted.is_none_or(|at| cluster.tasks.now() - at >= AGAIN) {
        Box::pin(attempt(cluster, term)).await;
        *attempted = Some(cluster.tasks.now());
    }
}

async fn attempt(cluster: &Cluster, term: TermId) {
    let is_sealed = |(record, _): &(TermRecord, _)| record.state == TermState::Sealed;
    let Some((sealed, version)) = cluster.read_term(term).await.filter(is_sealed) else { return };
    let mut mending = Mending::new(&sealed);
    let read = async |slot| (slot, content_of(cluster, &sealed, &mending, slot).await);
    let reads: Vec<_> = mending.lost_slots().into_iter().map(&read).collect();
    let contents: Vec<_> = stream::iter(reads).buffer_unordered(SLOTS_AT_ONCE).collect().await;
    for (slot, content) in contents {
        content.inspect(|content| mending.handle_content(slot, content));
    }
    let Some((mut next, records)) = mending.finish() else { return };
    // A lost slot may have been free, and a deposed owner may only just have filled it. In an
    // earlier build, which may still be running, that gave it a read lease.
    let (packs, ()) =
        join(pack_for_another(cluster, term, &records), cluster.tasks.sleep(READ_LEASE_OUTLASTED))
            .await;
    next.packs.splice(..0, packs.into_iter().map(|(pack, _)| pack));
    let when = Condition::Matches(version);
    match cluster.store.write(Purpose::Seal, &keys::term(term), next.encode(), when).await {
        Written::Won(_) => {
            let (before, after) = (sealed.losses.len(), next.losses.len());
            tracing::warn!(%term, before, after, "lost segments have been read after all");
            cluster.roster.learn(next);
        }
        // The sweep deletes our pack with the others.
        Written::Lost(_) => drop(cluster.read_term(term).await),
    }
}

/// What a lost slot holds for good. `None` if its segment has been removed, or replaced by an older one.
async fn content_of(
    cluster: &Cluster,
    sealed: &TermRecord,
    mending: &Mending<'_>,
    slot: Slot,
) -> Option<Bytes> {
    let key = sealed.key_of(slot);
    // It needs no confirming: a read that fails its checksum only leaves the loss standing.
    let mut found = cluster.store.get(Purpose::InTurn, &key, None).await?;
    while is_free(sealed.member.term, slot, Some(&found)) {
        if !mending.was_free(slot, &found.version.0) {
            return None;
        }
        let when = Condition::Matches(found.version);
        found = match cluster.store.write(Purpose::InTurn, &key, bundle::seal(), when).await {
            Written::Won(_) => return Some(bundle::seal()),
            Written::Lost(instead) => instead?,
        };
    }
    if Displaced::by(&found.bytes).is_err() {
        return Some(found.bytes);
    }
    // The sealer may have met any of the versions. Behind a fence too, an older segment is no repair.
    let mut was_free = false;
    let note = |version: &Version| was_free |= mending.was_free(slot, &version.0);
    let content =
        behind_fence_noting(&cluster.store, Purpose::InTurn, sealed, slot, found, note).await;
    let looks_free = [bundle::seal(), bundle::seal_of_free(slot)].contains(&content.bytes);
    (was_free || !looks_free).then_some(content.bytes)
}
