//! How each cloud's replies map onto the outcomes of a request, from a server with one canned reply.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use roost_host::{CloudBucket, Handles, Port};
use roost_node::world::{Bucket, BucketError, Condition, Put, Runtime, Version};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

const CLOUDS: [&str; 3] = ["s3://b", "gs://b", "az://b"];
const BODY: &str = "<payload>";
const PAGE: &str = "<html><body>Please sign in</body></html>";

type Seen = Arc<Mutex<Vec<String>>>;

/// A store's error with this code, or no body if there is no code.
fn error(code: &str) -> String {
    let body = format!("<Error><Code>{code}</Code><Key>NoSuchKey.SlowDown</Key></Error>");
    if code.is_empty() { String::new() } else { body }
}

fn reply(status: u16, headers: &str, body: &str) -> String {
    let version = "etag: \"tag\"\r\nx-goog-generation: 42\r\n\
                   last-modified: Mon, 04 Jan 2027 00:00:00 GMT";
    let length = format!("content-length: {}", body.len());
    format!(
        "HTTP/1.1 {status} X\r\nconnection: close\r\n{version}\r\n{headers}{length}\r\n\r\n{body}"
    )
}

/// With no status, the server hangs up instead of replying.
async fn canned(cloud: &str, status: Option<u16>, code: &str) -> (CloudBucket, Seen) {
    let reply = status.map_or(String::new(), |status| reply(status, "", &error(code)));
    serving(cloud, move |_| reply.clone()).await
}

async fn always(cloud: &str, status: u16, body: &str) -> CloudBucket {
    let reply = reply(status, "", body);
    serving(cloud, move |_| reply.clone()).await.0
}

async fn serving(
    cloud: &str,
    answer: impl Fn(&str) -> String + Send + 'static,
) -> (CloudBucket, Seen) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let seen = Seen::default();
    let requests = seen.clone();
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            let mut request = Vec::new();
            while !is_whole(&request) {
                assert_ne!(stream.read_buf(&mut request).await.unwrap(), 0);
            }
            let request = String::from_utf8(request).unwrap();
            let reply = answer(&request);
            requests.lock().push(request);
            stream.write_all(reply.as_bytes()).await.unwrap();
        }
    });
    (CloudBucket::new(cloud.parse().unwrap(), Some(&endpoint), Handles::shared()).unwrap(), seen)
}

fn is_whole(request: &[u8]) -> bool {
    let request = String::from_utf8_lossy(request);
    let Some((head, body)) = request.split_once("\r\n\r\n") else { return false };
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
    body.len() >= length.map_or(0, |length| length.parse().unwrap())
}

async fn put(bucket: &CloudBucket, when: Condition) -> Put {
    bucket.put(Runtime::Log, "key", Bytes::from(BODY), when).await
}

