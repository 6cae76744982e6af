//! Whatever a stream has lost, its client is told before another statement can run.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, select};
use roost_engine::{ExecuteError, Limits};
use roost_format::PAGE_BYTES;
use serde_json::json;
use tokio::time::sleep;

use crate::harness::{TestDatabase, describe, execute, outcome};
use crate::socket::Socket;

const LOST: &str = "TRANSACTION_LOST";
const EXPIRED: &str = "STREAM_EXPIRED";
const CLOSED: &str = "STREAM_CLOSED";
const SUM: &str = "SELECT sum(x) FROM t";
const ROLLS_BACK: &str = "INSERT OR ROLLBACK INTO t VALUES (1)";

/// With `t` as in [`TestDatabase::with_table`], and what `setup` makes.
async fn database(setup: &[&str], limits: Limits) -> Arc<TestDatabase> {
    let db = TestDatabase::with_table().await;
    db.client().all_ok(setup).await;
    db.fail_over_to(limits)
}

fn small_transactions() -> Limits {
    Limits { transaction_bytes: 20 * PAGE_BYTES, ..Limits::default() }
}

fn series(count: usize) -> String {
    format!("WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT {count})")
}

/// The limit moves the moment of the stop through the function.
#[tokio::test(start_paused = true)]
async fn a_query_that_is_stopped_leaves_no_transaction_of_its_own() {
    let fill = format!("{} INSERT INTO docs SELECT 'word' FROM n", series(200));
    let slow = "SELECT 1 FROM docs AS a, docs AS b WHERE optimize(b.docs) IS NULL";
    for micros in (200..600).step_by(2) {
        let limits = Limits { statement_time: Duration::from_micros(micros), ..Limits::default() };
        let db = database(&["CREATE VIRTUAL TABLE docs USING fts4(body)", &fill], limits).await;
        let outcomes = db.client().all(&[slow, "INSERT INTO t VALUES (2)"]).await;
        assert_eq!(outcomes, ["SQLITE_INTERRUPT", ""]);
        assert_eq!(db.client().sql(SUM).await, "3", "stopped after {micros} µs");
    }
}

/// The same, through a merge of the index that the transaction could otherwise commit half of.
#[tokio::test(start_paused = true)]
async fn a_query_that_is_stopped_while_it_writes_loses_its_transaction() {
    let fill = format!("{} INSERT INTO docs SELECT 'word w' || i FROM n", series(100));
    let setup = ["CREATE VIRTUAL TABLE docs USING fts4(body)", &fill, &fill, &fill];
    let slow = "SELECT 1 FROM docs AS a, docs AS b WHERE optimize(b.docs) IS NULL";
    let mut losses = 0;
    for micros in (20..400).step_by(2) {
        let limits = Limits { statement_time: Duration::from_micros(micros), ..Limits::default() };
        let db = database(&setup, limits).await;
        let sql = ["BEGIN", "INSERT INTO t VALUES (2)", slow, "COMMIT"];
        let Ok(executed) = db.client().attempt(&sql, db.new_key()).await else { continue };
        let outcomes = Vec::from_iter(db.client().accept(executed).iter().map(outcome));
        let is_committed = outcomes[1].is_empty() && outcomes[3].is_empty();
        losses += usize::from(outcomes[2..] == ["SQLITE_INTERRUPT", LOST]);
        let mut client = db.fail_over_to(Limits::default()).client();
        let after = client.all(&[SUM, "INSERT INTO docs(docs) VALUES ('integrity-check')"]).await;
        assert_eq!(after, [if is_committed { "3" } else { "1" }, ""], "after {micros} µs");
    }
    assert!(losses > 0);
}

#[tokio::test(start_paused = true)]
async fn a_transaction_whose_commit_fails_is_lost() {
    let db = database(&["CREATE TABLE bulk(x)"], small_transactions()).await;
    let bulk = "INSERT INTO bulk VALUES (zeroblob(120000))";
    for (opening, ending) in [("SAVEPOINT s", "RELEASE s"), ("BEGIN", "COMMIT")] {
        let mut client = db.client();
        client.all_ok(&[opening, "INSERT INTO t VALUES (2)", bulk]).await;
        assert_eq!(client.sql(ending).await, "SQLITE_FULL");
        assert_eq!(client.all(&["INSERT INTO t VALUES (4)", "COMMIT"]).await, [LOST, LOST]);
        assert_eq!(client.sql(SUM).await, "1");
    }
}

