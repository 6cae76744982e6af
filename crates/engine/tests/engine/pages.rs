//! Page misses, cancellation, cuts and bases.

use std::pin::pin;
use std::sync::Arc;

use futures::poll;
use roost_engine::{ExecuteError, SourceError};
use roost_format::{PAGE_BYTES, PageNo, TxId};

use crate::harness::{Access, TestDatabase};

const FILL: &str = "WITH RECURSIVE n(i) AS (SELECT 2 UNION ALL SELECT i + 1 FROM n WHERE i < 300) \
    INSERT INTO t SELECT i || zeroblob(500) FROM n";

async fn cold_database(access: Access) -> Arc<TestDatabase> {
    let db = TestDatabase::with_table().await;
    db.client().all_ok(&[FILL]).await;
    let db = db.fail_over();
    db.base().set(access);
    db
}

#[tokio::test(start_paused = true)]
async fn a_failing_source_fails_the_request_and_publishes_nothing() {
    let db = cold_database(Access::Cached).await;
    db.client().all_ok(&["CREATE TABLE warm(x)"]).await;
    db.base().set(Access::Failing);
    let sql = ["INSERT INTO warm VALUES (1)", "SELECT sum(length(x)) FROM t"];
    let error = db.client().attempt(&sql, 100).await.unwrap_err();
    assert!(matches!(error, ExecuteError::Source(SourceError::Unavailable(_))), "{error}");

    db.base().set(Access::Slow);
    assert_eq!(db.client().sql("SELECT count(*) FROM warm").await, "0");
}

#[tokio::test(start_paused = true)]
async fn a_request_can_be_dropped_at_any_await() {
    let db = cold_database(Access::Yielding).await;
    let sql =
        ["DELETE FROM t WHERE rowid = 1", "BEGIN", "UPDATE t SET x = rowid", "COMMIT", "VACUUM"];
    let mut drops = 0;
    'attempts: loop {
        let client = db.client();
        let mut attempt = pin!(client.attempt(&sql, 100));
        for _ in 0..=drops {
            if poll!(&mut attempt).is_ready() {
                break 'attempts;
            }
        }
        drops += 1;
    }
    assert!(drops > 50, "only {drops} awaits were tried");
    assert_eq!(db.opened.txid(), TxId(2));
    let checks = ["SELECT count(*) FROM t", "DELETE FROM t WHERE 0", "PRAGMA integrity_check"];
    assert_eq!(db.client().all(&checks).await, ["300", "", "ok"]);
}

#[tokio::test(start_paused = true)]
async fn dropping_a_request_inside_a_transaction_loses_the_transaction() {
    let db = cold_database(Access::Slow).await;
    let mut client = db.client();
    client.all_ok(&["BEGIN", "DELETE FROM t WHERE rowid = 1"]).await;
    assert!(poll!(pin!(client.attempt(&["UPDATE t SET x = rowid"], 100))).is_pending());

    assert_eq!(
        client.all(&["COMMIT", "SELECT count(*) FROM t"]).await,
        ["TRANSACTION_LOST", "300"]
    );
}

#[tokio::test(start_paused = true)]
async fn only_the_first_change_of_a_page_after_a_cut_is_whole() {
    let db = TestDatabase::with_table().await.fail_over();
    let commit_pages = async || {
        db.client().all_ok(&["UPDATE t SET x = x + 1"]).await;
        db.log.lock().unwrap().last().unwrap().1.as_bytes().len() / PAGE_BYTES
    };
    assert_eq!([commit_pages().await, commit_pages().await], [3, 0]);
    db.opened.cut();
    assert_eq!([commit_pages().await, commit_pages().await], [3, 0]);
}

#[tokio::test(start_paused = true)]
async fn a_rebase_keeps_the_pages_that_changed_after_its_cut() {
    let db = TestDatabase::with_table().await;
    db.client().all_ok(&["CREATE TABLE later(x)"]).await;
    let cut = db.opened.cut();
    let base = crate::harness::Base { pages: db.recover(), ..Default::default() };
    db.client().all_ok(&["INSERT INTO later VALUES (2)"]).await;
    db.opened.rebase(cut.txid, Arc::new(base));

    let left = Vec::from_iter(db.opened.cut().pages.iter().map(|page| (page.0, page.1)));
    assert_eq!(left, [(PageNo(1), TxId(3)), (PageNo(4), TxId(3))]);
    assert_eq!(db.client().sql("SELECT * FROM t, later").await, "1,2");
}

#[tokio::test(start_paused = true)]
async fn an_old_base_lives_only_as_long_as_a_snapshot_of_it() {
    let db = cold_database(Access::Cached).await;
    let old_base = Arc::downgrade(&db.base());
    let mut reader = db.client();
    reader.all_ok(&["BEGIN", "SELECT count(*) FROM t"]).await;
    db.client().all_ok(&["DELETE FROM t"]).await;
    db.checkpoint();
    assert!(old_base.upgrade().is_some());
    reader.all_ok(&["COMMIT"]).await;
    assert!(old_base.upgrade().is_none());
}

#[tokio::test(start_paused = true)]
async fn a_dropped_database_frees_its_pages_despite_open_streams() {
    let db = cold_database(Access::Cached).await;
    let base = Arc::downgrade(&db.base());
    db.client().all_ok(&["BEGIN", "DELETE FROM t"]).await;
    db.client().all_ok(&["SELECT 1"]).await;
    drop(db);
    assert!(base.upgrade().is_none());
}
