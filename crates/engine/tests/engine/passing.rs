//! Reads that pass over commits which are not durable yet.

use std::sync::Arc;
use std::time::Duration;

use roost_engine::{Executed, Passable};
use roost_format::TxId;
use serde_json::json;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::harness::{Client, TestDatabase, describe, execute, offload, outcome};

const ALL: &str = "SELECT group_concat(x) FROM t";
const LONG: Duration = Duration::from_secs(60);

/// Commits, and lets reads pass until the test's clock shows `until`.
async fn commit_until(db: &Arc<TestDatabase>, sql: &str, until: Duration) -> Passable {
    let mut executed = db.client().attempt(&[sql], db.new_key()).await.unwrap();
    let passable = executed.write.as_mut().unwrap().let_reads_pass(until).unwrap();
    assert_eq!(db.client().accept(executed)[0]["type"], "ok", "{sql}");
    passable
}

async fn commit(db: &Arc<TestDatabase>, sql: &str) -> Passable {
    commit_until(db, sql, LONG).await
}

async fn run(client: &Client, durable: TxId, requests: &[serde_json::Value]) -> Executed {
    let mut request = client.request(requests);
    request.pass_over_commits_after(durable);
    client.db.opened.execute(&request, client.db.new_key(), &offload).await.unwrap()
}

/// The outcomes, and the transaction that the reply would wait for if it wrote nothing.
async fn pass(client: &mut Client, durable: TxId, sql: &[&str]) -> (Vec<String>, TxId) {
    let executed = run(client, durable, &Vec::from_iter(sql.iter().map(|it| execute(it)))).await;
    let saw = executed.saw.unwrap();
    (client.accept(executed).iter().map(outcome).collect(), saw)
}

async fn read(db: &Arc<TestDatabase>, durable: TxId, sql: &str) -> (String, TxId) {
    let (mut outcomes, saw) = pass(&mut db.client(), durable, &[sql]).await;
    (outcomes.remove(0), saw)
}

#[tokio::test(start_paused = true)]
async fn a_read_has_the_durable_version_and_waits_for_no_other() {
    let db = TestDatabase::with_table().await;
    let mut versions = vec![(db.client().sql(ALL).await, db.opened.txid())];
    let mut kept = Vec::new();
    for x in 2..5 {
        kept.push(commit(&db, &format!("INSERT INTO t VALUES ({x})")).await);
        versions.push((db.client().sql(ALL).await, db.opened.txid()));
    }
    db.checkpoint();
    for version in versions {
        let sql = "/* no first word tells */ WITH a AS (SELECT 1) SELECT group_concat(x) FROM t";
        assert_eq!(read(&db, version.1, sql).await, version);
        assert_eq!(run(&db.client(), version.1, &[describe(ALL)]).await.saw, Some(version.1));
    }
}

