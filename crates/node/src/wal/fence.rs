//! Ending the log of a term that cannot be sealed, because its record is lost.
//!
//! Without the record nothing says which segments are needless, and if cells have been removed or
//! damaged nothing says where the log ends either. So every cell of the ring gets a seal, which leaves
//! the holder nowhere to write. What a cell held is first *set aside* under another key, and the seal
//! says where. If the record is put back, whoever reads the log looks behind those seals, and finds it
//! as it was.
//!
//! The seal is a swap on the version that was read before the copy was made. So if it wins, the copy is
//! of what it replaced. An object that fails its checksums is copied by the store itself, since the
//! fault may be that of a cache on the way to us. That copy is conditional on the same version, so one
//! that lands after the swap cannot put the seal in place of what was set aside.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use roost_format::bundle::{self, Displaced, Label};
use roost_format::{Cell, Damage, Slot, TermId, TermRecord, keys};

use super::{is_free, seal_for};
use crate::cluster::Cluster;
use crate::runtime::purpose::Purpose;
use crate::storage::store::{Store, Written};
use crate::world::{Condition, Object, Version};

const CELLS_AT_ONCE: usize = 64;
/// A fence that cannot read an earlier one's seal sets that aside in its turn.
const MOST_FENCES: usize = 100;

/// A log has not been fenced, since the object of this key cannot be read and the store does not copy it.
pub(crate) struct Uncopied(pub String);

/// The holder can land no segment after this, and so get no new read lease. It takes up to two
/// writes for each cell, which is too many to go ahead of other databases' as a seal's do.
pub(crate) async fn fence_without_record(
    cluster: &Cluster,
    why: Purpose<'_>,
    term: TermId,
) -> Result<(), Uncopied> {
    let ring = cluster.config.ring;
    let cells = (0..ring.cells()).map(|slot| seal_cell(cluster, why, term, ring.cell(Slot(slot))));
    stream::iter(Vec::from_iter(cells)).buffer_unordered(CELLS_AT_ONCE).try_collect().await
}

async fn seal_cell(
    cluster: &Cluster,
    why: Purpose<'_>,
    term: TermId,
    cell: Cell,
) -> Result<(), Uncopied> {
    let (store, key) = (&cluster.store, keys::cell(term, cell));
    let mut uncopied = None;
    loop {
        let (displaced, when) = match store.get_checked(why, &key, None, bundle::check).await {
            None => (Displaced::Nothing, Condition::Absent),
            Some((found, Ok(()))) if Label::of(&found.bytes) == Ok(Label::Seal) => return Ok(()),
            Some((found, checked)) => {
                let number = cluster.tasks.random();
                let aside = keys::set_aside(term, cell, number);
                if !set_aside(store, why, &key, &aside, &found, checked).await {
                    // The holder, or another fence, may have written since the read.
                    if uncopied.replace(found.version.clone()) != Some(found.version) {
                        continue;
                    }
                    return Err(Uncopied(key));
                }
                let version = found.version.0.clone();
                (Displaced::Object { number, version }, Condition::Matches(found.version))
            }
        };
        if let Written::Won(_) = store.write(why, &key, displaced.seal(), when).await {
            return Ok(());
        }
    }
}

async fn set_aside(
    store: &Store,
    why: Purpose<'_>,
    key: &str,
    aside: &str,
    found: &Object,
    checked: Result<(), Damage>,
) -> bool {
    if checked.is_ok() {
        let written = store.write(why, aside, found.bytes.clone(), Condition::Absent).await;
        return matches!(written, Written::Won(_));
    }
    if !store.copy(why, key, &found.version, aside).await {
        return false;
    }
    // Only the copy itself shows that the store has made one.
    let length = found.bytes.len();
    let copy = store.get(why, aside, Some(0..length as u64 + 1)).await;
    copy.is_some_and(|copy| copy.bytes.len() == length)
}

/// What a slot holds for good, given the `content` of its cell: that itself, unless it is the seal of a
/// fence. The version is then that of the object which the fence replaced, if there was one.
pub(crate) async fn behind_fence(
    store: &Store,
    why: Purpose<'_>,
    record: &TermRecord,
    slot: Slot,
    content: Object,
) -> Object {
    behind_fence_noting(store, why, record, slot, content, |_| ()).await
}

/// The same. `note` is shown each version that the cell is found to have had.
pub(super) async fn behind_fence_noting(
    store: &Store,
    why: Purpose<'_>,
    record: &TermRecord,
    slot: Slot,
    mut content: Object,
    mut note: impl FnMut(&Version),
) -> Object {
    note(&content.version);
    let mut followed = BTreeSet::new();
    loop {
        let (number, version) = match Displaced::by(&content.bytes) {
            Err(_) => return content,
            Ok(Displaced::Nothing) => {
                return Object { bytes: seal_for(record, slot, &Condition::Absent), ..content };
            }
            Ok(Displaced::Object { number, version }) => (number, Version(version)),
        };
        // The seal has been copied over what it set aside, which is then as lost as if it were removed.
        if !followed.insert(number) || followed.len() > MOST_FENCES {
            return Object { bytes: Bytes::new(), ..content };
        }
        note(&version);
        let aside = keys::set_aside(record.member.term, record.ring.cell(slot), number);
        let found = store.get_checked(why, &aside, None, bundle::check).await;
        content = Object::undated(found.map_or(Bytes::new(), |(it, _)| it.bytes), version);
        if is_free(record.member.term, slot, Some(&content))
            || record.announced(slot) == Some(&content.version.0)
        {
            content.bytes = bundle::seal();
        }
    }
}
