//! The JSON of each kind of request and reply.

use bytes::Bytes;
use roost_engine::Caller;
use roost_hrana::Endpoint;
use serde_json::{Value, json};

use crate::harness::{TestDatabase, name, offload, outcome};

fn integer(value: i64) -> Value {
    json!({"type": "integer", "value": value.to_string()})
}

#[tokio::test(start_paused = true)]
async fn every_kind_of_value_comes_back_as_it_was_sent() {
    let args = json!([
        {"type": "null"},
        integer(i64::MIN),
        {"type": "float", "value": 0.1 + 0.2},
        {"type": "text", "value": "\"ü\"\n\u{0}["},
        {"type": "text", "value": ""},
        {"type": "blob", "base64": "AP8="},
        {"type": "blob", "base64": ""},
    ]);
    let stmt = json!({"sql": "SELECT ?, ?, ?, ?, ?, ?, ?", "args": args});
    let results =
        TestDatabase::new().client().send(&[json!({"type": "execute", "stmt": stmt})]).await;
    assert_eq!(results[0]["response"]["result"]["rows"], json!([args]));
}

#[tokio::test(start_paused = true)]
async fn infinity_is_a_number() {
    let sql = ["SELECT 9e999, -9e999"];
    let reply = TestDatabase::new().client().attempt(&sql, 0).await.unwrap().reply;
    let reply = str::from_utf8(&reply).unwrap();
    for expected in [r#""value":1e999}"#, r#""value":-1e999}"#] {
        assert!(reply.contains(expected), "{reply}");
    }
}

#[tokio::test(start_paused = true)]
async fn arguments_must_match_parameters() {
    let mut client = TestDatabase::new().client();
    let named = |name: &str, value| json!({"name": name, "value": integer(value)});
    for (sql, args, named_args, expected) in [
        ("SELECT :a, @b, $c", vec![], vec![named("c", 3), named(":a", 1), named("b", 2)], "1,2,3"),
        ("SELECT ?, :a", vec![integer(1), integer(9)], vec![named("a", 2)], "1,2"),
        ("SELECT ?", vec![], vec![], "ARGS_INVALID"),
        ("SELECT 1", vec![integer(1)], vec![], "ARGS_INVALID"),
        ("SELECT :a", vec![integer(1)], vec![named("b", 2)], "ARGS_INVALID"),
        ("SELECT 1; SELECT 2", vec![], vec![], "SQL_MANY_STATEMENTS"),
        ("SELECT 1; -- done", vec![], vec![], "1"),
        (" -- nothing", vec![], vec![], "SQL_NO_STATEMENT"),
    ] {
        let stmt = json!({"sql": sql, "args": args, "named_args": named_args});
        let results = client.send(&[json!({"type": "execute", "stmt": stmt})]).await;
        assert_eq!(outcome(&results[0]), expected, "{sql}");
    }
}

fn batch() -> Value {
    json!({"steps": [
        {"stmt": {"sql": "INSERT INTO t VALUES (2) RETURNING x"}},
        {"stmt": {"sql": "INSERT INTO t VALUES (2)"}, "condition": {"type": "ok", "step": 0}},
        {"stmt": {"sql": "SELECT 1"}, "condition": {"type": "ok", "step": 1}},
        {"stmt": {"sql": "SELECT x FROM t", "want_rows": false}, "condition": {"type": "and", "conds": [
            {"type": "error", "step": 1},
            {"type": "not", "cond": {"type": "or", "conds": [{"type": "error", "step": 2}]}},
            {"type": "is_autocommit"},
        ]}},
    ]})
}

fn conflict() -> Value {
    json!({"code": "SQLITE_CONSTRAINT", "message": "SQLite error: UNIQUE constraint failed: t.x"})
}

#[tokio::test(start_paused = true)]
async fn a_batch_lists_a_result_and_an_error_for_each_step() {
    let mut client = TestDatabase::with_table().await.client();
    let results = client.send(&[json!({"type": "batch", "batch": batch()})]).await;
    let cols = json!([{"name": "x", "decltype": null}]);
    let result = json!({
        "step_results": [
            {"cols": cols, "rows": [[integer(2)]], "affected_row_count": 1, "last_insert_rowid": "2"},
            null,
            null,
            {"cols": cols, "rows": [], "affected_row_count": 0, "last_insert_rowid": null},
        ],
        "step_errors": [null, conflict(), null, null],
    });
    assert_eq!(results, [json!({"type": "ok", "response": {"type": "batch", "result": result}})]);
}

