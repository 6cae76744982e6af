//! Putting layers into a backup. Each is read back there before it counts as written.
//!
//! A layer's object is copied whole, with any history that lies behind the layer, so that it can take the
//! place of a damaged one in the original. The backup has no key to that history.

use bytes::Bytes;
use futures::future::{join, try_join_all};
use roost_format::{
    AtHome, Damage, DatabaseName, DatabaseRecord, EPOCH_LEAD, Epoch, LayerId, LayerRef, PART_BYTES,
    keys,
};
use tokio::sync::Semaphore;

use super::{Stopped, WHY};
use crate::inspector::Inspector;
use crate::request::Damaged;
use crate::storage::store::{Store, Written};
use crate::world::Condition;

/// Each holds a part, or a few reads of a layer that is being checked.
const TRANSFERS_AT_ONCE: usize = 96;
/// A reply may be garbled where the object is sound.
const COPY_TRIES: usize = 4;

pub(super) struct Layers<'a> {
    original: &'a Inspector,
    target: &'a Inspector,
    transfers: Semaphore,
}

/// One of the objects that a layer is stored as.
struct Part {
    /// Its keys in the original and in the target. They differ only if the layer is on loan.
    from: String,
    to: String,
    /// The layer takes no more of it than this. What follows is history.
    layer_bytes: u64,
}

/// How much of an object that the target has already yields to the original's, which has passed its check.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Replace {
    Nothing,
    Layer,
    LayerAndHistory,
}

impl<'a> Layers<'a> {
    pub fn new(original: &'a Inspector, target: &'a Inspector) -> Self {
        Self { original, target, transfers: Semaphore::new(TRANSFERS_AT_ONCE) }
    }

    /// Reads all of the target's copy of a layer.
    pub async fn check(&self, name: &DatabaseName, layer: &LayerRef) -> Result<(), Damaged> {
        let _turn = self.transfers.acquire().await;
        self.target.check_layer(name, &layer.as_own()).await
    }

    /// Whether the target has what the original has behind the layer, in each part that the original still has.
    pub async fn has_same_history(&self, name: &DatabaseName, layer: &LayerRef) -> bool {
        let _turn = self.transfers.acquire().await;
        // A plain layer is from before format 4, and fills its object.
        for Part { from, to, layer_bytes } in
            parts(name, layer).filter(|_| layer.secret().is_some())
        {
            let ours = read_to_end(&self.target.store, &to, layer_bytes, 0);
            let theirs = read_to_end(&self.original.store, &from, layer_bytes, 0);
            if let (ours, Ok(theirs)) = join(ours, theirs).await
                && ours != Ok(theirs)
            {
                return false;
            }
        }
        true
    }

    /// Copies a layer byte for byte. Returns how many bytes were written.
    ///
    /// An object that the target has already may be the only sound copy. So it is replaced only if it fails
    /// a check that the original then passes.
    pub async fn copy(&self, name: &DatabaseName, layer: &LayerRef) -> Result<u64, Stopped> {
        let (mut replace, mut written_bytes, mut tries) = (Replace::Nothing, 0, 1..COPY_TRIES);
        loop {
            let copies = parts(name, layer).map(|part| self.copy_part(part, replace));
            written_bytes += try_join_all(copies).await?.iter().sum::<u64>();
            let checked = self.check(name, layer).await;
            replace = match checked {
                Ok(()) if self.has_same_history(name, layer).await => return Ok(written_bytes),
                Ok(()) if !self.original.has_sound_history(name).await => return Ok(written_bytes),
                Ok(()) => Replace::LayerAndHistory,
                Err(_) => Replace::Layer,
            };
            let _turn = self.transfers.acquire().await;
            self.original.check_layer(name, layer).await?;
            let differs = || Damaged::at(&keys::layer(name, layer.as_own().id))(Damage::Checksum);
            tries
                .next()
                .ok_or_else(|| Stopped::TargetGarbles(checked.err().unwrap_or_else(differs)))?;
        }
    }

    async fn copy_part(&self, part: Part, replace: Replace) -> Result<u64, Damaged> {
        let _turn = self.transfers.acquire().await;
        let (Part { from, to, layer_bytes }, store) = (part, &self.target.store);
        let read = || read_to_end(&self.original.store, &from, 0, layer_bytes);
        let mut bytes = read().await?;
        let mut written = store.write(WHY, &to, bytes.clone(), Condition::Absent).await;
        // The original has passed its check, but one reply may still be garbled.
        if let Written::Lost(other) = &mut written
            && replace != Replace::Nothing
            && read().await? == bytes
        {
            if replace == Replace::Layer {
                let history = read_to_end(store, &to, layer_bytes, 0).await.unwrap_or_default();
                bytes.truncate(layer_bytes as usize);
                bytes = [bytes, history].concat().into();
            }
            written = store.write(WHY, &to, bytes.clone(), Condition::of(other.take())).await;
        }
        Ok(if let Written::Won(_) = written { bytes.len() as u64 } else { 0 })
    }

    /// Moves most of a record that its log has made too large to a new layer. Returns that layer's size.
    pub async fn spill(&self, record: &mut DatabaseRecord) -> Result<u64, Stopped> {
        let Inspector { tasks, store, .. } = self.target;
        // If the run is killed now, a layer of a later epoch than the old record's would pass for damage.
        let id = LayerId::drawn(Epoch(record.epoch.0 - EPOCH_LEAD), tasks.random());
        let secret = record.life.is_some().then(|| tasks.secret());
        let Some(layer) = record.spill_if_oversized(id, secret) else { return Ok(0) };
        store.write_layer(WHY, &record.name, &layer).await;
        self.check(&record.name, &layer.reference).await.map_err(Stopped::TargetGarbles)?;
        Ok(layer.parts().map(|(_, bytes)| bytes.len() as u64).sum())
    }
}

fn parts(name: &DatabaseName, layer: &LayerRef) -> impl Iterator<Item = Part> {
    let (home, object) = layer.at_home(name);
    let mut sizes = object.locate(0..layer.most_bytes()).map(|(_, within)| within.end);
    object.parts().zip(layer.as_own().parts()).map(move |(from, to)| Part {
        from: keys::part(&home, from),
        to: keys::part(name, to),
        layer_bytes: sizes.next().unwrap_or(0),
    })
}

/// An object from `start` on, of which about `expected` bytes are likely to be there.
///
/// It is read by ranges, since a whole object with no envelope would be taken for a proxy's page. Each
/// range begins with a byte that exists, because one that begins at the end costs a second request.
async fn read_to_end(
    store: &Store,
    key: &str,
    start: u64,
    expected: u64,
) -> Result<Bytes, Damaged> {
    let (mut bytes, mut wanted) = (Vec::new(), expected + 1);
    loop {
        let next = start + bytes.len() as u64;
        let overlap = next.min(1);
        let read = store.range(WHY, key, next - overlap..next + wanted).await?;
        bytes.extend_from_slice(read.get(overlap as usize..).unwrap_or_default());
        if (read.len() as u64) < overlap + wanted {
            return Ok(bytes.into());
        }
        wanted = (wanted * 4).clamp(1 << 20, PART_BYTES.into());
    }
}