#[tokio::test(start_paused = true)]
async fn any_version_can_be_read_back_through_growth_shrinking_and_checkpoints() {
    const ROWS: &str = "SELECT count(*) || ':' || total(id * length(x) * unicode(x)) FROM u";
    for seed in 0..20u64 {
        let mut draws = (0u64..).map(|n| xxh3_64_with_seed(&n.to_le_bytes(), seed) as usize);
        let mut draw = |below: usize| draws.next().unwrap() % below;
        let db = TestDatabase::new();
        db.client().all_ok(&["CREATE TABLE u(id INTEGER PRIMARY KEY, x)"]).await;
        db.client().all_ok(&["CREATE INDEX by_x ON u(x)"]).await;
        let (mut versions, mut kept) = (Vec::new(), Vec::new());
        for _ in 0..200 {
            let (id, length, letter) =
                (draw(40), [9, 300, 9_000, 300_000][draw(31) / 10], draw(26));
            let sql = match draw(40) {
                0 => "VACUUM".to_owned(),
                1..8 => format!("DELETE FROM u WHERE id = {id}"),
                _ => format!(
                    "REPLACE INTO u VALUES ({id}, printf('%.{length}c', char(65 + {letter})))"
                ),
            };
            kept.push(commit(&db, &sql).await);
            if sql == "VACUUM" {
                versions.clear();
            }
            versions.push((db.client().sql(ROWS).await, db.opened.txid()));
            if draw(15) == 0 {
                db.checkpoint();
            }
            if draw(8) == 0 {
                let version = &versions[draw(versions.len())];
                assert_eq!(read(&db, version.1, ROWS).await, *version, "seed {seed}");
            }
        }
        for version in versions {
            assert_eq!(read(&db, version.1, ROWS).await, version, "seed {seed}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_passes_no_commit_at_or_before_one_that_it_may_not_pass() {
    for barrier in ["time", "request", "unoffered", "schema", "statistics", "record"] {
        let db = TestDatabase::with_table().await;
        let durable = db.opened.txid();
        let mut kept = vec![commit(&db, "INSERT INTO t VALUES (2)").await];
        let insert = "INSERT INTO t VALUES (3)";
        match barrier {
            "time" => kept.push(commit_until(&db, insert, Duration::from_secs(1)).await),
            "request" => drop(commit(&db, insert).await),
            "unoffered" => db.client().all_ok(&[insert]).await,
            "schema" => kept.push(commit(&db, "CREATE TABLE u(x)").await),
            "statistics" => kept.push(commit(&db, "ANALYZE").await),
            _ => drop(db.opened.publish_nothing(|_, _| ())),
        }
        let expected = (db.client().sql(ALL).await, db.opened.txid());
        kept.push(commit(&db, "INSERT INTO t VALUES (4)").await);
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert_eq!(read(&db, durable, ALL).await, expected, "{barrier}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_that_is_more_than_a_read_has_the_newest_version_throughout() {
    let insert = "INSERT INTO t SELECT max(x) + 1 FROM t";
    let requests: [(&[&str], usize); 5] = [
        (&[ALL, insert], 0),
        (&["BEGIN", ALL, insert, "COMMIT"], 1),
        (&[ALL, "BEGIN IMMEDIATE", "COMMIT"], 0),
        (&[ALL, "PRAGMA recursive_triggers = ON", insert], 0),
        (&[ALL, "INSERT INTO missing VALUES (1)"], 0),
    ];
    for (sql, at) in requests {
        let db = TestDatabase::with_table().await;
        let durable = db.opened.txid();
        let _kept = commit(&db, "INSERT INTO t VALUES (2)").await;
        let newest = db.client().sql(ALL).await;
        let mut requests = Vec::from_iter(sql.iter().map(|it| execute(it)));
        requests.push(json!({"type": "close"}));
        let executed = run(&db.client(), durable, &requests).await;
        assert!(executed.saw > Some(durable), "{sql:?}");
        let results = db.client().accept(executed);
        assert_eq!(outcome(&results[at]), newest, "{sql:?}");
        let expected = if sql.contains(&insert) { "3" } else { "2" };
        assert_eq!(db.client().sql("SELECT count(*) FROM t").await, expected, "{sql:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_transaction_that_stays_open_passes_commits_only_if_it_cannot_write() {
    let db = TestDatabase::with_table().await;
    let (older, durable) = (db.client().sql(ALL).await, db.opened.txid());
    let _kept = commit(&db, "INSERT INTO t VALUES (2)").await;
    let newest = db.opened.txid();

    let mut reader = db.client();
    assert_eq!(pass(&mut reader, durable, &["BEGIN TRANSACTION READONLY", ALL]).await.1, durable);
    assert_eq!(pass(&mut reader, newest, &[ALL]).await, (vec![older], durable));
    for begin in ["BEGIN", "SAVEPOINT s", "BEGIN IMMEDIATE"] {
        let (mut writer, newest) = (db.client(), db.opened.txid());
        assert_eq!(pass(&mut writer, durable, &[begin, ALL]).await.1, newest, "{begin}");
        writer.all_ok(&["INSERT INTO t VALUES (3)", "ROLLBACK"]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn what_a_connection_remembers_of_a_newer_version_never_shows() {
    let tables = [
        ("fts5(x)", "SELECT group_concat(rowid || ':' || rank) FROM v('word')"),
        ("fts4(x)", "SELECT group_concat(hex(matchinfo(v, 'nx'))) FROM v WHERE v MATCH 'word'"),
        ("rtree(id, x, y)", "SELECT count(*) FROM v WHERE x < 5"),
        ("fts5(x)", "PRAGMA data_version"),
    ];
    for (module, query) in tables {
        let db = TestDatabase::new();
        db.client().all_ok(&[&format!("CREATE VIRTUAL TABLE v USING {module}")]).await;
        let row = if module.starts_with("rtree") { "NULL, 1, 2" } else { "'word ' || value" };
        let insert = format!(
            "WITH n(value) AS (SELECT 1 UNION ALL SELECT value + 1 FROM n LIMIT 200) \
             INSERT INTO v SELECT {row} FROM n"
        );
        let mut changes = vec![insert.as_str(), "DELETE FROM v WHERE rowid % 3 = 0", &insert];
        if module.starts_with("fts5") {
            changes.insert(1, "INSERT INTO v(v, rank) VALUES ('rank', 'bm25(10.0)')");
        }
        let (mut versions, mut kept) = (Vec::new(), Vec::new());
        for sql in changes {
            kept.push(commit(&db, sql).await);
            versions.push((db.client().sql(query).await, db.opened.txid()));
        }
        for (_, durable) in versions.iter().rev().chain(&versions) {
            let shown = read(&db, *durable, query).await;
            assert!(shown.1 >= *durable && versions.contains(&shown), "{query}: {shown:?}");
            assert!(shown.1 == *durable || query.starts_with("PRAGMA"), "{query}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_only_copy_of_a_request_is_a_write_only_if_it_changed_a_page() {
    let db = TestDatabase::with_table().await;
    for (sql, is_a_write) in [
        ("CREATE TABLE IF NOT EXISTS t(x)", false),
        ("DELETE FROM t WHERE x = 7", false),
        ("INSERT INTO t VALUES (1)", false),
        ("INSERT INTO t VALUES (2)", true),
    ] {
        let mut request = db.client().request(&[execute(sql)]);
        request.take_for_the_only_copy();
        let executed = db.opened.execute(&request, db.new_key(), &offload).await.unwrap();
        assert_eq!(executed.saw, Some(db.opened.txid()), "{sql}");
        assert_eq!(executed.write.is_some(), is_a_write, "{sql}");
    }
}
