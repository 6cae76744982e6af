//! One generation, seen as the bucket of the fleet that a restore would make of it.
//!
//! So every command that reads a fleet's bucket can read a backup, with nothing copied first.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{FutureExt, TryStreamExt};
use roost_format::Stored;
use roost_format::backup::{Digest, Entry, position};
use roost_format::catalogue::Head;
use roost_format::keys::{self, Layout, Shard};
use roost_node::Damaged;
use roost_node::world::{
    BoxFuture, Bucket, BucketError, Condition, Listed, Object, Progress, Put, Runtime, Version,
};
use tokio::sync::SetOnce;

use super::Stopped;
use super::generation::Generation;

type Answer<T> = BoxFuture<'static, Result<T, BucketError>>;

/// It can only be read, and it lists no layers.
#[derive(Clone)]
pub struct View(Arc<Seen>);

struct Seen {
    generation: Generation,
    backup: Arc<dyn Bucket>,
    stopped: SetOnce<Stopped>,
}

/// What a key of the fleet stands for.
enum Found {
    Bytes(Bytes),
    /// The backup's key, and the digest that serves as the object's version.
    Object(String, Digest),
}

impl View {
    pub fn new(generation: Generation, backup: Arc<dyn Bucket>) -> Self {
        Self(Arc::new(Seen { generation, backup, stopped: SetOnce::new() }))
    }

    /// Returns once a request has met a damaged chunk, or has found that the generation is being pruned. No answer
    /// would be true, so such a request only fails.
    pub async fn until_stopped(&self) -> Stopped {
        self.0.stopped.wait().await.clone()
    }
}

impl Seen {
    fn stop(&self, why: Stopped) -> BucketError {
        _ = self.stopped.set(why.clone());
        BucketError::Failed(format!("{why:?}"))
    }

    async fn or_stop<T>(&self, read: Result<T, Damaged>) -> Result<T, BucketError> {
        if read.is_err() {
            self.generation.expect_unpruned().await.map_err(|why| self.stop(why))?;
        }
        read.map_err(|damaged| self.stop(damaged.into()))
    }

    async fn find(&self, stored: &str) -> Result<Option<Found>, Damaged> {
        let (layout, (key, _)) = (self.generation.manifest.layout, Layout::key_of(stored));
        // The generation's own index vouches for its names, so its catalogue has none.
        if let Some(part) = Shard::of(&key).filter(|&part| key == keys::catalogue_head(part)) {
            return Ok(Some(Found::Bytes(Head::new(part, 0, false).encode())));
        }
        if key == keys::INDEX_HEAD {
            return Ok(Some(Found::Bytes(roost_format::index::Head::default().encode())));
        }
        let name = keys::name_of(&key).or_else(|| keys::database_of_layer(&key));
        let Some(name) = name.filter(|_| layout.stored(&key) == stored) else {
            let mut objects = self.generation.objects_of_the_fleet().into_iter();
            return Ok(objects.find(|(it, _)| it == stored).map(|(_, bytes)| Found::Bytes(bytes)));
        };
        let Some(Entry { copy, .. }) = self.generation.index.entry(&name).await? else {
            return Ok(None);
        };
        if key == keys::creation_marker(&name) {
            return Ok(Some(Found::Bytes(Bytes::new())));
        }
        let position = position(layout, &name);
        Ok(copy.and_then(|copy| {
            if key == keys::database(&name) {
                return Some(Found::Object(copy.record.record_key(&position), copy.record.digest));
            }
            let part = keys::part_of(&name, &key)?;
            let layer = copy.layers.iter().find(|it| it.id == part.layer)?;
            Some(Found::Object(
                keys::numbered_part(&layer.key(&position), part.number),
                layer.object.digest,
            ))
        }))
    }

    fn listed(&self, key: String, size: u64, digest: Digest) -> Listed {
        Listed { key, size, date: self.generation.date, version: Some(version(digest)) }
    }

