//! Limits on requests and bytes, and the counts of both.

use std::time::{Duration, Instant};

use futures::future::join_all;
use futures::{StreamExt, stream};
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use roost_bucket::{BucketConfig, Callers, Fault, Stored, Traffic};

use crate::rig::*;

#[tokio::test]
async fn requests_are_counted_by_verb_kind_of_key_and_caller() {
    let rig = Rig::new(NOTHING).await;
    put(&rig.s3, "log/1", "12345").await.unwrap();
    put(&rig.s3, "log/2", "123").await.unwrap();
    put_if(&rig.s3, "log/1", "lost", PutMode::Create).await.unwrap_err();
    rig.s3.get_range(&"log/1".into(), 1..3).await.unwrap();
    rig.s3.head(&"log/3".into()).await.unwrap_err();
    rig.s3.list(Some(&"log".into())).count().await;
    rig.s3.delete(&"log/2".into()).await.unwrap();
    let bob = rig.caller("bob");
    put(&bob, "terms/1", "1234567").await.unwrap();
    put(&bob, "terms/1", "12").await.unwrap();

    let stats = rig.stats().await;
    let log = Traffic {
        puts: 3,
        lists: 1,
        deleted_keys: 1,
        gets: 2,
        throttled: 0,
        proxy_errors: 0,
        bytes_in: 12,
        bytes_out: 2,
    };
    let terms = Traffic { puts: 2, bytes_in: 9, ..Traffic::default() };
    assert_eq!((stats.by_kind["log"], stats.by_kind["terms"]), (log, terms));
    assert_eq!((stats.by_caller["alice"], stats.by_caller["bob"]), (log, terms));
    assert_eq!(stats.total, log + terms);
    assert_eq!(stats.stored_in("log"), Stored { objects: 1, bytes: 5 });
    assert_eq!(stats.stored_in("terms"), Stored { objects: 1, bytes: 2 });
}

#[tokio::test]
async fn a_batch_deletes_only_the_keys_that_the_limit_allows() {
    let rig = Rig::new(NOTHING).await;
    let names: Vec<_> = (10..40).map(|n| format!("log/{n}")).collect();
    join_all(names.iter().map(|key| put(&rig.s3, key, "x"))).await;
    rig.control.set_config(&BucketConfig { writes_per_s: Some(10.0), ..NOTHING }).await.unwrap();

    let doomed = stream::iter(names.clone()).map(|key| Ok(key.into())).boxed();
    let outcomes: Vec<_> = rig.s3.delete_stream(doomed).collect().await;
    assert!(outcomes[..10].iter().all(Result::is_ok));
    assert!(
        outcomes[10..].iter().all(|o| o.as_ref().unwrap_err().to_string().contains("SlowDown"))
    );
    let total = rig.stats().await.total;
    assert_eq!((total.deleted_keys, total.throttled), (10, 20));

    rig.control.set_config(&NOTHING).await.unwrap();
    assert_eq!(keys(&rig.s3).await, names[10..]);
}

#[tokio::test]
async fn a_flood_gets_the_burst_and_the_rate_and_no_more() {
    let rig = Rig::new(BucketConfig { writes_per_s: Some(20.0), ..NOTHING }).await;
    let began = Instant::now();
    let names: Vec<_> = (0..200).map(|n| format!("log/{n}")).collect();
    let outcomes = join_all(names.iter().map(|key| put(&rig.s3, key, "x"))).await;
    let allowed = 20 + (began.elapsed().as_secs_f64() * 20.0) as u64;
    let passed = outcomes.iter().flatten().count() as u64;
    assert!((20..=allowed).contains(&passed), "{passed} passed, {allowed} allowed");
    let stats = rig.stats().await;
    assert_eq!((stats.total.puts, stats.total.throttled), (passed, 200 - passed));
    assert_eq!(stats.stored_total().objects, passed);
}

#[tokio::test]
async fn a_throttled_request_gets_slow_down_until_the_fault_is_lifted() {
    let limits = BucketConfig { writes_per_s: Some(1e6), reads_per_s: Some(1e6), ..NOTHING };
    let rig = Rig::new(limits).await;
    rig.control.inject(Callers::All, Fault::Throttle { factor: 0.0 }).await.unwrap();
    for line in ["PUT /test/k", "GET /test/k", "GET /test?list-type=2", "DELETE /test/k"] {
        let (status, response) = rig.exchange(line, &[], b"").await;
        assert!(status == 503 && response.contains("SlowDown"), "{line}: {response}");
    }
    assert_eq!(rig.stats().await.total, Traffic { throttled: 4, ..Traffic::default() });
    rig.control.lift_all().await.unwrap();
    put(&rig.s3, "k", "x").await.unwrap();
}

#[tokio::test]
async fn uploads_and_downloads_draw_on_one_total() {
    let rig = Rig::new(NOTHING).await;
    let body = pattern(0, 1_000_000);
    put(&rig.s3, "down", body.clone()).await.unwrap();
    rig.control.set_config(&BucketConfig { total_mb_s: Some(5.0), ..NOTHING }).await.unwrap();
    let began = Instant::now();
    let (up, down) = tokio::join!(put(&rig.s3, "up", body.clone()), get(&rig.s3, "down"));
    assert!(up.is_ok() && down.unwrap() == body);
    assert!(began.elapsed() >= Duration::from_millis(398));
}

#[tokio::test]
async fn a_key_that_is_written_too_often_gets_429_and_stays_as_it_was() {
    let rig = Rig::new(BucketConfig { key_writes_per_s: Some(1.0 / 3600.0), ..NOTHING }).await;
    put(&rig.s3, "hot", "first").await.unwrap();
    for line in ["PUT /test/hot", "DELETE /test/hot"] {
        let (status, response) = rig.exchange(line, &[], b"").await;
        assert!(status == 429 && response.contains("TooManyRequests"), "{line}: {response}");
    }
    let doomed = stream::iter(["hot", "absent"]).map(|key| Ok(key.into())).boxed();
    let deleted: Vec<_> =
        rig.s3.delete_stream(doomed).map(|outcome| outcome.is_ok()).collect().await;
    assert_eq!(deleted, [false, true]);

    assert_eq!(get(&rig.s3, "hot").await.unwrap(), "first");
    assert_eq!(rig.exchange("GET /test?list-type=2&prefix=hot", &[], b"").await.0, 200);
    let mut upload = rig.s3.put_multipart(&"in parts".into()).await.unwrap();
    upload.put_part("x".into()).await.unwrap();
    upload.complete().await.unwrap();
    put(&rig.s3, "in parts", "again").await.unwrap_err();
    assert_eq!(rig.stats().await.total.throttled, 4);
}
