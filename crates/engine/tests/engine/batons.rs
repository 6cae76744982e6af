//! What a stream keeps across requests, repeats, idleness and failovers.

use std::pin::pin;
use std::time::Duration;

use futures::poll;
use roost_engine::{Caller, ExecuteError, Limits};
use roost_format::TxId;
use roost_hrana::Endpoint;
use serde_json::json;
use tokio::time::sleep;

use crate::harness::{TestDatabase, execute, name, outcome};

const LOST: &str = "TRANSACTION_LOST";

#[tokio::test(start_paused = true)]
async fn a_stream_outside_a_transaction_survives_a_failover_whole() {
    let db = TestDatabase::with_table().await;
    let mut client = db.client();
    client.all_ok(&["PRAGMA foreign_keys = OFF", "INSERT INTO t VALUES (5), (6)"]).await;
    let probe = "SELECT last_insert_rowid(), changes(), total_changes(), roost_epoch()";
    client.send(&[json!({"type": "store_sql", "sql_id": 1, "sql": probe})]).await;

    client.db = db.fail_over();
    let stored = json!({"type": "execute", "stmt": {"sql_id": 1}});
    let results = client.send(&[stored, execute("PRAGMA foreign_keys")]).await;
    assert_eq!([outcome(&results[0]), outcome(&results[1])], ["3,2,2,2", "0"]);
}

