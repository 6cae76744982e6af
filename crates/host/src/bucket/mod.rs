//! The bucket: S3, Google Cloud Storage or Azure, through `object_store`.

mod aws_profile;
mod cache_busting;
mod client;
mod copying;
mod credentials;
mod express;
mod location;
pub mod outcome;
mod probation;
pub mod probe;
mod reply_date;
pub mod settings;
mod signing;
pub mod verdict;
mod vetting;

use std::future::ready;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{
    CopyOptions, GetOptions, GetRange, ObjectMeta, ObjectStore, PutMode, UpdateVersion,
    collect_bytes,
};
use roost_node::world::{
    BoxFuture, Bucket, BucketError, Condition, Listed, Object, Progress, Put, Runtime, Version,
};

use self::cache_busting::CacheBusting;
pub use self::client::store_address;
use self::location::Cloud;
pub use self::location::{BadLocation, Location};
use self::outcome::{Request, Verdict};
pub use self::probation::OnProbation;
pub use self::probe::{ProbeError, probe};
use self::settings::UnsafeDefault;
use self::vetting::{failure, verdict};
use crate::Handles;

/// The real [`Bucket`]. Each runtime has a client, and so connections, of its own.
#[derive(Clone)]
pub struct CloudBucket {
    location: Location,
    handles: Handles,
    cache_busting: CacheBusting,
    unsafe_default: Arc<OnceLock<UnsafeDefault>>,
    log: Arc<dyn ObjectStore>,
    requests: Arc<dyn ObjectStore>,
    background: Arc<dyn ObjectStore>,
}

impl CloudBucket {
    /// Reads the environment for credentials, but sends nothing yet.
    pub fn new(
        location: Location,
        endpoint: Option<&str>,
        handles: Handles,
    ) -> object_store::Result<Self> {
        let (cache_busting, unsafe_default) = Default::default();
        let [log, requests, background] =
            client::build(&location, endpoint, &cache_busting, &unsafe_default)?;
        Ok(Self { location, handles, cache_busting, unsafe_default, log, requests, background })
    }

    /// What the replies so far have shown.
    pub fn unsafe_default(&self) -> Option<UnsafeDefault> {
        self.unsafe_default.get().copied()
    }

    fn store(&self, runtime: Runtime) -> Arc<dyn ObjectStore> {
        match runtime {
            Runtime::Log => self.log.clone(),
            Runtime::Requests => self.requests.clone(),
            Runtime::Background => self.background.clone(),
        }
    }

    fn path(&self, key: &str) -> Path {
        Path::parse(format!("{}{key}", self.location.prefix))
            .expect("the prefix was checked, and keys are made of valid names")
    }
}

