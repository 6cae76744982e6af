//! A node keeps a connection for each database that is in use, so its size is much of the node's. The
//! allocator counts for the whole process, so this test has one to itself.

#![expect(clippy::disallowed_methods, reason = "the tests are the outside world")]

#[path = "engine/counting.rs"]
mod counting;
#[expect(dead_code, reason = "the other tests use the rest")]
#[path = "engine/harness.rs"]
mod harness;

use harness::TestDatabase;
use roost_engine::Limits;

#[tokio::test(start_paused = true)]
async fn an_idle_connection_that_has_written_and_read_is_small() {
    let db = TestDatabase::with_table().await;
    let sql = ["BEGIN", "INSERT INTO t VALUES (2)", "SELECT x, rowid FROM t", "COMMIT"];
    db.client().all_ok(&sql).await;

    let with_connection = counting::live_bytes();
    tokio::time::advance(Limits::default().connection_idle).await;
    db.opened.expire_streams();
    let bytes = with_connection - counting::live_bytes();
    assert!((8 << 10..24 << 10).contains(&bytes), "{bytes} bytes");
}
