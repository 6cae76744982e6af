//! Reading and writing a layer as one range of bytes, however many objects it is stored as.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use roost_format::{
    AtHome, DatabaseName, LayerRef, NewLayer, NewObject, ObjectRef, PartId, SectionRef, keys,
};
use roost_protocol::scheduler::Account;
use roost_protocol::scheduler::bucket::Priority;

use super::confirm::Piece;
use super::{Store, Written};
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::world::Condition;

/// Several uploads fill a fast link better than one. Many would crowd the log out of a narrow one.
const PARTS_AT_ONCE: usize = 4;
/// Of one transfer, among however many share the link.
const WIDE_BYTES_PER_S: u64 = 16_000_000;

/// How the writes of a layer's parts ended.
pub(crate) struct LayerWritten {
    /// Something else has the key of a part, so the layer must not be named.
    pub is_taken: bool,
    /// A part was sent more than once, so a late copy may bring it back after its deletion.
    pub was_repeated: bool,
}

impl Store {
    /// What `check` makes of some bytes of a layer, once they pass it or are confirmed to be the bucket's.
    pub async fn read_layer<T>(
        &self,
        why: Purpose<'_>,
        name: &DatabaseName,
        layer: impl AtHome,
        place: Range<u64>,
        check: impl Fn(&Bytes) -> Result<T, Damaged>,
    ) -> Result<T, Damaged> {
        let (home, object) = layer.at_home(name);
        self.read_object(why, &keys::layer(&home, object.id), object, place, check).await
    }

    /// The same, for an object whose first part has this `key`.
    pub async fn read_object<T>(
        &self,
        mut why: Purpose<'_>,
        key: &str,
        object: ObjectRef,
        place: Range<u64>,
        check: impl Fn(&Bytes) -> Result<T, Damaged>,
    ) -> Result<T, Damaged> {
        let mut doubt = self.doubt(why.again());
        loop {
            let pieces = self.pieces(why, key, object, place.clone()).await?;
            let damaged = match check(&joined(&pieces)) {
                Ok(checked) => return Ok(checked),
                Err(damaged) => damaged,
            };
            if Box::pin(doubt.are_as_stored(&pieces)).await {
                return Err(damaged);
            }
            why = why.again();
        }
    }

    /// One piece of a section, decrypted. `piece` is its place in the section.
    pub async fn read_piece(
        &self,
        why: Purpose<'_>,
        name: &DatabaseName,
        section: &SectionRef,
        piece: Range<u64>,
    ) -> Result<Bytes, Damaged> {
        let key = keys::layer(name, section.object.id);
        let check =
            |stored: &Bytes| section.decrypt(piece.start, stored).map_err(Damaged::at(&key));
        self.read_layer(why, name, section.object, section.place(piece.clone()), check).await
    }

    /// Some bytes of a layer that a record names, unchecked.
    pub async fn layer_range(
        &self,
        why: Purpose<'_>,
        name: &DatabaseName,
        layer: &LayerRef,
        place: Range<u64>,
    ) -> Result<Bytes, Damaged> {
        let (home, object) = layer.at_home(name);
        Ok(joined(&self.pieces(why, &keys::layer(&home, object.id), object, place).await?))
    }

    /// Waits for the token of a client's read, so that what to read can be decided when it is sent.
    pub async fn wait_to_read<'a>(&self, priority: Priority, account: &'a Account) -> Purpose<'a> {
        let place = self.place(&keys::layers(&account.database));
        self.reads.take(place, priority, account, 1).await;
        Purpose::Called(account)
    }

    /// How long a client's read would now wait for its token.
    pub fn wait_for_reads(&self) -> Duration {
        Duration::from_secs_f64(self.reads.clients_waiting() as f64 / self.reads.share())
    }

    pub fn is_congested(&self) -> bool {
        self.in_flight.link.lock().is_congested()
    }

    /// What the bytes of one large transfer have taken lately. Zero until there has been one.
    pub fn time_to_move(&self, bytes: u64) -> Duration {
        let link = self.in_flight.link.lock();
        if link.is_congested() { link.transfer_time(bytes) } else { link.measured_time(bytes) }
    }

    /// Whether large transfers have lately been so quick that many more at once would not crowd the log.
    pub fn is_wide(&self) -> bool {
        let time = self.time_to_move(WIDE_BYTES_PER_S);
        !time.is_zero() && time <= Duration::from_secs(1)
    }

    async fn pieces(
        &self,
        mut why: Purpose<'_>,
        key: &str,
        layer: ObjectRef,
        place: Range<u64>,
    ) -> Result<Vec<Piece>, Damaged> {
        let again = why.again();
        let read = |(part, within): (PartId, _)| {
            let key = keys::numbered_part(key, part.number);
            self.piece(std::mem::replace(&mut why, again), key, within)
        };
        try_join_all(layer.locate(place).map(read)).await
    }

    pub async fn write_layer(
        &self,
        why: Purpose<'_>,
        name: &DatabaseName,
        layer: &NewLayer,
    ) -> LayerWritten {
        self.write_object(why, name, &layer.object()).await
    }

    /// Creates every part. They may land in any order, since no record names the object until all have.
    pub async fn write_object(
        &self,
        why: Purpose<'_>,
        name: &DatabaseName,
        object: &NewObject,
    ) -> LayerWritten {
        let write = |(part, bytes)| async move {
            self.write_noting_copies(why, &keys::part(name, part), bytes, Condition::Absent).await
        };
        let writes: Vec<_> = object.parts().map(write).collect();
        let ended: Vec<_> = stream::iter(writes).buffer_unordered(PARTS_AT_ONCE).collect().await;
        LayerWritten {
            is_taken: ended.iter().any(|(written, _)| matches!(written, Written::Lost(_))),
            was_repeated: ended.iter().any(|&(_, was_repeated)| was_repeated),
        }
    }
}

fn joined(pieces: &[Piece]) -> Bytes {
    match pieces {
        [only] => only.bytes.clone(),
        _ => pieces.iter().map(|piece| &piece.bytes[..]).collect::<Vec<_>>().concat().into(),
    }
}