impl Bucket for CloudBucket {
    fn download(
        &self,
        runtime: Runtime,
        key: &str,
        range: Option<Range<u64>>,
        progress: Progress,
    ) -> BoxFuture<'static, Result<Option<Object>, BucketError>> {
        let (store, path, cloud) = (self.store(runtime), self.path(key), self.location.cloud);
        self.handles.within(runtime, async move {
            let Some((meta, bytes)) = read(&*store, &path, range, &progress).await? else {
                return Ok(None);
            };
            let date = date(&meta);
            Ok(Some(Object { bytes, version: version(cloud, meta.e_tag, meta.version)?, date }))
        })
    }

    fn put(
        &self,
        runtime: Runtime,
        key: &str,
        bytes: Bytes,
        when: Condition,
    ) -> BoxFuture<'static, Put> {
        let (store, path, cloud) = (self.store(runtime), self.path(key), self.location.cloud);
        let mode = match when.clone() {
            Condition::Absent => PutMode::Create,
            Condition::Matches(Version(version)) => PutMode::Update(match cloud {
                Cloud::Google => UpdateVersion { e_tag: None, version: Some(version) },
                Cloud::Amazon | Cloud::Azure => {
                    UpdateVersion { e_tag: Some(version), version: None }
                }
            }),
        };
        self.handles.within(runtime, async move {
            match reply_date::of(store.put_opts(&path, bytes.into(), mode.into())).await {
                (Ok(put), date) => version(cloud, put.e_tag, put.version)
                    .map_or_else(Put::Unknown, |version| Put::Won(version, date)),
                (Err(error), _) => {
                    verdict(Request::Write, &error).failed_put(&when, vetting::reason(&error))
                }
            }
        })
    }

    fn list_objects(
        &self,
        runtime: Runtime,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
        progress: Progress,
    ) -> BoxFuture<'static, Result<Vec<Listed>, BucketError>> {
        let (store, prefix) = (self.store(runtime), self.path(prefix));
        let after = after.map(|key| self.path(key));
        let (fleet_prefix_bytes, cloud) = (self.location.prefix.len(), self.location.cloud);
        let is_ordered = self.lists_in_order();
        self.handles.within(runtime, async move {
            let listing = match &after {
                Some(after) if is_ordered => store.list_with_offset(Some(&prefix), after),
                _ => store.list(Some(&prefix)),
            };
            let is_later = |meta: &ObjectMeta| is_ordered || Some(&meta.location) > after.as_ref();
            let listing = listing.inspect(|_| progress.advance(1));
            let mut listing =
                listing.try_filter(|it| ready(is_later(it))).map(|entry| match entry {
                    Ok(meta) if meta.location.prefix_matches(&prefix) => {
                        Ok(listed(cloud, fleet_prefix_bytes, meta))
                    }
                    Ok(_) => Err(BucketError::Failed("the listing is of another prefix".into())),
                    Err(error) => Err(failure(Request::List, &error)),
                });
            let by_key = |a: &Listed, b: &Listed| a.key.cmp(&b.key);
            let mut keys: Vec<Listed> = listing.by_ref().take(limit).try_collect().await?;
            // Not every store lists in order, and then the first keys may come anywhere.
            if keys.len() == limit && !(is_ordered && keys.is_sorted_by_key(|it| &it.key)) {
                while let Some(key) = listing.try_next().await? {
                    keys.push(key);
                    if keys.len() / 2 == limit {
                        keys.select_nth_unstable_by(limit, by_key);
                        keys.truncate(limit);
                    }
                }
            }
            keys.sort_unstable_by(by_key);
            keys.truncate(limit);
            Ok(keys)
        })
    }

    fn copy(
        &self,
        runtime: Runtime,
        from: &str,
        version: &Version,
        to: &str,
    ) -> BoxFuture<'static, Result<bool, BucketError>> {
        let (store, from, to) = (self.store(runtime), self.path(from), self.path(to));
        let version = version.clone();
        self.handles.within(runtime, async move {
            match copying::if_source_has(
                version,
                store.copy_opts(&from, &to, CopyOptions::default()),
            )
            .await
            {
                Ok(()) => Ok(true),
                Err(error) if verdict(Request::Write, &error) == Verdict::ConditionFailed => {
                    Ok(false)
                }
                Err(error) => Err(BucketError::Failed(vetting::reason(&error))),
            }
        })
    }

    fn has_version(
        &self,
        runtime: Runtime,
        key: &str,
        expected: &Version,
    ) -> BoxFuture<'static, Result<bool, BucketError>> {
        let (store, path, cloud) = (self.store(runtime), self.path(key), self.location.cloud);
        let expected = expected.clone();
        let mut options = GetOptions {
            // S3 gives a 304 far sooner than it does a byte, and names the version in it.
            if_none_match: (cloud == Cloud::Amazon).then(|| expected.0.clone()),
            range: Some(GetRange::Bounded(0..1)),
            ..GetOptions::default()
        };
        options.extensions.insert(vetting::OfAVersion);
        self.handles.within(runtime, async move {
            match store.get_opts(&path, options).await {
                Ok(found) => {
                    let ObjectMeta { e_tag, version: generation, .. } = found.meta.clone();
                    // A body that is left unread would end the connection.
                    _ = found.bytes().await;
                    Ok(version(cloud, e_tag, generation)? == expected)
                }
                Err(error) if vetting::is_unchanged(&error) => Ok(true),
                Err(error) => Err(failure(Request::Read, &error)),
            }
        })
    }

    fn counts_listings_as_reads(&self) -> bool {
        self.location.cloud == Cloud::Google
    }

    fn lists_in_order(&self) -> bool {
        self.location.only_zone().is_none()
    }

    fn may_drop_final_dots(&self) -> bool {
        self.location.cloud == Cloud::Azure
    }

    fn bypass_caches(&self) {
        self.cache_busting.begin();
    }

    fn delete(
        &self,
        runtime: Runtime,
        keys: Vec<String>,
    ) -> BoxFuture<'static, Result<(), BucketError>> {
        let store = self.store(runtime);
        let paths: Vec<_> = keys.iter().map(|key| Ok(self.path(key))).collect();
        self.handles.within(runtime, async move {
            let mut results = store.delete_stream(stream::iter(paths).boxed());
            while let Some(result) = results.next().await {
                if let Err(error) = result
                    && verdict(Request::Delete, &error) != Verdict::NoSuchKey
                {
                    return Err(failure(Request::Delete, &error));
                }
            }
            Ok(())
        })
    }
}

