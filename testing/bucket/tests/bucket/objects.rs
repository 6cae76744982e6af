//! S3's operations, with nothing injected.

use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::signer::Signer;
use object_store::{Error, GetOptions, GetRange, ObjectStore, ObjectStoreExt, PutMode};

use crate::rig::*;

#[tokio::test]
async fn objects_of_every_size_come_back_whole() {
    let rig = Rig::new(NOTHING).await;
    for size in [0, 1, 200, 201, 4_096, 70_000, 256 << 10, 20_000_001] {
        let (key, body) = (format!("k/{size}"), pattern(7, size));
        let written = put(&rig.s3, &key, body.clone()).await.unwrap();
        assert!(get(&rig.s3, &key).await.unwrap() == body, "{size} bytes differ");
        let meta = rig.s3.head(&key.into()).await.unwrap();
        assert_eq!((meta.size, meta.e_tag), (size as u64, written.e_tag));
    }
}

#[tokio::test]
async fn ranges_are_served() {
    let rig = Rig::new(NOTHING).await;
    let body = pattern(1, 600_000);
    put(&rig.s3, "k", body.clone()).await.unwrap();
    let read = async |range: GetRange| {
        let options = GetOptions { range: Some(range), ..Default::default() };
        rig.s3.get_opts(&"k".into(), options).await?.bytes().await
    };
    assert!(read((5..400_000).into()).await.unwrap() == body[5..400_000]);
    assert_eq!(read((599_990..700_000).into()).await.unwrap(), body[599_990..]);
    assert_eq!(read(GetRange::Suffix(3)).await.unwrap(), body[599_997..]);
    assert_eq!(rig.exchange("GET /test/k", &["range: bytes=600000-"], b"").await.0, 416);
}

#[tokio::test]
async fn an_etag_comes_back_with_its_bytes() {
    let rig = Rig::new(NOTHING).await;
    let first = put(&rig.s3, "k", "a").await.unwrap();
    assert_ne!(put(&rig.s3, "k", "b").await.unwrap().e_tag, first.e_tag);
    assert_eq!(put(&rig.s3, "k", "a").await.unwrap().e_tag, first.e_tag);
    put_if(&rig.s3, "k", "c", PutMode::Update(first.into())).await.unwrap();
}

#[tokio::test]
async fn failed_conditions_change_nothing() {
    let rig = Rig::new(NOTHING).await;
    let stale = put_if(&rig.s3, "k", "a", PutMode::Create).await.unwrap();
    let current = put(&rig.s3, "k", "b").await.unwrap();
    let create = put_if(&rig.s3, "k", "c", PutMode::Create).await;
    assert!(matches!(create, Err(Error::AlreadyExists { .. })));
    for key in ["k", "missing"] {
        let swap = put_if(&rig.s3, key, "c", PutMode::Update(stale.clone().into())).await;
        assert!(matches!(swap, Err(Error::Precondition { .. })));
    }
    let if_stale = format!("if-match: {}", stale.e_tag.unwrap());
    assert_eq!(rig.exchange("DELETE /test/k", &[&if_stale], b"").await.0, 412);
    assert_eq!(rig.exchange("GET /test/k", &[&if_stale], b"").await.0, 412);
    let unless_current = format!("if-none-match: {}", current.e_tag.unwrap());
    assert_eq!(rig.exchange("GET /test/k", &[&unless_current], b"").await.0, 304);
    assert_eq!(get(&rig.s3, "k").await.unwrap(), "b");
    assert_eq!(keys(&rig.s3).await, ["k"]);
}

