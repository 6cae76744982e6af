//! What SQL holds is charged to its account in the node's ledger.

use std::pin::pin;

use futures::poll;
use roost_engine::{ExecuteError, Limits};
use roost_format::Account;
use roost_memory::tuning::largest_bytes;
use roost_memory::{Cause, Ledger, Use};
use serde_json::json;

use crate::harness::{Client, TestDatabase, execute, offload};

const MIB: usize = 1 << 20;
const ENDLESS: &str = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n)";

async fn is_refused(client: &Client, sql: &[&str]) -> bool {
    matches!(client.attempt(sql, client.db.new_key()).await, Err(ExecuteError::OverShare(_)))
}

fn held_bytes(ledger: &Ledger) -> usize {
    Use::ALL.into_iter().map(|purpose| ledger.held_bytes(purpose)).sum()
}

#[tokio::test(start_paused = true)]
async fn a_request_past_its_share_is_refused_whole_whatever_it_spends_memory_on() {
    let db = TestDatabase::with_table().await;
    db.client().all_ok(&[&format!("CREATE TABLE wide([{}])", "c".repeat(50_000))]).await;
    db.limit_memory(32 * MIB);
    let rows = format!("{ENDLESS} SELECT zeroblob(1000) FROM n LIMIT 15000");
    let sort =
        format!("{ENDLESS} SELECT count(*) FROM (SELECT randomblob(1000) FROM n ORDER BY 1)");
    let pages = format!("{ENDLESS} INSERT INTO wide SELECT zeroblob(3000) FROM n LIMIT 4000");
    for greed in [&[&*rows][..], &[&sort], &[&pages], &["SELECT * FROM wide"; 300]] {
        let sql = [&["INSERT INTO t VALUES (2)"], greed].concat();
        assert!(is_refused(&db.client(), &sql).await, "{}", greed[0]);
        assert_eq!(db.client().sql("SELECT count(*) FROM t").await, "1");
    }
}

/// Its body leaves it no room even to begin. A 413 says that the transaction is rolled back, and a 429
/// that nothing has changed.
#[tokio::test(start_paused = true)]
async fn a_step_that_cannot_begin_loses_its_transaction_only_if_it_is_too_large_for_good() {
    for is_too_large in [false, true] {
        let db = TestDatabase::with_table().await;
        let (ledger, mut client) = (db.limit_memory(32 * MIB), db.client());
        client.all_ok(&["BEGIN", "INSERT INTO t VALUES (2)"]).await;
        let mut step = client.request(&[execute("INSERT INTO t VALUES (3)")]);
        let most_bytes = largest_bytes(Use::Requests, 32 * MIB);
        let held = ledger.holder(step.holder().account()).charge(Use::Requests, 32 * MIB);
        step.note_body_charge(if is_too_large { most_bytes } else { 0 });
        let refused = db.opened.execute(&step, db.new_key(), &offload).await;
        let Err(ExecuteError::OverShare(refusal)) = refused else { panic!("{refused:?}") };
        assert_eq!(refusal.cause == Cause::TooLarge { most_bytes }, is_too_large);
        drop(held);

        let commit = &client.send(&[execute("COMMIT")]).await[0];
        assert_eq!(commit["error"]["code"] == "TRANSACTION_LOST", is_too_large, "{commit}");
        let rows = if is_too_large { "1" } else { "2" };
        assert_eq!(db.client().sql("SELECT count(*) FROM t").await, rows);
    }
}

/// A known issue.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the refusal took the TEMP table")]
async fn a_request_that_is_refused_as_it_runs_leaves_its_streams_temp_objects() {
    let db = TestDatabase::with_table().await;
    db.limit_memory(32 * MIB);
    let mut client = db.client();
    client.all_ok(&["CREATE TEMP TABLE scratch AS SELECT 5"]).await;
    let rows = format!("{ENDLESS} SELECT zeroblob(1000) FROM n LIMIT 15000");
    assert!(is_refused(&client, &[&rows]).await);
    let outcome = client.sql("SELECT * FROM scratch").await;
    assert_ne!(outcome, "STREAM_EXPIRED", "the refusal took the TEMP table");
    assert_eq!(outcome, "5");
}

#[tokio::test(start_paused = true)]
async fn the_streams_of_a_database_share_one_account() {
    let db = TestDatabase::with_table().await;
    db.limit_memory(32 * MIB);
    let fill = "CREATE TEMP TABLE big AS WITH n(i) AS (VALUES (1), (2), (3), (4)) SELECT zeroblob(675000) FROM n";
    let scan = format!("{ENDLESS} SELECT zeroblob(1000) FROM n LIMIT 3500");
    let mut hoarder = db.client();
    hoarder.all_ok(&[fill]).await;
    assert!(is_refused(&db.client(), &[&scan]).await);
    hoarder.send(&[json!({"type": "close"})]).await;
    db.client().all_ok(&[&scan]).await;
}

