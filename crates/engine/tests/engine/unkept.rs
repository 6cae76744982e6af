//! No reply tells of state that its own close has dropped.

use std::sync::Arc;

use roost_hrana::socket::MissedPong;
use serde_json::{Value, json};

use crate::harness::{Client, TestDatabase, describe, execute, offload, outcome};
use crate::socket::Socket;

const DROPPED: &str = "STATEMENT_WITHOUT_EFFECT";
const SUM: &str = "SELECT sum(x) FROM t";
const INSERT: &str = "INSERT INTO t VALUES (2)";
const SCRATCH: &str = "CREATE TEMP TABLE s(x)";
const TRIGGER: &str = "CREATE TEMP TRIGGER g BEFORE INSERT ON t BEGIN SELECT raise(IGNORE); END";
const CASE: &str = "PRAGMA case_sensitive_like = ON";
const READ_ONLY: &str = "PRAGMA query_only = ON";

/// Each must fail, and change nothing.
const IN_VAIN: &[&[&str]] = &[
    &["BEGIN"],
    &["BEGIN IMMEDIATE"],
    &["/* */ begin exclusive transaction"],
    &["BEGIN READONLY"],
    &["SAVEPOINT s"],
    &["BEGIN", "PRAGMA foreign_keys = ON"],
    &["BEGIN", SUM, "SAVEPOINT s"],
    &["BEGIN", INSERT],
    &["BEGIN", SUM, INSERT, SUM],
    &["BEGIN", "SAVEPOINT s", INSERT, "RELEASE s"],
    &["BEGIN", INSERT, "SAVEPOINT s", "ROLLBACK TO s"],
    &["BEGIN", "PRAGMA user_version = 3"],
    &[SCRATCH],
    &[SCRATCH, SUM],
    &[SCRATCH, "CREATE TABLE more(x)"],
    &[SCRATCH, "SELECT * FROM s", "INSERT INTO s VALUES (1)"],
    &[SCRATCH, "ALTER TABLE s RENAME TO t", SUM],
    &["BEGIN", SCRATCH, INSERT, "COMMIT"],
    &["CREATE TABLE temp.T(x)", SUM],
    &["CREATE TEMP TABLE t AS SELECT * FROM main.t", SUM],
    &["CREATE TEMP VIEW t(x) AS SELECT 5", SUM],
    &["CREATE VIRTUAL TABLE temp.t USING fts5(x)", SUM],
    &[TRIGGER, "SELECT count(*) FROM t"],
    &["CREATE TRIGGER temp.g AFTER DELETE ON t BEGIN SELECT 1; END", INSERT],
    &[TRIGGER, "WITH none AS (SELECT x FROM t WHERE 0) DELETE FROM t WHERE x IN none"],
    &["PRAGMA temp.user_version = 1"],
    &[READ_ONLY],
    &[READ_ONLY, "SELECT 1", "PRAGMA query_only"],
    &["BEGIN", READ_ONLY, "COMMIT"],
    &["EXPLAIN PRAGMA query_only(1)"],
    &[CASE, INSERT],
    &["PRAGMA defer_foreign_keys = ON"],
    &["PRAGMA recursive_triggers = ON", "CREATE TABLE more(x)"],
    &["PRAGMA legacy_alter_table = ON", SUM],
    &["PRAGMA ignore_check_constraints = ON"],
    &["PRAGMA reverse_unordered_selects = ON"],
];

