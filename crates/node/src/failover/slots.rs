//! The middle of a seal: taking every slot that the holder could still use, and packing what is in
//! the others.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{OptionFuture, join};
use roost_breaks::broken;
use roost_format::{Slot, TermRecord};
use roost_protocol::seal::Tail;

use super::Failover;
use super::last_pack::pack_tail;
use super::rehearsal::Rehearsed;
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::unless;
use crate::storage::doubted_times;
use crate::wal::taker::{Found, Taker, date_before, too_new};
use crate::wal::{self, Look, Remembered};
use crate::world::Instant;

/// Returns the record that names all of the log, and when the holder's last read lease will have run out.
///
/// If the holder `has_just_died`, its last segments may have landed since the `look`.
pub(super) async fn fence(
    failover: &Arc<Failover>,
    sealing: TermRecord,
    look: Look,
    remembered: Remembered,
    rehearsed: Rehearsed,
    has_just_died: bool,
) -> Result<(TermRecord, Instant), Damaged> {
    let Look { sighting, free } = look;
    // A holder expects its segments in flight to land, and so need not wait for them to know where to seal.
    let in_flight = free.range(remembered.in_flight).map(|(&slot, _)| slot);
    let sighted = sighting.newest.max(in_flight.max());
    let (term, knows_all_records) = (sealing.member.term, !remembered.landed.is_empty());
    let mut tail = Tail::new(term, sealing.ring, sealing.watermark, sighted);
    tail.handle_remembered(remembered.landed, remembered.records);
    let is_sighted = sighting.newest.map(Slot::next) == Some(tail.used_to());
    let newest_seen = if is_sighted { sighting.at } else { failover.tasks.now() };
    let mut found = Found { tail, newest_seen, versions: BTreeMap::new() };
    let (early, draft) = (rehearsed.segments, rehearsed.draft.lock().take());
    let taker = Taker { cluster: &failover.cluster, sealing: &sealing, sighted, free, early };

    let (read, to_pack) = oneshot::channel();
    // The slots past the sighting seldom hold anything new, so the pack does not wait for them.
    let known = knows_all_records.then(|| Vec::from_iter(found.tail.records().cloned()));
    let earlier_date =
        date_before(&failover.store, Purpose::Seal, &sealing, sealing.watermark).boxed().shared();
    let pack_early = async {
        let records = if let Some(all) = known { all } else { to_pack.await.unwrap_or_default() };
        // The date may be needed below. It is read beside the pack's write, which does not wait for it.
        let read_date = async {
            OptionFuture::from(
                (!knows_all_records && !records.is_empty()).then(|| earlier_date.clone()),
            )
            .await;
            std::future::pending::<()>().await;
        };
        let pack = unless(read_date, pack_tail(failover, term, &records, draft)).await;
        (pack.expect("reading never ends"), records.len())
    };
    // A seal that loses to such a segment sees it only once all of it has been read back. Its label comes sooner.
    let mut second_sight = None;
    let look_again = async {
        if has_just_died {
            second_sight = Some(wal::look(&failover.cluster, &sealing, sighted).await.sighting);
        }
        std::future::pending::<()>().await;
    };
    let take = join(pack_early, taker.take_all(&mut found, read));
    let ((mut last_pack, packed), ()) = unless(look_again, take).await.expect("looking never ends");

    let Found { tail, newest_seen, versions } = found;
    let of_newest = second_sight.filter(|it| it.newest.map(Slot::next) == Some(tail.used_to()));
    let newest_seen = of_newest.map_or(newest_seen, |sighting| sighting.at.min(newest_seen));
    if let Some((slot, damage)) = too_new(&tail) {
        return Err(Damaged::at(&sealing.key_of(slot))(damage));
    }
    // The sweep deletes a pack that no record names with the others.
    let pack_again = async {
        if tail.records().count() > packed {
            let records = Vec::from_iter(tail.records().cloned());
            last_pack = pack_tail(failover, term, &records, None).await;
        }
    };
    // The holder may have died before it could check its last stamps.
    let check_stamps = async move |tail: &Tail| {
        let earlier = if tail.needs_an_earlier_date() { earlier_date.await } else { None };
        if let Some(times) = tail.doubted_times(earlier).filter(|_| !broken!(ASealerDoubtsNoTime)) {
            doubted_times::publish(&failover.store, times).await;
        }
    };
    join(pack_again, check_stamps(&tail)).await;
    let (seals, losses) = (tail.seals(), tail.losses());
    let mut record = TermRecord { seals, losses, needless: Vec::new(), ..sealing };
    // Mending may yet find a cell empty behind a fence.
    if record.losses.is_empty() {
        record.unwritten.clear();
    }
    for loss in &mut record.losses {
        let may_be_free = tail.may_be_free(loss);
        loss.version = versions.get(&loss.slot).filter(|_| may_be_free).map(|it| it.0.clone());
    }
    record.packs.splice(..0, last_pack);
    Ok((record, newest_seen + tail.read_lease_outlasted()))
}
