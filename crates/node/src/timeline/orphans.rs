//! Finding the layers of a database that no record names, and that nobody is going to delete.
//!
//! An owner may die between writing a layer and naming it, or between dropping one and deleting it.
//! And a late copy of a write may bring back a layer that was deleted.
//!
//! What is found here is only a candidate. It may be deleted by the database's owner, once its
//! timeline [is done with it](super::Timeline::is_done_with), or by whoever has won a swap that ends
//! the epoch of the record that it was held against.

use futures::TryStreamExt;
use roost_breaks::broken;
use roost_format::{Damage, DatabaseName, DatabaseRecord, LayerId, PartId, TermState, keys};
use roost_protocol::ownership::is_orphan;
use rustc_hash::FxHashSet;

use super::backend::Backend;
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::storage::history::HistoryReader;
use crate::storage::record::read_record;
use crate::storage::store::Store;
use crate::wal::recovery::Unreadable;
use crate::world::Condition;

/// The parts of layers that neither a record nor its history names.
pub(crate) struct Strays {
    pub parts: Vec<PartId>,
    /// It was read after the parts were listed.
    pub record: DatabaseRecord,
    pub when: Condition,
}

/// `None` if there are none.
pub(crate) async fn find(
    backend: &Backend,
    name: &DatabaseName,
) -> Result<Option<Strays>, Damaged> {
    let store = &*backend.store;
    let listed = store.list(Purpose::Cleanup, &keys::layers(name), None).await;
    if listed.is_empty() {
        return Ok(None);
    }
    let (mut record, when) = read_record(store, Purpose::Cleanup, name).await?;
    let mut parts: Vec<_> = listed.iter().filter_map(|key| keys::part_of(name, key)).collect();
    // An heir writes layers in an epoch that no stored record bears yet.
    if parts.iter().any(|part| part.layer.epoch > record.epoch)
        && let Some(owner) = record.owner
        && backend.cluster.read_term(owner).await.is_some_and(|it| it.0.state == TermState::Sealed)
    {
        Box::pin(backend.follow_will(Purpose::Cleanup, &mut record)).await.map_err(
            |it| match it {
                Unreadable::Stale => Damaged::at(&keys::database(name))(Damage::Changing),
                Unreadable::Damaged(damaged) => damaged,
            },
        )?;
    }
    // They were listed first, so this record has been put back. Each swap would take it an epoch
    // nearer to theirs, until a later search took them for orphans.
    if parts.iter().any(|part| part.layer.epoch > record.epoch) {
        return Err(Damaged::at(&keys::database(name))(Damage::Older));
    }
    parts.retain(|part| is_orphan(part.layer, &record));
    if !broken!(ASearchOverlooksClosedSpans)
        && let Err(damaged) = Box::pin(spare_history(store, &record, &mut parts)).await
    {
        let (now, _) = read_record(store, Purpose::Cleanup, name).await?;
        let has_expired = now.history().oldest() != record.history().oldest();
        return Err(if has_expired {
            Damaged { damage: Damage::Changing, ..damaged }
        } else {
            damaged
        });
    }
    Ok((!parts.is_empty()).then_some(Strays { parts, record, when }))
}

/// Takes out of `parts` those that a span names.
async fn spare_history(
    store: &Store,
    record: &DatabaseRecord,
    parts: &mut Vec<PartId>,
) -> Result<(), Damaged> {
    let id = |object: LayerId| (object.epoch, object.number);
    let mut unnamed = FxHashSet::from_iter(parts.iter().map(|part| id(part.layer)));
    let reader = HistoryReader { store, why: Purpose::Cleanup, name: &record.name };
    let mut spans = std::pin::pin!(reader.spans(record.history()));
    while !unnamed.is_empty()
        && let Some(span) = spans.try_next().await?
    {
        span.objects().for_each(|object| _ = unnamed.remove(&id(object.id)));
    }
    parts.retain(|part| unnamed.contains(&id(part.layer)));
    Ok(())
}

pub(crate) async fn delete(store: &Store, name: &DatabaseName, parts: Vec<PartId>) {
    let keys: Vec<_> = parts.into_iter().map(|part| keys::part(name, part)).collect();
    store.delete(Purpose::Cleanup, &keys).await;
}
