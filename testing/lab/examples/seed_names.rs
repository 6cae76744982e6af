//! Fills a test bucket with the records of empty databases, for timing listings of millions.
//!
//!     seed_names ENDPOINT BUCKET FORMAT COUNT

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStoreExt;
use object_store::aws::AmazonS3Builder;
use roost_format::keys::{self, Layout};
use roost_format::{DatabaseName, Format};
use roost_layout::seed;

#[tokio::main]
async fn main() -> Result<()> {
    let args = <[String; 4]>::try_from(Vec::from_iter(std::env::args().skip(1)));
    let [endpoint, bucket, format, count] = args.ok().context("ENDPOINT BUCKET FORMAT COUNT")?;
    let format: Format = format.parse().map_err(anyhow::Error::msg)?;
    let store = AmazonS3Builder::new()
        .with_endpoint(endpoint)
        .with_allow_http(true)
        .with_bucket_name(bucket)
        .with_skip_signature(true)
        .build()?;
    let put = |number: u64| {
        let store = store.clone();
        tokio::spawn(async move {
            let name: DatabaseName = format!("agent-{number}").parse()?;
            let key = keys::database(&name);
            let mut objects = seed::objects(format, &name, &[], rand::random).into_iter();
            let (_, record) = objects.find(|(it, _)| *it == key).context("no record")?;
            let path = Layout::of_a_new_fleet(format).stored(&key).as_ref().into();
            store.put(&path, record.into()).await?;
            anyhow::Ok(())
        })
    };
    let puts = stream::iter(0..count.parse()?).map(put).buffer_unordered(64);
    puts.map(|ended| ended?).try_collect().await
}
