//! The bucket's operations, against the test bucket.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use roost_bucket::{BucketConfig, Server};
use roost_host::{CloudBucket, Lanes, probe};
use roost_node::world::{Bucket, BucketError, Condition, Lane, Put, Version};
use tempfile::TempDir;

const LANE: Lane = Lane::Requests;

async fn store(config: BucketConfig) -> (Server, TempDir) {
    let data = tempfile::tempdir().unwrap();
    (Server::start("127.0.0.1:0".parse().unwrap(), data.path(), config).await.unwrap(), data)
}

fn client(server: &Server, url: &str) -> CloudBucket {
    CloudBucket::new(url.parse().unwrap(), Some(&server.endpoint()), Lanes::shared()).unwrap()
}

async fn create(bucket: &CloudBucket, key: &str, text: &'static str) -> Version {
    match bucket.put(LANE, key, text.into(), Condition::Absent).await {
        Put::Won(version) => version,
        other => panic!("{other:?}"),
    }
}

#[tokio::test]
async fn a_version_can_be_swapped_once() {
    let (server, _data) = store(BucketConfig::inject_nothing()).await;
    let bucket = client(&server, "s3://roost");
    let first = create(&bucket, "key", "one").await;
    assert_eq!(bucket.get(LANE, "key", None).await.unwrap().unwrap().version, first);
    let put = |key, when| bucket.put(LANE, key, "two".into(), when);
    assert!(matches!(put("key", Condition::Absent).await, Put::Lost));
    assert!(matches!(put("key", Condition::Matches(first.clone())).await, Put::Won(_)));
    assert!(matches!(put("key", Condition::Matches(first.clone())).await, Put::Lost));
    assert!(matches!(put("missing", Condition::Matches(first)).await, Put::Lost));
}

#[tokio::test]
async fn a_range_is_cut_short_at_the_end_of_its_object() {
    let (server, _data) = store(BucketConfig::inject_nothing()).await;
    let bucket = client(&server, "s3://roost");
    create(&bucket, "key", "0123456789").await;
    for (range, text) in [(2..4, "23"), (8..100, "89"), (10..20, ""), (3..3, "")] {
        assert_eq!(bucket.get(LANE, "key", Some(range)).await.unwrap().unwrap().bytes, text);
    }
    assert!(bucket.get(LANE, "missing", Some(0..1)).await.unwrap().is_none());
}

#[tokio::test]
async fn fleets_under_different_prefixes_list_and_delete_only_their_own_keys() {
    let (server, _data) = store(BucketConfig::inject_nothing()).await;
    let (ours, theirs) = (client(&server, "s3://roost/a/b"), client(&server, "s3://roost/a/bc"));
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
async fn the_test_buckets_faults_come_back_as_what_they_are() {
    let quiet = BucketConfig::inject_nothing();
    let outcomes = async |config| {
        let (server, _data) = store(config).await;
        let bucket = client(&server, "s3://roost");
        let put = |key: u8| bucket.put(LANE, &key.to_string(), Bytes::new(), Condition::Absent);
        join_all((0..20).map(put)).await
    };
    let conflicts = outcomes(BucketConfig { conflict_fraction: 1.0, ..quiet }).await;
    assert!(conflicts.iter().all(|put| matches!(put, Put::TryAgain(_))), "{conflicts:?}");
    let lost = outcomes(BucketConfig { lost_reply_fraction: 1.0, ..quiet }).await;
    assert!(lost.iter().all(|put| matches!(put, Put::Unknown(_))), "{lost:?}");
    let late = outcomes(BucketConfig { late_write_fraction: 1.0, ..quiet }).await;
    assert!(late.iter().all(|put| matches!(put, Put::Unknown(_))), "{late:?}");
    let limited = outcomes(BucketConfig { writes_per_s: Some(1.0), ..quiet }).await;
    assert!(limited.iter().any(|put| matches!(put, Put::TryAgain(BucketError::Throttled))));
}

#[tokio::test]
async fn a_batch_of_deletes_that_is_throttled_half_way_has_failed() {
    let config = BucketConfig { writes_per_s: Some(10.0), ..BucketConfig::inject_nothing() };
    let (server, _data) = store(config).await;
    let keys = (0..1000).map(|key| key.to_string()).collect();
    let deleted = client(&server, "s3://roost").delete(LANE, keys).await;
    assert!(matches!(deleted, Err(BucketError::Throttled)), "{deleted:?}");
}

#[tokio::test]
async fn the_test_bucket_passes_the_probe() {
    let (server, _data) = store(BucketConfig::inject_nothing()).await;
    probe(Arc::new(client(&server, "s3://roost"))).await.unwrap();
}
