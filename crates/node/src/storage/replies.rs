//! Reading back the replies that a [key table](roost_format::LayerRef::has_key_table) has left in their layer.

use bytes::Bytes;
use roost_format::{DatabaseName, IdempotencyBlock, LayerRef, ReplyPlace, keys};

use super::store::Store;
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;

/// Makes whole, with one ranged read, those of `blocks` whose replies are in `layer`. The caller keeps
/// the layer from being deleted. On damage the blocks are left as they were.
pub(crate) async fn fetch_replies(
    store: &Store,
    why: Purpose<'_>,
    name: &DatabaseName,
    layer: &LayerRef,
    blocks: &mut [IdempotencyBlock],
) -> Result<(), Damaged> {
    let place_of = |block: &IdempotencyBlock| block.replies_at.filter(|it| it.layer == layer.id);
    let places = Vec::from_iter(blocks.iter().filter_map(place_of));
    let (Some(first), Some(last)) = (places.first(), places.last()) else { return Ok(()) };
    let span = first.range().start..last.range().end;
    let check = |bytes: &Bytes| {
        let read = |place: &ReplyPlace| {
            let key = || keys::layer_at(name, layer, place.range().start);
            layer
                .block_at(*place, bytes, span.start)
                .map_err(|damage| Damaged { key: key(), damage })
        };
        places.iter().map(read).collect::<Result<Vec<_>, _>>()
    };
    let whole = store.read_layer(why, name, layer, span.clone(), check).await?;
    let stand_ins = blocks.iter_mut().filter(|block| place_of(block).is_some());
    stand_ins.zip(whole).for_each(|(block, whole)| *block = whole);
    Ok(())
}
