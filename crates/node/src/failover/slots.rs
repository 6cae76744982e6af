//! The middle of a seal: taking every slot that the holder could still use, and packing what is in
//! the others.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::join3;
use roost_format::{LogRecord, PackRef, Slot, TermId, TermRecord};
use roost_protocol::seal::Tail;

use super::Failover;
use crate::cluster::messages::Message;
use crate::cluster::news::tell_all;
use crate::request::Damaged;
use crate::runtime::tasks::unless;
use crate::wal::taker::{EarlyReads, Found, Taker, too_new};
use crate::wal::{self, Look, Remembered, pack_for_another};
use crate::world::Instant;

/// To all peers together. More would hold up the news of the seal itself.
const MOST_FORETOLD_BYTES: usize = 4 << 20;

/// Returns the record that names all of the log, and when the holder's last read lease will have run out.
///
/// If the holder `has_just_died`, its last segments may have landed since the `look`.
pub(super) async fn fence(
    failover: &Arc<Failover>,
    sealing: TermRecord,
    look: Look,
    remembered: Remembered,
    early: EarlyReads,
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
    let taker = Taker { cluster: &failover.cluster, sealing: &sealing, sighted, free, early };

    let (read, to_pack) = oneshot::channel();
    // The slots past the sighting seldom hold anything new, so the pack does not wait for them.
    let known = knows_all_records.then(|| Vec::from_iter(found.tail.records().cloned()));
    let pack_early = async {
        let records = if let Some(all) = known { all } else { to_pack.await.unwrap_or_default() };
        (pack_for_successors(failover, term, &records).await, records.len())
    };
    // A seal that loses to such a segment sees it only once all of it has been read back. Its label comes sooner.
    let mut second_sight = None;
    let look_again = async {
        if has_just_died {
            second_sight = Some(wal::look(&failover.cluster, &sealing, sighted).await.sighting);
        }
        std::future::pending::<()>().await;
    };
    let take = join3(pack_early, taker.take_all(&mut found, read), taker.survey());
    let ((mut last_pack, packed), (), full) =
        unless(look_again, take).await.expect("looking never ends");
    taker.take_beyond_a_hole(&mut found, full).await;

    let Found { tail, newest_seen, versions } = found;
    let of_newest = second_sight.filter(|it| it.newest.map(Slot::next) == Some(tail.used_to()));
    let newest_seen = of_newest.map_or(newest_seen, |sighting| sighting.at.min(newest_seen));
    if let Some((slot, damage)) = too_new(&tail) {
        return Err(Damaged::at(&sealing.key_of(slot))(damage));
    }
    // The sweep deletes a pack that no record names with the others.
    if tail.records().count() > packed {
        last_pack =
            pack_for_successors(failover, term, &tail.records().cloned().collect::<Vec<_>>()).await;
    }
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

async fn pack_for_successors(
    failover: &Arc<Failover>,
    term: TermId,
    records: &[LogRecord],
) -> Vec<PackRef> {
    let packs = pack_for_another(&failover.cluster, term, records).await;
    packs.iter().for_each(|(pack, head)| foretell(failover, *pack, head));
    packs.into_iter().map(|(pack, _)| pack).collect()
}

/// Lets successors read a term's last pack while the seal that will name it is finished. With its head
/// they need one round trip for that, and otherwise two.
fn foretell(failover: &Arc<Failover>, pack: PackRef, head: &Bytes) {
    failover.service.backend.recovery_logs.expect(pack, head);
    let is_small = head.len() * failover.cluster.roster.view().ring.len() <= MOST_FORETOLD_BYTES;
    let head = if is_small { head.clone() } else { Bytes::new() };
    tell_all(&failover.cluster, Message::LastPack(pack, head), None);
}
