//! `backup/`: a series of immutable *generations* of a fleet.
//!
//! A generation exists once its [`Manifest`] does. That names [chunks](Chunk) of [entries](Entry), in
//! the order of [`position`], and an entry names the objects of one database: a record and its layers.
//! No object is ever given other contents, since its key has a digest of them.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::envelope::{unwrap, wrap};
use crate::keys::{self, Layout};
use crate::{
    Damage, DatabaseName, DatabaseRecord, Epoch, Incarnation, LayerId, LayerRef, Stored, TxId,
};

const MANIFESTS_VERSION: u8 = 5;
/// Ends a name in a key. It sorts before every character of a name, so keys sort as their names do.
const AFTER_NAME: char = '!';

/// `fleet`, in a prefix on which no node may start yet. Every release refuses to start on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Placeholder {
    /// The prefix has the generations of the fleet with this lineage. The run of that `generation` was the last
    /// to prune them, or with 0 none has.
    Backup { lineage: [u8; 32], generation: u64 },
    /// The prefix is being filled from the generation whose manifest has this digest.
    Restore { generation: u64, manifest: Digest },
}

impl Stored for Placeholder {
    const KIND: [u8; 4] = *b"plch";
}

/// `backup/generations/<number>`. It is written last, and only if it is absent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    #[serde(deserialize_with = "crate::ids::count")]
    pub number: u64,
    /// The generations before this one are pruned.
    pub oldest: u64,
    /// How many generations to keep, unless a later run is told otherwise.
    pub keep: u32,
    /// It has every commit that was acknowledged before this time, since 1970 by the run's clock.
    pub began_at: Duration,
    /// The lineage of the original.
    pub lineage: [u8; 32],
    pub layout: Layout,
    /// The objects of these keys in a fleet that is restored from it.
    pub fleet: Bytes,
    pub settings: Bytes,
    pub policy: Bytes,
    pub source: Bytes,
    /// The original's, from which that fleet's own will go on.
    pub incarnation: Option<Incarnation>,
    /// The epoch after which that fleet's new names begin.
    pub first_epoch: Epoch,
    pub databases: u64,
    /// How many entries are [stale](Entry::is_stale). A generation that has any is *incomplete*.
    pub unreadable: u64,
    pub chunks: Vec<ChunkRef>,
}

impl Stored for Manifest {
    const KIND: [u8; 4] = *b"bgen";

    fn encode(&self) -> Bytes {
        wrap(Self::KIND, MANIFESTS_VERSION, self)
    }

    fn decode(bytes: &[u8]) -> Result<Self, Damage> {
        unwrap(Self::KIND, MANIFESTS_VERSION, bytes)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkRef {
    pub first: DatabaseName,
    pub digest: Digest,
}

/// `backup/names/<generation>/<digest>`. Its manifest gives its version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk(pub Vec<Entry>);

impl Stored for Chunk {
    const KIND: [u8; 4] = *b"bnam";
}

/// What a generation has under one name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub name: DatabaseName,
    /// `None` if the database is damaged, and no earlier run had copied it.
    pub copy: Option<DatabaseCopy>,
    /// The run could not read the database, so any copy is an earlier run's.
    pub is_stale: bool,
}

/// A database at one transaction, as a sleeper that shares nothing with any other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatabaseCopy {
    /// A later run that finds the same [state](Digest::of_state) need not copy it.
    pub state: Digest,
    /// If the database was asleep, a digest of its record's version. A run that lists the same need not read it.
    pub version: Option<Digest>,
    /// These three are as the record has them.
    pub txid: TxId,
    pub replaced: TxId,
    pub exists: bool,
    pub record: ObjectId,
    pub record_bytes: u64,
    pub layers: Vec<LayerCopy>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LayerCopy {
    /// As the copy's record names it.
    pub id: LayerId,
    pub last_part: u16,
    pub object: ObjectId,
}

/// A record or a layer among the objects of one name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectId {
    /// The generation for which it was written. Later ones may name it too.
    pub generation: u64,
    pub digest: Digest,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest([u8; 16]);

impl Digest {
    pub fn of(bytes: &[u8]) -> Self {
        Self(*blake3::hash(bytes).as_bytes().first_chunk().expect("32 bytes"))
    }

    /// Of what a wake and a sleep leave as it is. Numbers alone cannot tell, since a prefix that is put back from
    /// a copy uses them again for other data.
    pub fn of_state(record: &DatabaseRecord) -> Self {
        let DatabaseRecord { txid, replaced, page_count, serial, layers, pages, .. } = record;
        let pages = BTreeMap::from_iter(pages.iter().map(|(number, page)| (number, page)));
        let size = record.exists_with(*page_count).then_some(page_count);
        let state = (txid, replaced, record.history().written_at, size, serial, layers, pages);
        Self::of(&postcard::to_stdvec(&state).expect("writing to memory cannot fail"))
    }

