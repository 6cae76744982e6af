//! SQL that means harm hurts only its own database.

use futures::future::{Either, join_all, select};

use crate::harness::Fleet;

/// Comparing these takes hours, in one step of SQLite's virtual machine.
const HAYSTACK: &str = "printf('%.*c', 15000000, 'a')";
const NEEDLE: &str = "printf('%.*c', 7000000, 'a') || 'b'";
const ENDLESS: &str = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n)";

/// Sends `copies` of an attack, and has a neighbour do all that is usual before they are all answered.
async fn assert_harmless(prepare: &[&str], attack: &str, copies: usize) {
    let fleet = Fleet::start(1).await;
    let (hostile, neighbour) = (fleet.db(0, "hostile"), fleet.db(0, "neighbour"));
    hostile.run(prepare).await;
    neighbour.create_notes().await;
    let attacks = join_all((0..copies).map(|_| async { hostile.call(&[attack]).send().await }));
    let usual = async {
        for _ in 0..20 {
            neighbour.run(&["INSERT INTO notes VALUES (hex(randomblob(50000)))"]).await;
            neighbour.run(&["SELECT count(*) FROM notes WHERE body LIKE '%abc%'"]).await;
        }
    };
    if let Either::Left((replies, _)) = select(Box::pin(attacks), Box::pin(usual)).await {
        panic!("the attack ended first, with {}", replies[0].text);
    }
}

#[tokio::test]
async fn a_step_that_takes_hours() {
    assert_harmless(&["SELECT 1"], &format!("SELECT instr({HAYSTACK}, {NEEDLE})"), 16).await;
}

#[tokio::test]
async fn a_slow_step_hidden_in_a_constraint() {
    let checks = vec!["length(trim(a, b))"; 400].join(" + ");
    let table = format!("CREATE TABLE t(a, b, CHECK ({checks}))");
    let insert =
        "INSERT INTO t VALUES (printf('%.*c', 30000, 'a'), printf('%.*c', 4000, 'b') || 'a')";
    assert_harmless(&[&table], insert, 16).await;
}

#[tokio::test]
async fn a_long_program_with_no_loop() {
    let lengths = vec![format!("max({})", vec!["length(x)"; 100].join(", ")); 500].join(", ");
    let prepare = format!("CREATE TABLE t AS SELECT {HAYSTACK} AS x");
    assert_harmless(&[&prepare], &format!("SELECT {lengths} FROM t"), 16).await;
}

#[tokio::test]
async fn a_flood_of_endless_queries() {
    assert_harmless(&["SELECT 1"], &format!("{ENDLESS} SELECT count(*) FROM n"), 300).await;
}

#[tokio::test]
async fn a_flood_of_greedy_queries_fails_for_want_of_memory_and_the_node_lives() {
    // With this much, on any machine, each meets its own limit and not its tenant's share.
    let fleet = Fleet::start_with_flags(1, &["--memory-mb=32768"]).await;
    let greedy = format!("{ENDLESS} SELECT zeroblob(1000000) || i FROM n ORDER BY 1");
    let attack = async |_| fleet.db(0, "hostile").call(&[&greedy]).executed().await.sql_error();
    for error in join_all((0..12).map(attack)).await {
        assert_eq!(error.as_deref(), Some("SQLITE_NOMEM"));
    }
    fleet.db(0, "neighbour").create_notes().await;
}

#[tokio::test]
async fn a_search_that_crashes_sqlite_vec_cannot_reach_it() {
    let fleet = Fleet::start(1).await;
    let attack = fleet.db(0, "hostile").call(&[
        "CREATE VIRTUAL TABLE v USING vec0(a float[2], m text)",
        "INSERT INTO v(a, m) VALUES ('[1, 2]', 'more than twelve bytes')",
        "SELECT * FROM v WHERE a MATCH '[1, 2]' AND k = 1 AND m > (SELECT NULL)",
    ]);
    assert!(attack.executed().await.text.contains("without --sqlite-vec"));
}

#[tokio::test]
async fn large_replies_that_nobody_reads_are_refused_and_hold_up_no_neighbour() {
    let fleet = Fleet::start_with_flags(1, &["--memory-mb=1536"]).await;
    let attack = fleet.db(0, "hostile").call(&["SELECT zeroblob(11000000), zeroblob(11000000)"]);
    let mut unread = Vec::new();
    for _ in 0..20 {
        unread.push(attack.begin().await);
    }
    let held = unread.iter().filter(|reply| reply.status() == 200).count();
    assert!((1..=5).contains(&held), "{held}");
    assert!(unread[held..].iter().all(|reply| reply.status() == 429));
    assert_eq!(fleet.db(0, "neighbour").call(&["SELECT 1"]).send().await.status, 200);
}

#[tokio::test]
async fn a_database_with_too_many_idempotency_records_is_refused_before_its_neighbours_are() {
    let fleet = Fleet::start_with_flags(1, &["--cache-mb=64"]).await;
    let attack = ["PRAGMA user_version = 1", "SELECT randomblob(9000000)"];
    let attack = fleet.db(0, "hostile").call(&attack);
    while attack.send().await.status == 200 {}
    assert_eq!(fleet.db(0, "neighbour").call(&["CREATE TABLE t(x)"]).send().await.status, 200);
}
