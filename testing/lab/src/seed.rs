//! Seeding: every stored database is built in memory and written straight to the bucket.

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use object_store::aws::AmazonS3Builder;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use roost_format::Format;
use roost_format::keys::{Layout, Shard};

use crate::data::{Names, Recipe, database_file};
use crate::history::DatabaseId;
use crate::load::Part;
use crate::threads;
use crate::workload::Workload;

/// Enough to keep a core busy across a round trip, and few enough to hold in memory at any size.
const UPLOADS_PER_THREAD: usize = 8;

pub struct Destination {
    /// `s3://NAME[/PREFIX]`
    pub url: String,
    /// For a store other than AWS's own. Credentials come from the usual `AWS_*` variables.
    pub endpoint: Option<String>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Seeded {
    pub databases: u64,
    pub database_bytes: u64,
}

/// Uses every core. `nodes` are the names of the fleet that will serve the databases.
pub fn seed(
    workload: &Workload,
    nodes: &[String],
    part: Part,
    destination: &Destination,
    bar: &ProgressBar,
) -> Result<Seeded> {
    let names = Names::new(workload, nodes)?;
    let stored = workload.groups.iter().map(|group| u64::from(group.stored)).sum();
    bar.set_length(part.of(stored).count() as u64);
    let places = Mutex::new(part.of(stored));
    let shares = threads::on_each(threads::cores(), async |_| {
        let store = destination.open()?;
        let ids = std::iter::from_fn(|| nth_database(workload, places.lock().next()?));
        stream::iter(ids)
            .map(|id| seed_one(workload, &names, &store, id))
            .buffer_unordered(UPLOADS_PER_THREAD)
            .inspect_ok(|_| bar.inc(1))
            .try_fold(Seeded::default(), async |sum, one| Ok(sum.plus(one)))
            .await
    })?;
    // It follows from the workload alone, so whoever has the first database writes all of it.
    if format()? >= Format::V5 && part.of(stored).next() == Some(0) {
        let ids = (0..stored).map_while(|place| nth_database(workload, place));
        let mut parts = vec![Vec::new(); Shard::COUNT.into()];
        ids.map(|id| names.of(id)).for_each(|name| parts[Shard::of_name(&name).index()].push(name));
        let parts = Mutex::new(Shard::all().zip(parts));
        let next = || parts.lock().next();
        threads::on_each(threads::cores(), async |_| {
            let store = destination.open()?;
            while let Some((part, names)) = next() {
                put_all(&store, roost_layout::seed::catalogue(part, &names)).await?;
            }
            Ok(())
        })?;
    }
    Ok(shares.into_iter().fold(Seeded::default(), Seeded::plus))
}

fn nth_database(workload: &Workload, mut place: u64) -> Option<DatabaseId> {
    for (group, index) in workload.groups.iter().zip(0..=u8::MAX) {
        match place.checked_sub(group.stored.into()) {
            Some(beyond) => place = beyond,
            None => return Some(DatabaseId { group: index, number: place as u32 }),
        }
    }
    None
}

/// The nodes' hidden switch for an earlier format. They inherit it, and what is seeded follows it.
const FORMAT_VARIABLE: &str = "ROOST_TEST_FORMAT";

fn format() -> Result<Format> {
    let chosen =
        std::env::var(FORMAT_VARIABLE).map(|text| text.parse().map_err(anyhow::Error::msg));
    chosen.unwrap_or(Ok(Format::RELEASED))
}

async fn seed_one(
    workload: &Workload,
    names: &Names<'_>,
    store: &impl ObjectStore,
    id: DatabaseId,
) -> Result<Seeded> {
    let file = database_file(&Recipe::new(workload, id))?;
    let seeded = Seeded { databases: 1, database_bytes: file.len() as u64 };
    let objects = roost_layout::seed::objects(format()?, &names.of(id), &file, rand::random);
    drop(file);
    put_all(store, objects).await?;
    Ok(seeded)
}

async fn put_all(store: &impl ObjectStore, objects: Vec<(String, Bytes)>) -> Result<()> {
    let layout = Layout::of_a_new_fleet(format()?);
    for (key, bytes) in objects {
        let path = layout.stored(&key).as_ref().into();
        store.put(&path, bytes.into()).await.with_context(|| format!("seeding {key}"))?;
    }
    Ok(())
}

impl Destination {
    fn open(&self) -> Result<impl ObjectStore + use<>> {
        let path = self.url.strip_prefix("s3://").context("seeding needs an s3:// bucket")?;
        let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
        let mut builder =
            AmazonS3Builder::from_env().with_bucket_name(bucket).with_unsigned_payload(true);
        if let Some(endpoint) = &self.endpoint {
            builder = builder.with_endpoint(endpoint).with_allow_http(true);
            // The test bucket takes any credentials.
            if std::env::var_os("AWS_ACCESS_KEY_ID").is_none() {
                builder = builder.with_access_key_id("seed").with_secret_access_key("seed");
            }
        }
        Ok(PrefixStore::new(builder.build()?, prefix))
    }
}

impl Seeded {
    fn plus(self, other: Self) -> Self {
        Self {
            databases: self.databases + other.databases,
            database_bytes: self.database_bytes + other.database_bytes,
        }
    }
}
