//! `roost sql --prefix`, and waiting for a change.

use std::process::Stdio;

use futures::future::{join, join_all};
use serde_json::json;

use crate::harness::{Call, Fleet, Issuer, run, until};

const ADD: &str = "INSERT INTO notes VALUES ('added')";

async fn create(fleet: &Fleet, count: usize) -> Vec<String> {
    let names: Vec<_> = (0..count).map(|number| format!("a-{number}")).collect();
    join_all(names.iter().map(async |name| fleet.db(0, name).create_notes().await)).await;
    names
}

async fn counts(fleet: &Fleet, names: &[String]) -> Vec<usize> {
    join_all(names.iter().map(async |name| fleet.db(0, name).notes().await.len())).await
}

#[tokio::test]
async fn a_job_applies_once_to_each_database_although_it_and_a_node_are_killed() {
    let mut fleet = Fleet::start(3).await;
    let names = create(&fleet, 60).await;
    fleet.db(0, "b").create_notes().await;
    // The first run fails on this one, so it cannot finish however late the kill comes.
    fleet.db(0, "a-last").run(&["CREATE TABLE other (x)"]).await;
    let mut first = fleet.command(&["sql", "--prefix", "a-", ADD, "--parallel", "1"]);
    let mut first = first.stderr(Stdio::null()).spawn().unwrap();
    until("a first write", async || counts(&fleet, &names).await.contains(&1)).await;
    first.kill().await.unwrap();
    fleet.db(0, "a-last").create_notes().await;
    fleet.kill_and_wipe(2).await;

    let again = ["sql", "--prefix", "a-", ADD];
    let resumed = fleet.roost(&again).await.fails(1, "already");
    let name = resumed.err.split("with --job ").nth(1).unwrap().split(['.', ' ']).next().unwrap();
    fleet.roost(&[&again[..], &["--job", name]].concat()).await.fails(0, "Skipped 61 databases");
    fleet.roost(&again).await.fails(1, "Skipped 61 databases");
    assert_eq!(counts(&fleet, &names).await, [1; 60]);
    let anew = fleet.roost(&["sql", "--prefix", "a-", ADD, "--job", "second"]).await;
    anew.fails(0, "Job second applied to 61 databases, changing 61 rows.");
    assert_eq!(counts(&fleet, &names).await, [2; 60]);
    assert!(fleet.db(0, "b").notes().await.is_empty());
}

#[tokio::test]
async fn a_job_that_has_finished_is_not_taken_for_one_to_resume() {
    let fleet = Fleet::start(1).await;
    let names = create(&fleet, 4).await;
    let job = async |flags: &[&str]| {
        fleet.roost(&[&["sql", "-p", "a-", ADD, "--parallel=2"], flags].concat()).await
    };
    fleet.db(0, "a-4").run(&["CREATE TABLE other (x)"]).await;
    job(&[]).await.fails(1, "--after a-3");
    fleet.db(0, "a-4").create_notes().await;
    job(&["--after", "a-3"]).await.fails(0, "applied to 1 database");
    // Each night there is a new database, at one end of the listing or the other.
    for new in ["a--", "a-5", "a---"] {
        fleet.db(0, new).create_notes().await;
        job(&["--dry-run"]).await.fails(1, "has run before");
        job(&[]).await.fails(1, "has run before");
        assert_eq!(fleet.db(0, new).notes().await.len(), 1);
    }
    let marks = fleet.db(0, "a-0").run(&["SELECT name FROM _roost_jobs"]).await;
    assert_eq!(marks.len(), 1);
    job(&["--job", &marks[0]]).await.fails(0, "Skipped 8 databases");
    assert_eq!(counts(&fleet, &names).await, [1; 4]);
}

#[tokio::test]
async fn a_job_has_finished_however_it_was_resumed() {
    for is_named in [false, true] {
        let fleet = Fleet::start(1).await;
        let names = create(&fleet, 6).await;
        let job = async |flags: &[&str]| {
            fleet.roost(&[&["sql", "-p", "a-", ADD, "--parallel=1"], flags].concat()).await
        };
        for broken in ["a-2", "a-4"] {
            fleet.db(0, broken).run(&["ALTER TABLE notes RENAME TO other"]).await;
        }
        job(&[]).await.fails(1, "--after a-1");
        fleet.db(0, "a-2").run(&["ALTER TABLE other RENAME TO notes"]).await;
        job(&["--after", "a-1"]).await.fails(1, "--after a-3");
        fleet.db(0, "a-4").run(&["ALTER TABLE other RENAME TO notes"]).await;
        let marks = fleet.db(0, "a-1").run(&["SELECT name FROM _roost_jobs"]).await;
        let mut last = vec!["--after", "a-3"];
        if is_named {
            last.extend(["--job", marks[0].as_str()]);
        }
        job(&last).await.fails(0, "applied to 1 database");
        job(&[]).await.fails(1, "has run before");
        for name in &names {
            fleet.roost(&["sql", "-p", name, ADD]).await.fails(1, "has run before");
        }
        assert_eq!(counts(&fleet, &names).await, [1; 6]);
    }
}