/// Each must succeed, and leave this sum.
const HARMLESS: &[(&[&str], &str)] = &[
    (&["BEGIN", INSERT, "ROLLBACK"], "1"),
    (&["BEGIN", INSERT, "COMMIT"], "3"),
    (&["SAVEPOINT s", INSERT, "RELEASE s"], "3"),
    (&["SAVEPOINT s", INSERT, "ROLLBACK TO s"], "1"),
    (&["EXPLAIN BEGIN", "EXPLAIN CREATE TEMP TABLE t(x)"], "1"),
    (&[SCRATCH, "INSERT INTO s VALUES (1) RETURNING x"], "1"),
    (&["CREATE TRIGGER temp.G BEFORE INSERT ON t BEGIN SELECT raise(IGNORE); END", INSERT], "1"),
    (&[SCRATCH, "SELECT count(*) FROM s"], "1"),
    (&[SCRATCH, "SELECT * FROM s", "INSERT INTO s VALUES (1)", "SELECT * FROM s"], "1"),
    (&[SCRATCH, "INSERT INTO s VALUES (2)", "INSERT INTO t SELECT * FROM s"], "3"),
    (&[SCRATCH, "CREATE TABLE more AS SELECT * FROM s"], "1"),
    (&["CREATE TEMP VIEW v AS SELECT 5", "SELECT count(*) FROM v"], "1"),
    (&["CREATE TEMP TABLE t(x)", INSERT, "DROP TABLE t"], "1"),
    (&["BEGIN", "CREATE TEMP TABLE t(x)", "ROLLBACK"], "1"),
    (&[TRIGGER, INSERT], "1"),
    (&[READ_ONLY, SUM], "1"),
    (&[READ_ONLY, "PRAGMA query_only = OFF"], "1"),
    (&["SELECT 'a' LIKE 'A'", CASE, "SELECT 'a' LIKE 'A'"], "1"),
    (&["PRAGMA recursive_triggers = ON", INSERT], "3"),
    (&["BEGIN", "PRAGMA defer_foreign_keys = ON", "COMMIT"], "1"),
    (&["PRAGMA foreign_keys = OFF"], "1"),
    (
        &["PRAGMA automatic_index = OFF", "PRAGMA trusted_schema = OFF", "PRAGMA synchronous = 1"],
        "1",
    ),
];

fn batch(sql: &[&str]) -> Value {
    json!({"steps": Vec::from_iter(sql.iter().map(|sql| json!({"stmt": {"sql": sql}})))})
}

fn plain(kind: &str) -> Value {
    json!({"type": kind})
}

/// The answers and the database, for each way to send the statements together with a close.
async fn in_every_form(sql: &[&str]) -> Vec<(String, Arc<TestDatabase>)> {
    let cursor = vec![
        json!({"type": "open_cursor", "cursor_id": 0, "batch": batch(sql)}),
        json!({"type": "fetch_cursor", "cursor_id": 0, "max_count": 99}),
    ];
    let mut outcomes = Vec::new();
    for mut form in [
        Vec::from_iter(sql.iter().map(|sql| execute(sql))),
        vec![json!({"type": "batch", "batch": batch(sql)})],
        vec![json!({"type": "sequence", "sql": sql.join(";")})],
        cursor.clone(),
    ] {
        let routes = &["socket", "late close", "http"][..if form == cursor { 2 } else { 3 }];
        form.push(plain("get_autocommit"));
        let kind = form[0]["type"].as_str().unwrap();
        for &route in routes {
            let db = TestDatabase::with_table().await;
            let and = |close| [form.clone(), vec![plain(close)]].concat();
            let answers = match route {
                "http" => db.client().send(&and("close")).await,
                "socket" => Socket::new(&db).send(&and("close_stream"), 99).await,
                _ => Socket::new(&db).send_during(&form, &[plain("close_stream")]).await,
            };
            outcomes.push((format!("{route} of a {kind}: {}", Value::from(answers)), db));
        }
    }
    outcomes
}