#[tokio::test(start_paused = true)]
async fn whatever_a_stream_keeps_between_requests_is_charged() {
    let long = "a".repeat(100_000);
    let view = format!("CREATE VIEW long AS SELECT '{long}' AS x");
    let hoards: [&dyn Fn(u128) -> String; 3] = [
        &|_| format!("SAVEPOINT {long}"),
        &|step| format!("INSERT INTO big VALUES (zeroblob(100000 + {step}))"),
        &|step| {
            format!(
                "SELECT length(x) + {step} FROM (SELECT x FROM long UNION ALL SELECT x FROM long)"
            )
        },
    ];
    for hoard in hoards {
        let db = TestDatabase::new();
        db.client().all_ok(&[&view, "CREATE TABLE big(x)"]).await;
        db.limit_memory(12 * MIB);
        let (mut client, mut steps) = (db.client(), 100..132);
        client.all_ok(&["BEGIN"]).await;
        while let Ok(executed) = {
            let step = steps.next().expect("the stream is stopped before it has 3 MB");
            client.attempt(&[&hoard(step)], step).await
        } {
            client.accept(executed);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_transaction_of_small_requests_keeps_no_more_with_each() {
    let db = TestDatabase::new();
    let (ledger, mut client) = (db.limit_memory(32 * MIB), db.client());
    client.all_ok(&["CREATE TABLE rows(x)", "BEGIN"]).await;
    for step in 0..3000 {
        let update = format!("REPLACE INTO rows(rowid, x) VALUES (1, {step})");
        client.all_ok(&[&update, "SELECT * FROM rows"]).await;
    }
    assert!(held_bytes(&ledger) < MIB / 2, "{}", held_bytes(&ledger));
}

#[tokio::test(start_paused = true)]
async fn a_reader_pays_for_the_pages_that_it_keeps_and_is_told_if_it_is_ended_for_them() {
    let db = TestDatabase::with_table().await;
    let (ledger, mut reader) = (db.limit_memory(32 * MIB), db.client());
    db.client().all_ok(&["CREATE TABLE big AS SELECT randomblob(900000) AS x"]).await;
    reader.all_ok(&["BEGIN", "SELECT count(*) FROM big"]).await;
    db.client().all_ok(&["UPDATE big SET x = randomblob(900000)"]).await;
    db.opened.expire_streams();
    let [(stream, offer)] = &db.opened.idle_streams()[..] else { panic!("one is open") };
    assert!(offer.bytes > 900_000 && offer.bytes == ledger.held_bytes(Use::Writes));

    db.opened.reclaim_stream(*stream);
    let error = &reader.send(&[execute("SELECT 1")]).await[0]["error"];
    assert_eq!(error["code"], "TRANSACTION_LOST");
    assert!(error["message"].as_str().unwrap().contains("short of memory"));
    db.opened.close();
    assert_eq!(held_bytes(&ledger), 0);
}

#[tokio::test(start_paused = true)]
async fn the_last_replies_of_ended_streams_are_kept_only_within_the_share() {
    let db = TestDatabase::with_table().await;
    let mut readers = [(); 32].map(|()| db.reader());
    for reader in &mut readers {
        reader.all_ok(&["BEGIN"]).await;
    }
    let ledger = db.limit_memory(12 * MIB);
    for reader in &mut readers {
        reader.all_ok(&["SELECT zeroblob(380000)", "COMMIT"]).await;
    }
    assert!(held_bytes(&ledger) < 6 * MIB, "{}", held_bytes(&ledger));
}

#[tokio::test(start_paused = true)]
async fn a_connection_stays_charged_while_a_request_has_borrowed_it() {
    let db = TestDatabase::with_table().await;
    let view = format!("CREATE VIEW long AS SELECT '{}' AS x", "a".repeat(900_000));
    db.client().all_ok(&[&view]).await;
    let (ledger, mut writer) = (db.limit_memory(1024 * MIB), db.client());
    writer.all_ok(&["BEGIN IMMEDIATE"]).await;
    for copy in 0..10 {
        db.client().all_ok(&[&format!("SELECT x FROM long LIMIT 0 -- {copy}")]).await;
    }
    let (pooled_bytes, borrower) = (held_bytes(&ledger), db.client());
    assert!(pooled_bytes > 9 * MIB, "{pooled_bytes}");
    let mut waiting = pin!(borrower.attempt(&["INSERT INTO t VALUES (2)"], db.new_key()));
    assert!(poll!(&mut waiting).is_pending());
    assert!(held_bytes(&ledger) >= pooled_bytes, "{} of {pooled_bytes}", held_bytes(&ledger));
}

#[tokio::test(start_paused = true)]
async fn a_small_block_is_charged_all_that_it_takes() {
    let db = TestDatabase::with_table().await;
    let ledger = db.limit_memory(1024 * MIB);
    let names = ["x"; 4000].join(",");
    let mut client = db.client();
    for n in 0..10 {
        let sql =
            format!("CREATE TEMP TRIGGER g{n} AFTER UPDATE OF {names} ON t BEGIN SELECT 1; END");
        client.all_ok(&[&sql]).await;
    }
    // Each name has a block of its own, and no block is smaller than 64 bytes.
    assert!(held_bytes(&ledger) > 10 * 4000 * 64, "{}", held_bytes(&ledger));
}

#[tokio::test(start_paused = true)]
async fn a_request_gains_nothing_by_freeing_what_earlier_ones_allocated() {
    let limits = Limits { memory_bytes: 8 * MIB, ..Limits::default() };
    let mut client = TestDatabase::with_limits(limits).client();
    client.all_ok(&["BEGIN", "CREATE TEMP TABLE ballast(x)"]).await;
    for _ in 0..20 {
        client.all_ok(&["INSERT INTO ballast VALUES (zeroblob(1000000))"]).await;
    }
    let greedy = "SELECT length(randomblob(12000000))";
    assert_eq!(client.all(&["ROLLBACK", greedy]).await, ["", "SQLITE_NOMEM"]);
}

#[tokio::test(start_paused = true)]
async fn a_deep_stack_is_charged_to_the_request_that_made_it_so_and_to_no_later_one() {
    let db = TestDatabase::with_table().await;
    let (ledger, mut writer) = (db.limit_memory(1024 * MIB), db.client());
    writer.all_ok(&["BEGIN IMMEDIATE"]).await;
    // It recurses at each wildcard, and allocates nothing.
    let like = |depth| format!("SELECT printf('%.2000c', 'a') LIKE '{}'", "%a".repeat(depth));
    let mut charges = Vec::new();
    for depth in [1, 2000, 1] {
        let (client, query) = (db.client(), like(depth));
        let sql = [&query, "INSERT INTO t VALUES (2)"];
        let mut waiting = pin!(client.attempt(&sql, db.new_key()));
        for _ in 0..20 {
            assert!(poll!(&mut waiting).is_pending());
            tokio::task::yield_now().await;
        }
        charges.push(ledger.held_bytes(Use::Requests));
    }
    assert!(charges[1] > charges[0] && charges[2] == charges[0], "{charges:?}");
}

#[tokio::test(start_paused = true)]
async fn slow_sql_over_its_tenants_share_is_ended_for_a_tenant_that_waits_for_its_own() {
    let db = TestDatabase::with_table().await;
    let (ledger, client) = (db.limit_memory(64 * MIB), db.client());
    let holder = |n: usize| ledger.holder(&Account::own(&format!("other{n}").parse().unwrap()));
    let others = Vec::from_iter((0..100).map(holder));
    let hoard = format!(
        "{ENDLESS} SELECT count(*) FROM (SELECT randomblob(2000000) AS x LIMIT 1), n WHERE length(x) > i % 2"
    );
    let calm = async {
        while ledger.held_bytes(Use::Requests) < 2_000_000 {
            tokio::task::yield_now().await;
        }
        let _rest = others[0].charge(Use::Requests, 38 * MIB - ledger.held_bytes(Use::Requests));
        let mut charge = others[1].charge(Use::Requests, 0);
        // By turns of the thread, since a paused clock stands still while SQL runs.
        charge.resize_or_wait(400_000, |_| tokio::task::yield_now()).await
    };
    let sql = [&*hoard];
    assert_eq!(tokio::join!(is_refused(&client, &sql), calm), (true, Ok(())));
}

#[tokio::test(start_paused = true)]
async fn a_request_can_be_dropped_while_it_waits_for_the_memory_of_its_stack() {
    let db = TestDatabase::with_table().await;
    let (ledger, mut writer) = (db.limit_memory(64 * MIB), db.client());
    writer.all_ok(&["BEGIN IMMEDIATE"]).await;
    let other = ledger.holder(&Account::own(&"other".parse().unwrap()));
    let deep = format!("SELECT printf('%.2000c', 'a') LIKE '{}'", "%a".repeat(2000));
    let sql = [&deep, "INSERT INTO t VALUES (2)"];
    for room in (0..MIB).step_by(32 << 10) {
        let (_rest, client) = (other.charge(Use::Requests, 38 * MIB - room), db.client());
        let mut waiting = pin!(client.attempt(&sql, db.new_key()));
        for _ in 0..20 {
            assert!(poll!(&mut waiting).is_pending());
            tokio::task::yield_now().await;
        }
    }
}
