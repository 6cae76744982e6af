//! Which commits a reply rests on, and so must wait for.

use std::collections::BTreeMap;
use std::sync::Arc;

use roost_engine::Gate;
use roost_format::TxId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::harness::{TestDatabase, execute, offload, outcome};

/// The outcome of a statement, in a transaction that is then rolled back, and the commit that it waits for.
async fn ask(db: &Arc<TestDatabase>, durable: TxId, sql: &str) -> (String, TxId) {
    let mut client = db.client();
    let mut request = client.request(&[execute("BEGIN"), execute(sql)]);
    request.expect_gate(Gate { durable, witness: None, is_provisional: false });
    let executed = db.opened.execute(&request, db.new_key(), &offload).await.unwrap();
    let saw = executed.saw.unwrap();
    let told = outcome(&client.accept(executed)[1]);
    client.sql("ROLLBACK").await;
    (told, saw)
}

#[tokio::test(start_paused = true)]
async fn a_reply_is_the_same_in_every_version_from_the_one_that_it_waits_for() {
    const QUESTIONS: [&str; 15] = [
        "SELECT total(id * length(x)) FROM a",
        "SELECT count(*) FROM b",
        "SELECT length(x) FROM a WHERE id = 7",
        "SELECT max(id) FROM b",
        "SELECT count(*) FROM c",
        "SELECT group_concat(name || rootpage) FROM sqlite_schema",
        "SELECT page_count FROM pragma_page_count",
        "SELECT count(*) FROM dbstat",
        "SELECT count(*) FROM words WHERE words MATCH 'w'",
        "PRAGMA freelist_count",
        "PRAGMA user_version",
        "EXPLAIN QUERY PLAN SELECT id FROM a WHERE x > 'A' AND id > 3",
        "INSERT INTO a(x) VALUES ('new') RETURNING id",
        "INSERT INTO b VALUES (7, 'seven') RETURNING id",
        "DELETE FROM b WHERE id < 9 RETURNING id",
    ];
    let mut spared = 0;
    for seed in 0..12u64 {
        let mut draws = (0u64..).map(|n| xxh3_64_with_seed(&n.to_le_bytes(), seed) as usize);
        let mut draw = |below: usize| draws.next().unwrap() % below;
        let db = TestDatabase::new();
        for table in ["a", "b"] {
            db.client()
                .all_ok(&[&format!("CREATE TABLE {table}(id INTEGER PRIMARY KEY, x)")])
                .await;
        }
        db.client().all_ok(&["CREATE INDEX by_x ON a(x)"]).await;
        let has_search = seed % 3 == 0;
        if has_search {
            db.client().all_ok(&["CREATE VIRTUAL TABLE words USING fts5(x)"]).await;
        }
        let mut answers = BTreeMap::new();
        let mut durable = TxId::default();
        for round in 0..80 {
            let (table, id, length) = (["a", "b"][draw(2)], draw(30), [9, 900, 9_000][draw(3)]);
            let write = match draw(40) {
                0 => "VACUUM".to_owned(),
                1 => "ANALYZE".to_owned(),
                2 => "CREATE TABLE IF NOT EXISTS c(x)".to_owned(),
                3 => "DROP TABLE IF EXISTS c".to_owned(),
                4 => format!("PRAGMA user_version = {round}"),
                5..9 if has_search => "INSERT INTO words VALUES ('w')".to_owned(),
                9..11 if has_search => "DELETE FROM words".to_owned(),
                11..20 => format!("DELETE FROM {table} WHERE id = {id}"),
                _ => format!("REPLACE INTO {table} VALUES ({id}, printf('%.{length}c', 'B'))"),
            };
            db.client().all_ok(&[&write]).await;
            let head = db.opened.txid();
            if round == 0 || draw(6) == 0 {
                durable = head;
            }
            // A request that waits in line may have been told of an older commit than the base has.
            (draw(12) == 0).then(|| db.checkpoint());
            for sql in QUESTIONS {
                let (told, saw) = ask(&db, durable, sql).await;
                assert_eq!(db.opened.txid(), head);
                answers.insert((sql, head), told.clone());
                assert!(saw <= head && answers.contains_key(&(sql, saw.max(durable))));
                for (version, then) in answers.range((sql, saw)..=(sql, head)) {
                    assert_eq!(*then, told, "seed {seed}: {version:?}, with {head} published");
                }
                spared += u32::from(saw < head);
            }
        }
    }
    assert!(spared > 1000, "{spared}");
}