#[tokio::test]
async fn a_script_that_fails_on_one_database_leaves_it_as_it_was_and_can_be_finished() {
    let fleet = Fleet::start(1).await;
    let names = create(&fleet, 3).await;
    fleet.db(0, "a-1").run(&["CREATE TABLE tags (x)"]).await;
    let script = format!("\u{feff}BEGIN;\r\n{ADD};\r\nCOMMIT;\r\nCREATE TABLE tags (x);\r\n");
    let migrate = async |flags: &[&str]| {
        run(&mut fleet.command(&[&["sql", "--prefix", "a-", "-"], flags].concat()), &script).await
    };
    migrate(&["--dry-run"]).await.fails(1, "would apply to 2 databases, changing 2 rows");
    assert_eq!(counts(&fleet, &names).await, [0, 0, 0]);
    migrate(&[]).await.fails(1, "FAILED a-1: SQLite error: table tags already exists");
    assert_eq!(counts(&fleet, &names).await, [1, 0, 1]);
    fleet.db(0, "a-1").run(&["DROP TABLE tags"]).await;
    let [name] = &fleet.db(0, "a-0").run(&["SELECT name FROM _roost_jobs"]).await[..] else {
        panic!()
    };
    migrate(&["--job", name]).await.fails(0, "applied to 1 database");
    assert_eq!(counts(&fleet, &names).await, [1, 1, 1]);

    fleet.db(0, "empty").run(&["SELECT 1"]).await;
    fleet.roost(&["sql", "-p", "e", "CREATE TABLE t (x)"]).await.fails(0, "applied to 1 database");
    fleet.roost(&["sql", "-p", "e", "CREATE TABLE t (x)"]).await.fails(1, "Skipped 1 database");
    fleet.roost(&["sql", "-p", "", "VACUUM"]).await.fails(0, "applied to 4 databases");
    fleet.roost(&["sql", "-p", "none", ADD]).await.fails(0, "No database has such a name");
    fleet.roost(&["sql", "-p", "a-", "DELETE FROM notes; ROLLBACK"]).await.fails(2, "--dry-run");
    fleet.roost(&["sql", "-p", "a-", "a-1", ADD]).await.fails(2, "not both");
    fleet.roost(&["sql", "a-1", ADD, "--dry-run"]).await.fails(2, "--prefix");
}

#[tokio::test]
async fn a_script_that_does_not_end_its_transactions_may_only_read() {
    let fleet = Fleet::start(1).await;
    let names = create(&fleet, 2).await;
    let open =
        [format!("{ADD}; BEGIN; {ADD}"), format!("SAVEPOINT a; {ADD}"), format!("{ADD}; BEGIN")];
    for script in &open {
        fleet.roost(&["sql", "-p", "a-", script]).await.fails(1, "cut short");
        fleet.roost(&["sql", "a-0", script]).await.fails(1, "cut short");
    }
    for (script, why) in [
        (format!("{ADD}; COMMIT"), "no transaction is active"),
        (format!("BEGIN {ADD}; {ADD}; COMMIT"), "syntax error"),
        (format!("BEGIN READONLY; {ADD}; COMMIT"), "FAILED a-1"),
    ] {
        fleet.roost(&["sql", "-p", "a-", &script]).await.fails(1, why);
    }
    assert_eq!(counts(&fleet, &names).await, [0, 0]);
    assert!(fleet.roost(&["sql", "a-0", "BEGIN; SELECT 6 * 7"]).await.ok().contains("42"));
}

#[tokio::test]
async fn a_query_on_many_databases_labels_its_rows_and_leaves_no_mark() {
    let fleet = Fleet::start(1).await;
    create(&fleet, 2).await;
    fleet.db(0, "a-1").run(&["INSERT INTO notes VALUES ('say \"hi\",\nbye')"]).await;
    let query = async |flag| {
        let sql = "SELECT body, NULL AS n FROM notes";
        fleet.roost(&["sql", "--prefix", "a-", sql, flag]).await
    };
    assert_eq!(query("--csv").await.ok(), "database,body,n\na-1,\"say \"\"hi\"\",\nbye\",\n");
    assert_eq!(
        query("--parallel=2").await.ok(),
        "database\tbody\tn\na-1\tsay \"hi\",\\nbye\tNULL\n"
    );
    let rows = json!([["say \"hi\",\nbye", null]]);
    let line = json!({"database": "a-1", "columns": ["body", "n"], "rows": rows, "changes": 0});
    assert!(query("--json").await.json_lines().contains(&line));
    assert_eq!(fleet.db(0, "a-1").run(&["SELECT name FROM sqlite_schema"]).await, ["notes"]);
}

#[tokio::test]
async fn a_wait_needs_a_sound_query_and_a_token_that_stands_to_its_end() {
    let issuer = Issuer::new().await;
    let fleet = Fleet::start_with_keys(1, &issuer).await;
    let reader = issuer.token("--db a --read-only").await;
    let get = async |path: &str| Call::get(fleet.address(0), path).token(&reader).send().await;
    assert_eq!(get("/db/a?after_txid=0").await.status, 404);
    fleet.operate("sql a CREATE/**/TABLE/**/t(x)").await.ok();
    for bad in ["wait=1s", "after_txid=x", "after_txid=1&wait=30", "after_txid=1&wait=1h"] {
        assert_eq!(get(&format!("/db/a?{bad}")).await.refusal(), (400, "BAD_REQUEST".into()));
    }
    assert_eq!(get("/db/a?after_txid=1&wait=50ms").await.json()["txid"], 1);
    let write = async || fleet.operate("sql a INSERT/**/INTO/**/t/**/VALUES(1)").await.ok();
    assert_eq!(join(get("/db/a?after_txid=1"), write()).await.0.json()["txid"], 2);
    let revoke_and_write = async {
        fleet.operate(&format!("token revoke {reader}")).await.ok();
        write().await
    };
    assert_eq!(join(get("/db/a?after_txid=2"), revoke_and_write).await.0.status, 401);
}
