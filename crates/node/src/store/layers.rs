//! Reading and writing a layer as one range of bytes, however many objects it is stored as.

use std::ops::Range;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use roost_format::{EntityName, LayerRef, NewLayer, keys};

use super::{Purpose, Store, Written};
use crate::request::Damaged;
use crate::world::Condition;

/// Several uploads fill a fast link better than one. Many would crowd the log out of a narrow one.
const PARTS_AT_ONCE: usize = 4;

/// How the writes of a layer's parts ended.
pub(crate) struct LayerWritten {
    /// Something else has the key of a part, so the layer must not be named.
    pub is_taken: bool,
    /// A part was sent more than once, so a late copy may bring it back after its deletion.
    pub was_repeated: bool,
}

impl Store {
    /// Some bytes of a layer that a record names.
    pub async fn layer_range(
        &self,
        why: Purpose,
        name: &EntityName,
        layer: &LayerRef,
        place: Range<u64>,
    ) -> Result<Bytes, Damaged> {
        let read =
            |(part, within)| async move { self.range(why, &keys::part(name, part), within).await };
        Ok(match &try_join_all(layer.locate(place).map(read)).await?[..] {
            [only] => only.clone(),
            pieces => pieces.concat().into(),
        })
    }

    /// Creates every part. They may land in any order, since no record names the layer until all have.
    pub async fn write_layer(
        &self,
        why: Purpose,
        name: &EntityName,
        layer: &NewLayer,
    ) -> LayerWritten {
        let write = |(part, bytes)| async move {
            self.write_noting_copies(why, &keys::part(name, part), bytes, Condition::Absent).await
        };
        let writes: Vec<_> = layer.parts().map(write).collect();
        let ended: Vec<_> = stream::iter(writes).buffer_unordered(PARTS_AT_ONCE).collect().await;
        LayerWritten {
            is_taken: ended.iter().any(|(written, _)| matches!(written, Written::Lost(_))),
            was_repeated: ended.iter().any(|&(_, was_repeated)| was_repeated),
        }
    }
}
