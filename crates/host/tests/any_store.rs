//! What a node needs of any store. These run on the test bucket, or on the store that
//! `ROOST_TEST_BUCKET` and `ROOST_TEST_ENDPOINT` name, where they leave objects under `test-*/`.

use std::env;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, stream};
use roost_bucket::{BucketConfig, Server};
use roost_host::{CloudBucket, Handles, probe};
use roost_node::world::{Bucket, Condition, Put, Runtime, Version};
use tempfile::TempDir;

const LANE: Runtime = Runtime::Requests;
const RACES: usize = 25;
const RACERS: usize = 8;

struct Store {
    url: String,
    endpoint: Option<String>,
    own: Option<(Server, TempDir)>,
}

impl Store {
    async fn new() -> Self {
        // Gains a test against another store than ours; there is no figure to measure. Off because
        // one must be running. Turn it on after changing the bucket's client, as
        // tests/stores/run.py does. See journal/host.md.
        if let Ok(url) = env::var("ROOST_TEST_BUCKET") {
            let url = format!("{url}/test-{:016x}", rand::random::<u64>());
            return Self { url, endpoint: env::var("ROOST_TEST_ENDPOINT").ok(), own: None };
        }
        let (any_port, data) = ("127.0.0.1:0".parse().unwrap(), tempfile::tempdir().unwrap());
        let server =
            Server::start(any_port, data.path(), BucketConfig::inject_nothing()).await.unwrap();
        Self {
            url: "s3://roost".into(),
            endpoint: Some(server.endpoint()),
            own: Some((server, data)),
        }
    }

    fn under(&self, prefix: &str) -> CloudBucket {
        let location = format!("{}/{prefix}", self.url).parse().unwrap();
        CloudBucket::new(location, self.endpoint.as_deref(), Handles::shared()).unwrap()
    }
}

async fn create(bucket: &CloudBucket, key: &str, text: &'static str) -> Version {
    match bucket.put(LANE, key, text.into(), Condition::Absent).await {
        Put::Won(version, _) => version,
        other => panic!("{other:?}"),
    }
}

/// Exactly one racer must win, and its bytes and version must be the ones that are then read.
async fn race(bucket: &CloudBucket, key: &str, round: usize, when: Condition) -> Version {
    let run = async |racer: usize| {
        let bytes = Bytes::from(format!("{round}-{racer}"));
        for _ in 0..100 {
            match bucket.put(LANE, key, bytes.clone(), when.clone()).await {
                Put::Won(version, _) => return Some((bytes, version)),
                Put::Lost => return None,
                Put::TryAgain(_) => tokio::time::sleep(Duration::from_millis(100)).await,
                Put::Unknown(error) => panic!("{error}"),
            }
        }
        panic!("the race for {key} was never decided");
    };
    let winners: Vec<_> = join_all((0..RACERS).map(run)).await.into_iter().flatten().collect();
    let stored = bucket.get(LANE, key, None).await.unwrap().unwrap();
    assert_eq!(winners, [(stored.bytes, stored.version.clone())]);
    stored.version
}

#[tokio::test]
async fn a_version_can_be_swapped_once() {
    let store = Store::new().await;
    let bucket = store.under("");
    let first = create(&bucket, "key", "one").await;
    assert_eq!(bucket.get(LANE, "key", None).await.unwrap().unwrap().version, first);
    let put = |key, when| bucket.put(LANE, key, "two".into(), when);
    assert!(matches!(put("key", Condition::Absent).await, Put::Lost));
    assert!(matches!(put("key", Condition::Matches(first.clone())).await, Put::Won(..)));
    assert!(matches!(put("key", Condition::Matches(first.clone())).await, Put::Lost));
    assert!(matches!(put("missing", Condition::Matches(first)).await, Put::Lost));
    assert!(bucket.get(LANE, "missing", None).await.unwrap().is_none());
}

#[tokio::test]
async fn of_racing_creates_exactly_one_wins() {
    let store = Store::new().await;
    let bucket = store.under("");
    for round in 0..RACES {
        race(&bucket, &format!("key-{round}"), round, Condition::Absent).await;
    }
}

#[tokio::test]
async fn of_racing_swaps_exactly_one_wins() {
    let store = Store::new().await;
    let bucket = store.under("");
    let mut version = create(&bucket, "key", "first").await;
    for round in 0..RACES {
        version = race(&bucket, "key", round, Condition::Matches(version)).await;
    }
}

#[tokio::test]
async fn a_range_is_cut_short_at_the_end_of_its_object() {
    let store = Store::new().await;
    let bucket = store.under("");
    create(&bucket, "key", "0123456789").await;
    for (range, text) in [(2..4, "23"), (8..100, "89"), (10..20, ""), (15..20, ""), (3..3, "")] {
        assert_eq!(bucket.get(LANE, "key", Some(range)).await.unwrap().unwrap().bytes, text);
    }
    assert!(bucket.get(LANE, "missing", Some(0..1)).await.unwrap().is_none());
}

#[tokio::test]
async fn an_empty_object_is_listed_and_can_be_made_again_once_it_is_deleted() {
    let store = Store::new().await;
    let bucket = store.under("");
    for _ in 0..2 {
        create(&bucket, "members/a", "").await;
        assert_eq!(bucket.list(LANE, "members/", None).await.unwrap(), ["members/a"]);
        bucket.delete(LANE, vec!["members/a".into()]).await.unwrap();
        assert!(bucket.list(LANE, "members/", None).await.unwrap().is_empty());
        assert!(bucket.get(LANE, "members/a", None).await.unwrap().is_none());
    }
}

