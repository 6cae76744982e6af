//! Reading a backup's generations: which there are, and what one has under a name.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use roost_format::backup::{
    Chunk, ChunkRef, Digest, Entry, Manifest, chunk_key, generation_of_manifest, manifest_key,
    position,
};
use roost_format::keys::Layout;
use roost_format::{Damage, DatabaseName, FleetRecord, Stored, keys};
use roost_node::toolkit::{Store, Written};
use roost_node::world::Condition;
use roost_node::{Damaged, Inspector};
use tokio::sync::OnceCell;

use super::{Stopped, WHY};

/// A chunk then has about 500 KB, and the manifest of 100 million names about 1 MB.
pub(super) const CHUNK_ENTRIES: usize = 4096;
const CHUNKS_KEPT: usize = 32;

/// All who want a chunk share one read of it.
type ChunkCell = Arc<OnceCell<Arc<Chunk>>>;

pub struct Generation {
    pub manifest: Manifest,
    pub(super) digest: Digest,
    /// The store's date on the manifest.
    pub(super) date: Option<Duration>,
    pub(super) index: Index,
}

/// The entries of one generation, whose manifest may have yet to be written.
pub(super) struct Index {
    store: Arc<Store>,
    layout: Layout,
    generation: u64,
    chunks: Vec<ChunkRef>,
    /// The chunks that were asked for last, by their ranks.
    kept: Mutex<VecDeque<(usize, ChunkCell)>>,
}

/// The numbers of the manifests that are there, in order.
pub(super) async fn numbers(store: &Store) -> Vec<u64> {
    let listed = store.list(WHY, keys::GENERATIONS, None).await;
    listed.iter().filter_map(|key| generation_of_manifest(key)).collect()
}

/// Whether a run has begun to remove the generation, which it does by removing its manifest.
pub(super) async fn is_pruned(store: &Arc<Store>, number: u64) -> bool {
    store.get(WHY, &manifest_key(number), Some(0..1)).await.is_none()
        && latest_readable(store).await.is_some_and(|it| it.manifest.oldest > number)
}

pub(super) async fn latest_readable(store: &Arc<Store>) -> Option<Generation> {
    for number in numbers(store).await.into_iter().rev() {
        if let Ok(generation) = Generation::read(store, number).await {
            return Some(generation);
        }
    }
    None
}

/// The generations that have not been pruned, oldest first.
pub async fn generations(backup: &Inspector) -> Vec<(u64, Result<Manifest, Damaged>)> {
    let (mut found, mut oldest) = (Vec::new(), 0);
    for number in numbers(&backup.store).await.into_iter().rev() {
        if number >= oldest {
            let read = Generation::read(&backup.store, number).await.map(|it| it.manifest);
            oldest = read.as_ref().map_or(oldest, |it| it.oldest.max(oldest));
            found.push((number, read));
        }
    }
    found.reverse();
    found
}

/// Whether the prefix has generations, and is not a fleet too. Its `fleet` may be damaged or lost.
pub async fn is_unrestored_backup(prefix: &Inspector) -> bool {
    !prefix.store.list_objects(WHY, keys::GENERATIONS, None, 1).await.is_empty()
        && !is_a_fleet(prefix).await
}

pub(super) async fn is_a_fleet(prefix: &Inspector) -> bool {
    match prefix.store.read::<FleetRecord>(WHY, keys::FLEET).await {
        Ok(Some(_)) | Err(Damaged { damage: Damage::Newer(_), .. }) => true,
        Err(Damaged { damage: Damage::HalfConverted | Damage::IsABackup, .. }) => false,
        _ => !prefix.terms(None).await.is_empty(),
    }
}

impl Generation {
    /// The generation of that number, or else the latest. A damaged one is never passed over for an earlier one.
    pub async fn open(backup: &Inspector, number: Option<u64>) -> Result<Self, Stopped> {
        let (store, none) = (&backup.store, || Stopped::NoGeneration(number));
        let listed = numbers(store).await;
        let &latest = listed.last().ok_or_else(none)?;
        let number = number.unwrap_or(latest);
        let oldest = async || Self::read(store, latest).await.map_or(0, |it| it.manifest.oldest);
        if number != latest && (!listed.contains(&number) || number < oldest().await) {
            return Err(none());
        }
        match Self::read(store, number).await {
            Err(_) if is_pruned(store, number).await => Err(Stopped::Pruned(number)),
            read => Ok(read?),
        }
    }

    /// Must pass before anything that the generation names is called damaged.
    pub(super) async fn expect_unpruned(&self) -> Result<(), Stopped> {
        let number = self.manifest.number;
        if is_pruned(&self.index.store, number).await {
            Err(Stopped::Pruned(number))
        } else {
            Ok(())
        }
    }

