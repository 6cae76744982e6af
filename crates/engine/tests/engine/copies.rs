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
const STATES: [&str; 3] = [
    "",
    "INSERT INTO t VALUES (2)",
    "CREATE TABLE maybe(x); CREATE INDEX i ON t(x); \
     CREATE TRIGGER g AFTER DELETE ON t BEGIN SELECT 1; END",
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

/// SQLite calls each of these a read, and none finds anything to do at first.
#[tokio::test(start_paused = true)]
async fn a_request_that_optimizes_binds_its_key() {
    for sql in [
        "PRAGMA optimize",
        "PRAGMA main.OPTIMIZE(2)",
        "SELECT * FROM t CROSS JOIN pragma_optimize",
        "SELECT optimize(f) FROM f",
        "SELECT * FROM tidy",
    ] {
        let db = TestDatabase::new();
        let view = "CREATE VIEW tidy AS SELECT optimize(f) FROM f";
        db.client().all_ok(&["CREATE TABLE t(x UNIQUE)", view]).await;
        // With a second table to look at, the pragma is a write to SQLite too.
        let searches = sql.starts_with("SELECT") && !sql.contains("pragma");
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

/// A known issue: nothing tells that query from one that only reads, and a read must cost no write.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a late copy commits")]
async fn no_copy_of_a_failed_query_that_optimizes_commits() {
    let db = TestDatabase::with_table().await;
    let (txid, query) = (db.opened.txid(), "SELECT * FROM tidy");
    assert_eq!(db.client().sql(query).await, "SQLITE_ERROR");
    let is_bound = db.opened.txid() > txid;
    db.client()
        .all_ok(&[
            "CREATE VIRTUAL TABLE f USING fts4",
            "CREATE VIEW tidy AS SELECT optimize(f) FROM f",
            "INSERT INTO f VALUES ('a')",
            "INSERT INTO f VALUES ('b')",
        ])
        .await;
    let pages = db.recover();
    db.client().all_ok(&[query]).await;
    assert!(is_bound || db.recover() == pages, "a late copy commits");
}
