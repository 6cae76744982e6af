//! Random requests, each run on several states of a database, as its late copies would be.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::harness::{TestDatabase, execute};

const SEEDS: u64 = 4000;
const CONTROLS_AND_QUERIES: &[&str] = &[
    "BEGIN",
    "BEGIN IMMEDIATE",
    "BEGIN TRANSACTION READONLY",
    "COMMIT",
    "ROLLBACK",
    "SAVEPOINT a",
    "SAVEPOINT b",
    "RELEASE a",
    "RELEASE b",
    "ROLLBACK TO a",
    "SELECT * FROM t",
    "SELECT * FROM maybe",
];
const OTHERS: &[&str] = &[
    "INSERT INTO t VALUES (2)",
    "INSERT OR ROLLBACK INTO t VALUES (2)",
    "INSERT INTO child VALUES (2)",
    "INSERT INTO maybe VALUES (1)",
    "DELETE FROM t WHERE x = 2",
    "CREATE TABLE IF NOT EXISTS maybe(x)",
    "CREATE TEMP TABLE IF NOT EXISTS maybe(x)",
    "CREATE INDEX IF NOT EXISTS i ON t(x)",
    "CREATE TRIGGER IF NOT EXISTS g AFTER DELETE ON t BEGIN SELECT 1; END",
    "DROP TABLE IF EXISTS maybe",
    "DROP INDEX IF EXISTS i",
    "DROP TRIGGER IF EXISTS g",
    "ALTER TABLE maybe ADD y",
    "PRAGMA user_version = 7",
    "PRAGMA query_only = 1",
    "REINDEX",
    "nonsense",
];
const STATES: [&str; 4] = [
    "",
    "INSERT INTO t VALUES (2)",
    "CREATE TABLE maybe(x); CREATE INDEX i ON t(x); \
     CREATE TRIGGER g AFTER DELETE ON t BEGIN SELECT 1; END",
    "CREATE TRIGGER r BEFORE INSERT ON child BEGIN SELECT RAISE(ROLLBACK, ''); END",
];

fn statement(rng: &mut StdRng) -> &'static str {
    let choices = if rng.random_bool(0.6) { CONTROLS_AND_QUERIES } else { OTHERS };
    choices.choose(rng).unwrap()
}

fn step(rng: &mut StdRng, index: usize) -> Value {
    let condition = match rng.random_range(0..7) {
        0 | 1 if index > 0 => json!({"type": "ok", "step": rng.random_range(0..index)}),
        2 if index > 0 => json!({"type": "error", "step": rng.random_range(0..index)}),
        3 => json!({"type": "is_autocommit"}),
        _ => Value::Null,
    };
    json!({"stmt": {"sql": statement(rng)}, "condition": condition})
}