/// At some sizes, it is the read that connects the R-tree which spills one page too many.
#[tokio::test(start_paused = true)]
async fn a_rollback_that_no_statement_reports_is_noticed() {
    let setup = ["CREATE TABLE bulk(x)", "CREATE VIRTUAL TABLE places USING rtree(id, a, b)"];
    let db = database(&setup, small_transactions()).await;
    for request in [
        execute("INSERT INTO places VALUES (1, 10, 20)"),
        describe("SELECT * FROM places"),
        execute("SELECT count(*) FROM pragma_table_list"),
        execute("INSERT INTO t SELECT count(*) FROM pragma_table_list"),
        execute("INSERT INTO t SELECT 1 FROM pragma_table_list"),
        execute("DELETE FROM t WHERE (SELECT count(*) FROM pragma_table_list)"),
    ] {
        let mut losses = 0;
        for pages in 60..100 {
            // A new connection has not connected the table.
            db.client().all_ok(&["PRAGMA foreign_keys = ON"]).await;
            let mut client = db.client();
            let bulk = format!("{} INSERT INTO bulk SELECT zeroblob(4000) FROM n", series(pages));
            if client.all(&["BEGIN", "INSERT INTO t VALUES (2)", &bulk]).await == ["", "", ""] {
                client.send(std::slice::from_ref(&request)).await;
                losses += usize::from(client.sql("INSERT INTO t VALUES (4)").await == LOST);
            }
            assert_eq!(client.all(&["ROLLBACK", SUM]).await, ["", "1"], "{request}, {pages}");
        }
        assert!(losses > 0, "{request} never lost its transaction");
    }
}

