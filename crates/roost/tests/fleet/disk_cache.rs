//! What a node leaves in its `--data`.

use std::fs;

use crate::harness::{Fleet, until};
use crate::stored_buckets::StoredBucket;

#[tokio::test]
async fn no_page_is_readable_on_a_nodes_disk() {
    const BLOB_BYTES: usize = 1 << 20;
    let fleet = Fleet::start(1).await;
    let fill = format!("CREATE TABLE t AS SELECT randomblob({BLOB_BYTES}) AS b");
    fleet.db(0, "a").run(&[&fill]).await;
    fleet.operate("export a file").await.ok();
    fleet.operate("import b file").await.ok();
    let blob = fleet.db(0, "b").run(&["SELECT hex(b) FROM t"]).await.remove(0);
    let byte = |at: usize| u8::from_str_radix(&blob[2 * at..2 * at + 2], 16).unwrap();
    let cached = || fs::read(fleet.data(0).join("scratch")).unwrap();
    until("the pages to be cached", async || cached().len() >= BLOB_BYTES).await;
    fleet.operate("delete b --yes").await.ok();

    // Random bytes do not compress, so a plain page has them as they are.
    for start in (0..BLOB_BYTES).step_by(200_000) {
        let piece = Vec::from_iter((start..start + 16).map(byte));
        assert!(!cached().windows(piece.len()).any(|it| it == piece));
    }
}

#[tokio::test]
async fn nor_is_a_page_of_a_plain_layer() {
    let mut fleet = Fleet::start(0).await;
    StoredBucket::read("format-3-d96828e8").upload(&fleet.objects()).await;
    fleet.operate("upgrade").await.ok();
    fleet.operate("fleet set --retain 1d --tokens optional --max-token-life none").await.ok();
    fleet.add_nodes(1).await;
    let copies = "SELECT hex(substr(body, 1000, 16)) FROM notes WHERE length(body) = 3900";
    let copies = fleet.db(0, "acme.layered").run(&[copies]).await;
    let byte = |at: usize| u8::from_str_radix(&copies[0][2 * at..2 * at + 2], 16).unwrap();
    let piece = Vec::from_iter((0..16).map(byte));
    let cached = || fs::read(fleet.data(0).join("scratch")).unwrap();
    until("the pages to be cached", async || cached().len() >= 100_000).await;
    assert!(!cached().windows(piece.len()).any(|it| it == piece));
}
