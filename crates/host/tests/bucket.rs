//! How the faults that only the test bucket can inject are reported.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use futures::future::join_all;
use roost_bucket::{BucketConfig, Server};
use roost_host::{CloudBucket, Handles};
use roost_node::world::{Bucket, BucketError, Condition, Put, Runtime};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;
use tokio::sync::Barrier;

const LANE: Runtime = Runtime::Requests;

async fn store(config: BucketConfig) -> (Server, TempDir) {
    let data = tempfile::tempdir().unwrap();
    (Server::start("127.0.0.1:0".parse().unwrap(), data.path(), config).await.unwrap(), data)
}

fn client(server: &Server, url: &str) -> CloudBucket {
    CloudBucket::new(url.parse().unwrap(), Some(&server.endpoint()), Handles::shared()).unwrap()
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
async fn a_key_that_is_written_too_often_is_refused_alone_and_the_probe_still_passes() {
    let config = BucketConfig { key_writes_per_s: Some(1.0), ..BucketConfig::inject_nothing() };
    let (server, _data) = store(config).await;
    let bucket = client(&server, "s3://roost");
    let puts =
        join_all((0..20).map(|_| bucket.put(LANE, "hot", Bytes::new(), Condition::Absent))).await;
    assert!(puts.iter().any(|put| matches!(put, Put::TryAgain(BucketError::KeyThrottled))));
    assert!(!puts.iter().any(|put| matches!(put, Put::TryAgain(BucketError::Throttled))));
    roost_host::probe(Arc::new(bucket)).await.unwrap();
}

/// Each connection that the node closes keeps one of the machine's ports for a minute.
#[tokio::test]
async fn the_connections_of_one_burst_serve_the_next() {
    const BURST: usize = 100;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let (accepted, all_in) = (Arc::new(AtomicUsize::new(0)), Arc::new(Barrier::new(BURST)));
    let count = accepted.clone();
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            count.fetch_add(1, Relaxed);
            let (all_in, mut lines) = (all_in.clone(), BufReader::new(stream).lines());
            tokio::spawn(async move {
                while let Ok(Some(line)) = lines.next_line().await {
                    if line.is_empty() {
                        all_in.wait().await;
                        let reply = b"HTTP/1.1 200 OK\r\netag: \"1\"\r\ncontent-length: 0\r\n\r\n";
                        lines.get_mut().write_all(reply).await.unwrap();
                    }
                }
            });
        }
    });
    let bucket =
        CloudBucket::new("s3://roost".parse().unwrap(), Some(&endpoint), Handles::shared());
    let bucket = bucket.unwrap();
    for _ in 0..10 {
        join_all((0..BURST).map(|_| bucket.put(LANE, "key", Bytes::new(), Condition::Absent)))
            .await;
    }
    // A request may dial while a connection is on its way back to the pool.
    assert!(accepted.load(Relaxed) < 4 * BURST, "{accepted:?}");
}