#[tokio::test(start_paused = true)]
async fn a_rollback_that_the_client_asked_for_loses_nothing() {
    let db = TestDatabase::with_table().await;
    let step = json!({"condition": {"type": "is_autocommit"}, "stmt": {"sql": SUM}});
    let before = ["CREATE TEMP TABLE kept AS SELECT 7", "BEGIN", ROLLS_BACK].map(execute);
    let after = ["INSERT INTO t VALUES (2)", SUM, "SELECT * FROM kept"].map(execute);
    for (learning, told) in [
        (vec![json!({"type": "get_autocommit"})], &[""][..]),
        (vec![json!({"type": "batch", "batch": {"steps": [step]}})], &[""]),
        (vec![execute("ROLLBACK")], &["SQLITE_ERROR"]),
        (vec![execute("BEGIN"), execute("COMMIT")], &["", ""]),
    ] {
        let all = [&before, &learning[..], &after].concat();
        let told = [&["", "", "SQLITE_CONSTRAINT"], told, &["", "3", "7"]].concat();
        for per_request in [1, all.len()] {
            let (mut client, mut outcomes) = (db.fail_over().client(), vec![]);
            for request in all.chunks(per_request) {
                outcomes.extend(client.send(request).await.iter().map(outcome));
            }
            assert_eq!(outcomes, told, "{learning:?}, {per_request}");
            assert_eq!(client.db.client().sql(SUM).await, "3", "the write has committed");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_write_commits_behind_a_rollback_that_its_client_has_not_seen() {
    let write = "INSERT INTO t VALUES (2)";
    for (rest, told) in [
        ([SUM, write, write, "COMMIT"], ["1", LOST, LOST, LOST]),
        (["SAVEPOINT s", write, "RELEASE s", "ROLLBACK"], [LOST, LOST, LOST, ""]),
    ] {
        let sql = [&["BEGIN", ROLLS_BACK], &rest[..]].concat();
        for per_request in [1, sql.len()] {
            let (mut client, mut outcomes) = (TestDatabase::with_table().await.client(), vec![]);
            for request in sql.chunks(per_request) {
                outcomes.extend(client.all(request).await);
                if request == [ROLLS_BACK] {
                    client.db = client.db.fail_over();
                }
            }
            assert_eq!(outcomes[2..], told, "{rest:?}, {per_request}");
            assert_eq!(client.all(&[SUM, write, SUM]).await, ["1", "", "3"]);
        }
    }
}

/// An R-tree keeps a blob open while it is written, and so keeps SQLite from ending its read.
#[tokio::test(start_paused = true)]
async fn a_rollback_leaves_no_snapshot_behind() {
    let setup = ["CREATE VIRTUAL TABLE places USING rtree(id, a, b)"];
    let write = "INSERT INTO places VALUES (1, 0, 1)";
    let mut stale = Vec::new();
    for sql in [
        &["BEGIN", write, "INSERT OR ROLLBACK INTO t VALUES (1)"][..],
        &["INSERT INTO places VALUES (1, 0, 1), (1, 0, 1)"],
        &["BEGIN", write, "INSERT INTO t VALUES (zeroblob(1000000))", "COMMIT"],
    ] {
        let db = database(&setup, small_transactions()).await;
        let mut client = db.client();
        client.all_ok(&["CREATE TEMP TABLE scratch(x)"]).await;
        let is_lost = client.all(sql).await.iter().any(|outcome| outcome == LOST);
        db.client().all_ok(&["INSERT INTO t VALUES (2)"]).await;
        if is_lost {
            assert_eq!(client.sql(SUM).await, EXPIRED);
        }
        stale.extend((client.sql(SUM).await != "3").then(|| sql.join("; ")));
    }
    assert!(stale.is_empty(), "{stale:?}");
}

#[tokio::test(start_paused = true)]
async fn the_loss_of_temp_objects_is_kept_until_a_statement_is_told() {
    let rollback = json!({"type": "sequence", "sql": "ROLLBACK; "});
    for (opening, meanwhile) in [
        ("BEGIN", vec![execute("SELECT 1"), describe("ROLLBACK"), execute("ROLLBACK")]),
        ("BEGIN", vec![execute("COMMIT"), describe("ROLLBACK"), execute("ROLLBACK")]),
        ("BEGIN", vec![describe("SELECT * FROM t"), rollback]),
        ("SELECT 1", vec![json!({"type": "get_autocommit"})]),
    ] {
        let db = TestDatabase::with_table().await;
        let mut client = db.client();
        client.all_ok(&["CREATE TEMP TABLE t(y)", opening]).await;
        client.db = db.fail_over();
        for request in meanwhile {
            let result = client.send(&[request]).await.remove(0);
            assert_ne!(result["response"]["result"]["cols"][0]["name"], "x");
        }
        assert_eq!(client.all(&["DELETE FROM t", "DELETE FROM t"]).await, [EXPIRED, EXPIRED]);
        assert_eq!(client.sql(SUM).await, "1");
    }
}

#[tokio::test(start_paused = true)]
async fn temp_objects_that_go_with_a_failed_transaction_are_missed_too() {
    let mut client = database(&[], small_transactions()).await.client();
    client.all_ok(&["CREATE TEMP TABLE t(y)", "BEGIN"]).await;
    let outcomes = client.all(&["INSERT INTO main.t VALUES (zeroblob(1000000))", SUM]).await;
    assert_eq!(outcomes, ["SQLITE_FULL", LOST]);
    assert_eq!(client.all(&["ROLLBACK", "DELETE FROM t"]).await, ["", EXPIRED]);
}

#[tokio::test(start_paused = true)]
async fn nothing_runs_behind_a_commit_whose_temp_table_went_with_its_transaction() {
    let too_much = "INSERT INTO main.t VALUES (zeroblob(1000000))";
    let sql = ["BEGIN", "CREATE TEMP TABLE t(y)", too_much, "COMMIT", "DELETE FROM t"];
    for per_call in 1..=sql.len() {
        let db = database(&[], small_transactions()).await;
        let outcomes = Socket::new(&db).all(&sql, per_call).await;
        assert_eq!(outcomes[2..4], ["SQLITE_FULL", LOST]);
        assert_eq!(db.client().sql(SUM).await, "1", "{per_call} in a call");
    }
}

/// Compiling that statement makes the new connection look as if it had the stream's TEMP objects.
#[tokio::test(start_paused = true)]
async fn describing_a_temp_table_does_not_hide_the_loss_of_others() {
    let db = TestDatabase::with_table().await;
    let mut client = db.client();
    client.all_ok(&["CREATE TEMP TABLE t(y)", "BEGIN"]).await;
    client.db = db.fail_over();
    client.send(&[describe("CREATE TEMP TABLE u(y)"), execute("ROLLBACK")]).await;
    assert_eq!(client.sql("DELETE FROM t").await, EXPIRED);
    client.all_ok(&["CREATE TEMP TABLE t(y)", "DELETE FROM t"]).await;
}

/// Every story of four steps, in one pipeline or in one each, after a TEMP table has hidden `t`.
#[tokio::test(start_paused = true)]
async fn no_story_reaches_a_hidden_table_before_its_client_is_told() {
    const CREATE: &str = "CREATE TEMP TABLE IF NOT EXISTS t(y)";
    let steps = [
        Some(execute("BEGIN")),
        Some(execute("COMMIT")),
        Some(execute("ROLLBACK")),
        Some(execute("INSERT INTO main.t VALUES (zeroblob(1000000))")),
        Some(execute(CREATE)),
        Some(describe("CREATE TEMP TABLE u(y)")),
        // The database moves.
        None,
    ];
    for story in 0..2 * steps.len().pow(4) {
        let mut client = database(&[], small_transactions()).await.client();
        client.all_ok(&[CREATE]).await;
        let step = |place| steps[story / 2 / steps.len().pow(place) % steps.len()].clone();
        let told = Vec::from_iter((0..4).map(step).chain([Some(execute("DELETE FROM t"))]));
        let mut knows = false;
        for pipeline in told.chunk_by(|a, b| story % 2 == 0 && a.is_some() && b.is_some()) {
            let Some(requests) = pipeline.iter().cloned().collect::<Option<Vec<_>>>() else {
                client.db = client.db.fail_over_to(small_transactions());
                continue;
            };
            let knew = knows;
            for (request, result) in requests.iter().zip(client.send(&requests).await) {
                let code = result["error"]["code"].as_str();
                knows |= code == Some(EXPIRED) && *request != execute("ROLLBACK");
                // In a transaction, a ROLLBACK may yet take it away.
                knows &=
                    !(code.is_none() && *request == execute(CREATE) && !told.contains(&steps[2]));
            }
            let is_intact = client.db.client().sql("SELECT count(*) FROM t").await == "1";
            assert!(is_intact || knew && knows, "{}: {told:?}", story % 2);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn foreign_keys_are_not_deferred_beyond_a_lost_transaction() {
    for ending in ["ROLLBACK", "COMMIT"] {
        let db = database(&["CREATE TABLE c(x REFERENCES t(x))"], Limits::default()).await;
        let mut client = db.client();
        client.all_ok(&["BEGIN", "PRAGMA defer_foreign_keys = ON"]).await;
        client.db = db.fail_over();
        let outcomes = client.all(&[ending, "BEGIN", "INSERT INTO c VALUES (2)"]).await;
        assert_eq!(outcomes[2], "SQLITE_CONSTRAINT", "{ending}");
    }
}

/// None of them ends a transaction or begins one, though each has the word for that.
#[tokio::test(start_paused = true)]
async fn only_its_true_ending_ends_a_lost_transaction() {
    for sql in [
        "EXPLAIN COMMIT",
        "EXPLAIN QUERY PLAN ROLLBACK",
        "ROLLBACK TO s",
        "RELEASE s",
        "COMMIT; SELECT 1",
        "ROLLBACK; BEGIN",
        "ROLLBACK TRANSACTION a b",
        "END TRANSACTION a b",
        "BEGIN",
    ] {
        for first in [execute(sql), describe(sql), describe("COMMIT")] {
            let db = TestDatabase::with_table().await;
            let mut socket = Socket::new(&db);
            socket.all(&["SAVEPOINT s"], 1).await;
            socket.db = db.fail_over();
            socket.send(&[first.clone(), execute("DELETE FROM t"), execute("COMMIT")], 2).await;
            assert_eq!(socket.db.client().sql(SUM).await, "1", "{first}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_socket_runs_nothing_behind_the_loss_of_temp_objects() {
    let batch = json!({"steps": [{"stmt": {"sql": "BEGIN"}}]});
    for first in [
        execute("BEGIN"),
        json!({"type": "batch", "batch": batch}),
        json!({"type": "open_cursor", "cursor_id": 0, "batch": batch}),
    ] {
        let db = TestDatabase::with_table().await;
        let mut socket = Socket::new(&db);
        socket.all(&["CREATE TEMP TABLE t(y)"], 1).await;
        socket.db = db.fail_over();
        let answers = socket.send(&[first, execute("DELETE FROM t")], 1).await;
        assert_eq!(outcome(&answers[1]), CLOSED);
        assert_eq!(socket.db.client().sql(SUM).await, "1");
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_runs_behind_a_begin_that_found_no_turn() {
    let sql = ["COMMIT", "BEGIN IMMEDIATE", "INSERT INTO t VALUES (2)", "ROLLBACK"];
    let busy = "SQLITE_BUSY";
    for (per_call, behind) in [(2, CLOSED), (4, busy)] {
        let db = TestDatabase::with_table().await;
        let mut socket = Socket::new(&db);
        socket.all(&["BEGIN"], 1).await;
        let unpublished = db.client().attempt(&["DELETE FROM t"], 100).await.unwrap();
        let (outcomes, ()) = tokio::join!(socket.all(&sql, per_call), async {
            sleep(Limits::default().turn_wait + Duration::from_secs(1)).await;
            drop(unpublished);
        });
        assert_eq!(outcomes, ["", busy, behind, behind]);
        assert_eq!(db.client().sql(SUM).await, "1");
    }
}

#[tokio::test(start_paused = true)]
async fn a_begin_can_take_the_place_of_one_that_has_just_failed() {
    let db = TestDatabase::with_table().await;
    let (immediate, refused) = ("BEGIN IMMEDIATE", "SQLITE_READONLY");
    assert_eq!(db.reader().all(&[immediate, "BEGIN", SUM]).await, [refused, "", "1"]);
    assert_eq!(db.reader().all(&[immediate, SUM, "BEGIN", SUM]).await, [refused; 4]);
    assert_eq!(db.reader().all(&[immediate, "SAVEPOINT s", SUM]).await, [refused; 3]);
}

#[tokio::test(start_paused = true)]
async fn nothing_runs_behind_a_begin_that_found_the_reply_full() {
    let db = database(&[], Limits { reply_bytes: 200, ..Limits::default() }).await;
    let long_error = format!("SELECT {}", "x".repeat(200));
    for opening in ["BEGIN", "SAVEPOINT s"] {
        let outcomes = Socket::new(&db).all(&[&long_error, opening, "DELETE FROM t"], 2).await;
        assert_eq!(outcomes[1..], ["RESPONSE_TOO_LARGE", CLOSED]);

        // Over HTTP the client has read the failure before it sends more, so its stream goes on.
        let (mut client, script) =
            (db.client(), json!({"type": "sequence", "sql": "DELETE FROM t"}));
        client.send(&[execute(&long_error), execute(opening), script]).await;
        assert_eq!(client.sql(SUM).await, "1");
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_runs_behind_a_begin_that_sqlite_never_saw() {
    let script = |sql: &str| json!({"type": "sequence", "sql": sql});
    let too_long = format!("/* {} */ BEGIN", "x".repeat(Limits::default().statement_bytes));
    let mut ran = Vec::new();
    for (case, first) in [
        json!({"type": "execute", "stmt": {"sql_id": 1}}),
        json!({"type": "sequence", "sql_id": 1}),
        execute(&too_long),
        execute("BEGIN\0"),
        script("BEGIN\0"),
        script("INSERT INTO t VALUES (1); -- it's there\n savepoint s"),
    ]
    .into_iter()
    .enumerate()
    {
        for per_call in [1, 2] {
            let db = TestDatabase::with_table().await;
            Socket::new(&db).send(&[first.clone(), execute("DELETE FROM t")], per_call).await;
            if db.client().sql(SUM).await != "1" {
                ran.push((case, per_call));
            }
        }
    }
    assert_eq!(ran, []);
}

#[tokio::test(start_paused = true)]
async fn nothing_runs_behind_a_script_that_lost_its_transaction_before_the_next_began() {
    let script = json!({"type": "sequence", "sql": "COMMIT; BEGIN"});
    for (first, behind) in [("SELECT 1", LOST), ("CREATE TEMP TABLE t(y)", EXPIRED)] {
        let db = TestDatabase::with_table().await;
        let mut client = db.client();
        client.all_ok(&[first, "BEGIN"]).await;
        client.db = db.fail_over();
        let results = client.send(&[script.clone(), execute("DELETE FROM t")]).await;
        assert_eq!(Vec::from_iter(results.iter().map(outcome)), [LOST, behind]);
        assert_eq!(client.sql(SUM).await, "1");
    }
}

#[tokio::test(start_paused = true)]
async fn a_kept_connection_answers_by_the_latest_schema_until_it_has_a_snapshot() {
    for (holder, before) in [
        (&["BEGIN"][..], "SELECT 1"),
        (&["CREATE TEMP TABLE scratch(x)"], "SELECT 1"),
        (&["BEGIN", SUM], "COMMIT"),
    ] {
        let db = TestDatabase::with_table().await;
        let mut client = db.client();
        client.all_ok(holder).await;
        db.client().all_ok(&["ALTER TABLE t ADD y"]).await;
        let results = client.send(&[execute(before), describe("SELECT * FROM t")]).await;
        assert_eq!(results[1]["response"]["result"]["cols"][1]["name"], "y", "{holder:?}");

        // Looking at the schema took no snapshot, which this would have made stale.
        db.client().all_ok(&["ALTER TABLE t ADD z"]).await;
        client.all_ok(&["INSERT INTO t VALUES (2, 3, 4)"]).await;
    }
}

/// None of the statements that wait makes SQLite look at its schema.
#[tokio::test(start_paused = true)]
async fn a_stream_that_waited_behind_a_migration_answers_by_its_schema() {
    for (waits, is_kept) in
        [("BEGIN IMMEDIATE", false), ("BEGIN IMMEDIATE", true), ("PRAGMA user_version = 3", false)]
    {
        let db = TestDatabase::with_table().await;
        let (mut migrator, mut client) = (db.client(), db.client());
        if is_kept {
            client.all_ok(&["CREATE TEMP TABLE scratch(x)"]).await;
        }
        migrator.all_ok(&["BEGIN IMMEDIATE", "ALTER TABLE t ADD y"]).await;
        let commit = async {
            sleep(Duration::from_secs(1)).await;
            migrator.all_ok(&["COMMIT"]).await;
        };
        let requests = [execute(waits), describe("SELECT * FROM t")];
        let (results, ()) = join(client.send(&requests), commit).await;
        assert_eq!(results[1]["response"]["result"]["cols"][1]["name"], "y", "{waits}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_has_its_own_schema_though_a_later_one_has_been_committed() {
    let db = TestDatabase::with_table().await;
    let mut client = db.client();
    client.all_ok(&["BEGIN"]).await;
    db.client().all_ok(&["ALTER TABLE t ADD y"]).await;
    client.all_ok(&["PRAGMA user_version"]).await;
    db.client().all_ok(&["ALTER TABLE t ADD z"]).await;
    for (before, columns) in [("SELECT 1", 2), ("COMMIT", 3)] {
        let results = client.send(&[execute(before), describe("SELECT * FROM t")]).await;
        assert_eq!(results[1]["response"]["result"]["cols"].as_array().unwrap().len(), columns);
    }
}

#[tokio::test(start_paused = true)]
async fn a_first_write_waits_its_turn_though_compiling_it_connects_a_virtual_table() {
    for module in ["fts5(x)", "fts4(x)", "rtree(x, west, east)"] {
        let create = format!("CREATE VIRTUAL TABLE f USING {module}");
        let trigger =
            "CREATE TRIGGER g AFTER INSERT ON t BEGIN INSERT INTO f(x) VALUES (new.x); END";
        let db = database(&[&create, trigger], Limits::default()).await;
        let (mut first, mut second) = (db.client(), db.client());
        first.all_ok(&["BEGIN", "INSERT INTO t VALUES (2)"]).await;
        second.all_ok(&["BEGIN"]).await;
        let commit = async {
            sleep(Duration::from_secs(1)).await;
            first.all_ok(&["COMMIT"]).await;
        };
        assert_eq!(join(second.sql("INSERT INTO t VALUES (3)"), commit).await.0, "", "{module}");
        let after = ["COMMIT", "SELECT sum(x) FROM f", "PRAGMA integrity_check"];
        assert_eq!(second.all(&after).await, ["", "5", "ok"], "{module}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_that_commits_no_page_ends_no_other_transaction() {
    let db = TestDatabase::with_table().await;
    let mut writer = db.client();
    writer.all_ok(&["BEGIN", "INSERT INTO t VALUES (7)"]).await;
    for sql in [
        "CREATE TEMP TABLE scratch(x)",
        "PRAGMA foreign_key_check(missing)",
        "EXPLAIN QUERY PLAN SELECT * FROM missing",
        "INSERT INTO missing VALUES (1)",
    ] {
        db.client().sql(sql).await;
        assert_eq!(writer.sql(SUM).await, "8", "{sql}");
    }
    writer.all_ok(&["COMMIT"]).await;
    assert_eq!(db.fail_over().client().sql(SUM).await, "8");
}

#[tokio::test(start_paused = true)]
async fn a_stream_keeps_its_temp_tables_beside_a_writer_that_never_makes_way() {
    let db = TestDatabase::with_table().await;
    let (mut writer, mut client) = (db.client(), db.client());
    client.all_ok(&["CREATE TEMP TABLE scratch(x)"]).await;
    writer.all_ok(&["BEGIN IMMEDIATE"]).await;
    let keep_busy = async {
        loop {
            sleep(Duration::from_secs(1)).await;
            writer.all_ok(&["SELECT 1"]).await;
        }
    };
    let work = async {
        client.all_ok(&["INSERT INTO scratch VALUES (5)"]).await;
        assert_eq!(client.sql("INSERT INTO t SELECT * FROM scratch").await, "SQLITE_BUSY");
        assert_eq!(client.sql("SELECT * FROM scratch").await, "5");
    };
    select(pin!(work), pin!(keep_busy)).await;
}

#[tokio::test(start_paused = true)]
async fn no_commit_leaves_a_database_too_slow_to_open() {
    let limits = Limits { statement_time: Duration::from_millis(2), ..Limits::default() };
    let columns = Vec::from_iter((0..40).map(|n| format!("c{n}"))).join(", ");
    let create = |n: usize| format!("CREATE TABLE wide{n}({columns})");
    let statistics =
        |_| format!("{} INSERT INTO sqlite_stat1 SELECT 't', i, 1 FROM n", series(300));
    for grow in [&create as &dyn Fn(usize) -> String, &statistics] {
        let db = database(&["ANALYZE"], limits.clone()).await;
        let mut client = db.client();
        let mut refusal = None;
        for n in 0..2000 {
            match client.attempt(&[&grow(n)], db.new_key()).await {
                Ok(executed) => assert_eq!(client.accept(executed)[0]["type"], "ok"),
                Err(error) => refusal = Some(error),
            }
            if refusal.is_some() {
                break;
            }
        }
        let is_too_large =
            |it: &_| matches!(it, ExecuteError::BadRequest(bad) if bad.code == "SCHEMA_TOO_LARGE");
        assert!(refusal.as_ref().is_some_and(is_too_large), "{refusal:?}");

        // On a node where it is slower than a commit may leave it, it can still be used and shrunk.
        let slower = Limits { statement_time: limits.statement_time * 3 / 4, ..limits.clone() };
        let mut client = db.fail_over_to(slower).client();
        client.all_ok(&["CREATE TABLE IF NOT EXISTS t(x)", "INSERT INTO t VALUES (2)"]).await;
        client
            .all_ok(&["DROP TABLE IF EXISTS wide0", "DELETE FROM sqlite_stat1 WHERE rowid = 1"])
            .await;
    }
}

#[tokio::test(start_paused = true)]
async fn each_transaction_of_a_stream_has_its_own_time() {
    let mut client = TestDatabase::with_table().await.client();
    client.all_ok(&["BEGIN"]).await;
    let Limits { transaction_time, transaction_idle, .. } = Limits::default();
    let steps = 2 * transaction_time.as_secs() / transaction_idle.as_secs();
    for _ in 0..=steps {
        sleep(transaction_idle / 2).await;
        client.all_ok(&["COMMIT", "BEGIN"]).await;
    }
    for _ in 0..steps {
        assert_eq!(client.sql("SELECT 1").await, "1");
        sleep(transaction_idle / 2).await;
    }
    assert_eq!(client.sql("SELECT 1").await, LOST);
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_has_no_temp_object_left_loses_nothing_in_a_failover() {
    let create = "CREATE TEMP TABLE scratch(x)";
    for (requests, told) in [
        (vec![execute(create), execute("DROP TABLE scratch")], "1"),
        (vec![execute("BEGIN"), execute(create), execute("ROLLBACK")], "1"),
        (vec![describe(create)], "1"),
        (vec![execute("PRAGMA temp.user_version = 1")], EXPIRED),
        (vec![execute("PRAGMA temp.application_id = 1")], EXPIRED),
    ] {
        let db = TestDatabase::with_table().await;
        let mut client = db.client();
        client.send(&requests).await;
        client.db = db.fail_over();
        assert_eq!(client.sql(SUM).await, told, "{requests:?}");
    }
}
