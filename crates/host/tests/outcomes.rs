//! How each cloud's replies map onto the outcomes of a request, from a server with one canned reply.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use roost_host::{CloudBucket, Lanes, Port};
use roost_node::world::{Bucket, BucketError, Condition, Lane, Put, Version};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

const CLOUDS: [&str; 3] = ["s3://b", "gs://b", "az://b"];
const BODY: &str = "<payload>";

type Seen = Arc<Mutex<Vec<String>>>;

/// With no status, the server hangs up instead of replying.
async fn canned(cloud: &str, status: Option<u16>, code: &str) -> (CloudBucket, Seen) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let body = format!("<Error><Code>{code}</Code><Key>NoSuchBucket.SlowDown</Key></Error>");
    let reply = status.map_or(String::new(), |status| {
        let headers = "connection: close\r\netag: \"tag\"\r\nx-goog-generation: 42";
        format!("HTTP/1.1 {status} X\r\n{headers}\r\ncontent-length: {}\r\n\r\n{body}", body.len())
    });
    let seen = Seen::default();
    let requests = seen.clone();
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            let mut request = Vec::new();
            let ending =
                |request: &[u8]| if request.starts_with(b"PUT") { BODY } else { "\r\n\r\n" };
            while !request.ends_with(ending(&request).as_bytes()) {
                assert_ne!(stream.read_buf(&mut request).await.unwrap(), 0);
            }
            requests.lock().push(String::from_utf8(request).unwrap());
            stream.write_all(reply.as_bytes()).await.unwrap();
        }
    });
    (CloudBucket::new(cloud.parse().unwrap(), Some(&endpoint), Lanes::shared()).unwrap(), seen)
}

async fn put(bucket: &CloudBucket, when: Condition) -> Put {
    bucket.put(Lane::Log, "key", Bytes::from(BODY), when).await
}

fn kind(put: &Put) -> &'static str {
    match put {
        Put::Won(_) => "won",
        Put::Lost => "lost",
        Put::TryAgain(BucketError::Throttled) => "slow down",
        Put::TryAgain(_) => "try again",
        Put::Unknown(_) => "unknown",
    }
}

#[tokio::test]
async fn every_reply_to_a_write_has_one_outcome_after_one_attempt() {
    let replies = [
        // What the store says; what that means for a create; and for a swap.
        (Some(200), "", "won", "won"),
        (Some(412), "PreconditionFailed", "lost", "lost"),
        (Some(409), "ConditionalRequestConflict", "try again", "try again"),
        (Some(409), "BlobAlreadyExists", "lost", "lost"),
        (Some(404), "NoSuchKey", "try again", "lost"),
        (Some(404), "NoSuchBucket", "try again", "try again"),
        (Some(403), "AccessDenied", "try again", "try again"),
        (Some(429), "", "slow down", "slow down"),
        (Some(503), "SlowDown", "slow down", "slow down"),
        (Some(503), "a proxy lost its upstream", "unknown", "unknown"),
        (Some(500), "InternalError", "unknown", "unknown"),
        (Some(504), "", "unknown", "unknown"),
        (None, "", "unknown", "unknown"),
    ];
    for cloud in CLOUDS {
        for (status, code, create, swap) in replies {
            let (bucket, seen) = canned(cloud, status, code).await;
            let created = put(&bucket, Condition::Absent).await;
            let swapped = put(&bucket, Condition::Matches(Version("1".into()))).await;
            assert_eq!(
                (kind(&created), kind(&swapped)),
                (create, swap),
                "{cloud} {status:?} {code}"
            );
            assert_eq!(seen.lock().len(), 2);
        }
    }
}

#[tokio::test]
async fn each_cloud_gets_back_the_version_that_it_compares() {
    let expected = ["if-match: \"tag\"", "x-goog-if-generation-match: 42", "if-match: \"tag\""];
    for (cloud, header) in CLOUDS.into_iter().zip(expected) {
        let (bucket, seen) = canned(cloud, Some(200), "").await;
        let Put::Won(version) = put(&bucket, Condition::Absent).await else { panic!("{cloud}") };
        put(&bucket, Condition::Matches(version)).await;
        assert!(seen.lock()[1].contains(header), "{:?}", seen.lock());
    }
}

#[tokio::test]
async fn a_missing_bucket_is_not_a_missing_object() {
    for cloud in CLOUDS {
        let (bucket, _) = canned(cloud, Some(404), "NoSuchKey").await;
        assert!(bucket.get(Lane::Log, "key", None).await.unwrap().is_none());
        let (bucket, _) = canned(cloud, Some(404), "NoSuchBucket").await;
        assert!(bucket.get(Lane::Log, "key", None).await.is_err());
    }
}

#[tokio::test]
async fn a_write_that_found_no_connection_may_be_tried_again() {
    let closed = Port::bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let endpoint = format!("http://{}", closed.address().unwrap());
    let bucket = CloudBucket::new("s3://b".parse().unwrap(), Some(&endpoint), Lanes::shared());
    assert_eq!(kind(&put(&bucket.unwrap(), Condition::Absent).await), "try again");
}
