//! A *life*: a name's existence from a creation to a deletion.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Additions, DatabaseRecord, Forks, History, IdempotencyRecord, LayerId, LayerIndex, RequestKey,
    Secret,
};

/// Every swap writes the maps again. This is enough for a database of about 250 MB.
const MAX_MAP_BYTES: usize = 32 << 10;

/// The part of a record that belongs to one life of its name. Every swap carries it over, until a deletion
/// puts a new one in its place.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Life {
    /// Encrypts its commits in logs. A replacement draws another, since it needs none of them.
    ///
    /// `None` only in memory, in a record that is unused or was stored [before format 4](crate::earlier).
    #[serde(skip)]
    pub key: Option<Secret>,
    /// The name may have had data in an earlier format, which is not erased with any key. This is
    /// handed on to its later lives.
    pub has_plain_past: bool,
    /// Its owner may delete the database. Only the swap that announces that sets it.
    pub announces_deletion: bool,
    /// The last list of the callers that have left foreign keys off. `None` if that may be from an
    /// earlier format, and so be only among the idempotency records.
    pub unused_offs: Option<Bytes>,
    pub history: History,
    /// These too are handed on to its later lives.
    pub forks: Forks,
    /// Copies of the layers' [maps](crate::layer_map), which only save reads. Any may be missing.
    maps: Vec<(LayerId, Bytes)>,
    /// `None` in format 4. Only a swap that begins an epoch, or a replacement, gives a record these,
    /// so all commits of an epoch have one format.
    #[serde(skip)]
    pub additions: Option<Additions>,
}

impl Life {
    /// `random` must be fit for keys.
    pub fn drawn(random: impl FnMut() -> u64) -> Self {
        let key = Some(Secret::drawn(random));
        Self { key, unused_offs: Some(Bytes::new()), ..Self::default() }
    }

    pub fn map_of(&self, layer: LayerId) -> Option<&Bytes> {
        self.maps.iter().find(|(id, _)| *id == layer).map(|(_, map)| map)
    }

    /// Keeps as many maps of these layers as there is room for, and no others.
    pub fn keep_maps<'a>(&mut self, layers: impl IntoIterator<Item = (LayerId, &'a LayerIndex)>) {
        let with_map = |(id, index): (_, &LayerIndex)| Some((id, index.stored_map()?.clone()));
        self.maps = layers.into_iter().filter_map(with_map).collect();
        self.maps.sort_by_key(|(_, map)| map.len());
        let mut bytes = 0;
        self.maps.retain(|(_, map)| {
            bytes += map.len();
            bytes <= MAX_MAP_BYTES
        });
    }

    /// The new value of [`Self::unused_offs`], if a commit with this record sets one.
    pub fn unused_offs_in(record: &IdempotencyRecord) -> Option<Bytes> {
        (record.key == RequestKey::of_unused_offs()).then(|| record.reply.clone())
    }
}

impl DatabaseRecord {
    /// Gives the record a key unless it has one, and so brings it to format 4 at least. No record can be
    /// encoded without. Commits of an earlier format must be replayed first. `random` must be fit for keys.
    pub fn give_life(&mut self, random: impl FnMut() -> u64) {
        if self.life.key.is_none() {
            let has_data = self.last_txid().0 > 0;
            self.life.key = Some(Secret::drawn(random));
            self.life.has_plain_past = has_data;
            self.life.unused_offs = (!has_data).then(Bytes::new);
        }
    }
}