async fn cursor(db: &TestDatabase, batch: Value) -> Vec<Value> {
    let request = db.parse(Endpoint::Cursor, &json!({"baton": null, "batch": batch}));
    let reply = db.publish(db.opened.execute(&request, 100, &offload).await.unwrap());
    let lines = str::from_utf8(&reply).unwrap().lines();
    let mut entries =
        Vec::from_iter(lines.map(|line| serde_json::from_str::<Value>(line).unwrap()));
    assert!(entries.remove(0)["baton"].is_string());
    entries
}

#[tokio::test(start_paused = true)]
async fn a_cursor_has_one_entry_on_each_line() {
    let cols = json!([{"name": "x", "decltype": null}]);
    assert_eq!(
        cursor(&*TestDatabase::with_table().await, batch()).await,
        [
            json!({"type": "step_begin", "step": 0, "cols": cols}),
            json!({"type": "row", "row": [integer(2)]}),
            json!({"type": "step_end", "affected_row_count": 1, "last_insert_rowid": "2"}),
            json!({"type": "step_error", "step": 1, "error": conflict()}),
            json!({"type": "step_begin", "step": 3, "cols": cols}),
            json!({"type": "step_end", "affected_row_count": 0, "last_insert_rowid": null}),
        ]
    );
}

#[tokio::test(start_paused = true)]
async fn a_write_that_fails_at_its_commit_shows_no_row() {
    let db = TestDatabase::with_table().await;
    let child = "CREATE TABLE child(x REFERENCES t(x) DEFERRABLE INITIALLY DEFERRED)";
    db.client().all_ok(&[child]).await;
    let batch = json!({"steps": [{"stmt": {"sql": "INSERT INTO child VALUES (9) RETURNING x"}}]});
    let entries = cursor(&db, batch).await;
    assert_eq!(Vec::from_iter(entries.iter().map(|entry| &entry["type"])), ["step_error"]);
}

#[tokio::test(start_paused = true)]
async fn a_sequence_stops_at_its_first_error_and_describe_runs_nothing() {
    let mut client = TestDatabase::new().client();
    let script = "CREATE TABLE t(x TEXT); PRAGMA journal_mode = WAL;; INSERT INTO t VALUES ('a;b'); \
        SELECT nothing_here; INSERT INTO t VALUES ('c')";
    let describe =
        json!({"type": "describe", "sql": "DELETE FROM t WHERE x IN (?, :b) RETURNING x"});
    let results = client.send(&[json!({"type": "sequence", "sql": script}), describe]).await;
    assert_eq!(outcome(&results[0]), "SQLITE_ERROR");
    assert_eq!(
        results[1]["response"]["result"],
        json!({
            "params": [{"name": null}, {"name": ":b"}],
            "cols": [{"name": "x", "decltype": "TEXT"}],
            "is_explain": false,
            "is_readonly": false,
        })
    );
    assert_eq!(client.sql("SELECT x FROM t").await, "a;b");
}

#[tokio::test(start_paused = true)]
async fn malformed_requests_are_refused() {
    let db = TestDatabase::new();
    let with_request = |request: &str| format!(r#"{{"requests":[{request}]}}"#);
    let with_arg = |arg: &str| {
        with_request(&format!(r#"{{"type":"execute","stmt":{{"sql":"","args":[{arg}]}}}}"#))
    };
    let nested = r#"{"type":"not","cond":"#.repeat(100_000);
    for body in [
        String::new(),
        "{}".to_owned(),
        with_request(r#"{"type":"shout"}"#),
        with_request(r#"{"type":"execute"}"#),
        with_request(r#"{"type":"sequence","sql":"","sql_id":1}"#),
        with_request(&format!(r#"{{"type":"batch","batch":{{"steps":[{{"condition":{nested}"#)),
        with_arg(r#"{"type":"integer","value":"9223372036854775808"}"#),
        with_arg(r#"{"type":"text"}"#),
        with_arg(r#"{"type":"blob","base64":"!"}"#),
    ] {
        let parsed = db.engine.parse(
            &crate::harness::holder(&name()),
            Caller::ANY_WRITER,
            Endpoint::PipelineV3,
            &Bytes::from(body),
        );
        assert_eq!(parsed.unwrap_err().code, "BAD_REQUEST");
    }
}

#[tokio::test(start_paused = true)]
async fn an_exact_name_wins_over_a_bare_one_in_any_order() {
    let mut client = TestDatabase::new().client();
    for names in [["a", ":a"], [":a", "a"]] {
        let args = names.map(|it| json!({"name": it, "value": {"type": "text", "value": it}}));
        let stmt = json!({"sql": "SELECT :a, @a", "named_args": args});
        let results = client.send(&[json!({"type": "execute", "stmt": stmt})]).await;
        assert_eq!(outcome(&results[0]), ":a,a", "{names:?}");
    }
}
