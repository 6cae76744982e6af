//! A database's streams share connections, and nothing else. Databases share nothing.

use std::sync::Arc;

use roost_memory::Use;
use serde_json::json;

use crate::harness::{TestDatabase, execute, outcome};

/// Two databases on one node. They differ only in `$`, so even SQLite's change counters agree.
async fn twins(setup: &[&str]) -> [Arc<TestDatabase>; 2] {
    let first = TestDatabase::new();
    let twins = [first.neighbour("twin"), first];
    for (db, letter) in twins.iter().zip(["a", "b"]) {
        for sql in setup {
            db.client().all_ok(&[&sql.replace('$', letter)]).await;
        }
    }
    twins
}

async fn answers(twins: &[Arc<TestDatabase>; 2], sql: &str) -> [String; 2] {
    [twins[0].client().sql(sql).await, twins[1].client().sql(sql).await]
}

#[tokio::test]
async fn twins_each_read_and_write_their_own_rows() {
    let twins = twins(&["CREATE TABLE t(x UNIQUE)", "INSERT INTO t VALUES ('$')"]).await;
    for _ in 0..3 {
        answers(&twins, "UPDATE t SET x = x || substr(x, 1, 1)").await;
    }
    assert_eq!(answers(&twins, "SELECT x FROM t").await, ["aaaa", "bbbb"]);
    let twins = twins.map(|db| db.fail_over());
    assert_eq!(answers(&twins, "SELECT x FROM t").await, ["aaaa", "bbbb"]);
    assert_eq!(answers(&twins, "PRAGMA integrity_check").await, ["ok", "ok"]);
}

#[tokio::test]
async fn schemas_that_differ_by_a_letter_are_kept_apart() {
    let twins = twins(&["CREATE TABLE t(x DEFAULT '$')"]).await;
    for _ in 0..3 {
        assert_eq!(answers(&twins, "INSERT INTO t DEFAULT VALUES RETURNING x").await, ["a", "b"]);
    }
}

#[tokio::test]
async fn a_change_of_schema_stays_with_its_database() {
    let twins = twins(&["CREATE TABLE t(x)", "INSERT INTO t VALUES ('$')"]).await;
    assert_eq!(answers(&twins, "SELECT * FROM t").await, ["a", "b"]);
    twins[0].client().all_ok(&["ALTER TABLE t ADD y DEFAULT 1", "SELECT * FROM t"]).await;
    assert_eq!(answers(&twins, "SELECT * FROM t").await, ["a,1", "b"]);
    twins[1].client().all_ok(&["ALTER TABLE t ADD y DEFAULT 2", "SELECT * FROM t"]).await;
    assert_eq!(answers(&twins, "SELECT * FROM t").await, ["a,1", "b,2"]);
}

#[tokio::test]
async fn a_change_of_schema_that_was_rolled_back_leaves_no_trace() {
    let twins = twins(&["CREATE TABLE t(x)", "INSERT INTO t VALUES ('$')"]).await;
    answers(&twins, "SELECT 1").await;
    let undone = ["BEGIN", "ALTER TABLE t ADD secret", "SELECT * FROM t", "ROLLBACK"];
    twins[0].client().all_ok(&undone).await;
    let describe = json!({"type": "describe", "sql": "SELECT * FROM t"});
    let described = twins[1].client().send(&[describe]).await;
    assert_eq!(described[0]["response"]["result"]["cols"].as_array().unwrap().len(), 1);
    assert_eq!(answers(&twins, "SELECT * FROM t").await, ["a", "b"]);
}

#[tokio::test]
async fn a_compiled_statement_runs_only_with_the_arguments_of_its_request() {
    let twins = twins(&["CREATE TABLE t(x)", "INSERT INTO t VALUES ('$'), ('$')"]).await;
    let integer = |digits: &str| json!([{"type": "integer", "value": digits}]);
    let text = json!([{"type": "text", "value": "2"}]);
    for (twin, args, expected) in [
        (0, integer("1"), "a"),
        (1, integer("1"), "b"),
        (0, json!([]), "ARGS_INVALID"),
        (1, text, "b;b"),
        (0, integer("1"), "a"),
        (1, integer("0"), ""),
    ] {
        let statement = json!({"sql": "SELECT x FROM t LIMIT ?", "args": args});
        let request = json!({"type": "execute", "stmt": statement});
        assert_eq!(outcome(&twins[twin].client().send(&[request]).await[0]), expected);
    }
}

#[tokio::test]
async fn a_virtual_table_answers_from_its_own_database() {
    let setup = ["CREATE VIRTUAL TABLE f USING fts5(x)", "INSERT INTO f VALUES ('$')"];
    let twins = twins(&setup).await;
    twins[1].client().all_ok(&["INSERT INTO f VALUES ('b')"]).await;
    for _ in 0..2 {
        assert_eq!(answers(&twins, "SELECT count(*) FROM f('a OR b')").await, ["1", "2"]);
    }
}

#[tokio::test]
async fn data_version_moves_only_when_another_stream_changes_the_same_database() {
    let [ours, twin] = twins(&["CREATE TABLE t(x)"]).await;
    let mut stream = ours.client();
    let first = stream.sql("PRAGMA data_version").await;
    twin.client().all_ok(&["INSERT INTO t VALUES (1)"]).await;
    ours.client().all_ok(&["DELETE FROM t WHERE 0", "BEGIN", "DROP TABLE t", "ROLLBACK"]).await;
    stream.all_ok(&["INSERT INTO t VALUES (1)", "VACUUM"]).await;
    assert_eq!(stream.sql("PRAGMA main.data_version").await, first);
    stream.db = ours.fail_over();
    assert_eq!(stream.all(&["BEGIN", "PRAGMA data_version"]).await[1], first);

    stream.db.client().all_ok(&["INSERT INTO t VALUES (2)"]).await;
    assert_eq!(stream.sql("PRAGMA data_version").await, first, "a snapshot stays as it is");
    assert_ne!(stream.all(&["COMMIT", "PRAGMA data_version"]).await[1], first);
    assert_eq!(stream.sql("SELECT * FROM pragma_data_version").await, "SQLITE_AUTH");
}