fn request(rng: &mut StdRng) -> Value {
    let indexes = 0..rng.random_range(1..6);
    match rng.random_range(0..5) {
        0 => execute(statement(rng)),
        1 => {
            let script = Vec::from_iter(indexes.map(|_| statement(rng))).join("; ");
            json!({"type": "sequence", "sql": script})
        }
        _ => {
            let steps = Vec::from_iter(indexes.map(|index| step(rng, index)));
            json!({"type": "batch", "batch": {"steps": steps}})
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_copy_of_a_request_that_binds_no_key_commits() {
    let mut states = Vec::new();
    for state in STATES {
        let db = TestDatabase::with_table().await;
        let child = "CREATE TABLE child(x REFERENCES t(x) DEFERRABLE INITIALLY DEFERRED)";
        db.client().send(&[json!({"type": "sequence", "sql": format!("{child}; {state}")})]).await;
        states.push(db);
    }
    for seed in 0..SEEDS {
        let rng = &mut StdRng::seed_from_u64(seed);
        let requests = Vec::from_iter((0..rng.random_range(1..3)).map(|_| request(rng)));
        let is_a_step = rng.random_bool(0.5);
        let (mut may_be_unbound, mut a_copy_commits) = (false, false);
        for state in &states {
            for is_late in [false, true] {
                let mut client = TestDatabase::new().replace_with(state).client();
                if is_a_step {
                    client.all_ok(&["SAVEPOINT a", "INSERT INTO t VALUES (9)"]).await;
                }
                // A step runs again only once its transaction is lost.
                if is_late {
                    client.db = client.db.fail_over();
                }
                let (txid, pages) = (client.db.opened.txid(), client.db.recover());
                client.send(&requests).await;
                may_be_unbound |= client.db.opened.txid() == txid;
                a_copy_commits |= is_late && client.db.recover() != pages;
            }
        }
        assert!(!(may_be_unbound && a_copy_commits), "seed {seed}: {}", json!(requests));
    }
}

#[tokio::test(start_paused = true)]
async fn nor_does_one_that_a_newer_trigger_rolls_back_halfway() {
    let db = TestDatabase::with_table().await;
    let request = ["BEGIN", "INSERT INTO t VALUES (2)", "INSERT INTO u VALUES (2)"];
    db.client().all_ok(&["CREATE TABLE u(x)"]).await;
    let (mut client, txid) = (db.client(), db.opened.txid());
    client.all_ok(&request).await;
    let is_bound = db.opened.txid() > txid;
    client.all_ok(&["COMMIT"]).await;
    let trigger = "CREATE TRIGGER g BEFORE INSERT ON t BEGIN SELECT RAISE(ROLLBACK, 'no'); END";
    db.client().all_ok(&[trigger]).await;
    db.client().all(&request).await;
    let rows = db.client().sql("SELECT count(*) FROM u").await;
    assert!(is_bound || rows == "1", "the late copy commits");
}

#[tokio::test(start_paused = true)]
async fn a_second_write_binds_its_key_unless_a_rollback_of_the_first_would_skip_it() {
    let db = TestDatabase::with_table().await;
    let ok = |step| json!({"type": "ok", "step": step});
    let not = |cond| json!({"type": "not", "cond": cond});
    let is_open = not(json!({"type": "is_autocommit"}));
    for (condition, binds) in [
        (is_open.clone(), false),
        (json!({"type": "and", "conds": [ok(0), is_open]}), false),
        (json!({"type": "and", "conds": [ok(0)]}), true),
        (json!({"type": "or", "conds": [ok(0), ok(1)]}), true),
        (not(json!({"type": "error", "step": 0})), true),
    ] {
        let write = json!({"sql": "DELETE FROM t"});
        let steps = json!([{"stmt": {"sql": "BEGIN"}}, {"stmt": write}, {"stmt": write, "condition": condition}]);
        let (mut client, txid) = (db.client(), db.opened.txid());
        client.send(&[json!({"type": "batch", "batch": {"steps": steps}})]).await;
        assert_eq!(db.opened.txid() > txid, binds, "{condition}");
        client.all_ok(&["ROLLBACK"]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn nor_does_one_whose_script_stops_short_of_an_inner_savepoint() {
    let db = TestDatabase::with_table().await;
    let script = json!({"type": "sequence", "sql": "SELECT * FROM u; SAVEPOINT s"});
    let rest = json!({"type": "sequence", "sql": "INSERT INTO t VALUES (2); RELEASE s"});
    let request = [execute("SAVEPOINT s"), script, rest];
    db.client().all_ok(&["CREATE TABLE u(x)"]).await;
    let (mut client, txid) = (db.client(), db.opened.txid());
    client.send(&request).await;
    let is_bound = db.opened.txid() > txid;
    client.all_ok(&["ROLLBACK", "DROP TABLE u"]).await;
    db.client().send(&request).await;
    let rows = db.client().sql("SELECT count(*) FROM t WHERE x = 2").await;
    assert!(is_bound || rows == "0", "the late copy commits");
}

#[tokio::test(start_paused = true)]
async fn a_write_whose_data_has_a_syntax_error_binds_its_key() {
    let db = TestDatabase::new();
    let saved = r#"CREATE TABLE saved AS SELECT '"syntax error": x' AS query"#;
    db.client().all_ok(&["CREATE VIRTUAL TABLE f USING fts5(x)", saved]).await;
    let script = "SELECT * FROM f WHERE f MATCH (SELECT query FROM saved); DELETE FROM f";
    for request in [
        execute("DELETE FROM f WHERE f MATCH (SELECT query FROM saved)"),
        execute(r#"INSERT INTO f SELECT 1 FROM "syntax error""#),
        json!({"type": "sequence", "sql": script}),
    ] {
        let txid = db.opened.txid();
        db.client().send(std::slice::from_ref(&request)).await;
        assert!(db.opened.txid() > txid, "{request}");
    }
}

/// SQLite calls each of these a read, and none finds anything to do at first.
#[tokio::test(start_paused = true)]
async fn a_request_that_optimizes_binds_its_key() {
    for sql in [
        "PRAGMA optimize",
        "PRAGMA main.OPTIMIZE(2)",
        "SELECT * FROM t CROSS JOIN pragma_optimize",
        "SELECT optimize(f) FROM f",
        "SELECT \"OPTIMIZE\" (f) FROM f",
        "SELECT [optimize]/**/(f) FROM f",
        "WITH w AS (SELECT optimize(f) FROM f) SELECT * FROM w",
        "WITH w AS (SELECT 1) SELECT * FROM w WHERE 1 NOT IN main.'pragma_optimize'",
    ] {
        let db = TestDatabase::new();
        db.client().all_ok(&["CREATE TABLE t(x UNIQUE)"]).await;
        // With a second table to look at, the pragma is a write to SQLite too.
        let searches = sql.ends_with("FROM f") || sql.ends_with("FROM w");
        let search = if searches { "VIRTUAL TABLE f USING fts4" } else { "TABLE f(x)" };
        db.client().all_ok(&[&format!("CREATE {search}")]).await;
        for _uncached_and_cached in 0..2 {
            let txid = db.opened.txid();
            db.client().all_ok(&[sql]).await;
            assert!(db.opened.txid() > txid, "{sql} bound no key");
        }
        let rows = ["INSERT INTO f VALUES ('a')", "INSERT INTO f VALUES ('b')"];
        db.client().all_ok(&["INSERT INTO t VALUES (1)", rows[0], rows[1]]).await;
        let (txid, pages) = (db.opened.txid(), db.recover());
        db.reader().sql(sql).await;
        assert_eq!(db.opened.txid(), txid);
        db.client().all_ok(&[sql]).await;
        assert!(db.recover() != pages, "a late copy of {sql} commits nothing");
    }
}

#[tokio::test(start_paused = true)]
async fn no_copy_of_a_failed_query_that_optimizes_commits() {
    for (query, runs) in [
        ("SELECT optimize(f) FROM f", true),
        ("SELECT * FROM f CROSS JOIN pragma_optimize", true),
        ("SELECT optimize/**/(f) FROM f", true),
        ("WITH w AS (SELECT optimize(f) FROM f) SELECT * FROM w", true),
        ("SELECT optimize(f) FROM f, plain", true),
        ("SELECT *, 'optimize(' FROM tidy", false),
        ("SELECT * FROM tidy", false),
        ("SELECT * FROM analysed", false),
        ("SELECT * FROM over_tidy", false),
    ] {
        let db = TestDatabase::with_table().await;
        let txid = db.opened.txid();
        assert_eq!(db.client().sql(query).await, "SQLITE_ERROR");
        assert_eq!(db.opened.txid() > txid, runs, "whether {query} binds its key");
        db.client()
            .all_ok(&[
                "CREATE VIRTUAL TABLE f USING fts4",
                "CREATE VIEW tidy AS SELECT docid AS rowid, optimize(f) AS a FROM f",
                "CREATE VIEW plain AS SELECT 1",
                "CREATE VIEW analysed AS SELECT * FROM pragma_optimize",
                "CREATE VIRTUAL TABLE over_tidy USING fts4(a, content=tidy)",
                "INSERT INTO f VALUES ('a')",
                "INSERT INTO f VALUES ('b')",
            ])
            .await;
        let pages = db.recover();
        let told = db.client().sql(query).await;
        assert_eq!(!told.starts_with("SQLITE_"), runs, "{query}: {told}");
        assert!(runs || db.recover() == pages, "a late copy of {query} commits");
    }
}

#[tokio::test(start_paused = true)]
async fn no_copy_of_a_read_optimizes_through_a_view_that_has_changed_since() {
    for view in ["SELECT optimize(f) FROM f", "SELECT * FROM pragma_optimize"] {
        let (db, query) = (TestDatabase::new(), "SELECT *, 'optimize(' FROM v");
        let tables = ["CREATE VIRTUAL TABLE f USING fts4", "INSERT INTO f VALUES ('a')"];
        db.client().all_ok(&[tables[0], tables[1], "CREATE VIEW v AS SELECT 1"]).await;
        let txid = db.opened.txid();
        db.client().all_ok(&[query]).await;
        assert_eq!(db.opened.txid(), txid);
        db.client().all_ok(&[tables[1], "DROP VIEW v", &format!("CREATE VIEW v AS {view}")]).await;
        assert_eq!(db.client().sql(query).await, "SQLITE_AUTH", "{view}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_step_of_a_transaction_optimizes_through_a_view_and_no_copy_of_it_does() {
    let mut client = TestDatabase::new().client();
    let (row, step) = ("INSERT INTO f VALUES ('a')", ["ROLLBACK", "SELECT * FROM v LIMIT 1"]);
    let view = "CREATE VIEW v AS SELECT optimize(f) FROM f";
    client.all_ok(&["CREATE VIRTUAL TABLE f USING fts4", view, row, row, "BEGIN"]).await;
    let mut copy = client.clone();
    assert_eq!(client.all(&step).await, ["", "Index optimized"]);
    assert_eq!(client.sql("SELECT count(*) FROM f_segdir").await, "1");
    copy.db = client.db.fail_over();
    assert_eq!(copy.all(&step).await, ["", "SQLITE_AUTH"]);
}

/// Stock SQLite runs it.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it is refused")]
async fn a_query_can_optimize_through_a_view() {
    let mut client = TestDatabase::with_table().await.client();
    client.all_ok(&["CREATE VIRTUAL TABLE f USING fts4", "INSERT INTO f VALUES ('a')"]).await;
    client.all_ok(&["CREATE VIEW v AS SELECT optimize(f) FROM f"]).await;
    assert_ne!(client.sql("SELECT * FROM v").await, "SQLITE_AUTH", "it is refused");
}

#[tokio::test(start_paused = true)]
async fn a_write_that_optimizes_a_search_table_fails_for_good() {
    let mut client = TestDatabase::with_table().await.client();
    client.all_ok(&["CREATE VIRTUAL TABLE f USING fts4", "INSERT INTO f VALUES ('a')"]).await;
    assert_eq!(client.sql("CREATE TABLE u AS SELECT optimize(f) FROM f").await, "SQLITE_LOCKED");
}

#[tokio::test(start_paused = true)]
async fn a_write_may_optimize_through_a_trigger_that_is_newer_than_its_compilation() {
    let db = TestDatabase::new();
    let (mut writer, insert) = (db.client(), "INSERT INTO t VALUES (1)");
    let tables = ["CREATE TABLE t(x)", "CREATE VIRTUAL TABLE f USING fts4"];
    db.client().all_ok(&tables).await;
    writer.all_ok(&["CREATE TEMP TABLE kept(x)", insert, insert]).await;
    let trigger = "CREATE TRIGGER g AFTER INSERT ON t BEGIN SELECT optimize(f) FROM f; END";
    db.client().all_ok(&[trigger]).await;
    writer.all_ok(&[insert, insert]).await;
}