#[tokio::test]
async fn fleets_under_different_prefixes_list_and_delete_only_their_own_keys() {
    let store = Store::new().await;
    let (ours, theirs) = (store.under("a/b"), store.under("a/bc"));
    for key in ["log/2", "log/1", "log/deep/3", "logs/4"] {
        create(&ours, key, "ours").await;
        create(&theirs, key, "theirs").await;
    }
    assert_eq!(ours.list(LANE, "log/", None).await.unwrap(), ["log/1", "log/2", "log/deep/3"]);
    assert_eq!(ours.list(LANE, "log/", Some("log/2")).await.unwrap(), ["log/deep/3"]);
    ours.delete(LANE, vec!["log/1".into(), "log/never".into()]).await.unwrap();
    assert_eq!(ours.list(LANE, "log/", None).await.unwrap(), ["log/2", "log/deep/3"]);
    assert_eq!(theirs.list(LANE, "log/", None).await.unwrap().len(), 3);
}

#[tokio::test]
async fn a_listing_gives_the_same_size_date_and_version_as_a_read() {
    let store = Store::new().await;
    let bucket = store.under("");
    create(&bucket, "terms/a", "seven b").await;
    let read = bucket.get(LANE, "terms/a", Some(0..1)).await.unwrap().unwrap();
    let now = std::time::UNIX_EPOCH.elapsed().unwrap();
    assert!(read.date.unwrap().abs_diff(now) < Duration::from_secs(900), "{read:?}");
    let listed =
        bucket.list_objects(LANE, "terms/", None, 1, Default::default()).await.unwrap().remove(0);
    assert_eq!((listed.key.as_str(), listed.size, listed.date), ("terms/a", 7, read.date));
    assert_eq!(listed.version, Some(read.version).filter(|_| !store.url.starts_with("gs:")));
}

#[tokio::test]
async fn a_listing_of_several_pages_is_whole_and_a_thousand_keys_go_at_once() {
    let store = Store::new().await;
    let bucket = store.under("");
    let keys: Vec<String> = (0..1100).map(|slot| format!("log/{slot:012}")).collect();
    let make = async |key: &String| drop(create(&bucket, key, "segment").await);
    stream::iter(&keys).for_each_concurrent(RACERS, make).await;
    assert_eq!(bucket.list(LANE, "log/", None).await.unwrap(), keys);
    assert_eq!(bucket.list(LANE, "log/", Some(&keys[49])).await.unwrap(), keys[50..]);
    bucket.delete(LANE, keys[..1000].to_vec()).await.unwrap();
    assert_eq!(bucket.list(LANE, "log/", None).await.unwrap(), keys[1000..]);
}

#[tokio::test]
async fn it_passes_the_probe() {
    let store = Store::new().await;
    probe(Arc::new(store.under(""))).await.unwrap();
}

#[tokio::test]
async fn reads_that_bypass_caches_get_the_same_answers() {
    let store = Store::new().await;
    let bucket = store.under("uncached");
    create(&bucket, "key", "object").await;
    bucket.bypass_caches();
    for (range, bytes) in [(None, "object"), (Some(2..99), "ject"), (Some(6..9), "")] {
        assert_eq!(bucket.get(LANE, "key", range).await.unwrap().unwrap().bytes, bytes);
    }
    assert!(bucket.get(LANE, "missing", None).await.unwrap().is_none());
}

#[tokio::test]
async fn an_object_is_said_to_have_a_version_only_while_it_does() {
    let store = Store::new().await;
    let bucket = store.under("versions");
    let version = create(&bucket, "log/1", "segment").await;
    assert!(bucket.has_version(LANE, "log/1", &version).await.unwrap());
    let sealed = bucket.put(LANE, "log/1", "seal".into(), Condition::Matches(version.clone()));
    assert!(matches!(sealed.await, Put::Won(..)));
    assert!(!bucket.has_version(LANE, "log/1", &version).await.unwrap());
    assert!(bucket.has_version(LANE, "log/2", &version).await.is_err());
}

#[tokio::test]
async fn the_store_copies_an_object_only_while_it_has_the_version_that_is_named() {
    let store = Store::new().await;
    let bucket = store.under("copies");
    let version = create(&bucket, "log/1", "segment").await;
    let copy = async |version| bucket.copy(LANE, "log/1", version, "log/1.aside").await.unwrap();
    let aside = async || bucket.get(LANE, "log/1.aside", None).await.unwrap().map(|it| it.bytes);
    let another = version.another();
    assert!(!copy(&another).await);
    assert_eq!(aside().await, None);
    assert!(copy(&version).await);
    assert_eq!(aside().await.unwrap(), "segment");

    let sealed = bucket.put(LANE, "log/1", "seal".into(), Condition::Matches(version.clone()));
    assert!(matches!(sealed.await, Put::Won(..)));
    assert!(!copy(&version).await);
    assert_eq!(aside().await.unwrap(), "segment");

    // Another store may test the condition first, and so say that a missing source fails it.
    let of_nothing = bucket.copy(LANE, "log/2", &version, "log/2.aside").await;
    assert!(of_nothing.is_err() || (store.own.is_none() && matches!(of_nothing, Ok(false))));
}