#[tokio::test(start_paused = true)]
async fn a_baton_that_is_altered_or_for_another_database_is_refused() {
    let db = TestDatabase::new();
    let mut client = db.client();
    client.all_ok(&["SELECT 1"]).await;
    let baton = client.baton.as_str().unwrap();
    let parse = |name, baton: &str| {
        let body = json!({"baton": baton, "requests": []}).to_string().into();
        db.engine
            .parse(&crate::harness::holder(&name), Caller::ANY_WRITER, Endpoint::PipelineV2, &body)
            .map(drop)
            .map_err(|bad| bad.code)
    };

    assert_eq!(parse(name(), baton), Ok(()));
    assert_eq!(parse("other".parse().unwrap(), baton), Err("BATON_INVALID"));
    for at in 0..baton.len() {
        let mut altered = baton.to_owned();
        altered.replace_range(at..=at, if &baton[at..=at] == "A" { "B" } else { "A" });
        assert_eq!(parse(name(), &altered), Err("BATON_INVALID"));
        assert_eq!(parse(name(), &baton[..at]), Err("BATON_INVALID"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_transaction_stays_lost_until_the_client_ends_it() {
    for (ending, ended) in [("/* undo */ rollback", ""), ("COMMIT", LOST)] {
        let db = TestDatabase::with_table().await;
        let mut client = db.client();
        client.all_ok(&["BEGIN", "SAVEPOINT a", "INSERT INTO t VALUES (2)"]).await;
        assert!(client.request(&[]).in_transaction());
        client.db = db.fail_over();

        for sql in ["INSERT INTO t VALUES (4)", "ROLLBACK TO a", "BEGIN", "SELECT 1"] {
            assert_eq!(client.sql(sql).await, LOST, "{sql}");
        }
        assert_eq!(client.all(&["ROLLBACK 1", "SELECT 1"]).await, ["SQL_PARSE_ERROR", LOST]);
        let results = client.send(&[json!({"type": "get_autocommit"})]).await;
        assert_eq!(results[0]["response"]["is_autocommit"], false);

        assert_eq!(client.sql(ending).await, ended);
        assert_eq!(client.db.opened.txid(), TxId(1));
        assert_eq!(client.sql("SELECT sum(x) FROM t").await, "1");
    }
}

#[tokio::test(start_paused = true)]
async fn an_idle_transaction_that_blocks_nobody_lasts_longer_and_then_expires() {
    let db = TestDatabase::with_table().await;
    let mut client = db.client();
    client.all_ok(&["BEGIN", "DELETE FROM t"]).await;
    let limit = Limits::default().transaction_idle;
    for (idle, expected) in [(limit - Duration::from_secs(1), "0"), (limit, LOST)] {
        sleep(idle).await;
        db.opened.expire_streams();
        assert_eq!(db.opened.has_open_transactions(), expected != LOST);
        assert_eq!(client.sql("SELECT count(*) FROM t").await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn each_request_of_a_transaction_can_be_repeated_and_runs_once() {
    let db = TestDatabase::with_table().await;
    let mut client = db.client();
    for (key, sql) in (100..).zip(["BEGIN IMMEDIATE", "UPDATE t SET x = x + 1", "COMMIT"]) {
        let retrier = client.clone();
        let first = client.attempt(&[sql], key).await.unwrap();
        let reply = first.reply.clone();
        client.accept(first);
        let repeat = retrier.attempt(&[sql], key).await.unwrap();
        assert_eq!(repeat.reply, reply);
        assert!(repeat.write.is_none());
        assert!(sql != "COMMIT" || repeat.saw == Some(TxId(2)), "the repeat must wait at the gate");
    }
    assert_eq!(client.sql("SELECT x FROM t").await, "2");
}

#[tokio::test(start_paused = true)]
async fn a_repeat_waits_for_the_first_and_runs_only_if_that_is_given_up() {
    let db = TestDatabase::with_table().await;
    let client = db.client();
    let sql = ["UPDATE t SET x = x + 1 RETURNING x"];
    for (key, publish_first) in [(100, true), (101, false)] {
        let first = client.attempt(&sql, key).await.unwrap();
        let reply = first.reply.clone();
        let mut repeat = pin!(client.attempt(&sql, key));
        assert!(poll!(&mut repeat).is_pending());
        if publish_first {
            db.publish(first);
        } else {
            drop(first);
        }
        let repeat = repeat.await.unwrap();
        assert_eq!((repeat.write.is_none(), repeat.saw), (publish_first, Some(TxId(2))));
        assert_eq!(db.publish(repeat), reply);
    }
    assert_eq!(db.client().sql("SELECT x FROM t").await, "3");
}

#[tokio::test(start_paused = true)]
async fn a_used_baton_is_refused_and_harms_nothing() {
    let db = TestDatabase::with_table().await;
    let mut client = db.client();
    client.all_ok(&["BEGIN"]).await;
    let stale = client.clone();
    for sql in ["DELETE FROM t", "COMMIT"] {
        client.all_ok(&[sql]).await;
        let Err(ExecuteError::BadRequest(bad)) = stale.attempt(&["COMMIT"], 100).await else {
            panic!("the stale baton was taken after {sql}");
        };
        assert_eq!(bad.code, "BATON_REUSED");
    }
}

#[tokio::test(start_paused = true)]
async fn temp_objects_stay_with_their_stream_and_their_loss_is_reported() {
    let db = TestDatabase::with_table().await;
    let mut client = db.client();
    client.all_ok(&["CREATE TABLE temp.scratch AS SELECT 7"]).await;
    assert!(!db.opened.has_open_transactions());
    assert_eq!(db.client().sql("SELECT * FROM scratch").await, "SQLITE_ERROR");
    assert_eq!(client.sql("SELECT * FROM scratch").await, "7");

    sleep(Limits::default().temp_idle).await;
    db.opened.expire_streams();
    assert_eq!(client.sql("SELECT x FROM t").await, "STREAM_EXPIRED");
    assert_eq!(client.sql("SELECT x FROM t").await, "1");
}

#[tokio::test(start_paused = true)]
async fn an_old_owner_never_calls_its_successors_transaction_lost() {
    // It has not heard of the failover, and so is still open.
    let old_owner = TestDatabase::with_table().await;
    let mut client = TestDatabase::with_table().await.fail_over().client();
    client.all_ok(&["BEGIN", "DELETE FROM t"]).await;
    client.db = old_owner;
    assert_eq!(client.attempt(&["COMMIT"], 100).await.unwrap_err(), ExecuteError::Closed);
}

#[tokio::test(start_paused = true)]
async fn a_commit_that_changes_no_page_is_recorded_if_it_ends_a_write_and_repeats_under_any_key() {
    let db = TestDatabase::with_table().await;
    const IDLE_WRITE: &str = "DELETE FROM t WHERE x = 99";
    for (sql, end, is_recorded) in [
        (IDLE_WRITE, "COMMIT", true),
        (IDLE_WRITE, "RELEASE s", true),
        (IDLE_WRITE, "ROLLBACK", false),
        ("SELECT x FROM t", "COMMIT", false),
    ] {
        let mut client = db.client();
        client.all_ok(&["SAVEPOINT s", sql]).await;
        client.all_ok(&["SELECT 1"]).await;
        let retrier = client.clone();
        let first = client.attempt(&[end], db.new_key()).await.unwrap();
        assert_eq!(first.write.is_some(), is_recorded, "{sql}; {end}");
        let reply = first.reply.clone();
        client.accept(first);
        assert_eq!(retrier.attempt(&[end], db.new_key()).await.unwrap().reply, reply);
    }
}