    async fn list(&self, prefix: &str, after: &str, limit: usize) -> Result<Vec<Listed>, Damaged> {
        let Generation { manifest, index, .. } = &self.generation;
        let is_wanted = |key: &str| key.starts_with(prefix) && key > after;
        let roots = [keys::CREATION_MARKERS, keys::DATABASES].into_iter();
        let spellings =
            roots.flat_map(|root| Layout::spellings(root).into_iter().map(move |it| (it, root)));
        let mut directories = Vec::from_iter(spellings.filter(|(directory, root)| {
            (directory == root) == (manifest.layout == Layout::KindFirst)
                && (directory.starts_with(prefix) || prefix.starts_with(directory))
                && (**directory > *after || after.starts_with(directory))
        }));
        directories.sort();
        let mut found = Vec::new();
        for (directory, root) in directories {
            let start = after.max(prefix).max(&directory).replacen(root, "", 1);
            let mut entries = index.entries(index.rank_of(&start)..index.chunks().len());
            while found.len() < limit
                && let Some(Entry { name, copy, .. }) = entries.try_next().await?
            {
                let (key, contents) = match root {
                    keys::DATABASES => {
                        (keys::database(&name), copy.map(|it| (it.record_bytes, it.record.digest)))
                    }
                    _ => (keys::creation_marker(&name), Some((0, Digest::of(b"")))),
                };
                let key = manifest.layout.stored(&key).into_owned();
                if key > directory && !key.starts_with(&directory) {
                    break;
                }
                let contents = contents.filter(|_| key > directory && is_wanted(&key));
                found.extend(contents.map(|(size, digest)| self.listed(key, size, digest)));
            }
        }
        let others =
            self.generation.objects_of_the_fleet().into_iter().filter(|(key, _)| is_wanted(key));
        found.extend(
            others.map(|(key, bytes)| self.listed(key, bytes.len() as u64, Digest::of(&bytes))),
        );
        found.sort_by(|one, other| one.key.cmp(&other.key));
        found.truncate(limit);
        Ok(found)
    }
}

fn version(digest: Digest) -> Version {
    Version(digest.to_string())
}

impl Bucket for View {
    fn download(
        &self,
        runtime: Runtime,
        key: &str,
        range: Option<Range<u64>>,
        progress: Progress,
    ) -> Answer<Option<Object>> {
        let (seen, key) = (self.0.clone(), key.to_owned());
        let read = async move {
            let date = seen.generation.date;
            Ok(match seen.or_stop(seen.find(&key).await).await? {
                Some(Found::Object(key, digest)) => {
                    let found = seen.backup.download(runtime, &key, range, progress).await?;
                    if found.is_none() {
                        seen.generation.expect_unpruned().await.map_err(|why| seen.stop(why))?;
                    }
                    found.map(|it| Object { bytes: it.bytes, version: version(digest), date })
                }
                Some(Found::Bytes(all)) => {
                    let Range { start, end } = range.unwrap_or(0..u64::MAX);
                    let [start, end] = [start, end].map(|it| it.min(all.len() as u64) as usize);
                    Some(Object {
                        bytes: all.slice(start..end),
                        version: version(Digest::of(&all)),
                        date,
                    })
                }
                None => None,
            })
        };
        read.boxed()
    }

    fn list_objects(
        &self,
        _: Runtime,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
        _: Progress,
    ) -> Answer<Vec<Listed>> {
        let (seen, prefix, after) =
            (self.0.clone(), prefix.to_owned(), after.unwrap_or_default().to_owned());
        async move { seen.or_stop(seen.list(&prefix, &after, limit).await).await }.boxed()
    }

    fn put(&self, _: Runtime, key: &str, _: Bytes, _: Condition) -> BoxFuture<'static, Put> {
        panic!("a generation is only read, and {key} was written")
    }

    fn delete(&self, _: Runtime, keys: Vec<String>) -> Answer<()> {
        panic!("a generation is only read, and {keys:?} were deleted")
    }

    fn bypass_caches(&self) {
        self.0.backup.bypass_caches();
    }
}
