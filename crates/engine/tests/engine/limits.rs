//! Each bound gives a clear error, and leaves the database as it was.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::poll;
use roost_engine::{ExecuteError, Limits, Offload};
use serde_json::json;

use crate::harness::{TestDatabase, execute, offload};
use crate::import::file;

const ENDLESS: &str = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n)";

async fn database_with(limits: Limits) -> Arc<TestDatabase> {
    let db = TestDatabase::with_limits(limits);
    db.client().all_ok(&["CREATE TABLE t(x)"]).await;
    db
}

/// In autocommit the statement leaves nothing; in a transaction, nothing commits behind the client's back.
async fn assert_stopped(limits: Limits, sql: &str, code: &str) {
    let mut client = database_with(limits).await.client();
    assert_eq!(client.all(&[sql, "SELECT count(*) FROM t"]).await, [code, "0"]);
    let transaction = ["BEGIN", "INSERT INTO t VALUES (1)", sql, "INSERT INTO t VALUES (2)"];
    assert_eq!(client.all(&transaction).await[2], code);
    let checks = ["ROLLBACK", "SELECT count(*) FROM t", "PRAGMA integrity_check"];
    assert_eq!(client.all(&checks).await, ["", "0", "ok"]);
    client.all_ok(&["INSERT INTO t VALUES (3)"]).await;
    assert_eq!(client.db.fail_over().client().sql("SELECT x FROM t").await, "3");
}

#[tokio::test(start_paused = true)]
async fn an_endless_statement_is_stopped_even_if_the_clock_stands_still() {
    let limits = Limits { statement_time: Duration::from_millis(2), ..Limits::default() };
    let sql = format!("{ENDLESS} INSERT INTO t SELECT i FROM n");
    assert_stopped(limits, &sql, "SQLITE_INTERRUPT").await;
}

#[tokio::test(start_paused = true)]
async fn a_statement_at_the_edge_of_its_time_commits_only_if_it_succeeds() {
    let limits = Limits { statement_time: Duration::from_micros(20), ..Limits::default() };
    let mut client = database_with(limits).await.client();
    let (mut expected, mut stopped) = (0, 0);
    // The padding moves the statement's last step across the step at which its time runs out.
    for (padding, rows) in (0..16).flat_map(|padding| (1..200).map(move |rows| (padding, rows))) {
        let value = format!("i{}", " + i".repeat(padding));
        let sql = format!("{ENDLESS} INSERT INTO t SELECT {value} FROM n LIMIT {rows}");
        match client.sql(&sql).await.as_str() {
            "" => expected += rows,
            _ => stopped += 1,
        }
    }
    assert!(expected > 0 && stopped > 0, "the edge was not crossed");
    assert_eq!(client.sql("SELECT max(rowid) FROM t").await, expected.to_string());
}