    /// A reference has the layer's random secret, or a hash of its index, so it stands for the layer's bytes.
    /// A restore or a fork changes how a layer is used, and that is left out.
    pub fn of_layer(layer: &LayerRef) -> Self {
        let mut layer = layer.as_own().pages_only();
        layer.mark_as_slice();
        Self::of(&postcard::to_stdvec(&layer).expect("writing to memory cannot fail"))
    }
}

impl std::fmt::Display for Digest {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:032x}", u128::from_be_bytes(self.0))
    }
}

/// A text by which names sort as a listing of their fleet gives them: a shard or a hash, and then the name.
pub fn position(layout: Layout, name: &DatabaseName) -> String {
    layout.stored(&keys::database(name)).replacen(keys::DATABASES, "", 1)
}

pub fn manifest_key(generation: u64) -> String {
    format!("{}{generation:010}", keys::GENERATIONS)
}

pub fn generation_of_manifest(key: &str) -> Option<u64> {
    keys::number_of(key).filter(|&generation| key == manifest_key(generation))
}

pub fn chunk_key(generation: u64, digest: Digest) -> String {
    format!("{}{generation:010}/{digest}", keys::BACKUP_NAMES)
}

pub fn generation_of_chunk(key: &str) -> Option<u64> {
    key.strip_prefix(keys::BACKUP_NAMES)?.split_once('/')?.0.parse().ok()
}

/// The [`position`] of the name that a key under [`keys::BACKUP_DATA`] is of, and its object's generation.
pub fn parse_data_key(key: &str) -> Option<(&str, u64)> {
    let (position, rest) = key.strip_prefix(keys::BACKUP_DATA)?.split_once(AFTER_NAME)?;
    Some((position, rest.split_once('-')?.0.parse().ok()?))
}

impl ObjectId {
    fn directory(self, position: &str) -> String {
        format!("{}{position}{AFTER_NAME}{}-{}/", keys::BACKUP_DATA, self.generation, self.digest)
    }

    pub fn record_key(self, position: &str) -> String {
        self.directory(position) + "record"
    }
}

impl LayerCopy {
    pub fn of(layer: &LayerRef, generation: u64) -> Self {
        let own = layer.as_own().object();
        let object = ObjectId { generation, digest: Digest::of_layer(layer) };
        Self { id: own.id, last_part: own.last_part, object }
    }

    /// The key of its first part. It ends as the fleet's key does, so that an operator can find it.
    pub fn key(&self, position: &str) -> String {
        format!("{}{}/{}", self.object.directory(position), self.id.epoch, self.id.number)
    }

    pub fn keys(&self, position: &str) -> impl Iterator<Item = String> + use<> {
        let first = self.key(position);
        (0..=self.last_part).map(move |number| keys::numbered_part(&first, number))
    }
}

impl DatabaseCopy {
    pub fn keys(&self, position: &str) -> impl Iterator<Item = String> {
        let layers = self.layers.iter().flat_map(|layer| layer.keys(position));
        layers.chain([self.record.record_key(position)])
    }
}

/// `backup/source`: where the fleet is that writes this backup. An adopted copy may have only its `tokens_from_s`.
#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupSource {
    /// Its bucket and prefix, as a URL.
    pub location: String,
    /// A hash of the address by which the last run reached its store.
    pub store: u64,
    /// That store's date on its `fleet`.
    pub fleet_date: Option<Duration>,
    /// It refuses the tokens from before this time, in seconds since 1970, because it was restored itself.
    /// Its list of revocations may lack those, so a fleet that is restored from here never accepts them.
    pub tokens_from_s: u64,
}

impl Stored for BackupSource {
    const KIND: [u8; 4] = *b"bsrc";
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_keys_of_objects_sort_as_their_names_do() {
        let names =
            (0..3000).flat_map(|n| ["", "-", ".", ".a", "0", "_"].map(|end| format!("{n}{end}")));
        let names = Vec::from_iter(names.map(|name| name.parse::<DatabaseName>().unwrap()));
        let object = ObjectId { generation: 7, digest: Digest::of(b"") };
        for layout in [Layout::KindFirst, Layout::HashFirst] {
            let mut names = names.clone();
            names.sort_by_cached_key(|name| layout.stored(&keys::database(name)).into_owned());
            let positions = Vec::from_iter(names.iter().map(|name| position(layout, name)));
            let keys = Vec::from_iter(positions.iter().map(|it| object.record_key(it)));
            assert!(positions.is_sorted() && keys.is_sorted());
            assert_eq!(parse_data_key(&keys[0]), Some((positions[0].as_str(), 7)));
        }
    }
}
