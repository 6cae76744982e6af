//! Each cloud's own ways, as the test bucket plays them. Nothing here has run on a real one.

use std::time::Duration;

use bytes::Bytes;
use roost_bucket::{BucketConfig, Server, Settings};
use roost_host::settings::{FEW_ATTEMPTS, Grade, Review, Survey, Witness};
use roost_host::{CloudBucket, Handles};
use roost_node::world::{Bucket, Condition, Put, Runtime, Version};
use tempfile::TempDir;

const LANE: Runtime = Runtime::Requests;
const EXPRESS: &str = "s3://roost--use1-az4--x-s3/fleet";

async fn store() -> (Server, TempDir) {
    let (data, config) = (tempfile::tempdir().unwrap(), BucketConfig::inject_nothing());
    (Server::start("127.0.0.1:0".parse().unwrap(), data.path(), config).await.unwrap(), data)
}

fn express(server: &Server) -> CloudBucket {
    CloudBucket::new(EXPRESS.parse().unwrap(), Some(&server.endpoint()), Handles::shared()).unwrap()
}

async fn create(bucket: &CloudBucket, key: &str) -> Option<Version> {
    match bucket.put(LANE, key, Bytes::from("bytes"), Condition::Absent).await {
        Put::Won(version, _) => Some(version),
        Put::TryAgain(_) => None,
        other => panic!("{other:?}"),
    }
}

async fn review(server: &Server, url: &str, settings: Settings) -> Review {
    server.set_settings(settings);
    let (location, witness) = (url.parse().unwrap(), Witness::New("log/1".into()));
    let survey = Survey::begin(&location, Some(&server.endpoint()), witness, FEW_ATTEMPTS).await;
    survey.unwrap().review(&["log/"], |root| vec![root.into()])
}

#[tokio::test]
async fn express_gives_the_first_keys_in_order_though_it_lists_them_in_none() {
    let (server, _data) = store().await;
    let (bucket, keys) =
        (express(&server), Vec::from_iter((0..1500).map(|it| format!("k/{it:04}"))));
    for key in &keys {
        create(&bucket, key).await.unwrap();
    }
    assert_eq!(bucket.list(LANE, "k/", None).await.unwrap(), keys);
    for limit in [1, 2, 1000] {
        assert_eq!(bucket.list_page(LANE, "k/", None, limit).await.unwrap(), keys[..limit]);
        let page = bucket.list_page(LANE, "k/", Some(&keys[99]), limit).await;
        assert_eq!(page.unwrap(), keys[100..][..limit]);
    }
}

#[tokio::test]
async fn express_takes_a_copy_a_read_past_caches_and_a_batch_of_deletes() {
    let (server, _data) = store().await;
    let bucket = express(&server);
    let version = create(&bucket, "a").await.unwrap();
    assert!(!bucket.copy(LANE, "a", &version.another(), "b").await.unwrap());
    assert!(bucket.copy(LANE, "a", &version, "b").await.unwrap());
    bucket.bypass_caches();
    assert_eq!(bucket.get(LANE, "b", None).await.unwrap().unwrap().bytes, "bytes");
    bucket.delete(LANE, vec!["a".into(), "b".into()]).await.unwrap();
    assert!(bucket.get(LANE, "b", None).await.unwrap().is_none());
}

#[tokio::test]
async fn a_session_that_express_refuses_is_replaced_long_before_its_time() {
    let (server, _data) = store().await;
    let bucket = express(&server);
    create(&bucket, "a").await.unwrap();
    server.set_settings(Settings { session_era: 1, ..Settings::default() });
    assert_eq!(create(&bucket, "b").await, None);
    let recover = async {
        while create(&bucket, "b").await.is_none() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(100), recover).await.unwrap();
}

#[tokio::test]
async fn express_is_fit_unless_it_has_a_rule_that_no_reply_shows() {
    let (server, _data) = store().await;
    let sound = review(&server, EXPRESS, Settings::default()).await;
    assert!(sound.findings().all(|(_, finding)| finding.grade == Grade::Ok));
    let expiring = Settings { expire_prefix: Some("fleet/".into()), ..Settings::default() };
    assert_eq!(review(&server, EXPRESS, expiring).await.lifecycle.grade, Grade::Failed);
}

#[tokio::test]
async fn a_version_that_only_a_write_is_told_of_as_at_r2_is_no_versioning() {
    let (server, _data) = store().await;
    let as_r2 = Settings { names_written_versions: true, ..Settings::default() };
    assert_eq!(review(&server, "s3://roost", as_r2).await.versioning.grade, Grade::Ok);
}

#[tokio::test]
async fn googles_soft_delete_is_found_or_said_to_be_unknown() {
    let (server, _data) = store().await;
    for (soft_delete, deny_settings, grade) in
        [(false, false, Grade::Ok), (true, false, Grade::Failed), (true, true, Grade::Unknown)]
    {
        let settings = Settings { soft_delete, deny_settings, ..Settings::default() };
        let finding = review(&server, "gs://roost", settings).await.versioning;
        assert_eq!((finding.grade, finding.detail.contains("soft delete")), (grade, soft_delete));
    }
}