#[tokio::test]
async fn data_version_moves_when_the_database_is_replaced_by_one_with_as_many_changes() {
    let [ours, twin] = twins(&["CREATE TABLE t AS SELECT '$' AS x"]).await;
    let mut stream = ours.client();
    let first = stream.sql("PRAGMA data_version").await;
    stream.db = ours.replace_with(&twin);
    let second = stream.sql("PRAGMA data_version").await;
    assert_ne!(second, first);
    stream.db = stream.db.fail_over();
    assert_eq!(stream.sql("PRAGMA data_version").await, second);
}

#[tokio::test]
async fn data_version_stays_through_a_streams_own_first_write() {
    for db in &twins(&[]).await {
        let sql = ["PRAGMA data_version", "PRAGMA user_version = 1", "PRAGMA data_version"];
        assert_eq!(db.client().all(&sql).await, ["0", "", "0"]);
    }
}

#[tokio::test]
async fn a_statement_that_was_compiled_without_its_checks_is_not_run_for_another_database() {
    let twins = twins(&["CREATE TABLE t(x CHECK (x > 0))"]).await;
    answers(&twins, "SELECT * FROM t").await;
    let insert = "INSERT INTO t VALUES (0)";
    // Explained, a pragma takes effect but never runs.
    let ignore_checks = |on| execute(&format!("EXPLAIN PRAGMA ignore_check_constraints = {on}"));
    twins[0].client().send(&[ignore_checks(true), execute(insert), ignore_checks(false)]).await;
    assert_eq!(twins[1].client().sql(insert).await, "SQLITE_CONSTRAINT");
}

#[tokio::test]
async fn the_header_of_the_temp_database_belongs_to_its_stream() {
    let twins = twins(&["CREATE TABLE t(x)"]).await;
    let mut stream = twins[0].client();
    stream.all_ok(&["PRAGMA temp.user_version = 7"]).await;
    assert_eq!(answers(&twins, "PRAGMA temp.user_version").await, ["0", "0"]);
    assert_eq!(stream.sql("PRAGMA temp.user_version").await, "7");
}

#[tokio::test]
async fn a_reader_cannot_switch_off_a_writers_checks_however_it_spells_the_pragma() {
    let db = TestDatabase::new();
    db.client().all_ok(&["CREATE TABLE t(x CHECK (x > 0))"]).await;
    let insert = "INSERT INTO t VALUES (0)";
    for space in ["", " \x0b", "\u{feff}", ";/**/\x0c"] {
        let ignore_checks =
            |on| execute(&format!("{space}EXPLAIN PRAGMA ignore_check_constraints = {on}"));
        let automatic_index = execute("PRAGMA automatic_index = ON");
        let requests = [automatic_index, ignore_checks(1), execute(insert), ignore_checks(0)];
        db.reader().send(&requests).await;
        assert_eq!(db.client().sql(insert).await, "SQLITE_CONSTRAINT", "{space:?}");
    }
}

#[tokio::test]
async fn a_migration_that_fails_leaves_nothing_of_its_column() {
    let twins = twins(&["CREATE TABLE t(x)", "INSERT INTO t VALUES (5)"]).await;
    let migration = ["BEGIN", "ALTER TABLE t ADD n DEFAULT 1 CHECK (n > x)", "COMMIT"];
    answers(&twins, "SELECT * FROM t").await;
    assert_ne!(twins[0].client().all(&migration).await[1], "");
    assert_eq!(answers(&twins, "INSERT INTO t VALUES (7) RETURNING *").await, ["7", "7"]);
}

#[tokio::test]
async fn a_readers_setting_does_not_change_what_a_writer_may_index() {
    let db = TestDatabase::with_table().await;
    let mut reader = db.reader();
    reader.all_ok(&["PRAGMA case_sensitive_like = ON"]).await;
    assert_eq!(reader.sql("SELECT 'a' LIKE 'A'").await, "0");
    db.client().all_ok(&["CREATE INDEX some ON t(x) WHERE x LIKE 'a%'"]).await;
}

#[tokio::test]
async fn only_a_connection_that_has_seen_plain_reads_and_writes_is_used_again() {
    let db = TestDatabase::with_table().await;
    db.client().all_ok(&["CREATE VIRTUAL TABLE f USING fts5(x)"]).await;
    let ledger = db.limit_memory(1 << 30);
    for (sql, is_plain) in [
        ("INSERT INTO t SELECT value FROM json_each('[1]')", true),
        ("INSERT INTO f VALUES ('a')", true),
        ("CREATE TABLE IF NOT EXISTS t(x)", true),
        ("CREATE INDEX IF NOT EXISTS i ON missing(x)", true),
        ("PRAGMA busy_timeout = 5", true),
        ("EXPLAIN CREATE TABLE u(x)", false),
        ("CREATE TABLE t(x)", false),
        ("PRAGMA foreign_keys = ON", false),
        ("ANALYZE t", false),
        ("SELECT zeroblob(1 << 30)", false),
    ] {
        // These requests come one at a time, so the pool has their connection or none.
        db.client().all(&[sql]).await;
        assert_eq!(ledger.held_bytes(Use::Databases) > 0, is_plain, "{sql}");
    }
}
