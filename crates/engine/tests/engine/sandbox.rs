//! What SQL cannot reach: files, other streams, and the real clock.

use roost_engine::Limits;
use serde_json::json;

use crate::harness::TestDatabase;

#[tokio::test(start_paused = true)]
async fn files_and_unsafe_pragmas_are_out_of_reach() {
    let mut client = TestDatabase::with_table().await.client();
    for sql in [
        "ATTACH '/tmp/other' AS other",
        "ATTACH '' AS other",
        "ATTACH '/tmp/' || 'other' AS other",
        "VACUUM INTO '/tmp/copy'",
        "PRAGMA page_size = 8192",
        "PRAGMA encoding = 'UTF-16'",
        "PRAGMA writable_schema = ON",
        "PRAGMA main.SCHEMA_VERSION = 1",
        "PRAGMA max_page_count = 99999999",
        "PRAGMA hard_heap_limit = 1",
        "EXPLAIN PRAGMA temp_store_directory = '/tmp'",
    ] {
        assert_eq!(client.sql(sql).await, "SQLITE_AUTH", "{sql}");
    }
    for sql in ["SELECT load_extension('x')", "DELETE FROM sqlite_schema"] {
        assert_eq!(client.sql(sql).await, "SQLITE_ERROR", "{sql}");
    }
    assert_eq!(client.sql("DELETE FROM t\0 WHERE 0").await, "SQL_PARSE_ERROR");
    assert_eq!(client.all(&["VACUUM", "SELECT x FROM t"]).await, ["", "1"]);
}

#[tokio::test(start_paused = true)]
async fn sql_cannot_learn_an_address_in_the_process() {
    let args = [json!({"type": "text", "value": "simple"})];
    let statement = json!({"sql": "SELECT FTS3_Tokenizer(?)", "args": args});
    let request = json!({"type": "execute", "stmt": statement});
    let results = TestDatabase::new().client().send(&[request]).await;
    assert_eq!(results[0]["type"], "error", "{}", results[0]);
    let program = TestDatabase::new().client().sql("EXPLAIN SELECT * FROM json_each('[]')").await;
    assert!(program.contains(",vtab,"), "{program}");
}

#[tokio::test(start_paused = true)]
async fn pragmas_of_habit_succeed_and_do_nothing() {
    let mut client = TestDatabase::with_table().await.client();
    assert_eq!(client.sql("PRAGMA journal_mode=WAL").await, "wal");
    client
        .all_ok(&[
            "PRAGMA journal_mode = OFF",
            "PRAGMA synchronous = NORMAL",
            "PRAGMA busy_timeout = 5000",
            "PRAGMA read_uncommitted = 1",
            "PRAGMA locking_mode = EXCLUSIVE",
            "PRAGMA page_size = 4096",
            "PRAGMA wal_checkpoint(TRUNCATE)",
        ])
        .await;
    assert_eq!(client.sql("PRAGMA read_uncommitted").await, "0");
    assert_eq!(client.db.opened.txid().0, 1);
    client.all_ok(&["BEGIN", "DELETE FROM t", "ROLLBACK"]).await;
    assert_eq!(client.sql("SELECT x FROM t").await, "1");
}