fn kind(put: &Put) -> &'static str {
    match put {
        Put::Won(..) => "won",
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
        (Some(200), "InternalError", "unknown", "unknown"),
        (Some(412), "ConditionNotMet", "lost", "lost"),
        (Some(412), "PreconditionFailed", "lost", "lost"),
        (Some(409), "ConditionalRequestConflict", "try again", "try again"),
        (Some(409), "BlobAlreadyExists", "lost", "lost"),
        (Some(404), "NoSuchKey", "try again", "lost"),
        (Some(404), "NoSuchBucket", "try again", "try again"),
        (Some(403), "AccessDenied", "try again", "try again"),
        (Some(429), "TooManyRequests", "slow down", "slow down"),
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
async fn a_limit_on_one_key_is_told_from_one_on_the_bucket() {
    for (code, message, is_the_keys) in [
        ("SlowDown", "The object exceeded the rate limit for object mutation operations", true),
        ("ServiceUnavailable", "Reduce your concurrent request rate for the same object.", true),
        ("SlowDown", "Please reduce your request rate.", false),
    ] {
        let body = format!("<Error><Code>{code}</Code><Message>{message}</Message></Error>");
        match put(&always("s3://b", 429, &body).await, Condition::Absent).await {
            Put::TryAgain(BucketError::KeyThrottled) if is_the_keys => {}
            Put::TryAgain(BucketError::Throttled) if !is_the_keys => {}
            other => panic!("{message}: {other:?}"),
        }
    }
}

#[tokio::test]
async fn a_store_that_runs_out_of_time_is_overloaded_and_may_have_made_the_write() {
    for cloud in CLOUDS {
        let (bucket, _) = canned(cloud, Some(500), "OperationTimedOut").await;
        let put = put(&bucket, Condition::Absent).await;
        assert!(matches!(put, Put::Unknown(BucketError::Throttled)), "{cloud}: {put:?}");
    }
}

#[tokio::test]
async fn each_cloud_gets_back_the_version_that_it_compares() {
    let expected = ["if-match: \"tag\"", "x-goog-if-generation-match: 42", "if-match: \"tag\""];
    for (cloud, header) in CLOUDS.into_iter().zip(expected) {
        let (bucket, seen) = canned(cloud, Some(200), "").await;
        let Put::Won(version, _) = put(&bucket, Condition::Absent).await else { panic!("{cloud}") };
        put(&bucket, Condition::Matches(version)).await;
        assert!(seen.lock()[1].contains(header), "{:?}", seen.lock());
    }
}

#[tokio::test]
async fn a_missing_bucket_is_not_a_missing_object() {
    for cloud in CLOUDS {
        let (bucket, _) = canned(cloud, Some(404), "NoSuchKey").await;
        assert!(bucket.get(Runtime::Log, "key", None).await.unwrap().is_none());
        let (bucket, _) = canned(cloud, Some(404), "NoSuchBucket").await;
        assert!(bucket.get(Runtime::Log, "key", None).await.is_err());
    }
}

#[tokio::test]
async fn a_reply_that_is_not_the_stores_own_proves_nothing() {
    let statuses = [200, 202, 204, 206, 304, 400, 401, 403, 404, 409, 412, 416, 429];
    for cloud in CLOUDS {
        for (status, body) in statuses.into_iter().flat_map(|s| [(s, PAGE), (s, "{}"), (s, "")]) {
            let case = format!("{cloud} {status} {body:?}");
            let bucket = always(cloud, status, body).await;
            assert!(bucket.list(Runtime::Log, "log/", None).await.is_err(), "{case}");
            assert!(bucket.delete(Runtime::Log, vec!["key".into()]).await.is_err(), "{case}");
            for range in [0..4, 1..1] {
                assert!(bucket.get(Runtime::Log, "key", Some(range)).await.is_err(), "{case}");
            }
            // With a version and no body, these are just what a store says.
            if (200..300).contains(&status) && (body.is_empty() || status == 204) {
                continue;
            }
            assert!(bucket.get(Runtime::Log, "key", None).await.is_err(), "{case}");
            for when in [Condition::Absent, Condition::Matches(Version("1".into()))] {
                assert_eq!(kind(&put(&bucket, when).await), "unknown", "{case}");
            }
        }
    }
}

#[tokio::test]
async fn no_cache_that_obeys_a_request_gives_a_copy_of_its_own() {
    let cache = |request: &str| {
        let is_passed_on = request.contains("cache-control: no-cache, no-store");
        reply(200, "", if is_passed_on { "sound" } else { "bad copy" })
    };
    for cloud in CLOUDS {
        let (bucket, _) = serving(cloud, cache).await;
        let found = bucket.get(Runtime::Log, "key", None).await.unwrap().unwrap();
        assert_eq!(found.bytes, "sound", "{cloud}");
    }
}

#[tokio::test]
async fn a_read_that_bypasses_caches_has_a_url_of_its_own() {
    for cloud in CLOUDS {
        let (bucket, seen) = serving(cloud, |_| reply(200, "", "object")).await;
        for _ in 0..3 {
            bucket.get(Runtime::Log, "key", None).await.unwrap().unwrap();
            bucket.bypass_caches();
        }
        let urls: Vec<_> =
            seen.lock().iter().map(|it| it.lines().next().unwrap().to_owned()).collect();
        assert!(!urls[0].contains('?') && urls[1].contains('?') && urls[1] != urls[2], "{urls:?}");
    }
}

#[tokio::test]
async fn a_304_shows_an_object_unchanged_only_if_it_names_the_version() {
    let has = async |bucket: &CloudBucket, version: &str| {
        bucket.has_version(Runtime::Log, "key", &Version(version.into())).await.ok()
    };
    let named = always("s3://b", 304, "").await;
    assert_eq!([has(&named, "\"tag\"").await, has(&named, "\"older\"").await], [Some(true), None]);
    let bare = |_: &str| "HTTP/1.1 304 X\r\nconnection: close\r\n\r\n".to_owned();
    assert_eq!(has(&serving("s3://b", bare).await.0, "\"tag\"").await, None);
}

/// The cache ignores `Cache-Control`, and still has the version that is asked about.
#[tokio::test]
async fn a_version_is_never_asked_for_by_a_url_that_a_cache_may_know() {
    for (cloud, version) in CLOUDS.into_iter().zip(["\"tag\"", "42", "\"tag\""]) {
        let version = Version(version.into());
        let found = || reply(206, "content-range: bytes 0-0/9\r\n", "x");
        let (bucket, seen) = serving(cloud, move |_| found()).await;
        for _ in 0..2 {
            assert!(bucket.has_version(Runtime::Log, "key", &version).await.unwrap(), "{cloud}");
        }
        let urls = Vec::from_iter(seen.lock().iter().map(|it| it.lines().next().map(String::from)));
        assert_ne!(urls[0], urls[1]);

        let refuses = move |request: &str| match request.contains("key?") {
            true => reply(501, "", &error("NotImplemented")),
            false => found(),
        };
        let (bucket, _) = serving(cloud, refuses).await;
        assert!(bucket.has_version(Runtime::Log, "key", &version).await.is_err(), "{cloud}");
    }
}

#[tokio::test]
async fn a_store_that_refuses_such_a_url_is_read_as_before() {
    for cloud in CLOUDS {
        for (status, code) in [(403, "AccessDenied"), (404, "NoSuchKey"), (501, "NotImplemented")] {
            let store = move |request: &str| {
                if request.contains("key?") {
                    reply(status, "", &error(code))
                } else {
                    reply(200, "", "object")
                }
            };
            let (bucket, _) = serving(cloud, store).await;
            bucket.bypass_caches();
            assert_eq!(
                bucket.get(Runtime::Log, "key", None).await.unwrap().unwrap().bytes,
                "object"
            );
        }
    }
}

/// The plain URL would give the bad copy once more, and so confirm it.
#[tokio::test]
async fn a_read_with_such_a_url_that_merely_fails_is_not_left_to_the_cache() {
    for cloud in CLOUDS {
        let store = |request: &str| match request {
            _ if request.contains("sound?") => reply(200, "", "object"),
            _ if request.contains("key?") => reply(500, "", &error("InternalError")),
            _ => reply(200, "", "a copy"),
        };
        let (bucket, _) = serving(cloud, store).await;
        let is_read = async |key| bucket.get(Runtime::Log, key, None).await.is_ok();
        bucket.bypass_caches();
        for _ in 0..3 {
            assert!(!is_read("key").await, "the cache is asked");
        }
        assert!(is_read("key").await, "a store may refuse every such URL in this way");
        assert!(is_read("sound").await);
        assert!(!is_read("key").await, "this one does not");
    }
}

#[tokio::test]
async fn a_listing_that_was_cut_short_fails() {
    let listing = |key: &str, end: &str| {
        let entry = "<Size>1</Size><LastModified>2027-01-04T00:00:00Z</LastModified>";
        format!("<ListBucketResult><Contents><Key>{key}</Key>{entry}</Contents>{end}")
    };
    let last = "<IsTruncated>false</IsTruncated></ListBucketResult>";
    for cloud in ["s3://b", "gs://b"] {
        let list = async |body: String| {
            always(cloud, 200, &body).await.list(Runtime::Log, "log/", None).await.ok()
        };
        assert_eq!(list(listing("log/1", last)).await.unwrap(), ["log/1"]);
        assert_eq!(list(listing("other/1", last)).await, None);
        for end in ["", "</ListBucketResult>", &last.replace("false", "true")] {
            assert_eq!(list(listing("log/1", end)).await, None, "{cloud} {end}");
        }
    }
}

#[tokio::test]
async fn a_range_comes_whole_or_fails() {
    for cloud in CLOUDS {
        let short = reply(206, "content-range: bytes 0-7/10\r\n", "0123");
        let (bucket, _) = serving(cloud, move |_| short.clone()).await;
        assert!(bucket.get(Runtime::Log, "key", Some(0..8)).await.is_err());

        // The range is refused, although the object's size shows that it holds those bytes.
        let answer = |request: &str| match request.starts_with("HEAD") {
            true => reply(200, "", "0123456789"),
            false => reply(416, "", &error("InvalidRange")),
        };
        let (bucket, _) = serving(cloud, answer).await;
        assert!(bucket.get(Runtime::Log, "key", Some(0..8)).await.is_err());
        assert_eq!(bucket.get(Runtime::Log, "key", Some(10..18)).await.unwrap().unwrap().bytes, "");
    }
}

#[tokio::test]
async fn a_write_that_found_no_connection_may_be_tried_again() {
    let closed = Port::bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let endpoint = format!("http://{}", closed.address().unwrap());
    let bucket = CloudBucket::new("s3://b".parse().unwrap(), Some(&endpoint), Handles::shared());
    assert_eq!(kind(&put(&bucket.unwrap(), Condition::Absent).await), "try again");
}