#[tokio::test]
async fn long_listings_are_paged_and_batches_delete_them() {
    let rig = Rig::new(NOTHING).await;
    let names: Vec<_> = (0..2_100).map(|n| format!("log/{n:04}/x")).collect();
    let puts = stream::iter(&names).map(|key| put(&rig.s3, key, "abc")).buffer_unordered(16);
    puts.try_collect::<Vec<_>>().await.unwrap();
    put(&rig.s3, "logs", "").await.unwrap();

    let prefix = Path::from("log");
    let tail = rig.s3.list_with_offset(Some(&prefix), &"log/0049/x".into());
    let tail: Vec<_> = tail.map_ok(|meta| meta.location.to_string()).try_collect().await.unwrap();
    assert_eq!(tail, names[50..]);
    let folders = rig.s3.list_with_delimiter(Some(&prefix)).await.unwrap();
    assert_eq!((folders.common_prefixes.len(), folders.objects.len()), (2_100, 0));
    let top = rig.s3.list_with_delimiter(None).await.unwrap();
    assert_eq!((top.common_prefixes, top.objects.len()), (vec![prefix], 1));

    let mut sizes = Vec::new();
    let visit = |key: &str, size| sizes.push((key.to_owned(), size));
    rig.control.for_each_object(BUCKET, "log/", visit).await.unwrap();
    assert!(sizes.into_iter().eq(names.iter().map(|key| (key.clone(), 3))));

    let doomed = stream::iter(names).map(|key| Ok(Path::from(key))).boxed();
    rig.s3.delete_stream(doomed).try_collect::<Vec<_>>().await.unwrap();
    assert_eq!(keys(&rig.s3).await, ["logs"]);
    assert_eq!(rig.stats().await.total.deleted_keys, 2_100);
}

#[tokio::test]
async fn a_multipart_upload_appears_only_when_completed() {
    let rig = Rig::new(NOTHING).await;
    let parts = [pattern(1, 5 << 20), pattern(2, 6 << 20), pattern(3, 17)];
    let mut upload = rig.s3.put_multipart(&"k".into()).await.unwrap();
    let sending: Vec<_> = parts.iter().map(|part| upload.put_part(part.clone().into())).collect();
    futures::future::try_join_all(sending).await.unwrap();
    assert_eq!(get(&rig.s3, "k").await, None);
    upload.complete().await.unwrap();
    assert!(get(&rig.s3, "k").await.unwrap() == parts.concat());
    assert_eq!(rig.stats().await.total.puts, 5);
}

#[tokio::test]
async fn an_upload_with_small_parts_or_an_aborted_one_does_not_complete() {
    let rig = Rig::new(NOTHING).await;
    let mut upload = rig.s3.put_multipart(&"k".into()).await.unwrap();
    upload.put_part("small".into()).await.unwrap();
    upload.put_part("parts".into()).await.unwrap();
    assert!(upload.complete().await.unwrap_err().to_string().contains("EntityTooSmall"));
    upload.abort().await.unwrap();
    assert!(upload.put_part("more".into()).await.is_err());
    assert_eq!(get(&rig.s3, "k").await, None);
}

#[tokio::test]
async fn any_way_of_signing_is_accepted_and_names_the_caller() {
    let rig = Rig::new(NOTHING).await;
    let unsigned_payload = builder(&rig.server, "bob").with_unsigned_payload(true);
    put(&unsigned_payload.build().unwrap(), "a", "").await.unwrap();
    let anonymous = builder(&rig.server, "unused").with_skip_signature(true);
    put(&anonymous.build().unwrap(), "b", "").await.unwrap();

    let a_minute = std::time::Duration::from_secs(60);
    let url = rig.s3.signed_url(http::Method::PUT, &"c".into(), a_minute).await.unwrap();
    let presigned = format!("PUT {}?{}", url.path(), url.query().unwrap());
    assert_eq!(rig.exchange(&presigned, &[], b"").await.0, 200);

    let streaming = [
        "authorization: AWS4-HMAC-SHA256 Credential=carol/20270101/r/s3/aws4_request, Signature=0",
        "x-amz-content-sha256: STREAMING-AWS4-HMAC-SHA256-PAYLOAD",
    ];
    let framed = b"2;chunk-signature=0\r\nab\r\n1\r\nc\r\n0;chunk-signature=0\r\n\r\n";
    assert_eq!(rig.exchange("PUT /test/d", &streaming, framed).await.0, 200);
    assert_eq!(get(&rig.s3, "d").await.unwrap(), "abc");

    let by_caller = rig.stats().await.by_caller;
    let puts: Vec<_> = by_caller.iter().map(|(name, traffic)| (&**name, traffic.puts)).collect();
    assert_eq!(puts, [("", 1), ("alice", 1), ("bob", 1), ("carol", 1)]);
}

#[tokio::test]
async fn buckets_do_not_share_keys() {
    let rig = Rig::new(NOTHING).await;
    let other = builder(&rig.server, "alice").with_bucket_name("t").build().unwrap();
    put(&rig.s3, "a", "").await.unwrap();
    put(&other, "b", "").await.unwrap();
    assert_eq!(keys(&rig.s3).await, ["a"]);
    assert_eq!(keys(&other).await, ["b"]);
}
