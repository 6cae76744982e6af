//! Whether what a backup has is what the original has.
//!
//! Numbers cannot tell. A prefix that is put back from a copy uses the same transaction numbers, and the
//! same keys for layers, a second time and for other data. So contents are compared.

use roost_format::{DatabaseRecord, IdempotencyBlock, LayerRef};
use rustc_hash::{FxHashMap, FxHashSet};

/// Whether two references are to the same stored bytes. A restore or a fork changes how a layer is used,
/// and so its reference, but not its object.
pub(super) fn is_same_object(one: &LayerRef, other: &LayerRef) -> bool {
    let [one, other] = [one, other].map(|layer| {
        let mut layer = layer.as_own().pages_only();
        layer.mark_as_slice();
        layer
    });
    one == other
}

/// Whether `copy` has a layer of other bytes under a key that `original` needs.
pub(super) fn have_clashing_layers(copy: &DatabaseRecord, original: &DatabaseRecord) -> bool {
    original.layers.iter().any(|new| {
        copy.layers.iter().any(|old| old.id == new.as_own().id && !is_same_object(old, new))
    })
}

/// Whether `copy` has the pages and the idempotency keys of `original`. It may say no to the same state in
/// another arrangement of layers, which only costs a copy.
pub(super) fn is_same_state(copy: &DatabaseRecord, original: &DatabaseRecord) -> bool {
    let [kept, wanted] = [copy, original].map(|it| {
        let pages = FxHashMap::from_iter(it.pages.iter().map(|(number, page)| (number, page)));
        let size = it.exists_with(it.page_count).then_some(it.page_count);
        (it.txid, it.history().written_at, size, &it.layers, pages)
    });
    let requests = |it: &DatabaseRecord| {
        let blocks: Result<Vec<_>, _> =
            it.idempotency_records.iter().map(IdempotencyBlock::unpack).collect();
        let records = blocks.ok()?.into_iter().flatten();
        Some(FxHashSet::from_iter(records.map(|record| (record.key, record.request))))
    };
    // The original drops the keys that expire.
    kept == wanted
        && requests(copy).zip(requests(original)).is_some_and(|(kept, new)| kept.is_superset(&new))
}