#[tokio::test(start_paused = true)]
async fn a_statement_fails_if_the_close_sent_with_it_drops_its_effect() {
    for sql in IN_VAIN {
        for (answers, db) in in_every_form(sql).await {
            assert!(answers.contains(r#""is_autocommit":true"#), "{sql:?}, {answers}");
            // A commit cannot be taken back. See `a_socket_that_sees_the_close_too_late_...`.
            let after = db.client().all(&[SUM, "SELECT * FROM more"]).await;
            if after != ["1", "SQLITE_ERROR"] {
                assert!(
                    answers.starts_with("late") || answers.contains("cursor"),
                    "{sql:?}, {answers}"
                );
                let is_told = answers.contains("OUTCOME_UNKNOWN");
                assert_eq!(is_told, answers.starts_with("late close of a sequence"), "{answers}");
                assert!(is_told || !answers.contains("code"), "{sql:?}, {answers}");
            } else {
                assert!(answers.contains(DROPPED), "{sql:?}, {answers}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn state_that_was_used_or_ended_may_be_dropped() {
    for (sql, sum) in HARMLESS {
        for (answers, db) in in_every_form(sql).await {
            assert!(!answers.contains(r#""code""#), "{sql:?}, {answers}");
            assert!(answers.contains(r#""is_autocommit":true"#), "{sql:?}, {answers}");
            assert_eq!(db.client().sql(SUM).await, *sum, "{sql:?}, {answers}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_earlier_transaction_may_be_closed_after_a_read_but_not_after_a_write() {
    for (last, told, sum) in [
        (&[][..], &[][..], "1"),
        (&[SUM], &["5"], "1"),
        (&[SUM, INSERT], &["5", DROPPED], "1"),
        (&[INSERT, SUM], &[DROPPED, DROPPED], "1"),
        (&["ROLLBACK TO s"], &[DROPPED], "1"),
        (&["RELEASE s"], &[DROPPED], "1"),
        (&["COMMIT", "BEGIN"], &["", DROPPED], "5"),
        (&["COMMIT", "BEGIN", INSERT], &[DROPPED; 3], "1"),
    ] {
        let db = TestDatabase::with_table().await;
        let mut client = db.client();
        client.all_ok(&["BEGIN", "INSERT INTO t VALUES (4)", "SAVEPOINT s"]).await;
        let requests = Vec::from_iter(last.iter().map(|sql| execute(sql)).chain([plain("close")]));
        let results = client.send(&requests).await;
        assert_eq!(Vec::from_iter(results[..last.len()].iter().map(outcome)), told, "{last:?}");
        assert_eq!(db.client().all(&["BEGIN IMMEDIATE", SUM]).await, ["", sum], "{last:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_failure_uses_only_the_state_that_could_have_caused_it() {
    let refuser = "CREATE TEMP TRIGGER g BEFORE INSERT ON t BEGIN SELECT raise(ABORT, 'no'); END";
    for (state, failing, told) in [
        (READ_ONLY, "SELECT absent", [DROPPED; 2]),
        (TRIGGER, "SELECT absent", [DROPPED; 2]),
        (SCRATCH, "SELECT absent", [DROPPED; 2]),
        (READ_ONLY, INSERT, ["", "SQLITE_READONLY"]),
        (refuser, INSERT, ["", "SQLITE_CONSTRAINT"]),
        ("CREATE TEMP TABLE s(x CHECK (x))", "INSERT INTO s VALUES (0)", ["", "SQLITE_CONSTRAINT"]),
    ] {
        let db = TestDatabase::with_table().await;
        let results = db.client().send(&[execute(state), execute(failing), plain("close")]).await;
        assert_eq!(Vec::from_iter(results[..2].iter().map(outcome)), told, "{state}; {failing}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_commit_fails_if_its_close_drops_a_table_that_it_put_before_a_permanent_one() {
    let hider = "CREATE TEMP TABLE t(x)";
    for (earlier, told, sum) in [
        (&["BEGIN", INSERT, hider][..], DROPPED, "1"),
        (&["BEGIN", INSERT, hider, "DROP TABLE t"], "", "3"),
        (&["BEGIN", INSERT, SCRATCH], "", "3"),
        (&[hider, "BEGIN", "INSERT INTO main.t VALUES (2)"], "", "3"),
    ] {
        let db = TestDatabase::with_table().await;
        let mut client = db.client();
        for sql in earlier {
            client.all_ok(&[sql]).await;
        }
        let results = client.send(&[execute("COMMIT"), plain("close")]).await;
        assert_eq!([outcome(&results[0]), db.client().sql(SUM).await], [told, sum], "{earlier:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn what_committed_before_the_dropped_statement_stays() {
    for (answers, db) in in_every_form(&[INSERT, "BEGIN", "DELETE FROM t"]).await {
        assert!(answers.contains(DROPPED), "{answers}");
        assert_eq!(db.client().sql(SUM).await, "3", "{answers}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_failed_commit_keeps_its_own_error_and_leaves_no_transaction() {
    let child = "CREATE TABLE c(x REFERENCES t(x) DEFERRABLE INITIALLY DEFERRED)";
    for (answers, _) in in_every_form(&[child, "BEGIN", "INSERT INTO c VALUES (9)", "COMMIT"]).await
    {
        assert!(answers.contains("SQLITE_CONSTRAINT") && !answers.contains(DROPPED), "{answers}");
        assert!(answers.contains(r#""is_autocommit":true"#), "{answers}");
        assert!(answers.contains("rolled back") || !answers.starts_with("http"), "{answers}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_statement_that_arrives_with_a_late_close_still_uses_the_state() {
    let mut socket = Socket::new(&TestDatabase::with_table().await);
    let meanwhile = [execute("SELECT 'a' LIKE 'A'"), plain("close_stream")];
    let answers = socket.send_during(&[execute(CASE)], &meanwhile).await;
    assert_eq!(Vec::from_iter(answers[..2].iter().map(outcome)), ["", "0"]);
}

#[tokio::test(start_paused = true)]
async fn a_socket_that_sees_the_close_too_late_refuses_the_next_stream() {
    let in_batch = |sql: &[&str]| json!({"type": "batch", "batch": batch(sql)});
    for (requests, is_refused) in [
        (vec![execute("BEGIN")], false),
        (vec![execute(READ_ONLY), plain("get_autocommit"), describe(SUM)], true),
        (vec![in_batch(&["BEGIN", "CREATE TEMP TABLE t(x)", "COMMIT"])], true),
        (vec![execute(SCRATCH)], false),
        (vec![execute(READ_ONLY), execute(SUM)], false),
        (vec![execute("BEGIN"), execute(INSERT)], false),
        (vec![in_batch(&["BEGIN", INSERT])], false),
    ] {
        let mut socket = Socket::new(&TestDatabase::with_table().await);
        socket.send(&requests, 1).await;
        socket.reopen().await;
        let told = if is_refused { [DROPPED, "STREAM_CLOSED"] } else { ["1", "1"] };
        assert_eq!(socket.all(&[SUM, SUM], 1).await, told, "{requests:?}");
        socket.reopen().await;
        assert_eq!(socket.all(&[SUM], 1).await, ["1"]);
    }

    let mut socket = Socket::new(&TestDatabase::with_table().await);
    socket.send_during(&[execute(CASE), execute(INSERT)], &[plain("close_stream")]).await;
    socket.reopen().await;
    assert_eq!(socket.all(&[SUM], 1).await, [DROPPED]);
}

#[tokio::test(start_paused = true)]
async fn a_slow_pong_fails_the_statement_itself_and_no_other_stream() {
    for (sql, told) in [
        ("BEGIN IMMEDIATE", [DROPPED, "STREAM_CLOSED"]),
        ("CREATE TEMP TABLE t(x)", [DROPPED, "STREAM_CLOSED"]),
        (READ_ONLY, [DROPPED, "STREAM_CLOSED"]),
        (SUM, ["1", "1"]),
    ] {
        let mut socket = Socket::new(&TestDatabase::with_table().await);
        socket.missed_pong = Some(MissedPong);
        assert_eq!(socket.all(&[sql, SUM], 1).await, told, "{sql}");
        assert!(!socket.db.opened.has_open_transactions());
        socket.reopen().await;
        assert_eq!(socket.all(&[INSERT, SUM], 1).await, ["", "3"], "{sql}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_uses_its_transaction_only_if_its_client_gets_the_rows() {
    for (answers, _) in in_every_form(&["BEGIN", SUM]).await {
        let is_script = answers.contains("of a sequence");
        assert_eq!(
            [answers.contains(DROPPED), answers.contains("code")],
            [is_script; 2],
            "{answers}"
        );
        assert!(answers.contains(r#""is_autocommit":true"#), "{answers}");
    }
}

/// The outcome of a statement that libSQL's Rust client sends with a close, or the code of the request's refusal.
async fn with_unasked_close(client: &mut Client, sql: &str) -> String {
    let run = json!({"type": "batch", "batch": batch(&[sql])});
    let requests = [run, plain("get_autocommit"), plain("close")];
    let body = json!({"baton": client.baton, "requests": requests, "finite_floats": true});
    let request = match client.parse(&body) {
        Ok(request) => request,
        Err(refusal) => return refusal.code.to_owned(),
    };
    let executed = client.db.opened.execute(&request, client.db.new_key(), &offload).await;
    let error = &client.accept(executed.unwrap())[0]["response"]["result"]["step_errors"][0];
    error["code"].as_str().unwrap_or_default().to_owned()
}

#[tokio::test(start_paused = true)]
async fn a_commit_fails_if_its_unasked_close_would_drop_a_setting_or_a_trigger() {
    let like = "DELETE FROM t WHERE 'a' LIKE 'A'";
    for (earlier, told, sum) in [
        (&[CASE, like][..], DROPPED, "1"),
        (&[CASE, like, "PRAGMA case_sensitive_like = OFF"], "", "3"),
        (&[TRIGGER, "INSERT INTO t VALUES (4)"], DROPPED, "1"),
        (&[TRIGGER, "INSERT INTO t VALUES (4)", "DROP TRIGGER g"], "", "3"),
        (&["PRAGMA defer_foreign_keys = ON", "PRAGMA automatic_index = OFF", SCRATCH], "", "3"),
    ] {
        let db = TestDatabase::with_table().await;
        let mut client = db.client();
        client.all_ok(&[&["BEGIN", INSERT], earlier].concat()).await;
        let committed = with_unasked_close(&mut client, "COMMIT;").await;
        assert_eq!([committed, db.client().sql(SUM).await], [told, sum], "{earlier:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_setting_from_an_earlier_pipeline_fails_the_statement_that_an_unasked_close_follows() {
    let mut client = TestDatabase::with_table().await.client();
    client.all_ok(&["PRAGMA recursive_triggers = ON"]).await;
    assert_eq!(with_unasked_close(&mut client, INSERT).await, DROPPED);
    assert_eq!(client.sql(SUM).await, "1");
}

#[tokio::test(start_paused = true)]
async fn a_transaction_goes_on_after_a_statement_that_would_have_closed_its_stream() {
    for (end, sum) in [("COMMIT;", "7"), ("ROLLBACK;", "1")] {
        let mut client = TestDatabase::with_table().await.client();
        client.all_ok(&["BEGIN", INSERT, "SAVEPOINT s"]).await;
        for early in ["DELETE FROM t;", "INSERT INTO t VALUES (1);", SUM, "ROLLBACK TO s;"] {
            assert_eq!(with_unasked_close(&mut client, early).await, DROPPED, "{early}");
        }
        client.all_ok(&["INSERT INTO t VALUES (4)"]).await;
        assert_eq!(with_unasked_close(&mut client, end).await, "");
        assert_eq!(client.sql(SUM).await, sum);
    }
}

#[tokio::test(start_paused = true)]
async fn a_setting_of_a_transaction_fails_the_javascript_clients_commit() {
    let commit = json!({"type": "execute", "stmt": {"sql": "COMMIT", "want_rows": false}});
    let like = "DELETE FROM t WHERE 'a' LIKE 'A'";
    for (earlier, told, sum) in [
        (&["BEGIN", CASE, like, INSERT][..], DROPPED, "1"),
        (&["BEGIN", INSERT, TRIGGER], DROPPED, "1"),
        (&["BEGIN", CASE, like, INSERT, "PRAGMA case_sensitive_like = OFF"], "", "3"),
        (&["BEGIN", "PRAGMA defer_foreign_keys = ON", SCRATCH, INSERT], "", "3"),
        // This client keeps its streams.
        (&[CASE, "BEGIN", like, INSERT], "", "3"),
    ] {
        for requests in [vec![commit.clone()], vec![commit.clone(), plain("close")]] {
            let db = TestDatabase::with_table().await;
            let mut client = db.client();
            client.all_ok(earlier).await;
            let committed = outcome(&client.send(&requests).await[0]);
            assert_eq!([committed, db.client().sql(SUM).await], [told, sum], "{earlier:?}");
        }
    }
}
