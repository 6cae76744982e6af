//! Snapshots, the writer's turn, and what is published when.

use std::pin::pin;
use std::time::Duration;

use futures::future::join_all;
use futures::poll;
use roost_engine::{Closed, ExecuteError, Limits};
use roost_format::TxId;
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::harness::{Access, FETCH_TIME, TestDatabase, execute};

#[tokio::test(start_paused = true)]
async fn all_that_a_request_commits_is_one_transaction_and_private_until_published() {
    let db = TestDatabase::with_table().await;
    let mut writer = db.client();
    let sql = ["INSERT INTO t VALUES (2)", "INSERT INTO t VALUES (3)", "SELECT sum(x) FROM t"];
    let executed = writer.attempt(&sql, 100).await.unwrap();
    assert_eq!(db.client().sql("SELECT sum(x) FROM t").await, "1");

    assert_eq!(crate::harness::outcome(&writer.accept(executed)[2]), "6");
    assert_eq!(db.opened.txid(), TxId(2));
    assert_eq!(db.client().sql("SELECT sum(x) FROM t").await, "6");
}

#[tokio::test(start_paused = true)]
async fn a_dropped_write_leaves_nothing_even_in_a_cache() {
    let db = TestDatabase::with_table().await;
    let mut bystander = db.client();
    bystander.all_ok(&["BEGIN"]).await;
    drop(db.client().attempt(&["UPDATE t SET x = 2"], 100).await.unwrap());
    // This gives the file the change counter that the dropped write had given it.
    bystander.all_ok(&["UPDATE t SET x = x + 10", "COMMIT"]).await;

    let mut readers = [db.client(), db.client()];
    for reader in &mut readers {
        assert_eq!(reader.all(&["BEGIN", "SELECT x FROM t"]).await, ["", "11"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_reader_keeps_its_snapshot_and_cannot_write_from_it() {
    let db = TestDatabase::with_table().await;
    let (mut reader, mut writer) = (db.client(), db.client());
    reader.all_ok(&["BEGIN", "SELECT x FROM t"]).await;
    writer.all_ok(&["BEGIN", "UPDATE t SET x = 2"]).await;
    assert_eq!(db.client().sql("SELECT x FROM t").await, "1");
    writer.all_ok(&["COMMIT", "VACUUM"]).await;
    db.checkpoint();

    assert_eq!(reader.sql("SELECT x FROM t").await, "1");
    assert_eq!(reader.sql("UPDATE t SET x = 3").await, "SQLITE_BUSY_SNAPSHOT");
    writer.all_ok(&["UPDATE t SET x = 4"]).await;
    assert_eq!(reader.all(&["ROLLBACK", "SELECT x FROM t"]).await, ["", "4"]);
}

#[tokio::test(start_paused = true)]
async fn a_write_that_changed_nothing_makes_no_snapshot_stale() {
    let db = TestDatabase::with_table().await;
    let mut client = db.client();
    client.all_ok(&["BEGIN", "SELECT x FROM t"]).await;
    assert_eq!(db.client().sql("INSERT INTO t VALUES (1)").await, "SQLITE_CONSTRAINT");
    client.all_ok(&["UPDATE t SET x = 2", "COMMIT"]).await;
}

#[tokio::test(start_paused = true)]
async fn writers_take_their_turns_in_order() {
    let db = TestDatabase::with_table().await;
    let mut holder = db.client();
    holder.all_ok(&["BEGIN IMMEDIATE"]).await;
    let waiters = join_all((2..=5).map(|digit| {
        let mut client = db.client();
        async move { client.all_ok(&[&format!("UPDATE t SET x = x * 10 + {digit}")]).await }
    }));
    tokio::join!(biased; waiters, async {
        sleep(Duration::from_secs(2)).await;
        holder.all_ok(&["UPDATE t SET x = 9", "COMMIT"]).await;
    });
    assert_eq!(holder.sql("SELECT x FROM t").await, "92345");
}

#[tokio::test(start_paused = true)]
async fn a_transaction_within_one_request_is_run_again_if_overtaken() {
    let db = TestDatabase::with_table().await;
    let (mut holder, mut client) = (db.client(), db.client());
    holder.all_ok(&["BEGIN", "UPDATE t SET x = 5"]).await;
    let (outcomes, ()) = tokio::join!(biased;
        client.all(&["BEGIN", "SELECT x FROM t", "UPDATE t SET x = x + 1 RETURNING x", "COMMIT"]),
        holder.all_ok(&["COMMIT"]),
    );
    assert_eq!(outcomes, ["", "5", "6", ""]);
}

#[tokio::test(start_paused = true)]
async fn a_request_that_ends_in_a_new_transaction_publishes_and_keeps_the_turn() {
    let db = TestDatabase::with_table().await;
    let (mut client, mut other) = (db.client(), db.client());
    client.all_ok(&["INSERT INTO t VALUES (2)", "BEGIN", "INSERT INTO t VALUES (4)"]).await;
    assert_eq!(other.sql("SELECT sum(x) FROM t").await, "3");

    let mut waiting = pin!(other.sql("INSERT INTO t SELECT sum(x) FROM t RETURNING x"));
    assert!(poll!(&mut waiting).is_pending());
    client.all_ok(&["INSERT INTO t VALUES (8)", "COMMIT"]).await;
    assert_eq!(waiting.await, "15");
}

#[tokio::test(start_paused = true)]
async fn an_interactive_transaction_has_one_write_and_each_reply_says_what_it_saw() {
    let db = TestDatabase::with_table().await;
    let mut client = db.client();
    for (sql, saw, writes) in [
        ("BEGIN IMMEDIATE", None, false),
        ("INSERT INTO t VALUES (2)", Some(1), false),
        ("INSERT INTO t VALUES (2)", Some(1), false),
        ("COMMIT", None, true),
        ("SELECT nothing_here FROM t", Some(2), false),
        ("INSERT INTO t VALUES (2)", Some(2), true),
        ("DELETE FROM t WHERE x = 99", Some(3), true),
        ("INSERT INTO missing VALUES (1)", Some(4), true),
        ("INSERT INTO", Some(4), false),
        ("SELECT * FROM t", Some(5), false),
    ] {
        let executed = client.attempt(&[sql], db.new_key()).await.unwrap();
        assert_eq!((executed.saw, executed.write.is_some()), (saw.map(TxId), writes), "{sql}");
        client.accept(executed);
    }
    let empty = Vec::from_iter(db.log.lock().unwrap().iter().map(|(_, it)| it.is_empty()));
    assert_eq!(empty, [false, false, true, true, true]);
}

#[tokio::test(start_paused = true)]
async fn a_waiting_writer_evicts_an_idle_holder() {
    let db = TestDatabase::with_table().await;
    let mut holder = db.client();
    holder.all_ok(&["BEGIN", "INSERT INTO t VALUES (2)"]).await;
    let began = Instant::now();
    db.client().all_ok(&["INSERT INTO t VALUES (4)"]).await;
    assert_eq!(began.elapsed(), Limits::default().blocking_transaction_idle);

    assert_eq!(holder.all(&["COMMIT", "SELECT sum(x) FROM t"]).await, ["TRANSACTION_LOST", "5"]);
}

#[tokio::test(start_paused = true)]
async fn the_wait_for_the_turn_is_bounded() {
    let db = TestDatabase::with_table().await;
    let mut interactive = db.client();
    interactive.all_ok(&["BEGIN"]).await;
    let unpublished = db.client().attempt(&["DELETE FROM t"], 100).await.unwrap();

    let refused = db.client().attempt(&["INSERT INTO t VALUES (2)"], 101).await;
    assert_eq!(refused.unwrap_err(), ExecuteError::Busy);
    assert_eq!(interactive.sql("INSERT INTO t VALUES (2)").await, "SQLITE_BUSY");
    drop(unpublished);
    interactive.all_ok(&["INSERT INTO t VALUES (2)", "COMMIT"]).await;
}

#[tokio::test(start_paused = true)]
async fn closing_a_stream_rolls_back_and_passes_the_turn_on() {
    let db = TestDatabase::with_table().await;
    let mut client = db.client();
    client.all_ok(&["BEGIN", "DELETE FROM t"]).await;
    assert!(db.opened.has_open_transactions());
    let results = client.send(&[json!({"type": "close"}), execute("SELECT 1")]).await;
    assert_eq!(results[1]["error"]["code"], "STREAM_CLOSED");
    assert!(client.baton.is_null() && !db.opened.has_open_transactions());

    let began = Instant::now();
    assert_eq!(client.sql("UPDATE t SET x = x + 1 RETURNING x").await, "2");
    assert_eq!(began.elapsed(), Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn a_query_plan_has_seen_the_statistics_that_it_rests_on() {
    let db = TestDatabase::with_table().await;
    let mut client = db.client();
    for sql in ["ANALYZE", "INSERT INTO t VALUES (2)", "ANALYZE"] {
        client.all_ok(&[sql]).await;
    }
    let plan = client.attempt(&["EXPLAIN QUERY PLAN SELECT * FROM t"], db.new_key()).await;
    assert_eq!(plan.unwrap().saw, Some(db.opened.txid()));
}

#[tokio::test(start_paused = true)]
async fn a_closed_database_executes_and_publishes_nothing_but_can_be_cut() {
    let db = TestDatabase::with_table().await;
    let client = db.client();
    let unpublished = client.attempt(&["DELETE FROM t"], 100).await.unwrap();
    let mut waiting = pin!(client.attempt(&["DELETE FROM t"], 101));
    assert!(poll!(&mut waiting).is_pending());
    db.opened.close();

    assert_eq!(waiting.await.unwrap_err(), ExecuteError::Closed);
    assert_eq!(unpublished.write.unwrap().publish(|_, _| unreachable!()), Err(Closed));
    assert_eq!(client.attempt(&["SELECT 1"], 102).await.unwrap_err(), ExecuteError::Closed);
    assert_eq!(db.opened.cut().txid, TxId(1));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn transfers_on_many_threads_keep_their_sum() {
    let db = TestDatabase::new();
    let rows = "WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 49) \
        INSERT INTO account SELECT i, 0, zeroblob(900) FROM n";
    db.client().all_ok(&["CREATE TABLE account(id INTEGER PRIMARY KEY, n, pad)", rows]).await;
    db.checkpoint();
    // Fibers then move between threads in the middle of statements.
    db.base().set(Access::Yielding);

    let workers = (0..12).map(|worker| {
        let mut client = db.client();
        tokio::spawn(async move {
            for round in 0..200 {
                let take = format!("UPDATE account SET n = n - 1 WHERE id = {}", round % 49 + 1);
                let give = "UPDATE account SET n = n + 1 WHERE id = 0";
                let sum = "SELECT sum(n) FROM account";
                if worker % 3 == 0 {
                    client.all_ok(&["BEGIN IMMEDIATE", &take]).await;
                    client.all_ok(&[give, "COMMIT"]).await;
                } else {
                    let outcomes = client.all(&["BEGIN", sum, &take, give, "COMMIT"]).await;
                    assert_eq!(outcomes, ["", "0", "", "", ""]);
                }
                assert_eq!(client.sql(sum).await, "0");
                if worker == 0 && round % 10 == 0 {
                    client.db.checkpoint();
                }
            }
        })
    });
    for worker in join_all(workers).await {
        worker.unwrap();
    }
    let mut successor = db.fail_over().client();
    assert_eq!(successor.sql("SELECT n FROM account WHERE id = 0").await, "2400");
    assert_eq!(successor.sql("PRAGMA integrity_check").await, "ok");
}

#[tokio::test(start_paused = true)]
async fn a_writer_that_waits_for_a_page_holds_up_no_reader() {
    let db = TestDatabase::with_table().await;
    db.client().all_ok(&["CREATE TABLE cold(x)"]).await;
    let db = db.fail_over();
    let (mut reader, mut writer) = (db.client(), db.client());
    reader.all_ok(&["UPDATE t SET x = 2"]).await;
    db.base().set(Access::Slow);

    let began = Instant::now();
    let mut cold = pin!(writer.all_ok(&["INSERT INTO cold VALUES (1)"]));
    assert!(poll!(&mut cold).is_pending());
    assert_eq!(reader.sql("SELECT x FROM t").await, "2");
    assert_eq!(began.elapsed(), Duration::ZERO);
    cold.await;
    assert_eq!(began.elapsed(), FETCH_TIME);
}

#[tokio::test(start_paused = true)]
async fn a_writer_that_keeps_another_waiting_for_too_many_cold_pages_fails_for_good() {
    let db = TestDatabase::with_table().await;
    db.client().all_ok(&["CREATE TABLE cold AS SELECT zeroblob(1200000) AS x"]).await;
    let (db, scan) = (db.fail_over(), ["UPDATE cold SET x = length(hex(x))"]);
    db.base().set(Access::Slow);

    let (slow, mut other) = (db.client(), db.client());
    let write_behind = async {
        sleep(Duration::from_secs(1)).await;
        other.all_ok(&["INSERT INTO t VALUES (2)"]).await;
    };
    let (ended, ()) = futures::join!(slow.attempt(&scan, 100), write_behind);
    assert!(
        matches!(ended, Err(ExecuteError::BadRequest(bad)) if bad.code == "TOO_MANY_COLD_PAGES")
    );
    // With nobody behind it, it may take as long as its caller allows.
    db.client().all_ok(&scan).await;
}

#[tokio::test(start_paused = true)]
async fn a_database_keeps_up_with_hundreds_of_writers_a_second_that_each_need_a_cold_page() {
    let db = TestDatabase::with_table().await;
    let fill = "CREATE TABLE cold AS WITH RECURSIVE c(i) AS (VALUES (1) UNION ALL \
                SELECT i + 1 FROM c LIMIT 1000) SELECT 0 AS n, zeroblob(3000) AS x FROM c";
    db.client().all_ok(&[fill]).await;
    let db = db.fail_over();
    db.base().set(Access::SlowOnce);
    let write = async |row: u64| {
        sleep(Duration::from_millis(3 * row)).await;
        let began = Instant::now();
        db.client().all_ok(&[&format!("UPDATE cold SET n = 1 WHERE rowid = {row}")]).await;
        began.elapsed()
    };
    let longest = join_all((1..=1000).map(write)).await.into_iter().max().unwrap();
    assert!(longest < Duration::from_secs(1), "a writer waited {longest:?}");
}

/// See journal/bugs/cold_pages_hold_the_turn.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the small write waited")]
async fn a_writer_that_waits_for_cold_pages_keeps_no_other_waiting() {
    let db = TestDatabase::with_table().await;
    db.client().all_ok(&["CREATE TABLE cold AS SELECT zeroblob(1200000) AS x"]).await;
    let db = db.fail_over();
    db.base().set(Access::Slow);
    let (slow, mut other) = (db.client(), db.client());
    let write_behind = async {
        sleep(Duration::from_secs(1)).await;
        let write = other.all_ok(&["INSERT INTO t VALUES (2)"]);
        tokio::time::timeout(Duration::from_secs(10), write).await.expect("the small write waited");
    };
    _ = futures::join!(slow.attempt(&["UPDATE cold SET x = length(hex(x))"], 100), write_behind);
}

#[tokio::test(start_paused = true)]
async fn a_read_only_transaction_refuses_writes_until_it_ends() {
    let db = TestDatabase::with_table().await;
    let (mut reader, mut writer) = (db.client(), db.client());
    reader.all_ok(&["BEGIN TRANSACTION READONLY"]).await;
    writer.all_ok(&["BEGIN IMMEDIATE"]).await;
    for sql in ["INSERT INTO t VALUES (2)", "DROP TABLE t", "PRAGMA user_version = 1"] {
        assert_eq!(reader.all(&["BEGIN", sql]).await, ["SQLITE_ERROR", "SQLITE_READONLY"], "{sql}");
    }
    // It never needs the turn, which the writer has.
    assert_eq!(reader.all(&["SELECT x FROM t", "COMMIT"]).await, ["1", ""]);
    writer.all_ok(&["ROLLBACK"]).await;
    reader.all_ok(&["BEGIN TRANSACTION READONLY", "ROLLBACK", "INSERT INTO t VALUES (2)"]).await;
}

#[tokio::test(start_paused = true)]
async fn the_rust_clients_read_only_transaction_is_one_too() {
    let mut client = TestDatabase::with_table().await.client();
    for begin in ["BEGIN READONLY", " begin\nreadonly ; -- why"] {
        let outcomes = client.all(&[begin, "DELETE FROM t", "COMMIT"]).await;
        assert_eq!(outcomes, ["", "SQLITE_READONLY", ""]);
    }
    let script = json!({"type": "sequence", "sql": "SELECT 1; BEGIN READONLY; DELETE FROM t"});
    assert_eq!(crate::harness::outcome(&client.send(&[script]).await[0]), "SQLITE_READONLY");
    let outcomes = client.all(&["COMMIT", "BEGIN READONLY; COMMIT"]).await;
    assert_eq!(outcomes, ["", "SQL_MANY_STATEMENTS"]);
}

#[tokio::test(start_paused = true)]
async fn a_request_that_failed_is_a_write_if_another_copy_of_it_could_commit() {
    const FAILS: &str = "SELECT * FROM missing";
    let batch = |steps: &[&str]| {
        let step = |(index, sql): (usize, &&str)| {
            let condition = index.checked_sub(1).map(|step| json!({"type": "ok", "step": step}));
            json!({"stmt": {"sql": sql}, "condition": condition})
        };
        let steps = Vec::from_iter(steps.iter().enumerate().map(step));
        json!({"type": "batch", "batch": {"steps": steps}})
    };
    let script = |sql| json!({"type": "sequence", "sql": sql});
    let db = TestDatabase::with_table().await;
    db.client().sql("CREATE VIRTUAL TABLE r USING rtree(id, low, high)").await;
    for (request, could_commit) in [
        (batch(&[FAILS, "INSERT INTO t VALUES (5)"]), true),
        (batch(&[FAILS, "WITH c AS (SELECT 1) UPDATE t SET x = abs(x)"]), true),
        (batch(&[FAILS, "DELETE FROM r"]), true),
        (batch(&[FAILS, "DELETE FROM missing"]), true),
        (batch(&[FAILS, "CREATE TEMP TABLE scratch(x)"]), true),
        (batch(&[FAILS, "PRAGMA user_version = 7"]), true),
        (batch(&["BEGIN", FAILS, "INSERT INTO t VALUES (5)", "COMMIT"]), true),
        (batch(&["BEGIN", "INSERT INTO t VALUES (5)", FAILS, "COMMIT"]), true),
        (batch(&["SAVEPOINT s", "INSERT INTO t VALUES (5)", FAILS, "RELEASE s"]), true),
        (execute("UPDATE t SET x = x + missing"), true),
        (script("SELECT * FROM missing; INSERT INTO t VALUES (5)"), true),
        (batch(&[FAILS, "DROP TABLE IF EXISTS missing"]), true),
        (execute("DROP TRIGGER IF EXISTS missing"), true),
        (script("PRAGMA journal_mode; PRAGMA data_version; PRAGMA cache_size = 9"), false),
        (batch(&[FAILS, "SELECT ?1 FROM t;", "WITH c AS (VALUES (1)) SELECT * FROM c"]), false),
        (batch(&["BEGIN", FAILS, "SAVEPOINT s", FAILS, "RELEASE s", "COMMIT"]), false),
        (batch(&[FAILS, "BEGIN", "", "INSERT INTO", "ROLLBACK"]), false),
        (batch(&["BEGIN", "INSERT INTO t VALUES (5)", FAILS, "ROLLBACK"]), false),
        (script("SELECT * FROM missing;"), false),
    ] {
        let db = db.fail_over();
        for (mut client, writes) in [(db.reader(), false), (db.client(), could_commit)] {
            let before = db.opened.txid();
            client.send(std::slice::from_ref(&request)).await;
            assert_eq!(db.opened.txid() > before, writes, "{request}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_that_a_view_keeps_from_compiling_is_still_a_write() {
    let db = TestDatabase::with_table().await;
    let mut client = db.client();
    client.all_ok(&[&format!("CREATE VIEW v0 AS SELECT '{}' AS y", "y".repeat(50_000))]).await;
    for n in 1..=14 {
        let twice = format!("SELECT y FROM v{0} UNION SELECT y FROM v{0}", n - 1);
        client.all_ok(&[&format!("CREATE VIEW v{n} AS {twice}")]).await;
    }
    for (sql, writes) in
        [("UPDATE t SET x = abs(x) + (SELECT y FROM v14)", true), ("SELECT y FROM v14", false)]
    {
        let before = db.opened.txid();
        assert_eq!(client.sql(sql).await, "SQLITE_NOMEM");
        assert_eq!(db.opened.txid() > before, writes, "{sql}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_that_leaves_its_transaction_open_is_a_write_if_another_copy_could_leave_it() {
    const FAILS: &str = "SELECT * FROM missing";
    const INSERT: &str = "INSERT INTO t VALUES (5)";
    let db = TestDatabase::with_table().await;
    let schema = [
        "CREATE TABLE declared(x UNIQUE ON CONFLICT ROLLBACK)",
        "CREATE TABLE raises(x)",
        "CREATE TRIGGER g AFTER INSERT ON raises WHEN new.x BEGIN SELECT RAISE(ROLLBACK, ''); END",
        "CREATE VIRTUAL TABLE r USING rtree(id, low, high)",
    ];
    db.client().all_ok(&schema).await;
    // A step with a question mark runs only if the one before it succeeded.
    for (steps, could_commit) in [
        (&["BEGIN", FAILS, "?ROLLBACK", "?INSERT INTO t VALUES (5)"][..], true),
        (&["BEGIN", FAILS, "?COMMIT", INSERT], true),
        (&["BEGIN TRANSACTION READONLY", FAILS, "?ROLLBACK", INSERT], true),
        (&["SAVEPOINT s", FAILS, "?RELEASE s", INSERT], true),
        (&["SELECT * FROM t", "?BEGIN", INSERT], true),
        (&["SAVEPOINT s", INSERT, "?SAVEPOINT s", "RELEASE s"], true),
        (&["BEGIN", "INSERT OR ROLLBACK INTO declared VALUES (1)", INSERT], true),
        (&["BEGIN", "INSERT OR ROLLBACK INTO r VALUES (1, 2, 3)", INSERT], true),
        (&["BEGIN", "INSERT INTO declared VALUES (1)", INSERT], true),
        (&["BEGIN", "INSERT INTO raises VALUES (0)", INSERT], true),
        (&["BEGIN", FAILS, "?INSERT INTO raises VALUES (1)", INSERT], true),
        // By then `t` may have a trigger like that of `raises`.
        (&["BEGIN", INSERT, "?INSERT INTO t VALUES (6)", "DELETE FROM t"], true),
        (&["BEGIN", INSERT, "INSERT INTO declared VALUES (1)", "SELECT * FROM t"], true),
        (&["BEGIN", INSERT, "SELECT 1", "?DELETE FROM t"], true),
        (&["BEGIN", INSERT, "?INSERT INTO t VALUES (6)", "?DELETE FROM t"], false),
        (&["BEGIN", INSERT, "?INSERT INTO declared VALUES (1)", "SELECT * FROM t"], false),
        (&["BEGIN", "INSERT INTO missing VALUES (1)", "?SELECT 1"], false),
        (&["BEGIN", FAILS, "?ROLLBACK", "SELECT 1"], false),
    ] {
        let step = |(index, sql): (usize, &&str)| match sql.strip_prefix('?') {
            Some(sql) => {
                json!({"stmt": {"sql": sql}, "condition": {"type": "ok", "step": index - 1}})
            }
            None => json!({"stmt": {"sql": sql}}),
        };
        let batch = json!({"steps": Vec::from_iter(steps.iter().enumerate().map(step))});
        let db = db.fail_over();
        for (mut client, writes) in [(db.reader(), false), (db.client(), could_commit)] {
            let before = db.opened.txid();
            client.send(&[json!({"type": "batch", "batch": batch})]).await;
            assert_eq!(db.opened.txid() > before, writes, "{steps:?}");
            let is_open = client.sql("ROLLBACK").await.is_empty();
            assert!(is_open || !writes, "{steps:?}");
        }
    }
}