    pub(super) async fn read(store: &Arc<Store>, number: u64) -> Result<Self, Damaged> {
        let key = manifest_key(number);
        let decode = |bytes: &Bytes| {
            Some(Manifest::decode(bytes)?).filter(|it| it.number == number).ok_or(Damage::Misplaced)
        };
        let found = store.get_checked(WHY, &key, None, decode).await;
        let (object, manifest) = found.ok_or_else(|| Damaged::at(&key)(Damage::Missing))?;
        let manifest = manifest.map_err(Damaged::at(&key))?;
        let index = Index::new(store, manifest.layout, number, manifest.chunks.clone());
        Ok(Self { manifest, digest: Digest::of(&object.bytes), date: object.date, index })
    }
}

impl Index {
    pub fn new(store: &Arc<Store>, layout: Layout, generation: u64, chunks: Vec<ChunkRef>) -> Self {
        Self { store: store.clone(), layout, generation, chunks, kept: Mutex::default() }
    }

    pub fn chunks(&self) -> &[ChunkRef] {
        &self.chunks
    }

    /// The rank of the chunk in which a name at this [`position`] belongs.
    pub fn rank_of(&self, wanted: &str) -> usize {
        let begun = self.chunks.partition_point(|it| *position(self.layout, &it.first) <= *wanted);
        begun.saturating_sub(1)
    }

    pub async fn chunk(&self, rank: usize) -> Result<Arc<Chunk>, Damaged> {
        let Some(&ChunkRef { digest, .. }) = self.chunks.get(rank) else {
            return Ok(Arc::new(Chunk(Vec::new())));
        };
        let cell = {
            let mut kept = self.kept.lock();
            let found = kept.iter().position(|(it, _)| *it == rank).and_then(|at| kept.remove(at));
            let cell = found.map_or_else(Arc::default, |(_, cell)| cell);
            kept.truncate(CHUNKS_KEPT - 1);
            kept.push_front((rank, cell.clone()));
            cell
        };
        let read = || async {
            let key = chunk_key(self.generation, digest);
            let bytes = read_sound(&self.store, &key, digest).await?;
            Chunk::decode(&bytes).map(Arc::new).map_err(Damaged::at(&key))
        };
        cell.get_or_try_init(read).await.cloned()
    }

    pub async fn entry(&self, name: &DatabaseName) -> Result<Option<Entry>, Damaged> {
        let chunk = self.chunk(self.rank_of(&position(self.layout, name))).await?;
        Ok(chunk.0.iter().find(|it| it.name == *name).cloned())
    }

    /// The entries of these chunks in order, with an error in the place of each damaged chunk's.
    pub fn entries<'a>(
        &'a self,
        ranks: impl Iterator<Item = usize> + Send + 'a,
    ) -> BoxStream<'a, Result<Entry, Damaged>> {
        let entries = |chunk: Arc<Chunk>| {
            stream::iter(0..chunk.0.len()).map(move |at| Ok(chunk.0[at].clone()))
        };
        stream::iter(ranks).then(|rank| self.chunk(rank)).map_ok(entries).try_flatten().boxed()
    }
}

/// An object whose bytes must have this digest.
pub(super) async fn read_sound(store: &Store, key: &str, digest: Digest) -> Result<Bytes, Damaged> {
    let check = |bytes: &Bytes| {
        (Digest::of(bytes) == digest).then(|| bytes.clone()).ok_or(Damage::Checksum)
    };
    let found = store.get_checked(WHY, key, None, check).await;
    found.map_or(Err(Damage::Missing), |(_, checked)| checked).map_err(Damaged::at(key))
}

/// Writes an object whose key has the digest of its `bytes`, and reads it back. Any other bytes there are
/// damage, and are replaced. Returns how many bytes were written.
pub(super) async fn write_sound(store: &Store, key: &str, bytes: Bytes) -> Result<u64, Stopped> {
    if let Written::Lost(damaged) = store.write(WHY, key, bytes.clone(), Condition::Absent).await {
        store.write(WHY, key, bytes.clone(), Condition::of(damaged)).await;
    }
    read_sound(store, key, Digest::of(&bytes)).await.map_err(Stopped::TargetGarbles)?;
    Ok(bytes.len() as u64)
}

pub(super) async fn write_chunk(
    store: &Store,
    generation: u64,
    entries: Vec<Entry>,
) -> Result<ChunkRef, Stopped> {
    let (first, bytes) = (entries[0].name.clone(), Chunk(entries).encode());
    let digest = Digest::of(&bytes);
    write_sound(store, &chunk_key(generation, digest), bytes).await?;
    Ok(ChunkRef { first, digest })
}
