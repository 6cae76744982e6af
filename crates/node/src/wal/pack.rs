//! Writing records of a log as packs.

use bytes::Bytes;
use futures::{StreamExt, stream};
use roost_format::bundle::{self, Label};
use roost_format::{LogRecord, PackId, PackRef, TermId, keys};

use crate::cluster::Cluster;
use crate::runtime::purpose::Purpose;
use crate::storage::store::Written;
use crate::world::Condition;

/// More than this of a log's tail is written as several packs, side by side, since commits or a
/// failover may be waiting for it.
const TAIL_PACK_BYTES: usize = 16 << 20;
const PACKS_AT_ONCE: usize = 16;

/// Sorts `term`'s records by the node that would inherit them, so that each successor's share is in
/// one piece.
pub(super) fn lay_out<T>(
    cluster: &Cluster,
    term: TermId,
    items: &mut [T],
    record_of: impl Fn(&T) -> &LogRecord,
) {
    let view = cluster.roster.view();
    items.sort_by_cached_key(|item| {
        let record = record_of(item);
        (view.successor(&record.name, term), record.name.spread(), record.epoch, record.txid)
    });
}

/// Cuts records of a log's tail into those of each pack. The packs are of about one size.
pub(super) fn divide<T>(mut items: &[T], record_of: impl Fn(&T) -> &LogRecord) -> Vec<&[T]> {
    let bytes: usize = items.iter().map(|item| record_of(item).stored_bytes()).sum();
    let each = bytes.div_ceil(bytes.div_ceil(TAIL_PACK_BYTES).max(1));
    let next = || {
        let mut bytes = 0;
        let fills_it = |item| {
            bytes += record_of(item).stored_bytes();
            bytes >= each
        };
        let last = items.iter().position(fills_it).or(items.len().checked_sub(1))?;
        items.split_off(..=last)
    };
    std::iter::from_fn(next).collect()
}

/// `None` if something else already has the key.
pub(super) async fn write<'a>(
    cluster: &Cluster,
    why: Purpose<'_>,
    id: PackId,
    records: impl Iterator<Item = &'a LogRecord> + Clone,
) -> Option<PackRef> {
    write_with_head(cluster, why, id, records).await.map(|(pack, _)| pack)
}

/// The same, and also returns its label and index as they are stored.
async fn write_with_head<'a>(
    cluster: &Cluster,
    why: Purpose<'_>,
    id: PackId,
    records: impl Iterator<Item = &'a LogRecord> + Clone,
) -> Option<(PackRef, Bytes)> {
    let bytes = bundle::encode(Label::Pack(id), records);
    let head_bytes = bundle::head_bytes(&bytes).expect("just encoded");
    let head = Bytes::copy_from_slice(&bytes[..head_bytes as usize]);
    match cluster.store.write(why, &keys::pack(id), bytes, Condition::Absent).await {
        Written::Won(_) => Some((PackRef { id, head_bytes }, head)),
        Written::Lost(_) => None,
    }
}

/// Packs records of a term that is over. Each pack comes with its head.
pub(crate) async fn pack_for_another(
    cluster: &Cluster,
    term: TermId,
    records: &[LogRecord],
) -> Vec<(PackRef, Bytes)> {
    let mut records: Vec<_> = records.iter().collect();
    lay_out(cluster, term, &mut records, |record| record);
    let write = async |records: &[&LogRecord]| loop {
        // A name that nobody else, and no other attempt of ours, will use.
        let id = PackId { term, writer: TermId(cluster.tasks.random()), number: 0 };
        if let Some(pack) =
            write_with_head(cluster, Purpose::Seal, id, records.iter().copied()).await
        {
            return pack;
        }
    };
    let writes = Vec::from_iter(divide(&records, |record| record).into_iter().map(&write));
    stream::iter(writes).buffered(PACKS_AT_ONCE).collect().await
}
