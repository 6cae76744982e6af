//! Rolls the log into packs, so that a seal has little to move and the ring's cells can be used again.
//!
//! It is a pipeline of three stages, and none waits for the one after it:
//!
//! 1. [`cut`] takes the commits up to a new watermark, a *roll*, and begins to write its packs.
//! 2. [`name`] puts each roll's packs and watermark into the term's next record.
//! 3. [`confirm`] frees the roll's cells, and its room in the tail, once the bucket has that record.
//!
//! **Rolls land in any order, and are named in the order of their cuts.** A watermark tells a sealer that
//! it need read no segment below it. So a record may have a roll's watermark only together with the
//! packs of that roll and of all before it. A pack that has landed and is not named means nothing to
//! anyone: if the term ends, its commits are still in segments, and the sweep deletes it.
//!
//! Merges go on beside all this, in the [`Shelf`].

use std::mem::take;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::channel::mpsc::{self, UnboundedReceiver, UnboundedSender};
use futures::channel::oneshot;
use futures::future::{join_all, join3, select};
use roost_breaks::broken;
use roost_format::Slot;
use tokio::sync::watch;

use super::shelf::{Logged, PRUNED_EVERY, Pack, Shelf, is_needed};
use super::{Wal, lease, pack};
use crate::runtime::tasks::unless;
use crate::world::{Instant, Runtime};

/// A pack is sent again once a roll has landed that was cut this much later. The store's own second
/// copy allows for the narrowest link, and comes seconds later, when the tail of a busy log is full.
const OVERTAKEN_BY: Duration = Duration::from_millis(700);

struct Roll {
    watermark: Slot,
    /// They come once they have landed.
    packs: oneshot::Receiver<Vec<Pack>>,
}

/// A roll that is in the term's record from this revision on.
struct Named {
    revision: u64,
    watermark: Slot,
    /// The numbers of the packs that are no longer in it.
    dropped: Vec<u64>,
}

/// The queues between the stages hold only rolls that are still in the tail, whose size is limited.
pub(super) async fn compact(wal: Arc<Wal>) {
    let ((to_name, rolls), (to_confirm, named)) = (mpsc::unbounded(), mpsc::unbounded());
    join3(cut(&wal, to_name), name(&wal, rolls, to_confirm), confirm(&wal, named)).await;
}

async fn cut(wal: &Arc<Wal>, to_name: UnboundedSender<Roll>) {
    let period = lease::period(wal.cluster.config.lease);
    let mut due = wal.tasks.now();
    // When the newest of the rolls that have landed was cut.
    let landed = watch::Sender::new(due);
    loop {
        due = wal.tasks.now().max(due + period);
        let on_time = async {
            wal.tasks.sleep(due - wal.tasks.now()).await;
            wal.log.all_published().await;
        };
        if unless(wal.log.wants_pack(), on_time).await.is_none() {
            due = wal.tasks.now();
        }

        let (records, watermark) = wal.log.cut();
        if broken!(ReuseBeforeTheWatermarkIsPublished) {
            wal.log.free_cells(watermark);
        }
        let (written, packs) = oneshot::channel();
        let roll = write_roll(wal.clone(), records, wal.tasks.now(), landed.clone());
        wal.tasks.spawn(Runtime::Background, async move { _ = written.send(roll.await) });
        to_name.unbounded_send(Roll { watermark, packs }).expect("the stages end together");
    }
}

async fn write_roll(
    wal: Arc<Wal>,
    records: Arc<Vec<Logged>>,
    cut_at: Instant,
    landed: watch::Sender<Instant>,
) -> Vec<Pack> {
    let mut records: Vec<_> = records.iter().filter(|it| is_needed(it)).cloned().collect();
    if broken!(WatermarkPassesUnpackedRecords) {
        records.pop();
    }
    pack::lay_out(&wal.cluster, wal.id, &mut records, |(record, _)| record);
    let write = async |records: &[Logged]| {
        let number = wal.packs.lock().issue();
        let again = async {
            _ = landed.subscribe().wait_for(|&newest| newest >= cut_at + OVERTAKEN_BY).await;
            Pack::write(&wal, number, records).await
        };
        select(pin!(Pack::write(&wal, number, records)), pin!(again)).await.factor_first().0
    };
    let writes = pack::divide(&records, |(record, _)| record).into_iter().map(&write);
    let packs = join_all(Vec::from_iter(writes)).await;
    if !packs.is_empty() {
        landed.send_modify(|newest| *newest = cut_at.max(*newest));
    }
    packs
}

async fn name(wal: &Arc<Wal>, mut rolls: UnboundedReceiver<Roll>, to: UnboundedSender<Named>) {
    let (mut shelf, mut dropped) = (Shelf::default(), Vec::new());
    while let Some(Roll { watermark, packs }) = rolls.next().await {
        let packs = if broken!(ALateRollIsPassed) {
            wal.tasks.within(OVERTAKEN_BY, packs).await.unwrap_or(Ok(Vec::new()))
        } else {
            packs.await
        };
        let Ok(packs) = packs else { return };
        // While the tail still holds the roll's gates, and before the shelf drops any.
        let published = wal.lease.published().0.watermark;
        wal.epochs.lock().expire(published, wal.cluster.config.ring.end(watermark));
        wal.log.settle_doubts(&wal.cluster.store, watermark).await;
        dropped.extend(shelf.take_in(wal, packs));
        let revision = wal.lease.amend(|record| {
            // After the needless commits were dropped, so that it covers every checkpoint that made them so.
            wal.serials.lock().publish_in(record);
            (record.packs, record.watermark) = (shelf.references(), watermark);
            wal.log.cells.announce(record);
        });
        _ = to.unbounded_send(Named { revision, watermark, dropped: take(&mut dropped) });
        // Rolls wait in the tail meanwhile, whose limit holds back new commits.
        while shelf.is_full(wal.cluster.config.packs) {
            wal.tasks.sleep(PRUNED_EVERY).await;
            dropped.extend(shelf.take_in(wal, Vec::new()));
        }
    }
}

async fn confirm(wal: &Wal, mut named: UnboundedReceiver<Named>) {
    while let Some(Named { revision, watermark, dropped }) = named.next().await {
        wal.lease.hasten(revision).await;
        wal.log.handle_published(watermark);
        wal.packs.lock().retire(&dropped);
    }
}