#[tokio::test(start_paused = true)]
async fn a_long_statement_shares_its_thread() {
    let db = database_with(Limits::default()).await;
    let (mut client, sql) = (db.client(), format!("{ENDLESS} SELECT count(*) FROM n"));
    let mut long = pin!(client.sql(&sql));
    for _ in 0..3 {
        assert!(poll!(&mut long).is_pending());
        db.client().all_ok(&["INSERT INTO t VALUES (1)"]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_whose_rows_overflow_the_reply_is_undone() {
    let limits = Limits { reply_bytes: 2000, ..Limits::default() };
    let sql = format!("{ENDLESS} INSERT INTO t SELECT i FROM n LIMIT 500 RETURNING x");
    assert_stopped(limits, &sql, "RESPONSE_TOO_LARGE").await;
}

#[tokio::test(start_paused = true)]
async fn transactions_databases_and_values_have_a_largest_size() {
    let sql = "INSERT INTO t VALUES (zeroblob(2000000))";
    let base = Limits::default;
    assert_stopped(Limits { transaction_bytes: 1 << 20, ..base() }, sql, "SQLITE_FULL").await;
    assert_stopped(Limits { database_bytes: 1 << 20, ..base() }, sql, "SQLITE_FULL").await;
    assert_stopped(Limits { value_bytes: 1 << 20, ..base() }, sql, "SQLITE_TOOBIG").await;
}

#[tokio::test(start_paused = true)]
async fn a_rollback_that_is_itself_too_large_still_undoes_everything() {
    let db = database_with(Limits { transaction_bytes: 1 << 20, ..Limits::default() }).await;
    let mut client = db.client();
    for _ in 0..4 {
        client
            .all_ok(&[&format!("{ENDLESS} INSERT INTO t SELECT zeroblob(3000) FROM n LIMIT 200")])
            .await;
    }
    let update = "UPDATE t SET x = randomblob(3000)";
    assert_eq!(client.sql(update).await, "SQLITE_FULL");
    assert_eq!(client.all(&["BEGIN", update, "ROLLBACK"]).await, ["", "SQLITE_FULL", ""]);
    let checks = ["SELECT count(*) FROM t WHERE x = zeroblob(3000)", "PRAGMA integrity_check"];
    assert_eq!(client.all(&checks).await, ["800", "ok"]);
}

#[tokio::test]
async fn pages_that_a_commit_cuts_off_do_not_count_towards_its_limit() {
    let limits = Limits { transaction_bytes: 1 << 20, ..Limits::default() };
    let fill = format!("{ENDLESS} INSERT INTO t SELECT zeroblob(3000) FROM n LIMIT");
    let grow = format!("{fill} 1000");
    let cases: [(_, &[&str], _); 9] = [
        ("FULL", &["DELETE FROM t WHERE rowid <= 1900"], "100"),
        ("FULL", &["SAVEPOINT a", "DELETE FROM t WHERE rowid > 100", "RELEASE a"], "100"),
        ("FULL", &["BEGIN", &grow, "DELETE FROM t WHERE rowid > 2000", "COMMIT"], "2000"),
        ("FULL", &["BEGIN", "UPDATE t SET x = randomblob(3000)", "DELETE FROM t", "COMMIT"], "0"),
        ("INCREMENTAL", &["DELETE FROM t WHERE rowid <= 1900", "PRAGMA incremental_vacuum"], "100"),
        ("NONE", &[&format!("{fill} 200"), "DELETE FROM t WHERE rowid > 100", "VACUUM"], "100"),
        // What a commit keeps does count.
        ("FULL", &["DELETE FROM t WHERE rowid <= 1000"], "refused"),
        ("FULL", &[&grow], "refused"),
        ("FULL", &["BEGIN", &grow, "COMMIT"], "refused"),
    ];
    for (mode, statements, outcome) in cases {
        let file = file(&format!("PRAGMA auto_vacuum = {mode}; CREATE TABLE t (x); {fill} 2000"));
        let db = TestDatabase::with_limits(limits.clone()).neighbour_from("vacuumed", &file);
        let mut client = db.client();
        let is_refused = client.all(statements).await.iter().any(|it| it == "SQLITE_FULL");
        assert_eq!(is_refused, outcome == "refused", "{statements:?}");
        let checks = ["SELECT count(*) FROM t", "PRAGMA integrity_check"];
        let rows = if is_refused { "2000" } else { outcome };
        assert_eq!(db.fail_over().client().all(&checks).await, [rows, "ok"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_greedy_sort_runs_out_of_its_own_memory() {
    let limits = Limits { memory_bytes: 8 << 20, ..Limits::default() };
    let sql = format!("{ENDLESS} INSERT INTO t SELECT randomblob(1000) FROM n ORDER BY 1");
    assert_stopped(limits, &sql, "SQLITE_NOMEM").await;
}

#[tokio::test(start_paused = true)]
async fn deep_nesting_fails_or_works_but_never_overflows_the_stack() {
    let mut client = TestDatabase::new().client();
    let search = ["CREATE VIRTUAL TABLE f USING fts5(a)", "CREATE VIRTUAL TABLE old USING fts4(a)"];
    client.all_ok(&search).await;
    for depth in [20, 100, 900, 2000, 20_000, 100_000] {
        let chain =
            (1..=depth).map(|level| format!(", c{level} AS (SELECT * FROM c{})", level - 1));
        let json = format!("{}1{}", "[".repeat(depth), "]".repeat(depth));
        for sql in [
            format!("WITH c0 AS (SELECT 1){} SELECT * FROM c{depth}", String::from_iter(chain)),
            format!("SELECT {}1{}", "(SELECT ".repeat(depth), ")".repeat(depth)),
            format!("SELECT 1{}", " * 1".repeat(depth)),
            format!("SELECT json_array_length(json('{json}'))"),
            format!("SELECT '{}' LIKE '{}'", "ab".repeat(depth), "%b".repeat(depth)),
            format!("SELECT json_set('{{}}', '${}', 1) IS NOT NULL", ".a".repeat(depth)),
            format!("SELECT json_set('[]', '${}', 1) IS NOT NULL", "[0]".repeat(depth)),
            format!("SELECT 1{}", " UNION SELECT 1".repeat(depth)),
            format!(
                "SELECT count(*) + 1 FROM f('{}a{}')",
                "(b NOT ".repeat(depth),
                ")".repeat(depth)
            ),
            format!("SELECT count(*) + 1 FROM f('a{}')", " NOT b".repeat(depth)),
            format!("SELECT count(*) + 1 FROM old WHERE a MATCH 'a{}'", " NOT b".repeat(depth / 2)),
        ] {
            let outcome = client.sql(&sql).await;
            assert!(outcome == "1" || (depth > 20 && outcome.starts_with("SQL")), "{outcome}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn subqueries_that_merge_into_one_deep_expression_never_overflow_the_stack() {
    let mut client = TestDatabase::with_table().await.client();
    for (before, after) in [("", "+1"), ("abs(", ")"), ("CASE WHEN ", " THEN 1 END")] {
        let term = format!("{}x{}", before.repeat(100), after.repeat(100));
        for depth in [10, 30, 40, 50, 70] {
            let link = |n| format!(", c{n} AS (SELECT {term} AS x FROM c{})", n - 1);
            let links = String::from_iter((1..=depth).map(link));
            let sql = format!("WITH c0 AS (SELECT x FROM t){links} SELECT x > 0 FROM c{depth}");
            let outcome = client.sql(&sql).await;
            assert!(outcome == "1" || (depth > 10 && outcome == "SQLITE_NOMEM"), "{outcome}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_names_of_a_results_columns_are_bounded_like_its_rows() {
    let mut client =
        TestDatabase::with_limits(Limits { reply_bytes: 64 << 10, ..Limits::default() }).client();
    client.all_ok(&[&format!("CREATE TABLE t([{}])", "\x01".repeat(1000))]).await;
    let wide = format!("INSERT INTO t VALUES (1) RETURNING *{}", ", *".repeat(99));
    let refused = client.attempt(&[&wide], 99).await.unwrap_err();
    assert!(refused.to_string().contains("the reply would be over"), "{refused}");
    assert_eq!(client.sql("SELECT count(*) FROM t").await, "0");
}

#[tokio::test(start_paused = true)]
async fn a_long_chain_of_cascades_never_overflows_the_stack() {
    let mut client = TestDatabase::new().client();
    let link =
        |n| format!("CREATE TABLE t{n}(x PRIMARY KEY REFERENCES t{} ON DELETE CASCADE);", n - 1);
    let links = String::from_iter((1..2500).map(link));
    let sql = format!("BEGIN; CREATE TABLE t0(x PRIMARY KEY); {links} COMMIT");
    assert_eq!(client.send(&[json!({"type": "sequence", "sql": sql})]).await[0]["type"], "ok");
    assert_eq!(client.all(&["DELETE FROM t0", "DELETE FROM t2480"]).await, ["SQLITE_NOMEM", ""]);
}

#[tokio::test(start_paused = true)]
async fn held_streams_are_bounded_but_a_holder_can_always_finish() {
    let limits = Limits { held_streams_per_database: 1, ..Limits::default() };
    let db = database_with(limits).await;
    let (mut holder, other) = (db.client(), db.client());
    holder.all_ok(&["BEGIN IMMEDIATE"]).await;
    assert_eq!(other.attempt(&["BEGIN"], 100).await.unwrap_err(), ExecuteError::Busy);

    let mut waiting = pin!(other.attempt(&["DELETE FROM t"], 101));
    assert!(poll!(&mut waiting).is_pending());
    holder.all_ok(&["COMMIT"]).await;
    waiting.await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn readers_of_many_tenants_leave_half_the_streams_to_writers() {
    let limits = Limits { held_streams_per_database: 4, ..Limits::default() };
    let db = TestDatabase::with_limits(limits);
    for guest in ["a", "b", "c", "d"] {
        db.serve(guest);
        db.reader().all_ok(&["BEGIN"]).await;
    }
    db.serve("owner");
    for has_room in [true, true, false] {
        let executed = db.client().attempt(&["BEGIN"], db.new_key()).await;
        assert_eq!(executed.is_ok(), has_room);
    }
}

#[tokio::test(start_paused = true)]
async fn the_tenant_that_holds_the_most_streams_makes_room_for_another() {
    let db = database_with(Limits { held_streams_per_database: 4, ..Limits::default() }).await;
    db.serve("guest");
    let mut guests = [(); 4].map(|()| db.client());
    for guest in &mut guests {
        guest.all_ok(&["CREATE TEMP TABLE scratch(x)"]).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    db.serve("owner");
    db.reader().all_ok(&["BEGIN"]).await;
    db.client().all_ok(&["BEGIN"]).await;
    for tenant in ["owner", "guest"] {
        db.serve(tenant);
        assert_eq!(db.client().attempt(&["BEGIN"], 100).await.unwrap_err(), ExecuteError::Busy);
    }
    for (guest, expected) in guests.iter_mut().zip(["STREAM_EXPIRED", "STREAM_EXPIRED", "", ""]) {
        assert_eq!(guest.sql("SELECT * FROM scratch").await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn stored_sql_is_bounded() {
    let mut client =
        TestDatabase::with_limits(Limits { stored_sql_bytes: 1000, ..Limits::default() }).client();
    let store = |id| json!({"type": "store_sql", "sql_id": id, "sql": " ".repeat(600)});
    let close = json!({"type": "close_sql", "sql_id": 1});
    let results = client.send(&[store(1), store(1), store(2), close, store(2)]).await;
    let outcomes = Vec::from_iter(results.iter().map(crate::harness::outcome));
    assert_eq!(outcomes, ["", "SQL_EXISTS", "SQL_STORE_TOO_LARGE", "", ""]);
}

/// Unasked, it keeps 30 texts of under 5,000 UTF-16 units, and stores a new one before it closes an old.
#[tokio::test(start_paused = true)]
async fn a_stream_has_room_for_all_that_the_javascript_client_stores() {
    let mut client = TestDatabase::new().client();
    let store = |id| json!({"type": "store_sql", "sql_id": id, "sql": "語".repeat(4999)});
    let results = client.send(&Vec::from_iter((0..31).map(store))).await;
    assert!(results.iter().all(|result| crate::harness::outcome(result).is_empty()));
    assert_eq!(client.sql("SELECT 1").await, "1");
}

#[tokio::test(start_paused = true)]
async fn the_length_of_a_statement_is_bounded_but_not_that_of_a_script() {
    let mut client =
        database_with(Limits { statement_bytes: 200, ..Limits::default() }).await.client();
    assert_eq!(client.sql(&format!("SELECT '{}'", "a".repeat(200))).await, "SQLITE_TOOBIG");
    let script = "INSERT INTO t VALUES (1);".repeat(99) + "INSERT INTO t VALUES (1) -- the last";
    assert_eq!(client.send(&[json!({"type": "sequence", "sql": script})]).await[0]["type"], "ok");
    assert_eq!(client.sql("SELECT count(*) FROM t").await, "100");
}

#[tokio::test(start_paused = true)]
async fn a_request_whose_errors_overflow_the_reply_commits_nothing() {
    let client = database_with(Limits { reply_bytes: 2000, ..Limits::default() }).await.client();
    // Its error quotes it, in six bytes of JSON for each of these.
    let sql = format!("SELECT * FROM [{}]", "\u{1}".repeat(1000));
    let mut requests = vec![
        crate::harness::execute("INSERT INTO t VALUES (1)"),
        json!({"type": "store_sql", "sql_id": 1, "sql": sql}),
    ];
    requests.resize(2000, json!({"type": "sequence", "sql_id": 1}));
    let refused = client.db.opened.execute(&client.request(&requests), u128::MAX, &offload).await;
    assert!(
        matches!(refused, Err(ExecuteError::BadRequest(bad)) if bad.code == "RESPONSE_TOO_LARGE")
    );
    assert_eq!(client.db.client().sql("SELECT count(*) FROM t").await, "0");
}

/// Wherever memory runs out inside the extension, the statement fails and the process goes on.
#[tokio::test(start_paused = true)]
async fn a_vector_search_survives_any_shortage_of_memory() {
    let mut failures = 0;
    for pieces in 1..24 {
        let limits =
            Limits { memory_bytes: pieces << 19, allows_vectors: true, ..Limits::default() };
        let (mut client, mut key) = (TestDatabase::with_limits(limits).client(), 100..);
        let vector = "vec_f32(randomblob(2048))";
        for sql in [
            "CREATE VIRTUAL TABLE v USING vec0(a float[512], kind text, +note text)".to_owned(),
            format!(
                "{ENDLESS} INSERT INTO v(a, kind, note) SELECT {vector}, hex(i), i FROM n LIMIT 1100"
            ),
            format!("SELECT rowid, note FROM v WHERE a MATCH {vector} AND kind != '' AND k = 900"),
        ] {
            match client.attempt(&[&sql], key.next().unwrap()).await {
                Ok(executed) => drop(client.accept(executed)),
                Err(ExecuteError::BadRequest(bad)) if bad.code == "OUT_OF_MEMORY" => failures += 1,
                Err(error) => panic!("{error}"),
            }
        }
    }
    assert!((1..40).contains(&failures), "{failures}");
}

#[tokio::test(start_paused = true)]
async fn the_oldest_readers_are_ended_when_snapshots_keep_too_much() {
    let limits = Limits { snapshot_bytes_per_database: 2 << 20, ..Limits::default() };
    let (db, mut readers) = (database_with(limits).await, Vec::new());
    db.client().all_ok(&["CREATE TABLE big AS SELECT 0 AS x"]).await;
    for _ in 0..5 {
        db.client().all_ok(&["UPDATE big SET x = randomblob(900000)"]).await;
        readers.push(db.client());
        readers.last_mut().unwrap().all_ok(&["BEGIN", "SELECT count(*) FROM big"]).await;
    }
    db.opened.expire_streams();
    let mut outcomes = Vec::new();
    for reader in &mut readers {
        outcomes.push(reader.sql("SELECT count(*) FROM big").await);
    }
    assert_eq!(outcomes, ["TRANSACTION_LOST", "TRANSACTION_LOST", "1", "1", "1"]);
}

#[tokio::test(start_paused = true)]
async fn a_guests_snapshots_end_no_other_tenants_transaction() {
    let limits = Limits { snapshot_bytes_per_database: 2 << 20, ..Limits::default() };
    let (db, mut guests) = (database_with(limits).await, Vec::new());
    db.client().all_ok(&["CREATE TABLE big AS SELECT 0 AS x"]).await;
    db.serve("owner");
    let mut owner = db.client();
    owner.all_ok(&["BEGIN", "SELECT count(*) FROM t"]).await;
    db.serve("guest");
    for _ in 0..5 {
        db.client().all_ok(&["UPDATE big SET x = randomblob(900000)"]).await;
        guests.push(db.client());
        guests.last_mut().unwrap().all_ok(&["BEGIN", "SELECT count(*) FROM big"]).await;
    }
    db.opened.expire_streams();
    db.serve("owner");
    assert!(owner.sql("SELECT count(*) FROM t").await == "0", "ended for the guest's snapshots");
}

#[tokio::test(start_paused = true)]
async fn a_guests_stuck_statements_keep_no_other_tenant_from_a_thread() {
    const OFFLOADED: &str = "SELECT length(randomblob(100000) || '')";
    let db = database_with(Limits { threads_per_database: 1, ..Limits::default() }).await;
    let slices = std::sync::Mutex::new(Vec::new());
    let never_ends = |slice: Box<dyn FnOnce() + Send>| slices.lock().unwrap().push(slice);
    db.serve("guest");
    let request = db.client().request(&[execute(OFFLOADED)]);
    let mut stuck = pin!(db.opened.execute(&request, db.new_key(), &never_ends));
    while slices.lock().unwrap().is_empty() {
        assert!(poll!(&mut stuck).is_pending());
    }
    db.serve("owner");
    let answer = tokio::time::timeout(Duration::from_secs(20), db.client().sql(OFFLOADED)).await;
    assert!(answer.is_ok(), "held up by the guest's threads");
}

#[tokio::test(start_paused = true)]
async fn a_long_pipeline_with_no_statement_shares_its_thread() {
    let client = TestDatabase::with_table().await.client();
    let store = |id| json!({"type": "store_sql", "sql_id": id, "sql": ""});
    let request = client.request(&Vec::from_iter((0..2000).map(store)));
    assert!(
        futures::FutureExt::now_or_never(client.db.opened.execute(&request, 99, &offload))
            .is_none()
    );
}

#[tokio::test(start_paused = true)]
async fn a_transaction_cannot_build_a_schema_that_is_too_large_to_open() {
    let db = database_with(Limits { memory_bytes: 8 << 20, ..Limits::default() }).await;
    let any = Vec::from_iter((0..900).map(|n| format!("x = {n}"))).join(" OR ");
    for opening in ["BEGIN", "SELECT 1"] {
        let (mut client, mut refusal) = (db.client(), None);
        client.all_ok(&[opening]).await;
        for index in 0..100 {
            let create = format!("CREATE INDEX i{index} ON t(x) WHERE {any}");
            match client.attempt(&[&create], db.new_key()).await {
                Ok(executed) => drop(client.accept(executed)),
                Err(error) => {
                    refusal = Some(error);
                    break;
                }
            }
        }
        assert!(
            matches!(refusal, Some(ExecuteError::BadRequest(bad)) if bad.code == "SCHEMA_TOO_LARGE")
        );
    }
    db.fail_over().client().all_ok(&["DROP TABLE t"]).await;
}

/// No import would take it, and no request could parse it and have room to drop some of it.
#[tokio::test(start_paused = true)]
async fn a_schema_that_is_too_large_is_not_hidden_by_what_follows_its_commit() {
    let any = Vec::from_iter((0..900).map(|n| format!("x = {n}"))).join(" OR ");
    let mut counts = Vec::new();
    for after in ["", "BEGIN; CREATE TABLE u(x); ROLLBACK", "BEGIN; DROP TABLE t"] {
        let db = database_with(Limits { memory_bytes: 8 << 20, ..Limits::default() }).await;
        let mut count = 0;
        loop {
            let (mut client, create) =
                (db.client(), format!("CREATE INDEX i{count} ON t(x) WHERE {any}"));
            let sql = Vec::from_iter([&*create].into_iter().chain(after.split_terminator(';')));
            let Ok(executed) = client.attempt(&sql, db.new_key()).await else { break };
            if client.accept(executed)[0]["type"] != "ok" {
                break;
            }
            client.send(&[json!({"type": "close"})]).await;
            count += 1;
        }
        counts.push(count);
    }
    assert_eq!(counts, [counts[0]; 3]);
}

#[tokio::test(start_paused = true)]
async fn what_else_a_request_holds_does_not_lower_the_limit_on_its_schema() {
    let db = database_with(Limits { memory_bytes: 8 << 20, ..Limits::default() }).await;
    let any = Vec::from_iter((0..900).map(|n| format!("x = {n}"))).join(" OR ");
    for index in 0.. {
        let (mut client, create) =
            (db.client(), format!("CREATE INDEX i{index} ON t(x) WHERE {any}"));
        match client.attempt(&[&create, "SELECT zeroblob(1000000)"], db.new_key()).await {
            Ok(executed) => assert_eq!(client.accept(executed)[0]["type"], "ok"),
            Err(error) => return assert!(error.to_string().contains("bytes of memory"), "{error}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn time_in_which_a_statement_was_preempted_is_not_its_own() {
    /// Each slice has a processor for one of its ten milliseconds.
    struct Starved;
    impl Offload for Starved {
        fn offload(&self, slice: Box<dyn FnOnce() + Send>) {
            slice();
        }

        fn take_preempted(&self) -> Duration {
            Duration::from_millis(9)
        }
    }
    let db = TestDatabase::with_limits(Limits {
        statement_time: Duration::from_millis(100),
        queued_statement_time: Duration::from_millis(150),
        thread_wait: Duration::from_millis(80),
        ..Limits::default()
    });
    let endless = format!("{ENDLESS} SELECT count(*) FROM n");
    let request = db.client().request(&[execute(&endless)]);
    let starved = db.opened.execute(&request, db.new_key(), &Starved).await;
    assert_eq!(starved.map(|it| it.reply), Err(ExecuteError::CrowdedOut));
    assert_eq!(db.client().sql(&endless).await, "SQLITE_INTERRUPT");
}
