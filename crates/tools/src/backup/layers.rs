//! Copying layers between a fleet and its backup, either way. Each is read back before it counts as written.
//!
//! A layer's object is copied whole, with any history that lies behind the layer, so that it can take the
//! place of a damaged one in the original. The backup has no key to that history.

use bytes::Bytes;
use futures::future::{join, try_join_all};
use roost_format::{Damage, DatabaseName, LayerRef, PART_BYTES, keys};
use roost_node::toolkit::{Store, Written};
use roost_node::world::Condition;
use roost_node::{Damaged, Inspector};
use tokio::sync::Semaphore;

use super::{Stopped, WHY};

/// Each holds a part, or a few reads of a layer that is being checked.
const TRANSFERS_AT_ONCE: usize = 96;
/// A reply may be garbled where the object is sound.
const COPY_TRIES: usize = 4;

pub(super) struct Layers<'a> {
    original: &'a Inspector,
    target: &'a Inspector,
    transfers: Semaphore,
}

/// A layer, and the keys of its first part in the original and in the target.
pub(super) struct Transfer<'a> {
    pub layer: LayerRef,
    pub from: String,
    pub to: String,
    /// The database whose record in the original can vouch for the history behind the layer, if any can.
    pub history_of: Option<&'a DatabaseName>,
}

/// One of the objects that a layer is stored as.
struct Part {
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
    pub async fn check(&self, key: &str, layer: &LayerRef) -> Result<(), Damaged> {
        let _turn = self.transfers.acquire().await;
        self.target.check_layer_at(key, layer).await
    }

    /// Whether the target's copy passes its check, and has the original's history.
    pub async fn is_in_order(&self, transfer: &Transfer<'_>) -> bool {
        self.check(&transfer.to, &transfer.layer).await.is_ok()
            && self.has_same_history(transfer).await
    }

    /// Whether the target has what the original has behind the layer, in each part that the original still has.
    async fn has_same_history(&self, transfer: &Transfer<'_>) -> bool {
        let _turn = self.transfers.acquire().await;
        // A plain layer is from before format 4, and fills its object.
        for Part { from, to, layer_bytes } in
            transfer.parts().filter(|_| transfer.layer.secret().is_some())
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
    pub async fn copy(&self, transfer: &Transfer<'_>) -> Result<u64, Stopped> {
        let Transfer { layer, from, to, history_of } = transfer;
        let (mut replace, mut written_bytes, mut tries) = (Replace::Nothing, 0, 1..COPY_TRIES);
        loop {
            let copies = transfer.parts().map(|part| self.copy_part(part, replace));
            written_bytes += try_join_all(copies).await?.iter().sum::<u64>();
            let checked = self.check(to, layer).await;
            replace = match (&checked, history_of) {
                (Ok(()), None) => return Ok(written_bytes),
                (Ok(()), Some(name)) => {
                    if self.has_same_history(transfer).await
                        || !self.original.has_sound_history(name).await
                    {
                        return Ok(written_bytes);
                    }
                    Replace::LayerAndHistory
                }
                (Err(_), _) => Replace::Layer,
            };
            let _turn = self.transfers.acquire().await;
            self.original.check_layer_at(from, layer).await?;
            let differs = || Damaged::at(to)(Damage::Checksum);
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
}

impl Transfer<'_> {
    fn parts(&self) -> impl Iterator<Item = Part> + Send {
        let object = self.layer.as_own().object();
        let mut sizes = object.locate(0..self.layer.most_bytes()).map(|(_, within)| within.end);
        object.parts().map(move |part| Part {
            from: keys::numbered_part(&self.from, part.number),
            to: keys::numbered_part(&self.to, part.number),
            layer_bytes: sizes.next().unwrap_or(0),
        })
    }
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