async fn read(
    store: &dyn ObjectStore,
    path: &Path,
    range: Option<Range<u64>>,
    progress: &Progress,
) -> Result<Option<(ObjectMeta, Bytes)>, BucketError> {
    let failed = |error| failure(Request::Read, &error);
    // Stores refuse a range that holds no bytes, and a HEAD cannot prove absence: its 404 has no body.
    let asked = range.clone().map(|range| range.start..range.end.max(range.start + 1));
    let options = GetOptions { range: asked.map(GetRange::Bounded), ..GetOptions::default() };
    let found = match store.get_opts(path, options).await {
        Ok(found) => found,
        Err(error) => {
            return match (verdict(Request::Read, &error), range) {
                (Verdict::NoSuchKey, _) => Ok(None),
                (Verdict::PastTheEnd, Some(range)) => {
                    let head = GetOptions { head: true, ..GetOptions::default() };
                    let meta = store.get_opts(path, head).await.map_err(failed)?.meta;
                    let is_past = meta.size <= range.start;
                    if is_past { Ok(Some((meta, Bytes::new()))) } else { Err(failed(error)) }
                }
                _ => Err(failed(error)),
            };
        }
    };
    let (meta, promised) = (found.meta.clone(), found.range.end - found.range.start);
    progress.begin();
    let arriving = found.into_stream().inspect_ok(|chunk| progress.advance(chunk.len() as u64));
    let bytes = collect_bytes(arriving, Some(promised)).await.map_err(failed)?;
    if bytes.len() as u64 != promised {
        return Err(BucketError::Failed(format!("got {} bytes of {promised}", bytes.len())));
    }
    match range {
        Some(range) if range.is_empty() => return Ok(Some((meta, Bytes::new()))),
        Some(_) => {}
        None => vetting::vet_success(Request::Read, 200, &bytes)
            .map_err(|error| BucketError::Failed(error.to_string()))?,
    }
    Ok(Some((meta, bytes)))
}

fn listed(cloud: Cloud, fleet_prefix_bytes: usize, meta: ObjectMeta) -> Listed {
    let key = meta.location.as_ref().get(fleet_prefix_bytes..).unwrap_or_default().to_owned();
    let (size, date) = (meta.size, date(&meta));
    // Azure puts an ETag in quotes in a header, and not in a listing.
    let needs_quotes = |tag: &str| cloud == Cloud::Azure && !tag.starts_with('"');
    let e_tag = meta.e_tag.map(|tag| if needs_quotes(&tag) { format!("\"{tag}\"") } else { tag });
    Listed { key, size, date, version: version(cloud, e_tag, meta.version).ok() }
}

/// `object_store` gives the start of 1970 for a reply that has no date. A header has whole seconds.
fn date(meta: &ObjectMeta) -> Option<Duration> {
    let seconds = u64::try_from(meta.last_modified.timestamp()).ok();
    seconds.filter(|&seconds| seconds > 0).map(Duration::from_secs)
}

/// Google compares generations in a conditional write, and the others ETags.
fn version(
    cloud: Cloud,
    e_tag: Option<String>,
    generation: Option<String>,
) -> Result<Version, BucketError> {
    let version = if cloud == Cloud::Google { generation } else { e_tag };
    version.map(Version).ok_or_else(|| BucketError::Failed("the reply names no version".into()))
}
