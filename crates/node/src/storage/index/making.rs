//! Making the index: its first head, a new chain in place of a damaged one, and the timers that only records have.

use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use roost_format::catalogue::Entry;
use roost_format::index::{Batch, Head, Timer};
use roost_format::keys::{self, Shard};
use roost_format::table::{Rows, Run};
use roost_format::{DatabaseName, Epoch, Stored};

use super::{append, next_batch};
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::storage::catalogue;
use crate::storage::store::Store;
use crate::world::{Condition, Instant};

const PARTS_AT_ONCE: usize = 8;
const DATABASES_AT_ONCE: usize = 256;
/// A round waits for its slowest database and then for its batch, which takes seconds however few it has.
const FEWEST_IN_A_ROUND: usize = 64 * DATABASES_AT_ONCE;

/// What a fleet has from before its index.
#[derive(Clone, Copy)]
pub enum Past {
    Nothing,
    Format4,
    /// With its first epoch. Its incarnation tells its cursors from its siblings'.
    Restored(Epoch),
}

/// Creates the head unless it is there. It must finish before `fleet` is given format 5. If the fleet has a `past`,
/// [`fill`] must follow.
pub async fn found(store: &Store, why: Purpose<'_>, past: Past) {
    let (chain, lacks_timers) = match past {
        Past::Nothing => (store.tasks.random(), None),
        Past::Format4 => (store.tasks.random(), Some(Head::UPGRADING)),
        Past::Restored(Epoch(first)) => (first, Some(first)),
    };
    let mut head = Head::beginning(chain, 0);
    head.lacks_timers = lacks_timers;
    // Two restores of one generation must give the same bytes.
    if !matches!(past, Past::Restored(_)) {
        head.date(store.clock.now());
    }
    store.write(why, keys::INDEX_HEAD, head.encode(), Condition::Absent).await;
}

/// Checks the head and all its timers, and the batch that it would take next.
pub(crate) async fn check(store: &Store, why: Purpose<'_>) -> Result<(), Damaged> {
    let whole = |run: &Run<_>| 0..run.block_count();
    let extent = store.index.head.visit(store, why, whole, |_, _| ()).await?.head.extent;
    next_batch(store, why, extent).await.map(drop)
}

/// If the index is damaged, gives up its chain and its timers. Every cursor then expires, and no timer comes due
/// until a [`fill`].
pub(crate) async fn begin_anew(store: &Store, why: Purpose<'_>) {
    // Before the check, so that the swap can only replace what has been judged.
    let found = store.get(why, keys::INDEX_HEAD, None).await;
    let Some(damaged) = check(store, why).await.err().filter(|it| !it.damage.is_of_version())
    else {
        return;
    };
    store.report_damage(&damaged, "beginning the index anew; `roost upgrade` enters its timers");
    // Batches are over a millisecond apart, so this is past every number of an earlier chain, unless a clock was wrong.
    let old = found.as_ref().and_then(|it| Head::decode(&it.bytes).ok()).unwrap_or_default();
    let by_the_clock = store.clock.now().since_1970().as_millis() as u64;
    let first = by_the_clock.max(old.revision + 2);
    let later = store.list(why, keys::BATCHES, Some(&keys::batch(first - 1))).await;
    let first =
        later.iter().filter_map(|key| keys::batch_of(key)?.checked_add(2)).fold(first, u64::max);
    let mut head = Head::beginning(store.tasks.random(), first);
    head.lacks_timers = Some(head.extent.chain);
    store.write(why, keys::INDEX_HEAD, head.encode(), Condition::of(found)).await;
}

/// Makes a damaged index anew, and enters the timers that it lacks. The catalogue must be complete. Nodes may serve
/// meanwhile, and it can be stopped at any point.
///
/// `timers_of` is asked about every database, and must go by all that was durable at the time that it is given.
pub(crate) async fn fill<F: Future<Output = Rows<Timer>>>(
    store: &Store,
    why: Purpose<'_>,
    timers_of: impl Fn(DatabaseName, Entry, Instant) -> F,
) -> Result<(), Damaged> {
    begin_anew(store, why).await;
    let table = &store.index.head;
    while let Some(since) = table.read(store, why).await?.head.lacks_timers {
        let began = store.tasks.now();
        let mut parts = Shard::all().peekable();
        while parts.peek().is_some() {
            let mut entries = Vec::new();
            while entries.len() < FEWEST_IN_A_ROUND && parts.peek().is_some() {
                let some = parts.by_ref().take(PARTS_AT_ONCE);
                let reads = Vec::from_iter(some.map(|it| catalogue::read_part(store, why, it)));
                entries.extend(try_join_all(reads).await?.into_iter().flatten());
            }
            let (mut entries, mut batch) = (entries.into_iter(), Batch::default());
            let mut reads = FuturesUnordered::new();
            loop {
                for (name, entry) in entries.by_ref().take(DATABASES_AT_ONCE - reads.len()) {
                    reads.push(timers_of(name, entry, began));
                }
                let Some(timers) = reads.next().await else { break };
                batch.add_timers(timers);
            }
            if !batch.is_empty() {
                append(store, why, &batch, None).await?;
                table.spill(store, why).await?;
            }
        }
        let complete = |head: &Head| {
            let mut next = (head.lacks_timers == Some(since)).then(|| head.clone())?;
            (next.lacks_timers, next.revision) = (None, head.revision + 1);
            Some(next)
        };
        table.swap(store, why, complete).await?;
    }
    Ok(())
}