#[tokio::test(start_paused = true)]
async fn a_pooled_connection_keeps_nothing_of_its_last_stream() {
    let db = TestDatabase::with_table().await;
    let probe = "SELECT last_insert_rowid(), changes(), total_changes(), 'a' LIKE 'A', \
        (SELECT count(*) FROM sqlite_temp_schema), * FROM pragma_foreign_keys, \
        pragma_recursive_triggers, pragma_query_only, pragma_defer_foreign_keys";
    let execute = crate::harness::execute;
    for request in [
        execute("INSERT INTO t VALUES (2)"),
        execute("PRAGMA foreign_keys = OFF"),
        execute("PRAGMA case_sensitive_like = ON"),
        execute("PRAGMA query_only = ON"),
        execute("PRAGMA defer_foreign_keys = ON"),
        execute("EXPLAIN PRAGMA recursive_triggers = ON"),
        json!({"type": "describe", "sql": "PRAGMA foreign_keys = OFF"}),
        execute("CREATE TEMP VIEW v AS SELECT 1"),
        execute("CREATE TEMP TRIGGER g AFTER INSERT ON t BEGIN SELECT 1; END"),
        execute("CREATE TRIGGER temp.g AFTER INSERT ON t BEGIN SELECT 1; END"),
        execute("CREATE VIRTUAL TABLE temp.f USING fts5(a)"),
    ] {
        let mut client = db.client();
        let results = client.send(std::slice::from_ref(&request)).await;
        assert_eq!(results[0]["type"], "ok", "{request}");
        client.send(&[json!({"type": "close"})]).await;
        assert_eq!(db.client().sql(probe).await, "0,0,0,1,0,1,0,0,0", "{request}");
        // Sent with the close, most are refused, but only after they have run.
        db.client().send(&[request.clone(), json!({"type": "close"})]).await;
        assert_eq!(db.client().sql(probe).await, "0,0,0,1,0,1,0,0,0", "{request}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_pragma_that_is_refused_or_only_described_sets_nothing() {
    let (execute, off) = (crate::harness::execute, "PRAGMA foreign_keys = OFF");
    for request in [
        execute(&format!("{off}; SELECT 1")),
        execute(&format!("{off} please")),
        json!({"type": "sequence", "sql": format!("{off} please")}),
        json!({"type": "execute", "stmt": {"sql": off, "args": [{"type": "null"}]}}),
        json!({"type": "describe", "sql": off}),
    ] {
        let mut client = TestDatabase::new().client();
        client.send(std::slice::from_ref(&request)).await;
        let sql = ["PRAGMA foreign_keys", off, "PRAGMA foreign_keys"];
        assert_eq!(client.all(&sql).await, ["1", "", "0"], "{request}");
    }
}

#[tokio::test(start_paused = true)]
async fn no_connection_answers_from_an_old_schema() {
    let db = TestDatabase::with_table().await;
    let mut early = db.client();
    early.all_ok(&["BEGIN", "SELECT * FROM t"]).await;
    db.client().all_ok(&["ALTER TABLE t ADD y"]).await;
    early.all_ok(&["COMMIT"]).await;

    let results = early.send(&[json!({"type": "describe", "sql": "SELECT * FROM t"})]).await;
    assert_eq!(results[0]["response"]["result"]["cols"][1]["name"], "y");
}

#[tokio::test(start_paused = true)]
async fn time_and_chance_come_from_the_environment() {
    let sql = "SELECT datetime('now'), random(), hex(randomblob(40)), random() = random()";
    let first = TestDatabase::new().client().sql(sql).await;
    assert!(first.starts_with("2001-09-09 01:46:40,") && first.ends_with(",0"), "{first}");
    assert_eq!(TestDatabase::new().client().sql(sql).await, first);
}

#[tokio::test(start_paused = true)]
async fn search_and_math_are_built_in() {
    let mut client = TestDatabase::new().client();
    client
        .all_ok(&["CREATE VIRTUAL TABLE f USING fts5(a)", "INSERT INTO f VALUES ('a hen')"])
        .await;
    assert_eq!(client.sql("SELECT a, sqrt(4) FROM f('hen')").await, "a hen,2.0");
}

#[tokio::test(start_paused = true)]
async fn vectors_can_be_searched_after_a_failover_and_read_no_file() {
    let db = TestDatabase::with_limits(Limits { allows_vectors: true, ..Limits::default() });
    let fill = "INSERT INTO v(rowid, a) VALUES (1, '[0, 0]'), (2, '[3, 4]'), (3, '[9, 9]')";
    db.client().all_ok(&["CREATE VIRTUAL TABLE v USING vec0(a float[2])", fill]).await;
    let mut client = db.fail_over().client();
    assert_eq!(
        client.sql("SELECT rowid, distance FROM v WHERE a MATCH '[3, 3]' AND k = 1").await,
        "2,1.0"
    );
    assert_eq!(
        client.sql("SELECT * FROM vec_npy_each(vec_npy_file('/etc/passwd'))").await,
        "SQLITE_ERROR"
    );
}
