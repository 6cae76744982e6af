//! What a node leaves in its `--data`.

use std::fs;

use crate::harness::{Fleet, until};

/// A layer of format 3 is plain in the bucket, and one of format 4 is not.
#[tokio::test]
async fn no_page_is_readable_on_a_nodes_disk() {
    const BLOB_BYTES: usize = 1 << 20;
    for flags in [&["--test-format=3"], &["--test-format=4"]] {
        let fleet = Fleet::start_with_flags(1, flags).await;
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
            assert!(!cached().windows(piece.len()).any(|it| it == piece), "{flags:?}");
        }
    }
}
